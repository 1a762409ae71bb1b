"""A transaction completes a job, and commits, and one of its two shards is down. After a restore, the next job with
that concurrency key must still wait until that shard has applied it.

The backup is from just before the decision. The control's is from just after."""

import signal

from ..rig import Cluster, expect, gavel, need, until
from ..rig.restores import back_up, take

CORES, SECONDS = 1, 12
PATH = "/v1/transactions/finish"


def starts_too_soon(is_decided_in_backup):
    lost = Cluster(3)
    node, down, slow = lost.replicas[0], lost.shard("down"), lost.shard("slow")
    for key in ("first", "second"):
        node.save(key, concurrency_key="parcel")
    completes = {"job_key": "first", "token": until("an attempt", lambda: take(node))["token"]}
    slow.send_signal(signal.SIGSTOP)
    node.transact("finish", {name: {"item": "a", "add": 1} for name in ("down", "slow")}, "saved", completes=completes)
    until("a vote", lambda: node.read(PATH)["parts"][0]["vote"] == "yes")
    down.kill()
    back_up(lost)
    slow.send_signal(signal.SIGCONT)
    until("the commit", lambda: node.read(PATH)["state"] == "committed")
    need(not take(node), "the second job started before the restore")
    if is_decided_in_backup:
        back_up(lost)
    slow.kill()
    for replica in lost.replicas:
        replica.kill()

    with Cluster(3, backup=["backup", "--rerun-jobs"]) as cluster:
        node = cluster.replicas[0]
        too_soon = take(node, wait_ms=2000)
        for name in ("down", "slow"):
            cluster.participant("shard", name, "--data", lost.folder / name)
        if not is_decided_in_backup:
            settle = ["cluster", "settle", "finish", "commit", *cluster.reach()]
            until("the doubt to be settled", lambda: gavel(*settle, check=False).returncode == 0)
        until("the shards to apply it", lambda: node.read(PATH)["applied"])
        need(node.read(PATH)["state"] == "committed", "the transaction did not commit")
        need(until("the second job", lambda: too_soon or take(node))["key"] == "second", "another job started")
        return bool(too_soon)


def test():
    need(not starts_too_soon(is_decided_in_backup=True), "a decided transaction did not hold the key")
    expect(not starts_too_soon(is_decided_in_backup=False), "the next job started before the transaction was applied")
