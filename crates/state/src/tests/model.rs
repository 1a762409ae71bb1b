//! Holds queues, concurrency keys and the shelf to a plain list of jobs. Pages are tiny, and come back late and out of order.

use proptest::{collection::vec, option, prelude::*, sample::select};

use super::*;

const QUEUES: [&str; 2] = ["p", "q"];
const SLOTS: usize = 3;
const ATTEMPTS: u32 = 3;

#[derive(Clone, Debug)]
enum Move {
    Enqueue {
        queue: &'static str,
        priority: i32,
        key: Option<(&'static str, u32)>,
        delay: Option<(u64, bool)>,
    },
    End(usize, Ending),
    Cancel(usize),
    Recall(usize),
    Limit(&'static str, bool, Option<u32>),
    /// Any page that has ever been shelved, wanted or not.
    Unshelve(usize),
    ReadWanted,
    WaitForNextJob,
    Settle,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Stage {
    Until(UnixMillis),
    Due,
    Running(Sequence),
}

#[derive(Debug)]
struct Job {
    name: String,
    spec: JobSpec,
    stage: Stage,
    /// Its place in its key's line, once it has one.
    joined: Option<usize>,
    has_started: bool,
    failures: u32,
}

struct Model {
    log: Log,
    worker: SessionId,
    /// The open ones, in the order saved.
    jobs: Vec<Job>,
    counter: usize,
    limits: BTreeMap<&'static str, (bool, Option<u32>)>,
    /// It has just fallen due, and the state may be waiting for its page.
    late: Option<String>,
}

fn any_move() -> impl Strategy<Value = Move> {
    let key = option::weighted(0.5, (select(&["a", "b", "c"]), select(&[1, 1, 2, 3])));
    let delay = option::weighted(0.3, (1..20u64, any::<bool>()));
    let ending = prop_oneof![4 => Just(success()), 2 => Just(failure()), 1 => (1..9u64).prop_map(|s| Ending::Snoozed(seconds(s)))];
    prop_oneof![
        14 => (select(&QUEUES), 0..3, key, delay).prop_map(|(queue, priority, key, delay)| Move::Enqueue { queue, priority, key, delay }),
        6 => (any::<usize>(), ending).prop_map(|(choice, ending)| Move::End(choice, ending)),
        2 => any::<usize>().prop_map(Move::Cancel),
        1 => any::<usize>().prop_map(Move::Recall),
        1 => (select(&QUEUES), prop::bool::weighted(0.3), option::of(1..3u32)).prop_map(|(queue, paused, most)| Move::Limit(queue, paused, most)),
        1 => any::<usize>().prop_map(Move::Unshelve),
        1 => Just(Move::ReadWanted),
        2 => Just(Move::WaitForNextJob),
        1 => Just(Move::Settle),
    ]
}

impl Job {
    fn is_running(&self) -> bool {
        matches!(self.stage, Stage::Running(_))
    }

    fn id(&self) -> KeyId {
        KeyId::new(Kind::Job, &self.name)
    }
}

impl Model {
    fn count(&mut self) -> usize {
        self.counter += 1;
        self.counter
    }

    fn key_allows(&self, job: &Job) -> bool {
        let Some(own) = job.spec.concurrency.as_ref().filter(|_| !job.has_started) else { return true };
        let in_line = |other: &&Job| {
            other.joined.is_some() && other.spec.concurrency.as_ref().is_some_and(|it| it.key == own.key)
        };
        let ahead = Vec::from_iter(self.jobs.iter().filter(in_line).filter(|other| other.joined < job.joined));
        ahead.len() < own.limit as usize && ahead.iter().all(|other| other.has_started)
    }

    fn may_start(&self, job: &Job) -> bool {
        let (paused, most) = self.limits.get(job.spec.queue.as_str()).copied().unwrap_or_default();
        let running = Vec::from_iter(self.jobs.iter().filter(|other| other.is_running()));
        let on_queue = running.iter().filter(|other| other.spec.queue == job.spec.queue).count();
        let has_room = running.len() < SLOTS && !paused && most.is_none_or(|most| on_queue < most as usize);
        job.stage == Stage::Due && has_room && self.key_allows(job)
    }

    fn entry(&mut self, directives: Vec<Directive>, commands: &[Command]) {
        for verdict in self.log.entry(directives, commands) {
            assert!(matches!(verdict, Verdict::Done | Verdict::Accepted), "{verdict:?}");
        }
        self.check_entry();
    }

    fn check_entry(&mut self) {
        for dispatch in self.log.dispatched() {
            let at = self.jobs.iter().position(|job| job.name == dispatch.job.as_str()).expect("the job is open");
            let job = &self.jobs[at];
            assert!(self.may_start(job), "{job:?} must not start");
            let overtaken = self.jobs.iter().enumerate().find(|&(position, other)| {
                let is_ahead =
                    other.spec.queue == job.spec.queue && (-other.spec.priority, position) < (-job.spec.priority, at);
                // A key's next job is read only once the key is free, and its queue does not wait for that.
                let may_be_unread =
                    self.late.as_ref() == Some(&other.name) || (other.spec.concurrency.is_some() && !other.has_started);
                is_ahead && self.may_start(other) && !(may_be_unread && self.log.state.shelf_bytes() > 0)
            });
            assert!(overtaken.is_none(), "{job:?} overtook {overtaken:?}");
            self.jobs[at].stage = Stage::Running(dispatch.number);
            self.jobs[at].has_started = true;
        }
        self.check_places();
    }

    fn check_places(&self) {
        let state = &self.log.state;
        assert_eq!(state.open_jobs(), self.jobs.len());
        let places =
            self.jobs.iter().map(|job| state.locate(job.id(), self.log.shelved(job.id()).as_ref(), state.applied()));
        let places = Vec::from_iter(places);
        assert!(places.iter().all(|place| matches!(place, Whereabouts::InMemory | Whereabouts::Shelved)), "{places:?}");
        assert_eq!(places.iter().filter(|&&place| place == Whereabouts::Shelved).count(), state.shelved_jobs());
    }

    fn settle(&mut self) {
        for entries in 0.. {
            assert!(entries < 5000, "the shelf never comes to rest");
            let pages = self.log.wanted_pages(2);
            if pages.is_empty() && !self.log.state.has_due_work() {
                break;
            }
            self.entry(pages, &[]);
        }
        self.late = None;
        let stuck = self.jobs.iter().find(|job| self.may_start(job));
        assert!(stuck.is_none(), "{stuck:?} waits for nothing");

        let summaries = self.log.state.count_queues().by_name();
        for queue in QUEUES {
            let jobs = || self.jobs.iter().filter(|job| job.spec.queue == queue);
            let QueueSummary { ready, blocked, running, .. } = summaries[queue];
            assert_eq!(ready, jobs().filter(|job| job.stage == Stage::Due && self.key_allows(job)).count());
            assert_eq!(ready + blocked, jobs().filter(|job| job.stage == Stage::Due).count());
            assert_eq!(running, jobs().filter(|job| job.is_running()).count());
            for is_running in [false, true] {
                let expected = jobs().filter(|job| job.is_running() == is_running).map(|job| job.name.as_str());
                let filter = JobFilter {
                    scope: None,
                    is_running: Some(is_running),
                    queue: Some(queue.into()),
                    prefix: String::new(),
                };
                assert_eq!(self.log.list(&filter, 3), Vec::from_iter(expected));
            }
        }
    }

    /// No two jobs fall due together, since the order of their joining a line could then depend on their pages.
    fn unused_time_after(&self, wait: Duration) -> UnixMillis {
        let mut times = ((self.log.wall + wait).0..).map(UnixMillis);
        times.find(|&time| self.jobs.iter().all(|job| job.stage != Stage::Until(time))).unwrap()
    }

    fn pick(&self, choice: usize, among: impl Fn(&Job) -> bool) -> Option<usize> {
        let positions = Vec::from_iter((0..self.jobs.len()).filter(|&at| among(&self.jobs[at])));
        choice.checked_rem(positions.len()).map(|at| positions[at])
    }

    fn end(&mut self, at: usize, mut ending: Ending) {
        let Stage::Running(dispatch) = self.jobs[at].stage else { unreachable!() };
        match &mut ending {
            Ending::Snoozed(wait) => {
                let until = self.unused_time_after(*wait);
                *wait = until.since(self.log.wall);
                self.jobs[at].stage = Stage::Until(until);
            }
            Ending::Failed { .. } if self.jobs[at].failures + 1 < ATTEMPTS => {
                self.jobs[at].failures += 1;
                self.jobs[at].stage = Stage::Due;
            }
            _ => _ = self.jobs.remove(at),
        }
        let report = WorkerReport { endings: smallvec![(dispatch, ending)], goodbye: false };
        self.entry(Vec::new(), &[Command::WorkerReport(self.worker, report)]);
    }

    /// Returns nothing if there is no such job or page.
    fn play(&mut self, step: Move) -> Option<()> {
        match step {
            Move::Enqueue { queue, priority, key, delay } => {
                let retries = Retries::UpTo { attempts: ATTEMPTS, backoff: Duration::ZERO };
                let concurrency = key.and_then(|(key, limit)| sharing(key, limit));
                let mut spec = JobSpec { priority, retries, concurrency, ..job_in(queue) };
                let until = delay.map(|(wait, _)| self.unused_time_after(seconds(wait)));
                match delay {
                    Some((_, true)) => spec.run_at = until,
                    _ => spec.delay = until.unwrap_or_default().since(self.log.wall),
                }
                let name = format!("job-{}", self.count());
                let command = Command::Enqueue(keyed(&name, spec.clone()), self.log.check(&[]));
                let (stage, joined) =
                    until.map_or((Stage::Due, Some(self.counter)), |until| (Stage::Until(until), None));
                self.jobs.push(Job { name, spec, stage, joined, has_started: false, failures: 0 });
                self.entry(Vec::new(), &[command]);
            }
            Move::End(choice, ending) => self.end(self.pick(choice, Job::is_running)?, ending),
            Move::Cancel(choice) => {
                let at = self.pick(choice, |_| true)?;
                let id = self.jobs[at].id();
                let row_before = self.log.shelved(id);
                if self.log.run(self.log.cancellation(id)) == Verdict::Done {
                    self.jobs.remove(at);
                } else {
                    assert_ne!(self.log.shelved(id), row_before, "only a job that has just been shelved is missed");
                }
                self.check_entry();
            }
            Move::Recall(choice) => {
                let row = self.log.shelved(self.jobs[self.pick(choice, |_| true)?].id())?;
                self.entry(Vec::new(), &[Command::Recall(row)]);
            }
            Move::Limit(queue, paused, most) => {
                self.limits.insert(queue, (paused, most));
                let change = QueueChange { paused: Some(paused), max_running: Some(most), max_per_s: None };
                self.entry(Vec::new(), &[Command::Order(Order::LimitQueue(queue.into(), change))]);
            }
            Move::Unshelve(choice) => {
                let page = self.log.pages[choice.checked_rem(self.log.pages.len())?].clone();
                self.entry(vec![Directive::Unshelve(page)], &[]);
            }
            Move::ReadWanted => {
                let pages = self.log.wanted_pages(1);
                self.entry(pages, &[]);
            }
            Move::WaitForNextJob => {
                let due =
                    |at: usize| if let Stage::Until(time) = self.jobs[at].stage { Some((time, at)) } else { None };
                let (time, at) = (0..self.jobs.len()).filter_map(due).min()?;
                let place = self.count();
                self.jobs[at].stage = Stage::Due;
                self.jobs[at].joined.get_or_insert(place);
                self.late = Some(self.jobs[at].name.clone());
                self.log.stall(time.since(self.log.wall));
                self.entry(Vec::new(), &[]);
                self.settle();
            }
            Move::Settle => self.settle(),
        }
        Some(())
    }
}

proptest! {
    #[test]
    fn jobs_start_as_a_plain_list_says_wherever_they_wait(
        moves in vec(any_move(), 0..150),
        hot_jobs in select(&[1, 4, 8, 40, 1000]),
        page_jobs in 1..5usize,
        steps_per_entry in select(&[1, 5, 4096]),
        keeps_restoring: bool,
    ) {
        let mut log = Log::new();
        log.configure(|settings| *settings = ClusterSettings { steps_per_entry, ..with_shelf(hot_jobs, page_jobs) });
        let worker = log.worker("worker", &QUEUES, SLOTS as u32);
        log.keeps_restoring = keeps_restoring;
        let mut model = Model { log, worker, jobs: Vec::new(), counter: 0, limits: BTreeMap::new(), late: None };
        for step in moves.into_iter().chain(QUEUES.map(|queue| Move::Limit(queue, false, None))) {
            model.play(step);
        }

        model.settle();
        while model.play(Move::End(0, success())).or_else(|| model.play(Move::WaitForNextJob)).is_some() {
            model.settle();
        }
        let state = &model.log.state;
        prop_assert_eq!((state.open_jobs(), state.job_bytes(), state.shelf_bytes(), state.concurrency_keys()), (0, 0, 0, 0));
        prop_assert_eq!(state.queues.len(), 0);
    }
}
