"""Under `gavel worker`, a program's one command is a transaction that completes its job. The shard refuses it.

With `--wait saved`, the job still must not succeed. The control has `--wait decided`.
"""

import signal
import time

from ..rig import GAVEL, Cluster, expect, need, spawn, until

CORES, SECONDS = 1, 5


def test():
    cluster = Cluster(1)
    (node,), shard = cluster.replicas, cluster.shard("stock")

    def state(wait):
        completes = '--completes "$GAVEL_JOB_KEY" --token "$GAVEL_FENCING_TOKEN"'
        program = f"{GAVEL} txn submit {wait} --part stock=@- {completes} --wait {wait}"
        spawn(wait, "worker", "--queue", wait, *cluster.reach(), "--", "sh", "-c", program)
        # So that the program's exit comes before the vote.
        shard.send_signal(signal.SIGSTOP)
        node.save(wait, {"item": "sold-out", "add": -1}, queue=wait, max_attempts=1)
        until("the transaction", lambda: node.read(f"/v1/transactions/{wait}").get("state"))
        time.sleep(1)
        need(node.job(wait)["state"] == "running", "the job did not wait for its transaction")
        shard.send_signal(signal.SIGCONT)
        need(node.read(f"/v1/transactions/{wait}?wait=decided")["state"] == "aborted", "the shard did not refuse")
        return node.read(f"/v1/jobs/{wait}?wait=finished")["state"]

    need(state("decided") == "failed", "the control's job did not fail")
    expect(state("saved") != "succeeded", "the job succeeded, and the transaction that was to complete it aborted")
