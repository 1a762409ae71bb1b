"""A PostgreSQL shard with no timeouts has one part waiting for another's row when the cluster is lost.

After the restore it must list what it holds, so that the doubt which holds the row can be settled.
The control has the default timeouts.
"""

import json

from ..rig import Cluster, expect, gavel, need, spawn, until, within
from ..rig.cluster import API_PORT
from ..rig.databases import sql, start_postgres, url

CORES, SECONDS = 2, 25
SCHEMA = """
CREATE TABLE stock (count int); INSERT INTO stock VALUES (10); CREATE SCHEMA api;
CREATE FUNCTION api.take() RETURNS void LANGUAGE sql AS 'UPDATE stock SET count = count - 1';
"""
TAKE = {"function": "take"}


def can_be_settled(database, *timeouts):
    sql(f"CREATE DATABASE {database}")
    sql(SCHEMA, database)
    with Cluster(1) as lost:
        (node,) = lost.replicas
        next_address = f"127.{int(node.ip.split('.')[1]) + 1}.1.1:{API_PORT}"
        reach = ["--endpoints", f"{node.address},{next_address}", "--fixed-endpoints"]
        flags = ["--name", "db", "--url", url(database), "--schema", "api", *timeouts, *reach]
        spawn(f"adapter-{database}", "shard", "postgres", *flags)
        until("the shard", lambda: lost.has_shard("db"))
        lost.shard("other").kill()
        gavel("cluster", "backup", f"{database}.backup", *lost.reach())

        node.transact("holder", {"db": TAKE, "other": {"item": "a", "add": 1}}, wait="saved", vote_timeout_ms=8000)
        until("the first vote", lambda: sql("SELECT count(*) FROM gavel.votes", database) == "1")
        node.transact("waiter", {"db": TAKE}, wait="saved", vote_timeout_ms=8000)
        waiters = f"SELECT pid FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND datname = '{database}'"
        until("the second part to wait", lambda: sql(waiters))

    with Cluster(1, backup=[f"{database}.backup"]) as restored:
        settle = ["cluster", "settle", "holder", "abort", "--despite-silent-shards", *restored.reach()]
        is_settled = within(15, lambda: gavel(*settle, check=False).returncode == 0)
        print(json.loads(gavel("cluster", "doubts", "--json", *restored.reach()).stdout))
        return is_settled


def test():
    start_postgres()
    need(can_be_settled("control"), "the control's doubt could not be settled")
    is_settled = can_be_settled("shop", "--lock-timeout", "0s", "--statement-timeout", "0s")
    expect(is_settled, "the shard has not said what it holds, so its doubt cannot be settled")
