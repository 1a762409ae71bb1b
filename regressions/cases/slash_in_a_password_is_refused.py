"""A database's URL has a slash in its password, as one in base64 often has. Release 0.2.0 took that.

The relay must still work. The control writes the slash as %2F.
"""

from ..rig import Cluster, expect, gavel, need, spawn, within
from ..rig.databases import sql, start_postgres

CORES, SECONDS = 1, 10


def relays(database, password):
    def is_relayed():
        return sql("SELECT state FROM gavel.outbox", database) == "relayed"

    sql(f"CREATE DATABASE {database}")
    sql(gavel("outbox", "schema").stdout + "SELECT gavel.enqueue('email', '{}')", database)
    with Cluster(1) as cluster:
        url = f"postgres://postgres:{password}@127.0.0.1/{database}"
        relay = spawn(f"relay-{database}", "outbox", "relay", "--url", url, *cluster.reach())
        cluster.others.append(relay)
        within(10, lambda: is_relayed() or relay.poll() is not None)
        return is_relayed()


def test():
    start_postgres()
    need(relays("control", "ab%2Fcd"), "the control's row was not relayed")
    expect(relays("shop", "ab/cd"), "a URL that 0.2.0 took is refused")
