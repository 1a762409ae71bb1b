//! Attempts whose handlers are to stop. These rules are for attempts that began at cluster version 7: see `table`
//! for later ones.
//!
//! Only a worker knows when a handler began, and whether it has stopped. So a worker that has *declared* that it ends its
//! attempts times them itself, and the deadline in the log only makes an attempt *late*. A worker over HTTP is treated
//! likewise (`takes::late`).
//!
//! ```text
//! running --timeout--> late --START_WITHIN + a lease--> told to stop --STOP_WITHIN--> timed out
//! ```
//!
//! The worker's report ends the attempt at any of those stages, and normally does at the first two. An attempt that ends
//! while its handler may still run, because it was cancelled or has overrun, *lingers*: it keeps its concurrency key,
//! its worker's slot and its place under `max_running`, until the worker's next report about it, or for `STOP_WITHIN`.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gavel_types::{KeyId, LogTime, Name, Sequence, SessionId, Token};
use serde::{Deserialize, Serialize};

use super::{Attempt, Event, Job, Phase, concurrency::KeyUse};
use crate::{Effect, Ending, ROW_BYTES, State, Timeout, audit::Indexes, budget::Budget, collections::Slot};

/// How long after its dispatch a handler may begin, and still have its whole timeout.
pub const START_WITHIN: Duration = Duration::from_secs(60);
/// How long a handler that has been told to stop is waited for. `gavel worker` kills a program after 10 s.
pub const STOP_WITHIN: Duration = Duration::from_secs(30);

/// An attempt that runs on after its deadline in the log.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Late {
    Untold,
    ToldToStop,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Lingering {
    job: KeyId,
    attempts: u32,
    key: Option<KeyId>,
    queue: Name,
    owner: Owner,
    until: LogTime,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Owner {
    Stream(SessionId, Sequence),
    /// It may never say that it has stopped, so it is also given up when it has made no call for its lease.
    Take {
        lease: Duration,
        at_most_until: LogTime,
    },
}

/// What a snapshot holds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct StopRows {
    /// The last token before the cluster version was raised. Workers were not told the timeouts of those attempts.
    untimed_through: Token,
    declared: BTreeSet<SessionId>,
    pub(crate) late: BTreeMap<(SessionId, Sequence), Late>,
    lingering: BTreeMap<Token, Lingering>,
}

#[derive(Debug, Default)]
pub(crate) struct Stops {
    pub(crate) rows: StopRows,
    lingering_by_dispatch: BTreeMap<(SessionId, Sequence), Token>,
    lingering_by_time: BTreeSet<(LogTime, Token)>,
}

/// The keys of one session's dispatches in a map, from `first` on.
pub(super) fn of_session(session: SessionId, first: Sequence) -> std::ops::RangeInclusive<(SessionId, Sequence)> {
    (session, first)..=(session, Sequence(u64::MAX))
}

impl StopRows {
    pub(crate) fn is_empty(&self) -> bool {
        self.untimed_through == Token(0)
            && self.declared.is_empty()
            && self.late.is_empty()
            && self.lingering.is_empty()
    }
}

impl Stops {
    pub(crate) fn note_indexes(&self, indexes: &mut Indexes) {
        indexes.note("lingering handlers", (&self.lingering_by_dispatch, &self.lingering_by_time));
    }

    pub(crate) fn declare(&mut self, session: SessionId) {
        self.rows.declared.insert(session);
    }

    pub(crate) fn forget_session(&mut self, session: SessionId) {
        self.rows.declared.remove(&session);
    }

    pub(crate) fn note_raise(&mut self, last_token: Token) {
        self.rows.untimed_through = last_token;
    }

    #[inline]
    pub(crate) fn late(&self, session: SessionId, dispatch: Sequence) -> Option<Late> {
        self.rows.late.get(&(session, dispatch)).copied()
    }

    pub(super) fn held_keys(&self) -> impl Iterator<Item = KeyId> {
        self.rows.lingering.values().filter_map(|it| it.key)
    }

    pub(crate) fn lingering_dispatches(&self, session: SessionId) -> impl Iterator<Item = Sequence> {
        self.lingering_by_dispatch.range(of_session(session, Sequence(0))).map(|(&(_, dispatch), _)| dispatch)
    }

    pub(crate) fn next_timer(&self) -> Option<LogTime> {
        self.lingering_by_time.first().map(|&(until, _)| until)
    }
}

impl State {
    /// Whether the session has declared that it ends its own attempts.
    pub fn ends_attempts(&self, session: SessionId) -> bool {
        self.stops.rows.declared.contains(&session)
    }

