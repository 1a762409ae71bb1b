"""Dials replicas until one welcomes a stream."""

import asyncio
import time
from collections.abc import Callable, Sequence

from .. import _thread, _wire
from ..credentials import Credentials
from ..errors import Error
from ..v1 import exchange_pb2 as pb
from .addresses import Choice
from .patience import Patience
from .round import Round, Stop, jitter
from .stream import Stream, is_unreachable, unreachable

_DIAL_WITHIN = 4.0
_LONGEST_HEAD_START = 2.0


class Search:
    """Dials the next endpoint whenever a dial has failed, or has had its head start.

    It takes over the stream that was in use, if that is `waiting`. `refused` is given the most telling refusal so far.
    """

    def __init__(
        self,
        choices: list[Choice],
        credentials: Credentials,
        hello: pb.Hello,
        patience: Patience,
        waiting: tuple[Stream, pb.Leave] | None,
        first_pause: float,
        found: Callable[[Stream], None],
        refused: Callable[[Error], None],
    ) -> None:
        self._credentials, self._hello, self._found, self._refused = credentials, hello, found, refused
        self.choices = choices
        self._round = Round(choices, first_pause)
        self._head_start = patience.head_start()
        """It doubles, since slow dials are more often a crowd than several dead replicas."""
        self._held_until: float | None = None
        """Until when the next dial waits for an earlier one."""
        self._must_stand_back = patience.is_in_crowd
        """It is one of a crowd, and has yet to find a replica that cannot be reached."""
        self._timer: asyncio.TimerHandle | None = None
        self._dials: dict[Stream, asyncio.Task[None]] = {}
        if waiting:
            stream, leave = waiting
            stop = next(stop for stop in self._round.stops if stop.endpoint == stream.endpoint)
            self._take_refusal(stop, stream, _wire.error(leave.problem), leave.stalled)
        self._start_dials()

    def cancel(self) -> None:
        if self._timer:
            self._timer.cancel()
        while self._dials:
            stream, task = self._dials.popitem()
            task.cancel()
            stream.close()

    def _start_dials(self) -> None:
        if self._held_until is not None and self._held_until <= time.monotonic():
            self._held_until, self._head_start = None, min(2 * self._head_start, _LONGEST_HEAD_START)
        while stop := self._round.take_due(is_clear=self._held_until is None):
            if stop.holds_up_others:
                self._held_until = time.monotonic() + self._head_start
            stream = Stream(stop.endpoint, self._credentials, self._hello)
            self._dials[stream] = _thread.spawn(self._await_answer(stop, stream))

        if self._timer:
            self._timer.cancel()
        times = [*self._round.due_times(is_clear=self._held_until is None).values(), self._held_until]
        if (soonest := min((at for at in times if at is not None), default=None)) is not None:
            self._timer = asyncio.get_running_loop().call_later(soonest - time.monotonic(), self._start_dials)

    async def _await_answer(self, stop: Stop, stream: Stream) -> None:
        why: Error | None = None
        stalled: Sequence[str] = ()
        try:
            if leave := await asyncio.wait_for(stream.next_answer(), _DIAL_WITHIN):
                why, stalled = _wire.error(leave.problem), leave.stalled
        except asyncio.TimeoutError:
            why = unreachable(stop.endpoint, "it does not answer")
        except Error as error:
            why = error
        if not self._dials.pop(stream, None):
            return  # The search is over. Before Python 3.12, wait_for may swallow a cancellation.
        if why is None:
            return self._found(stream)
        self._take_refusal(stop, stream, why, stalled)
        self._start_dials()
        self._refused(self._round.most_telling())

    def _take_refusal(self, stop: Stop, stream: Stream, why: Error, stalled: Sequence[str]) -> None:
        if stop.holds_up_others:
            self._held_until = None
            if self._must_stand_back and is_unreachable(why):
                # Several are down, so the crowd is that much larger, and those that are left are fewer.
                self._held_until, self._must_stand_back = time.monotonic() + jitter(self._head_start), False
        if self._round.note_refusal(stop, why, stalled):
            self._dials[stream] = _thread.spawn(self._await_answer(stop, stream))
        else:
            stream.close()
