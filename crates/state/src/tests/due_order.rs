//! The jobs of one concurrency key start in the order in which they fell due, however late their timers fire.

use proptest::{collection::vec, prelude::*, sample::select};

use super::*;

const QUEUES: [&str; 2] = ["p", "q"];

#[derive(Clone, Debug)]
enum Move {
    Enqueue { queue: &'static str, key: &'static str, wait_s: u64, by_wall: bool },
    Wait(u64),
    ReadWanted,
    EndAll,
}

struct Story {
    log: Log,
    worker: SessionId,
    /// Each job that has yet to start, by its place in the order saved: its concurrency key, and when it is due.
    unstarted: BTreeMap<usize, (&'static str, UnixMillis)>,
}

fn any_move() -> impl Strategy<Value = Move> {
    let job = (select(&QUEUES), select(&["a", "b"]), select(&[0, 0, 1, 2, 3, 5]), any::<bool>());
    prop_oneof![
        8 => job.prop_map(|(queue, key, wait_s, by_wall)| Move::Enqueue { queue, key, wait_s, by_wall }),
        2 => (1..4u64).prop_map(Move::Wait),
        1 => Just(Move::ReadWanted),
        3 => Just(Move::EndAll),
    ]
}

impl Story {
    fn play(&mut self, step: Move) {
        let Self { log, worker, unstarted } = self;
        match step {
            Move::Enqueue { queue, key, wait_s, by_wall } => {
                // No `run_at` ties with a delay, since their clocks count in different units.
                let due = log.wall + seconds(wait_s) + Duration::from_millis((by_wall && wait_s > 0).into());
                let (delay, run_at) = if by_wall { (Duration::ZERO, Some(due)) } else { (seconds(wait_s), None) };
                let number = log.state.operations() as usize;
                unstarted.insert(number, (key, due));
                let spec = JobSpec { delay, run_at, concurrency: sharing(key, 1), ..job_in(queue) };
                assert_eq!(log.enqueue(&number.to_string(), spec), Verdict::Accepted);
            }
            Move::Wait(time) => return log.stall(seconds(time)),
            Move::ReadWanted => {
                let pages = log.wanted_pages(1);
                log.entry(pages, &[]);
            }
            Move::EndAll => {
                let endings = log.state.dispatches(*worker).1.iter().map(|it| (it.number, success())).collect();
                log.run(Command::WorkerReport(*worker, WorkerReport { endings, goodbye: false }));
            }
        }
        for name in log.started() {
            let number = name.parse().unwrap();
            let (key, due) = unstarted.remove(&number).unwrap();
            assert!(due <= log.wall, "job {number} is early");
            let overtaken = unstarted.iter().find(|&(&other, it)| it.0 == key && (it.1, other) < (due, number));
            assert_eq!(overtaken, None, "job {number} has started");
        }
    }
}

proptest! {
    #[test]
    fn no_job_overtakes_one_of_its_key_that_fell_due_before_it(
        moves in vec(any_move(), 0..60),
        hot_jobs in select(&[1, 4, 1000]),
        page_jobs in 1..5usize,
        steps_per_entry in select(&[1, 4096]),
    ) {
        let mut log = Log::new();
        log.configure(|settings| *settings = ClusterSettings { steps_per_entry, ..with_shelf(hot_jobs, page_jobs) });
        let mut story = Story { worker: log.worker("w", &QUEUES, 2), log, unstarted: BTreeMap::new() };
        moves.into_iter().chain([Move::Wait(9)]).for_each(|step| story.play(step));
        for _ in 0..1000 {
            if story.log.state.open_jobs() > 0 {
                story.play(Move::ReadWanted);
                story.play(Move::EndAll);
            }
        }
        prop_assert_eq!((story.unstarted.len(), story.log.state.concurrency_keys()), (0, 0));
    }
}

#[test]
fn a_job_that_falls_due_while_its_transaction_is_unapplied_keeps_its_place() {
    for (delay, run_at) in [(seconds(1), None), (Duration::ZERO, Some(START + seconds(1)))] {
        let mut log = Log::new();
        let (shard, worker) = (log.shard("s"), log.worker("w", &["q"], 9));
        let spec = JobSpec { concurrency: sharing("key", 1), ..job_in("q") };
        let jobs = vec![keyed("held", JobSpec { delay, run_at, ..spec.clone() })];
        log.begin("t", TransactionSpec { jobs, ..across(&["s"]) });
        log.vote(shard, 1, true);
        log.enqueue("before", spec.clone());
        assert_eq!(log.started(), ["before"]);
        log.end(worker, 1, success());

        log.wait(seconds(2));
        log.enqueue("after", spec);
        assert!(log.started().is_empty());
        log.acknowledge(shard, 1);
        assert_eq!(log.started(), ["held"]);
    }
}

#[test]
fn a_run_at_that_seemed_due_under_a_fast_clock_does_not_hold_up_its_key() {
    let mut log = Log::new();
    log.configure(|settings| *settings = with_shelf(4, 4));
    let spec = JobSpec { concurrency: sharing("key", 99), ..job_in("q") };
    let run_at = Some(START + seconds(3600));
    log.enqueue_many("job", 20, |n| JobSpec {
        run_at,
        concurrency: sharing("key", 99).filter(|_| n > 9),
        ..job_in("p")
    });
    log.worker("w", &["p", "q"], 99);
    log.wall = START + seconds(7200);
    log.enqueue("new", spec);
    log.wall = START;
    log.wait(seconds(1));
    log.finish_due_work();
    assert_eq!(log.job("new"), Some(JobState::Running));
}

#[test]
fn an_outage_while_a_delayed_jobs_page_is_late_lets_no_run_at_ahead() {
    let mut log = Log::new();
    log.configure(|settings| *settings = with_shelf(4, 4));
    let spec = |queue| JobSpec { concurrency: sharing("key", 99), ..job_in(queue) };
    log.enqueue_many("job", 20, |_| JobSpec { delay: seconds(1), ..spec("p") });
    log.enqueue("last", JobSpec { run_at: Some(START + seconds(3)), ..spec("q") });
    log.wait(seconds(2));
    log.enqueue("between", spec("q"));
    log.wall = log.wall + seconds(60);

    let worker = log.worker("w", &QUEUES, 99);
    log.finish_due_work();
    let started = Vec::from_iter(log.state.dispatches(worker).1.into_iter().map(|dispatch| dispatch.job));
    assert_eq!(started[19..], ["job-19", "between", "last"]);
}

#[test]
fn a_job_that_is_held_while_the_clock_drifts_stays_between_the_run_ats_around_it() {
    for (version, steps, wall_ms_per_step) in [(5, 300, 97), (6, 300, 97), (6, 6000, 97), (6, 6000, 104)] {
        let mut log = Log::new();
        log.state.head.versions.current = ClusterVersion(version);
        let shard = log.shard("s");
        let spec = JobSpec { concurrency: sharing("key", 1), ..job_in("q") };
        log.enqueue("holder", spec.clone());
        let jobs = vec![keyed("second", JobSpec { delay: seconds(2), ..spec.clone() })];
        log.begin("t", TransactionSpec { jobs, ..across(&["s"]) });
        log.vote(shard, 1, true);
        for (key, millis) in [("first", 20 * wall_ms_per_step - 50), ("third", 20 * wall_ms_per_step + 50)] {
            log.enqueue(key, JobSpec { run_at: Some(START + Duration::from_millis(millis)), ..spec.clone() });
        }
        log.keeps_restoring = false;
        for _ in 0..steps {
            log.wall.0 = log.wall.0 + wall_ms_per_step - 100;
            log.wait(Duration::from_millis(100));
        }

        log.acknowledge(shard, 1);
        let worker = log.worker("w", &["q"], 1);
        // Version 5 must go on getting it wrong, as release 0.2.0 does.
        let [one, other] = if version == 5 { ["second", "first"] } else { ["first", "second"] };
        for (dispatch, key) in (1..).zip(["holder", one, other, "third"]) {
            assert_eq!(log.started(), [key]);
            log.end(worker, dispatch, success());
        }
    }
}
