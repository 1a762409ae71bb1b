"""`run_transaction` on MySQL, with each library that it can join, and with each of XA's traps."""

import contextlib
import re
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pymysql
import pytest
import sqlalchemy
from sqlalchemy import orm

import gavel
from rig import BUILT, PATIENCE, STEADY, Cluster, until
from rig.bank import Bank, Books
from rig.mysql import Mysql, installation
from rig.postgres import Postgres
from test_branches import Entry, follow_guide, in_turn

INSERT = "INSERT INTO ledger (`key`) VALUES (%s)"
ADD = "UPDATE accounts SET balance = balance + 1 WHERE id = {}"


@pytest.fixture(scope="module")
def server() -> Iterator[Mysql]:
    """Both shards are on it, where all XA transactions are listed together."""
    with contextlib.closing(Mysql()) as server:
        yield server


@pytest.fixture
def closed_bank(cluster: Cluster, server: Mysql, name: str) -> Iterator[Bank]:
    bank = Bank(cluster, (server, server), name)
    yield bank
    bank.close()
    assert bank.a.prepared() == []


@pytest.fixture
def bank(closed_bank: Bank) -> Bank:
    closed_bank.open()
    return closed_bank


@pytest.fixture
def connect(server: Mysql) -> Iterator[Callable[..., Any]]:
    opened = []

    def open_one(database: str, **options: Any) -> Any:
        opened.append(server.connect(database, **options))
        return opened[-1]

    yield open_one
    for connection in opened:
        if connection.open:
            connection.close()


def engine_for(books: Books) -> sqlalchemy.Engine:
    url = books.url.replace("mysql:", "mysql+pymysql:")
    return sqlalchemy.create_engine(url, pool_size=1, max_overflow=0, connect_args={"ssl_disabled": True})


def writer(key: str, joined: dict[str, Any]) -> Callable[[gavel.OpenTransaction], object]:
    return lambda tx: [tx.join(shard, it).cursor().execute(INSERT, (key,)) for shard, it in joined.items()]


def lock_timeout(connection: Any) -> int:
    with connection.cursor(pymysql.cursors.Cursor) as cursor:
        cursor.execute("SELECT @@innodb_lock_wait_timeout")
        return int(cursor.fetchone()[0])


class DiesBeforeCommitting(pymysql.cursors.Cursor):
    def execute(self, query: Any, args: Any = None) -> Any:
        if query.startswith("XA COMMIT"):
            self.connection.close()
        return super().execute(query, args)


def test_a_connection_is_given_back_as_it_was(bank: Bank, control: gavel.Client, connect: Any, name: str) -> None:
    bank.close()  # So that only the SDK can commit.
    a, b = connect(bank.a.shard, autocommit=True), connect(bank.b.shard, cursorclass=pymysql.cursors.DictCursor)
    write = writer(name, {bank.a.shard: a, bank.b.shard: b})
    timeouts = []

    with pytest.raises(ZeroDivisionError):
        control.run_transaction(in_turn(write, lambda _: 1 / 0), key=name)
    assert (bank.a.ledger(), lock_timeout(a)) == ([], 50)
    assert control.run_transaction(in_turn(write, lambda _: timeouts.append(lock_timeout(a))), key=name).applied
    assert control.run_transaction(lambda tx: tx.join(bank.b.shard, b)).applied  # It only reads.
    assert (bank.a.ledger(), bank.b.ledger(), lock_timeout(a), timeouts[0] <= 2) == ([name], [name], 50, True)


@pytest.mark.parametrize("across", ["rows", "rows, in a savepoint", "databases"])
def test_a_deadlock_is_broken(across: str, bank: Bank, control: gavel.Client) -> None:
    have_one_lock, calls = threading.Barrier(2), []
    places = [(bank.a, 0), (bank.b, 0) if across == "databases" else (bank.a, 1)]

    def run(order: list[tuple[Books, int]]) -> bool:
        def lock_both(tx: gavel.OpenTransaction) -> None:
            calls.append(order)
            for books, account in order:
                session = tx.join(books.shard, sessions[books])
                with session.begin_nested() if "savepoint" in across else contextlib.nullcontext():
                    session.execute(sqlalchemy.text(ADD.format(account)))
                if (books, account) == order[0] and calls.count(order) == 1:
                    have_one_lock.wait(PATIENCE)

        with orm.Session(engine_for(bank.a)) as a, orm.Session(engine_for(bank.b)) as b:
            sessions = {bank.a: a, bank.b: b}
            return control.run_transaction(lock_both).committed

    with ThreadPoolExecutor() as pool:
        assert list(pool.map(run, [places, places[::-1]])) == [True, True]
    assert len(calls) > 2
    assert [books.sql(f"SELECT balance FROM accounts WHERE id = {it}") for books, it in places] == [[(2,)], [(2,)]]


