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
    Command::OpenShard(OpenShard { claim, position: Sequence(0), accept_data_loss, receipts: None })
}

fn report(shard: Grant, position: u64, yes_to: u64) -> Command {
    let votes = smallvec![(Sequence(yes_to), Vote::new(true, Default::default()))];
    let report = ShardReport { position: Sequence(position), votes, applied: Few::new(), ..Default::default() };
    Command::ShardReport(shard_id(shard), shard.session, report)
}

#[track_caller]
fn assert_aborted_everywhere(log: &Log, shards: [Grant; 2]) {
    assert_aborted_as(log, AbortCause::Refused, shards);
}

#[track_caller]
fn assert_aborted_as(log: &Log, cause: AbortCause, shards: [Grant; 2]) {
    assert_eq!(log.transaction("move").decision, Some(Decision::Abort(cause)));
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

/// Both have voted yes, and `a` was quarantined in between.
fn held_up() -> (Log, Grant, Grant) {
    let (mut log, a, b) = half_voted();
    log.run(return_empty(a, false));
    log.vote(b, 1, true);
    (log, a, b)
}

fn return_whole(name: &str, old: Grant) -> Command {
    open_shard(claim(name, 3, 1, Intent::Replace(old.session)), 1)
}

#[test]
fn nothing_commits_on_the_yes_of_a_quarantined_shard() {
    let (mut log, a, b) = held_up();
    log.wait(VOTE_TIMEOUT - seconds(1));
    assert_eq!(log.transaction("move").decision, None);
    assert!(!log.state.has_due_work());
    let awaited = log.state.progress(KeyId::new(Kind::Transaction, "move")).unwrap().waits_for;
    assert!(matches!(awaited, Awaited::Shards(shards) if shards[..] == ["a"]));

    log.wait(seconds(1));
    log.run(return_whole("a", a));
    assert_aborted_as(&log, AbortCause::TimedOut, [a, b]);
}

#[test]
fn accepting_the_loss_aborts_a_transaction_that_waited_for_the_disk() {
    let (mut log, a, b) = held_up();
    assert_eq!(log.transaction("move").decision, None);
    log.run(return_empty(a, true));
    assert_aborted_everywhere(&log, [a, b]);
}

#[test]
fn a_loss_that_is_accepted_just_after_the_disk_returned_still_aborts() {
    let (mut log, a, b) = held_up();
    let resume = open_shard(claim("a", 1, 9, Intent::Resume(a.session)), 1);
    log.entry(Vec::new(), &[resume, return_empty(a, true)]);
    assert_aborted_everywhere(&log, [a, b]);
}

#[test]
fn a_no_does_not_wait_for_a_quarantine_to_end() {
    let (mut log, a, b) = half_voted();
    log.run(return_empty(a, false));
    log.vote(b, 1, false);
    assert_aborted_everywhere(&log, [a, b]);
}

#[test]
fn a_transaction_waits_for_every_quarantine_to_end() {
    let (mut log, a, b) = held_up();
    log.run(open_shard(claim("b", 2, 1, Intent::Replace(b.session)), 0));
    log.run(return_whole("a", a));
    assert_eq!(log.transaction("move").decision, None);
    log.run(open_shard(claim("b", 1, 9, Intent::Resume(b.session)), 1));
    assert_eq!(log.transaction("move").decision, Some(Decision::Commit));
}

#[test]
fn a_yes_stands_once_its_shard_is_back_on_its_own_disk() {
    let (mut log, a, b) = half_voted();
    log.run(return_empty(a, false));
    log.run(open_shard(claim("a", 3, 1, Intent::Replace(a.session)), 1));
    log.vote(b, 1, true);
    assert_eq!(log.transaction("move").decision, Some(Decision::Commit));
}

#[test]
fn a_short_quarantine_aborts_nothing_that_every_shard_has_voted_for() {
    let (mut log, a, _) = held_up();
    log.run(return_whole("a", a));
    log.finish_due_work();
    let decision = log.transaction("move").decision;
    assert_eq!(decision, Some(Decision::Commit), "only a no, a timeout or a stale attempt may abort");
    assert!(log.job("ship").is_some());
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
