"""What only the `crowd` scenario has to show: that its crowd was one, and was served."""

from collections import Counter
from itertools import pairwise

from ..plan import FOUNDERS
from . import timing
from .history import grouped

CROWDED, LONGEST_PACE_MS, REPEAT_S = 256, 1000, 2


def total(history, what):
    return sum(event.get(what, 0) for event in history.events["crowd"])


def longest_pace_ms(history):
    return max(event.get("pace_ms", 0) for event in history.events["crowd"])


def most_streams(history):
    most = Counter()
    for (replica, _), events in grouped(history.events["crowd"], "replica", "second").items():
        most[replica] = max(most[replica], sum(event.get("streams", 0) for event in events))
    return most


def the_crowd_made_fronts_pace(history, expect):
    if history.run["scenario"] == "crowd":
        most, reports = most_streams(history), grouped(history.events["crowd"], "replica")
        queues = grouped(history.events["packets"], "machine")
        for machine, replica in enumerate(FOUNDERS):
            waited, sent = (sum(queue[name] for queue in queues[machine]) for name in ("overlimits", "sent"))
            expect(waited > sent / 2, "most of its packets did not wait", replica, waited, sent)
            expect(most[replica] >= CROWDED, "never crowded", replica, most[replica])
            expect(any(queue["drops"] for queue in queues[machine]), "its queue never overflowed", replica)
            expect(any("pace_ms" in event for event in reports[replica]), "never asked for a pace", replica)


def the_crowd_waited(history, expect):
    if history.run["scenario"] == "crowd":
        waits = history.events["wait"]
        expect(len(waits) >= CROWDED, "few streams waited", len(waits))
        expect(any(wait["how"] == "welcomed" for wait in waits), "no wait ended in a welcome")


def a_stream_is_told_to_wait_in_due_form(history, expect):
    for leave in history.events["stalled"]:
        expect(leave["problem"], "a list without a problem", leave)
        expect(leave["ends_frame"], "it did not end its frame", leave)
        expect(leave["stalled"][0] == leave["replica"], "its own address was not first", leave)
        expect(set(leave["stalled"]) <= set(FOUNDERS), "not a replica's address", leave)


def silences_in_waits(history):
    """For each replica, how long its waiting streams went from one word to the next.

    A silence that the stream itself cut short says nothing, unless it was too long already.
    """
    silences = {}
    for wait in history.events["wait"]:
        *whole, last = (later - earlier for earlier, later in pairwise([*wait["leaves_at"], wait["at"]]))
        silences.setdefault(wait["replica"], []).extend([*whole, last] if last > REPEAT_S else whole)
    return silences


def waiting_streams_mostly_hear_within_2_s(history, expect):
    """Any one Leave may be late because this network dropped it, so only a replica's habit is judged."""
    for replica, silences in silences_in_waits(history).items():
        if len(silences) >= CROWDED:
            late = sum(seconds > REPEAT_S for seconds in silences)
            expect(late < len(silences) / 2, "most were late", replica, late, len(silences))


def times_without_a_stream(history):
    """How long each search went on while there was a majority."""
    outages = timing.outages(history)
    for search in history.events["search"]:
        began = max([search["began"], *(end for begin, end in outages if begin < search["at"])])
        yield max(0, search["at"] - began)


def a_pace_is_at_most_1_s(history, expect):
    for event in history.events["crowd"]:
        if "pace_ms" in event:
            expect(event["pace_ms"] <= LONGEST_PACE_MS, "a longer pace", event)


def the_crowd_is_served_within_5_s(history, expect):
    """The other clients try every replica at once, and so could be served while the crowd still searches."""
    for seconds, step in timing.gaps(history, via="crowd") if history.events["crowd"] else []:
        expect(seconds <= timing.RESUME_S, f"nothing of the crowd's was saved for {seconds:.2f} s", step)


CHECKS = [a_pace_is_at_most_1_s, waiting_streams_mostly_hear_within_2_s, the_crowd_is_served_within_5_s]
