//! Continuing from a backup, when the lost cluster had gone further.

use gavel_types::Member;

use super::*;

pub(super) fn plan(log: &Log) -> RestorePlan {
    let first = Member { id: ReplicaId(1), name: "a".into(), address: "a:1".into(), votes: true };
    let now = UnixMillis(log.wall.0 + 600_000);
    RestorePlan {
        now,
        backup_time_by_caller: None,
        first,
        others: Vec::new(),
        horizon: UnixMillis(0),
        rerun_jobs: false,
        epoch_above: None,
        is_time_checked: false,
    }
}

/// Brings back a shard that has seen `highest` deliveries, and holds these parts.
pub(super) fn report(log: &mut Log, name: &str, highest: u64, held: &[(u64, &str, bool)]) -> Grant {
    let grant = granted(log.run(open_shard(claim(name, 2, 1, Intent::StartIfFree), highest)));
    assert_eq!((log.owed(grant), log.state.floor(shard_id(grant))), (vec![], Sequence(0)), "it is sent nothing yet");
    list(log, grant, highest, held, held.len());
    grant
}

/// Sends one message of a list that has `total` parts.
pub(super) fn list(log: &mut Log, grant: Grant, highest: u64, held: &[(u64, &str, bool)], total: usize) {
    let held = held.iter().map(|&(part, key, voted_yes)| Held {
        part: Sequence(part),
        key: key.into(),
        voted_yes,
        context: None,
    });
    let inventory = Inventory { highest: Sequence(highest), held: held.collect(), total, token: None };
    log.run(Command::Inventory(shard_id(grant), grant.session, inventory));
}

fn in_doubt(log: &Log) -> Vec<String> {
    log.state.doubts().map(|doubt| doubt.key.to_string()).collect()
}

pub(super) fn settle(log: &mut Log, key: &str, commit: bool) -> Verdict {
    log.run(Command::Order(Order::Settle { key: key.into(), commit, despite_silent_shards: false }))
}

fn restored_with_one_open() -> Log {
    let mut log = Log::new();
    log.shard("a");
    log.shard("b");
    log.begin("t", TransactionSpec { jobs: vec![keyed("ship", job_in("q"))], ..across(&["a", "b"]) });
    log.restore(plan(&log));
    log
}

#[test]
fn an_open_transaction_never_times_out_and_is_finished_only_where_it_is_held() {
    let mut log = restored_with_one_open();
    log.wait(VOTE_TIMEOUT * 2);
    let a = report(&mut log, "a", 40, &[]);
    assert_eq!(refused(settle(&mut log, "t", true)), Code::Invalid, "b has not reported");
    let b = report(&mut log, "b", 7, &[(1, "t", true)]);
    let parts = vec![("a".into(), Evidence::Finished), ("b".into(), Evidence::Held)];
    assert_eq!(
        Vec::from_iter(log.state.doubts()),
        [Doubt { key: "t".into(), origin: None, is_in_backup: true, parts }]
    );
    assert_eq!((log.transaction("t").decision, log.state.floor(shard_id(b))), (None, Sequence(1)));

    assert_eq!(settle(&mut log, "t", true), Verdict::Done);
    assert_eq!((log.owed(a), log.owed(b)), (vec![], vec![(8, 1, Step::Commit)]));
    assert!(matches!(log.job("ship"), Some(JobState::Lost(_))), "it may have been shipped");
    log.acknowledge(b, 1);
    assert!(log.transaction("t").applied);
}

#[test]
fn one_that_a_shard_never_saw_is_aborted_without_a_gap() {
    let mut log = restored_with_one_open();
    let b = report(&mut log, "b", 0, &[]);
    let a = report(&mut log, "a", 1, &[(1, "t", true)]);
    assert_eq!(log.transaction("t").decision, Some(Decision::Abort(AbortCause::Restored)));
    assert_eq!((log.owed(a), log.owed(b)), (vec![(2, 1, Step::Abort)], vec![]));
    log.reopen();
    log.begin("next", across(&["b"]));
    assert_eq!(log.owed(b), [(1, 1, prepare())]);
    assert_eq!(log.job("ship"), None);
}

