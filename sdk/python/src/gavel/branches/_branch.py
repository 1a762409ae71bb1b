"""One database's transaction, from its join to its end. `_postgres` and `_mysql` have the SQL."""

import abc
import contextlib
import dataclasses
import enum
import logging
from collections.abc import Awaitable

from .. import _log
from ._drivers import Driver, Execute


class Continuity(enum.Enum):
    """Whether all that the function ran on a connection was within the branch. Anything else may have committed."""

    UNPROVEN = enum.auto()
    INTACT = enum.auto()
    ENDED_EARLY = enum.auto()


@dataclasses.dataclass(frozen=True)
class Owner:
    """What a database checks, to be sure that it is the one meant."""

    shard: str
    cluster: str
    identity: int


class Branch(abc.ABC):
    def __init__(self, owner: Owner, connection: object, driver: Driver) -> None:
        self.shard = owner.shard
        self.connection = connection
        self.continuity = Continuity.UNPROVEN
        self.isolation = 0
        """How many levels above READ COMMITTED it is, where the join can tell."""
        self._owner = owner
        self._driver = driver
        self._prepared_as: str | None = None
        """As SQL, from the moment at which it may be prepared."""
        self._needs_undo = False

    @abc.abstractmethod
    async def _begin(self) -> None: ...

    @abc.abstractmethod
    async def prepare(self, name: str, place: int) -> None: ...

    @abc.abstractmethod
    async def _undo(self, execute: Execute) -> None:
        """Takes back what is not prepared, and learns the continuity. It must come before the library's rollback."""

    @abc.abstractmethod
    def _ending(self, verb: str) -> str:
        """The statement that ends the prepared branch, with COMMIT or ROLLBACK."""

    @abc.abstractmethod
    def _is_taken(self, error: BaseException) -> bool:
        """Whether the error says that the prepared branch is gone, or is being ended."""

    @abc.abstractmethod
    def explains_as_conflict(self, failure: BaseException) -> bool:
        """Whether the attempt's failure is a serialization failure, a deadlock or a lock timeout."""

    async def begin(self) -> None:
        try:
            await self._begin()
            self._driver.guard(self._undo_once)
        except BaseException:
            await self.release(is_committed=False)
            raise

    async def flush(self) -> bool:
        return await self._driver.flush()

    async def _undo_once(self, execute: Execute) -> None:
        if self._needs_undo:
            self._needs_undo = False
            await self._undo(execute)

    async def end(self, *, commit: bool) -> bool:
        """Returns whether this call has ended the prepared branch. If not, the adapter has or will."""
        if self._prepared_as is None:
            return False
        try:
            await self._driver.execute_alone(self._ending("COMMIT" if commit else "ROLLBACK"))
        except Exception as error:
            level = logging.DEBUG if self._is_taken(error) else logging.WARNING
            _log.log(level, "the branch on %r is left to its adapter: %s", self.shard, error)
            return False
        return True

    async def release(self, *, is_committed: bool) -> None:
        """Gives the connection back."""
        if is_committed:
            await self._after_commit(self._driver.release(is_committed=True))
            return
        try:
            if self._needs_undo:
                with contextlib.suppress(Exception):
                    await self._driver.run_directly(self._undo_once)
        finally:
            with contextlib.suppress(Exception):
                await self._driver.release(is_committed=False)

    async def run_hooks(self) -> None:
        await self._after_commit(self._driver.run_hooks())

    async def _after_commit(self, step: Awaitable[None]) -> None:
        """The outcome stands, whatever a hook raises."""
        try:
            await step
        except Exception as error:
            _log.log(logging.ERROR, "the branch on %r has committed, but its hooks failed", self.shard, error=error)
