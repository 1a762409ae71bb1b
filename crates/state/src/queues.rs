//! Each queue's record: its open jobs, the order in which they wait, its limits, and the pools of workers that serve it.

mod lanes;
mod limits;
mod paces;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use gavel_types::{LogTime, Name, Token, UnixMillis};
use serde::{Deserialize, Serialize};
use slab::Slab;

pub(crate) use lanes::{Clock, LaneKind};
pub(crate) use limits::{Limiter, SOON};
pub use limits::{QueueChange, QueueLimits};
pub(crate) use paces::{PARTS_OF_A_SLOT, Paces};

use super::{
    State,
    audit::Indexes,
    collections::{Lane, Lanes, NameMap, Rank, Slot},
    encoding::{JobView, Text},
    jobs::{Job, submission_bytes},
    pools::PoolId,
};

/// Where a queue's record is. It differs from replica to replica, so nothing replicated may depend on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct QueueId(u32);

impl QueueId {
    fn index(self) -> usize {
        self.0 as usize
    }
}

/// Ready jobs are kept apart by which workers may have them, so that those which must wait hide no others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Class {
    Fresh,
    /// It has failed, or lost a worker.
    Retry,
    /// Likewise, and another failure would be final.
    LastRetry,
    Suspect,
}

impl Class {
    /// Those that are served together, in one order.
    pub(super) const ORDINARY: [Self; 3] = [Self::Fresh, Self::Retry, Self::LastRetry];

    pub(super) fn of(job: &Job) -> Self {
        if job.company_limit().is_some() {
            Self::Suspect
        } else if job.setbacks().is_none_or(|setbacks| setbacks.newest_session.is_none()) {
            Self::Fresh
        } else if job.has_one_attempt_left() {
            Self::LastRetry
        } else {
            Self::Retry
        }
    }

    /// How many of its first jobs are offered to a free worker. Each retry may avoid other workers than the last.
    fn depth(self) -> usize {
        if self == Self::Fresh { 1 } else { 4 }
    }
}

/// How a job that is not ready is counted.
#[derive(Clone, Copy)]
pub(super) enum NotReady {
    /// Or held.
    Delayed,
    Running,
    /// It waits for its concurrency key.
    Blocked,
    /// It counts against the queue's limits, and is shown as ready.
    Offered,
}

/// A queue's place in line for a free slot: the one with the fewest jobs running goes first, or slow jobs would soon
/// hold every slot. Among equals it is the one served least recently.
pub(super) type Turn = (usize, Token);

/// It is kept while the queue has open or reserved jobs, workers, limits, or a pending check.
#[derive(Debug, Default)]
struct Queue {
    name: Name,
    /// The jobs in memory that wait, by [`LaneKind`].
    lanes: [Lane; LaneKind::ALL.len()],
    /// The jobs in memory, by [`NotReady`].
    not_ready: [usize; 4],
    shelved: Option<Box<lanes::Shelved>>,
    limiter: Option<Box<Limiter>>,
    /// Its entries in [`Queues::timers`].
    first_timers: [Option<(Rank, Slot)>; 2],
    failures: Failures,
    /// The memory of its jobs, and of those that undecided transactions would add.
    bytes: usize,
    /// The part of that which waits for transactions, and so cannot be shelved: reserved jobs, and held ones.
    tied_bytes: usize,
    /// While it has jobs: the token of its latest attempt or, before it has one, the latest token when the first came.
    served: Option<Token>,
    pools: BTreeSet<PoolId>,
    /// While a check of it is pending, the first of its pools that has not been tried. See `pools`.
    first_untried: Option<PoolId>,
}