#[test]
fn a_transaction_from_after_the_backup_gets_one_outcome_however_late_a_shard_reports() {
    let mut log = Log::new();
    log.shard("a");
    log.restore(plan(&log));
    log.reopen();
    assert_eq!(refused(log.begin("early", across(&["a"]))), Code::ShardUnavailable);
    let a = report(&mut log, "a", 10, &[(9, "stray", true)]);
    assert_eq!(refused(log.begin("stray", across(&["a"]))), Code::KeyExpired);
    settle(&mut log, "stray", true);
    assert_eq!(log.owed(a), [(11, 9, Step::Commit)]);
    log.acknowledge(a, 9);

    let newer = report(&mut log, "joined after the backup", 3, &[(3, "stray", true)]);
    assert_eq!(log.owed(newer), [(4, 3, Step::Commit)]);
    assert_eq!(refused(settle(&mut log, "stray", false)), Code::Invalid);
    log.begin("new", across(&["a"]));
    assert_eq!(log.owed(a), [(12, 12, prepare())]);
}

#[test]
fn no_key_job_or_token_of_the_lost_cluster_is_used_again() {
    let mut log = Log::new();
    log.enqueue("running", job_in("q"));
    log.enqueue("waiting", job_in("q"));
    log.enqueue("next week", JobSpec { delay: seconds(7 * 86_400), ..job_in("q") });
    log.worker("w", &["q"], 1);
    let (before, backup_time) = (log.state.epoch(), log.wall);
    log.restore(plan(&log));
    assert!(log.state.epoch().0 > before.0 + 1_000_000);
    assert!(matches!((log.job("running"), log.job("waiting")), (Some(JobState::Lost(_)), Some(JobState::Lost(_)))));
    assert_eq!(log.job("next week"), Some(JobState::Waiting));

    log.reopen();
    let in_the_gap = key_made_at(UnixMillis(backup_time.0 + 1));
    assert_eq!(refused(log.enqueue(&in_the_gap, job_in("q"))), Code::KeyExpired);
    log.worker("w", &["q"], 1);
    log.enqueue(&key_made_at(log.wall), job_in("q"));
    assert!(log.dispatched()[0].token.0 > 1 << 50);
}

#[test]
fn only_jobs_that_allow_it_are_rerun() {
    let mut log = Log::new();
    log.enqueue("retried", job_in("q"));
    log.enqueue("once", JobSpec { retries: Retries::AtMostOnce, ..job_in("q") });
    log.restore(RestorePlan { rerun_jobs: true, ..plan(&log) });
    assert!(matches!((log.job("retried"), log.job("once")), (Some(JobState::Waiting), Some(JobState::Lost(_)))));
}

#[test]
fn a_shard_that_has_lost_data_too_is_owed_nothing_among_what_it_writes_off() {
    let mut log = Log::new();
    let old = log.shard("a");
    for (key, part) in [("first", 1), ("second", 3)] {
        log.begin(key, across(&["a"]));
        log.vote(old, part, true);
    }
    log.restore(plan(&log));
    let claim = claim("a", 2, 1, Intent::StartIfFree);
    let a = granted(log.run(Command::OpenShard(OpenShard {
        claim,
        position: Sequence(1),
        accept_data_loss: true,
        receipts: None,
    })));
    list(&mut log, a, 3, &[(1, "first", true)], 1);
    assert_eq!(log.owed(a), [(4, 1, Step::Commit), (5, 3, Step::Commit)]);
}

#[test]
fn an_emptied_shard_is_no_proof_that_it_was_never_asked() {
    for earlier_parts in [0, 1] {
        let mut log = Log::at_version(ClusterVersion::SIXTH);
        let old = log.shard("a");
        for part in 1..=earlier_parts {
            log.begin("earlier", across(&["a"]));
            log.vote(old, part, true);
            log.acknowledge(old, part);
        }
        log.shard("b");
        log.begin("t", across(&["a", "b"]));
        log.restore(plan(&log));
        let claim = claim("a", 2, 1, Intent::StartIfFree);
        let open = OpenShard { claim, position: Sequence(0), accept_data_loss: true, receipts: None };
        let a = granted(log.run(Command::OpenShard(open)));
        list(&mut log, a, 2 * earlier_parts, &[], 0);
        let b = report(&mut log, "b", 1, &[(1, "t", true)]);
        assert_eq!(in_doubt(&log), ["t"]);

        assert_eq!(settle(&mut log, "t", true), Verdict::Done);
        assert_eq!((log.owed(a), log.owed(b)), (vec![], vec![(2, 1, Step::Commit)]));
    }
}

