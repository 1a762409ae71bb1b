"""Submits and reads transactions and jobs."""

import functools
import inspect
import time
import weakref
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Iterator
from datetime import datetime
from typing import Any, Concatenate, ParamSpec, TypeVar

from google.protobuf.message import Message

from . import _calls, _completing, _grpc, _thread, _wire
from ._batch import Batch
from ._calls import Call, Results, TakeResults
from ._client_process import RemoteCaller
from ._link import Link, Options
from ._queue_calls import QueueCalls
from .branches import AsyncOpenTransaction, OpenTransaction
from .branches._run import Run
from .credentials import Credentials
from .errors import BatchError, Error, Invalid
from .model import (
    Completion,
    Job,
    JobSpec,
    JobWait,
    Part,
    Seconds,
    ShardRemoval,
    Transaction,
    TransactionSpec,
    TransactionWait,
    UnappliedPart,
)
from .queues import ListedJob, ListedState
from .schedules import MissedTicks, Schedule
from .v1 import schedules_pb2, stuck_pb2, types_pb2
from .v1.exchange_pb2 import Reply

M = TypeVar("M", bound=Message)
P = ParamSpec("P")
S = TypeVar("S")
T = TypeVar("T")

_FOREVER = 10 * 365 * 86_400
"""A longer deadline would overflow a request's `wait_ms`, or a timer."""


