"""An application that follows docs/guides/branches.md. It takes orders as an SDK's agent does, one line of JSON each.

Its arguments are each shard's name and its database's URL, in the order of joining.
"""

import json
import sys
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import gavel
import psycopg

Json = dict[str, Any]
URLS = dict(zip(sys.argv[1::2], sys.argv[2::2], strict=True))
client, own, speaking = gavel.Client(), threading.local(), threading.Lock()


class ChangedItsMind(Exception):
    pass


def connection(shard: str) -> psycopg.Connection[Any]:
    """Each thread keeps its connections, as a pool would, so whatever one call leaves on them meets the next."""
    kept: dict[str, psycopg.Connection[Any]] = vars(own)
    if shard not in kept or kept[shard].closed:
        kept[shard] = psycopg.connect(URLS[shard])
    return kept[shard]


def look(key: str) -> Json:
    """The tries whose rows each database shows, or None if it is down."""
    found: Json = dict.fromkeys(URLS)
    for shard in reversed(URLS):
        try:
            with connection(shard).transaction():
                rows = connection(shard).execute("SELECT try FROM entries WHERE key = %s", [key])
                found[shard] = [name for (name,) in rows]
        except psycopg.OperationalError:
            continue
    return found


def transfer(order: Json) -> Json:
    tries: list[str] = []

    def move(tx: gavel.OpenTransaction) -> None:
        tries.append(uuid.uuid4().hex)
        for shard, amount, prepare_s in zip(URLS, (-1, 1), order["prepare_s"], strict=True):
            joined = tx.join(shard, connection(shard))
            joined.execute("INSERT INTO entries VALUES (%s, %s, %s)", [order["key"], tries[-1], prepare_s])
            joined.execute("UPDATE accounts SET balance = balance + %s WHERE id = %s", [amount, order["account"]])
        joined.execute("SELECT pg_sleep(%s)", [order["think_s"]])
        for job in order["jobs"]:
            tx.enqueue(job["queue"], job["payload"], key=f"{order['key']}.job-0")
        if order["raises"]:
            raise ChangedItsMind

    try:
        outcome = client.run_transaction(move, key=order["key"], deadline=order["deadline_s"])
    except gavel.Error as error:
        return {"code": error.code, "tries": tries, "undone": isinstance(error, gavel.Refused), "error": str(error)}
    except (ChangedItsMind, psycopg.Error) as error:
        return {"code": "raised", "tries": tries, "undone": True, "error": repr(error)}
    facts = {name: getattr(outcome, name) for name in ("state", "duplicate", "applied")}
    return facts | {"tries": tries, "seen": look(order["key"])}


def obey(order: Json) -> None:
    try:
        answer = transfer(order) if order["do"] == "transfer" else {"seen": look(order["key"])}
    except Exception as error:
        answer = {"code": "undocumented", "error": repr(error)}
    with speaking:
        print(json.dumps(answer | {"id": order["id"]}), flush=True)


with ThreadPoolExecutor(10) as pool:
    for line in sys.stdin:
        pool.submit(obey, json.loads(line))
