"""Promises about an application's own SQL across databases, and the forgeries for their checks.

Each run of an application's function, a *try*, writes its own name in both databases. The last reads list those by key.
"""

from collections.abc import Iterator
from typing import Any

from .history import History
from .queues import Edits, Expect, forges
from .sessions import Event

FORGERIES: list[Any] = []


def _calls(history: History) -> Iterator[tuple[Event, Event, Event]]:
    """Each call, with its answer and the last read of its key."""
    rows = {each["key"]: each for each in history.events["branch_rows"]}
    return ((call, call["answer"], rows[call["key"]]) for call in history.events["branch_call"] if call["key"] in rows)


def _committed(history: History) -> Iterator[tuple[Event, Event, Event]]:
    return (each for each in _calls(history) if each[1].get("state") == "committed")


def _names(rows: Event) -> set[str]:
    return {name for names in rows["tries"].values() for name in names}


def all_branches_of_one_try_commit_or_none(history: History, expect: Expect) -> None:
    for rows in history.events["branch_rows"]:
        first, second = rows["tries"].values()
        expect(first == second, "torn", rows)
        expect(len(first) <= 1, "committed twice", rows)


def an_application_is_told_what_became_of_its_sql(history: History, expect: Expect) -> None:
    for call, answer, rows in _calls(history):
        tries, names = answer.get("tries", []), _names(rows)
        expect(answer["code"] != "undocumented", "an error that is neither Gavel's nor the driver's", call)
        expect(not names & set(tries if answer.get("undone") else tries[:-1]), "rolled back, and there", call, rows)
        if answer.get("state") == "committed":
            expect(names, "taken back", call, rows)
            expect(answer["duplicate"] or names == set(tries[-1:]), "another try's rows", call, rows)


def the_next_query_sees_a_commit(history: History, expect: Expect) -> None:
    """A call that is not `applied` speaks only for the first database. One that was down shows None."""
    for call, answer, _ in _committed(history):
        first, second = answer["seen"].values()
        expect(first != [] and (second != [] or not answer["applied"]), "not visible", call)


CHECKS = [
    all_branches_of_one_try_commit_or_none,
    an_application_is_told_what_became_of_its_sql,
    the_next_query_sees_a_commit,
]


def _with_rows(h: History, *tries: list[str]) -> Edits:
    for _, _, rows in _committed(h):
        if _names(rows):
            yield [(rows, {"tries": dict(zip(rows["tries"], tries, strict=True))})]


@forges(all_branches_of_one_try_commit_or_none, FORGERIES)
def each_database_commits_another_try(h: History) -> Edits:
    return _with_rows(h, ["one"], ["another"])


@forges(all_branches_of_one_try_commit_or_none, FORGERIES)
def two_tries_commit(h: History) -> Edits:
    return _with_rows(h, ["one", "two"], ["one", "two"])


@forges(an_application_is_told_what_became_of_its_sql, FORGERIES)
def a_commit_is_rolled_back_everywhere(h: History) -> Edits:
    return _with_rows(h, [], [])


@forges(an_application_is_told_what_became_of_its_sql, FORGERIES)
def a_function_that_raised_is_committed(h: History) -> Edits:
    for call, answer, _ in _committed(h):
        if not answer["duplicate"]:
            yield [(call, {"answer": {"code": "raised", "undone": True, "tries": answer["tries"]}})]


@forges(the_next_query_sees_a_commit, FORGERIES)
def a_call_returns_before_its_branches_commit(h: History) -> Edits:
    for call, answer, _ in _committed(h):
        if all(answer["seen"].values()):
            yield [(call, {"answer": answer | {"seen": {shard: [] for shard in answer["seen"]}}})]
