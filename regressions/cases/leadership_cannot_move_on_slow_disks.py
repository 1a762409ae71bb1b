"""Every replica's syncs take 0.5 s, under 100 jobs a second. `gavel cluster lead` must move the leadership.

The control is the same with quick disks.
"""

import time

from ..rig import Cluster, expect, gavel, need
from ..rig.steady import steady_jobs

CORES, SECONDS = 1, 20


def test():
    cluster = Cluster(3, slow_disks=True)

    def moves_with_syncs_of(milliseconds):
        for node in cluster.replicas:
            node.slow_down("sync", milliseconds)
        time.sleep(2)
        successor = cluster.without(cluster.leader())[0]
        done = gavel("cluster", "lead", successor.name, "--timeout", "12s", *cluster.reach(), check=False)
        need(done.returncode == 0 or "has not taken over" in done.stderr, done.stderr)
        return done.returncode == 0

    with steady_jobs(cluster.replicas[-1], 100):
        need(moves_with_syncs_of(10), "the control failed")
        expect(moves_with_syncs_of(500), "a sound follower had not been given the leadership after 12 s")
