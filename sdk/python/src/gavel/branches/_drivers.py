"""One way to use each kind of connection that can be joined. The SDK depends on none of their libraries."""

import contextlib
import importlib
import sys
from collections.abc import Awaitable, Callable, Coroutine, Iterator
from typing import Any, Literal, NoReturn, Protocol

from .. import _thread
from ..errors import Invalid
from ._ownership import Fence, follow_entities
from ._statements import has_rollback, locks_first

MYSQL_PACKAGES = ("pymysql", "MySQLdb", "aiomysql")
_CONNECTIONS_METHODS = ("_execute_context", "begin", "begin_nested", "commit", "rollback", "close")
_SESSIONS_METHODS = (
    *("connection", "flush", "begin", "commit", "rollback", "close", "reset"),
    # A subclass's own methods, such as SQLModel's `exec`, reach these even through `super()`.
    *("_execute_internal", "_connection_for_bind", "_save_or_update_state", "_delete_impl", "_flush"),
    *("add", "add_all", "delete", "delete_all", "merge", "merge_all", "expunge", "expunge_all", "expire", "expire_all"),
    *("refresh", "bulk_save_objects", "bulk_insert_mappings", "bulk_update_mappings"),
)
"""Those of SQLAlchemy's through which a task can write, or disturb a transaction. The rest call these."""

Database = Literal["postgresql", "mysql"]
Execute = Callable[[str], Awaitable[object]]
Undo = Callable[[Execute], Coroutine[Any, Any, None]]


class Driver(Protocol):
    """For a connection that blocks, these coroutines never yield."""

    fence: Fence

    async def begin(self) -> Database:
        """Refuses a connection that cannot be a branch, and leaves that as it was.

        Until `release`, the library must commit nothing there. The database's own guard is lost in a rollback.
        """

    async def execute(self, sql: str) -> object:
        """Runs SQL within the branch, in one round trip. It returns the first value of any result."""

    def guard(self, undo: Undo) -> None:
        """Until `release`, refuses each statement that would end the transaction or begin another.

        If the library rolls back by itself, it runs `undo` first.
        """

    async def run_directly(self, undo: Undo) -> None:
        """Runs it beneath the library, which may refuse statements by now. If it fails, the connection is closed."""

    async def flush(self) -> bool:
        """Runs all that the library would run before a commit. Returns whether a hook may have run."""

    def has_locked_first(self) -> bool:
        """Whether the function began with PostgreSQL's LOCK, and so expects a snapshot from after that."""

    async def execute_alone(self, sql: str) -> None:
        """Runs one statement outside any transaction."""

    async def release(self, *, is_committed: bool) -> None:
        """Tells the library that its transaction is over."""

    async def run_hooks(self) -> None:
        """Runs the library's hooks for a commit. Every connection has been released, so that they may use any."""


def driver_for(connection: object, *, is_async: bool) -> Driver:
    def is_a(module: str, *classes: str) -> bool:
        # Another thread may still be importing the module.
        return any(isinstance(connection, getattr(sys.modules.get(module), it, ())) for it in classes)

    joined: Any = connection
    if is_async:
        if is_a("psycopg", "AsyncConnection"):
            return _AsyncPsycopg(joined)
        if is_a("sqlalchemy.ext.asyncio", "AsyncSession"):
            _check_commit_method(joined, sys.modules["sqlalchemy.ext.asyncio"].AsyncSession)
            return _Session(joined.sync_session, joined.run_sync)
        if is_a("sqlalchemy.ext.asyncio", "AsyncConnection"):
            return _Connection(joined.sync_connection, joined.run_sync)
        kinds = "psycopg's AsyncConnection, or SQLAlchemy's AsyncSession or AsyncConnection"
    else:
        if is_a("psycopg", "Connection"):
            return _Psycopg(joined)
        if is_a("pymysql.connections", "Connection") or is_a("MySQLdb.connections", "Connection"):
            return _Mysql(joined)
        if is_a("sqlalchemy.orm", "Session"):
            return _Session(joined)
        if is_a("sqlalchemy.orm", "scoped_session"):
            return _Session(joined())
        if is_a("sqlalchemy.engine", "Connection"):
            return _Connection(joined)
        if is_a("django.db", "ConnectionProxy"):
            return _Django(sys.modules["django.db"].connections[joined.alias])
        if is_a("django.db.backends.base.base", "BaseDatabaseWrapper"):
            return _Django(joined)
        kinds = (
            "a Connection of psycopg, PyMySQL, mysqlclient or SQLAlchemy, a Session, or one of django.db.connections"
        )
    raise TypeError(f"this client can join {kinds}, and not {type(connection).__name__}")


