"""Submits and reads transactions and jobs."""

import functools
import time
from collections.abc import Callable, Coroutine, Iterable
from typing import Any, Concatenate, Literal, ParamSpec, TypeVar, cast

from . import _thread, _wire
from ._client_process import RemoteCaller
from ._link import Options
from ._retry import Caller
from .credentials import Credentials
from .model import Completion, Job, JobSpec, JobWait, Part, Seconds, Transaction, TransactionWait, new_key
from .v1 import exchange_pb2, types_pb2

P = ParamSpec("P")
T = TypeVar("T")
Request = exchange_pb2.Request


class AsyncClient:
    """A client for asyncio. Any number of tasks, on any event loops, may share one.

    Each call is sent again, with the same key and to whichever gateway serves, until it has an answer or its
    deadline passes. A call whose work is saved by then returns the state so far.

    Args:
        endpoints: The addresses of gateways or replicas, as host:port. By default $GAVEL_ENDPOINTS, or else those of
            `gavel dev`.
        cluster: The only cluster to accept. By default $GAVEL_CLUSTER, or else the first that is reached.
        fixed_endpoints: Use only the endpoints, as does GAVEL_FIXED_ENDPOINTS=true. Otherwise the addresses that the
            gateways list are dialled too, so that the cluster is still found when they have been replaced.
        credentials: For a secured cluster. By default, what the environment names.
        keepalive_timeout: How long a gateway that owes an answer may be silent before another is sought.
        deadline: How long a call may take, unless it is given a deadline of its own.
    """

    def __init__(
        self,
        endpoints: str | Iterable[str] | None = None,
        *,
        cluster: str | None = None,
        fixed_endpoints: bool = False,
        credentials: Credentials | None = None,
        keepalive_timeout: float = 0.25,
        deadline: Seconds = 40,
    ) -> None:
        options = Options(endpoints, cluster, credentials, keepalive_timeout, fixed_endpoints)
        self._caller = Caller(options)
        self._remote = RemoteCaller(options, blocks=isinstance(self, _BlockingCalls))
        self._deadline = deadline

    async def transact(
        self,
        *parts: Part,
        key: str | None = None,
        jobs: Iterable[JobSpec] = (),
        completes: Completion | None = None,
        vote_timeout: Seconds | None = None,
        traceparent: str | None = None,
        wait: TransactionWait = "decided",
        deadline: Seconds | None = None,
    ) -> Transaction:
        """Submits a transaction, of which all happens or none does. An abort is an outcome, not an error.

        Args:
            key: The idempotency key. Without one, the client makes one for this call.
            jobs: Enqueued if and only if it commits.
            completes: A running attempt, whose job succeeds if and only if it commits.
            vote_timeout: How long the shards have to vote. 30 s by default.
            traceparent: A W3C traceparent for its shards and jobs. A retry may have another; an invalid one is ignored.
        """
        is_key_new = key is None
        key = _wire.given_key(key) or new_key()
        spec = _wire.transaction_spec(key, parts, jobs, completes, vote_timeout, traceparent)
        submit = types_pb2.SubmitTransactionRequest(transaction=spec, wait=f"TRANSACTION_WAIT_{wait.upper()}")
        return await self._transaction(spec.key, Request(submit_transaction=submit, is_key_new=is_key_new), deadline)

    async def get_transaction(
        self, key: str, *, wait: TransactionWait = "saved", deadline: Seconds | None = None
    ) -> Transaction:
        """Reads a transaction. The answer reflects everything that was acknowledged before the call."""
        get = types_pb2.GetTransactionRequest(key=key, wait=f"TRANSACTION_WAIT_{wait.upper()}")
        return await self._transaction(key, Request(get_transaction=get), deadline)

    async def enqueue(
        self,
        queue: str,
        payload: object = None,
        *,
        key: str | None = None,
        priority: int = 0,
        delay: Seconds = 0,
        timeout: Seconds | None = None,
        max_attempts: int | None = None,
        backoff: Seconds | None = None,
        at_most_once: bool = False,
        traceparent: str | None = None,
        wait: JobWait = "saved",
        deadline: Seconds | None = None,
    ) -> Job:
        """Submits a job. `JobSpec` describes the options. Without a key, the client makes one for this call."""
        is_key_new = key is None
        key = _wire.given_key(key) or new_key()
        job = JobSpec(
            queue,
            payload,
            key=key,
            priority=priority,
            delay=delay,
            timeout=timeout,
            max_attempts=max_attempts,
            backoff=backoff,
            at_most_once=at_most_once,
            traceparent=traceparent,
        )
        submit = types_pb2.SubmitJobRequest(job=_wire.job_spec(job), wait=f"JOB_WAIT_{wait.upper()}")
        return await self._job(key, Request(submit_job=submit, is_key_new=is_key_new), deadline)

    async def get_job(self, key: str, *, wait: JobWait = "saved", deadline: Seconds | None = None) -> Job:
        """Reads a job. The answer reflects everything that was acknowledged before the call."""
        get = types_pb2.GetJobRequest(key=key, wait=f"JOB_WAIT_{wait.upper()}")
        return await self._job(key, Request(get_job=get), deadline)

    async def cancel_job(self, key: str, *, deadline: Seconds | None = None) -> Job:
        """Cancels a job and returns its final state, which is another if it had already finished.

        After `NotFound`, no cancellation is left on its way to a job that is submitted later.
        """
        ends_at = time.monotonic() + self._within(deadline)
        # A copy of a request can arrive after its answer. A late read is harmless, and a late cancellation is not.
        job = await self.get_job(key, deadline=deadline)
        if job.state not in ("waiting", "running"):
            return job
        cancel = Request(cancel_job=types_pb2.CancelJobRequest(key=key))
        return await self._job(key, cancel, max(ends_at - time.monotonic(), 0))

    async def close(self) -> None:
        """Fails the calls in flight, and any later ones."""
        await (self._remote.close() if _thread.obstacle() else self._run(self._caller.close()))

    async def __aenter__(self) -> "AsyncClient":
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def _transaction(self, key: str, request: Request, deadline: Seconds | None) -> Transaction:
        reply = await self._call(key, request, "transaction", self._within(deadline))
        return _wire.transaction(reply.transaction)

    async def _job(self, key: str, request: Request, deadline: Seconds | None) -> Job:
        reply = await self._call(key, request, "job", self._within(deadline))
        return _wire.job(reply.job)

    async def _call(
        self, key: str, request: Request, kind: Literal["transaction", "job"], within: float
    ) -> exchange_pb2.Reply:
        if _thread.obstacle():
            return await self._remote.call(key, request, kind, within)
        return await self._run(self._caller.call(key, request, kind, within))

    def _within(self, deadline: Seconds | None) -> float:
        return _wire.in_seconds(self._deadline if deadline is None else deadline)

    async def _run(self, work: Coroutine[Any, Any, T]) -> T:
        """All waiting for this process's own connection goes through here."""
        return await _thread.run(work)


