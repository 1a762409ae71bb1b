"""Runs handlers: coroutines on the program's event loop, and other functions on threads."""

import asyncio
import contextlib
import inspect
import logging
import os
import sys
import traceback
from collections.abc import Callable, Iterator, Mapping

from .. import _log, errors
from ..client import AsyncClient
from ..model import Completion
from ._docket import Ending
from ._endings import STOPPING, Undecided, after_error, encode_result
from ._threads import Threads
from .attempt import Attempt, Finish, PermanentFailure, Snooze

Handler = Callable[[Attempt], object]

_END_WITHIN = 2.0
"""How long cancelled handlers have to clean up when the worker stops."""


class Crew:
    """Belongs to the event loop that makes it. Only `start`, `stop` and `wake` are for other threads."""

    def __init__(
        self,
        handlers: Mapping[str, Handler],
        slots: int,
        client: Callable[[], AsyncClient],
        ended: Callable[[Attempt, Ending], None],
    ) -> None:
        self._handlers, self._client, self._ended = handlers, client, ended
        self._loop = asyncio.get_running_loop()
        self._threads = Threads(slots)
        self._tasks: set[asyncio.Task[None]] = set()
        self._wanted: dict[Attempt, tuple[int, asyncio.Task[None]]] = {}
        """Those that have not been stopped, with their dispatches."""
        self._begun: set[Attempt] = set()
        """Those of them whose tasks have begun to run."""
        self.dismissal: asyncio.Future[None] = self._loop.create_future()
        """What the worker awaits while it serves. It is cancelled at the very moment that the worker's task is."""

    def start(self, dispatch: int, attempt: Attempt) -> None:
        self._soon(lambda: self._start(dispatch, attempt))

    def stop(self, attempt: Attempt) -> None:
        attempt.cancelled.set()
        self._soon(lambda: self._stop(attempt))

    def wake(self) -> None:
        self._soon(lambda: None)

    def dismiss(self) -> None:
        if not self.dismissal.done():
            self.dismissal.set_result(None)

    async def hand_back(self) -> None:
        """Stops every handler, waits a little for them to end, and reports their jobs as handed back."""
        endings = {
            attempt: Ending(dispatch=dispatch, handed_back=STOPPING)
            if attempt in self._begun
            else Ending(dispatch=dispatch, not_started=STOPPING)
            for attempt, (dispatch, _) in self._wanted.items()
        }
        for attempt in endings:
            self._stop(attempt)
        try:
            await wait_despite_cancellation(lambda: not self._tasks and self._threads.is_idle(), _END_WITHIN)
        finally:
            self._threads.close()
            for attempt, ending in endings.items():
                self._ended(attempt, ending)

    async def join(self) -> None:
        """Waits for the handlers that are coroutines."""
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def _soon(self, action: Callable[[], object]) -> None:
        with contextlib.suppress(RuntimeError):  # The loop has closed, and its tasks with it.
            self._loop.call_soon_threadsafe(action)

    def _start(self, dispatch: int, attempt: Attempt) -> None:
        if self.dismissal.done():
            self._ended(attempt, Ending(dispatch=dispatch, not_started=STOPPING))
        elif not attempt.cancelled.is_set():
            task = asyncio.create_task(self._run(dispatch, attempt))
            self._wanted[attempt] = dispatch, task
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard)

    def _stop(self, attempt: Attempt) -> None:
        # Only once, or the second cancellation would interrupt the handler's cleaning up after the first.
        if attempt in self._wanted:
            _, task = self._wanted.pop(attempt)
            self._begun.discard(attempt)
            attempt.cancelled.set()
            task.cancel()

    async def _run(self, dispatch: int, attempt: Attempt) -> None:
        if attempt not in self._wanted:
            await asyncio.sleep(0)  # An eager task begins within `create_task`, before `_start` has recorded it.
        self._begun.add(attempt)
        try:
            ending = Ending(dispatch=dispatch, result=await self._result(attempt))
        except BaseException as error:  # Whatever it is, the job must not be left running for ever.
            if self._is_interrupted(attempt):
                return
            if not isinstance(error, Snooze):
                _log.log(logging.WARNING, "attempt %d of job %r failed", attempt.number, attempt.key, error=error)
            ending = after_error(dispatch, error)
        if not self._is_interrupted(attempt):
            del self._wanted[attempt]
            self._begun.remove(attempt)
            self._ended(attempt, ending)

    def _is_interrupted(self, attempt: Attempt) -> bool:
        """As `asyncio.run` ends, it cancels every task at once, so a handler may end before `hand_back` has begun."""
        return attempt not in self._wanted or self.dismissal.cancelled()

    async def _result(self, attempt: Attempt) -> bytes:
        handler = self._handlers[attempt.queue]
        result: object
        if inspect.iscoroutinefunction(handler):
            result = handler(attempt)
        else:
            result = await self._threads.run(lambda: _call(handler, attempt))
        if inspect.isawaitable(result):
            with _ending_forks():
                result = await result
        if isinstance(result, Finish):
            return await self._finish(attempt, result)
        if _is_unrun_handler(result, handler, attempt):
            raise PermanentFailure("the handler gave a generator, whose body was not run; use return, not yield")
        return encode_result(result)

    async def _finish(self, attempt: Attempt, finish: Finish) -> bytes:
        result = encode_result(finish.result)
        completes = Completion(attempt.key, attempt.token, result)
        try:
            outcome = await self._client().transact(
                *finish.parts,
                jobs=finish.jobs,
                completes=completes,
                vote_timeout=finish.vote_timeout,
                traceparent=finish.traceparent or attempt.traceparent,
            )
        except (errors.Invalid, errors.KeyReused, TypeError, ValueError, AttributeError, RecursionError) as error:
            if isinstance(error, errors.Error) and error._holds_everywhere:
                raise  # The whole connection was refused, which is no fault of the job.
            raise PermanentFailure(f"the handler ran, but its Finish can never work: {error}") from error
        except errors.OutcomeUnknown as error:
            raise Undecided(str(error)) from error
        if not outcome.committed:
            failure = Undecided if outcome.state == "pending" else RuntimeError
            raise failure(f"transaction {outcome.key} has not committed: {outcome.reason}")
        return result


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


def _is_unrun_handler(result: object, handler: Handler, attempt: Attempt) -> bool:
    """Any other generator, such as `Path.glob`'s, is only a result that cannot be encoded, from a handler that ran."""
    if inspect.isgenerator(result):
        frame = result.gi_frame
    elif inspect.isasyncgen(result):
        frame = result.ag_frame
    else:
        return False
    if frame is None or frame.f_code.co_name == "<genexpr>":
        return False
    # Behind a decorator that cannot be unwrapped, the handler shows only by having been given the attempt.
    is_handlers_code = frame.f_code is getattr(inspect.unwrap(handler), "__code__", None)
    return is_handlers_code or any(value is attempt for value in frame.f_locals.values())


def _call(handler: Handler, attempt: Attempt) -> object:
    try:
        with _ending_forks():
            return handler(attempt)
    except StopIteration as error:  # No future can carry one.
        raise RuntimeError("the handler raised StopIteration") from error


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
