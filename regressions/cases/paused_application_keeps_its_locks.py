"""An application is paused within its function. Its lock must be gone within 12 s, as a prepared branch's is."""

import os
import sys

from ..rig import Cluster, expect, need, spawn, within
from ..rig.databases import open_for_branches, sql, start_postgres, url

CORES, SECONDS = 1, 15
PROGRAM = f"""
import signal, gavel, psycopg
def lock(tx):
    tx.join("shop", psycopg.connect({url("shop")!r})).execute("UPDATE item SET count = 0")
    signal.raise_signal(signal.SIGSTOP)
gavel.Client().run_transaction(lock)
"""


def test() -> None:
    start_postgres()
    cluster = Cluster(1)
    open_for_branches(cluster, "shop")
    sql("CREATE TABLE item AS SELECT 1 AS count", "shop")
    shop = spawn("application", "-c", PROGRAM, program=sys.executable, GAVEL_ENDPOINTS=cluster.replicas[0].address)
    need(os.WIFSTOPPED(os.waitpid(shop.pid, os.WUNTRACED)[1]), "the application did not get its lock")
    is_free = within(12, lambda: sql("SELECT count FROM item FOR UPDATE SKIP LOCKED", "shop"))
    expect(is_free, "a paused application's row is still locked")
