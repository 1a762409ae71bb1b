"""The thread on which the SDK does its I/O.

So blocking and asyncio programs share one implementation, and a handler that blocks cannot delay a cancellation.
"""

import asyncio
import contextlib
import os
import queue
import sys
import threading
from collections.abc import Callable, Coroutine
from typing import Any, Generic, TypeVar

T = TypeVar("T")

_lock = threading.RLock()  # A signal handler may need it while its own thread has it.
_loop: asyncio.AbstractEventLoop | None = None
_thread: threading.Thread | None = None
_pid = 0
_tasks: set[asyncio.Task[None]] = set()


def obstacle() -> str | None:
    """Why gRPC cannot run in this process, where it would hang."""
    if _pid not in (0, os.getpid()):
        return "gRPC does not survive a fork; to run a worker, fork before the first call to Gavel, or spawn instead"
    if (monkey := sys.modules.get("gevent.monkey")) and monkey.is_anything_patched():
        return "gRPC does not work under gevent's monkey patching; run a worker in a process without it"
    return None


def loop() -> asyncio.AbstractEventLoop:
    """The thread's event loop. It starts when it is first needed, so a program may fork until then."""
    global _loop, _thread, _pid
    if why := obstacle():
        raise RuntimeError(why)
    with _lock:
        if _loop is None:
            _loop, _pid = asyncio.new_event_loop(), os.getpid()
            _thread = threading.Thread(target=_loop.run_forever, name="gavel", daemon=True)
            _thread.start()
        return _loop


async def run(work: Coroutine[Any, Any, T]) -> T:
    """Awaits work on the thread, from any event loop."""
    if asyncio.get_running_loop() is _loop:
        return await work
    return await asyncio.wrap_future(asyncio.run_coroutine_threadsafe(work, loop()))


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
    if _loop and not obstacle():
        _loop.call_soon_threadsafe(action)


def spawn(work: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
    """Starts a task from the thread, and keeps it from the garbage collector."""
    task = asyncio.create_task(work)
    _tasks.add(task)
    task.add_done_callback(_tasks.discard)
    return task
