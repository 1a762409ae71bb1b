//! Keeps a suspect apart from most other jobs, so that the loss of its worker shows whose fault that was.

use std::time::Duration;

use gavel_types::LogTime;

use super::WorkerEntry;
use crate::jobs::Job;

/// How long a worker's slots are kept empty, for a suspect that waits and again for one that runs. Any longer, and one
/// long job could idle the worker for hours.
const ISOLATION: Duration = Duration::from_secs(60);

impl WorkerEntry {
    /// The most jobs that it may run, given its suspects and this job. `None` if there is no suspect among them.
    fn company_limit(&self, job: &Job) -> Option<usize> {
        let own = self.suspects.first().map(|&(limit, _)| limit);
        own.into_iter().chain(job.company_limit()).min().map(|limit| limit as usize)
    }

    /// Whether the job could start here, were there none but suspects.
    pub(crate) fn has_room_among_suspects(&self, job: &Job) -> bool {
        self.company_limit(job).is_none_or(|limit| self.suspects.len() < limit)
    }

    pub(crate) fn has_room_for(&self, job: &Job, now: LogTime) -> bool {
        if self.company_limit(job).is_none_or(|limit| self.running.len() < limit) {
            true
        } else if job.company_limit().is_some() {
            self.has_room_among_suspects(job) && now.since(self.worker.last_start) >= ISOLATION
        } else {
            now.since(self.worker.last_suspect_start) >= ISOLATION
        }
    }
}
