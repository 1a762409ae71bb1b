//! A worker's fault is not charged to sound jobs, nor one job's to its neighbours.

use super::*;

const TICK: Duration = Duration::from_millis(250);

fn with_attempts(attempts: u32) -> JobSpec {
    JobSpec { retries: Retries::UpTo { attempts, backoff: Duration::from_millis(20) }, ..job_in("q") }
}

fn at_most_once() -> JobSpec {
    JobSpec { retries: Retries::AtMostOnce, ..job_in("q") }
}

/// What a worker does about an attempt.
enum Step {
    Wait,
    End(Ending),
    /// It is lost, and started again under a new name.
    Crash,
}

/// Workers that act on their attempts as time passes.
struct Fleet {
    log: Log,
    /// Each with its queues and its slots.
    workers: Vec<(SessionId, &'static [&'static str], u32)>,
    keys: Vec<String>,
}

impl Fleet {
    fn new(workers: &[(&'static [&'static str], u32)], jobs: usize, spec: &JobSpec) -> Self {
        let mut log = Log::raised();
        log.keeps_restoring = false;
        let start = |(n, &(queues, slots))| (log.worker(&format!("w{n}"), queues, slots), queues, slots);
        let workers = workers.iter().enumerate().map(start).collect();
        let keys = Vec::from_iter((0..jobs).map(|n| format!("job-{n}")));
        keys.iter().for_each(|key| _ = log.enqueue(key, spec.clone()));
        Self { log, workers, keys }
    }

    /// `act` is given the worker's position, the attempt and its age. Returns how long it took to finish every job.
    fn run(&mut self, act: impl Fn(usize, &Dispatch, Duration) -> Step) -> Duration {
        let mut started = BTreeMap::new();
        for now in (0..4000).map(|tick| TICK * tick) {
            if self.log.state.open_jobs() == 0 {
                return now;
            }
            self.log.keeps_restoring = now.subsec_millis() == 0 && now.as_secs() % 8 == 0;
            for (position, (session, queues, slots)) in self.workers.iter_mut().enumerate() {
                for dispatch in self.log.state.dispatches(*session).1 {
                    match act(position, &dispatch, now - *started.entry(dispatch.token).or_insert(now)) {
                        Step::Wait => {}
                        Step::End(ending) => self.log.end(*session, dispatch.number.0, ending),
                        Step::Crash => {
                            self.log.direct(Directive::ExpireWorker(*session));
                            *session = self.log.worker(&format!("after-{session:?}"), queues, *slots);
                            break;
                        }
                    }
                }
            }
            self.log.wait(TICK);
        }
        panic!("{} jobs never finished", self.log.state.open_jobs());
    }

    fn unsuccessful(&self) -> Vec<&str> {
        let keys = self.keys.iter().map(String::as_str);
        keys.filter(|key| !matches!(self.log.job(key), Some(JobState::Succeeded(_)))).collect()
    }
}

fn succeed_after(takes: u64, age: Duration) -> Step {
    if age >= seconds(takes) { Step::End(success()) } else { Step::Wait }
}

#[test]
fn what_release_0_2_0_kept_holds_before_the_raise() {
    run_at_version_5(&[
        no_job_fails_while_a_sound_worker_serves_its_queue,
        a_retry_avoids_a_worker_that_fails_only_some_jobs,
        a_broken_worker_gets_few_of_the_jobs_that_have_one_attempt,
        a_worker_that_has_recovered_gets_its_share_again,
        jobs_that_fail_everywhere_use_up_their_attempts_without_waiting,
        a_retry_does_not_wait_without_end_behind_another_workers_long_job,
        a_job_that_kills_its_worker_fails_alone,
        a_worker_that_dies_at_every_job_and_returns_under_a_new_name_fails_none,
        nor_does_it_under_a_long_backlog_or_make_the_sound_worker_run_jobs_one_by_one,
        a_job_that_kills_newcomers_lets_its_neighbours_finish_while_the_only_other_worker_is_busy,
        a_job_that_kills_workers_with_one_slot_has_just_its_attempts_once_all_are_newcomers,
        several_jobs_that_kill_their_workers_fail_alone,
        workers_that_are_slow_to_fail_do_not_pass_jobs_to_each_other,
        a_few_sound_workers_are_found_in_a_crowd_of_broken_ones,
    ]);
}

