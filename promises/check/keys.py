"""Promises about any key. Each check calls `expect(holds, what, *evidence)` once for each thing that it examines."""

from ..plan import REPLICAS
from .history import FINISHED, REFUSALS, SKEW_S, grouped

# A change of leader is seen by polling, and so up to this long after it happened.
NOTICED_WITHIN_S = 1


def saved_work_is_never_lost(history, expect):
    for key in history.keys.values():
        if key.answers:
            first = key.answers[0]
            for call in key.calls:
                if call["began"] > first["at"] and not key.may_be_forgotten(call["at"]):
                    expect(call["code"] not in ("not_found", "key_expired"), "saved, and then unknown", first, call)


def each_key_has_one_outcome(history, expect):
    for key in history.keys.values():
        finished = [call for call in key.answers if call["state"] in FINISHED]
        for call in finished[1:]:
            same = all(call.get(field) == finished[0].get(field) for field in ("state", "epoch", "attempts", "result"))
            expect(same, "two outcomes", finished[0], call)


def reads_never_go_back(history, expect):
    def progress(call):
        return call["state"] in FINISHED, call.get("applied", False), call.get("attempts", 0)

    for key in history.keys.values():
        for index, later in enumerate(key.answers):
            for earlier in key.answers[:index]:
                if earlier["at"] < later["began"] and not earlier.get("final"):
                    ahead = all(a <= b for a, b in zip(progress(earlier), progress(later), strict=True))
                    expect(ahead, "a later answer shows an earlier state", earlier, later)


def was_passed_to_the_lost_cluster(history, key, call):
    """By the standalone gateway that now has it over HTTP again. Nothing else here remembers a key with no time in it."""
    routes = {(each["endpoint"], each["via"]) for each in key.possible_tries(key.restored_at)}
    is_remembered = call["endpoint"] in history.gateways and call["via"] == "http"
    return key.shaken and is_remembered and (call["endpoint"], "http") in routes


def a_repeat_is_a_duplicate(history, expect):
    for key in history.keys.values():
        saved = [call for call in key.submissions if call["code"] == "ok"]
        if len(saved) > 1:
            new = [call for call in saved if not call["duplicate"]]
            expect(len(new) <= 1, "taken for new twice", *new)
            expect(
                all(call["began"] < key.answers[0]["at"] for call in new),
                "taken for new when on record",
                key.answers[0],
                *new,
            )
            expect(len({call["amount"] for call in saved}) == 1, "two bodies were accepted", *saved)
        for call in key.submissions:
            if call["code"] == "key_reused":
                rivals = [c for c in key.submissions if c["amount"] != call["amount"] and c["code"] not in REFUSALS]
                expect(
                    rivals and all(c["amount"] != call["amount"] for c in saved), "key_reused for the same body", call
                )
            elif call["code"] == "key_expired":
                is_known = key.restored_at and (key.time or was_passed_to_the_lost_cluster(history, key, call))
                is_restored = is_known and call["at"] > key.restored_at - SKEW_S
                was_closed = history.closed[0] < call["at"] and call["began"] < history.closed[1]
                expect(key.may_be_forgotten(call["at"]) or is_restored or was_closed, "expired early", call)


def a_refusal_has_no_effect(history, expect):
    for key in history.keys.values():
        if key.submissions and all(call["code"] in REFUSALS for call in key.submissions):
            traces = key.answers + key.starts + [stock for stock in key.stock if stock["count"]]
            expect(not traces, "every attempt was refused, yet it exists", *key.submissions, *traces[:1])


def only_a_try_that_was_not_refused_takes_effect(history, expect):
    """Unlike the last check, this holds a refusal to its word when other tries of the key succeed."""
    for event, key in history.traced_effects():
        tries = [call for call in key.submissions if call["trace"] == event["trace"]]
        if not key.shaken:
            expect(tries, "the trace of no try", event)
            expect(all(call["code"] not in REFUSALS for call in tries), "a refused try took effect", *tries, event)
    for key in history.keys.values():
        for first in key.answers[:1] if key.submissions and not key.shaken else []:
            expect(key.possible_tries(first["at"]), "on record before any try that was not refused", *key.calls[:9])


def first_duplicates(history):
    for key in history.keys.values():
        saved = [call for call in key.submissions if call["code"] == "ok"]
        if saved and not key.shaken and all(call["duplicate"] for call in saved):
            yield key, saved[0]


def causes_of_resending(history):
    """By endpoint, (begin, end) of each fault on it or on a replica, each change of leader, and each change of its home."""
    statuses = history.events["status"]
    led = grouped((status for status in statuses if status["role"] == "leader"), "epoch")
    firsts = [*grouped(statuses, "epoch").values(), *led.values()]
    elections = [min(status["at"] for status in same_epoch) for same_epoch in firsts]
    changes_of_home = grouped(history.events["home_changed"], "endpoint")
    causes = {}
    for endpoint in REPLICAS + history.gateways:
        faults = [f for f in history.events["fault"] if f["whole_machine"] or f["node"] in (endpoint, *REPLICAS)]
        causes[endpoint] = [(fault["asked"], fault["at"]) for fault in faults]
        causes[endpoint] += [(at - NOTICED_WITHIN_S, at) for at in elections]
        causes[endpoint] += [(change["began"], change["at"]) for change in changes_of_home[endpoint]]
    return causes


