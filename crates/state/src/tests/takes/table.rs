//! What the stories leave out: a worker with several jobs, and the raise to cluster version 8.

use super::*;

const LEASE: Duration = Duration::from_secs(4);

/// Whether it holds at the newest version, and whether it did at version 7.
fn holds_only_now(holds: impl Fn(Log) -> bool) {
    assert!(holds(newest_log()));
    assert!(!holds(Log::at_version(ClusterVersion::SEVENTH)), "the case must show the fault that it is about");
}

fn timed(spec: JobSpec) -> JobSpec {
    JobSpec { timeout: Some(seconds(2)), ..spec }
}

fn take_for_long(log: &mut Log, request: &str) -> Dispatch {
    match log.ask(Take { lease: Some(seconds(12)), ..take("w", request, Duration::ZERO) }) {
        Ok(TakeProgress::Given(attempt, _)) => *attempt,
        other => panic!("{other:?}"),
    }
}

#[test]
fn none_of_a_dead_pollers_jobs_is_charged_for_its_timeout() {
    holds_only_now(|mut log| {
        log.enqueue_many("job", 3, |_| timed(with_attempts(1)));
        ["1", "2", "3"].iter().for_each(|request| _ = take_for_long(&mut log, request));
        log.wait(seconds(2));
        log.wait(LEASE);
        (0..3).all(|number| log.job(&format!("job-{number}")) == Some(JobState::Waiting))
    });
}

#[test]
fn a_job_is_not_charged_for_a_crash_beside_a_handler_that_would_not_stop() {
    for case in ["a stream falls silent", "a successor takes the name", "a poller falls silent"] {
        holds_only_now(|mut log| {
            log.enqueue_many("job", 2, |_| with_attempts(1));
            if case == "a poller falls silent" {
                log.take("w", "1").zip(log.take("w", "2")).unwrap();
            } else {
                log.worker("w", &["q"], 2);
                log.declare("w", 0);
            }
            log.cancel("job-0");
            log.wait(LEASE + seconds(1));
            if case == "a successor takes the name" {
                let session = log.state.worker_session("w").unwrap();
                granted(log.run(open_worker(claim("w", 2, 1, Intent::Replace(session)), &["q"], 0)));
            }
            log.let_leases_lapse();
            log.job("job-1") == Some(JobState::Waiting)
        });
    }
}

#[test]
fn a_job_that_kills_its_worker_is_not_its_own_company() {
    let mut log = newest_log();
    log.enqueue("job", timed(with_attempts(2)));
    for request in ["1", "2"] {
        take_for_long(&mut log, request);
        log.wait(seconds(2));
        log.wait(LEASE);
    }
    log.wait_for_silent_workers();
    assert!(matches!(log.job("job"), Some(JobState::Failed(_))), "{:?}", log.job("job"));
}

#[test]
fn a_handler_that_runs_under_a_long_lease_keeps_its_key_and_its_result_after_its_job_is_released() {
    for has_result in [true, false] {
        let mut log = newest_log();
        log.enqueue("job", JobSpec { concurrency: sharing("k", 1), ..timed(with_attempts(2)) });
        let attempt = take_for_long(&mut log, "1");
        log.wait(seconds(2));
        log.wait(LEASE);
        log.stall(seconds(60));
        log.elect();
        log.wait(seconds(11));
        assert_eq!((log.job("job"), log.take("other", "1")), (Some(JobState::Waiting), None));
        if has_result {
            assert_eq!(log.report(&attempt, Some(success())), Ok((AttemptState::Succeeded, false)));
        } else {
            log.wait(seconds(1));
            assert!(log.take("other", "2").is_some());
        }
    }
}

#[test]
fn a_worker_that_returns_with_many_jobs_is_given_none_of_them_again() {
    holds_only_now(|mut log| {
        log.worker("w", &["q"], 40);
        log.enqueue_many("job", 20, |_| job_in("q"));
        log.let_leases_lapse();
        log.configure(|settings| settings.steps_per_entry = 4);
        granted(log.run(log.resumption("w", 40)));
        log.finish_due_work();
        (0..20).all(|number| log.job_status(&format!("job-{number}")).unwrap().attempts == 1)
    });
}

#[test]
fn a_worker_that_never_confirms_is_failing() {
    holds_only_now(|mut log| {
        log.enqueue_many("job", 3, |_| at_most_once());
        for request in ["1", "2", "3"] {
            log.ask(Take { confirms: true, ..take("w", request, Duration::ZERO) }).unwrap();
        }
        log.let_leases_lapse();
        assert_eq!(log.job("job-0"), Some(JobState::Waiting));
        log.state.review_workers()[0].failing_queues == ["q"]
    });
}

#[test]
fn a_replaced_worker_does_not_oust_a_successor_that_has_lapsed() {
    holds_only_now(|mut log| {
        let first = log.worker("w", &["q"], 1);
        log.direct(Directive::ExpireWorker(first));
        granted(log.run(open_worker(claim("w", 2, 1, Intent::StartIfFree), &["q"], 1)));
        log.enqueue("job", at_most_once());
        log.let_leases_lapse();
        log.run(open_worker(claim("w", 1, 2, Intent::Resume(first)), &["q"], 1))
            == Verdict::Dismissed(Dismissal::Replaced)
    });
}

