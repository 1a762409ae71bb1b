//! Decides which submissions are shown to the applier before they go into the log.
//!
//! The state finds every repeat, and refuses what it has no room for, as it applies the log. So asking it first is only
//! an economy: it keeps a storm of retries or refusals out of the log, at the price of a detour for each submission.

use std::time::Duration;

/// Callers repeat their calls for about this long after an outage, or after their gateway has changed its home.
const RETRIES_EXPECTED_FOR: Duration = Duration::from_secs(1);
/// Each submission that was not worth logging has this many more screened. So screening stops below that share.
const SCREENED_PER_WASTE: usize = 32;
const MOST_OWED: usize = 1 << 13;
/// Repeats that are rarer than one in so many cost less than screening for them would, so each that many submissions
/// excuse one. Only a few excuses can be saved up, so a storm is soon noticed.
const SUBMISSIONS_PER_EXCUSE: usize = 16;
const MOST_EXCUSES: usize = 64;
/// The detour costs little beside writing this much on every replica.
const LARGE_BYTES: u32 = 16 << 10;

#[derive(Default)]
pub(in crate::handler) struct Screen {
    until: Duration,
    owed: usize,
    /// The unscreened submissions that have yet to excuse any waste.
    credit: usize,
    /// Departures that the applier is checking. A job that overtook one could be given to the worker that has gone.
    pub(in crate::handler) departures_ahead: usize,
}

impl Screen {
    pub(in crate::handler) fn expect_retries(&mut self, now: Duration) {
        self.until = now + RETRIES_EXPECTED_FOR;
    }

    /// A submission has proved to be a repeat of open work, or has been refused.
    pub(super) fn note_waste(&mut self) {
        match self.credit.checked_sub(SUBMISSIONS_PER_EXCUSE) {
            Some(credit) => self.credit = credit,
            None => self.owed = (self.owed + SCREENED_PER_WASTE).min(MOST_OWED),
        }
    }

    pub(super) fn takes(&mut self, bytes: u32, now: Duration) -> bool {
        let is_owed = self.owed > 0;
        self.owed = self.owed.saturating_sub(1);
        self.credit = (self.credit + usize::from(!is_owed)).min(SUBMISSIONS_PER_EXCUSE * MOST_EXCUSES);
        is_owed || self.departures_ahead > 0 || now < self.until || bytes >= LARGE_BYTES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scattered_repeats_have_nothing_screened_and_a_storm_nearly_all() {
        let mut screen = Screen::default();
        let mut screened_if_each = |nth_is_waste: usize| {
            let is_screened = |number: &usize| {
                if number.is_multiple_of(nth_is_waste) {
                    screen.note_waste();
                }
                screen.takes(100, Duration::ZERO)
            };
            (1..=10_000).filter(is_screened).count()
        };
        assert_eq!(screened_if_each(50), 0);
        assert!(screened_if_each(1) > 9900);
    }
}
