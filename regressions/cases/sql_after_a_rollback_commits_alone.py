"""A function ends its branch with a ROLLBACK, and writes in the same string of SQL. The write must not commit.

The control sends the two apart.
"""

import contextlib

import gavel
import psycopg

from ..rig import Cluster, expect, need
from ..rig.databases import open_for_branches, sql, start_postgres, url

CORES, SECONDS = 1, 5
INSERT = "INSERT INTO orders VALUES (1)"


def test() -> None:
    def commits_alone(*statements: str) -> bool:
        def write(tx: gavel.OpenTransaction) -> None:
            for statement in statements:
                tx.join("shop", connection).execute(statement)

        with psycopg.connect(url("shop")) as connection, contextlib.suppress(gavel.Invalid):
            need(not client.run_transaction(write).committed, "a transaction that was ended early has committed")
        return bool(sql("TABLE orders", "shop"))

    start_postgres()
    cluster = Cluster(1)
    open_for_branches(cluster, "shop")
    sql("CREATE TABLE orders (id int)", "shop")
    client = gavel.Client(cluster.replicas[0].address)
    need(not commits_alone("ROLLBACK", INSERT, "COMMIT"), "the control's write has committed")
    expect(not commits_alone(f"ROLLBACK; {INSERT}"), "a write has committed without its transaction")
