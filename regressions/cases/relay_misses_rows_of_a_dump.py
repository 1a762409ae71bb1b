"""A cluster and an outbox's database are both restored, from a backup and a later dump.

The rows that were relayed between the two must be in doubt. The dump is loaded either row by row under a running relay,
or into a spare database whose outbox is older than its rows. The controls have no relay yet, and a newer outbox.
"""

import os
import time

from ..rig import Cluster, expect, gavel, need, shell, spawn, until, within
from ..rig.databases import sql, start_postgres, url

CORES, SECONDS = 2, 25


def count(database, state):
    return int(sql(f"SELECT count(*) FROM gavel.outbox WHERE state = '{state}'", database))


def relay(cluster, database):
    cluster.others.append(spawn(f"relay-{database}", "outbox", "relay", "--url", url(database), *cluster.reach()))


def create(database):
    sql(f"CREATE DATABASE {database}")
    sql(gavel("outbox", "schema").stdout, database)


def rows_in_doubt(cluster, database, dump, relay_is_early):
    if relay_is_early:
        relay(cluster, database)
        time.sleep(2)
    shell(f"psql -Xq {url(database)} 2>{os.devnull}", dump)
    if not relay_is_early or cluster.others[-1].poll() is not None:
        relay(cluster, database)
    within(5, lambda: count(database, "in_doubt") == 5)
    need(count(database, "in_doubt") + count(database, "relayed") == 6, "the dump's rows were not loaded")
    return count(database, "in_doubt")


def test():
    start_postgres()
    for database in "shop", "spare":
        create(database)
    with Cluster(1) as lost:
        relay(lost, "shop")
        sql("SELECT gavel.enqueue('unserved', '{}', 'kept')", "shop")
        until("a row to be relayed", lambda: count("shop", "relayed") == 1)
        gavel("cluster", "backup", "backup", *lost.reach())
        sql("SELECT gavel.enqueue('unserved', '{}', 'order-' || n) FROM generate_series(1, 5) n", "shop")
        until("the rows to be relayed", lambda: count("shop", "relayed") == 6)
    first, rest = shell(f"pg_dump --inserts {url('shop')}").split(";\nINSERT INTO gavel.outbox ", 1)
    # The sleep stands for the time that a large table takes.
    slow = f"{first};\nSELECT pg_sleep(3);\nINSERT INTO gavel.outbox {rest}"
    plain = shell(f"pg_dump {url('shop')}")
    sql("CREATE DATABASE inserts; CREATE DATABASE inserts_control")
    create("spare_control")

    restored, missed = Cluster(1, backup=["backup"]), []
    for way, dump, relay_is_early in ("inserts", slow, True), ("spare", plain, False):
        need(rows_in_doubt(restored, f"{way}_control", dump, False) == 5, "a control's rows are not in doubt")
        if rows_in_doubt(restored, way, dump, relay_is_early) < 5:
            missed.append(way)
    expect(not missed, f"rows whose jobs were lost still read as relayed, with: {', '.join(missed)}")
