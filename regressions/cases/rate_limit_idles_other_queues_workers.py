"""Eight workers with one slot serve a common queue, a rate-limited one, and one of their own.

The limited queue's next start is a minute away. One slot may be kept for it, and the other seven must work.
"""

from ..rig import Cluster, expect, need, until, within
from ..rig.queues import set_limits, sleeping_worker
from ..rig.restores import save_in_order

CORES, SECONDS = 1, 5


def test():
    cluster = Cluster(1)
    (node,) = cluster.replicas
    for n in range(8):
        sleeping_worker(cluster, f"w{n}", ["common", "rare", f"host-{n}"], 1)
    until("the workers", lambda: node.status().get("workers") == 8)
    set_limits(node, "rare", max_per_s=1 / 60)
    node.save("first", queue="rare", wait="finished")
    node.save("second", queue="rare")
    save_in_order(node, "backlog", [{"queue": "common", "payload": 600}] * 8)

    def running():
        return node.read("/v1/queues/common")["running"]

    until("a start", running)
    within(3, lambda: running() >= 7)
    busy = running()
    need(node.call("POST", "/v1/jobs/second/cancel")[0] == 200, "the limited job was not cancelled")
    until("all to work once no limited job waits, which is the control", lambda: running() == 8)
    expect(busy >= 7, f"{busy} of 8 idle workers took a job of the unlimited queue")
