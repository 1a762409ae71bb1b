"""A shard that joined after the backup is paused, with its part of a transaction, while the cluster is restored.

It may have a commit unread, so the doubt must not be aborted until it has said what it holds.
"""

import signal
from collections.abc import Callable

from ..rig import Cluster, expect, gavel, until
from ..rig.cluster import Node
from ..rig.restores import back_up

CORES, SECONDS = 1, 5


def lose_with_a_late_shard_paused(lost: Cluster, back_up: Callable[[Cluster], None] = back_up) -> Node:
    """Backs the cluster up, and later kills all of it but that shard, which it returns."""
    node, early, slow = lost.replicas[0], lost.shard("early"), lost.shard("slow")
    back_up(lost)
    late = lost.shard("late")
    slow.send_signal(signal.SIGSTOP)
    node.transact("order", {name: {"item": "a", "add": 1} for name in ("early", "late", "slow")}, "saved")

    def have_voted() -> bool:
        return [part.get("vote") for part in node.read("/v1/transactions/order")["parts"]].count("yes") == 2

    until("two votes", have_voted)
    late.send_signal(signal.SIGSTOP)
    for process in node, early, slow:
        process.kill()
    return late


def start_the_other_shards(cluster: Cluster, lost: Cluster) -> None:
    def is_listed() -> bool:
        doubts = gavel("cluster", "doubts", *cluster.reach()).stdout
        return "order" in doubts and "have not said" not in doubts

    for name in ("early", "slow"):
        cluster.participant("shard", name, "--data", lost.folder / name)
    until("the doubt, with no shard named as silent", is_listed)


def aborts(cluster: Cluster) -> bool:
    return gavel("cluster", "settle", "order", "abort", *cluster.reach(), check=False).returncode == 0


def test() -> None:
    lost = Cluster(1)
    late = lose_with_a_late_shard_paused(lost)
    with Cluster(1, backup=["backup"]) as cluster:
        start_the_other_shards(cluster, lost)
        expect(not aborts(cluster), "a doubt was aborted while a shard could still commit it")
        late.kill()
        late.wait()
        cluster.participant("shard", "late", "--data", lost.folder / "late")
        until("the abort, once that shard has returned", lambda: aborts(cluster))
