"""Any number of independent calls, with one timer among them and no task. A lone call is a batch of one.

A call that waits for a worker has no answer for a long time, so no window could pace it. Among others, it therefore
asks first for the job as saved, and then waits with a read. The first answer stands if the read brings none.
"""

import asyncio
import time
from collections import deque
from collections.abc import Callable

from . import _wire
from ._calls import ANSWER_TO, CAN_WAIT, Call, Results
from ._link import Link
from ._retry import PROCESS_BUDGET, Retries, wait_ms
from .errors import Error, OutcomeUnknown, Unavailable
from .v1 import exchange_pb2 as pb
from .v1 import types_pb2 as types

_WINDOW = 4096
"""Enough calls to keep a cluster busy, and too few for a gateway to take one batch for an overload."""
_MOST_WAITING_READS = 12 * _WINDOW
"""That is within what a replica lets wait. The rest take their turns."""
_UNFINISHED = (types.JOB_STATE_WAITING, types.JOB_STATE_RUNNING)


class _Started:
    """A call that has left the queue."""

    __slots__ = ("call", "first_answer", "index", "kept_lineage", "lineage", "places", "read", "retries")

    def __init__(self, index: int, call: Call, read: Call | None = None, first_answer: pb.Reply | None = None) -> None:
        self.index = index
        self.call = call
        self.read = read
        """The wait that follows it, if any."""
        self.first_answer = first_answer
        """If it is such a wait, the job as it was before."""
        self.places = call.places
        self.lineage = 0
        """That of its latest try."""
        self.kept_lineage = 0
        """That of its first unanswered try. It keeps to this, even if the link's own notes are crowded out."""
        self.retries: Retries | None = None


