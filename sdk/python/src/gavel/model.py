"""What a client submits, and what the cluster answers."""

import json
import os
import time
from collections.abc import Collection, Iterable
from dataclasses import KW_ONLY, dataclass
from datetime import datetime, timedelta
from typing import Any, Literal

Seconds = float | timedelta
TransactionWait = Literal["saved", "decided", "applied"]
JobWait = Literal["saved", "started", "finished"]


def new_key() -> str:
    """Makes an idempotency key that carries its time (a UUIDv7), so that the cluster can safely forget it one day."""
    stamp, random = f"{time.time_ns() // 1_000_000:012x}", os.urandom(10).hex()
    variant = "89ab"[int(random[3], 16) % 4]
    return f"{stamp[:8]}-{stamp[8:]}-7{random[:3]}-{variant}{random[4:7]}-{random[8:]}"


@dataclass(frozen=True)
class Part:
    """One shard's share of a transaction."""

    shard: str
    payload: object


@dataclass(frozen=True)
class JobSpec:
    """Work for any worker that serves its queue."""

    queue: str
    payload: object = None
    _: KW_ONLY
    key: str | None = None
    """The idempotency key. Within a transaction, a job without one is called KEY.job-N."""
    priority: int = 0
    """Within a queue, higher starts first."""
    delay: Seconds = 0
    """How long after it is saved the job may start."""
    run_at: datetime | None = None
    """When the job may start, by the cluster's clock. It needs a time zone, and cannot go with `delay`."""
    concurrency_key: str | None = None
    """Jobs that share one, in any queues, start in the order in which they were saved."""
    concurrency_limit: int | None = None
    """How many jobs of that key may be under way at once. 1 by default."""
    timeout: Seconds | None = None
    """The limit on one attempt."""
    max_attempts: int | None = None
    """10 by default."""
    backoff: Seconds | None = None
    """The wait after the first failure, doubled after each later one. 1 s by default."""
    at_most_once: bool = False
    """Never start the job a second time unless it snoozes. If its worker vanishes, it ends as lost."""
    traceparent: str | None = None
    """A W3C traceparent for every attempt. Without one, a transaction's job has the transaction's."""


@dataclass(frozen=True)
class Completion:
    """Ends a job with a result, provided that the attempt with this token is still the current one."""

    job_key: str
    token: int
    result: object = None


@dataclass(frozen=True)
class TransactionSpec:
    """One transaction of a batch. Its fields are the arguments of `Client.transact`."""

    parts: Iterable[Part] = ()
    _: KW_ONLY
    key: str | None = None
    jobs: Iterable[JobSpec] = ()
    completes: Completion | None = None
    vote_timeout: Seconds | None = None
    traceparent: str | None = None

    def __post_init__(self) -> None:
        # A generator can be read once, and a spec may be sent any number of times.
        # A collection stays the caller's, who may yet add to it.
        for name, items in (("parts", self.parts), ("jobs", self.jobs)):
            if not isinstance(items, Collection):
                object.__setattr__(self, name, tuple(items))


@dataclass(frozen=True)
class Vote:
    """A shard's answer to a part."""

    shard: str
    yes: bool | None
    """None if the shard has not voted, or had not by the decision."""
    detail: bytes
    """The shard's result after a yes, and its reason after a no."""
    truncated: bool = False
    """The detail was longer than 4 KiB, and this is only its start."""

    def json(self) -> Any:
        if self.truncated:
            raise ValueError(f"the result from {self.shard} was cut at 4 KiB; `detail` has its start")
        return json.loads(self.detail)


@dataclass(frozen=True)
class Transaction:
    """What the cluster has on record under a transaction's key."""

    key: str
    state: Literal["pending", "committed", "aborted"]
    epoch: int
    """That in which it was decided or, while it is pending, begun."""
    duplicate: bool
    """The key was already on record, perhaps from an earlier try of the same call."""
    applied: bool
    """Every shard has applied the decision."""
    abort_cause: Literal["refused", "timed_out", "stale_attempt", "restored", "operator", "shard_removed"] | None
    votes: tuple[Vote, ...]
    """In the order of the parts."""
    jobs: tuple[str, ...]
    """The keys of the jobs that it enqueues if it commits. Empty once it has aborted."""
    retryable: bool = False
    """It is aborted, and the same work may succeed under a new key. This key stays aborted."""
    written_off: tuple[str, ...] = ()
    """The shards that were removed without having applied its commit. With any, it is never `applied`."""

    @property
    def committed(self) -> bool:
        return self.state == "committed"

    @property
    def reason(self) -> str | None:
        """Why it has not committed, in words."""
        for vote in self.votes:
            if self.abort_cause == "refused" and vote.yes is False:
                return f"{vote.shard} voted no: {vote.detail.decode(errors='replace')}"
            if self.abort_cause == "timed_out" and vote.yes is None:
                return f"{vote.shard} did not vote in time"
        if self.abort_cause == "operator":
            return "an operator aborted it"
        if self.abort_cause == "shard_removed":
            return "one of its shards was removed"
        if self.abort_cause == "stale_attempt":
            return "the attempt that it would complete is no longer the current one"
        return "it has not been decided yet" if self.state == "pending" else self.abort_cause


@dataclass(frozen=True)
class Job:
    """What the cluster has on record under a job's key."""

    key: str
    state: Literal["waiting", "running", "succeeded", "failed", "cancelled", "lost"]
    queue: str
    attempts: int
    """How many have been given to workers, including any that did not count against `max_attempts`."""
    duplicate: bool
    """The key was already on record, perhaps from an earlier try of the same call."""
    result: bytes
    """Set once the job has succeeded."""
    error: str
    """Why the latest attempt failed."""
    retry_of: str | None = None
    """The key of the job that a person has retried as this one."""
    waits_for: tuple[str, ...] = ()
    """The shards that have yet to apply the transaction that enqueued it."""
    wait_reason: Literal["worker", "time", "key", "pause", "limit", "shard", "reopening"] | None = None
    """What keeps it from starting, while it is waiting."""
    due_at: datetime | None = None
    """If it waits for a time, that time."""
    retried_as: str | None = None
    """The key of the job that a person has retried this one as. That may have been retried in turn."""
    result_dropped: str | None = None
    """Why, if the job has succeeded but its result could not be kept. `result` is then a note of that."""

    def json(self) -> Any:
        """The result, or None if there is none. Raises `ValueError` if it was dropped."""
        if self.result_dropped:
            raise ValueError(f"the result of job {self.key!r} was dropped: {self.result_dropped}")
        return json.loads(self.result or "null")


@dataclass(frozen=True)
class UnappliedPart:
    """A part that its shard has not applied. It has committed, unless a restore has left it in doubt."""

    transaction_key: str
    in_doubt: bool


@dataclass(frozen=True)
class ShardRemoval:
    """What removing a shard writes off."""

    removed: bool
    total: int
    parts: tuple[UnappliedPart, ...]
    """All of them in a preview, and at most 1,000 otherwise. Once the shard is removed, later calls list none."""
    write_off: str | None
    """Stands for exactly these parts."""
    removed_by: str | None
    """None in a cluster without tokens."""
