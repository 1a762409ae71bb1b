"""The file that a record goes to."""

import gzip
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

LINES_AT_ONCE = 200


class RecordFile:
    """Another thread does the writing. A recorder that waited for the disk would take prompt answers for late ones."""

    def __init__(self, path: Path) -> None:
        self.file = gzip.open(path, "xt", compresslevel=1)  # noqa: SIM115
        self.thread, self.closed = ThreadPoolExecutor(1), False
        self.lines: list[str] = []
        self.writes: list[Future[int]] = []

    def write(self, line: str) -> None:
        self.lines.append(line)
        if len(self.lines) == LINES_AT_ONCE:
            self._hand_over()

    def close(self) -> None:
        self.closed = True
        self._hand_over()
        with self.file:
            for write in self.writes:
                write.result()

    def _hand_over(self) -> None:
        self.writes.append(self.thread.submit(self.file.write, "".join(self.lines)))
        self.lines = []