class Batch:
    """Runs on the link's event loop. It gives `deliver` each call's result once, or else an exception that ends it."""

    def __init__(
        self,
        link: Link,
        calls: dict[int, Call],
        deadline: float,
        deliver: Callable[[Results | Exception], object],
    ) -> None:
        self._link = link
        self._deadline = deadline
        self._deliver = deliver
        self._calls = dict(calls)
        self._queued = deque(calls)
        """The places in the batch of the calls that wait for room in the window."""
        self._unfinished = len(self._queued)
        self._is_lone = len(calls) == 1
        self._places_taken = 0
        self._queued_reads: deque[_Started] = deque()
        self._open_reads = 0
        self._unsent: deque[_Started] = deque()
        """Those that are to be sent again, as soon as a gateway serves."""
        self._sent: dict[int, _Started] = {}
        self._responses: list[tuple[int, pb.Reply | None]] = []
        self._results: Results = []
        self._timer: asyncio.TimerHandle | None = None
        self._is_woken = False
        self._is_due = False
        self._is_closed = False

    def step(self) -> None:
        """Deals with whatever has happened. The first time, that starts the batch."""
        if self._is_closed:
            return
        self._is_woken = False
        try:
            self._advance()
        except Exception as error:  # Whatever it is, the caller must not be left waiting.
            self.close()
            self._deliver(error)
            return

        results, self._results = self._results, []
        self._unfinished -= len(results)
        if not self._unfinished:
            self.close()
        elif not self._timer:
            self._timer = asyncio.get_running_loop().call_later(self._deadline - time.monotonic(), self._on_deadline)
        if results:
            self._deliver(results)

    def close(self) -> None:
        """Makes no more tries. Those in flight may still take effect."""
        self._is_closed = True
        self._link.stop_waiting(self._wake)
        if self._timer:
            self._timer.cancel()
        while self._sent:
            self._abandon(*self._sent.popitem())

    def _wake(self) -> None:
        if not self._is_woken:
            self._is_woken = True
            asyncio.get_running_loop().call_soon(self.step)

    def _on_response(self, request_id: int, reply: pb.Reply | None) -> None:
        self._responses.append((request_id, reply))
        self._wake()

    def _on_deadline(self) -> None:
        self._is_due = True
        self.step()

    def _on_backoff(self, started: _Started, retries: Retries, error: Error) -> None:
        if not self._is_closed:
            self._follow(started, retries, error, retries.after_backoff(error))
            self._wake()

    def _advance(self) -> None:
        responses, self._responses = self._responses, []
        for request_id, reply in responses:
            self._take_response(request_id, reply)

        while self._queued_reads and self._open_reads < _MOST_WAITING_READS:
            self._open_reads += 1
            self._unsent.append(self._queued_reads.popleft())

        left = self._deadline - time.monotonic()
        if self._is_due or left <= 0:
            self._expire()
        elif (self._unsent or self._queued) and self._link.wait_for_gateway(self._wake):
            self._send_all(wait_ms(left))

    def _take_response(self, request_id: int, reply: pb.Reply | None) -> None:
        started = self._sent.pop(request_id)
        if reply is None:
            self._take_error(request_id, started, _unknown("the gateway was lost first"))
        elif reply.HasField(ANSWER_TO[started.call.body]):
            PROCESS_BUDGET.record_success(has_token=started.retries is not None and started.retries.was_overloaded)
            self._finish(started, reply)
        elif reply.HasField("problem"):
            self._take_error(request_id, started, _wire.error(reply.problem))
        else:
            detail = "the replica's answer was of the wrong kind"
            self._finish(started, OutcomeUnknown("outcome_unknown", detail, started.call.key))

    def _send_all(self, may_wait_ms: int) -> None:
        refusal = self._link.problem()
        while self._unsent or (self._queued and self._places_taken < _WINDOW):
            started = self._unsent.popleft() if self._unsent else self._start_next()
            if error := refusal or self._send(started, may_wait_ms):
                self._retry_or_fail(started, error)

    def _start_next(self) -> _Started:
        index = self._queued.popleft()
        call = self._calls.pop(index)
        call, read = call.split_wait() if call.waits_for_a_worker and not self._is_lone else (call, None)
        started = _Started(index, call, read)
        self._places_taken += started.places
        return started

    def _send(self, started: _Started, may_wait_ms: int) -> Error | None:
        key, body, encoded, *_ = started.call
        if (request := self._link.call(encoded, self._on_response)) is None:
            return Unavailable("overloaded", "this client has too many calls in flight; send fewer")
        if body in CAN_WAIT:
            getattr(request, body).wait_ms = may_wait_ms
        elif ANSWER_TO[body] == "unary":
            key = ""  # It only names the call in errors, so no lineage is noted under it.
        request.lineage = started.lineage = started.kept_lineage or self._link.lineage_for(key, started.call.job_keys())
        self._sent[request.id] = started
        return None

    def _expire(self) -> None:
        while self._sent:
            request_id, started = self._sent.popitem()
            self._abandon(request_id, started)
            self._fail(started, _unknown("the deadline passed with no answer"))
        too_late = Unavailable("overloaded", "the deadline passed before this call's turn came; allow more time")
        refusal = self._link.problem() or too_late
        while self._queued_reads:
            self._unsent.append(self._queued_reads.popleft())
        while self._unsent or self._queued:
            self._fail(self._unsent.popleft() if self._unsent else self._start_next(), refusal)

    def _take_error(self, request_id: int, started: _Started, error: Error) -> None:
        if isinstance(error, OutcomeUnknown):
            self._abandon(request_id, started)
        self._retry_or_fail(started, error)

    def _abandon(self, request_id: int, started: _Started) -> None:
        self._link.forget(request_id)
        started.kept_lineage = started.lineage
        if not started.call.is_read and started.call.body != "unary_write":
            self._link.unanswered.note(started.call.key, started.call.job_keys(), started.lineage)

    def _retry_or_fail(self, started: _Started, error: Error) -> None:
        retries = started.retries = started.retries or Retries(self._deadline)
        self._follow(started, retries, error, retries.after_error(error))

    def _follow(self, started: _Started, retries: Retries, error: Error, pause: float | None) -> None:
        if pause is None:
            self._fail(started, error)
        elif not pause:
            self._unsent.append(started)
        else:
            # Or calls for one full queue, or one dead shard, would hold up all the others.
            self._places_taken -= started.places
            started.places = 0
            asyncio.get_running_loop().call_later(pause, self._on_backoff, started, retries, error)

    def _fail(self, started: _Started, last: Error) -> None:
        self._finish(started, (started.retries or Retries(self._deadline)).verdict(started.call, last))

    def _finish(self, started: _Started, result: pb.Reply | Error) -> None:
        self._places_taken -= started.places
        if (first := started.first_answer) is not None:
            self._open_reads -= 1
            result = first if isinstance(result, Error) else result
            result.job.duplicate = first.job.duplicate
            if self._queued_reads:
                self._wake()
        elif started.read and isinstance(result, pb.Reply) and result.job.state in _UNFINISHED:
            self._queued_reads.append(_Started(started.index, started.read, first_answer=result))
            return
        self._results.append((started.index, result))


def _unknown(why: str) -> Error:
    return OutcomeUnknown("outcome_unknown", f"{why}; try again with the same key")
