"""The methods of a client with which a team runs its queues."""

import abc
import itertools
from collections.abc import AsyncIterator, Callable
from typing import Any, Literal, TypeVar

from google.protobuf.message import Message

from . import _wire
from .errors import Error, OutcomeUnknown
from .model import Job, Seconds
from .queues import AttemptError, BulkResult, JobPage, ListedJob, ListedState, Queue, QueueLimits
from .v1 import queues_pb2 as pb
from .v1 import types_pb2

M = TypeVar("M", bound=Message)

LARGEST_PAGE = 1000
_BULK_STEP = 5000
"""How many jobs are changed between two reports of progress."""
_SKIPPED_NAMED = 100


class QueueCalls(abc.ABC):
    @abc.abstractmethod
    async def _unary(
        self, method: str, subject: str, request: Message, response: type[M], deadline: Seconds | None
    ) -> M: ...

    async def retry_job(self, key: str, *, new_key: str | None = None, deadline: Seconds | None = None) -> Job:
        """Submits a failed or lost job again, as a new job whose handler is given the first job's key.

        The new job is KEY.retry unless you name it. If the job has been retried already, this follows the chain, and
        retries or returns its last job.
        """
        request = pb.RetryJobRequest(key=key, new_key=_wire.given_key(new_key))
        return _wire.job(await self._unary("RetryJob", key, request, types_pb2.Job, deadline))

    async def dismiss_job(self, key: str, *, deadline: Seconds | None = None) -> Job:
        """Takes a failed or lost job off its list. It can still be read and retried."""
        request = pb.DismissJobRequest(key=key)
        return _wire.job(await self._unary("DismissJob", key, request, types_pb2.Job, deadline))

    async def list_jobs(
        self,
        state: ListedState,
        *,
        queue: str | None = None,
        prefix: str | None = None,
        error: str | None = None,
        limit: int = 100,
        page: str | None = None,
        deadline: Seconds | None = None,
    ) -> JobPage:
        """Reads one page of the jobs in a state, oldest first.

        Args:
            prefix: Only the jobs whose keys begin with this.
            error: Only the failed or lost jobs with this error, whatever numbers and ids are in it.
            limit: At most 1000.
            page: The `next_page` of the page before.
        """
        request = pb.ListJobsRequest(
            state=_state(state), queue=queue, prefix=prefix, error=error, limit=_wire.count(limit), page=page
        )
        listed = await self._unary("ListJobs", "", request, pb.ListJobsResponse, deadline)
        return JobPage(tuple(map(_listed_job, listed.jobs)), listed.next_page or None)

    async def iter_jobs(
        self, state: ListedState, *, queue: str | None = None, prefix: str | None = None, error: str | None = None
    ) -> AsyncIterator[ListedJob]:
        """Goes through every page. A job that stays in its state throughout comes exactly once."""
        next_page: str | None = ""
        while next_page is not None:
            page = await self.list_jobs(
                state, queue=queue, prefix=prefix, error=error, limit=LARGEST_PAGE, page=next_page
            )
            for job in page.jobs:
                yield job
            next_page = page.next_page

    async def retry_jobs(
        self,
        state: Literal["failed", "lost"] = "failed",
        *,
        queue: str | None = None,
        prefix: str | None = None,
        error: str | None = None,
        all: bool = False,
        dry_run: bool = False,
        on_progress: Callable[[BulkResult], None] | None = None,
        deadline: Seconds | None = None,
    ) -> BulkResult:
        """Retries every job that matches by now. After `OutcomeUnknown`, call it again for the rest.

        Args:
            prefix: Only the jobs whose keys begin with this.
            error: Only the failed or lost jobs with this error, whatever numbers and ids are in it.
            all: Says that a call with neither a queue nor a prefix is meant.
            dry_run: Only count the jobs that match.
            on_progress: A plain function, which is given the totals after each step.
            deadline: For each step.
        """
        request = pb.ChangeJobsRequest(
            action=pb.BULK_ACTION_RETRY,
            state=_state(state),
            queue=queue,
            prefix=prefix,
            error=error,
            all=all,
            dry_run=dry_run,
        )
        return await self._change_jobs(request, on_progress, deadline)

    async def dismiss_jobs(
        self,
        state: Literal["failed", "lost"] = "failed",
        *,
        queue: str | None = None,
        prefix: str | None = None,
        error: str | None = None,
        all: bool = False,
        dry_run: bool = False,
        on_progress: Callable[[BulkResult], None] | None = None,
        deadline: Seconds | None = None,
    ) -> BulkResult:
        """Dismisses many jobs, in the manner of `retry_jobs`."""
        request = pb.ChangeJobsRequest(
            action=pb.BULK_ACTION_DISMISS,
            state=_state(state),
            queue=queue,
            prefix=prefix,
            error=error,
            all=all,
            dry_run=dry_run,
        )
        return await self._change_jobs(request, on_progress, deadline)

    async def cancel_jobs(
        self,
        state: Literal["waiting", "running"] = "waiting",
        *,
        queue: str | None = None,
        prefix: str | None = None,
        all: bool = False,
        dry_run: bool = False,
        on_progress: Callable[[BulkResult], None] | None = None,
        deadline: Seconds | None = None,
    ) -> BulkResult:
        """Cancels many jobs, in the manner of `retry_jobs`."""
        request = pb.ChangeJobsRequest(
            action=pb.BULK_ACTION_CANCEL, state=_state(state), queue=queue, prefix=prefix, all=all, dry_run=dry_run
        )
        return await self._change_jobs(request, on_progress, deadline)

    async def list_queues(self, *, deadline: Seconds | None = None) -> list[Queue]:
        """The queues that have jobs, workers or limits."""
        listed = await self._unary("ListQueues", "", pb.ListQueuesRequest(), pb.ListQueuesResponse, deadline)
        return list(map(_queue, listed.queues))

    async def get_queue(self, queue: str, *, deadline: Seconds | None = None) -> Queue:
        """A queue's counts and limits. One that has never been used is empty."""
        request = pb.GetQueueRequest(name=queue)
        return _queue(await self._unary("GetQueue", queue, request, pb.ListQueuesResponse.Queue, deadline))

    async def pause_queue(self, queue: str, *, deadline: Seconds | None = None) -> QueueLimits:
        """Has a queue start no more jobs. It still takes them, and those that are running finish."""
        return await self._update_queue(pb.UpdateQueueRequest(name=queue, paused=True), deadline)

    async def resume_queue(self, queue: str, *, deadline: Seconds | None = None) -> QueueLimits:
        """Lets a paused queue start jobs again."""
        return await self._update_queue(pb.UpdateQueueRequest(name=queue, paused=False), deadline)

    async def limit_running(
        self, queue: str, max_running: int | None, *, deadline: Seconds | None = None
    ) -> QueueLimits:
        """Lets only so many of a queue's jobs run at once, in the whole cluster. None lifts the limit."""
        most = max_running and _wire.count(max_running)
        update = pb.UpdateQueueRequest(name=queue, max_running=most, lift_max_running=most is None)
        return await self._update_queue(update, deadline)

    async def limit_rate(self, queue: str, max_per_s: float | None, *, deadline: Seconds | None = None) -> QueueLimits:
        """Lets only so many of a queue's attempts start in a second, in the whole cluster. None lifts the limit."""
        update = pb.UpdateQueueRequest(name=queue, max_per_s=max_per_s, lift_max_per_s=max_per_s is None)
        return await self._update_queue(update, deadline)

    async def _update_queue(self, update: pb.UpdateQueueRequest, deadline: Seconds | None) -> QueueLimits:
        return _limits(await self._unary("UpdateQueue", update.name, update, pb.QueueLimits, deadline))

    async def _change_jobs(
        self, request: pb.ChangeJobsRequest, on_progress: Callable[[BulkResult], None] | None, deadline: Seconds | None
    ) -> BulkResult:
        # The first call only fixes which jobs are meant, so that a late copy of it can do no harm.
        request.limit = 0
        total = BulkResult(0, 0, {})
        while True:
            try:
                step = await self._unary("ChangeJobs", "", request, pb.ChangeJobsResponse, deadline)
            except Error as error:
                if not total.changed:
                    raise
                # A refusal would say that nothing was done.
                detail = f"{total.changed} jobs were changed, and then came {error}; repeat the call for the rest"
                raise OutcomeUnknown("outcome_unknown", detail) from error

            named = itertools.islice(step.skipped, _SKIPPED_NAMED - len(total.skipped))
            skipped = total.skipped | {job.key: job.reason for job in named}
            total = BulkResult(total.matched + step.matched, total.changed + step.changed, skipped)
            if on_progress:
                on_progress(total)
            if not step.next_page:
                return total
            request.page = step.next_page
            request.limit = _BULK_STEP
            if request.dry_run:
                request.ClearField("limit")


