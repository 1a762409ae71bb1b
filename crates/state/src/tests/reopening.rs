//! A restored cluster before and after it is reopened: which keys it takes, and what becomes of delayed jobs.

use gavel_types::Member;

use super::{
    restores::{plan, report, settle},
    *,
};

const DAY: Duration = Duration::from_secs(86_400);

fn submit(log: &mut Log, key: &str, origin: KeyOrigin) -> Verdict {
    log.run(Command::Enqueue(keyed(key, job_in("q")), KeyCheck { origin, ..log.check(&[]) }))
}

fn begin(log: &mut Log, key: &str, spec: TransactionSpec, origin: KeyOrigin) -> Verdict {
    let check = KeyCheck { origin, ..log.check(&spec.jobs) };
    log.run(Command::Begin(Keyed::new(Kind::Transaction, key.into(), spec), check))
}

fn with_job(key: &str) -> TransactionSpec {
    TransactionSpec { jobs: vec![keyed(key, job_in("other"))], ..across(&["a"]) }
}

fn restored() -> Log {
    let mut log = Log::new();
    log.restore(plan(&log));
    report(&mut log, "a", 0, &[]);
    log
}

fn reminder(delay: Duration) -> JobSpec {
    JobSpec { delay, retries: Retries::AtMostOnce, ..job_in("q") }
}

fn is_lost(log: &Log, key: &str) -> bool {
    matches!(log.job(key), Some(JobState::Lost(_)))
}

#[test]
fn unknown_keys_are_refused_until_it_is_reopened() {
    let mut log = restored();
    let while_closed = key_made_at(log.wall);
    for key in ["order-1", &while_closed, &key_made_at(log.wall + DAY), &key_made_at(UnixMillis(1))] {
        assert_eq!(refused(log.enqueue(key, job_in("q"))), Code::Closed, "{key}");
        assert_eq!(refused(log.begin(key, across(&["a"]))), Code::Closed, "{key}");
    }

    log.wait(seconds(1));
    log.reopen();
    assert_eq!(refused(log.enqueue(&while_closed, job_in("q"))), Code::KeyExpired);
    for key in ["order-1", &key_made_at(log.wall), &key_made_at(log.wall + DAY), &key_made_at(UnixMillis(1))] {
        assert_eq!(log.enqueue(key, job_in("q")), Verdict::Accepted, "{key}");
    }
}

#[test]
fn reopening_again_changes_nothing_and_another_restore_closes_it() {
    let mut log = restored();
    log.reopen();
    let key = key_made_at(log.wall);
    log.wait(seconds(1));
    log.reopen();
    assert_eq!(log.enqueue(&key, job_in("q")), Verdict::Accepted);

    log.restore(plan(&log));
    assert_eq!(refused(log.enqueue("order-1", job_in("q"))), Code::Closed);
}

#[test]
fn a_key_that_was_made_for_the_call_is_taken_at_once_and_covers_only_the_job_keys_that_come_from_it() {
    let mut log = restored();
    let from_slow_clock = key_made_at(START);
    assert_eq!(submit(&mut log, &from_slow_clock, KeyOrigin::New), Verdict::Accepted);
    assert_eq!(refused(begin(&mut log, "t", with_job("ship"), KeyOrigin::New)), Code::Closed);
    assert_eq!(refused(begin(&mut log, "t", with_job("u.job-0"), KeyOrigin::New)), Code::Closed);
    assert_eq!(begin(&mut log, "t", with_job("t.job-0"), KeyOrigin::New), Verdict::Accepted);
}

/// It may be a late copy of a request that has run, and been forgotten since.
#[test]
fn even_a_key_that_was_made_for_the_call_expires() {
    let mut log = restored();
    let key = key_made_at(log.wall);
    log.wait(2 * RETENTION);
    assert_eq!(refused(submit(&mut log, &key, KeyOrigin::New)), Code::KeyExpired);
}

#[test]
fn a_key_that_was_sent_to_another_lineage_is_refused_for_good() {
    let mut log = restored();
    log.reopen();
    assert_eq!(refused(submit(&mut log, "order-1", KeyOrigin::OtherLineage)), Code::KeyExpired);
}

