"""A job is one command, with what it needs and what it can share the machine with."""

import os
from dataclasses import dataclass, field
from enum import Enum, auto
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
TARGET = ROOT / os.environ.get("CARGO_TARGET_DIR", "target")
LOGS = TARGET / "test-logs"


class Kind(Enum):
    # Builds or installs what most tests need. It starts at once.
    PREPARES = auto()
    # Only computes, and reads no clock. It runs at idle priority, beneath the builds.
    IDLE = auto()
    # Runs servers, and gives them seconds. It waits until nothing compiles or simulates.
    PATIENT = auto()
    # Holds a cluster to a deadline. It also waits until patient jobs have all begun, and none tests the disk.
    TIMED = auto()
    # Needs every core to be prompt. It waits until all other kinds have ended, and runs alone.
    LAST = auto()


class Pin(Enum):
    # Only the cores that it reserves.
    OWN = auto()
    # Those and the rest of their lane, so that it can borrow for a burst.
    LANE = auto()
    MACHINE = auto()


@dataclass(frozen=True, eq=False)
class Job:
    # `STAGE`, or `STAGE/PART`. Its time is recorded under this name.
    name: str
    command: list[str]
    kind: Kind
    cores: int = 0
    pin: Pin = Pin.LANE
    # The jobs that must have passed. `JOB:MILESTONE` is met as soon as that job says `built MILESTONE`.
    needs: frozenset[str] = frozenset()
    # Its temporary files are in memory, where no other job's writes can slow their syncs.
    in_memory: bool = False
    # It is idle, but other jobs are waiting for it, so it goes ahead of the idle ones that none waits for.
    is_awaited: bool = False
    folder: Path = ROOT
    env: dict[str, str] = field(default_factory=dict)
    # What it must print, where a command that ran no test would still exit with 0.
    proof: str = ""
    # How long it is expected to take.
    seconds: float = 0

    @property
    def stage(self) -> str:
        return self.name.partition("/")[0]
