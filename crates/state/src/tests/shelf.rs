//! What goes on the shelf, when it is read, and what a restore makes of it. `model` checks the order of shelved jobs.

use super::*;

const HOT_JOBS: usize = 64;
const HOUR: Duration = Duration::from_secs(3600);

fn shelving() -> Log {
    let mut log = Log::new();
    log.configure(|settings| *settings = with_shelf(HOT_JOBS, 4));
    log
}

pub(super) fn backlog(count: usize, spec: impl Fn(usize) -> JobSpec) -> Log {
    let mut log = shelving();
    log.enqueue_many("job", count, spec);
    log.wait(Duration::ZERO);
    log.finish_due_work();
    assert!(log.state.shelved_jobs() >= count - HOT_JOBS / 2);
    log
}

fn locate(log: &Log, key: &str) -> Whereabouts {
    let id = KeyId::new(Kind::Job, key);
    log.state.locate(id, log.shelved(id).as_ref(), log.state.applied())
}

/// Reads pages until none is wanted. Returns what the latest entry and those have started.
pub(super) fn settle(log: &mut Log) -> Vec<Key> {
    let mut started = log.started();
    while log.take_due_step() {
        started.extend(log.started());
    }
    started
}

pub(super) fn names(numbers: impl IntoIterator<Item = usize>) -> Vec<Key> {
    numbers.into_iter().map(|number| format!("job-{number}").into()).collect()
}

fn is_lost(log: &Log, key: &Key) -> bool {
    matches!(log.job(key), Some(JobState::Lost(_)))
}

#[test]
fn a_queue_that_keeps_up_is_not_shelved_beside_one_that_does_not() {
    let mut log = shelving();
    log.enqueue_many("short", 3, |_| job_in("short"));
    log.enqueue_many("job", 200, |_| job_in("q"));
    log.wait(seconds(5));
    log.wait(Duration::ZERO);
    let summaries = log.state.count_queues().by_name();
    assert_eq!((summaries["short"].shelved, summaries["q"].shelved, summaries["q"].ready), (0, 196, 200));
    assert!(log.wanted_pages(1).is_empty());
    assert_eq!(log.state.job_catalog().oldest_ready()["q"], START);
}

#[test]
fn a_look_up_from_before_a_job_was_shelved_does_not_let_its_key_in_again() {
    let mut log = backlog(80, |_| job_in("q"));
    let early = KeyCheck { through: Index(log.state.applied().0 - 1), ..log.check(&[]) };
    assert_eq!(log.run(Command::Enqueue(keyed("job-70", job_in("q")), early)), Verdict::CheckAgain);
    assert_eq!(log.state.locate(KeyId::new(Kind::Job, "job-70"), None, early.through), Whereabouts::Moved);
    assert_eq!(
        ["job-0", "job-70", "other"].map(|key| locate(&log, key)),
        [Whereabouts::InMemory, Whereabouts::Shelved, Whereabouts::Absent]
    );
}

#[test]
fn a_shelved_job_is_cancelled_once_and_a_page_of_cancelled_jobs_is_freed() {
    let mut log = backlog(80, |_| JobSpec { delay: HOUR, ..job_in("q") });
    let cancellation = log.cancellation(KeyId::new(Kind::Job, "job-70"));
    assert_eq!(log.entry(Vec::new(), &[cancellation.clone(), cancellation]), [Verdict::Done, Verdict::CheckAgain]);
    assert_eq!(log.job("job-70"), Some(JobState::Cancelled));
    for key in names(0..80) {
        log.cancel(&key);
    }
    log.finish_due_work();
    assert_eq!((log.state.shelf_bytes(), log.state.queues.len()), (0, 0));
}

#[test]
fn a_timers_page_is_read_shortly_before_it_is_due_so_that_the_job_starts_on_time() {
    for by_wall in [false, true] {
        let mut log = backlog(100, |number| match seconds(10 + 10 * number as u64) {
            wait if by_wall => JobSpec { run_at: Some(START + wait), ..job_in("q") },
            delay => JobSpec { delay, ..job_in("q") },
        });
        log.worker("w", &["q"], 100);
        for key in names(0..20) {
            log.wait(seconds(5));
            assert!(log.wanted_pages(1).is_empty());
            log.wait(seconds(4));
            assert!(settle(&mut log).is_empty());
            log.wait(seconds(1));
            assert_eq!(log.started(), [key]);
        }
    }
}

