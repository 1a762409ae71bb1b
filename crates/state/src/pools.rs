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

use gavel_types::{ClientKeyedMap, ClientKeyedSet, LogTime, Name, SessionId, Token};
use serde::{Deserialize, Serialize};
use slab::Slab;

use super::{
    audit::Indexes,
    collections::Ranking,
    limits,
    queues::{QueueId, Queues},
};

/// How often a stalled pool is checked. Time alone can end a stall, and so can a worker's leaving another pool.
const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// A hash of a pool's queues, which puts pools in the same order on every replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PoolId(u128);

impl PoolId {
    pub fn of(queues: &[Name]) -> Self {
        let encoded = postcard::to_stdvec(queues).expect("names always encode");
        Self(u128::from_le_bytes(*blake3::hash(&encoded).as_bytes().first_chunk().expect("a hash has 32 bytes")))
    }
}

/// A worker's place in line for a job: the least busy first, and among equals the one that has waited longest.
#[derive(Clone, Copy)]
pub(super) struct Load(u128);

impl Load {
    /// The lowest bits are the worker's seat and place. They never decide, since the bits above them are unique.
    const NUMBER_BITS: u32 = limits::WORKER_SESSIONS.ilog2() + 1;

    /// Those that have had no job go first, by their sessions.
    pub(super) fn new(running: usize, latest_token: Token, session: SessionId, seat: usize, place: usize) -> Self {
        let waiting_since =
            if latest_token == Token(0) { u128::from(session.0) } else { 1 << 64 | u128::from(latest_token.0) };
        let order = (running as u128) << 65 | waiting_since;
        Self((order << Self::NUMBER_BITS | seat as u128) << Self::NUMBER_BITS | place as u128)
    }

    fn seat(self) -> usize {
        (self.0 >> Self::NUMBER_BITS) as usize % (1 << Self::NUMBER_BITS)
    }

    fn place(self) -> usize {
        self.0 as usize % (1 << Self::NUMBER_BITS)
    }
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
    /// The same, in the order of their names.
    queue_ids: Box<[QueueId]>,
    /// Each member has a number, its *seat*. This has each one's free slots.
    seats: Slab<usize>,
    free_slots: usize,
    /// The loads of those that have a free slot, by their seats.
    with_room: Ranking,
    /// Those that take jobs, now or once a slot is free.
    active: BTreeSet<(Standing, SessionId)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Check<Q> {
    /// The pool has gained a free slot, and any of its queues may have a job.
    Pool(PoolId),
    /// The queue has gained a ready job, and any of its pools may have a slot.
    Queue(Q),
}

/// The checks that have yet to be made, as a snapshot holds them. Their order decides which job goes where.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct PendingChecks {
    order: Vec<Check<Name>>,
    /// For each queue, the first of its pools that has not been tried.
    queues: BTreeMap<Name, PoolId>,
    #[serde(default)]
    stall_checks: VecDeque<(LogTime, PoolId)>,
}

#[derive(Debug, Default)]
pub(super) struct Pools {
    by_id: ClientKeyedMap<PoolId, Pool>,
    /// Those that have a free slot.
    unfilled: BTreeSet<PoolId>,
    /// The lengths of all the pools' lists together, and how many different queues they have.
    listed_queues: usize,
    served_queues: usize,
    /// The checks that have yet to be made, each listed once.
    checks: VecDeque<Check<QueueId>>,
    pools_to_check: ClientKeyedSet<PoolId>,
    stalled: ClientKeyedSet<PoolId>,
    /// When each of those is due.
    stall_checks: VecDeque<(LogTime, PoolId)>,
}

impl Pools {
    fn pool_mut(&mut self, id: PoolId) -> &mut Pool {
        self.by_id.get_mut(&id).expect("a worker's pool exists")
    }

    /// Each pool's list of queues, which a snapshot holds once however many workers have it.
    pub(super) fn rows(&self) -> Vec<Arc<[Name]>> {
        BTreeMap::from_iter(&self.by_id).values().map(|pool| pool.queues.clone()).collect()
    }

    pub(super) fn note_indexes(&self, session_at: impl Fn(usize) -> SessionId, indexes: &mut Indexes) {
        indexes.note("pools", (self.listed_queues, self.served_queues, &self.unfilled));
        indexes.note("checks", (BTreeSet::from_iter(&self.pools_to_check), BTreeSet::from_iter(&self.stalled)));
        for (&id, pool) in &self.by_id {
            let with_room = Vec::from_iter(self.with_room(id, usize::MAX).map(&session_at));
            indexes.note(id, (pool.seats.len(), pool.free_slots, &pool.active, with_room));
        }
    }

