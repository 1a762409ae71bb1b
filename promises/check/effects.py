"""Promises about what happens on shards and workers. Every transaction adds to an item named by its key, so a count is its effects."""

from itertools import pairwise
from math import inf

from .. import plan
from ..plan import POSTGRES_SHARDS
from .history import FINISHED, REFUSALS, SKEW_S, grouped
from .timing import LEASE_S, faults_on_workers


def transactions_apply_once_everywhere_or_nowhere(history, expect):
    for key in history.transactions:
        saved = {call["amount"] for call in key.submissions if call["code"] == "ok"}
        amounts = saved or {call["amount"] for call in key.submissions if call["code"] not in REFUSALS}
        if key.outcome == "committed":
            allowed = amounts
        # One that was never read back fails the run as a gap in its record, and is no proof of a breach.
        elif not key.outcome and (
            key.shaken or not key.finals or any(key.may_be_forgotten(c["at"]) for c in key.finals)
        ):
            allowed = amounts | {0}
        else:
            allowed = {0}
        counts = history.counts(key)
        seen = set(counts.values()) - {None}
        expect(len(seen) <= 1 and seen <= allowed, "wrong counts", key.name, key.outcome, counts)
    for stock in history.events["stock"]:
        if stock.get("final"):
            known = stock["key"] in history.keys and stock["shard"] in history.keys[stock["key"]].work["shards"]
            expect(known and stock["reserved"] == 0, "left reserved, or never asked for", stock)


def reads_after_applied(history):
    """But for those of a shard that had been put on another disk, since its HTTP port then shows that disk."""
    swaps = grouped((fault for fault in history.events["fault"] if fault["verb"] == "swap_disk"), "node")
    for stock in history.events["stock"]:
        if "after" in stock and not any(
            f["asked"] - SKEW_S < stock["at"] < f["at"] + SKEW_S for f in swaps[stock["shard"]]
        ):
            yield stock


def applied_means_applied(history, expect):
    for stock in reads_after_applied(history):
        expect(stock["count"] == (stock["after"] == "committed") and not stock["reserved"], "not on the shard", stock)


def aborts_have_a_cause(history, expect):
    for key in history.transactions:
        if key.work["doomed"]:
            expect(key.outcome != "committed", "committed against a no", key.last)
        for call in [call for call in key.answers if call["state"] == "aborted" and "abort_cause" in call][:1]:
            first = next(each for each in key.answers if each["state"] == "aborted")
            justified = {
                # The PostgreSQL adapter also votes no when a function keeps losing its connection.
                "refused": key.work["doomed"] or set(key.work["shards"]) & set(POSTGRES_SHARDS),
                "timed_out": first["at"] + SKEW_S > key.work["at"] + key.work["vote_timeout_ms"] / 1000,
                "restored": key.shaken,
            }
            expect(justified.get(call["abort_cause"]), "aborted without cause", key.work, call)


def jobs_are_enqueued_only_by_a_commit(history, expect):
    for job in history.jobs:
        if parent := history.keys.get(job.work.get("parent")):
            if parent.outcome == "committed":
                expect(
                    all(call["code"] == "ok" for call in job.finals), "committed without its job", parent.last, job.name
                )
            # One that may have been saved, and was never read back, fails the run as a gap in its record.
            elif parent.outcome or not (parent.shaken or (parent.possible_tries(inf) and not parent.finals)):
                expect(not job.answers and not job.starts, "a job without a commit", job.name, parent.outcome)


def starts_and_their_commits(history):
    """Each start of a transaction's job, with the first that a probe shard heard of the commit. The old release did not wait."""
    commits = grouped((each for each in history.events["delivery"] if each["step"] == "commit"), "key", "shard")
    upgraded_at = max((event["at"] for event in history.events["upgraded"]), default=0)
    for job in history.jobs:
        if (parent := history.keys.get(job.work.get("parent"))) and parent.work["at"] > upgraded_at:
            for heard in filter(None, (commits[parent.name, shard] for shard in parent.work["shards"])):
                yield from ((start, heard[0]) for start in job.starts)


def no_job_starts_before_a_shard_hears_of_its_commit(history, expect):
    for start, commit in starts_and_their_commits(history):
        expect(start["at"] + SKEW_S > commit["at"], "early", start, commit)


