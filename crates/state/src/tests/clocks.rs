//! Wrong wall clocks: a client's, a lone replica's, and that of a machine that restores a backup.

use gavel_types::{ClusterVersion, Member};

use super::{restores::plan, *};

const MONTH: u64 = 30 * 86_400_000;
const LEAD: Duration = Duration::from_secs(10);

fn with_usual_lead() -> Log {
    let mut log = Log::raised();
    log.configure(|settings| settings.key_lead = LEAD);
    log
}

fn submit(log: &mut Log, made: u64) -> Verdict {
    log.enqueue(&key_made_at(UnixMillis(made)), job_in("q"))
}

#[test]
fn what_release_0_2_0_kept_holds_before_the_raise() {
    run_at_version_5(&[
        no_key_that_a_fast_client_can_use_runs_again_after_a_restore,
        a_restore_goes_by_the_new_replicas_clocks_and_not_by_the_restoring_machines,
        a_lone_restored_replica_with_a_slow_clock_takes_no_key_again,
        || drop(restored_after_fast_clocks()),
        keys_that_are_made_for_the_call_are_taken_whichever_clocks_are_wrong,
    ]);
}

#[test]
fn no_key_that_a_fast_client_can_use_runs_again_after_a_restore() {
    let mut log = with_usual_lead();
    let backup = log.backup();
    assert_eq!(submit(&mut log, START.0 + 10_000), Verdict::Accepted);

    log.restore_from(backup, RestorePlan { now: log.wall, ..plan(&log) });
    log.wait(Duration::from_millis(11_999));
    assert_eq!(refused(log.run(Command::Order(Order::Reopen(None)))), Code::Recovering);
    log.wait(Duration::from_millis(1));
    log.reopen();
    assert_eq!(refused(submit(&mut log, START.0 + 10_000)), Code::KeyExpired);
    assert_eq!(submit(&mut log, START.0 + 12_000), Verdict::Accepted);
}

#[test]
fn a_restore_goes_by_the_new_replicas_clocks_and_not_by_the_restoring_machines() {
    for restoring_clock in [START.0, START.0 + 2 * MONTH] {
        let mut log = with_usual_lead();
        let backup = log.backup();
        log.wait(Duration::from_millis(MONTH));
        assert_eq!(submit(&mut log, START.0 + MONTH), Verdict::Accepted);

        log.restore_from(backup, RestorePlan { now: UnixMillis(restoring_clock), ..plan(&log) });
        // The first replica leads alone by that clock, until the others outvote it.
        log.wait(seconds(12));
        log.wall = UnixMillis(START.0 + MONTH + 12_000);
        log.reopen();
        assert_eq!(refused(submit(&mut log, START.0 + MONTH)), Code::KeyExpired);
        assert_eq!(submit(&mut log, START.0 + MONTH + 12_000), Verdict::Accepted);

        log.wall = START;
        log.wait(seconds(1));
        assert_eq!(refused(submit(&mut log, START.0 + MONTH)), Code::KeyExpired);
    }
}

#[test]
fn a_wrong_clock_at_a_clusters_start_leaves_no_trace_once_it_is_set() {
    let at_each_version = |clock| [(clock, ClusterVersion::FIRST), (clock, ClusterVersion::SIXTH)];
    for (first_clock, version) in [START.0 + MONTH, START.0 - MONTH].into_iter().flat_map(at_each_version) {
        let mut log = Log::at(UnixMillis(first_clock));
        assert_eq!(submit(&mut log, START.0 - 1), Verdict::Accepted);
        log.raise_to(version);
        assert_eq!(log.state.horizon(), UnixMillis(0), "storage must be given no horizon that may yet fall");

        log.wall = START;
        assert_eq!(submit(&mut log, START.0), Verdict::Accepted);
        assert_eq!(log.state.horizon().0, START.0 - RETENTION.as_millis() as u64);
    }
}

#[test]
fn a_backup_whose_time_is_ahead_makes_a_cluster_that_takes_new_keys() {
    let mut log = Log::new();
    log.wall.0 += MONTH;
    log.wait(seconds(1));
    log.restore(RestorePlan { now: UnixMillis(START.0 + 2000), ..plan(&log) });
    log.reopen();
    assert_eq!(submit(&mut log, START.0 + 2000), Verdict::Accepted);
}

#[test]
fn new_keys_are_taken_however_long_the_replicas_clocks_are_fast() {
    let mut log = Log::new();
    log.wall.0 += MONTH;
    log.wait(seconds(1));
    for _ in 0..100 {
        let right_clock = log.wall.0 - MONTH;
        assert_eq!(submit(&mut log, right_clock), Verdict::Accepted);
        log.wait(RETENTION / 2);
    }
}

