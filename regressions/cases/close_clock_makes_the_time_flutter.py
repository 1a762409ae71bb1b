"""The leader's clock is 5.5 ms slow, and no clock steps. Jobs that are saved in turn must not go back in time.

At cluster version 5, 256 such steps let a delayed job overtake. The control has right clocks.
"""

from itertools import pairwise

from ..rig import Cluster, expect, need
from ..rig.clocks import wrong_clock

CORES, SECONDS = 1, 10


def steps_back(ahead_s):
    with Cluster(3) as cluster:
        leader = cluster.replicas[0]
        leader.options |= wrong_clock(ahead_s)
        for replica in cluster.replicas:
            replica.kill()
            replica.start()
            cluster.await_ready(cluster.replicas)
        cluster.lead(leader)
        for number in range(1000):
            leader.save(f"job-{number}")
        jobs = leader.read("/v1/jobs?state=waiting&limit=1000")["jobs"]
        return sum(later < earlier for earlier, later in pairwise(job["details"]["saved_at_ms"] for job in jobs))


def test():
    need(steps_back(0) < 10, "the time went back in the control")
    errors = [-0.0055, -0.0052] * 5
    expect(all(steps_back(error) < 10 for error in errors), "the cluster's time keeps stepping back")
