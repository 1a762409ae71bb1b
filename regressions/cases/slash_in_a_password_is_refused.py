"""A database's URL has a slash in its password, as one in base64 often has. To psql, that ends the host and port.

The error must name the cause, and not show the password. The control writes the slash as %2F.
"""

from pathlib import Path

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
    need(relays("control", "sesame%2Fcumin"), "the control's row was not relayed")
    need(not relays("shop", "sesame/cumin"), "a URL that psql refuses was taken")
    error = Path("relay-shop.log").read_text()
    print(error)
    expect("slash" in error and "%2F" in error, "the error does not name the cause")
    expect("sesame" not in error and "cumin" not in error, "the error shows the password")
