//! An operator aborts transactions and removes shards, and shards say why they are stuck.

use super::{
    restores::{list, plan, report, settle},
    *,
};

fn id(key: &str) -> KeyId {
    KeyId::new(Kind::Transaction, key)
}

fn abort(log: &mut Log, key: &str) -> Verdict {
    log.run(Command::Order(Order::Abort(id(key), Some("ann".into()))))
}

fn remove_as_of(log: &mut Log, shard: &str, mark: RemovalMark) -> Verdict {
    log.run(Command::Order(Order::RemoveShard(shard.into(), mark, Some("ann".into()))))
}

fn remove(log: &mut Log, shard: &str) {
    assert_eq!(remove_as_of(log, shard, log.state.removal_mark(shard).unwrap()), Verdict::Done);
}

fn unapplied(log: &Log, shard: &str) -> Vec<Key> {
    log.state.unapplied_parts(shard, Sequence(0)).filter_map(|(_, part)| Some(part?.transaction)).collect()
}

fn actor(log: &Log, key: KeyId) -> Option<&str> {
    let Status::Resolution(note) = &log.disk.get(&Resolution::actor_id(key))?.status else { panic!("it is no note") };
    note.by.as_deref()
}

fn outcome(log: &Log, key: &str) -> (Option<Decision>, bool, u64) {
    let TransactionStatus { decision, applied, written_off, .. } = log.transaction(key);
    (decision, applied, written_off)
}

/// "t" is on both shards, and would enqueue "ship".
fn with_one_open() -> (Log, Grant, Grant) {
    let mut log = Log::new();
    let (a, b) = (log.shard("a"), log.shard("b"));
    log.begin("t", TransactionSpec { jobs: vec![keyed("ship", job_in("q"))], ..across(&["a", "b"]) });
    (log, a, b)
}

#[test]
fn an_abort_decides_only_what_is_undecided() {
    let (mut log, a, b) = with_one_open();
    log.vote(a, 1, true);
    assert_eq!([abort(&mut log, "t"), abort(&mut log, "t")], [Verdict::Done, Verdict::Done]);
    log.vote(b, 1, true);
    assert_eq!(log.transaction("t").decision, Some(Decision::Abort(AbortCause::Operator)));
    assert_eq!((log.owed(a), log.job("ship"), actor(&log, id("t"))), (vec![(2, 1, Step::Abort)], None, Some("ann")));
    assert!(log.transaction("t").is_retryable());

    log.begin("u", across(&["a"]));
    log.vote(a, 3, true);
    abort(&mut log, "u");
    assert_eq!((log.transaction("u").decision, actor(&log, id("u"))), (Some(Decision::Commit), None));
}

#[test]
fn a_doubt_cannot_be_aborted_in_passing() {
    let (mut log, ..) = with_one_open();
    log.restore(plan(&log));
    assert_eq!(refused(abort(&mut log, "t")), Code::Invalid);
    assert_eq!(log.transaction("t").decision, None);
}

#[test]
fn a_removal_aborts_what_is_undecided_although_the_last_vote_overtakes_it() {
    let (mut log, a, b) = with_one_open();
    log.vote(b, 1, true);
    let votes = smallvec![(Sequence(1), Vote::new(true, Default::default()))];
    let vote = Command::ShardReport(
        shard_id(a),
        a.session,
        ShardReport { position: Sequence(1), votes, ..Default::default() },
    );
    let removal = Command::Order(Order::RemoveShard("b".into(), log.state.removal_mark("b").unwrap(), None));
    log.entry(Vec::new(), &[removal, vote]);
    log.acknowledge(a, 1);
    assert_eq!(outcome(&log, "t"), (Some(Decision::Abort(AbortCause::ShardRemoved)), true, 0));
    assert!(!log.transaction("t").is_retryable());
}