#[test]
fn a_list_counts_only_when_all_of_it_has_come_from_one_process() {
    let mut log = Log::new();
    log.shard("a");
    log.restore(plan(&log));
    let first = granted(log.run(open_shard(claim("a", 2, 1, Intent::StartIfFree), 9)));
    list(&mut log, first, 9, &[(7, "only on the first one's disk", true)], 2);
    let a = granted(log.run(open_shard(claim("a", 3, 1, Intent::Replace(first.session)), 9)));
    list(&mut log, a, 9, &[(9, "last", true)], 2);
    assert!(log.state.wants_inventory(shard_id(a)), "its first message was lost");
    list(&mut log, a, 9, &[(8, "first", true)], 2);
    assert_eq!(in_doubt(&log), ["first", "last"]);
}

#[test]
fn a_part_is_known_by_its_key_as_well_as_its_number() {
    let mut log = Log::new();
    let old = log.shard("a");
    log.begin("timed out", across(&["a"]));
    log.wait(VOTE_TIMEOUT);
    assert_eq!(log.owed(old), [(1, 1, Step::Skip), (2, 1, Step::Abort)]);
    log.restore(plan(&log));
    // An older backup was restored first, and that cluster used the number again.
    let a = report(&mut log, "a", 1, &[(1, "another", true)]);
    assert_eq!((log.owed(a), log.state.floor(shard_id(a))), (vec![], Sequence(1)));
    assert_eq!(in_doubt(&log), ["another"]);
}

#[test]
fn a_disk_that_goes_back_after_its_inventory_is_quarantined() {
    let mut log = Log::new();
    log.shard("a");
    log.restore(plan(&log));
    let a = report(&mut log, "a", 40, &[]);
    let verdict = log.run(open_shard(claim("a", 3, 1, Intent::Replace(a.session)), 30));
    assert!(matches!(verdict, Verdict::Dismissed(Dismissal::Quarantined(_))), "{verdict:?}");
}

#[test]
fn a_shard_that_never_saw_a_part_proves_nothing_once_another_has_finished() {
    let mut log = Log::new();
    _ = ["a", "b", "c"].map(|name| log.shard(name));
    log.begin("t", across(&["a", "b", "c"]));
    log.restore(plan(&log));
    // It was committed, and the same disaster took c back to a copy from before it.
    report(&mut log, "a", 2, &[]);
    let b = report(&mut log, "b", 1, &[(1, "t", true)]);
    report(&mut log, "c", 0, &[]);
    assert_eq!(in_doubt(&log), ["t"]);
    assert_eq!(settle(&mut log, "t", true), Verdict::Done);
    assert_eq!((log.transaction("t").decision, log.owed(b)), (Some(Decision::Commit), vec![(2, 1, Step::Commit)]));
}

#[test]
fn settling_can_be_repeated_and_cannot_be_reversed() {
    let mut log = restored_with_one_open();
    _ = ["a", "b"].map(|name| report(&mut log, name, 2, &[]));
    assert_eq!([settle(&mut log, "t", true), settle(&mut log, "t", true)], [Verdict::Done, Verdict::Done]);
    assert_eq!(refused(settle(&mut log, "t", false)), Code::Invalid);
}

#[test]
fn a_stray_is_not_aborted_while_a_silent_shard_may_be_committing_it() {
    let mut log = Log::new();
    _ = ["a", "silent"].map(|name| log.shard(name));
    log.restore(plan(&log));
    let a = report(&mut log, "a", 9, &[(8, "seen to commit", true), (9, "stray", true)]);
    assert_eq!(refused(settle(&mut log, "stray", false)), Code::Invalid);
    assert_eq!(settle(&mut log, "seen to commit", true), Verdict::Done);
    log.run(Command::Order(Order::Settle { key: "stray".into(), commit: false, despite_silent_shards: true }));
    assert_eq!(log.owed(a), [(10, 8, Step::Commit), (11, 9, Step::Abort)]);
}

