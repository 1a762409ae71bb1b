//! Transactions that complete a job's attempt.

use super::*;

fn settlement(token: u64) -> TransactionSpec {
    TransactionSpec { completes: completing("job", Token(token)), ..across(&["a"]) }
}

fn pinned() -> (Log, Grant, SessionId) {
    let mut log = Log::new();
    let (shard, worker) = (log.shard("a"), log.worker("w", &["q"], 1));
    log.enqueue("job", JobSpec { timeout: Some(seconds(5)), ..job_in("q") });
    log.worker("spare", &["q"], 1);
    assert_eq!(log.begin("settle", settlement(1)), Verdict::Accepted);
    (log, shard, worker)
}

#[test]
fn a_commit_completes_the_attempt_whatever_happened_meanwhile() {
    let (mut log, shard, worker) = pinned();
    log.wait(seconds(6));
    log.end(worker, 1, failure());
    log.cancel("job");
    log.direct(Directive::ExpireWorker(worker));
    assert_eq!(log.job("job"), Some(JobState::Running));
    log.vote(shard, 1, true);
    assert_eq!(log.job("job"), Some(JobState::Succeeded("by transaction".into())));
}

#[test]
fn after_an_abort_the_attempt_carries_on_and_can_be_pinned_again() {
    let (mut log, shard, _) = pinned();
    assert_eq!(refused(log.begin("again", settlement(1))), Code::Conflict);
    log.vote(shard, 1, false);
    assert_eq!(log.begin("again", settlement(1)), Verdict::Accepted);
    log.vote(shard, 3, true);
    assert_eq!(log.job("job"), Some(JobState::Succeeded("by transaction".into())));
}

#[test]
fn an_abort_lets_a_deferred_cancellation_through() {
    let (mut log, shard, worker) = pinned();
    log.end(worker, 1, failure());
    log.cancel("job");
    log.vote(shard, 1, false);
    assert_eq!(log.job("job"), Some(JobState::Cancelled));
}

#[test]
fn an_attempt_that_has_been_superseded_cannot_touch_a_shard() {
    let (mut log, shard, worker) = pinned();
    log.direct(Directive::ExpireWorker(worker));
    log.vote(shard, 1, false);
    assert_eq!(log.dispatched()[0].token, Token(2));

    log.begin("late", settlement(1));
    assert_eq!(log.effects, []);
    assert_eq!(log.transaction("late").decision, Some(Decision::Abort(AbortCause::StaleAttempt)));
    assert_eq!(log.job("job"), Some(JobState::Running));
}

#[test]
fn only_an_attempts_own_worker_can_complete_it() {
    let mut log = Log::new();
    let shard = log.shard("a");
    log.worker("packer-1", &["q"], 1);
    log.enqueue("job", job_in("q"));
    for stranger in ["packer-2", "packer-", "packer-10*", "shipper-*"] {
        assert_eq!(refused(log.begin_for(stranger, "settle", settlement(1))), Code::Forbidden);
        assert_eq!(log.effects, []);
    }
    assert_eq!(log.begin_for("packer-*", "settle", settlement(1)), Verdict::Accepted);
    let retried = log.begin("settle", settlement(1));
    assert_eq!(log.begin_for("packer-2", "settle", settlement(1)), retried);
    log.vote(shard, 1, true);
    assert_eq!(log.job("job"), Some(JobState::Succeeded("by transaction".into())));
}

#[test]
fn after_an_abort_the_workers_own_success_counts_before_a_cancellation() {
    let (mut log, shard, worker) = pinned();
    log.cancel("job");
    log.end(worker, 1, success());
    log.vote(shard, 1, false);
    assert_eq!(log.job("job"), Some(JobState::Succeeded("by worker".into())));
}

#[test]
fn an_attempt_that_outlives_its_deadline_and_its_worker_leaves_no_work_due() {
    let (mut log, _, worker) = pinned();
    log.wait(seconds(6));
    assert!(!log.state.has_due_work());
    log.direct(Directive::ExpireWorker(worker));
    assert!(!log.state.has_due_work());
}