#[test]
fn a_commit_that_is_written_off_is_never_applied_and_its_job_never_starts() {
    let (mut log, a, b) = with_one_open();
    log.worker("w", &["q"], 1);
    log.vote(a, 1, true);
    log.vote(b, 1, true);
    assert_eq!(unapplied(&log, "b"), ["t"]);
    remove(&mut log, "b");
    for shard in [b, a] {
        log.acknowledge(shard, 1);
        assert_eq!(outcome(&log, "t"), (Some(Decision::Commit), false, 0b10));
    }
    let ship = log.job_status("ship").unwrap();
    assert!(matches!(ship.state, JobState::Lost(_)) && ship.attempts == 0 && ship.error.unwrap().contains("removed"));
    assert_eq!((log.state.open_transactions(), log.state.transaction_bytes()), (0, 0));
    assert_eq!(log.state.shard_removal("b").unwrap().written_off, 1);
}

#[test]
fn nothing_is_written_off_that_committed_after_the_listing() {
    let (mut log, a, b) = with_one_open();
    log.vote(b, 1, true);
    let before_commit = log.state.removal_mark("b").unwrap();
    log.vote(a, 1, true);
    assert_eq!(refused(remove_as_of(&mut log, "b", before_commit)), Code::Conflict);

    let after_commit = log.state.removal_mark("b").unwrap();
    log.begin("undecided", across(&["b"]));
    assert_eq!(remove_as_of(&mut log, "b", after_commit), Verdict::Done);
}

#[test]
fn a_removed_shards_name_is_refused_for_good_and_no_restore_waits_for_it() {
    let (mut log, ..) = with_one_open();
    remove(&mut log, "b");
    for _ in 0..2 {
        let claimed = log.run(open_shard(claim("b", 7, 1, Intent::StartIfFree), 0));
        assert!(matches!(claimed, Verdict::Dismissed(Dismissal::Quarantined(why)) if why.contains("by ann")));
        assert_eq!(refused(log.begin("new", across(&["b"]))), Code::Invalid);
        assert_eq!((log.state.shard_count(), log.state.review_shards().len()), (1, 1));
        log.restore(plan(&log));
        log.reopen();
        assert!(log.state.shards_owing_inventories().eq(["a"]));
    }
}

#[test]
fn a_doubt_on_a_shard_that_is_gone_is_still_for_a_person_to_settle() {
    // Had the other shard been set back too, it would also say that it was never asked.
    for (commit, held) in [(true, &[(1, "t", true)][..]), (false, &[])] {
        let (mut log, ..) = with_one_open();
        log.restore(plan(&log));
        let a = report(&mut log, "a", held.len() as u64, held);
        assert_eq!(refused(settle(&mut log, "t", commit)), Code::Invalid);

        assert_eq!(unapplied(&log, "b"), ["t"]);
        remove(&mut log, "b");
        assert_eq!(log.state.doubts().next().unwrap().parts[1], ("b".into(), Evidence::Removed));
        assert_eq!(settle(&mut log, "t", commit), Verdict::Done);
        log.acknowledge(a, 1);
        let aborted = (Some(Decision::Abort(AbortCause::Restored)), true, 0);
        assert_eq!(outcome(&log, "t"), if commit { (Some(Decision::Commit), false, 0b10) } else { aborted });
        assert_eq!(log.state.open_transactions(), 0);
    }
}

#[test]
fn a_backup_in_the_middle_of_a_removal_leaves_no_doubt() {
    let (mut log, ..) = with_one_open();
    log.begin("u", across(&["a", "b"]));
    log.configure(|settings| settings.steps_per_entry = 1);
    remove(&mut log, "b");
    assert_eq!(log.transaction("u").decision, None);
    log.restore(plan(&log));
    assert_eq!(log.transaction("u").decision, Some(Decision::Abort(AbortCause::ShardRemoved)));
}