def _refuse(why: str) -> Invalid:
    return Invalid("invalid", why)


def _refuse_commit() -> NoReturn:
    raise _refuse("a branch cannot commit by itself; leave the commit to Gavel")


def _check_commit_method(session: Any, base: Any) -> None:
    if type(session).commit is not base.commit:
        raise _refuse(f"{type(session).__name__}.commit would come too late for the branch; use a before_commit hook")


class _Guard:
    """Refuses what would end a branch, or follow its end. A function that swallows the refusal still fails."""

    def __init__(self) -> None:
        self._is_ended = False
        self.locks_first: bool | None = None

    def note_ending(self) -> None:
        self._is_ended = True

    def check(self) -> None:
        if self._is_ended:
            raise _refuse(ENDED_EARLY)

    def check_statement(self, raw: Any, sql: object = "") -> None:
        is_postgres = hasattr(raw, "pgconn")  # MySQL refuses all this by itself.
        if is_postgres and (not raw.pgconn.transaction_status or (isinstance(sql, str) and has_rollback(sql))):
            self.note_ending()
        if is_postgres and self.locks_first is None and isinstance(sql, str):
            self.locks_first = locks_first(sql)
        self.check()


class _Guarded:
    _guard: _Guard

    def has_locked_first(self) -> bool:
        return bool(self._guard.locks_first)


def _run_directly(raw: Any, undo: Undo) -> None:
    async def execute(sql: str) -> None:
        raw.cursor().execute(sql)

    try:
        _thread.run_blocking(undo(execute))
    except BaseException:
        with contextlib.suppress(Exception):
            raw.close()
        raise


def _database_of(raw: Any) -> Database:
    if _is_mysql(raw):
        return "mysql"
    psycopg = sys.modules.get("psycopg")
    if not psycopg or not isinstance(raw, psycopg.BaseConnection):
        drivers = "psycopg 3, PyMySQL, mysqlclient or aiomysql"
        raise _refuse(f"a branch needs {drivers}, and this connection uses {type(raw).__module__}")
    return "postgresql"


def _is_mysql(raw: object) -> bool:
    # A tracing library's proxy has a type of its own, and the connection's class.
    return any(kind.__module__.partition(".")[0] in MYSQL_PACKAGES for kind in raw.__class__.__mro__)


def _check_autocommit(raw: Any) -> None:
    """`XA START` begins a transaction in either mode, so this is only for PostgreSQL."""
    if raw.autocommit and not raw.closed:  # One that was lost at its commit is left to raise its driver's error.
        raise _refuse("this connection is in autocommit, so each statement would commit alone; turn autocommit off")


@contextlib.contextmanager
def _unprepared(raw: Any) -> Iterator[None]:
    if (threshold := getattr(raw, "prepare_threshold", None)) is None:
        yield
        return
    raw.prepare_threshold = None
    try:
        yield
    finally:
        raw.prepare_threshold = threshold


def _first_value(cursor: Any) -> object:
    row = cursor.fetchone() if cursor.description else (None,)
    return next(iter(row.values() if isinstance(row, dict) else row))


def _first_text(result: Any) -> object:
    """From psycopg's result itself, whatever the connection's row factory."""
    return result.get_value(0, 0) if result and result.ntuples else None


def _execute_alone(raw: Any, sql: str, database: Database) -> None:
    if database == "mysql":
        raw.cursor().execute(sql)
        return
    raw.rollback()
    try:
        raw.autocommit = True
        raw.cursor().execute(sql)
    finally:
        try:
            raw.autocommit = False
        except Exception:  # It is broken, or was interrupted. This must not hide a KeyboardInterrupt.
            raw.close()


