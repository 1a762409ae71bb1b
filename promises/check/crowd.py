"""What only the `crowd` scenario has to show: that its crowd was one, and was served."""

import math
from collections import Counter
from itertools import pairwise

from ..plan import FOUNDERS
from . import timing
from .history import SKEW_S, grouped

CROWDED, CROWDED_S, LONGEST_PACE_MS, REPEAT_S = 256, 10, 1000, 2
# A dial that fails sooner than DIAL_S was refused, and not ignored.
LISTEN_S, DIAL_S = 2.5, 1.9


def total(history, what):
    return sum(event.get(what, 0) for event in history.events["crowd"])


def longest_pace_ms(history):
    return max(event.get("pace_ms", 0) for event in history.events["crowd"])


def streams_by_second(history):
    reports = grouped(history.events["crowd"], "replica", "second")
    return {when: sum(event.get("streams", 0) for event in events) for when, events in reports.items()}


def most_streams(history):
    most = Counter()
    for (replica, _), streams in streams_by_second(history).items():
        most[replica] = max(most[replica], streams)
    return most


def crowded_seconds(history, machine):
    """What its replica's queue did in each second that ended with a crowd there."""
    streams, seconds = streams_by_second(history), grouped(history.events["queue"], "machine")[machine]
    return [queue for queue in seconds if streams.get((FOUNDERS[machine], queue["second"]), 0) >= CROWDED]


def _mostly_waited(queues):
    return sum(queue["overlimits"] for queue in queues) > sum(queue["sent"] for queue in queues) / 2


def the_crowd_made_fronts_pace(history, expect):
    """The whole run counts too: crowded seconds leave out outages and a replica's time as leader, which matter most."""
    if history.run["scenario"] == "crowd":
        reports, queues = grouped(history.events["crowd"], "replica"), grouped(history.events["packets"], "machine")
        for machine, replica in enumerate(FOUNDERS):
            waited, sent = (sum(queue[name] for queue in queues[machine]) for name in ("overlimits", "sent"))
            expect(waited > sent / 2, "most of its packets did not wait", replica, waited, sent)
            crowded = crowded_seconds(history, machine)
            expect(len(crowded) >= CROWDED_S, "hardly ever crowded", replica, len(crowded))
            expect(_mostly_waited(crowded), "most of its packets did not wait while it was crowded", replica)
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


def _lists_while_stranded(history, after_s=0):
    for step, faults in history.strandings() if history.events["crowd"] else []:
        begin, end = max(f["began"] for f in faults) + after_s, min(f["ended"] for f in faults)
        yield step, [leave for leave in history.events["stalled"] if begin < leave["at"] < end]


def lists_in_outages(history):
    """Each replica that ran while there was no majority, with its words to wait."""
    for step, leaves in _lists_while_stranded(history):
        if step.stranded == step.members:
            for replica in sorted(set(step.members) - {act.node for act in step.acts if act.verb != "cut"}):
                yield replica, [leave for leave in leaves if leave["replica"] == replica]


def survivors_tell_streams_to_wait(history, expect):
    for replica, leaves in lists_in_outages(history):
        expect(leaves, "it told nobody to wait", replica)


def lists_of_minorities(history):
    """What a minority said once it had had time to notice that it was one."""
    for step, leaves in _lists_while_stranded(history, timing.REFUSE_S):
        if step.stranded != step.members:
            yield from ((step, leave) for leave in leaves if leave["replica"] in step.stranded)


def a_minority_hides_none_of_the_majority(history, expect):
    """A waiting stream does not dial what is listed."""
    for step, leave in lists_of_minorities(history):
        expect(set(leave["stalled"]) <= set(step.stranded), "it listed one of the majority", leave)


def calls_after_restarts(history):
    """HTTP calls to a replica from when it was due to listen again, until the next step. Only they show a refused dial."""
    faults = history.events["fault"] if history.events["crowd"] else []
    calls = grouped(history.events["call"], "via", "replica")
    for fault in faults:
        if fault["verb"] in ("kill", "wipe"):
            started = fault["began" if fault["verb"] == "wipe" else "at"]
            end = min((f["asked"] for f in faults if f["step"] > fault["step"]), default=math.inf)
            end = min([end, *(event["until"] for event in history.events["load_ended"])])
            for call in calls["http", fault["node"]]:
                if started + LISTEN_S + SKEW_S < call["began"] and call["at"] < end - SKEW_S:
                    yield call


def a_restarted_replica_listens_in_time(history, expect):
    for call in calls_after_restarts(history):
        expect(call["code"] != "unsent" or call["at"] - call["began"] > DIAL_S, "a dial was refused", call)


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


CHECKS = [
    a_pace_is_at_most_1_s,
    survivors_tell_streams_to_wait,
    a_minority_hides_none_of_the_majority,
    waiting_streams_mostly_hear_within_2_s,
    a_restarted_replica_listens_in_time,
    the_crowd_is_served_within_5_s,
]
