"""A program exits with 0, and leaves behind a `sleep` whose input is closed. Its job must succeed.

The control leaves the input open.
"""

from ..rig import Cluster, expect, need, until

CORES, SECONDS = 1, 24


def outcome(cluster, name, background):
    (node,) = cluster.replicas
    cluster.participant("worker", name, "--queue", name, "--", "bash", "-c", f"{background} & echo ok")
    node.save(name, queue=name, max_attempts=1)
    until("the job to end", lambda: node.job(name)["state"] not in ("waiting", "running"))
    return node.job(name)["state"]


def test():
    cluster = Cluster(1)
    need(outcome(cluster, "control", "sleep 2") == "succeeded", "the control failed")
    state = outcome(cluster, "closed", "sleep 20 <&-")
    expect(state == "succeeded", f"a program exited with 0, and its job has {state}")
