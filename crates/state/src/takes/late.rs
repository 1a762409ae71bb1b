//! A taken attempt past its timeout, and one whose worker returns. Only for attempts that began at
//! cluster version 7: see `calls` for later ones.
//!
//! As on a stream (`jobs::stops`), the timeout only makes the attempt *late*. Its next heartbeat is refused, which tells
//! the worker to stop, and its ending is still taken. The backstop comes the cluster's lease after the timeout, or after
//! that refusal. A worker that polls dies in silence, so if it has several jobs and says nothing of this one, any of
//! them may have killed it, and the attempt is not charged. Another call under its name could be a successor's.

use std::time::Duration;

use gavel_types::{Name, Refusal, Sequence, SessionId, Token};
use serde::{Deserialize, Serialize};

use super::{HEARD, Held, Takes, endings::Outcome};
use crate::{
    Ending, State,
    jobs::{Late, START_WITHIN},
};

/// Leases may last for hours, which a job that has timed out must not wait for.
const LONGEST_WAIT: Duration = Duration::from_secs(10);
/// A worker that is started again and again with one `request` must not keep its job for ever.
pub(super) const RESTARTS_OF_TIMEOUT: u32 = 10;

/// What it takes to hold an attempt again, besides its remembered ending.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct TakeTerms {
    pub(crate) lease: Duration,
    claims: u32,
}

impl Takes {
    pub(crate) fn terms(&self, token: Token) -> Option<TakeTerms> {
        self.held.get(&token).map(|held| TakeTerms { lease: held.lease, claims: held.claims })
    }

    pub(crate) fn has_lease(&self, token: Token) -> bool {
        self.held.get(&token).is_some_and(|held| held.lease_id.is_some())
    }

    /// The worker of an attempt that has ended.
    pub(crate) fn ended_on(&self, token: Token) -> Option<&Name> {
        self.endings.find(token).ok().map(|ended| &ended.taken.poller.worker)
    }

    /// Its queue.
    pub(crate) fn ended_in(&self, token: Token) -> Option<&Name> {
        self.endings.find(token).ok().map(|ended| &ended.taken.poller.queue)
    }
}

impl State {
    fn late_take(&self, token: Token) -> Option<Late> {
        let held = &self.takes.held[&token];
        self.stops.late(held.session, held.dispatch)
    }

    /// For an attempt whose deadline has come. Returns false if the rule of an earlier version has begun on it.
    pub(crate) fn pass_deadline_of_take(&mut self, token: Token) -> bool {
        let Held { session, dispatch, claims, .. } = self.takes.held[&token];
        let (slot, lease) = (self.job_held_under(token), self.head.settings.worker_lease);
        if claims == 0 && self.late_take(token).is_none() {
            // Its timeout has yet to start. The new deadline is only for a worker that repeats its take for ever.
            self.stops.rows.late.insert((session, dispatch), Late::Untold);
            self.set_deadline_in(slot, START_WITHIN + lease);
            return true;
        }
        if claims == 0 || self.takes.overdue.contains(token) {
            return false;
        }

        let company = self.company_if_lost(&self.takes.held[&token].taken.poller, session);
        match self.late_take(token) {
            None => {
                // Whose fault it is turns on the next heartbeat, which a worker sends five times in its own lease.
                let heartbeat = if company > 1 { self.takes.held[&token].lease / 4 } else { Duration::ZERO };
                self.stops.rows.late.insert((session, dispatch), Late::Untold);
                self.set_deadline_in(slot, lease.max(heartbeat.min(LONGEST_WAIT)));
            }
            Some(Late::Untold) => self.give_up_silent_take(token, company),
            Some(Late::ToldToStop) => {
                self.clear_deadline(slot);
                self.end_attempt(slot, Ending::Overran);
            }
        }
        true
    }

    pub(super) fn is_told_to_stop(&self, token: Token) -> bool {
        self.late_take(token) == Some(Late::ToldToStop)
    }

    /// Its worker has so many jobs.
    pub(super) fn give_up_silent_take(&mut self, token: Token, company: u32) {
        let is_timeout = company <= 1 && self.late_take(token).is_some();
        let ending = if is_timeout { Ending::TimedOut } else { Ending::lost_among(company) };
        self.lapse_attempt(self.job_held_under(token), ending);
    }

    /// Fails a heartbeat about a late attempt, unless a transaction may be about to complete it.
    pub(super) fn tell_if_late(&mut self, token: Token) -> Result<(), Refusal> {
        let Some(late) = self.late_take(token).filter(|_| self.check_unpinned(token).is_ok()) else { return Ok(()) };
        if late == Late::Untold {
            // The worker owes no more heartbeats.
            let &mut Held { session, dispatch, .. } = self.takes.set_lease(token, None);
            self.stops.rows.late.insert((session, dispatch), Late::ToldToStop);
            self.set_deadline_in(self.job_held_under(token), self.head.settings.worker_lease);
        }
        Err(Outcome::TimedOut.refusal())
    }

    /// A worker that repeats its take has not had the answer, so its handler has yet to begin. If it `confirms`, only
    /// its confirmation starts the timeout.
    pub(super) fn restart_timeout(&mut self, token: Token, confirms: bool) -> Result<(), Refusal> {
        if self.is_told_to_stop(token) {
            return Err(Outcome::TimedOut.refusal());
        }
        self.reinstate(token);
        let (slot, held) = (self.job_held_under(token), &self.takes.held[&token]);
        if confirms || held.claims & !HEARD > RESTARTS_OF_TIMEOUT {
            return if held.claims == 0 { Ok(()) } else { self.tell_if_late(token) };
        }
        self.stops.rows.late.remove(&(held.session, held.dispatch));
        if let Some(timeout) = self.jobs.rows()[slot].timeout() {
            self.set_deadline_in(slot, timeout);
        }
        Ok(())
    }

    /// Gives a released attempt a place in its worker's present session, which must be [reviewed](Self::review_take).
    pub(crate) fn hold_again(&mut self, token: Token, terms: TakeTerms) -> Option<(SessionId, Sequence)> {
        let taken = self.takes.endings.find(token).ok()?.taken.clone();
        let session = self.open_poller(&taken.poller).ok()?;
        let dispatch = self.workers.next_number(session);
        let TakeTerms { lease, claims } = terms;
        self.takes.endings.forget(token);
        self.takes.add_held(Held { taken, session, dispatch, lease_id: None, lease, missed_at: None, claims });
        Some((session, dispatch))
    }

    /// Follows the reinstating of an attempt, which has a fresh lease if it is a take's.
    pub(crate) fn review_take(&mut self, token: Token) {
        if self.takes.holds(token) {
            let lease_id = self.next_session();
            let held = self.takes.set_lease(token, Some(lease_id));
            let (worker, session) = (held.taken.poller.worker.clone(), held.session);
            self.revive_if_retired(worker, session);
            self.hear_poller(session);
        }
    }
}
