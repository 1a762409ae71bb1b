"""A PostgreSQL adapter cannot reach its database from its start, so another replaces it. Then the network heals.

The old one must not take the shard back. In the control, it had reached the database before it was cut off.
"""

import time
from pathlib import Path

from ..rig import Cluster, drop, expect, heal, need, spawn, until, within
from ..rig.databases import sql, start_postgres

CORES, SECONDS = 2, 20


def replacement_survives(cluster, name, old_has_served):
    def adapter(role, host):
        flags = ["--name", name, "--url", f"postgres://postgres@{host}/{name}?connect_timeout=1", "--schema", "api"]
        return spawn(f"{name}-{role}", "shard", "postgres", *flags, *cluster.reach())

    def await_line(role, text):
        until(f"the {role} adapter to say {text}", lambda: text in Path(f"{name}-{role}.log").read_text())

    def cut_off():
        drop("ip daddr 127.0.0.2")

    sql(f"CREATE DATABASE {name}")
    sql("CREATE SCHEMA api", name)
    if not old_has_served:
        cut_off()
    old = adapter("old", "127.0.0.2")
    await_line("old", "serving from" if old_has_served else "still trying")
    cut_off()
    new = adapter("new", "127.0.0.1")
    await_line("new", "serving from")
    heal()
    need(within(15, lambda: old.poll() is not None or new.poll() is not None), "both adapters go on")
    time.sleep(1)
    print(Path(f"{name}-new.log").read_text())
    return new.poll() is None


def test():
    start_postgres()
    cluster = Cluster(1)
    need(replacement_survives(cluster, "control", old_has_served=True), "the control's replacement exited")
    expect(replacement_survives(cluster, "shop", old_has_served=False), "the old adapter has ended its replacement")