def _state(name: str) -> Any:
    """One that is not known is unspecified, which the cluster refuses."""
    return dict(types_pb2.JobState.items()).get(f"JOB_STATE_{name.upper()}")


def _limits(message: pb.QueueLimits | pb.ListQueuesResponse.Queue) -> QueueLimits:
    return QueueLimits(message.name, message.paused, message.max_running or None, message.max_per_s or None)


def _queue(message: pb.ListQueuesResponse.Queue) -> Queue:
    return Queue(
        **vars(_limits(message)),
        ready=message.ready,
        delayed=message.delayed,
        blocked=message.blocked,
        running=message.running,
        workers=message.workers,
        oldest_wait=message.oldest_wait_ms / 1000,
        failed_attempts=message.failed_attempts,
        failed_jobs=message.failed_jobs,
    )


def _listed_job(message: types_pb2.Job) -> ListedJob:
    spec, details = message.spec, message.details
    return ListedJob(
        **vars(_wire.job(message)),
        payload=spec.payload,
        priority=spec.priority,
        concurrency_key=spec.concurrency_key or None,
        saved_at=_wire.moment(details.saved_at_ms),
        started_at=_wire.moment(details.started_at_ms) if details.started_at_ms else None,
        finished_at=_wire.moment(details.finished_at_ms) if details.finished_at_ms else None,
        errors=tuple(AttemptError(it.attempt, _wire.moment(it.at_ms), it.error) for it in details.errors),
    )
