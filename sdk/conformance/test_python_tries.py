"""A try commits what its own function did: its values as they were, its joins, and none of another try's work."""

import asyncio
import builtins
import contextlib
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import psycopg
import pytest
import sqlalchemy
from sqlalchemy import orm
from sqlalchemy.ext.asyncio import AsyncSession, create_async_engine

import gavel
from rig import PATIENCE, Cluster
from rig.bank import Bank
from rig.mysql import Mysql
from rig.postgres import Postgres
from test_branches import CONFLICT, Entry, sqlalchemy_url


@pytest.fixture(scope="module")
def servers() -> Iterator[tuple[Postgres, Mysql]]:
    with contextlib.closing(Postgres("fsync = off")) as postgres, contextlib.closing(Mysql()) as mysql:
        yield postgres, mysql


@pytest.fixture
def bank(cluster: Cluster, servers: Any, name: str) -> Iterator[Bank]:
    """`a` is on PostgreSQL, and `b` on MySQL."""
    bank = Bank(cluster, servers, name)
    bank.open()
    yield bank
    bank.close()
    assert bank.a.prepared() == bank.b.prepared() == []


def insert(key: str) -> str:
    return f"INSERT INTO ledger VALUES (DEFAULT, '{key}', '')"


def run_async(bank: Bank, main: Any) -> None:
    """Calls it with a client, and a session on each database."""

    async def run() -> None:
        urls = sqlalchemy_url(bank.a), bank.b.url.replace("mysql:", "mysql+aiomysql:")
        engines = [create_async_engine(url) for url in urls]
        client = gavel.AsyncClient(bank.cluster.endpoints)
        async with client, AsyncSession(engines[0]) as a, AsyncSession(engines[1]) as b:
            await asyncio.wait_for(main(client, a, b), PATIENCE)
        for engine in engines:
            await engine.dispose()

    asyncio.run(run())


def test_a_value_is_encoded_at_the_call(cluster: Cluster, control: gavel.Client, name: str) -> None:
    parcel = {"number": 0}

    def ship(tx: gavel.OpenTransaction) -> None:
        for parcel["number"] in range(2):
            tx.enqueue(name, parcel)
        with pytest.raises(TypeError):
            tx.enqueue(name, object())

    async def ship_together() -> None:
        async with gavel.AsyncClient(cluster.endpoints) as client:
            calls: list[Any] = []
            for parcel["number"] in range(2, 4):
                job = gavel.JobSpec(name, parcel)
                calls += client.enqueue(name, parcel), client.transact(jobs=[job]), client.enqueue_many([job])
            await asyncio.gather(*calls)

    control.run_transaction(ship)
    asyncio.run(ship_together())
    payloads = sorted(job.payload for job in control.iter_jobs("waiting", queue=name))
    assert payloads == [b'{"number":%d}' % number for number in (0, 1, 2, 2, 2, 3, 3, 3)]


def test_only_undone_work_in_a_result_fails_its_job(cluster: Cluster, control: gavel.Client, name: str) -> None:
    class Unloadable(list[int]):
        def __iter__(self) -> Iterator[int]:
            raise RuntimeError("its session has closed")

    worker, tries = gavel.Worker(cluster.endpoints), []

    def complete_with_a_list(tx: gavel.OpenTransaction, attempt: gavel.Attempt) -> None:
        tx.complete(attempt, result := [1])
        result.append(2)

    ways: dict[str, Callable[[gavel.Attempt], object]] = {
        "unloadable": lambda _: Unloadable(),
        "query": lambda _: sqlalchemy.delete(Entry),
        "changed": lambda attempt: control.run_transaction(lambda tx: complete_with_a_list(tx, attempt)),
        "unencodable": lambda attempt: control.run_transaction(lambda tx: tx.complete(attempt, object())),
        "undone": lambda attempt: control.run_transaction(lambda tx: tx.complete(attempt, [threading.Thread()])),
    }

    @worker.handler(name)
    def handle(attempt: gavel.Attempt) -> object:
        tries.append(attempt.json())
        return ways[attempt.json()](attempt)

    with ThreadPoolExecutor() as pool:
        running = pool.submit(worker.run)
        try:
            jobs = {way: control.enqueue(name, way, max_attempts=2, backoff=0, wait="finished") for way in ways}
        finally:
            worker.shutdown()
        running.result()
    assert tries == list(ways) and jobs["changed"].json() == [1]
    assert jobs["undone"].state == jobs["query"].state == "failed"
    assert jobs["unloadable"].result_dropped and jobs["unencodable"].result_dropped