#[test]
fn version_5_takes_every_transaction_in_its_log_that_completes_a_current_attempt() {
    for origin in [KeyOrigin::Unknown, KeyOrigin::OtherLineage] {
        let mut log = restored();
        log.worker("w", &["q"], 1);
        submit(&mut log, "job", KeyOrigin::New);
        let token = log.dispatched()[0].token;
        let finish = |token| TransactionSpec { completes: completing("job", token), ..with_job("ship") };
        refused(begin(&mut log, "finish", finish(Token(1)), origin));
        assert_eq!(begin(&mut log, "finish", finish(token), origin), Verdict::Accepted);
    }
}

#[test]
fn completing_an_attempt_shows_only_the_keys_that_have_its_token_to_be_new() {
    for (key, job, origin, refusal) in [
        ("charge", "ship-TOKEN", KeyOrigin::Unknown, Some(Code::Closed)),
        ("charge", "ship-TOKEN", KeyOrigin::OtherLineage, Some(Code::KeyExpired)),
        ("charge", "ship", KeyOrigin::New, Some(Code::Closed)),
        ("charge-TOKEN", "ship", KeyOrigin::Unknown, Some(Code::Closed)),
        ("charge-TOKEN", "ship-TOKEN", KeyOrigin::Unknown, None),
        ("charge", "charge.job-0", KeyOrigin::New, None),
    ] {
        let mut log = restored();
        log.raise_to(gavel_types::ClusterVersion::SIXTH);
        log.worker("w", &["q"], 1);
        submit(&mut log, "job", KeyOrigin::New);
        let token = log.dispatched()[0].token;
        let [key, job] = [key, job].map(|key| key.replace("TOKEN", &token.to_string()));
        let finish = TransactionSpec { completes: completing("job", token), ..with_job(&job) };
        let screened =
            log.state.screen_keys((KeyId::new(Kind::Transaction, &key), &key), origin, Some(token), &finish.jobs);
        assert_eq!(screened.as_ref().err().map(|it| it.code), refusal, "{key} {job}");
        assert_eq!(
            begin(&mut log, &key, finish, origin),
            screened.map_or_else(Verdict::Refused, |()| Verdict::Accepted)
        );
    }
}

#[test]
fn a_job_that_a_doubt_would_complete_keeps_its_concurrency_key_and_ends_by_the_verdict() {
    for commit in [true, false] {
        let mut log = Log::new();
        log.raise_to(gavel_types::ClusterVersion::SIXTH);
        log.shard("a");
        log.worker("w", &["q"], 2);
        for key in ["first", "second"] {
            log.enqueue(key, JobSpec { concurrency: sharing("k", 1), ..job_in("q") });
        }
        let token = log.state.head.counters.token;
        log.begin("finish", TransactionSpec { completes: completing("first", token), ..across(&["a"]) });
        for _ in 0..2 {
            log.restore(RestorePlan { rerun_jobs: true, ..plan(&log) });
        }
        log.worker("w", &["q"], 2);
        let shard = report(&mut log, "a", 1, &[(1, "finish", true)]);
        assert!(matches!(log.job("first"), Some(JobState::Held(_))), "it must not be there to retry");
        assert_eq!(refused(log.cancel("first")), Code::Invalid);
        assert_eq!(log.state.progress(KeyId::new(Kind::Job, "first")).unwrap().waits_for, Awaited::Settlement);

        settle(&mut log, "finish", commit);
        log.finish_due_work();
        if commit {
            assert!(matches!(log.job("first"), Some(JobState::Succeeded(_))));
            assert_eq!(log.job("second"), Some(JobState::Waiting));
            log.acknowledge(shard, 1);
        } else {
            assert!(matches!(log.job("first"), Some(JobState::Lost(_))));
        }
        assert_eq!(log.job("second"), Some(JobState::Running));
    }
}

