//! Finds the highest rate that a system sustains.
//!
//! Waits run from when a transaction was due, so a backlog shows in the p99, and that one bound is the whole rule.

use anyhow::{Context, Result};

use super::trial::Trial;

/// The search ends once a rate that failed is within this factor of one that held.
const CLOSE_ENOUGH: f64 = 1.1;

pub struct Search {
    /// In the order that they ran.
    pub steps: Vec<Trial>,
    p99_bound_ms: f64,
}

impl Search {
    /// Tries `first_rates`, then doubles or halves until the limit lies between two rates, and then closes in on it.
    /// `step` is given its number and its rate.
    pub fn run(
        first_rates: &[f64],
        p99_bound_ms: f64,
        most_steps: usize,
        mut step: impl FnMut(usize, f64) -> Result<Trial>,
    ) -> Result<Self> {
        let mut search = Self { steps: Vec::new(), p99_bound_ms };
        while search.steps.len() < most_steps
            && let Some(rate) = first_rates.get(search.steps.len()).copied().or_else(|| search.next_rate())
        {
            search.steps.push(step(search.steps.len() + 1, rate)?);
        }
        Ok(search)
    }

    pub fn best(&self) -> Result<&Trial> {
        let held = self.steps.iter().filter(|step| step.wait_ms.p99 <= self.p99_bound_ms);
        held.max_by(|a, b| a.offered_per_s.total_cmp(&b.offered_per_s))
            .with_context(|| format!("no rate kept its p99 within {} ms; raise --p99-ms", self.p99_bound_ms))
    }

    /// False if the steps ran out first, so that the system may well do more.
    pub fn found_limit(&self) -> bool {
        self.next_rate().is_none()
    }

    fn tries(&self, rate: f64) -> usize {
        self.steps.iter().filter(|step| step.offered_per_s == rate).count()
    }

    fn next_rate(&self) -> Option<f64> {
        let held = self.best().ok().map(|step| step.offered_per_s);
        let failed = self.steps.iter().map(|step| step.offered_per_s).filter(|&rate| Some(rate) > held);
        match (held, failed.reduce(f64::min)) {
            (Some(held), Some(failed)) if failed > held * CLOSE_ENOUGH => Some((held * failed).sqrt().round()),
            // One hiccup of the machine must not set a system's limit.
            (Some(_), Some(failed)) => (self.tries(failed) < 2).then_some(failed),
            (Some(held), None) => Some(held * 2.0),
            (None, failed) => failed.map(|failed| (failed / 2.0).ceil()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::report::Latency;

    fn search(first_rates: &[f64], limit: f64, hiccup: Option<usize>) -> Search {
        let step = |number, rate| {
            let holds = rate <= limit && Some(number) != hiccup;
            let wait_ms = Latency { p99: if holds { 10.0 } else { 900.0 }, ..Latency::default() };
            Ok(Trial { offered_per_s: rate, wait_ms, ..Trial::default() })
        };
        Search::run(first_rates, 250.0, 14, step).unwrap()
    }

    #[test]
    fn the_limit_is_found_from_wherever_the_search_starts() {
        for first_rates in [&[10_000.0][..], &[20_000.0, 200_000.0]] {
            for limit in [1_700.0, 23_000.0, 150_000.0, 310_000.0] {
                let search = search(first_rates, limit, None);
                let best = search.best().unwrap().offered_per_s;
                assert!(search.found_limit() && (limit / CLOSE_ENOUGH..=limit).contains(&best), "{best} for {limit}");
            }
        }
    }

    #[test]
    fn one_hiccup_does_not_set_the_limit() {
        assert!(search(&[10_000.0], 23_000.0, Some(1)).best().unwrap().offered_per_s > 23_000.0 / CLOSE_ENOUGH);
    }

    #[test]
    fn a_search_that_runs_out_of_steps_says_so() {
        assert!(!search(&[100.0], f64::MAX, None).found_limit());
        assert!(search(&[10_000.0], 0.0, None).best().is_err());
    }
}
