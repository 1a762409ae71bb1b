"""What the cluster says of a cron schedule."""

from dataclasses import dataclass
from datetime import datetime, timezone
from typing import Literal, cast

from .v1 import schedules_pb2 as pb

MissedTicks = Literal["latest", "skip", "all"]


@dataclass(frozen=True)
class Schedule:
    """What the cluster has on record under a schedule's name."""

    name: str
    cron: str
    timezone: str
    queue: str
    payload: bytes
    missed: MissedTicks
    missed_after: float
    next_at: datetime | None
    """The next tick that is to get a job. It is in the past while that is overdue."""
    jobs: int
    """How many it has made."""
    last_at: datetime | None
    last_job: str | None
    """The key of the latest."""
    skipped_at: datetime | None
    """When it last passed over ticks without making their jobs."""
    blocked: str | None
    """Why it makes no jobs for now, if it does not."""
    updated_at: datetime | None
    updated_by: str | None
    """None in a cluster without tokens."""

    @classmethod
    def _of(cls, message: pb.Schedule) -> "Schedule":
        spec = message.spec
        return cls(
            name=message.name,
            cron=spec.cron,
            timezone=spec.timezone,
            queue=spec.job.queue,
            payload=spec.job.payload,
            missed=cast(MissedTicks, pb.MissedTicks.Name(spec.missed).removeprefix("MISSED_TICKS_").lower()),
            missed_after=spec.missed_after_ms / 1000,
            next_at=_moment(message.next_at_ms),
            jobs=message.jobs,
            last_at=_moment(message.last_at_ms),
            last_job=message.last_job or None,
            skipped_at=_moment(message.skipped_at_ms),
            blocked=message.blocked or None,
            updated_at=_moment(message.updated_at_ms),
            updated_by=message.updated_by or None,
        )


def _moment(millis: int) -> datetime | None:
    return datetime.fromtimestamp(millis / 1000, timezone.utc) if millis else None
