//! Queues that have limits and backlogs, on workers that have other work. Nothing is lifted to let a job through.

use proptest::{collection::vec, prelude::*, sample::select};

use super::*;

const TICK: Duration = Duration::from_millis(100);

/// Workers whose jobs take as many ticks as their payloads have bytes.
struct Fleet {
    log: Log,
    now: usize,
    ends: BTreeMap<Token, (usize, SessionId, Sequence)>,
    /// When each attempt started.
    starts: Vec<(usize, SessionId, Dispatch)>,
}

fn lasting(ticks: usize, queue: &str) -> JobSpec {
    JobSpec { payload: vec![0; ticks].into(), ..job_in(queue) }
}

fn urgent() -> JobSpec {
    JobSpec { priority: 100, retries: Retries::UpTo { attempts: 2, backoff: seconds(2) }, ..lasting(10, "q") }
}

fn per_second(rate: f64) -> QueueChange {
    QueueChange { max_per_s: Some(Some(rate)), ..Default::default() }
}

fn at_once(jobs: u32) -> QueueChange {
    QueueChange { max_running: Some(Some(jobs)), ..Default::default() }
}

impl Fleet {
    fn new() -> Self {
        let mut log = Log::at_version(ClusterVersion::NEWEST);
        log.keeps_restoring = false;
        Self { log, now: 0, ends: BTreeMap::new(), starts: Vec::new() }
    }

    fn limit(&mut self, queue: &str, change: QueueChange) {
        assert_eq!(self.log.run(Command::Order(Order::LimitQueue(queue.into(), change))), Verdict::Done);
    }

    /// Ends early once the job "urgent" runs.
    fn run(&mut self, ticks: usize) {
        for _ in 0..ticks {
            for session in self.log.state.worker_sessions() {
                for dispatch in self.log.state.dispatches(session).1 {
                    self.ends.entry(dispatch.token).or_insert_with(|| {
                        self.starts.push((self.now, session, dispatch.clone()));
                        (self.now + dispatch.payload.len(), session, dispatch.number)
                    });
                }
            }
            if self.log.job("urgent") == Some(JobState::Running) {
                return;
            }
            self.now += 1;
            let over = self.ends.extract_if(.., |_, (end, ..)| *end <= self.now);
            let reports = Vec::from_iter(over.map(|(_, (_, session, number))| {
                Command::WorkerReport(session, WorkerReport { endings: smallvec![(number, success())], goodbye: false })
            }));
            // Slots come free between the moments at which a rate allows a start.
            self.log.keeps_restoring = self.now.is_multiple_of(16);
            reports.into_iter().for_each(|report| _ = self.log.run(report));
            self.log.wait(TICK);
        }
    }

    fn started_since(&self, tick: usize, queue: &str) -> usize {
        self.starts.iter().filter(|(at, _, dispatch)| *at >= tick && dispatch.queue == queue).count()
    }

    fn running(&self, queue: &str) -> usize {
        self.log.state.count_queues().by_name()[queue].running
    }

    /// Each worker has so many slots, and may have a list of queues of its own.
    fn hire(&mut self, workers: &[(u32, bool)]) {
        for &(slots, has_own_list) in workers {
            let name = format!("w{}", self.log.state.worker_count());
            self.log.worker(&name, &["q", "other", if has_own_list { &name } else { "common" }], slots);
        }
    }

    /// The other queue has a job every so many ticks or, with 0, a backlog.
    fn load(&mut self, limit: QueueChange, other_every: Option<u32>) {
        self.limit("q", limit);
        self.log.enqueue_many("q", 400, |n| lasting(7 + n % 5, "q"));
        if let Some(ticks) = other_every {
            let job = |n: usize| JobSpec { delay: TICK * ticks * n as u32, ..lasting(17 + n % 7, "other") };
            self.log.enqueue_many("other", 400, job);
        }
    }
}

fn any_limit() -> impl Strategy<Value = QueueChange> {
    select(vec![per_second(0.3), per_second(2.), per_second(5.), at_once(1), at_once(2)])
}

