"""A relay starts while `pg_restore` is loading a table that comes before `gavel.outbox_relay`, as any in a schema `app`
does, and `gavel.outbox` itself. The guide says that it waits.

In the control the table is in `public`, which comes later.
"""

import subprocess
from pathlib import Path

from ..rig import Cluster, expect, gavel, need, shell, spawn, until, within
from ..rig.databases import BIN, sql, start_postgres, url
from .relay_starts_jobs_before_their_rows_are_loaded import SHOP

CORES, SECONDS = 1, 12


def last_words(schema):
    """Those of the relay, if it exits."""
    old, new = f"old_{schema}", f"new_{schema}"
    sql(f"CREATE DATABASE {old}; CREATE DATABASE {new}")
    sql(f"{gavel('outbox', 'schema').stdout} CREATE SCHEMA app; SET search_path = {schema}; {SHOP}", old)
    shell(f"{BIN}/pg_dump -Fc -f shop.dump {url(old)}")
    with Cluster(1) as cluster:
        sql("CREATE ROLE slow")
        load = subprocess.Popen([f"{BIN}/pg_restore", "-d", url(new), "shop.dump"])
        until("the orders' load", lambda: sql("SELECT 1 FROM pg_stat_activity WHERE query LIKE 'COPY %.orders%'"))
        relay = spawn(new, "outbox", "relay", "--url", url(new), *cluster.reach())
        cluster.others.append(relay)
        within(3, lambda: relay.poll() is not None)
        sql("DROP ROLE slow")
        need(load.wait() == 0, "the load failed")
        until("the job", lambda: relay.poll() is not None or "state" in cluster.replicas[0].job("confirm-7"))
        return relay.poll() is not None and Path(f"{new}.log").read_text()


def test():
    start_postgres()
    need(not (said := last_words("public")), f"the control's relay exited: {said}")
    expect(not (said := last_words("app")), f"the relay did not wait for the load: {said}")
