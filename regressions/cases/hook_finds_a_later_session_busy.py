"""An `after_commit` hook of SQLAlchemy's begins a transaction on another joined session. That must be free by then.

In the control, the other session was joined first.
"""

from typing import Any

import gavel
import sqlalchemy
from sqlalchemy import orm

from ..rig import Cluster, expect, need
from ..rig.databases import open_for_branches, start_postgres, url

CORES, SECONDS = 1, 5


def session_of(shard: str) -> orm.Session:
    return orm.Session(sqlalchemy.create_engine(url(shard).replace("postgres:", "postgresql+psycopg:", 1)))


def hook_can_begin(client: gavel.Client, *order: str) -> bool:
    sessions, could_begin = {shard: session_of(shard) for shard in order}, []

    def hook(_: Any) -> None:
        try:
            with sessions["audit"].begin():
                could_begin.append(True)
        except sqlalchemy.exc.InvalidRequestError:
            could_begin.append(False)

    sqlalchemy.event.listen(sessions["shop"], "after_commit", hook)
    client.run_transaction(lambda tx: [tx.join(shard, session) for shard, session in sessions.items()])
    need(len(could_begin) == 1, f"the hook ran {len(could_begin)} times")
    return could_begin[0]


def test() -> None:
    start_postgres()
    cluster = Cluster(1)
    for shard in ("shop", "audit"):
        open_for_branches(cluster, shard)
    client = gavel.Client(cluster.replicas[0].address)
    need(hook_can_begin(client, "audit", "shop"), "the control's session was still in its transaction")
    expect(hook_can_begin(client, "shop", "audit"), "a hook found a later session still in its transaction")