#[test]
fn a_session_remembers_as_many_completions_as_it_has_had_attempts_at_once() {
    let mut log = newest_log();
    let worker = log.worker("w", &["q"], 3);
    log.enqueue_many("job", 8, |_| job_in("q"));
    for number in 1..=8 {
        let attempt = log.state.dispatch(worker, Sequence(number));
        let spec = TransactionSpec { completes: completing(&attempt.job, attempt.token), ..across(&[]) };
        log.begin(&format!("t-{number}"), spec);
    }
    assert_eq!(Vec::from_iter(log.state.completed_dispatches(worker)), [6, 7, 8].map(Sequence));
}

#[test]
fn so_does_one_whose_jobs_are_completed_while_it_is_silent() {
    let mut log = newest_log();
    let worker = log.worker("w", &["q"], 4);
    log.enqueue_many("job", 4, |_| job_in("q"));
    let attempts = log.dispatched();
    log.direct(Directive::ExpireWorker(worker));
    for Dispatch { job, token, .. } in &attempts[..3] {
        log.begin(job, TransactionSpec { completes: completing(job, *token), ..across(&[]) });
    }
    assert_eq!(Vec::from_iter(log.state.completed_dispatches(worker)), [1, 2, 3].map(Sequence));
}

#[test]
fn an_attempt_from_before_the_raise_finishes_by_the_old_rules() {
    let mut log = Log::at_version(ClusterVersion::SEVENTH);
    log.enqueue_many("job", 2, |_| timed(at_most_once()));
    let old = log.take("w", "1").unwrap();
    log.raise_to(ClusterVersion::EIGHTH);
    let new = log.take("w", "2").unwrap();
    log.wait(seconds(2));
    for attempt in [&old, &new] {
        assert_eq!(log.report(attempt, None), Err(Code::AttemptSuperseded));
        _ = log.report(attempt, Some(failure()));
    }
    assert!(matches!((log.job("job-0"), log.job("job-1")), (Some(JobState::Failed(_)), Some(JobState::Lost(_)))));
}

#[test]
fn a_result_that_there_was_no_room_to_hold_back_still_beats_a_later_cancellation() {
    let result = Ending::Succeeded(vec![0; 60_000].into());
    let outcome = |mut log: Log, repeated: Option<Ending>| {
        let (shard, worker) = (log.shard("a"), log.worker("w", &["q"], 1));
        log.enqueue("job", job_in("q"));
        let completes = completing("job", log.dispatched()[0].token);
        log.begin("t", TransactionSpec { completes, ..across(&["a"]) });
        log.configure(|settings| settings.backlog_bytes = 50_000);
        log.end(worker, 1, result.clone());
        log.cancel("job");
        log.vote(shard, 1, false);
        log.cancel("job");
        match repeated {
            Some(ending) => log.end(worker, 1, ending),
            None => log.wait(STOP_WITHIN),
        }
        log.job("job").unwrap()
    };
    holds_only_now(|log| matches!(outcome(log, Some(result.clone())), JobState::Succeeded(_)));
    for repeated in [Some(failure()), None] {
        assert_eq!(outcome(newest_log(), repeated), JobState::Cancelled);
    }
}

#[test]
fn the_room_on_the_disks_for_a_silent_workers_results_goes_to_no_other_job() {
    holds_only_now(|mut log| {
        log.direct(Directive::LimitAttempts(Some(2)));
        let silent = log.worker("w", &["q"], 2);
        log.enqueue_many("job", 2, |_| job_in("q"));
        log.finish_due_work();
        log.direct(Directive::ExpireWorker(silent));
        log.enqueue("other", job_in("r"));
        log.worker("other", &["r"], 1);
        log.finish_due_work();
        let has_waited = log.job("other") == Some(JobState::Waiting);
        granted(log.run(log.resumption("w", 2)));
        has_waited && log.state.dispatches(silent).1.len() == 2
    });
}

#[test]
fn that_room_is_free_once_another_process_has_taken_its_name() {
    let mut log = newest_log();
    let silent = log.worker("w", &["q"], 1);
    log.enqueue("job", job_in("q"));
    log.entry(vec![Directive::LimitAttempts(Some(1)), Directive::ExpireWorker(silent)], &[]);
    granted(log.run(open_worker(claim("w", 2, 1, Intent::StartIfFree), &["q"], 1)));
    log.finish_due_work();
    assert_eq!(log.job("job"), Some(JobState::Running));
}

#[test]
fn a_repeated_take_gets_the_same_answer_after_its_attempt_has_stood_again() {
    let mut log = newest_log();
    log.enqueue_many("job", 2, |_| job_in("q"));
    let (_, second) = log.take("w", "1").zip(log.take("w", "2")).unwrap();
    log.let_leases_lapse();
    assert_eq!(log.report(&second, None), Ok((AttemptState::Running, false)));
    assert_eq!(log.take("w", "2"), Some(second));
}

#[test]
#[should_panic(expected = "a dead worker's job must move on")]
fn known_issue_a_dead_workers_room_on_full_disks_holds_up_every_start() {
    let mut log = newest_log();
    let dead = log.worker("w", &["q"], 1);
    log.enqueue("job", job_in("q"));
    log.entry(vec![Directive::LimitAttempts(Some(1)), Directive::ExpireWorker(dead)], &[]);
    log.worker("other", &["q"], 1);
    log.finish_due_work();
    assert_eq!(log.job("job"), Some(JobState::Running), "a dead worker's job must move on");
}