#[test]
fn a_waiting_job_with_one_attempt_left_is_not_rerun() {
    let mut log = Log::new();
    log.enqueue("last try", JobSpec { retries: Retries::UpTo { attempts: 1, backoff: seconds(1) }, ..job_in("q") });
    log.restore(RestorePlan { rerun_jobs: true, ..plan(&log) });
    assert!(matches!(log.job("last try"), Some(JobState::Lost(_))), "that attempt may have been made");
}

#[test]
fn a_running_job_is_rerun_as_its_next_attempt() {
    let mut log = Log::new();
    let old = log.worker("w", &["q"], 1);
    log.enqueue("job", job_in("q"));
    log.restore(RestorePlan { rerun_jobs: true, ..plan(&log) });
    let new = log.worker("w", &["q"], 1);
    assert_eq!(log.dispatched()[0].attempt, 2);
    assert!(new.0 > old.0 + (1 << 50), "the lost cluster went on numbering sessions");
}

#[test]
fn a_restore_under_a_slow_clock_still_raises_the_epoch() {
    let mut log = Log::new();
    log.restore(plan(&log));
    let plan = RestorePlan { now: START, ..plan(&log) };
    let snapshot = log.state.image().restore_from_backup(plan, |_| Ok::<_, ()>(None), |_| Ok(())).unwrap();
    assert!(snapshot.term > log.state.epoch());
}

#[test]
fn a_restore_keeps_the_horizon_to_which_its_keys_were_swept() {
    let mut log = Log::new();
    log.enqueue(&key_made_at(START), job_in("q"));
    log.restore(RestorePlan { horizon: START, ..plan(&log) });
    assert_eq!([log.state.horizon(), log.state.image().horizon()], [START, START]);
}

#[test]
fn a_no_that_is_held_proves_an_abort_although_another_shard_has_finished() {
    let mut log = restored_with_one_open();
    report(&mut log, "a", 2, &[]);
    let b = report(&mut log, "b", 1, &[(1, "t", false)]);
    assert_eq!(log.transaction("t").decision, Some(Decision::Abort(AbortCause::Restored)));
    assert_eq!(log.owed(b), [(2, 1, Step::Abort)]);
}

#[test]
fn a_shard_that_voted_no_is_never_told_to_commit() {
    let mut log = Log::new();
    log.restore(plan(&log));
    report(&mut log, "a", 1, &[(1, "stray", true)]);
    assert_eq!(settle(&mut log, "stray", true), Verdict::Done);
    let late = report(&mut log, "late", 1, &[(1, "stray", false)]);
    assert_eq!(log.owed(late), [(2, 1, Step::Abort)]);
}

#[test]
fn a_vote_in_the_backup_keeps_its_result() {
    let mut log = Log::new();
    let a = log.shard("a");
    log.shard("b");
    log.begin("t", across(&["a", "b"]));
    let vote = Vote::new(true, b"result"[..].into());
    let votes = smallvec![(Sequence(1), vote.clone())];
    log.run(Command::ShardReport(
        shard_id(a),
        a.session,
        ShardReport { position: Sequence(1), votes, applied: Few::new(), ..Default::default() },
    ));
    log.restore(plan(&log));
    report(&mut log, "a", 1, &[(1, "t", true)]);
    assert_eq!(log.transaction("t").parts[0].1, Some(vote));
}

#[test]
fn an_operator_is_shown_what_a_restore_has_lost_and_left_in_doubt() {
    let mut log = restored_with_one_open();
    let progress = log.state.progress(KeyId::new(Kind::Transaction, "t")).unwrap();
    assert_eq!(progress.waits_for, Awaited::Settlement);
    report(&mut log, "a", 40, &[(40, "u", true)]);
    assert_eq!(Vec::from_iter(log.state.shards_owing_inventories()), ["b"]);
    report(&mut log, "b", 7, &[]);
    assert_eq!(log.state.shards_owing_inventories().count(), 0);
    assert_eq!(log.state.lost_deliveries(), 39 + 6);
    assert_eq!(Vec::from_iter(log.state.doubts_after("t".into()).map(|doubt| doubt.key)), ["u"]);
    log.restore(plan(&log));
    assert_eq!(log.state.lost_deliveries(), 0, "each restore counts its own");
}

