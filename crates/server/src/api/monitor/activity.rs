//! The last ten minutes, a second at a time, so that whoever opens the console sees what has just happened.

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    time::Instant,
};

use gavel_core::state::Tally;
use gavel_proto::Sample;

use super::{
    Glance,
    bulletin::{Counts, Heard},
};
use crate::meters::histogram::{BOUNDS, quantile};

const SAMPLES: usize = 600;

#[derive(Default)]
pub(super) struct Recorder {
    samples: VecDeque<Sample>,
    sampled_at: Option<Instant>,
    /// As of the last sample, if this replica was serving.
    tally: Option<Tally>,
    /// Likewise for each run of a replica that was in touch, by its name and its start.
    counts: BTreeMap<(String, Option<u64>), Counts>,
}

fn decided(tally: &Tally) -> u64 {
    tally.committed
        + tally.refused
        + tally.timed_out
        + tally.stale_attempt
        + tally.restored
        + tally.operator
        + tally.shard_removed
}

fn finished(tally: &Tally) -> u64 {
    tally.succeeded + tally.failed + tally.cancelled + tally.lost
}

fn add_growth(sums: &mut [u64], now: &[u64], before: &[u64]) {
    for (sum, (now, before)) in sums.iter_mut().zip(now.iter().zip(before)) {
        *sum += now.saturating_sub(*before);
    }
}

impl Recorder {
    pub(super) fn sample(&mut self, at_ms: u64, glance: &Glance, heard: &[Heard], replicas: HashMap<String, i32>) {
        let elapsed = self.sampled_at.replace(Instant::now()).map_or(1.0, |last| last.elapsed().as_secs_f64());
        let per_second = |count: u64| (count as f64 / elapsed).round() as u64;
        let tally = glance.status.unavailable.is_none().then_some(glance.tally);
        let tallies = tally.zip(std::mem::replace(&mut self.tally, tally));
        let rate = |count: fn(&Tally) -> u64| tallies.map(|(now, before)| per_second(count(&now) - count(&before)));

        let (mut refusals, mut decisions, mut saves) = (0, [0; BOUNDS.len() + 1], [0; BOUNDS.len() + 1]);
        let earlier = std::mem::take(&mut self.counts);
        for Heard { bulletin, .. } in heard.iter().filter(|heard| heard.is_in_touch) {
            let (run, now) = ((bulletin.replica.name.clone(), bulletin.replica.started_at_ms), &bulletin.counts);
            if let Some(before) = earlier.get(&run) {
                refusals += now.refusals.saturating_sub(before.refusals);
                add_growth(&mut decisions, &now.decided, &before.decided);
                add_growth(&mut saves, &now.job_saved, &before.job_saved);
            }
            self.counts.insert(run, now.clone());
        }
        let millis = |counts: &[u64], fraction| quantile(counts, fraction).map(|it| (it * 1e5).round() / 100.0);

        if self.samples.len() == SAMPLES {
            self.samples.pop_front();
        }
        self.samples.push_back(Sample {
            at_ms,
            transactions_per_s: rate(decided),
            jobs_per_s: rate(finished),
            open_transactions: tally.map(|_| glance.status.open_transactions),
            open_jobs: tally.map(|_| glance.status.open_jobs),
            refusals_per_s: per_second(refusals),
            decided_p50_ms: millis(&decisions, 0.5),
            decided_p99_ms: millis(&decisions, 0.99),
            job_saved_p50_ms: millis(&saves, 0.5),
            job_saved_p99_ms: millis(&saves, 0.99),
            replicas,
        });
    }

    pub(super) fn after(&self, at_ms: u64) -> Vec<Sample> {
        self.samples.iter().filter(|sample| sample.at_ms > at_ms).cloned().collect()
    }
}
