"""Runs attempts under one key until the key has an outcome.

Two rules keep a transaction whole. No branch commits before the first has, so the first database knows the outcome even
if the cluster is lost. And a branch that has been submitted is rolled back only on the cluster's word that it never
commits. Whatever is left undone, the adapters finish.
"""

import asyncio
import contextlib
import dataclasses
import functools
import inspect
import random
import time
from collections.abc import Callable
from typing import TYPE_CHECKING, Any

from .. import _calls, _wire
from ..errors import Error, Invalid, NotFound, OutcomeUnknown, Refused, Unavailable
from ..model import Part, Seconds, Transaction, TransactionSpec, new_key
from ._branch import Branch, Continuity
from ._drivers import ENDED_EARLY
from ._ownership import Fence, Setup, follow_threads, within
from .transaction import AsyncOpenTransaction, OpenTransaction

if TYPE_CHECKING:
    from ..client import AsyncClient

_FIRST_BACKOFF = 0.004
_LONGEST_BACKOFF = 0.2
_MOST_FLUSHES = 100
_LOOK_EVERY = 0.001
_SUPERSEDED = "attempt_superseded"
"""From the cluster, it means that an adapter has doomed the branches as orphans. The key is still free."""


@dataclasses.dataclass
class Run:
    client: "AsyncClient"
    function: Callable[[Any], object]
    key: str | None
    traceparent: str | None
    deadline: Seconds | None
    is_async: bool
    fences: dict[Fence, Setup] = dataclasses.field(default_factory=dict)

    async def until_outcome(self) -> Transaction:
        follow_threads()
        ends_at = time.monotonic() + self.client._within(self.deadline)
        if earlier := await self._outcome_on_record():
            return earlier
        if not self.client._link.lineage:
            await self._await_greeting()

        backoff = _FIRST_BACKOFF
        while True:
            attempt = _Attempt(self)
            try:
                with within(attempt.scope):
                    return await attempt.run()
            except Exception as failure:
                if attempt.may_commit:
                    raise
                # Some of this attempt may have committed by itself, which no later outcome must hide.
                if attempt.has(Continuity.ENDED_EARLY):
                    if isinstance(failure, Invalid) and failure.detail == ENDED_EARLY:
                        raise
                    raise Invalid("invalid", f"{ENDED_EARLY}. It failed with: {failure!r}") from failure
                # Another attempt's commit may be the very reason for the failure, as when both insert one row.
                if earlier := await self._outcome_after(failure):
                    if attempt.has(Continuity.UNPROVEN):
                        detail = "this attempt has lost a connection, and another has an outcome; call again to read it"
                        raise OutcomeUnknown("outcome_unknown", detail, earlier.key) from failure
                    return earlier
                if not attempt.may_be_repeated(failure):
                    raise
                if time.monotonic() + backoff >= ends_at:
                    if attempt.is_doomed:
                        detail = "its branches were prepared for too long, and have been rolled back; try again"
                        raise Unavailable("conflict", detail, self.key or "") from failure
                    raise
            attempt.withdraw_completion()
            await self._sleep(backoff * (0.5 + random.random() / 2))
            backoff = min(2 * backoff, _LONGEST_BACKOFF)

    async def _await_greeting(self) -> None:
        """Any call brings the gateway's greeting, which names the cluster, even one that the token does not allow."""
        try:
            await self.client.get_transaction(new_key(), deadline=self.deadline)
        except Error as error:
            if not self.client._link.lineage:
                raise type(error)(error.code, error.detail) from None

    async def _sleep(self, seconds: float) -> None:
        if self.is_async:
            await asyncio.sleep(seconds)
        else:
            time.sleep(seconds)

    async def _outcome_on_record(self) -> Transaction | None:
        if self.key is None:
            return None
        try:
            found = await self.client.get_transaction(self.key, wait="applied", deadline=self.deadline)
        except NotFound:
            return None
        return dataclasses.replace(_once_visible(found), duplicate=True)

    async def _outcome_after(self, failure: Exception) -> Transaction | None:
        if isinstance(failure, Unavailable):
            return None  # The cluster has had its time already, and the caller is told to try again.
        try:
            return await self._outcome_on_record()
        except Unavailable as error:
            detail = f"this attempt failed, and whether another has committed could not be read: {error.detail}"
            raise OutcomeUnknown("outcome_unknown", detail, error.key) from failure


def _once_visible(transaction: Transaction) -> Transaction:
    """Until a branch has committed, a restore could still take the cluster's answer back."""
    if transaction.state == "aborted" or transaction.applied or transaction.written_off:
        return transaction
    detail = f"it is {transaction.state}, but not yet applied on every shard; try again with the same key"
    raise OutcomeUnknown("outcome_unknown", detail, transaction.key)


def _causes(failure: BaseException) -> list[BaseException]:
    """The failure, and all that led to it: libraries wrap errors, and a `TaskGroup` gathers them."""
    found = [failure]
    for error in found:
        members = getattr(error, "exceptions", None)
        for it in error.__cause__, *(members if isinstance(members, tuple) else ()):
            if isinstance(it, BaseException) and all(it is not known for known in found):
                found.append(it)
    return found


