//! The admission queue, where calls wait for room in the home replica's window.
//!
//! It is managed by waiting time and not by length, as in CoDel (Nichols and Jacobson, 2012), with the change that
//! servers usually make: in an overload the newest call goes first (Maurer, "Fail at Scale", 2015). A burst is absorbed
//! in order. A queue that has not emptied for [`QUEUE_INTERVAL`] is an overload: then what is admitted is fresh, and
//! what has waited for [`QUEUE_TARGET`] is refused.

use std::{collections::VecDeque, time::Duration};

use crate::{
    call::Call,
    tuning::{QUEUE_INTERVAL, QUEUE_TARGET},
};

#[derive(Default)]
pub(crate) struct AdmissionQueue {
    /// Oldest first, each with when it joined.
    calls: VecDeque<(Duration, Call)>,
    last_empty_at: Duration,
    /// Added to the interval, because a window frees more slowly across a full network.
    pub(crate) slack: Duration,
}

impl AdmissionQueue {
    pub(crate) fn len(&self) -> usize {
        self.calls.len()
    }

    pub(crate) fn push(&mut self, call: Call, now: Duration) {
        if self.calls.is_empty() {
            self.last_empty_at = now;
        }
        self.calls.push_back((now, call));
    }

    pub(crate) fn is_shedding(&self, now: Duration) -> bool {
        !self.calls.is_empty() && now > self.last_empty_at + QUEUE_INTERVAL + self.slack
    }

    /// How long the oldest call has waited.
    pub(crate) fn delay(&self, now: Duration) -> Duration {
        self.calls.front().map_or(Duration::ZERO, |&(joined_at, _)| now - joined_at)
    }

    /// The next call to forward.
    pub(crate) fn admit(&mut self, now: Duration) -> Option<Call> {
        let next = if self.is_shedding(now) { self.calls.pop_back() } else { self.calls.pop_front() };
        next.map(|(_, call)| call)
    }

    /// The next call to refuse for having waited too long.
    pub(crate) fn shed(&mut self, now: Duration) -> Option<Call> {
        let is_overdue = self.is_shedding(now) && self.delay(now) > QUEUE_TARGET;
        self.calls.pop_front_if(|_| is_overdue).map(|(_, call)| call)
    }
}
