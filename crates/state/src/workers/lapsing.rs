//! A session whose lease has run out while it had jobs. From cluster version 7 on.
//!
//! It gets no jobs, and is not listed, but its worker may resume it for as long as one of its attempts could be
//! reinstated: see `jobs::table`.

use gavel_types::{Sequence, SessionId};

use super::{Life, Workers};
use crate::{Dismissal, Effect, Ending, State, budget::Budget, jobs::Event};

impl Workers {
    /// Whether the session is open, has a stream or may have one, and has not lapsed.
    pub(crate) fn has_lease(&self, session: SessionId) -> bool {
        self.entry_if_kept(session).is_some_and(|entry| entry.worker.life == Life::Open)
    }

    /// Takes a slot for a handler that may be running, and whose job is not.
    pub(crate) fn keep_slot(&mut self, session: SessionId) {
        self.change(session, |entry| entry.kept += 1);
    }

    pub(crate) fn free_slot(&mut self, session: SessionId) {
        self.change(session, |entry| entry.kept -= 1);
    }

    pub(crate) fn has_sessions_to_lapse(&self) -> bool {
        !self.lapsing.is_empty()
    }

    pub(super) fn set_life(&mut self, session: SessionId, life: Life) {
        self.lapsed.remove(&session);
        self.lapsing.remove(&session);
        self.change(session, |entry| entry.worker.life = life);
        self.index_if_lapsed(session, life);
    }

    pub(super) fn index_if_lapsed(&mut self, session: SessionId, life: Life) {
        if let Life::Lapsed { next_to_lapse, .. } = life {
            self.lapsed.insert(session);
            self.lapsing.extend(next_to_lapse.map(|_| session));
        }
    }
}

impl State {
    pub fn has_lapsed(&self, session: SessionId) -> bool {
        self.workers.lapsed.contains(&session)
    }

    /// The leader has not heard from the worker for its lease.
    pub(crate) fn expire_worker(&mut self, session: SessionId) {
        let Some(entry) = self.workers.open(session).filter(|_| !self.has_lapsed(session)) else { return };
        self.head.annals.tally.workers_lost += 1;
        let attempts = self.handlers(entry);
        let has_jobs = attempts > 0 || self.first_silent_dispatch(session, Sequence(0)).is_some();
        if !(self.rules().workers_end_attempts() && has_jobs && self.workers.has_lease(session)) {
            return self.end_worker(session, Dismissal::Expired(session));
        }

        self.workers.change(session, |entry| entry.worker.leave(self.head.counters.session));
        self.workers.set_life(session, Life::Lapsed { next_to_lapse: Some(Sequence(0)), attempts });
        self.out.effects.push(Effect::Lapse(session));
    }

    /// Follows a claim that resumes the session.
    pub(super) fn note_return(&mut self, session: SessionId) {
        if self.has_lapsed(session) {
            self.workers.set_life(session, Life::Open);
            self.lapses.note_return(session);
            self.table.review_later(session);
        }
    }

    pub(crate) fn lapse_attempts_of_silent_workers(&mut self, budget: &mut Budget) {
        while budget.has_room()
            && let Some(&session) = self.workers.lapsing.first()
        {
            budget.spend(1);
            let entry = self.workers.entry(session);
            let Life::Lapsed { next_to_lapse: Some(first), attempts } = entry.worker.life else {
                unreachable!("it is listed as lapsing")
            };
            let next = entry.running.iter_from(first).next();
            let lingering = self.table.lingering(session, first).next();
            if let Some((dispatch, token)) = lingering.filter(|&(it, _)| next.is_none_or(|(next, _)| it < next)) {
                self.workers.set_life(session, Life::Lapsed { next_to_lapse: Some(dispatch.next()), attempts });
                self.tell_row(token, Event::LeaseEnded(Ending::lost_among(attempts)));
                continue;
            }
            let next_to_lapse = next.map(|(dispatch, _)| dispatch.next());
            self.workers.set_life(session, Life::Lapsed { next_to_lapse, attempts });
            match next {
                Some((_, Some(job))) => self.lapse_attempt(job, Ending::lost_among(attempts)),
                _ => self.end_worker_if_hopeless(session),
            }
        }
    }

    /// Ends a lapsed session once its worker has nothing to return for.
    pub(crate) fn end_worker_if_hopeless(&mut self, session: SessionId) {
        let has_only_lapses = self.has_lapsed(session) && !self.workers.lapsing.contains(&session);
        if has_only_lapses && self.first_silent_dispatch(session, Sequence(0)).is_none() {
            self.end_worker(session, Dismissal::Expired(session));
        }
    }

    /// How an attempt that stands in this session would be lost, if that has lapsed.
    pub(crate) fn loss_if_lapsed(&self, session: SessionId) -> Option<Ending> {
        let Life::Lapsed { attempts, .. } = self.workers.entry_if_kept(session)?.worker.life else { return None };
        Some(Ending::lost_among(attempts))
    }
}
