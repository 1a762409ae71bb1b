"""Reads of the leader's disk hang, as on a bad sector, while its writes go on. A queue's jobs are on the shelf.

The other two are a sound majority, and have every page, so the jobs must run. In the control a follower's reads hang.
"""

import time

from ..rig import Cluster, expect, need, until, within

CORES, SECONDS = 2, 25
JOBS = 400


def jobs_left(is_leaders):
    with Cluster(3, "--backlog-mib", 16, slow_disks=True) as cluster:
        leader = cluster.leader()
        sound, other = cluster.without(leader)
        for number in range(JOBS):
            sound.save(f"job-{number}", "x" * 20_000)
        until("jobs to be shelved", lambda: leader.metric("gavel_shelved_jobs") > 0)
        time.sleep(1)
        (leader if is_leaders else other).slow_down("read", 600_000)
        cluster.echo_worker(through=[sound])

        def waiting():
            return sound.read("/v1/queues/default")["ready"]

        within(20, lambda: waiting() == 0)
        return waiting()


def test():
    need(not jobs_left(is_leaders=False), "the control's jobs did not run")
    left = jobs_left(is_leaders=True)
    expect(not left, f"after 20 s with an idle worker, {left} of {JOBS} jobs still wait")
