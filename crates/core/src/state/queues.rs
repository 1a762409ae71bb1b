//! Which job starts next: the queue served least recently goes first, and within it the highest priority.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, VecDeque},
};

use super::{
    State,
    jobs::{Job, Phase},
    table::Slot,
};
use crate::{HashMap, Name, Token};

#[derive(Debug, Default)]
struct Queue {
    ready: BTreeSet<(Reverse<i32>, u64, Slot)>,
    delayed: usize,
    running: usize,
    bytes: usize,
    /// The token of its latest attempt or, before it has one, the latest token when it appeared.
    served: Token,
}

/// The queues that have open jobs.
#[derive(Debug, Default)]
pub(super) struct Queues {
    by_name: HashMap<Name, Queue>,
    ready: usize,
}

#[derive(Clone, Debug, Default)]
pub struct QueueSummary {
    pub ready: usize,
    pub delayed: usize,
    pub running: usize,
    pub workers: usize,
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
        if queue.ready.len() + queue.delayed + queue.running == 0 {
            self.by_name.remove(name);
        }
    }

    pub(super) fn note_served(&mut self, name: &Name, token: Token) {
        self.queue(name).served = token;
    }

    fn queue(&mut self, name: &Name) -> &mut Queue {
        self.by_name.get_mut(name).expect("an open job's queue exists")
    }

    pub(super) fn add(&mut self, job: &Job, slot: Slot) {
        let queue = self.queue(&job.submission.spec.queue);
        queue.bytes += job.bytes();
        match job.phase {
            Phase::Delayed { .. } => queue.delayed += 1,
            Phase::Running(_) => queue.running += 1,
            Phase::Ready => {
                queue.ready.insert(rank(job, slot));
                self.ready += 1;
            }
        }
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
        self.by_name[name].ready.first().map(|&(.., slot)| slot)
    }
}

impl State {
    pub(super) fn assign_jobs(&mut self) {
        let mut previous = None;
        while self.queues.ready > 0
            && let Some((pool, queues)) = self.workers.next_pool_with_room(previous)
        {
            previous = Some(pool);
            let mut turns = self.queues.in_turn(&queues);
            while !turns.is_empty()
                && let Some((worker, mut wanted)) = self.workers.least_busy(pool)
            {
                while wanted > 0
                    && let Some(queue) = turns.pop_front()
                {
                    if let Some(job) = self.queues.first_ready(queue) {
                        self.start_attempt(job, worker);
                        turns.push_back(queue);
                        wanted -= 1;
                    }
                }
            }
        }
    }

    /// The memory that a queue's open jobs hold.
    pub fn queue_bytes(&self, name: &str) -> usize {
        self.queues.by_name.get(name).map_or(0, |queue| queue.bytes)
    }

    /// The queues that have jobs or workers.
    pub fn queues(&self) -> BTreeMap<Name, QueueSummary> {
        let summarise = |Queue { ready, delayed, running, .. }: &Queue| QueueSummary {
            ready: ready.len(),
            delayed: *delayed,
            running: *running,
            workers: 0,
        };
        let mut summaries: BTreeMap<_, _> =
            self.queues.by_name.iter().map(|(name, queue)| (name.clone(), summarise(queue))).collect();
        for (queue, workers) in self.workers.count_by_queue() {
            summaries.entry(queue.clone()).or_default().workers += workers;
        }
        summaries
    }
}
