"""`run_transaction` with each library that it can join, and with each way of setting it up wrongly."""

import asyncio
import contextlib
import os
import re
import signal
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import psycopg
import pytest
import sqlalchemy
from sqlalchemy import orm
from sqlalchemy.ext.asyncio import AsyncSession, create_async_engine

import gavel
from rig import BUILT, PATIENCE, ROOT, Cluster, until
from rig.bank import Bank, Books
from rig.postgres import Postgres
from test_security import Secured

Connection = psycopg.Connection[Any]
ALONE = "INSERT INTO ledger (key) VALUES ('alone')"
CONFLICT = "DO $$ BEGIN RAISE serialization_failure; END $$"


class Base(orm.DeclarativeBase):
    pass


class Entry(Base):
    __tablename__ = "ledger"
    id: orm.Mapped[int] = orm.mapped_column(primary_key=True)
    key: orm.Mapped[str]


@pytest.fixture(scope="module")
def server() -> Iterator[Postgres]:
    """Both shards are on it, where all prepared transactions share one set of names."""
    server = Postgres("fsync = off")
    yield server
    server.close()


@pytest.fixture
def closed_bank(cluster: Cluster, server: Postgres, name: str) -> Iterator[Bank]:
    bank = Bank(cluster, (server, server), name)
    yield bank
    bank.close()
    assert bank.a.prepared() == bank.b.prepared() == []


@pytest.fixture
def bank(closed_bank: Bank) -> Bank:
    closed_bank.open()
    return closed_bank


@pytest.fixture
def connect() -> Iterator[Callable[..., Connection]]:
    with contextlib.ExitStack() as stack:
        yield lambda url, **options: stack.enter_context(contextlib.closing(psycopg.connect(url, **options)))


def sqlalchemy_url(books: Books) -> str:
    return books.url.replace("postgres://", "postgresql+psycopg://")


def writer(key: str, joined: dict[str, Connection]) -> Callable[[gavel.OpenTransaction], None]:
    def write(tx: gavel.OpenTransaction) -> None:
        for shard, connection in joined.items():
            tx.join(shard, connection).execute("INSERT INTO ledger (key) VALUES (%s)", (key,))

    return write


def in_turn(*steps: Callable[[gavel.OpenTransaction], object]) -> Callable[[gavel.OpenTransaction], object]:
    return lambda tx: [step(tx) for step in steps]


def test_a_key_runs_its_sql_once(bank: Bank, control: gavel.Client, connect: Any, name: str) -> None:
    joined = {books.shard: connect(books.url) for books in bank.both}

    def order(tx: gavel.OpenTransaction) -> None:
        writer(name, joined)(tx)
        tx.enqueue(name, {"order": 1}, key=f"{name}-ship")

    def fail(tx: gavel.OpenTransaction) -> None:
        order(tx)
        raise LookupError("out of stock")

    with pytest.raises(LookupError):
        control.run_transaction(fail, key=name)
    with pytest.raises(gavel.NotFound):
        control.get_job(f"{name}-ship")

    first = control.run_transaction(order, key=name)
    assert (first.committed, first.applied, first.duplicate, first.jobs) == (True, True, False, (f"{name}-ship",))
    assert bank.a.ledger() == bank.b.ledger() == [name]
    again = control.run_transaction(lambda _: pytest.fail("it was called for a key with an outcome"), key=name)
    assert (again.committed, again.duplicate) == (True, True)

    with pytest.raises(gavel.KeyReused):
        control.run_transaction(in_turn(writer("no", joined), lambda tx: tx.enqueue(name, 2, key=f"{name}-ship")))
    assert bank.a.ledger() == bank.b.ledger() == [name]
    assert not any(connection.autocommit or connection.info.transaction_status for connection in joined.values())