class AsyncClient(QueueCalls):
    """A client for asyncio. Any number of tasks, on any event loops, may share one.

    Each call is sent again, with the same key and to whichever gateway serves, until it has an answer or its
    deadline passes. A call whose work is saved by then returns the state so far. Payloads are encoded when
    the method is called, and not when it is awaited, so they may be changed in between.

    Args:
        endpoints: The addresses of gateways or replicas, as host:port. By default $GAVEL_ENDPOINTS, or else those of
            `gavel dev`.
        cluster: The only cluster to accept. By default $GAVEL_CLUSTER, or else the first that is reached.
        fixed_endpoints: Use only the endpoints, as does GAVEL_FIXED_ENDPOINTS=true. Otherwise the addresses that the
            gateways list are dialled too, so that the cluster is still found when they have been replaced.
        zone: The zone that this process is in. Gateways then send it to one in that zone, unless the endpoints are
            fixed. By default $GAVEL_ZONE.
        credentials: For a secured cluster. By default, what the environment names.
        keepalive_timeout: How long a gateway that owes an answer may be silent before another is sought.
        deadline: How long a call may take, unless it is given a deadline of its own.
        skip_stream_limit: Be let in beyond the replicas' `--max-embedded-streams`. This is for short commands.
    """

    def __init__(
        self,
        endpoints: str | Iterable[str] | None = None,
        *,
        cluster: str | None = None,
        fixed_endpoints: bool = False,
        zone: str | None = None,
        credentials: Credentials | None = None,
        keepalive_timeout: float = 0.25,
        deadline: Seconds = 40,
        skip_stream_limit: bool = False,
    ) -> None:
        options = Options(endpoints, cluster, credentials, keepalive_timeout, fixed_endpoints, zone)
        options.is_newcomer = not skip_stream_limit
        self._link = Link(options)
        # The link's own tasks keep it alive, so a client that is dropped unclosed would leak its connection.
        weakref.finalize(self, _thread.tidy, self._link.close).atexit = False
        self._remote = RemoteCaller(self._link, blocks=isinstance(self, _BlockingCalls))
        self._deadline = deadline

    def transact(
        self,
        *parts: Part,
        key: str | None = None,
        jobs: Iterable[JobSpec] = (),
        completes: Completion | None = None,
        vote_timeout: Seconds | None = None,
        traceparent: str | None = None,
        wait: TransactionWait = "decided",
        deadline: Seconds | None = None,
    ) -> Coroutine[Any, Any, Transaction]:
        """Submits a transaction, of which all happens or none does. An abort is an outcome, not an error.

        Args:
            key: The idempotency key. Without one, the client makes one for this call.
            jobs: Enqueued if and only if it commits.
            completes: A running attempt, whose job succeeds if and only if it commits.
            vote_timeout: How long the shards have to vote. 30 s by default.
            traceparent: A W3C traceparent for its shards and jobs. A retry may have another; an invalid one is ignored.
        """
        spec = TransactionSpec(
            parts, key=key, jobs=jobs, completes=completes, vote_timeout=vote_timeout, traceparent=traceparent
        )
        return self._answer(_submission(spec, wait), _transaction, deadline)

    async def run_transaction(
        self,
        function: Callable[[AsyncOpenTransaction], Awaitable[object]],
        *,
        key: str | None = None,
        traceparent: str | None = None,
        deadline: Seconds | None = None,
    ) -> Transaction:
        """As `Client.run_transaction`, with a coroutine function."""
        return await Run(self, function, _wire.given_key(key), traceparent, deadline, is_async=True).until_outcome()

    async def get_transaction(
        self, key: str, *, wait: TransactionWait = "saved", deadline: Seconds | None = None
    ) -> Transaction:
        """Reads a transaction. The answer reflects everything that was acknowledged before the call."""
        return _transaction(await self._call(_calls.get_transaction(key, wait), deadline))

    def enqueue(
        self,
        queue: str,
        payload: object = None,
        *,
        key: str | None = None,
        priority: int = 0,
        delay: Seconds = 0,
        run_at: datetime | None = None,
        concurrency_key: str | None = None,
        concurrency_limit: int | None = None,
        timeout: Seconds | None = None,
        max_attempts: int | None = None,
        backoff: Seconds | None = None,
        at_most_once: bool = False,
        traceparent: str | None = None,
        wait: JobWait = "saved",
        deadline: Seconds | None = None,
    ) -> Coroutine[Any, Any, Job]:
        """Submits a job. `JobSpec` describes the options. Without a key, the client makes one for this call."""
        job = JobSpec(
            queue,
            payload,
            key=key,
            priority=priority,
            delay=delay,
            run_at=run_at,
            concurrency_key=concurrency_key,
            concurrency_limit=concurrency_limit,
            timeout=timeout,
            max_attempts=max_attempts,
            backoff=backoff,
            at_most_once=at_most_once,
            traceparent=traceparent,
        )
        return self._answer(_calls.submit_job(job, wait), _job, deadline)

    async def get_job(self, key: str, *, wait: JobWait = "saved", deadline: Seconds | None = None) -> Job:
        """Reads a job. The answer reflects everything that was acknowledged before the call."""
        return _job(await self._call(_calls.get_job(key, wait), deadline))

    async def cancel_job(self, key: str, *, deadline: Seconds | None = None) -> Job:
        """Cancels a job and returns its final state, which is another if it had already finished.

        If a person has retried it, its last retry is cancelled instead, and returned.
        After `NotFound`, no cancellation is left on its way to a job that is submitted later.
        """
        ends_at = time.monotonic() + self._within(deadline)
        # A copy of a request can arrive after its answer. A late read is harmless, and a late cancellation is not.
        job = await self.get_job(key, deadline=deadline)
        while job.retried_as or job.state in ("waiting", "running"):
            call = _calls.get_job(job.retried_as, "saved") if job.retried_as else _calls.cancel_job(job.key)
            job = _job(await self._call(call, max(ends_at - time.monotonic(), 0)))
        return job

    def enqueue_many(
        self,
        jobs: Iterable[JobSpec],
        *,
        wait: JobWait = "saved",
        deadline: Seconds | None = None,
        on_result: Callable[[int, Job | Error], None] | None = None,
    ) -> Coroutine[Any, Any, list[Job]]:
        """Submits many jobs at once, with one deadline, and returns them in order.

        They are independent: each has its own key, retries and result, as with `enqueue`. For all or nothing, put them
        in one transaction. If any fails, `BatchError` is raised once all have ended. After a `TypeError`, from a
        value of the wrong type, nothing has been sent.

        Args:
            on_result: A plain function, called with each job's place in the batch and its result as that comes.
        """
        return self._call_many(jobs, lambda it: _calls.submit_job(it, wait), _job, deadline, on_result)

    def transact_many(
        self,
        transactions: Iterable[TransactionSpec],
        *,
        wait: TransactionWait = "decided",
        deadline: Seconds | None = None,
        on_result: Callable[[int, Transaction | Error], None] | None = None,
    ) -> Coroutine[Any, Any, list[Transaction]]:
        """Submits many independent transactions at once, in the manner of `enqueue_many`."""
        return self._call_many(transactions, lambda it: _submission(it, wait), _transaction, deadline, on_result)

    async def get_jobs(
        self,
        keys: Iterable[str],
        *,
        wait: JobWait = "saved",
        deadline: Seconds | None = None,
        on_result: Callable[[int, Job | Error], None] | None = None,
    ) -> list[Job]:
        """Reads many jobs at once, in the manner of `enqueue_many`."""
        return await self._call_many(keys, lambda it: _calls.get_job(it, wait), _job, deadline, on_result)

    async def get_transactions(
        self,
        keys: Iterable[str],
        *,
        wait: TransactionWait = "saved",
        deadline: Seconds | None = None,
        on_result: Callable[[int, Transaction | Error], None] | None = None,
    ) -> list[Transaction]:
        """Reads many transactions at once, in the manner of `enqueue_many`."""
        return await self._call_many(
            keys, lambda it: _calls.get_transaction(it, wait), _transaction, deadline, on_result
        )

    async def put_schedule(
        self,
        name: str,
        cron: str,
        job: JobSpec,
        *,
        timezone: str = "UTC",
        missed: MissedTicks = "latest",
        missed_after: Seconds | None = None,
        deadline: Seconds | None = None,
    ) -> Schedule:
        """Creates or replaces a schedule. The same one again changes nothing, so a service may put it at each start.

        Args:
            cron: Five fields, or six with seconds first.
            job: What each tick enqueues. It must have no key, since each tick's job has its own.
            timezone: A name from the IANA database.
            missed: Which of a run of missed ticks get jobs. "all" means the last 1,000 at most.
            missed_after: How long after its time a tick that has no job counts as missed. A minute by default.
        """
        spec = schedules_pb2.ScheduleSpec(cron=cron, timezone=timezone, missed=f"MISSED_TICKS_{missed.upper()}")
        _wire.write_job(job, spec.job)
        if missed_after is not None:
            spec.missed_after_ms = _wire.millis(missed_after)
        request = schedules_pb2.PutScheduleRequest(name=name, spec=spec)
        return Schedule._of(await self._unary("PutSchedule", name, request, schedules_pb2.Schedule, deadline))

    async def get_schedule(self, name: str, *, deadline: Seconds | None = None) -> Schedule:
        """Reads a schedule. The answer reflects everything that was acknowledged before the call."""
        request = schedules_pb2.GetScheduleRequest(name=name)
        return Schedule._of(await self._unary("GetSchedule", name, request, schedules_pb2.Schedule, deadline))

    async def delete_schedule(self, name: str, *, deadline: Seconds | None = None) -> None:
        """Once this has returned, the schedule makes no more jobs. Those that it has made stay."""
        request = schedules_pb2.DeleteScheduleRequest(name=name)
        await self._unary("DeleteSchedule", name, request, schedules_pb2.DeleteScheduleResponse, deadline)

    async def list_schedules(self, *, deadline: Seconds | None = None) -> list[Schedule]:
        """Every schedule, in the order of their names. The deadline is for each page of up to 1,000."""
        schedules: list[Schedule] = []
        request = schedules_pb2.ListSchedulesRequest(limit=1000)
        while True:
            page = await self._unary("ListSchedules", "", request, schedules_pb2.ListSchedulesResponse, deadline)
            schedules += map(Schedule._of, page.schedules)
            if not page.next_page:
                return schedules
            request.page = page.next_page

    async def abort_transaction(self, key: str, *, deadline: Seconds | None = None) -> Transaction:
        """Aborts a transaction if it is undecided, and returns it either way. It needs an admin's token."""
        request = stuck_pb2.AbortTransactionRequest(key=key)
        return _wire.transaction(await self._unary("AbortTransaction", key, request, types_pb2.Transaction, deadline))

    async def preview_shard_removal(self, name: str, *, deadline: Seconds | None = None) -> ShardRemoval:
        """Lists every part that `remove_shard` would write off, and changes nothing."""
        return await self._remove_shard(stuck_pb2.RemoveShardRequest(name=name, dry_run=True), deadline)

    async def remove_shard(
        self, name: str, *, write_off: str | None = None, deadline: Seconds | None = None
    ) -> ShardRemoval:
        """Removes a shard, and has its name refused for good. It needs an admin's token.

        If the shard has committed parts that it has not applied, this raises `Invalid` without the `write_off` of a
        preview that lists exactly those.
        """
        return await self._remove_shard(stuck_pb2.RemoveShardRequest(name=name, write_off=write_off), deadline)

    async def _remove_shard(self, request: stuck_pb2.RemoveShardRequest, deadline: Seconds | None) -> ShardRemoval:
        pages: list[stuck_pb2.ShardRemoval] = []
        while not pages or request.page:
            pages.append(await self._unary("RemoveShard", request.name, request, stuck_pb2.ShardRemoval, deadline))
            request.page = pages[-1].next_page
        parts = tuple(UnappliedPart(part.transaction_key, part.in_doubt) for page in pages for part in page.parts)
        # If the parts have changed between pages, the first page's word is refused.
        first = pages[0]
        return ShardRemoval(first.removed, first.total, parts, first.write_off or None, first.removed_by or None)

    async def close(self) -> None:
        """Fails the calls in flight, and any later ones."""
        if not _grpc.can_run():
            await self._remote.close()
            return
        closed = self._new_inbox()
        _thread.loop().call_soon_threadsafe(self._link.close)
        _thread.loop().call_soon_threadsafe(closed.put, None)
        await closed.get()

    async def __aenter__(self) -> "AsyncClient":
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def _call(self, call: Call, deadline: Seconds | None) -> Reply:
        results: Results = []
        await self._run({0: call}, deadline, results.extend)
        _, result = results.pop()
        if isinstance(result, Error):
            raise result
        return result

    async def _answer(self, call: Call, decode: Callable[[Reply], T], deadline: Seconds | None) -> T:
        return decode(await self._call(call, deadline))

    async def _unary(
        self, method: str, subject: str, request: Message, response: type[M], deadline: Seconds | None
    ) -> M:
        """Calls one of the service's unary methods on the stream. An error is about the key or name `subject`."""
        return response.FromString((await self._call(_calls.unary(method, subject, request), deadline)).unary)

    def _call_many(
        self,
        subjects: Iterable[S],
        encode: Callable[[S], Call],
        decode: Callable[[Reply], T],
        deadline: Seconds | None,
        on_result: Callable[[int, T | Error], None] | None,
    ) -> Coroutine[Any, Any, list[T]]:
        if isinstance(subjects, str) or inspect.iscoroutinefunction(on_result):
            raise TypeError("a batch takes a list, and a plain function as on_result")
        calls: dict[int, Call] = {}
        refused: Results = []
        for index, subject in enumerate(subjects):
            try:
                calls[index] = encode(subject)
            except Error as error:
                refused.append((index, error))
            except (ValueError, OverflowError, RecursionError) as error:
                refused.append((index, Invalid("invalid", f"it cannot be encoded: {error}")))
        answers: list[Any] = [None] * (len(calls) + len(refused))

        def take(results: Results) -> None:
            for index, result in results:
                answers[index] = result if isinstance(result, Error) else decode(result)
                if on_result:
                    on_result(index, answers[index])

        async def run() -> list[T]:
            take(refused)
            if calls:
                await self._run(calls, deadline, take)
            if any(isinstance(answer, Error) for answer in answers):
                raise BatchError(answers)
            return answers

        return run()

    async def _run(self, calls: dict[int, Call], deadline: Seconds | None, take: TakeResults) -> None:
        """Returns once `take` has had every call's result."""
        owners = {
            index: owner
            for index, call in calls.items()
            if call.completes and (owner := _completing.local.get(call.completes))
        }
        if not owners:
            await self._send(calls, deadline, take)
            return

        def note_and_take(results: Results) -> None:
            for index, result in results:
                if index in owners:
                    owners[index].note(calls[index].key, result if isinstance(result, Error) else result.transaction)
            take(results)

        barred = {index: refusal for index, owner in owners.items() if (refusal := owner.send(calls[index].key))}
        take(list(barred.items()))
        if allowed := {index: call for index, call in calls.items() if index not in barred}:
            await self._send(allowed, deadline, note_and_take)

    async def _send(self, calls: dict[int, Call], deadline: Seconds | None, take: TakeResults) -> None:
        if not _grpc.can_run():
            await self._remote.call(calls, time.monotonic() + self._within(deadline), take)
            return
        _grpc.load()
        ends_at = time.monotonic() + self._within(deadline)
        inbox, unfinished = self._new_inbox(), len(calls)
        batch = Batch(self._link, calls, ends_at, inbox.put)
        try:
            _thread.loop().call_soon_threadsafe(batch.step)
            while unfinished:
                if isinstance(results := await inbox.get(), Exception):
                    raise results
                unfinished -= len(results)
                take(results)
        finally:
            if unfinished:
                _thread.tidy(batch.close)

    def _within(self, deadline: Seconds | None) -> float:
        return min(_wire.in_seconds(self._deadline if deadline is None else deadline), _FOREVER)

    def _new_inbox(self) -> _thread.Inbox[Any] | _thread.BlockingInbox[Any]:
        """All waiting for this process's own connection is on one of these."""
        return _thread.Inbox()


