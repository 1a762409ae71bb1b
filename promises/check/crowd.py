"""What only the `crowd` scenario has to show: that its crowd was one, and was served."""

import math
from collections import Counter

from ..plan import CROWD, CROWDS, FOUNDERS, LIMITED_CROWD, MOST_EMBEDDED_STREAMS
from . import timing
from .history import SKEW_S, grouped

CROWDED, CROWDED_S, USUAL_WAIT_S = 256, 10, 1
# A dial that fails sooner than DIAL_S was refused, and not ignored.
LISTEN_S, DIAL_S = 2.5, 1.9


def total(history, what):
    return sum(event.get(what, 0) for event in history.events["crowd"])


def holders(history):
    """The nodes that hold the crowd's streams, each with its machine."""
    first = history.run["machines"] if history.gateways else 0
    return {node: first + n for n, node in enumerate(history.gateways or FOUNDERS)}


def count_by_second(history, what):
    reports = grouped(history.events["crowd"], "endpoint", "second")
    return {when: sum(event.get(what, 0) for event in events) for when, events in reports.items()}


def streams_by_second(history):
    """Only those that are being served."""
    return count_by_second(history, "streams")


def most_streams(history):
    most = Counter()
    for (endpoint, _), streams in streams_by_second(history).items():
        most[endpoint] = max(most[endpoint], streams)
    return most


def crowded_seconds(history, endpoint):
    """What its queue did in each second that ended with a crowd being served there. A limit makes crowds smaller."""
    least = CROWDED * MOST_EMBEDDED_STREAMS // CROWD if history.run["scenario"] == LIMITED_CROWD else CROWDED
    crowds = streams_by_second(history)
    queues = grouped(history.events["queue"], "machine")[holders(history)[endpoint]]
    return [queue for queue in queues if crowds.get((endpoint, queue["second"]), 0) >= least]


def mostly_waited(queues):
    return sum(queue["overlimits"] for queue in queues) > sum(queue["sent"] for queue in queues) / 2


def the_crowd_was_short_of_packets(history, expect):
    """The whole run counts too, since crowded seconds leave out the outages, which matter most."""
    if history.run["scenario"] == "crowd":
        queues = grouped(history.events["packets"], "machine")
        expect(len(queues) == len(FOUNDERS + history.gateways), "only these were limited", sorted(queues))
        for endpoint, machine in holders(history).items():
            waited, sent = (sum(queue[name] for queue in queues[machine]) for name in ("overlimits", "sent"))
            expect(waited > sent / 2, "most of its packets did not wait", endpoint, waited, sent)
            crowded = crowded_seconds(history, endpoint)
            expect(len(crowded) >= CROWDED_S, "hardly ever crowded", endpoint, len(crowded))
            expect(mostly_waited(crowded), "most of its packets did not wait while it was crowded", endpoint)
            expect(any(queue["drops"] for queue in queues[machine]), "its queue never overflowed", endpoint)


def the_crowd_waited(history, expect):
    if history.run["scenario"] in CROWDS:
        waits = history.events["wait"]
        expect(len(waits) >= CROWDED, "few streams waited", len(waits))
        expect(any(wait["how"] == "welcomed" for wait in waits), "no wait ended in a welcome")


def greetings_are_in_due_form(history, expect):
    for word in history.events["unavailable"]:
        problem = word["problem"] or {}
        expect(problem.get("code") in ("no_quorum", "recovering"), "no reason", word)
        expect(problem.get("retry_after_ms"), "nothing to spread the search over", word)
    for listing in history.events["listing"]:
        expect(set(listing["nodes"]) <= set(FOUNDERS + history.gateways), "not a gateway's address", listing)


def strandings(history):
    """Each step that leaves endpoints of the crowd's running without a majority, with one of them, and from when to when."""
    for step, faults in history.strandings() if history.events["crowd"] else []:
        begin, end = max(f["began"] for f in faults), min(f["ended"] for f in faults)
        for endpoint in holders(history):
            if step.strands(endpoint) and not step.stops(endpoint):
                yield step, endpoint, begin, end


def words_in_outages(history):
    """A gateway that has been restarted or drained may have no streams to tell."""
    streams = streams_by_second(history)
    for step, endpoint, begin, end in strandings(history):
        if step.is_outage and (not history.gateways or streams.get((endpoint, math.floor(begin)))):
            words = history.events["unavailable"]
            yield endpoint, [word for word in words if word["endpoint"] == endpoint and begin < word["at"] < end]


