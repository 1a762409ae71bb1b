"""Decides which job starts next, and on which cores. It runs nothing and reads no clock."""

from collections.abc import Iterable, Iterator

from .jobs import Job, Kind, Pin

# Two of the lab's clusters, or four small ones.
LANE_CORES = 8


def divide(cores: list[int]) -> list[list[int]]:
    """A machine with fewer than twice LANE_CORES has one lane."""
    count = max(1, len(cores) // LANE_CORES)
    return [cores[len(cores) * n // count : len(cores) * (n + 1) // count] for n in range(count)]


def is_noisy(job: Job) -> bool:
    """Lanes divide neither the disk nor the host's time, and these jobs fill one or the other."""
    return job.kind in (Kind.PREPARES, Kind.IDLE) or (job.kind is Kind.PATIENT and not job.in_memory)


class Schedule:
    def __init__(self, cores: list[int]) -> None:
        self.cores, self.lanes = cores, divide(cores)
        # The more clusters wake and sleep at once, the longer a virtual machine's host keeps each one waiting.
        self.timed_cores = max(len(cores) // 2, *map(len, self.lanes))
        self.waiting: list[Job] = []
        # The cores that each has reserved.
        self.running: dict[Job, list[int]] = {}
        self.met: set[str] = set()
        self.failed: set[str] = set()

    def add(self, jobs: Iterable[Job]) -> None:
        self.waiting = sorted([*self.waiting, *jobs], key=lambda job: (-job.seconds, -job.cores))

    def has(self, needs: frozenset[str]) -> bool:
        return all(need in self.met or need.partition(":")[0] in self.met for need in needs)

    def lost(self, needs: frozenset[str]) -> set[str]:
        """The jobs among these that will never pass."""
        return {need.partition(":")[0] for need in needs - self.met} & self.failed

    def end(self, job: Job, has_passed: bool) -> None:
        del self.running[job]
        (self.met if has_passed else self.failed).add(job.name)

    def abandon(self) -> Iterator[Job]:
        """Takes out the jobs that need one which has failed."""
        while doomed := [job for job in self.waiting if self.lost(job.needs)]:
            for job in doomed:
                self.waiting.remove(job)
                self.failed.add(job.name)
                yield job

    def start(self, is_complete: bool = True) -> Iterator[tuple[Job, list[int]]]:
        """The jobs to start now, and where each may run. `is_complete` says that no more will be added."""
        unfinished = [*self.waiting, *self.running]
        allowed = {Kind.PREPARES, Kind.IDLE}
        # A virtual machine whose every core computes is held up by its host, for long enough to depose a leader.
        if is_complete and not any(job.kind in allowed for job in unfinished):
            allowed.add(Kind.PATIENT)
            if not any(map(is_noisy, unfinished)) and not any(job.kind is Kind.PATIENT for job in self.waiting):
                allowed.add(Kind.TIMED)
        if is_complete and all(job.kind is Kind.LAST for job in unfinished):
            allowed.add(Kind.LAST)
        lanes = dict(enumerate(self._free()))

        for job in [job for job in self.waiting if job.kind in allowed and self.has(job.needs)]:
            if job.kind is Kind.LAST and self.running:
                return
            if not job.cores:
                lane, reserved = self.cores, []
            elif not lanes:
                continue
            else:
                number = max(lanes, key=lambda number: len(lanes[number]))
                lane = self.lanes[number]
                wanted = min(job.cores, len(lane))
                if job.kind is Kind.TIMED and self._reserved() + wanted > self.timed_cores:
                    return
                if len(lanes[number]) < wanted:
                    # The lane is left to drain, or small jobs would keep a large one waiting for ever.
                    del lanes[number]
                    continue
                reserved, lanes[number] = lanes[number][:wanted], lanes[number][wanted:]
            self.waiting.remove(job)
            self.running[job] = reserved
            yield job, {Pin.OWN: reserved or lane, Pin.LANE: lane, Pin.MACHINE: self.cores}[job.pin]

    def _reserved(self) -> int:
        return sum(map(len, self.running.values()))

    def _free(self) -> list[list[int]]:
        taken = {core for cores in self.running.values() for core in cores}
        return [[core for core in lane if core not in taken] for lane in self.lanes]
