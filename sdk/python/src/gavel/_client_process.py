"""The process that makes a program's calls when gRPC cannot run in the program's own: after a fork, or under gevent.

Each call has a socket of its own, whose other end is passed to that process. So the caller needs no thread, waits as it
would for any socket, and cancels a call by closing it.
"""

import asyncio
import contextlib
import itertools
import os
import signal
import socket
import subprocess
import threading
import time
import weakref
from typing import Any, Literal, cast

from ._channel import Channel, exchange, spawn
from ._link import Options
from ._retry import Caller
from .errors import OutcomeUnknown, Unavailable
from .v1 import exchange_pb2 as pb

_LATE_AFTER = 5.0
"""How long after a call's deadline the process is taken to be stuck."""

_ids = itertools.count()


class _Process:
    """A program's handle on the process."""

    def __init__(self) -> None:
        self._lock = threading.RLock()
        self._child: tuple[subprocess.Popen[bytes], socket.socket] | None = None
        self.dropped: list[int] = []
        """Clients that are gone. The next call passes them on, since a finalizer must not wait."""

    def open_call(self) -> socket.socket:
        with self._lock:
            if not self._child or self._child[0].poll() is not None:
                control, theirs = socket.socketpair()
                with theirs:
                    self._child = spawn(__name__, theirs), control
            ours, theirs = socket.socketpair()
            with theirs:
                socket.send_fds(self._child[1], [b"."], [theirs.fileno()])
            return ours


_processes: dict[int, _Process] = {}
"""By the id of the process that started it, so that a forked child starts its own."""


def _note_dropped(client: int) -> None:
    if process := _processes.get(os.getpid()):
        process.dropped.append(client)


class RemoteCaller:
    """Stands for a `Caller` in the process. If it `blocks`, its coroutines never yield."""

    def __init__(self, options: Options, *, blocks: bool) -> None:
        self._options, self._blocks, self._id = options, blocks, next(_ids)
        weakref.finalize(self, _note_dropped, self._id).atexit = False

    async def call(self, key: str, request: pb.Request, kind: Literal["transaction", "job"], within: float) -> pb.Reply:
        match await self._ask(key, within, (key, request.SerializeToString(), kind, time.monotonic() + within)):
            case (Exception() as error,):
                raise error
            case (reply,):
                return pb.Reply.FromString(cast(bytes, reply))
        detail = "the process that made this call was lost before it answered; try again with the same key"
        raise OutcomeUnknown("outcome_unknown", detail, key)

    async def close(self) -> None:
        await self._ask("", 0, None)

    async def _ask(self, key: str, within: float, call: object) -> Any:
        process = _processes.get(os.getpid()) or _processes.setdefault(os.getpid(), _Process())
        try:
            connected = process.open_call()
        except OSError as error:
            raise Unavailable("no_quorum", f"cannot use a child process for this call: {error}", key) from error
        dropped, process.dropped = process.dropped, []
        message = self._id, self._options, call, dropped
        if self._blocks:
            with connected:
                connected.settimeout(min(within + _LATE_AFTER, threading.TIMEOUT_MAX))
                return exchange(connected, *message)
        with contextlib.closing(await Channel.over(connected)) as channel, contextlib.suppress(asyncio.TimeoutError):
            channel.send(*message)
            return await asyncio.wait_for(channel.receive(), within + _LATE_AFTER)
        return None


def main(_program: int) -> None:
    """Serves until the program closes standard input, over which the calls' sockets arrive."""
    # A signal to all of a service's processes is for the program to act on.
    for number in signal.SIGHUP, signal.SIGINT, signal.SIGTERM:
        signal.signal(number, signal.SIG_IGN)
    loop = asyncio.new_event_loop()
    threading.Thread(target=loop.run_forever, daemon=True).start()
    control, callers = socket.socket(fileno=0), dict[int, Caller]()
    control.setblocking(True)
    answering = set()
    while (received := socket.recv_fds(control, 1, 1))[0]:
        for descriptor in received[1]:
            answer = asyncio.run_coroutine_threadsafe(_answer(socket.socket(fileno=descriptor), callers), loop)
            answering.add(answer)
            answer.add_done_callback(answering.discard)
    os._exit(0)


async def _answer(connected: socket.socket, callers: dict[int, Caller]) -> None:
    with contextlib.closing(await Channel.over(connected)) as channel:
        if not (message := await channel.receive()):
            return
        client, options, call, dropped = message
        for gone in dropped:
            if caller := callers.pop(gone, None):
                await caller.close()
        caller = callers.get(client) or callers.setdefault(client, Caller(options))
        if call is None:
            await caller.close()
            return
        key, request, kind, deadline = call
        calling = asyncio.create_task(
            caller.call(key, pb.Request.FromString(request), kind, max(deadline - time.monotonic(), 0))
        )
        hang_up = asyncio.create_task(channel.receive())
        await asyncio.wait([calling, hang_up], return_when=asyncio.FIRST_COMPLETED)
        hang_up.cancel()
        if not calling.cancel():
            channel.send(calling.exception() or calling.result().SerializeToString())
