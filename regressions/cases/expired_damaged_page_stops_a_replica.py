"""A read meets a damaged page of expired keys, which the other replicas have deleted. That must cost no rebuild."""

import shutil

from ..rig import MIB, Cluster, expect, flip_bit, need, timed_key, until
from ..rig.queues import finish_jobs

CORES, SECONDS = 1, 25


def oldest_pages(node):
    return next(node.data.glob("keys/*expiring-000000000000.pages"), None)


def test():
    cluster = Cluster(3, "--key-retention", "15s", "--snapshot-every-mib", 1024, disk_mib=1024)
    leader = cluster.leader()
    follower = cluster.without(leader)[0]
    keys = []
    for _ in range(12):
        keys += [timed_key() for _ in range(100)]
        finish_jobs(leader, keys[-100:], 60_000)

    # Only a snapshot deletes expired keys, and an idle replica takes one only if its disk is short.
    for node in cluster.without(follower):
        ballast = node.data.parent / "ballast"
        with ballast.open("wb") as file:
            while shutil.disk_usage(node.data).free > 100 * MIB:
                file.write(bytes(8 * MIB))
        until(f"{node.name} to delete its expired keys", lambda node=node: not oldest_pages(node))
        ballast.unlink()
    flip_bit(need(oldest_pages(follower), "the follower has deleted them too"), MIB)
    for node in cluster.without(follower):
        need(node.is_running(), f"{node.name} has stopped")

    def is_settled():
        for key in keys[:100]:
            follower.call("GET", f"/v1/jobs/{key}")
        return not follower.is_running() or not oldest_pages(follower)

    until("the follower to free the page or exit", is_settled)
    expect(follower.is_running(), "a page that nobody needs has stopped the replica")
