"""A group of one has a bit flipped in a page of shelved jobs. An operator must be able to get its queue going again.

The control is another queue, whose pages are intact.
"""

from ..rig import Cluster, expect, flip_bit, gavel, in_parallel, need, until
from ..rig.queues import noise

CORES, SECONDS = 1, 15


def test():
    cluster = Cluster(1, "--backlog-mib", 64)
    (node,) = cluster.replicas
    payload = noise(100_000)
    for queue in ("damaged", "intact"):
        in_parallel(lambda n, queue=queue: node.save(f"{queue}-{n}", payload, queue=queue), range(400), threads=4)
        need(node.metric("gavel_shelved_jobs") > 0, "nothing was shelved")
    flip_bit(min(node.data.glob("keys/*shelf*.pages")), 1000)

    def empty(queue):
        gavel("job", "cancel", "--queue", queue, "--timeout", "5s", *cluster.reach(), check=False)
        return node.call("GET", f"/v1/jobs/{queue}-399")[1].get("state") == "cancelled"

    until("the control to be emptied", lambda: empty("intact"))
    expect(empty("damaged") and node.status()["open_jobs"] == 0, "a lost page keeps its queue from being emptied")
