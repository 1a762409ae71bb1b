"""Runs every check on one record, and says what happened and what held."""

import gc
import json
from collections import Counter
from statistics import fmean, median

from ..plan import FOUNDERS, POSTGRES_SHARDS
from . import admission, crowd, doctor, effects, incidents, keys, timing
from .history import History, grouped, read

SHOWN = 3
# The lines that are repeated at the very end, since a build server may keep no others.
SUMMARY = FAILED, BREACH, CONDITIONS = "checks that failed:", "breach:", "conditions:"
# These last from when they are entered until they are left. The others do their harm at once.
LASTING_FAULTS = "kill", "pause", "cut", "unlink", "power"


def run_check(check, history):
    """How many things the check examined, and the breaches."""
    examined, breaches = 0, []

    def expect(holds, what, *evidence):
        nonlocal examined
        examined += 1
        if not holds:
            breaches.append({"what": what, "evidence": evidence})

    check(history, expect)
    return examined, breaches


def the_record_is_whole(history, expect):
    """Silence must not pass for success."""
    done = {event["machine"] for event in history.events["done"]}
    expect(
        done == set(range(history.run["machines"] + history.run["gateways"])),
        "only these machines finished",
        sorted(done),
    )
    for key in history.keys.values():
        heard = {call["endpoint"] for call in key.finals} == set(history.members) and None not in history.counts(
            key
        ).values()
        expect(heard, "not read back from every replica and shard", key.name)
    for event in history.events["admin"]:
        expect(event["ok"] or event["command"] == "lead", "an operator's command kept failing", event)
    for event in history.events["flushed"]:
        expect(not event["sockets"], "requests were still on their way when the final reads began", event)
    for drained in history.events["drained"]:
        for status in filter(None, drained["statuses"].values()):
            expect(sorted(status["replicas"]) == history.members, "the members are not as planned", status["replicas"])
    acted = grouped(history.events["fault"], "step", "act")
    absent = [] if history.run.get("postgres") else ["postgres-0", *POSTGRES_SHARDS]
    for index, step in enumerate(history.steps):
        for place, act in enumerate(step.acts):
            if act.verb != "lead" and act.node not in absent:
                expect(acted[index, place], "a planned fault never happened", step.name, act.verb, act.node)
    if history.steps:
        expect(
            sum(key.outcome == "committed" for key in history.transactions) > len(history.transactions) / 4,
            "few commits",
        )


def every_fault_was_as_planned(history, expect):
    """A promise that was kept through a milder fault says nothing about the one that was planned."""
    for aim in history.events["aim"]:
        expect(aim["role"] == "leader", "a step that was meant for the leader missed it", aim)
    for fault in history.events["fault"]:
        expect(fault["verb"] == fault["planned"], "made milder", fault)
        if fault["planned"] in LASTING_FAULTS and "planned_s" in fault:
            expect(fault["ended"] - fault["began"] > fault["planned_s"] - 0.001, "shorter than planned", fault)


def every_kind_of_refusal_was_given(history, expect):
    """No `recovering` is demanded, since a gateway passes over a replica that is."""
    if history.run["scenario"] == "overload":
        codes = {call["code"] for call in history.events["call"] if call["verb"] == "submit"}
        for code in "no_quorum", "overloaded", "conflict", "shard_unavailable":
            expect(code in codes, "never given", code)


def _tally(items):
    return ", ".join(f"{count:,} {name}" for name, count in Counter(items).most_common()) or "none"


def _over(limit_s, times):
    late = sum(seconds > limit_s for seconds in times)
    return f"{late:,} of {len(times):,} over {limit_s} s; longest {max(times, default=0):.2f} s"


