"""A transaction that completes a job is in doubt after a restore, and one of its shards has committed it. The job is
cancelled, and the doubt is then settled as a commit. The job must have succeeded.

The control does not cancel it."""

import signal

from ..rig import Cluster, expect, gavel, need, until
from ..rig.restores import back_up, take

CORES, SECONDS = 1, 10
PATH = "/v1/transactions/finish"


def final_state(cancels):
    lost = Cluster(3)
    node, down, slow = lost.replicas[0], lost.shard("down"), lost.shard("slow")
    node.save("ship")
    completes = {"job_key": "ship", "token": until("an attempt", lambda: take(node))["token"]}
    slow.send_signal(signal.SIGSTOP)
    node.transact("finish", {name: {"item": "a", "add": 1} for name in ("down", "slow")}, "saved", completes=completes)
    until("a vote", lambda: node.read(PATH)["parts"][0]["vote"] == "yes")
    down.kill()
    back_up(lost)
    slow.send_signal(signal.SIGCONT)
    until("the job to succeed", lambda: node.job("ship")["state"] == "succeeded")
    slow.kill()
    for replica in lost.replicas:
        replica.kill()

    with Cluster(3, backup=["backup"]) as cluster:
        node = cluster.replicas[0]
        for name in ("down", "slow"):
            cluster.participant("shard", name, "--data", lost.folder / name)
        if cancels:
            gavel("job", "cancel", "ship", "--timeout", "3s", *cluster.reach(), check=False)
        settle = ["cluster", "settle", "finish", "commit", *cluster.reach()]
        until("the doubt to be settled", lambda: gavel(*settle, check=False).returncode == 0)
        until("the shards to apply it", lambda: node.read(PATH)["applied"])
        need(node.read(PATH)["state"] == "committed", "the transaction did not commit")
        return node.job("ship")["state"]


def test():
    need(final_state(cancels=False) == "succeeded", "the control's job did not succeed")
    state = final_state(cancels=True)
    expect(state == "succeeded", f"the transaction that completes the job has committed, and the job is {state}")
