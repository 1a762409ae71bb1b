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
//! Until the first timed key is accepted there is nothing to forget, so the horizon can still be corrected. That key
//! also fixes the point from which times in keys count. No earlier key can ever have been forgotten, so one that seems
//! earlier, as a hash may by chance, is taken and kept like a key with no time.

use std::{collections::VecDeque, time::Duration};

use gavel_types::{ClusterVersion, LogTime, UnixMillis};
use serde::{Deserialize, Serialize};

/// Finishes are tracked in this many intervals of a retention period. A key may be kept for one interval too long.
const INTERVALS: u32 = 1024;
/// To catch up with the leader's clock, the horizon may gain one part in this many on log time.
const CATCH_UP_DIVISOR: u32 = 8;
/// A horizon that is further behind than this at the first timed key began under clocks that had not been set.
const LONGEST_CATCH_UP: Duration = Duration::from_secs(86_400);
/// Allows for what a backup cannot show of the lost cluster: slower clocks, a longer retention, or a later horizon.
const LOST_CLUSTERS_SLACK: Duration = Duration::from_secs(7 * 86_400);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Retention {
    /// Since 1970, and finer than a millisecond so that short steps add up. Unset until the first batch.
    horizon: Option<Duration>,
    /// The latest time on which a client's clock has agreed with the cluster's, carried forward by log time. Once there
    /// is one, the horizon never falls again.
    agreed: Option<Duration>,
    /// Only keys that are dated this or later are ever forgotten. It never moves.
    #[serde(default)]
    timed_from: Option<UnixMillis>,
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

    pub(super) fn agreed(&self) -> Option<UnixMillis> {
        self.agreed.map(in_millis)
    }

    /// The time before which unknown keys are refused.
    pub(super) fn oldest_key(&self) -> UnixMillis {
        in_millis(self.horizon.unwrap_or_default())
    }

    /// The earliest time in a key that counts: that of the oldest key that the cluster could have taken at its `birth`.
    pub(super) fn timed_from(&self, birth: impl FnOnce() -> UnixMillis, period: Duration) -> UnixMillis {
        self.timed_from.unwrap_or_else(|| birth().saturating_sub(period))
    }

    pub(super) fn fix_timed_from(&mut self, time: UnixMillis) {
        self.timed_from.get_or_insert(time);
    }

    pub(super) fn is_timed_from_fixed(&self) -> bool {
        self.timed_from.is_some()
    }

    /// Covers the timed keys that a lost cluster can have taken, even if it had taken none by the time of its backup.
    pub(super) fn allow_for_lost_keys(&mut self, birth: UnixMillis, period: Duration) {
        self.fix_timed_from(birth.saturating_sub(period + LOST_CLUSTERS_SLACK));
    }

    /// Format 4 kept no fixed point, but its horizon can have come only so far in the `age` of its log.
    pub(super) fn infer_timed_from(&mut self, age: Duration) {
        let travelled = age + age / CATCH_UP_DIVISOR + Duration::from_secs(1);
        self.timed_from = self.agreed.map(|_| self.oldest_key().saturating_sub(travelled));
    }

    /// For a history that format 4 restored, whose horizon jumped by what the lost cluster swept during the backup.
    pub(super) fn allow_for_earlier_restores(&mut self, backup_time: UnixMillis, period: Duration) {
        let inferred = self.timed_from.take().map(|time| time.saturating_sub(LOST_CLUSTERS_SLACK));
        self.allow_for_lost_keys(backup_time, period);
        self.timed_from = self.timed_from.into_iter().chain(inferred).min();
    }

    /// It is at least this late, by both a client's clock and the cluster's.
    pub(super) fn confirm(&mut self, agreed: UnixMillis, period: Duration, version: ClusterVersion) {
        if self.agreed.is_none() {
            // Both clocks may be fast, so the horizon skips only times that no key is refused for.
            let unused = self.timed_from.filter(|from| from.since(self.oldest_key()) > LONGEST_CATCH_UP);
            let skips_to = if version < ClusterVersion::SIXTH { Some(agreed.saturating_sub(period)) } else { unused };
            self.horizon = self.horizon.max(skips_to.map(since_1970));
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

    /// Notes that timed keys finish `now`. Returns the expiry of those that were made no later than that.
    pub(super) fn note_finish(&mut self, now: LogTime, wall: UnixMillis, period: Duration) -> UnixMillis {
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
        earliest
    }
}
