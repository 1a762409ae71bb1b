//! What this process counts and times as it works. None of it is done on the core's thread.

pub(crate) mod histogram;
pub(crate) mod system;

use std::{
    sync::{
        LazyLock, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use gavel_core::{
    Milestone,
    handler::{Action, Request},
};
use gavel_proto::{Code, Problem};

use histogram::Histogram;

/// A process runs one replica, or one gateway.
pub(crate) static METERS: LazyLock<Meters> = LazyLock::new(Meters::default);

const CODES: usize = 32;
const SHEDDING_IS_NEWS_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Meters {
    requests: [Histogram; Operation::ALL.len()],
    refusals: [AtomicU64; CODES],
    shedding: Mutex<Option<(Instant, Problem)>>,
    /// Those that are open on the API port, the most that it takes, and how many it has closed for lack of room.
    pub(crate) connections: AtomicU64,
    pub(crate) connection_limit: AtomicU64,
    pub(crate) connections_refused: AtomicU64,
    pub(crate) log_syncs: Histogram,
    pub(crate) key_look_ups: Histogram,
    /// Pages of the archive that wait for a copy from another replica, and those that have had one.
    pub(crate) damaged_pages: AtomicU64,
    pub(crate) repaired_pages: AtomicU64,
    pub(crate) snapshot_saves: Histogram,
}

/// What a request does, and how far it waits.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Operation {
    TransactionSaved,
    TransactionDecided,
    TransactionApplied,
    JobSaved,
    JobStarted,
    JobFinished,
    Read,
    Watch,
    Cancel,
}

impl Operation {
    pub(crate) const ALL: [(Self, &str); 9] = [
        (Self::TransactionSaved, "transaction_saved"),
        (Self::TransactionDecided, "transaction_decided"),
        (Self::TransactionApplied, "transaction_applied"),
        (Self::JobSaved, "job_saved"),
        (Self::JobStarted, "job_started"),
        (Self::JobFinished, "job_finished"),
        (Self::Read, "read"),
        (Self::Watch, "watch"),
        (Self::Cancel, "cancel"),
    ];

    /// Only a client's requests are timed.
    pub(crate) fn of(request: &Request) -> Option<Self> {
        let Request::Call(call) = request else { return None };
        Some(match (&call.action, call.until) {
            (Action::Begin(_), Milestone::Saved) => Self::TransactionSaved,
            (Action::Begin(_), Milestone::Underway) => Self::TransactionDecided,
            (Action::Begin(_), Milestone::Finished) => Self::TransactionApplied,
            (Action::Resolve(_), _) => return None,
            (Action::Enqueue(_), Milestone::Saved) | (Action::Retry(..), _) => Self::JobSaved,
            (Action::Enqueue(_), Milestone::Underway) => Self::JobStarted,
            (Action::Enqueue(_), Milestone::Finished) => Self::JobFinished,
            (Action::Read, Milestone::Saved) => Self::Read,
            (Action::Read, _) => Self::Watch,
            (Action::Cancel, _) => Self::Cancel,
        })
    }
}

impl Meters {
    pub(crate) fn requests(&self, operation: Operation) -> &Histogram {
        &self.requests[operation as usize]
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
