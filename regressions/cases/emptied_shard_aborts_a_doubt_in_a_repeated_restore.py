"""A transaction is undecided in the backup, and is then committed. Its shard's disk is lost with the cluster, and an
empty one is started with `--accept-data-loss`. The restore is then repeated from the same backup, as for
`--epoch-above`, and the shard is started in the same way.

The transaction must again stay in doubt for a person. The first restore is the control.
"""

import signal
from pathlib import Path

from ..rig import Cluster, expect, gavel, need, until
from ..rig.restores import back_up
from .emptied_shard_aborts_a_doubt import PARTS, acceptance

CORES, SECONDS = 1, 5


def state_after_restoring(data: Path, option: list[str]) -> str:
    with Cluster(1, backup=["backup"]) as cluster:
        option[:] = option or acceptance(cluster, data)
        cluster.participant("shard", "stock", "--data", data, *option)
        until("its report", lambda: "have not said" not in gavel("cluster", "doubts", *cluster.reach()).stdout)
        return str(cluster.replicas[0].read("/v1/transactions/order")["state"])


def test() -> None:
    with Cluster(1) as lost:
        node, shard = lost.replicas[0], lost.shard("stock")
        need(node.transact("earlier", PARTS, "applied")[1]["applied"], "the first transaction was not applied")
        shard.send_signal(signal.SIGSTOP)
        node.transact("order", PARTS, "saved")
        back_up(lost)
        shard.send_signal(signal.SIGCONT)
        need(node.transact("order", PARTS, "applied")[1]["state"] == "committed", "the order was not committed")

    option: list[str] = []
    need(state_after_restoring(Path("empty"), option) == "pending", "the first restore left no doubt")
    state = state_after_restoring(Path("empty"), option)
    expect(state == "pending", f"a transaction that was committed and applied is {state}, with no person's verdict")