@pytest.mark.parametrize("is_unique", [False, True], ids=["both-prepare", "the-second-fails"])
def test_two_attempts_of_one_key_race(
    is_unique: bool, bank: Bank, control: gavel.Client, connect: Any, name: str
) -> None:
    if is_unique:
        bank.a.sql("CREATE UNIQUE INDEX ON ledger (key)")
    fast, slow = ({books.shard: connect(books.url) for books in bank.both} for _ in range(2))

    def lose(tx: gavel.OpenTransaction) -> None:
        assert control.run_transaction(writer("same" if is_unique else "winner", fast), key=name).committed
        writer("same" if is_unique else "loser", slow)(tx)

    outcome = control.run_transaction(lose, key=name)
    assert (outcome.committed, outcome.duplicate) == (True, True)
    assert bank.a.ledger() == bank.b.ledger() == ["same" if is_unique else "winner"]


def test_a_deadlock_across_databases_is_broken(bank: Bank, control: gavel.Client, connect: Any) -> None:
    have_one_lock, calls = threading.Barrier(2), []

    def run(order: tuple[Books, ...]) -> bool:
        connections = [connect(books.url) for books in order]

        def lock_both(tx: gavel.OpenTransaction) -> None:
            calls.append(order)
            for books, connection in zip(order, connections, strict=True):
                tx.join(books.shard, connection).execute("UPDATE accounts SET balance = balance + 1 WHERE id = 0")
                if books is order[0] and calls.count(order) == 1:
                    have_one_lock.wait(PATIENCE)

        return control.run_transaction(lock_both).committed

    with ThreadPoolExecutor() as pool:
        assert list(pool.map(run, [bank.both, bank.both[::-1]])) == [True, True]
    assert len(calls) > 2
    assert [books.sql("SELECT sum(balance) FROM accounts") for books in bank.both] == [[(2,)], [(2,)]]


def test_sqlalchemy_runs_its_hooks_as_for_a_commit(bank: Bank, control: gavel.Client) -> None:
    bank.close()  # So that only the SDK can commit.
    engines = [sqlalchemy.create_engine(sqlalchemy_url(books), pool_size=1, max_overflow=0) for books in bank.both]
    seen_after_commit = []
    with orm.Session(engines[0]) as session, engines[1].connect() as core:
        sqlalchemy.event.listen(session, "before_commit", lambda _: session.add(Entry(key="from a hook")))
        sqlalchemy.event.listen(session, "after_commit", lambda _: seen_after_commit.append(bank.b.ledger()))

        def order(tx: gavel.OpenTransaction) -> None:
            tx.join(bank.a.shard, session).add(Entry(key="order"))
            tx.join(bank.b.shard, core).execute(sqlalchemy.insert(Entry).values(key="order"))

        with pytest.raises(ZeroDivisionError):
            control.run_transaction(in_turn(order, lambda _: 1 / 0))
        with pytest.raises(gavel.Invalid, match="ended early"):
            control.run_transaction(in_turn(order, lambda _: session.rollback()))
        with pytest.raises(gavel.Invalid, match="leave the commit to Gavel"):
            control.run_transaction(in_turn(order, lambda _: session.commit()))
        session.add(Entry(key="too early"))
        with pytest.raises(gavel.Invalid, match="before it was joined"):
            control.run_transaction(order)
        session.rollback()
        assert (bank.a.ledger(), bank.b.ledger(), seen_after_commit) == ([], [], [])

        assert session.scalars(sqlalchemy.select(Entry)).all() == []
        assert control.run_transaction(order).committed
        assert (bank.a.ledger(), seen_after_commit) == (["order", "from a hook"], [["order"]])
        assert len(session.scalars(sqlalchemy.select(Entry)).all()) == 2
    for engine in engines:
        engine.dispose()


@pytest.mark.parametrize("hook", ["before_commit", "before_flush"])
def test_a_sessions_hook_may_write_to_a_session_that_was_joined_earlier(
    hook: str, bank: Bank, control: gavel.Client
) -> None:
    engines = [sqlalchemy.create_engine(sqlalchemy_url(books), poolclass=sqlalchemy.NullPool) for books in bank.both]
    with orm.Session(engines[0]) as audit, orm.Session(engines[1]) as orders:
        sqlalchemy.event.listen(orders, hook, lambda *_: audit.add(Entry(key="order")))

        def order(tx: gavel.OpenTransaction) -> None:
            tx.join(bank.a.shard, audit)
            tx.join(bank.b.shard, orders).add(Entry(key="order"))

        assert control.run_transaction(order).committed
    assert bank.a.ledger() == bank.b.ledger() == ["order"]