#[test]
fn on_full_disks_jobs_that_fall_due_stay_on_the_shelf_until_a_worker_needs_them() {
    let read_pages = |log: &mut Log| {
        let mut started = log.started();
        loop {
            let Some((number, _)) = log.state.pages_to_read(true).next() else { return started };
            log.entry(vec![Directive::Unshelve(log.pages[number.0 as usize].clone())], &[]);
            started.extend(log.started());
        }
    };
    let mut log = backlog(100, |number| JobSpec { delay: seconds(10 + number as u64), ..job_in("q") });
    let shelved = log.state.shelved_jobs();
    for _ in 0..120 {
        log.wait(seconds(1));
        read_pages(&mut log);
        assert_eq!(log.state.shelved_jobs(), shelved);
    }
    log.worker("w", &["q"], 100);
    assert_eq!(read_pages(&mut log), names(0..100));
}

#[test]
fn on_full_disks_jobs_that_fall_due_behind_a_held_key_stay_on_the_shelf() {
    let spec = |number| JobSpec { delay: seconds(10 + number as u64), concurrency: sharing("key", 1), ..job_in("q") };
    let mut log = backlog(100, spec);
    log.enqueue("holder", JobSpec { concurrency: sharing("key", 1), ..job_in("other") });
    let shelved = log.state.shelved_jobs();
    for _ in 0..120 {
        log.wait(seconds(1));
        let wanted = log.state.pages_to_read(true).next();
        let page = wanted.map(|(number, _)| Directive::Unshelve(log.pages[number.0 as usize].clone()));
        log.entry(Vec::from_iter(page), &[]);
        assert!(log.state.shelved_jobs() + HOT_JOBS / 4 >= shelved);
    }
}

#[test]
fn on_full_disks_jobs_that_fall_due_behind_many_held_keys_stay_on_the_shelf() {
    let spec = |queue, number: usize| JobSpec { concurrency: sharing(&number.to_string(), 1), ..job_in(queue) };
    let mut log = backlog(100, |number| JobSpec { delay: HOUR, ..spec("q", number) });
    log.enqueue_many("holder", 100, |number| spec("other", number));
    log.wait(HOUR);
    log.finish_due_work();
    let mut pages_read = 0;
    for _ in 0..40 {
        log.wait(seconds(1));
        let wanted = log.state.pages_to_read(true).next();
        let page = wanted.map(|(number, _)| Directive::Unshelve(log.pages[number.0 as usize].clone()));
        pages_read += usize::from(page.is_some());
        log.entry(Vec::from_iter(page), &[]);
    }
    assert!(pages_read <= 4, "{pages_read} pages were read");
}

#[test]
fn on_full_disks_a_keys_holder_is_retried_from_behind_the_pages_that_wait_for_it() {
    for is_shelved in [false, true] {
        let spec = |delay| JobSpec { delay, concurrency: sharing("key", 1), ..job_in("q") };
        let mut log = shelving();
        log.raise_to(ClusterVersion::NEWEST);
        let worker = log.worker("w", &["q"], 1);
        let add_backlog = |log: &mut Log| {
            log.enqueue_many("job", 100, |_| spec(seconds(10)));
            log.wait(Duration::ZERO);
            log.finish_due_work();
        };
        log.enqueue("holder", spec(Duration::ZERO));
        if !is_shelved {
            add_backlog(&mut log);
        }
        log.end(worker, 1, Ending::Snoozed(seconds(30)));
        if is_shelved {
            add_backlog(&mut log);
        }
        assert_eq!(locate(&log, "holder"), if is_shelved { Whereabouts::Shelved } else { Whereabouts::InMemory });

        let shelved = log.state.shelved_jobs();
        for _ in 0..35 {
            log.wait(seconds(1));
            let wanted = log.state.pages_to_read(true).next();
            let page = wanted.map(|(number, _)| Directive::Unshelve(log.pages[number.0 as usize].clone()));
            log.entry(Vec::from_iter(page), &[]);
        }
        assert_eq!(log.job("holder"), Some(JobState::Running));
        assert!(log.state.shelved_jobs() + HOT_JOBS / 4 >= shelved);
    }
}

