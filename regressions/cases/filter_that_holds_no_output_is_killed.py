"""A program exits before its filter, which has neither output open. If the job succeeds, the filter must finish.

The control's filter keeps standard error.
"""

from pathlib import Path

from ..rig import Cluster, expect, need, within

CORES, SECONDS = 1, 10


def is_cut_short(cluster: Cluster, name: str, redirection: str) -> bool:
    (node,) = cluster.replicas
    file = Path(name + ".txt").absolute()
    script = f"echo all > >(exec >{file} {redirection}; sleep 2; cat)"
    cluster.participant("worker", name, "--queue", name, "--", "bash", "-c", script)
    _, job = node.submit(name, queue=name, max_attempts=1, wait="finished")
    return job["state"] == "succeeded" and not within(4, lambda: file.read_text() == "all\n")


def test() -> None:
    cluster = Cluster(1)
    need(not is_cut_short(cluster, "control", ""), "the control's filter was killed")
    expect(not is_cut_short(cluster, "apart", "2>&1"), "a job succeeded, and its filter was killed")
