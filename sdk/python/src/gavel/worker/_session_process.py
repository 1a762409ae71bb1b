"""The process that holds a worker's session, where no handler can keep the interpreter's lock from its heartbeats.

It stands for the worker only while that is alive and running. `_session` starts it, and talks to it.
"""

import asyncio
import contextlib
import logging
import os
import signal
import socket
import time
from pathlib import Path
from typing import Any

from .. import _grpc, _log
from .._channel import Dispatcher, exchange_once
from ._permits import Permits
from ._relay import Relay

_LOOK_EVERY = 0.1


def main(worker: int) -> None:
    """Takes the worker's process id. The channel is standard input."""
    # A signal to all of a service's processes is for the worker to act on.
    for number in signal.SIGHUP, signal.SIGINT, signal.SIGTERM:
        signal.signal(number, signal.SIG_IGN)
    _grpc.load()
    _is_stopped(worker)  # If this cannot be told, it fails while the worker can still do without it.
    connected = socket.socket(fileno=0)
    connected.setblocking(True)
    if message := exchange_once(connected, "ready"):
        asyncio.run(_serve(worker, connected, *message))


async def _serve(
    worker: int, connected: socket.socket, terms: Any, log_level: int, permits_fd: int, signals_fd: int | None
) -> None:
    options, name, queues, slots, grace = terms
    relay = Relay(options, name, queues, slots, grace, Permits(slots, permits_fd))
    _log.logger.setLevel(log_level)
    _log.logger.addHandler(_LogForwarder(relay.channel))
    signals = None if signals_fd is None else socket.socket(fileno=signals_fd)
    relaying = asyncio.create_task(relay.run(connected, worker, signals))
    while not (await asyncio.wait([relaying], timeout=_LOOK_EVERY))[0]:
        # It blocks its own event loop, so that the cluster sees just what it would of a paused worker.
        while _is_stopped(worker):
            time.sleep(_LOOK_EVERY)
        if _has_died(worker):
            # The channel may not show that, since the worker's forked children share it.
            with contextlib.suppress(OSError):
                connected.shutdown(socket.SHUT_RDWR)
            break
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
    def __init__(self, channel: Dispatcher) -> None:
        super().__init__()
        self._channel, self._loop = channel, asyncio.get_running_loop()

    def emit(self, record: logging.LogRecord) -> None:
        self._loop.call_soon_threadsafe(self._channel.send, "log", record.levelno, self.format(record))