    /// The dispatches whose handlers the worker is to stop, and report.
    pub fn dispatches_to_stop(&self, session: SessionId) -> Vec<Sequence> {
        let late = self.stops.rows.late.range(of_session(session, Sequence(0)));
        let told = late.filter(|(_, late)| **late == Late::ToldToStop).map(|(&(_, dispatch), _)| dispatch);
        told.chain(self.stops.lingering_dispatches(session)).chain(self.table.dispatches_to_stop(session)).collect()
    }

    /// What a worker needs to time the job's attempt.
    #[inline]
    pub(crate) fn timeout_for_worker(&self, job: &Job) -> Option<Timeout> {
        let length = job.timeout?;
        let attempt = job.attempt()?;
        if !self.rules().workers_end_attempts() || attempt.token <= self.stops.rows.untimed_through {
            return None;
        }

        let left = attempt.deadline.map_or(length, |deadline| self.head.outages.time_left(deadline, self.time()));
        let end_within = match self.stops.late(attempt.worker, attempt.dispatch) {
            None if attempt.deadline.is_some() => left + START_WITHIN,
            None => self.time_before_backstop(attempt).unwrap_or(left + START_WITHIN),
            Some(Late::Untold) => left.saturating_sub(self.lease_for(attempt)),
            Some(Late::ToldToStop) => Duration::ZERO,
        };
        Some(Timeout { length, start_within: end_within.saturating_sub(length) })
    }

    /// A session keeps the lease that it began with.
    pub(super) fn lease_for(&self, attempt: &Attempt) -> Duration {
        self.worker_lease(attempt.worker).unwrap_or(self.head.settings.worker_lease)
    }

    pub(crate) fn set_deadline_in(&mut self, slot: Slot, wait: Duration) {
        let deadline = self.head.outages.deadline(self.time() + wait);
        self.change_attempt(slot, |attempt| attempt.deadline = Some(deadline));
    }

    /// For an attempt whose deadline has come. Returns false if its worker leaves the timing to the cluster.
    pub(super) fn pass_deadline(&mut self, slot: Slot) -> bool {
        let attempt = self.jobs.rows[slot].attempt().expect("only an attempt has a deadline");
        let Attempt { token, worker, dispatch, .. } = *attempt;
        let lease = self.lease_for(attempt);
        if !self.rules().workers_end_attempts() {
            return false;
        }
        let is_taken = self.takes.holds(token);
        if is_taken && !self.is_tabled(token) {
            return self.pass_deadline_of_take(token);
        }
        let is_timed = is_taken || (self.ends_attempts(worker) && token > self.stops.rows.untimed_through);
        if !is_timed || self.workers.overdue.contains(worker, dispatch) {
            return false;
        }
        if self.is_tabled(token) {
            self.clear_deadline(slot);
            self.tell_attempt(slot, Event::Timeout);
            return true;
        }

        match self.stops.late(worker, dispatch) {
            None => {
                self.stops.rows.late.insert((worker, dispatch), Late::Untold);
                self.set_deadline_in(slot, START_WITHIN + lease);
            }
            Some(Late::Untold) => {
                self.stops.rows.late.insert((worker, dispatch), Late::ToldToStop);
                self.out.effects.push(Effect::Stop(worker, dispatch));
                self.set_deadline_in(slot, STOP_WITHIN);
            }
            Some(Late::ToldToStop) => {
                self.clear_deadline(slot);
                self.end_attempt(slot, Ending::TimedOut);
            }
        }
        true
    }

    pub(crate) fn clear_deadline(&mut self, slot: Slot) {
        self.change_attempt(slot, |attempt| attempt.deadline = None);
    }

    /// For an attempt that is about to end while its handler may still run. Returns whether its worker is waited for.
    #[cold]
    pub(super) fn linger_on_stream(&mut self, slot: Slot) -> bool {
        let &Attempt { worker, dispatch, .. } = self.jobs.rows[slot].attempt().expect("it has yet to end");
        let is_awaited = self.ends_attempts(worker)
            && self.workers.has_lease(worker)
            && !self.workers.overdue.contains(worker, dispatch);
        if is_awaited {
            self.linger(slot, Owner::Stream(worker, dispatch), self.time() + STOP_WITHIN);
        }
        is_awaited
    }

    /// Likewise. A worker that polls has no slot to hold.
    pub(crate) fn linger_as_take(&mut self, slot: Slot, lease: Duration) {
        let job = &self.jobs.rows[slot];
        if job.concurrency_id().is_some() || self.queues.is_limited(job.queue) {
            let at_most_until = self.time() + STOP_WITHIN;
            self.linger(slot, Owner::Take { lease, at_most_until }, at_most_until.min(self.time() + lease));
        }
    }

