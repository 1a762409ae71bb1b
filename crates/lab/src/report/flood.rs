//! What one token's flood got, and what it cost the other tokens.

use serde::Serialize;

use super::{Figures, faults::worst_p99, hundredths};
use crate::history::FloodCounts;

#[derive(Serialize)]
pub(super) struct FloodReport {
    offered_per_s: f64,
    saved_per_s: f64,
    refused_per_s: f64,
    streams_cut_off: usize,
    others_p99_before: f64,
    others_p99_meanwhile: f64,
    others_p99_ratio: f64,
}

impl Figures<'_> {
    pub(super) fn flood(&self) -> Option<FloodReport> {
        let (flood, streams) = (self.workload.flood.as_ref()?, &self.observations.flood);
        let per_s =
            |count: fn(&FloodCounts) -> u64| hundredths(streams.iter().map(count).sum::<u64>() as f64 / flood.for_s);
        let [from, until] = [flood.at_s, flood.at_s + flood.for_s].map(|s| self.measured.start + (s * 1e3) as u32);
        let [before, meanwhile] = [self.measured.start..from, from..until].map(|span| worst_p99(self, &span));
        Some(FloodReport {
            offered_per_s: per_s(|stream| stream.offered),
            saved_per_s: per_s(|stream| stream.saved),
            refused_per_s: per_s(|stream| stream.refused),
            streams_cut_off: streams.iter().filter(|stream| stream.was_cut_off).count(),
            others_p99_before: before,
            others_p99_meanwhile: meanwhile,
            others_p99_ratio: meanwhile / before,
        })
    }
}
