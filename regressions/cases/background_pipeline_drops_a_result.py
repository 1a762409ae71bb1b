"""A program prints its result and exits with 0, leaving an idle pipeline that has its output open for 12 s.

The result must be kept. The control's pipeline has its output redirected.
"""

from ..rig import Cluster, expect, need, until

CORES, SECONDS = 1, 26


def result(cluster: Cluster, name: str, redirection: str) -> str:
    (node,) = cluster.replicas
    program = f"echo x | sleep 12 {redirection} & echo whole"
    cluster.participant("worker", name, "--queue", name, "--", "bash", "-c", program)
    node.save(name, queue=name)
    until("the job to succeed", lambda: node.job(name)["state"] == "succeeded")
    return str(node.job(name)["result"])


def test() -> None:
    cluster = Cluster(1)
    need(result(cluster, "control", ">/dev/null") == "whole\n", "the control's result is not whole")
    kept = result(cluster, "held", "")
    expect(kept == "whole\n", f"a whole result was replaced by {kept}")
