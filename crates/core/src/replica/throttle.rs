//! Keeps the log to the pace of the slowest home's applier, while all are busy.
//!
//! A window frees as its own replica applies. So left alone, the quickest replica sets the rate of the log, a slower one
//! never catches up, and every transaction with a shard there stays open. Each replica therefore narrows its window by
//! the longest delay of any home, with a proportional-integral controller, as PIE does (RFC 8033).
//! `journal/decisions/overloads-that-end.md` has the measurements.
//!
//! An applier that mostly waits for a core is late however little it is given. Narrowing would not end that delay, so it
//! would go on until nearly every call was refused, and the retries would take the cores.

use std::time::Duration;

use crate::tuning::{APPLY_DELAY_TARGET, BUSY_APPLIER_SHARE};

/// An applier's busy share is judged from about this many heartbeats.
const BUSY_SAMPLES: f64 = 24.0;
/// An applier that is off its core for more of the time than this is not what limits the rate.
const MOST_SHARE_OFF_CORE: f64 = 0.55;
/// So much delay beyond the target halves the window at once. A higher gain would make the rate swing, since a delay is
/// known only from the last heartbeat.
const HALVING_DELAY_S: f64 = 0.08;
/// So much, summed over heartbeats, halves it until as much has been made up.
const HALVING_SUM_S: f64 = 0.4;
/// With more, the window would take long to open again, and gateways keep their least in any case.
const MOST_LASTING_HALVINGS: f64 = 6.0;

#[derive(Default)]
pub(super) struct Throttle {
    busy_share: f64,
    lasting_halvings: f64,
    /// The applier's processor time at the last heartbeat, and when that was.
    last_reading: (Duration, Duration),
    /// The seconds for which it has lately run, and those that have passed. Both decay alike.
    lately: (f64, f64),
}

impl Throttle {
    pub(super) fn note_processor_time(&mut self, ran_for: Duration, now: Duration) {
        let (ran_before, before) = std::mem::replace(&mut self.last_reading, (ran_for, now));
        let add = |sum: f64, more: Duration| sum - sum / BUSY_SAMPLES + more.as_secs_f64();
        self.lately = (add(self.lately.0, ran_for.saturating_sub(ran_before)), add(self.lately.1, now - before));
    }

    /// Is called once for each heartbeat. Returns the share of the window to withhold.
    pub(super) fn review(&mut self, is_own_applier_busy: bool, longest_delay: Duration) -> f64 {
        self.busy_share += (f64::from(is_own_applier_busy) - self.busy_share) / BUSY_SAMPLES;
        let (ran_s, passed_s) = self.lately;
        if self.busy_share < BUSY_APPLIER_SHARE || passed_s - ran_s > MOST_SHARE_OFF_CORE * passed_s {
            self.lasting_halvings = 0.0;
            return 0.0;
        }
        let excess_s = longest_delay.as_secs_f64() - APPLY_DELAY_TARGET.as_secs_f64();
        self.lasting_halvings = (self.lasting_halvings + excess_s / HALVING_SUM_S).clamp(0.0, MOST_LASTING_HALVINGS);
        1.0 - (-(self.lasting_halvings + excess_s / HALVING_DELAY_S).max(0.0)).exp2()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Overloads a replica that applies 400 operations a millisecond, beside a home that applies `slower` of them.
    /// Returns the log's rate in the last 5 s of 10, and that home's longest delay in milliseconds.
    fn overload(slower: f64) -> (f64, f64) {
        const WINDOW: f64 = 20_000.0;
        let (mut throttle, mut withheld) = (Throttle::default(), 0.0);
        let mut committing = VecDeque::from([0.0; 5]);
        let (mut own_queue, mut other_queue, mut logged, mut longest_ms) = (0.0, 0.0, 0.0, 0.0);
        for millis in 0..10_000 {
            let admitted = f64::max(WINDOW * (1.0 - withheld) - own_queue - committing.iter().sum::<f64>(), 0.0);
            committing.push_back(admitted);
            let committed = committing.pop_front().unwrap();
            own_queue += committed;
            other_queue = f64::max(other_queue + committed - slower, 0.0);
            if millis % 20 == 0 {
                let is_busy = own_queue > 400.0 * f64::from(millis / 20 % 7) / 7.0;
                withheld = throttle.review(is_busy, Duration::from_secs_f64(other_queue / slower / 1000.0));
            }
            own_queue = f64::max(own_queue - 400.0, 0.0);
            if millis >= 5000 {
                logged += admitted;
                longest_ms = f64::max(longest_ms, other_queue / slower);
            }
        }
        (logged / 5000.0, longest_ms)
    }

    #[test]
    fn a_home_that_is_a_little_slower_is_kept_busy_and_never_falls_far_behind() {
        let (rate, longest_ms) = overload(340.0);
        assert!(rate > 335.0 && longest_ms < 60.0, "{rate} a millisecond, and {longest_ms} ms behind");
    }

    #[test]
    fn an_applier_that_is_late_for_want_of_a_core_narrows_nothing() {
        let withheld = |percent_on_core: u32| {
            let mut throttle = Throttle::default();
            (1..=100).fold(0.0, |_, beat| {
                let now = beat * Duration::from_millis(20);
                throttle.note_processor_time(now * percent_on_core / 100, now);
                throttle.review(true, Duration::from_millis(150))
            })
        };
        assert_eq!(withheld(30), 0.0);
        assert!(withheld(90) > 0.9);
    }

    #[test]
    fn a_home_that_is_far_slower_does_not_set_the_pace() {
        let (rate, _) = overload(40.0);
        assert!(rate > 200.0, "{rate} a millisecond");
    }
}