@pytest.mark.parametrize("ending", ["rollback", "commit"])
@pytest.mark.parametrize("library", ["psycopg", "Session", "Connection"])
def test_code_that_ends_its_transaction_and_starts_over_commits_nothing(
    library: str, ending: str, bank: Bank, control: gavel.Client, connect: Any
) -> None:
    """As in an upsert by hand, which rolls back after a duplicate key, and then updates and commits."""
    engine = sqlalchemy.create_engine(sqlalchemy_url(bank.a), poolclass=sqlalchemy.NullPool)
    opens: dict[str, Any] = {"psycopg": lambda: connect(bank.a.url), "Session": lambda: orm.Session(engine)}
    joined = opens.get(library, engine.connect)()
    insert = "INSERT INTO ledger (key) VALUES ('alone')"

    def write_and_commit() -> None:
        joined.execute(insert if library == "psycopg" else sqlalchemy.text(insert))
        joined.commit()

    def start_over(tx: gavel.OpenTransaction) -> None:
        tx.join(bank.a.shard, joined)
        for step in (getattr(joined, ending), joined.rollback, write_and_commit):
            with contextlib.suppress(Exception):
                step()

    with contextlib.closing(joined):
        with pytest.raises(gavel.Invalid, match="ended early"):
            control.run_transaction(start_over)
        assert bank.a.ledger() == []
        write_and_commit()
        assert bank.a.ledger() == ["alone"]


@pytest.mark.parametrize("rollback", ["ROLLBACK", "abort and chain", f"SELECT ';'; /* ; */ ROLLBACK; {ALONE}; COMMIT"])
@pytest.mark.parametrize("library", ["psycopg", "Session", "Connection"])
def test_no_statement_follows_a_rollback_that_is_sent_as_sql(
    library: str, rollback: str, bank: Bank, control: gavel.Client, connect: Any
) -> None:
    engine = sqlalchemy.create_engine(sqlalchemy_url(bank.a), poolclass=sqlalchemy.NullPool)
    opens: dict[str, Any] = {"psycopg": lambda: connect(bank.a.url), "Session": lambda: orm.Session(engine)}
    joined = opens.get(library, engine.connect)()
    first_attempt = [rollback, ALONE, "COMMIT", CONFLICT]

    def start_over(tx: gavel.OpenTransaction) -> None:
        tx.join(bank.a.shard, joined)
        while first_attempt:
            sql = first_attempt.pop(0)
            joined.execute(sql if library == "psycopg" else sqlalchemy.text(sql))

    with contextlib.closing(joined), pytest.raises(gavel.Invalid, match="ended early"):
        control.run_transaction(start_over)
    assert bank.a.ledger() == []


@pytest.mark.parametrize("excuse", ["a conflict", "another attempt", "another attempt, and a lost connection"])
def test_no_outcome_hides_a_rollback_that_the_sdk_could_not_see(
    excuse: str, bank: Bank, control: gavel.Client, connect: Any, name: str
) -> None:
    connection = connect(bank.a.url)

    def start_over(tx: gavel.OpenTransaction) -> None:
        tx.join(bank.a.shard, connection)
        if not bank.a.ledger():
            connection.pgconn.exec_(f"ROLLBACK; {ALONE}; COMMIT; BEGIN".encode())
            if excuse == "a conflict":
                connection.execute(CONFLICT)
            control.run_transaction(writer(name, {bank.b.shard: connect(bank.b.url)}), key=name)
            if "lost" in excuse:
                connection.close()

    with pytest.raises(gavel.OutcomeUnknown if "lost" in excuse else gavel.Invalid):
        control.run_transaction(start_over, key=name)


