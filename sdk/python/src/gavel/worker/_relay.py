"""Holds a worker's session for it, times its attempts, and sends their completing transactions.

It runs in a process of its own wherever it can, so that no handler delays any of that. Times are monotonic, which is
one clock for both processes. Whether a handler has been called is no message: see `_permits`.

| to the worker | |
| --- | --- |
| start, stop | of one attempt, which an id names. Dispatch numbers begin again with each session |
| dismiss | none of its handlers is worth waiting for |
| signalled, log, over | |

| from the worker | |
| --- | --- |
| ended, complete, stopped | an ending; a transaction that is to be the ending; it has stopped as it was asked to |
| alive, wind down, crashed | |
| leave | it starts no more handlers, and has asked the rest to stop |
| exit | its process is ending, and they with it |
"""

import asyncio
import itertools
import math
import os
import signal
import socket
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import Any

from .._calls import Call
from .._channel import Dispatcher
from .._link import Options
from ..v1 import exchange_pb2 as pb
from . import _signals
from ._completion import Completer
from ._docket import Docket, Ending
from ._endings import STOPPING
from ._permits import SEEN_WITHIN, Permits
from ._shift import Shift
from .attempt import Attempt

_BUSY_AFTER = 3.0
"""A worker that has not been able to start a handler for this long gets no more jobs, and loses those that it has not
begun. It keeps the others, as any handler does that takes long."""
_LOOK_EVERY = 0.1
LEAVE_WITHIN = 2.0
"""How long the cluster has to take the last endings of a worker that has died."""
_COMMIT_WITHIN = 1.0
"""How much of that time is for completing transactions."""
_OVERDUE_AFTER = 3.0
"""How long after its grace a worker is made to leave. One that can run Python has done that itself."""


@dataclass(eq=False)
class _Held:
    """An attempt that has no final ending yet."""

    id: int
    dispatch: int
    attempt: Attempt
    timeout: float
    """0 if it is not the worker's to time."""
    began_at: float | None = None
    """None until `_has_begun` finds that its handler has been called."""
    is_completing: bool = False
    has_stopped: bool = False
    """Its worker has stopped it unbidden, and has yet to say why."""
    is_timed_out: bool = False
    """The worker has been told so. An ending that crosses that word on its way still stands."""
    is_over: bool = False
    """The cluster has said to stop it, or has been told that it overran. Nothing that it does now would count."""
    pending: "asyncio.TimerHandle | asyncio.Task[None] | None" = None
    """Its next timer, or its completing transaction."""

    @property
    def is_told_to_stop(self) -> bool:
        return self.is_timed_out or self.is_over

    def replace_pending(self, pending: "asyncio.TimerHandle | asyncio.Task[None] | None") -> None:
        if self.pending:
            self.pending.cancel()
        self.pending = pending


