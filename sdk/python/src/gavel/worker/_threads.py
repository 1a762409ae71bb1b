"""The threads on which handlers run.

A handler cannot be stopped, so a pool of any fixed size could fill with ones that hang. The standard pool also refuses
work once the main thread has ended, and keeps the process alive for a handler that hangs.
"""

import asyncio
import logging
import queue
import threading
from collections.abc import Callable
from concurrent.futures import Future

from .. import _log
from ._endings import NotStarted

_Task = tuple[Callable[[], object], "Future[object]"]


class Threads:
    """Starts a thread whenever none is idle. It belongs to one event loop."""

    def __init__(self, slots: int) -> None:
        self._tasks: queue.SimpleQueue[_Task | None] = queue.SimpleQueue()
        self._idle = threading.Semaphore(0)
        self._started = 0
        self._running: set[Future[object]] = set()
        self._slots, self._warn_at = slots, 2 * slots

    async def run(self, function: Callable[[], object]) -> object:
        if not self._idle.acquire(blocking=False):
            self._start_thread()
        future: Future[object] = Future()
        self._running.add(future)
        future.add_done_callback(self._running.discard)
        self._tasks.put((function, future))
        return await asyncio.wrap_future(future)

    def is_idle(self) -> bool:
        return not self._running

    def close(self) -> None:
        for _ in range(self._started):
            self._tasks.put(None)
        if self._running:
            _log.log(
                logging.WARNING,
                "%d cancelled handlers are still running, and will end with the process",
                len(self._running),
            )

    def _start_thread(self) -> None:
        if self._started >= self._warn_at:
            self._warn_at *= 2
            abandoned = self._started - self._slots + 1
            _log.log(
                logging.WARNING, "%d cancelled handlers are still running; have them watch attempt.cancelled", abandoned
            )
        try:
            threading.Thread(target=self._serve, name=f"gavel-handler_{self._started}", daemon=True).start()
        except RuntimeError as error:
            raise NotStarted(f"the worker has no thread for it: {error}") from error
        self._started += 1

    def _serve(self) -> None:
        while task := self._tasks.get():
            self._perform(*task)
            del task  # Or an idle thread would keep its last payload and result.

    def _perform(self, function: Callable[[], object], future: "Future[object]") -> None:
        """The thread counts as idle before the outcome is known, so that the next job finds it."""
        try:
            result = function() if future.set_running_or_notify_cancel() else None
        except BaseException as error:
            self._idle.release()
            future.set_exception(error)
        else:
            self._idle.release()
            if not future.cancelled():
                future.set_result(result)
