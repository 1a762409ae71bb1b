"""The process that holds a worker's session, where no handler can keep the interpreter's lock from its heartbeats.

It stands for the worker only while that is alive and running. `_session` starts it, and talks to it.
"""

import asyncio
import contextlib
import itertools
import logging
import os
import signal
import socket
import time
from pathlib import Path

from .. import _log
from .._channel import Channel
from .._link import Options
from . import _signals
from ._docket import Docket, Ending
from ._endings import STOPPING
from ._shift import Shift
from .attempt import Attempt

_BUSY_AFTER = 3.0
"""A worker that has run no Python for this long is given no more jobs. It keeps those that it has, as any handler does
that takes long."""
_LOOK_EVERY = 0.1
_HAND_BACK_WITHIN = 2.0
_OVERDUE_AFTER = 3.0
"""How long after its grace a worker's jobs are handed back for it. One that can run Python has done that itself."""


class Relay:
    """Runs a `Shift` for the worker at the other end of a channel."""

    def __init__(
        self, channel: Channel, options: Options, name: str, queues: list[str], slots: int, grace: float | None
    ) -> None:
        self._channel = channel
        self._grace = grace
        self._shift = Shift(options, name, queues, slots, Docket(self._start, self._stop))
        self._onward = options
        self._next_id = itertools.count()
        self._attempts: dict[int, Attempt] = {}
        self._ids: dict[Attempt, tuple[int, int]] = {}
        """Each with its dispatch."""
        self._is_alone = False
        """The worker has gone, or is too busy to stop."""

    async def run(self, worker: int, signals: socket.socket | None) -> None:
        """Returns when the worker has closed the channel."""
        shift = asyncio.create_task(self._run_shift())
        obeying = asyncio.create_task(self._obey(worker, signals)) if signals else None
        try:
            while message := await self._channel.receive():
                match message:
                    case "finish", id_, ending if attempt := self._attempts.pop(id_, None):
                        del self._ids[attempt]
                        self._shift.finish(attempt, Ending.FromString(ending))
                    case "echo", *_:
                        self._channel.send(*message)
                    case ("wind down",):
                        self._wind_down()
            if self._shift.is_winding_down:
                # It was killed while it was stopping, as by a second signal, and that is no fault of its jobs.
                self._hand_back()
                await asyncio.wait([shift], timeout=_HAND_BACK_WITHIN)
        finally:
            self._channel.close()
            shift.cancel()
            if obeying:
                obeying.cancel()

    async def _obey(self, worker: int, signals: socket.socket) -> None:
        """Acts on the worker's signals, which it may be too busy to notice."""
        is_first = True
        async for _ in _signals.arrivals(signals):
            if is_first:
                is_first = False
                self._wind_down()
                self._channel.send("signalled")
            elif worker in (os.getpid(), os.getppid()):
                os.kill(worker, signal.SIGKILL)

    def _wind_down(self) -> None:
        if self._grace is not None and not self._shift.is_winding_down:
            asyncio.get_running_loop().call_later(self._grace + _OVERDUE_AFTER, self._hand_back)
        self._shift.wind_down()

    def _hand_back(self) -> None:
        self._is_alone = True
        for attempt, (_, dispatch) in list(self._ids.items()):
            self._stop(attempt)
            self._shift.finish(attempt, Ending(dispatch=dispatch, handed_back=STOPPING))

    def watch_worker(self) -> None:
        self._shift.set_busy(time.monotonic() > self._channel.heard_at + _BUSY_AFTER)

    async def _run_shift(self) -> None:
        try:
            await self._shift.run()
        except Exception as error:
            self._channel.send("over", error)
        else:
            self._channel.send("over", None)

    def _start(self, dispatch: int, attempt: Attempt) -> None:
        if self._is_alone:
            self._shift.finish(attempt, Ending(dispatch=dispatch, not_started=STOPPING))
            return
        if self._shift.link.onward is not self._onward:
            self._onward = self._shift.link.onward
            self._channel.send("onward", self._onward)
        id_ = next(self._next_id)
        self._ids[attempt] = id_, dispatch
        self._attempts[id_] = attempt
        fields = {name: value for name, value in vars(attempt).items() if name != "cancelled"}
        self._channel.send("start", id_, dispatch, fields, time.monotonic())

    def _stop(self, attempt: Attempt) -> None:
        if attempt in self._ids:
            id_, _ = self._ids.pop(attempt)
            del self._attempts[id_]
            self._channel.send("stop", id_)


def main(worker: int) -> None:
    """Takes the worker's process id. The channel is standard input."""
    # A signal to all of a service's processes is for the worker to act on.
    for number in signal.SIGHUP, signal.SIGINT, signal.SIGTERM:
        signal.signal(number, signal.SIG_IGN)
    asyncio.run(_serve(worker, socket.socket(fileno=0)))


async def _serve(worker: int, connected: socket.socket) -> None:
    channel = await Channel.over(connected)
    _is_stopped(worker)  # If this cannot be told, it fails while the worker can still do without it.
    channel.send("ready")
    if message := await channel.receive():
        terms, log_level, signals_fd = message
        _log.logger.setLevel(log_level)
        _log.logger.addHandler(_LogForwarder(channel))
        relay = Relay(channel, *terms)
        signals = None if signals_fd is None else socket.socket(fileno=signals_fd)
        relaying = asyncio.create_task(relay.run(worker, signals))
        while not (await asyncio.wait([relaying], timeout=_LOOK_EVERY))[0]:
            # It blocks its own event loop, so that the cluster sees just what it would of a paused worker.
            while _is_stopped(worker):
                time.sleep(_LOOK_EVERY)
            if _has_died(worker):
                # The channel may not show that, since the worker's forked children share it.
                with contextlib.suppress(OSError):
                    connected.shutdown(socket.SHUT_RDWR)
                break
            relay.watch_worker()
        await relaying


def _is_stopped(worker: int) -> bool:
    try:
        state = Path(f"/proc/{worker}/stat").read_bytes().rpartition(b")")[2].split()[0]
    except OSError:
        if not _has_died(worker):
            raise
        return False
    return state in (b"T", b"t") and not _has_died(worker)


def _has_died(worker: int) -> bool:
    return os.getppid() != worker


class _LogForwarder(logging.Handler):
    def __init__(self, channel: Channel) -> None:
        super().__init__()
        self._channel, self._loop = channel, asyncio.get_running_loop()

    def emit(self, record: logging.LogRecord) -> None:
        self._loop.call_soon_threadsafe(self._channel.send, "log", record.levelno, self.format(record))
