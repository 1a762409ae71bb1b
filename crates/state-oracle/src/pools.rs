//! Groups the workers that serve the same queues, and tracks where a job may be waiting beside a free slot.
//!
//! Comparing every pool with every queue at each entry would cost their product. But a job and a slot can only come
//! to match when a queue gets its first ready job, or a pool its first free slot. Each such event is queued as a
//! [`Check`], and assignment looks at nothing else. The exception is a *stalled* pool, whose free workers may not have
//! its ready jobs: see `placement`. That is checked at each change to one of its workers, and at intervals.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use gavel_types::{ClientKeyedMap, LogTime, Name, SessionId, Token};
use serde::{Deserialize, Serialize};

use super::limits;

/// How often a stalled pool is checked. Time alone can end a stall, and so can a worker's leaving another pool.
const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// A hash of a pool's queues, which puts pools in the same order on every replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct PoolId(u128);

impl PoolId {
    pub(super) fn of(queues: &[Name]) -> Self {
        let encoded = postcard::to_stdvec(queues).expect("names always encode");
        Self(u128::from_le_bytes(*blake3::hash(&encoded).as_bytes().first_chunk().expect("a hash has 32 bytes")))
    }
}

/// A worker's place in line for a job: the least busy first, and among equals the one that has waited longest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank {
    pub(super) running: usize,
    pub(super) latest_token: Token,
    pub(super) session: SessionId,
}

/// How a worker has done. The highest is the soundest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Standing {
    /// On no queue has its latest job failed.
    pub(super) is_untroubled: bool,
    pub(super) has_succeeded: bool,
}

/// Thousands of workers usually make a handful of pools.
#[derive(Debug)]
struct Pool {
    queues: Arc<[Name]>,
    members: usize,
    with_room: BTreeSet<Rank>,
    /// Those that take jobs, now or once a slot is free.
    active: BTreeSet<(Standing, SessionId)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Check {
    /// The pool has gained a free slot, and any of its queues may have a job.
    Pool(PoolId),
    /// The queue has gained a ready job, and any of its pools may have a slot.
    Queue(Name),
}

/// The checks that have yet to be made, each listed once. They are part of a snapshot, since their order decides
/// which job goes where.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct PendingChecks {
    order: VecDeque<Check>,
    pools: BTreeSet<PoolId>,
    /// For each queue, the first of its pools that has not been tried.
    queues: BTreeMap<Name, PoolId>,
    #[serde(default)]
    stalled: BTreeSet<PoolId>,
    /// When each of those is due.
    #[serde(default)]
    stall_checks: VecDeque<(LogTime, PoolId)>,
}

#[derive(Debug, Default)]
pub(super) struct Pools {
    by_id: BTreeMap<PoolId, Pool>,
    by_queue: ClientKeyedMap<Name, BTreeSet<PoolId>>,
    /// The lengths of all the pools' lists together.
    listed_queues: usize,
    pub(super) pending: PendingChecks,
}

impl Pools {
    /// Each pool's list of queues, which a snapshot holds once however many workers have it.
    pub(super) fn rows(&self) -> Vec<Arc<[Name]>> {
        self.by_id.values().map(|pool| pool.queues.clone()).collect()
    }

    pub(super) fn has_room_for(&self, id: PoolId, queues: &[Name]) -> bool {
        self.by_id.contains_key(&id) || self.listed_queues + queues.len() <= limits::LISTED_QUEUES
    }

    pub(super) fn serves(&self, queue: &Name) -> bool {
        self.by_queue.contains_key(queue)
    }

    pub(super) fn served_queues(&self) -> usize {
        self.by_queue.len()
    }

    /// Makes the pool, unless it exists. A worker must join it next.
    pub(super) fn ensure(&mut self, id: PoolId, queues: Arc<[Name]>) {
        self.by_id.entry(id).or_insert_with(|| {
            for queue in queues.iter() {
                self.by_queue.entry(queue.clone()).or_default().insert(id);
            }
            self.listed_queues += queues.len();
            Pool { queues, members: 0, with_room: BTreeSet::new(), active: BTreeSet::new() }
        });
    }

    pub(super) fn join(&mut self, id: PoolId) {
        self.by_id.get_mut(&id).expect("a worker's pool exists").members += 1;
    }

    pub(super) fn queues(&self, id: PoolId) -> Arc<[Name]> {
        self.by_id[&id].queues.clone()
    }

    /// Removes a worker that has no free slot. Returns how many steps that took.
    pub(super) fn leave(&mut self, id: PoolId) -> usize {
        let pool = self.by_id.get_mut(&id).expect("a worker's pool exists");
        pool.members -= 1;
        if pool.members > 0 {
            return 1;
        }

        let Pool { queues, .. } = self.by_id.remove(&id).expect("it was just found");
        for queue in queues.iter() {
            let pools = self.by_queue.get_mut(queue).expect("a pool's queues are indexed");
            pools.remove(&id);
            if pools.is_empty() {
                self.by_queue.remove(queue);
            }
        }
        self.listed_queues -= queues.len();
        1 + queues.len()
    }