/// Restores, inventories and removals overtake each other, since each entry does one step of their work.
#[test]
fn in_any_order_no_decision_changes_and_only_listed_parts_are_written_off() {
    const SHARDS: [&str; 3] = ["a", "b", "c"];
    let mut written_off_in_all = 0;
    for seed in 0..300 {
        let (mut log, mut random) = (Log::new(), fastrand::Rng::with_seed(seed));
        log.configure(|settings| settings.steps_per_entry = 1);
        let mut grants = SHARDS.map(|name| log.shard(name));
        let (mut decisions, mut listed) = (BTreeMap::<String, Option<Decision>>::new(), Vec::new());
        for step in 0..90 {
            let which = random.usize(..3);
            let (name, grant) = (SHARDS[which], grants[which]);
            let key = random.choice(decisions.keys()).cloned().unwrap_or_default();
            let parts = Vec::from_iter(log.state.unapplied_parts(name, Sequence(0)));
            let part = random.choice(&parts).map_or(0, |(number, _)| number.0);
            match random.u8(..if step < 40 { 14 } else { 22 }) {
                0..3 => {
                    if log.begin(&format!("t{step}"), across(&[name, SHARDS[random.usize(..3)]])) == Verdict::Accepted {
                        decisions.insert(format!("t{step}"), None);
                    }
                }
                3..11 => log.vote(grant, part, random.u8(..8) > 0),
                11..13 => log.acknowledge(grant, part),
                13 => _ = abort(&mut log, &key),
                14 => log.restore(plan(&log)),
                15..18 => {
                    let highest = log.state.next_delivery(shard_id(grant)).0 - 1;
                    if let Verdict::Opened(grant) =
                        log.run(open_shard(claim(name, step, 1, Intent::StartIfFree), highest))
                    {
                        grants[which] = grant;
                        let held = parts.iter().flat_map(|(_, part)| part).skip(random.usize(..2));
                        let held = Vec::from_iter(held.map(|it| (it.number.0, &*it.transaction, it.number.0 % 5 > 0)));
                        list(&mut log, grant, highest, &held, held.len() + random.usize(..3) / 2);
                    }
                }
                18..21 => _ = settle(&mut log, &key, random.bool()),
                _ if log.state.removal_mark(name).is_err() => {}
                _ => {
                    listed.extend(unapplied(&log, name));
                    remove(&mut log, name);
                }
            }
            for (key, known) in &mut decisions {
                let (decision, applied, written_off) = outcome(&log, key);
                assert!(known.is_none() || *known == decision, "seed {seed}");
                assert!(written_off == 0 || (!applied && listed.contains(&key.as_str().into())), "seed {seed}");
                *known = decision;
            }
        }

        log.finish_due_work();
        SHARDS.into_iter().for_each(|name| remove(&mut log, name));
        log.finish_due_work();
        Vec::from_iter(log.state.doubts()).iter().for_each(|doubt| _ = settle(&mut log, &doubt.key, false));
        log.finish_due_work();
        assert_eq!((log.state.open_transactions(), log.state.transaction_bytes()), (0, 0), "seed {seed}");
        assert!(log.state.shards().all(|shard| (shard.parts, shard.bytes) == (0, 0)), "seed {seed}");
        written_off_in_all += decisions.keys().filter(|key| log.transaction(key).written_off != 0).count();
    }
    assert!(written_off_in_all > 100);
}

#[test]
fn the_first_to_cancel_a_job_is_recorded_even_if_a_transaction_defers_that() {
    let mut log = Log::new();
    let shard = log.shard("a");
    log.worker("w", &["q"], 1);
    let key = key_made_at(log.wall);
    let job = KeyId::new(Kind::Job, &key);
    log.enqueue(&key, job_in("q"));
    log.begin("t", TransactionSpec { completes: completing(&key, log.dispatched()[0].token), ..across(&["a"]) });
    for name in ["ann", "bob"] {
        log.run(Command::CancelBy(job, None, name.into()));
    }
    log.vote(shard, 1, false);
    assert_eq!(log.run(Command::CancelBy(job, None, "cy".into())), Verdict::NotOpen);
    assert_eq!((log.job(&key), actor(&log, job)), (Some(JobState::Cancelled), Some("ann")));
    assert!(log.disk[&Resolution::actor_id(job)].expires.is_some());
}

#[test]
fn a_shards_trouble_is_told_until_it_claims_again() {
    let (mut log, a, b) = with_one_open();
    log.vote(a, 1, true);
    let told = |log: &Log| Vec::from_iter(log.state.hindrances_to(id("t")).map(|it| it.report.map(|(words, _)| words)));
    let trouble = Trouble { error: None, parts: vec![(Sequence(1), "locked".into())] };
    for shard in ["a", "b"] {
        log.run(Command::Order(Order::NoteTrouble(shard.into(), Box::new(trouble.clone()))));
    }
    assert_eq!(told(&log), [Some("locked".into())]);
    log.run(open_shard(claim("b", 1, 2, Intent::Resume(b.session)), 0));
    assert_eq!(told(&log), [None]);
}