#[test]
fn on_full_disks_a_line_whose_jobs_go_by_both_clocks_in_two_queues_drains() {
    let mut log = backlog(200, |number| {
        let spec = JobSpec { concurrency: sharing("key", 1), ..job_in(["a", "b"][number % 2]) };
        let wait = seconds(10 + number as u64);
        if number % 3 == 0 { JobSpec { run_at: Some(START + wait), ..spec } } else { JobSpec { delay: wait, ..spec } }
    });
    log.wait(HOUR);
    let worker = log.worker("w", &["a", "b"], 1);
    for (dispatch, key) in (1..).zip(names(0..200)) {
        log.wait(seconds(1));
        loop {
            let Some((number, _)) = log.state.pages_to_read(true).next() else { break };
            log.entry(vec![Directive::Unshelve(log.pages[number.0 as usize].clone())], &[]);
        }
        assert_eq!(log.job(&key), Some(JobState::Running), "{key}");
        log.end(worker, dispatch, success());
    }
}

#[test]
fn a_late_page_holds_up_only_its_own_queue() {
    let mut log = backlog(100, |_| JobSpec { delay: HOUR, ..job_in("q") });
    log.worker("w", &["p", "q"], 200);
    log.enqueue("behind", JobSpec { delay: HOUR + seconds(1), ..job_in("q") });
    log.enqueue("beside", JobSpec { delay: HOUR + seconds(1), ..job_in("p") });
    log.wait(HOUR);
    assert_eq!(log.started(), names(0..4));
    log.wait(seconds(1));
    assert_eq!(log.started(), ["beside"]);
    assert!(!log.state.has_due_work(), "no entries are spent on waiting");
    assert_eq!(settle(&mut log)[1..], [names(4..100), vec!["behind".into()]].concat());
}

#[test]
fn a_full_shelf_refuses_the_queue_that_filled_it_and_no_other() {
    let mut log = Log::new();
    let shelf_bytes = 200 << 10;
    log.configure(|settings| *settings = ClusterSettings { shelf_bytes, ..with_shelf(8, 4) });
    let refusal = (0..1000).find_map(|number| match log.enqueue(&format!("job-{number}"), job_in("q")) {
        Verdict::Refused(refusal) => Some(refusal),
        _ => None,
    });
    let Refusal { code, detail } = refusal.expect("the shelf is bounded");
    assert!(code == Code::Overloaded && detail.contains("\"q\"") && detail.contains("--shelf-gib"), "{detail}");
    assert!((shelf_bytes / 2..shelf_bytes).contains(&log.state.shelf_bytes()));
    assert_eq!(log.enqueue("other", job_in("p")), Verdict::Accepted);

    let waiting = log.state.open_jobs() - 1;
    log.worker("w", &["q"], 1000);
    assert_eq!(settle(&mut log), names(0..waiting));
    assert_eq!(log.enqueue("again", job_in("q")), Verdict::Accepted);
}

#[test]
fn a_listing_reads_only_the_pages_that_it_needs_and_can_stop_early() {
    let log = backlog(200, |_| job_in("q"));
    let mut scan = log.state.job_catalog().scan(JobFilter::default(), 100, 6);
    for _ in 0..2 {
        scan.add_page(&log.pages[scan.next_page().unwrap().0 as usize]);
    }
    assert_eq!(scan.next_page(), None);
    let (jobs, next) = scan.finish();
    assert_eq!((Vec::from_iter(jobs.iter().map(|job| job.submission().key)), next), (names(100..106), Some(106)));
    assert_eq!(log.state.describe_job(&jobs[0]).waits_for, Awaited::FreeSlot);

    let filter = JobFilter { prefix: "job-19".into(), ..Default::default() };
    let (jobs, next) = log.state.job_catalog().scan(filter.clone(), 0, 6).finish();
    assert_eq!((jobs.len(), next), (0, Some(4)));
    assert_eq!(log.list(&filter, 6), names([19].into_iter().chain(190..200)));
}