class _BlockingCalls(AsyncClient):
    """Its coroutines never yield, so they need no event loop, and run on the caller's thread.

    That keeps the caller's own code, such as a generator of jobs, off the SDK's thread, which it could stall.
    """

    def _new_inbox(self) -> _thread.BlockingInbox[Any]:
        return _thread.BlockingInbox()


def _submission(spec: TransactionSpec, wait: TransactionWait) -> Call:
    _completing.begin(spec.completes)
    return _calls.submit_transaction(spec, wait)


def _transaction(reply: Reply) -> Transaction:
    return _wire.transaction(reply.transaction)


def _job(reply: Reply) -> Job:
    return _wire.job(reply.job)


def _blocking(
    method: Callable[Concatenate[AsyncClient, P], Coroutine[Any, Any, T]],
) -> Callable[Concatenate["Client", P], T]:
    @functools.wraps(method)
    def blocking(self: "Client", /, *args: P.args, **kwargs: P.kwargs) -> T:
        return _thread.run_blocking(method(self._client, *args, **kwargs))

    return blocking


class Client:
    """A client whose calls block. Any number of threads may share one. In all else it is an `AsyncClient`."""

    def __init__(
        self,
        endpoints: str | Iterable[str] | None = None,
        *,
        cluster: str | None = None,
        fixed_endpoints: bool = False,
        zone: str | None = None,
        credentials: Credentials | None = None,
        keepalive_timeout: float = 0.25,
        deadline: Seconds = 40,
    ) -> None:
        self._client = _BlockingCalls(
            endpoints,
            cluster=cluster,
            fixed_endpoints=fixed_endpoints,
            zone=zone,
            credentials=credentials,
            keepalive_timeout=keepalive_timeout,
            deadline=deadline,
        )

    transact = _blocking(AsyncClient.transact)
    get_transaction = _blocking(AsyncClient.get_transaction)
    enqueue = _blocking(AsyncClient.enqueue)
    get_job = _blocking(AsyncClient.get_job)
    cancel_job = _blocking(AsyncClient.cancel_job)
    retry_job = _blocking(AsyncClient.retry_job)
    dismiss_job = _blocking(AsyncClient.dismiss_job)
    list_jobs = _blocking(AsyncClient.list_jobs)
    retry_jobs = _blocking(AsyncClient.retry_jobs)
    dismiss_jobs = _blocking(AsyncClient.dismiss_jobs)
    cancel_jobs = _blocking(AsyncClient.cancel_jobs)
    list_queues = _blocking(AsyncClient.list_queues)
    get_queue = _blocking(AsyncClient.get_queue)
    pause_queue = _blocking(AsyncClient.pause_queue)
    resume_queue = _blocking(AsyncClient.resume_queue)
    limit_running = _blocking(AsyncClient.limit_running)
    limit_rate = _blocking(AsyncClient.limit_rate)
    enqueue_many = _blocking(AsyncClient.enqueue_many)
    transact_many = _blocking(AsyncClient.transact_many)
    get_jobs = _blocking(AsyncClient.get_jobs)
    get_transactions = _blocking(AsyncClient.get_transactions)
    put_schedule = _blocking(AsyncClient.put_schedule)
    get_schedule = _blocking(AsyncClient.get_schedule)
    delete_schedule = _blocking(AsyncClient.delete_schedule)
    list_schedules = _blocking(AsyncClient.list_schedules)
    abort_transaction = _blocking(AsyncClient.abort_transaction)
    preview_shard_removal = _blocking(AsyncClient.preview_shard_removal)
    remove_shard = _blocking(AsyncClient.remove_shard)
    close = _blocking(AsyncClient.close)

    def run_transaction(
        self,
        function: Callable[[OpenTransaction], object],
        *,
        key: str | None = None,
        traceparent: str | None = None,
        deadline: Seconds | None = None,
    ) -> Transaction:
        """Calls `function(tx)`, and commits all or none of the SQL that it runs on the connections that it joins.

        The function is not called for a key that has an outcome. It is called again after a serialization failure, a
        deadlock or a lock timeout, or if the attempt was given up for lost. If it raises anything else, all is rolled
        back and the key is still free. After `OutcomeUnknown`, call this again with the same key.

        Args:
            key: The idempotency key. Without one, the client makes one for this call.
            deadline: How long each call to the cluster may take. No further attempt begins after it.
        """
        run = Run(self._client, function, _wire.given_key(key), traceparent, deadline, is_async=False)
        return _thread.run_blocking(run.until_outcome())

    def iter_jobs(
        self, state: ListedState, *, queue: str | None = None, prefix: str | None = None, error: str | None = None
    ) -> Iterator[ListedJob]:
        """Goes through every page of `list_jobs`. A job that stays in its state throughout comes exactly once."""
        jobs = self._client.iter_jobs(state, queue=queue, prefix=prefix, error=error)

        async def next_job(_: AsyncClient) -> ListedJob | None:
            return await anext(jobs, None)

        take_next = _blocking(next_job)
        while job := take_next(self):
            yield job

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
