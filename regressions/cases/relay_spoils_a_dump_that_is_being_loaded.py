"""An outbox's database is loaded from a dump, and a relay starts once the tables are there and before their rows are.

A relay must work once the load is over. The control starts none until then.
"""

from ..rig import Cluster, expect, gavel, need, shell, spawn, until, within
from ..rig.databases import sql, start_postgres, url

CORES, SECONDS = 1, 15


def relays_after_the_load(database, relay_is_early):
    def relay():
        cluster.others.append(spawn(f"relay-{database}", "outbox", "relay", "--url", url(database), *cluster.reach()))
        return cluster.others[-1]

    def is_relayed(key):
        return sql(f"SELECT state FROM gavel.outbox WHERE key = '{key}'", database) == "relayed"

    def load(sections):
        print(shell(f"pg_restore -d {url(database)} {sections} {database}.dump 2>&1 || true"))

    sql(f"CREATE DATABASE {database}")
    sql(gavel("outbox", "schema").stdout, database)
    with Cluster(1) as cluster:
        first = relay()
        sql("SELECT gavel.enqueue('email', '{}', 'before')", database)
        until("the first row", lambda: is_relayed("before"))
        first.kill()
        shell(f"pg_dump -Fc -f {database}.dump {url(database)}")
        sql(f"DROP DATABASE {database} (FORCE); CREATE DATABASE {database}")

        # The pause stands for the time that a large gavel.outbox takes to load.
        load("--section pre-data")
        if relay_is_early:
            early = relay()
            within(10, lambda: early.poll() is not None or sql("SELECT cluster FROM gavel.outbox_relay", database))
            early.kill()
        load("--section data --section post-data")

        last = relay()
        sql("SELECT gavel.enqueue('email', '{}', 'after')", database)
        within(10, lambda: is_relayed("after") or last.poll() is not None)
        print(sql("TABLE gavel.outbox_relay", database), shell(f"tail -n 4 relay-{database}.log"))
        return is_relayed("after")


def test():
    start_postgres()
    need(relays_after_the_load("control", relay_is_early=False), "the control's row was not relayed")
    expect(relays_after_the_load("shop", relay_is_early=True), "no relay can work on the database that was loaded")
