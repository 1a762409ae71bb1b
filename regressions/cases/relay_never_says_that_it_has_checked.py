"""The cluster is restored while the outbox has no relayed row, as when it is new or has been quiet for `--keep`.

The guide says to reopen only once the relay has logged that it has checked. The control has one relayed row.
"""

from pathlib import Path

from ..rig import Cluster, expect, gavel, need, spawn, until, within
from ..rig.databases import sql, start_postgres, url
from ..rig.restores import back_up

CORES, SECONDS = 2, 20


def says_so(database, rows):
    def relay(name, cluster):
        cluster.others.append(spawn(name, "outbox", "relay", "--url", url(database), *cluster.reach()))

    def lineage():
        return sql("SELECT lineage FROM gavel.outbox_relay", database)

    sql(f"CREATE DATABASE {database}")
    sql(gavel("outbox", "schema").stdout, database)
    sql(f"SELECT gavel.enqueue('default', '{{}}') FROM generate_series(1, {rows})", database)
    with Cluster(1) as lost:
        back_up(lost, f"{database}.backup")
        relay("earlier", lost)
        before = until("the relay to meet the cluster", lineage)
        until("the rows", lambda: not sql("SELECT 1 FROM gavel.outbox WHERE state <> 'relayed'", database))
    with Cluster(1, backup=[f"{database}.backup"]) as restored:
        relay(database, restored)
        until("the relay to notice the restore", lambda: lineage() != before)
        return within(10, lambda: "checked every relayed row" in Path(f"{database}.log").read_text())


def test():
    start_postgres()
    need(says_so("control", rows=1), "the control's relay did not say that it had checked")
    expect(says_so("quiet", rows=0), "the relay never logs the line that the runbook waits for")
