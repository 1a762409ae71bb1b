//! Worker sessions, and the attempts that each is running.

mod completions;
mod health;
mod isolation;
mod lapsing;
mod polling;
mod seniority;
mod streaks;
mod timeouts;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use gavel_types::{
    ClientKeyedMap, ClusterVersion, Code, HashMap, LogTime, Name, Names, Refusal, Sequence, SessionId, Token,
};
use serde::{Deserialize, Serialize};

pub(super) use completions::CompletionRows;
use health::Health;
pub(super) use isolation::Drains;
use isolation::Isolation;
pub(super) use seniority::Ages;
#[cfg(test)]
pub(super) use seniority::SERIAL_AT_AGE_ZERO;
pub(super) use timeouts::OverdueDispatches;

use super::{
    Dismissal, Dispatch, Effect, Ending, Intent, OpenWorker, Participant, State, Verdict, WorkerReview,
    audit::Indexes,
    budget::Budget,
    collections::{Places, Row, SequenceMap, Slot},
    jobs::{Job, Process},
    limits,
    pools::{Load, PoolId, Pools, Standing},
    queues::Queues,
    session::{Holder, Ruling, judge},
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Worker {
    name: Name,
    holder: Holder,
    pool: PoolId,
    /// Zero while it is shutting down or has no stream, and once its session has ended.
    slots: u32,
    /// How long it may be silent. This never changes, because the worker times its heartbeats by what it was told,
    /// and word of a shorter lease might not reach it in time.
    lease: Duration,
    /// How long the cluster had served when a leader should have heard from it, unless one has since.
    missed_at: Option<Duration>,
    /// The number of its latest dispatch.
    issued: Sequence,
    latest_token: Token,
    life: Life,
    #[serde(default)]
    health: Health,
    /// When it was last given any job, and a suspect.
    #[serde(default)]
    last_start: LogTime,
    #[serde(default)]
    last_suspect_start: LogTime,
    /// The newest session when its stream or its session ended. A restart can come before its lease runs out.
    #[serde(default)]
    left_after: Option<SessionId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Life {
    Open,
    /// The session has ended, and its attempts from this dispatch on have yet to be ended as lost.
    Ended {
        next_to_release: Sequence,
        /// How many it had at its end.
        #[serde(default)]
        attempts: u32,
    },
    /// It is open, and has no stream, no lease and no claim on its name: see `takes`.
    Polling,
    /// Its lease has run out, and it may be resumed: see `lapsing`. Its attempts from this dispatch on have yet to lapse.
    Lapsed {
        next_to_lapse: Option<Sequence>,
        /// How many it had then.
        attempts: u32,
    },
}

/// A worker's row, with its indexes.
#[derive(Debug)]
#[repr(align(64))]
pub(super) struct WorkerEntry {
    worker: Worker,
    /// Its number in its pool.
    seat: usize,
    running: SequenceMap<Option<Slot>>,
    /// How many jobs have been offered to it, if it polls.
    offers: u32,
    /// Its slots that are kept for attempts which have ended: see `jobs::stops` and `jobs::lapses`.
    kept: u32,
    /// The serials of the suspects among both, by how many jobs each may run among, and for how long.
    suspects: BTreeSet<(Isolation, u64)>,
}

#[derive(Debug, Default)]
pub(super) struct Workers {
    entries: Places<WorkerEntry>,
    /// Where each is among those. Places differ from replica to replica.
    places: HashMap<SessionId, usize>,
    /// The open sessions that have streams.
    by_name: ClientKeyedMap<Name, SessionId>,
    ended: BTreeSet<SessionId>,
    lapsed: BTreeSet<SessionId>,
    /// Those of them that have attempts which have yet to lapse.
    lapsing: BTreeSet<SessionId>,
    pools: Pools,
    pub(super) drains: Drains,
    pub(super) ages: Ages,
    pub(super) completions: completions::Completions,
    pub(super) overdue: OverdueDispatches,
}

impl Worker {
    fn new(name: Name, holder: Holder, pool: PoolId, slots: u32, lease: Duration) -> Self {
        Self {
            name,
            holder,
            pool,
            slots,
            lease,
            missed_at: None,
            issued: Sequence(0),
            latest_token: Token(0),
            life: Life::Open,
            health: Health::default(),
            last_start: LogTime(0),
            last_suspect_start: LogTime(0),
            left_after: None,
        }
    }

    fn is_open(&self) -> bool {
        !matches!(self.life, Life::Ended { .. })
    }

    /// One that polls has no slot between two takes.
    fn takes_jobs(&self) -> bool {
        self.slots > 0 || (self.life == Life::Polling && self.left_after.is_none())
    }

    /// What the placing of its next jobs goes by.
    fn note_given(&mut self, job: &Job, queue: &Name, now: LogTime) {
        self.health.note_start(queue, now);
        self.last_start = now;
        if job.company_limit().is_some() {
            self.last_suspect_start = now;
        }
    }

    fn leave(&mut self, newest_session: SessionId) {
        self.slots = 0;
        self.left_after.get_or_insert(newest_session);
    }
}

impl WorkerEntry {
    fn standing(&self) -> Option<Standing> {
        self.worker.takes_jobs().then(|| self.worker.health.standing())
    }

    pub(super) fn has_free_slot_in(&self, pool: PoolId) -> bool {
        self.worker.pool == pool && self.free_slots() > 0
    }

    pub(super) fn pool(&self) -> PoolId {
        self.worker.pool
    }

    pub(super) fn polls(&self) -> bool {
        self.worker.life == Life::Polling
    }

    pub(super) fn session(&self) -> SessionId {
        self.worker.holder.session
    }

    pub(super) fn health(&self) -> &Health {
        &self.worker.health
    }

    /// The newest session when its stream or its session ended.
    pub(super) fn left_after(&self) -> Option<SessionId> {
        self.worker.left_after
    }

    pub(super) fn attempts(&self) -> usize {
        self.running.len()
    }

    pub(super) fn used_slots(&self) -> usize {
        self.attempts() + (self.offers + self.kept) as usize
    }

    /// Whether its stream has closed or fallen silent while it ran several jobs, any of which may have killed it.
    pub(super) fn may_be_lost_in_company(&self) -> bool {
        !self.polls() && (self.worker.left_after.is_some() || self.worker.missed_at.is_some()) && self.attempts() > 1
    }

    pub(super) fn free_slots(&self) -> usize {
        (self.worker.slots as usize).saturating_sub(self.used_slots())
    }

    fn load(&self, place: usize) -> Load {
        Load::new(self.used_slots(), self.worker.latest_token, self.session(), self.seat, place)
    }

    /// Orders workers of different pools as their loads order those of one.
    pub(super) fn turn(&self) -> (usize, Token, SessionId) {
        (self.used_slots(), self.worker.latest_token, self.session())
    }
}

impl Workers {
    pub(super) fn pools(&self) -> &Pools {
        &self.pools
    }

    pub(super) fn pools_mut(&mut self) -> &mut Pools {
        &mut self.pools
    }

    pub(super) fn rows(&self) -> Vec<Worker> {
        let mut rows: Vec<_> = self.entries.iter().map(|entry| entry.worker.clone()).collect();
        rows.sort_by_key(|worker| worker.holder.session);
        rows
    }

    pub(super) fn note_indexes(&self, indexes: &mut Indexes) {
        indexes.note("sessions", (BTreeMap::from_iter(&self.by_name), &self.ended, &self.lapsed, &self.lapsing));
        for &session in self.places.keys() {
            let WorkerEntry { worker, running, offers, kept, suspects, seat: _ } = self.entry(session);
            indexes
                .note(session, (&worker.name, Vec::from_iter(running.iter_from(Sequence(0))), offers, kept, suspects));
        }
        self.pools.note_indexes(|place| self.entries[place].session(), indexes);
    }

    pub(super) fn add(&mut self, worker: Worker) {
        let session = worker.holder.session;
        match worker.life {
            Life::Open | Life::Lapsed { .. } => _ = self.by_name.insert(worker.name.clone(), session),
            Life::Ended { .. } => _ = self.ended.insert(session),
            Life::Polling => {}
        }
        self.index_if_lapsed(session, worker.life);

        let (pool, seat) = (worker.pool, self.pools.join(worker.pool));
        let place = self.entries.insert(WorkerEntry {
            worker,
            seat,
            running: SequenceMap::default(),
            offers: 0,
            kept: 0,
            suspects: BTreeSet::new(),
        });
        self.places.insert(session, place);
        self.pools.restand(pool, session, None, self.entries[place].standing());
        self.pools.rerank(pool, seat, self.entries[place].free_slots(), self.entries[place].load(place));
    }

    fn check_room(&self, pool: PoolId, queues: &[Name]) -> Result<(), Refusal> {
        let limit = if self.entries.len() >= limits::WORKER_SESSIONS {
            format!("{} workers", limits::WORKER_SESSIONS)
        } else if !self.pools.has_room_for(pool, queues) {
            format!("{} queues in its workers' lists, counting equal lists once", limits::LISTED_QUEUES)
        } else {
            return Ok(());
        };
        let detail = format!("a cluster has at most {limit}; stop some workers, and start this one again");
        Err(Refusal::new(Code::Overloaded, detail))
    }

    /// The session's entry, unless the session has ended.
    fn open(&self, session: SessionId) -> Option<&WorkerEntry> {
        self.entry_if_kept(session).filter(|entry| entry.worker.is_open())
    }

    pub(super) fn entry(&self, session: SessionId) -> &WorkerEntry {
        &self.entries[self.places[&session]]
    }

    /// An ending that a transaction held back can outlast its worker's entry.
    pub(super) fn entry_if_kept(&self, session: SessionId) -> Option<&WorkerEntry> {
        self.places.get(&session).map(|&place| &self.entries[place])
    }

    /// The job of an open session's dispatch, if that still stands.
    pub(super) fn job_of(&self, session: SessionId, dispatch: Sequence) -> Option<Slot> {
        self.open(session)?.running.get(dispatch).filter(|_| !self.overdue.contains(session, dispatch))
    }

    pub(super) fn place_of(&self, session: SessionId) -> Option<usize> {
        self.places.get(&session).copied()
    }

    pub(super) fn prefetch_entry(&self, place: usize) {
        self.entries.prefetch(place);
    }

    pub(super) fn prefetch_attempt(&self, place: usize, dispatch: Sequence) {
        if let Some(entry) = self.entries.get(place) {
            entry.running.prefetch(dispatch);
            self.pools.prefetch_rank(entry.worker.pool, entry.seat);
        }
    }

    pub(super) fn prefetch_least_busy(&self, pool: PoolId) {
        self.pools.prefetch_least_busy(pool).inspect(|&place| self.entries.prefetch(place));
    }

    /// See [`Pools::with_room`].
    pub(super) fn with_room(&self, pool: PoolId, most: usize) -> impl Iterator<Item = &WorkerEntry> {
        self.pools.with_room(pool, most).map(|place| &self.entries[place])
    }

    /// Those that are taken to be alive.
    fn all_open(&self) -> impl Iterator<Item = &WorkerEntry> {
        self.entries.iter().filter(|entry| matches!(entry.worker.life, Life::Open | Life::Polling))
    }

    /// Each pool's queues, with the number of its workers that have not lapsed.
    pub(super) fn count_members(&self) -> Vec<(Arc<[Name]>, usize)> {
        let mut lapsed = BTreeMap::<PoolId, usize>::new();
        self.lapsed.iter().for_each(|&session| *lapsed.entry(self.entry(session).pool()).or_default() += 1);
        let pools = self.pools.members().map(|(id, queues, all)| (queues, all - lapsed.get(&id).unwrap_or(&0)));
        pools.filter(|&(_, members)| members > 0).collect()
    }

    /// Changes an entry, if it is still there, and keeps its pool's ranking true.
    fn change<T>(&mut self, session: SessionId, change: impl FnOnce(&mut WorkerEntry) -> T) -> Option<T> {
        let place = *self.places.get(&session)?;
        let entry = &mut self.entries[place];
        let standing = entry.standing();
        let result = change(entry);
        self.pools.restand(entry.worker.pool, session, standing, entry.standing());
        self.pools.rerank(entry.worker.pool, entry.seat, entry.free_slots(), entry.load(place));
        Some(result)
    }

    /// The job must [`occupy`](Self::occupy) the worker next, which ranks it anew.
    pub(super) fn next_dispatch(
        &mut self,
        session: SessionId,
        token: Token,
        job: &Job,
        queue: &Name,
        now: LogTime,
    ) -> Sequence {
        let worker = &mut self.entries[self.places[&session]].worker;
        worker.note_given(job, queue, now);
        worker.latest_token = token;
        worker.issued = worker.issued.next();
        self.pools.check_pool_if_stalled(worker.pool);
        worker.issued
    }

    /// For an attempt that moves to this session.
    pub(super) fn next_number(&mut self, session: SessionId) -> Sequence {
        let worker = &mut self.entries[self.places[&session]].worker;
        worker.issued = worker.issued.next();
        worker.issued
    }

    pub(super) fn note_offer(&mut self, session: SessionId, job: &Job, queue: &Name, now: LogTime) {
        let worker = &mut self.entries[self.places[&session]].worker;
        worker.note_given(job, queue, now);
        if job.company_limit().is_some() {
            self.drains.remove(&worker.pool);
        }
    }

    /// An offer has no `dispatch`.
    pub(super) fn occupy(&mut self, session: SessionId, dispatch: Option<Sequence>, slot: Slot, job: &Job) {
        self.change(session, |entry| {
            match dispatch {
                Some(dispatch) => entry.running.update(dispatch, |cell| *cell = Some(slot)),
                None => entry.offers += 1,
            }
            entry.suspects.extend(Isolation::of(job).map(|isolation| (isolation, job.serial())));
        });
    }

    pub(super) fn vacate(&mut self, session: SessionId, dispatch: Option<Sequence>, job: &Job) {
        self.change(session, |entry| {
            match dispatch {
                Some(dispatch) => entry.running.update(dispatch, |cell| *cell = None),
                None => entry.offers -= 1,
            }
            if let Some(isolation) = Isolation::of(job) {
                entry.suspects.remove(&(isolation, job.serial()));
            }
        });
    }

    /// See [`Health::note_ending`].
    pub(super) fn note_ending(
        &mut self,
        session: SessionId,
        queue: &Name,
        ending: &Ending,
        is_repeat: bool,
        now: LogTime,
    ) {
        let Some(entry) = self.places.get(&session).map(|&place| &mut self.entries[place]) else { return };
        let standing = entry.standing();
        entry.worker.health.note_ending(queue, ending, is_repeat, now);
        self.pools.restand(entry.worker.pool, session, standing, entry.standing());
    }

    pub(super) fn holder(&self, session: SessionId) -> Option<Holder> {
        self.open(session).map(|entry| entry.worker.holder)
    }

    pub(super) fn is_among(&self, session: SessionId, names: &Names) -> bool {
        self.open(session).is_some_and(|entry| names.include(&entry.worker.name))
    }

    pub(super) fn has_ended_sessions(&self) -> bool {
        !self.ended.is_empty()
    }

    /// Takes one step with an ended session: returns its next attempt and how that ends or, if it has no more, forgets the session.
    fn release_next(&mut self, session: SessionId, queues: &mut Queues, budget: &mut Budget) -> Option<(Slot, Ending)> {
        let place = self.places[&session];
        let entry = &mut self.entries[place];
        let Life::Ended { next_to_release, attempts } = &mut entry.worker.life else {
            unreachable!("it is listed as ended")
        };
        if let Some((dispatch, Some(job))) = entry.running.iter_from(*next_to_release).next() {
            *next_to_release = dispatch.next();
            budget.spend(1);
            return Some((job, Ending::lost_among(*attempts)));
        }

        budget.spend(self.pools.leave(entry.worker.pool, entry.seat, queues));
        self.entries.remove(place);
        self.places.remove(&session);
        self.ages.remove(&session);
        self.ended.remove(&session);
        None
    }
}

impl State {
    pub(super) fn open_worker(&mut self, OpenWorker { claim, queues, slots }: OpenWorker) -> Verdict {
        let earlier = self.worker_session(&claim.name).and_then(|session| self.workers.holder(session));
        // A lapsed session keeps its name only until a later process wants it. One that resumes is an earlier one.
        let is_kept = self.rules().lapsed_workers_keep_their_names();
        let is_earlier = is_kept && matches!(claim.intent, Intent::Resume(_));
        let current = earlier.filter(|holder| holder.made(&claim) || is_earlier || !self.has_lapsed(holder.session));
        if let Some(Err(why)) =
            if is_kept { earlier } else { current }.map(|holder| self.check_seniority(holder, &claim))
        {
            return Verdict::Dismissed(why);
        }
        let holder = match judge(current, &claim) {
            Err(verdict) => return verdict,
            // Its token has been checked only against the queues that the claim lists.
            Ok(Ruling::Resume(Holder { session, .. }))
                if self.versions().current >= ClusterVersion::SIXTH
                    && self.has_other_queues(session, PoolId::of(&queues)) =>
            {
                self.end_worker(session, Dismissal::Expired(session));
                return Verdict::Dismissed(Dismissal::Expired(session));
            }
            Ok(Ruling::Resume(holder)) => {
                self.workers.change(holder.session, |entry| {
                    entry.worker.holder = holder;
                    entry.worker.slots = slots;
                    entry.worker.missed_at = None;
                    entry.worker.left_after = None;
                });
                self.workers.overdue.note_life(holder.session);
                self.note_return(holder.session);
                self.note_moved(holder);
                holder
            }
            Ok(Ruling::Start) => {
                let pool = PoolId::of(&queues);
                if let Err(refusal) = self.check_queues_in_use(&queues).and(self.workers.check_room(pool, &queues)) {
                    return Verdict::Refused(refusal);
                }
                if let Some(earlier) = earlier {
                    self.end_worker(earlier.session, Dismissal::Replaced);
                }
                let holder = self.start_session(&claim);
                self.workers.pools.ensure(pool, queues.into(), &mut self.queues);
                self.workers.add(Worker::new(claim.name, holder, pool, slots, self.head.settings.worker_lease));
                holder
            }
        };
        self.note_age(holder);
        holder.grant(Participant::Worker)
    }

    pub(super) fn declare_worker(&mut self, open: OpenWorker) -> Verdict {
        let verdict = self.open_worker(open);
        if let Verdict::Opened(grant) = verdict {
            self.stops.declare(grant.session);
        }
        verdict
    }

    pub(super) fn detach_worker(&mut self, session: SessionId, serial: u64) {
        // A gateway may name any session.
        if self.workers.open(session).is_some_and(|entry| entry.worker.life == Life::Polling) {
            return;
        }
        if self.workers.holder(session).is_some_and(|holder| holder.serial == serial) {
            self.workers.change(session, |entry| entry.worker.leave(self.head.counters.session));
        }
    }

    pub(super) fn miss_worker(&mut self, session: SessionId, overdue: Duration) {
        let due = self.head.outages.served(self.head.time).saturating_sub(overdue);
        self.workers.change(session, |entry| _ = entry.worker.missed_at.get_or_insert(due));
        self.takes.miss(session, due);
    }

    pub(super) fn hear_worker(&mut self, session: SessionId) {
        self.workers.change(session, |entry| entry.worker.missed_at = None);
        self.workers.overdue.note_life(session);
    }

    /// How many the session's process may be running, any of which could kill it.
    fn handlers(&self, entry: &WorkerEntry) -> u32 {
        entry.attempts() as u32 + self.table.strays(&Process::Stream(entry.session()))
    }

    /// The first of the session's dispatches, from this one on, that its worker could have back by returning.
    #[inline]
    fn first_silent_dispatch(&self, session: SessionId, first: Sequence) -> Option<Sequence> {
        // Those from before the table have the lower numbers.
        self.lapses.dispatches(session, first).next().or_else(|| self.table.silent_dispatches(session, first).next())
    }

    /// Ends the session at once. Its attempts, of which there may be thousands, are ended as due work.
    pub(super) fn end_worker(&mut self, session: SessionId, why: Dismissal) {
        let Some(name) = self.worker_name(session).cloned() else { return };
        let entry = self.workers.entry(session);
        let attempts =
            if let Life::Lapsed { attempts, .. } = entry.worker.life { attempts } else { self.handlers(entry) };
        self.workers.completions.remove(&session);
        self.workers.change(session, |entry| entry.worker.leave(self.head.counters.session));
        self.workers.set_life(session, Life::Ended { next_to_release: Sequence(0), attempts });
        self.stops.forget_session(session);
        self.table.review_later(session);
        if self.worker_session(&name) == Some(session) {
            self.workers.by_name.remove(&name);
        }
        self.workers.ended.insert(session);
        self.out.effects.push(Effect::Dismiss(session, why));
    }

    pub(super) fn release_ended_workers(&mut self, budget: &mut Budget) {
        while budget.has_room()
            && let Some(&session) = self.workers.ended.first()
        {
            if let Some((job, ending)) = self.workers.release_next(session, &mut self.queues, budget) {
                self.end_attempt(job, ending);
            }
        }
    }

    /// A dispatch that still stands.
    pub fn dispatch(&self, session: SessionId, number: Sequence) -> Dispatch {
        let job = &self.jobs.rows()[self.workers.entry(session).running.get(number).expect("the dispatch stands")];
        let timeout = self.timeout_for_worker(job);
        let mut dispatch = job.dispatch(self.queues.name(job.queue()), &self.head.outages, self.time(), timeout);
        if timeout.is_some() && dispatch.end_within.is_none() {
            dispatch.end_within = self.time_in_stage(dispatch.token);
        }
        dispatch
    }

    /// The number of an open session's latest dispatch, and of those from `first` on that may be sent, in order.
    /// None overtakes one that has lapsed, which may yet have to be.
    pub fn standing_dispatches(
        &self,
        session: SessionId,
        first: Sequence,
    ) -> (Sequence, impl Iterator<Item = Sequence>) {
        let entry = self.workers.entry(session);
        let lapsed = self.first_silent_dispatch(session, first).unwrap_or(Sequence(u64::MAX));
        let running = entry.running.iter_from(first).map(|(number, _)| number).take_while(move |&it| it < lapsed);
        (entry.worker.issued, running.filter(move |&number| !self.workers.overdue.contains(session, number)))
    }

    /// The dispatches of an open session whose endings the cluster would still take, in order.
    pub fn awaited_dispatches(&self, session: SessionId) -> Vec<Sequence> {
        let running = self.workers.entry(session).running.iter_from(Sequence(0)).map(|(number, _)| number);
        let mut awaited = Vec::from_iter(running.filter(|&number| !self.workers.overdue.contains(session, number)));
        awaited.extend(self.lapses.dispatches(session, Sequence(0)).chain(self.stops.lingering_dispatches(session)));
        awaited
            .extend(self.table.silent_dispatches(session, Sequence(0)).chain(self.table.dispatches_to_stop(session)));
        awaited.sort();
        awaited.dedup();
        awaited
    }

    #[cfg(test)]
    pub(super) fn dispatches(&self, session: SessionId) -> (Sequence, Vec<Dispatch>) {
        let (issued, standing) = self.standing_dispatches(session, Sequence(0));
        (issued, standing.map(|number| self.dispatch(session, number)).collect())
    }

    pub fn worker_session(&self, name: &str) -> Option<SessionId> {
        self.workers.by_name.get(name).copied()
    }

    /// Whether this is a worker's open session, whose queues are not those of `pool`.
    pub fn has_other_queues(&self, session: SessionId, pool: PoolId) -> bool {
        self.workers.open(session).is_some_and(|entry| entry.worker.pool != pool)
    }

    pub fn worker_name(&self, session: SessionId) -> Option<&Name> {
        self.workers.open(session).map(|entry| &entry.worker.name)
    }

    /// How long an open session, or an attempt that a take holds, may be silent.
    pub fn worker_lease(&self, session: SessionId) -> Option<Duration> {
        let of_take = || self.takes.lease(session, self.head.settings.worker_lease);
        self.workers.open(session).map(|entry| entry.worker.lease).or_else(of_take)
    }

    /// How long the cluster has served since a leader missed the worker, unless one has heard from it since.
    pub fn worker_missed_for(&self, session: SessionId) -> Option<Duration> {
        let missed_at =
            self.workers.open(session).map_or_else(|| self.takes.missed_at(session), |entry| entry.worker.missed_at)?;
        Some(self.head.outages.served(self.head.time).saturating_sub(missed_at))
    }

    pub fn review_workers(&self) -> Vec<WorkerReview> {
        let review = |WorkerEntry { worker, running, .. }: &WorkerEntry| WorkerReview {
            name: worker.name.clone(),
            session: worker.holder.session,
            queues: self.workers.pools.queues(worker.pool),
            slots: worker.slots,
            running: running.len(),
            started: worker.issued.0,
            succeeded: worker.health.succeeded,
            failed: worker.health.failed,
            last_error: worker.health.last_error.clone(),
            failing_queues: worker.health.failing_queues(),
        };
        self.workers.all_open().map(review).collect()
    }

    /// The open sessions, in no particular order.
    pub fn worker_sessions(&self) -> impl Iterator<Item = SessionId> {
        self.workers.all_open().map(|entry| entry.worker.holder.session)
    }

    pub fn worker_count(&self) -> usize {
        self.workers.entries.len() - self.workers.ended.len() - self.workers.lapsed.len()
    }

    /// The leases that the leader watches: those of the sessions that have streams, and of takes' attempts.
    pub fn lease_ids(&self) -> impl Iterator<Item = SessionId> {
        let with_streams = self.workers.entries.iter().filter(|entry| entry.worker.life == Life::Open);
        with_streams.map(WorkerEntry::session).chain(self.takes.lease_ids())
    }

    pub(crate) fn lease_count(&self) -> usize {
        self.workers.by_name.len() - self.workers.lapsed.len() + self.takes.lease_count()
    }

    /// The worker that has one of those leases.
    pub fn leaseholder(&self, lease: SessionId) -> Option<&Name> {
        self.worker_name(lease).filter(|_| !self.has_lapsed(lease)).or_else(|| self.takes.leaseholder(lease))
    }
}
