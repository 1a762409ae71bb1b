//! Worker sessions, and which of them has room for a job.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound,
    sync::Arc,
};

use serde::{Deserialize, Serialize};

use super::{
    Dismissal, Dispatch, Effect, Ending, OpenWorker, Participant, State, Verdict, WorkerReport, WorkerReview,
    numbered::Numbered,
    session::{Holder, Ruling, judge},
    table::Slot,
};
use crate::{HashMap, Name, Names, Sequence, SessionId, Token};

const MOST_IN_A_ROW: usize = 4;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Worker {
    name: Name,
    holder: Holder,
    queues: Arc<[Name]>,
    /// Zero while it is shutting down or has no stream.
    slots: u32,
    /// The number of its latest dispatch.
    issued: Sequence,
    latest_token: Token,
}

#[derive(Debug)]
struct Seat {
    worker: Worker,
    pool: PoolId,
    running: Numbered<Slot>,
}

/// A hash of a pool's queues, which puts pools in the same order on every replica.
pub(super) type PoolId = u128;

/// Workers that serve the same queues. Thousands of workers usually make a handful of pools.
#[derive(Debug)]
struct Pool {
    queues: Arc<[Name]>,
    members: usize,
    with_room: BTreeSet<Rank>,
}

/// The least busy first, and among equals the one that has gone longest without a job.
type Rank = (usize, Token, SessionId);

#[derive(Debug, Default)]
pub(super) struct Workers {
    seats: HashMap<SessionId, Seat>,
    by_name: HashMap<Name, SessionId>,
    pools: BTreeMap<PoolId, Pool>,
}

impl Seat {
    fn rank(&self) -> Option<Rank> {
        let Worker { slots, latest_token, holder, .. } = self.worker;
        (self.running.len() < slots as usize).then_some((self.running.len(), latest_token, holder.session))
    }
}

impl Workers {
    pub(super) fn rows(&self) -> Vec<Worker> {
        let mut rows: Vec<_> = self.seats.values().map(|seat| seat.worker.clone()).collect();
        rows.sort_by_key(|worker| worker.holder.session);
        rows
    }

    pub(super) fn add(&mut self, mut worker: Worker) {
        let encoded = postcard::to_stdvec(&worker.queues).expect("names always encode");
        let id = u128::from_le_bytes(*blake3::hash(&encoded).as_bytes().first_chunk().expect("a hash has 32 bytes"));
        let new_pool = || Pool { queues: worker.queues.clone(), members: 0, with_room: BTreeSet::new() };
        let pool = self.pools.entry(id).or_insert_with(new_pool);
        worker.queues = pool.queues.clone();
        let seat = Seat { worker, pool: id, running: Numbered::default() };
        pool.members += 1;
        pool.with_room.extend(seat.rank());
        self.by_name.insert(seat.worker.name.clone(), seat.worker.holder.session);
        self.seats.insert(seat.worker.holder.session, seat);
    }

    fn remove(&mut self, session: SessionId) -> Option<Seat> {
        self.change(session, |seat| seat.worker.slots = 0);
        let seat = self.seats.remove(&session)?;
        self.by_name.remove(&seat.worker.name);
        let pool = self.pools.get_mut(&seat.pool).expect("a worker's pool exists");
        pool.members -= 1;
        if pool.members == 0 {
            self.pools.remove(&seat.pool);
        }
        Some(seat)
    }

    /// Changes a seat, if its session has not ended, and keeps its pool's ranking true.
    fn change<T>(&mut self, session: SessionId, change: impl FnOnce(&mut Seat) -> T) -> Option<T> {
        let seat = self.seats.get_mut(&session)?;
        let with_room = &mut self.pools.get_mut(&seat.pool).expect("a worker's pool exists").with_room;
        if let Some(rank) = seat.rank() {
            with_room.remove(&rank);
        }
        let result = change(seat);
        with_room.extend(seat.rank());
        Some(result)
    }

    pub(super) fn next_dispatch(&mut self, session: SessionId, token: Token) -> Sequence {
        let issue = |Seat { worker, .. }: &mut Seat| {
            worker.latest_token = token;
            worker.issued = worker.issued.next();
            worker.issued
        };
        self.change(session, issue).expect("jobs go only to open sessions")
    }

    pub(super) fn occupy(&mut self, session: SessionId, dispatch: Sequence, job: Slot) {
        self.change(session, |seat| seat.running.insert(dispatch, job));
    }

    pub(super) fn vacate(&mut self, session: SessionId, dispatch: Sequence) {
        self.change(session, |seat| seat.running.remove(dispatch));
    }

    pub(super) fn holder(&self, session: SessionId) -> Option<Holder> {
        self.seats.get(&session).map(|seat| seat.worker.holder)
    }