#[test]
fn no_job_fails_while_a_sound_worker_serves_its_queue() {
    // Some of the broken ones have lists of their own, and so are in other pools.
    let workers: [(&[&str], _); 4] = [(&["q"], 3), (&["q"], 3), (&["q", "r"], 3), (&["p", "q"], 3)];
    for (sound, attempts) in [(3, 10), (3, 2), (1, 2)] {
        let mut fleet = Fleet::new(&workers, 40, &with_attempts(attempts));
        fleet.run(|worker, _, age| if worker < sound { succeed_after(10, age) } else { Step::End(failure()) });
        assert_eq!(fleet.unsuccessful(), [""; 0], "{sound} sound workers, {attempts} attempts");
        let failing = fleet.log.state.review_workers().into_iter().filter(|it| it.failing_queues == ["q"]);
        assert_eq!(failing.count(), 4 - sound);
    }
}

#[test]
fn a_retry_avoids_a_worker_that_fails_only_some_jobs() {
    let mut fleet = Fleet::new(&[(&["q"], 1), (&["q"], 1)], 30, &with_attempts(2));
    fleet.run(|worker, dispatch, age| match worker {
        0 => succeed_after(10, age),
        _ if dispatch.job.ends_with(['0', '5']) => Step::End(failure()),
        _ => Step::End(success()),
    });
    assert_eq!(fleet.unsuccessful(), [""; 0]);
}

#[test]
fn a_broken_worker_gets_few_of_the_jobs_that_have_one_attempt() {
    let mut fleet = Fleet::new(&[(&["q"], 4), (&["q"], 1)], 100, &at_most_once());
    fleet.run(|worker, _, age| if worker == 0 { succeed_after(1, age) } else { Step::End(failure()) });
    assert!(fleet.unsuccessful().len() <= 4, "{:?}", fleet.unsuccessful());
}

#[test]
fn a_worker_that_has_recovered_gets_its_share_again() {
    for spec in [with_attempts(10), at_most_once()] {
        let mut fleet = Fleet::new(&[(&["q"], 1), (&["q"], 4)], 60, &spec);
        let took = fleet.run(|worker, dispatch, age| match worker {
            0 => succeed_after(20, age),
            _ if dispatch.number.0 <= 6 => Step::End(failure()),
            _ => Step::End(success()),
        });
        assert!(took <= seconds(60), "{took:?}");
    }
}

#[test]
fn jobs_that_fail_everywhere_use_up_their_attempts_without_waiting() {
    let mut fleet = Fleet::new(&[(&["q"], 8), (&["q"], 8)], 16, &with_attempts(3));
    assert!(fleet.run(|_, _, _| Step::End(failure())) <= 4 * TICK);
    assert!(fleet.keys.iter().all(|key| fleet.log.job_status(key).unwrap().attempts == 3));
}

#[test]
fn a_retry_does_not_wait_without_end_behind_another_workers_long_job() {
    let mut fleet = Fleet::new(&[(&["q"], 1), (&["q"], 1)], 2, &with_attempts(10));
    fleet.log.end(fleet.workers[1].0, 1, failure());
    fleet.log.wait(seconds(4));
    assert_eq!(fleet.log.started(), [""; 0]);
    fleet.log.wait(seconds(2));
    assert_eq!(fleet.log.started(), ["job-1"]);
}

#[test]
fn a_job_that_kills_its_worker_fails_alone() {
    let cases: [(&[(&[&str], _)], _, _); 4] = [
        (&[(&["q"], 8)], 8, 1),
        (&[(&["q"], 8)], 60, 10),
        (&[(&["q"], 4), (&["q"], 4), (&["q"], 4)], 100, 3),
        (&[(&["q"], 200)], 200, 1),
    ];
    for (workers, jobs, attempts) in cases {
        let mut fleet = Fleet::new(workers, jobs, &with_attempts(attempts));
        let took =
            fleet.run(|_, dispatch, age| if dispatch.job == "job-0" { Step::Crash } else { succeed_after(1, age) });
        assert_eq!(fleet.unsuccessful(), ["job-0"], "{jobs} jobs");
        assert!(took < seconds(60), "{jobs} jobs took {took:?}");
    }
}

#[test]
fn a_worker_that_dies_at_every_job_and_returns_under_a_new_name_fails_none() {
    let mut fleet = Fleet::new(&[(&["q"], 4), (&["q"], 4)], 40, &with_attempts(10));
    fleet.run(|worker, _, age| if worker == 0 { Step::Crash } else { succeed_after(5, age) });
    assert_eq!(fleet.unsuccessful(), [""; 0]);
}