def test_sqlalchemy_leaves_no_branch_in_its_pool(bank: Bank, control: gavel.Client) -> None:
    bank.close()  # So that only the SDK can commit.
    seen_after_commit = []
    with orm.Session(engine_for(bank.a)) as session, engine_for(bank.b).connect() as core:
        sqlalchemy.event.listen(session, "after_commit", lambda _: seen_after_commit.append(bank.b.ledger()))

        def order(tx: gavel.OpenTransaction) -> None:
            tx.join(bank.a.shard, session).add(Entry(id=1, key="order"))
            tx.join(bank.b.shard, core).execute(sqlalchemy.insert(Entry).values(key="order"))
            session.flush()

        for joined in (session, core):
            with pytest.raises(gavel.Invalid, match="leave the commit to Gavel"):
                control.run_transaction(in_turn(order, lambda _, it=joined: it.commit()))  # type: ignore[misc]
            with pytest.raises(gavel.Invalid, match="ended early"):
                control.run_transaction(in_turn(order, lambda _, it=joined: it.rollback()))  # type: ignore[misc]
        assert control.run_transaction(order).applied
        session.expunge_all()
        with pytest.raises(sqlalchemy.exc.IntegrityError):
            control.run_transaction(order)
        session.add(Entry(key="by itself"))
        session.commit()
    assert (bank.a.ledger(), bank.b.ledger(), seen_after_commit[0]) == (["order", "by itself"], ["order"], ["order"])


def test_django(bank: Bank, cluster: Cluster) -> None:
    bank.close()  # So that only the SDK can commit.
    program = f"""if True:
        import django, gavel, pymysql, pytest
        from django.conf import settings
        from django.db import connection, transaction

        pymysql.install_as_MySQLdb()
        place = dict(NAME={bank.a.shard!r}, USER="root", HOST="127.0.0.1", PORT={bank.a.server.port})
        settings.configure(DATABASES=dict(default=dict(place, ENGINE="django.db.backends.mysql")))
        django.setup()

        def insert(key):
            connection.cursor().execute({INSERT!r}, [key])

        def write(tx):
            tx.join({bank.a.shard!r}, connection)
            insert("kept")
            transaction.on_commit(lambda: insert("from a hook"))
            with pytest.raises(django.db.IntegrityError), transaction.atomic():
                insert("undone")
                insert(None)

        client = gavel.Client({cluster.endpoints!r})
        with pytest.raises(ZeroDivisionError):
            client.run_transaction(lambda tx: [write(tx), 1 / 0])
        assert client.run_transaction(write).applied
        insert("in autocommit again")
    """
    subprocess.run([sys.executable, "-c", program], check=True)
    assert bank.a.ledger() == ["kept", "from a hook", "in autocommit again"]


@pytest.mark.parametrize(
    ("mistake", "cure"),
    [
        ("COMMIT", "XAER_RMFAIL"),
        ("TRUNCATE ledger", "XAER_RMFAIL"),
        ("INSERT INTO legacy VALUES (1)", "use ENGINE = InnoDB"),
        ("SET @gavel_lock_wait = NULL", "ended early"),
        ("commit()", "leave the commit to Gavel"),
        ("rollback()", "ended early"),
        ("a reconnection", "ended early"),
        ("an earlier read", "roll back before the join"),
        ("an attached prepare", "xa_detach_on_prepare = ON"),
        ("no binary log", "sql_log_bin = ON"),
        ("the wrong database", "a connection to its own"),
        ("a database with no adapter", "gavel shard mysql"),
        ("a long name", "at most 64 bytes"),
    ],
)
def test_a_mistake_names_its_cure_and_leaves_nothing(
    mistake: str, cure: str, bank: Bank, control: gavel.Client, connect: Any, name: str
) -> None:
    bank.b.sql("CREATE TABLE legacy (id int) ENGINE = MyISAM")
    databases = {"the wrong database": bank.a.shard, "a database with no adapter": "mysql"}
    a, b = connect(bank.a.shard), connect(databases.get(mistake, bank.b.shard))
    earlier = {"an earlier read": "TABLE accounts", "an attached prepare": "SET xa_detach_on_prepare = OFF"}
    b.cursor().execute((earlier | {"no binary log": "SET sql_log_bin = OFF"}).get(mistake, "DO 0"))
    first = "x" * 65 if mistake == "a long name" else bank.a.shard

    def order(tx: gavel.OpenTransaction) -> None:
        writer(name, {first: a, bank.b.shard: b})(tx)
        if mistake[0].isupper():
            b.cursor().execute(mistake)
        elif mistake.endswith("()"):
            getattr(b, mistake.removesuffix("()"))()
        elif mistake == "a reconnection":
            b.close()
            b.connect()

    with pytest.raises(pymysql.Error if cure == "XAER_RMFAIL" else gavel.Invalid, match=cure):
        control.run_transaction(order, key=name)
    assert bank.a.ledger() == bank.b.ledger() == bank.a.prepared() == bank.b.marked() == []
    assert control.run_transaction(writer(name, {bank.a.shard: a}), key=name).committed


