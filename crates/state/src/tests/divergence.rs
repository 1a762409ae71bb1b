//! A shard and a cluster whose pasts differ.

use super::*;

fn open(claim: Claim, position: u64, receipts: Receipts) -> OpenShard {
    OpenShard { claim, position: Sequence(position), accept_data_loss: false, receipts: Some(receipts) }
}

#[track_caller]
fn assert_quarantined(verdict: Verdict, words: &str) {
    let is_right = matches!(&verdict, Verdict::Dismissed(Dismissal::Quarantined(why)) if why.contains(words));
    assert!(is_right, "{verdict:?}");
}

#[test]
fn an_old_shard_that_resumes_beyond_the_last_number_stays_quarantined_once_the_cluster_has_caught_up() {
    let mut log = Log::new();
    let a = log.shard("a");
    log.begin("new", across(&["a"]));
    assert_quarantined(log.run(open_shard(claim("a", 1, 2, Intent::Resume(a.session)), 2)), "the cluster has lost");
    let summary = log.state.shard("a").unwrap();
    assert!(summary.is_ahead);
    assert_eq!(refused(log.begin("later", across(&["a"]))), Code::ShardUnavailable);

    log.wait(VOTE_TIMEOUT + seconds(1));
    assert_eq!(log.owed(a).last(), Some(&(2, 1, Step::Abort)));
    let mut restarted =
        OpenShard { receipts: None, ..open(claim("a", 2, 1, Intent::Replace(a.session)), 2, Receipts::default()) };
    restarted.accept_data_loss = true;
    assert_quarantined(log.run(Command::OpenShard(restarted)), "the cluster has lost");

    granted(log.run(open_shard(claim("a", 3, 1, Intent::Replace(a.session)), 1)));
    assert!(!log.state.shard("a").unwrap().is_ahead);
}

/// A cluster that has gone back to when the shard had no work, and has issued its first number again.
fn gone_back() -> (Log, Grant) {
    let mut log = Log::new();
    let a = log.shard("a");
    log.elect();
    log.begin("new", across(&["a"]));
    (log, a)
}

#[test]
fn an_outdated_shard_is_quarantined_although_a_cluster_that_went_back_has_caught_up_with_it() {
    let (mut log, a) = gone_back();
    log.elect();
    log.begin("newer", across(&["a"]));
    assert_quarantined(log.run(open_shard(claim("a", 1, 2, Intent::Resume(a.session)), 1)), "the cluster has lost");
    assert_quarantined(log.run(open_shard(claim("a", 2, 1, Intent::Replace(a.session)), 1)), "the cluster has lost");
}

#[test]
fn only_an_outdated_shard_claims_again_before_it_gets_a_new_epochs_work() {
    let mut log = Log::new();
    let old = log.shard("old");
    let new =
        granted(log.run(Command::OpenShard(open(claim("new", 1, 1, Intent::StartIfFree), 0, Receipts::default()))));
    log.begin("before", across(&["old", "new"]));
    log.elect();
    log.effects.clear();
    log.begin("after", across(&["old", "new"]));
    let is_challenged = |grant: Grant| log.effects.contains(&Effect::Dismiss(grant.session, Dismissal::Challenged));
    assert_eq!([old, new].map(is_challenged), [true, false]);
    assert_eq!([old, new].map(|grant| log.state.check_grant(grant)), [Err(Some(Dismissal::Challenged)), Ok(())]);

    let again = granted(log.run(open_shard(claim("old", 1, 2, Intent::Resume(old.session)), 1)));
    assert_eq!(log.state.check_grant(again), Ok(()));
}

/// A cluster at version 6 that has opened an epoch `after` so long, and has issued the shard its first number.
fn gone_back_at_version_6(after: Duration) -> (Log, Grant) {
    let mut log = Log::new();
    log.raise_to(gavel_types::ClusterVersion::SIXTH);
    let a = log.shard("a");
    log.wait(after);
    log.elect();
    log.direct(Directive::Introduce("leader".into()));
    log.begin("new", across(&["a"]));
    (log, a)
}

