"""The worker, as a program sees it."""

import asyncio
import contextlib
import inspect
import logging
import multiprocessing
import secrets
import socket
import threading
from collections.abc import Callable, Iterable
from typing import TypeVar

from .. import _grpc, _log, _wire
from .._link import Options
from ..credentials import Credentials
from ..model import Seconds
from . import _event_loop, _signals
from ._executor import Executor, wait_despite_cancellation
from ._session import Session
from .attempt import Handler, Hook

H = TypeVar("H", bound=Handler)
K = TypeVar("K", bound=Hook)

_HAND_BACK_WITHIN = 2.0
"""How long a worker that has stopped its handlers waits for the cluster to take their jobs back."""


class Worker:
    """Takes jobs from a cluster, and keeps its lease while it runs them.

    Args:
        endpoints, cluster, fixed_endpoints, zone, credentials, keepalive_timeout: As for a client.
        name: Random by default. A worker that restarts under the same name gives up its old jobs at once, without
            waiting for the lease to run out.
        slots: How many jobs to run at once.
        grace: How long a shutdown waits for jobs, before it cancels them and hands them back. No limit by default.
    """

    def __init__(
        self,
        endpoints: str | Iterable[str] | None = None,
        *,
        name: str | None = None,
        slots: int = 1,
        grace: Seconds | None = None,
        cluster: str | None = None,
        fixed_endpoints: bool = False,
        zone: str | None = None,
        credentials: Credentials | None = None,
        keepalive_timeout: float = 0.25,
    ) -> None:
        if slots < 1:
            raise ValueError("a worker needs at least one slot")
        self._options = Options(endpoints, cluster, credentials, keepalive_timeout, fixed_endpoints, zone)
        self._name, self._slots = name, slots
        self._handlers: dict[str, Handler] = {}
        self._hooks: list[Hook] = []
        self._session: Session | None = None
        self._siblings: _event_loop.Siblings | None = None
        self._grace = None if grace is None else _wire.in_seconds(grace)
        self._has_run = False
        self._is_shut_down = False
        self._begin_grace: Callable[[], object] = lambda: None

    def handler(self, queue: str) -> Callable[[H], H]:
        """Decorates the function that serves a queue. It takes an `Attempt`, and returns a result or a `Finish`.

        An exception fails the attempt, and the job is tried again unless it is a `PermanentFailure`. See also `Snooze`.
        What it returns is awaited for as long as it is awaitable. A result that shows work to be undone fails the job.
        If any other is too large or cannot be encoded, the job succeeds with a note in its place.
        If the attempt is taken away, a coroutine is cancelled. Any other function runs on a thread, and should watch
        `attempt.cancelled` if it takes long.
        """

        def register(function: H) -> H:
            if self._has_run:
                raise RuntimeError(f"a worker's queues are fixed once it runs; serve {queue!r} with another Worker")
            if queue in self._handlers:
                raise ValueError(f"queue {queue!r} has a handler already")
            self._handlers[queue] = function
            return function

        return register

    def around(self, hook: K) -> K:
        """Decorates a function that takes an `Attempt`, and returns a context manager to enter around its handler.

        That happens on the handler's own thread or task, within the job's timeout, and the first hook is outermost.
        A coroutine's hook may be asynchronous. What a hook raises counts as the handler's, and it can suppress nothing.
        """
        if self._has_run:
            raise RuntimeError("a worker's hooks are fixed once it runs")
        if inspect.isgeneratorfunction(hook) or inspect.isasyncgenfunction(hook) or inspect.iscoroutinefunction(hook):
            raise TypeError(
                "a hook must return a context manager; put @contextlib.contextmanager, or @asynccontextmanager, "
                "below @worker.around"
            )
        self._hooks.append(hook)
        return hook

    def run(self) -> None:
        """Blocks while it `serve`s. On the main thread, SIGINT or SIGTERM shuts it down, and a second one kills it."""
        if _is_in_a_pools_import():  # Before signals are caught, or the pool could not terminate its child.
            return
        gets_signals = threading.current_thread() is threading.main_thread()
        with _signals.caught(self.shutdown) if gets_signals else contextlib.nullcontext() as signals:
            _event_loop.run(self._serve(signals, owns_loop=True))

    async def serve(self) -> None:
        """Runs jobs until `shutdown`. If it is cancelled, or cannot go on, as after `Replaced`, so are they.

        Jobs that it cancels because it is stopping are handed back, which costs them no attempt. If the stop follows an
        exception in the program's own tasks, they count as those of a worker that has died.
        """
        if not _is_in_a_pools_import():
            await self._serve(None, owns_loop=False)

    def shutdown(self) -> None:
        """Makes the worker take no more jobs, finish and report those it has, and return. Any thread may call it."""
        self._is_shut_down = True
        if self._siblings:
            self._siblings.is_expecting_failures = True
        if self._session:
            self._session.wind_down()
            self._begin_grace()

    async def _serve(self, signals: socket.socket | None, *, owns_loop: bool) -> None:
        if not self._handlers:
            raise ValueError("the worker has no handlers; decorate one with @worker.handler(QUEUE)")
        if self._has_run:
            raise RuntimeError("a worker runs once; make another")
        if library := _grpc.green_threads():
            raise RuntimeError(f"a worker does not work under {library}'s monkey patching; use a process without it")
        self._has_run = True

        name = self._name or f"worker-{secrets.token_hex(8)}"
        session = Session(self._options, name, list(self._handlers), self._slots, self._grace, signals)
        executor = Executor(self._handlers, self._hooks, self._slots, session)
        if (grace := self._grace) is not None:
            loop = asyncio.get_running_loop()
            self._begin_grace = lambda: executor.on_loop(loop.call_later, grace, executor.dismiss)
        self._session, self._siblings = session, executor.siblings
        if self._is_shut_down:
            executor.siblings.close()
            return

        _event_loop.watch_for_a_crash(executor.dismissal, session.blame_jobs, may_be_cancelled=not owns_loop)
        session.open(executor)
        async with contextlib.AsyncExitStack() as last_first:
            last_first.push_async_callback(_end_session, session, executor)
            last_first.push_async_callback(executor.join)
            last_first.callback(session.leave)
            last_first.push_async_callback(executor.stop_all)
            last_first.callback(self.shutdown)
            await executor.dismissal
        if session.over.done():
            session.over.result()


async def _end_session(session: Session, executor: Executor) -> None:
    if not executor.is_idle():
        session.linger()
        return
    try:
        await wait_despite_cancellation(session.over.done, _HAND_BACK_WITHIN)
    finally:
        session.close()


def _is_in_a_pools_import() -> bool:
    """It warns if so. An exception would not do: a pool replaces each child that fails, so its job would never end."""
    is_importing = bool(getattr(multiprocessing.current_process(), "_inheriting", False))
    if is_importing:
        message = 'multiprocessing is importing the program, so no worker runs; use `if __name__ == "__main__":`'
        _log.log(logging.WARNING, message)
    return is_importing