def participants_see_only_committed_work(history, expect):
    for event in history.events["delivery"] + history.events["dispatch"] + history.events["start"]:
        if event["key"] and not event["key"].startswith("signal-") and event.get("step") != "skip":
            key = history.keys.get(event["key"])
            on_record = key and (
                key.shaken or all(c["code"] == "ok" or key.may_be_forgotten(c["at"]) for c in key.finals)
            )
            expect(on_record, "sent, but not in the log", event)
            if key and key.outcome and event.get("step") in ("commit", "abort"):
                expect(
                    (event["step"] == "commit") == (key.outcome == "committed"), "the wrong decision", event, key.last
                )
            if key and key.last and "attempt" in event and not key.shaken:
                expect(event["attempt"] <= key.last["attempts"], "an attempt that the log lacks", event, key.last)


def every_leader_tells_the_same_story(history, expect):
    for same in grouped(history.events["delivery"], "shard", "number").values():
        told = {(event["key"], event["part"], event["step"]) for event in same if event["step"] != "skip"}
        expect(len(told) <= 1, "one number, two deliveries", *same)
    for same in grouped(history.events["dispatch"], "token").values():
        told = {(event["key"], event["attempt"], event["worker"], *event["place"]) for event in same}
        expect(len(told) == 1, "one token, two dispatches", *same)


def relayed_streams(history):
    return grouped(history.events["relayed"], "probe", "stream").values()


def a_gateway_relays_in_order(history, expect):
    """After a standalone gateway's Welcome, work must come from a newer claim, and not from the link that it has left.
    An embedded one never leaves its replica, so its order must hold across a Welcome."""
    for events in relayed_streams(history):
        claims, last, number = 0, None, 0
        for event in events:
            if event["what"] == "claim":
                claims += 1
            elif event["what"] == "welcome":
                last = None if history.gateways else last
            elif event["what"] == "opened":
                claims -= 1
                expect(claims >= 0, "a session opened that nobody claimed", event)
                last, number = event, 0
            else:
                expect(last, "work came between a Welcome and the claim's answer", event)
                expect(not last or last["epoch"] <= event["epoch"], "the epoch fell", last, event)
                numbers = [number, *event["numbers"]]
                expect(all(a < b for a, b in pairwise(numbers)), "out of order", number, event)
                last, number = last and event, numbers[-1]


def fences_never_fall(history, expect):
    for views in grouped(history.events["fence"], "node").values():
        for earlier, later in pairwise(views):
            expect(earlier["epoch"] <= later["epoch"], "a shard's fence fell", earlier, later)
    for session in history.events["session"]:
        expect(session["epoch"] >= session["seen_before"], "a session opened in an old epoch", session)


def may_have_lost_its_worker(history, start, following):
    """Such an attempt need not count against `max_attempts`. A lease can also run out with no fault on its worker.
    Only a probe records its sessions, so other workers are judged by the time."""
    if start["token"] in history.sessions.places:
        sessions, tokens = history.sessions, (start["token"], following["token"])
        losses = (each["at"] for each in history.events["lease_lost"] if each["worker"] == start["worker"])
        has_lost_lease = any(start["at"] - LEASE_S < at < following["at"] + SKEW_S for at in losses)
        return sessions.may_have_ended_under(*tokens) or (
            has_lost_lease and sessions.may_have_lapsed_under(*tokens, LEASE_S)
        )
    begin, end = start["at"] - LEASE_S, following["at"] + SKEW_S
    ends = (e for e in history.events["exit"] if e["node"] == start["worker"])
    faults = (f for f in faults_on_workers(history) if f["machine"] == plan.number(start["worker"]))
    return (
        following["at"] - start["at"] > LEASE_S
        or any(start["at"] < event["at"] < end + LEASE_S for event in ends)
        or any(fault["asked"] < end and begin < fault["at"] for fault in faults)
    )


def may_have_had_other_jobs(history, start, following):
    """Only such a loss is free. A probe knows its jobs, but for any that were sent to it and never arrived."""
    if start["token"] not in history.sessions.places or not history.sessions.was_alone_and_proven(start["token"]):
        return True
    return any(
        job.name != start["key"]
        and job.work["at"] < following["at"] + SKEW_S
        and not any(call["state"] in FINISHED and call["at"] + SKEW_S < start["at"] for call in job.answers)
        and any(call.get("attempts", 0) > len(job.starts) for call in job.answers)
        for job in history.jobs
    )