#[test]
fn nor_does_it_under_a_long_backlog_or_make_the_sound_worker_run_jobs_one_by_one() {
    for (slots, attempts) in [(8, 3), (1, 2), (8, 10)] {
        let mut fleet = Fleet::new(&[(&["q"], slots), (&["q"], 8)], 80, &with_attempts(attempts));
        let took = fleet.run(|worker, _, age| if worker == 0 { Step::Crash } else { succeed_after(10, age) });
        assert_eq!(fleet.unsuccessful(), [""; 0], "{slots} slots, {attempts} attempts");
        assert!(took < seconds(150), "ten rounds of 10 s took {took:?}");
    }
}

#[test]
fn a_worker_that_is_back_before_its_loss_is_noticed_counts_as_a_newcomer() {
    for name_after in ["broken", "another"] {
        let mut log = Log::new();
        log.worker("sound", &["q"], 1);
        log.enqueue("long", job_in("q"));
        let broken = log.worker("broken", &["q"], 1);
        log.enqueue("job", job_in("q"));
        log.run(Command::DetachWorker(broken, 1));
        let intent = if name_after == "broken" { Intent::Replace(broken) } else { Intent::StartIfFree };
        granted(log.run(open_worker(claim(name_after, 2, 1, intent), &["q"], 1)));
        log.direct(Directive::ExpireWorker(broken));
        assert_eq!(log.job("job"), Some(JobState::Waiting), "{name_after}");
        log.wait(seconds(5));
        assert_eq!(log.started(), ["job"]);
    }
}

#[test]
fn a_job_that_kills_newcomers_lets_its_neighbours_finish_while_the_only_other_worker_is_busy() {
    let spec = JobSpec { retries: Retries::UpTo { attempts: 3, backoff: seconds(1) }, ..job_in("q") };
    let mut fleet = Fleet::new(&[(&["q"], 1), (&["q"], 8)], 9, &spec);
    let is_busy = std::cell::Cell::new(true);
    fleet.run(|_, dispatch, age| match dispatch.job.as_str() {
        "job-0" if age < seconds(400) => Step::Wait,
        "job-0" => {
            is_busy.set(false);
            Step::End(success())
        }
        "job-1" => Step::Crash,
        _ => {
            assert!(is_busy.get(), "{} waited for the busy worker", dispatch.job);
            succeed_after(1, age)
        }
    });
    assert_eq!(fleet.unsuccessful(), ["job-1"]);
}

#[test]
fn a_job_that_kills_workers_with_one_slot_has_just_its_attempts_once_all_are_newcomers() {
    let mut fleet = Fleet::new(&[(&["q"], 1), (&["q"], 1)], 1, &with_attempts(4));
    fleet.run(|_, _, _| Step::Crash);
    assert_eq!(fleet.log.job_status("job-0").unwrap().attempts, 4);
}

#[test]
fn a_last_attempt_reaches_an_idle_sound_worker_that_is_in_the_middle_of_a_crowd() {
    let mut log = Log::new();
    let workers = Vec::from_iter((0..41).map(|n| log.worker(&format!("w{n}"), &["q"], 1)));
    (0..41).for_each(|n| _ = log.enqueue(&format!("job-{n}"), with_attempts(2)));
    for (n, &worker) in workers.iter().enumerate() {
        log.end(worker, 1, if n == 20 { success() } else { failure() });
    }
    log.wait(seconds(1));
    assert_eq!(log.state.dispatches(workers[20]).1.len(), 1);
    assert_eq!(log.started().len(), 1);
}

#[test]
fn several_jobs_that_kill_their_workers_fail_alone() {
    for workers in [1, 2, 4] {
        let mut fleet = Fleet::new(&vec![(&["q"][..], 8); workers], 100, &with_attempts(3));
        let is_poison = |key: &str| ["job-0", "job-1", "job-20", "job-55"].contains(&key);
        fleet.run(|_, dispatch, age| if is_poison(&dispatch.job) { Step::Crash } else { succeed_after(3, age) });
        assert_eq!(fleet.unsuccessful(), ["job-0", "job-1", "job-20", "job-55"], "{workers} workers");
    }
}

#[test]
fn workers_that_are_slow_to_fail_do_not_pass_jobs_to_each_other() {
    for (broken, attempts) in [(2, 2), (3, 3)] {
        let mut fleet = Fleet::new(&vec![(&["q"][..], 1); 1 + broken], 8, &with_attempts(attempts));
        fleet.run(|worker, _, age| match worker {
            0 => succeed_after(40, age),
            _ if age >= seconds(10) => Step::End(failure()),
            _ => Step::Wait,
        });
        assert_eq!(fleet.unsuccessful(), [""; 0], "{broken} broken workers");
    }
}