class _BlockingCalls(AsyncClient):
    """Its coroutines never yield, so they need no event loop, and run on the caller's thread.

    That keeps the caller's own code, such as a generator of jobs, off the SDK's thread, which it could stall.
    """

    async def _run(self, work: Coroutine[Any, Any, T]) -> T:
        return _thread.block_on(work)


def _blocking(
    method: Callable[Concatenate[AsyncClient, P], Coroutine[Any, Any, T]],
) -> Callable[Concatenate["Client", P], T]:
    @functools.wraps(method)
    def blocking(self: "Client", /, *args: P.args, **kwargs: P.kwargs) -> T:
        try:
            method(self._client, *args, **kwargs).send(None)
        except StopIteration as returned:
            return cast(T, returned.value)
        raise AssertionError("a client's method waited for something other than _run")

    return blocking


class Client:
    """A client whose calls block. Any number of threads may share one. In all else it is an `AsyncClient`."""

    def __init__(
        self,
        endpoints: str | Iterable[str] | None = None,
        *,
        cluster: str | None = None,
        fixed_endpoints: bool = False,
        credentials: Credentials | None = None,
        keepalive_timeout: float = 0.25,
        deadline: Seconds = 40,
    ) -> None:
        self._client = _BlockingCalls(
            endpoints,
            cluster=cluster,
            fixed_endpoints=fixed_endpoints,
            credentials=credentials,
            keepalive_timeout=keepalive_timeout,
            deadline=deadline,
        )

    transact = _blocking(AsyncClient.transact)
    get_transaction = _blocking(AsyncClient.get_transaction)
    enqueue = _blocking(AsyncClient.enqueue)
    get_job = _blocking(AsyncClient.get_job)
    cancel_job = _blocking(AsyncClient.cancel_job)
    close = _blocking(AsyncClient.close)

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
