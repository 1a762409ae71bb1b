"""A branch on MySQL, as an XA transaction. It calls the procedures of the adapter's mysql/procedures.rs.

Within one, the server itself refuses a COMMIT, a ROLLBACK and DDL, and every statement once a deadlock has undone it.
"""

from ..errors import Invalid
from ._branch import Branch, Continuity, Owner
from ._drivers import MYSQL_PACKAGES, Driver, Execute

_FORMAT_ID = 1_734_440_549
_QUALIFIER_BYTES = 64
_RESTORE = (
    "SET innodb_lock_wait_timeout = CAST(COALESCE(@gavel_lock_wait, @@innodb_lock_wait_timeout) AS UNSIGNED), "
    "lock_wait_timeout = CAST(COALESCE(@gavel_table_wait, @@lock_wait_timeout) AS UNSIGNED), "
    "@gavel_lock_wait = NULL, @gavel_table_wait = NULL"
)
_REFUSAL, _NO_PROCEDURE, _UNKNOWN_XID, _WRONG_STATE = 50100, 1305, 1397, 1399
_CONFLICTS = (1205, 1213, 1613, 1614)
"""A lock timeout and a deadlock, and the same as XA reports them."""
_NO_ADAPTER = "this database takes no branches; check the connection, and start `gavel shard mysql` for {shard!r} there"
_NO_PRIVILEGE = "this user may not join a branch; run `GRANT EXECUTE, INSERT ON DATABASE.* TO USER`"
_CURES = {
    1046: "this connection has no default database; give it that of shard {shard!r}",
    _NO_PROCEDURE: _NO_ADAPTER,
    1142: _NO_PRIVILEGE,
    1370: _NO_PRIVILEGE,
    1400: "this connection is in a transaction, which MySQL cannot make a branch; commit or roll back before the join",
}


def _server_error(error: BaseException) -> tuple[int, str]:
    """The number and the message of the driver's own error, which SQLAlchemy and Django wrap."""
    for found in (error, error.__cause__):
        if found and type(found).__module__.partition(".")[0] in MYSQL_PACKAGES:
            match found.args:
                case (int(code), message, *_):
                    return code & 0xFFFF, str(message)  # PyMySQL reads it as signed.
    return 0, ""


def _code(error: BaseException) -> int:
    return _server_error(error)[0]


def _literal(text: str) -> str:
    return f"X'{text.encode().hex()}'"


class MysqlBranch(Branch):
    def __init__(self, owner: Owner, connection: object, driver: Driver, name: str) -> None:
        super().__init__(owner, connection, driver)
        self._name = name
        self._xid = ""
        self._has_conflicted = False

    def _arguments(self) -> str:
        return f"{_literal(self.shard)}, {_literal(self._owner.cluster)}, {self._owner.identity}"

    async def _begin(self) -> None:
        uuid, lineage, first = self._name.split(".", 2)
        if len(first.encode()) > _QUALIFIER_BYTES:
            detail = f"with MySQL, the shard that is joined first needs a name of at most {_QUALIFIER_BYTES} bytes"
            raise Invalid("invalid", detail)
        tag = await self._execute(
            f"CALL gavel_begin_branch({_literal(self.shard)}, {_literal(self._owner.cluster)}, NULL)"
        )
        tag = tag.decode() if isinstance(tag, bytes) else tag
        self._xid = f"{_literal(f'{uuid}.{lineage}.{tag}')}, {_literal(first)}, {_FORMAT_ID}"
        self._needs_undo = True
        await self._execute(f"XA START {self._xid}")

    async def prepare(self, name: str, place: int) -> None:
        assert name == self._name
        await self._execute(f"CALL gavel_mark_branch({self._arguments()}, {_literal(name)})")
        self.continuity = Continuity.INTACT
        await self._execute(f"XA END {self._xid}")
        self._prepared_as = self._xid
        await self._execute(f"XA PREPARE {self._xid}")
        self._needs_undo = False
        # A source that is read-only, or shutting down, answers OK to prepares that its successor will lack.
        try:
            await self._driver.execute("CALL gavel_prove_branch()")
        except Exception as error:
            if _code(error) != _NO_PROCEDURE:  # An older adapter has no proof.
                raise

    async def _undo(self, execute: Execute) -> None:
        try:
            await execute(f"XA END {self._xid}")
        except Exception as error:
            # A deadlock takes the savepoints with it, so a library may have raised an error about one of those.
            self._has_conflicted = _code(error) in _CONFLICTS
        try:
            await execute(f"XA ROLLBACK {self._xid}")
            self.continuity = Continuity.INTACT
        except Exception as error:
            if _code(error) not in (_UNKNOWN_XID, _WRONG_STATE):
                raise
            if self.continuity is not Continuity.INTACT:
                self.continuity = Continuity.ENDED_EARLY
        await execute(_RESTORE)

    def _ending(self, verb: str) -> str:
        return f"XA {verb} {self._xid}"

    def _is_taken(self, error: BaseException) -> bool:
        return _code(error) == _UNKNOWN_XID

    def explains_as_conflict(self, failure: BaseException) -> bool:
        return self._has_conflicted or _code(failure) in _CONFLICTS

    async def _execute(self, sql: str) -> object:
        try:
            return await self._driver.execute(sql)
        except Exception as error:
            code, message = _server_error(error)
            if code == _REFUSAL:
                raise Invalid("invalid", message) from error
            if code in _CURES:
                raise Invalid("invalid", _CURES[code].format(shard=self.shard)) from error
            raise
