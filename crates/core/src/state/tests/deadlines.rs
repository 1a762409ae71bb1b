//! Timeouts end, however many elections there are.

use super::*;

/// How many seconds pass, with an election in each, until `is_over`.
fn seconds_of_elections_until(log: &mut Log, is_over: impl Fn(&Log) -> bool) -> Option<u64> {
    (1..200).find(|_| {
        log.stall(seconds(1));
        log.elect();
        is_over(log)
    })
}

#[test]
fn an_attempt_gets_one_short_grace() {
    let mut log = Log::new();
    log.worker("w", &["q"], 1);
    log.enqueue("job", JobSpec { timeout: Some(seconds(10)), ..job_in("q") });
    assert_eq!(seconds_of_elections_until(&mut log, |log| log.job("job") == Some(JobState::Waiting)), Some(12));
}

#[test]
fn a_vote_timeout_starts_afresh_once() {
    let mut log = Log::new();
    log.shard("a");
    log.begin("t", across(&["a"]));
    let ended = seconds_of_elections_until(&mut log, |log| log.transaction("t").decision.is_some());
    assert_eq!(ended, Some(2 * VOTE_TIMEOUT.as_secs()));
}