class _Psycopg(_Guarded):
    def __init__(self, connection: Any) -> None:
        self._connection = connection
        self._guard = _Guard()
        # All that it sends goes through this, within its lock.
        self.fence = Fence.around(connection, ("wait",), are_inner=True)

    async def begin(self) -> Database:
        _check_autocommit(self._connection)
        if self._connection._num_transactions:
            raise _refuse(_WITHIN_A_BLOCK)
        vars(self._connection).update(commit=_refuse_commit, transaction=self._savepoint)
        return "postgresql"

    def _savepoint(self, *arguments: Any, **options: Any) -> Any:
        self._guard.check_statement(self._connection)
        return type(self._connection).transaction(self._connection, *arguments, **options)

    def guard(self, undo: Undo) -> None:
        # psycopg has no hook for statements. Every kind of cursor calls the first, and the usual kind the second.
        vars(self._connection).update(_start_query=self._start_query)
        vars(self._connection._prepared).update(get=self._look_up)

    def _look_up(self, query: Any, *arguments: Any) -> Any:
        self._guard.check_statement(self._connection, bytes(query.query).decode(errors="replace"))
        return type(self._connection._prepared).get(self._connection._prepared, query, *arguments)

    async def run_directly(self, undo: Undo) -> None:
        self._allow_commits()
        _run_directly(self._connection, undo)

    def _start_query(self) -> Any:
        self._guard.check_statement(self._connection)
        return type(self._connection)._start_query(self._connection)

    def _allow_commits(self) -> None:
        for method in ("commit", "transaction", "_start_query"):
            vars(self._connection).pop(method, None)
        vars(self._connection._prepared).pop("get", None)

    async def execute(self, sql: str) -> object:
        return _first_text(self._connection.execute(sql, prepare=False).pgresult)

    async def flush(self) -> bool:
        self._guard.check()
        return False

    async def execute_alone(self, sql: str) -> None:
        self._allow_commits()
        _execute_alone(self._connection, sql, "postgresql")

    async def release(self, *, is_committed: bool) -> None:
        self._allow_commits()
        if not self._connection.closed:
            self._connection.rollback()

    async def run_hooks(self) -> None:
        pass


class _AsyncPsycopg(_Psycopg):
    async def execute(self, sql: str) -> object:
        return _first_text((await self._connection.execute(sql, prepare=False)).pgresult)

    async def run_directly(self, undo: Undo) -> None:
        self._allow_commits()
        try:
            await undo(self.execute)
        except BaseException:
            await self._connection.close()
            raise

    async def execute_alone(self, sql: str) -> None:
        self._allow_commits()
        await self._connection.rollback()
        try:
            await self._connection.set_autocommit(True)
            await self.execute(sql)
        finally:
            try:
                await self._connection.set_autocommit(False)
            except Exception:
                await self._connection.close()

    async def release(self, *, is_committed: bool) -> None:
        self._allow_commits()
        if not self._connection.closed:
            await self._connection.rollback()


class _Mysql(_Guarded):
    """PyMySQL's connection, or mysqlclient's."""

    def __init__(self, connection: Any) -> None:
        self._connection = connection
        self._guard = _Guard()
        self.fence = Fence.around(connection, ("query",), are_inner=True)

    async def begin(self) -> Database:
        return "mysql"

    def guard(self, undo: Undo) -> None:
        # The rollback is put off, so that what follows it is still within the branch.
        vars(self._connection).update(commit=_refuse_commit, rollback=self._guard.note_ending)

    async def execute(self, sql: str) -> object:
        with self._connection.cursor() as cursor:
            cursor.execute(sql)
            return _first_value(cursor)

    async def run_directly(self, undo: Undo) -> None:
        _run_directly(self._connection, undo)

    async def flush(self) -> bool:
        self._guard.check()
        return False

    async def execute_alone(self, sql: str) -> None:
        await self.execute(sql)

    async def release(self, *, is_committed: bool) -> None:
        for method in ("commit", "rollback"):
            vars(self._connection).pop(method, None)
        if not is_committed:
            self._connection.rollback()

    async def run_hooks(self) -> None:
        pass