#[test]
fn a_restore_loses_ready_jobs_on_the_shelf_without_reading_them() {
    let mut log =
        backlog(200, |number| JobSpec { concurrency: sharing("key", 1).filter(|_| number % 2 == 0), ..job_in("q") });
    let shelved = log.state.shelved_jobs();
    log.restores_read_pages = false;
    log.restore(restores::plan(&log));
    assert_eq!((log.state.open_jobs(), locate(&log, "job-150")), (shelved, Whereabouts::Doomed));
    assert_eq!(log.state.jobs_lost_by_restore(), 200);
    assert!(log.list(&JobFilter::default(), 10).is_empty());
    assert_eq!(log.cancel("job-150"), Verdict::NotOpen);

    log.reopen();
    log.worker("w", &["q"], 500);
    log.enqueue("new", job_in("q"));
    assert_eq!(log.started(), ["new"], "lost pages are not in its way");
    log.enqueue("keyed", JobSpec { concurrency: sharing("key", 1), ..job_in("q") });
    assert_eq!(settle(&mut log), ["keyed"]);
    assert!(names(0..200).iter().all(|key| is_lost(&log, key)));
    assert_eq!((log.state.restoration().unwrap().lost_jobs, log.state.shelf_bytes()), (200, 0));
}

#[test]
fn a_restore_that_reruns_jobs_keeps_their_order_but_not_those_that_run_at_most_once() {
    let mut log = backlog(200, |number| match number % 2 {
        0 => job_in("q"),
        _ => JobSpec { retries: Retries::AtMostOnce, ..job_in("q") },
    });
    log.restores_read_pages = false;
    log.restore(RestorePlan { rerun_jobs: true, ..restores::plan(&log) });
    assert_eq!(["job-150", "job-151"].map(|key| locate(&log, key)), [Whereabouts::Shelved, Whereabouts::Doomed]);
    log.worker("w", &["q"], 500);
    assert_eq!(settle(&mut log), names((0..200).step_by(2)));
    assert!(names((1..200).step_by(2)).iter().all(|key| is_lost(&log, key)));
}

#[test]
fn shelved_jobs_that_are_not_yet_due_keep_their_times_through_two_restores() {
    let due_after = |number: usize| HOUR * (1 + number as u32);
    let mut log = backlog(200, |number| match number % 2 {
        0 => JobSpec { delay: due_after(number), ..job_in("q") },
        _ => JobSpec { run_at: Some(START + due_after(number)), ..job_in("q") },
    });
    log.restore(RestorePlan { now: START + due_after(49) + HOUR / 2, ..restores::plan(&log) });
    log.restore(RestorePlan { now: START + due_after(99) + HOUR / 2, ..restores::plan(&log) });
    log.worker("w", &["q"], 500);
    log.wait(20 * HOUR);
    assert!(settle(&mut log).is_empty(), "the cluster is closed");
    assert!(names(0..100).iter().all(|key| is_lost(&log, key)));
    assert_eq!((log.state.open_jobs(), log.state.jobs_held_by_restore()), (100, 100));
    let row = log.shelved(KeyId::new(Kind::Job, "job-151")).unwrap();
    assert_eq!(log.state.shelved_progress(&row).waits_for, Awaited::Reopening(START + due_after(151)));

    log.reopen();
    let mut overdue = settle(&mut log);
    overdue.sort();
    assert_eq!(overdue, names(100..120));
    assert!(log.state.shelved_jobs() > 60, "the others are not read yet");
    for number in 120..200 {
        log.wait((START + due_after(number)).since(log.wall) - Duration::from_millis(1));
        assert!(settle(&mut log).is_empty());
        log.wait(Duration::from_millis(3));
        assert_eq!(log.started(), names([number]));
    }
}

#[test]
fn jobs_of_one_key_that_fall_due_while_a_restored_cluster_is_closed_start_in_order() {
    let spec = |number: usize| JobSpec {
        delay: HOUR + seconds(number as u64),
        concurrency: sharing("key", 500),
        ..job_in("q")
    };
    let mut log = backlog(100, spec);
    log.enqueue("job-100", spec(100));
    log.restore(RestorePlan { now: START + HOUR / 2, ..restores::plan(&log) });
    log.worker("w", &["q"], 500);
    log.wait(HOUR);
    log.reopen();
    assert_eq!(settle(&mut log), names(0..=100));
}

#[test]
fn slow_jobs_leave_a_slot_for_a_queue_whose_page_is_late() {
    let mut log = backlog(100, |_| job_in("q"));
    log.enqueue_many("slow", 9, |_| job_in("slow"));
    let worker = log.worker("w", &["q", "slow"], 8);
    for dispatch in log.dispatched().into_iter().filter(|dispatch| dispatch.queue == "q") {
        log.end(worker, dispatch.number.0, success());
    }
    assert_eq!(settle(&mut log), ["job-4"]);
}

