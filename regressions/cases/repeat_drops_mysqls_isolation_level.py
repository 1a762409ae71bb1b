"""A Python program runs `SET TRANSACTION ... SERIALIZABLE` on MySQL, and its first try meets a conflict.

The second must be refused, or be serializable too. At that level a plain read locks its row.
"""

import contextlib
import importlib
import sys

import gavel

from ..marks import ROOT
from ..rig import Cluster, expect, need, spawn, until

CORES, SECONDS = 1, 15


def test() -> None:
    sys.path.insert(0, str(ROOT / "sdk/conformance"))
    cluster, server, locks = Cluster(1), importlib.import_module("rig.mysql").Mysql(), []
    with contextlib.closing(server):
        server.sql("CREATE DATABASE shop")
        server.sql("CREATE TABLE item (id int PRIMARY KEY) SELECT 1 AS id", "shop")
        spawn("shop", "shard", "mysql", "--name", "shop", "--url", server.url("shop"), *cluster.reach())
        until("its procedures", lambda: server.sql("SHOW PROCEDURE STATUS WHERE name = 'gavel_begin_branch'"))
        shop = server.connect("shop")

        def read(tx: gavel.OpenTransaction) -> None:
            tx.join("shop", shop).cursor().execute("SELECT * FROM item")
            locks.append(not server.sql("SELECT * FROM item FOR UPDATE SKIP LOCKED", "shop"))
            if len(locks) == 1:
                shop.cursor().execute("SIGNAL SQLSTATE 'HY000' SET MYSQL_ERRNO = 1205")

        shop.cursor().execute("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE")
        with contextlib.suppress(gavel.Invalid):
            gavel.Client(cluster.replicas[0].address).run_transaction(read)
    need(locks[:1] == [True], "the first try was not serializable")
    expect(all(locks), "the second try had weaker isolation than the first")
