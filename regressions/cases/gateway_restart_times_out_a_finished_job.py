"""A worker with two jobs loses its gateway, and finishes one of them well before its timeout.

The gateway is back just after that timeout, within the lease. The result must count. In the control it is back before.
"""

import time

from ..rig import Cluster, expect, need, now, until

CORES, SECONDS = 1, 12
TIMEOUT_S = 5


def job_after_a_restart(down_at: float, up_at: float) -> dict:
    with Cluster(1, gateways=1) as cluster:
        (node,), (gateway,) = cluster.replicas, cluster.gateways
        program = ["sh", "-c", "read seconds; sleep $seconds"]
        cluster.participant("worker", "w", "--queue", "default", "--slots", 2, "--", *program, through=[gateway])
        node.save("neighbour", 100)
        until("the neighbour to start", lambda: node.job("neighbour")["state"] == "running")
        node.save("payment", down_at + 0.4, timeout_ms=TIMEOUT_S * 1000, at_most_once=True)
        started = now()
        time.sleep(down_at)
        gateway.kill()
        time.sleep(started + up_at - now())
        gateway.start()
        until("the job to end", lambda: node.job("payment")["state"] != "running")
        need(node.job("neighbour")["attempts"] == 1, "the worker lost its lease")
        return node.job("payment")


def test() -> None:
    need(job_after_a_restart(1, 2.5)["state"] == "succeeded", "the control's job did not succeed")
    job = job_after_a_restart(TIMEOUT_S - 1.2, TIMEOUT_S + 0.3)
    expect(job["state"] == "succeeded", f"a job that ended in time is {job['state']}: {job['error']}")
