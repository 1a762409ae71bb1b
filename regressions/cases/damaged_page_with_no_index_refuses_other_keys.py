"""A group of one starts with one bit flipped in a page of keys, and no index files, as 0.2.0 left its newest pages.
Only that page's keys may be refused. In the control, the index files are kept.
"""

from ..rig import Cluster, expect, flip_bit, need, timed_key, until, within
from ..rig.cluster import Node
from ..rig.queues import finish_jobs, noise

CORES, SECONDS = 1, 25


def save_snapshot(node: Node) -> None:
    def has_saved() -> bool:
        node.save(key := timed_key(), noise(400_000))
        node.call("POST", f"/v1/jobs/{key}/cancel")
        return node.status()["snapshot_index"] > applied

    applied = node.status()["applied_index"]
    until("a snapshot", has_saved)


def refused_keys(has_index: bool) -> int:
    cluster = Cluster(1, "--snapshot-every-mib", 1)
    (node,) = cluster.replicas
    keys = [timed_key() for _ in range(600)]
    finish_jobs(node, keys, 1200)
    save_snapshot(node)

    def refused() -> int:
        return sum(node.call("GET", f"/v1/jobs/{key}")[0] != 200 for key in keys)

    node.kill()
    indexes = list(node.data.glob("keys/*.index"))
    need(indexes, "the snapshot left no index file")
    if not has_index:
        for index in indexes:
            index.unlink()
    flip_bit(min(node.data.glob("keys/*expiring*.pages")), 10 * 4096 + 100)
    node.start()
    cluster.await_ready([node])
    within(4, lambda: refused() <= 10)
    return refused()


def test() -> None:
    need(refused_keys(has_index=True) <= 10, "the control lost more than one page's keys")
    count = refused_keys(has_index=False)
    expect(count <= 10, f"one flipped bit has {count} of 600 finished keys refused")