#[test]
fn a_restoring_clock_that_reads_before_the_backup_starts_no_job_early() {
    let mut log = backlog(100, |_| JobSpec { delay: 3 * HOUR, ..job_in("q") });
    let plan = restores::plan(&log);
    log.restore(RestorePlan { now: START.saturating_sub(HOUR), rerun_jobs: true, is_time_checked: false, ..plan });
    log.wall = START + HOUR;
    log.worker("w", &["q"], 500);
    log.reopen();
    log.wait(2 * HOUR - seconds(1));
    assert!(settle(&mut log).is_empty());
    log.wait(seconds(2));
    assert_eq!(settle(&mut log).len(), 100);
}

#[test]
fn a_clock_that_goes_wrong_after_the_reopening_moves_no_shelved_jobs_delay() {
    for wrong in [START.saturating_sub(9 * HOUR), START + 9 * HOUR] {
        let mut log = backlog(100, |number| JobSpec {
            delay: 3 * HOUR,
            concurrency: sharing("key", 99).filter(|_| number % 2 == 0),
            ..job_in("q")
        });
        log.restore(RestorePlan { now: START + HOUR, ..restores::plan(&log) });
        log.worker("w", &["q"], 500);
        log.reopen();
        log.wall = wrong;
        log.wait(2 * HOUR - seconds(1));
        assert!(settle(&mut log).is_empty());
        log.wait(seconds(2));
        assert_eq!(settle(&mut log), names(0..100));
    }
}

#[test]
fn after_a_reopening_a_new_delay_waits_behind_the_backups_pages_as_it_does_in_a_snapshot() {
    let mut log = backlog(100, |_| JobSpec { run_at: Some(START + HOUR), ..job_in("q") });
    log.restore(RestorePlan { now: START + HOUR / 2, ..restores::plan(&log) });
    let check = KeyCheck { origin: KeyOrigin::New, ..log.check(&[]) };
    let new = keyed("new", JobSpec { delay: HOUR, ..job_in("q") });
    assert_eq!(log.run(Command::Enqueue(new, check)), Verdict::Accepted);
    log.worker("w", &["q"], 500);
    log.reopen();
    log.wait(2 * HOUR);
    assert!(log.started().is_empty());
    assert_eq!(settle(&mut log).len(), 101);
}

#[test]
fn a_closed_cluster_does_not_fill_its_memory_from_pages_that_begin_with_a_lost_job() {
    let mut log = Log::new();
    log.keeps_restoring = false;
    log.configure(|settings| *settings = with_shelf(8, 16));
    log.enqueue("front", JobSpec { delay: HOUR, ..job_in("q") });
    for page in 0..40 {
        let spec = |row| JobSpec { delay: if row == 0 { HOUR } else { 9 * HOUR }, ..job_in("q") };
        log.enqueue_many(&format!("page-{page}"), 16, spec);
        log.wait(seconds(1));
    }
    log.keeps_restoring = true;
    log.restore(RestorePlan { now: START + 2 * HOUR, ..restores::plan(&log) });
    log.keeps_restoring = false;
    log.worker("w", &["q"], 1000);
    assert!(settle(&mut log).is_empty());
    assert!(log.state.job_bytes() < 64 * ROW_BYTES, "{} bytes", log.state.job_bytes());

    log.reopen();
    log.wait(seconds(1));
    assert!(settle(&mut log).is_empty());
    assert!((0..40).all(|page| is_lost(&log, &format!("page-{page}-0").into())));
    log.wait(8 * HOUR);
    assert_eq!(settle(&mut log).len(), 40 * 15);
}