#[test]
fn a_transaction_in_doubt_holds_its_jobs_keys_until_it_aborts() {
    let mut log = restored_with_one_open();
    _ = ["a", "b"].map(|name| report(&mut log, name, 1, &[(1, "t", true)]));
    log.reopen();
    assert_eq!(refused(log.enqueue("ship", job_in("q"))), Code::Conflict);
    settle(&mut log, "t", false);
    assert_eq!(log.enqueue("ship", job_in("q")), Verdict::Accepted);
}

#[test]
fn a_job_is_lost_at_the_time_of_the_restore() {
    let mut log = Log::new();
    log.enqueue("job", job_in("q"));
    log.restore(plan(&log));
    assert_eq!(log.disk[&KeyId::new(Kind::Job, "job")].times().finished, log.wall);
}

#[test]
fn a_report_of_the_lost_clusters_deliveries_shows_no_new_fence() {
    let mut log = restored_with_one_open();
    let a = report(&mut log, "a", 40, &[]);
    log.acknowledge(a, 40);
    let review = log.state.review_shards().remove(0);
    assert_eq!(review.fence, Epoch(0));
    assert_eq!(review.reported, Some(log.wall));
}

#[test]
#[should_panic(expected = "a decision must never change")]
fn known_issue_a_commit_from_after_the_backup_can_be_settled_as_aborted() {
    let mut log = Log::new();
    let shard = log.shard("a");
    log.begin("t", across(&["a"]));
    let backup = log.backup();
    log.vote(shard, 1, true);
    assert_eq!(log.transaction("t").decision, Some(Decision::Commit));

    log.restore_from(backup, plan(&log));
    report(&mut log, "a", 1, &[(1, "t", true)]);
    assert_eq!(settle(&mut log, "t", false), Verdict::Done);
    assert_eq!(log.transaction("t").decision, Some(Decision::Commit), "a decision must never change");
}

#[test]
fn a_no_from_a_shard_that_is_not_known_to_have_had_a_part_aborts_nothing() {
    for (version, key) in VERSIONS.into_iter().flat_map(|version| [(version, "t"), (version, "stray")]) {
        let mut log = restored_with_one_open();
        log.raise_to(version);
        let liar = report(&mut log, "liar", 1, &[(1, key, false)]);
        let [a, _] = ["a", "b"].map(|name| report(&mut log, name, 2, &[(1, "t", true), (2, "stray", true)]));
        if version == ClusterVersion::FIRST {
            assert_eq!(log.owed(a)[0].2, Step::Abort, "it must do as release 0.2.0 does");
        } else {
            assert_eq!((in_doubt(&log), log.owed(a)), (vec!["stray".into(), "t".into()], vec![]));
            assert_eq!(settle(&mut log, key, true), Verdict::Done);
            assert_eq!([a, liar].map(|shard| log.owed(shard).remove(0).2), [Step::Commit, Step::Abort]);
        }
    }
}

#[test]
fn a_shard_that_is_removed_before_its_inventory_is_as_unused_as_a_snapshot_has_it() {
    for version in VERSIONS {
        let mut log = Log::at_version(version);
        log.shard("a");
        log.restore(plan(&log));
        let mark = log.state.removal_mark("a").unwrap();
        assert_eq!(log.run(Command::Order(Order::RemoveShard("a".into(), mark, None))), Verdict::Done);
        log.raise_to(ClusterVersion::NEWEST);
        log.audit();
    }
}

