"""Callers submit the names of branches that they have never prepared."""

import asyncio
import contextlib
from pathlib import Path

import psycopg
import pytest

import gavel
from gavel import _calls
from rig import BUILT, PATIENCE, STEADY, Cluster, until
from rig.bank import Books, MysqlBooks
from rig.mysql import Mysql
from rig.postgres import Postgres
from test_branches_durability import ALL_REPLAYED, writer
from test_security import Secured

BACKLOG = 1000


def submit_made_up(endpoints: list[str], shard: str, count: int, credentials: gavel.Credentials | None = None) -> int:
    """Returns how many were committed. Only `run_transaction` submits branches, so this goes beneath it."""

    async def submit(client: gavel.AsyncClient) -> bool:
        spec = gavel.TransactionSpec([gavel.Part(shard, b"")])
        call = _calls.submit_transaction(spec, "decided", branch=f"{gavel.new_key()}.{1:016x}.{shard}")
        with contextlib.suppress(gavel.Unavailable, gavel.OutcomeUnknown):
            return bool(await client._call(call, 1))
        return False

    async def submit_all() -> int:
        async with gavel.AsyncClient(endpoints, credentials=credentials) as client:
            return sum([sum(await asyncio.gather(*(submit(client) for _ in range(200)))) for _ in range(count // 200)])

    return asyncio.run(submit_all())


@pytest.mark.parametrize("kind", [Postgres, Mysql])
def test_a_token_commits_branches_only_once_it_has_prepared_one(kind: type, name: str, tmp_path: Path) -> None:
    secured = Secured(tmp_path)
    with contextlib.closing(secured.cluster), contextlib.closing(kind()) as server:
        for role, holder in ("shard", name), ("client", "shop"), ("client", "intern"):
            secured.token(role, holder, tmp_path / holder)
        shop, intern = (gavel.Credentials(secured.ca_file, token_file=tmp_path / it) for it in ("shop", "intern"))
        books = (Books if kind is Postgres else MysqlBooks)(secured.cluster, server, name)
        books.start_adapter("--branches", "--ca-file", str(secured.ca_file), "--token-file", str(tmp_path / name))
        books.until_open()

        with gavel.Client(secured.endpoints, credentials=shop) as client, books.connect() as connection:
            first = client.run_transaction(writer(books, connection, "first"))
            assert submit_made_up(secured.endpoints, name, 200, intern) == 0
            assert client.get_transaction(first.key, wait="applied").applied
            last = client.run_transaction(writer(books, connection, "last"))
            assert client.get_transaction(last.key, wait="applied").applied
        assert (books.ledger(), len(books.marked())) == (["first", "last"], 2)


def test_a_tokens_first_branch_leads_the_adapter_to_a_promoted_standby(name: str, tmp_path: Path) -> None:
    """The old primary stays up, and denies that the branch is prepared."""
    secured = Secured(tmp_path)
    with contextlib.closing(secured.cluster), contextlib.closing(Postgres()) as server:
        for role, holder in ("shard", name), ("client", "shop"):
            secured.token(role, holder, tmp_path / holder)
        books = Books(secured.cluster, server, name)
        server.start_standby_beside()
        books.url = f"postgres://postgres@127.0.0.1:{server.port},127.0.0.1:{server.port + 10}/{name}?connect_timeout=1"
        books.start_adapter("--branches", "--ca-file", str(secured.ca_file), "--token-file", str(tmp_path / name))
        books.until_open()
        until("the standby has it all", lambda: server.sql(ALL_REPLAYED) == [(True,)])

        shop = gavel.Credentials(secured.ca_file, token_file=tmp_path / "shop")
        with (
            gavel.Client(secured.endpoints, credentials=shop, deadline=PATIENCE) as client,
            psycopg.connect(server.url(name, port=server.port + 10), autocommit=True) as new,
        ):
            new.execute("SELECT pg_promote()")
            new.autocommit = False
            key = client.run_transaction(writer(books, new)).key
            assert client.get_transaction(key, wait="applied").applied


def test_a_caller_that_is_believed_cannot_close_a_shard(name: str, tmp_path: Path) -> None:
    cluster = Cluster(BUILT / "gavel", tmp_path, server_flags=f"{STEADY} --shard-backlog {BACKLOG}")
    with contextlib.closing(cluster), contextlib.closing(Postgres()) as server:
        books = Books(cluster, server, name)
        books.start_adapter("--branches")
        books.until_open()
        until("they stop getting in", lambda: submit_made_up(cluster.endpoints, name, 200) == 0)
        with gavel.Client(cluster.endpoints, deadline=PATIENCE) as client, books.connect() as connection:
            key = client.run_transaction(writer(books, connection)).key
            assert client.get_transaction(key, wait="applied").applied


def test_a_name_that_a_database_cannot_spell_stops_nothing(cluster: Cluster, control: gavel.Client, name: str) -> None:
    with contextlib.closing(Postgres()) as server:
        first = Books(cluster, server, f"заказы_{name}")
        server.sql("ALTER DATABASE template1 IS_TEMPLATE false")
        server.sql("DROP DATABASE template1")
        server.sql("CREATE DATABASE template1 ENCODING 'LATIN1' LOCALE 'C' TEMPLATE template0")
        second = Books(cluster, server, name)
        for books in first, second:
            books.start_adapter("--branches")
            books.until_open()

        async def submit() -> None:
            spec = gavel.TransactionSpec([gavel.Part(first.shard, b""), gavel.Part(name, b"")])
            call = _calls.submit_transaction(spec, "decided", branch=f"{gavel.new_key()}.{1:016x}.{first.shard}")
            async with gavel.AsyncClient(cluster.endpoints) as client:
                await client._call(call, PATIENCE)

        asyncio.run(submit())
        with second.connect() as connection:
            key = control.run_transaction(writer(second, connection)).key
        assert control.get_transaction(key, wait="applied").applied
