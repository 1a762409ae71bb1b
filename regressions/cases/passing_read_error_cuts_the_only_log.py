"""A group of one starts while one sector of its newest log fails twice, and then reads well. It must lose nothing.

The control is the same sector failing for a whole start. The replica then exits, and its next start has every job.
"""

from ..rig import Cluster, expect, need, within
from ..rig.weak_sector import run_once_with_weak_sector

CORES, SECONDS = 1, 12
JOBS = [f"job-{number}" for number in range(300)]


def keeps_its_jobs(failures):
    with Cluster(1) as cluster:
        (node,) = cluster.replicas
        for key in JOBS:
            node.save(key, "x" * 200)
        node.kill()
        run_once_with_weak_sector(node, failures)
        node.start()
        return within(8, node.is_ready) and all(node.job(key).get("state") == "waiting" for key in JOBS)


def test():
    need(keeps_its_jobs(failures=1000), "the control failed")
    expect(keeps_its_jobs(failures=2), "a read error that passed has cut the only copy of the log")
