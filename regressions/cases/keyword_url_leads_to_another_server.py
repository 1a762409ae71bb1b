"""An adapter is given keywords and values in place of a URL, with the port in PGPORT. Another server has the default.

A part must be applied where `psql` goes with the same settings, or not at all. The control is a URL.
"""

from ..rig import Cluster, expect, need, shell, spawn, until
from ..rig.databases import AS_POSTGRES, BIN, sql, start_postgres

CORES, SECONDS = 1, 6
SHOP = """CREATE TABLE sales (n int); CREATE SCHEMA api;
    CREATE FUNCTION api.sell() RETURNS void LANGUAGE sql AS 'INSERT INTO sales VALUES (1)'"""


def sales_on_the_other_server(cluster, name, place):
    for port in 5432, 5433:
        shell(f"createdb -h 127.0.0.1 -p {port} -U postgres {name} && PGPORT={port} psql -Xq '{place}'", SHOP)
    flags = ["--name", name, "--url", place, "--schema", "api", *cluster.reach()]
    adapter = spawn(name, "shard", "postgres", *flags, PGPORT="5433")
    until("the adapter", lambda: cluster.has_shard(name) or adapter.poll() is not None)
    status, _ = cluster.replicas[0].transact(name, {name: {"function": "sell"}}, wait="applied")
    need(status == 200 or adapter.poll() is not None, "the transaction was refused")
    return int(sql("SELECT count(*) FROM sales", name))


def test():
    start_postgres()
    shell(f"{AS_POSTGRES} {BIN}/initdb -A trust -N meant")
    options = '-k "" -h 127.0.0.1 -p 5433 -c max_prepared_transactions=100'
    shell(f"{AS_POSTGRES} {BIN}/pg_ctl -D meant -l meant/log -o '{options}' -w start")
    cluster = Cluster(1)
    need(
        not sales_on_the_other_server(cluster, "control", "postgres://postgres@127.0.0.1/control"),
        "the control strayed",
    )
    strayed = sales_on_the_other_server(cluster, "shop", "host=127.0.0.1 user=postgres dbname=shop")
    expect(not strayed, "the part was applied on another server than psql reaches")
