"""Promises about the order and pace of jobs, their listings and schedules, and the forgeries for their checks."""

import math
import re
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from datetime import datetime
from itertools import pairwise
from typing import Any

from . import doctor
from .history import FINISHED, SKEW_S, History, Key, grouped
from .sessions import Event

Expect = Callable[..., None]
Edits = Iterator[Sequence[tuple[Event, Event | None]]]
FORGERIES: list[Any] = []
TICK = re.compile(r"~0~(.+)\.\d+@(.+)")
# The cluster gives its times in whole milliseconds.
ROUNDING_S = 0.002


def _jobs_on(history: History, queue: str) -> list[Key]:
    return [job for job in history.jobs if job.work.get("queue") == queue]


def _first_attempts(history: History, keys: list[str]) -> list[Event]:
    """Tokens rise with the log, so theirs give the order in which the jobs started."""
    starts = (start for key in keys if key in history.keys for start in history.keys[key].starts)
    return [start for start in starts if start["attempt"] == 1]


def _releases(history: History) -> dict[str, Event]:
    """No attempt of a job could end by itself before this."""
    return {key: events[0] for key, events in grouped(history.events["release"], "key").items()}


def _turns(history: History) -> Iterator[tuple[Event, Event]]:
    """Pairs of first attempts that must have begun in that order."""
    orders = [event["turns"] for event in history.events["turns"]]
    for turns in orders + [[[key] for key in line["keys"]] for line in history.events["line"]]:
        groups = (sorted(_first_attempts(history, keys), key=lambda start: start["token"]) for keys in turns)
        yield from ((ahead[-1], behind[0]) for ahead, behind in pairwise(filter(None, groups)))


def jobs_start_in_their_order(history: History, expect: Expect) -> None:
    for ahead, behind in _turns(history):
        expect(ahead["token"] < behind["token"], "overtaken", ahead, behind)


def a_key_is_held_by_no_more_than_its_limit(history: History, expect: Expect) -> None:
    releases = _releases(history)

    def holds(job: Key, start: Event) -> bool:
        is_running = job.name in releases and releases[job.name]["at"] > start["at"]
        return is_running or any(each["token"] > start["token"] for each in job.starts)

    for line in history.events["line"]:
        jobs = [history.keys[key] for key in line["keys"] if key in history.keys]
        for place, job in enumerate(jobs):
            for start in _first_attempts(history, [job.name]):
                holders = [ahead.name for ahead in jobs[:place] if holds(ahead, start)]
                expect(len(holders) < line["limit"], "started beside these", start, holders)


def _surely_running(history: History, queue: str) -> list[tuple[Event, Event]]:
    """The start and release of each job that had one attempt. Another's may have ended early, with its lease."""
    releases = _releases(history)
    jobs = (job for job in _jobs_on(history, queue) if job.name in releases and job.last and job.last["attempts"] == 1)
    return [(job.starts[0], releases[job.name]) for job in jobs]


def a_queue_keeps_to_its_limits(history: History, expect: Expect) -> None:
    for limit in history.events["max_running"]:
        spans = _surely_running(history, limit["queue"])
        for start, _ in spans:
            running = [other["key"] for other, release in spans if other["at"] <= start["at"] < release["at"]]
            expect(len(running) <= limit["most"], "too many ran at once", start, running)
    for pause in history.events["pause"]:
        for start in (start for job in _jobs_on(history, pause["queue"]) for start in job.starts):
            expect(not pause["began"] < start["at"] < pause["at"], "started while paused", start, pause)
    for limit in history.events["max_per_s"]:
        # Attempts can reach a worker in a bunch, so our own clock bounds only their total since the workers came.
        seen = sorted(start["at"] for job in _jobs_on(history, limit["queue"]) for start in job.starts)
        windows = [(limit["began"], seen), *((at, limit["times"][n:]) for n, at in enumerate(limit["times"]))]
        for began, times in windows:
            excess = [n - limit["per_s"] * (at - began + 0.1 + ROUNDING_S) for n, at in enumerate(times)]
            expect(max(excess, default=0) <= 0, "too many started from then on", began, max(excess, default=0))


def _due_starts(history: History) -> Iterator[tuple[Event, float]]:
    for job in history.jobs:
        if "run_at" in job.work:
            yield from ((start, datetime.fromisoformat(job.work["run_at"]).timestamp()) for start in job.starts)


def no_job_starts_before_its_run_at(history: History, expect: Expect) -> None:
    for start, due in _due_starts(history):
        expect(start["at"] + SKEW_S > due, "early", start, due)