/// Follows the refusals as an old library does, up to the intent of its next claim, whose serial is 4.
fn ask_for_nonce(log: &mut Log, shard: Grant) -> Intent {
    let resumed = log.run(open_shard(claim("a", 1, 2, Intent::Resume(shard.session)), 0));
    assert_eq!(resumed, Verdict::Dismissed(Dismissal::Expired(shard.session)));
    match log.run(open_shard(claim("a", 1, 3, Intent::StartIfFree), 0)) {
        Verdict::Dismissed(Dismissal::Held(nonce)) => Intent::Replace(nonce),
        other => panic!("{other:?}"),
    }
}

/// An old library goes on with the deliveries in its queue after it has made a claim, and its votes say nothing of that.
#[test]
fn an_outdated_shard_that_takes_a_lost_delivery_after_it_has_claimed_is_quarantined() {
    let (mut log, a) = gone_back_at_version_6(seconds(1));
    let intent = ask_for_nonce(&mut log, a);
    log.vote(a, 1, true);
    assert_quarantined(log.run(open_shard(claim("a", 1, 4, intent), 1)), "the cluster has lost");
    assert_eq!(log.transaction("new").decision, None, "a vote for other work must not commit");
}

#[test]
fn a_sound_outdated_shard_keeps_its_session_but_not_by_another_historys_nonce() {
    let (mut lost, a) = gone_back_at_version_6(seconds(1));
    let stale = ask_for_nonce(&mut lost, a);
    let (mut log, _) = gone_back_at_version_6(seconds(2));
    let fresh = ask_for_nonce(&mut log, a);
    assert!(matches!(log.run(open_shard(claim("a", 1, 4, stale), 0)), Verdict::Dismissed(Dismissal::Held(..))));

    let again = granted(log.run(open_shard(claim("a", 1, 5, fresh), 0)));
    assert_eq!(again.session, a.session);
    log.vote(again, 1, true);
    assert_eq!(log.transaction("new").decision, Some(Decision::Commit));
}

#[test]
fn a_prepare_or_a_decision_that_was_issued_at_another_time_is_from_another_past() {
    for is_decision in [false, true] {
        let mut log = Log::new();
        let a = log.shard("a");
        log.begin("new", across(&["a"]));
        if is_decision {
            log.wait(seconds(1));
            log.vote(a, 1, true);
        }
        let Delivery { number, issued_at, .. } = unanswered(&log.state, shard_id(a)).pop().unwrap();
        log.wait(seconds(1));
        let resume = |serial, issued_at| {
            let receipts = Receipts { delivery: number, issued_at, ..Receipts::default() };
            Command::OpenShard(open(claim("a", 1, serial, Intent::Resume(a.session)), number.0, receipts))
        };
        assert_quarantined(log.run(resume(2, UnixMillis(issued_at.0 - 1))), "the cluster has lost");
        granted(log.run(resume(3, issued_at)));
    }
}

#[test]
fn a_shard_that_was_upgraded_before_the_cluster_has_no_time_in_its_receipt_and_is_judged_by_the_number() {
    let mut log = Log::new();
    let a = log.shard("a");
    log.wait(seconds(1));
    log.begin("unreported", across(&["a"]));
    let resume = |serial, delivery| {
        let receipts = Receipts { delivery: Sequence(delivery), ..Receipts::default() };
        Command::OpenShard(open(claim("a", 1, serial, Intent::Resume(a.session)), 1, receipts))
    };
    granted(log.run(resume(2, 1)));
    assert_quarantined(log.run(resume(3, 2)), "the cluster has lost");
}

