//! Each queue's record: its open jobs, the order of those that are ready, and the pools of workers that serve it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use gavel_types::{Name, Token};
use slab::Slab;
use smallvec::SmallVec;

use super::{
    State,
    collections::{Lane, Lanes, NameMap, Rank, Slot},
    encoding::{JobView, Text},
    jobs::{Job, submission_bytes},
    pools::PoolId,
};

/// Where a queue's record is. It differs from replica to replica, so nothing replicated may depend on it.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct QueueId(u32);

/// Ready jobs are kept apart by which workers may have them, so that those which must wait hide no others.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Class {
    Fresh,
    /// It has failed, or lost a worker.
    Retry,
    /// Likewise, and another failure would be final.
    LastRetry,
    Suspect,
}

impl Class {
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
}

/// A queue's place in line for a free slot: the one with the fewest jobs running goes first, or slow jobs would soon
/// hold every slot. Among equals it is the one served least recently.
pub(super) type Turn = (usize, Token);

/// It is kept while the queue has open or reserved jobs, workers, or a pending check.
#[derive(Debug, Default)]
struct Queue {
    name: Name,
    /// By class, and then by priority and age.
    ready: [Lane; 4],
    /// By [`NotReady`].
    not_ready: [usize; 2],
    /// The jobs that undecided transactions would add. They count in `bytes` already.
    reserved: usize,
    bytes: usize,
    /// While it has jobs: the token of its latest attempt or, before it has one, the latest token when the first came.
    served: Option<Token>,
    pools: BTreeSet<PoolId>,
    /// While a check of it is pending, the first of its pools that has not been tried. See `pools`.
    first_untried: Option<PoolId>,
}

#[derive(Debug, Default)]
pub(super) struct Queues {
    records: Slab<Queue>,
    /// How many ready jobs each has. They are apart from the records, since a pool reads those of all its queues.
    ready_counts: Vec<u32>,
    by_name: NameMap<QueueId>,
    with_jobs: usize,
    ready: usize,
    reserved_bytes: usize,
}

#[derive(Clone, Debug, Default)]
pub struct QueueSummary {
    pub ready: usize,
    pub delayed: usize,
    pub running: usize,
    pub workers: usize,
}

/// A plain copy, which is quick to take on the core's thread. Sorting and merging it is not.
#[derive(Debug, Default)]
pub struct QueueCounts {
    jobs: Vec<(Name, QueueSummary)>,
    workers: Vec<(Arc<[Name]>, usize)>,
}