class _Attempt:
    def __init__(self, run: Run) -> None:
        self._run = run
        cluster = run.client._link.onward
        kind = AsyncOpenTransaction if run.is_async else OpenTransaction
        link = run.client._link
        self._pause = functools.partial(run._sleep, _LOOK_EVERY)
        has_key = run.key is not None
        self._tx = kind(
            cluster.cluster, cluster.identity, lambda: link.lineage, run.fences, self._pause, has_callers_key=has_key
        )
        self.scope = self._tx._scope
        self.may_commit = False
        """It has been sent, and not refused."""
        self.is_doomed = False

    @property
    def _branches(self) -> list[Branch]:
        return self._tx._branches

    def withdraw_completion(self) -> None:
        """Only the last attempt says whether the handler meant to complete its job."""
        if self._tx._completing:
            self._tx._completing.begun -= 1

    def has(self, continuity: Continuity) -> bool:
        return any(branch.continuity is continuity for branch in self._branches)

    def may_be_repeated(self, failure: Exception) -> bool:
        is_conflict = any(branch.explains_as_conflict(it) for it in _causes(failure) for branch in self._branches)
        return (self.is_doomed or is_conflict) and not self.has(Continuity.UNPROVEN)

    async def run(self) -> Transaction:
        is_committed = False
        try:
            await self._call_function()
            transaction = await self._commit()
            is_committed = transaction.committed
            return transaction
        finally:
            self._tx._close()
            try:
                # What the function has left running can begin nothing more, but may be in the midst of a statement.
                while self._tx._is_busy():
                    await self._pause()
            finally:
                await self._release(is_committed=is_committed)

    async def _release(self, *, is_committed: bool) -> None:
        """Every connection is released, even if a cancellation interrupts the release of another."""
        async with contextlib.AsyncExitStack() as releases:
            for branch in reversed(self._branches) if is_committed else ():
                releases.push_async_callback(branch.run_hooks)
            releases.callback(self._tx._let_go)
            for branch in reversed(self._branches):
                releases.push_async_callback(branch.release, is_committed=is_committed)
            if not self.may_commit:
                await self._roll_back()

    async def _call_function(self) -> None:
        try:
            with within(self._tx._function_scope):
                returned = self._run.function(self._tx)
                while self._run.is_async and inspect.isawaitable(returned):
                    returned = await returned
        finally:
            self._tx._function_scope.end()
        if inspect.isawaitable(returned) or inspect.isgenerator(returned) or inspect.isasyncgen(returned):
            if inspect.iscoroutine(returned):
                returned.close()
            raise TypeError("the function's body has not run; use no yield, and give an async def to an AsyncClient")
        self._tx._check_whole()
        await self._flush()
        self._tx._close()
        self._tx._check_whole()

    async def _flush(self) -> None:
        """An ORM's hooks may enqueue a job, join another shard, or write to one that has been flushed."""
        for _ in range(_MOST_FLUSHES):
            # A hook's join lengthens this list as it is read.
            if not any([await join.branch.flush() for join in self._tx._joins if join.branch]):
                return
        raise Invalid("invalid", "the sessions' hooks keep writing to each other; have them stop")

    async def _commit(self) -> Transaction:
        run, branches = self._run, self._branches
        name = self._tx._shared_name()
        parts = [Part(branch.shard, b"") for branch in branches]
        spec = TransactionSpec(
            parts, key=run.key, jobs=self._tx._jobs, completes=self._tx._completes, traceparent=run.traceparent
        )
        # Encoded first, so that a payload which cannot be sent leaves nothing prepared.
        call = _calls.submit_transaction(spec, "decided", branch=name)
        for place, branch in enumerate(branches):
            await branch.prepare(name, place)

        self.may_commit = True
        try:
            transaction = await self._submit(call)
        except Error as error:
            is_barred = self._tx._completing is not None and self._tx._completing.is_barred
            self.is_doomed = error.code == _SUPERSEDED and not is_barred
            self.may_commit = not (self.is_doomed or isinstance(error, Refused))
            raise
        if transaction.state == "aborted":
            self.may_commit = False
            # No outcome for a handler to overlook: if its worker got the job back, a return would count as success.
            raise Refused(_SUPERSEDED, f"nothing was committed: {transaction.reason}", transaction.key)
        if not branches or transaction.applied:
            return transaction
        if not transaction.committed:
            return _once_visible(transaction)

        if not await branches[0].end(commit=True):
            return _once_visible(await self._await_adapters(call))
        if all([await branch.end(commit=True) for branch in branches[1:]]):
            return dataclasses.replace(transaction, applied=True)
        with contextlib.suppress(Error):
            return await self._await_adapters(call)
        return transaction

    async def _submit(self, call: _calls.Call) -> Transaction:
        return _wire.transaction((await self._run.client._call(call, self._run.deadline)).transaction)

    async def _await_adapters(self, call: _calls.Call) -> Transaction:
        """Sends the same request again, since a read could find another attempt under the key after a restore."""
        try:
            transaction = await self._submit(call.waiting_until("applied"))
        except Error as error:
            detail = f"it was decided, but its branches are left to the adapters, and then came {error}"
            raise OutcomeUnknown("outcome_unknown", detail, call.key) from error
        return dataclasses.replace(transaction, duplicate=False)

    async def _roll_back(self) -> None:
        for place, branch in enumerate(self._branches):
            # Only one party can end the first. If that was not this one, the rest are left to follow it.
            if not await branch.end(commit=False) and place == 0 and not self.is_doomed:
                return
