//! A histogram of durations that many threads can add to, and whose counts can be merged across replicas.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant},
};

/// The buckets' upper bounds, in seconds. A last one takes the rest.
pub(crate) const BOUNDS: [f64; 24] = [
    0.00025, 0.0005, 0.001, 0.002, 0.003, 0.005, 0.0075, 0.01, 0.015, 0.02, 0.03, 0.05, 0.075, 0.1, 0.15, 0.2, 0.3,
    0.5, 0.75, 1.0, 2.0, 5.0, 10.0, 30.0,
];

#[derive(Default)]
pub(crate) struct Histogram {
    counts: [AtomicU64; BOUNDS.len() + 1],
    micros: AtomicU64,
}

impl Histogram {
    pub(crate) fn observe(&self, duration: Duration) {
        self.observe_many(duration, 1);
    }

    pub(crate) fn observe_many(&self, duration: Duration, count: u64) {
        let seconds = duration.as_secs_f64();
        self.counts[BOUNDS.partition_point(|&bound| bound < seconds)].fetch_add(count, Relaxed);
        self.micros.fetch_add(duration.as_micros() as u64 * count, Relaxed);
    }

    pub(crate) fn time<T>(&self, work: impl FnOnce() -> T) -> T {
        let started = Instant::now();
        let result = work();
        self.observe(started.elapsed());
        result
    }

    /// Each bucket's own count.
    pub(crate) fn counts(&self) -> Vec<u64> {
        self.counts.iter().map(|count| count.load(Relaxed)).collect()
    }

    pub(crate) fn sum(&self) -> Duration {
        Duration::from_micros(self.micros.load(Relaxed))
    }
}

/// In seconds, taking each bucket to be evenly filled, as Prometheus does.
pub(crate) fn quantile(counts: &[u64], fraction: f64) -> Option<f64> {
    let total: u64 = counts.iter().sum();
    let (mut rank, mut lower) = (total as f64 * fraction, 0.0);
    for (&count, &upper) in counts.iter().zip(&BOUNDS) {
        if count > 0 && rank <= count as f64 {
            return Some(lower + (upper - lower) * rank / count as f64);
        }
        (rank, lower) = (rank - count as f64, upper);
    }
    (total > 0).then_some(lower)
}

#[test]
fn quantiles_fall_in_the_right_buckets() {
    let histogram = Histogram::default();
    assert_eq!(quantile(&histogram.counts(), 0.5), None);
    for millis in [vec![4; 98], vec![400, 60_000]].concat() {
        histogram.observe(Duration::from_millis(millis));
    }
    let at = |fraction| quantile(&histogram.counts(), fraction).unwrap();
    assert!((0.003..0.005).contains(&at(0.5)) && (0.3..=0.5).contains(&at(0.99)));
    assert_eq!((at(1.0), histogram.sum()), (30.0, Duration::from_millis(60_792)));
}
