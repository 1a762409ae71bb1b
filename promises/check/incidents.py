"""The checks of an incident's record, and the forgeries that prove those which no other scenario has.

A call here is an SDK's, with all of its own retries, so the checks of single tries do not apply.
"""

from collections.abc import Callable

from . import attempts, branches, doctor, effects, http_workers, keys, outbox, queues
from .history import REFUSALS, History
from .sessions import Event
from .timing import REFUSE_S, RESUME_S

# What a deadline may be overrun by, for the answer to pass through two processes.
DEADLINE_SLACK_S = 1
FORGERIES = []


def forges(check):
    return doctor.forges(check, FORGERIES)


def the_incident_went_as_planned(history, expect):
    """Silence must not pass for success."""
    for mishap in history.events["mishap"]:
        expect(False, "it was cut short", mishap["what"])
    expect(history.events["done"], "the recorder did not finish")
    for done in history.events["done"]:
        for key in history.keys.values():
            heard = {call["endpoint"] for call in key.finals} == set(done["members"])
            expect(heard and None not in history.counts(key).values(), "not read back from everywhere", key.name)
    for drained in history.events["drained"]:
        expect(
            history.events["audit"],
            "the replicas never came to rest, so their digests were not compared",
            drained["at"],
        )
    served = {call["via"] for call in owed_calls(history) if call["code"] == "ok"}
    expect(len(served) == 3, "only these SDKs ever saved anything", sorted(served))


def no_node_stops_by_itself(history, expect):
    for exit_ in history.events["exit"]:
        expect(exit_["expected"], "it stopped", exit_)


def may_have_been_cancelled(job):
    """An answer of `not_found` speaks for every earlier cancellation too: a later submission is not affected."""
    codes = [call["code"] for call in job.calls if call["verb"] == "cancel"]
    while "not_found" in codes:
        codes.pop(0)
    return any(code not in REFUSALS for code in codes)


def a_job_ends_for_a_reason(history, expect):
    for job in history.jobs:
        if job.outcome == "succeeded":
            has_run = any(start["attempt"] == job.last["attempts"] for start in job.starts)
            expect(has_run, "succeeded, and never ran", job.last)
        elif job.outcome == "cancelled":
            expect(may_have_been_cancelled(job), "cancelled, by a call that was said to do nothing", *job.calls[:5])


def healthy_workers_keep_their_jobs(history, expect):
    for job in history.jobs:
        if job.last and not job.work["may_fail"]:
            is_kept = job.outcome in ("succeeded", "cancelled") and job.last["attempts"] <= 1
            expect(is_kept, "lost, or run again", job.work, job.last)


def a_job_waits_for_its_rows(history, expect):
    """Each of these reads began after a worker had started the job."""
    for stock in history.events["stock"]:
        if "for_job" in stock:
            expect(stock["count"] == 1, "the job started, and a shard had not applied its transaction", stock)


def sound_jobs(history):
    return [job for job in history.jobs if job.work.get("sound") and job.last]


def a_sound_job_outlives_faulty_workers(history, expect):
    for job in sound_jobs(history):
        expect(job.outcome == "succeeded", "charged with a worker's fault", job.work, job.last)


def calls_about_lost_keys(history):
    """Their keys were acknowledged after the backup, and the restored cluster has not been reopened."""
    return [call for call in history.events["call"] if call.get("lost_key")]


def a_closed_cluster_neither_denies_nor_repeats_a_key(history, expect):
    for call in calls_about_lost_keys(history):
        expect(call["code"] not in ("ok", "not_found"), f"answered {call['code']}", call)


def owed_calls(history):
    """The load's new keys, which nothing but an outage gives cause to refuse."""
    return [call for call in history.events["call"] if call.get("owed")]


def wait_with_a_majority(history, call, since="began"):
    ends = [outage["at"] for outage in history.events["outage"] if outage["began"] < call["at"]]
    return call["at"] - max([call[since], *ends])


def each_sdk_is_served_within_5_s(history, expect):
    for call in owed_calls(history):
        if (seconds := wait_with_a_majority(history, call)) > 0:
            expect(seconds <= RESUME_S and call["code"] == "ok", f"{call['code']} after {seconds:.1f} s", call)


