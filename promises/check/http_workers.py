"""Promises to workers that take jobs over HTTP, and the forgeries for their checks."""

from collections import defaultdict
from typing import Any

from .history import History
from .queues import Edits, Expect, forges
from .sessions import Event

FORGERIES: list[Any] = []
ENDINGS = "complete", "fail", "snooze"


def _granted(history: History, verbs: tuple[str, ...], field: str) -> dict[Any, list[Event]]:
    """The calls that were answered with an attempt, in the order of their answers, by a field that they sent."""
    groups = defaultdict(list)
    for call in history.events["worker_call"]:
        if call["verb"] in verbs and "token" in call["answer"]:
            groups[call["sent"][field]].append(call)
    return groups


def _late_calls(history: History) -> list[Event]:
    """Heartbeats and repeated takes that began after their attempt's ending was answered."""
    ended = {token: calls[0]["at"] for token, calls in _granted(history, ENDINGS, "token").items()}
    tokens = {name: calls[0]["answer"]["token"] for name, calls in _granted(history, ("take",), "request").items()}

    def is_late(call: Event) -> bool:
        token = call["sent"].get("token") or tokens.get(call["sent"]["request"])
        return token in ended and call["began"] > ended[token]

    return [call for call in history.events["worker_call"] if call["verb"] not in ENDINGS and is_late(call)]


def a_request_gets_one_attempt_of_its_own(history: History, expect: Expect) -> None:
    owners: dict[int, str] = {}
    for request, calls in _granted(history, ("take",), "request").items():
        attempts = {tuple(call["answer"][name] for name in ("key", "attempt", "token")) for call in calls}
        expect(len(attempts) == 1, "one request, two attempts", *calls)
        expect(owners.setdefault(calls[0]["answer"]["token"], request) == request, "one attempt, two requests", *calls)


def the_first_ending_stands(history: History, expect: Expect) -> None:
    for first, *repeats in _granted(history, ENDINGS, "token").values():
        for call in repeats:
            stands = call["answer"]["duplicate"] and call["answer"]["state"] == first["answer"]["state"]
            expect(stands, "ended twice", first, call)


def an_ended_attempt_never_runs_again(history: History, expect: Expect) -> None:
    for call in _late_calls(history):
        expect(call["answer"]["code"] != "ok", "not refused", call)


CHECKS = [a_request_gets_one_attempt_of_its_own, the_first_ending_stands, an_ended_attempt_never_runs_again]


@forges(a_request_gets_one_attempt_of_its_own, FORGERIES)
def a_new_leader_forgets_a_request(h: History) -> Edits:
    for call, *_ in _granted(h, ("take",), "request").values():
        yield [(call, {"again": True, "answer": call["answer"] | {"token": -1}})]


@forges(a_request_gets_one_attempt_of_its_own, FORGERIES)
def two_takes_share_an_attempt(h: History) -> Edits:
    for call, *_ in _granted(h, ("take",), "request").values():
        yield [(call, {"again": True, "sent": call["sent"] | {"request": "another"}})]


@forges(the_first_ending_stands, FORGERIES)
def a_repeated_ending_takes_effect(h: History) -> Edits:
    for _, *repeats in _granted(h, ENDINGS, "token").values():
        yield from ([(call, {"answer": call["answer"] | {"duplicate": False}})] for call in repeats)


@forges(an_ended_attempt_never_runs_again, FORGERIES)
def a_late_call_is_granted(h: History) -> Edits:
    return ([(call, {"answer": {"code": "ok"}})] for call in _late_calls(h))
