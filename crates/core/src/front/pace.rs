//! Notices when this front is much slower than the others, as on a machine with a noisy neighbour.
//!
//! The slowest front sets the wait of every transaction that has a client or a shard on it. It is not failing, so nobody
//! leaves it. Instead it counts each of its streams twice for a while, and balancing does the rest.

use std::time::Duration;

const AVERAGE_OVER: Duration = Duration::from_millis(500);
/// Less than this behind twice the usual is not worth moving for.
const MARGIN: Duration = Duration::from_millis(50);
/// With fewer streams it soon looks healthy, so it cannot tell when to take them back.
const SLOW_FOR: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Pace {
    /// How long its oldest parcel has been waiting, on average.
    pub(super) delay: Duration,
    slow_until: Duration,
}

impl Pace {
    pub(super) fn sample(&mut self, delay: Duration, elapsed: Duration) {
        let weight = elapsed.div_duration_f64(AVERAGE_OVER);
        self.delay = self.delay.mul_f64(1.0 - weight) + delay.mul_f64(weight);
    }

    pub(super) fn compare(&mut self, mut others: Vec<Duration>, now: Duration) {
        others.sort_unstable();
        if let Some(&usual) = others.get(others.len() / 2).filter(|_| others.len() > 1)
            && self.delay > 2 * usual + MARGIN
        {
            if now >= self.slow_until {
                tracing::warn!(delay = ?self.delay, ?usual, "this replica is slower than the others; taking fewer streams");
            }
            self.slow_until = now + SLOW_FOR;
        }
    }

    /// How many times each stream counts.
    pub(super) fn weight(&self, now: Duration) -> usize {
        if now < self.slow_until { 2 } else { 1 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn ms(millis: u64) -> Duration {
        Duration::from_millis(millis)
    }

    #[test]
    fn only_a_front_that_stands_out_for_a_while_is_slow() {
        let mut pace = Pace::default();
        pace.sample(ms(300), ms(20));
        pace.compare(vec![ms(20); 3], ms(0));
        assert_eq!(pace.weight(ms(0)), 1, "one late parcel");

        (0..100).for_each(|_| pace.sample(ms(300), ms(20)));
        pace.compare(vec![ms(280); 3], ms(0));
        assert_eq!(pace.weight(ms(0)), 1, "all are waiting, as in an election");
        pace.compare(vec![ms(20), ms(30), ms(280)], ms(0));
        assert_eq!((pace.weight(ms(0)), pace.weight(SLOW_FOR)), (2, 1));
    }
}
