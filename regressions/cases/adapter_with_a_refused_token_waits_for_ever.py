"""An adapter is started again on its database, with a token that the cluster refuses. It must exit, and say why.

The control gives that token to an adapter whose database is new.
"""

from pathlib import Path

from ..rig import Cluster, expect, need, spawn, until, within
from ..rig.databases import sql, start_postgres, url

CORES, SECONDS = 1, 8


def test():
    def adapter(log, database, token):
        flags = ["--name", "shard-shop", "--url", url(database), "--schema", "api", *cluster.reach()[:-1], token]
        return spawn(log, "shard", "postgres", *flags)

    def complaint(database):
        refused = adapter(database, database, foreign)
        has_exited = within(15, lambda: refused.poll() is not None)
        said = Path(f"{database}.log").read_text()
        return None if has_exited and "token" in said else f"exit status {refused.poll()}, and it said: {said}"

    start_postgres()
    for database in "shop", "control":
        sql(f"CREATE DATABASE {database}")
        sql("CREATE SCHEMA api; CREATE FUNCTION api.sell() RETURNS void LANGUAGE sql AS ''", database)
    cluster, foreign = Cluster(1, is_secure=True), Cluster(1, is_secure=True).token("shard")
    first = adapter("first", "shop", cluster.token("shard"))
    until("the database to name its cluster", lambda: cluster.has_shard("shard-shop"))
    until("the database to name its cluster", lambda: sql("SELECT cluster FROM gavel.shard", "shop"))
    first.terminate()
    first.wait()
    need(not (wrong := complaint("control")), f"the control has {wrong}")
    expect(not (wrong := complaint("shop")), f"an adapter whose token is refused has {wrong}")
