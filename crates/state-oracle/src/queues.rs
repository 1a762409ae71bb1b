//! Each queue's open jobs, and the order of those that are ready: by priority, and then by age.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use gavel_types::{ClientKeyedMap, JobSpec, Keyed, Name, Token};
use smallvec::SmallVec;

use super::{
    State,
    jobs::{Job, Phase, submission_bytes},
    table::Slot,
};

/// A ready job's place in its queue.
pub(super) type Rank = (Reverse<i32>, u64, Slot);

/// Ready jobs are kept apart by which workers may have them, so that those which must wait hide no others.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Lane {
    Fresh,
    /// It has failed, or lost a worker.
    Retry,
    /// Likewise, and another failure would be final.
    LastRetry,
    Suspect,
}

impl Lane {
    fn of(job: &Job) -> Self {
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

/// A queue's place in line for a free slot: the one with the fewest jobs running goes first, or slow jobs would soon
/// hold every slot. Among equals it is the one served least recently.
pub(super) type Turn = (usize, Token);

#[derive(Debug, Default)]
struct Queue {
    /// By lane.
    ready: [BTreeSet<Rank>; 4],
    /// Including those that are held.
    delayed: usize,
    running: usize,
    /// The jobs that undecided transactions would add. They count in `bytes` already.
    reserved: usize,
    bytes: usize,
    /// The token of its latest attempt or, before it has one, the latest token when it appeared.
    served: Token,
}

/// The queues that have open or reserved jobs.
#[derive(Debug, Default)]
pub(super) struct Queues {
    by_name: ClientKeyedMap<Name, Queue>,
    pub(super) ready: usize,
    pub(super) reserved_bytes: usize,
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

impl Queue {
    fn ready_jobs(&self) -> usize {
        self.ready.iter().map(BTreeSet::len).sum()
    }

    fn open_jobs(&self) -> usize {
        self.ready_jobs() + self.delayed + self.running
    }
}

fn rank(job: &Job, slot: Slot) -> Rank {
    (Reverse(job.submission.spec.priority), job.serial, slot)
}

impl Queues {
    pub(super) fn rows(&self) -> BTreeMap<Name, Token> {
        self.by_name.iter().map(|(name, queue)| (name.clone(), queue.served)).collect()
    }

    pub(super) fn ensure(&mut self, name: &Name, served: Token) {
        if !self.by_name.contains_key(name) {
            self.by_name.insert(name.clone(), Queue { served, ..Queue::default() });
        }
    }

    pub(super) fn drop_if_empty(&mut self, name: &Name) {
        let queue = &self.by_name[name];
        if queue.open_jobs() + queue.reserved == 0 {
            self.by_name.remove(name);
        }
    }

    pub(super) fn len(&self) -> usize {
        self.by_name.len()
    }

    pub(super) fn contains(&self, name: &Name) -> bool {
        self.by_name.contains_key(name)
    }

    /// Counts the job of an undecided transaction against its queue, since a commit cannot be refused.
    pub(super) fn reserve(&mut self, job: &Keyed<JobSpec>, latest_token: Token) {
        self.ensure(&job.spec.queue, latest_token);
        let queue = self.queue(&job.spec.queue);
        queue.reserved += 1;
        queue.bytes += submission_bytes(job);
        self.reserved_bytes += submission_bytes(job);
    }

    pub(super) fn release(&mut self, job: &Keyed<JobSpec>) {
        let queue = self.queue(&job.spec.queue);
        queue.reserved -= 1;
        queue.bytes -= submission_bytes(job);
        self.reserved_bytes -= submission_bytes(job);
        self.drop_if_empty(&job.spec.queue);
    }

    pub(super) fn note_served(&mut self, name: &Name, token: Token) {
        self.queue(name).served = token;
    }

    fn queue(&mut self, name: &Name) -> &mut Queue {
        self.by_name.get_mut(name).expect("an open job's queue exists")
    }

    /// Returns whether the job is ready, and so near the front that a worker with a free slot may have had none to take.
    pub(super) fn add(&mut self, job: &Job, slot: Slot) -> bool {
        let queue = self.queue(&job.submission.spec.queue);
        queue.bytes += job.bytes();
        match job.phase {
            Phase::Delayed { .. } | Phase::Held { .. } => queue.delayed += 1,
            Phase::Running(_) => queue.running += 1,
            Phase::Ready => {
                let lane = Lane::of(job);
                queue.ready[lane as usize].insert(rank(job, slot));
                let is_offered = queue.ready[lane as usize].len() <= lane.depth();
                self.ready += 1;
                return is_offered;
            }
        }
        false
    }

    pub(super) fn remove(&mut self, job: &Job, slot: Slot) {
        let queue = self.queue(&job.submission.spec.queue);
        queue.bytes -= job.bytes();
        match job.phase {
            Phase::Delayed { .. } | Phase::Held { .. } => queue.delayed -= 1,
            Phase::Running(_) => queue.running -= 1,
            Phase::Ready => {
                queue.ready[Lane::of(job) as usize].remove(&rank(job, slot));
                self.ready -= 1;
            }
        }
    }

    /// `None` unless it has a job ready.
    pub(super) fn turn(&self, name: &Name) -> Option<Turn> {
        self.by_name.get(name).filter(|queue| queue.ready_jobs() > 0).map(|queue| (queue.running, queue.served))
    }

    /// The jobs at the front of these lanes, in order.
    pub(super) fn offers(&self, name: &Name, lanes: &[Lane]) -> SmallVec<[Rank; 9]> {
        let ready = &self.by_name[name].ready;
        let fronts = lanes.iter().flat_map(|&lane| ready[lane as usize].iter().take(lane.depth()));
        let mut offers: SmallVec<_> = fronts.copied().collect();
        offers.sort_unstable();
        offers
    }
}

impl State {
    /// The memory that a queue's open and reserved jobs hold.
    pub fn queue_bytes(&self, name: &str) -> usize {
        self.queues.by_name.get(name).map_or(0, |queue| queue.bytes)
    }

    pub fn count_queues(&self) -> QueueCounts {
        let summarise = |queue: &Queue| QueueSummary {
            ready: queue.ready_jobs(),
            delayed: queue.delayed,
            running: queue.running,
            workers: 0,
        };
        let with_jobs = self.queues.by_name.iter().filter(|(_, queue)| queue.open_jobs() > 0);
        QueueCounts {
            jobs: with_jobs.map(|(name, queue)| (name.clone(), summarise(queue))).collect(),
            workers: self.workers.pools.count_members(),
        }
    }
}
