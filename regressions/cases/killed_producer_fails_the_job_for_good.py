"""A worker's program pipes a step's output into `--completes`. On the first attempt, that step is killed.

The job must be tried again. In the control the step writes a file, and the command runs only if it has succeeded.
"""

from pathlib import Path

from ..rig import GAVEL, Cluster, expect, need, spawn

CORES, SECONDS = 1, 3
STEP = """[ "$GAVEL_ATTEMPT" = 1 ] && kill -9 $$; echo '{"item": "tea", "add": 1}'"""


def test():
    cluster = Cluster(1)
    (node,) = cluster.replicas
    cluster.shard("stock")
    Path("step").write_text(STEP)
    finish = f'{GAVEL} txn submit --part stock=@- --completes "$GAVEL_JOB_KEY" --token "$GAVEL_FENCING_TOKEN"'

    def job(name, program):
        spawn(name, "worker", "--queue", name, *cluster.reach(), "--", "bash", "-eo", "pipefail", "-c", program)
        node.save(name, queue=name, backoff_ms=10)
        return node.read(f"/v1/jobs/{name}?wait=finished")

    need(job("control", f"sh step >part; {finish} <part")["state"] == "succeeded", "the control did not succeed")
    piped = job("piped", f"sh step | {finish}")
    expect(piped["state"] == "succeeded", f"a sound job has {piped['state']} after attempt {piped['attempts']} of 10")
