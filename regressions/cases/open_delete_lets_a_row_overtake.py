"""An open `DELETE` holds a backlog of waiting rows, which each claim passes a page at a time, with a snapshot for each.

Transactions that enqueued before the backlog now commit, and only then is each one's next row enqueued. Each pair must
keep its order. The control's `DELETE` has been committed.
"""

from ..rig import Cluster, expect, gavel, need, spawn, until
from ..rig.databases import sql, start_postgres, url
from ..rig.restores import run_all

CORES, SECONDS = 2, 25
PARCELS, BACKLOG = 40, 10_000


def overtaken(database, ending):
    def enqueue(event, parcel):
        return f"SELECT gavel.enqueue('default', '{{}}', '{event}-{parcel}', concurrency_key => 'parcel-{parcel}');"

    def await_relayed(rows):
        query = "SELECT count(*) FROM gavel.outbox WHERE state = 'relayed'"
        until(f"{rows} relayed rows", lambda: sql(query, database) == str(rows), 60)

    sql(f"CREATE DATABASE {database}")
    sql(gavel("outbox", "schema").stdout, database)
    # Prepared transactions stand for ones that are open.
    sql("".join(f"BEGIN; {enqueue('packed', n)} PREPARE TRANSACTION '{n}';" for n in range(PARCELS)), database)
    sql(f"SELECT gavel.enqueue('mistake', '{{}}') FROM generate_series(1, {BACKLOG})", database)
    sql(f"BEGIN; DELETE FROM gavel.outbox WHERE queue = 'mistake'; {ending}", database)
    with Cluster(1) as cluster:
        cluster.others.append(spawn(database, "outbox", "relay", "--url", url(database), *cluster.reach()))
        sql("SELECT gavel.enqueue('unserved', '{}')", database)
        await_relayed(1)
        for n in range(PARCELS):
            sql(f"COMMIT PREPARED '{n}'; {enqueue('collected', n)} SELECT pg_sleep(0.05)", database)
        await_relayed(1 + 2 * PARCELS)
        order = run_all(cluster.replicas[0])
    return [n for n in range(PARCELS) if order.index(f"collected-{n}") < order.index(f"packed-{n}")]


def test():
    start_postgres()
    need(not overtaken("control", "COMMIT"), "the control is out of order")
    parcels = overtaken("shop", "PREPARE TRANSACTION 'delete'")
    expect(not parcels, f"{len(parcels)} of {PARCELS} rows were overtaken by one that was enqueued after their commit")