fn any_other_work() -> impl Strategy<Value = Option<u32>> {
    select(&[None, Some(0), Some(1), Some(3)])
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn a_last_attempt_starts(limit in any_limit(), other in any_other_work(), second in (1..9u32, any::<bool>())) {
        let mut fleet = Fleet::new();
        fleet.hire(&[(16, false)]);
        fleet.log.enqueue("urgent", urgent());
        fleet.log.end(fleet.log.state.worker_session("w0").unwrap(), 1, failure());
        fleet.hire(&[second]);
        fleet.load(limit, other);
        fleet.run(200);
        prop_assert_eq!(fleet.log.job("urgent"), Some(JobState::Running));
    }

    #[test]
    fn a_suspect_starts_alone(
        limit in any_limit(),
        other in any_other_work(),
        workers in vec((2..17u32, any::<bool>()), 1..4),
    ) {
        let mut fleet = Fleet::new();
        fleet.log.enqueue("urgent", JobSpec { retries: Retries::UpTo { attempts: 9, backoff: seconds(3) }, ..urgent() });
        for name in ["first", "second"] {
            let worker = fleet.log.worker(name, &["q"], 1);
            fleet.log.direct(Directive::ExpireWorker(worker));
        }
        fleet.hire(&workers);
        fleet.load(limit, other);
        fleet.run(150);
        prop_assert_eq!(fleet.log.job("urgent"), Some(JobState::Running));
        let (_, worker, _) = fleet.starts.iter().find(|(.., dispatch)| dispatch.job == "urgent").unwrap();
        prop_assert_eq!(fleet.log.state.dispatches(*worker).1.len(), 1);
    }
}

/// Every busy queue must yield its slot to the one whose rate is about to allow a start.
#[test]
fn queues_that_yield_do_not_each_walk_all_the_limited_ones() {
    const COUNT: usize = 400;
    let mut fleet = Fleet::new();
    let [busy, paced] = ["busy", "paced"].map(|kind| Vec::from_iter((0..COUNT).map(|n| format!("{kind}-{n}"))));
    let queues = Vec::from_iter(busy.iter().chain(&paced).map(String::as_str));
    let worker = fleet.log.worker("w", &queues, 3 * COUNT as u32 / 2);
    paced.iter().for_each(|queue| fleet.limit(queue, per_second(1.0 / 60.0)));
    fleet.limit(&paced[0], per_second(5.0));
    fleet.log.enqueue_many("short", 3 * COUNT, |n| lasting(1, &paced[if n < 2 * COUNT { n / 2 } else { 0 }]));
    for tick in 0..30 {
        if tick == 10 {
            fleet.log.enqueue_many("long", 3 * COUNT, |n| lasting(100, &busy[n % COUNT]));
        }
        let short = fleet.log.state.dispatches(worker).1.into_iter().filter(|it| it.payload.len() == 1);
        let endings = short.map(|it| (it.number, success())).collect();
        fleet.log.run(Command::WorkerReport(worker, WorkerReport { endings, goodbye: false }));
        fleet.log.wait(TICK);
        let steps = fleet.log.steps;
        assert!(steps <= usual_settings().steps_per_entry + 2 * queues.len(), "an entry must not take {steps} steps");
    }
}

#[test]
fn a_limited_queues_jobs_are_spread_over_workers_with_different_lists() {
    let mut fleet = Fleet::new();
    fleet.hire(&[(8, true); 2]);
    fleet.load(per_second(0.5), None);
    fleet.run(199);
    let on_first = fleet.starts.iter().filter(|(_, worker, _)| *worker == fleet.starts[0].1).count();
    assert_eq!((on_first, fleet.starts.len()), (5, 10));
}

#[test]
fn one_slot_in_all_is_kept_for_queues_whose_next_starts_are_far_off() {
    for (workers, rare_queues) in [(8, 1), (100, 1), (8, 3)] {
        let mut fleet = Fleet::new();
        let rare = &["a", "b", "c"][..rare_queues];
        for name in (0..workers).map(|n| format!("host-{n}")) {
            fleet.log.worker(&name, &[rare, &["work", &name]].concat(), 1);
        }
        for queue in rare {
            fleet.limit(queue, per_second(1. / 60.));
            fleet.log.enqueue_many(queue, 2, |_| lasting(1, queue));
        }
        fleet.run(2);
        fleet.log.enqueue_many("work", 200, |_| lasting(1000, "work"));
        fleet.log.audit();
        assert_eq!(fleet.running("work"), workers - 1);
        fleet.log.stall(seconds(60));
        fleet.run(9);
        assert!(rare.iter().all(|queue| fleet.started_since(0, queue) == 2));
    }
}

#[test]
fn a_queue_beside_slow_jobs_reaches_its_rate_and_keeps_few_more_slots_than_that_takes() {
    // The last would need all 40 slots, and has its half.
    for (rate, ticks, starts, slow) in [(10., 10, 100, 26), (10., 1, 100, 38), (2., 50, 20, 26), (20., 20, 100, 20)] {
        let mut fleet = Fleet::new();
        fleet.limit("q", per_second(rate));
        fleet.log.enqueue_many("q", 400, |_| lasting(ticks, "q"));
        fleet.log.enqueue_many("slow", 50, |_| lasting(1000, "other"));
        fleet.hire(&[(40, false)]);
        fleet.run(200);
        let found = (fleet.started_since(100, "q"), fleet.running("other"));
        assert!(found.0 >= starts && found.1 >= slow, "{found:?} at {rate} a second, with jobs of {ticks} ticks");
    }
}
