"""A program's standard error passes through a filter that holds it for 2 s. Its `gavel: give up` must end the job."""

from ..rig import Cluster, expect, until

CORES, SECONDS = 1, 4
PROGRAM = "exec 2> >(sleep 2; cat >&2); echo 'gavel: give up' >&2; exit 1"


def test() -> None:
    cluster = Cluster(1)
    (node,) = cluster.replicas
    cluster.participant("worker", "worker", "--queue", "default", "--", "bash", "-c", PROGRAM)
    node.save("job")
    until("an ending", lambda: (job := node.job("job"))["state"] == "failed" or job["attempts"] > 1)
    expect(node.job("job")["attempts"] == 1, "a job whose program had given up was run again")
