"""Turns SIGINT and SIGTERM into a worker's shutdown, in its own process and in no child that it forks."""

import asyncio
import contextlib
import os
import signal
import threading
from collections.abc import Callable, Iterator
from typing import Any

_SIGNALS = (signal.SIGINT, signal.SIGTERM)

_replaced: dict[signal.Signals, Any] = {}
"""The program's own handlers, while the signals are caught."""
_forking = threading.local()


@contextlib.contextmanager
def caught(action: Callable[[], None]) -> Iterator[None]:
    """The first signal runs the action on the main thread's event loop, and a second kills the process."""
    loop = asyncio.get_running_loop()

    def on_signal() -> None:
        action()
        for number in _SIGNALS:
            signal.signal(number, signal.SIG_DFL)

    _replaced.update({number: signal.getsignal(number) for number in _SIGNALS})
    for number in _SIGNALS:
        loop.add_signal_handler(number, on_signal)
    try:
        yield
    finally:
        for number in _SIGNALS:
            loop.remove_signal_handler(number)
        _restore_handlers()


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
        # The event loop learns of signals through a socket. The parent would read the child's from it as its own.
        signal.set_wakeup_fd(-1)
        _restore_handlers()
    _unblock()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=_block, after_in_parent=_unblock, after_in_child=_part_from_parent)