#[derive(Debug, Default)]
pub(super) struct Queues {
    records: Slab<Queue>,
    /// These are apart from the records, since a pool reads those of all its queues.
    readiness: Vec<Readiness>,
    by_name: NameMap<QueueId>,
    with_jobs: usize,
    ready: usize,
    /// The jobs that are running or on offer.
    placed: usize,
    reserved_bytes: usize,
    held_bytes: usize,
    /// By [`Clock`], each queue's first timer, unless a page is ahead of that.
    timers: [BTreeSet<(Rank, Slot)>; 2],
    /// How many have limits, and those that wait for their rates.
    limited: usize,
    /// By name, since a queue may lose its record with its last job.
    held_places: BTreeMap<Name, usize>,
    throttled: BTreeSet<(LogTime, Name)>,
    pub(super) paces: Paces,
    with_pages: BTreeSet<QueueId>,
    /// The lanes that may need more of their pages read. Only a leader takes any out.
    lanes_to_plan: BTreeSet<(QueueId, LaneKind)>,
    /// See [`State::checked_origin`].
    checked_origin: Option<(LogTime, UnixMillis)>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Readiness {
    /// The ready jobs in memory.
    jobs: u32,
    is_held_back: bool,
    is_limited: bool,
    has_pages: bool,
}

/// Counts since the queue last had no jobs, workers or limits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Failures {
    /// Those that ended with an error.
    pub attempts: u64,
    /// Those that failed for good, or were lost.
    pub jobs: u64,
}

/// What a snapshot holds of a queue that has limits or failures.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct QueueDetails {
    limiter: Option<Limiter>,
    failures: Failures,
}

#[derive(Clone, Debug, Default)]
pub struct QueueSummary {
    pub ready: usize,
    pub delayed: usize,
    pub running: usize,
    /// They wait for their concurrency keys.
    pub blocked: usize,
    /// How many of the ready, delayed and blocked jobs are on the shelf.
    pub shelved: usize,
    pub workers: usize,
    pub limits: QueueLimits,
    pub failures: Failures,
}

impl QueueSummary {
    fn count_shelved(&mut self, shelved: &lanes::Shelved) {
        self.shelved = shelved.usage.jobs;
        for kind in LaneKind::ALL {
            *match kind {
                LaneKind::Ready(_) => &mut self.ready,
                LaneKind::Blocked => &mut self.blocked,
                LaneKind::Timers(_) | LaneKind::Restored | LaneKind::Lost => &mut self.delayed,
            } += shelved.lane(kind).jobs;
        }
    }
}

/// A plain copy, which is quick to take on the core's thread. Sorting and merging it is not.
#[derive(Debug, Default)]
pub struct QueueCounts {
    jobs: Vec<(Name, QueueSummary)>,
    workers: Vec<(Arc<[Name]>, usize)>,
}

impl QueueCounts {
    /// The queues that have jobs, workers or limits.
    pub fn by_name(&self) -> BTreeMap<Name, QueueSummary> {
        let mut summaries: BTreeMap<_, _> = self.jobs.iter().cloned().collect();
        for (queues, workers) in &self.workers {
            for queue in queues.iter() {
                summaries.entry(queue.clone()).or_default().workers += workers;
            }
        }
        summaries
    }
}

impl Queues {
    fn record(&self, id: QueueId) -> &Queue {
        &self.records[id.index()]
    }

    fn record_mut(&mut self, id: QueueId) -> &mut Queue {
        &mut self.records[id.index()]
    }

    pub(super) fn rows(&self) -> BTreeMap<Name, Token> {
        self.records.iter().filter_map(|(_, queue)| Some((queue.name.clone(), queue.served?))).collect()
    }

    pub(super) fn note_indexes(&self, lanes: &Lanes, indexes: &mut Indexes) {
        indexes.note(
            "queues",
            (self.with_jobs, self.ready, self.reserved_bytes, self.held_bytes, self.limited, self.with_pages.len()),
        );
        indexes.note("placed jobs", self.placed);
        indexes.note("queues' timers", (&self.timers, &self.throttled));
        for (id, queue) in &self.records {
            let Queue { name, not_ready, bytes, tied_bytes, first_timers, pools, shelved, .. } = queue;
            let usage = shelved.as_ref().map(|shelved| shelved.usage);
            indexes
                .note(("queue", name), (not_ready, bytes, tied_bytes, first_timers, pools, usage, self.readiness[id]));
            for kind in LaneKind::ALL {
                let pages = shelved.as_ref().map(|shelved| (&shelved.lane(kind).pages, shelved.lane(kind).jobs));
                indexes.note((name, kind), (Vec::from_iter(lanes.iter(&queue.lanes[kind.index()])), pages));
            }
        }
    }

