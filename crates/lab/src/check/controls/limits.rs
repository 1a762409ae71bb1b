//! A queue's `max_running`, its `max_per_s` and its pauses.

use super::{Checker, Promise, overlaps};
use crate::{
    clock::{Micros, SECOND},
    workload::Control,
};

/// The seconds of its rate that a queue may start at once.
const BURST_S: f64 = 0.1;

impl Checker<'_> {
    pub(super) fn check_max_running(&mut self) {
        let most = self.controls.max_running;
        let runs = self.jobs_of(Control::Capped).filter_map(|(key, job)| {
            let attempt = job.deciding_attempt()?;
            Some((key, attempt.started..attempt.ended?))
        });
        for (key, running) in overlaps(runs) {
            self.counts.starts_at_max_running += usize::from(running == most);
            if running > most {
                self.tally.violate(Promise::MaxRunningHolds, key, format!("with it, {running} ran at once, of {most}"));
            }
        }
    }

    /// Any t seconds have at most `rate × (t + BURST_S) + 1` starts.
    pub(super) fn check_max_per_s(&mut self) {
        let interval_s = 1.0 / self.controls.max_per_s;
        let attempts =
            self.jobs_of(Control::Throttled).flat_map(|(key, job)| job.attempts.iter().map(move |it| (key, it)));
        let mut attempts = Vec::from_iter(attempts);
        attempts.sort_by_key(|(_, attempt)| attempt.token);
        let origin = attempts.first().map_or(0, |(_, attempt)| attempt.started);
        let seconds = |moment: Micros| (moment - origin) as f64 / SECOND as f64;

        // When the next could start if there were no burst, and each before it had started as early as it may have.
        let mut slot_s = f64::MIN;
        for (key, attempt) in attempts {
            let early_s = slot_s - seconds(attempt.started);
            self.counts.starts_at_max_per_s += usize::from(early_s > 0.0);
            if early_s > BURST_S {
                let detail = format!("it started {:.1} ms sooner than the rate allows", 1e3 * (early_s - BURST_S));
                self.tally.violate(Promise::MaxPerSHolds, key, detail);
            }
            slot_s = slot_s.max(seconds(self.earliest_start(attempt))) + interval_s;
        }
    }

    pub(super) fn check_pauses(&mut self) {
        let pauses = &self.history.pauses;
        let pause_at =
            |moment| pauses.get(pauses.partition_point(|it| it.end <= moment)).filter(|it| it.start < moment);
        for (key, job) in Control::PAUSED.map(|control| self.jobs_of(control)).into_iter().flatten() {
            self.counts.held_by_pause += usize::from(pause_at(job.sent).is_some_and(|it| job.saved < Some(it.end)));
            for attempt in &job.attempts {
                if pause_at(self.earliest_start(attempt)).is_some_and(|pause| attempt.started < pause.end) {
                    self.tally.violate(Promise::PausesHold, key, "it started while its queue was paused");
                }
            }
        }
    }
}