def may_have_been_resent(call, causes):
    return any(begin - SKEW_S < call["at"] and call["began"] < end + SKEW_S for begin, end in causes[call["endpoint"]])


def a_duplicate_has_an_original(history, expect):
    """Otherwise a refused try was saved, or a caller is told that its own work was somebody else's."""
    causes = causes_of_resending(history)
    for call in history.events["call"]:
        if call.get("resent"):
            expect(may_have_been_resent(call, causes), "resent, with no fault and no change of leader or home", call)
    for key, call in first_duplicates(history):
        copies = len(key.possible_tries(call["at"])) + bool(call.get("resent"))
        expect(copies > 1, "a duplicate of nothing", *key.submissions[:8])


def the_first_try_to_be_saved_stands(history, expect):
    for event, key in history.traced_effects():
        for call in key.submissions if not key.shaken else []:
            if call["code"] == "ok" and not call["duplicate"]:
                expect(call["trace"] == event["trace"], "another try's trace", call, event)


def respelt_retries(history):
    """Each answered retry of a key that was on record, with the try that was first answered."""
    for key in history.keys.values():
        first = next((call for call in key.submissions if call["code"] == "ok"), None)
        for call in key.submissions if first and not key.shaken else []:
            is_repeat = call["began"] > first["at"] and call["amount"] == first["amount"]
            if is_repeat and call["code"] in ("ok", "key_reused", "invalid"):
                yield first, call


def a_retry_may_differ_in_trace_delay_and_spelling(history, expect):
    for first, call in respelt_retries(history):
        expect(call["code"] == "ok" and call["duplicate"], "not a duplicate", first, call)


def cancellations(history):
    for job in history.jobs:
        yield from ((job, call) for call in job.answers if call["verb"] == "cancel" and not job.shaken)


def a_cancellation_is_final(history, expect):
    dispatches = grouped(history.events["dispatch"], "key")
    for job, cancel in cancellations(history):
        expect(cancel["state"] in FINISHED, "answered with a state that is not final", cancel)
        for call in job.answers:
            if call["began"] > cancel["at"]:
                same = (call["state"], call["attempts"]) == (cancel["state"], cancel["attempts"])
                expect(same, "the job moved on afterwards", cancel, call)
        for event in job.starts + dispatches[job.name]:
            expect(event["attempt"] <= cancel["attempts"], "another attempt began afterwards", cancel, event)


def nothing_is_saved_without_a_majority(history, expect):
    for call, step, end in history.stranded_writes():
        if call["at"] < end:
            expect(call["code"] != "ok", f"acknowledged during '{step.name}'", call)


def replicas_converge(history, expect):
    for key in history.keys.values():
        if key.finals and not key.may_be_forgotten(key.finals[-1]["at"]):
            expect(len({call.get("state") for call in key.finals}) == 1, "replicas disagree", *key.finals)
    for audit in history.events["audit"]:
        digests = set(audit["digests"].values())
        expect(len(digests) == 1 and None not in digests, "digests differ", audit)


def all_work_finishes(history, expect):
    for key in history.keys.values():
        for call in key.finals[:1]:
            expect(
                call["code"] != "ok" or (call["state"] in FINISHED and call.get("applied", True)),
                "never finished",
                call,
            )
    for drained in history.events["drained"]:
        for status in drained["statuses"].values():
            expect(
                status and status["open_transactions"] + status["open_jobs"] == 0, "a replica is absent or busy", status
            )


def each_epoch_has_one_leader(history, expect):
    reigns = [
        {"epoch": epoch, "leader": leader} for view in history.events["epochs"] for epoch, leader in view["leaders"]
    ]
    for claims in grouped(reigns, "epoch").values():
        leaders = {claim["leader"] for claim in claims}
        expect(len(leaders) == 1, "two leaders", claims[0]["epoch"], sorted(leaders))


CHECKS = [
    saved_work_is_never_lost,
    each_key_has_one_outcome,
    reads_never_go_back,
    a_repeat_is_a_duplicate,
    a_retry_may_differ_in_trace_delay_and_spelling,
    the_first_try_to_be_saved_stands,
    a_duplicate_has_an_original,
    a_refusal_has_no_effect,
    only_a_try_that_was_not_refused_takes_effect,
    a_cancellation_is_final,
    nothing_is_saved_without_a_majority,
    replicas_converge,
    all_work_finishes,
    each_epoch_has_one_leader,
]
