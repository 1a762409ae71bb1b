"""A branch of a lost cluster is prepared, and its first shard has pruned its record. The cluster must show that."""

from pathlib import Path

import gavel as sdk

from ..rig import Cluster, expect, gavel, need, until, within
from ..rig.databases import open_for_branches, sql, start_postgres

CORES, SECONDS = 1, 8
LOST_LINEAGE = "0" * 16


def test() -> None:
    def is_shown() -> bool:
        commands = (["txn", "list", "--stuck"], ["cluster", "status"], ["cluster", "shards"])
        return any(name in gavel(*command, "--json", *cluster.reach()).stdout for command in commands)

    start_postgres()
    cluster = Cluster(1)
    for shard in ("orders", "stock"):
        open_for_branches(cluster, shard, "--orphan-timeout", "10ms")
    name = f"{sdk.new_key()}.{LOST_LINEAGE}.orders"
    sql(f"INSERT INTO gavel.branch_horizons VALUES ('{LOST_LINEAGE}', '{name}')", "orders")
    sql(f"BEGIN; PREPARE TRANSACTION 'gavel-branch:1:{name}'", "stock")
    until("the adapter to log its doubt", lambda: "it is from before a restore" in Path("stock.log").read_text())
    was_shown = within(2, is_shown)
    need(name in sql("SELECT gid FROM pg_prepared_xacts"), "the branch has been ended")
    expect(was_shown, "only its adapter's log names a branch that is in doubt")
