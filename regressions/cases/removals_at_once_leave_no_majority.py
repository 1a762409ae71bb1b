"""One replica of five is dead, and three others are removed at once. One of those removals must be refused.

The control makes them one after another. The slow disks only make sure that the commands overlap.
"""

import time

from ..rig import Cluster, expect, gavel, in_parallel, need

CORES, SECONDS = 1, 20
REFUSED = 2


def refusals(at_once, through_leader=True):
    with Cluster(5, slow_disks=True) as cluster:
        leader = cluster.leader()
        dead, *leavers = cluster.without(leader)
        dead.kill()
        for node in cluster.replicas:
            node.slow_down("sync", 300)
        time.sleep(2)

        def remove(node):
            reach = cluster.reach([leader if through_leader else node])
            return gavel("cluster", "remove", node.name, "--timeout", "5s", *reach, check=False)

        answers = in_parallel(remove, leavers, threads=at_once)
        for done in answers:
            need(done.returncode in (0, REFUSED) or "the change is saved" in done.stderr, done.stderr)
        return sum(done.returncode == REFUSED for done in answers)


def test():
    need(refusals(at_once=1) == 1, "the control failed")
    expect(refusals(at_once=3), "all three removals were saved, which leaves one running replica of two")