def owed_ends(history):
    return [call for call in history.events["call"] if "end_owed_since" in call]


def new_work_is_done_within_5_s(history, expect):
    """A save shows that a client is served. Only the end shows that the shards and workers are."""
    for call in owed_ends(history):
        if (seconds := wait_with_a_majority(history, call, "end_owed_since")) > 0:
            is_done = call.get("applied") or call.get("state") == "succeeded"
            expect(seconds <= RESUME_S and is_done, f"{call.get('state', call['code'])} after {seconds:.1f} s", call)


def owed_transactions(history):
    works = (history.keys[call["key"]] for call in owed_calls(history))
    return [work for work in works if work.last and not work.is_job]


def a_failover_aborts_nothing(history, expect):
    """The load's shards are never harmed, and never vote no."""
    for transaction in owed_transactions(history):
        expect(transaction.outcome == "committed", "aborted", transaction.last)


def stranded_writes(history):
    """New keys, each tried once at a running endpoint, in an outage that went on for longer than an error may take."""
    return [call for call in history.events["call"] if call.get("stranded")]


def each_write_in_an_outage_fails_within_2_s(history, expect):
    for call in stranded_writes(history):
        seconds = call["at"] - call["began"]
        expect(seconds <= REFUSE_S, f"{call['code']} after {seconds:.2f} s", call)


def no_write_in_an_outage_is_saved(history, expect):
    for call in stranded_writes(history):
        for outage in history.events["outage"]:
            if outage["began"] < call["began"] and call["at"] < outage["at"]:
                expect(call["code"] != "ok", "acknowledged", call)


def each_call_ends_by_its_deadline(history, expect):
    for call in history.events["call"]:
        if "deadline_s" in call:
            expect(call["at"] - call["began"] <= call["deadline_s"] + DEADLINE_SLACK_S, "it went on", call)


def undisturbed_bad_calls(history: History) -> list[Event]:
    """Those in batches during which no node was killed."""
    return [
        call
        for call in history.events["bad_call"]
        if not any(kill["began"] < call["at"] and call["began"] < kill["at"] for kill in history.events["kill"])
    ]


def only_a_fault_leaves_a_bad_call_in_doubt(history: History, expect: Callable[..., None]) -> None:
    """This is about timing, since an SDK also loses its tries when it leaves a gateway that is starved."""
    for call in undisturbed_bad_calls(history):
        expect(call["code"] == "invalid", f"{call['code']} with no fault", call)


def modest_calls(history: History) -> list[Event]:
    """Single tries, at a gateway that another token floods."""
    return [call for call in history.events["call"] if call.get("modest")]


def a_token_that_sends_too_fast_is_shed_alone(history: History, expect: Callable[..., None]) -> None:
    """This is about timing, since any call is shed once it has waited for half a second."""
    for call in modest_calls(history):
        expect(call["code"] != "overloaded", "shed with it", call)


