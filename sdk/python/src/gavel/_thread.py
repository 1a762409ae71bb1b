"""The thread on which the SDK does its I/O.

So blocking and asyncio programs share one implementation, and a handler that blocks cannot delay a cancellation.
"""

import asyncio
import contextlib
import os
import queue
import threading
from collections.abc import Callable, Coroutine
from typing import Any, Generic, TypeVar, cast

from . import _grpc

T = TypeVar("T")

_lock = threading.RLock()  # A signal handler may need it while its own thread has it.
_loops: dict[int, asyncio.AbstractEventLoop] = {}
"""By process id. A forked child keeps its parent's, whose finalizer would change the selector that the two share."""
_thread: threading.Thread | None = None
_tasks: set[asyncio.Task[None]] = set()


def loop() -> asyncio.AbstractEventLoop:
    """The thread's event loop. It starts when it is first needed in each process."""
    global _thread
    with _lock:
        if (own := _loops.get(os.getpid())) is None:
            own = asyncio.new_event_loop()
            _thread = threading.Thread(target=own.run_forever, name="gavel", daemon=True)
            _thread.start()
            own = _loops.setdefault(os.getpid(), own)
        return own


def _after_fork() -> None:
    global _lock
    _lock = threading.RLock()  # Another thread may have held it.


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_after_fork)


class Inbox(Generic[T]):
    """Carries values from the thread to the event loop that makes it."""

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._values: asyncio.Queue[T] = asyncio.Queue()

    def put(self, value: T) -> None:
        with contextlib.suppress(RuntimeError):  # The loop has closed, and its tasks with it.
            self._loop.call_soon_threadsafe(self._values.put_nowait, value)

    async def get(self) -> T:
        return await self._values.get()


class BlockingInbox(Generic[T]):
    """Carries values from the thread to any other. Its coroutine never yields."""

    def __init__(self) -> None:
        if threading.current_thread() is _thread:
            raise RuntimeError("a blocking call on the SDK's own thread, as from a log handler, would wait for itself")
        self._values: queue.SimpleQueue[T] = queue.SimpleQueue()

    def put(self, value: T) -> None:
        self._values.put(value)

    async def get(self) -> T:
        return self._values.get()


def tidy(action: Callable[[], None]) -> None:
    """Runs an action on the thread, unless that has never been needed."""
    if (own := _loops.get(os.getpid())) and _grpc.can_run():
        own.call_soon_threadsafe(action)


def spawn(work: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
    """Starts a task from the thread, and keeps it from the garbage collector."""
    task = asyncio.create_task(work)
    _tasks.add(task)
    task.add_done_callback(_tasks.discard)
    return task


def run_blocking(coroutine: Coroutine[Any, Any, T]) -> T:
    """Runs a coroutine that never yields, on the caller's thread and with no event loop."""
    try:
        coroutine.send(None)
    except StopIteration as returned:
        return cast(T, returned.value)
    raise AssertionError("a client's method waited for something other than its inbox")
