"""A worker loses its gateway, and finishes a job well before its timeout. The gateway is back just after that.

The result must count, both if that is the worker's only job, and if it has two and each sync takes 0.4 s.
In the controls the gateway is back before the timeout.
"""

import time

from ..rig import Cluster, expect, need, now, until

CORES, SECONDS = 1, 30
TIMEOUT_S = 7


def state_after_a_restart(has_neighbour: bool, down_at: float) -> str:
    with Cluster(1, "--worker-lease", "20s", gateways=1, slow_disks=True) as cluster:
        (node,), (gateway,) = cluster.replicas, cluster.gateways
        wait = "touch $GAVEL_JOB_KEY.started; until [ -e $GAVEL_JOB_KEY.go ]; do sleep 0.05; done"
        flags = ["--queue", "default", "--slots", 2, "--", "sh", "-c", f"cd {cluster.folder}; {wait}; touch done"]
        cluster.participant("worker", "w", *flags, through=[gateway])
        until("the worker", lambda: node.read("/v1/workers")["workers"])
        if has_neighbour:
            node.save("neighbour")
        saved_at = now()
        node.save("payment", timeout_ms=TIMEOUT_S * 1000, at_most_once=True)
        until("the job to start", (cluster.folder / "payment.started").exists)
        node.slow_down("sync", 400 * has_neighbour)

        time.sleep(max(0, saved_at + down_at - now()))
        gateway.kill()
        (cluster.folder / "payment.go").touch()
        until("the program to finish", (cluster.folder / "done").exists)
        need(now() < saved_at + TIMEOUT_S, "the program did not finish in time")
        time.sleep(max(0, saved_at + down_at + 2 - now()))
        gateway.start()
        until("the job to end", lambda: node.job("payment")["state"] != "running")
        return str(node.job("payment")["error"] or node.job("payment")["state"])


def test() -> None:
    controls = [state_after_a_restart(has_neighbour, 0) for has_neighbour in (False, True)]
    need(controls == ["succeeded"] * 2, f"the controls' jobs ended as {controls}")
    alone, beside = (state_after_a_restart(has_neighbour, TIMEOUT_S - 1.5) for has_neighbour in (False, True))
    expect(alone == beside == "succeeded", f"jobs ended in time. Alone: {alone}. Beside another: {beside}")
