"""The process that holds a worker's session, where no handler can keep the interpreter's lock from its heartbeats.

It stands for the worker only while that is alive and running. `_session` starts it, and talks to it.
"""

import asyncio
import itertools
import logging
import os
import select
import signal
import socket
import time
from pathlib import Path

from .._link import Options
from ._channel import Channel
from ._docket import Docket, Ending
from ._shift import Shift
from .attempt import Attempt

HUNG_AFTER = 60.0
"""A worker that has run no Python for this long is taken for hung, or it could keep its jobs and take more for ever."""
_LOOK_EVERY = 0.1


class Relay:
    """Runs a `Shift` for the worker at the other end of a channel."""

    def __init__(self, channel: Channel, options: Options, name: str, queues: list[str], slots: int) -> None:
        self._channel = channel
        self._shift = Shift(options, name, queues, slots, Docket(self._start, self._stop))
        self._onward = options
        self._next_id = itertools.count()
        self._attempts: dict[int, Attempt] = {}
        self._ids: dict[Attempt, int] = {}

    async def run(self) -> None:
        """Returns when the worker has closed the channel."""
        shift = asyncio.create_task(self._run_shift())
        try:
            while message := await self._channel.receive():
                match message:
                    case "finish", id_, ending if attempt := self._attempts.pop(id_, None):
                        del self._ids[attempt]
                        self._shift.finish(attempt, Ending.FromString(ending))
                    case "echo", *_:
                        self._channel.send(*message)
                    case ("wind down",):
                        self._shift.wind_down()
        finally:
            self._channel.close()
            shift.cancel()

    async def _run_shift(self) -> None:
        try:
            await self._shift.run()
        except Exception as error:
            self._channel.send("over", error)
        else:
            self._channel.send("over", None)

    def _start(self, dispatch: int, attempt: Attempt) -> None:
        if self._shift.link.onward is not self._onward:
            self._onward = self._shift.link.onward
            self._channel.send("onward", self._onward)
        id_ = self._ids[attempt] = next(self._next_id)
        self._attempts[id_] = attempt
        fields = {name: value for name, value in vars(attempt).items() if name != "cancelled"}
        self._channel.send("start", id_, dispatch, fields, time.monotonic())

    def _stop(self, attempt: Attempt) -> None:
        if (id_ := self._ids.pop(attempt, None)) is not None:
            del self._attempts[id_]
            self._channel.send("stop", id_)


def main(worker: int) -> None:
    """Takes the worker's process id. The channel is standard input."""
    # A signal to all of a service's processes is for the worker to act on.
    for number in signal.SIGINT, signal.SIGTERM:
        signal.signal(number, signal.SIG_IGN)
    asyncio.run(_serve(worker, socket.socket(fileno=0)))


async def _serve(worker: int, connected: socket.socket) -> None:
    channel = await Channel.over(connected)
    _is_stopped(worker)  # If this cannot be told, it fails while the worker can still do without it.
    channel.send("ready")
    if message := await channel.receive():
        terms, log_level, hung_after = message
        log = logging.getLogger("gavel")
        log.setLevel(log_level)
        log.addHandler(_LogForwarder(channel))
        relay = asyncio.create_task(Relay(channel, *terms).run())
        while not (await asyncio.wait([relay], timeout=_LOOK_EVERY))[0]:
            # It blocks its own event loop, so that the cluster sees just what it would of a paused worker.
            while _is_stopped(worker) or (
                time.monotonic() > channel.heard_at + hung_after and not select.select([connected], [], [], 0)[0]
            ):
                time.sleep(_LOOK_EVERY)
        relay.result()


def _is_stopped(worker: int) -> bool:
    """Exits if the worker has died. The channel may not show that, since the worker's forked children share it."""
    try:
        return Path(f"/proc/{worker}/stat").read_bytes().rpartition(b")")[2].split()[0] in (b"T", b"t")
    finally:
        if os.getppid() != worker:
            os._exit(0)


class _LogForwarder(logging.Handler):
    def __init__(self, channel: Channel) -> None:
        super().__init__()
        self._channel = channel

    def emit(self, record: logging.LogRecord) -> None:
        self._channel.send("log", record.levelno, self.format(record))
