"""Memory that a worker shares with its relay, which says which handlers may be called, and when each was.

A message would not do. Sending one gives up the interpreter's lock, and another handler could then keep that while the
relay timed a handler that had not been called.

The worker writes its mark and then reads the permit. The relay withdraws the permit, waits for `SEEN_WITHIN`, and then
reads the mark. So at least one of them sees what the other has done.
"""

import contextlib
import mmap
import os
import tempfile
import time
from collections.abc import Iterator

SEEN_WITHIN = 0.01
"""Python has no memory fence, so this stands for one. A processor needs under a microsecond."""

_PERMITTED, _CALLED, _CALLED_AT, _WORDS = range(4)
_WORD_BYTES = 8
_CELLS_PER_SLOT = 4
"""One message can bring a job for each slot, and revoke as many. The rest keeps the search for a free cell short."""


class Permits:
    """An attempt's id, which is above 0, chooses its cell. With no file, they are for one process."""

    def __init__(self, slots: int, fd: int = -1) -> None:
        self.cells = _CELLS_PER_SLOT * slots
        size = self.cells * _WORDS * _WORD_BYTES
        if fd >= 0:
            os.ftruncate(fd, size)
        self._words = memoryview(mmap.mmap(fd, size)).cast("q")

    def grant(self, id_: int) -> None:
        """The cell's last attempt must have used its permit, have ended, or have been sent its stop."""
        self._words[self._start(id_) + _PERMITTED] = id_

    def withdraw(self, id_: int) -> None:
        if self._words[permit := self._start(id_) + _PERMITTED] == id_:
            self._words[permit] = 0

    def use(self, id_: int) -> bool:
        """Returns whether to call the handler."""
        start = self._start(id_)
        self._words[start + _CALLED_AT] = int(time.monotonic() * 1e9)
        self._words[start + _CALLED] = id_
        if self._words[start + _PERMITTED] == id_:
            return True
        self._words[start + _CALLED] = 0
        return False

    def used_at(self, id_: int) -> float | None:
        start = self._start(id_)
        return self._words[start + _CALLED_AT] / 1e9 if self._words[start + _CALLED] == id_ else None

    def _start(self, id_: int) -> int:
        return id_ % self.cells * _WORDS


@contextlib.contextmanager
def nameless_file() -> Iterator[int]:
    """It needs no writable folder, except in a Python that was built for an old C library."""
    in_memory = getattr(os, "memfd_create", None)
    with os.fdopen(in_memory("gavel-permits"), "r+b") if in_memory else tempfile.TemporaryFile() as file:
        yield file.fileno()
