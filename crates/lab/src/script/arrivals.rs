//! When operations are due: a Poisson process whose rate follows the workload's phases.

use rand::{RngExt, SeedableRng};
use rand_distr::Exp1;

use super::Random;
use crate::workload::{Kind, Workload};

/// One load process's share. Yields seconds since the warm-up began.
pub struct Arrivals {
    rng: Random,
    now: f64,
    /// Each stretch's end and rate, the last stretch first.
    stretches: Vec<(f64, f64)>,
}

impl Arrivals {
    pub fn new(workload: &Workload, process: u32) -> Self {
        let processes = f64::from(workload.processes(Kind::Client));
        let mut stretches = Vec::from_iter(workload.stretches().map(|(end, rate)| (end, rate / processes)));
        stretches.reverse();
        Self { rng: Random::seed_from_u64(workload.seed ^ u64::from(process) << 32), now: 0.0, stretches }
    }
}

impl Iterator for Arrivals {
    type Item = f64;

    fn next(&mut self) -> Option<f64> {
        loop {
            let &(end, rate) = self.stretches.last()?;
            self.now += self.rng.sample::<f64, _>(Exp1) / rate;
            if self.now < end {
                return Some(self.now);
            }
            // Poisson arrivals have no memory, so the next stretch may start afresh.
            self.now = end;
            self.stretches.pop();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_transactions_go_on_once_a_backlog_is_full() {
        let text = "warmup_s = 1\nduration_s = 4\njobs.rate = 100\ntransactions.rate = 10
            backlog = { fill_s = 2, release_at_s = 3 }\nphase = [{ at_s = 1, rate_factor = 2 }, { at_s = 3 }]";
        assert_eq!(Workload::parse(text, &[], 1.0).unwrap().expected_operations(), 220.0 + 220.0 + 20.0 + 10.0);
    }

    #[test]
    fn phases_scale_the_rate() {
        let text = "warmup_s = 1\nduration_s = 3\njobs.rate = 10000\ncluster.load_processes = 1
            phase = [{ at_s = 1, rate_factor = 0 }, { at_s = 2, rate_factor = 3 }]";
        let mut thousands = [0.0f64; 4];
        Arrivals::new(&Workload::parse(text, &[], 1.0).unwrap(), 0).for_each(|due| thousands[due as usize] += 1e-3);
        assert_eq!(thousands.map(f64::round), [10.0, 10.0, 0.0, 30.0]);
    }
}