    fn linger(&mut self, slot: Slot, owner: Owner, until: LogTime) {
        let job = &self.jobs.rows[slot];
        let token = job.attempt().expect("it has yet to end").token;
        let (key, queue) = (job.concurrency_id(), self.queues.name(job.queue).clone());
        let lingering = Lingering { job: job.id, attempts: job.attempts, key, queue, owner, until };
        if let Some(key) = key {
            self.jobs.concurrency.add_holder(key);
        }
        self.add_lingering(token, lingering);
    }

    fn add_lingering(&mut self, token: Token, lingering: Lingering) {
        if let Owner::Stream(session, dispatch) = lingering.owner {
            self.stops.lingering_by_dispatch.insert((session, dispatch), token);
            self.workers.keep_slot(session);
        }
        self.jobs.bytes += ROW_BYTES;
        self.queues.hold_place(&lingering.queue);
        self.stops.lingering_by_time.insert((lingering.until, token));
        assert!(self.stops.rows.lingering.insert(token, lingering).is_none(), "an attempt ends once");
    }

    /// The workers must have been restored. The keys' counts are in the snapshot.
    pub(crate) fn restore_stops(&mut self, mut rows: StopRows) {
        let lingering = std::mem::take(&mut rows.lingering);
        self.stops.rows = rows;
        lingering.into_iter().for_each(|(token, lingering)| self.add_lingering(token, lingering));
    }

    /// A job keeps its key between attempts, so its next one must wait for a lingering one too.
    pub(super) fn delay_retry_if_lingering(&mut self, slot: Slot, token: Token) {
        let is_key_held = self.stops.rows.lingering.get(&token).is_some_and(|it| it.key.is_some());
        let until = self.time() + STOP_WITHIN;
        if is_key_held && self.jobs.rows[slot].setbacks().is_some_and(|setbacks| setbacks.ready_at < until) {
            self.set_phase(slot, Phase::Delayed { until });
        }
    }

    /// Follows a worker's report about a dispatch that is over.
    #[cold]
    pub(crate) fn note_stopped(&mut self, session: SessionId, dispatch: Sequence) {
        if let Some(&token) = self.stops.lingering_by_dispatch.get(&(session, dispatch)) {
            self.out.effects.push(Effect::Settle(session, dispatch));
            self.end_lingering(token);
        }
    }

    /// Follows a heartbeat about a take's attempt that is over.
    pub(crate) fn renew_lingering(&mut self, token: Token) {
        let now = self.time();
        if let Some(lingering) = self.stops.rows.lingering.get_mut(&token)
            && let Owner::Take { lease, at_most_until } = lingering.owner
        {
            self.stops.lingering_by_time.remove(&(lingering.until, token));
            lingering.until = at_most_until.min(now + lease);
            self.stops.lingering_by_time.insert((lingering.until, token));
        }
    }

    /// Does nothing unless the attempt lingers.
    pub(crate) fn end_lingering(&mut self, token: Token) {
        let Some(Lingering { job, attempts, key, queue, owner, until }) = self.stops.rows.lingering.remove(&token)
        else {
            return;
        };
        self.jobs.bytes -= ROW_BYTES;
        self.stops.lingering_by_time.remove(&(until, token));
        if let Owner::Stream(session, dispatch) = owner {
            self.stops.lingering_by_dispatch.remove(&(session, dispatch));
            self.workers.free_slot(session);
        }
        if let Some(queue) = self.queues.free_place(&queue) {
            self.check_queue_later(queue);
        }

        let Some(key) = key else { return };
        self.leave_key(key, KeyUse::Started);
        if let Some(slot) = self.jobs.rows.find(job)
            && let Job { phase: Phase::Delayed { .. }, setbacks: Some(setbacks), .. } = &self.jobs.rows[slot]
            && self.jobs.rows[slot].attempts == attempts
        {
            let phase = self.waiting(setbacks.ready_at.since(self.time()));
            self.set_phase(slot, phase);
        }
    }

    pub(crate) fn give_up_lingering_handlers(&mut self, budget: &mut Budget) {
        while budget.has_room()
            && let Some(&(_, token)) = self.stops.lingering_by_time.first().filter(|(until, _)| *until <= self.time())
        {
            budget.spend(1);
            if let Owner::Stream(session, dispatch) = self.stops.rows.lingering[&token].owner {
                self.out.effects.push(Effect::Revoke(session, dispatch));
            }
            self.end_lingering(token);
        }
    }

    /// A restore from a backup ends every session and attempt.
    pub(crate) fn forget_stops(&mut self) {
        while let Some((&token, _)) = self.stops.rows.lingering.first_key_value() {
            self.end_lingering(token);
        }
        self.stops = Stops::default();
    }
}
