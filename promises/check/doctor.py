"""Shows that each check can fail, by planting in the record at hand what a broken Gavel would have left there.

A forgery yields lists of (event, changes) to try. Changes of None remove the event, and {"again": True, ...} adds a copy.
One that turns an answer into a refusal spares keys from before a restore, which without that answer would not be judged.
"""

import zlib

from . import admission, crowd, effects, keys, timing
from .history import FINISHED, REFUSALS, SKEW_S, History, grouped

FORGERIES = []


def forges(check, forgeries=FORGERIES):
    def register(forgery):
        forgeries.append((check, forgery))
        return forgery

    return register


def _firm(keys_, outcome):
    """The load's own keys that had this outcome, and were answered both before the final reads and in them."""
    own = (key for key in keys_ if key.outcome == outcome and not key.shaken and key.name[0] == "k")
    return (key for key in own if key.finals and key.answers[0] not in key.finals)


def _final_stock(key):
    return [stock for stock in key.stock if stock.get("final")]


@forges(keys.saved_work_is_never_lost)
def an_acknowledged_transaction_vanishes(h):
    return ([(call, {"code": "not_found"}) for call in key.finals] for key in _firm(h.transactions, "aborted"))


@forges(keys.each_key_has_one_outcome)
def a_commit_becomes_an_abort(h):
    return (
        [(call, {"state": "aborted"}) for call in key.finals]
        for key in _firm(h.transactions, "committed")
        if key.answers[0]["state"] in FINISHED
    )


@forges(keys.reads_never_go_back)
def a_stale_read(h):
    return (
        [(key.finals[0], {"state": "pending"})]
        for key in _firm(h.transactions, "committed")
        if key.answers[0]["state"] in FINISHED
    )


@forges(keys.a_repeat_is_a_duplicate)
def a_key_is_forgotten(h):
    for key in _firm(h.transactions, "committed"):
        yield [
            (call, {"duplicate": False})
            for call in key.submissions[1:]
            if call["began"] > key.answers[0]["at"] and call["code"] == "ok"
        ]


@forges(keys.a_refusal_has_no_effect)
def a_refused_write_commits(h):
    return ([(call, {"code": "no_quorum"}) for call in key.submissions] for key in _firm(h.transactions, "committed"))


def _refused_try_takes_effect(code):
    def forgery(h):
        """A later try of the same key succeeds, which hides it from a check by key."""
        for event, key in h.traced_effects():
            saved = [call for call in key.submissions if call["code"] == "ok"]
            if len(saved) > 1 and not key.restored_at:
                yield [(call, {"code": code}) for call in saved if call["trace"] == event["trace"]]

    forgery.__name__ = f"a_try_takes_effect_after_{code}"
    return forgery


for _code in "no_quorum", "recovering", "overloaded", "conflict", "shard_unavailable":
    forges(keys.only_a_try_that_was_not_refused_takes_effect)(_refused_try_takes_effect(_code))


def _saved_at_first_try(h):
    return (key for key in _firm(h.transactions, "committed") if key.submissions[0].get("duplicate") is False)


@forges(keys.a_duplicate_has_an_original)
def a_first_try_is_called_a_duplicate(h):
    return ([(key.submissions[0], {"duplicate": True})] for key in _saved_at_first_try(h) if len(key.submissions) == 1)


@forges(keys.a_duplicate_has_an_original)
def a_gateway_says_resent_without_a_cause(h):
    causes = keys.causes_of_resending(h)
    for key in _saved_at_first_try(h):
        if not keys.may_have_been_resent(key.submissions[0], causes):
            yield [(key.submissions[0], {"duplicate": True, "resent": True})]


@forges(keys.the_first_try_to_be_saved_stands)
def a_retry_replaces_the_trace(h):
    for event, key in h.traced_effects():
        if not key.shaken and key.submissions[0].get("duplicate") is False and len(key.submissions) > 1:
            yield [(event, {"trace": key.submissions[-1]["trace"]})]