#[test]
fn a_copy_that_was_left_is_refused_once_another_has_reported_and_accepting_it_is_a_loss() {
    let mut log = Log::new();
    let first =
        granted(log.run(Command::OpenShard(open(claim("a", 1, 1, Intent::StartIfFree), 0, Receipts::default()))));
    log.shard("b");
    log.begin("move", across(&["a", "b"]));
    // The same process moves to another copy, and keeps its session.
    let left = Receipts { claim: SavedClaim { session: first.session, serial: 1 }, ..Receipts::default() };
    granted(log.run(Command::OpenShard(open(claim("a", 1, 2, Intent::Resume(first.session)), 0, left))));
    let votes = smallvec![(Sequence(1), Vote::new(true, Default::default()))];
    let report = ShardReport {
        position: Sequence(1),
        votes,
        applied: Few::new(),
        claim: SavedClaim { serial: 2, ..left.claim },
    };
    log.run(Command::ShardReport(shard_id(first), first.session, report));

    let back = open(claim("a", 2, 1, Intent::Replace(first.session)), 1, left);
    assert_quarantined(log.run(Command::OpenShard(back.clone())), "another copy");
    assert_eq!(log.state.written_off(shard_id(first)), Some(Sequence(0)));
    granted(log.run(Command::OpenShard(OpenShard { accept_data_loss: true, ..back })));
    assert_eq!(log.state.written_off(shard_id(first)), Some(Sequence(1)));
    assert_eq!(log.transaction("move").decision, Some(Decision::Abort(AbortCause::Refused)));
    assert!(log.transaction("move").is_retryable());
}

/// A shard names the loss that a person accepts by a checksum of this text.
#[test]
fn no_two_losses_are_quarantined_with_the_same_reason() {
    let mut log = Log::new();
    let first =
        granted(log.run(Command::OpenShard(open(claim("a", 1, 1, Intent::StartIfFree), 0, Receipts::default()))));
    let left = Receipts { claim: SavedClaim { session: first.session, serial: 1 }, ..Receipts::default() };
    granted(log.run(Command::OpenShard(open(claim("a", 1, 2, Intent::Resume(first.session)), 0, left))));
    let mut reasons = Vec::new();
    let mut return_with = |log: &mut Log, position| {
        let verdict =
            log.run(Command::OpenShard(open(claim("a", 2, 1, Intent::Replace(first.session)), position, left)));
        let Verdict::Dismissed(Dismissal::Quarantined(why)) = verdict else { panic!("{verdict:?}") };
        assert!(why.ends_with("--accept-data-loss") && !reasons.contains(&why), "{why}");
        reasons.push(why);
    };
    for key in ["first", "second"] {
        log.begin(key, across(&["a"]));
    }
    for position in [1, 2] {
        let claim = SavedClaim { serial: 2, ..left.claim };
        let report = ShardReport { position: Sequence(position), votes: Few::new(), applied: Few::new(), claim };
        log.run(Command::ShardReport(shard_id(first), first.session, report));
        return_with(&mut log, 2);
        return_with(&mut log, 0);
    }
    // The lost cluster may have heard far more than its backup shows.
    log.restore(super::restores::plan(&log));
    return_with(&mut log, 0);
}

#[test]
fn an_abort_is_retryable_unless_something_rules_the_work_out() {
    let no = |retryable| Some(Vote { retryable, ..Vote::new(false, Default::default()) });
    let yes = Some(Vote::new(true, Default::default()));
    for (decision, votes, expected) in [
        (Decision::Abort(AbortCause::Refused), [yes.clone(), no(true)], true),
        (Decision::Abort(AbortCause::Refused), [None, no(false)], false),
        (Decision::Abort(AbortCause::Refused), [no(true), no(false)], false),
        (Decision::Abort(AbortCause::TimedOut), [yes.clone(), None], true),
        (Decision::Abort(AbortCause::Restored), [yes.clone(), no(false)], true),
        (Decision::Abort(AbortCause::StaleAttempt), [None, None], false),
        (Decision::Commit, [yes.clone(), yes.clone()], false),
    ] {
        let parts = votes.into_iter().map(|vote| ("a".into(), vote)).collect();
        let status = TransactionStatus {
            decision: Some(decision),
            epoch: Epoch(1),
            applied: true,
            parts,
            jobs: Vec::new(),
            written_off: 0,
        };
        assert_eq!(status.is_retryable(), expected, "{status:?}");
    }
}
