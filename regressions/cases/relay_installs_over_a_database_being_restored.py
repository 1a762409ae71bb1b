"""A cluster and an outbox's database are both restored, from a backup and a later dump, while a relay is running.

The rows that were relayed between the two are unknown to the cluster, so they must be in doubt.
The control starts the relay only once the dump has been loaded.
"""

import os
import time

from ..rig import Cluster, expect, gavel, need, shell, spawn, until, within
from ..rig.databases import sql, start_postgres, url

CORES, SECONDS = 2, 20


def rows_in_doubt(database, relay_is_early):
    def relay(cluster):
        cluster.others.append(spawn(f"relay-{database}", "outbox", "relay", "--url", url(database), *cluster.reach()))
        return cluster.others[-1]

    def count(state):
        return int(sql(f"SELECT count(*) FROM gavel.outbox WHERE state = '{state}'", database))

    sql(f"CREATE DATABASE {database}")
    sql(gavel("outbox", "schema").stdout, database)
    with Cluster(1) as lost:
        relay(lost)
        gavel("cluster", "backup", f"{database}.backup", *lost.reach())
        sql("SELECT gavel.enqueue('unserved', '{}', 'order-' || n) FROM generate_series(1, 5) n", database)
        until("the rows to be relayed", lambda: count("relayed") == 5)
        shell(f"pg_dump -f {database}.sql {url(database)}")
    sql(f"DROP DATABASE {database} (FORCE); CREATE DATABASE {database}")

    with Cluster(1, backup=[f"{database}.backup"]) as restored:
        early = relay_is_early and relay(restored)
        time.sleep(2)
        shell(f"psql -Xq -f {database}.sql {url(database)} 2>{os.devnull}")
        if not early or early.poll() is not None:
            relay(restored)
        need(restored.replicas[0].call("GET", "/v1/jobs/order-1")[1].get("code") == "key_expired", "it has the job")
        within(6, lambda: count("in_doubt") == 5)
        need(count("in_doubt") + count("relayed") == 5, "the dump's rows were not loaded")
        return count("in_doubt")


def test():
    start_postgres()
    need(rows_in_doubt("control", relay_is_early=False) == 5, "the control's rows are not in doubt")
    listed = rows_in_doubt("shop", relay_is_early=True)
    expect(listed == 5, f"{5 - listed} rows whose jobs were lost still read as relayed")