def test_a_session_that_has_rolled_back_by_itself_is_run_again_and_commits_nothing_alone(
    bank: Bank, control: gavel.Client
) -> None:
    bank.a.sql("""
        CREATE FUNCTION conflict() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE serialization_failure; END $$;
        CREATE TRIGGER conflict BEFORE INSERT ON ledger FOR EACH ROW WHEN (new.key = 'first')
            EXECUTE FUNCTION conflict()""")
    keys = ["first", "; ROLLBACK"]

    def write(tx: gavel.OpenTransaction) -> None:
        tx.join(bank.a.shard, session).execute(sqlalchemy.text("SELECT E'\\'; abort', $$; ROLLBACK$$ -- ; abort"))
        session.add(Entry(key=keys.pop(0)))
        try:
            session.flush()
        except sqlalchemy.exc.OperationalError:
            session.rollback()
            for _ in range(2):
                with pytest.raises(gavel.Invalid, match="ended early"):
                    session.execute(sqlalchemy.text(f"{ALONE}; COMMIT"))
            raise

    with orm.Session(sqlalchemy.create_engine(sqlalchemy_url(bank.a), poolclass=sqlalchemy.NullPool)) as session:
        assert control.run_transaction(write).committed
    assert bank.a.ledger() == ["; ROLLBACK"]


def test_a_hook_after_the_commit_may_use_a_connection_that_was_joined_later(
    bank: Bank, control: gavel.Client, connect: Any
) -> None:
    engine = sqlalchemy.create_engine(sqlalchemy_url(bank.a), poolclass=sqlalchemy.NullPool)
    later = {bank.b.shard: connect(bank.b.url)}
    with orm.Session(engine) as session:
        sqlalchemy.event.listen(session, "after_commit", lambda _: control.run_transaction(writer("hook", later)))
        sqlalchemy.event.listen(session, "after_commit", lambda _: later[bank.b.shard].commit(), insert=True)
        control.run_transaction(in_turn(lambda tx: tx.join(bank.a.shard, session), writer("order", later)))
    assert bank.b.ledger() == ["order", "hook"]


def test_djangos_hooks_may_join_every_connection_again(bank: Bank, cluster: Cluster) -> None:
    program = f"""if True:
        import django, gavel
        from django.conf import settings
        from django.db import connections, transaction

        server = dict(ENGINE="django.db.backends.postgresql", USER="postgres", HOST="127.0.0.1")
        shards = dict(default={bank.a.shard!r}, other={bank.b.shard!r})
        places = {{alias: dict(server, NAME=shard, PORT={bank.a.server.port}) for alias, shard in shards.items()}}
        settings.configure(DATABASES=places)
        django.setup()

        def write(tx, key):
            for alias, shard in shards.items():
                tx.join(shard, connections[alias]).cursor().execute("INSERT INTO ledger (key) VALUES (%s)", [key])

        def order(tx):
            write(tx, "order")
            for alias in shards:
                transaction.on_commit(lambda key=alias: client.run_transaction(lambda tx: write(tx, key)), alias)

        client = gavel.Client({cluster.endpoints!r})
        client.run_transaction(order)
    """
    subprocess.run([sys.executable, "-c", program], check=True)
    assert bank.a.ledger() == bank.b.ledger() == ["order", "default", "other"]


def test_asyncio(bank: Bank, cluster: Cluster, name: str) -> None:
    bank.close()  # So that only the SDK can commit.

    async def main() -> None:
        engine = create_async_engine(sqlalchemy_url(bank.a))
        connecting = psycopg.AsyncConnection.connect(bank.b.url)
        async with gavel.AsyncClient(cluster.endpoints) as client, AsyncSession(engine) as a, await connecting as b:

            async def order(tx: gavel.AsyncOpenTransaction) -> None:
                (await tx.join(bank.a.shard, a)).add(Entry(key=name))
                await (await tx.join(bank.b.shard, b)).execute("INSERT INTO ledger (key) VALUES (%s)", (name,))

            async def be_cancelled(tx: gavel.AsyncOpenTransaction) -> None:
                await order(tx)
                task.cancel()
                await asyncio.sleep(PATIENCE)

            task = asyncio.create_task(client.run_transaction(be_cancelled, key=name))
            await asyncio.wait([task])
            assert task.cancelled()
            assert (await client.run_transaction(order, key=name)).applied

            async with engine.connect() as core:

                async def add(tx: gavel.AsyncOpenTransaction) -> None:
                    await (await tx.join(bank.a.shard, core)).execute(sqlalchemy.insert(Entry).values(key="core"))

                assert (await client.run_transaction(add)).applied
        await engine.dispose()

    asyncio.run(main())
    assert (bank.a.ledger(), bank.b.ledger()) == ([name, "core"], [name])


