//! Wrong wall clocks: a client's, a lone replica's, and that of a machine that restores a backup.

use super::{restores::plan, *};

const MONTH: u64 = 30 * 86_400_000;
const LEAD: Duration = Duration::from_secs(10);

fn with_usual_lead() -> Log {
    let mut log = Log::new();
    log.configure(|settings| settings.key_lead = LEAD);
    log
}

fn submit(log: &mut Log, made: u64) -> Verdict {
    log.enqueue(&key_made_at(UnixMillis(made)), job_in("q"))
}

#[test]
fn no_key_that_a_fast_client_can_use_runs_again_after_a_restore() {
    let mut log = with_usual_lead();
    let backup = log.backup();
    assert_eq!(refused(submit(&mut log, START.0 + 10_001)), Code::Conflict);
    assert_eq!(submit(&mut log, START.0 + 10_000), Verdict::Accepted);

    log.stall(log.state.image().wait_before_restore());
    log.restore_from(backup, RestorePlan { now: log.wall, ..plan(&log) });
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
        log.wait(seconds(1));
        log.wall = UnixMillis(START.0 + MONTH + 13_000);
        assert_eq!(refused(submit(&mut log, START.0 + MONTH)), Code::KeyExpired);
        assert_eq!(submit(&mut log, START.0 + MONTH + 12_000), Verdict::Accepted);

        log.wall = START;
        log.wait(seconds(1));
        assert!(log.state.is_beyond_recall(KeyId::new(Kind::Job, &key_made_at(UnixMillis(START.0 + MONTH)))));
    }
}

#[test]
fn a_delayed_job_does_not_run_again_because_a_backup_seems_younger_than_it_is() {
    let mut log = Log::new();
    log.wall.0 += 65_000;
    log.enqueue("job", JobSpec { delay: seconds(64), retries: Retries::AtMostOnce, ..job_in("q") });
    log.restore(RestorePlan { now: log.wall, rerun_jobs: true, ..plan(&log) });
    assert!(matches!(log.job("job"), Some(JobState::Lost(_))));
}

#[test]
fn a_wrong_clock_at_a_clusters_start_leaves_no_trace_once_it_is_set() {
    for first_clock in [START.0 + MONTH, START.0 - MONTH] {
        let mut log = Log::at(UnixMillis(first_clock));
        refused(submit(&mut log, START.0));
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
    assert_eq!(submit(&mut log, START.0 + 2000), Verdict::Accepted);
}

fn next_token(log: &mut Log) -> Token {
    let worker = log.worker("w", &["q"], 1);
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

/// W4. Nothing tells this from a key that is new an hour earlier.
#[test]
#[should_panic(expected = "the key must not run again")]
fn known_issue_a_lone_restored_replica_with_a_slow_clock_takes_a_key_again() {
    let mut log = with_usual_lead();
    let backup = log.backup();
    log.wait(seconds(60));
    assert_eq!(submit(&mut log, START.0 + 60_000), Verdict::Accepted);
    log.wait(seconds(3600));

    log.restore_from(backup, RestorePlan { now: UnixMillis(START.0 + 40_000), ..plan(&log) });
    log.wait(seconds(20));
    assert_ne!(submit(&mut log, START.0 + 60_000), Verdict::Accepted, "the key must not run again");
}
