//! Exact percentiles over any stretch of time.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::check::Timing;

/// In milliseconds. Something that never happened counts as 71 minutes late.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Latency {
    pub p50: f64,
    pub p90: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
}

/// The part of a sorted series that was due in `span`.
pub fn due_in<'a>(series: &'a [Timing], span: &Range<u32>) -> &'a [Timing] {
    let from = |ms| series.partition_point(|timing| timing.due_ms < ms);
    &series[from(span.start)..from(span.end.max(span.start))]
}

impl Latency {
    pub fn of(series: &[Timing], span: &Range<u32>) -> Self {
        let mut waits: Vec<_> = due_in(series, span).iter().map(|timing| timing.took_us).collect();
        if waits.is_empty() {
            return Self::default();
        }
        let count = waits.len();
        let mut at = |thousandths: usize| {
            f64::from(*waits.select_nth_unstable((count * thousandths).div_ceil(1000) - 1).1) / 1000.0
        };
        Self { p50: at(500), p90: at(900), p99: at(990), p999: at(999), max: at(1000) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_are_of_what_was_due_in_the_span() {
        let series: Vec<_> =
            (0..3000).map(|ms| Timing { due_ms: ms, took_us: (2000u32.abs_diff(ms)) * 1000 }).collect();
        assert_eq!(
            Latency::of(&series, &(1000..2000)),
            Latency { p50: 500.0, p90: 900.0, p99: 990.0, p999: 999.0, max: 1000.0 }
        );
        assert_eq!(Latency::of(&series, &(5000..6000)), Latency::default());
    }
}
