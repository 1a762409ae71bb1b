"""Calls, encoded on the caller's thread. That keeps the caller's own code, such as a generator, off the SDK's."""

from collections.abc import Callable, Iterator
from typing import Any, Literal, NamedTuple

from google.protobuf.message import Message

from . import _completing, _wire
from ._link import LARGEST_REQUEST
from .errors import Error, Invalid
from .model import JobSpec, JobWait, TransactionSpec, TransactionWait, new_key
from .v1 import exchange_pb2 as pb

Body = Literal[
    "submit_transaction", "get_transaction", "submit_job", "get_job", "cancel_job", "unary_read", "unary_write"
]
Results = list[tuple[int, pb.Reply | Error]]
"""Those of some calls of a batch, each with its place in the batch."""
TakeResults = Callable[[Results], None]

ANSWER_TO: dict[Body, Literal["transaction", "job", "unary"]] = {
    "submit_transaction": "transaction",
    "get_transaction": "transaction",
    "submit_job": "job",
    "get_job": "job",
    "cancel_job": "job",
    "unary_read": "unary",
    "unary_write": "unary",
}
"""The field of a `Reply` that answers each kind of call."""
CAN_WAIT = frozenset(["submit_transaction", "get_transaction", "submit_job", "get_job"])
"""The kinds of call that take a `wait_ms`."""

_BYTES_PER_PLACE = 1024
"""A large call takes a place in its batch's window for each so many of its bytes."""


class Call(NamedTuple):
    key: str
    body: Body
    encoded: bytes
    """A `Request`, without what each try adds: its id, its lineage and how long it may wait."""
    places: int
    """How many it takes in its batch's window."""
    waits_for_a_worker: bool = False
    completes: _completing.AttemptId | None = None

    @property
    def is_read(self) -> bool:
        return self.body in ("get_transaction", "get_job", "unary_read")

    def split_wait(self) -> tuple["Call", "Call"]:
        """For one that waits for a worker: the same with no wait, and a read that does the waiting."""
        request = pb.Request.FromString(self.encoded)
        asked = getattr(request, self.body)
        read = pb.Request(get_job={"key": self.key, "wait": asked.wait})
        asked.wait = _wire.job_wait("saved")
        first = Call(self.key, self.body, request.SerializeToString(), self.places)
        return first, Call(self.key, "get_job", read.SerializeToString(), 0)

    def waiting_until(self, wait: TransactionWait) -> "Call":
        """The same submission of a transaction, with another wait."""
        request = pb.Request.FromString(self.encoded)
        request.submit_transaction.wait = _wire.transaction_wait(wait)
        return self._replace(encoded=request.SerializeToString())

    def job_keys(self) -> Iterator[str]:
        """The keys of the jobs that it would enqueue, if it is a transaction."""
        if self.body == "submit_transaction":
            for nth, job in enumerate(pb.Request.FromString(self.encoded).submit_transaction.transaction.jobs):
                yield job.key or f"{self.key}.job-{nth}"


def submit_transaction(spec: TransactionSpec, wait: TransactionWait, *, branch: str = "") -> Call:
    request = pb.Request(is_key_new=spec.key is None)
    message = request.submit_transaction.transaction
    _wire.write_transaction(spec, message)
    if branch:
        message.branch = branch
    message.key = key = message.key or new_key()
    request.submit_transaction.wait = _wire.transaction_wait(wait)
    call = _encode(key, "submit_transaction", request)
    return call._replace(completes=(spec.completes.job_key, spec.completes.token)) if spec.completes else call


def get_transaction(key: str, wait: TransactionWait) -> Call:
    get: Any = {"key": key, "wait": _wire.transaction_wait(wait)}
    return _encode(key, "get_transaction", pb.Request(get_transaction=get))


def submit_job(spec: JobSpec, wait: JobWait) -> Call:
    request = pb.Request(is_key_new=spec.key is None)
    submit = request.submit_job
    message = submit.job
    _wire.write_job(spec, message)
    message.key = key = message.key or new_key()
    submit.wait = _wire.job_wait(wait)
    return _encode(key, "submit_job", request, waits_for_a_worker=wait != "saved")


def get_job(key: str, wait: JobWait) -> Call:
    get: Any = {"key": key, "wait": _wire.job_wait(wait)}
    return _encode(key, "get_job", pb.Request(get_job=get), waits_for_a_worker=wait != "saved")


def cancel_job(key: str) -> Call:
    return _encode(key, "cancel_job", pb.Request(cancel_job={"key": key}))


def unary(method: str, subject: str, request: Message) -> Call:
    """`subject` is the key or name that an error is about."""
    call = pb.UnaryCall(method=method, request=request.SerializeToString(), idempotency_key=new_key())
    body: Body = "unary_read" if method.startswith(("Get", "List")) else "unary_write"
    return _encode(subject, body, pb.Request(unary=call))


def _encode(key: str, body: Body, request: pb.Request, *, waits_for_a_worker: bool = False) -> Call:
    encoded = request.SerializeToString()
    if len(encoded) > LARGEST_REQUEST:
        raise Invalid("too_large", f"a request's payloads may total {_wire.PAYLOAD_BYTES} bytes; send less", key)
    return Call(key, body, encoded, 1 + len(encoded) // _BYTES_PER_PLACE, waits_for_a_worker)
