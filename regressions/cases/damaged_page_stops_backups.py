"""A group of one has one bit flipped in a page of keys, and no other copy. All else must still get into a backup."""

from pathlib import Path

from ..rig import Cluster, expect, flip_bit, gavel, need
from ..rig.queues import finish_jobs
from ..rig.restores import back_up

CORES, SECONDS = 1, 5


def test():
    cluster = Cluster(1, "--snapshot-every-mib", 1)
    (node,) = cluster.replicas
    finish_jobs(node, [f"job-{n}" for n in range(100)], 60_000)
    back_up(cluster, "control")
    flip_bit(min(node.data.glob("keys/*kept*.pages")), 100_000)
    done = gavel("cluster", "backup", "backup", *cluster.reach(), check=False)
    print(done.stderr)
    need(node.is_running(), "the replica exited")
    expect(Path("backup").exists(), "one damaged page leaves no way to back up the rest")
