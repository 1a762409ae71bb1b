//! Works out the *cluster's time* from the replicas' wall clocks, so that a minority of wrong ones changes nothing.
//!
//! It is their median, as in fault-tolerant clock synchronisation (Lamport and Melliar-Smith, 1985). Leaders stamp it
//! on entries. It decides which keys expire, and when, and no timeout or lease depends on it.

use std::{cell::Cell, collections::BTreeMap, time::Duration};

use crate::{Now, ReplicaId, UnixMillis};

/// A heartbeat that is late makes its sender's clock seem slow, so the fastest of those in the last one or two such
/// periods is believed. They pass only while this process runs: after a pause, every heartbeat that waits is late.
const PERIOD: Duration = Duration::from_millis(250);

/// Readings are no finer than this, so a clock that is so close to the median is taken to be right.
const RESOLUTION_MS: u64 = 5;
/// The time moves to the median only once it is further off than this, so that it does not flutter.
const LARGEST_ERROR_MS: u64 = 9;
/// A right clock is never further behind a time that the log has carried.
const BEHIND_LOG_MS: u64 = 100;

#[derive(Default)]
pub(crate) struct Clocks {
    /// How many milliseconds are added to this machine's clock.
    correction: Cell<i64>,
    /// A silent peer's last reading still counts, since a clock that was right stays about right.
    peers: BTreeMap<ReplicaId, Reading>,
}

/// Chooses between the middle two of an even number of clocks.
pub(crate) enum TieBreak {
    NearerTo(UnixMillis),
    /// The earlier, unless it has not even reached this time, which is known to be past.
    NotBefore(UnixMillis),
    Later,
}

/// How many milliseconds a peer's wall clock is ahead of this machine's monotonic clock.
struct Reading {
    this_period: i128,
    last_period: i128,
    period_began: Duration,
}

impl Clocks {
    pub(crate) fn hear(&mut self, peer: ReplicaId, wall: UnixMillis, now: Now, uptime: Duration) {
        let offset = i128::from(wall.0) - now.monotonic.as_millis() as i128;
        let first = Reading { this_period: offset, last_period: offset, period_began: uptime };
        let reading = self.peers.entry(peer).or_insert(first);
        if uptime >= reading.period_began + PERIOD {
            *reading = Reading { this_period: offset, last_period: reading.this_period, period_began: uptime };
        }
        reading.this_period = reading.this_period.max(offset);
    }

    pub(crate) fn has_heard_another(&self) -> bool {
        !self.peers.is_empty()
    }

    pub(crate) fn retain(&mut self, is_member: impl Fn(ReplicaId) -> bool) {
        self.peers.retain(|&peer, _| is_member(peer));
    }

    /// They are one and the same if the clocks are an odd number.
    pub(crate) fn middle_two(&self, now: Now) -> (UnixMillis, UnixMillis) {
        let read = |reading: &Reading| {
            let millis = now.monotonic.as_millis() as i128 + reading.this_period.max(reading.last_period);
            UnixMillis(millis.try_into().unwrap_or_default())
        };
        let mut clocks: Vec<_> = self.peers.values().map(read).chain([now.wall]).collect();
        clocks.sort_unstable();
        (clocks[(clocks.len() - 1) / 2], clocks[clocks.len() / 2])
    }