def test_django_commits_by_itself_and_refuses_an_outer_transaction(bank: Bank, cluster: Cluster) -> None:
    bank.close()  # So that only the SDK can commit.
    program = f"""if True:
        import django, gavel, pytest
        from django.conf import settings
        from django.db import connection, transaction

        place = dict(NAME={bank.a.shard!r}, USER="postgres", HOST="127.0.0.1", PORT={bank.a.server.port})
        settings.configure(DATABASES=dict(default=dict(place, ENGINE="django.db.backends.postgresql")))
        django.setup()

        def write(tx):
            tx.join({bank.a.shard!r}, connection).cursor().execute("INSERT INTO ledger (key) VALUES ('kept')")
            with pytest.raises(django.db.DataError), transaction.atomic():
                connection.cursor().execute("INSERT INTO ledger (key) VALUES ('undone'); SELECT 1 / 0")

        client = gavel.Client({cluster.endpoints!r})
        with pytest.raises(gavel.Invalid, match="outside atomic"), transaction.atomic():
            client.run_transaction(write)
        alone = ["ROLLBACK", "INSERT INTO ledger (key) VALUES ('alone')", "COMMIT"]
        with pytest.raises(gavel.Invalid, match="ended early"):
            client.run_transaction(lambda tx: [write(tx), *map(connection.cursor().execute, alone)])
        assert client.run_transaction(write).applied
        connection.cursor().execute("INSERT INTO ledger (key) VALUES ('in autocommit again')")
    """
    subprocess.run([sys.executable, "-c", program], check=True)
    assert bank.a.ledger() == ["kept", "in autocommit again"]


@pytest.mark.parametrize(
    ("mistake", "cure"),
    [
        ("COMMIT", "leave the commit to Gavel"),
        ("ROLLBACK", "ended early"),
        ("a swallowed error", "current transaction is aborted"),
        ("autocommit", "turn autocommit off"),
        ("an earlier write", "join it first"),
        ("the wrong database", "a connection to its own"),
        ("a database with no adapter", "with --branches"),
        ("a deferred constraint", "duplicate key"),
        ("an async def", "AsyncClient"),
    ],
)
def test_a_mistake_names_its_cure_and_leaves_nothing(
    mistake: str, cure: str, bank: Bank, control: gavel.Client, connect: Any, name: str
) -> None:
    bank.b.sql("ALTER TABLE ledger ADD UNIQUE (key) INITIALLY DEFERRED")
    urls = {"the wrong database": bank.a.url, "a database with no adapter": bank.b.server.url()}
    a, b = connect(bank.a.url), connect(urls.get(mistake, bank.b.url), autocommit=mistake == "autocommit")
    if mistake == "an earlier write":
        b.execute("INSERT INTO ledger (key) VALUES ('earlier')")

    def order(tx: gavel.OpenTransaction) -> object:
        writer(name, {bank.a.shard: a, bank.b.shard: b})(tx)
        if mistake.isupper():
            b.execute(mistake)
        if mistake == "a swallowed error":
            with contextlib.suppress(psycopg.Error):
                b.execute("SELECT 1 / 0")
        if mistake == "a deferred constraint":
            b.execute("INSERT INTO ledger (key) VALUES (%s)", (name,))
        return asyncio.sleep(0) if mistake == "an async def" else None

    with pytest.raises((gavel.Invalid, psycopg.Error, TypeError), match=cure):
        control.run_transaction(order, key=name)
    assert bank.a.ledger() == bank.b.ledger() == bank.a.prepared() == []
    assert control.run_transaction(writer(name, {bank.a.shard: a}), key=name).committed


