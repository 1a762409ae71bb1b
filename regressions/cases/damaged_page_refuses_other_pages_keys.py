"""A group of one starts with one bit flipped in a page of keys. Only the three keys on that page may be refused."""

from ..rig import Cluster, expect, flip_bit, need, timed_key, within
from ..rig.queues import finish_jobs

CORES, SECONDS = 1, 12


def test():
    cluster = Cluster(1, "--snapshot-every-mib", 1)
    (node,) = cluster.replicas
    keys = [timed_key() for _ in range(2000)]
    finish_jobs(node, keys, 1200)

    def refused():
        return sum(node.call("GET", f"/v1/jobs/{key}")[0] != 200 for key in keys[:600])

    need(refused() == 0, "keys were refused before the damage")
    node.process.terminate()
    node.process.wait()
    flip_bit(min(node.data.glob("keys/*expiring*.pages")), 10 * 4096 + 100)
    node.start()
    cluster.await_ready([node])
    within(4, lambda: refused() <= 10)
    count = refused()
    expect(count <= 10, f"one flipped bit has {count} of 600 finished keys refused")
