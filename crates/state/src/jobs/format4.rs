//! Converts format 4's row of an open job.

use std::collections::BTreeMap;

use gavel_types::{Chain, JobSpec, Key, KeyId, Keyed, LogTime, UnixMillis};
use serde::Deserialize;
use smol_str::SmolStr;

use super::row::{Job, Phase};
use crate::{Saved, encoding::JobView, queues::QueueId};

#[derive(Deserialize)]
pub(crate) struct OldJob {
    serial: u64,
    submission: Keyed<JobSpec>,
    saved: Saved,
    attempts: u32,
    started: UnixMillis,
    error: Option<SmolStr>,
    phase: Phase,
}

impl OldJob {
    /// `unapplied` has the open transaction that enqueued each job.
    pub(crate) fn convert(self, unapplied: &BTreeMap<&Key, KeyId>) -> Job {
        let Self { serial, submission, saved, attempts, started, error, phase } = self;
        // Format 4 made a job ready as soon as its transaction had committed.
        let phase = match (phase, unapplied.get(&submission.key).filter(|_| attempts == 0)) {
            (Phase::Ready, Some(&transaction)) => Phase::Held { transaction, until: LogTime(0) },
            (Phase::Delayed { until }, Some(&transaction)) => Phase::Held { transaction, until },
            (phase, _) => phase,
        };
        // It gave a retry's handler the retry's own key. One that has been given it keeps it.
        let repeated = submission.spec.retry_of.clone().filter(|_| attempts == 0);

        let view = JobView::of(&submission);
        let mut job = Job::new(&view, view.to_bytes(), QueueId::default(), serial, saved, phase);
        job.attempts = attempts;
        job.started = started;
        job.error = error;
        job.chain = repeated.map(|key| Box::new(Chain { first_key: *key, earlier_attempts: 0 }));
        job
    }
}