SAFETY_TRIALS = {
    "aborts": "an_abort_says_whether_its_cause_will_pass",
    "archives": "a_finished_key_keeps_its_result",
    "backups": "the_last_good_backup_stays_good",
    "batches": "a_transaction_enqueues_all_its_jobs_or_none",
    "bulk": "each_call_of_a_batch_has_its_own_result",
    "chains": "a_chain_of_retries_has_one_key_and_one_open_job",
    "completions": "only_the_attempt_that_stands_completes_its_job",
    "confirmations": "only_a_confirmed_attempt_is_charged",
    "deployments": "a_deployment_costs_no_attempt",
    "durability": "no_save_outruns_its_sync",
    "endings": "an_attempt_counts_as_its_ending_says",
    "failures": "a_failed_job_stays_until_it_is_dealt_with",
    "filters": "a_bulk_change_takes_each_match_once_and_no_other",
    "follow-ups": "a_job_whose_rows_are_missing_never_starts",
    "forms": "a_key_of_any_form_runs_once",
    "full shelf": "a_queue_gets_its_share_of_the_shelf",
    "group": "the_group_is_as_its_commands_said",
    "ledgers": "a_branch_commits_all_of_its_sql",
    "operators": "an_abort_or_a_removal_changes_no_decision",
    "order": "jobs_keep_to_their_options",
    "payloads of others": "a_shard_applies_only_what_was_committed",
    "programs": "a_program_ends_with_its_attempt",
    "queue tokens": "a_token_sees_and_changes_only_its_queues",
    "reminders": "a_job_that_is_not_yet_due_survives_a_restore",
    "repair": "a_damaged_replica_is_rebuilt",
    "restores": "a_restore_works_and_repeats_nothing",
    "results": "a_result_is_kept_whole_or_marked",
    "retention": "keys_are_kept_as_long_as_promised",
    "revocation": "a_revoked_token_can_do_nothing",
    "retries": "a_retry_by_hand_makes_one_job",
    "rows in doubt": "a_row_that_a_restore_forgot_is_listed_and_not_resent",
    "sameness": "another_request_is_not_a_repeat",
    "shards": "a_shard_counts_each_commit_once",
    "shelves": "a_shelved_job_is_like_any_other",
    "spread": "a_zone_with_a_majority_is_named",
    "surroundings": "no_node_stops_for_its_log_or_a_hangup",
    "takes": "an_http_worker_gets_the_documented_answers",
    "unknowns": "what_is_not_understood_is_invalid",
    "upgrades": "an_upgrade_keeps_what_was_stored",
}
TIMING_TRIALS = {
    "bystanders": "a_deep_queue_gets_no_other_refused",
    "commands": "a_command_leaves_a_stalled_replica",
    "deadlines": "deadlines_end_while_work_is_saved",
    "gone": "a_shard_that_is_gone_locks_nothing",
    "names": "a_name_with_several_addresses_gives_failover",
    "newcomers": "an_sdk_is_let_in_or_promptly_refused",
    "orphans": "no_branch_outlives_its_application_for_long",
    "payloads": "the_largest_payload_gets_through",
    "relays": "relaying_resumes_after_a_fault",
    "room": "full_disks_refuse_only_new_work",
    "slots": "slow_jobs_leave_slots_to_other_queues",
    "stops": "a_node_stops_cleanly_when_asked",
    "zones": "leaders_homes_and_streams_go_to_their_zones",
}
TRIALS = {promise: effects.trials_of(promise, name) for promise, name in (SAFETY_TRIALS | TIMING_TRIALS).items()}

SHARED_CHECKS = [
    keys.saved_work_is_never_lost,
    keys.each_key_has_one_outcome,
    keys.reads_never_go_back,
    keys.a_repeat_is_a_duplicate,
    keys.a_refusal_has_no_effect,
    keys.a_cancellation_is_final,
    keys.replicas_converge,
    keys.all_work_finishes,
    effects.transactions_apply_once_everywhere_or_nowhere,
    effects.attempts_start_once_with_rising_tokens,
    effects.no_job_starts_before_its_delay,
    effects.jobs_are_enqueued_only_by_a_commit,
]
GROUPS = {
    "record": [the_incident_went_as_planned],
    "safety": [
        *SHARED_CHECKS,
        *queues.CHECKS,
        *attempts.CHECKS,
        *outbox.CHECKS,
        *branches.CHECKS,
        *http_workers.CHECKS,
        a_job_ends_for_a_reason,
        a_job_waits_for_its_rows,
        a_sound_job_outlives_faulty_workers,
        a_closed_cluster_neither_denies_nor_repeats_a_key,
        a_failover_aborts_nothing,
        no_write_in_an_outage_is_saved,
        no_node_stops_by_itself,
        *map(TRIALS.get, SAFETY_TRIALS),
    ],
    "timing": [
        each_sdk_is_served_within_5_s,
        new_work_is_done_within_5_s,
        each_write_in_an_outage_fails_within_2_s,
        each_call_ends_by_its_deadline,
        healthy_workers_keep_their_jobs,
        only_a_fault_leaves_a_bad_call_in_doubt,
        a_token_that_sends_too_fast_is_shed_alone,
        *map(TRIALS.get, TIMING_TRIALS),
    ],
}
FORGERIES += [(check, forgery) for check, forgery in doctor.FORGERIES if check in SHARED_CHECKS]
FORGERIES += queues.FORGERIES + attempts.FORGERIES + outbox.FORGERIES + http_workers.FORGERIES + branches.FORGERIES