#[test]
fn a_key_that_a_gateway_sent_to_the_lost_cluster_stays_refused_through_a_later_restore() {
    let note = |digests| Command::Order(Order::NoteLostKeys(digests));
    let digests = |keys: [&str; 3]| keys.map(|key| crate::key_digest(KeyId::new(Kind::Job, key))).to_vec();
    let mut log = restored();
    log.raise_to(gavel_types::ClusterVersion::SIXTH);
    for keys in [["b", "d", "b"], ["a", "d", "c"]] {
        assert_eq!(log.run(note(digests(keys))), Verdict::Done);
    }
    let too_many = (0..1u64 << 21).map(u64::to_be_bytes).collect();
    assert_eq!(refused(log.state.note_lost_keys(too_many)), Code::Invalid);

    log.restore(plan(&log));
    report(&mut log, "a", 0, &[]);
    log.wait(seconds(20));
    log.reopen();
    for key in ["a", "b", "c", "d"] {
        assert_eq!(refused(submit(&mut log, key, KeyOrigin::Unknown)), Code::KeyExpired);
        assert_eq!(refused(begin(&mut log, "new", with_job(key), KeyOrigin::Unknown)), Code::KeyExpired);
    }
    assert_eq!(submit(&mut log, "e", KeyOrigin::Unknown), Verdict::Accepted);
}

#[test]
fn it_is_not_reopened_without_its_replicas_or_against_the_operators_clock() {
    let other = Member { id: ReplicaId(2), name: "b".into(), address: "b:1".into(), votes: true };
    let mut log = Log::new();
    log.restore(RestorePlan { others: vec![other.clone()], ..plan(&log) });
    assert_eq!(refused(log.run(Command::Order(Order::Reopen(None)))), Code::Recovering);

    log.change_roster(&log.state.roster().unwrap().with(other));
    for time in [log.wall + seconds(61), log.wall.saturating_sub(seconds(61))] {
        assert_eq!(refused(log.run(Command::Order(Order::Reopen(Some(time))))), Code::Invalid);
    }
    assert_eq!(log.run(Command::Order(Order::Reopen(Some(log.wall + seconds(60))))), Verdict::Done);
    assert_eq!(log.state.restoration().unwrap().cut_off(), Some(log.wall + seconds(60)));
}

#[test]
fn a_job_that_is_not_due_keeps_its_time_by_the_wall_clock() {
    for rerun_jobs in [false, true] {
        let mut log = Log::new();
        log.enqueue("next week", JobSpec { delay: 7 * DAY, ..job_in("q") });
        log.restore(RestorePlan { now: START + DAY, is_time_checked: true, rerun_jobs, ..plan(&log) });
        // Its first replica is started a day later.
        log.wall = START + 2 * DAY;
        log.worker("w", &["q"], 1);
        log.reopen();

        log.wait(5 * DAY);
        assert_eq!(log.job("next week"), Some(JobState::Waiting));
        log.wait(seconds(1));
        assert_eq!(log.job("next week"), Some(JobState::Running));
    }
}

#[test]
fn a_job_that_falls_due_while_it_is_closed_waits_and_can_be_cancelled() {
    let mut log = Log::new();
    log.enqueue("was due", reminder(seconds(599)));
    log.enqueue("kept", reminder(seconds(601)));
    log.enqueue("cancelled", reminder(seconds(601)));
    log.restore(plan(&log));
    assert!(is_lost(&log, "was due"));
    log.worker("w", &["q"], 2);
    log.wait(DAY);
    assert_eq!(log.job("kept"), Some(JobState::Waiting));

    log.cancel("cancelled");
    log.reopen();
    assert_eq!(log.started(), ["kept"]);
    assert_eq!(log.state.restoration().unwrap().held_jobs(), 0);
}

#[test]
fn a_backup_of_a_closed_cluster_still_knows_when_its_jobs_are_due() {
    let mut log = Log::new();
    log.enqueue("soon", reminder(seconds(900)));
    log.enqueue("later", reminder(seconds(1500)));
    log.restore(plan(&log));
    log.restore(plan(&log));
    assert!(is_lost(&log, "soon"), "the first restored cluster may have been reopened");
    log.worker("w", &["q"], 1);
    log.reopen();
    log.wait(seconds(300));
    assert_eq!(log.job("later"), Some(JobState::Waiting));
    log.wait(seconds(1));
    assert_eq!(log.job("later"), Some(JobState::Running));
}