def _listings(history: History) -> Iterator[tuple[Event, dict[str, Key], list[str]]]:
    """Each listing of waiting jobs that a lull followed, the jobs that match it, and those of them that stayed."""
    for listed in history.events["listed"]:
        lulls = [e["at"] for e in history.events["lull"] if e["queue"] == listed["queue"] and e["at"] > listed["at"]]
        if lulls and listed["state"] == "waiting":
            jobs = {
                job.name: job for job in _jobs_on(history, listed["queue"]) if job.name.startswith(listed["prefix"])
            }
            yield listed, jobs, [key for key, job in jobs.items() if _stayed(job, listed, lulls[0])]


def _stayed(job: Key, listed: Event, lull_at: float) -> bool:
    was_saved = any(call["at"] < listed["began"] for call in job.answers)
    was_cancelled = any(call["verb"] == "cancel" and call["began"] < listed["at"] for call in job.calls)
    had_started = any(start["at"] < lull_at or start["attempt"] > 1 for start in job.starts[:1])
    return was_saved and not was_cancelled and not had_started


def a_job_that_stays_is_listed_exactly_once(history: History, expect: Expect) -> None:
    for listed, jobs, staying in _listings(history):
        counts: Counter[str] = Counter(listed["keys"])
        which = {name: listed[name] for name in ("via", "began", "prefix")}
        for key in staying:
            expect(counts[key] == 1, f"listed {counts[key]} times", key, which)
        for key in counts:
            expect(key in jobs, "it does not match the filter", key, which)
        shown = [jobs[key] for key in listed["keys"] if key in jobs]
        for job in shown:
            ends = [call for call in job.answers if call["state"] in FINISHED and call["at"] < listed["began"]]
            expect(not ends, "listed as waiting after its end", *ends[:1], which)
        for first, second in pairwise(job for job in shown if job.answers):
            expect(first.work["at"] < second.answers[0]["at"], "out of order", first.name, second.name, which)


def _tick(key: str) -> tuple[str, int] | None:
    found = TICK.fullmatch(key)
    return (found[1], int(datetime.fromisoformat(found[2]).timestamp())) if found else None


def _ticks(history: History) -> dict[tuple[str, int], list[Event]]:
    """The starts of schedules' jobs, by name and second."""
    ticks: dict[tuple[str, int], list[Event]] = {}
    for start in history.events["start"]:
        if tick := _tick(start["key"]):
            ticks.setdefault(tick, []).append(start)
    return ticks


def _owed_ticks(history: History) -> list[tuple[str, int]]:
    """But for those that a restore has listed as lost."""
    lost = {_tick(key) for listed in history.events["listed"] if listed["state"] == "lost" for key in listed["keys"]}
    spans = ((each["name"], *each["owed"]) for each in history.events["schedule"])
    ticks = ((name, at) for name, begin, end in spans for at in range(math.ceil(begin + SKEW_S), math.ceil(end)))
    return [tick for tick in ticks if tick not in lost]


def a_tick_has_exactly_one_job(history: History, expect: Expect) -> None:
    ticks, lives = _ticks(history), grouped(history.events["schedule"], "name")
    for tick in _owed_ticks(history):
        expect(tick in ticks, "no job", tick)
    for (name, at), starts in ticks.items():
        keys, attempts = ({start[field] for start in starts} for field in ("key", "attempt"))
        expect(len(keys) == 1 and len(attempts) == len(starts), "two jobs", *starts)
        expect(starts[0]["at"] + SKEW_S > at, "before its tick", starts[0])
        if lives[name]:
            existed = any(life["began"] - SKEW_S < at < life["at"] + SKEW_S for life in lives[name])
            expect(existed, "there was no such schedule then", starts[0])


def missed_ticks_follow_their_policy(history: History, expect: Expect) -> None:
    starts = _ticks(history)
    for late in history.events["late_ticks"]:
        ticks, policy = late["ticks"], late["policy"] if late["are_missed"] else "all"
        made = sorted(at for name, at in starts if name == late["name"])
        expect(made == {"all": ticks, "latest": ticks[-1:], "skip": []}[policy], "jobs for these", made, late)
        tokens = [start["token"] for at in made for start in starts[late["name"], at] if start["attempt"] == 1]
        expect(tokens == sorted(tokens), "out of order", tokens, late)


CHECKS = [
    jobs_start_in_their_order,
    a_key_is_held_by_no_more_than_its_limit,
    a_queue_keeps_to_its_limits,
    no_job_starts_before_its_run_at,
    a_job_that_stays_is_listed_exactly_once,
    a_tick_has_exactly_one_job,
    missed_ticks_follow_their_policy,
]


def forges(
    check: Callable[[History, Expect], None], forgeries: list[Any] = FORGERIES
) -> Callable[[Callable[[History], Edits]], object]:
    register: Callable[[Callable[[History], Edits]], object] = doctor.forges(check, forgeries)
    return register


