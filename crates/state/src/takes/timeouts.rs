//! Whose fault it is that a taken attempt has outlasted its timeout, at cluster version 6. See `late` for later ones.
//!
//! A worker that polls dies in silence. If it has several jobs, any may have killed it, and none must be charged. So such
//! an attempt is only *overdue* at first. The worker's next call about it finds it timed out, as it would have anyway.
//! A call about an older attempt does as well. One about a newer attempt could come from a successor under its name.
//! If no call comes, the worker is lost.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gavel_types::{Name, Token};
use serde::{Deserialize, Serialize};

use crate::{Ending, State, budget::Budget};

/// Leases may last for hours, which a job that has timed out must not wait for.
const LONGEST_WAIT: Duration = Duration::from_secs(60);

/// From cluster version 6 on.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Overdue {
    tokens: BTreeSet<Token>,
    by_worker: BTreeSet<(Name, Token)>,
    /// The oldest attempt that each of those workers has called about since. Ending its others is due work.
    calls: BTreeMap<Name, Token>,
}

impl Overdue {
    pub(crate) fn is_empty(&self) -> bool {
        self.tokens.is_empty() && self.calls.is_empty()
    }

    pub(crate) fn has_due_work(&self) -> bool {
        !self.calls.is_empty()
    }

    pub(crate) fn contains(&self, token: Token) -> bool {
        self.tokens.contains(&token)
    }

    pub(super) fn remove(&mut self, worker: &Name, token: Token) {
        if self.tokens.remove(&token) {
            self.by_worker.remove(&(worker.clone(), token));
        }
    }

    /// An overdue attempt that its worker took while it had this `other`.
    fn first_beside(&self, worker: &Name, other: Token) -> Option<Token> {
        let first = self.by_worker.range((worker.clone(), other)..).next();
        first.filter(|(name, _)| name == worker).map(|&(_, token)| token)
    }

    pub(super) fn note_call(&mut self, worker: &Name, about: Token) {
        if self.first_beside(worker, about).is_some() {
            let oldest = self.calls.entry(worker.clone()).or_insert(about);
            *oldest = about.min(*oldest);
        }
    }
}

impl State {
    /// For an attempt whose deadline has come. Returns how long to wait for a call about it, if at all.
    pub(crate) fn make_overdue(&mut self, token: Token) -> Option<Duration> {
        let held = self.takes.held.get(&token).filter(|held| held.claims > 0)?;
        let is_in_company = self.company_if_lost(&held.taken.poller, held.session) > 1;
        if !is_in_company || self.check_unpinned(token).is_err() || self.takes.overdue.contains(token) {
            return None;
        }
        self.takes.overdue.by_worker.insert((held.taken.poller.worker.clone(), token));
        self.takes.overdue.tokens.insert(token);
        Some(LONGEST_WAIT)
    }

    pub(crate) fn end_overdue_takes(&mut self, budget: &mut Budget) {
        while budget.has_room()
            && let Some((worker, &about)) = self.takes.overdue.calls.first_key_value()
        {
            budget.spend(1);
            match self.takes.overdue.first_beside(worker, about) {
                Some(token) => _ = self.end_if_overdue(token),
                None => _ = self.takes.overdue.calls.pop_first(),
            }
        }
    }

    /// The ending of an attempt whose deadline has come for good.
    pub(crate) fn ending_at_deadline(&mut self, token: Token) -> Ending {
        if !self.takes.overdue.contains(token) {
            return Ending::TimedOut;
        }
        let held = self.takes.held[&token].clone();
        Ending::lost_among(self.retire_worker(&held.taken.poller, held.session))
    }

    /// Follows a call about the attempt, which shows that its worker is alive. Returns whether that has ended it.
    #[inline]
    pub(crate) fn end_if_overdue(&mut self, token: Token) -> bool {
        let is_overdue = self.takes.overdue.contains(token);
        if is_overdue {
            self.end_attempt(self.job_held_under(token), Ending::TimedOut);
        }
        is_overdue
    }
}
