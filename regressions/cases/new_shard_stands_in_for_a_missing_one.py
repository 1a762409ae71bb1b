"""A shard that joined after the backup is paused with its part of a transaction. A first restored cluster gives work
to a new shard before any old one has returned. The restore is then repeated from the same backup.

The paused shard has said nothing, so an abort must be refused. It goes through once that shard has returned.
"""

from ..rig import Cluster, expect, gavel, need, until
from .second_restore_forgets_a_missing_shard import lose_with_a_late_shard_paused

CORES, SECONDS = 1, 20


def aborts(cluster: Cluster, lost: Cluster, *shards: str) -> bool:
    for name in shards:
        cluster.participant("shard", name, "--data", lost.folder / name)
        until(f"the shard {name}", lambda name=name: cluster.has_shard(name))
    until("their reports", lambda: "have not said" not in gavel("cluster", "doubts", *cluster.reach()).stdout)
    return gavel("cluster", "settle", "order", "abort", *cluster.reach(), check=False).returncode == 0


def test() -> None:
    with Cluster(1) as lost:
        late = lose_with_a_late_shard_paused(lost)
        with Cluster(1, backup=["backup"]) as first:
            until("the reopening", lambda: gavel("cluster", "reopen", *first.reach(), check=False).returncode == 0)
            first.participant("shard", "new", "--data", lost.folder / "new")
            parts = {"new": {"item": "a", "add": 1}}
            until("its work", lambda: first.replicas[0].transact("other", parts, "applied")[1].get("applied"))

        with Cluster(1, backup=["backup"]) as second:
            need(not aborts(second, lost, "early", "slow"), "the control aborted it")
            expect(not aborts(second, lost, "new"), "a new shard was counted in place of the missing one")
            late.kill()
            late.wait()
            expect(aborts(second, lost, "late"), "the abort was refused although all of its shards had returned")
