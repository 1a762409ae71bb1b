"""Sends a request again, with the same key, until there is a definite answer."""

import asyncio
import random
import time
import weakref
from typing import Literal

from . import _thread, _wire
from ._link import LARGEST_REQUEST, Link, Options
from .errors import Error, Invalid, OutcomeUnknown
from .v1 import exchange_pb2 as pb

_FIRST_BACKOFF = 0.02
_LONGEST_BACKOFF = 1.0
_ANSWER_MARGIN = 0.25
"""The replica is asked to stop waiting this long before the deadline, so that the state so far arrives in time."""
_HOLD_FOR_EVERY_COPY = {"outcome_unknown", "key_reused", "key_expired", "too_large"}


class Caller:
    def __init__(self, options: Options) -> None:
        self._link = Link(options)
        # The link's own tasks keep it alive, so a client that is dropped unclosed would leak its connection.
        weakref.finalize(self, _thread.tidy, self._link.close).atexit = False

    async def close(self) -> None:
        self._link.close()

    async def call(self, key: str, request: pb.Request, kind: Literal["transaction", "job"], within: float) -> pb.Reply:
        if request.ByteSize() > LARGEST_REQUEST:
            raise Invalid("too_large", f"a request's payloads may total {_wire.PAYLOAD_BYTES} bytes; send less", key)
        now = asyncio.get_running_loop().time
        deadline = now() + within
        backoff = _Backoff(deadline)
        in_doubt = False
        has_free_retry = True
        latest_try = request

        def next_try() -> pb.Request:
            nonlocal latest_try
            latest_try = _waiting(request, deadline - now())
            return latest_try

        while True:
            try:
                reply = await self._link.call(key, next_try, deadline)
            except Error as error:
                last = error
            else:
                if not reply.HasField(kind):
                    raise OutcomeUnknown("outcome_unknown", "the replica's answer was of the wrong kind", key)
                _PROCESS_BUDGET.record_success()
                return reply
            if isinstance(last, OutcomeUnknown):
                in_doubt = True
                # The call keeps to this lineage, even if the link's own notes are crowded out.
                request.lineage = latest_try.lineage
            if has_free_retry and isinstance(last, OutcomeUnknown) and not last.retry_after and now() < deadline:
                # The first time that a stream is lost, the wait for the next one is backoff enough.
                has_free_retry = False
            elif not _wire.is_retryable(last) or not await backoff.wait(last):
                raise _failure(key, request, last, in_doubt)


class _Backoff:
    """The pauses between the tries of one call."""

    def __init__(self, deadline: float) -> None:
        self._deadline = deadline
        self._next = _FIRST_BACKOFF

    async def wait(self, error: Error) -> bool:
        """Waits until a request that met this error may be sent again. Returns False if that would be too late."""
        now = asyncio.get_running_loop().time
        while True:
            jitter = random.random()
            pause = max(self._next * (0.5 + jitter), error.retry_after * (1 + jitter / 2))
            # A try so close to the deadline would only turn a clear refusal into doubt.
            if self._deadline - now() < pause + self._next / 2:
                return False
            await asyncio.sleep(pause)
            self._next = min(2 * self._next, _LONGEST_BACKOFF)
            if error.code != "overloaded" or _PROCESS_BUDGET.try_take(has_waited_long=self._next == _LONGEST_BACKOFF):
                return now() < self._deadline


def _waiting(request: pb.Request, left: float) -> pb.Request:
    """A copy of the request, which tells the replica how long it may wait."""
    copy = pb.Request()
    copy.CopyFrom(request)
    body = getattr(copy, copy.WhichOneof("body"))
    if hasattr(body, "wait_ms"):
        body.wait_ms = _wire.millis(left - min(_ANSWER_MARGIN, left / 2))
    return copy


def _failure(key: str, request: pb.Request, last: Error, in_doubt: bool) -> Error:
    """If an earlier try is in doubt, a refusal settles nothing unless it holds for every copy of the request."""
    is_read = request.WhichOneof("body") in ("get_job", "get_transaction")
    holds_for_every_copy = last.code in _HOLD_FOR_EVERY_COPY or (is_read and last.code == "not_found")
    if in_doubt and (not holds_for_every_copy or (last._ends_at_reopen and not is_read)):
        detail = f"an earlier try went unanswered, and the last got {last}; try again with the same key"
        return OutcomeUnknown("outcome_unknown", detail, key)
    return type(last)(last.code, last.detail, key, last.retry_after)


class _RetryBudget:
    """Keeps retries from sustaining an overload. It needs no lock, since only the SDK's own thread uses it.

    It is a token bucket, after gRPC's retry throttling: a retry after `overloaded` takes a token, and successes put
    tokens back.
    """

    CAPACITY = 64
    """The most retries that can be saved up, and what the budget starts with."""
    TOKENS_PER_SUCCESS = 2
    """More than one, so that a backlog of waiting calls clears faster and faster once the overload is over."""
    TOKENS_PER_SECOND = 4
    """Added whatever happens. Without it, a process whose calls are all waiting would never have another success."""
    RESERVE = 8
    """What calls that have waited long must leave for newer ones, or those stuck on one full queue would take all."""

    def __init__(self) -> None:
        self._tokens: float = self.CAPACITY
        self._refilled_at = time.monotonic()

    def record_success(self) -> None:
        self._tokens = min(self._tokens + self.TOKENS_PER_SUCCESS, self.CAPACITY)

    def try_take(self, *, has_waited_long: bool) -> bool:
        """Takes a token for one retry, if there is one."""
        now = time.monotonic()
        self._tokens = min(self._tokens + (now - self._refilled_at) * self.TOKENS_PER_SECOND, self.CAPACITY)
        self._refilled_at = now
        reserve = self.RESERVE if has_waited_long else 0
        if self._tokens < reserve + 1:
            return False
        self._tokens -= 1
        return True


_PROCESS_BUDGET = _RetryBudget()
