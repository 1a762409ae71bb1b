"""A branch on PostgreSQL. Its SQL is that of the adapter's postgres/branches/joins.sql."""

from typing import Any

from ..errors import Invalid
from ._branch import Branch, Continuity
from ._drivers import ENDED_EARLY, Execute

_GUARD = "gavel_branch"
"""A cursor that makes a COMMIT fail, and a savepoint. The loss of either shows that the transaction has been replaced,
but only the savepoint can be looked for once a statement has failed."""
_PROMISE_PROOF = "SET LOCAL gavel.awaits_standbys = on"
_PROOF = (
    "SELECT gavel.check_branch(NULL, NULL, NULL, NULL) "
    "WHERE pg_catalog.current_setting('synchronous_standby_names') <> ''"
)
"""A prepare succeeds even if its wait for the synchronous standbys is cancelled."""
_LEVELS = {"repeatable read": 1, "serializable": 2}
_NO_CURSOR, _NO_SAVEPOINT, _NO_TRANSACTION, _FAILED_TRANSACTION = "34000", "3B001", "25P01", "25P02"
_NO_ADAPTER = "this database takes no branches; check the connection, and start shard {shard!r} there with --branches"
_CURES_AT_JOIN = {
    "3F000": _NO_ADAPTER,
    "42883": _NO_ADAPTER,
    "42501": "this role may not join a branch; run `GRANT USAGE ON SCHEMA gavel TO ROLE` "
    "and `GRANT EXECUTE ON FUNCTION gavel.mark_branch TO ROLE`",
    "42P03": "this connection has been joined already; give each shard its own",
}


def _server_error(error: BaseException) -> Any:
    """psycopg's own error, which SQLAlchemy and Django wrap."""
    cause = error.__cause__
    return next((it for it in (error, cause, cause and cause.__cause__) if getattr(it, "sqlstate", None)), None)


def _state(error: BaseException) -> str | None:
    return getattr(_server_error(error), "sqlstate", None)


def _literal(text: str) -> str:
    return "E'" + text.replace("\\", "\\\\").replace("'", "''") + "'"


class PostgresBranch(Branch):
    def _arguments(self) -> str:
        return f"{_literal(self.shard)}, {_literal(self._owner.cluster)}, {self._owner.identity}"

    async def _begin(self) -> None:
        guard = f"DECLARE {_GUARD} NO SCROLL CURSOR WITH HOLD FOR SELECT gavel.forbid_commit(); SAVEPOINT {_GUARD}"
        join = f"SELECT pg_catalog.current_setting('transaction_isolation'), gavel.begin_branch({self._arguments()})"
        level = await self._execute(f"{join}; {guard}", _CURES_AT_JOIN)
        self.isolation = _LEVELS.get(level.decode() if isinstance(level, bytes) else str(level), 0)
        self._needs_undo = True

    async def prepare(self, name: str, place: int) -> None:
        if self.isolation and self._driver.has_locked_first():
            detail = "the join took the snapshot before LOCK TABLE was granted; lock tables at READ COMMITTED"
            raise Invalid("invalid", detail)
        gid = _literal(f"gavel-branch:{place}:{name}")
        mark = f"{_PROMISE_PROOF}; SELECT gavel.mark_branch({self._arguments()}, {_literal(name)})"
        # A library may roll back as soon as this fails, when the savepoint may rightly be gone.
        self._prepared_as, self._needs_undo = gid, False
        try:
            await self._execute(
                f"CLOSE {_GUARD}; {mark}; PREPARE TRANSACTION {gid}; {_PROOF}", {_NO_CURSOR: ENDED_EARLY}
            )
        except Exception as error:
            state = _state(error)
            if state in (_FAILED_TRANSACTION, _NO_CURSOR):
                self._prepared_as, self._needs_undo = None, True
            elif state:
                self.continuity = Continuity.INTACT
            raise
        self.continuity = Continuity.INTACT

    async def _undo(self, execute: Execute) -> None:
        try:
            await execute(f"ROLLBACK TO SAVEPOINT {_GUARD}")
            self.continuity = Continuity.INTACT
        except Exception as error:
            if _state(error) not in (_NO_SAVEPOINT, _NO_TRANSACTION):
                raise
            self.continuity = Continuity.ENDED_EARLY

    def _ending(self, verb: str) -> str:
        return f"{verb} PREPARED {self._prepared_as}"

    def _is_taken(self, error: BaseException) -> bool:
        return _state(error) in ("42704", "55000")

    def explains_as_conflict(self, failure: BaseException) -> bool:
        if _state(failure) == "55P03":  # A NOWAIT has a lock timeout's code too.
            return bool(_server_error(failure).diag.source_function == "ProcessInterrupts")
        return _state(failure) in ("40001", "40P01")

    async def _execute(self, sql: str, cures: dict[str, str]) -> object:
        try:
            return await self._driver.execute(sql)
        except Exception as error:
            found = _server_error(error)
            if found and found.sqlstate == "GV100":
                raise Invalid("invalid", found.diag.message_primary) from error
            if found and found.sqlstate in cures:
                raise Invalid("invalid", cures[found.sqlstate].format(shard=self.shard)) from error
            raise
