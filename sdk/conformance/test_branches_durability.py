"""A prepare counts only once it will last, and only the primary may say that one is lost."""

import contextlib
import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import psycopg
import pytest

import gavel
import test_branches_faults as faults
from rig import PATIENCE, Cluster, until
from rig.bank import Bank, Books, MysqlBooks
from rig.mysql import Mysql
from rig.postgres import Postgres
from test_branches_faults import NEVER, QUICK, Tellers, apply_alone, violations

bank, cluster, servers, tellers = faults.bank, faults.cluster, faults.servers, faults.tellers
on_postgres = pytest.mark.parametrize("servers", ["postgres+postgres"], indirect=True)
on_mysql = pytest.mark.parametrize("servers", ["postgres+mysql"], indirect=True)
ALL_REPLAYED = "SELECT replay_lsn >= pg_current_wal_flush_lsn() FROM pg_stat_replication"
HOLDERS = (
    "SELECT backend_xid::text FROM pg_stat_activity WHERE state = 'idle in transaction' AND backend_xid IS NOT NULL"
)


def writer(books: Books, connection: Any, key: str = "key") -> Callable[[gavel.OpenTransaction], object]:
    return lambda tx: (
        tx.join(books.shard, connection).cursor().execute(f"INSERT INTO ledger VALUES (DEFAULT, '{key}', '')")
    )


def refusal_of(books: Books, user: str = "") -> str:
    argv = books.adapter_argv("--branches", user=user)
    adapter = subprocess.run(argv, capture_output=True, text=True, timeout=PATIENCE)
    assert adapter.returncode == 1
    return adapter.stderr


@on_postgres
def test_a_prepare_whose_wait_for_the_standby_is_cancelled_is_not_submitted(
    bank: Bank, tellers: Tellers, control: gavel.Client
) -> None:
    bank.open(*NEVER)
    bank.close()
    bank.b.server.start_standby(is_synchronous=True)
    assert tellers.finish(tellers.start("once", "replicated"))["answer"] == "committed"
    bank.b.server.lose_standby()

    teller = tellers.start("once", "key")
    cancel = "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event IN ('SyncRep', 'PgSleep')"
    until("the call has ended", lambda: bank.b.sql(cancel) == [] and teller.poll() is not None)
    assert tellers.finish(teller)["answer"] == "database_error"
    with pytest.raises(gavel.NotFound):
        control.get_transaction("key")

    bank.b.server.fail_over()
    bank.open(*QUICK)
    bank.until_nothing_is_prepared()
    assert (bank.a.ledger(), bank.violations()) == (["replicated"], [])


@on_mysql
def test_a_prepare_that_mysql_gives_up_replicating_is_made_again(
    bank: Bank, tellers: Tellers, control: gavel.Client
) -> None:
    """Switching the plugin off answers OK to whatever is waiting, as a shutdown does, but leaves the server up."""
    bank.open(*NEVER)
    bank.close()
    server = bank.b.server
    server.start_standby(is_synchronous=True)
    assert len(tellers.finish(tellers.start("once", "replicated"))["attempts"]) == 1
    server.sql("STOP REPLICA IO_THREAD", port=server.port + 10)

    teller = tellers.start("once", "key")
    waiting = "SELECT id FROM information_schema.processlist WHERE info LIKE 'XA PREPARE%' AND state LIKE '%semi-sync%'"
    until("its prepare waits", lambda: server.sql(waiting))
    server.sql("SET GLOBAL rpl_semi_sync_source_enabled = OFF")
    record = tellers.finish(teller)
    assert (record["answer"], len(record["attempts"])) == ("committed", 2)
    assert violations(bank, tellers, control) == []


@on_mysql
def test_a_prepare_on_a_mysql_that_has_become_read_only_is_not_submitted(
    bank: Bank, tellers: Tellers, control: gavel.Client
) -> None:
    """The server's answers are the same whether it became so just before the prepare or, as here, just after."""
    bank.open(*NEVER)
    bank.close()
    teller = tellers.paused_at("before submitting", "key")
    bank.b.sql("SET GLOBAL super_read_only = ON")
    assert tellers.finish(teller)["answer"] == "database_error"
    assert (violations(bank, tellers, control), bank.a.ledger()) == ([], [])


