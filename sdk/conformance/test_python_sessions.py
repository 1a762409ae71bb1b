"""A library's session that is set up in an unusual way, or loses its connection, is told what has happened."""

import contextlib
import subprocess
import sys
from typing import Any

import psycopg
import pytest
import sqlalchemy
from sqlalchemy import event, orm

import gavel
from rig import Cluster
from rig.bank import Bank
from test_branches import Entry, sqlalchemy_url
from test_python_tries import bank, insert, servers

__all__ = ["bank", "servers"]


def engine_for(bank: Bank, **options: Any) -> sqlalchemy.Engine:
    return sqlalchemy.create_engine(sqlalchemy_url(bank.a), poolclass=sqlalchemy.NullPool, connect_args=options)


class LostAtItsCommit(psycopg.Cursor[Any]):
    def execute(self, query: Any, *arguments: Any, **options: Any) -> Any:
        if "COMMIT PREPARED" in query:
            self.connection.close()
        return super().execute(query, *arguments, **options)


def test_a_session_that_is_lost_at_its_commit_runs_the_hooks_of_a_commit(bank: Bank, control: gavel.Client) -> None:
    ran = []
    with orm.Session(engine_for(bank, cursor_factory=LostAtItsCommit)) as session:
        event.listen(session, "after_commit", lambda *_: ran.append("commit"))
        event.listen(session, "after_soft_rollback", lambda *_: ran.append("rollback"))
        assert control.run_transaction(lambda tx: tx.join(bank.a.shard, session).add(Entry(key="kept"))).applied
        assert ran == ["commit"] and session.scalars(sqlalchemy.select(Entry.key)).all() == ["kept"]


def test_a_connection_that_is_lost_at_its_commit_raises_its_drivers_error(bank: Bank, control: gavel.Client) -> None:
    with psycopg.connect(bank.a.url, cursor_factory=LostAtItsCommit) as a:
        assert control.run_transaction(lambda tx: tx.join(bank.a.shard, a)).applied
        with pytest.raises(psycopg.OperationalError):
            control.run_transaction(lambda tx: tx.join(bank.a.shard, a))


def test_django_runs_its_hooks_and_connects_again_after_such_a_loss(bank: Bank, cluster: Cluster) -> None:
    program = f"""if True:
        import django, gavel, pymysql
        from django.conf import settings
        from django.db import connection, transaction

        class Cursor(pymysql.cursors.Cursor):
            def execute(self, query, args=None):
                if query.startswith("XA COMMIT"):
                    self.connection.close()
                return super().execute(query, args)

        pymysql.install_as_MySQLdb()
        place = dict(NAME={bank.b.shard!r}, USER="root", HOST="127.0.0.1", PORT={bank.b.server.port})
        place |= dict(ENGINE="django.db.backends.mysql", OPTIONS=dict(cursorclass=Cursor))
        settings.configure(DATABASES=dict(default=place))
        django.setup()

        def write(tx):
            tx.join({bank.b.shard!r}, connection).cursor().execute({insert("kept")!r})
            transaction.on_commit(lambda: connection.cursor().execute({insert("hook")!r}))

        for _ in range(2):
            assert gavel.Client({cluster.endpoints!r}).run_transaction(write).applied
    """
    subprocess.run([sys.executable, "-c", program], check=True)
    assert bank.b.ledger() == ["kept", "hook"] * 2


def test_a_loss_in_a_flush_raises_the_librarys_error(bank: Bank, control: gavel.Client) -> None:
    def write(tx: gavel.OpenTransaction) -> None:
        backend = tx.join(bank.a.shard, session).scalar(sqlalchemy.text("SELECT pg_backend_pid()"))
        bank.a.sql(f"SELECT pg_terminate_backend({backend}, 30000)")
        session.add(Entry(key="lost"))

    with orm.Session(engine_for(bank)) as session, pytest.raises(sqlalchemy.exc.OperationalError):
        control.run_transaction(write)


def test_a_session_whose_writes_could_miss_the_branch_is_refused(bank: Bank, control: gavel.Client) -> None:
    class Audited(orm.Session):
        def commit(self) -> None:
            self.add(Entry(key="audit"))
            super().commit()

    def join(tx: gavel.OpenTransaction) -> object:
        return tx.join(bank.a.shard, session)

    with Audited(engine_for(bank)) as audited, pytest.raises(gavel.Invalid, match="before_commit"):
        control.run_transaction(lambda tx: tx.join(bank.a.shard, audited))
    for block in orm.Session.begin, orm.Session.begin_nested:
        with orm.Session(engine_for(bank)) as session, block(session), pytest.raises(gavel.Invalid, match="outside"):
            control.run_transaction(join)

    mysql = sqlalchemy.create_engine(bank.b.url.replace("mysql:", "mysql+pymysql:"), poolclass=sqlalchemy.NullPool)
    with orm.Session(engine_for(bank), binds={Entry: engine_for(bank)}) as session, orm.Session(mysql) as other:
        event.listen(other, "before_commit", lambda _: session.execute(sqlalchemy.insert(Entry).values(key="apart")))
        with pytest.raises(gavel.Invalid, match="several databases"):
            control.run_transaction(lambda tx: [join(tx), tx.join(bank.b.shard, other)])
    assert bank.a.ledger() == []


def test_a_connections_options_do_not_reach_the_sdks_own_sql(bank: Bank, control: gavel.Client) -> None:
    def write(tx: gavel.OpenTransaction) -> None:
        tx.join(bank.a.shard, a).execute(sqlalchemy.insert(Entry).values(key="kept"))
        a.execution_options(yield_per=100)

    with contextlib.closing(engine_for(bank, prepare_threshold=0).connect()) as a:
        assert control.run_transaction(write).applied
