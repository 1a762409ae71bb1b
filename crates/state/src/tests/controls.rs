//! Concurrency keys, queues' limits and `run_at`. `model` has their arbitrary mixtures.

use super::*;

const MILLISECOND: Duration = Duration::from_millis(1);

fn parcel(limit: u32) -> JobSpec {
    JobSpec { concurrency: sharing("parcel", limit), ..job_in("q") }
}

fn limit(log: &mut Log, change: QueueChange) -> Verdict {
    log.run(Command::Order(Order::LimitQueue("q".into(), change)))
}

fn rate(per_s: f64) -> QueueChange {
    QueueChange { max_per_s: Some(Some(per_s)), ..Default::default() }
}

#[test]
fn jobs_that_share_a_key_start_in_the_order_saved_whatever_their_priorities_and_queues() {
    let mut log = Log::new();
    log.enqueue("first", parcel(2));
    log.enqueue("second", JobSpec { priority: 5, queue: "p".into(), ..parcel(2) });
    log.enqueue("third", JobSpec { priority: 9, ..parcel(2) });
    let worker = log.worker("w", &["p", "q"], 9);
    assert_eq!(log.started(), ["first", "second"]);
    let progress = log.state.progress(KeyId::new(Kind::Job, "third")).unwrap();
    assert_eq!(progress.waits_for, Awaited::ConcurrencyKey("parcel".into()));
    log.end(worker, 2, success());
    assert_eq!(log.started(), ["third"]);
}

#[test]
fn a_job_keeps_its_key_through_a_backoff_and_a_lost_worker_until_it_fails_for_good() {
    let mut log = Log::new();
    let worker = log.worker("w", &["q"], 9);
    log.enqueue("first", parcel(1));
    log.enqueue("second", parcel(1));
    log.end(worker, 1, failure());
    assert!(log.started().is_empty());
    log.wait(seconds(13));
    assert_eq!(log.started(), ["first"]);
    log.direct(Directive::ExpireWorker(worker));
    let worker = log.worker("other", &["q"], 9);
    assert_eq!(log.started(), ["first"]);
    log.end(worker, 1, failure());
    assert!(matches!(log.job("first"), Some(JobState::Failed(_))));
    assert_eq!(log.started(), ["second"]);
    assert_eq!(log.state.count_queues().by_name()["q"].failures, Failures { attempts: 3, jobs: 1 });
}

#[test]
fn a_job_that_waits_for_its_transaction_keeps_its_place_unless_it_is_delayed() {
    let mut log = Log::new();
    let (shard, worker) = (log.shard("a"), log.worker("w", &["q"], 9));
    let jobs = vec![keyed("delayed", JobSpec { delay: seconds(5), ..parcel(1) }), keyed("held", parcel(1))];
    log.begin("order", TransactionSpec { jobs, ..across(&["a"]) });
    log.vote(shard, 1, true);
    log.enqueue("later", parcel(1));
    assert!(log.started().is_empty());
    log.acknowledge(shard, 1);
    assert_eq!(log.started(), ["held"]);
    log.wait(seconds(5));
    log.enqueue("last", parcel(1));
    for (dispatch, next) in (1..).zip(["later", "delayed", "last"]) {
        log.end(worker, dispatch, success());
        assert_eq!(log.started(), [next]);
    }
}

#[test]
fn a_job_that_a_transaction_completes_frees_its_key_once_that_is_applied() {
    let mut log = Log::new();
    let shard = log.shard("a");
    log.worker("w", &["q"], 9);
    log.enqueue("first", parcel(1));
    let completes = completing("first", log.dispatched()[0].token);
    log.begin("done", TransactionSpec { completes, ..across(&["a"]) });
    log.vote(shard, 1, true);
    assert!(matches!(log.job("first"), Some(JobState::Succeeded(_))));
    log.enqueue("second", parcel(1));
    assert!(log.started().is_empty());
    log.acknowledge(shard, 1);
    assert_eq!(log.started(), ["second"]);

    let completes = completing("second", log.dispatched()[0].token);
    log.begin("no parts", TransactionSpec { completes, jobs: vec![keyed("third", parcel(1))], ..across(&[]) });
    assert_eq!(log.started(), ["third"]);
}

#[test]
fn a_hot_key_costs_the_jobs_behind_it_nothing() {
    let mut log = Log::new();
    log.keeps_restoring = false;
    log.enqueue_many("hot", 5000, |_| parcel(1));
    log.enqueue("other", JobSpec { concurrency: sharing("other", 1), ..job_in("q") });
    log.enqueue("plain", job_in("q"));
    log.worker("w", &["q"], 9);
    assert_eq!(log.started(), ["hot-0", "other", "plain"]);
    assert!(log.steps < 20, "{} steps", log.steps);
}

#[test]
fn a_pause_and_max_running_hold_through_an_election_and_a_restore() {
    let mut log = Log::new();
    limit(&mut log, QueueChange { paused: Some(true), max_running: Some(Some(2)), max_per_s: None });
    log.restore(restores::plan(&log));
    log.reopen();
    let worker = log.worker("w", &["q"], 9);
    log.enqueue_many("job", 5, |_| job_in("q"));
    assert!(log.started().is_empty() && !log.state.has_due_work() && log.state.next_timer().is_none());
    let awaited = |log: &Log| log.state.progress(KeyId::new(Kind::Job, "job-4")).unwrap().waits_for;
    assert_eq!(awaited(&log), Awaited::QueuePaused);

    limit(&mut log, QueueChange { paused: Some(false), ..Default::default() });
    assert_eq!((log.started().len(), awaited(&log)), (2, Awaited::QueueLimit));
    log.elect();
    assert!(log.started().is_empty());
    log.end(worker, 1, failure());
    assert_eq!(log.started(), ["job-2"]);
    limit(&mut log, QueueChange { max_running: Some(None), ..Default::default() });
    assert_eq!(log.started(), ["job-3", "job-4"]);
}