def _retry_is_taken_for_another_request(field):
    def forgery(h):
        for first, call in keys.respelt_retries(h):
            if first[field] != call[field] and call["code"] not in REFUSALS and not h.keys[call["key"]].restored_at:
                yield [(call, {"code": "key_reused"})]

    forgery.__name__ = f"another_{field}_is_another_request"
    return forgery


for _field in "trace", "extra_ms", "spelling":
    forges(keys.a_retry_may_differ_in_trace_delay_and_spelling)(_retry_is_taken_for_another_request(_field))


@forges(keys.a_cancellation_is_final)
def a_cancelled_job_succeeds(h):
    for job, cancel in keys.cancellations(h):
        if cancel["state"] == "cancelled":
            yield [(call, {"state": "succeeded"}) for call in job.finals]


@forges(keys.a_cancellation_is_final)
def a_cancelled_job_starts_again(h):
    for job, cancel in keys.cancellations(h):
        yield [(start, {"again": True, "attempt": cancel["attempts"] + 1}) for start in job.starts[:1]]


@forges(keys.nothing_is_saved_without_a_majority)
def a_minority_acknowledges(h):
    accepted = {"code": "ok", "state": "pending", "duplicate": False}
    return (
        [(call, accepted)]
        for call, _, end in h.stranded_writes()
        if call["at"] < end and not h.keys[call["key"]].shaken
    )


@forges(keys.replicas_converge)
def one_replica_lacks_a_key(h):
    replicated = (key for key in _firm(h.jobs, "succeeded") if len(key.finals) > 1)
    return ([(key.finals[0], {"code": "not_found", "state": None})] for key in replicated)


@forges(keys.all_work_finishes)
def a_job_waits_for_ever(h):
    return ([(call, {"state": "waiting"}) for call in key.finals] for key in _firm(h.jobs, "succeeded"))


@forges(keys.each_epoch_has_one_leader)
def two_leaders(h):
    return (
        [(view, {"again": True, "leaders": [[view["leaders"][0][0], "usurper"]]})]
        for view in h.events["epochs"]
        if view["leaders"]
    )


@forges(effects.transactions_apply_once_everywhere_or_nowhere)
def one_shard_misses_a_commit(h):
    return ([(stock, {"count": 0}) for stock in _final_stock(key)[:1]] for key in _firm(h.transactions, "committed"))


@forges(effects.transactions_apply_once_everywhere_or_nowhere)
def a_commit_is_applied_twice(h):
    return ([(stock, {"count": 2}) for stock in _final_stock(key)] for key in _firm(h.transactions, "committed"))


@forges(effects.transactions_apply_once_everywhere_or_nowhere)
def an_abort_is_applied(h):
    return ([(stock, {"count": 1}) for stock in _final_stock(key)] for key in _firm(h.transactions, "aborted"))


@forges(effects.applied_means_applied)
def applied_is_said_early(h):
    return ([(stock, {"count": 0})] for stock in effects.reads_after_applied(h) if stock["after"] == "committed")


@forges(effects.aborts_have_a_cause)
def a_failover_aborts(h):
    for key in _firm(h.transactions, "committed"):
        # One that was first answered after its timeout could truly have timed out.
        if key.work["vote_timeout_ms"] == 30000 and key.answers[0]["at"] + SKEW_S < key.work["at"] + 30:
            yield [(call, {"state": "aborted", "abort_cause": "timed_out"}) for call in key.answers]


@forges(effects.jobs_are_enqueued_only_by_a_commit)
def a_commit_loses_its_job(h):
    return (
        [(c, {"code": "not_found"}) for c in job.finals]
        for job in h.jobs
        if "parent" in job.work and job.outcome == "succeeded"
    )


def _charged_and_run_again(h):
    for job in h.jobs:
        if len(job.starts) == 2 and not job.work.get("at_most_once") and job.work.get("max_attempts") != 1:
            starts = sorted(job.starts, key=lambda start: start["attempt"])
            if not effects.may_have_lost_its_worker(h, *starts):
                yield job, *starts