def _describe(history):
    events = history.events
    cut = sum(event["truncated_operations"] > 0 for event in events["status"])
    faults = (
        f"{f['verb']} {'machine' if f['whole_machine'] else f['node'].split('-')[0]}"
        for f in events["fault"]
        if f["verb"] != "copy"
    )
    gap, step = max(timing.gaps(history), default=(0, "none"))
    refusal = max((seconds for seconds, _ in timing.refusal_times(history)), default=0)
    flush_s = max((event["at"] - event["began"] for event in events["flushed"]), default=0)
    yield "transactions", _tally(key.outcome or "absent or forgotten" for key in history.transactions)
    yield "jobs", _tally(key.outcome or "absent" for key in history.jobs)
    yield "calls", _tally(call["code"] for call in events["call"] if not call.get("final"))
    yield "final reads", f"{sum(len(key.finals) for key in history.keys.values()):,}"
    yield (
        "seen by participants",
        _tally(e["kind"] for kind in ("delivery", "dispatch", "start", "stale") for e in events[kind]),
    )
    fenced = sum(max(view["fenced"] for view in views) for views in grouped(events["fence"], "node").values())
    yield "rejected by stock shards' fences", f"at least {fenced}"
    yield "faults", _tally(faults)
    yield (
        "faults made milder",
        _tally(f"{f['planned']} to {f['verb']}" for f in events["fault"] if f["planned"] != f["verb"]),
    )
    delays = [step["began"] - step["due"] for step in events["step"] if step["machine"] == 0]
    yield "steps put off", _over(0, delays)
    lasting = (fault for fault in events["fault"] if fault["planned"] in LASTING_FAULTS)
    yield "faults slow to bite", _over(0.5, [fault["began"] - fault["asked"] for fault in lasting])
    yield "commands", _tally(event["command"] + ("" if event["ok"] else " (failed)") for event in events["admin"])
    yield (
        "epochs",
        f"{len({epoch for view in events['epochs'] for epoch, _ in view['leaders']})}; statuses that showed a cut log: {cut}",
    )
    yield "longest gap", f"{gap:.2f} s, at '{step}'"
    yield "slowest refusal", f"{refusal:.2f} s"
    yield "longest wait for TCP before the final reads", f"{flush_s:.1f} s"
    yield "this machine", _describe_load(events["load"], history)
    if events["crowd"]:
        yield from _describe_crowd(history)


def _describe_load(loads, history):
    until = max((event["until"] for event in history.events["load_ended"]), default=0)
    start = min((event["start"] for event in history.events["began"]), default=0)
    if not (loads := [load for load in loads if start < load["at"] < until]):
        return "not measured"
    averages, machines = sorted(load["average"] for load in loads), grouped(loads, "machine").values()
    usual_stall_s = max(median(load["stall_s"] for load in own) for own in machines)
    starved = max(fmean(load.get("starved", 0) for load in own) for own in machines)
    return (
        f"load average {averages[0]:.0f} to {averages[-1]:.0f} on {loads[0]['cores']} cores; the worst recorder waited "
        f"for a core {starved:.0%} of the time, and stalled for {usual_stall_s:.2f} s in a usual second; "
        f"longest stall {max(load['stall_s'] for load in loads):.2f} s"
    )


def _describe_crowd(history):
    def totals(*names):
        return ", ".join(f"{crowd.total(history, name):,} {name.replace('_', ' ')}" for name in names)

    gap, step = max(timing.gaps(history, via="crowd"), default=(0, "none"))
    yield "most streams", ", ".join(f"{n} on {name}" for name, n in sorted(crowd.most_streams(history).items()))
    for machine, [queue] in sorted(grouped(history.events["packets"], "machine").items()):
        name = FOUNDERS[machine] if machine < len(FOUNDERS) else history.gateways[machine - history.run["machines"]]
        yield f"packets of {name}", f"{queue['sent']:,} sent, {queue['overlimits']:,} waits, {queue['drops']:,} dropped"
    if entries := history.events["entry"]:
        yield "first answers", _tally(entry["code"] for entry in entries)
        yield "refusals", _over(timing.REFUSE_S, [e["at"] - e["began"] for e in entries if e["code"] != "ok"])
    yield "the crowd's streams", totals("frames", "pings", "dials", "moved", "silent", "broken")
    yield "the crowd's waits", _tally(wait["how"] for wait in history.events["wait"])
    yield "pings in those waits", totals("prompt_pings_in_waits", "late_pings_in_waits")
    yield "searches, given a majority", _over(timing.RESUME_S, list(crowd.times_without_a_stream(history)))
    yield "the crowd's longest gap", f"{gap:.2f} s, at '{step}'"


