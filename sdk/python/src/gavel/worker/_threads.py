"""The threads on which handlers run.

A handler cannot be stopped, so a pool of any fixed size could fill with ones that hang. The standard pool also refuses
work once the main thread has ended, and keeps the process alive for a handler that hangs.
"""

import contextvars
import functools
import logging
import queue
import threading
from collections.abc import Callable
from concurrent.futures import Future, ProcessPoolExecutor, ThreadPoolExecutor
from typing import Any

from .. import _log

Work = Callable[[], Callable[[], None]]
"""It returns what reports its outcome, and neither may raise."""


helpers: "contextvars.ContextVar[set[Future[Any]] | None]" = contextvars.ContextVar("helpers", default=None)
"""The unfinished calls that a handler has given to pools. None but in a handler, its tasks and callbacks."""


@functools.cache
def watch_pools() -> None:
    """A call in a pool, as for `asyncio.to_thread`, outlives the task that is cancelled. Nothing leads from the task to
    the call, and the pool may be any of the program's, so the standard pools are wrapped, as tracing libraries do.
    """

    def noting(submit: "Callable[..., Future[Any]]") -> "Callable[..., Future[Any]]":
        @functools.wraps(submit)
        def submit_and_note(*arguments: Any, **options: Any) -> "Future[Any]":
            note_helper(future := submit(*arguments, **options))
            return future

        return submit_and_note

    for pool in ThreadPoolExecutor, ProcessPoolExecutor:
        pool.submit = noting(pool.submit)  # type: ignore[method-assign]


def note_helper(future: "Future[Any]") -> None:
    if (unfinished := helpers.get()) is not None:
        unfinished.add(future)
        future.add_done_callback(unfinished.discard)


class Threads:
    """Starts a thread whenever none is idle. One thread at a time may call it."""

    def __init__(self, slots: int) -> None:
        self._work: queue.SimpleQueue[Work | None] = queue.SimpleQueue()
        self._idle = threading.Semaphore(0)
        self._started = 0
        self._slots, self._warn_at = slots, 2 * slots

    def submit(self, work: Work) -> None:
        """Raises `RuntimeError` if there is no thread for it."""
        if not self._idle.acquire(blocking=False):
            self._start_thread()
        self._work.put(work)

    def close(self) -> None:
        """Each thread ends once it is idle. Any thread may call this."""
        self._work.put(None)

    def _start_thread(self) -> None:
        if self._started >= self._warn_at:
            self._warn_at *= 2
            abandoned = self._started - self._slots + 1
            _log.log(
                logging.WARNING, "%d cancelled handlers are still running; have them watch attempt.cancelled", abandoned
            )
        threading.Thread(target=self._serve, name=f"gavel-handler_{self._started}", daemon=True).start()
        self._started += 1

    def _serve(self) -> None:
        while work := self._work.get():
            report = work()
            self._idle.release()  # Before the report, so that the next job finds this thread.
            report()
            del work, report  # Or an idle thread would keep its last payload and result.
        self.close()
