//! Workers on streams that return after their leases have run out.

use super::*;

fn with_retries(retries: Retries) -> JobSpec {
    JobSpec { retries, ..job_in("q") }
}

fn last_attempt() -> Retries {
    Retries::UpTo { attempts: 1, backoff: Duration::ZERO }
}

/// The worker `w`, which has one slot, has been silent for its lease while it ran `job`.
fn after_a_lapse(spec: JobSpec) -> (Log, SessionId, Token) {
    let mut log = Log::raised();
    let worker = log.worker("w", &["q"], 1);
    log.enqueue("job", spec);
    let token = log.dispatched()[0].token;
    log.direct(Directive::ExpireWorker(worker));
    (log, worker, token)
}

fn resume(log: &mut Log, slots: u32) {
    granted(log.run(log.resumption("w", slots)));
}

fn has_succeeded_at_once(log: &Log) -> bool {
    matches!(log.job_status("job"), Some(JobStatus { state: JobState::Succeeded(_), attempts: 1, .. }))
}

#[test]
fn a_result_in_hand_is_taken_although_the_lease_and_the_timeout_have_passed() {
    for retries in [Retries::AtMostOnce, last_attempt(), job_in("q").retries] {
        let (mut log, worker, _) = after_a_lapse(JobSpec { timeout: Some(seconds(10)), ..with_retries(retries) });
        assert_eq!((log.state.worker_count(), log.state.lease_ids().count()), (0, 0));
        assert!(log.state.review_workers().is_empty() && log.state.count_queues().by_name()["q"].workers == 0);
        log.wait(RETURN_WITHIN - seconds(1));

        resume(&mut log, 1);
        assert_eq!(log.state.awaited_dispatches(worker), [Sequence(1)]);
        assert_eq!(log.job_status("job").map(|it| (it.state, it.error)), Some((JobState::Running, None)));
        log.wait(seconds(2));
        log.end(worker, 1, success());
        assert!(has_succeeded_at_once(&log));
    }
}

#[test]
fn a_worker_that_stays_away_is_given_up_and_an_outage_does_not_count() {
    for (retries, is_lost) in [(Retries::AtMostOnce, true), (last_attempt(), false)] {
        let (mut log, worker, _) = after_a_lapse(with_retries(retries));
        log.stall(RETURN_WITHIN);
        log.elect();
        log.wait(RETURN_WITHIN - seconds(1));
        assert_eq!(log.job("job"), Some(JobState::Running));
        log.wait(seconds(1));
        assert_eq!(matches!(log.job("job"), Some(JobState::Lost(_))), is_lost);
        assert!(log.job("job").unwrap().dead_letter().is_some());
        assert_eq!(log.state.worker_name(worker), None);
    }
}

#[test]
fn a_process_that_takes_the_name_ends_the_wait() {
    let (mut log, ..) = after_a_lapse(with_retries(Retries::AtMostOnce));
    granted(log.run(open_worker(claim("w", 2, 1, Intent::StartIfFree), &["q"], 1)));
    assert!(matches!(log.job("job"), Some(JobState::Lost(_))));
}

#[test]
fn a_later_attempt_supersedes_one_that_has_lapsed() {
    let (mut log, worker, token) = after_a_lapse(job_in("q"));
    log.worker("other", &["q"], 1);
    assert_eq!(log.started(), ["job"]);
    assert_eq!(log.state.worker_name(worker), None);
    log.end(worker, 1, success());
    log.begin("t", TransactionSpec { completes: completing("job", token), ..across(&[]) });
    assert_eq!(log.job_status("job").map(|it| (it.state, it.attempts)), Some((JobState::Running, 2)));
}

#[test]
fn a_report_or_a_transaction_need_not_wait_for_the_claim() {
    for case in 0..4 {
        let retries = if case < 2 { Retries::AtMostOnce } else { job_in("q").retries };
        let (mut log, worker, token) = after_a_lapse(with_retries(retries));
        if case % 2 == 0 {
            log.end(worker, 1, success());
        } else {
            let finish = || TransactionSpec { completes: completing("job", token), ..across(&[]) };
            assert!(!log.state.completes_within(&finish().completes.unwrap(), &QueueScope(vec![Names("r".into())])));
            log.begin_for("other", "stolen", finish());
            assert!(!has_succeeded_at_once(&log));
            log.begin_for("w", "own", finish());
        }
        assert!(has_succeeded_at_once(&log));
        assert_eq!(log.state.worker_name(worker), None);
    }
}

#[test]
fn a_job_moves_on_once_the_transaction_of_its_silent_worker_has_aborted() {
    for begins_first in [true, false] {
        let mut log = Log::raised();
        let (shard, worker) = (log.shard("a"), log.worker("w", &["q"], 1));
        log.enqueue("job", job_in("q"));
        let finish = TransactionSpec { completes: completing("job", log.dispatched()[0].token), ..across(&["a"]) };
        if !begins_first {
            log.direct(Directive::ExpireWorker(worker));
        }
        log.begin("t", finish);
        log.direct(Directive::ExpireWorker(worker));
        log.worker("other", &["q"], 1);
        assert!(log.started().is_empty());
        log.vote(shard, 1, false);
        assert_eq!(log.started(), ["job"]);
    }
}

