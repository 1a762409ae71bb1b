"""`gavel worker` starts on a full queue with 300 slots and one core of its own. It must keep its lease.

Each job computes for about 0.1 s. The control has 16 slots.
"""

import os

from ..rig import Cluster, expect, need, within

CORES, SECONDS = 2, 70
PROGRAM = ["sh", "-c", "i=0; while [ $i -lt 100000 ]; do i=$((i+1)); done"]


def lost_jobs(core, slots, jobs):
    with Cluster(1) as cluster:
        (node,) = cluster.replicas
        for n in range(jobs):
            node.save(f"job-{n}", at_most_once=True)
        cluster.participant("worker", "worker", "--slots", slots, "--", *PROGRAM, cores=[core])

        def lost():
            return node.read("/v1/jobs?state=lost&limit=1")["jobs"]

        within(60, lambda: lost() or node.status().get("open_jobs") == 0)
        return bool(lost())


def test():
    core, *others = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, others or [core])
    need(not lost_jobs(core, slots=16, jobs=50), "the control lost jobs")
    expect(not lost_jobs(core, slots=300, jobs=600), "a healthy worker lost at-most-once jobs with its lease")