def test_a_server_that_cannot_prepare_is_refused(cluster: Cluster, control: gavel.Client, name: str) -> None:
    with contextlib.closing(Postgres("fsync = off")) as server:
        books = Books(cluster, server, name)
        books.start_adapter("--branches")
        books.until_open()
        books.kill_adapter()
        server.sql("ALTER SYSTEM SET max_prepared_transactions = 0")
        server.crash()
        server.start()

        cure = "ALTER SYSTEM SET max_prepared_transactions"
        adapter = subprocess.run(books.adapter_argv("--branches"), capture_output=True, text=True, timeout=PATIENCE)
        assert adapter.returncode == 1 and cure in adapter.stderr
        with psycopg.connect(books.url) as connection, pytest.raises(gavel.Invalid, match=cure):
            control.run_transaction(writer(name, {name: connection}))


def test_a_prepare_waits_for_standbys_whatever_the_sessions_setting(
    bank: Bank, control: gavel.Client, connect: Any
) -> None:
    bank.a.sql("""
        CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS
            $$ BEGIN UPDATE ledger SET key = current_setting('synchronous_commit'); RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER at_prepare AFTER INSERT ON ledger INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION note()""")
    connection = connect(bank.a.url, options="-c synchronous_commit=off")
    control.run_transaction(writer("key", {bank.a.shard: connection}))
    assert (bank.a.ledger(), connection.execute("SHOW synchronous_commit").fetchall()) == (["on"], [("off",)])


def test_an_orphan_is_ended_while_the_markers_are_locked(closed_bank: Bank, connect: Any) -> None:
    """VACUUM FULL waits for the orphan, and every later use of the table waits for the VACUUM."""
    books = closed_bank.a
    books.start_adapter("--branches")
    books.until_open()
    books.kill_adapter()
    name = f"{gavel.new_key()}.{1:016x}.{books.shard}"
    books.sql(f"BEGIN; INSERT INTO gavel.branches VALUES ('{name}'); PREPARE TRANSACTION 'gavel-branch:0:{name}'")
    with ThreadPoolExecutor() as pool:
        vacuum = pool.submit(connect(books.url, autocommit=True).execute, "VACUUM FULL gavel.branches")
        until("it waits", lambda: books.sql("SELECT pid FROM pg_locks WHERE NOT granted"))
        books.start_adapter("--branches", "--orphan-timeout", "10ms")
        try:
            vacuum.result(PATIENCE)
        finally:
            books.sql("SELECT pg_cancel_backend(pid) FROM pg_locks WHERE NOT granted AND mode = 'AccessExclusiveLock'")
    assert books.prepared() == []


class DiesBeforeCommitting(psycopg.Cursor[Any]):
    def execute(self, query: Any, *arguments: Any, **options: Any) -> Any:
        if query.startswith("COMMIT PREPARED"):
            self.connection.close()
        return super().execute(query, *arguments, **options)


@pytest.mark.parametrize("step", ["committing", "releasing"])
def test_an_interrupt_is_raised_and_leaves_no_connection_joined(
    step: str, bank: Bank, control: gavel.Client, connect: Any, name: str
) -> None:
    class InterruptedCursor(psycopg.Cursor[Any]):
        def execute(self, query: Any, *arguments: Any, **options: Any) -> Any:
            if query.startswith("COMMIT PREPARED"):
                self.connection.pgconn.send_query(query.encode())
                raise KeyboardInterrupt
            return super().execute(query, *arguments, **options)

    def interrupt() -> None:
        raise KeyboardInterrupt

    a, b = connect(bank.a.url, cursor_factory=InterruptedCursor), connect(bank.b.url)
    write: Any = writer(name, {bank.a.shard: a, bank.b.shard: b})
    if step == "releasing":
        a.rollback, write = interrupt, in_turn(write, lambda _: 1 / 0)
    with pytest.raises(KeyboardInterrupt):
        control.run_transaction(write)
    assert (a.closed or not a.autocommit, b.info.transaction_status) == (True, 0)
    bank.until_nothing_is_prepared()
    assert bank.a.ledger() == bank.b.ledger() == [name] * (step == "committing")