def _describe_incident(history):
    waits = (incidents.wait_with_a_majority(history, call) for call in incidents.owed_calls(history))
    ends = [incidents.wait_with_a_majority(history, call, "end_owed_since") for call in incidents.owed_ends(history)]
    errors = [call["at"] - call["began"] for call in incidents.stranded_writes(history)]
    others = "".join(
        f", for {what} {max(each):.2f} s" for what, each in (("an end", ends), ("an error", errors)) if each
    )
    stall_s = max((load["stall_s"] for load in history.events["load"]), default=0)
    return (
        f"{len(history.keys):,} keys, {len(history.events['call']):,} calls; "
        f"longest wait for a save {max(waits, default=0):.2f} s{others}; longest stall of the recorder {stall_s:.2f} s"
    )


def groups():
    return {
        "record": [
            the_record_is_whole,
            every_fault_was_as_planned,
            every_kind_of_refusal_was_given,
            crowd.the_crowd_was_short_of_packets,
            crowd.the_crowd_waited,
            admission.the_crowd_met_the_limit,
            admission.packets_were_short_at_the_limit,
        ],
        "safety": keys.CHECKS
        + effects.CHECKS
        + [crowd.greetings_are_in_due_form, admission.only_a_newcomer_is_turned_away],
        "timing": timing.CHECKS + crowd.CHECKS + [admission.the_limit_is_kept_and_the_rest_hear_within_2_s],
    }


def judge(folders):
    # Nothing here is garbage, and looking for some is slow.
    gc.disable()
    events = [event for folder in folders for event in read(folder)]
    if (
        len(
            runs := {
                (e["scenario"], e["seed"], e["machines"], e["gateways"], e["secure"])
                for e in events
                if e["kind"] == "run"
            }
        )
        != 1
    ):
        print(f"found the records of {len(runs)} runs; give the folders of one")
        return 2
    history = History(events)
    incident = history.run.get("incident")
    if incident:
        print(f"== {incident}, seed {history.run['seed']}, {len(history.gateways)} standalone gateways")
        print(_describe_incident(history))
    else:
        print("== {}, seed {}, {} machines, {} standalone gateways, TLS and tokens: {}".format(*runs.pop()))
    for label, text in _describe(history) if history.steps else []:
        print(f"{label}: {text}")
    found = {}
    for group, checks in (incidents.GROUPS if incident else groups()).items():
        for check in checks:
            examined, breaches = run_check(check, history)
            # There are many incidents, so they list only what failed.
            if breaches or (examined and not incident):
                print(
                    f"{group}  {f'{len(breaches):,} BROKEN' if breaches else 'ok':>12} of {examined:<9,} {check.__name__.replace('_', ' ')}"
                )
            for breach in breaches[:SHOWN]:
                print(f"    {breach['what']}: {json.dumps(breach['evidence'])[:1200]}")
            if breaches:
                found.setdefault(group, {})[check.__name__] = breaches
    planted = incidents.FORGERIES if incident else doctor.FORGERIES
    forgeries = list(doctor.examine(events, planted, lambda check, history: run_check(check, history)[1]))
    missed = [name for name, caught in forgeries if not caught]
    print(f"doctored records: {len(forgeries) - len(missed)} of {len(forgeries)} caught", *missed, sep="; MISSED ")
    for name in missed:
        print(BREACH, "a doctored record passed:", name)
    if found:
        print(FAILED, "; ".join(name.replace("_", " ") for group in found.values() for name in group))
        for breaches in (each for group in found.values() for each in group.values()):
            for breach in breaches[:SHOWN]:
                print(BREACH, f"{breach['what']}: {json.dumps(breach['evidence'])[:300]}")
        print(CONDITIONS, _describe_incident(history) if incident else _describe_load(history.events["load"], history))
        (folders[0] / "breaches.json").write_text(json.dumps(found, indent=1))
        print(f"every breach is in {folders[0]}/breaches.json")
    return 1 if "safety" in found else 2 if "record" in found or missed else 3 if found else 0