class _Connection(_Guarded):
    """SQLAlchemy's. `run_sync` is that of its asyncio wrapper, if it has one."""

    _fenced: tuple[str, ...] = _CONNECTIONS_METHODS

    def __init__(self, owner: Any, run_sync: Any = None) -> None:
        self._owner = owner
        self._run_sync = run_sync
        self._connection = owner
        self._guard = _Guard()
        self._listeners: list[tuple[object, str, object]] = []
        self.fence = Fence.around(owner, self._fenced)

    async def _run(self, step: Callable[[], object]) -> object:
        return await self._run_sync(lambda _: step()) if self._run_sync else step()

    def _begin(self) -> None:
        if self._owner._trans_context_manager or self._owner.in_nested_transaction():
            raise _refuse(_WITHIN_A_BLOCK)
        # After a loss, the library would take another from its pool, which has no branch.
        self._raw = self._connection.connection.dbapi_connection
        self._database = _database_of(self._connection.connection.driver_connection)
        if self._database == "postgresql":
            _check_autocommit(self._connection.connection.driver_connection)

    async def begin(self) -> Database:
        await self._run(self._begin)
        return self._database

    def _listen(self, target: object, event: str, listener: Callable[..., None]) -> None:
        sys.modules["sqlalchemy.event"].listen(target, event, listener)
        self._listeners.append((target, event, listener))

    def guard(self, undo: Undo) -> None:
        self._undo = undo
        self._listen(self._connection, "before_cursor_execute", self._check_statement)
        self._listen(self._connection, "commit", self._check_commit)
        self._listen(self._connection, "rollback", self._before_rollback)

    def _check_statement(self, connection: Any, cursor: object, sql: str, *_: object) -> None:
        self._guard.check_statement(connection.connection.driver_connection, sql)

    def _check_commit(self, connection: Any) -> None:
        self._before_rollback(connection)
        connection.connection.rollback()  # SQLAlchemy takes it that a failed commit has ended the transaction.
        _refuse_commit()

    def _before_rollback(self, connection: Any) -> None:
        """A session rolls back by itself when a flush fails."""
        self._guard.note_ending()
        with contextlib.suppress(Exception):
            _run_directly(self._raw, self._undo)

    async def run_directly(self, undo: Undo) -> None:
        await self._run(lambda: _run_directly(self._raw, undo))

    async def execute(self, sql: str) -> object:
        def run() -> object:
            # Several statements in one can be neither prepared nor streamed.
            options = {"no_parameters": True, "stream_results": False, "yield_per": None}
            with _unprepared(self._connection.connection.driver_connection):
                result = self._connection.exec_driver_sql(sql, execution_options=options)
            return result.scalar() if result.returns_rows else None

        return await self._run(run)

    async def flush(self) -> bool:
        self._guard.check()
        return False

    async def execute_alone(self, sql: str) -> None:
        await self._run(lambda: _execute_alone(self._raw, sql, self._database))

    async def release(self, *, is_committed: bool) -> None:
        self._stop_listening()
        await self._end(is_committed=is_committed)

    async def run_hooks(self) -> None:
        pass

    def _stop_listening(self) -> None:
        while self._listeners:
            sys.modules["sqlalchemy.event"].remove(*self._listeners.pop())

    async def _end(self, *, is_committed: bool) -> None:
        try:
            if is_committed:
                await self._run(self._finish_commit)
        finally:
            await self._run(self._owner.rollback)

    def _finish_commit(self) -> None:
        self._owner.commit()


class _Session(_Connection):
    _fenced = _SESSIONS_METHODS
    _prepared_state: object = None

    def _begin(self) -> None:
        follow_entities(sys.modules["sqlalchemy.orm"].InstanceState)
        session = self._owner
        _check_commit_method(session, sys.modules["sqlalchemy.orm"].Session)
        if session.new or session.deleted or any(map(session.is_modified, session.dirty)):
            raise _refuse("this session was changed before it was joined, which a fresh attempt would not repeat")
        self._connection = self._connect_as_before()
        self._transaction = session.get_transaction()
        super()._begin()

    def _connect_as_before(self) -> Any:
        """Options that were given for one transaction, such as its isolation level, hold for every try."""
        session, setup = self._owner, self.fence.setup
        is_fresh = not (session.in_transaction() and session.get_transaction()._connections)
        connection = session.connection(execution_options=setup.options if is_fresh else None)
        usual, options = session.get_bind().get_execution_options(), connection.get_execution_options()
        if setup.options is None:
            setup.options = {name: value for name, value in options.items() if usual.get(name) != value}
        if lost := setup.options.keys() - options.keys():
            raise _refuse(
                f"this session's {min(lost)} went with the first try's rollback; join it before any other use"
            )
        return connection

    def guard(self, undo: Undo) -> None:
        super().guard(undo)
        self._listen(self._owner, "before_commit", lambda _: self._guard.check())
        self._listen(self._owner, "after_begin", self._guard_successor)
        self._connect = self._owner.connection
        vars(self._owner)["connection"] = self._connect_as_joined

    def _connect_as_joined(self, bind_arguments: object = None, execution_options: Any = None) -> object:
        """SQLAlchemy would only warn, and go on at the weaker level."""
        if (level := (execution_options or {}).get("isolation_level")) is not None:
            raise _refuse(f"this session has been joined, so it is too late for {level}; ask for that before the join")
        return self._connect(bind_arguments, execution_options)

    def _stop_listening(self) -> None:
        if self._listeners:
            vars(self._owner)["connection"] = self._connect
        super()._stop_listening()

    def _guard_successor(self, session: Any, transaction: object, connection: Any) -> None:
        """After a rollback, a session takes a new connection."""
        if session.get_transaction() is not self._transaction:
            self._guard.note_ending()
            self._listen(connection, "before_cursor_execute", lambda *_: self._guard.check())

    def _flush(self) -> None:
        if self._owner.get_transaction() is not self._transaction:
            self._guard.note_ending()
        self._guard.check()
        if self._prepared_state:
            self._owner.flush()
        else:
            # The first half of `commit`: its hooks, its flush and its savepoints. The public `prepare` needs
            # `twophase`, under which closing the session would roll back a branch whose outcome is unknown.
            active = self._transaction._state
            self._transaction._prepare_impl()
            # Another session's hooks may still write here.
            self._prepared_state, self._transaction._state = self._transaction._state, active
        self._check_binds()

    def _check_binds(self) -> None:
        if any(used[0] is not self._connection for used in self._transaction._connections.values()):
            raise _refuse("this session has used several databases; join a session of its own for each")

    async def flush(self) -> bool:
        session = self._owner
        if self._prepared_state and not (session.new or session.deleted or session.dirty):
            self._check_binds()  # Another session's hook may have run a statement here.
            return False
        await self._run(self._flush)
        return True

    async def release(self, *, is_committed: bool) -> None:
        self._stop_listening()
        if not is_committed:
            await self._end(is_committed=False)

    async def run_hooks(self) -> None:
        """A session runs them in the midst of its commit, so that has waited until now."""
        await self._end(is_committed=True)

    def _finish_commit(self) -> None:
        # The branch has committed even if its connection has since been lost, so that must not look like a rollback.
        used = self._transaction._connections
        connection, transaction, is_sessions, closes = used[self._connection]
        if is_sessions:
            try:
                transaction.commit()
            except Exception:
                connection.invalidate()
                connection.rollback()
            used.update(dict.fromkeys(used, (connection, transaction, False, closes)))
        self._transaction._state = self._prepared_state
        super()._finish_commit()