class Relay:
    def __init__(
        self, options: Options, name: str, queues: list[str], slots: int, grace: float | None, permits: Permits
    ) -> None:
        self.channel = Dispatcher(self._take)
        self._grace, self._permits = grace, permits
        self._docket = Docket(self._start, self._abandon, self._stop)
        self._shift = Shift(options, name, queues, slots, self._docket)
        self._completer = Completer(self._shift.link)
        self._next_id = itertools.count(1)
        self._by_id: dict[int, _Held] = {}
        self._by_attempt: dict[Attempt, _Held] = {}
        self._by_cell: dict[int, _Held] = {}
        self._alive_at = time.monotonic()
        self._signalled = asyncio.Event()
        self._has_crashed = False
        """Nobody asked the worker to stop, so one of its jobs may be the cause."""
        self._has_left = False
        """The worker has gone, has asked its handlers to stop, or is too busy to."""
        self._has_exited = False
        self._is_overdue = False
        """Its grace is over, and it has not said that it is leaving."""

    async def run(self, connected: socket.socket, worker: int, signals: socket.socket | None) -> None:
        """Returns when the worker has closed the channel."""
        await self.channel.open(connected)
        shift = asyncio.create_task(self._run_shift())
        tasks = [shift, asyncio.create_task(self._watch_worker(worker))]
        if signals:
            tasks.append(asyncio.create_task(self._obey(worker, signals)))
        try:
            await self.channel.closed.wait()
            # A death that follows a signal is no fault of its jobs. One after a mere `shutdown` may be, every time.
            self._has_crashed |= not self._signalled.is_set() and not self._has_left
            self._exit()
            await asyncio.wait([shift], timeout=LEAVE_WITHIN)
        finally:
            self.channel.close()
            self._completer.close()
            for task in tasks:
                task.cancel()

    async def _watch_worker(self, worker: int) -> None:
        while True:
            await asyncio.sleep(_LOOK_EVERY)
            is_busy = time.monotonic() > self._alive_at + _BUSY_AFTER
            self._shift.set_busy(is_busy)
            if is_busy:
                self._take_back_unbegun(self._by_id.values(), "the worker was too busy to start it")
            # It was signalled to stop and cannot, and only its end lets its jobs be handed back.
            if is_busy and self._is_overdue and self._signalled.is_set() and self._by_id and worker == os.getppid():
                os.kill(worker, signal.SIGKILL)
            # Handlers that were told to stop, and hang, would otherwise hold up a shutdown until they are revoked.
            if self._shift.is_winding_down and self._by_id and all(it.is_told_to_stop for it in self._by_id.values()):
                self.channel.send("dismiss")

    async def _run_shift(self) -> None:
        try:
            await self._shift.run()
        except Exception as error:
            self.channel.send("over", error)
        else:
            self.channel.send("over", None)

    async def _obey(self, worker: int, signals: socket.socket) -> None:
        """Acts on the worker's signals, which it may be too busy to notice."""
        is_first = True
        async for _ in _signals.arrivals(signals, self._signalled):
            if is_first:
                is_first = False
                self._wind_down()
                self.channel.send("signalled")
            elif worker in (os.getpid(), os.getppid()):
                os.kill(worker, signal.SIGKILL)

    def _take(self, message: Any) -> None:
        match message:
            case "ended", id_, encoded if held := self._by_id.get(id_):
                self._take_ending(held, Ending.FromString(encoded))
            case "complete", id_, call if held := self._by_id.get(id_):
                self._take_transaction(held, call)
            case "stopped", id_ if held := self._by_id.get(id_):
                # If the worker stopped it unbidden, it is leaving, and `_leave` knows whether that is free.
                if held.is_told_to_stop or self._has_left:
                    self._give_up(held)
                else:
                    held.has_stopped = True
                    held.replace_pending(None)
            case ("alive",):
                self._alive_at = time.monotonic()
            case ("wind down",):
                self._wind_down()
            case ("crashed",):
                self._has_crashed = True
            case ("leave",):
                self._is_overdue = False
                self._leave()
            case ("exit",):
                self._exit()

    def _start(self, dispatch: pb.Dispatch, attempt: Attempt) -> None:
        id_ = next(filter(self._has_free_cell, itertools.islice(self._next_id, self._permits.cells)), None)
        if self._has_left or id_ is None:
            why = STOPPING if self._has_left else "the worker was sent more jobs than it has slots"
            self._shift.finish(attempt, Ending(dispatch=dispatch.number, not_started=why))
            return
        held = _Held(id_, dispatch.number, attempt, dispatch.timeout_ms / 1000)
        self._by_id[id_] = self._by_attempt[attempt] = self._by_cell[id_ % self._permits.cells] = held
        self._permits.grant(id_)
        begin_by = math.inf
        if held.timeout:
            begin_by = time.monotonic() + dispatch.start_within_ms / 1000
            self._time(held)
        fields = {name: value for name, value in vars(attempt).items() if name != "cancelled"}
        self.channel.send("start", held.id, fields, begin_by)

    def _has_free_cell(self, id_: int) -> bool:
        holder = self._by_cell.get(id_ % self._permits.cells)
        return holder is None or self._has_begun(holder)

    def _has_begun(self, held: _Held) -> bool:
        held.began_at = held.began_at or self._permits.used_at(held.id)
        return held.began_at is not None

    def _stop(self, attempt: Attempt) -> None:
        """The cluster holds the attempt's key and slot until it hears that the handler has stopped."""
        if not (held := self._by_attempt.get(attempt)):
            return
        held.is_over = True
        held.replace_pending(None)
        if held.is_completing:
            self._end(held, Ending(stopped={}))
        else:
            self._take_back_unbegun([held], "it was stopped before its handler was called")
            self.channel.send("stop", held.id)

    def _abandon(self, attempt: Attempt) -> None:
        if held := self._by_attempt.get(attempt):
            self._forget(held)
            self.channel.send("stop", held.id)

    def _time(self, held: _Held) -> None:
        if self._has_begun(held) and held.began_at:
            held.replace_pending(self._call_at(held.began_at + held.timeout, self._time_out, held))
        else:
            held.replace_pending(self._call_at(time.monotonic() + max(held.timeout, _LOOK_EVERY), self._time, held))

    def _time_out(self, held: _Held) -> None:
        held.is_timed_out = True
        self.channel.send("stop", held.id)
        held.replace_pending(self._call_at(time.monotonic() + self._shift.lease, self._report_overrun, held))

    def _report_overrun(self, held: _Held) -> None:
        held.is_over = True
        self._shift.finish(held.attempt, Ending(dispatch=held.dispatch, overran={}))

    def _take_ending(self, held: _Held, ending: Ending) -> None:
        has_overrun = held.dispatch in self._docket.unsettled
        self._end(held, Ending(stopped={}) if has_overrun else ending)

    def _take_transaction(self, held: _Held, call: Call) -> None:
        async def complete() -> None:
            ending = await self._completer.complete(call, held.attempt)
            held.pending = None
            self._end(held, ending)

        if held.is_over:
            self._end(held, Ending(stopped={}))
            return
        held.is_completing = True
        held.is_timed_out = False
        held.replace_pending(asyncio.create_task(complete()))

    def _end(self, held: _Held, ending: Ending) -> None:
        self._forget(held)
        ending.dispatch = held.dispatch
        self._shift.finish(held.attempt, ending)

    def _forget(self, held: _Held) -> None:
        held.replace_pending(None)
        self._permits.withdraw(held.id)
        if self._by_cell.get(cell := held.id % self._permits.cells) is held:
            del self._by_cell[cell]
        del self._by_id[held.id]
        del self._by_attempt[held.attempt]

    def _take_back_unbegun(self, among: Iterable[_Held], why: str) -> None:
        if unbegun := self._withdraw_permits(among):
            asyncio.get_running_loop().call_later(SEEN_WITHIN, self._end_unbegun, unbegun, why)

    def _withdraw_permits(self, among: Iterable[_Held]) -> list[_Held]:
        unbegun = [held for held in among if not self._has_begun(held)]
        for held in unbegun:
            self._permits.withdraw(held.id)
        return unbegun

    def _end_unbegun(self, withdrawn: list[_Held], why: str) -> None:
        for held in withdrawn:
            if held.id in self._by_id and not self._has_begun(held):
                self.channel.send("stop", held.id)
                self._end(held, Ending(not_started=why))

    def _wind_down(self) -> None:
        if self._grace is not None and not self._shift.is_winding_down:
            asyncio.get_running_loop().call_later(self._grace + _OVERDUE_AFTER, self._leave_for_it)
        self._shift.wind_down()

    def _leave_for_it(self) -> None:
        self._is_overdue = not self._has_left
        self._leave()

    def _exit(self) -> None:
        self._has_exited = True
        self._leave()

    def _leave(self) -> None:
        self._has_left = True
        self._shift.leave()
        withdrawn = self._withdraw_permits(self._by_id.values())
        asyncio.get_running_loop().call_later(SEEN_WITHIN, self._give_up_handlers, withdrawn)

    def _give_up_handlers(self, withdrawn: list[_Held]) -> None:
        """One that still runs keeps its job, or that job and its key's next would run beside it."""
        self._end_unbegun(withdrawn, STOPPING)
        for held in [held for held in self._by_id.values() if not held.is_completing]:
            if held.has_stopped or self._has_exited:
                self._give_up(held)
            else:
                self.channel.send("stop", held.id)
        asyncio.get_running_loop().call_later(_COMMIT_WITHIN, self._give_up_completions)

    def _give_up_completions(self) -> None:
        for held in [held for held in self._by_id.values() if held.is_completing]:
            self._give_up(held)

    def _give_up(self, held: _Held) -> None:
        if held.is_told_to_stop:
            self._end(held, Ending(stopped={}))
        elif self._has_crashed:
            # The goodbye ends it as a dead worker's job, and the cluster finds which of those is to blame.
            self._forget(held)
            self._shift.drop(held.dispatch)
        else:
            self._end(held, Ending(handed_back=STOPPING))

    @staticmethod
    def _call_at(at: float, action: Callable[[_Held], None], held: _Held) -> asyncio.TimerHandle:
        return asyncio.get_running_loop().call_later(at - time.monotonic(), action, held)