@forges(effects.attempts_start_once_with_rising_tokens)
def a_job_gets_an_attempt_too_many(h):
    return ([(job.work, {"max_attempts": 1})] for job, _, _ in _charged_and_run_again(h))


@forges(effects.attempts_start_once_with_rising_tokens)
def an_attempt_too_many_comes_a_lease_later(h):
    for job, first, second in _charged_and_run_again(h):
        if first["token"] in h.sessions.places:
            yield [(job.work, {"max_attempts": 1}), (second, {"at": second["at"] + 2 * timing.LEASE_S})]


@forges(effects.no_job_starts_before_a_shard_hears_of_its_commit)
def a_job_outruns_its_commit(h):
    prompt = ((start, commit) for start, commit in effects.starts_and_their_commits(h) if start["at"] > commit["at"])
    return ([(start, {"at": commit["at"] - 2 * SKEW_S})] for start, commit in prompt)


@forges(effects.participants_see_only_committed_work)
def an_orphan_job_runs(h):
    return ([(call, {"code": "not_found"}) for call in job.finals] for job in _firm(h.jobs, "succeeded"))


@forges(effects.every_leader_tells_the_same_story)
def an_old_leader_contradicts_the_new(h):
    return ([(event, {"again": True, "step": "abort"})] for event in h.events["delivery"] if event["step"] == "commit")


def _relayed(h, what):
    return (event for event in h.events["relayed"] if event["what"] == what)


@forges(effects.a_gateway_relays_in_order)
def a_gateway_reorders(h):
    return ([(e, {"numbers": e["numbers"][::-1]})] for e in _relayed(h, "work") if len(e["numbers"]) > 1)


@forges(effects.a_gateway_relays_in_order)
def a_gateway_relays_from_a_link_that_it_has_left(h):
    return ([(event, {"again": True, "what": "work", "epoch": 0, "numbers": []})] for event in _relayed(h, "welcome"))


@forges(effects.a_gateway_relays_in_order)
def a_gateway_claims_by_itself(h):
    yield [(event, None) for event in _relayed(h, "claim")]


@forges(effects.fences_never_fall)
def a_shard_forgets_its_fence(h):
    return ([(view, {"again": True, "epoch": view["epoch"] - 1})] for view in h.events["fence"])


@forges(effects.attempts_start_once_with_rising_tokens)
def an_attempt_starts_twice(h):
    return ([(job.starts[0], {"again": True})] for job in _firm(h.jobs, "succeeded"))


@forges(effects.a_job_ends_as_its_last_attempt_did)
def a_job_succeeds_without_running(h):
    return ([(start, None) for start in job.starts] for job in _firm(h.jobs, "succeeded"))


@forges(effects.a_completing_transaction_happens_once)
def a_parcel_ships_twice(h):
    return ([(stock, {"count": 2}) for stock in _final_stock(job)] for job in _firm(h.jobs, "succeeded"))


@forges(effects.no_job_starts_before_its_delay)
def a_delay_is_ignored(h):
    return (
        [(job.starts[0], {"at": job.work["at"]})]
        for job in _firm(h.jobs, "succeeded")
        if job.work.get("delay_ms", 0) > 1000 * SKEW_S
    )


@forges(effects.a_forgetful_shard_stops_and_nothing_else_does)
def a_shard_serves_from_an_old_disk(h):
    yield [(event, None) for event in h.events["exit"] if event["expected"] and "shard" in event["node"]]


for _promise, _check in effects.TRIALS.items():

    @forges(_check)
    def a_trial_goes_wrong(h, promise=_promise):
        return (
            [(trial, {"got": "ok"})]
            for trial in h.events["trial"]
            if trial["promise"] == promise and trial["got"] in trial["wanted"]
        )


def _outages(h, via=None):
    """None if there is a real one, in which a forged one could hide."""
    if all(seconds <= timing.RESUME_S for seconds, _ in timing.gaps(h, via)):
        for step, at in h.steps_begun():
            if not step.stranded:
                yield [(c, None) for c in h.events["call"] if via in (None, c["via"]) and at < c["at"] < at + 5.5]


