//! Workers that time their own attempts, and say when their handlers have stopped.

use super::*;

const LEASE: Duration = Duration::from_secs(4);

fn with_declared_worker(slots: u32) -> (Log, SessionId) {
    let mut log = Log::raised();
    let worker = log.worker("w", &["q"], slots);
    log.declare("w", slots);
    (log, worker)
}

fn timed(retries: Retries) -> JobSpec {
    JobSpec { timeout: Some(seconds(1)), retries, ..job_in("q") }
}

fn of_one_key(spec: JobSpec) -> JobSpec {
    JobSpec { concurrency: sharing("parcel", 1), ..spec }
}

#[test]
fn a_handler_that_begins_late_has_its_whole_timeout() {
    let (mut log, worker) = with_declared_worker(1);
    log.enqueue("job", timed(Retries::AtMostOnce));
    let mut timeout_after = |wait| {
        log.wait(wait);
        log.state.dispatch(worker, Sequence(1)).timeout.map(|it| (it.length, it.start_within))
    };
    assert_eq!(timeout_after(Duration::ZERO), Some((seconds(1), START_WITHIN)));
    assert_eq!(timeout_after(seconds(1)), Some((seconds(1), START_WITHIN - seconds(1))));
    assert_eq!(timeout_after(START_WITHIN), Some((seconds(1), Duration::ZERO)));
    log.end(worker, 1, success());
    assert!(matches!(log.job("job"), Some(JobState::Succeeded(_))));
}

#[test]
fn the_backstop_asks_first_so_a_job_that_never_began_is_not_charged() {
    for answer in [Some(Ending::NotStarted("it came late".into())), None] {
        let (mut log, worker) = with_declared_worker(1);
        log.enqueue("job", timed(Retries::AtMostOnce));
        log.wait(seconds(1));
        log.wait(START_WITHIN + LEASE);
        assert_eq!(log.effects, [Effect::Stop(worker, Sequence(1))]);
        assert_eq!(log.state.dispatches_to_stop(worker), [Sequence(1)]);

        if let Some(answer) = answer {
            log.end(worker, 1, answer);
            assert_eq!(log.job("job"), Some(JobState::Waiting));
        } else {
            log.wait(STOP_WITHIN);
            assert_eq!(log.effects, [Effect::Revoke(worker, Sequence(1))]);
            assert!(matches!(log.job("job"), Some(JobState::Lost(_))));
        }
        assert_eq!(log.state.dispatches_to_stop(worker), []);
    }
}

#[test]
fn an_attempt_that_its_worker_does_not_time_is_timed_out_by_the_cluster() {
    let mut undeclared = Log::raised();
    undeclared.worker("w", &["q"], 1);
    undeclared.enqueue("job", timed(Retries::AtMostOnce));

    let mut raised_meanwhile = Log::at_version(ClusterVersion::SIXTH);
    raised_meanwhile.worker("w", &["q"], 1);
    raised_meanwhile.enqueue("job", timed(Retries::AtMostOnce));
    assert_eq!(raised_meanwhile.dispatched()[0].timeout, None);
    raised_meanwhile.raise_to(ClusterVersion::SEVENTH);
    raised_meanwhile.declare("w", 1);

    for mut log in [undeclared, raised_meanwhile] {
        log.wait(seconds(1));
        assert!(matches!(log.job("job"), Some(JobState::Lost(_))));
    }
}

#[test]
fn an_attempt_that_began_before_the_declaration_is_the_workers_to_time() {
    let mut log = Log::raised();
    log.enqueue("job", timed(Retries::AtMostOnce));
    log.worker("w", &["q"], 1);
    log.declare("w", 1);
    log.wait(seconds(1));
    assert_eq!(log.job("job"), Some(JobState::Running));
}

