"""A program leaves a pipeline that has its output open until 0.5 s before the timeout. Each sync takes 0.7 s.

The job must succeed. The control's disk is quick.
"""

from ..rig import Cluster, expect, need, until

CORES, SECONDS = 1, 16


def test() -> None:
    cluster = Cluster(1, slow_disks=True)
    (node,) = cluster.replicas
    cluster.participant("worker", "w", "--queue", "default", "--", "bash", "-c", "echo x | sleep 4.5 & echo whole")

    def job_with_syncs_of(ms: int) -> dict:
        node.slow_down("sync", ms)
        node.save(f"job-{ms}", timeout_ms=5000, max_attempts=1)
        until("the job to end", lambda: node.job(f"job-{ms}")["state"] in ("succeeded", "failed"))
        return node.job(f"job-{ms}")

    need(job_with_syncs_of(0)["state"] == "succeeded", "the control's job did not succeed")
    job = job_with_syncs_of(700)
    expect(job["state"] == "succeeded", f"a program exited with 0 in time, and its job failed: {job['error']}")
