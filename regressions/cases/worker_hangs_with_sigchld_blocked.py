"""A worker inherits a mask that blocks SIGCHLD, as from a parent that waits for its children with `sigwait`.

A job whose program has exited with 0 must succeed. The control blocks another signal.
"""

from ..rig import GAVEL, Cluster, expect, need, spawn, until

CORES, SECONDS = 1, 8


def test():
    cluster = Cluster(1)
    (node,) = cluster.replicas

    def state_with_blocked(name):
        worker = [GAVEL, "worker", "--queue", name, *cluster.reach(), "--", "sh", "-c", "exec >&- 2>&-; sleep 0.2"]
        spawn(name, f"--block-signal={name}", *worker, program="env")
        node.save(name, queue=name)
        until("the job to start", lambda: node.job(name)["attempts"])
        return node.call("GET", f"/v1/jobs/{name}?wait=finished&wait_ms=5000")[1]["state"]

    need(state_with_blocked("USR1") == "succeeded", "the control's job did not succeed")
    state = state_with_blocked("CHLD")
    expect(state == "succeeded", f"a job whose program has exited is still {state}")
