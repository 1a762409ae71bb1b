"""Tells a stop that the program asked for from one that a task forced on it.

asyncio lets `SystemExit` and `KeyboardInterrupt` out of any task, and out of the event loop itself. `asyncio.run` then
cancels every task, just as it does when the program ends in good order.
"""

import asyncio
import inspect
import sys
import traceback
import types
import weakref
from collections.abc import Callable, Coroutine
from typing import Any

from ._threads import helpers


class Dismissal(asyncio.Future[None]):
    """What a worker awaits while it serves, so that it sees who stops it."""

    def __init__(self, siblings: "Siblings") -> None:
        super().__init__()
        self._siblings = siblings
        self.is_forced = False
        self.handled_at_start: BaseException | None = None
        """The whole event loop may run within an `except` clause."""

    def set_result(self, result: None, /) -> None:
        self.is_forced |= self._siblings.suspect_a_job()
        super().set_result(result)

    def cancel(self, msg: Any = None) -> bool:
        self.is_forced |= not self.done() and (
            self._siblings.suspect_a_job() or _is_forcing_a_stop(self.handled_at_start)
        )
        return super().cancel(msg)


class Siblings:
    """The program's own tasks: those that it has when it starts to serve, or when its first job comes.

    However the program answers the failure of one, a job that was running then may have been the cause.
    """

    def __init__(self, running: Callable[[], set[int]]) -> None:
        self.is_expecting_failures = False
        """The program has asked for a shutdown already."""
        self._running = running
        self._watched: weakref.WeakSet[asyncio.Task[Any]] = weakref.WeakSet()
        self._suspects: set[int] = set()
        self._is_closed = False
        asyncio.get_running_loop().call_soon(self.watch)

    def watch(self) -> None:
        for task in () if self._is_closed else asyncio.all_tasks() - set(self._watched):
            self._watched.add(task)
            task.add_done_callback(self._note_end)

    def close(self) -> None:
        self._is_closed = True
        for task in self._watched:
            task.remove_done_callback(self._note_end)

    def suspect_a_job(self) -> bool:
        return not self._suspects.isdisjoint(self._running())

    def _note_end(self, task: "asyncio.Task[Any]") -> None:
        # Calling `exception` would keep asyncio from logging one that the program never looks at.
        if isinstance(getattr(task, "_exception", None), Exception) and not self.is_expecting_failures:
            self._suspects = self._running()


def run(main: Coroutine[Any, Any, None]) -> None:
    """As `asyncio.run`, but a task's exit is only that task's exception, for whoever awaits it."""
    if asyncio._get_running_loop():
        main.close()
        raise RuntimeError("an event loop is running already; use `await worker.serve()`")
    loop = asyncio.new_event_loop()
    asyncio.set_event_loop(loop)
    try:
        _run_until_done(loop, loop.create_task(main))
    finally:
        try:
            tasks = asyncio.all_tasks(loop)
            for task in tasks:
                task.cancel()
            if tasks:
                _run_until_done(loop, asyncio.gather(*tasks, return_exceptions=True))
            loop.run_until_complete(loop.shutdown_asyncgens())
            loop.run_until_complete(loop.shutdown_default_executor())
        finally:
            asyncio.set_event_loop(None)
            loop.close()


def watch_for_a_crash(serving: Dismissal, on_crash: Callable[[], None], *, may_be_cancelled: bool) -> None:
    """Calls `on_crash` if the future ends by no wish of the program's, before whoever awaits it wakes.

    What has ended the loop is still being handled while the tasks are cancelled, and a plain callback sees it there.
    """

    def note_start() -> None:
        serving.handled_at_start = sys.exc_info()[1]

    def judge(_: object) -> None:
        error = sys.exc_info()[1]
        if serving.is_forced:
            is_crash = True
        elif not serving.cancelled():
            is_crash = False
        elif error is None or error is serving.handled_at_start:
            is_crash = not may_be_cancelled
        elif isinstance(error, SystemExit | KeyboardInterrupt):
            # One from a signal handler, or from the main coroutine, is the program's wish.
            is_crash = _is_from_a_subtask(error) or _is_from_a_handlers_callback(error)
        else:
            is_crash = isinstance(error, Exception)
        if is_crash:
            on_crash()

    serving.get_loop().call_soon(note_start)
    serving.add_done_callback(judge)


def _run_until_done(loop: asyncio.AbstractEventLoop, future: "asyncio.Future[Any]") -> None:
    while True:
        try:
            loop.run_until_complete(future)
        except (SystemExit, KeyboardInterrupt) as error:
            if future.done() or not _is_from_a_subtask(error):
                raise
        else:
            return


def _is_from_a_subtask(error: BaseException) -> bool:
    callers: list[types.FrameType] = []
    for frame, _ in traceback.walk_tb(error.__traceback__):
        if frame.f_code.co_flags & inspect.CO_COROUTINE:
            # The main coroutine is the one that `asyncio.run`, or its like, was given as an argument.
            given = (value for caller in callers for value in caller.f_locals.values())
            return not any(type(value) is types.CoroutineType and value.cr_code is frame.f_code for value in given)
        if frame.f_code.co_name == "run":
            callers.append(frame)
    return False


def _is_from_a_handlers_callback(error: BaseException) -> bool:
    owners = (frame.f_locals.get("self") for frame, _ in traceback.walk_tb(error.__traceback__))
    handles: list[Any] = [owner for owner in owners if issubclass(type(owner), asyncio.Handle)]
    return any(handle._context.get(helpers) is not None for handle in handles)  # `get_context` came in Python 3.12.


def _is_forcing_a_stop(handled_at_start: BaseException | None) -> bool:
    """Whether the caller acts for a job's handler, or on a failure: in a `TaskGroup`, `except` or `finally`."""
    frames = [frame for frame, _ in traceback.walk_stack(inspect.currentframe())]
    if any(map(_is_a_signal_handler, frames[1:])):
        return False  # It has the context of whatever it interrupted.
    in_group = {frame.f_code.co_name for frame in frames if frame.f_globals.get("__name__") == "asyncio.taskgroups"}
    error = sys.exc_info()[1]
    # A program may wait for its jobs for only so long.
    is_out_of_patience = isinstance(error, TimeoutError | asyncio.TimeoutError) and not in_group
    has_failed = isinstance(error, Exception) and error is not handled_at_start and not is_out_of_patience
    return has_failed or "_on_task_done" in in_group or helpers.get() is not None


def _is_a_signal_handler(frame: types.FrameType) -> bool:
    """Python gives one the frame that it interrupts, by name or among its `*arguments`."""
    given = (it for value in frame.f_locals.values() for it in (value if type(value) is tuple else [value]))
    return frame.f_back is not None and any(it is frame.f_back for it in given)