@forges(timing.service_resumes_within_5_s)
def a_slow_failover(h):
    return _outages(h)


@forges(timing.writes_are_refused_within_2_s)
def a_write_hangs(h):
    return ([(call, {"at": call["began"] + 2.1})] for seconds, call in timing.refusal_times(h) if seconds < 2)


@forges(timing.a_gateway_stops_within_5_s)
def a_gateway_lingers(h):
    for fault, exit_ in timing.terminations(h):
        if exit_ and exit_["code"] == 0 and exit_["at"] - fault["began"] <= timing.STOP_S:
            yield [(exit_, {"at": fault["began"] + 5.1})]


@forges(timing.elections_rerun_nothing)
def an_election_reruns_jobs(h):
    yield [(call, {"attempts": call["attempts"] + 1}) for job in _firm(h.jobs, "succeeded") for call in job.answers]


@forges(timing.elections_rerun_nothing)
def a_gateway_sits_on_a_dispatch(h):
    """It was sent before the last fault on its worker ended, starts just over a lease after that, and is run again."""
    if fault := max(timing.faults_on_workers(h), key=lambda fault: fault["at"], default=None):
        late = {"worker": f"worker-{fault['machine']}", "token": 0, "at": fault["at"] + timing.LEASE_S + 0.1}
        for job in _firm(h.jobs, "succeeded"):
            if job.work["queue"] == "programs" and job.work["payload"].endswith(" 0 -") and job.last["attempts"] == 1:
                yield [(job.starts[0], late), *((call, {"attempts": 2}) for call in job.answers)]


@forges(crowd.the_crowd_was_short_of_packets)
def one_endpoint_has_packets_to_spare(h):
    for endpoint in crowd.holders(h) if h.run["scenario"] == "crowd" and h.events["packets"] else []:
        if crowd.mostly_waited(seconds := crowd.crowded_seconds(h, endpoint)):
            yield [(queue, {"overlimits": 0}) for queue in seconds]


@forges(crowd.the_crowd_was_short_of_packets)
def one_endpoints_shortage_is_brief(h):
    for queue in h.events["packets"] if h.run["scenario"] == "crowd" else []:
        if queue["machine"] in crowd.holders(h).values() and crowd.mostly_waited([queue]):
            yield [(queue, {"sent": 2 * queue["overlimits"]})]


@forges(crowd.the_crowd_was_short_of_packets)
def one_endpoint_has_no_crowd(h):
    reports = grouped(h.events["crowd"], "endpoint")
    for endpoint in crowd.holders(h) if h.run["scenario"] == "crowd" and h.events["packets"] else []:
        if len(crowd.crowded_seconds(h, endpoint)) >= crowd.CROWDED_S:
            yield [(report, {"streams": 0}) for report in reports[endpoint]]


@forges(admission.packets_were_short_at_the_limit)
def the_crowd_comes_with_packets_to_spare(h):
    for machine in crowd.holders(h).values() if h.events["entry"] else []:
        yield [(queue, {"overlimits": 0}) for queue in admission.seconds_of_arrival(h, machine)]


@forges(admission.packets_were_short_at_the_limit)
def the_shortage_ends_once_the_crowd_is_in(h):
    for machine in crowd.holders(h).values() if h.events["entry"] else []:
        arrival = admission.seconds_of_arrival(h, machine)
        yield [(q, {"overlimits": 0}) for q in h.events["queue"] if q["machine"] == machine and q not in arrival]


@forges(admission.packets_were_short_at_the_limit)
def no_queue_overflows(h):
    if h.events["entry"] and h.events["packets"]:
        yield [(queue, {"drops": 0}) for queue in h.events["packets"]]


@forges(crowd.the_crowd_waited)
def no_waiting_stream_is_welcomed(h):
    yield [(wait, {"how": "refused"}) for wait in h.events["wait"] if wait["how"] == "welcomed"]


@forges(crowd.greetings_are_in_due_form)
def a_word_to_wait_has_no_reason(h):
    return ([(word, {"again": True, "problem": None})] for word in h.events["unavailable"])


