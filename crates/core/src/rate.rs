//! The measure from which windows follow the traffic.

use std::time::Duration;

use crate::tuning::RATE_PERIOD;

/// How much of something there has been in one [`RATE_PERIOD`].
#[derive(Default)]
pub(crate) struct Rate {
    this_period: usize,
    last_period: usize,
    period_ends: Duration,
}

impl Rate {
    pub(crate) fn advance(&mut self, now: Duration) {
        if now >= self.period_ends {
            self.last_period = if now < self.period_ends + RATE_PERIOD { self.this_period } else { 0 };
            self.this_period = 0;
            self.period_ends = now + RATE_PERIOD;
        }
    }

    pub(crate) fn add(&mut self, amount: usize) {
        self.this_period += amount;
    }

    pub(crate) fn recent(&self) -> usize {
        self.this_period.max(self.last_period)
    }
}
