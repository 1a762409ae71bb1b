//! Whose fault it is that an attempt on a stream has outlasted its timeout, if its worker does not time it (`jobs::stops`).
//!
//! A machine that vanishes closes no stream. If its worker had several jobs, none must be charged. So such an attempt is
//! only *overdue* at first: it is revoked, and can no longer succeed. It has timed out once its worker shows life, and is
//! lost with the others if that never happens.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gavel_types::{LogTime, Sequence, SessionId};
use serde::{Deserialize, Serialize};

use crate::{Effect, Ending, State, budget::Budget};

/// From cluster version 6 on.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct OverdueDispatches {
    /// With the time since which each session has had some.
    by_session: BTreeMap<SessionId, (LogTime, BTreeSet<Sequence>)>,
    /// Those of the sessions that have shown life since. Ending their attempts is due work.
    alive: BTreeSet<SessionId>,
}

impl OverdueDispatches {
    pub(crate) fn is_empty(&self) -> bool {
        self.by_session.is_empty()
    }

    #[inline]
    pub(crate) fn contains(&self, session: SessionId, dispatch: Sequence) -> bool {
        self.by_session.get(&session).is_some_and(|(_, dispatches)| dispatches.contains(&dispatch))
    }

    pub(crate) fn since(&self, session: SessionId) -> Option<LogTime> {
        self.by_session.get(&session).map(|&(since, _)| since)
    }

    #[inline]
    pub(crate) fn note_life(&mut self, session: SessionId) {
        if self.by_session.contains_key(&session) {
            self.alive.insert(session);
        }
    }

    pub(crate) fn has_due_work(&self) -> bool {
        !self.alive.is_empty()
    }

    #[inline]
    pub(crate) fn remove(&mut self, session: SessionId, dispatch: Sequence) {
        let Some((_, dispatches)) = self.by_session.get_mut(&session) else { return };
        dispatches.remove(&dispatch);
        if dispatches.is_empty() {
            self.by_session.remove(&session);
            self.alive.remove(&session);
        }
    }
}

impl State {
    /// For an attempt whose deadline has come. Returns how long to wait for a sign of life, if at all.
    pub(crate) fn make_dispatch_overdue(&mut self, session: SessionId, dispatch: Sequence) -> Option<Duration> {
        let entry = self.workers.open(session).filter(|entry| !entry.polls() && entry.attempts() > 1)?;
        let (lease, now) = (entry.worker.lease, self.time());
        let (_, dispatches) = self.workers.overdue.by_session.entry(session).or_insert((now, BTreeSet::new()));
        if !dispatches.insert(dispatch) {
            return None;
        }
        self.out.effects.push(Effect::Overdue(session, dispatch));
        Some(lease)
    }

    pub(crate) fn end_overdue_dispatches(&mut self, budget: &mut Budget) {
        while budget.has_room()
            && let Some(&session) = self.workers.overdue.alive.first()
        {
            budget.spend(1);
            let (_, dispatches) = &self.workers.overdue.by_session[&session];
            let job = dispatches.first().and_then(|&dispatch| self.workers.entry(session).running.get(dispatch));
            self.end_attempt(job.expect("an overdue attempt has not ended"), Ending::TimedOut);
        }
    }
}
