"""Runs handlers: coroutines on the program's event loop, and other functions on threads."""

import asyncio
import contextlib
import inspect
import logging
import os
import sys
import traceback
from collections.abc import Callable, Iterator, Mapping

from .. import _wire
from ..client import AsyncClient
from ..model import Completion
from ._docket import Ending
from ._threads import Threads
from .attempt import Attempt, Finish, PermanentFailure

Handler = Callable[[Attempt], object]

_log = logging.getLogger("gavel")


class Crew:
    """Belongs to the event loop that makes it. Only `start` and `stop` are for other threads."""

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
        self._wanted: dict[Attempt, asyncio.Task[None]] = {}
        """Those that have not been stopped."""
        self._is_dismissed = False

    def start(self, dispatch: int, attempt: Attempt) -> None:
        self._soon(lambda: self._start(dispatch, attempt))

    def stop(self, attempt: Attempt) -> None:
        attempt.cancelled.set()
        self._soon(lambda: self._stop(attempt))

    async def dismiss(self) -> None:
        """Stops every handler, and waits for the coroutines among them, and a little for the rest."""
        self._is_dismissed = True
        for attempt in list(self._wanted):
            self._stop(attempt)
        await asyncio.gather(self._threads.close(), *self._tasks, return_exceptions=True)

    def _soon(self, action: Callable[[], object]) -> None:
        with contextlib.suppress(RuntimeError):  # The loop has closed, and its tasks with it.
            self._loop.call_soon_threadsafe(action)

    def _start(self, dispatch: int, attempt: Attempt) -> None:
        if not (attempt.cancelled.is_set() or self._is_dismissed):
            task = self._wanted[attempt] = asyncio.create_task(self._run(dispatch, attempt))
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard)

    def _stop(self, attempt: Attempt) -> None:
        # Only once, or the second cancellation would interrupt the handler's cleaning up after the first.
        if task := self._wanted.pop(attempt, None):
            attempt.cancelled.set()
            task.cancel()

    async def _run(self, dispatch: int, attempt: Attempt) -> None:
        try:
            ending = Ending(dispatch=dispatch, result=await self._result(attempt))
        except BaseException as error:  # Whatever it is, the job must not be left running for ever.
            if attempt not in self._wanted:
                return
            _log.warning("attempt %d of job %r failed", attempt.number, attempt.key, exc_info=error)
            if isinstance(error, PermanentFailure):
                ending = Ending(dispatch=dispatch, permanent_error=_describe(error))
            else:
                ending = Ending(dispatch=dispatch, error=_describe(error))
        if self._wanted.pop(attempt, None):
            self._ended(attempt, ending)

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
        return _encode(result)

    async def _finish(self, attempt: Attempt, finish: Finish) -> bytes:
        result = _encode(finish.result)
        completes = Completion(attempt.key, attempt.token, result)
        outcome = await self._client().transact(
            *finish.parts,
            jobs=finish.jobs,
            completes=completes,
            vote_timeout=finish.vote_timeout,
            traceparent=finish.traceparent or attempt.traceparent,
        )
        if not outcome.committed:
            raise RuntimeError(f"transaction {outcome.key} has not committed: {outcome.reason}")
        return result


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


def _encode(result: object) -> bytes:
    try:
        encoded = _wire.payload(result)
    except (TypeError, ValueError) as error:
        raise PermanentFailure(f"the job ran, but its result is neither bytes nor JSON: {error}") from error
    if len(encoded) > _wire.RESULT_BYTES:
        raise PermanentFailure(
            f"the job ran, but its result has {len(encoded)} bytes and the limit is {_wire.RESULT_BYTES}; return less"
        )
    return encoded


def _describe(error: BaseException) -> str:
    text = "".join(traceback.format_exception_only(error)).strip()
    return text.encode(errors="replace")[: _wire.ERROR_BYTES].decode(errors="ignore")