#[test]
fn a_few_sound_workers_are_found_in_a_crowd_of_broken_ones() {
    for sound in [0..2, 24..26, 48..50] {
        let mut fleet = Fleet::new(&[(&["q"][..], 1); 50], 60, &with_attempts(2));
        fleet.run(|worker, _, age| if sound.contains(&worker) { succeed_after(1, age) } else { Step::End(failure()) });
        assert_eq!(fleet.unsuccessful(), [""; 0], "{sound:?}");
    }
}

#[test]
fn a_suspect_keeps_a_workers_slots_empty_for_a_minute_at_most() {
    let mut log = Log::new();
    log.enqueue("suspect", JobSpec { retries: Retries::UpTo { attempts: 9, backoff: seconds(1) }, ..job_in("q") });
    for name in ["first", "second"] {
        let worker = log.worker(name, &["q"], 1);
        log.direct(Directive::ExpireWorker(worker));
    }
    log.worker("w", &["q"], 8);
    log.enqueue("endless", job_in("q"));
    assert_eq!(log.started(), ["endless"], "the suspect is backing off");
    log.wait(seconds(2));
    log.enqueue("next", job_in("q"));
    for expected in ["suspect", "next"] {
        log.wait(seconds(57));
        assert_eq!(log.started(), [""; 0]);
        log.wait(seconds(3));
        assert_eq!(log.started(), [expected]);
    }
}

#[test]
fn a_suspect_that_outlasts_its_isolation_is_not_charged_and_is_then_alone_for_twice_as_long() {
    let mut log = Log::new();
    log.raise_to(ClusterVersion::NEWEST);
    log.enqueue("slow", with_attempts(1));
    for (round, minutes_alone) in [("1", 0), ("2", 0), ("3", 1), ("4", 2), ("5", 4), ("6", 8), ("7", 16)] {
        assert_eq!(log.job("slow"), Some(JobState::Waiting), "it has never been lost alone");
        let worker = log.worker(round, &["q"], 8);
        log.enqueue(round, job_in("q"));
        for minutes in 0..=10 {
            assert_eq!(log.state.dispatches(worker).1.len(), if minutes < minutes_alone { 1 } else { 2 });
            log.wait(seconds(60));
        }
        log.direct(Directive::ExpireWorker(worker));
        log.cancel(round);
        log.wait(seconds(1));
    }
    assert!(matches!(log.job("slow"), Some(JobState::Failed(_))));
}

#[test]
fn a_timeout_that_falls_between_a_crash_and_the_end_of_the_lease_charges_no_job() {
    for comes_back in [false, true] {
        let mut log = Log::new();
        log.raise_to(ClusterVersion::NEWEST);
        let worker = log.worker("w", &["q"], 2);
        log.enqueue("timed", JobSpec { timeout: Some(seconds(1)), ..with_attempts(1) });
        log.enqueue("untimed", with_attempts(1));
        log.run(Command::DetachWorker(worker, 1));
        log.wait(seconds(2));
        if comes_back {
            granted(log.run(open_worker(claim("w", 1, 2, Intent::Resume(worker)), &["q"], 2)));
            log.wait(TICK);
            assert_eq!(log.state.dispatches(worker).1.len(), 1, "it is revoked at once");
            log.direct(Directive::HearWorker(worker));
            assert!(matches!(log.job("timed"), Some(JobState::Failed(_))));
        } else {
            log.direct(Directive::ExpireWorker(worker));
            assert_eq!([log.job("timed"), log.job("untimed")], [Some(JobState::Waiting), Some(JobState::Waiting)]);
        }
    }
}

#[test]
fn handing_back_snoozing_and_not_starting_cost_no_attempt() {
    let mut log = Log::new();
    let worker = log.worker("w", &["q"], 1);
    log.enqueue("job", with_attempts(1));
    log.end(worker, 1, Ending::HandedBack("stopping".into()));
    assert_eq!(log.started(), ["job"]);
    log.end(worker, 2, Ending::Snoozed(seconds(30)));
    log.wait(seconds(29));
    assert_eq!(log.job("job"), Some(JobState::Waiting));
    log.wait(seconds(1));
    log.end(worker, 3, Ending::NotStarted("no such file".into()));
    assert_eq!(log.job("job"), Some(JobState::Waiting));
    log.wait(seconds(3));
    assert_eq!(log.dispatched()[0].attempt, 4);
    log.end(worker, 4, Ending::Unknown("killed".into()));
    assert!(matches!(log.job("job"), Some(JobState::Failed(_))));
}

