//! What this process counts and times as it works. None of it is done on the applying thread, or on consensus's.

pub(crate) mod histogram;
pub(crate) mod system;

use std::{
    sync::{
        LazyLock, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

pub(crate) use gavel_core::handler::{Operation, Stage};
use gavel_core::{JobState, JobStatus, Status, handler::Measure, state::Finished};
use gavel_proto::{Code, Problem, limits};

use histogram::Histogram;

/// A process runs one replica, or one gateway.
pub(crate) static METERS: LazyLock<Meters> = LazyLock::new(Meters::default);

const CODES: usize = 32;
const SHEDDING_IS_NEWS_FOR: Duration = Duration::from_secs(10);

/// Whose message could not be read.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Source {
    Replica,
    Gateway,
}

#[derive(Default)]
pub(crate) struct Meters {
    /// By [`Source`].
    dropped: [AtomicU64; 2],
    requests: [Histogram; Operation::ALL.len()],
    stages: [Histogram; Stage::ALL.len()],
    refusals: [AtomicU64; CODES],
    shedding: Mutex<Option<(Instant, Problem)>>,
    /// Those that are open on the API port, the most that it takes, and how many it has closed for lack of room.
    pub(crate) connections: AtomicU64,
    pub(crate) connection_limit: AtomicU64,
    pub(crate) connections_refused: AtomicU64,
    pub(crate) log_syncs: Histogram,
    pub(crate) key_look_ups: Histogram,
    pub(crate) shelf_reads: Histogram,
    /// Pages of the archive that wait for a copy from another replica, and those that have had one.
    pub(crate) damaged_pages: AtomicU64,
    pub(crate) damaged_shelf_pages: AtomicU64,
    pub(crate) repaired_pages: AtomicU64,
    pub(crate) snapshot_saves: Histogram,
    pub(crate) dropped_results: AtomicU64,
    dropped_result_logged_at: Mutex<Option<Instant>>,
}

impl Meters {
    pub(crate) fn requests(&self, operation: Operation) -> &Histogram {
        &self.requests[operation as usize]
    }

    pub(crate) fn stage(&self, stage: Stage) -> &Histogram {
        &self.stages[stage as usize]
    }

    /// Calls that came in one frame and are answered together took equally long, and are counted at one stroke.
    pub(crate) fn note_timings(&self, timings: impl Iterator<Item = (Measure, Duration)>) {
        let mut runs = [(Duration::ZERO, 0); Operation::ALL.len()];
        for (measure, took) in timings {
            match measure {
                Measure::Stage(stage) => self.stage(stage).observe(took),
                Measure::Call(operation) => {
                    let (duration, count) = &mut runs[operation as usize];
                    if *count > 0 && *duration != took {
                        self.requests(operation).observe_many(*duration, std::mem::take(count));
                    }
                    *duration = took;
                    *count += 1;
                }
            }
        }
        for (histogram, (duration, count)) in self.requests.iter().zip(runs).filter(|(_, (_, count))| *count > 0) {
            histogram.observe_many(duration, count);
        }
    }

    pub(crate) fn note_dropped(&self, from: Source) {
        let count = self.dropped[from as usize].fetch_add(1, Relaxed) + 1;
        if count.is_power_of_two() {
            tracing::warn!(?from, count, "dropped a message that this release cannot read; finish any upgrade");
        }
    }

    pub(crate) fn dropped(&self, from: Source) -> u64 {
        self.dropped[from as usize].load(Relaxed)
    }

    /// Counts the jobs among these that have succeeded without their results, and logs at most one a second.
    pub(crate) fn note_dropped_results(&self, finished: &Finished) {
        for (_, record) in finished.iter() {
            let Status::Job(JobStatus { state: JobState::Succeeded(result), queue, .. }) = &record.status else {
                continue;
            };
            let Some(why) = limits::why_dropped(result) else { continue };
            let count = self.dropped_results.fetch_add(1, Relaxed) + 1;
            let mut logged_at = self.dropped_result_logged_at.lock().expect("nothing panics under this lock");
            if logged_at.is_none_or(|at| at.elapsed() >= Duration::from_secs(1)) {
                *logged_at = Some(Instant::now());
                let (queue, why) = (queue.as_str(), format!("{why:.200}"));
                tracing::warn!(queue, why, count, "a job has succeeded, but its result was dropped");
            }
        }
    }

    pub(crate) fn note_refusal(&self, problem: &Problem) {
        self.refusals[problem.code() as usize].fetch_add(1, Relaxed);
        if matches!(problem.code(), Code::Overloaded | Code::ShardUnavailable)
            && let Ok(mut latest) = self.shedding.try_lock()
            && latest.as_ref().is_none_or(|(at, _)| at.elapsed() > Duration::from_secs(1))
        {
            *latest = Some((Instant::now(), problem.clone()));
        }
    }

    pub(crate) fn refusals(&self) -> impl Iterator<Item = (Code, u64)> {
        let counts = (0..).zip(&self.refusals).skip(1);
        counts.filter_map(|(code, count)| Some((Code::try_from(code).ok()?, count.load(Relaxed))))
    }

    /// Why there was lately no room for new work.
    pub(crate) fn shedding(&self) -> Option<Problem> {
        let latest = self.shedding.lock().expect("nothing panics under this lock").clone();
        latest.filter(|(at, _)| at.elapsed() < SHEDDING_IS_NEWS_FOR).map(|(_, problem)| problem)
    }
}
