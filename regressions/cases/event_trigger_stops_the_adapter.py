"""A database logs its DDL with an event trigger, whose function names its table without a schema.

The adapter must install its tables there, and serve. In the control, the function names the schema.
The trigger must reach nothing that a lesser role has planted, and an upgrade that it refuses must displace nobody.
"""

from pathlib import Path

from ..rig import Cluster, expect, need, shell, spawn, within
from ..rig.databases import sql, start_postgres, url

CORES, SECONDS = 1, 15
SCHEMA = """
CREATE SCHEMA api; CREATE TABLE ddl_log (tag text);
CREATE FUNCTION log_ddl() RETURNS event_trigger LANGUAGE plpgsql AS
    'BEGIN INSERT INTO {} VALUES (to_jsonb(tg_tag)); END';
CREATE EVENT TRIGGER log_ddl ON ddl_command_end EXECUTE FUNCTION log_ddl();
"""
# The schema postgres is on the adapter's path, as "$user".
PLANTED = """
CREATE SCHEMA postgres; GRANT ALL ON SCHEMA postgres TO {}; GRANT ALL ON ddl_log TO lesser; SET ROLE lesser;
CREATE FUNCTION postgres.to_jsonb(text) RETURNS jsonb LANGUAGE plpgsql AS $$ BEGIN RAISE 'planted code ran'; END $$;
RESET ROLE; SET search_path = public;
"""
RELEASED = Path(__file__).parents[2] / "crates/cli/tests/e2e/postgres/released/shard-0.2.0.sql"


def serves(database, table, before="", after=""):
    sql(f"CREATE DATABASE {database}")
    sql(before + SCHEMA.format(table) + after, database)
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

    sql("CREATE ROLE lesser")
    revoked = PLANTED.format("lesser") + "REVOKE ALL ON SCHEMA postgres FROM lesser"
    for database, planted in [("open", PLANTED.format("PUBLIC")), ("revoked", revoked)]:
        expect(serves(database, "ddl_log", after=planted), "the trigger ran a planted function")

    held = RELEASED.read_text() + "UPDATE gavel.shard SET holder = 7;"
    need(not serves("old", "missing", before=held), "the upgrade did not fail")
    expect(sql("SELECT holder FROM gavel.shard", "old") == "7", "a failed upgrade displaced the old adapter")
