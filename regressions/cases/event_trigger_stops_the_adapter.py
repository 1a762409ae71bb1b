"""A database logs its DDL with an event trigger, whose function names its table without a schema.

The adapter must install its tables there, and serve. In the control, the function names the schema.
"""

from ..rig import Cluster, expect, need, shell, spawn, within
from ..rig.databases import sql, start_postgres, url

CORES, SECONDS = 1, 15
SCHEMA = """
CREATE SCHEMA api; CREATE TABLE ddl_log (tag text);
CREATE FUNCTION log_ddl() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO {} VALUES (tg_tag); END';
CREATE EVENT TRIGGER log_ddl ON ddl_command_end EXECUTE FUNCTION log_ddl();
"""


def serves(database, table):
    sql(f"CREATE DATABASE {database}")
    sql(SCHEMA.format(table), database)
    with Cluster(1) as cluster:
        flags = ["--name", "db", "--url", url(database), "--schema", "api", *cluster.reach()]
        adapter = spawn(f"adapter-{database}", "shard", "postgres", *flags)
        cluster.others.append(adapter)
        within(10, lambda: cluster.has_shard("db") or adapter.poll() is not None)
        print(shell(f"tail -n 4 adapter-{database}.log"))
        return cluster.has_shard("db")


def test():
    start_postgres()
    need(serves("control", "public.ddl_log"), "the control's shard does not serve")
    expect(serves("shop", "ddl_log"), "the adapter cannot install its tables beside an event trigger")