#[test]
fn a_key_a_slot_and_a_limit_are_each_held_until_the_handler_has_stopped_or_for_a_bounded_time() {
    for case in 0..12 {
        let (held, is_cancelled, does_stop) = (case % 3, case / 3 % 2 == 0, case < 6);
        let (mut log, worker) = with_declared_worker(if held == 0 { 1 } else { 2 });
        let spec = timed(Retries::UpTo { attempts: 1, backoff: Duration::ZERO });
        let spec = if held == 1 { of_one_key(spec) } else { spec };
        if held == 2 {
            let change = QueueChange { max_running: Some(Some(1)), ..Default::default() };
            log.run(Command::Order(Order::LimitQueue("q".into(), change)));
        }
        log.enqueue_many("job", 2, |_| spec.clone());

        if is_cancelled {
            log.cancel("job-0");
            assert_eq!(log.job("job-0"), Some(JobState::Cancelled));
        } else {
            log.end(worker, 1, Ending::Overran);
            assert_eq!(log.job_status("job-0").unwrap().error.unwrap(), "the attempt timed out");
        }
        assert_eq!(log.effects, [Effect::Stop(worker, Sequence(1))]);
        // As after a new claim.
        log.end(worker, 1, Ending::Overran);
        log.wait(STOP_WITHIN - seconds(1));
        assert_eq!(log.job("job-1"), Some(JobState::Waiting));
        assert_eq!(log.state.awaited_dispatches(worker), log.state.dispatches_to_stop(worker));

        if does_stop {
            log.end(worker, 1, Ending::TimedOut)
        } else {
            log.wait(seconds(1))
        }
        assert_eq!(log.started(), ["job-1"]);
        assert_eq!(log.state.awaited_dispatches(worker), [Sequence(2)]);
    }
}

#[test]
fn a_job_with_a_key_does_not_run_beside_its_own_earlier_attempt_and_keeps_its_backoff() {
    for backoff in [seconds(1), seconds(10)] {
        let (mut log, worker) = with_declared_worker(2);
        log.enqueue("job", of_one_key(timed(Retries::UpTo { attempts: 2, backoff })));
        log.end(worker, 1, Ending::Overran);
        log.wait(seconds(5));
        assert_eq!(log.job("job"), Some(JobState::Waiting));
        log.end(worker, 1, Ending::TimedOut);
        assert_eq!(log.job("job") == Some(JobState::Running), backoff == seconds(1));
        log.wait(seconds(8));
        assert_eq!(log.job("job"), Some(JobState::Running));
    }
}

#[test]
fn a_cancellation_that_a_transaction_held_back_waits_only_for_a_handler_that_has_not_reported() {
    for has_reported in [false, true] {
        let (mut log, worker) = with_declared_worker(2);
        let shard = log.shard("a");
        log.enqueue_many("job", 2, |_| of_one_key(job_in("q")));
        let token = log.dispatched()[0].token;
        log.begin("t", TransactionSpec { completes: completing("job-0", token), ..across(&["a"]) });
        log.cancel("job-0");
        if has_reported {
            log.end(worker, 1, failure());
        }
        log.vote(shard, 1, false);
        assert_eq!(log.job("job-0"), Some(JobState::Cancelled));
        assert_eq!(log.job("job-1") == Some(JobState::Running), has_reported);
    }
}

#[test]
fn a_restore_frees_the_key_of_a_handler_that_had_yet_to_stop() {
    let (mut log, _) = with_declared_worker(1);
    log.enqueue("job", of_one_key(job_in("q")));
    log.cancel("job");
    assert_eq!(log.state.concurrency_keys(), 1);
    log.restore(restores::plan(&log));
    assert_eq!(log.state.concurrency_keys(), 0);
}

#[test]
fn all_of_this_holds_by_the_rules_of_cluster_version_7_too() {
    run_at_version(
        ClusterVersion::SEVENTH,
        &[
            a_handler_that_begins_late_has_its_whole_timeout,
            the_backstop_asks_first_so_a_job_that_never_began_is_not_charged,
            an_attempt_that_its_worker_does_not_time_is_timed_out_by_the_cluster,
            an_attempt_that_began_before_the_declaration_is_the_workers_to_time,
            a_key_a_slot_and_a_limit_are_each_held_until_the_handler_has_stopped_or_for_a_bounded_time,
            a_job_with_a_key_does_not_run_beside_its_own_earlier_attempt_and_keeps_its_backoff,
            a_cancellation_that_a_transaction_held_back_waits_only_for_a_handler_that_has_not_reported,
            a_restore_frees_the_key_of_a_handler_that_had_yet_to_stop,
        ],
    );
}
