"""10,000 rows of one concurrency key go to two queues by turns. The cluster puts off the first for a moment.

Once it takes them again, the relay must catch up. In the control the rows have one queue, and take about a second.
"""

import signal

from ..rig import Cluster, expect, gavel, need, spawn, until, within
from ..rig.databases import sql, start_postgres, url

CORES, SECONDS = 2, 30
ROWS = 10_000


def rows_left(database, queues):
    def count(condition):
        return int(sql(f"SELECT count(*) FROM gavel.outbox WHERE {condition}", database))

    sql(f"CREATE DATABASE {database}")
    sql(gavel("outbox", "schema").stdout, database)
    enqueue = f"gavel.enqueue('queue-' || n % {queues}, '{{}}', 'row-' || n, concurrency_key => 'account-7')"
    sql(f"SELECT count({enqueue}) FROM generate_series(1, {ROWS}) n", database)
    with Cluster(1) as cluster:
        # An undecided transaction that holds the first key defers it as a full queue would, and is quicker to make.
        cluster.shard("paused").send_signal(signal.SIGSTOP)
        holder = {"wait": "saved", "jobs": [{"key": "row-1", "queue": "other", "payload": 0}]}
        need(cluster.replicas[0].transact("holder", {"paused": 0}, **holder)[0] == 200, "the key is not held")
        cluster.others.append(spawn(database, "outbox", "relay", "--url", url(database), *cluster.reach()))
        until("the rows to be put off", lambda: count("is_deferred") == ROWS)
        gavel("txn", "abort", "holder", *cluster.reach())
        within(20, lambda: not count("state = 'waiting'"))
        return count("state = 'waiting'")


def test():
    start_postgres()
    need(rows_left("control", queues=1) == 0, "the control's rows were not relayed")
    left = rows_left("shop", queues=2)
    expect(left == 0, f"20 s after the cluster would take them, {left} of {ROWS} rows still wait")