    pub(crate) fn cluster_time(&self, now: Now, tie_break: TieBreak) -> UnixMillis {
        let (earlier, later) = self.middle_two(now);
        let median = match tie_break {
            TieBreak::NearerTo(time) if earlier.0.abs_diff(time.0) <= later.0.abs_diff(time.0) => earlier,
            TieBreak::NotBefore(past) if past.0.saturating_sub(earlier.0) <= BEHIND_LOG_MS => earlier,
            TieBreak::NearerTo(_) | TieBreak::NotBefore(_) | TieBreak::Later => later,
        };
        let error = median.0.wrapping_sub(now.wall.0).cast_signed();
        if error.unsigned_abs() <= RESOLUTION_MS {
            self.correction.set(0);
        } else if error.abs_diff(self.correction.get()) > LARGEST_ERROR_MS {
            self.correction.set(error);
        }
        UnixMillis(now.wall.0.wrapping_add_signed(self.correction.get()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOON: u64 = 1_800_000_000_000;
    const HOUR: u64 = 3_600_000;

    fn at(millis: u64, wall: u64) -> Now {
        Now { monotonic: Duration::from_millis(millis), wall: UnixMillis(wall) }
    }

    fn cluster_time(own: u64, others: &[u64], by_log: u64) -> u64 {
        let mut clocks = Clocks::default();
        for (peer, &wall) in (1..).map(ReplicaId).zip(others) {
            clocks.hear(peer, UnixMillis(wall), at(0, own), Duration::ZERO);
        }
        clocks.cluster_time(at(0, own), TieBreak::NearerTo(UnixMillis(by_log))).0
    }

    #[test]
    fn one_wrong_clock_is_outvoted_even_while_a_third_replica_is_down() {
        for wrong in [NOON - HOUR, NOON + HOUR] {
            assert_eq!(cluster_time(wrong, &[NOON, NOON], wrong), NOON);
            assert_eq!(cluster_time(NOON, &[wrong, NOON], wrong), NOON);
            assert_eq!(cluster_time(wrong, &[NOON], NOON - 5000), NOON);
            assert_eq!(cluster_time(NOON, &[wrong], NOON - 5000), NOON);
        }
    }

    #[test]
    fn so_is_a_leaders_that_is_wrong_by_under_a_second() {
        for wrong in [NOON - 900, NOON - 10, NOON + 10, NOON + 900] {
            assert_eq!(cluster_time(wrong, &[NOON, NOON], wrong), NOON);
        }
    }

    #[test]
    fn readings_that_waver_at_the_resolution_do_not_put_the_time_back() {
        [RESOLUTION_MS, LARGEST_ERROR_MS].into_iter().for_each(waver_at);
    }

    fn waver_at(error: u64) {
        let mut clocks = Clocks::default();
        let leads = Vec::from_iter((0..20).map(|period| {
            for peer in [1, 2].map(ReplicaId) {
                let wall = UnixMillis(NOON + error + u64::from(period % 4 == 1));
                clocks.hear(peer, wall, at(0, NOON), PERIOD * period);
            }
            clocks.cluster_time(at(0, NOON), TieBreak::Later).0 - NOON
        }));
        assert!(leads.is_sorted(), "{leads:?}");
    }

    /// The time by two clocks, after an outage that began at noon.
    fn after_outage(own: u64, other: u64) -> u64 {
        let mut clocks = Clocks::default();
        clocks.hear(ReplicaId(1), UnixMillis(other), at(0, own), Duration::ZERO);
        clocks.cluster_time(at(0, own), TieBreak::NotBefore(UnixMillis(NOON))).0
    }

    #[test]
    fn after_an_outage_a_clock_from_before_it_loses_and_so_does_a_fast_one() {
        let right = NOON + 15_000;
        for wrong in [0, NOON - 10_000, NOON - 1000, NOON + HOUR] {
            assert_eq!([after_outage(right, wrong), after_outage(wrong, right)], [right; 2]);
        }
    }

    /// The two replicas see what they would after a shorter outage, with one fast clock.
    #[test]
    #[should_panic(expected = "the slow clock has won")]
    fn known_issue_of_two_clocks_one_that_is_slow_by_less_than_an_outage_wins() {
        assert_eq!(after_outage(NOON + 15_000, NOON + 5000), NOON + 15_000, "the slow clock has won");
    }

    #[test]
    fn heartbeats_that_waited_out_a_pause_do_not_put_the_time_back() {
        let mut clocks = Clocks::default();
        let awake = at(HOUR, NOON + HOUR);
        for peer in [1, 2].map(ReplicaId) {
            clocks.hear(peer, UnixMillis(NOON), at(0, NOON), Duration::ZERO);
            clocks.hear(peer, UnixMillis(NOON + 20), awake, PERIOD);
        }
        assert_eq!(clocks.cluster_time(awake, TieBreak::NearerTo(UnixMillis(NOON))), awake.wall);
    }

    #[test]
    fn a_clock_that_is_set_back_is_soon_believed() {
        let mut clocks = Clocks::default();
        for (period, wall) in [NOON + HOUR, NOON, NOON].into_iter().enumerate() {
            for peer in [1, 2].map(ReplicaId) {
                clocks.hear(peer, UnixMillis(wall), at(0, NOON), PERIOD * period as u32);
            }
        }
        assert_eq!(clocks.cluster_time(at(0, NOON), TieBreak::NearerTo(UnixMillis(NOON + HOUR))).0, NOON);
    }
}