#[test]
fn a_stray_is_not_aborted_until_the_shards_that_joined_after_the_backup_have_returned() {
    let mut log = Log::at_version(ClusterVersion::SIXTH);
    let early = log.shard("early");
    let backup = log.backup();
    let late = log.shard("late");
    log.begin("stray", across(&["early", "late"]));
    let issued_at = |log: &Log, shard| unanswered(&log.state, shard_id(shard))[0].issued_at;
    let [to_early, to_late] = [early, late].map(|shard| issued_at(&log, shard));
    let last = log.shard("last");
    log.begin("other", across(&["last"]));
    let to_last = issued_at(&log, last);
    log.restore_from(backup, plan(&log));

    let come_back = |log: &mut Log, name, issued_at, key| {
        let receipts = Some(Receipts { delivery: Sequence(1), issued_at, ..Receipts::default() });
        let claim = claim(name, 2, 1, Intent::StartIfFree);
        let open = OpenShard { claim, position: Sequence(1), accept_data_loss: false, receipts };
        let grant = granted(log.run(Command::OpenShard(open)));
        list(log, grant, 1, &[(1, key, true)], 1);
    };
    come_back(&mut log, "early", to_early, "stray");
    assert_eq!(refused(settle(&mut log, "stray", false)), Code::Invalid);
    come_back(&mut log, "last", to_last, "other");
    report(&mut log, "new", 0, &[]);
    assert_eq!(refused(settle(&mut log, "stray", false)), Code::Invalid, "no other shard stands in for it");
    come_back(&mut log, "late", to_late, "stray");
    assert_eq!(settle(&mut log, "stray", false), Verdict::Done);
}

/// Brings back a shard that holds one prepare, as it was delivered.
fn return_with(log: &mut Log, name: &str, prepare: &Delivery) {
    let Delivery { number, transaction, issued_at, context, .. } = prepare.clone();
    let latest = SavedClaim { session: SessionId(u64::MAX), serial: 1 };
    let receipts = Some(Receipts { claim: latest, delivery: number, issued_at });
    let open = OpenShard {
        claim: claim(name, 2, 1, Intent::StartIfFree),
        position: number,
        accept_data_loss: false,
        receipts,
    };
    let grant = granted(log.run(Command::OpenShard(open)));
    let held = vec![Held { part: number, key: transaction, voted_yes: true, context }];
    let inventory = Inventory { highest: number, held, total: 1, token: None };
    log.run(Command::Inventory(shard_id(grant), grant.session, inventory));
}

/// The backup has `early` and `idle`, and `late` joins after it. Returns the prepares of `stray` at `early` and `late`.
fn lose_with_a_late_shard(log: &mut Log) -> (harness::Backup, [Delivery; 2]) {
    let early = log.shard("early");
    log.shard("idle");
    let backup = log.backup();
    log.raise_to(ClusterVersion::NEWEST);
    let late = log.shard("late");
    log.begin("stray", across(&["early", "late"]));
    (backup, [early, late].map(|shard| unanswered(&log.state, shard_id(shard)).remove(0)))
}

fn refusal_to_abort(log: &mut Log) -> String {
    let Verdict::Refused(refusal) = settle(log, "stray", false) else { panic!("the abort must be refused") };
    refusal.detail.to_string()
}

#[test]
fn a_stray_waits_for_the_shards_that_it_names_through_a_second_restore_too() {
    let mut log = Log::at_version(ClusterVersion::NEWEST);
    let (backup, [to_early, to_late]) = lose_with_a_late_shard(&mut log);
    log.restore_from(backup, plan(&log));
    return_with(&mut log, "early", &to_early);
    report(&mut log, "new", 0, &[]);
    assert!(refusal_to_abort(&mut log).contains("\"late\""));
    let parts = vec![("early".into(), Evidence::Held), ("late".into(), Evidence::NotReported)];
    assert_eq!(
        Vec::from_iter(log.state.doubts()),
        [Doubt { key: "stray".into(), origin: None, is_in_backup: false, parts }]
    );

    log.restore(plan(&log));
    return_with(&mut log, "early", &to_early);
    assert!(refusal_to_abort(&mut log).contains("\"late\""));
    return_with(&mut log, "late", &to_late);
    report(&mut log, "idle", 0, &[]);
    report(&mut log, "new", 0, &[]);
    assert_eq!(settle(&mut log, "stray", false), Verdict::Done);
}

