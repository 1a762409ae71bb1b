"""Runs jobs side by side. Each is pinned to a lane of cores, so that none starves another's deadlines."""

import contextlib
import os
import signal
import subprocess
import time
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from .jobs import Job

# The tests give each cluster four cores, by counting those that they may use. A lane has room for two, so that one
# can borrow from the other for a burst.
LANE_CORES = 8
CPU_QUOTA = Path("/sys/fs/cgroup/cpu.max")
POLL_S = 0.1


@dataclass(frozen=True)
class Result:
    job: Job
    # Why it failed, or None if it passed.
    failure: str | None
    seconds: float
    log: Path


def usable_cores() -> list[int]:
    """A container may see every core of its host, and have the time of only a few."""
    cores = sorted(os.sched_getaffinity(0))
    quota, period = CPU_QUOTA.read_text().split() if CPU_QUOTA.exists() else ("max", "")
    return cores if quota == "max" else cores[: max(1, int(quota) // int(period))]


def divide(cores: list[int]) -> list[list[int]]:
    """A machine with fewer than twice LANE_CORES has one lane, and so runs its jobs one after another."""
    count = max(1, len(cores) // LANE_CORES)
    return [cores[len(cores) * n // count : len(cores) * (n + 1) // count] for n in range(count)]


class Running:
    def __init__(self, job: Job, lane: list[int], logs: Path) -> None:
        self.job, self.lane, self.log = job, lane, logs / f"{job.name}.log"
        self.began = time.monotonic()
        pinned = ["taskset", "--cpu-list", ",".join(map(str, lane)), *job.command]
        with self.log.open("w") as log:
            self.process = subprocess.Popen(
                pinned, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
            )

    def result(self, limit_s: float) -> Result | None:
        seconds, code = time.monotonic() - self.began, self.process.poll()
        if code is None and seconds < limit_s:
            return None
        self.stop()
        failure = f"still running after {limit_s:.0f} s" if code is None else f"exit code {code}" if code else None
        return Result(self.job, failure, seconds, self.log)

    def stop(self) -> None:
        """Ends the job's process group. SIGINT comes first, so that a test can unmount its disks."""
        for signal_number in signal.SIGINT, signal.SIGKILL:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.process.pid, signal_number)
            with contextlib.suppress(subprocess.TimeoutExpired):
                self.process.wait(timeout=10)


def run(jobs: list[Job], lanes: list[list[int]], logs: Path, limit_s: float) -> Iterator[Result]:
    """Starts the jobs in order as lanes come free, and yields each one's result as it ends."""
    waiting, free = deque(jobs), deque(lanes)
    running: list[Running] = []
    try:
        while waiting or running:
            while waiting and free:
                running.append(Running(waiting.popleft(), free.popleft(), logs))
            time.sleep(POLL_S)
            for started in list(running):
                if result := started.result(limit_s):
                    running.remove(started)
                    free.append(started.lane)
                    yield result
    finally:
        for started in running:
            started.stop()
