"""What only the `crowd` scenario has to show: that its crowd was one, and was served."""

from collections import Counter

from ..plan import FOUNDERS
from . import timing
from .history import grouped

CROWDED, LONGEST_PACE_MS = 256, 1000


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
        waited, sent = (sum(queue[name] for queue in history.events["packets"]) for name in ("overlimits", "sent"))
        expect(waited > sent / 2, "most packets did not wait", waited, sent)
        for machine, replica in enumerate(FOUNDERS):
            expect(most[replica] >= CROWDED, "never crowded", replica, most[replica])
            expect(any(queue["drops"] for queue in queues[machine]), "its queue never overflowed", replica)
            expect(any("pace_ms" in event for event in reports[replica]), "never asked for a pace", replica)


def a_pace_is_at_most_1_s(history, expect):
    for event in history.events["crowd"]:
        if "pace_ms" in event:
            expect(event["pace_ms"] <= LONGEST_PACE_MS, "a longer pace", event)


def the_crowd_is_served_within_5_s(history, expect):
    """The other clients try every replica at once, and so could be served while the crowd still searches."""
    for seconds, step in timing.gaps(history, via="crowd") if history.events["crowd"] else []:
        expect(seconds <= timing.RESUME_S, f"nothing of the crowd's was saved for {seconds:.2f} s", step)


CHECKS = [a_pace_is_at_most_1_s, the_crowd_is_served_within_5_s]