def test_the_adapter_ends_another_roles_branch(
    closed_bank: Bank, control: gavel.Client, connect: Any, name: str
) -> None:
    books, app, adapter = closed_bank.a, f"{name}_app", f"{name}_adapter"
    books.sql(f"CREATE USER {app}; CREATE USER {adapter}; GRANT CREATE ON DATABASE {books.shard} TO {adapter}")
    books.sql(f"GRANT ALL ON ledger, ledger_id_seq TO {app}")
    books.start_adapter("--branches", user=adapter)
    books.until_open()
    write = writer(
        name, {books.shard: connect(books.server.url(books.shard, app), cursor_factory=DiesBeforeCommitting)}
    )

    for _ in range(3):
        with pytest.raises(gavel.Invalid) as refusal:
            control.run_transaction(write, key=name)
        assert books.prepared() == []
        books.sql(re.findall("`(GRANT .*?)`", refusal.value.detail)[0].replace("ROLE", app))
    assert control.run_transaction(write, key=name).applied
    assert books.ledger() == [name]


def test_shards_tokens_suffice_to_end_what_a_client_has_left(
    server: Postgres, connect: Any, name: str, tmp_path: Path
) -> None:
    secured = Secured(tmp_path)
    with contextlib.closing(secured.cluster):
        bank = Bank(secured.cluster, (server, server), name)
        for books in bank.both:
            secured.token("shard", books.shard, tmp_path / books.shard)
            token = ["--ca-file", str(secured.ca_file), "--token-file", str(tmp_path / books.shard)]
            books.start_adapter("--branches", *token)
            books.until_open()
        secured.token("client", name, tmp_path / "client")
        credentials = gavel.Credentials(ca_file=secured.ca_file, token_file=tmp_path / "client")
        joined = {books.shard: connect(books.url, cursor_factory=DiesBeforeCommitting) for books in bank.both}
        with gavel.Client(secured.endpoints, credentials=credentials) as client:
            assert client.run_transaction(writer(name, joined)).applied

        bank.b.sql(f"BEGIN; PREPARE TRANSACTION 'gavel-branch:1:{gavel.new_key()}.{1:016x}.{bank.a.shard}'")
        bank.until_nothing_is_prepared()
    assert bank.a.ledger() == bank.b.ledger() == [name]


def test_through_pgbouncer(bank: Bank, server: Postgres, control: gavel.Client, connect: Any) -> None:
    port = server.start_pooler()

    def run(key: str) -> bool:
        joined = {it.shard: connect(server.url(it.shard, port=port), prepare_threshold=None) for it in bank.both}
        return all(control.run_transaction(writer(key, joined)).applied for _ in range(8))

    with ThreadPoolExecutor() as pool:
        assert all(pool.map(run, "abcd"))
    assert sorted(bank.a.ledger()) == sorted(bank.b.ledger()) == sorted("abcd" * 8)


def test_an_attempt_that_has_lost_its_job_commits_nothing(
    bank: Bank, control: gavel.Client, connect: Any, name: str
) -> None:
    connection = connect(bank.a.url)
    control.enqueue(name, key=name)

    def finish(tx: gavel.OpenTransaction) -> None:
        writer(name, {bank.a.shard: connection})(tx)
        tx.complete(gavel.Attempt(name, name, b"", token=1))

    with pytest.raises(gavel.Invalid, match="takes no key"):
        control.run_transaction(finish, key=name)
    with pytest.raises(gavel.Refused, match="no longer the current one"):
        control.run_transaction(finish)
    assert bank.a.ledger() == bank.a.prepared() == []


def test_functions_and_branches_share_a_shard(closed_bank: Bank, control: gavel.Client, connect: Any) -> None:
    books = closed_bank.a
    books.sql("CREATE SCHEMA api; CREATE FUNCTION api.f() RETURNS int LANGUAGE sql AS 'SELECT 1'")
    call, write = gavel.Part(books.shard, {"function": "f"}), writer("key", {books.shard: connect(books.url)})
    books.start_adapter("--branches")
    books.until_open()
    assert "--schema" in str(control.transact(call).reason)

    books.kill_adapter()
    books.start_adapter("--schema", "api")
    assert control.transact(call, wait="applied").committed
    with pytest.raises(gavel.Invalid, match="with --branches"):
        control.run_transaction(write)

    books.kill_adapter()
    books.start_adapter("--schema", "api", "--branches")
    books.until_open()
    assert control.transact(call, wait="applied").committed and control.run_transaction(write).committed


