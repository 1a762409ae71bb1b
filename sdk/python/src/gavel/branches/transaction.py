"""What the function of `run_transaction` is given."""

from collections.abc import Callable
from typing import Any, TypeVar

from .. import _thread
from ..errors import Invalid
from ..model import Completion, JobSpec, new_key
from ..worker.attempt import Attempt
from ._branch import Branch, Owner
from ._drivers import driver_for
from ._mysql import MysqlBranch
from ._postgres import PostgresBranch

C = TypeVar("C")


class _Gathering:
    """One attempt's branches, jobs and completion, until its function returns."""

    def __init__(self, cluster: str, identity: int, lineage: Callable[[], int], *, has_callers_key: bool) -> None:
        self._cluster = cluster
        self._identity = identity
        self._lineage = lineage
        self._name = ""
        self._has_callers_key = has_callers_key
        self._branches: list[Branch] = []
        self._jobs: list[JobSpec] = []
        self._completes: Completion | None = None
        self._is_open = True

    def enqueue(self, queue: str, payload: object = None, **options: Any) -> None:
        """Adds a job, which is enqueued if and only if the transaction commits. The options are those of `JobSpec`."""
        self._check_open()
        self._jobs.append(JobSpec(queue, payload, **options))

    def complete(self, attempt: Attempt, result: object = None) -> None:
        """Has the job succeed with `result` if and only if the transaction commits.

        It can commit only while that attempt is the current one, so its SQL takes effect once for the job.
        Otherwise `run_transaction` raises `Refused`.
        """
        self._check_open()
        if self._has_callers_key:
            detail = "a transaction that completes a job takes no key: an attempt that came too late would spend it"
            raise Invalid("invalid", detail)
        if self._completes:
            raise Invalid("invalid", "a transaction can complete only one job")
        self._completes = Completion(attempt.key, attempt.token, result)

    async def _join(self, shard: str, connection: object, *, is_async: bool) -> None:
        self._check_open()
        if not isinstance(shard, str) or not shard or "\0" in shard:
            raise Invalid("invalid", f"{shard!r} is not the name of a shard")
        for joined in self._branches:
            if joined.shard == shard and joined.connection is connection:
                return
            if joined.shard == shard or joined.connection is connection:
                raise Invalid("invalid", f"shard {joined.shard!r} has been joined already; a shard has one connection")
        driver = driver_for(connection, is_async=is_async)
        owner = Owner(shard, self._cluster, self._identity)
        first = self._branches[0].shard if self._branches else shard
        branch: Branch
        if await driver.begin() == "mysql":
            branch = MysqlBranch(owner, connection, driver, self._name_after(first))
        else:
            branch = PostgresBranch(owner, connection, driver)
        await branch.begin()
        self._branches.append(branch)

    def _name_after(self, first: str) -> str:
        """The name that all the branches share. It is made late, since it ages as a key does."""
        if self._name.split(".", 2)[-1] != first:  # The first join may have failed since it was made.
            self._name = f"{new_key()}.{self._lineage():016x}.{first}"
        return self._name

    def _check_open(self) -> None:
        if not self._is_open:
            raise Invalid("invalid", "this transaction's function has returned; use it only within that")


class OpenTransaction(_Gathering):
    """A transaction whose function is running."""

    def join(self, shard: str, connection: C) -> C:
        """Makes the connection's transaction this one's branch on that shard, and returns the connection.

        It may be the `Connection` of psycopg, PyMySQL or mysqlclient, SQLAlchemy's `Session` or `Connection`, or one
        of `django.db.connections`. Do not commit it or roll it back.
        """
        _thread.run_blocking(self._join(shard, connection, is_async=False))
        return connection


class AsyncOpenTransaction(_Gathering):
    """A transaction whose coroutine function is running."""

    async def join(self, shard: str, connection: C) -> C:
        """As `OpenTransaction.join`, for psycopg's `AsyncConnection`, or SQLAlchemy's or its `AsyncSession`."""
        await self._join(shard, connection, is_async=True)
        return connection