    pub(super) fn pending_checks(&self, queues: &Queues) -> PendingChecks {
        let mut pending = PendingChecks { stall_checks: self.stall_checks.clone(), ..PendingChecks::default() };
        for check in &self.checks {
            pending.order.push(match *check {
                Check::Pool(id) => Check::Pool(id),
                Check::Queue(id) => {
                    pending.queues.extend(queues.first_untried(id).map(|pool| (queues.name(id).clone(), pool)));
                    Check::Queue(queues.name(id).clone())
                }
            });
        }
        pending
    }

    /// Replaces all checks. With the default, it only drops them.
    pub(super) fn set_pending_checks(&mut self, pending: PendingChecks, queues: &mut Queues) {
        for check in self.checks.drain(..) {
            match check {
                Check::Pool(id) => _ = self.pools_to_check.remove(&id),
                Check::Queue(id) => queues.set_first_untried(id, None),
            }
        }
        for check in pending.order {
            match check {
                Check::Pool(id) => self.check_pool_later(id),
                Check::Queue(name) => {
                    let id = queues.find_or_add(name.as_str().into());
                    queues.set_first_untried(id, Some(pending.queues[&name]));
                    self.checks.push_back(Check::Queue(id));
                }
            }
        }
        for (_, id) in std::mem::replace(&mut self.stall_checks, pending.stall_checks) {
            self.stalled.remove(&id);
        }
        self.stalled.extend(self.stall_checks.iter().map(|&(_, id)| id));
    }

    pub(super) fn has_room_for(&self, id: PoolId, queues: &[Name]) -> bool {
        self.by_id.contains_key(&id) || self.listed_queues + queues.len() <= limits::LISTED_QUEUES
    }

    pub(super) fn served_queues(&self) -> usize {
        self.served_queues
    }

    /// Makes the pool, unless it exists. A worker must join it next.
    pub(super) fn ensure(&mut self, id: PoolId, names: Arc<[Name]>, queues: &mut Queues) {
        self.by_id.entry(id).or_insert_with(|| {
            let in_order = BTreeSet::from_iter(names.iter());
            let queue_ids: Box<[_]> = in_order.into_iter().map(|name| queues.add_pool(name, id)).collect();
            self.served_queues += queue_ids.iter().filter(|&&queue| queues.pools(queue).len() == 1).count();
            self.listed_queues += names.len();
            Pool {
                queues: names,
                queue_ids,
                seats: Slab::new(),
                free_slots: 0,
                with_room: Ranking::default(),
                active: BTreeSet::new(),
            }
        });
    }

    /// Returns the worker's seat.
    pub(super) fn join(&mut self, id: PoolId) -> usize {
        self.pool_mut(id).seats.insert(0)
    }

    pub(super) fn queues(&self, id: PoolId) -> Arc<[Name]> {
        self.by_id[&id].queues.clone()
    }

    /// Removes a worker that has no free slot. Returns how many steps that took.
    pub(super) fn leave(&mut self, id: PoolId, seat: usize, queues: &mut Queues) -> usize {
        let seats = &mut self.pool_mut(id).seats;
        seats.remove(seat);
        if !seats.is_empty() {
            return 1;
        }

        let pool = self.by_id.remove(&id).expect("it was just found");
        for queue in pool.queue_ids {
            self.served_queues -= usize::from(queues.pools(queue).len() == 1);
            queues.remove_pool(queue, id);
        }
        self.listed_queues -= pool.queues.len();
        1 + pool.queues.len()
    }

    pub(super) fn prefetch_rank(&self, id: PoolId, seat: usize) {
        self.by_id[&id].with_room.prefetch(seat);
    }

    /// Fetches the rank of the least busy worker, and returns its place.
    pub(super) fn prefetch_least_busy(&self, id: PoolId) -> Option<usize> {
        let with_room = &self.by_id[&id].with_room;
        let load = Load(with_room.ascending().next()?);
        with_room.prefetch(load.seat());
        Some(load.place())
    }

    /// Follows a change to one worker, whose load is ranked only while it has a free slot.
    pub(super) fn rerank(&mut self, id: PoolId, seat: usize, free_slots: usize, load: Load) {
        let pool = self.pool_mut(id);
        let was_full = pool.free_slots == 0;
        pool.free_slots = pool.free_slots + free_slots - std::mem::replace(&mut pool.seats[seat], free_slots);
        let after = (free_slots > 0).then_some(load.0);
        let before = pool.with_room.set(seat, after);
        if pool.free_slots == 0 && !was_full {
            self.unfilled.remove(&id);
        } else if after.is_some() && was_full {
            self.unfilled.insert(id);
            self.check_pool_later(id);
        } else if after.is_some() && before != after {
            self.check_pool_if_stalled(id);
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
            let active = &mut self.pool_mut(id).active;
            if let Some(standing) = before {
                active.remove(&(standing, session));
            }
            active.extend(after.map(|standing| (standing, session)));
        }
    }

