"""Sends a request again, with the same key, until there is a definite answer."""

import asyncio
import weakref
from collections import deque
from typing import Literal

from . import _thread, _wire
from ._link import LARGEST_REQUEST, Link, Options, jitter
from .errors import Error, Invalid, OutcomeUnknown
from .v1 import exchange_pb2 as pb

_FIRST_BACKOFF = 0.02
_LONGEST_BACKOFF = 1.0
_ANSWER_MARGIN = 0.25
"""The replica is asked to stop waiting this long before the deadline, so that the state so far arrives in time."""
_HOLD_FOR_EVERY_COPY = {"outcome_unknown", "key_reused", "key_expired", "not_found", "too_large"}


class Caller:
    def __init__(self, options: Options) -> None:
        self._link = Link(options)
        self._budget = Budget()
        # The link's own tasks keep it alive, so a client that is dropped unclosed would leak its connection.
        weakref.finalize(self, _thread.tidy, self._link.close).atexit = False

    async def close(self) -> None:
        self._link.close()

    async def call(self, key: str, request: pb.Request, kind: Literal["transaction", "job"], within: float) -> pb.Reply:
        if request.ByteSize() > LARGEST_REQUEST:
            raise Invalid("too_large", f"a request's payloads may total {_wire.PAYLOAD_BYTES} bytes; send less", key)
        now = asyncio.get_running_loop().time
        deadline = now() + within
        backoff, overloads, in_doubt = _FIRST_BACKOFF, 0, False
        while True:
            try:
                reply = await self._link.call(lambda: _waiting(request, deadline - now()), deadline)
            except Error as error:
                last = error
            else:
                if not reply.HasField(kind):
                    raise OutcomeUnknown("outcome_unknown", "the replica's answer was of the wrong kind", key)
                self._budget.earn()
                return reply
            in_doubt |= isinstance(last, OutcomeUnknown)
            # A try so close to the deadline would only turn a clear refusal into doubt.
            if not _wire.is_retryable(last) or deadline - now() < 2 * backoff:
                raise _failure(key, last, in_doubt)
            await asyncio.sleep(jitter(backoff))
            backoff = min(2 * backoff, _LONGEST_BACKOFF)
            if last.code == "overloaded":
                overloads += 1
                await self._budget.spend(overloads, deadline - now())
            if now() >= deadline:
                raise _failure(key, last, in_doubt)


def _waiting(request: pb.Request, left: float) -> pb.Request:
    """A copy of the request, which tells the replica how long it may wait."""
    copy = pb.Request()
    copy.CopyFrom(request)
    body = getattr(copy, copy.WhichOneof("body"))
    if hasattr(body, "wait_ms"):
        body.wait_ms = _wire.millis(left - min(_ANSWER_MARGIN, left / 2))
    return copy


def _failure(key: str, last: Error, in_doubt: bool) -> Error:
    """If an earlier try is in doubt, a refusal settles nothing unless it holds for every copy of the request."""
    if in_doubt and last.code not in _HOLD_FOR_EVERY_COPY:
        detail = f"an earlier try went unanswered, and the last got {last}; try again with the same key"
        return OutcomeUnknown("outcome_unknown", detail, key)
    return type(last)(last.code, last.detail, key)


class Budget:
    """Keeps retries from sustaining an overload: they go only as fast as the client's other calls succeed."""

    RETRIES_PER_SUCCESS = 2
    """More than one, so that a backlog clears faster and faster once the overload is over."""
    MOST_SAVED = 64
    PROBE_EVERY = 0.25
    """With no successes at all, one retry goes this often, to see whether things are better."""

    def __init__(self) -> None:
        self._saved = self.MOST_SAVED
        self._line: deque[asyncio.Future[None]] = deque()
        self._is_probing = False

    def earn(self) -> None:
        for _ in range(self.RETRIES_PER_SUCCESS):
            if not self._let_one_go():
                self._saved = min(self._saved + 1, self.MOST_SAVED)

    async def spend(self, refusals: int, at_most: float) -> None:
        """Waits until a call that has been refused so many times may go again."""
        if self._saved:
            self._saved -= 1
            return
        turn = asyncio.get_running_loop().create_future()
        self._line.append(turn)
        self._probe_later()
        try:
            # The line may be full of calls that are stuck for reasons of their own, so in the end a call jumps it.
            await asyncio.wait([turn], timeout=min(jitter(2 ** min(refusals, 5)), at_most))
        finally:
            if not turn.done():
                self._line.remove(turn)

    def _let_one_go(self) -> bool:
        if not self._line:
            return False
        self._line.popleft().set_result(None)
        return True

    def _probe_later(self) -> None:
        if self._line and not self._is_probing:
            self._is_probing = True
            asyncio.get_running_loop().call_later(self.PROBE_EVERY, self._probe)

    def _probe(self) -> None:
        self._is_probing = False
        self._let_one_go()
        self._probe_later()