def test_the_standbys_must_be_seen_and_counted(cluster: Cluster, control: gavel.Client, name: str) -> None:
    with contextlib.closing(Postgres()) as server:
        books = Books(cluster, server, name)
        server.sql(f"CREATE ROLE adapter LOGIN; ALTER DATABASE {name} OWNER TO adapter")
        books.sql("GRANT ALL ON ledger, ledger_id_seq TO adapter")
        books.start_adapter("--branches", user="adapter")
        books.until_open()
        books.kill_adapter()
        books.sql("REVOKE USAGE ON LANGUAGE plpgsql FROM PUBLIC")
        server.start_standby(is_synchronous=True)

        grant = "GRANT pg_read_all_stats TO adapter"
        assert grant in refusal_of(books, "adapter")
        with psycopg.connect(server.url(name, "adapter")) as connection:
            with pytest.raises(gavel.Invalid, match=grant):
                control.run_transaction(writer(books, connection))
            server.sql(grant)
            assert control.run_transaction(writer(books, connection)).applied

        server.sql("ALTER SYSTEM SET synchronous_standby_names = 'ANY 2 (*)'")
        server.sql("SELECT pg_reload_conf()")
        until("it wants two", lambda: server.sql("SELECT sync_state FROM pg_stat_replication") == [("quorum",)])
        # As by an SDK that asks for no proof after its prepare.
        mark = "SELECT gavel.mark_branch(shard, cluster, identity, 'name', adapter) FROM gavel.branch_settings"
        with pytest.raises(psycopg.errors.SerializationFailure, match="1 of 2"):
            books.sql(mark)


def test_an_adapter_publishes_its_settings_durably(cluster: Cluster, name: str) -> None:
    with contextlib.closing(Postgres()) as server:
        books = Books(cluster, server, name)
        books.start_adapter("--branches")
        books.until_open()
        books.kill_adapter()
        books.sql("ALTER TABLE gavel.branch_settings ADD durability text DEFAULT current_setting('synchronous_commit')")
        books.sql("DELETE FROM gavel.branch_settings")
        books.start_adapter("--branches")
        books.until_open()
        books.kill_adapter()
        assert books.sql("SELECT durability FROM gavel.branch_settings") == [("on",)]


@pytest.mark.parametrize("is_synchronous", [True, False], ids=["synchronous", "asynchronous"])
def test_an_adapter_leaves_a_primary_that_has_been_replaced(
    is_synchronous: bool, cluster: Cluster, control: gavel.Client, name: str
) -> None:
    """With a synchronous standby it gets no delivery to tell it so. With the other, the old primary still commits."""
    with contextlib.closing(Postgres()) as server:
        books = Books(cluster, server, name)
        if is_synchronous:
            server.start_standby(is_synchronous=True)
        else:
            server.start_standby_beside()
        promoted = server.url(name, port=server.port + 10)
        books.url = f"postgres://postgres@127.0.0.1:{server.port},127.0.0.1:{server.port + 10}/{name}?connect_timeout=1"
        books.start_adapter("--branches", *QUICK)
        books.until_open()
        apply_alone(books, control)
        until("the standby has it all", lambda: server.sql(ALL_REPLAYED) == [(True,)])

        with psycopg.connect(promoted, autocommit=True) as new:
            new.execute("SELECT pg_promote()")
            if is_synchronous:
                orphan = f"gavel-branch:0:{books.name_from(0, books.marked()[0].split('.')[1])}"
                new.execute(f"BEGIN; PREPARE TRANSACTION '{orphan}'".encode())
                until("the orphan is ended", lambda: not new.execute("TABLE pg_prepared_xacts").fetchall())
            new.autocommit = False
            key = control.run_transaction(writer(books, new)).key
        assert control.get_transaction(key, wait="applied").applied
        books.kill_adapter()
        assert "by hand" not in cluster.log()


def test_settings_under_which_mysql_forgets_a_prepare_are_refused(
    cluster: Cluster, control: gavel.Client, name: str
) -> None:
    with contextlib.closing(Mysql("--binlog-ignore-db=another")) as server:
        books = MysqlBooks(cluster, server, name)
        books.start_adapter()
        books.until_open()
        apply_alone(books, control)
        books.kill_adapter()

        def check_refused(cure: str, *, by_the_adapter: bool = True) -> None:
            assert not by_the_adapter or cure in refusal_of(books)
            with books.connect() as connection, pytest.raises(gavel.Invalid, match=cure):
                control.run_transaction(writer(books, connection))
            assert books.ledger() == books.prepared() == []

        for change, cure in [
            ("SET GLOBAL binlog_error_action = IGNORE_ERROR", "binlog_error_action = ABORT_SERVER"),
            ("SET GLOBAL binlog_format = STATEMENT", "binlog_format = ROW"),
        ]:
            server.sql(change)
            check_refused(cure)
            server.sql(f"SET GLOBAL {cure}")

        server.crash()
        server.start(f"--binlog-ignore-db={name}")
        check_refused("binlog-ignore-db")
        server.crash()
        server.start("--plugin-load=semisync_source.so", "--rpl-semi-sync-source-enabled", "--log-replica-updates=OFF")
        check_refused("log_replica_updates = ON", by_the_adapter=False)