#[test]
fn the_horizon_makes_up_for_an_outage_once_a_client_has_confirmed_the_time() {
    let mut log = Log::new();
    submit(&mut log, START.0);
    log.wall.0 += 60_000;
    submit(&mut log, START.0 + 60_000);
    log.wait(seconds(480));
    assert_eq!(log.state.horizon().0, log.wall.0 - RETENTION.as_millis() as u64);
}

fn next_token(log: &mut Log) -> Token {
    let worker = log.worker("w", &["q"], 1);
    log.reopen();
    log.enqueue(&key_made_at(log.wall), job_in("q"));
    log.state.dispatches(worker).1[0].token
}

#[test]
fn epochs_and_tokens_keep_rising_after_a_restore_under_a_fast_clock() {
    for has_later_backup in [false, true] {
        let mut log = Log::new();
        let mut backup = log.backup();
        log.restore(RestorePlan { now: UnixMillis(START.0 + MONTH), ..plan(&log) });
        log.wall = START;
        log.wait(seconds(1));
        if has_later_backup {
            backup = log.backup();
        }
        (0..5).for_each(|_| log.elect());
        let token = next_token(&mut log);
        let epoch = log.state.epoch();

        log.restore_from(backup, RestorePlan { epoch_above: (!has_later_backup).then_some(epoch), ..plan(&log) });
        assert!(log.state.epoch() > epoch && next_token(&mut log) > token);
    }
}

#[test]
fn a_restore_that_is_repeated_with_the_same_epoch_above_reuses_no_number() {
    let mut log = Log::new();
    let epoch_above = Some(Epoch(START.0 + MONTH));
    let [first, second] = [log.backup(), log.backup()].map(|backup| {
        log.wait(seconds(60));
        log.restore_from(backup, RestorePlan { epoch_above, ..plan(&log) });
        [log.state.lineage().0, log.state.epoch().0, next_token(&mut log).0]
    });
    assert!(first.iter().zip(second).all(|(&first, second)| second > first), "{first:?}, and then {second:?}");
}

#[test]
fn a_restored_cluster_that_is_restored_under_a_slow_clock_reuses_no_token() {
    let voter = |id| Member { id: ReplicaId(id), name: format!("r{id}").into(), address: "r:1".into(), votes: true };
    let mut log = Log::new();
    log.restore(plan(&log));
    log.reopen();
    log.enqueue("rerun", job_in("q"));
    let (backup, backup_time) = (log.backup(), log.wall);

    // A day at 15,000 attempts a second.
    log.wait(seconds(86_400));
    log.state.head.counters.token.0 += 15_000 * 86_400;
    let (lost_token, right_clock) = (next_token(&mut log), plan(&log));

    let now = UnixMillis(backup_time.0 + 60_000);
    let others = vec![voter(2), voter(3)];
    log.restore_from(backup, RestorePlan { now, others: others.clone(), rerun_jobs: true, ..right_clock.clone() });
    let worker = log.worker("w", &["q"], 1);
    log.finish_due_work();
    log.wall = right_clock.now;
    for member in others {
        log.change_roster(&log.state.roster().unwrap().with(member));
    }
    log.wait(seconds(1));
    assert!(log.state.dispatches(worker).1[0].token > lost_token);
}

#[test]
fn a_lone_restored_replica_with_a_slow_clock_takes_no_key_again() {
    let mut log = with_usual_lead();
    let backup = log.backup();
    log.wait(seconds(60));
    assert_eq!(submit(&mut log, START.0 + 60_000), Verdict::Accepted);

    // The operator states the time, and the replica goes on by its own clock.
    log.restore_from(backup, RestorePlan { now: log.wall, is_time_checked: true, ..plan(&log) });
    log.wall = START;
    log.wait(seconds(20));
    assert_eq!(refused(submit(&mut log, START.0 + 60_000)), Code::Closed);
    log.reopen();
    assert_eq!(refused(submit(&mut log, START.0 + 60_000)), Code::KeyExpired);
}

/// Forty minutes after the restore of a cluster that was an hour fast, and took a key that was too.
fn restored_after_fast_clocks() -> Log {
    let mut log = with_usual_lead();
    let (backup, right_clock) = (log.backup(), plan(&log));
    log.wall.0 += 3_600_000;
    assert_eq!(submit(&mut log, START.0 + 3_600_000), Verdict::Accepted);

    log.restore_from(backup, right_clock);
    assert_eq!(refused(submit(&mut log, START.0 + 3_600_000)), Code::Closed);
    log.wait(seconds(2400));
    assert_eq!(refused(submit(&mut log, START.0 + 3_600_000)), Code::Closed);
    log
}