impl QueueCounts {
    /// The queues that have jobs or workers.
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
        &self.records[id.0 as usize]
    }

    fn record_mut(&mut self, id: QueueId) -> &mut Queue {
        &mut self.records[id.0 as usize]
    }

    pub(super) fn rows(&self) -> BTreeMap<Name, Token> {
        self.records.iter().filter_map(|(_, queue)| Some((queue.name.clone(), queue.served?))).collect()
    }

    pub(super) fn find(&self, name: impl AsRef<[u8]>) -> Option<QueueId> {
        self.by_name.get(name.as_ref()).copied()
    }

    pub(super) fn find_or_add(&mut self, name: Text) -> QueueId {
        self.find(name).unwrap_or_else(|| {
            let id = QueueId(self.records.insert(Queue { name: name.as_str().into(), ..Queue::default() }) as u32);
            self.ready_counts.resize(self.records.capacity(), 0);
            self.by_name.insert(name.0.into(), id);
            id
        })
    }

    fn forget_if_unused(&mut self, id: QueueId) {
        let queue = self.record(id);
        if queue.pools.is_empty() && queue.served.is_none() && queue.first_untried.is_none() {
            self.by_name.remove(self.records.remove(id.0 as usize).name.as_bytes());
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
        if queue.not_ready == [0; 2] && queue.reserved == 0 && !self.has_ready_job(id) {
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

    pub(super) fn has_ready_job(&self, id: QueueId) -> bool {
        self.ready_counts[id.0 as usize] > 0
    }

    pub(super) fn any_has_ready_job(&self) -> bool {
        self.ready > 0
    }

    /// The memory that a queue's open and reserved jobs hold.
    pub(super) fn bytes(&self, id: QueueId) -> usize {
        self.record(id).bytes
    }

    pub(super) fn reserved_bytes(&self) -> usize {
        self.reserved_bytes
    }

    /// Counts the job of an undecided transaction against its queue, since a commit cannot be refused.
    pub(super) fn reserve(&mut self, job: &JobView, latest_token: Token) {
        let id = self.open(job.queue, latest_token);
        self.record_mut(id).reserved += 1;
        self.charge(id, submission_bytes(job));
        self.reserved_bytes += submission_bytes(job);
    }

    pub(super) fn release(&mut self, job: &JobView) {
        let id = self.find(job.queue).expect("a reserved job's queue exists");
        self.record_mut(id).reserved -= 1;
        self.discharge(id, submission_bytes(job));
        self.reserved_bytes -= submission_bytes(job);
        self.close_if_empty(id);
    }

    pub(super) fn charge(&mut self, id: QueueId, bytes: usize) {
        self.record_mut(id).bytes += bytes;
    }

    pub(super) fn discharge(&mut self, id: QueueId, bytes: usize) {
        self.record_mut(id).bytes -= bytes;
    }

    pub(super) fn note_served(&mut self, id: QueueId, token: Token) {
        self.record_mut(id).served = Some(token);
    }

    pub(super) fn count_in(&mut self, id: QueueId, kind: NotReady) {
        self.record_mut(id).not_ready[kind as usize] += 1;
    }

    pub(super) fn count_out(&mut self, id: QueueId, kind: NotReady) {
        self.record_mut(id).not_ready[kind as usize] -= 1;
    }

    /// Returns whether the job is so near the front that a worker with a free slot may have had none to take.
    pub(super) fn add_ready(&mut self, lanes: &mut Lanes, job: &Job, rank: Rank, slot: Slot) -> bool {
        self.ready += 1;
        self.ready_counts[job.queue().0 as usize] += 1;
        let class = Class::of(job);
        let lane = &mut self.record_mut(job.queue()).ready[class as usize];
        lanes.put(lane, rank, slot);
        lane.len() <= class.depth()
    }

    pub(super) fn remove_ready(&mut self, lanes: &mut Lanes, job: &Job, slot: Slot) {
        self.ready -= 1;
        self.ready_counts[job.queue().0 as usize] -= 1;
        lanes.remove(&mut self.record_mut(job.queue()).ready[Class::of(job) as usize], slot);
    }

    /// `None` unless it has a ready job of one of these classes.
    pub(super) fn turn(&self, id: QueueId, classes: &[Class]) -> Option<Turn> {
        let queue = self.record(id);
        let has_job = classes.iter().any(|&class| !queue.ready[class as usize].is_empty());
        Some((queue.not_ready[NotReady::Running as usize], queue.served.filter(|_| has_job)?))
    }

    /// The jobs at the front of these classes, in order.
    #[inline]
    pub(super) fn offers(&self, lanes: &Lanes, id: QueueId, classes: &[Class]) -> SmallVec<[Slot; 9]> {
        let mut offers = SmallVec::new();
        for &class in classes {
            let lane = &self.record(id).ready[class as usize];
            if !lane.is_empty() {
                lanes.iter(lane).take(class.depth()).for_each(|(_, slot)| offers.push(slot));
            }
        }
        offers.sort_unstable_by_key(|&slot| lanes.ranked(slot));
        offers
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
    /// The memory that a queue's open and reserved jobs hold.
    pub fn queue_bytes(&self, name: &str) -> usize {
        self.queues.find(name).map_or(0, |id| self.queues.bytes(id))
    }

    pub fn count_queues(&self) -> QueueCounts {
        let summarise = |(id, queue): (usize, &Queue)| {
            let (ready, [delayed, running]) = (self.queues.ready_counts[id] as usize, queue.not_ready);
            let summary = QueueSummary { ready, delayed, running, workers: 0 };
            (ready + delayed + running > 0).then(|| (queue.name.clone(), summary))
        };
        let jobs = self.queues.records.iter().filter_map(summarise).collect();
        QueueCounts { jobs, workers: self.workers.pools().count_members() }
    }
}
