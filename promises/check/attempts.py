"""Promises about how attempts end, and the forgeries for their checks."""

from collections.abc import Iterator
from typing import Any

from .history import History, Key, grouped
from .queues import Edits, Expect, forges
from .sessions import Event

FORGERIES: list[Any] = []
# For how long a handler that has been asked to stop keeps its key.
HELD_S = 30


def _successors(history: History) -> Iterator[tuple[Event, Event, float]]:
    """Each handler that could not stop before its release, each later attempt of its key, and when that could begin.

    Their workers are never harmed. A release is recorded before it happens and a start after, so no delay of ours
    makes an overlap.
    """
    releases = grouped(history.events["release"], "key")
    for line in history.events["stubborn"]:
        jobs = [history.keys[key] for key in line["keys"] if key in history.keys]
        for job in jobs:
            if job.starts and releases[job.name]:
                first = min(job.starts, key=lambda start: start["token"])
                free_at = min(releases[job.name][0]["at"], first["at"] + HELD_S)
                starts = (start for other in jobs for start in other.starts)
                yield from ((first, start, free_at) for start in starts if start["token"] > first["token"])


def one_keys_handlers_never_overlap_on_healthy_workers(history: History, expect: Expect) -> None:
    for first, later, free_at in _successors(history):
        expect(later["at"] >= free_at, f"began {free_at - later['at']:.2f} s before that could stop", later, first)


def _results_in_hand(history: History) -> Iterator[Key]:
    """Jobs whose workers came back from a lost lease with their results, and that no other worker ever began."""
    for returned in history.events["returned"]:
        for job in (history.keys[key] for key in returned["keys"] if key in history.keys):
            if job.last and all(start["worker"] in returned["workers"] for start in job.starts):
                yield job


def a_result_in_hand_is_taken_while_no_later_attempt_has_begun(history: History, expect: Expect) -> None:
    for job in _results_in_hand(history):
        is_taken = job.outcome == "succeeded" and len(job.starts) == 1
        expect(is_taken, f"{job.outcome} after {len(job.starts)} starts", job.work, job.last)


CHECKS = [
    one_keys_handlers_never_overlap_on_healthy_workers,
    a_result_in_hand_is_taken_while_no_later_attempt_has_begun,
]


@forges(one_keys_handlers_never_overlap_on_healthy_workers, FORGERIES)
def a_key_is_freed_at_the_timeout(h: History) -> Edits:
    return ([(later, {"at": free_at - 0.01})] for _, later, free_at in _successors(h) if later["at"] >= free_at)


@forges(a_result_in_hand_is_taken_while_no_later_attempt_has_begun, FORGERIES)
def a_job_whose_result_was_in_hand_runs_again(h: History) -> Edits:
    taken = (job for job in _results_in_hand(h) if job.outcome == "succeeded" and len(job.starts) == 1)
    return ([(job.starts[0], {"again": True, "attempt": 2})] for job in taken)