    pub(super) fn details(&self) -> BTreeMap<Name, QueueDetails> {
        let details = |Queue { name, limiter, failures, .. }: &Queue| {
            let has_any = limiter.is_some() || *failures != Failures::default();
            has_any.then(|| (name.clone(), QueueDetails { limiter: limiter.as_deref().cloned(), failures: *failures }))
        };
        self.records.iter().filter_map(|(_, queue)| details(queue)).collect()
    }

    pub(super) fn restore_details(&mut self, details: BTreeMap<Name, QueueDetails>) {
        for (name, QueueDetails { limiter, failures }) in details {
            let id = self.find_or_add(name.as_str().into());
            self.record_mut(id).failures = failures;
            self.set_limiter(id, limiter);
            self.forget_if_unused(id);
        }
    }

    pub(super) fn failures_mut(&mut self, id: QueueId) -> &mut Failures {
        &mut self.record_mut(id).failures
    }

    pub(super) fn find(&self, name: impl AsRef<[u8]>) -> Option<QueueId> {
        self.by_name.get(name.as_ref()).copied()
    }

    pub(super) fn find_or_add(&mut self, name: Text) -> QueueId {
        self.find(name).unwrap_or_else(|| {
            let id = QueueId(self.records.insert(Queue { name: name.as_str().into(), ..Queue::default() }) as u32);
            self.readiness.resize(self.records.capacity(), Readiness::default());
            self.by_name.insert(name.0.into(), id);
            id
        })
    }

    fn forget_if_unused(&mut self, id: QueueId) {
        let queue = self.record(id);
        if queue.pools.is_empty() && queue.served.is_none() && queue.first_untried.is_none() && queue.limiter.is_none()
        {
            self.by_name.remove(self.records.remove(id.index()).name.as_bytes());
        }
    }

    pub(super) fn name(&self, id: QueueId) -> &Name {
        &self.record(id).name
    }

    /// Counts the queue among those that have jobs. One must be added or reserved next.
    pub(super) fn open(&mut self, name: Text, served: Token) -> QueueId {
        let id = self.find_or_add(name);
        self.with_jobs += usize::from(!self.has_jobs(id));
        self.record_mut(id).served.get_or_insert(served);
        id
    }

    pub(super) fn close_if_empty(&mut self, id: QueueId) {
        let queue = self.record(id);
        if queue.bytes == 0 && queue.shelved.is_none() {
            self.record_mut(id).served = None;
            self.with_jobs -= 1;
            self.forget_if_unused(id);
        }
    }

    /// How many queues have open or reserved jobs.
    pub(super) fn len(&self) -> usize {
        self.with_jobs
    }

    pub(super) fn has_jobs(&self, id: QueueId) -> bool {
        self.record(id).served.is_some()
    }

    /// Whether it has a ready job in memory, and its limits allow a start.
    pub(super) fn has_ready_job(&self, id: QueueId) -> bool {
        let Readiness { jobs, is_held_back, .. } = self.readiness[id.index()];
        jobs > 0 && !is_held_back
    }

    /// It is false only if none does.
    pub(super) fn any_waits_for_rate_or_page(&self) -> bool {
        !self.throttled.is_empty() || !self.with_pages.is_empty()
    }

    /// Whether limits or pages can keep its ready jobs waiting.
    #[inline]
    pub(super) fn is_restrained(&self, id: QueueId) -> bool {
        self.is_limited(id) || self.readiness[id.index()].has_pages
    }

    /// It is false only if neither does now.
    #[inline]
    pub(super) fn may_be_kept_waiting(&self, id: QueueId) -> bool {
        let Readiness { jobs, is_held_back, has_pages, .. } = self.readiness[id.index()];
        has_pages || (is_held_back && jobs > 0)
    }