#[test]
fn delayed_jobs_that_fall_due_with_no_worker_do_not_fill_memory_with_their_concurrency_keys() {
    const JOBS: usize = 2000;
    let mut log = Log::new();
    log.keeps_restoring = false;
    log.configure(|settings| *settings = ClusterSettings { backlog_bytes: 80 << 10, ..with_shelf(HOT_JOBS, 128) });
    let mut accepted = Vec::from_iter((0..JOBS).map(|number| number.to_string()));
    accepted.retain(|key| {
        let verdict = log.enqueue(key, JobSpec { delay: HOUR, concurrency: sharing(key, 1), ..job_in("q") });
        !matches!(verdict, Verdict::Refused(refusal) if refusal.detail.contains("--backlog-mib"))
    });
    assert!(log.state.shelved_jobs() > 300);
    log.wait(2 * HOUR);
    settle(&mut log);
    assert!(log.state.concurrency_keys() < JOBS / 2, "{} keys", log.state.concurrency_keys());
    assert_eq!(log.state.count_queues().by_name()["q"].ready, accepted.len());

    let worker = log.worker("w", &["q"], 100);
    let mut started = Vec::new();
    for _ in 0..JOBS / 20 {
        settle(&mut log);
        let (_, running) = log.state.dispatches(worker);
        let endings = running.iter().map(|dispatch| (dispatch.number, success())).collect();
        started.extend(running.into_iter().map(|dispatch| dispatch.job.to_string()));
        log.stall(seconds(1));
        log.run(Command::WorkerReport(worker, WorkerReport { endings, goodbye: false }));
    }
    assert_eq!(started, accepted);
}

#[test]
fn a_new_job_waits_for_a_due_one_of_its_key_whose_page_is_late_and_no_other_key_does() {
    let key = || sharing("key", 1);
    let mut log = backlog(100, |n| JobSpec { delay: HOUR, concurrency: key().filter(|_| n == 99), ..job_in("q") });
    log.worker("w", &["p", "q"], 500);
    log.wait(HOUR + seconds(1));
    log.enqueue("other", JobSpec { concurrency: sharing("other", 1), ..job_in("p") });
    assert_eq!(log.started(), ["other"]);
    log.enqueue("new", JobSpec { concurrency: key(), ..job_in("p") });
    assert_eq!(settle(&mut log), names(4..100), "it was saved after the other fell due");
}

#[test]
fn a_shelved_timer_is_read_although_the_shelf_has_no_memory_left() {
    let mut log = backlog(200, |n| match n {
        ..100 => job_in("q"),
        _ => JobSpec { delay: HOUR, priority: (n == 199).into(), ..job_in("q") },
    });
    let backlog_bytes = log.state.shelf_memory_bytes();
    log.configure(|settings| *settings = ClusterSettings { backlog_bytes, ..with_shelf(HOT_JOBS, 4) });
    log.wait(2 * HOUR);
    settle(&mut log);
    log.worker("w", &["q"], 1);
    assert_eq!(settle(&mut log), ["job-199"]);
}

#[test]
fn a_queue_with_many_slots_does_not_run_its_shelf_into_the_others_memory() {
    let mut log = backlog(600, |_| job_in("q"));
    log.keeps_restoring = false;
    log.configure(|it| *it = ClusterSettings { backlog_bytes: 4 * HOT_JOBS * ROW_BYTES, ..with_shelf(HOT_JOBS, 4) });
    let worker = log.worker("w", &["q"], 1000);
    let mut started = settle(&mut log);
    assert_eq!(log.enqueue("other", job_in("p")), Verdict::Accepted);
    assert!(started.len() > HOT_JOBS);

    for _ in 0..10 {
        let endings = log.state.dispatches(worker).1.iter().map(|dispatch| (dispatch.number, success())).collect();
        log.run(Command::WorkerReport(worker, WorkerReport { endings, goodbye: false }));
        started.extend(settle(&mut log));
    }
    assert_eq!(started, names(0..600));
}

#[test]
fn jobs_that_fall_due_together_become_ready_on_the_shelf_and_are_not_written_again() {
    for (delay, run_at) in [(HOUR, None), (Duration::ZERO, Some(START + HOUR))] {
        let mut log = backlog(300, |n| JobSpec { delay, run_at, priority: (n == 250).into(), ..job_in("q") });
        let pages = log.pages.len();
        log.wait(HOUR + seconds(1));
        settle(&mut log);
        assert_eq!((log.state.count_queues().by_name()["q"].ready, log.pages.len()), (300, pages));
        assert_eq!(log.state.job_catalog().oldest_ready()["q"], START + HOUR);
        let row = log.shelved(KeyId::new(Kind::Job, "job-200")).unwrap();
        assert_eq!(log.state.shelved_progress(&row).waits_for, Awaited::FreeSlot);

        log.worker("w", &["q"], 500);
        assert_eq!(settle(&mut log), names([250].into_iter().chain(0..250).chain(251..300)));
    }
}

