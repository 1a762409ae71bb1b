"""A database with an order and its waiting row is moved by `pg_dump`. A relay starts while `pg_restore` is loading it,
as one under systemd does each second. The schema `gavel` is loaded before `public`.

The job's handler must find its order. The control starts the relay after the load.
"""

import subprocess

from ..rig import Cluster, expect, gavel, need, shell, spawn, until, within
from ..rig.databases import BIN, sql, start_postgres, url

CORES, SECONDS = 2, 12

# The check stands for a large table: it holds up the load for as long as the role `slow` exists.
SHOP = """
CREATE FUNCTION is_loaded() RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN
    WHILE EXISTS (SELECT FROM pg_roles WHERE rolname = 'slow') LOOP PERFORM pg_sleep(0.05); END LOOP;
    RETURN true;
END $$;
CREATE TABLE orders (id int PRIMARY KEY CHECK (is_loaded()));
BEGIN;
INSERT INTO orders VALUES (7);
SELECT gavel.enqueue('default', jsonb_build_object('order', 7), 'confirm-7');
COMMIT;
"""


def orders_found(database, is_relay_early):
    with Cluster(1) as cluster:

        def relay():
            cluster.others.append(spawn(database, "outbox", "relay", "--url", url(database), *cluster.reach()))

        def has_run():
            return cluster.replicas[0].job("confirm-7").get("state") == "succeeded"

        cluster.participant(
            "worker", "worker", "--", "psql", "-XAt", url(database), "-c", "SELECT count(*) FROM orders"
        )
        sql(f"CREATE DATABASE {database}; CREATE ROLE slow")
        load = subprocess.Popen([f"{BIN}/pg_restore", "-d", url(database), "shop.dump"])
        is_loading = "SELECT 1 FROM pg_stat_activity WHERE query LIKE 'COPY public.orders%'"
        until("the load to reach the orders", lambda: sql(is_loading))
        if is_relay_early:
            relay()
            within(5, has_run)
        sql("DROP ROLE slow")
        need(load.wait() == 0, "the load failed")
        relay()
        until("the job", has_run)
        return cluster.replicas[0].job("confirm-7")["result"]


def test():
    start_postgres()
    sql("CREATE DATABASE shop")
    sql(gavel("outbox", "schema").stdout + SHOP, "shop")
    shell(f"{BIN}/pg_dump -Fc -f shop.dump {url('shop')}")
    need(orders_found("control", is_relay_early=False) == 1, "the control's handler found no order")
    expect(orders_found("moved", is_relay_early=True) == 1, "a job ran before its transaction's rows were loaded")