    /// Whether it runs nothing, and has a ready job that waits only for the queue's rate or for a page.
    pub(super) fn is_about_to_start(&self, lanes: &Lanes, id: QueueId) -> bool {
        let queue = self.record(id);
        if queue.not_ready[NotReady::Running as usize] > 0 || self.limits(id).paused {
            return false;
        }
        let is_throttled = self.is_held_back(id) && self.readiness[id.index()].jobs > 0;
        is_throttled || queue.awaited_page(lanes, &Class::ORDINARY).is_some()
    }

    pub(super) fn any_has_ready_job(&self) -> bool {
        self.ready > 0
    }

    /// The memory that a queue's open and reserved jobs hold.
    pub(super) fn bytes(&self, id: QueueId) -> usize {
        self.record(id).bytes
    }

    pub(super) fn placed_jobs(&self) -> usize {
        self.placed
    }

    pub(super) fn running(&self, id: QueueId) -> usize {
        self.record(id).not_ready[NotReady::Running as usize]
    }

    /// In an order that differs between replicas.
    pub(super) fn larger_than(&self, bytes: usize) -> impl Iterator<Item = QueueId> {
        self.records.iter().filter(move |(_, queue)| queue.bytes > bytes).map(|(id, _)| QueueId(id as u32))
    }

    pub(super) fn reserved_bytes(&self) -> usize {
        self.reserved_bytes
    }

    /// The memory of a queue's jobs that wait for no transaction.
    pub(super) fn own_bytes(&self, id: QueueId) -> usize {
        self.record(id).bytes - self.record(id).tied_bytes
    }

    pub(super) fn hold(&mut self, id: QueueId, bytes: usize) {
        self.record_mut(id).tied_bytes += bytes;
        self.held_bytes += bytes;
    }

    pub(super) fn end_hold(&mut self, id: QueueId, bytes: usize) {
        self.record_mut(id).tied_bytes -= bytes;
        self.held_bytes -= bytes;
    }

    /// Keeps the queue open for the job of an undecided transaction, since a commit cannot be refused.
    pub(super) fn reserve(&mut self, job: &JobView, latest_token: Token) {
        let id = self.open(job.queue, latest_token);
        self.charge(id, submission_bytes(job));
        self.record_mut(id).tied_bytes += submission_bytes(job);
        self.reserved_bytes += submission_bytes(job);
    }

    pub(super) fn release(&mut self, job: &JobView) {
        let id = self.find(job.queue).expect("a reserved job's queue exists");
        self.discharge(id, submission_bytes(job));
        self.record_mut(id).tied_bytes -= submission_bytes(job);
        self.reserved_bytes -= submission_bytes(job);
        self.close_if_empty(id);
    }

    pub(super) fn charge(&mut self, id: QueueId, bytes: usize) {
        self.record_mut(id).bytes += bytes;
    }

    pub(super) fn discharge(&mut self, id: QueueId, bytes: usize) {
        self.record_mut(id).bytes -= bytes;
    }

    /// Follows the start of an attempt.
    pub(super) fn note_served(&mut self, id: QueueId, token: Token, now: LogTime) {
        let queue = self.record_mut(id);
        queue.served = Some(token);
        if queue.limiter.is_some() {
            self.take_slot(id, now);
        }
    }

    #[inline]
    pub(super) fn count_in(&mut self, id: QueueId, kind: NotReady) {
        self.placed += usize::from(matches!(kind, NotReady::Running | NotReady::Offered));
        let queue = self.record_mut(id);
        queue.not_ready[kind as usize] += 1;
        if matches!(kind, NotReady::Running | NotReady::Offered) && queue.limiter.is_some() {
            self.review_limits(id);
        }
    }

    /// Returns whether the queue's limits allow a start that they did not before.
    #[inline]
    pub(super) fn count_out(&mut self, id: QueueId, kind: NotReady) -> bool {
        self.placed -= usize::from(matches!(kind, NotReady::Running | NotReady::Offered));
        let queue = self.record_mut(id);
        queue.not_ready[kind as usize] -= 1;
        matches!(kind, NotReady::Running | NotReady::Offered) && queue.limiter.is_some() && self.review_limits(id)
    }

