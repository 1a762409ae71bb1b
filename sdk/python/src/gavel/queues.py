"""What a team sees when it runs its queues."""

from dataclasses import dataclass
from datetime import datetime
from typing import Literal

from .model import Job

ListedState = Literal["waiting", "running", "failed", "lost"]


@dataclass(frozen=True)
class QueueLimits:
    """They hold across all of a queue's workers."""

    name: str
    paused: bool
    max_running: int | None
    max_per_s: float | None


@dataclass(frozen=True)
class Queue(QueueLimits):
    """A queue's limits, and its counts of jobs."""

    ready: int
    """Due, and waiting for a free slot or for the queue's limits."""
    delayed: int
    """Waiting for a time, or for shards to apply their transactions."""
    blocked: int
    """Waiting for earlier jobs with their concurrency keys."""
    running: int
    workers: int
    oldest_wait: float
    """For how many seconds the oldest ready job has been due."""
    failed_attempts: int
    """Since the queue last had no jobs, workers or limits."""
    failed_jobs: int
    """Likewise, with lost ones."""


@dataclass(frozen=True)
class AttemptError:
    """Why one attempt went wrong."""

    attempt: int
    at: datetime
    error: str
    """Its first 128 bytes."""


@dataclass(frozen=True, kw_only=True)
class ListedJob(Job):
    """A job, with what only a listing tells."""

    payload: bytes
    priority: int
    concurrency_key: str | None
    saved_at: datetime
    started_at: datetime | None
    """When its latest attempt started."""
    finished_at: datetime | None
    errors: tuple[AttemptError, ...]
    """Those of its last ten attempts that went wrong, oldest first."""


@dataclass(frozen=True)
class JobPage:
    """It may be short, or even empty, although there are more."""

    jobs: tuple[ListedJob, ...]
    next_page: str | None


@dataclass(frozen=True)
class BulkResult:
    """The totals of a bulk change."""

    matched: int
    changed: int
    skipped: dict[str, str]
    """The reasons, by key, for the first 100 of those that matched and could not be changed."""
