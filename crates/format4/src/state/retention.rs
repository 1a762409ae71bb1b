//! Decides when keys that carry their time are forgotten.
//!
//! The *horizon* is a wall-clock time that follows the cluster's time, one retention period behind. A record is
//! forgotten when the horizon passes its expiry, and an unknown key from before the horizon is refused.
//!
//! The cluster's time may be wrong in either direction, so two limits apply, both measured in log time, which never
//! runs faster than real time. The horizon moves at a bounded rate. And it does not pass the expiry of any key that
//! finished less than a retention period ago.
//!
//! It gains on log time only up to a time that a client's clock has confirmed, so fast replicas cannot take it past new keys.
//!
//! Until the first timed key is accepted there is nothing to forget, so the horizon can still be corrected.

use std::{collections::VecDeque, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{LogTime, UnixMillis};

/// Finishes are tracked in this many intervals of a retention period. A key may be kept for one interval too long.
const INTERVALS: u32 = 1024;
/// To catch up with the leader's clock, the horizon may gain one part in this many on log time.
const CATCH_UP_DIVISOR: u32 = 8;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Retention {
    /// Since 1970, and finer than a millisecond so that short steps add up. Unset until the first batch.
    horizon: Option<Duration>,
    /// The latest time on which a client's clock has agreed with the cluster's, carried forward by log time. Once there
    /// is one, the horizon never falls again.
    agreed: Option<Duration>,
    /// A sliding-window minimum over the expiries of the last retention period: both fields rise from front to back.
    recent: VecDeque<Finish>,
}

/// The earliest expiry among the keys that finished in one interval, and when the last of them did.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Finish {
    at: LogTime,
    expires: UnixMillis,
}

fn since_1970(time: UnixMillis) -> Duration {
    Duration::from_millis(time.0)
}

fn in_millis(time: Duration) -> UnixMillis {
    UnixMillis(time.as_millis().try_into().unwrap_or(u64::MAX))
}

impl Retention {
    /// What storage may sweep up to, at any later time. So it never falls.
    pub(super) fn horizon(&self) -> UnixMillis {
        if self.agreed.is_some() { self.oldest_key() } else { UnixMillis(0) }
    }

    /// The time before which unknown keys are refused.
    pub(super) fn oldest_key(&self) -> UnixMillis {
        in_millis(self.horizon.unwrap_or_default())
    }

    /// It is at least this late, by both a client's clock and the cluster's.
    pub(super) fn confirm(&mut self, agreed: UnixMillis, period: Duration) {
        if self.agreed.is_none() {
            self.horizon = self.horizon.max(Some(since_1970(agreed).saturating_sub(period)));
        }
        self.agreed = self.agreed.max(Some(since_1970(agreed)));
    }

    /// Moves the horizon for a batch that takes the log's time from `before` to `now`.
    pub(super) fn advance(&mut self, before: LogTime, now: LogTime, wall: UnixMillis, period: Duration) {
        while self.recent.front().is_some_and(|finish| now.since(finish.at) > period) {
            self.recent.pop_front();
        }

        let by_clock = since_1970(wall).saturating_sub(period);
        let wanted = self.recent.front().map_or(by_clock, |finish| by_clock.min(since_1970(finish.expires)));
        let elapsed = now.since(before);
        let horizon = self.horizon.get_or_insert(wanted);
        self.agreed = self.agreed.map(|agreed| agreed + elapsed);
        let lowest = if self.agreed.is_some() { *horizon } else { Duration::ZERO };
        let steady = *horizon + elapsed;
        let confirmed = self.agreed.unwrap_or_default().saturating_sub(period);
        *horizon = wanted.clamp(lowest, confirmed.clamp(steady, steady + elapsed / CATCH_UP_DIVISOR));
    }

    /// Accounts for keys that were swept from the disk while a backup was being taken.
    pub(super) fn raise_horizon(&mut self, to: UnixMillis) {
        self.horizon = self.horizon.map(|horizon| horizon.max(since_1970(to)));
    }

    /// Returns the expiry of a key that was `made` at some time, and finishes `now`.
    pub(super) fn note_finish(
        &mut self,
        made: UnixMillis,
        now: LogTime,
        wall: UnixMillis,
        period: Duration,
    ) -> UnixMillis {
        // The horizon shows how late it is at least, whatever this leader's clock says.
        let earliest = wall.max(in_millis(self.horizon.unwrap_or_default().saturating_add(period)));
        while self.recent.back().is_some_and(|finish| finish.expires >= earliest) {
            self.recent.pop_back();
        }

        let interval = |time: LogTime| u128::from(time.0) / (period / INTERVALS).as_micros().max(1);
        match self.recent.back_mut() {
            Some(finish) if interval(finish.at) == interval(now) => finish.at = now,
            _ => self.recent.push_back(Finish { at: now, expires: earliest }),
        }
        made.max(earliest)
    }
}
