"""Translates between the SDK's types and the protocol's messages."""

import functools
import math
import traceback
from datetime import datetime, timedelta, timezone
from typing import Any

from . import _json, errors
from .model import Completion, Job, JobSpec, Seconds, Transaction, TransactionSpec, Vote
from .v1 import types_pb2 as pb

VERSION = 2
TLS_NAME = "replica.gavel.internal"
"""What the certificates of gateways and replicas are made out to, so that they are good at any address."""

# The sizes that every replica enforces.
PAYLOAD_BYTES = 1 << 20
RESULT_BYTES = 64 << 10
ERROR_BYTES = 4 << 10
FRAME_BYTES = 4 << 20
FRAME_ITEMS = 4096

_ERRORS: dict[str, type[errors.Error]] = {
    **dict.fromkeys(["no_quorum", "recovering", "shard_unavailable", "overloaded", "conflict"], errors.Unavailable),
    **dict.fromkeys(["invalid", "too_large"], errors.Invalid),
    **dict.fromkeys(["unauthenticated", "forbidden"], errors.Denied),
    "outcome_unknown": errors.OutcomeUnknown,
    "key_reused": errors.KeyReused,
    "key_expired": errors.KeyExpired,
    "not_found": errors.NotFound,
}
_BINARY = bytes, bytearray, memoryview
_EPOCH = datetime(1970, 1, 1, tzinfo=timezone.utc)


def payload(value: object) -> bytes:
    if isinstance(value, _BINARY):
        return bytes(value)
    return _json.encode(value)


def result(value: object) -> bytes:
    """Never fails, since the job's work is done.

    In place of a result that cannot be kept it puts a note, which is not JSON, so that nothing takes it for the result.
    """
    try:
        encoded = payload(value)
    except Exception as error:
        why = clip(describe(error))
    else:
        if len(encoded) <= RESULT_BYTES:
            return encoded
        why = f"it has {len(encoded)} bytes, and the limit is {RESULT_BYTES}"
    return f"gavel: result dropped: {why}".encode()


def clip(text: str) -> str:
    """Fits any text into an ending."""
    return text.encode(errors="replace")[:ERROR_BYTES].decode(errors="ignore")


def describe(error: BaseException) -> str:
    return "".join(traceback.format_exception_only(error)).strip()


def millis(seconds: Seconds) -> int:
    """Rounds up, so that a job never starts early. A time that has passed is no time."""
    # To microseconds first, or a float's error would add a millisecond: 16.1 * 1000 is just over 16100.
    return max(math.ceil(round(in_seconds(seconds) * 1000, 3)), 0)


def in_seconds(time: Seconds) -> float:
    return time.total_seconds() if isinstance(time, timedelta) else time


def count(number: int) -> int:
    """Fits a limit into its field. One below 1 becomes 0, which the cluster refuses with the field's name."""
    return min(max(number, 0), 2**32 - 1)


def moment(unix_millis: int) -> datetime:
    return _EPOCH + timedelta(milliseconds=unix_millis)