    /// Up to `most` of these pools' active workers: the soundest of each pool, and among equals the newest.
    pub(super) fn soundest_workers(&self, pools: &BTreeSet<PoolId>, most: usize) -> impl Iterator<Item = SessionId> {
        let share = (most / pools.len().max(1)).max(1);
        let soundest = move |id| self.by_id[id].active.iter().rev().take(share).map(|&(_, session)| session);
        pools.iter().take(most).flat_map(soundest)
    }

    pub(super) fn note_stall(&mut self, id: PoolId, now: LogTime) {
        if self.stalled.insert(id) {
            self.stall_checks.push_back((now + STALL_CHECK_INTERVAL, id));
        }
    }

    pub(super) fn next_stall_check(&self) -> Option<LogTime> {
        self.stall_checks.front().map(|&(due, _)| due)
    }

    /// Queues the check of one stalled pool that is due. Returns whether there was one.
    pub(super) fn check_stalled_pool(&mut self, now: LogTime) -> bool {
        let Some((_, id)) = self.stall_checks.pop_front_if(|(due, _)| *due <= now) else { return false };
        self.stalled.remove(&id);
        self.check_pool_later(id);
        true
    }

    pub(super) fn check_pool_later(&mut self, id: PoolId) {
        if self.pools_to_check.insert(id) {
            self.checks.push_back(Check::Pool(id));
        }
    }

    pub(super) fn check_pool_if_stalled(&mut self, id: PoolId) {
        if self.stalled.contains(&id) {
            self.check_pool_later(id);
        }
    }

    /// If the queue is being checked already, that starts again: pools that it has passed may have room by now.
    pub(super) fn check_queue_later(&mut self, queue: QueueId, queues: &mut Queues) {
        if queues.pools(queue).is_empty() {
            return;
        }
        if queues.first_untried(queue).is_none() {
            self.checks.push_back(Check::Queue(queue));
        }
        queues.set_first_untried(queue, Some(PoolId(0)));
    }

    pub(super) fn has_pending(&self) -> bool {
        !self.checks.is_empty()
    }

    /// Takes one step of the oldest check. Returns the pool that it points to, if any.
    pub(super) fn next_to_fill(&mut self, queues: &mut Queues) -> Option<PoolId> {
        let queue = match self.checks.pop_front()? {
            Check::Queue(queue) => queue,
            Check::Pool(id) => {
                self.pools_to_check.remove(&id);
                return Some(id);
            }
        };
        // A stalled pool may be keeping a slot that the queue no longer needs.
        if !queues.has_ready_job(queue) && self.stalled.is_empty() {
            queues.set_first_untried(queue, None);
            return None;
        }

        let first_untried = queues.first_untried(queue).expect("a listed queue has a cursor");
        let mut untried = queues.pools(queue).range(first_untried..).copied();
        let pool = untried.next();
        let following = untried.next();
        queues.set_first_untried(queue, following);
        if following.is_some() {
            self.checks.push_back(Check::Queue(queue));
        }
        pool
    }

    /// Whether the pool still exists, and has a free slot.
    pub(super) fn has_free_slot(&self, id: PoolId) -> bool {
        self.by_id.get(&id).is_some_and(|pool| pool.with_room.len() > 0)
    }

    pub(super) fn free_slots(&self, id: PoolId) -> usize {
        self.by_id[&id].free_slots
    }

    /// Those of these pools that have a free slot, in order.
    pub(super) fn those_with_room<'a>(&'a self, pools: &'a BTreeSet<PoolId>) -> impl Iterator<Item = PoolId> {
        self.unfilled.intersection(pools).copied()
    }

    /// Whether its free slots are being kept, or are about to be offered to its queues in turn.
    pub(super) fn has_other_plans(&self, id: PoolId) -> bool {
        self.stalled.contains(&id) || self.pools_to_check.contains(&id)
    }

    /// In the order of their names.
    pub(super) fn queue_ids(&self, id: PoolId) -> &[QueueId] {
        &self.by_id[&id].queue_ids
    }

    /// The places of workers with a free slot: up to `most` of the least busy, and then as many of the busiest.
    pub(super) fn with_room(&self, id: PoolId, most: usize) -> impl Iterator<Item = usize> {
        let free = &self.by_id[&id].with_room;
        let busiest = free.descending().take(free.len().saturating_sub(most).min(most));
        free.ascending().take(most).chain(busiest).map(|key| Load(key).place())
    }

    /// Each pool's queues, with the number of its workers.
    pub(super) fn members(&self) -> impl Iterator<Item = (PoolId, Arc<[Name]>, usize)> {
        self.by_id.iter().map(|(&id, pool)| (id, pool.queues.clone(), pool.seats.len()))
    }
}
