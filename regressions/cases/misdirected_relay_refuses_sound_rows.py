"""A relay waits for a lock in its database, while its cluster goes down and its address comes to lead to another.

The row that it then claims must go on waiting. In the control the address leads nowhere.
"""

import time

from ..rig import Cluster, expect, gavel, need, spawn, until, within
from ..rig.balancer import Balancer
from ..rig.databases import sql, start_postgres, url

CORES, SECONDS = 1, 15
WAITING_STEP = "SELECT query FROM pg_stat_activity WHERE wait_event_type = 'Lock'"


def state(database, other):
    def row():
        return sql("SELECT state FROM gavel.outbox WHERE key = 'order'", database)

    def lock_out_a_claim():
        sql("BEGIN; LOCK gavel.outbox; SELECT gavel.enqueue('mail', '1', 'order'); PREPARE TRANSACTION 'a'", database)
        if ", false, " in until("the relay to wait", lambda: sql(WAITING_STEP)):
            return True
        sql("ROLLBACK PREPARED 'a'", database)
        return False

    sql(f"CREATE DATABASE {database}")
    sql(gavel("outbox", "schema").stdout + "SELECT gavel.enqueue('mail', '1', 'first')", database)
    (own,) = Cluster(1).replicas
    balancer = Balancer(own)
    relay = spawn(database, "outbox", "relay", "--url", url(database), "--endpoints", balancer.address)
    until("a first job", lambda: own.job("first").get("state"))
    until("a claim of fresh rows", lock_out_a_claim)
    balancer.node = other or own
    own.kill()
    time.sleep(5)
    sql("COMMIT PREPARED 'a'", database)
    within(2, lambda: row() != "waiting")
    relay.kill()
    return row()


def test():
    start_postgres()
    need(state("control", None) == "waiting", "the control's row does not wait")
    found = state("shop", Cluster(1).replicas[0])
    expect(found == "waiting", f"a sound row, which its own cluster never saw, is {found}")
