"""An application that makes transfers through branches, and can be stopped at any step.

teller.py SHARD_A URL_A SHARD_B URL_B once KEY [STEP SIGNAL]   makes one transfer, and signals itself at the step
teller.py SHARD_A URL_A SHARD_B URL_B rush                     makes them until its input ends, and stalls at random

It prints a line of JSON for each: the key, the attempts that it made, and its answer.
"""

import functools
import json
import os
import random
import secrets
import signal
import sys
import threading
import time
from collections.abc import Callable
from typing import Any
from urllib.parse import urlsplit

import psycopg
import pymysql

import gavel

SHARDS, URLS = sys.argv[1:5:2], sys.argv[2:5:2]
ACCOUNTS = 8
THREADS = 4


def connect(url: str, side: str, reach: Callable[[str], None]) -> Any:
    def run(query: str, execute: Callable[[], object]) -> None:
        if query.startswith(("COMMIT PREPARED", "XA COMMIT")):
            reach(f"before committing {side}")
        if "mark_branch" in query:
            reach(f"before preparing {side}")
        execute()
        if ("PREPARE TRANSACTION" in query or query.startswith("XA PREPARE")) and side == "b":
            reach("before submitting")

    class Cursor(psycopg.Cursor[Any]):
        def execute(self, query: Any, *arguments: Any, **options: Any) -> Any:
            run(query, functools.partial(super().execute, query, *arguments, **options))
            return self

    class MysqlCursor(pymysql.cursors.Cursor):
        def execute(self, query: Any, args: Any = None) -> Any:
            run(query, functools.partial(super().execute, query, args))

    if not url.startswith("mysql:"):
        return psycopg.connect(url, cursor_factory=Cursor)
    parsed = urlsplit(url)
    place: Any = {"host": parsed.hostname, "port": parsed.port, "user": parsed.username, "database": parsed.path[1:]}
    return pymysql.connect(**place, ssl_disabled=True, cursorclass=MysqlCursor)


def transfer(client: gavel.Client, key: str, account: int, reach: Callable[[str], None]) -> None:
    attempts: list[str] = []

    def move(tx: gavel.OpenTransaction) -> None:
        attempts.append(secrets.token_hex(8))
        for shard, connection, amount in zip(SHARDS, (a, b), (-1, 1), strict=True):
            cursor = tx.join(shard, connection).cursor()
            cursor.execute("UPDATE accounts SET balance = balance + %s WHERE id = %s", (amount, account))
            cursor.execute("INSERT INTO ledger VALUES (DEFAULT, %s, %s)", (key, attempts[-1]))
        tx.enqueue("ship", attempts[-1], key=f"ship-{key}")

    try:
        with connect(URLS[0], "a", reach) as a, connect(URLS[1], "b", reach) as b:
            answer: str = client.run_transaction(move, key=key).state
    except gavel.Error as error:
        answer = error.code
    except (psycopg.Error, pymysql.Error):
        answer = "database_error"
    os.write(1, json.dumps({"key": key, "attempts": attempts, "answer": answer}).encode() + b"\n")


def once(client: gavel.Client, key: str, step: str = "", signal_name: str = "") -> None:
    steps = [step]

    def reach(reached: str) -> None:
        if reached in steps:
            steps.clear()
            signal.raise_signal(signal.Signals[signal_name])

    transfer(client, key, 0, reach)


def rush(client: gavel.Client) -> None:
    chance, is_over = random.Random(), threading.Event()

    def stall(_step: str) -> None:
        if chance.random() < 0.05:
            time.sleep(chance.uniform(0, 0.5))

    def keep_going() -> None:
        while not is_over.is_set():
            # Every teller draws from the same few keys at any time, so that attempts race.
            key = f"key-{int(time.time() * 4)}-{chance.randrange(16)}"
            transfer(client, key, chance.randrange(ACCOUNTS), stall)

    threads = [threading.Thread(target=keep_going) for _ in range(THREADS)]
    for thread in threads:
        thread.start()
    sys.stdin.read()
    is_over.set()
    for thread in threads:
        thread.join()


if __name__ == "__main__":
    with gavel.Client(deadline=20) as shared_client:
        if sys.argv[5] == "once":
            once(shared_client, *sys.argv[6:])
        else:
            rush(shared_client)