@on_mysql
@faults.only_python
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues/mysql-replica-forgets-a-prepare.md")
def test_a_replica_that_logs_no_updates_keeps_its_branches(bank: Bank, tellers: Tellers) -> None:
    bank.open(*NEVER)
    bank.close()
    bank.b.server.start_standby("--log-replica-updates=OFF", is_synchronous=True)
    tellers.killed_at("before committing b", "key")
    bank.b.server.fail_over()
    assert bank.b.prepared()


def test_group_replication_is_refused_before_8_4(cluster: Cluster, name: str) -> None:
    with contextlib.closing(Mysql(version="8.0.33")) as old:
        old.sql("INSTALL PLUGIN group_replication SONAME 'group_replication.so'")
        assert "upgrade it to 8.4" in refusal_of(MysqlBooks(cluster, old, name))


@on_mysql
def test_a_branch_that_waits_for_a_table_is_made_again(bank: Bank, tellers: Tellers) -> None:
    bank.open(*NEVER)
    with bank.b.connect() as migration:
        migration.cursor().execute("LOCK TABLES accounts WRITE")
        teller = tellers.start("once", "key")
        waiting = "SELECT id FROM information_schema.processlist WHERE state LIKE '%metadata lock'"
        until("it waits", lambda: bank.b.sql(waiting))
        first = until("it holds the other database", lambda: bank.a.sql(HOLDERS))
        until("another try holds that", lambda: bank.a.sql(HOLDERS) not in ([], first))
    assert tellers.finish(teller)["answer"] == "committed"


@on_mysql
def test_an_sdk_that_would_not_restore_the_wait_for_tables_keeps_its_own(bank: Bank) -> None:
    bank.open(*NEVER)
    with bank.b.connect() as connection, connection.cursor() as cursor:
        cursor.execute("CALL gavel_begin_branch(%s, %s, 0)", (bank.b.shard, bank.cluster.id()))
        cursor.execute("SELECT @@lock_wait_timeout = @@GLOBAL.lock_wait_timeout, @@innodb_lock_wait_timeout <= 2")
        assert cursor.fetchall() == ((1, 1),)


@on_mysql
def test_a_session_whose_saved_timeouts_began_as_null_goes_on(bank: Bank, control: gavel.Client) -> None:
    """As when a branch has begun under one release's procedures, and ended under another's."""
    bank.open(*NEVER)
    with bank.b.connect() as connection:
        connection.cursor().execute("SET @gavel_lock_wait = NULL, @gavel_table_wait = NULL")
        for _ in range(2):
            with pytest.raises(ZeroDivisionError):
                control.run_transaction(lambda tx: (tx.join(bank.b.shard, connection), 1 / 0))
            assert control.run_transaction(writer(bank.b, connection)).committed


@on_mysql
def test_the_mysql_adapter_outlasts_any_error_of_the_servers(bank: Bank, control: gavel.Client) -> None:
    bank.open(*NEVER)
    apply_alone(bank.b, control)
    fail = "SIGNAL SQLSTATE 'HY000' SET MYSQL_ERRNO = 1105"
    bank.b.sql(f"CREATE TRIGGER fail BEFORE UPDATE ON gavel_branches FOR EACH ROW {fail}")
    with bank.b.connect() as connection:
        key = control.run_transaction(writer(bank.b, connection)).key
    until("it has met the error", lambda: "error 1105" in bank.cluster.log())
    bank.b.sql("DROP TRIGGER fail")
    assert control.get_transaction(key, wait="applied").applied


@on_postgres
@faults.only_python
def test_a_new_adapter_ends_a_branch_that_a_reindex_waits_for(bank: Bank, tellers: Tellers) -> None:
    bank.open(*NEVER)
    bank.b.kill_adapter()
    tellers.killed_at("before committing b", "key")
    with ThreadPoolExecutor() as pool:
        reindex = pool.submit(bank.b.sql, "SET lock_timeout = '60s'; REINDEX TABLE gavel.branch_settings")
        until("it waits", lambda: bank.b.sql("SELECT pid FROM pg_locks WHERE NOT granted"))
        bank.b.start_adapter("--branches", *NEVER)
        reindex.result(PATIENCE)
    assert bank.b.ledger() == ["key"]
