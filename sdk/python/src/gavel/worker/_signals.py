"""Turns SIGINT and SIGTERM into a worker's shutdown, in its own process and in no child that it forks."""

import asyncio
import contextlib
import os
import signal
import socket
import threading
import time
from collections.abc import AsyncIterator, Callable, Iterator
from typing import Any

_SIGNALS = (signal.SIGINT, signal.SIGTERM)
_ECHO_WITHIN = 0.05
"""Signals this close together are one: `timeout` sends its own to the process, and then to the process's group."""

_replaced: dict[signal.Signals, Any] = {}
"""The program's own handlers, while the signals are caught."""
_forking = threading.local()


@contextlib.contextmanager
def caught(action: Callable[[], None]) -> Iterator[socket.socket]:
    """The first signal runs the action on the main thread, and a second kills the process.

    Both need the main thread to run Python, which a busy handler can prevent. So the interpreter also writes each
    signal, without taking its lock, to the socket that this yields, for `arrivals` to read in another process.
    """

    def on_signal(*_: object) -> None:
        action()
        time.sleep(_ECHO_WITHIN)
        for number in _SIGNALS:
            signal.signal(number, signal.SIG_DFL)

    reader, writer = socket.socketpair()
    with reader, writer:
        writer.setblocking(False)
        earlier_wakeup_fd = signal.set_wakeup_fd(writer.fileno(), warn_on_full_buffer=False)
        _replaced.update({number: signal.getsignal(number) for number in _SIGNALS})
        for number in _SIGNALS:
            signal.signal(number, on_signal)
            signal.siginterrupt(number, False)
        try:
            yield reader
        finally:
            signal.set_wakeup_fd(earlier_wakeup_fd)
            _restore_handlers()


async def arrivals(reader: socket.socket, has_begun: asyncio.Event) -> AsyncIterator[int]:
    """Each SIGINT and SIGTERM that has been `caught`, once its echo is over. The event is set without that wait."""
    reader.setblocking(False)
    while numbers := await asyncio.get_running_loop().sock_recv(reader, 64):
        if number := next((number for number in numbers if number in _SIGNALS), None):
            has_begun.set()
            await asyncio.sleep(_ECHO_WITHIN)
            with contextlib.suppress(BlockingIOError):
                reader.recv(64)
            yield number


def _restore_handlers() -> None:
    while _replaced:
        number, handler = _replaced.popitem()
        signal.signal(number, handler or signal.SIG_DFL)


def _block() -> None:
    """Holds back a signal that is sent to the child before it has its own handlers."""
    _forking.mask = signal.pthread_sigmask(signal.SIG_BLOCK, _SIGNALS) if _replaced else None


def _unblock() -> None:
    if (mask := getattr(_forking, "mask", None)) is not None:
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)


def _part_from_parent() -> None:
    if _replaced:
        # Or the child's signals would be read from the socket as the worker's own.
        signal.set_wakeup_fd(-1)
        _restore_handlers()
    _unblock()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=_block, after_in_parent=_unblock, after_in_child=_part_from_parent)
