"""What only `crowd_at_the_limit` has to show: who was let in, and how the rest were told."""

from collections.abc import Callable

from ..plan import CROWD, FOUNDERS, LIMITED_CROWD, MOST_EMBEDDED_STREAMS
from . import crowd
from .history import History
from .sessions import Event
from .timing import REFUSE_S

Expect = Callable[..., None]
# A machine's shard, worker, probes, plain clients and jobs' commands have streams too.
OTHER_STREAMS_EACH = 16


def cause_of_refusal(code: str, detail: str) -> str:
    """The code, but `stream_limit` for the one `overloaded` that may turn a newcomer away. Shedding may not."""
    return "stream_limit" if code == "overloaded" and "--max-embedded-streams" in detail else code


def entries(history: History, code: str) -> list[Event]:
    return [entry for entry in history.events["entry"] if entry["code"] == code]


def the_crowd_met_the_limit(history: History, expect: Expect) -> None:
    if history.run["scenario"] == LIMITED_CROWD:
        expect(len(history.events["packets"]) == len(FOUNDERS), "not every replica was limited in packets")
        machines = history.run["machines"] - len(FOUNDERS)
        answered = sum(not entry["was_let_in"] for entry in history.events["entry"])
        expect(answered == CROWD // machines * machines, "only so many were let in or refused", answered)


def seconds_of_arrival(history: History, machine: int) -> list[Event]:
    """What a replica's queue did in each second in which newcomers were being let in or refused."""
    dials = [entry["began"] for entry in history.events["entry"]]
    first, last = min(dials, default=0), max(dials, default=0)
    return [q for q in history.events["queue"] if q["machine"] == machine and first < q["second"] < last + 1]


def packets_were_short_at_the_limit(history: History, expect: Expect) -> None:
    """The limit is there so that packets suffice in calm. They must be short when the crowd comes, and in faults."""
    if history.run["scenario"] == LIMITED_CROWD:
        survivors = {endpoint for step, endpoint, *_ in crowd.strandings(history) if step.is_outage}
        expect(survivors, "no replica outlived a majority")
        overflowed = {queue["machine"] for queue in history.events["packets"] if queue["drops"]}
        for endpoint, machine in crowd.holders(history).items():
            expect(crowd.mostly_waited(seconds_of_arrival(history, machine)), "not as the crowd came", endpoint)
            short = sum(crowd.mostly_waited([queue]) for queue in crowd.crowded_seconds(history, endpoint))
            expect(short >= crowd.CROWDED_S, "in only so many crowded seconds", endpoint, short)
            expect(machine in overflowed or endpoint not in survivors, "its queue never overflowed", endpoint)


def only_a_newcomer_is_turned_away(history: History, expect: Expect) -> None:
    for entry in history.events["entry"]:
        expect(entry["code"] in ("ok", "stream_limit") and not entry["was_let_in"], "wrongly refused", entry)


def the_limit_is_kept_and_the_rest_hear_within_2_s(history: History, expect: Expect) -> None:
    """The count is about timing too, since replicas learn each other's from reports."""
    if history.run["scenario"] == LIMITED_CROWD:
        room = MOST_EMBEDDED_STREAMS - len(entries(history, "ok"))
        expect(room >= 0, "let in beyond the limit", -room)
        expect(room <= OTHER_STREAMS_EACH * history.run["machines"], "refused with room for so many", room)
    for entry in entries(history, "stream_limit"):
        expect(entry["at"] - entry["began"] <= REFUSE_S, "refused late", entry)
