//! Whose fault it is that a taken attempt has outlasted its timeout.
//!
//! A worker that polls dies in silence. If it has several jobs, any may have killed it, and none must be charged. So such
//! an attempt is only *overdue* at first. The worker's next call about it finds it timed out, as it would have anyway.
//! If none comes, the worker is lost.

use std::{collections::BTreeSet, time::Duration};

use gavel_types::Token;

use crate::{Ending, State};

/// Leases may last for hours, which a job that has timed out must not wait for.
const LONGEST_WAIT: Duration = Duration::from_secs(60);

/// From cluster version 6 on.
pub(crate) type Overdue = BTreeSet<Token>;

impl State {
    /// For an attempt whose deadline has come. Returns how long to wait for a call about it, if at all.
    pub(crate) fn make_overdue(&mut self, token: Token) -> Option<Duration> {
        let held = self.takes.held.get(&token).filter(|held| held.claims > 0)?;
        let is_in_company = self.company_if_lost(&held.taken.poller, held.session) > 1;
        (is_in_company && self.check_unpinned(token).is_ok() && self.takes.overdue.insert(token))
            .then_some(LONGEST_WAIT)
    }

    /// The ending of an attempt whose deadline has come for good.
    pub(crate) fn ending_at_deadline(&mut self, token: Token) -> Ending {
        if !self.takes.overdue.contains(&token) {
            return Ending::TimedOut;
        }
        let held = self.takes.held[&token].clone();
        Ending::lost_among(self.retire_worker(&held.taken.poller, held.session))
    }

    /// Follows a call about the attempt, which shows that its worker is alive. Returns whether that has ended it.
    #[inline]
    pub(crate) fn end_if_overdue(&mut self, token: Token) -> bool {
        let is_overdue = self.takes.overdue.contains(&token);
        if is_overdue {
            self.end_attempt(self.job_held_under(token), Ending::TimedOut);
        }
        is_overdue
    }
}