def survivors_tell_streams_to_wait(history, expect):
    for endpoint, words in words_in_outages(history):
        expect(words, "it told nobody to wait", endpoint)


def streams_left_behind(history):
    """For an endpoint that is cut off from a majority: how many streams it had, and how many were still there 5 s later."""
    served, waits = streams_by_second(history), grouped(history.events["wait"], "endpoint")

    def streams(endpoint, moment):
        second = math.floor(moment)
        return served.get((endpoint, second), 0) + sum(wait["began"] < second < wait["at"] for wait in waits[endpoint])

    for step, endpoint, begin, end in strandings(history):
        if not step.is_outage and begin + timing.RESUME_S < end:
            yield endpoint, begin, streams(endpoint, begin), streams(endpoint, begin + timing.RESUME_S)


def most_streams_leave_a_minority_within_5_s(history, expect):
    for endpoint, _, had, left in streams_left_behind(history):
        expect(left <= had / 2, "most were still there", endpoint, left, had)


def calls_after_restarts(history):
    """HTTP calls to an endpoint from when it was due to listen again, until the next step. Only they show a refused dial."""
    faults = history.events["fault"] if history.events["crowd"] else []
    calls = grouped(history.events["call"], "via", "endpoint")
    for fault in faults:
        if fault["verb"] in ("kill", "wipe", "terminate"):
            started = fault["began" if fault["verb"] == "wipe" else "at"]
            end = min((f["asked"] for f in faults if f["step"] > fault["step"]), default=math.inf)
            end = min([end, *(event["until"] for event in history.events["load_ended"])])
            for call in calls["http", fault["node"]]:
                if started + LISTEN_S + SKEW_S < call["began"] and call["at"] < end - SKEW_S:
                    yield call


def a_restarted_node_listens_in_time(history, expect):
    for call in calls_after_restarts(history):
        expect(call["code"] != "unsent" or call["at"] - call["began"] > DIAL_S, "a dial was refused", call)


def pings_in_waits(history):
    """For each endpoint, how many pings it answered within 2 s while it was unavailable, and how many it did not."""
    for endpoint, reports in grouped(history.events["crowd"], "endpoint").items():
        yield endpoint, *(sum(e.get(f"{how}_pings_in_waits", 0) for e in reports) for how in ("prompt", "late"))


def waiting_streams_mostly_hear_within_2_s(history, expect):
    """Any one answer may be late because this network dropped it, so only an endpoint's habit is judged."""
    for endpoint, prompt, late in pings_in_waits(history):
        if prompt + late >= CROWDED:
            expect(late < prompt, "most were late", endpoint, late, prompt + late)


def times_without_a_stream(history):
    """How long each search went on while there was a majority."""
    outages = timing.outages(history)
    for search in history.events["search"]:
        began = max([search["began"], *(end for begin, end in outages if begin < search["at"])])
        yield max(0, search["at"] - began)


def calls_that_need_no_shard(history):
    """The crowd's reads, by endpoint."""
    return grouped((c for c in history.events["call"] if c["via"] == "crowd" and c["verb"] == "get"), "endpoint")


def is_prompt(call):
    return call["code"] in ("ok", "not_found", "key_expired") and call["at"] - call["began"] <= USUAL_WAIT_S


def most_calls_are_answered_within_1_s(history, expect):
    for endpoint, calls in calls_that_need_no_shard(history).items():
        prompt = sum(map(is_prompt, calls))
        expect(prompt > len(calls) / 2, "most were late or failed", endpoint, len(calls) - prompt, len(calls))


def the_crowd_is_served_within_5_s(history, expect):
    """The other clients try every endpoint at once, and so could be served while the crowd still searches."""
    for seconds, step in timing.gaps(history, via="crowd") if history.events["crowd"] else []:
        expect(seconds <= timing.RESUME_S, f"nothing of the crowd's was saved for {seconds:.2f} s", step)


CHECKS = [
    most_calls_are_answered_within_1_s,
    survivors_tell_streams_to_wait,
    most_streams_leave_a_minority_within_5_s,
    waiting_streams_mostly_hear_within_2_s,
    a_restarted_node_listens_in_time,
    the_crowd_is_served_within_5_s,
]