#[test]
fn a_key_that_two_lost_histories_used_on_different_shards_is_not_aborted_for_the_first_alone() {
    // From version 8 on, a verdict binds one of them: see `origins`.
    let mut log = Log::at_version(ClusterVersion::SEVENTH);
    let [a, b, c, _] = ["a", "b", "c", "d"].map(|name| shard_id(log.shard(name)));
    let (first, second) = (log.backup(), log.backup());
    log.begin("stray", across(&["a", "b"]));
    let [to_a, to_b] = [a, b].map(|shard| unanswered(&log.state, shard).remove(0));

    // While a and b are away, nothing tells the restored cluster that the key has been used.
    log.restore_from(first, plan(&log));
    report(&mut log, "c", 0, &[]);
    report(&mut log, "d", 0, &[]);
    log.reopen();
    log.begin("stray", across(&["c", "d"]));
    let to_c = unanswered(&log.state, c).remove(0);

    // The verdict will bind c's part too, and d may have a commit unread.
    log.restore_from(second, plan(&log));
    return_with(&mut log, "a", &to_a);
    return_with(&mut log, "b", &to_b);
    assert!(refusal_to_abort(&mut log).contains("\"c\""));
    return_with(&mut log, "c", &to_c);
    assert!(refusal_to_abort(&mut log).contains("\"d\""));
}

#[test]
fn a_stray_that_names_no_shards_is_aborted_only_on_the_operators_word() {
    // An old library lists no context, and a cluster that is restored at version 6 logs none.
    for version in [ClusterVersion::NEWEST, ClusterVersion::SIXTH] {
        let mut log = Log::at_version(version);
        let (backup, [to_early, _]) = lose_with_a_late_shard(&mut log);
        log.restore_from(backup, plan(&log));
        let nameless = Delivery { context: None, ..to_early };
        return_with(&mut log, "early", &nameless);
        report(&mut log, "idle", 0, &[]);
        return_with(&mut log, "new", &Delivery { transaction: "other".into(), ..nameless });
        assert!(refusal_to_abort(&mut log).contains("--despite-silent-shards"));
        let order = Order::Settle { key: "stray".into(), commit: false, despite_silent_shards: true };
        assert_eq!(log.run(Command::Order(order)), Verdict::Done);
    }
}

#[test]
fn contexts_take_room_in_a_list_and_outlast_a_snapshot() {
    let mut log = Log::at_version(ClusterVersion::NEWEST);
    log.shard("a");
    log.restore(plan(&log));
    let grant = granted(log.run(open_shard(claim("a", 2, 1, Intent::StartIfFree), 2)));
    let name = "n".repeat(128);
    let send = |log: &mut Log, part| {
        let context = Some(Context::new([name.as_str(); 63]));
        let held = vec![Held { part: Sequence(part), key: "stray".into(), voted_yes: true, context }];
        let inventory = Inventory { highest: Sequence(2), held, total: 2, token: None };
        log.run(Command::Inventory(shard_id(grant), grant.session, inventory));
    };
    send(&mut log, 1);
    let room = log.state.shards.listed_parts();
    assert!(room > 5, "{room}");
    send(&mut log, 1);
    log.state = State::restore(postcard::from_bytes(&postcard::to_stdvec(&log.state.image()).unwrap()).unwrap());
    assert_eq!(log.state.shards.listed_parts(), room);

    send(&mut log, 2);
    assert_eq!(log.state.shards.listed_parts(), 0);
    assert!(refusal_to_abort(&mut log).contains(&name));
}

/// A shard stops at the commit of a part that it lacks, unless the part has been written off.
#[test]
#[should_panic(expected = "a declared loss must cover")]
fn known_issue_a_loss_that_is_declared_after_a_restore_writes_nothing_off() {
    let mut log = Log::raised();
    let a = log.shard("a");
    log.begin("t", across(&["a"]));
    log.vote(a, 1, true);
    log.restore(plan(&log));
    let claim = claim("a", 2, 1, Intent::StartIfFree);
    let open = OpenShard { claim, position: Sequence(2), accept_data_loss: true, receipts: None };
    let a = granted(log.run(Command::OpenShard(open)));
    list(&mut log, a, 2, &[], 0);
    assert_eq!(log.owed(a), [(3, 1, Step::Commit)]);
    assert!(log.state.written_off(shard_id(a)) >= Some(Sequence(1)), "a declared loss must cover the commit");
}