#[test]
fn a_rate_is_reached_and_not_passed_however_far_apart_the_entries_are() {
    for (per_s, millis_apart) in [(0.5, 70), (5., 1), (5., 90), (30., 7), (700., 1), (700., 100)] {
        let mut log = Log::new();
        log.keeps_restoring = per_s < 10.;
        log.enqueue_many("job", 5 * per_s as usize + 5, |_| job_in("q"));
        limit(&mut log, rate(per_s));
        log.worker("w", &["q"], 5000);
        let mut started = log.started().len();
        let entries = 200.min(4000 / millis_apart);
        for _ in 0..entries {
            log.wait(MILLISECOND * millis_apart);
            started += log.started().len();
        }
        let earned = per_s * f64::from(entries * millis_apart) / 1000.;
        assert!((earned..=earned + per_s / 10. + 1.).contains(&(started as f64)), "{started} at {per_s} a second");
    }
}

#[test]
fn an_outage_earns_a_tenth_of_a_seconds_burst_and_the_next_start_has_a_timer() {
    let mut log = Log::new();
    log.enqueue_many("job", 100, |_| job_in("q"));
    limit(&mut log, rate(50.));
    log.wait(seconds(1));
    log.worker("w", &["q"], 100);
    log.stall(seconds(60));
    log.elect();
    assert_eq!(log.started().len(), 6);
    assert_eq!(log.state.next_timer(), Some(log.state.time() + 20 * MILLISECOND));
    for change in [rate(50.), rate(49.), QueueChange { paused: Some(false), ..Default::default() }] {
        limit(&mut log, change);
        assert!(log.started().is_empty(), "setting a limit again earns nothing");
    }
    limit(&mut log, QueueChange { max_per_s: Some(None), ..Default::default() });
    assert_eq!(log.started().len(), 88);
}

#[test]
fn a_bad_limit_changes_nothing_and_lifted_limits_leave_nothing() {
    let mut log = Log::new();
    let none_running = QueueChange { max_running: Some(Some(0)), ..Default::default() };
    for bad in [0., -1., 1e10, f64::NAN, f64::INFINITY].map(rate).into_iter().chain([none_running]) {
        assert_eq!(refused(limit(&mut log, QueueChange { paused: Some(true), ..bad })), Code::Invalid);
    }
    assert!(log.state.count_queues().by_name().is_empty());
    limit(&mut log, rate(1e9));
    assert_eq!(log.state.count_queues().by_name()["q"].limits.max_per_s, Some(1e9));
    limit(&mut log, QueueChange { max_per_s: Some(None), ..Default::default() });
    assert!(log.state.queues.find("q").is_none());
}

#[test]
fn only_so_many_queues_can_have_limits() {
    let mut log = Log::new();
    let order = |number| Command::Order(Order::LimitQueue(format!("q-{number}").into(), rate(1.)));
    log.entry(Vec::new(), &Vec::from_iter((0..limits::LIMITED_QUEUES).map(order)));
    assert_eq!(refused(limit(&mut log, rate(1.))), Code::Overloaded);
    assert_eq!(log.run(Command::Order(Order::LimitQueue("q-0".into(), rate(2.)))), Verdict::Done);
}

#[test]
fn run_at_goes_by_the_wall_clock_and_a_delay_does_not() {
    let mut log = Log::new();
    log.worker("w", &["q"], 9);
    log.enqueue("past", JobSpec { run_at: Some(UnixMillis(5)), ..job_in("q") });
    assert_eq!(log.started(), ["past"]);
    log.enqueue("at", JobSpec { run_at: Some(START + seconds(60)), ..job_in("q") });
    assert_eq!(log.state.next_timer(), Some(log.state.time() + seconds(60)));
    log.enqueue("after", JobSpec { delay: seconds(30), ..job_in("q") });

    // Every replica is down, so the log's time stands still.
    log.wall = START + (seconds(60) - MILLISECOND);
    log.elect();
    assert!(log.started().is_empty());
    log.wait(MILLISECOND);
    assert_eq!(log.started(), ["at"]);
}

#[test]
fn a_restore_does_not_move_run_at() {
    let mut log = Log::new();
    log.enqueue("meanwhile", JobSpec { run_at: Some(START + seconds(100)), ..job_in("q") });
    log.enqueue("later", JobSpec { run_at: Some(START + seconds(900)), ..job_in("q") });
    log.restore(RestorePlan { now: START + seconds(600), ..restores::plan(&log) });
    assert!(matches!(log.job("meanwhile"), Some(JobState::Lost(_))));
    log.reopen();
    log.worker("w", &["q"], 9);
    log.wait(seconds(300) - MILLISECOND);
    assert!(log.started().is_empty());
    log.wait(MILLISECOND);
    assert_eq!(log.started(), ["later"]);
}

#[test]
fn slow_jobs_leave_a_slot_for_a_queue_that_waits_for_its_rate() {
    let mut log = Log::new();
    limit(&mut log, rate(1.));
    log.enqueue_many("quick", 3, |_| job_in("q"));
    log.enqueue_many("slow", 9, |_| job_in("slow"));
    let worker = log.worker("w", &["q", "slow"], 4);
    assert_eq!(log.started(), ["quick-0", "slow-0", "slow-1", "slow-2"]);
    for (dispatch, next) in [(1, "quick-1"), (5, "quick-2")] {
        log.end(worker, dispatch, success());
        log.wait(seconds(1));
        assert_eq!(log.started(), [next]);
    }
    log.end(worker, 6, success());
    assert_eq!(log.started(), ["slow-3"], "an empty queue keeps no slot");
}
