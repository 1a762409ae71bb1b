"""A program prints a line, and a second through a filter that reads it and then waits. Half must not pass for all.

The control's filter does not wait.
"""

from ..rig import Cluster, expect, need, until

CORES, SECONDS = 1, 13


def result(cluster, name, pause_s):
    (node,) = cluster.replicas
    program = f"echo first; exec > >(read -r line; sleep {pause_s}; echo $line); echo second"
    cluster.participant("worker", name, "--queue", name, "--", "bash", "-c", program)
    node.save(name, queue=name, max_attempts=1)
    until("the job to end", lambda: node.job(name)["state"] not in ("waiting", "running"))
    print(node.job(name))
    return node.job(name)["result"]


def test():
    cluster = Cluster(1)
    need(result(cluster, "control", 0) == "first\nsecond\n", "the control's result is not whole")
    expect(result(cluster, "silent", 12) == "first\nsecond\n", "a job ended without the whole of its result")
