"""After a restore, one row is in doubt, and the next of its concurrency key waits for `reopen`. The first is resent.

The guide says that it then joins the end of the line. The control resends it once the other has been relayed.
"""

from ..rig import Cluster, expect, gavel, need, spawn, until
from ..rig.databases import sql, start_postgres, url
from ..rig.restores import back_up, run_all

CORES, SECONDS = 2, 30


def order_of_jobs(database, is_resent_early):
    def relay(cluster):
        cluster.others.append(spawn(database, "outbox", "relay", "--url", url(database), *cluster.reach()))
        return cluster.others[-1]

    def enqueue(key):
        sql(f"SELECT gavel.enqueue('default', '{{}}', '{key}', concurrency_key => 'parcel-7')", database)

    def await_state(key, state):
        query = f"SELECT state FROM gavel.outbox WHERE key = '{key}'"
        until(f"{key} to be {state}", lambda: sql(query, database) == state)

    sql(f"CREATE DATABASE {database}")
    sql(gavel("outbox", "schema").stdout, database)
    with Cluster(1) as lost:
        back_up(lost, f"{database}.backup")
        relay(lost)
        enqueue("resent")
        await_state("resent", "relayed")
    with Cluster(1, backup=[f"{database}.backup"]) as restored:
        checker = relay(restored)
        await_state("resent", "in_doubt")
        checker.kill()
        checker.wait()
        enqueue("waiting")
        if is_resent_early:
            sql("SELECT gavel.resend('resent')", database)
        restored.reopen()
        relay(restored)
        await_state("waiting", "relayed")
        sql("SELECT gavel.resend('resent')", database)
        await_state("resent", "relayed")
        return run_all(restored.replicas[0])


def test():
    start_postgres()
    need(order_of_jobs("control", is_resent_early=False) == ["waiting", "resent"], "the control is out of order")
    order = order_of_jobs("shop", is_resent_early=True)
    expect(order == ["waiting", "resent"], f"a resent row did not join the end of its line: {order}")