#[test]
fn an_at_most_once_job_starts_again_only_on_its_workers_word_that_it_may() {
    let why = || "why".into();
    for (ending, starts_again) in [
        (Ending::NotStarted(why()), true),
        (Ending::Snoozed(seconds(1)), true),
        (Ending::HandedBack(why()), false),
        (Ending::Unknown(why()), false),
    ] {
        let mut log = Log::new();
        let worker = log.worker("w", &["q"], 1);
        log.enqueue("job", at_most_once());
        log.end(worker, 1, ending);
        log.wait(seconds(1));
        let lost = JobState::Lost(Box::new(keyed("job", at_most_once())));
        assert_eq!(log.job("job"), Some(if starts_again { JobState::Running } else { lost }));
    }
}

#[test]
fn slow_jobs_do_not_take_every_slot_from_another_queue() {
    let mut log = Log::new();
    for n in 0..20 {
        log.enqueue(&format!("slow-{n}"), job_in("slow"));
        log.enqueue(&format!("quick-{n}"), job_in("quick"));
    }
    let worker = log.worker("w", &["quick", "slow"], 4);
    for _ in 0..20 {
        let quick = log.state.dispatches(worker).1.into_iter().find(|dispatch| dispatch.queue == "quick");
        log.end(worker, quick.expect("the quick queue keeps a slot").number.0, success());
    }
}

/// What becomes of a job whose timeout falls while its worker's machine is gone, and no stream has closed.
fn after_a_machine_vanishes(is_missed_in_time: bool) -> Option<JobState> {
    let mut log = Log::at_version(ClusterVersion::NEWEST);
    let worker = log.worker("w", &["q"], 2);
    log.enqueue("timed", JobSpec { timeout: Some(seconds(1)), ..with_attempts(1) });
    log.enqueue("untimed", with_attempts(1));
    if is_missed_in_time {
        log.direct(Directive::MissWorker(worker, Duration::ZERO));
    }
    log.wait(seconds(2));
    log.direct(Directive::ExpireWorker(worker));
    log.job("timed")
}

#[test]
fn a_timeout_waits_for_a_worker_that_has_been_missed() {
    assert_eq!(after_a_machine_vanishes(true), Some(JobState::Waiting));
}

#[test]
fn a_timeout_just_after_a_machine_vanishes_charges_no_job() {
    assert_eq!(after_a_machine_vanishes(false), Some(JobState::Waiting));
}

#[test]
fn a_leaders_stall_is_no_sign_of_a_workers_life() {
    let mut log = Log::at_version(ClusterVersion::NEWEST);
    let worker = log.worker("w", &["q"], 2);
    log.enqueue("timed", JobSpec { timeout: Some(seconds(1)), ..with_attempts(1) });
    log.enqueue("untimed", with_attempts(1));
    let (mut leases, mut directives) = (crate::leases::Leases::new(Duration::ZERO), Vec::new());
    leases.check(&log.state, log.state.time(), &mut directives);
    leases.hear(worker, log.state.time());
    log.wait(seconds(2));
    log.wait(TICK);
    leases.restart(log.state.time());
    leases.check(&log.state, log.state.time(), &mut directives);
    assert!(directives.is_empty());

    leases.hear(worker, log.state.time());
    leases.check(&log.state, log.state.time(), &mut directives);
    assert!(matches!(directives[..], [Directive::HearWorker(_)]));
}

#[test]
fn an_overdue_attempt_is_revoked_at_once_and_charged_at_any_sign_of_life() {
    let signs: [fn(&mut Log, SessionId); 3] = [
        |log, worker| log.direct(Directive::HearWorker(worker)),
        |log, worker| log.end(worker, 1, success()),
        |log, worker| log.end(worker, 2, success()),
    ];
    for show_life in signs {
        let mut log = Log::at_version(ClusterVersion::NEWEST);
        let worker = log.worker("w", &["q"], 2);
        log.enqueue("timed", JobSpec { timeout: Some(seconds(1)), ..with_attempts(1) });
        log.enqueue("untimed", with_attempts(1));
        log.wait(seconds(2));
        assert_eq!(log.effects, [Effect::Overdue(worker, Sequence(1))]);
        assert_eq!(log.state.dispatches(worker).1.len(), 1);
        show_life(&mut log, worker);
        assert!(matches!(log.job("timed"), Some(JobState::Failed(_))));
    }
}
