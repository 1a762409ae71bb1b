//! Takes whose attempts count only from their workers' first calls.

use super::*;

fn offered_to_a_confirming_worker(spec: JobSpec) -> (Log, Dispatch) {
    let mut log = newest_log();
    log.enqueue("job", spec);
    let attempt = take_to_confirm(&mut log);
    (log, attempt)
}

fn take_to_confirm(log: &mut Log) -> Dispatch {
    match log.ask(Take { confirms: true, ..take("w", "r", Duration::ZERO) }) {
        Ok(TakeProgress::Given(attempt, _)) => *attempt,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_job_that_is_never_confirmed_goes_to_another_worker_uncharged() {
    let (mut log, unheard) = offered_to_a_confirming_worker(at_most_once());
    assert_eq!(take_to_confirm(&mut log).token, unheard.token, "a repeat confirms nothing");
    log.let_leases_lapse();
    assert_eq!(log.report(&unheard, None), Err(Code::AttemptSuperseded));

    let attempt = log.take("other", "r").unwrap();
    assert_eq!(log.report(&unheard, None), Err(Code::AttemptSuperseded));
    assert_eq!(log.report(&attempt, Some(success())), Ok((AttemptState::Succeeded, false)));
}

#[test]
fn a_confirmed_job_is_never_started_again() {
    for by_transaction in [false, true] {
        let (mut log, attempt) = offered_to_a_confirming_worker(at_most_once());
        if by_transaction {
            let shard = log.shard("a");
            log.begin("t", TransactionSpec { completes: completing("job", attempt.token), ..across(&["a"]) });
            log.vote(shard, 1, false);
        } else {
            assert_eq!(log.report(&attempt, None), Ok((AttemptState::Running, false)));
        }
        log.run(Command::Withdraw(id_of("w", "r"), None));
        log.let_leases_lapse();
        log.wait_for_silent_workers();
        assert_eq!(log.take("other", "r"), None);
        assert!(matches!(log.job("job"), Some(JobState::Lost(_))));
    }
}

#[test]
fn its_timeout_runs_from_the_confirmation() {
    let (mut log, attempt) = offered_to_a_confirming_worker(JobSpec { timeout: Some(seconds(3)), ..at_most_once() });
    for _ in 0..2 {
        log.wait(seconds(2));
        assert_eq!(log.report(&attempt, None), Ok((AttemptState::Running, false)));
    }
    log.wait(seconds(2));
    assert_eq!(log.report(&attempt, None), Err(Code::AttemptSuperseded));
}

#[test]
fn a_timeout_that_is_shorter_than_the_way_to_the_worker_does_not_keep_the_job_from_starting() {
    let (mut log, attempt) = offered_to_a_confirming_worker(JobSpec { timeout: Some(seconds(1)), ..at_most_once() });
    log.wait(seconds(2));
    assert_eq!(log.report(&attempt, None), Ok((AttemptState::Running, false)));
    assert_eq!(log.report(&attempt, Some(success())), Ok((AttemptState::Succeeded, false)));
}

#[test]
fn a_worker_that_repeats_its_take_for_ever_does_not_keep_a_job_that_has_a_timeout() {
    for is_confirmed in [true, false] {
        let (mut log, attempt) =
            offered_to_a_confirming_worker(JobSpec { timeout: Some(seconds(3)), ..at_most_once() });
        if is_confirmed {
            log.report(&attempt, None).unwrap();
        }
        let is_over = (0..100).any(|_| {
            _ = log.ask(Take { confirms: true, ..take("w", "r", Duration::ZERO) });
            log.wait(seconds(1));
            log.job("job") != Some(JobState::Running)
        });
        assert!(is_over);
        assert_eq!(log.take("other", "r").is_some(), !is_confirmed);
    }
}

#[test]
fn the_withdrawal_of_a_copy_that_does_not_confirm_leaves_a_confirmation_standing() {
    for is_first in [true, false] {
        let mut log = newest_log();
        log.enqueue("job", at_most_once());
        if is_first {
            log.take("w", "r").unwrap();
        }
        let attempt = take_to_confirm(&mut log);
        if !is_first {
            log.take("w", "r").unwrap();
        }
        assert_eq!(log.report(&attempt, None), Ok((AttemptState::Running, false)));

        log.run(Command::Withdraw(id_of("w", "r"), Some(attempt.token)));
        assert_eq!(log.take("other", "r"), None);
        assert_eq!(log.report(&attempt, Some(success())), Ok((AttemptState::Succeeded, false)));
    }
}

#[test]
fn a_worker_that_never_confirms_ends_no_other_workers_wait() {
    let (mut log, _) = offered_to_a_confirming_worker(at_most_once());
    let elsewhere = Take { queue: "idle".into(), ..take("other", "r", seconds(30)) };
    assert_eq!(log.ask(elsewhere), Ok(TakeProgress::Waiting));
    log.let_leases_lapse();
    assert_eq!(log.state.take_progress(id_of("other", "r"), None), TakeProgress::Waiting);
}

#[test]
fn all_of_this_holds_by_the_rules_of_cluster_version_7_too() {
    run_at_version(
        ClusterVersion::SEVENTH,
        &[
            a_job_that_is_never_confirmed_goes_to_another_worker_uncharged,
            a_confirmed_job_is_never_started_again,
            its_timeout_runs_from_the_confirmation,
            a_timeout_that_is_shorter_than_the_way_to_the_worker_does_not_keep_the_job_from_starting,
            a_worker_that_repeats_its_take_for_ever_does_not_keep_a_job_that_has_a_timeout,
            the_withdrawal_of_a_copy_that_does_not_confirm_leaves_a_confirmation_standing,
            a_worker_that_never_confirms_ends_no_other_workers_wait,
        ],
    );
}