#[test]
fn a_job_that_only_a_slow_restoring_clock_took_for_not_due_is_lost() {
    let mut log = Log::new();
    log.enqueue("has run", reminder(DAY));
    log.enqueue("next week", reminder(7 * DAY));
    log.restore(plan(&log));
    log.wall = START + 2 * DAY;
    log.worker("w", &["q"], 1);
    log.reopen();
    assert!(is_lost(&log, "has run"));
    assert_eq!(log.job("next week"), Some(JobState::Waiting));
}

#[test]
fn a_backup_whose_time_is_still_to_come_shows_no_job_not_to_be_due() {
    let mut log = Log::at(START + 2 * DAY);
    log.enqueue("job", reminder(DAY));
    log.restore(RestorePlan { now: START, ..plan(&log) });
    assert!(is_lost(&log, "job"));
}

#[test]
fn held_jobs_are_released_a_few_at_a_time() {
    let mut log = Log::new();
    log.configure(|settings| settings.steps_per_entry = 4);
    (0..20).for_each(|number| _ = log.enqueue(&number.to_string(), reminder(DAY)));
    log.restore(plan(&log));
    log.reopen();
    assert_eq!(log.state.restoration().unwrap().held_jobs(), 18);
    assert_eq!(log.finish_due_work(), 9);
}

#[test]
fn a_key_that_a_shard_holds_from_two_transactions_is_not_committed() {
    let mut log = Log::new();
    log.shard("a");
    log.begin("in backup", across(&["a"]));
    log.restore(plan(&log));
    let held = [(1, "in backup"), (2, "in backup"), (4, "later"), (6, "two parts"), (7, "two parts"), (9, "later")];
    let a = report(&mut log, "a", 9, &held.map(|(part, key)| (part, key, true)));
    for key in ["in backup", "later"] {
        assert_eq!(refused(settle(&mut log, key, true)), Code::Invalid, "{key}");
    }
    assert_eq!(settle(&mut log, "two parts", true), Verdict::Done);
    assert_eq!(settle(&mut log, "later", false), Verdict::Done);
    let steps = Vec::from_iter(log.owed(a).into_iter().map(|(_, part, step)| (part, step)));
    assert_eq!(steps, [(6, Step::Commit), (7, Step::Commit), (4, Step::Abort), (9, Step::Abort)]);
}

/// Its part would be numbered next, and after another restore the two would pass for one transaction.
#[test]
fn a_shard_is_never_sent_a_second_transaction_under_a_key_that_it_holds() {
    let mut log = Log::new();
    log.configure(|settings| settings.steps_per_entry = 4);
    log.shard("a");
    log.restore(plan(&log));
    log.reopen();
    let mut codes = vec![refused(log.begin("20", across(&["a"])))];
    let keys = Vec::from_iter((1..=20).map(|number: u64| number.to_string()));
    report(&mut log, "a", 20, &Vec::from_iter((1..).zip(&keys).map(|(part, key)| (part, key.as_str(), true))));
    codes.extend((0..40).map(|_| refused(log.begin("20", across(&["a"])))));
    assert_eq!(codes[10], Code::ShardUnavailable, "the list must take many entries");
    codes.dedup();
    assert_eq!(codes, [Code::ShardUnavailable, Code::KeyExpired]);
}

#[test]
fn a_shard_that_lists_a_committed_key_twice_applies_it_once() {
    let mut log = Log::new();
    log.restore(plan(&log));
    report(&mut log, "a", 1, &[(1, "t", true)]);
    settle(&mut log, "t", true);
    let late = report(&mut log, "late", 5, &[(1, "t", true), (5, "t", true)]);
    assert_eq!(log.owed(late), [(6, 1, Step::Commit), (7, 5, Step::Abort)]);
}

