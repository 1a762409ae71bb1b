"""The process that makes a program's calls when gRPC cannot run in the program's own, as `_grpc` judges.

Each call or batch has a socket of its own, whose other end is passed to that process. So the caller needs no thread,
waits as it would for any socket, and cancels by closing it.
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
from collections.abc import Callable
from typing import Any

from . import _grpc
from ._batch import Batch
from ._calls import Call, Results, TakeResults
from ._channel import Channel, NoInterpreter, exchange, spawn
from ._link import Link, Options
from .errors import Error, Invalid, OutcomeUnknown, Unavailable
from .v1 import exchange_pb2 as pb

_LATE_AFTER = 5.0
"""How long after a call's deadline the process is taken to be stuck."""

_ids = itertools.count()

_Learned = tuple[Options, int, dict[int, int]]
"""What comes with results: a link's `onward` and `lineage`, and the lineage of each call that is left in doubt."""


class _Process:
    """A program's handle on the process."""

    def __init__(self) -> None:
        self._lock = threading.RLock()
        self._child: tuple[subprocess.Popen[bytes], socket.socket] | None = None
        self.dropped: list[int] = []
        """Clients that are gone. The next call passes them on, since a finalizer must not wait."""
        self.linked: set[int] = set()
        """The clients that the running process is known to have links for."""

    def open_call(self) -> socket.socket:
        with self._lock:
            if not self._child or self._child[0].poll() is not None:
                control, theirs = socket.socketpair()
                with theirs:
                    self._child = spawn(__name__, theirs), control
                self.linked = set()
            ours, theirs = socket.socketpair()
            with theirs:
                socket.send_fds(self._child[1], [b"."], [theirs.fileno()])
            return ours


_processes: dict[int, _Process] = {}
"""By the id of the process that started it, so that a forked child starts its own."""


def _note_dropped(client: int) -> None:
    if process := _processes.get(os.getpid()):
        process.dropped.append(client)
        process.linked.discard(client)


class RemoteCaller:
    """Stands for a client's link in the process. If it `blocks`, its coroutines never yield.

    The client's own `link` carries nothing meanwhile, but remembers its cluster and its unanswered keys, for the next
    such process: that of a forked child, or the successor of one that has died.
    """

    def __init__(self, link: Link, *, blocks: bool) -> None:
        self._link, self._blocks, self._id = link, blocks, next(_ids)
        weakref.finalize(self, _note_dropped, self._id).atexit = False

    async def call(self, calls: dict[int, Call], deadline: float, take: TakeResults) -> None:
        unanswered = dict(calls)

        def note_doubt(call: Call, lineage: int) -> None:
            if not call.is_read and call.body != "unary_write":
                self._link.unanswered.note(call.key, call.job_keys(), lineage)

        def take_encoded(results: list[tuple[int, bytes | Error]] | Exception, learned: _Learned) -> bool:
            linked.add(self._id)
            self._link.onward, self._link.lineage, doubts = learned
            if isinstance(results, Exception):
                raise results
            for index, lineage in doubts.items():
                note_doubt(calls[index], lineage)
            for index, _ in results:
                del unanswered[index]
            take([(index, it if isinstance(it, Error) else pb.Reply.FromString(it)) for index, it in results])
            return not unanswered

        try:
            connected = _own_process().open_call()
        except OSError as error:
            detail = f"cannot use a child process for this call: {error}"
            is_lasting = isinstance(error, NoInterpreter | FileNotFoundError | PermissionError)
            kind, code = (Invalid, "invalid") if is_lasting else (Unavailable, "overloaded")
            take([(index, kind(code, detail, call.key)) for index, call in calls.items()])
            return
        linked = _own_process().linked
        await self._ask(connected, max(deadline - time.monotonic(), 0), (calls, deadline), take_encoded)
        for call in unanswered.values():
            note_doubt(call, self._link.lineage)
        detail = "the process that made this call was lost before it answered; try again with the same key"
        take([(index, OutcomeUnknown("outcome_unknown", detail, call.key)) for index, call in unanswered.items()])

    async def close(self) -> None:
        with contextlib.suppress(OSError):  # With no process, there is nothing to close.
            await self._ask(_own_process().open_call(), 0, None, lambda _: True)

    async def _ask(self, connected: socket.socket, within: float, batch: object, take: Callable[..., bool]) -> None:
        """Passes each answer to `take`, until that says that it was the last."""
        process = _own_process()
        dropped, process.dropped = process.dropped, []
        notes = None if self._id in process.linked else self._link.unanswered
        message = self._id, self._link.onward, notes, batch, dropped
        if self._blocks:
            connected.settimeout(min(within + _LATE_AFTER, threading.TIMEOUT_MAX))
            with connected, contextlib.closing(exchange(connected, *message)) as answers:
                for answer in answers:
                    if take(*answer):
                        break
            return
        with contextlib.closing(await Channel.over(connected)) as channel:
            channel.send(*message)
            while answer := await _receive_within(channel, within + _LATE_AFTER):
                if take(*answer):
                    break


def _own_process() -> _Process:
    return _processes.get(os.getpid()) or _processes.setdefault(os.getpid(), _Process())


async def _receive_within(channel: Channel, seconds: float) -> Any:
    with contextlib.suppress(asyncio.TimeoutError):
        return await asyncio.wait_for(channel.receive(), seconds)


def main(_program: int) -> None:
    """Serves until the program closes standard input, over which the calls' sockets arrive."""
    # A signal to all of a service's processes is for the program to act on.
    for number in signal.SIGHUP, signal.SIGINT, signal.SIGTERM:
        signal.signal(number, signal.SIG_IGN)
    _grpc.load()
    loop = asyncio.new_event_loop()
    threading.Thread(target=loop.run_forever, daemon=True).start()
    control, links = socket.socket(fileno=0), dict[int, Link]()
    control.setblocking(True)
    answering = set()
    while (received := socket.recv_fds(control, 1, 1))[0]:
        for descriptor in received[1]:
            answer = asyncio.run_coroutine_threadsafe(_answer(socket.socket(fileno=descriptor), links), loop)
            answering.add(answer)
            answer.add_done_callback(answering.discard)
    os._exit(0)


async def _answer(connected: socket.socket, links: dict[int, Link]) -> None:
    with contextlib.closing(await Channel.over(connected)) as channel:
        if not (message := await channel.receive()):
            return
        client, options, notes, asked, dropped = message
        for gone in dropped:
            if link := links.pop(gone, None):
                link.close()
        if not (link := links.get(client)):
            link = links[client] = Link(options)
            link.unanswered = notes or link.unanswered
        if asked is None:
            link.close()
            return

        def deliver(results: Results | Exception) -> None:
            if isinstance(results, Exception):
                channel.send(results, (link.onward, link.lineage, {}))
                return
            encoded = [(index, it if isinstance(it, Error) else it.SerializeToString()) for index, it in results]
            doubts = {index: link.lineage_for(it.key, ()) for index, it in results if isinstance(it, OutcomeUnknown)}
            channel.send(encoded, (link.onward, link.lineage, doubts))

        calls, deadline = asked
        with contextlib.closing(Batch(link, calls, deadline, deliver)) as batch:
            batch.step()
            # The program hangs up once it has every result, or to cancel.
            await channel.receive()