def _ran_once(h):
    return (job for job in h.jobs if job.outcome == "succeeded" and job.last["attempts"] == len(job.starts) == 1)


@forges(no_node_stops_by_itself)
def a_replica_crashes(h):
    yield [(h.run, {"again": True, "kind": "exit", "node": "replica-0", "expected": False})]


@forges(a_job_ends_for_a_reason)
def a_job_succeeds_without_running(h):
    return ([(job.starts[0], None)] for job in _ran_once(h))


@forges(a_job_ends_for_a_reason)
def a_cancellation_that_found_nothing_takes_effect(h):
    for job in _ran_once(h):
        if not may_have_been_cancelled(job):
            cancel = {"again": True, "verb": "cancel", "code": "not_found", "at": job.work["at"]}
            yield [*((call, {"state": "cancelled"}) for call in job.answers[1:]), (job.answers[0], cancel)]


@forges(a_job_waits_for_its_rows)
def a_handler_finds_no_row(h):
    return ([(stock, {"count": 0})] for stock in h.events["stock"] if "for_job" in stock and stock["count"] == 1)


@forges(a_sound_job_outlives_faulty_workers)
def a_sound_job_fails_for_good(h):
    return ([(job.last, {"state": "failed"})] for job in sound_jobs(h) if job.outcome == "succeeded")


@forges(a_closed_cluster_neither_denies_nor_repeats_a_key)
def a_lost_key_is_denied(h):
    return ([(call, {"code": "not_found"})] for call in calls_about_lost_keys(h) if call["code"] == "key_expired")


@forges(healthy_workers_keep_their_jobs)
def a_healthy_worker_loses_its_lease(h):
    return ([(job.last, {"state": "lost"})] for job in _ran_once(h) if not job.work["may_fail"])


@forges(each_sdk_is_served_within_5_s)
def one_client_waits(h):
    for call in owed_calls(h):
        if call["code"] == "ok" and 0 < wait_with_a_majority(h, call) <= RESUME_S:
            yield [(call, {"began": call["began"] - RESUME_S})]


@forges(new_work_is_done_within_5_s)
def a_shard_is_slow_to_return(h):
    for call in owed_ends(h):
        if call.get("applied") and 0 < wait_with_a_majority(h, call, "end_owed_since") <= RESUME_S:
            yield [(call, {"end_owed_since": call["end_owed_since"] - RESUME_S})]


@forges(a_failover_aborts_nothing)
def a_sound_transaction_aborts(h):
    return ([(each.last, {"state": "aborted"})] for each in owed_transactions(h) if each.outcome == "committed")


@forges(each_write_in_an_outage_fails_within_2_s)
def a_write_is_held_through_an_outage(h):
    prompt = (call for call in stranded_writes(h) if call["at"] - call["began"] <= REFUSE_S)
    return ([(call, {"began": call["began"] - REFUSE_S})] for call in prompt)


@forges(no_write_in_an_outage_is_saved)
def a_minority_saves_a_write(h):
    refused = (call for call in stranded_writes(h) if call["code"] == "no_quorum")
    return ([(call, {"code": "ok", "state": "pending", "duplicate": False})] for call in refused)


@forges(each_call_ends_by_its_deadline)
def a_call_outlives_its_deadline(h):
    return ([(call, {"deadline_s": -2 * DEADLINE_SLACK_S})] for call in owed_calls(h) if call["code"] == "ok")


@forges(only_a_fault_leaves_a_bad_call_in_doubt)
def an_sdk_reports_doubt_for_a_plain_refusal(h):
    return ([(call, {"code": "outcome_unknown"})] for call in undisturbed_bad_calls(h) if call["code"] == "invalid")


@forges(a_token_that_sends_too_fast_is_shed_alone)
def a_gateway_sheds_everybody_alike(h):
    return ([(call, {"code": "overloaded"})] for call in modest_calls(h) if call["code"] == "ok")


for _promise, _check in TRIALS.items():

    @forges(_check)
    def a_trial_goes_wrong(h, promise=_promise):
        sound = (each for each in h.events["trial"] if each["promise"] == promise and each["got"] in each["wanted"])
        return ([(trial, {"got": "something else"})] for trial in sound)