def test_the_tables_of_release_0_3_0_take_branches(closed_bank: Bank, control: gavel.Client, connect: Any) -> None:
    books = closed_bank.a
    books.sql((ROOT / "crates/cli/tests/e2e/postgres/released/shard-0.3.0.sql").read_text())
    books.start_adapter("--branches")
    books.until_open()
    connection = connect(books.url, cursor_factory=DiesBeforeCommitting)
    assert control.run_transaction(writer("key", {books.shard: connection})).applied
    assert books.ledger() == ["key"]


def test_markers_are_pruned_once_nothing_can_need_them(bank: Bank, control: gavel.Client, connect: Any) -> None:
    books = bank.a
    done = control.run_transaction(writer("key", {books.shard: connect(books.url)}))
    assert control.get_transaction(done.key, wait="applied").applied
    ((real, part),) = books.sql("SELECT name, part FROM gavel.branches")
    lineage = real.split(".")[1]

    def name_from(age: str, of: str = lineage) -> str:
        ((start,),) = books.sql(f"SELECT gavel.branch_name_at(now() - interval '{age}')")
        return f"{start}-7000-8000-000000000000.{of}.{books.shard}"

    lost = name_from("1 d", "0" * 16)
    kept = {name_from("1 min"): part, name_from("2 h"): "NULL", name_from("3 h"): 999, lost: part}
    pruned = {name_from("1 h"): part, name_from("8 d", "0" * 16): "NULL"}
    rows = ", ".join(f"('{name}', true, {number})" for name, number in (kept | pruned).items())
    books.sql(f"INSERT INTO gavel.branches VALUES {rows}")
    until("they are pruned", lambda: len(books.sql("TABLE gavel.branches")) <= len(kept) + 1)
    assert {name for (name,) in books.sql("SELECT name FROM gavel.branches")} == {*kept, real}

    def answer_about(name: str) -> bytes:
        return control.transact(gavel.Part(books.shard, {"gavel_branch": name})).votes[0].detail

    names = [real, lost, name_from("2 d", "0" * 16), *pruned]
    assert list(map(answer_about, names)) == [b"committed", b"committed", b"rolled back", b"unknown", b"unknown"]


def test_the_guide_is_true(cluster: Cluster, server: Postgres, tmp_path: Path) -> None:
    databases = {f"{it.upper()}_DB": server.url(it).replace("postgres:", "postgresql:") for it in ("orders", "stock")}
    for database in ("orders", "stock"):
        server.sql(f"CREATE DATABASE {database}")
    follow_guide("branches.md", cluster, databases, tmp_path)


def follow_guide(page: str, cluster: Cluster, variables: dict[str, str], tmp_path: Path) -> None:
    script, expected = ["set -e"], []
    for kind, text in re.findall(r"^```(\w*)\n(.*?)^```$", (ROOT / "docs/guides" / page).read_text(), re.M | re.S):
        if kind in ("python", "go"):
            script.append(f"cat >{text.split()[1]} <<'END'\n{text}END")
        elif kind == "console":
            script += [line[2:] for line in text.splitlines() if line.startswith("$ ")]
            expected += [line for line in text.splitlines() if not line.startswith("$ ")]

    env = os.environ | {"GAVEL_ENDPOINTS": ",".join(cluster.endpoints), "PATH": f"{BUILT}:{os.environ['PATH']}"}
    env |= variables
    (tmp_path / "gavel").symlink_to(ROOT)
    (tmp_path / "shop").mkdir()
    with (tmp_path / "printed").open("w") as printed:
        argv = ["bash", "-c", "\n".join(script)]
        shell = subprocess.Popen(argv, cwd=tmp_path / "shop", env=env, stdout=printed, start_new_session=True)
    try:
        status = shell.wait(600)  # It downloads and compiles.
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(shell.pid, signal.SIGKILL)
    assert (status, (tmp_path / "printed").read_text().splitlines()) == (0, expected)