#[test]
fn a_key_that_a_shard_has_listed_is_refused_in_any_case() {
    let key = "919108f7-52D1-4320-9bac-f847db4148a8";
    let mut log = Log::new();
    log.restore(plan(&log));
    report(&mut log, "a", 1, &[(1, key, true)]);
    log.reopen();
    for key in [key.into(), key.to_lowercase(), key.to_uppercase(), key.replace('f', "F")] {
        assert_eq!(refused(log.begin(&key, across(&["a"]))), Code::KeyExpired, "{key}");
    }
    assert_eq!(settle(&mut log, key, true), Verdict::Done);
}

#[test]
fn a_held_job_shows_its_due_time_and_is_not_counted_once_it_is_cancelled() {
    let mut log = Log::new();
    log.enqueue("job", reminder(DAY));
    let (id, due) = (KeyId::new(Kind::Job, "job"), log.wall + DAY);
    log.restore(plan(&log));
    let waits_for = log.state.progress(id).unwrap().waits_for;
    assert!(matches!(waits_for, crate::Awaited::Reopening(at) if (due..due + seconds(1)).contains(&at)));
    log.run(Command::Cancel(id));
    assert_eq!(log.state.restoration().unwrap().held_jobs(), 0);
}

/// A retry's due time is worked out from when the job was saved.
#[test]
fn the_delay_of_a_doubts_job_does_not_begin_again_when_it_is_settled() {
    let mut log = Log::new();
    log.shard("a");
    log.begin("t", TransactionSpec { jobs: vec![keyed("job", reminder(7 * DAY))], ..across(&["a"]) });
    let begun = log.wall;
    log.restore(RestorePlan { now: log.wall + DAY, ..plan(&log) });
    report(&mut log, "a", 1, &[(1, "t", true)]);
    settle(&mut log, "t", true);
    assert!(is_lost(&log, "job"));
    assert_eq!(log.disk[&KeyId::new(Kind::Job, "job")].times().saved, begun);
}

/// What format 4 had when it had restored an empty cluster at `START`, and had then run for a minute, or not at all.
fn restored_by_format_4(has_run: bool) -> State {
    use gavel_format4 as old;
    let first = old::convert(&Member { id: ReplicaId(1), name: "a".into(), address: "a:1".into(), votes: true });
    let (now, horizon) = (old::UnixMillis(START.0), old::UnixMillis(0));
    let plan =
        old::state::RestorePlan { now, first, others: Vec::new(), horizon, rerun_jobs: false, epoch_above: None };
    let (old::Snapshot { term, image }, _) = old::state::State::default().image().restore_from_backup(plan);
    let mut state = old::state::State::restore(image);
    if has_run {
        let (time, wall) = (old::LogTime(60_000_000), old::UnixMillis(START.0 + 60_000));
        let batch = old::state::Batch { time, wall, directives: Vec::new(), parcels: Vec::new() };
        for (index, data) in [(1, Default::default()), (2, batch.encode())] {
            let position = old::Position { epoch: term, index: old::Index(index) };
            state.apply(&old::consensus::Entry { position, data }, old::BootId(0), &mut Default::default());
        }
    }
    State::restore(crate::Snapshot::from(old::Snapshot { term, image: state.image() }).image.upgraded())
}

#[test]
fn a_cluster_that_format_4_restored_keeps_its_cut_off_and_is_closed_only_if_it_never_served() {
    let judge = |state: &State, key: &str| {
        state.check_unused(KeyId::new(Kind::Job, key), key, KeyOrigin::Unknown).map_err(|refusal| refusal.code)
    };
    let served = restored_by_format_4(true);
    assert_eq!(judge(&served, &key_made_at(UnixMillis(START.0 - 1))), Err(Code::KeyExpired));
    assert_eq!([key_made_at(START).as_str(), "order-1"].map(|key| judge(&served, key)), [Ok(()), Ok(())]);
    assert_eq!(judge(&restored_by_format_4(false), "order-1"), Err(Code::Closed));
}
