"""Run by ./measure, with the gavel command and the database's URL. With a third argument it polls the plain table."""

import contextlib
import queue
import random
import re
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass

from sqlalchemy import create_engine, text

import gavel

GAVEL, URL = sys.argv[1:3]
engine = create_engine(URL.replace("postgres", "postgresql+psycopg", 1), isolation_level="AUTOCOMMIT")
database = engine.connect()
PLAIN_TABLE = """
    CREATE TABLE plain (id bigserial PRIMARY KEY, queue text, payload jsonb, sent_at timestamptz);
    CREATE INDEX ON plain (id) WHERE sent_at IS NULL"""


@dataclass
class Side:
    name: str
    relay: list[str]
    enqueue: str
    waiting: str

    def insert(self, queue_name: str, size: int, rows: int = 1) -> str:
        payload = f"""'"{"x" * (size - 2)}"'::jsonb"""
        return self.enqueue.format(f"'{queue_name}', {payload}") + (f" FROM generate_series(1, {rows})" * (rows > 1))

    @contextlib.contextmanager
    def relaying(self) -> Iterator[None]:
        with subprocess.Popen(self.relay, stderr=subprocess.DEVNULL) as process:
            try:
                yield
            finally:
                process.kill()

    def drain(self) -> None:
        while database.scalar(text(f"SELECT min(id) FROM {self.waiting}")):
            time.sleep(0.05)


SIDES = [
    Side(
        "gavel",
        [GAVEL, "outbox", "relay", "--url", URL],
        "SELECT gavel.enqueue({})",
        "gavel.outbox WHERE state = 'waiting' AND NOT is_deferred",
    ),
    Side(
        "plain",
        [sys.executable, *sys.argv, "poll"],
        "INSERT INTO plain (queue, payload) SELECT {}",
        "plain WHERE sent_at IS NULL",
    ),
]


def poll() -> None:
    unsent = text("SELECT id, queue, payload FROM plain WHERE sent_at IS NULL ORDER BY id LIMIT 1000")
    mark = text("UPDATE plain SET sent_at = now() WHERE id = ANY (CAST(:ids AS bigint[]))")
    with gavel.Client() as client:
        while True:
            rows = database.execute(unsent).all()
            if not rows:
                time.sleep(0.02)
                continue
            client.enqueue_many([gavel.JobSpec(row.queue, row.payload, key=f"plain-{row.id}") for row in rows])
            database.execute(mark, {"ids": [row.id for row in rows]})


def time_lone_rows(side: Side, starts: queue.Queue[float]) -> None:
    delays = []
    with side.relaying():
        for _ in range(201):
            time.sleep(random.uniform(0.005, 0.025))
            began = time.perf_counter()
            database.execute(text(side.insert("lone", 100)))
            delays.append((starts.get(timeout=30) - began) * 1000)
        side.drain()
    # The first waited for the relay to start.
    delays = sorted(delays[1:])
    print(f"{side.name}: a lone row starts after {delays[100]:.1f} ms, p99 {delays[198]:.1f} ms")


def time_backlog(side: Side, size: int, rows: int, note: str = "") -> None:
    database.execute(text(side.insert(f"{side.name}-{size}", size, rows)))
    database.execute(text("UPDATE gavel.outbox_relay SET holder = NULL"))
    began = time.perf_counter()
    with side.relaying():
        side.drain()
    print(f"{side.name}: {rows} rows of {size} bytes{note} take {time.perf_counter() - began:.1f} s")
    assert not database.scalar(text("SELECT count(*) FROM gavel.outbox WHERE state <> 'relayed'"))


def time_transaction(name: str, statement: str) -> None:
    script = f"BEGIN;\nINSERT INTO orders VALUES (DEFAULT, 'x', false);\n{statement};\nCOMMIT;\n"
    rates = []
    for clients in "1", "16":
        pgbench = ["pgbench", "-n", "-T2", "-c", clients, "-j", clients, "-f-", URL]
        rates += re.findall(r"tps = (\d+)", subprocess.check_output(pgbench, input=script, text=True))
    print(f"{name}: a lone order takes {1e6 / int(rates[0]):.0f} us, and 16 clients place {rates[1]} a second")


def main() -> None:
    database.execute(text(PLAIN_TABLE))
    starts: queue.Queue[float] = queue.Queue()
    worker = gavel.Worker()
    worker.handler("lone")(lambda _: starts.put(time.perf_counter()))
    threading.Thread(target=worker.run, daemon=True).start()

    for side in SIDES:
        time_lone_rows(side, starts)
        time_backlog(side, 100, 200_000)
        time_backlog(side, 100_000, 1000)
        with engine.connect() as reader:
            reader.execute(text("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM orders"))
            time_backlog(side, 100, 200_000, " beside an old snapshot")
            reader.execute(text("ROLLBACK"))

    time_transaction("no job", "")
    for side in SIDES:
        time_transaction(side.name, side.insert("unsent", 100))


if len(sys.argv) > 3:
    poll()
else:
    main()
