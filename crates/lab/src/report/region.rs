//! What the loss of a region, and its return, cost the work that did not need it.

use std::{fmt, ops::Range};

use serde::Serialize;

use super::{
    Figures,
    faults::{AFTERMATH_MS, SLICE_MS},
    latency::Latency,
};
use crate::{check::Timing, history::Injected};

/// `docs/internals/lab-reports.md` defines each figure.
#[derive(Serialize)]
pub struct RegionReport {
    name: String,
    elections: u32,
    p99_next_5s: Waits,
    worst_second_meanwhile: Waits,
    worst_second_afterwards: Waits,
    answered_p99_by_100ms: Vec<u32>,
    answered_p99_by_100ms_afterwards: Vec<u32>,
}

/// A p99 of each kind, in ms.
#[derive(Clone, Copy, Default, Serialize)]
struct Waits {
    /// The worse of decided and saved.
    answered: f64,
    started: f64,
}

impl RegionReport {
    pub(super) fn new(figures: &Figures, number: usize, fault: &Injected) -> Option<Self> {
        let (name, work) = (fault.region.clone()?, figures.tally.elsewhere.get(&number)?);
        let waits = |span: Range<u32>| {
            let p99 = |series: &[Timing]| Latency::of(series, &span).p99;
            Waits { answered: p99(&work.decided).max(p99(&work.saved)), started: p99(&work.started) }
        };
        let slices = |span: Range<u32>, ms: u32| {
            span.clone().step_by(ms as usize).map(move |from| waits(from..span.end.min(from + ms)))
        };
        let worst_second = |span| slices(span, 1000).fold(Waits::default(), Waits::max);
        let by_100ms = |span| slices(span, SLICE_MS).map(|it| it.answered.ceil() as u32).collect();

        let later = figures.observations.faults.iter().map(|it| it.began).filter(|&began| began > fault.lifted).min();
        let end = later.map_or(figures.measured.end, |began| figures.ms(began));
        let (began, lifting) = (figures.ms(fault.began), figures.ms(fault.lifting));
        // An election that nobody won has used up a number too.
        let epoch_at = |ms| {
            let epochs = figures.survey.epochs.iter().filter(|&(_, &at)| figures.ms(at) < ms);
            epochs.map(|(&epoch, _)| epoch).max().unwrap_or_default()
        };
        Some(Self {
            name,
            elections: epoch_at(end.max(began)) - epoch_at(began),
            p99_next_5s: waits(began..began + AFTERMATH_MS),
            worst_second_meanwhile: worst_second(began + AFTERMATH_MS..lifting),
            worst_second_afterwards: worst_second(lifting..end),
            answered_p99_by_100ms: by_100ms(began..began + AFTERMATH_MS),
            answered_p99_by_100ms_afterwards: by_100ms(lifting..end),
        })
    }
}

impl Waits {
    fn max(self, other: Self) -> Self {
        Self { answered: self.answered.max(other.answered), started: self.started.max(other.started) }
    }
}

impl fmt::Display for Waits {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:.0} ms (started {:.0})", self.answered, self.started)
    }
}

impl fmt::Display for RegionReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, elections, p99_next_5s, worst_second_meanwhile, worst_second_afterwards, .. } = self;
        write!(
            f,
            "{elections} elections; work that does not need {name}: p99 {p99_next_5s}, then at worst \
             {worst_second_meanwhile}, and {worst_second_afterwards} once it is back"
        )
    }
}
