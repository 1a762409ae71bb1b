"""An adapter is given a live database and the wrong cluster, which does not answer. The live adapter must go on.

In the control, the wrong cluster answers.
"""

from ..rig import Cluster, expect, need, spawn, until, within
from ..rig.databases import sql, start_postgres, url

CORES, SECONDS = 1, 8
HOLDER = "SELECT holder FROM gavel.shard"


def test():
    def adapter(log, cluster):
        return spawn(log, "shard", "postgres", "--name", "shop", "--url", url(), "--schema", "api", *cluster.reach())

    def sells(key):
        return own.replicas[0].transact(key, {"shop": {"function": "sell"}}, "saved")[1].get("state") == "committed"

    start_postgres()
    sql("CREATE SCHEMA api; CREATE FUNCTION api.sell() RETURNS void LANGUAGE sql AS ''")
    own, wrong = Cluster(1), Cluster(1)
    live = adapter("live", own)
    until("a sale", lambda: sells("before"))
    until("the database to name its cluster", lambda: sql("SELECT cluster FROM gavel.shard"))
    need(adapter("control", wrong).wait(30), "the control was not refused")
    until("a sale after the control", lambda: sells("control"))

    holder = sql(HOLDER)
    wrong.replicas[0].pause()
    adapter("stray", wrong)
    within(30, lambda: sql(HOLDER) != holder)
    # An idle adapter does not notice.
    until("a sale, or the live adapter's exit", lambda: sells("after") or live.poll() is not None)
    expect(live.poll() is None, "an adapter that reached no cluster has displaced the live one")