@pytest.mark.parametrize("way", ["statement", "subclass", "add", "attribute", "psycopg"])
def test_a_task_that_a_failed_try_has_left_writes_nothing(bank: Bank, way: str) -> None:
    bank.b.sql(insert("old"))

    async def main(client: gavel.AsyncClient, _: AsyncSession, b: AsyncSession) -> None:
        moments = [asyncio.Event(), asyncio.Event()]
        left: list[asyncio.Task[None]] = []

        async def write_late(moment: asyncio.Event, entry: Any) -> None:
            await moment.wait()
            if way == "statement":
                await b.execute(sqlalchemy.text(insert("late")))
            elif way == "subclass":  # As by `super().execute`.
                await b.run_sync(lambda it: orm.Session.execute(it, sqlalchemy.text(insert("late"))))
            elif way == "add":
                b.add(Entry(key="late"))
            elif way == "attribute":
                entry.key = "late"
            else:
                await a.execute(insert("late"))

        async def order(tx: gavel.AsyncOpenTransaction) -> None:
            await asyncio.gather(tx.join(bank.a.shard, a), tx.join(bank.b.shard, b))
            entry = await b.get(Entry, 1)
            if not left:
                left.extend(asyncio.create_task(write_late(moment, entry)) for moment in moments)
                await a.execute(CONFLICT)
            moments[0].set()
            await asyncio.wait(left[:1])
            await asyncio.gather(a.execute(insert("new")), b.execute(sqlalchemy.text(insert("new"))))

        async with await psycopg.AsyncConnection.connect(bank.a.url) as a:
            assert (await client.run_transaction(order)).applied
            moments[1].set()
            await asyncio.wait(left)
            await b.commit()
        assert all("outlived" in str(task.exception()) for task in left)

    run_async(bank, main)
    assert (bank.a.ledger(), bank.b.ledger()) == (["new"], ["old", "new"])


@pytest.mark.parametrize("side", ["a", "b"])
def test_a_thread_belongs_to_the_try_that_gave_it_its_work(bank: Bank, control: gavel.Client, side: str) -> None:
    in_next_try = threading.Event()
    left: list[Any] = []

    def write(key: str, moment: threading.Event | None = None) -> None:
        assert not moment or moment.wait(PATIENCE)
        (a if side == "a" else b).cursor().execute(insert(key))

    def order(tx: gavel.OpenTransaction) -> None:
        tx.join(bank.a.shard, a)
        tx.join(bank.b.shard, b)
        if not left:
            left.append(pool.submit(write, "late", in_next_try))
            a.execute(CONFLICT)
        in_next_try.set()
        assert "outlived" in str(left[0].exception()) and "did not start" in str(stranger.exception())
        pool.submit(write, "pool").result()
        thread = threading.Thread(target=write, args=["thread"])
        thread.start()
        thread.join()

    with bank.a.connect() as a, bank.b.connect() as b, ThreadPoolExecutor(2) as pool:
        stranger = pool.submit(write, "stranger", in_next_try)
        assert control.run_transaction(order).applied
        pool.submit(write, "afterwards").result()
        b.commit()
    assert getattr(bank, side).ledger() == ["pool", "thread", "afterwards"]


def test_joins_keep_the_order_of_their_calls_and_each_must_finish(bank: Bank) -> None:
    async def main(client: gavel.AsyncClient, a: AsyncSession, b: AsyncSession) -> None:
        async def out_of_order(tx: gavel.AsyncOpenTransaction) -> None:
            first = tx.join(bank.a.shard, a)
            await asyncio.gather(tx.join(bank.b.shard, b), tx.join(bank.b.shard, b))
            await first
            a.add(Entry(key="kept"))
            b.add(Entry(key="kept"))

        async def forget_one(tx: gavel.AsyncOpenTransaction) -> None:
            tx.join(bank.a.shard, a).close()
            (await tx.join(bank.b.shard, b)).add(Entry(key="torn"))

        async def lose_the_first(tx: gavel.AsyncOpenTransaction) -> None:
            await asyncio.gather(tx.join("another", a), tx.join(bank.b.shard, b), return_exceptions=True)
            b.add(Entry(key="torn"))

        async def leave_one_running(tx: gavel.AsyncOpenTransaction) -> None:
            joining.append(asyncio.create_task(tx.join(bank.a.shard, a)))
            await asyncio.sleep(0)
            raise KeyError

        joining: list[Any] = []
        with pytest.raises(gavel.Invalid, match="await it"):
            await client.run_transaction(forget_one)
        with pytest.raises(gavel.Invalid, match="first join has failed"):
            await client.run_transaction(lose_the_first)
        with pytest.raises(KeyError):
            await client.run_transaction(leave_one_running)
        await asyncio.wait(joining)
        outcome = await client.run_transaction(out_of_order)
        assert outcome.applied and [vote.shard for vote in outcome.votes] == [bank.a.shard, bank.b.shard]

    run_async(bank, main)
    assert bank.a.ledger() == bank.b.ledger() == ["kept"] and bank.a.marked() == bank.b.marked()


