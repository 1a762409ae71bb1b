//! A shard that comes back without all of its data.

use super::*;

/// `a` has voted yes on a transaction, and `b` has not voted.
fn half_voted() -> (Log, Grant, Grant) {
    let mut log = Log::new();
    let [a, b] = ["a", "b"].map(|name| log.shard(name));
    log.begin("move", TransactionSpec { jobs: vec![keyed("ship", job_in("q"))], ..across(&["a", "b"]) });
    log.vote(a, 1, true);
    (log, a, b)
}

fn return_empty(old: Grant, accept_data_loss: bool) -> Command {
    let claim = claim("a", 2, 1, Intent::Replace(old.session));
    Command::OpenShard(OpenShard { claim, position: Sequence(0), accept_data_loss })
}

fn report(shard: Grant, position: u64, yes_to: u64) -> Command {
    let votes = smallvec![(Sequence(yes_to), Vote { yes: true, detail: Default::default() })];
    let report = ShardReport { position: Sequence(position), votes, applied: Few::new() };
    Command::ShardReport(shard_id(shard), shard.session, report)
}

#[track_caller]
fn assert_aborted_everywhere(log: &Log, shards: [Grant; 2]) {
    assert_eq!(log.transaction("move").decision, Some(Decision::Abort(AbortCause::Refused)));
    assert_eq!(log.job("ship"), None);
    for shard in shards {
        assert_eq!(log.owed(shard).pop().map(|(.., step)| step), Some(Step::Abort));
    }
}

#[test]
fn a_yes_that_was_lost_with_its_disk_aborts_its_transaction() {
    let (mut log, a, b) = half_voted();
    log.run(return_empty(a, true));
    log.vote(b, 1, true);
    assert_aborted_everywhere(&log, [a, b]);
}

#[test]
fn a_last_vote_cannot_overtake_the_write_off() {
    let (mut log, a, b) = half_voted();
    log.entry(Vec::new(), &[return_empty(a, true), report(b, 1, 1)]);
    assert_aborted_everywhere(&log, [a, b]);
}

#[test]
fn nothing_commits_on_the_yes_of_a_quarantined_shard() {
    let (mut log, a, b) = half_voted();
    log.run(return_empty(a, false));
    log.vote(b, 1, true);
    assert_aborted_everywhere(&log, [a, b]);
}

#[test]
fn a_yes_stands_once_its_shard_is_back_on_its_own_disk() {
    let (mut log, a, b) = half_voted();
    log.run(return_empty(a, false));
    log.run(open_shard(claim("a", 3, 1, Intent::Replace(a.session)), 1));
    log.vote(b, 1, true);
    assert_eq!(log.transaction("move").decision, Some(Decision::Commit));
}

/// W2. It could instead wait, until its vote timeout, for the shard's own disk.
#[test]
#[should_panic(expected = "only a no, a timeout or a stale attempt may abort")]
fn known_issue_a_short_quarantine_aborts_a_transaction_that_every_shard_has_voted_for() {
    let (mut log, a, b) = half_voted();
    log.run(return_empty(a, false));
    log.vote(b, 1, true);
    log.run(open_shard(claim("a", 3, 1, Intent::Replace(a.session)), 1));
    log.finish_due_work();
    let decision = log.transaction("move").decision;
    assert_eq!(decision, Some(Decision::Commit), "only a no, a timeout or a stale attempt may abort");
}

/// The PostgreSQL shard's position is a count.
#[test]
fn a_yes_is_written_off_although_its_number_is_above_the_shards_position() {
    let mut log = Log::new();
    let [a, b] = ["a", "b"].map(|name| log.shard(name));
    log.begin("stuck", across(&["a"]));
    log.begin("move", across(&["a", "b"]));
    log.run(report(a, 1, 2));
    log.run(return_empty(a, true));
    log.vote(b, 1, true);
    assert_aborted_everywhere(&log, [a, b]);
}

/// Shards that take locks in the order of delivery would deadlock until a vote timed out.
#[test]
fn a_write_off_leaves_prepares_in_the_order_that_other_shards_have() {
    let mut log = Log::new();
    let [a, _] = ["a", "b"].map(|name| log.shard(name));
    for key in ["1", "2", "3"] {
        log.begin(key, across(&["a", "b"]));
    }
    log.vote(a, 2, true);
    log.run(return_empty(a, true));
    log.begin("4", across(&["a", "b"]));

    let prepares = unanswered(&log.state, shard_id(a)).into_iter().filter(|delivery| delivery.step == prepare());
    assert_eq!(Vec::from_iter(prepares.map(|delivery| delivery.transaction)), ["3", "4"]);
}
