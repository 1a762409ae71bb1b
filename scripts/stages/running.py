"""Runs a plan's jobs as processes, when and where the schedule says."""

import contextlib
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

from .jobs import Job, Kind
from .schedule import Schedule

CPU_QUOTA = Path("/sys/fs/cgroup/cpu.max")
MEMORY = Path("/dev/shm")
MEMORY_NEEDED = 8 << 30
POLL_S = 0.05
MILESTONE = re.compile(r"^built (\S+)", re.MULTILINE)


@dataclass(frozen=True)
class Result:
    job: Job
    # Why it failed, or None if it passed.
    failure: str | None
    # Since the run began.
    began_s: float
    seconds: float
    output: str = ""
    log: Path | None = None


@dataclass(frozen=True)
class Part:
    """Jobs that can be listed only once others have passed, as a test program's can once it is built."""

    name: str
    needs: frozenset[str]
    jobs: Callable[[], list[Job]]


def usable_cores() -> list[int]:
    """A container may see every core of its host, and have the time of only a few."""
    cores = sorted(os.sched_getaffinity(0))
    quota, period = CPU_QUOTA.read_text().split() if CPU_QUOTA.exists() else ("max", "")
    return cores if quota == "max" else cores[: max(1, int(quota) // int(period))]


def usable_memory() -> Path | None:
    """A container's is often small, and may not hold programs."""
    volume = os.statvfs(MEMORY)
    return MEMORY if volume.f_bavail * volume.f_frsize >= MEMORY_NEEDED and not volume.f_flag & os.ST_NOEXEC else None


class Running:
    def __init__(self, job: Job, cores: list[int], logs: Path, memory: Path | None, began_s: float) -> None:
        self.job, self.began_s, self.scratch = job, began_s, None
        self.log = logs / (re.sub(r"[^\w/.-]+", "-", job.name) + ".log")
        self.log.parent.mkdir(parents=True, exist_ok=True)
        env = os.environ | job.env
        if job.in_memory and memory:
            env["TMPDIR"] = self.scratch = tempfile.mkdtemp(prefix="gavel-", dir=memory)
            # As /tmp is, since PostgreSQL runs as another user.
            Path(self.scratch).chmod(0o1777)
        lowered = ["nice", "-n19"] if job.is_awaited else ["chrt", "--idle", "0"]
        idle = lowered if job.kind is Kind.IDLE else []
        command = ["taskset", "--cpu-list", ",".join(map(str, cores)), *idle, *job.command]
        with self.log.open("w") as log:
            # Not a new session: Linux shares a core equally among sessions, whatever their processes' priorities.
            self.process = subprocess.Popen(
                command, cwd=job.folder, env=env, stdin=subprocess.DEVNULL, stdout=log, stderr=log, process_group=0
            )

    def output(self) -> str:
        return self.log.read_text(errors="replace")

    def result(self, now_s: float, limit_s: float) -> Result | None:
        seconds, code = now_s - self.began_s, self.process.poll()
        if code is None and seconds < limit_s:
            return None
        self.stop()
        output = self.output()
        failure = f"still running after {limit_s:.0f} s" if code is None else f"exit code {code}" if code else None
        if not failure and self.job.proof not in output:
            failure = f"it did not print {self.job.proof!r}"
        if not failure:
            self.clear_up()
        return Result(self.job, failure, self.began_s, seconds, output, self.log)

    def clear_up(self) -> None:
        if self.scratch:
            shutil.rmtree(self.scratch, ignore_errors=True)

    def stop(self) -> None:
        """Ends the job's process group. SIGINT comes first, so that a test can unmount its disks."""
        for signal_number in signal.SIGINT, signal.SIGKILL:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.process.pid, signal_number)
            with contextlib.suppress(subprocess.TimeoutExpired):
                self.process.wait(timeout=10)


def run(parts: list[Part], cores: list[int], logs: Path, memory: Path | None, limit_s: float) -> Iterator[Result]:
    """Yields each job's result as it ends."""
    began, schedule, parts = time.monotonic(), Schedule(cores), list(parts)
    running: list[Running] = []
    is_synced = False

    def now_s() -> float:
        return time.monotonic() - began

    def unlisted(part: Part, why: str) -> Result:
        schedule.failed.add(part.name)
        return Result(Job(part.name, [], Kind.PREPARES), why, now_s(), 0)

    try:
        while parts or schedule.waiting or running:
            for part in list(parts):
                if lost := schedule.lost(part.needs):
                    parts.remove(part)
                    yield unlisted(part, f"not run, for want of {', '.join(sorted(lost))}")
                elif schedule.has(part.needs):
                    parts.remove(part)
                    try:
                        schedule.add(part.jobs())
                    except (OSError, ValueError, subprocess.SubprocessError) as error:
                        yield unlisted(part, f"its tests could not be listed: {error}")
            for job in schedule.abandon():
                yield Result(job, f"not run, for want of {', '.join(sorted(schedule.lost(job.needs)))}", now_s(), 0)

            for job, pinned in schedule.start(is_complete=not parts):
                if job.kind in (Kind.TIMED, Kind.LAST) and not is_synced:
                    # The kernel would write the builds out half a minute later, ahead of the clusters' syncs.
                    subprocess.run(["sync", "--file-system", logs], check=True)
                    is_synced = True
                running.append(Running(job, pinned, logs, memory, now_s()))
            if not running and not any(schedule.has(part.needs) or schedule.lost(part.needs) for part in parts):
                stuck = [part.name for part in parts] + [job.name for job in schedule.waiting]
                assert not stuck, f"these need what no job provides: {stuck}"

            time.sleep(POLL_S)
            for started in list(running):
                if started.job.kind is Kind.PREPARES:
                    schedule.met.update(f"{started.job.name}:{it}" for it in MILESTONE.findall(started.output()))
                if result := started.result(now_s(), limit_s):
                    running.remove(started)
                    schedule.end(result.job, not result.failure)
                    yield result
    finally:
        for started in running:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(started.process.pid, signal.SIGINT)
        for started in running:
            started.stop()
            started.clear_up()
