//! Which job starts next: the queue served least recently goes first, and within it the highest priority.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use super::{
    State,
    budget::Budget,
    jobs::{Job, Phase, submission_bytes},
    pools::PoolId,
    table::Slot,
};
use crate::{ClientKeyedMap, JobSpec, Keyed, Name, Token};

#[derive(Debug, Default)]
struct Queue {
    ready: BTreeSet<(Reverse<i32>, u64, Slot)>,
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
    ready: usize,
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
    fn open_jobs(&self) -> usize {
        self.ready.len() + self.delayed + self.running
    }
}

fn rank(job: &Job, slot: Slot) -> (Reverse<i32>, u64, Slot) {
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

    /// Returns whether the job is ready, and is its queue's only ready one.
    pub(super) fn add(&mut self, job: &Job, slot: Slot) -> bool {
        let queue = self.queue(&job.submission.spec.queue);
        queue.bytes += job.bytes();
        match job.phase {
            Phase::Delayed { .. } => queue.delayed += 1,
            Phase::Running(_) => queue.running += 1,
            Phase::Ready => {
                queue.ready.insert(rank(job, slot));
                let is_first = queue.ready.len() == 1;
                self.ready += 1;
                return is_first;
            }
        }
        false
    }

    pub(super) fn remove(&mut self, job: &Job, slot: Slot) {
        let queue = self.queue(&job.submission.spec.queue);
        queue.bytes -= job.bytes();
        match job.phase {
            Phase::Delayed { .. } => queue.delayed -= 1,
            Phase::Running(_) => queue.running -= 1,
            Phase::Ready => {
                queue.ready.remove(&rank(job, slot));
                self.ready -= 1;
            }
        }
    }

    /// Those of `names` that have a job ready, the one served least recently first.
    fn in_turn<'a>(&self, names: &'a [Name]) -> VecDeque<&'a Name> {
        let with_work = |name| self.by_name.get(name).filter(|queue| !queue.ready.is_empty());
        let mut turns: Vec<_> = names.iter().filter_map(|name| Some((with_work(name)?.served, name))).collect();
        turns.sort_unstable();
        turns.into_iter().map(|(_, name)| name).collect()
    }

    fn first_ready(&self, name: &Name) -> Option<Slot> {
        self.by_name.get(name)?.ready.first().map(|&(.., slot)| slot)
    }
}

impl State {
    pub(super) fn assign_jobs(&mut self, budget: &mut Budget) {
        // Until then, a token could be one that the lost cluster issued.
        if self.is_regrowing() {
            return;
        }
        while self.queues.ready > 0 && self.workers.pools.has_pending() && budget.has_room() {
            budget.spend(1);
            if let Some(pool) = self.workers.pools.next_to_fill(|queue| self.queues.first_ready(queue).is_some()) {
                self.fill_pool(pool, budget);
            }
        }
        if self.queues.ready == 0 && self.workers.pools.has_pending() {
            self.workers.pools.pending = Default::default();
        }
    }

    /// Starts jobs until the pool is full, its queues are empty or the budget is spent.
    fn fill_pool(&mut self, pool: PoolId, budget: &mut Budget) {
        let Some(queues) = self.workers.pools.queues_if_room(pool) else { return };
        let mut turns = self.queues.in_turn(&queues);
        while !turns.is_empty()
            && let Some((worker, wanted)) = self.workers.least_busy(pool)
        {
            for _ in 0..wanted {
                let Some(queue) = turns.pop_front() else { break };
                let job = self.queues.first_ready(queue).expect("only queues with a ready job take turns");
                self.start_attempt(job, worker);
                budget.spend(1);
                if self.queues.first_ready(queue).is_some() {
                    turns.push_back(queue);
                }
            }
            if !budget.has_room() && !turns.is_empty() {
                self.workers.pools.check_pool_later(pool);
                break;
            }
        }
        // Charged last, so that a pool with many queues still gets jobs and not only a look at its queues.
        budget.spend(queues.len());
    }

    /// The memory that a queue's open and reserved jobs hold.
    pub fn queue_bytes(&self, name: &str) -> usize {
        self.queues.by_name.get(name).map_or(0, |queue| queue.bytes)
    }

    pub fn count_queues(&self) -> QueueCounts {
        let summarise = |Queue { ready, delayed, running, .. }: &Queue| QueueSummary {
            ready: ready.len(),
            delayed: *delayed,
            running: *running,
            workers: 0,
        };
        let with_jobs = self.queues.by_name.iter().filter(|(_, queue)| queue.open_jobs() > 0);
        QueueCounts {
            jobs: with_jobs.map(|(name, queue)| (name.clone(), summarise(queue))).collect(),
            workers: self.workers.pools.count_members(),
        }
    }
}