#[test]
fn a_key_from_a_lost_cluster_whose_time_was_fast_is_refused_until_its_time_comes() {
    let mut log = restored_after_fast_clocks();
    log.reopen();
    assert_eq!(refused(submit(&mut log, START.0 + 3_600_000)), Code::Conflict);
}

/// The lost cluster can have taken a key from any future, and to refuse them all is to refuse every key for good.
#[test]
#[should_panic(expected = "the key must not run again")]
fn known_issue_a_key_from_a_lost_cluster_whose_time_was_fast_runs_again_when_its_time_comes() {
    let mut log = restored_after_fast_clocks();
    log.reopen();
    log.wait(seconds(600));
    assert_ne!(submit(&mut log, START.0 + 3_600_000), Verdict::Accepted, "the key must not run again");
}

#[test]
fn a_key_that_is_dated_ahead_is_refused_at_first_use_unless_it_can_only_be_a_hash() {
    for (lead, is_taken) in [(10_000, true), (10_001, false), (24 * MONTH, false), (25 * MONTH, true)] {
        let key = key_made_at(UnixMillis(START.0 + lead));
        let spec = TransactionSpec { jobs: vec![keyed(&key, job_in("q"))], ..across(&[]) };
        let own = (KeyId::new(Kind::Transaction, "t"), "t");
        let screened = with_usual_lead().state.screen_keys(own, KeyOrigin::Unknown, None, &spec.jobs);
        assert_eq!(screened.is_ok(), is_taken, "{lead}");
        for verdict in [with_usual_lead().enqueue(&key, job_in("q")), with_usual_lead().begin("t", spec)] {
            assert_eq!(verdict, screened.clone().map_or_else(Verdict::Refused, |()| Verdict::Accepted));
        }
    }
}

#[test]
fn a_key_that_version_5_took_ahead_of_its_time_is_still_a_duplicate() {
    let mut log = Log::new();
    assert_eq!(submit(&mut log, START.0 + MONTH), Verdict::Accepted);
    log.raise_to(ClusterVersion::SIXTH);
    assert_eq!(submit(&mut log, START.0 + MONTH), Verdict::Duplicate);
}

fn submit_own_key(log: &mut Log, made: u64) -> Verdict {
    let key = key_made_at(UnixMillis(made));
    let spec = TransactionSpec { jobs: vec![keyed(&format!("{key}.job-0"), job_in("q"))], ..across(&[]) };
    let check = KeyCheck { origin: KeyOrigin::New, ..log.check(&spec.jobs) };
    log.run(Command::Begin(Keyed::new(Kind::Transaction, key.as_str().into(), spec), check))
}

#[test]
fn keys_that_are_made_for_the_call_are_taken_whichever_clocks_are_wrong() {
    for error in [-60_000, -20_000, 20_000, 60_000, MONTH as i64] {
        let mut log = with_usual_lead();
        submit(&mut log, START.0);
        assert_eq!(submit_own_key(&mut log, START.0.strict_add_signed(error)), Verdict::Accepted, "{error}");
    }
}

#[test]
#[should_panic(expected = "the key must not run again")]
fn known_issue_an_sdks_key_from_a_fast_clock_runs_again_if_another_client_resends_it() {
    let mut log = with_usual_lead();
    let backup = log.backup();
    assert_eq!(submit_own_key(&mut log, START.0 + 3_600_000), Verdict::Accepted);
    log.restore_from(backup, plan(&log));
    log.wait(seconds(12));
    log.reopen();
    log.wait(seconds(3000));
    let again = log.begin(&key_made_at(START + seconds(3600)), across(&[]));
    assert_ne!(again, Verdict::Accepted, "the key must not run again");
}

#[test]
fn a_first_timed_key_in_a_moment_of_fast_clocks_gets_no_right_key_refused() {
    for error in [RETENTION / 2, 2 * RETENTION, 5 * RETENTION] {
        let mut log = with_usual_lead();
        log.wait(2 * RETENTION);
        log.wall = log.wall + error;
        let fast_clock = log.wall.0;
        assert_eq!(submit(&mut log, fast_clock), Verdict::Accepted);
        log.wall = log.wall.saturating_sub(error);
        for _ in 0..20 {
            let nearly_expired = log.wall.saturating_sub(RETENTION) + seconds(1);
            assert_eq!(submit(&mut log, nearly_expired.0), Verdict::Accepted, "{error:?}");
            log.wait(RETENTION / 3);
        }
    }
}