    pub(super) fn is_among(&self, session: SessionId, names: &Names) -> bool {
        self.seats.get(&session).is_some_and(|seat| names.include(&seat.worker.name))
    }

    pub(super) fn next_pool_with_room(&self, previous: Option<PoolId>) -> Option<(PoolId, Arc<[Name]>)> {
        let mut later = self.pools.range((previous.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
        later.find(|(_, pool)| !pool.with_room.is_empty()).map(|(&id, pool)| (id, pool.queues.clone()))
    }

    /// The least busy worker, and how many jobs it may be given in a row. Those travel in one packet.
    pub(super) fn least_busy(&self, pool: PoolId) -> Option<(SessionId, usize)> {
        let &(running, _, session) = self.pools[&pool].with_room.first()?;
        let room = self.seats[&session].worker.slots as usize - running;
        // So no worker gets more than half as much again as the least busy has.
        Some((session, (running / 2).clamp(1, MOST_IN_A_ROW).min(room)))
    }

    pub(super) fn count_by_queue(&self) -> impl Iterator<Item = (&Name, usize)> {
        self.pools.values().flat_map(|pool| pool.queues.iter().map(|queue| (queue, pool.members)))
    }
}

impl State {
    pub(super) fn open_worker(&mut self, OpenWorker { claim, queues, slots }: OpenWorker) -> Verdict {
        let current = self.workers.by_name.get(&claim.name).and_then(|&session| self.workers.holder(session));
        let holder = match judge(current, &claim) {
            Err(verdict) => return verdict,
            Ok(Ruling::Resume(holder)) => {
                self.workers
                    .change(holder.session, |Seat { worker, .. }| (worker.holder, worker.slots) = (holder, slots));
                self.note_moved(holder);
                holder
            }
            Ok(Ruling::Start) => {
                if let Some(earlier) = current {
                    self.end_worker(earlier.session, Dismissal::Replaced);
                }
                let holder = self.start_session(&claim);
                let (issued, latest_token) = Default::default();
                self.workers.add(Worker {
                    name: claim.name,
                    holder,
                    queues: queues.into(),
                    slots,
                    issued,
                    latest_token,
                });
                holder
            }
        };
        holder.grant(Participant::Worker)
    }

    pub(super) fn detach_worker(&mut self, session: SessionId, serial: u64) {
        if self.workers.holder(session).is_some_and(|holder| holder.serial == serial) {
            self.workers.change(session, |seat| seat.worker.slots = 0);
        }
    }

    pub(super) fn take_worker_report(&mut self, session: SessionId, report: WorkerReport) {
        for (dispatch, ending) in report.endings {
            // Only the current attempt is here to be found, so a late or repeated ending changes nothing.
            if let Some(job) = self.workers.seats.get(&session).and_then(|seat| seat.running.get(dispatch)) {
                self.end_attempt(job, ending);
            }
        }
        if report.goodbye {
            self.end_worker(session, Dismissal::Expired(session));
        }
    }

    pub(super) fn end_worker(&mut self, session: SessionId, why: Dismissal) {
        let Some(seat) = self.workers.remove(session) else { return };
        self.out.effects.push(Effect::Dismiss(session, why));
        for job in seat.running.items() {
            self.end_attempt(job, Ending::WorkerLost);
        }
    }

    /// A dispatch that the latest entry has made. Those come last in an entry, so it still stands.
    pub fn dispatch(&self, session: SessionId, number: Sequence) -> Dispatch {
        self.jobs.rows[self.workers.seats[&session].running.get(number).expect("it stands")].dispatch()
    }

    /// The number of an open session's latest dispatch, and those of its dispatches that still stand, in order.
    pub fn dispatches(&self, session: SessionId) -> (Sequence, Vec<Dispatch>) {
        let seat = &self.workers.seats[&session];
        (seat.worker.issued, seat.running.items().map(|job| self.jobs.rows[job].dispatch()).collect())
    }

    pub(crate) fn worker_session(&self, name: &str) -> Option<SessionId> {
        self.workers.by_name.get(name).copied()
    }

    pub fn worker_name(&self, session: SessionId) -> Option<&Name> {
        self.workers.seats.get(&session).map(|seat| &seat.worker.name)
    }

    pub fn review_workers(&self) -> Vec<WorkerReview> {
        let review = |Seat { worker, running, .. }: &Seat| WorkerReview {
            name: worker.name.clone(),
            session: worker.holder.session,
            queues: worker.queues.clone(),
            slots: worker.slots,
            running: running.len(),
            started: worker.issued.0,
        };
        self.workers.seats.values().map(review).collect()
    }

    pub fn worker_sessions(&self) -> impl ExactSizeIterator<Item = SessionId> {
        self.workers.seats.keys().copied()
    }
}