def test_a_conflict_within_a_group_of_errors_is_tried_again(bank: Bank, control: gavel.Client) -> None:
    tries = []

    def order(tx: gavel.OpenTransaction) -> None:
        tries.append(tx.join(bank.a.shard, a))
        try:
            a.execute(CONFLICT if len(tries) == 1 else insert("kept"))
        except psycopg.Error as error:
            raise vars(builtins)["ExceptionGroup"]("as from a TaskGroup", [error]) from None

    with bank.a.connect() as a:
        assert control.run_transaction(order).applied and len(tries) == 2


def test_a_branch_has_the_isolation_that_was_asked_for(bank: Bank, control: gavel.Client) -> None:
    serializable = {"isolation_level": "SERIALIZABLE"}

    def in_time(tx: gavel.OpenTransaction) -> None:
        session.connection(execution_options=serializable)
        assert tx.join(bank.a.shard, session).scalar(sqlalchemy.text("SHOW transaction_isolation")) == "serializable"

    engine = sqlalchemy.create_engine(sqlalchemy_url(bank.a), poolclass=sqlalchemy.NullPool)
    with orm.Session(engine) as session:
        with pytest.raises(gavel.Invalid, match="too late for SERIALIZABLE"):
            control.run_transaction(
                lambda tx: tx.join(bank.a.shard, session).connection(execution_options=serializable)
            )
        assert control.run_transaction(in_time).applied


def test_no_try_has_weaker_isolation_than_the_first(bank: Bank, control: gavel.Client) -> None:
    levels = []

    def on_the_session(tx: gavel.OpenTransaction) -> None:
        levels.append(tx.join(bank.a.shard, session).scalar(sqlalchemy.text("SHOW transaction_isolation")))
        session.execute(sqlalchemy.text(CONFLICT if len(levels) == 1 else insert("kept")))

    with orm.Session(sqlalchemy.create_engine(sqlalchemy_url(bank.a), poolclass=sqlalchemy.NullPool)) as session:
        session.connection(execution_options={"isolation_level": "SERIALIZABLE"})
        assert control.run_transaction(on_the_session).applied and levels == ["serializable"] * 2

    statements = [insert("weaker"), CONFLICT]
    with bank.a.connect() as a, pytest.raises(gavel.Invalid, match="first try's rollback"):
        a.execute("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE")
        control.run_transaction(lambda tx: tx.join(bank.a.shard, a).execute(statements.pop()))
    assert bank.a.ledger() == ["kept"]


def test_a_mysql_connection_may_give_bytes(bank: Bank, control: gavel.Client) -> None:
    with bank.b.server.connect(bank.b.shard, use_unicode=False) as b:
        assert control.run_transaction(lambda tx: tx.join(bank.b.shard, b)).applied


def test_a_lock_that_comes_too_late_for_the_snapshot_is_refused(bank: Bank, control: gavel.Client) -> None:
    def run(*statements: str) -> None:
        control.run_transaction(lambda tx: [tx.join(bank.a.shard, a).execute(sql) for sql in statements])

    with bank.a.connect() as a:
        run("LOCK ledger", insert("read committed"))
        a.isolation_level = psycopg.IsolationLevel.REPEATABLE_READ
        run(insert("queried first"), "LOCK ledger")
        with pytest.raises(gavel.Invalid, match="lock tables at READ COMMITTED"):
            run("SET LOCAL work_mem = '1MB'", "-- One at a time.\nLOCK ledger", insert("stale"))
    assert bank.a.ledger() == ["read committed", "queried first"]


def test_django_joins_no_other_connection_than_it_is_given(bank: Bank, cluster: Cluster) -> None:
    program = f"""if True:
        import django, gavel, pytest
        from django.conf import settings
        from django.db import connections

        place = dict(NAME={bank.a.shard!r}, USER="postgres", HOST="127.0.0.1", PORT={bank.a.server.port})
        settings.configure(DATABASES=dict(default=dict(place, ENGINE="django.db.backends.postgresql")))
        django.setup()
        own = connections.create_connection("default")
        with pytest.raises(gavel.Invalid, match="join this thread's"):
            gavel.Client({cluster.endpoints!r}).run_transaction(lambda tx: tx.join({bank.a.shard!r}, own))
    """
    subprocess.run([sys.executable, "-c", program], check=True)
