"""A row is being sent when the cluster is lost. A long transaction then commits 1,000 rows that it enqueued earlier.

Once the relay says that it has checked every row, the first must be in doubt. The control has only 10 earlier rows.
"""

from pathlib import Path

from ..rig import Cluster, expect, gavel, need, spawn, until, within
from ..rig.databases import sql, start_postgres, url

CORES, SECONDS = 2, 20


def state_after_the_check(database, earlier_rows):
    def relay(cluster):
        cluster.others.append(spawn(f"relay-{database}", "outbox", "relay", "--url", url(database), *cluster.reach()))

    def state(key):
        return sql(f"SELECT state FROM gavel.outbox WHERE key = '{key}'", database)

    sql(f"CREATE DATABASE {database}")
    sql(gavel("outbox", "schema").stdout, database)
    # Only so that the relay is sure to be killed between sending the row and recording that.
    sql(
        """CREATE FUNCTION stall() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(60); RETURN NEW; END';
        CREATE TRIGGER stall BEFORE UPDATE ON gavel.outbox FOR EACH ROW
        WHEN (NEW.key = 'sent' AND NEW.state = 'relayed') EXECUTE FUNCTION stall()""",
        database,
    )
    with Cluster(1) as lost:
        relay(lost)
        gavel("cluster", "backup", f"{database}.backup", *lost.reach())
        sql("SELECT gavel.enqueue('unserved', '{}', 'relayed')", database)
        until("a row to be relayed", lambda: state("relayed") == "relayed")
        long = f"SELECT gavel.enqueue('unserved', '{{}}') FROM generate_series(1, {earlier_rows})"
        sql(f"BEGIN; {long}; PREPARE TRANSACTION 'long'; SELECT gavel.enqueue('unserved', '{{}}', 'sent')", database)
        until("the job", lambda: lost.replicas[0].job("sent").get("state"))
    sql(f"SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE datname = '{database}'")
    sql("COMMIT PREPARED 'long'; DROP TRIGGER stall ON gavel.outbox", database)

    with Cluster(1, backup=[f"{database}.backup"]) as restored:
        relay(restored)
        until("the check", lambda: "checked every relayed row" in Path(f"relay-{database}.log").read_text())
        within(8, lambda: state("sent") == "in_doubt")
        return state("sent")


def test():
    start_postgres()
    need(state_after_the_check("control", 10) == "in_doubt", "the control's row is not in doubt")
    state = state_after_the_check("shop", 1000)
    expect(state == "in_doubt", f"a row whose job was lost is still {state} after the check")