def refusal_of(books: Books, user: str = "") -> str:
    adapter = subprocess.run(books.adapter_argv(user=user), capture_output=True, text=True, timeout=PATIENCE)
    assert adapter.returncode == 1
    return adapter.stderr


def test_a_server_whose_commits_are_not_durable_is_refused(bank: Bank, control: gavel.Client, connect: Any) -> None:
    bank.a.sql("SET GLOBAL sync_binlog = 0")
    try:
        assert "sync_binlog = 1" in refusal_of(bank.a)
        with pytest.raises(gavel.Invalid, match="sync_binlog = 1"):
            control.run_transaction(writer("key", {bank.a.shard: connect(bank.a.shard)}))
    finally:
        bank.a.sql("SET GLOBAL sync_binlog = 1")


def test_a_server_that_can_lose_a_prepared_branch_is_refused(
    cluster: Cluster, control: gavel.Client, name: str
) -> None:
    """With the plugin, this release rolls back an XA COMMIT that a KILL interrupts, as the adapter's own fence may."""
    with (
        contextlib.closing(Mysql(version="8.0.33")) as old,
        contextlib.closing(Bank(cluster, (old, old), name)) as bank,
    ):
        bank.open()
        with bank.a.connect() as connection:
            write = writer(name, {bank.a.shard: connection})
            assert control.run_transaction(write).committed
            old.sql("INSTALL PLUGIN rpl_semi_sync_source SONAME 'semisync_source.so'")
            with pytest.raises(gavel.Invalid, match=r"upgrade it to 8\.4"):
                control.run_transaction(write)
        assert "upgrade it to 8.4" in refusal_of(bank.a)
        assert bank.a.ledger() == [name]


def test_the_adapter_ends_another_users_branches_with_the_grants_that_are_named(
    closed_bank: Bank, control: gavel.Client, connect: Any, name: str
) -> None:
    bank, app, adapter = closed_bank, f"{name}_app", f"{name}_adapter"
    bank.a.sql(f"CREATE USER {app}, {adapter} IDENTIFIED BY 'secret'")
    for books in bank.both:
        books.sql(f"GRANT CREATE, SELECT, INSERT, UPDATE, DELETE, CREATE ROUTINE ON {books.shard}.* TO {adapter}")
        books.sql(f"GRANT SELECT ON {books.shard}.* TO {app}")
    assert "wrong" not in refusal_of(bank.a, f"{adapter}:wrong")
    bank.a.sql(re.findall("`(GRANT .*?)`", refusal_of(bank.a, f"{adapter}:secret"))[0].replace("USER", adapter))
    for books in bank.both:
        books.start_adapter(user=f"{adapter}:secret")
        books.until_open()

    joined = {it.shard: connect(it.shard, user=app, cursorclass=DiesBeforeCommitting) for it in bank.both}
    for books in bank.both:
        with pytest.raises(gavel.Invalid) as refusal:
            control.run_transaction(writer(name, joined), key=name)
        grant = re.findall("`(GRANT .*?)`", refusal.value.detail)[0]
        books.sql(grant.replace("DATABASE", books.shard).replace("USER", app))
        joined[books.shard].select_db(books.shard)  # A session reads its database's grants only then.
    assert control.run_transaction(writer(name, joined), key=name).applied
    assert bank.a.ledger() == bank.b.ledger() == [name]


def test_a_later_adapter_replaces_an_earlier_one_but_not_another_shards(bank: Bank) -> None:
    earlier = bank.a.adapter
    bank.b.url = bank.a.url
    assert "belongs to shard" in refusal_of(bank.b)
    assert earlier and earlier.poll() is None
    bank.a.start_adapter()
    assert earlier.wait(PATIENCE) == 1


