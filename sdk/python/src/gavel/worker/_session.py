"""A worker's end of its session, which `_session_process` holds for it. It all happens on the SDK's own thread."""

import asyncio
import contextlib
import logging
import os
import socket
import sys
import time
from collections.abc import AsyncIterator

from .. import _log, _thread
from .._channel import Channel, spawn
from .._link import Options
from . import _session_process
from ._crew import Crew
from ._docket import Ending
from .attempt import Attempt

_ALIVE_EVERY = 1.0
_STALE_AFTER = 0.1


class Session:
    def __init__(
        self,
        options: Options,
        name: str,
        queues: list[str],
        slots: int,
        grace: float | None,
        crew: Crew,
        signals: socket.socket | None,
    ) -> None:
        self.onward = options
        """For a client of the same cluster, with what the session has learned. Any thread may read it."""
        self._terms, self._crew = (options, name, queues, slots, grace), crew
        self._signals = signals
        self._channel: Channel | None = None
        self._is_winding_down = False
        self._attempts: dict[int, Attempt] = {}
        self._ids: dict[Attempt, int] = {}

    async def run(self) -> None:
        """Returns after `wind_down`, once every job has been reported. However it ends, the rest are stopped."""
        async with contextlib.AsyncExitStack() as stack:
            try:
                channel = await stack.enter_async_context(self._in_a_process())
            except OSError as error:
                _log.log(
                    logging.WARNING,
                    "a handler that keeps the interpreter's lock can cost this worker its lease: %s",
                    error,
                )
                channel = await self._on_this_thread()
            stack.callback(channel.close)
            stack.callback(_thread.spawn(_show_life(channel)).cancel)
            self._channel = channel
            if self._is_winding_down:
                self.wind_down()
            try:
                await self._listen(channel)
            finally:
                for attempt in self._ids:
                    self._crew.stop(attempt)

    def wind_down(self) -> None:
        """Asks for no more jobs."""
        self._is_winding_down = True
        if self._channel:
            self._channel.send("wind down")

    def finish(self, attempt: Attempt, ending: Ending) -> None:
        if self._channel and (id_ := self._ids.pop(attempt, None)) is not None:
            del self._attempts[id_]
            self._channel.send("finish", id_, ending.SerializeToString())

    async def _listen(self, channel: Channel) -> None:
        while message := await channel.receive():
            match message:
                case "start", id_, dispatch, fields, sent_at:
                    attempt = self._attempts[id_] = Attempt(**fields)
                    self._ids[attempt] = id_
                    if time.monotonic() < sent_at + _STALE_AFTER:
                        self._crew.start(dispatch, attempt)
                    else:
                        # It has waited for the interpreter's lock, and so may its "stop". The echo comes after that.
                        channel.send("echo", id_, dispatch)
                case "echo", id_, dispatch if wanted := self._attempts.get(id_):
                    self._crew.start(dispatch, wanted)
                case "stop", id_ if stopped := self._attempts.pop(id_, None):
                    del self._ids[stopped]
                    self._crew.stop(stopped)
                case ("signalled",):
                    # If another thread got the signal, the main one must wake to run Python's handler for it.
                    self._crew.wake()
                case "onward", options:
                    self.onward = options
                case "log", level, text:
                    _log.log(level, "%s", text)
                case "over", None:
                    return
                case "over", error:
                    raise error
        raise RuntimeError("the process that held the worker's session has died; start the worker again")

    @contextlib.asynccontextmanager
    async def _in_a_process(self) -> AsyncIterator[Channel]:
        if sys.platform != "linux":
            raise OSError("heartbeats from another process need Linux")
        ours, theirs = socket.socketpair()
        with theirs, contextlib.closing(await Channel.over(ours)) as channel:
            signals_fd = self._signals.fileno() if self._signals else None
            process = spawn(_session_process.__name__, theirs, *([] if signals_fd is None else [signals_fd]))
            theirs.close()
            try:
                if not await channel.receive():
                    raise OSError("the process for its heartbeats did not start")
                channel.send(self._terms, _log.logger.getEffectiveLevel(), signals_fd)
                yield channel
            finally:
                process.kill()
                process.wait()

    async def _on_this_thread(self) -> Channel:
        ours, theirs = [await Channel.over(end) for end in socket.socketpair()]
        _thread.spawn(_session_process.Relay(theirs, *self._terms).run(os.getpid(), self._signals))
        return ours


async def _show_life(channel: Channel) -> None:
    while True:
        await asyncio.sleep(_ALIVE_EVERY)
        channel.send("alive")
