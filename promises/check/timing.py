"""Promises that a starved machine can break by itself. They are reported apart from the rest."""

from itertools import pairwise

from ..plan import REOPEN_S, number
from .history import grouped

RESUME_S, REFUSE_S, LEASE_S, STOP_S = 5, 2, 4, 5


def outages(history):
    """(begin, end) of each time without a majority. One that ends in a restore lasts while `reopen` has to wait."""
    found = []
    for step, faults in history.strandings():
        if step.is_outage:
            end = max(f["at"] for f in faults)
            if any(f["verb"] == "restore" for f in faults):
                end = max(end, min(history.closed[1], end + REOPEN_S))
            found.append((min(f["asked"] for f in faults), end))
    return found


def gaps(history, via=None):
    """(seconds, step) for each stretch in which there was a majority and no new key was acknowledged."""
    if not history.events["load_ended"]:
        return
    start, until = history.events["began"][0]["start"], history.events["load_ended"][0]["until"]
    saved = [
        call["at"]
        for call in history.events["call"]
        if call["verb"] == "submit" and call.get("duplicate") is False and via in (None, call["via"])
    ]
    excused = outages(history)
    moments = sorted(
        [start, until, *(at for at in saved if start < at < until), *(edge for outage in excused for edge in outage)]
    )
    for earlier, later in pairwise(moments):
        if later - earlier > 0.1 and not any(begin <= earlier and later <= end for begin, end in excused):
            steps = [step.name for step, began in history.steps_begun() if began - 2 <= earlier]
            yield later - earlier, (steps or ["the start"])[-1]


def refusal_times(history):
    """(seconds, call) for each write to a running endpoint that reached no majority for the next 2 s."""
    for call, step, end in history.stranded_writes():
        if not step.stops(call["endpoint"]) and call["code"] != "unsent" and call["began"] + REFUSE_S < end:
            yield call["at"] - call["began"], call


def service_resumes_within_5_s(history, expect):
    for seconds, step in gaps(history):
        expect(seconds <= RESUME_S, f"nothing was saved for {seconds:.2f} s", step)


def writes_are_refused_within_2_s(history, expect):
    for seconds, call in refusal_times(history):
        expect(seconds <= REFUSE_S, f"the error took {seconds:.2f} s", call)


def faults_on_workers(history):
    return [fault for fault in history.events["fault"] if fault["whole_machine"] or "worker" in fault["node"]]


def elections_rerun_nothing(history, expect):
    """An attempt that would have succeeded is followed by another only if its own worker or machine was hit."""
    hits = grouped(faults_on_workers(history), "machine")
    # Tokens rise with the log, so these show which attempts had been sent by the end of each fault.
    sent_by = {
        f["at"]: max((start["token"] for start in history.events["start"] if start["at"] < f["at"]), default=0)
        for faults in hits.values()
        for f in faults
    }

    def was_hit(start, fault):
        sent_by_its_end = start["at"] < fault["at"] + 1 or start["token"] < sent_by[fault["at"]]
        return fault["asked"] - LEASE_S < start["at"] < fault["at"] + LEASE_S and sent_by_its_end

    for job in history.jobs:
        _, failures, shard = job.work["payload"].split()
        for start in (
            job.starts if job.last and job.work["queue"] == "programs" and shard == "-" and not job.shaken else []
        ):
            if start["attempt"] > int(failures):
                rerun = start["attempt"] < job.last["attempts"] or job.outcome in ("lost", "failed")
                hit = any(was_hit(start, f) for f in hits[number(start["worker"])])
                expect(hit or not rerun, "a healthy worker lost its job", start, job.last)


def a_gateway_stops_within_5_s(history, expect):
    """docs/operating/gateways.md says about 4 s."""
    for fault, exit_ in terminations(history):
        expect(exit_ and exit_["at"] - fault["began"] <= STOP_S and exit_["code"] == 0, "no clean exit", fault, exit_)


def terminations(history):
    for fault in history.events["fault"]:
        if fault["verb"] == "terminate":
            exits = (e for e in history.events["exit"] if e["node"] == fault["node"] and e["at"] > fault["asked"])
            yield fault, next(exits, None)


CHECKS = [
    a_gateway_stops_within_5_s,
    service_resumes_within_5_s,
    writes_are_refused_within_2_s,
    elections_rerun_nothing,
]
