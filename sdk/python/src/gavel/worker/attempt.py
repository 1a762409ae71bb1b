"""What a handler is given, and the ways in which it can end."""

import functools
import json
import threading
from collections.abc import Callable, Iterable
from contextlib import AbstractAsyncContextManager, AbstractContextManager
from dataclasses import dataclass, field
from typing import Any

from .._completing import Completing
from ..model import JobSpec, Part, Seconds


@dataclass(frozen=True, eq=False)
class Attempt:
    """One try at a job."""

    key: str
    """The job's idempotency key, the same for every attempt, and for a person's retry of the job."""
    queue: str
    payload: bytes
    number: int = 1
    """1 for the first attempt."""
    token: int = 0
    """Higher than that of every earlier attempt. A system that refuses lower ones is safe from a paused worker."""
    epoch: int = 0
    """That of the message that brought the attempt."""
    cancelled: threading.Event = field(default_factory=threading.Event, repr=False)
    """Set if the job is cancelled, times out, or goes to another worker because the lease was lost."""
    traceparent: str | None = None
    """The W3C traceparent that the job was submitted with."""

    def json(self) -> Any:
        """The payload, or None if there is none."""
        return json.loads(self.payload or "null")

    @functools.cached_property
    def _completing(self) -> Completing:
        return Completing(self.cancelled)


Handler = Callable[[Attempt], object]
Hook = Callable[[Attempt], AbstractContextManager[object] | AbstractAsyncContextManager[object]]


class Finish:
    """Return this from a handler to end the job with a transaction.

    The job succeeds with `result` if and only if the transaction commits, which it can do only while this attempt is
    the current one. So its parts take effect once, however many attempts the job has. It is resent for as long as the
    attempt stands, and under a new key after an abort that is `retryable`. After any other abort, the attempt fails.
    If it is refused as one that can never work, so does the job. A shard that has never joined gets a minute.
    Its `traceparent` is the attempt's, unless it is given another.
    """

    def __init__(
        self,
        *parts: Part,
        result: object = None,
        jobs: Iterable[JobSpec] = (),
        vote_timeout: Seconds | None = None,
        traceparent: str | None = None,
    ) -> None:
        self.parts = parts
        self.result = result
        self.jobs = tuple(jobs)
        self.vote_timeout = vote_timeout
        self.traceparent = traceparent

    def __eq__(self, other: object) -> bool:
        """So that a test can compare what a handler has returned."""
        return isinstance(other, Finish) and vars(self) == vars(other)

    def __hash__(self) -> int:
        return hash((len(self.parts), len(self.jobs)))

    def __repr__(self) -> str:
        options = [f"{name}={value!r}" for name, value in vars(self).items() if name != "parts" and value is not None]
        return f"Finish({', '.join([*map(repr, self.parts), *options])})"


class PermanentFailure(Exception):
    """Raise or return this from a handler to fail the job, however many attempts it has left."""


class Snooze(Exception):
    """Raise or return this from a handler to run the job again after a delay. It costs no attempt.

    Even an at-most-once job starts again.
    """

    def __init__(self, delay: Seconds) -> None:
        super().__init__(delay)
        self.delay = delay