@forges(crowd.greetings_are_in_due_form)
def a_stranger_is_listed(h):
    return ([(listing, {"again": True, "nodes": ["192.0.2.200:1"]})] for listing in h.events["listing"])


@forges(crowd.survivors_tell_streams_to_wait)
def a_survivor_sends_its_streams_dialling(h):
    return ([(word, None) for word in words] for _, words in crowd.words_in_outages(h))


@forges(crowd.most_streams_leave_a_minority_within_5_s)
def a_minority_keeps_its_streams(h):
    for endpoint, begin, had, left in crowd.streams_left_behind(h):
        if left <= had / 2:
            kept = {"again": True, "endpoint": endpoint, "began": begin + 1, "at": begin + 6}
            yield [(wait, kept) for wait in h.events["wait"]] if len(h.events["wait"]) > had else []


@forges(crowd.a_restarted_node_listens_in_time)
def a_restarted_node_stays_shut(h):
    sent = (call for call in crowd.calls_after_restarts(h) if call["code"] != "unsent")
    return ([(call, {"code": "unsent", "at": call["began"]})] for call in sent)


@forges(crowd.waiting_streams_mostly_hear_within_2_s)
def an_endpoint_forgets_its_waiting_streams(h):
    for endpoint, prompt, late in crowd.pings_in_waits(h):
        if prompt > late:
            report = next(event for event in h.events["crowd"] if event["endpoint"] == endpoint)
            yield [(report, {"late_pings_in_waits": prompt + crowd.CROWDED})]


@forges(crowd.most_calls_are_answered_within_1_s)
def an_endpoint_is_slow(h):
    for calls in crowd.calls_that_need_no_shard(h).values():
        if sum(map(crowd.is_prompt, calls)) > len(calls) / 2:
            yield [(call, {"began": call["at"] - 1.1}) for call in calls]


@forges(crowd.the_crowd_is_served_within_5_s)
def only_the_crowd_waits(h):
    return _outages(h, "crowd")


@forges(admission.only_a_newcomer_is_turned_away)
def a_stream_that_moves_is_refused(h):
    return (
        [(entry, {"again": True, "code": "stream_limit", "was_let_in": True})] for entry in admission.entries(h, "ok")
    )


@forges(admission.only_a_newcomer_is_turned_away)
def a_newcomer_is_refused_with_another_code(h):
    return ([(entry, {"code": "invalid"})] for entry in admission.entries(h, "ok"))


@forges(admission.the_limit_is_kept_and_the_rest_hear_within_2_s)
def a_refusal_is_slow(h):
    prompt = (entry for entry in admission.entries(h, "stream_limit") if entry["at"] - entry["began"] <= timing.REFUSE_S)
    return ([(entry, {"at": entry["began"] + 2.1})] for entry in prompt)


@forges(admission.the_limit_is_kept_and_the_rest_hear_within_2_s)
def twice_as_many_are_let_in(h):
    if len(admitted := admission.entries(h, "ok")) <= admission.MOST_EMBEDDED_STREAMS < 1.25 * len(admitted):
        yield [(entry, {"again": True}) for entry in admitted]


def _sample(events):
    """The events of some two thousand keys, to keep this quick."""
    share = max(1, sum(event["kind"] == "work" for event in events) // 2000)
    return [event for event in events if zlib.crc32(event.get("key", "").split(".")[0].encode()) % share == 0]


def _forged(events, edits):
    edits = {id(event): changes for event, changes in edits}
    for event in events:
        changes = edits.get(id(event), {})
        if changes and changes.get("again"):
            yield event
        if changes is not None:
            yield event | changes if changes else event


def examine(events, forgeries, breaches):
    """Yields the name of each forgery that this record has the material for, and whether its check caught it."""
    events = _sample(events)
    history = History(events)
    for check, forgery in forgeries:
        if edits := next(filter(None, forgery(history)), None):
            yield (
                forgery.__name__,
                len(breaches(check, History(_forged(events, edits)))) > len(breaches(check, history)),
            )