def test_an_orphan_is_ended_while_the_markers_are_locked_and_others_are_left(bank: Bank, connect: Any) -> None:
    """OPTIMIZE TABLE waits for the orphan, and every later use of the table waits for that."""
    books = bank.a
    books.kill_adapter()
    ((tag,),) = books.sql("SELECT LEFT(SHA2(DATABASE(), 256), 10)")
    name = f"{gavel.new_key()}.{1:016x}"
    others = [f"'{name}.0000000000', '{books.shard}', 1734440549", f"'{name}.{tag}', 'not of Gavel', 1"]
    for xid, table in [(f"'{name}.{tag}', '{books.shard}', 1734440549", "gavel_branches (name)")] + [
        (other, "ledger (`key`)") for other in others
    ]:
        books.sql(f"XA START {xid}; INSERT INTO {table} VALUES ('row'); XA END {xid}; XA PREPARE {xid}")

    with ThreadPoolExecutor() as pool:
        optimize = pool.submit(books.sql, "SET lock_wait_timeout = 120; OPTIMIZE TABLE gavel_branches")
        until("it waits", lambda: "metadata lock" in str(books.sql("SHOW PROCESSLIST")))
        books.start_adapter("--orphan-timeout", "10ms")
        optimize.result(PATIENCE)
    until("it is no longer listed", lambda: f"{name}.{tag}{books.shard}" not in books.prepared())
    assert len(books.prepared()) == len(others)
    books.sql("; ".join(f"XA ROLLBACK {other}" for other in others))


def test_markers_are_pruned_once_nothing_can_need_them(bank: Bank, control: gavel.Client, connect: Any) -> None:
    books = bank.a
    done = control.run_transaction(writer("key", {books.shard: connect(books.shard)}))
    assert control.get_transaction(done.key, wait="applied").applied
    (real,), ((part,),) = books.marked(), books.sql("SELECT part FROM gavel_branches")
    hour, day, lineage, old_lineage = 3600, 86_400, real.split(".")[1], "0" * 16

    lost = books.name_from(day, old_lineage)
    kept = {books.name_from(age, lineage): it for age, it in [(60, part), (2 * hour, "NULL"), (3 * hour, 999)]}
    kept[lost] = part
    pruned = {books.name_from(hour, lineage): part, books.name_from(8 * day, old_lineage): "NULL"}
    rows = ", ".join(f"('{name}', true, {number})" for name, number in (kept | pruned).items())
    books.sql(f"INSERT INTO gavel_branches VALUES {rows}")
    until("they are pruned", lambda: len(books.marked()) <= len(kept) + 1)
    assert set(books.marked()) == {*kept, real}

    def answer_about(name: str) -> bytes:
        return control.transact(gavel.Part(books.shard, {"gavel_branch": name})).votes[0].detail

    names = [real, lost, books.name_from(2 * day, old_lineage), *pruned]
    assert list(map(answer_about, names)) == [b"committed", b"committed", b"rolled back", b"unknown", b"unknown"]
    assert "only branches" in str(control.transact(gavel.Part(books.shard, {"function": "f"})).reason)


def test_the_servers_certificate_is_checked(cluster: Cluster, name: str, tmp_path: Path) -> None:
    def openssl(file: str, *flags: str) -> None:
        key = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-keyout", f"{file}.key"]
        argv = ["openssl", "req", "-x509", *key, "-out", f"{file}.pem", "-subj", f"/CN={file}", *flags]
        subprocess.run(argv, cwd=tmp_path, check=True, capture_output=True)

    openssl("ca")
    openssl("stranger")
    leaf = ["-addext", "subjectAltName=IP:127.0.0.1", "-addext", "basicConstraints=CA:FALSE"]
    openssl("server", "-CA", "ca.pem", "-CAkey", "ca.key", *leaf)
    with contextlib.closing(Mysql(f"--ssl-cert={tmp_path}/server.pem", f"--ssl-key={tmp_path}/server.key")) as server:
        books = Bank(cluster, (server, server), name).a
        url = books.url
        for books.url in (
            f"{url}?ssl-ca={tmp_path}/stranger.pem",
            f"{url.replace('127.0.0.1', 'localhost')}?ssl-ca={tmp_path}/ca.pem",
        ):
            with subprocess.Popen(books.adapter_argv(), stderr=subprocess.PIPE, text=True) as adapter:
                assert adapter.stderr
                complaint = next(line for line in adapter.stderr if "MySQL" in line or "serving from" in line)
                adapter.kill()
            assert "invalid peer certificate" in complaint
        books.url = f"{url}?ssl-ca={tmp_path}/ca.pem"
        books.start_adapter()
        books.until_open()
        books.kill_adapter()


def test_the_guide_is_true(tmp_path: Path) -> None:
    """It has a cluster of its own, since the other guide's shards have the same names."""
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(contextlib.closing(Cluster(BUILT / "gavel", tmp_path, server_flags=STEADY)))
        mysql, postgres = (
            stack.enter_context(contextlib.closing(Mysql())),
            stack.enter_context(contextlib.closing(Postgres())),
        )
        variables = {"ORDERS_DB": postgres.url().replace("postgres:", "postgresql:"), "HOST": f"127.0.0.1:{mysql.port}"}
        variables["MYSQL"] = f"{installation()}/bin/mysql --no-defaults -h 127.0.0.1 -P {mysql.port} -u root"
        follow_guide("mysql.md", cluster, variables, tmp_path)
