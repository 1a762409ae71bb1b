//! Taken attempts that outlast their timeouts or their leases.

use super::*;

const LEASE: Duration = Duration::from_secs(4);

fn timed(spec: JobSpec) -> JobSpec {
    JobSpec { timeout: Some(seconds(1)), ..spec }
}

fn has_timed_out(log: &Log, job: &str) -> bool {
    let JobStatus { state, error, .. } = log.job_status(job).unwrap();
    state.dead_letter().is_some() && error.unwrap() == "the attempt timed out"
}

#[test]
fn a_heartbeat_after_the_timeout_is_refused_and_the_ending_is_still_taken_for_a_lease() {
    for is_in_time in [true, false] {
        let mut log = newest_log();
        log.enqueue("job", timed(at_most_once()));
        let attempt = log.take("w", "1").unwrap();
        log.wait(seconds(1));
        log.wait(seconds(3));
        assert_eq!(log.report(&attempt, None), Err(Code::AttemptSuperseded));
        assert_eq!(log.ask(take("w", "1", Duration::ZERO)), Err(Code::AttemptSuperseded));
        assert_eq!(log.state.lease_ids().count(), 0, "a worker that has been told to stop owes no heartbeats");

        log.wait(if is_in_time { LEASE - seconds(1) } else { LEASE });
        assert_eq!(log.report(&attempt, Some(success())).is_ok(), is_in_time);
        assert_eq!(has_timed_out(&log, "job"), !is_in_time);
    }
}

#[test]
fn a_repeated_take_starts_the_timeout_afresh() {
    let mut log = newest_log();
    log.enqueue("job", timed(at_most_once()));
    let lost = log.take("w", "1").unwrap();
    log.wait(seconds(2));
    log.let_leases_lapse();
    assert_eq!(log.take("w", "1").map(|again| again.token), Some(lost.token));
    assert_eq!(log.report(&lost, None), Ok((AttemptState::Running, false)));
}

#[test]
fn a_worker_that_repeats_its_take_for_ever_does_not_keep_its_job_from_timing_out() {
    for pause in [seconds(1), 2 * LEASE] {
        let mut log = newest_log();
        log.enqueue("job", timed(at_most_once()));
        for _ in 0..30 {
            _ = log.ask(take("w", "1", Duration::ZERO));
            log.wait(seconds(1));
            log.wait(pause);
        }
        assert!(has_timed_out(&log, "job"), "{:?}", log.job("job"));
    }
}

#[test]
fn an_attempt_among_others_ends_soon_after_its_timeout_and_is_charged_only_if_its_worker_has_spoken_of_it() {
    for is_spoken_of in [true, false] {
        let mut log = newest_log();
        log.enqueue("slow", timed(with_attempts(1)));
        log.enqueue("newer", with_attempts(1));
        let asked = log.ask(Take { lease: Some(seconds(3600)), ..take("w", "1", Duration::ZERO) });
        let Ok(TakeProgress::Given(slow, _)) = asked else { panic!("{asked:?}") };
        let newer = log.take("w", "2").unwrap();
        log.wait(seconds(1));
        log.wait(seconds(6));
        _ = log.report(if is_spoken_of { &slow } else { &newer }, None);
        log.wait(LEASE);
        assert_eq!(has_timed_out(&log, "slow"), is_spoken_of);
        assert_ne!(log.job("slow"), Some(JobState::Running));
    }
}

#[test]
fn a_result_is_taken_after_the_lease_unless_a_later_attempt_has_begun() {
    for spec in [at_most_once(), with_attempts(1), with_attempts(2)] {
        for call in 0..3 {
            let mut log = newest_log();
            log.enqueue("job", spec.clone());
            let attempt = log.take("w", "1").unwrap();
            log.let_leases_lapse();
            log.wait(RETURN_WITHIN - seconds(1));
            if call == 0 {
                assert_eq!(log.report(&attempt, None), Ok((AttemptState::Running, false)));
                log.wait(seconds(2));
            }
            if call == 1 {
                log.begin("t", TransactionSpec { completes: completing("job", attempt.token), ..across(&[]) });
            }
            assert_eq!(log.report(&attempt, Some(success())), Ok((AttemptState::Succeeded, call == 1)));
        }
    }

    let mut log = newest_log();
    log.enqueue("job", with_attempts(2));
    let first = log.take("w", "1").unwrap();
    log.let_leases_lapse();
    log.take("other", "1").unwrap();
    assert_eq!(log.report(&first, Some(success())), Err(Code::AttemptSuperseded));
}

#[test]
fn a_worker_that_stops_because_its_queue_had_no_room_for_it_does_not_fail_the_job() {
    for is_done in [false, true] {
        let mut log = newest_log();
        let set_paused = |log: &mut Log, paused| {
            log.run(Command::Order(Order::LimitQueue("q".into(), QueueChange { paused, ..Default::default() })))
        };
        log.enqueue_many("job", 2, |_| with_attempts(1));
        let (attempt, _) = log.take("w", "1").zip(log.take("w", "2")).unwrap();
        set_paused(&mut log, Some(true));
        log.let_leases_lapse();
        assert_eq!(log.report(&attempt, None), Err(Code::AttemptSuperseded));

        set_paused(&mut log, Some(false));
        let heartbeat = log.report(&attempt, None);
        assert_eq!(log.report(&attempt, Some(if is_done { success() } else { failure() })).is_ok(), is_done);
        assert_eq!(log.job("job-0") == Some(JobState::Waiting), !is_done);
        assert_eq!(heartbeat, Err(Code::AttemptSuperseded));
    }
}

#[test]
fn a_cancelled_attempt_keeps_its_key_until_it_is_ended_or_falls_silent_or_for_a_bounded_time() {
    for (heartbeats, is_ended, held_for) in [(0, false, 4), (9, false, 13), (9, true, 10), (100, false, 30)] {
        let mut log = newest_log();
        log.enqueue_many("job", 2, |_| JobSpec { concurrency: sharing("parcel", 1), ..job_in("q") });
        let attempt = log.take("w", "first").unwrap();
        log.cancel("job-0");
        let next_is_taken = |second: &u32| {
            log.wait(seconds(1));
            if *second <= heartbeats || is_ended {
                let ending = (*second > heartbeats).then(failure);
                assert_eq!(log.report(&attempt, ending), Err(Code::AttemptSuperseded));
            }
            log.take("other", &second.to_string()).is_some()
        };
        assert_eq!((1..100).find(next_is_taken), Some(held_for));
    }
}

#[test]
fn all_of_this_holds_by_the_rules_of_cluster_version_7_too() {
    run_at_version(
        ClusterVersion::SEVENTH,
        &[
            a_heartbeat_after_the_timeout_is_refused_and_the_ending_is_still_taken_for_a_lease,
            a_repeated_take_starts_the_timeout_afresh,
            a_worker_that_repeats_its_take_for_ever_does_not_keep_its_job_from_timing_out,
            an_attempt_among_others_ends_soon_after_its_timeout_and_is_charged_only_if_its_worker_has_spoken_of_it,
            a_result_is_taken_after_the_lease_unless_a_later_attempt_has_begun,
            a_worker_that_stops_because_its_queue_had_no_room_for_it_does_not_fail_the_job,
            a_cancelled_attempt_keeps_its_key_until_it_is_ended_or_falls_silent_or_for_a_bounded_time,
        ],
    );
}