#[test]
fn a_restore_loses_jobs_that_a_fast_clock_made_ready_on_the_shelf() {
    let mut log = backlog(300, |_| JobSpec { run_at: Some(START + HOUR), ..job_in("q") });
    for wall in [START + 2 * HOUR, START] {
        log.wall = wall;
        log.wait(seconds(1));
        settle(&mut log);
    }
    assert_eq!(log.state.count_queues().by_name()["q"].ready, 300, "so any may run after the backup");

    log.restores_read_pages = false;
    log.restore(restores::plan(&log));
    assert_eq!(locate(&log, "job-200"), Whereabouts::Doomed);
    log.reopen();
    settle(&mut log);
    assert!(names(0..300).iter().all(|key| is_lost(&log, key)));
}

#[test]
fn pages_that_ripen_out_of_order_start_in_the_order_saved() {
    let mut log = backlog(400, |n| JobSpec { delay: HOUR + seconds(n as u64 * 157 % 400), ..job_in("q") });
    log.wait(2 * HOUR);
    settle(&mut log);
    log.worker("w", &["q"], 500);
    assert_eq!(settle(&mut log), names(0..400));
}

#[test]
fn a_queue_with_reminders_goes_on_while_anothers_running_jobs_fill_memory() {
    let mut log = backlog(600, |_| job_in("q"));
    log.keeps_restoring = false;
    log.enqueue_many("other", 300, |n| match n % 3 {
        0 => job_in("p"),
        1 => JobSpec { delay: HOUR, ..job_in("p") },
        _ => JobSpec { run_at: Some(START + HOUR), ..job_in("p") },
    });
    log.wait(seconds(2));
    settle(&mut log);
    log.configure(|it| *it = ClusterSettings { backlog_bytes: 4 * HOT_JOBS * ROW_BYTES, ..with_shelf(HOT_JOBS, 4) });
    log.worker("slow", &["q"], 1000);
    settle(&mut log);

    // Its first job never ends either, which leaves one slot.
    let worker = log.worker("w", &["p"], 2);
    let mut started = settle(&mut log).len();
    for _ in 0..200 {
        let endings = log.state.dispatches(worker).1.iter().skip(1).map(|it| (it.number, success())).collect();
        log.stall(seconds(1));
        log.run(Command::WorkerReport(worker, WorkerReport { endings, goodbye: false }));
        started += settle(&mut log).iter().filter(|key| key.starts_with("other")).count();
    }
    assert_eq!(started, 100);
}

#[test]
fn large_jobs_do_not_outrun_the_sweep_of_small_ones() {
    let mut log = Log::at_version(ClusterVersion::SEVENTH);
    // The defaults' proportions.
    let settings = ClusterSettings { backlog_bytes: 64 << 20, recent_keys: 1 << 20, ..with_shelf(32 << 10, 128) };
    log.direct(Directive::Configure(settings));
    // Past the harness, whose checks of so many jobs at each entry would take minutes.
    let submit = |log: &mut Log, spec: &JobSpec, count: usize| {
        let through = log.state.applied();
        let check = KeyCheck { through, ..log.check(&[]) };
        let enqueue = |nth| Command::Enqueue(keyed(&format!("{}-{nth}", through.0), spec.clone()), check).encode();
        let commands = (0..count).flat_map(enqueue).collect();
        let parcels = vec![Parcel { origin: BootId(1), number: 0, operations: 0, steps: 0, commands }];
        let data = Batch { time: log.state.time(), wall: START, directives: Vec::new(), parcels }.encode();
        let position = Position { epoch: log.state.epoch(), index: through.next() };
        let mut applied = Applied::default();
        log.state.apply(&Entry { position, data }, BootId(1), &mut applied);
        assert_eq!(applied.verdicts[0].1.iter().find(|&it| *it != Verdict::Accepted), None);
    };

    while !log.state.is_sweeping() {
        submit(&mut log, &job_in("small"), 200);
    }
    let large = JobSpec { payload: vec![0; 1 << 20].into(), ..job_in("large") };
    (0..100).for_each(|_| submit(&mut log, &large, 1));
}
