//! How a backlog drained, and what that did to the transactions meanwhile.

use serde::Serialize;

use super::{Figures, Latency, hundredths, latency::due_in};

#[derive(Serialize)]
pub(super) struct BacklogReport {
    pub(super) jobs: usize,
    pub(super) drain_s: f64,
    pub(super) drained_per_s: f64,
    pub(super) decided_ms_while_filling: Latency,
    pub(super) decided_ms_while_waiting: Latency,
    pub(super) decided_ms_while_draining: Latency,
}

impl Figures<'_> {
    pub(super) fn backlog(&self) -> Option<BacklogReport> {
        let backlog = self.workload.backlog.as_ref()?;
        let [filled, released] = [backlog.fill_s, backlog.release_at_s].map(|s| self.measured.start + (s * 1e3) as u32);
        // Their waits to start count from the release, give or take its rounding.
        let jobs = due_in(&self.tally.started, &(released.saturating_sub(1)..released + 2));
        let drained = jobs.iter().map(|job| job.due_ms + job.took_us / 1000).fold(released + 1, u32::max);
        let drain_s = f64::from(drained - released) / 1e3;
        Some(BacklogReport {
            jobs: jobs.len(),
            drain_s,
            drained_per_s: hundredths(jobs.len() as f64 / drain_s),
            decided_ms_while_filling: Latency::of(&self.tally.decided, &(self.measured.start..filled)),
            decided_ms_while_waiting: Latency::of(&self.tally.decided, &(filled..released)),
            decided_ms_while_draining: Latency::of(&self.tally.decided, &(released..drained)),
        })
    }
}
