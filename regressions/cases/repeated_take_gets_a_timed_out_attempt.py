"""An HTTP worker that has another job repeats a take whose answer it has lost, after that attempt's timeout.

It must not be told to run an attempt whose result cannot count. The control's worker has no other job.
"""

import time

from ..rig import Cluster, expect, need

CORES, SECONDS = 1, 6


def repeat_late(node, name, other_jobs):
    """The statuses of the repeated take, and of a completion straight after it."""

    def take(request):
        return node.call("POST", f"/v1/queues/{name}/take", {"worker": name, "request": request, "lease_ms": 30_000})

    for key in other_jobs:
        node.save(key, queue=name)
        need(take(key)[0] == 200, "the other job was not taken")
    node.save(name, queue=name, timeout_ms=1000, max_attempts=1)
    status, attempt = take("lost")
    need(status == 200, "the job was not taken")
    time.sleep(2)
    return take("lost")[0], node.call("POST", f"/v1/jobs/{name}/complete", {"token": attempt["token"]})[0]


def test():
    (node,) = Cluster(1).replicas
    need(repeat_late(node, "control", []) == (200, 200), "the control was not given its attempt")
    taken, completed = repeat_late(node, "busy", ["other"])
    expect(taken == completed, f"a take got {taken} after its attempt's timeout, and the completion got {completed}")