#[test]
fn a_queue_that_has_no_room_takes_only_the_result() {
    for has_result in [true, false] {
        let (mut log, worker, _) = after_a_lapse(job_in("q"));
        let pause = QueueChange { paused: Some(true), ..Default::default() };
        log.run(Command::Order(Order::LimitQueue("q".into(), pause)));
        resume(&mut log, 1);
        assert_eq!(log.job("job"), Some(JobState::Waiting));
        assert_eq!(log.state.awaited_dispatches(worker), [Sequence(1)]);
        if has_result {
            log.end(worker, 1, success());
            assert!(has_succeeded_at_once(&log));
        } else {
            log.wait(seconds(4));
            assert_eq!(log.effects, [Effect::Withdraw(worker, Sequence(1))]);
        }
    }
}

#[test]
fn many_attempts_lapse_and_stand_again_a_few_in_each_entry_and_keep_their_slots() {
    let mut log = Log::raised();
    let worker = log.worker("w", &["q"], 40);
    log.enqueue_many("job", 40, |number| {
        with_retries(if number % 2 == 0 { Retries::AtMostOnce } else { job_in("q").retries })
    });
    log.enqueue("urgent", JobSpec { priority: 1, ..job_in("q") });
    log.configure(|settings| settings.steps_per_entry = 4);
    log.direct(Directive::ExpireWorker(worker));
    assert!(log.finish_due_work() >= 9);

    resume(&mut log, 40);
    assert_eq!(log.state.awaited_dispatches(worker).len(), 40);
    assert_eq!(log.state.dispatches(worker).1.len(), 4, "none may be sent before those ahead of it");
    assert!(log.finish_due_work() >= 9);
    assert_eq!(log.state.dispatches(worker).0, Sequence(40));
    assert_eq!(log.state.dispatches(worker).1.len(), 40);
}

#[test]
fn a_session_that_is_resumed_before_the_leader_has_looked_has_a_lease_again() {
    let mut log = Log::raised();
    let worker = log.worker("w", &["q"], 1);
    log.enqueue("job", job_in("q"));
    let mut leases = crate::leases::Leases::default();
    for _ in 0..2 {
        let mut directives = Vec::new();
        leases.check(&log.state, log.state.time(), &mut directives);
        log.wait(seconds(5));
        leases.check(&log.state, log.state.time(), &mut directives);
        assert_eq!(directives, [Directive::ExpireWorker(worker)]);
        log.entry(directives, &[log.resumption("w", 1)]);
    }
}

#[test]
fn an_attempt_that_is_reported_while_its_job_is_on_the_shelf_never_stands_again() {
    let mut log = Log::raised();
    let worker = log.worker("w", &["q"], 200);
    log.enqueue_many("job", 200, |_| job_in("q"));
    log.direct(Directive::ExpireWorker(worker));
    log.finish_due_work();
    log.configure(|settings| *settings = with_shelf(64, 4));
    while log.state.is_sweeping() || log.state.shelved_jobs() == 0 {
        log.wait(seconds(1));
    }
    let id = KeyId::new(Kind::Job, "job-199");
    let row = log.shelved(id).unwrap();
    log.configure(|settings| *settings = ClusterSettings { steps_per_entry: 4, ..with_shelf(10_000, 4) });

    resume(&mut log, 200);
    log.end(worker, 200, success());
    log.run(Command::Recall(row));
    log.finish_due_work();
    assert!(!log.state.awaited_dispatches(worker).contains(&Sequence(200)), "its worker has no more to say of it");
}

#[test]
fn all_of_this_holds_by_the_rules_of_cluster_version_7_too() {
    run_at_version(
        ClusterVersion::SEVENTH,
        &[
            a_result_in_hand_is_taken_although_the_lease_and_the_timeout_have_passed,
            a_worker_that_stays_away_is_given_up_and_an_outage_does_not_count,
            a_process_that_takes_the_name_ends_the_wait,
            a_later_attempt_supersedes_one_that_has_lapsed,
            a_report_or_a_transaction_need_not_wait_for_the_claim,
            a_job_moves_on_once_the_transaction_of_its_silent_worker_has_aborted,
            a_queue_that_has_no_room_takes_only_the_result,
            many_attempts_lapse_and_stand_again_a_few_in_each_entry_and_keep_their_slots,
            a_session_that_is_resumed_before_the_leader_has_looked_has_a_lease_again,
            an_attempt_that_is_reported_while_its_job_is_on_the_shelf_never_stands_again,
        ],
    );
}