    /// Follows a change to one worker, which has a rank only while it has a free slot.
    pub(super) fn rerank(&mut self, id: PoolId, before: Option<Rank>, after: Option<Rank>) {
        let with_room = &mut self.by_id.get_mut(&id).expect("a worker's pool exists").with_room;
        let was_full = with_room.is_empty();
        if let Some(rank) = before {
            with_room.remove(&rank);
        }
        with_room.extend(after);
        if after.is_some() && (was_full || (before != after && self.pending.stalled.contains(&id))) {
            self.check_pool_later(id);
        }
    }

    /// Follows a change to one worker, which has a standing only while it takes jobs.
    pub(super) fn restand(
        &mut self,
        id: PoolId,
        session: SessionId,
        before: Option<Standing>,
        after: Option<Standing>,
    ) {
        if before != after {
            let active = &mut self.by_id.get_mut(&id).expect("a worker's pool exists").active;
            if let Some(standing) = before {
                active.remove(&(standing, session));
            }
            active.extend(after.map(|standing| (standing, session)));
        }
    }

    /// Up to `most` of the queue's active workers: the soundest of each pool, and among equals the newest.
    pub(super) fn soundest_workers(&self, queue: &Name, most: usize) -> impl Iterator<Item = SessionId> {
        self.by_queue.get(queue).into_iter().flat_map(move |pools| {
            let share = (most / pools.len()).max(1);
            let soundest = move |id| self.by_id[id].active.iter().rev().take(share).map(|&(_, session)| session);
            pools.iter().take(most).flat_map(soundest)
        })
    }

    pub(super) fn note_stall(&mut self, id: PoolId, now: LogTime) {
        if self.pending.stalled.insert(id) {
            self.pending.stall_checks.push_back((now + STALL_CHECK_INTERVAL, id));
        }
    }

    pub(super) fn next_stall_check(&self) -> Option<LogTime> {
        self.pending.stall_checks.front().map(|&(due, _)| due)
    }

    /// Queues the check of one stalled pool that is due. Returns whether there was one.
    pub(super) fn check_stalled_pool(&mut self, now: LogTime) -> bool {
        let Some((_, id)) = self.pending.stall_checks.pop_front_if(|(due, _)| *due <= now) else { return false };
        self.pending.stalled.remove(&id);
        self.check_pool_later(id);
        true
    }

    pub(super) fn check_pool_later(&mut self, id: PoolId) {
        if self.pending.pools.insert(id) {
            self.pending.order.push_back(Check::Pool(id));
        }
    }

    /// If the queue is being checked already, that starts again: pools that it has passed may have room by now.
    pub(super) fn check_queue_later(&mut self, queue: &Name) {
        if self.by_queue.contains_key(queue) && self.pending.queues.insert(queue.clone(), PoolId(0)).is_none() {
            self.pending.order.push_back(Check::Queue(queue.clone()));
        }
    }

    pub(super) fn has_pending(&self) -> bool {
        !self.pending.order.is_empty()
    }

    /// Takes one step of the oldest check. Returns the pool that it points to, if any.
    pub(super) fn next_to_fill(&mut self, has_ready_job: impl Fn(&Name) -> bool) -> Option<PoolId> {
        let queue = match self.pending.order.pop_front()? {
            Check::Queue(queue) => queue,
            Check::Pool(id) => {
                self.pending.pools.remove(&id);
                return Some(id);
            }
        };
        let first_untried = self.pending.queues.remove(&queue).expect("a listed queue has a cursor");
        if !has_ready_job(&queue) {
            return None;
        }

        let mut untried = self.by_queue.get(&queue)?.range(first_untried..);
        let pool = *untried.next()?;
        if let Some(&following) = untried.next() {
            self.pending.queues.insert(queue.clone(), following);
            self.pending.order.push_back(Check::Queue(queue));
        }
        Some(pool)
    }

    /// The pool's queues, if it still exists and has a free slot.
    pub(super) fn queues_if_room(&self, id: PoolId) -> Option<Arc<[Name]>> {
        self.by_id.get(&id).filter(|pool| !pool.with_room.is_empty()).map(|pool| pool.queues.clone())
    }

    /// The pool's workers that have a free slot, the least busy first.
    pub(super) fn with_room(&self, id: PoolId) -> &BTreeSet<Rank> {
        &self.by_id[&id].with_room
    }

    /// Each pool's queues, with the number of its workers.
    pub(super) fn count_members(&self) -> Vec<(Arc<[Name]>, usize)> {
        self.by_id.values().map(|pool| (pool.queues.clone(), pool.members)).collect()
    }
}
