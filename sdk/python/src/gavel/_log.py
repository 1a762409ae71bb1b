"""The SDK's log, which is written from a thread of its own.

Whatever reads the program's standard error may stall. Lines are then dropped, where waiting would hold up every call,
and every job's report.
"""

import atexit
import contextlib
import logging
import os
import queue
import threading

_LAST_LINES_WITHIN = 1.0

logger = logging.getLogger("gavel")
_lines: "queue.Queue[logging.LogRecord]" = queue.Queue(1000)
_lock = threading.Lock()
_writer_pid = 0


def log(level: int, message: str, *arguments: object, error: BaseException | None = None) -> None:
    global _writer_pid
    if not logger.isEnabledFor(level):
        return
    details = None if error is None else (type(error), error, error.__traceback__)
    # The queue may be full, there may be no room for a thread, and the program's record factory may raise.
    with _lock, contextlib.suppress(Exception):
        _lines.put_nowait(logger.makeRecord(logger.name, level, __file__, 0, message, arguments, details))
        if not _writer_pid:
            threading.Thread(target=_write_lines, name="gavel-log", daemon=True).start()
            _writer_pid = os.getpid()


def _write_lines() -> None:
    while True:
        with contextlib.suppress(Exception):  # From one of the program's handlers or filters.
            logger.handle(_lines.get())
        _lines.task_done()


def _after_fork() -> None:
    """The child has no writer, and must not repeat its parent's lines."""
    global _lines, _lock, _writer_pid
    _lines = queue.Queue(_lines.maxsize)
    _lock = threading.Lock()
    _writer_pid = 0


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_after_fork)


@atexit.register
def flush() -> None:
    if _writer_pid == os.getpid():
        with _lines.all_tasks_done:
            _lines.all_tasks_done.wait_for(lambda: not _lines.unfinished_tasks, _LAST_LINES_WITHIN)
