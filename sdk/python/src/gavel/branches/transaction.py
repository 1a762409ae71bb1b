"""What the function of `run_transaction` is given."""

import dataclasses
import threading
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, TypeVar

from .. import _thread, _wire
from .._completing import Completing
from ..errors import Invalid
from ..model import Completion, JobSpec, new_key
from ..worker._values import check_work_is_done
from ..worker.attempt import Attempt
from ._branch import Branch, Owner
from ._drivers import Driver, driver_for
from ._mysql import MysqlBranch
from ._ownership import Fence, Scope, Setup, within
from ._postgres import PostgresBranch

C = TypeVar("C")


@dataclasses.dataclass(eq=False)
class _Join:
    """A shard's place among the branches, which it has from the moment at which `join` is called."""

    shard: str
    connection: object
    driver: Driver
    branch: Branch | None = None
    failure: BaseException | None = None
    under_way: threading.Lock = dataclasses.field(default_factory=threading.Lock)


class _Gathering:
    """One attempt's branches, jobs and completion, until its function returns."""

    def __init__(
        self,
        cluster: str,
        identity: int,
        lineage: Callable[[], int],
        fences: dict[Fence, Setup],
        pause: Callable[[], Awaitable[None]],
        *,
        has_callers_key: bool,
    ) -> None:
        self._cluster = cluster
        self._identity = identity
        self._lineage = lineage
        self._pause = pause
        self._name = ""
        self._has_callers_key = has_callers_key
        self._scope = Scope(fences)
        with within(self._scope):
            self._function_scope = Scope(fences)
        self._lock = threading.RLock()
        self._joins: list[_Join] = []
        self._has_lost_its_first = False
        self._has_lost_isolation = False
        self._jobs: list[JobSpec] = []
        self._completes: Completion | None = None
        self._completing: Completing | None = None
        self._is_open = True

    def enqueue(self, queue: str, payload: object = None, **options: Any) -> None:
        """Adds a job, which is enqueued if and only if the transaction commits. The options are those of `JobSpec`."""
        job = JobSpec(queue, _wire.payload(payload), **options)
        with self._lock:
            self._check_open()
            self._jobs.append(job)

    def complete(self, attempt: Attempt, result: object = None) -> None:
        """Has the job succeed with `result` if and only if the transaction commits.

        It can commit only while that attempt is the current one, so its SQL takes effect once for the job, and not once
        the handler has been asked to stop. Otherwise `run_transaction` raises `Refused`.
        """
        with self._lock:
            self._check_open()
            if self._has_callers_key:
                detail = "a transaction that completes a job takes no key: an attempt that came too late would spend it"
                raise Invalid("invalid", detail)
            if self._completes:
                raise Invalid("invalid", "a transaction can complete only one job")
            check_work_is_done(result, None, attempt, is_awaited=False)
            self._completes = Completion(attempt.key, attempt.token, _wire.result(result))
            self._completing = attempt._completing
            self._completing.begun += 1

    @property
    def _branches(self) -> list[Branch]:
        return [join.branch for join in self._joins if join.branch]

    def _take_place(self, shard: str, connection: object, *, is_async: bool) -> _Join:
        if not isinstance(shard, str) or not shard or "\0" in shard:
            raise Invalid("invalid", f"{shard!r} is not the name of a shard")
        with self._lock:
            self._check_open()
            for join in self._joins:
                if join.shard == shard and join.connection is connection:
                    return join
                if join.shard == shard or join.connection is connection:
                    raise Invalid(
                        "invalid", f"shard {join.shard!r} has been joined already; a shard has one connection"
                    )
            driver = driver_for(connection, is_async=is_async)
            if driver.fence.holder:
                raise Invalid("invalid", "this connection has been joined already; give each shard and call its own")
            driver.fence.holder = self._scope
            self._scope.fences.setdefault(driver.fence, Setup())
            self._joins.append(join := _Join(shard, connection, driver))
            return join

    async def _finish(self, join: _Join) -> None:
        while not join.under_way.acquire(blocking=False):
            await self._pause()
        try:
            self._check_open()
            if join.failure:
                raise join.failure
            if not join.branch:
                with within(self._scope):  # If the function ends meanwhile, this must still be able to tidy up.
                    await self._begin(join)
        finally:
            join.under_way.release()

    async def _begin(self, join: _Join) -> None:
        owner = Owner(join.shard, self._cluster, self._identity)
        branch: Branch
        try:
            if await join.driver.begin() == "mysql":
                branch = MysqlBranch(owner, join.connection, join.driver, self._shared_name())
            else:
                branch = PostgresBranch(owner, join.connection, join.driver)
            await branch.begin()
        except BaseException as error:
            with self._lock:
                self._has_lost_its_first |= join is self._joins[0] and len(self._joins) > 1
                self._joins.remove(join)
                join.failure, join.driver.fence.holder = error, None
            raise
        join.branch, setup = branch, self._scope.fences[join.driver.fence]
        setup.isolation = branch.isolation if setup.isolation is None else setup.isolation
        self._has_lost_isolation |= branch.isolation < setup.isolation

    def _shared_name(self) -> str:
        """The name that all the branches share. It is made late, since it ages as a key does."""
        with self._lock:
            if not self._joins:
                return ""
            first = self._joins[0].shard
            if self._name.split(".", 2)[-1] != first:  # The first join may have failed since it was made.
                self._name = f"{new_key()}.{self._lineage():016x}.{first}"
            return self._name

    def _is_busy(self) -> bool:
        return bool(self._scope.calls_under_way) or any(join.under_way.locked() for join in list(self._joins))

    def _check_whole(self) -> None:
        """For when the function has returned."""
        if unfinished := next((join for join in self._joins if not join.branch), None):
            raise Invalid("invalid", f"the join of shard {unfinished.shard!r} has not finished; await it")
        if self._has_lost_its_first:
            raise Invalid("invalid", "the first join has failed, and others were made beside it; let its error through")
        if self._has_lost_isolation:
            detail = (
                "the isolation level went with the first try's rollback; set it on the connection, or in the function"
            )
            raise Invalid("invalid", detail)
        if self._is_busy():
            raise Invalid("invalid", "the function has returned while its SQL is still running; wait for all of it")

    def _close(self) -> None:
        with self._lock:
            self._is_open = False

    def _let_go(self) -> None:
        self._scope.outer = None
        for join in self._joins:
            join.driver.fence.holder = None

    def _check_open(self) -> None:
        if not self._is_open or (self._function_scope.is_over and not self._scope.is_current()):
            raise Invalid("invalid", "this transaction's function has returned; use it only within that")


class OpenTransaction(_Gathering):
    """A transaction whose function is running."""

    def join(self, shard: str, connection: C) -> C:
        """Makes the connection's transaction this one's branch on that shard, and returns the connection.

        It may be the `Connection` of psycopg, PyMySQL or mysqlclient, SQLAlchemy's `Session` or `Connection`, or one
        of `django.db.connections`. Do not commit it or roll it back.
        """
        _thread.run_blocking(self._finish(self._take_place(shard, connection, is_async=False)))
        return connection


class AsyncOpenTransaction(_Gathering):
    """A transaction whose coroutine function is running."""

    def join(self, shard: str, connection: C) -> Coroutine[Any, Any, C]:
        """As `OpenTransaction.join`, for psycopg's `AsyncConnection`, or SQLAlchemy's or its `AsyncSession`.

        Joins may be awaited together, and keep the order of their calls. One that is not awaited fails the transaction.
        """
        place = self._take_place(shard, connection, is_async=True)

        async def join() -> C:
            await self._finish(place)
            return connection

        return join()