    /// Returns whether the job is so near the front that a worker with a free slot may have had none to take.
    pub(super) fn add_ready(&mut self, lanes: &mut Lanes, job: &Job, rank: Rank, slot: Slot) -> bool {
        self.ready += 1;
        self.readiness[job.queue().index()].jobs += 1;
        let class = Class::of(job);
        self.put(lanes, job.queue(), LaneKind::Ready(class), rank, slot);
        // Any number of others may be behind a page.
        let queue = self.record(job.queue());
        queue.lanes[class as usize].len() <= class.depth() || queue.shelved.is_some()
    }

    pub(super) fn remove_ready(&mut self, lanes: &mut Lanes, job: &Job, slot: Slot) {
        self.ready -= 1;
        self.readiness[job.queue().index()].jobs -= 1;
        self.remove(lanes, job.queue(), LaneKind::Ready(Class::of(job)), slot);
    }

    /// `None` unless it has a ready job of one of these classes, and its limits allow a start.
    pub(super) fn turn(&self, id: QueueId, classes: &[Class]) -> Option<Turn> {
        let queue = self.record(id);
        let has_job = classes.iter().any(|&class| !queue.lanes[class as usize].is_empty()) && !self.is_held_back(id);
        Some((queue.not_ready[NotReady::Running as usize], queue.served.filter(|_| has_job)?))
    }

    pub(super) fn pools(&self, id: QueueId) -> &BTreeSet<PoolId> {
        &self.record(id).pools
    }

    pub(super) fn add_pool(&mut self, name: &str, pool: PoolId) -> QueueId {
        let id = self.find_or_add(name.into());
        self.record_mut(id).pools.insert(pool);
        id
    }

    pub(super) fn remove_pool(&mut self, id: QueueId, pool: PoolId) {
        self.record_mut(id).pools.remove(&pool);
        self.forget_if_unused(id);
    }

    pub(super) fn first_untried(&self, id: QueueId) -> Option<PoolId> {
        self.record(id).first_untried
    }

    pub(super) fn set_first_untried(&mut self, id: QueueId, pool: Option<PoolId>) {
        self.record_mut(id).first_untried = pool;
        self.forget_if_unused(id);
    }
}

impl State {
    /// Notes that the queue may have a job for a slot that is free.
    pub(super) fn check_queue_later(&mut self, id: QueueId) {
        self.workers.pools_mut().check_queue_later(id, &mut self.queues);
    }

    /// The memory that a queue's open and reserved jobs hold.
    pub fn queue_bytes(&self, name: &str) -> usize {
        self.queues.find(name).map_or(0, |id| self.queues.bytes(id))
    }

    /// The memory of the jobs that wait for no transaction. The others' is charged to the shards that they wait for.
    pub(super) fn own_job_bytes(&self) -> usize {
        self.job_bytes() - self.queues.held_bytes
    }

    pub fn count_queues(&self) -> QueueCounts {
        let summarise = |(id, queue): (usize, &Queue)| {
            let [delayed, running, blocked, offered] = queue.not_ready;
            let mut summary = QueueSummary {
                ready: self.queues.readiness[id].jobs as usize + offered,
                delayed,
                running,
                blocked,
                shelved: 0,
                workers: 0,
                limits: self.queues.limits(QueueId(id as u32)),
                failures: queue.failures,
            };
            if let Some(shelved) = &queue.shelved {
                summary.count_shelved(shelved);
            }
            let has_jobs = summary.ready + summary.delayed + summary.running + summary.blocked > 0;
            let has_failures = queue.failures != Failures::default() && !queue.pools.is_empty();
            (has_jobs || has_failures || queue.limiter.is_some()).then(|| (queue.name.clone(), summary))
        };
        let jobs = self.queues.records.iter().filter_map(summarise).collect();
        QueueCounts { jobs, workers: self.workers.count_members() }
    }
}
