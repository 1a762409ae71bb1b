//! How long a front asks its streams to bear its silence.
//!
//! Quick failure detection is paid for in packets: signs of life, and the dials of those who gave up. Both multiply
//! when a front is slow, which is when it can least afford them. So they have a budget, and a front that exceeds it
//! asks for more patience, which means fewer of both.

use std::time::Duration;

/// What every stream grants without being asked.
const LEAST: Duration = Duration::from_millis(250);
const LONG: Duration = Duration::from_secs(1);
/// The SDKs grant no more.
const MOST: Duration = Duration::from_secs(2);
/// A stream that has been sent nothing for 2 s goes back to the least. The front does so sooner, to be safe.
const LAPSES_AFTER: Duration = Duration::from_millis(1500);

/// In signs of life a second.
const BUDGET: f64 = 3000.0;
/// A new stream takes about as many packets as this many signs of life.
const NEWCOMER: f64 = 10.0;

/// What every frame asks of its stream.
#[derive(Clone, Copy, Debug, Default)]
pub struct Terms {
    pub patience: Patience,
    /// How long to hold a frame while the last has had no reply.
    pub pace: Duration,
    /// Whether that holds even if the last has had one.
    pub is_firm: bool,
    /// Whether, if it is lost, it must look for another as one of a crowd.
    pub is_crowded: bool,
}

/// What one stream was last asked for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Patience {
    beyond_least: Duration,
}

impl Patience {
    pub(super) const LONG: Self = Self { beyond_least: LONG.saturating_sub(LEAST) };

    /// A worker is mostly sent signs of life, so where there are hundreds, each waits up to twice as long.
    pub(super) fn among_workers(streams: usize) -> Self {
        Self { beyond_least: Duration::from_millis(streams as u64).saturating_sub(LEAST).min(LEAST) }
    }

    pub(super) fn of(duration: Duration) -> Self {
        Self { beyond_least: duration.clamp(LEAST, MOST) - LEAST }
    }

    pub fn duration(self) -> Duration {
        LEAST + self.beyond_least
    }

    /// Leaves the rest for the sign's journey.
    pub(super) fn sign_of_life_after(self) -> Duration {
        self.duration() / 2
    }

    pub(super) fn after_idling(self, idle: Duration) -> Self {
        if idle < LAPSES_AFTER { self } else { Self::default() }
    }
}

/// What has been spent in about the last second.
#[derive(Default)]
pub(super) struct Strain {
    spent: f64,
    as_of: Duration,
}

impl Strain {
    pub(super) fn note_sign_of_life(&mut self) {
        self.spent += 1.0;
    }

    pub(super) fn note_newcomer(&mut self) {
        self.spent += NEWCOMER;
    }

    pub(super) fn patience(&mut self, now: Duration) -> Patience {
        let elapsed = now - std::mem::replace(&mut self.as_of, now);
        self.spent /= 1.0 + elapsed.as_secs_f64();
        Patience::of(LEAST.mul_f64(self.spent / BUDGET))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowd_raises_the_patience_for_a_few_seconds() {
        let mut strain = Strain::default();
        (0..100).for_each(|_| strain.note_newcomer());
        assert_eq!(strain.patience(Duration::ZERO).duration(), LEAST);
        (0..5000).for_each(|_| strain.note_newcomer());
        let mut over_4_s = (0..=400).map(|step| strain.patience(Duration::from_millis(10) * step).duration());
        assert_eq!((over_4_s.next(), over_4_s.last()), (Some(MOST), Some(LEAST)));
    }
}
