//! How one machine's clock differs from the run's, and how that changes.
//!
//! The other clock was read at some moment during a round trip. Taking the middle is wrong by at most half the trip,
//! however lopsided the network is. Between two readings, the clocks are taken to drift apart at a steady rate.

use crate::clock::{Micros, SECOND};

/// Of the readings in each such period, only the one with the shortest trip is kept.
const PERIOD: Micros = 10 * SECOND;

#[derive(Clone, Copy, Debug)]
pub struct Reading {
    /// On this machine's clock.
    at: Micros,
    offset: Micros,
    error: Micros,
}

impl Reading {
    pub fn new(sent: Micros, answered: Micros, returned: Micros) -> Self {
        let at = sent.midpoint(returned);
        Self { at, offset: answered - at, error: returned - at }
    }
}

/// Never empty, and in order of time.
#[derive(Clone)]
pub struct Skew {
    readings: Vec<Reading>,
    period_ends: Micros,
}

impl Skew {
    pub fn new(first: Reading) -> Self {
        Self { readings: vec![first], period_ends: first.at + PERIOD }
    }

    pub fn add(&mut self, reading: Reading) {
        let last = self.readings.last_mut().expect("it is never empty");
        if reading.at >= self.period_ends {
            self.readings.push(reading);
            self.period_ends = reading.at + PERIOD;
        } else if reading.error < last.error {
            *last = reading;
        }
    }

    /// Keeps what has been read so far, whatever comes next. A moment is pinned down only by readings on both sides.
    pub fn end_period(&mut self) {
        self.period_ends = Micros::MIN;
    }

    /// What to add to this machine's clock at a moment on it.
    pub fn offset(&self, at: Micros) -> Micros {
        let next = self.readings.partition_point(|reading| reading.at <= at);
        let before = self.readings[next.saturating_sub(1)];
        let after = self.readings[next.min(self.readings.len() - 1)];
        before.offset + (after.offset - before.offset) * (at - before.at) / (after.at - before.at).max(1)
    }

    pub fn error(&self) -> Micros {
        self.readings.iter().map(|reading| reading.error).max().expect("it is never empty")
    }

    /// How much the offset changed from the first reading to the last.
    pub fn drift(&self) -> Micros {
        self.readings[self.readings.len() - 1].offset - self.readings[0].offset
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::script::Random;

    #[test]
    fn a_drifting_clock_is_corrected_to_within_the_reported_error() {
        // An hour ahead, and gaining 12 ms a minute. The way back is the slower, and the more erratic.
        let other = |at: Micros| at + 3600 * SECOND + at / 5000;
        let mut rng = Random::seed_from_u64(1);
        let mut read = |sent: Micros| {
            let arrived = sent + rng.random_range(100..300);
            Reading::new(sent, other(arrived), arrived + rng.random_range(600..20_000))
        };
        let mut skew = Skew::new(read(0));
        for ms in (1..=100).chain((200..120_000).step_by(100)).chain(120_000..120_100) {
            if ms == 200 || ms == 120_000 {
                skew.end_period();
            }
            skew.add(read(ms * 1000));
        }
        assert!(skew.error() < 1500, "{}", skew.error());
        assert!((skew.drift() - 24_000).abs() < 2 * skew.error());
        for at in (0..120).map(|s| s * SECOND) {
            assert!((at + skew.offset(at) - other(at)).abs() <= skew.error(), "at {at}");
        }
    }
}
