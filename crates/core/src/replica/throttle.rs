//! Keeps the log to the pace of the slowest home's applier, while most appliers are busy.
//!
//! A window frees as its own replica applies. So left alone, the quickest replica sets the rate of the log, a slower one
//! never catches up, and every transaction with a shard there stays open. The windows are therefore narrowed by how long
//! the oldest entry at any home has waited, with a proportional-integral controller, as PIE does (RFC 8033).
//!
//! The leader's decision holds for the group: a replica that narrowed alone would only lose its share to the others.
//! Each runs the controller all the same, so a new leader carries on from about where the last one was.
//! `journal/decisions/one-control-loop.md` has the measurements.

use std::time::Duration;

use crate::tuning::{APPLY_DELAY_TARGET, BUSY_APPLIER_PERCENT};

/// An applier's busy share is judged from about this many heartbeats.
const BUSY_SAMPLES: f64 = 12.0;
/// So much delay beyond the target halves the window for as long as it lasts. A higher gain would make the rate swing,
/// since a delay is known only from the last heartbeat.
const HALVING_DELAY_S: f64 = 0.08;
/// So much, summed over heartbeats, halves it until as much has been made up.
const HALVING_SUM_S: f64 = 0.4;
/// Gateways keep their least in any case.
const MOST_LASTING_HALVINGS: f64 = 6.0;
/// What each heartbeat undoes of those while no applier has a queue, and so capacity is going unused.
const IDLE_REOPENING: f64 = 0.5;

#[derive(Default)]
pub(super) struct Throttle {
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

    /// How much of the time this replica's applier has lately run. One that waits for a core or a disk is not busy: it is
    /// late however little it is given, so narrowing would go on until nearly every call was refused.
    pub(super) fn busy_percent(&self) -> u8 {
        let (ran_s, passed_s) = self.lately;
        if passed_s > 0.0 { (100.0 * ran_s / passed_s) as u8 } else { 0 }
    }

    /// Is called once for each heartbeat, with the median of the replicas' busy shares. Returns the share of the window
    /// to withhold.
    pub(super) fn review(&mut self, busy_percent: u8, longest_delay: Duration) -> f64 {
        if busy_percent < BUSY_APPLIER_PERCENT {
            self.lasting_halvings = 0.0;
            return 0.0;
        }
        let target_s = APPLY_DELAY_TARGET.as_secs_f64();
        let excess_s = longest_delay.as_secs_f64() - target_s;
        // A delay cannot be further under the target than this, so the sum must not grow faster either, or one stall would
        // take many times its length to undo.
        let step = if longest_delay < APPLY_DELAY_TARGET / 4 {
            -IDLE_REOPENING
        } else {
            excess_s.min(target_s) / HALVING_SUM_S
        };
        self.lasting_halvings = (self.lasting_halvings + step).clamp(0.0, MOST_LASTING_HALVINGS);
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
        let (mut throttle, mut decided, mut withheld, mut ran_for) = (Throttle::default(), 0.0, 0.0, Duration::ZERO);
        let mut committing = VecDeque::from([0.0; 5]);
        let (mut own_queue, mut other_queue, mut logged, mut longest_ms) = (0.0, 0.0, 0.0, 0.0);
        for millis in 0..10_000 {
            let admitted = f64::max(WINDOW * (1.0 - withheld) - own_queue - committing.iter().sum::<f64>(), 0.0);
            committing.push_back(admitted);
            let committed = committing.pop_front().unwrap();
            own_queue += committed;
            other_queue = f64::max(other_queue + committed - slower, 0.0);
            if millis % 20 == 0 {
                throttle.note_processor_time(ran_for, Duration::from_millis(millis));
                let delay = Duration::from_secs_f64(other_queue / slower / 1000.0);
                // The leader hears of the delay by one heartbeat, and the others of its decision by the next.
                withheld = std::mem::replace(&mut decided, throttle.review(throttle.busy_percent(), delay));
            }
            ran_for += Duration::from_millis(1).mul_f64(own_queue.min(400.0) / 400.0);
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
                throttle.review(throttle.busy_percent(), Duration::from_millis(150))
            })
        };
        assert_eq!(withheld(30), 0.0);
        assert!(withheld(90) > 0.9);
    }

    #[test]
    fn the_window_reopens_no_slower_than_it_closed_and_within_a_quarter_of_a_second_once_nothing_waits() {
        let beats_to_reopen = |beats_late: u64, delay_afterwards_ms: u64| {
            let mut throttle = Throttle::default();
            (1..=beats_late).for_each(|beat| _ = throttle.review(100, Duration::from_millis(20 * beat)));
            (1..).find(|_| throttle.review(100, Duration::from_millis(delay_afterwards_ms)) < 0.1).unwrap()
        };
        assert!(beats_to_reopen(15, 7) <= 15);
        assert!(beats_to_reopen(500, 2) <= 12);
    }

    #[test]
    fn a_home_that_is_far_slower_does_not_set_the_pace() {
        let (rate, _) = overload(40.0);
        assert!(rate > 200.0, "{rate} a millisecond");
    }
}
