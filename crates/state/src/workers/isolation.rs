//! Keeps a suspect apart from most other jobs, so that the loss of its worker shows whose fault that was.
//!
//! A worker that polls has a session for each of its queues, and dies with them all, so they are taken together.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use gavel_types::{ClusterVersion, LogTime, Name, SessionId};

use super::{Life, WorkerEntry};
use crate::{
    State,
    jobs::{ALONE_FOR_LONGER, Job},
    pools::PoolId,
};

/// How long a worker's slots are kept empty, for a suspect that waits and again for one that runs. Any longer, and one
/// long job could idle the worker for hours. That is risked only once this has proved too short.
const ISOLATION: Duration = Duration::from_secs(60);
/// Each placing on a worker that polls reads them all. Further suspects wait their turn.
const MOST_DRAINS: usize = 64;

/// For each pool of pollers that has no room for a suspect: the worker that gets no other job from any queue, and until
/// when, unless the suspect is found to be waiting still.
pub(crate) type Drains = BTreeMap<PoolId, (Name, LogTime)>;

/// What a suspect asks of its worker. The least is the strictest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Isolation {
    limit: u32,
    length: Reverse<Duration>,
}

impl Isolation {
    pub(super) fn of(job: &Job) -> Option<Self> {
        job.company_limit().map(|limit| Self { limit, length: Reverse(longest_isolation(job)) })
    }
}

/// The jobs that a worker has.
#[derive(Clone, Copy)]
pub(crate) struct Company {
    jobs: usize,
    suspects: usize,
    /// The strictest of its suspects'.
    isolation: Option<Isolation>,
    last_start: LogTime,
    last_suspect_start: LogTime,
    is_drained: bool,
}

impl Company {
    fn of(entry: &WorkerEntry) -> Self {
        Self {
            jobs: entry.used_slots(),
            suspects: entry.suspects.len(),
            isolation: entry.suspects.first().map(|&(isolation, _)| isolation),
            last_start: entry.worker.last_start,
            last_suspect_start: entry.worker.last_suspect_start,
            is_drained: false,
        }
    }

    fn with(self, other: Self) -> Self {
        Self {
            jobs: self.jobs + other.jobs,
            suspects: self.suspects + other.suspects,
            isolation: self.isolation.into_iter().chain(other.isolation).min(),
            last_start: self.last_start.max(other.last_start),
            last_suspect_start: self.last_suspect_start.max(other.last_suspect_start),
            ..self
        }
    }

    /// Whether its suspects, and this job, allow one more beside so many.
    fn allows_one_beside(&self, others: usize, job: &Job) -> bool {
        self.isolation.iter().map(|it| it.limit).chain(job.company_limit()).all(|limit| others < limit.max(1) as usize)
    }

    /// Whether the job could start here, were there none but suspects.
    pub(crate) fn has_room_among_suspects(&self, job: &Job) -> bool {
        self.allows_one_beside(self.suspects, job)
    }

    pub(crate) fn has_room_for(&self, job: &Job, now: LogTime) -> bool {
        let fits = self.allows_one_beside(self.jobs, job);
        if job.company_limit().is_some() {
            return fits || (self.has_room_among_suspects(job) && now.since(self.last_start) >= longest_isolation(job));
        }
        let is_isolation_over = || self.isolation.is_none_or(|it| now.since(self.last_suspect_start) >= it.length.0);
        !self.is_drained && (fits || is_isolation_over())
    }
}

/// It doubles with each further loss, so that it outlasts the suspect and any neighbours in the end, but no endless job.
fn longest_isolation(suspect: &Job) -> Duration {
    let setbacks = suspect.setbacks().filter(|_| suspect.company_limit() == Some(ALONE_FOR_LONGER));
    ISOLATION * 2u32.saturating_pow(setbacks.map_or(0, |setbacks| setbacks.losses.saturating_sub(2)))
}

impl State {
    fn has_a_session_for_each_queue(&self, entry: &WorkerEntry) -> bool {
        // Cluster version 5 takes each for a worker of its own.
        entry.worker.life == Life::Polling && self.versions().current >= ClusterVersion::SIXTH
    }

    #[inline]
    pub(crate) fn company(&self, entry: &WorkerEntry, workers_seen: &mut usize) -> Company {
        let mut company = Company::of(entry);
        if self.has_a_session_for_each_queue(entry) {
            let name = &entry.worker.name;
            company.is_drained = self.workers.drains.values().any(|(it, until)| self.time() < *until && it == name);
            for other in self.takes.sessions_of(name).filter(|&session| session != entry.session()) {
                *workers_seen += 1;
                company = company.with(Company::of(self.workers.entry(other)));
            }
        }
        company
    }

    /// A suspect waits for room in this session.
    pub(crate) fn drain_other_queues(&mut self, session: SessionId) {
        let (entry, now) = (self.workers.entry(session), self.time());
        if !self.has_a_session_for_each_queue(entry) {
            return;
        }
        let (pool, name) = (entry.worker.pool, entry.worker.name.clone());
        let drains = &mut self.workers.drains;
        drains.retain(|_, (_, until)| now < *until);
        if drains.get(&pool).map_or(drains.len() < MOST_DRAINS, |(drained, _)| *drained == name) {
            drains.insert(pool, (name, now + self.head.settings.worker_lease));
        }
    }
}
