"""How busy the cores were, which shows where a run waited, and whether a virtual machine's host starved it."""

import itertools
import threading
import time
from pathlib import Path

from .report import duration

EVERY_S = 30


class Load:
    def __init__(self, cores: list[int]) -> None:
        self.names, self.began = {f"cpu{core}" for core in cores}, time.monotonic()
        self.samples = [self.sample()]
        threading.Thread(target=self.watch, daemon=True).start()

    def sample(self) -> tuple[float, list[int]]:
        rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
        ticks = [sum(int(row[column]) for row in rows if row[0] in self.names) for column in range(1, 9)]
        return time.monotonic() - self.began, ticks

    def watch(self) -> None:
        while True:
            time.sleep(EVERY_S)
            self.samples.append(self.sample())

    def table(self) -> str:
        lines = [" from  busy  waiting for the disk  taken by the host"]
        for (from_s, before), (_, after) in itertools.pairwise([*self.samples, self.sample()]):
            ticks = [new - old for old, new in zip(before, after, strict=True)]
            _user, _nice, _system, idle, disk, _irq, _softirq, stolen = (it / max(sum(ticks), 1) for it in ticks)
            lines.append(f"{duration(from_s):>5} {1 - idle - disk - stolen:5.0%} {disk:21.0%} {stolen:18.0%}")
        return "\n".join(lines)
