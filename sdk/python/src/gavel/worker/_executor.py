"""Runs handlers: coroutines on the program's event loop, and other functions on threads.

Each handler's start and end are reported from its own thread, so a plain function never waits for the event loop.
"""

import asyncio
import concurrent.futures
import contextlib
import contextvars
import functools
import inspect
import logging
import os
import sys
import threading
import time
import traceback
import types
from collections.abc import Awaitable, Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, Protocol, cast

from .. import _completing, _log, _wire
from . import _hooks
from ._docket import Ending
from ._endings import STOPPING, Outcome, after_error, after_return
from ._event_loop import Dismissal, Siblings
from ._threads import Threads, helpers, note_helper, watch_pools
from .attempt import Attempt, Handler, Hook

_END_WITHIN = 2.0
"""How long cancelled handlers have to clean up when the worker stops."""
_NO_HOOKS = contextlib.nullcontext()


class Reporter(Protocol):
    """Any thread may call it."""

    def begin(self, id_: int) -> bool:
        """Says that a handler is being called, unless it may no longer be. It keeps the interpreter's lock."""

    def end(self, id_: int, outcome: Outcome | None) -> None:
        """With None, the handler has stopped as it was asked to."""


@dataclass(eq=False)
class _Run:
    id: int
    attempt: Attempt
    begin_by: float
    has_begun: bool = False
    is_stopped: bool = False
    """It has been asked to stop, so whatever it returns is no sign that its work is done."""
    task: "asyncio.Task[None] | None" = None
    has_entered: bool = False
    """Its task has got as far as the handler's code, and so will see to its ending."""
    helpers: "set[concurrent.futures.Future[Any]]" = field(default_factory=set)


