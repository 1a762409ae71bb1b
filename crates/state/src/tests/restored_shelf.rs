//! Work goes on around any number of restores, while nearly every job that waits is on the shelf.

use proptest::{collection::vec, option, prelude::*, sample::select};

use super::*;

const QUEUES: [&str; 2] = ["p", "q"];
const MINUTE: Duration = Duration::from_secs(60);

#[derive(Clone, Debug)]
enum Move {
    /// If set, its delay becomes a `run_at`.
    Enqueue(JobSpec, bool),
    End(usize, Ending),
    Cancel(usize),
    Wait(u32),
    ReadWanted,
    Restore {
        minutes_later: u32,
        rerun_jobs: bool,
    },
    Reopen,
}

struct Known {
    due: UnixMillis,
    /// It was due by the time of some restore.
    may_be_lost: bool,
    /// That restore did not allow it to run again.
    must_not_start: bool,
    allows_retries: bool,
}

struct Story {
    log: Log,
    worker: SessionId,
    /// Each job's key is its position.
    jobs: Vec<Known>,
}

fn any_move() -> impl Strategy<Value = Move> {
    let key = option::of((select(&["a", "b"]), 1..3u32));
    let job = (select(&QUEUES), key, option::weighted(0.7, 1..200u32), prop::bool::weighted(0.2));
    let job = job.prop_map(|(queue, key, minutes, runs_once)| JobSpec {
        delay: MINUTE * minutes.unwrap_or_default(),
        concurrency: key.and_then(|(key, limit)| sharing(key, limit)),
        retries: if runs_once { Retries::AtMostOnce } else { Retries::UpTo { attempts: 3, backoff: 20 * MINUTE } },
        ..job_in(queue)
    });
    prop_oneof![
        14 => (job, any::<bool>()).prop_map(|(job, by_wall)| Move::Enqueue(job, by_wall)),
        4 => (any::<usize>(), select(vec![success(), failure()])).prop_map(|(nth, ending)| Move::End(nth, ending)),
        2 => (0..40usize).prop_map(Move::Cancel),
        4 => (1..30u32).prop_map(Move::Wait),
        3 => Just(Move::ReadWanted),
        1 => (0..40u32, any::<bool>()).prop_map(|(minutes_later, rerun_jobs)| Move::Restore { minutes_later, rerun_jobs }),
        1 => Just(Move::Reopen),
    ]
}

impl Story {
    fn play(&mut self, step: Move) {
        let Self { log, worker, jobs } = self;
        match step {
            Move::Enqueue(mut spec, by_wall) => {
                let (due, allows_retries) = (log.wall + spec.delay, spec.retries != Retries::AtMostOnce);
                if by_wall {
                    (spec.delay, spec.run_at) = (Duration::ZERO, Some(due));
                }
                let check = KeyCheck { origin: KeyOrigin::New, ..log.check(&[]) };
                assert_eq!(log.run(Command::Enqueue(keyed(&jobs.len().to_string(), spec), check)), Verdict::Accepted);
                jobs.push(Known { due, may_be_lost: false, must_not_start: false, allows_retries });
            }
            Move::End(nth, ending) => {
                let (_, running) = log.state.dispatches(*worker);
                let Some(at) = nth.checked_rem(running.len()) else { return };
                log.end(*worker, running[at].number.0, ending);
            }
            Move::Cancel(nth) => _ = log.cancel(&nth.to_string()),
            Move::Wait(minutes) => log.wait(MINUTE * minutes),
            Move::ReadWanted => {
                let pages = log.wanted_pages(2);
                log.entry(pages, &[]);
            }
            Move::Restore { minutes_later, rerun_jobs } => {
                let now = log.wall + MINUTE * minutes_later + seconds(1);
                for job in jobs.iter_mut().filter(|job| job.due < now) {
                    job.may_be_lost = true;
                    job.must_not_start |= !job.allows_retries;
                }
                log.restore(RestorePlan { now, rerun_jobs, ..restores::plan(log) });
                *worker = log.worker("w", &QUEUES, 3);
            }
            Move::Reopen => log.reopen(),
        }
        for key in log.started() {
            let job = &jobs[key.parse::<usize>().unwrap()];
            assert!(job.due <= log.wall && !job.must_not_start, "job {key} has started");
        }
    }
}

proptest! {
    #[test]
    fn no_job_is_early_stuck_or_lost_without_cause(
        moves in vec(any_move(), 0..100),
        page_jobs in 1..5usize,
        version in select(&VERSIONS),
        reads_pages: bool,
    ) {
        let mut log = Log::at_version(version);
        log.restores_read_pages = reads_pages;
        log.configure(|settings| *settings = with_shelf(0, page_jobs));
        let mut story = Story { worker: log.worker("w", &QUEUES, 3), log, jobs: Vec::new() };
        moves.into_iter().chain([Move::Reopen]).for_each(|step| story.play(step));

        story.log.keeps_restoring = false;
        for _ in 0..10 * story.jobs.len() {
            if story.log.state.queues.len() > 0 {
                [Move::Wait(20), Move::ReadWanted, Move::End(0, success())].into_iter().for_each(|step| story.play(step));
            }
        }
        let state = &story.log.state;
        prop_assert_eq!((state.open_jobs(), state.concurrency_keys(), state.shelf_bytes()), (0, 0, 0));
        for (key, job) in story.jobs.iter().enumerate() {
            prop_assert!(job.may_be_lost || !matches!(story.log.job(&key.to_string()).unwrap(), JobState::Lost(_)));
        }
    }
}
