//! The one rule for what is slow. Replicas judge each other and their gateways by it, and gateways judge replicas.
//!
//! A delay is an *outlier* if it is far above what is usual among its like. Something is *slow* once its delays have been
//! outliers for long enough. That time is summed as in Page's CUSUM (1954), by the sign of each excess and not its size.
//! So one long stall counts only for as long as it lasts, while a link that stalls briefly again and again is found,
//! although its average may look sound.

use std::time::Duration;

/// An outlier exceeds twice the usual delay by this much. A smaller margin would take a busy machine's noise for slowness.
const MARGIN: Duration = Duration::from_millis(10);

/// How long delays must have been outliers, net of what has worn off, for something to be slow.
pub const SLOW_AFTER: Duration = Duration::from_millis(500);

/// That is enough for a step that waits by itself before it costs anything, such as a gateway's move.
pub const SUSPECT_AFTER: Duration = Duration::from_millis(200);

/// The sum goes no higher.
pub const LONGEST_LATENESS: Duration = Duration::from_secs(1);

/// It wears off at one part in this many of the time in which delays are usual. So whatever is late for over a quarter
/// of the time is found in the end.
const RECOVERY_DIVISOR: u32 = 3;

/// All of it is forgotten after this long with no outlier.
pub const RECOVERED_AFTER: Duration = Duration::from_secs(1);

pub fn is_outlier(delay: Duration, usual: Duration) -> bool {
    delay > 2 * usual + MARGIN
}

/// Of an even number, it is the lower of the middle two, so that one of two can stand out.
pub fn median(delays: impl IntoIterator<Item = Duration>) -> Option<Duration> {
    let mut delays = Vec::from_iter(delays);
    delays.sort_unstable();
    delays.get(delays.len().checked_sub(1)? / 2).copied()
}

/// Whether one thing is slow.
#[derive(Clone, Copy, Debug, Default)]
pub struct Detector {
    sum: Duration,
    /// The highest that the sum has been since it was last zero, so that a verdict does not flicker (hysteresis).
    peak: Duration,
    prompt_for: Duration,
}

impl Detector {
    /// Takes a delay that stands for the last `span` of time.
    pub fn observe(&mut self, delay: Duration, usual: Duration, span: Duration) {
        if is_outlier(delay, usual) {
            self.sum = LONGEST_LATENESS.min(self.sum + span);
            self.peak = self.peak.max(self.sum);
            self.prompt_for = Duration::ZERO;
            return;
        }
        self.sum = self.sum.saturating_sub(span / RECOVERY_DIVISOR);
        self.prompt_for += span;
        if self.sum.is_zero() || self.prompt_for >= RECOVERED_AFTER {
            *self = Self::default();
        }
    }

    /// The weight of the evidence that it is slow.
    pub fn late_for(self) -> Duration {
        self.peak
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// The first and the last millisecond, of ten seconds, in which something with these delays is called slow.
    fn slow_during(delay_ms: impl Fn(u32) -> u32) -> Option<(u32, u32)> {
        let mut detector = Detector::default();
        let mut slow = Vec::new();
        for at in 0..10_000 {
            detector.observe(delay_ms(at) * MS, 5 * MS, MS);
            slow.extend((detector.late_for() >= SLOW_AFTER).then_some(at));
        }
        Some((*slow.first()?, *slow.last()?))
    }

    #[test]
    fn what_is_late_for_half_a_second_is_slow_until_it_has_been_prompt_for_a_second() {
        assert_eq!(slow_during(|at| if at < 4000 { 21 } else { 20 }), Some((499, 4998)));
    }

    #[test]
    fn one_stall_counts_by_its_length_and_not_by_its_size() {
        assert_eq!(slow_during(|at| if at % 2000 < 400 { 100_000 } else { 5 }), None);
    }

    #[test]
    fn short_stalls_are_found_if_they_fill_over_a_quarter_of_the_time() {
        assert!(slow_during(|at| if at % 100 < 35 { 25 } else { 5 }).is_some());
        assert_eq!(slow_during(|at| if at % 100 < 20 { 25 } else { 5 }), None);
    }

    #[test]
    fn the_median_of_two_is_the_lower() {
        assert_eq!([median([]), median([9 * MS, MS]), median([9 * MS, MS, 2 * MS])], [None, Some(MS), Some(2 * MS)]);
    }
}
