"""A row's payload has a member whose name the JSON library reserves. A plain row follows, and must be relayed.

The control's member has another name.
"""

import json

from ..rig import Cluster, expect, gavel, need, spawn, within
from ..rig.databases import sql, start_postgres, url

CORES, SECONDS = 1, 5


def is_next_row_relayed(cluster, database, name):
    sql(f"CREATE DATABASE {database}")
    sql(gavel("outbox", "schema").stdout, database)
    payload = json.dumps({"order": 7, "form": {name: "1"}})
    sql(f"SELECT gavel.enqueue('forms', '{payload}'); SELECT gavel.enqueue('email', '1', '{database}')", database)
    relay = spawn(f"relay-{database}", "outbox", "relay", "--url", url(database), *cluster.reach())

    def is_relayed():
        return sql(f"SELECT state FROM gavel.outbox WHERE key = '{database}'", database) == "relayed"

    within(15, lambda: is_relayed() or relay.poll() is not None)
    return is_relayed()


def test():
    start_postgres()
    cluster = Cluster(1)
    need(is_next_row_relayed(cluster, "control", "$comment"), "the control's row was not relayed")
    expect(is_next_row_relayed(cluster, "shop", "$serde_json::private::RawValue"), "one payload stopped the relay")
