//! Keeps the log to the pace of the slowest home's applier, while all are busy.
//!
//! A window frees as its own replica applies. So left alone, the quickest replica sets the rate of the log, a slower one
//! never catches up, and every transaction with a shard there stays open. Each replica therefore narrows its window by
//! the longest delay of any home, with a proportional-integral controller, as PIE does (RFC 8033).
//! `journal/decisions/overload.md` has the measurements.

use std::time::Duration;

use crate::tuning::{APPLY_DELAY_TARGET, BUSY_APPLIER_SHARE};

/// An applier's busy share is judged from about this many heartbeats.
const BUSY_SAMPLES: f64 = 24.0;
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
}

impl Throttle {
    /// Is called once for each heartbeat. Returns the share of the window to withhold.
    pub(super) fn review(&mut self, is_own_applier_busy: bool, longest_delay: Duration) -> f64 {
        self.busy_share += (f64::from(is_own_applier_busy) - self.busy_share) / BUSY_SAMPLES;
        if self.busy_share < BUSY_APPLIER_SHARE {
            self.lasting_halvings = 0.0;
            return 0.0;
        }
        let excess_s = longest_delay.as_secs_f64() - Duration::from_micros(gavel_types::knob!("TARGET", 25000)).as_secs_f64();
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
    fn a_home_that_is_far_slower_does_not_set_the_pace() {
        let (rate, _) = overload(40.0);
        assert!(rate > 200.0, "{rate} a millisecond");
    }
}
