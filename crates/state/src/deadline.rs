//! Timeouts that count the time in which the cluster served, and not its elections and stalls.
//!
//! A deadline is put back only when it comes up, so an outage costs nothing however many there are.

use std::time::Duration;

use gavel_types::LogTime;
use serde::{Deserialize, Serialize};

/// An outage is known only as a gap between two entries, and may have begun after the first. Counting this much of it
/// as service means that every deadline ends, as long as entries commit at all.
pub const COUNTED_OF_AN_OUTAGE: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Outages {
    total: Duration,
    last_ended: LogTime,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Deadline {
    pub(super) at: LogTime,
    /// The total of the outages that `at` allows for.
    allows_for: Duration,
    has_had_grace: bool,
}

impl Outages {
    pub(super) fn note(&mut self, last_entry: LogTime, now: LogTime) {
        self.total += now.since(last_entry.max(self.last_ended)).saturating_sub(COUNTED_OF_AN_OUTAGE);
        self.last_ended = now;
    }

    /// What a clock that stands still during outages reads at `now`.
    pub(super) fn served(&self, now: LogTime) -> Duration {
        now.since(LogTime(0)).saturating_sub(self.total)
    }

    pub(super) fn deadline(&self, at: LogTime) -> Deadline {
        Deadline { at, allows_for: self.total, has_had_grace: false }
    }

    /// When a deadline ends, if no further outage comes.
    pub(super) fn time_of(&self, deadline: Deadline) -> LogTime {
        self.put_back(deadline, Duration::ZERO).unwrap_or(deadline).at
    }

    pub(super) fn time_left(&self, deadline: Deadline, now: LogTime) -> Duration {
        self.time_of(deadline).since(now)
    }

    /// For a deadline that nothing acts on when it comes up. Once it has passed, no outage puts it back.
    pub(super) fn has_passed(&self, deadline: Deadline, grace: Duration, now: LogTime) -> bool {
        let paused = deadline.at + (self.total - deadline.allows_for);
        paused <= self.last_ended || paused.max(self.last_ended + grace) <= now
    }

    /// What takes the place of a deadline that has come up, unless it stands. It also leaves at least `grace` after an
    /// outage, but only once, or elections that recur would keep it from ever ending.
    pub(super) fn put_back(&self, deadline: Deadline, grace: Duration) -> Option<Deadline> {
        let paused = deadline.at + (self.total - deadline.allows_for);
        let at = if deadline.has_had_grace { paused } else { paused.max(self.last_ended + grace) };
        let has_had_grace = deadline.has_had_grace || at > paused;
        (at > deadline.at).then_some(Deadline { at, allows_for: self.total, has_had_grace })
    }
}