class Executor:
    """Made on the program's event loop, which `dismiss`, `stop_all` and `join` belong to. Times are monotonic."""

    def __init__(self, handlers: Mapping[str, Handler], hooks: Sequence[Hook], slots: int, reporter: Reporter) -> None:
        watch_pools()
        self._handlers, self._hooks, self._reporter = handlers, hooks, reporter
        self._loop = asyncio.get_running_loop()
        self._context = contextvars.copy_context()
        self._coroutine_queues = {queue for queue, it in handlers.items() if inspect.iscoroutinefunction(it)}
        self._threads = Threads(slots)
        self._tasks: set[asyncio.Task[None]] = set()
        self._lock = threading.Lock()
        """Makes each run either begin or be refused."""
        self._runs: dict[int, _Run] = {}
        self._is_closed = False
        self.needs_loop = bool(self._coroutine_queues)
        self.siblings = Siblings(lambda: set(self._runs))
        self.dismissal = Dismissal(self.siblings)
        """What the worker awaits while it serves. It is cancelled at the very moment that the worker's task is."""
        self._has_had_a_job = False

    def start(self, id_: int, attempt: Attempt, begin_by: float) -> None:
        if not self._has_had_a_job:
            self._has_had_a_job = True
            self.on_loop(self.siblings.watch)
        _completing.local[attempt.key, attempt.token] = attempt._completing
        run = self._runs[id_] = _Run(id_, attempt, begin_by)
        if self._is_closed:
            self._refuse(run, STOPPING)
        elif attempt.queue in self._coroutine_queues:
            self.on_loop(self._start_task, run, None)
        else:
            try:
                self._threads.submit(functools.partial(self._run_function, run))
            except RuntimeError as error:
                self._refuse(run, f"the worker has no thread for it: {error}")

    def stop(self, id_: int) -> None:
        if run := self._runs.get(id_):
            self._stop(run, "it was stopped before its handler was called")

    def on_loop(self, action: Callable[..., object], *arguments: object) -> None:
        with contextlib.suppress(RuntimeError):  # The loop has closed, and its tasks with it.
            self._loop.call_soon_threadsafe(action, *arguments, context=self._context)

    def close(self) -> None:
        """Stops every handler, and starts no more."""
        self._is_closed = True
        for run in list(self._runs.values()):
            self._stop(run, STOPPING)

    def dismiss(self) -> None:
        if not self.dismissal.done():
            self.dismissal.set_result(None)

    async def stop_all(self) -> None:
        """Stops every handler, and waits a little for them to end."""
        self.close()
        self.siblings.close()
        try:
            await wait_despite_cancellation(self.is_idle, _END_WITHIN)
        finally:
            self._threads.close()
            if left := sum(run.task is None or run.task.done() for run in list(self._runs.values())):
                message = "%d cancelled handlers are still running, and keep their jobs until they or the process end"
                _log.log(logging.WARNING, message, left)

    def is_idle(self) -> bool:
        return not self._runs

    async def join(self) -> None:
        """Waits for the handlers that are coroutines."""
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def _begin(self, run: _Run) -> bool:
        """Returns whether to call the handler, which must then be done at once."""
        with self._lock:
            if run.is_stopped:
                return False
            is_stopping = self._is_closed or self.dismissal.done()
            run.has_begun = not is_stopping and time.monotonic() < run.begin_by and self._reporter.begin(run.id)
        if not run.has_begun:
            self._refuse(run, STOPPING if is_stopping else "the worker was too busy to start it in time")
        return run.has_begun

    def _stop(self, run: _Run, why_unstarted: str) -> None:
        with self._lock:
            # Only once, or the second cancellation would interrupt the handler's cleaning up after the first.
            if run.is_stopped or run.id not in self._runs:
                return
            run.is_stopped = True
        run.attempt.cancelled.set()
        if not run.has_begun:
            self._refuse(run, why_unstarted)
        elif run.task:
            self.on_loop(run.task.cancel)

    def _refuse(self, run: _Run, why: str) -> None:
        assert not run.has_begun
        self._end(run, Ending(not_started=_wire.clip(why)))

    def _end(self, run: _Run, outcome: Outcome | None) -> None:
        """The run is counted until its report is sent, so that a worker that is stopping does not leave without it.

        Two threads may refuse one run at once. Only the first report counts.
        """
        self._reporter.end(run.id, outcome)
        self._runs.pop(run.id, None)

    def _run_function(self, run: _Run) -> Callable[[], None]:
        if not self._begin(run):
            return lambda: None
        handler = self._handlers[run.attempt.queue]
        helpers.set(run.helpers)
        outcome: Outcome | None = None
        try:
            with _ending_forks(), _hooks.on_a_thread(self._hooks, run.attempt) if self._hooks else _NO_HOOKS:
                value = handler(run.attempt)
                while issubclass(type(value), concurrent.futures.Future):
                    value = value.result()  # type: ignore[attr-defined]
                if _is_awaitable(value):
                    self.needs_loop = True
                    return functools.partial(self.on_loop, self._start_task, run, value)
                if not run.is_stopped:
                    returned, value = [value], None
                    outcome = after_return(returned, handler, run.attempt)
        except BaseException as error:  # Whatever it is, the job must not be left running for ever.
            outcome = None if run.is_stopped else after_error(error, run.attempt)
        return functools.partial(self._end_after_helpers, run, outcome)

    def _start_task(self, run: _Run, awaitable: object) -> None:
        """Calls a coroutine function, or else awaits what a plain one has returned."""
        task = run.task = asyncio.create_task(self._run_coroutine(run, awaitable))
        self._tasks.add(task)
        task.add_done_callback(functools.partial(self._on_task_done, run))

    def _on_task_done(self, run: _Run, task: "asyncio.Task[None]") -> None:
        self._tasks.discard(task)
        if run.has_entered or run.id not in self._runs:
            return
        # It was cancelled before its first step.
        if not run.has_begun:
            self._refuse(run, "its task was cancelled before its handler was called")
        else:
            self._end(run, None if self._is_interrupted(run) else after_error(asyncio.CancelledError(), run.attempt))

    async def _run_coroutine(self, run: _Run, value: object) -> None:
        if not run.task:
            await asyncio.sleep(0)  # An eager task begins within `create_task`, before `_start_task` has recorded it.
        if value is None and not self._begin(run):
            return
        handler = self._handlers[run.attempt.queue]
        run.has_entered = True
        helpers.set(run.helpers)
        outcome: Outcome | None = None
        try:
            with _ending_forks():
                async with _hooks.in_a_task(self._hooks, run.attempt) if self._hooks else _NO_HOOKS:
                    if value is None:
                        value = await handler(run.attempt)  # type: ignore[misc]
                    is_awaited = False
                    while _is_awaitable(value) and not is_awaited and not self._is_interrupted(run):
                        awaited, value = value, await _as_awaitable(value)
                        is_awaited = value is awaited
                    if not self._is_interrupted(run):
                        returned, value, awaited = [value], None, None
                        outcome = after_return(returned, handler, run.attempt, is_awaited=is_awaited)
                    elif inspect.iscoroutine(value):
                        value.close()
        except BaseException as error:
            outcome = None if self._is_interrupted(run) else after_error(error, run.attempt)
        self._end_after_helpers(run, outcome)

    def _end_after_helpers(self, run: _Run, outcome: Outcome | None, _: object = None) -> None:
        """A handler that was asked to stop has not stopped while a pool still does its work."""
        if outcome is None and (helper := next((it for it in list(run.helpers) if not it.done()), None)):
            helper.add_done_callback(functools.partial(self._end_after_helpers, run, None))
        else:
            self._end(run, outcome)

    def _is_interrupted(self, run: _Run) -> bool:
        """As `asyncio.run` ends, it cancels every task at once, so a coroutine may end before `stop_all` has begun."""
        return run.is_stopped or self.dismissal.cancelled()


async def wait_despite_cancellation(is_done: Callable[[], bool], within: float) -> None:
    """Any cancellation is raised only afterwards. A stop that was cut short would cost its jobs their attempts."""
    now = asyncio.get_running_loop().time
    deadline = now() + within
    cancellation: asyncio.CancelledError | None = None
    while not is_done() and now() < deadline:
        try:
            await asyncio.sleep(0.01)
        except asyncio.CancelledError as error:
            cancellation = error
    if cancellation:
        raise cancellation


def _is_awaitable(value: object) -> bool:
    # Tests go by `type` where they can, since `isinstance` would run the code of a lazy proxy.
    if issubclass(type(value), (Awaitable, concurrent.futures.Future)):
        return True
    return type(value) is types.GeneratorType and inspect.isawaitable(value)


def _as_awaitable(value: Any) -> Awaitable[object]:
    if not isinstance(value, concurrent.futures.Future):
        return cast(Awaitable[object], value)
    note_helper(value)
    return asyncio.wrap_future(value)


@contextlib.contextmanager
def _ending_forks() -> Iterator[None]:
    """A forked child that leaves its handler exits. It would go on to its copies of the jobs that were to start."""
    worker, code = os.getpid(), 0
    try:
        yield
    except BaseException as error:
        if os.getpid() == worker:
            raise
        if isinstance(error, SystemExit) and isinstance(error.code, int | None):
            code = error.code or 0
        else:
            code = 1
            traceback.print_exc()
    finally:
        if os.getpid() != worker:
            for stream in sys.stdout, sys.stderr:
                with contextlib.suppress(Exception):
                    stream.flush()
            os._exit(code)
