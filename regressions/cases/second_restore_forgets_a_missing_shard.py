"""A shard that joined after the backup is paused with its part of a transaction, so the restored cluster refuses to
abort that. The restored cluster is backed up, and then has to be restored in its turn.

The shard has still said nothing, so the abort must still be refused. The first refusal is the control.
"""

import signal

from ..rig import Cluster, expect, gavel, need, until
from ..rig.restores import back_up

CORES, SECONDS = 1, 8


def aborts_after_restoring(backup: str, lost: Cluster, next_backup: str | None = None) -> bool:
    with Cluster(1, backup=[backup]) as cluster:

        def is_listed() -> bool:
            doubts = gavel("cluster", "doubts", *cluster.reach()).stdout
            return "order" in doubts and "have not said" not in doubts

        for name in ("early", "slow"):
            cluster.participant("shard", name, "--data", lost.folder / name)
        until("the doubt, with no shard named as silent", is_listed)
        if next_backup:
            back_up(cluster, next_backup)
        return gavel("cluster", "settle", "order", "abort", *cluster.reach(), check=False).returncode == 0


def lose_with_a_late_shard_paused(lost: Cluster) -> None:
    node, _, slow = lost.replicas[0], lost.shard("early"), lost.shard("slow")
    back_up(lost)
    late = lost.shard("late")
    slow.send_signal(signal.SIGSTOP)
    node.transact("order", {name: {"item": "a", "add": 1} for name in ("early", "late", "slow")}, "saved")

    def have_voted() -> bool:
        return [part.get("vote") for part in node.read("/v1/transactions/order")["parts"]].count("yes") == 2

    until("two votes", have_voted)
    late.send_signal(signal.SIGSTOP)
    for process in node, *lost.others[:2]:
        process.kill()


def test() -> None:
    with Cluster(1) as lost:
        lose_with_a_late_shard_paused(lost)
        need(not aborts_after_restoring("backup", lost, "backup-again"), "the first restored cluster aborted it")
        expect(not aborts_after_restoring("backup-again", lost), "a second restore forgot that a shard is missing")