class _Django(_Guarded):
    def __init__(self, connection: Any) -> None:
        self._connection = connection
        self._atomic = importlib.import_module("django.db.transaction").atomic(using=connection.alias)
        self._guard = _Guard()
        self._hooks: list[object] = []
        self.fence = Fence.around(connection)  # Django itself keeps each to its thread.

    async def begin(self) -> Database:
        connections, alias = sys.modules["django.db"].connections, self._connection.alias
        if alias not in connections or connections[alias] is not self._connection:
            raise _refuse(
                f"Django's transactions cannot use this connection; join this thread's connections[{alias!r}]"
            )
        self._connection.ensure_connection()
        self._database = _database_of(self._connection.connection)
        if not self._connection.get_autocommit():
            raise _refuse("this connection is already in a transaction; join it outside atomic() and ATOMIC_REQUESTS")
        self._atomic.__enter__()
        return self._database

    async def execute(self, sql: str) -> object:
        with self._connection.cursor() as cursor:
            cursor.execute(sql)
            return _first_value(cursor)

    async def run_directly(self, undo: Undo) -> None:
        _run_directly(self._connection.connection, undo)

    def guard(self, undo: Undo) -> None:
        self._connection.execute_wrappers.insert(0, self._check_statement)  # Others are pushed and popped at the end.

    def _check_statement(self, execute: Callable[..., object], sql: object, *arguments: object) -> object:
        self._guard.check_statement(self._connection.connection, sql)
        return execute(sql, *arguments)

    async def flush(self) -> bool:
        self._guard.check()
        self._connection.validate_no_broken_transaction()
        return False

    async def execute_alone(self, sql: str) -> None:
        _execute_alone(self._connection.connection, sql, self._database)

    async def release(self, *, is_committed: bool) -> None:
        with contextlib.suppress(ValueError):
            self._connection.execute_wrappers.remove(self._check_statement)
        self._hooks, self._connection.run_on_commit = self._connection.run_on_commit, []
        self._connection.set_rollback(not is_committed)
        try:
            self._atomic.__exit__(None, None, None)
        except Exception:  # It has been lost, and would stay out of autocommit. Django connects again at its next use.
            with contextlib.suppress(Exception):
                self._connection.close()

    async def run_hooks(self) -> None:
        self._connection.run_on_commit = self._hooks
        self._connection.run_and_clear_commit_hooks()


_WITHIN_A_BLOCK = "a `with` block or a savepoint owns this connection's transaction; join it outside that"
ENDED_EARLY = "a joined connection's transaction was ended early; raise an exception to roll back, and never commit"
