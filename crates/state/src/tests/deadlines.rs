//! Timeouts end, however many elections there are.

use super::*;

/// How many seconds of service pass, each with an outage at its end, until `is_over`.
fn seconds_of_elections_until(log: &mut Log, is_over: impl Fn(&Log) -> bool) -> Option<u64> {
    (1..200).find(|_| {
        log.wait(seconds(1) - COUNTED_OF_AN_OUTAGE);
        log.stall(seconds(60));
        log.elect();
        is_over(log)
    })
}

#[test]
fn an_attempt_gets_its_time_of_service_and_one_short_grace() {
    let mut log = Log::new();
    log.worker("w", &["q"], 1);
    log.enqueue("job", JobSpec { timeout: Some(seconds(10)), ..job_in("q") });
    let ended = seconds_of_elections_until(&mut log, |log| log.job("job") != Some(JobState::Running));
    assert!(ended.is_some_and(|ended| (10..=12).contains(&ended)), "{ended:?}");
}

#[test]
fn a_vote_timeout_starts_afresh_once() {
    let mut log = Log::new();
    log.shard("a");
    log.begin("t", across(&["a"]));
    let ended = seconds_of_elections_until(&mut log, |log| log.transaction("t").decision.is_some());
    assert_eq!(ended, Some(1 + VOTE_TIMEOUT.as_secs()));
}

/// H5. Otherwise elections that recur would keep a dead shard's transactions open for ever.
#[test]
#[should_panic(expected = "a shard must have a whole vote timeout after each failover")]
fn known_issue_a_second_failover_does_not_start_a_vote_timeout_afresh() {
    let mut log = Log::new();
    let shard = log.shard("a");
    log.begin("t", across(&["a"]));
    for _ in 0..2 {
        log.wait(seconds(1));
        log.elect();
        log.wait(VOTE_TIMEOUT - seconds(2));
    }
    log.vote(shard, 1, true);
    let decision = log.transaction("t").decision;
    assert_eq!(decision, Some(Decision::Commit), "a shard must have a whole vote timeout after each failover");
}

#[test]
fn a_vote_timeout_ends_even_if_every_entry_follows_an_outage() {
    let mut log = Log::new();
    log.shard("a");
    log.begin("t", TransactionSpec { vote_timeout: seconds(1), ..across(&["a"]) });
    for _ in 0..20 {
        log.stall(seconds(1));
        log.elect();
    }
    assert_eq!(log.transaction("t").decision, Some(Decision::Abort(AbortCause::TimedOut)));
}

/// Two long outages in quick succession, a second before a timeout ends.
fn meet_two_outages(log: &mut Log, timeout: Duration) {
    log.wait(timeout - seconds(1));
    for _ in 0..2 {
        log.stall(seconds(600));
        log.elect();
        log.wait(Duration::from_millis(500));
    }
}

#[test]
fn a_second_outage_takes_no_time_from_a_vote() {
    let mut log = Log::new();
    let shard = log.shard("a");
    log.begin("t", across(&["a"]));
    meet_two_outages(&mut log, VOTE_TIMEOUT);
    log.wait(VOTE_TIMEOUT - seconds(2));
    log.vote(shard, 1, true);
    assert_eq!(log.transaction("t").decision, Some(Decision::Commit));
}

#[test]
fn a_second_outage_takes_no_time_from_an_attempts_grace() {
    let mut log = Log::new();
    let worker = log.worker("w", &["q"], 1);
    log.enqueue("job", JobSpec { timeout: Some(seconds(10)), retries: Retries::AtMostOnce, ..job_in("q") });
    meet_two_outages(&mut log, seconds(10));
    log.end(worker, 1, success());
    assert!(matches!(log.job("job"), Some(JobState::Succeeded(_))));
}
