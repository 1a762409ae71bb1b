"""A transaction is undecided in the backup, and is then committed and applied. The disaster takes its shard's disk too.
As the runbook says, the cluster is restored, and an empty shard is started under that name with `--accept-data-loss`.

That shard cannot know whether it had the part, so the transaction must stay in doubt for a person, who can ask its
caller. The control keeps the shard's disk.
"""

import shutil
import signal
from pathlib import Path

from ..rig import Cluster, expect, gavel, need, until
from ..rig.restores import back_up

CORES, SECONDS = 1, 5
PARTS = {"stock": {"item": "a", "add": 1}}


def acceptance(cluster: Cluster, data: Path) -> list[str]:
    """The option that a quarantined shard asks for."""
    refused = gavel("shard", "--name", "stock", "--data", data, *cluster.reach(None, "shard"), check=False)
    return list(refused.stderr.split()[-2:])


def state_after_restoring(is_shard_lost: bool) -> str:
    with Cluster(1) as lost:
        node, shard, data = lost.replicas[0], lost.shard("stock"), lost.folder / "stock"
        need(node.transact("earlier", PARTS, "applied")[1]["applied"], "the first transaction was not applied")
        shard.send_signal(signal.SIGSTOP)
        node.transact("order", PARTS, "saved")
        back_up(lost)
        shard.send_signal(signal.SIGCONT)
        answer = node.transact("order", PARTS, "applied")[1]
        need(answer["state"] == "committed" and answer["applied"], f"the order got {answer}")
        for process in node, shard:
            process.kill()
        shard.wait()
        if is_shard_lost:
            shutil.rmtree(data)

        with Cluster(1, backup=["backup"]) as cluster:
            cluster.participant("shard", "stock", "--data", data, *(acceptance(cluster, data) if is_shard_lost else []))
            until("its report", lambda: "have not said" not in gavel("cluster", "doubts", *cluster.reach()).stdout)
            answer = cluster.replicas[0].read("/v1/transactions/order")
            print(answer, gavel("cluster", "settle", "order", "commit", *cluster.reach(), check=False).stderr)
            return str(answer["state"])


def test() -> None:
    need(state_after_restoring(is_shard_lost=False) == "pending", "the control was not in doubt")
    state = state_after_restoring(is_shard_lost=True)
    expect(state == "pending", f"a transaction that was committed and applied is {state}, with no person's verdict")
