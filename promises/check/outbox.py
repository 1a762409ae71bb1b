"""Promises about jobs that are enqueued from SQL, and the forgeries for their checks."""

from typing import Any

from .history import History, Key
from .queues import Edits, Expect, forges

FORGERIES: list[Any] = []


def _rows(history: History, committed: bool) -> list[Key]:
    return [history.keys[row["key"]] for row in history.events["enqueued"] if row["committed"] == committed]


def a_committed_row_has_exactly_one_job(history: History, expect: Expect) -> None:
    for job in _rows(history, committed=True):
        expect(job.starts and all(call["code"] == "ok" for call in job.finals), "no job", job.name, *job.finals)
        expect(sum(start["attempt"] == 1 for start in job.starts) <= 1, "two jobs", *job.starts)


def a_row_that_is_rolled_back_never_starts(history: History, expect: Expect) -> None:
    """Whether by its transaction, a savepoint, a crash or a failover."""
    for job in _rows(history, committed=False):
        expect(not job.starts and not job.answers, "a job without a commit", *job.starts, *job.answers[:1])


CHECKS = [a_committed_row_has_exactly_one_job, a_row_that_is_rolled_back_never_starts]


@forges(a_committed_row_has_exactly_one_job, FORGERIES)
def a_relay_passes_over_a_late_commit(h: History) -> Edits:
    for job in _rows(h, committed=True):
        if job.starts:
            yield [*((start, None) for start in job.starts), *((call, {"code": "not_found"}) for call in job.answers)]


@forges(a_committed_row_has_exactly_one_job, FORGERIES)
def two_relays_each_make_a_job(h: History) -> Edits:
    starts = (start for job in _rows(h, committed=True) for start in job.starts if start["attempt"] == 1)
    return ([(start, {"again": True, "token": -1})] for start in starts)


@forges(a_row_that_is_rolled_back_never_starts, FORGERIES)
def a_row_runs_before_its_rollback(h: History) -> Edits:
    absent = (job for job in _rows(h, committed=False) if not job.starts and not job.answers)
    return ([(job.work, {"again": True, "kind": "start", "attempt": 1, "token": -1})] for job in absent)


@forges(a_row_that_is_rolled_back_never_starts, FORGERIES)
def a_row_is_saved_before_its_rollback(h: History) -> Edits:
    absent = (job for job in _rows(h, committed=False) if not job.starts and not job.answers)
    return ([(call, {"code": "ok", "state": "waiting"}) for call in job.finals] for job in absent)