#[test]
fn a_cluster_that_begins_with_fast_clocks_all_round_takes_right_keys() {
    let mut log = Log::new();
    log.wall.0 += MONTH;
    assert_eq!(submit(&mut log, START.0 + MONTH), Verdict::Accepted);
    assert_eq!(submit(&mut log, START.0), Verdict::Accepted);
}

/// Nothing tells this from a month's outage, after which one client's clock is a month slow.
#[test]
#[should_panic(expected = "a new key from a right clock must be taken")]
fn known_issue_fast_replicas_and_a_client_that_agrees_with_them_get_right_keys_refused() {
    let mut log = Log::new();
    submit(&mut log, START.0);
    log.wall.0 += MONTH;
    assert_eq!(submit(&mut log, START.0 + MONTH), Verdict::Accepted);
    log.wait(9 * RETENTION);
    let right_clock = log.wall.0 - MONTH;
    assert_eq!(submit(&mut log, right_clock), Verdict::Accepted, "a new key from a right clock must be taken");
}

#[test]
fn a_job_that_may_have_run_is_lost_if_either_of_a_backups_clocks_was_fast() {
    for (by_cluster, by_caller) in [(START + seconds(65), START), (START, START + seconds(65))] {
        let mut log = Log::at(by_cluster);
        log.enqueue("job", JobSpec { delay: seconds(64), retries: Retries::AtMostOnce, ..job_in("q") });
        let (now, backup_time_by_caller) = (START + seconds(70), Some(by_caller));
        log.restore(RestorePlan { now, backup_time_by_caller, is_time_checked: true, ..plan(&log) });
        assert!(matches!(log.job("job"), Some(JobState::Lost(_))), "a job that may have run must be lost");
    }
}

#[test]
#[should_panic(expected = "a job that may have run must be lost")]
fn known_issue_a_backup_whose_every_clock_was_fast_keeps_a_job_that_has_run() {
    let fast = START + seconds(65);
    let mut log = Log::at(fast);
    log.enqueue("job", JobSpec { delay: seconds(64), retries: Retries::AtMostOnce, ..job_in("q") });
    let (now, backup_time_by_caller) = (START + seconds(70), Some(fast));
    log.restore(RestorePlan { now, backup_time_by_caller, is_time_checked: true, ..plan(&log) });
    assert!(matches!(log.job("job"), Some(JobState::Lost(_))), "a job that may have run must be lost");
}

#[test]
fn a_job_that_may_have_run_is_lost_if_the_restoring_machine_was_slightly_slow() {
    let mut log = with_usual_lead();
    log.enqueue("job", JobSpec { delay: seconds(20), retries: Retries::AtMostOnce, ..job_in("q") });
    log.restore(RestorePlan { now: START + seconds(10), ..plan(&log) });
    log.wall = START + seconds(30);
    log.wait(seconds(12));
    log.reopen();
    log.finish_due_work();
    assert!(matches!(log.job("job"), Some(JobState::Lost(_))), "a job that may have run must be lost");
}

/// Restores a backup that is a moment old, and has a job for next week.
fn restore_next_weeks_job(by_cluster: UnixMillis, backup_time_by_caller: Option<UnixMillis>) {
    let day = seconds(86_400);
    let mut log = Log::at(by_cluster);
    log.enqueue("next week", JobSpec { delay: 7 * day, ..job_in("q") });
    log.restore(RestorePlan { now: START, backup_time_by_caller, ..plan(&log) });
    log.worker("w", &["q"], 1);
    log.reopen();
    log.wait(7 * day - seconds(600));
    assert_eq!(log.job("next week"), Some(JobState::Waiting), "a job must not start early");
    log.wait(seconds(1200));
    assert_ne!(log.job("next week"), Some(JobState::Waiting));
}

#[test]
fn a_delay_is_kept_if_either_of_a_backups_clocks_was_slow() {
    let slow = START.saturating_sub(seconds(2 * 86_400));
    restore_next_weeks_job(slow, Some(START));
    restore_next_weeks_job(START, Some(slow));
}

/// Nothing tells this from a backup that is two days older.
#[test]
#[should_panic(expected = "a job must not start early")]
fn known_issue_a_backup_whose_every_clock_was_slow_shortens_a_delay() {
    restore_next_weeks_job(START.saturating_sub(seconds(2 * 86_400)), None);
}