def _run_at_ms(run_at: datetime) -> int:
    """Rounds up, so that a job never starts early."""
    if not isinstance(run_at, datetime):
        raise TypeError(f"run_at must be a datetime, not {type(run_at).__name__}")
    if run_at.utcoffset() is None:
        raise errors.Invalid("invalid", "run_at has no time zone; give it one, as datetime.now(timezone.utc) has")
    return max(-((_EPOCH - run_at) // timedelta(milliseconds=1)), 0)


def given_key(key: object) -> str | None:
    """Only None means that there is none. To take "" or 0 for that would run a repeated request twice."""
    if key is None or (isinstance(key, str) and key):
        return key
    if isinstance(key, str):
        detail = "a key was given but is empty, so a repeat could not be noticed; give one, or leave it out"
        raise errors.Invalid("invalid", detail)
    if isinstance(key, bytes):
        return given_key(key.decode())
    raise TypeError(f"a key must be a str, not {type(key).__name__}")


@functools.cache
def transaction_wait(name: str) -> Any:
    return pb.TransactionWait.Value(f"TRANSACTION_WAIT_{name.upper()}")


@functools.cache
def job_wait(name: str) -> Any:
    return pb.JobWait.Value(f"JOB_WAIT_{name.upper()}")


@functools.lru_cache
def _name(enum: Any, number: int, prefix: str) -> Any:
    """Spells an enum's value as HTTP and the command line do. Zero has no name."""
    if number == 0:
        return None
    return enum.Name(number).removeprefix(prefix).lower() if number in enum.values() else str(number)


def _sendable(traceparent: str) -> str:
    """Keeps a garbled one from failing the request. The cluster ignores what is not valid."""
    return traceparent if traceparent.isascii() else ""


# The options that came after `concurrency_limit` have the same names and types here as in the protocol.
_PLAIN_OPTIONS = [
    it.name for it in pb.JobSpec.DESCRIPTOR.fields if it.number > pb.JobSpec.CONCURRENCY_LIMIT_FIELD_NUMBER
]


def write_job(job: JobSpec, message: pb.JobSpec) -> None:
    """Sets only what is not a default, since each field costs about a hundredth of a call in a batch."""
    message.key = given_key(job.key) or ""
    message.queue = job.queue
    message.payload = payload(job.payload)
    if job.priority:
        message.priority = job.priority
    if job.delay:
        message.delay_ms = millis(job.delay)
    if job.run_at is not None:
        message.run_at_ms = _run_at_ms(job.run_at)
    if job.concurrency_key is not None:
        message.concurrency_key = job.concurrency_key
    if job.concurrency_limit is not None:
        message.concurrency_limit = count(job.concurrency_limit)
    if job.timeout is not None:
        message.timeout_ms = millis(job.timeout)
    if job.max_attempts is not None:
        message.max_attempts = job.max_attempts
    if job.backoff is not None:
        message.backoff_ms = millis(job.backoff)
    for name in _PLAIN_OPTIONS:
        if (value := getattr(job, name)) is not None:
            setattr(message, name, value)
    if job.at_most_once:
        message.at_most_once = job.at_most_once
    if job.traceparent:
        message.traceparent = _sendable(job.traceparent)


def write_transaction(spec: TransactionSpec, message: pb.TransactionSpec) -> None:
    message.key = given_key(spec.key) or ""
    for part in spec.parts:
        message.parts.add(shard=part.shard, payload=payload(part.payload))
    for job in spec.jobs:
        write_job(job, message.jobs.add())
    if spec.completes is not None:
        message.completes.CopyFrom(_completion(spec.completes))
    if spec.vote_timeout is not None:
        message.vote_timeout_ms = millis(spec.vote_timeout)
    if spec.traceparent:
        message.traceparent = _sendable(spec.traceparent)


def _completion(completion: Completion) -> pb.Completion:
    return pb.Completion(job_key=completion.job_key, token=completion.token, result=result(completion.result))


def transaction(message: pb.Transaction) -> Transaction:
    parts = message.parts[:]
    return Transaction(
        key=message.key,
        state=_name(pb.TransactionState, message.state, "TRANSACTION_STATE_"),
        epoch=message.epoch,
        duplicate=message.duplicate,
        applied=message.applied,
        abort_cause=_name(pb.AbortCause, message.abort_cause, "ABORT_CAUSE_"),
        votes=tuple(
            Vote(p.shard, p.vote.yes if p.HasField("vote") else None, p.vote.detail, p.vote.truncated) for p in parts
        ),
        jobs=tuple(message.jobs),
        retryable=message.retryable,
        written_off=tuple(part.shard for part in parts if part.written_off),
    )


def job(message: pb.Job) -> Job:
    return Job(
        key=message.key,
        state=_name(pb.JobState, message.state, "JOB_STATE_"),
        queue=message.queue,
        attempts=message.attempts,
        duplicate=message.duplicate,
        result=message.result,
        error=message.error,
        retry_of=message.retry_of or None,
        waits_for=tuple(message.waits_for[:]),
        wait_reason=_name(pb.WaitReason, message.wait_reason, "WAIT_REASON_"),
        due_at=moment(due_at_ms) if (due_at_ms := message.due_at_ms) else None,
        retried_as=message.retried_as or None,
        result_dropped=message.result_dropped or None,
    )


def error(problem: pb.Problem) -> errors.Error:
    code = _name(pb.Code, problem.code, "CODE_")
    failure = _ERRORS.get(code, errors.Error)(code, problem.detail, retry_after=problem.retry_after_ms / 1000)
    failure._ends_at_reopen = problem.ends_at_reopen
    failure._holds_everywhere = problem.holds_everywhere
    return failure


def is_retryable(error: errors.Error) -> bool:
    """Whether the same request may succeed later."""
    return isinstance(error, errors.Unavailable | errors.OutcomeUnknown)