def attempts_start_once_with_rising_tokens(history, expect):
    for job in history.jobs:
        starts = sorted(job.starts, key=lambda start: start["attempt"])
        most = 1 if job.work.get("at_most_once") else job.work.get("max_attempts", 10)
        if len(starts) > most and not job.work.get("at_most_once"):
            losses = [pair for pair in pairwise(starts) if may_have_lost_its_worker(history, *pair)]
            most += sum(may_have_had_other_jobs(history, *pair) for pair in losses)
        expect(len(starts) <= most, "started too often", job.work, *starts)
        for earlier, later in pairwise(starts):
            expect(
                earlier["attempt"] < later["attempt"] and earlier["token"] < later["token"], "repeated", earlier, later
            )
    for same in grouped(history.events["start"], "token").values():
        expect(len(same) == 1, "one token, two starts", *same)


def a_job_ends_as_its_last_attempt_did(history, expect):
    for job in history.jobs:
        if job.last:
            attempts, (_, failures, shard) = job.last["attempts"], job.work["payload"].split()
            result = {"attempt": attempts, "payload": job.work["payload"]}
            ran = any(start["attempt"] == attempts > int(failures) for start in job.starts)
            justified = {
                "succeeded": ran and (shard != "-" or job.last["result"] == result),
                "failed": attempts == 1
                if job.work.get("at_most_once")
                else attempts >= job.work.get("max_attempts", 10),
                "lost": job.work.get("at_most_once") or job.shaken,
                "cancelled": any(
                    call["verb"] == "cancel" and call["code"] not in REFUSALS | {"not_found"} for call in job.calls
                ),
            }
            expect(justified[job.outcome], f"{job.outcome} without cause", job.work, job.last, *job.starts)


def a_completing_transaction_happens_once(history, expect):
    for job in history.jobs:
        for count in set(history.counts(job).values()) - {None}:
            allowed = {1} if job.outcome == "succeeded" else {0, 1} if job.shaken else {0}
            expect(count in allowed, f"{count} effects", job.work, job.last)


def no_job_starts_before_its_delay(history, expect):
    for job in history.jobs:
        for start in job.starts if "delay_ms" in job.work else []:
            expect(start["at"] + SKEW_S > job.work["at"] + job.work["delay_ms"] / 1000, "early", job.work, start)


def a_forgetful_shard_stops_and_nothing_else_does(history, expect):
    for exit_ in history.events["exit"]:
        expect(exit_["expected"], "a node stopped by itself", exit_)
    for fault in history.events["fault"]:
        if fault["verb"] == "swap_disk":
            exits = [
                e
                for e in history.events["exit"]
                if e["node"] == fault["node"] and fault["asked"] < e["at"] < fault["at"]
            ]
            expect(exits and exits[0]["code"] == 1, "not quarantined", fault)


def trials_of(promise, name):
    def check(history, expect):
        for trial in history.events["trial"]:
            if trial["promise"] == promise:
                expect(trial["got"] in trial["wanted"], "not as documented", trial)

    check.__name__ = name
    return check


TRIALS = {
    "fences": trials_of("fences", "participants_reject_old_epochs_and_repeats"),
    "versions": trials_of("versions", "the_version_is_raised_only_when_all_can"),
    "relaying": trials_of("relaying", "a_gateway_keeps_the_rules_for_relaying"),
    "leases": trials_of("leases", "only_a_heartbeat_renews_a_lease"),
    "privileges": trials_of("privileges", "replicas_and_gateways_need_no_privilege"),
    "leftovers": trials_of("leftovers", "nothing_stays_prepared"),
    "errors": trials_of("errors", "bad_requests_get_their_codes"),
    "roles": trials_of("roles", "tokens_allow_only_their_roles"),
}
CHECKS = [
    transactions_apply_once_everywhere_or_nowhere,
    applied_means_applied,
    aborts_have_a_cause,
    jobs_are_enqueued_only_by_a_commit,
    no_job_starts_before_a_shard_hears_of_its_commit,
    participants_see_only_committed_work,
    every_leader_tells_the_same_story,
    a_gateway_relays_in_order,
    fences_never_fall,
    attempts_start_once_with_rising_tokens,
    a_job_ends_as_its_last_attempt_did,
    a_completing_transaction_happens_once,
    no_job_starts_before_its_delay,
    a_forgetful_shard_stops_and_nothing_else_does,
    *TRIALS.values(),
]
