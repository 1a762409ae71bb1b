"""The user's environment names the CA of another database. `psql` connects with a plain URL, and so must a relay.

The control's environment names no CA.
"""

import os
from pathlib import Path

from ..rig import Cluster, expect, gavel, need, shell, spawn, until, within
from ..rig.databases import sql, start_postgres, url

CORES, SECONDS = 1, 10


def relays(cluster, key, **variables):
    shell(" ".join(f"{name}={value}" for name, value in variables.items()) + f" psql -Xc SELECT {url()}")
    sql(f"SELECT gavel.enqueue('unserved', '1', '{key}')")
    relay = spawn(key, "outbox", "relay", "--url", url(), *cluster.reach(), **variables)

    def is_relayed():
        return sql(f"SELECT state FROM gavel.outbox WHERE key = '{key}'") == "relayed"

    within(6, lambda: is_relayed() or relay.poll() is not None)
    relay.kill()
    return is_relayed()


def test():
    start_postgres()
    cluster = Cluster(1)
    sql(gavel("outbox", "schema").stdout)
    Path(".postgresql").mkdir()
    for name in "pg/server", ".postgresql/root":
        shell(f"openssl req -x509 -nodes -subj /CN={Path(name).name} -keyout {name}.key -out {name}.crt 2>{os.devnull}")
    served = {"PGSSLROOTCERT": relays(cluster, "variable", PGSSLROOTCERT=".postgresql/root.crt")}

    shell("chown postgres pg/server.*")
    sql("ALTER SYSTEM SET ssl = on; SELECT pg_reload_conf()")
    until("TLS", lambda: sql("SHOW ssl") == "on")
    served["root.crt"] = relays(cluster, "file", HOME=str(Path.cwd()))
    need(relays(cluster, "control"), "the control's row was not relayed")
    failed = ", ".join(way for way, has_served in served.items() if not has_served)
    expect(not failed, f"psql connects, and the relay does not, with: {failed}")