@forges(jobs_start_in_their_order)
def a_job_jumps_the_line(h: History) -> Edits:
    return ([(b, {"token": a["token"] - 1})] for a, b in _turns(h) if a["token"] < b["token"])


def _neighbours(h: History) -> Iterator[tuple[Event, Event]]:
    for line in h.events["line"]:
        yield from pairwise(_first_attempts(h, line["keys"]) if line["limit"] == 1 else [])


@forges(a_key_is_held_by_no_more_than_its_limit)
def a_new_leader_frees_a_key(h: History) -> Edits:
    return ([(_releases(h)[ahead["key"]], {"at": behind["at"] + 0.001})] for ahead, behind in _neighbours(h))


@forges(a_key_is_held_by_no_more_than_its_limit)
def a_backoff_frees_a_key(h: History) -> Edits:
    return ([(a, {"again": True, "attempt": 9, "token": b["token"] + 1})] for a, b in _neighbours(h))


@forges(a_queue_keeps_to_its_limits)
def one_job_too_many_runs(h: History) -> Edits:
    for limit in h.events["max_running"]:
        yield [(release, {"at": math.inf}) for _, release in _surely_running(h, limit["queue"])[-limit["most"] - 1 :]]


@forges(a_queue_keeps_to_its_limits)
def a_new_leader_forgets_a_pause(h: History) -> Edits:
    for pause in h.events["pause"]:
        yield from ([(job.starts[0], {"at": pause["at"] - 0.1})] for job in _jobs_on(h, pause["queue"]) if job.starts)


@forges(a_queue_keeps_to_its_limits)
def an_outage_earns_a_burst(h: History) -> Edits:
    for limit in h.events["max_per_s"]:
        burst = [limit["at"] + 10] * (int(limit["per_s"] * 0.1) + 2)
        yield [(limit, {"times": limit["times"] + burst})]


@forges(no_job_starts_before_its_run_at)
def a_job_starts_a_second_early(h: History) -> Edits:
    return ([(start, {"at": due - 1})] for start, due in _due_starts(h) if start["at"] > due)


@forges(a_job_that_stays_is_listed_exactly_once)
def a_page_skips_a_job(h: History) -> Edits:
    for listed, _, staying in _listings(h):
        for gone in set(staying) & set(listed["keys"]):
            yield [(listed, {"keys": [key for key in listed["keys"] if key != gone]})]


@forges(a_job_that_stays_is_listed_exactly_once)
def two_pages_overlap(h: History) -> Edits:
    for listed, _, staying in _listings(h):
        keys = listed["keys"]
        yield from ([(listed, {"keys": keys[: n + 1] + keys[n:]})] for n, key in enumerate(keys) if key in staying)


@forges(a_tick_has_exactly_one_job)
def a_failover_drops_a_tick(h: History) -> Edits:
    return ([(start, None) for start in _ticks(h).get(tick, [])] for tick in _owed_ticks(h))


@forges(a_tick_has_exactly_one_job)
def a_schedule_that_is_put_again_repeats_a_tick(h: History) -> Edits:
    for first, *others in _ticks(h).values():
        yield [] if others else [(first, {"again": True, "key": first["key"].replace("@", "9@")})]


@forges(a_tick_has_exactly_one_job)
def a_deleted_schedule_ticks_on(h: History) -> Edits:
    for life in h.events["schedule"]:
        if any(name == life["name"] and life["began"] + 1 < at < life["at"] - 1 for name, at in _ticks(h)):
            yield [(life, {"at": life["began"]})]


def _late_starts(h: History, policy: str) -> Iterator[list[Event]]:
    for late in h.events["late_ticks"]:
        if late["policy"] == policy:
            yield [start for at in late["ticks"] for start in _ticks(h).get((late["name"], at), [])]


@forges(missed_ticks_follow_their_policy)
def the_latest_tick_is_skipped_too(h: History) -> Edits:
    return ([(start, None) for start in starts] for starts in _late_starts(h, "latest"))


@forges(missed_ticks_follow_their_policy)
def a_tick_that_is_only_late_is_skipped(h: History) -> Edits:
    return ([(start, None) for start in starts] for starts in _late_starts(h, "skip"))


@forges(missed_ticks_follow_their_policy)
def an_outage_ends_in_a_flood(h: History) -> Edits:
    return ([(late, {"again": True, "policy": "latest"})] for late in h.events["late_ticks"] if late["policy"] == "all")


@forges(missed_ticks_follow_their_policy)
def missed_ticks_run_backwards(h: History) -> Edits:
    return ([(start, {"token": -start["token"]}) for start in starts] for starts in _late_starts(h, "all"))
