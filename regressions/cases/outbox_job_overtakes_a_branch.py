"""A branch calls `gavel.enqueue`, and commits while the next one stays prepared. The job must wait for both."""

from typing import Any

import gavel as sdk
import psycopg

from ..rig import Cluster, expect, gavel, need, spawn, until
from ..rig.databases import open_for_branches, sql, start_postgres, url

CORES, SECONDS = 1, 8


class NeverCommits(psycopg.Cursor[Any]):
    def execute(self, query: Any, *arguments: Any, **options: Any) -> Any:
        if "COMMIT PREPARED" in str(query):
            raise psycopg.OperationalError("the application has lost its connection")
        return super().execute(query, *arguments, **options)


def test() -> None:
    def order(tx: sdk.OpenTransaction) -> None:
        tx.join("orders", orders).execute("SELECT gavel.enqueue('ship', '{}', 'in-a-branch')")
        tx.join("stock", stock)

    def is_relayed(key: str) -> bool:
        return sql(f"SELECT state FROM gavel.outbox WHERE key = '{key}'", "orders") == "relayed"

    start_postgres()
    cluster = Cluster(1)
    for shard in ("orders", "stock"):
        open_for_branches(cluster, shard)
    sql(gavel("outbox", "schema").stdout, "orders")
    spawn("relay", "outbox", "relay", "--url", url("orders"), *cluster.reach())
    orders, stock = psycopg.connect(url("orders")), psycopg.connect(url("stock"), cursor_factory=NeverCommits)
    sql("ALTER DATABASE stock ALLOW_CONNECTIONS false")
    sql("SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE application_name = 'gavel stock'")

    need(sdk.Client(cluster.replicas[0].address).run_transaction(order, deadline=3).committed, "it has not committed")
    sql("SELECT gavel.enqueue('ship', '{}', 'later')", "orders")
    until("a later row to be relayed", lambda: is_relayed("later"))
    need(sql("SELECT gid FROM pg_prepared_xacts"), "the second branch has been ended")
    expect(not is_relayed("in-a-branch"), "a job was made while a branch of its transaction was still prepared")
