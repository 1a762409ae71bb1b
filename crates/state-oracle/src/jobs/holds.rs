//! Holds a transaction's jobs until every shard has applied its commit, so that a handler finds the transaction's rows.

use gavel_types::{JobSpec, JobState, KeyId, Keyed, LogTime, Name};
use serde::{Deserialize, Serialize};

use super::{Job, Jobs, Phase};
use crate::{State, budget::Budget, table::Slot};

/// The end of a transaction's hold. It is due work, since an acknowledgement of two bytes can release 64 jobs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Release {
    transaction: KeyId,
    /// A shard that may never apply the commit. The jobs are then lost.
    lost_by: Option<Name>,
}

impl Job {
    /// For a job of format 4, which made it ready as soon as its transaction had committed.
    pub(crate) fn hold_if_unstarted(&mut self, transaction: KeyId) {
        let until = match self.phase {
            Phase::Ready if self.attempts == 0 => LogTime(0),
            Phase::Delayed { until } if self.attempts == 0 => until,
            _ => return,
        };
        self.phase = Phase::Held { transaction, until };
    }
}

impl Jobs {
    fn first_held_by(&self, transaction: KeyId) -> Option<Slot> {
        self.held.range((transaction, 0)..=(transaction, u64::MAX)).next().map(|(_, &slot)| slot)
    }
}

impl State {
    pub(crate) fn add_held_job(&mut self, submission: Keyed<JobSpec>, transaction: KeyId) {
        let until = self.time() + submission.spec.delay;
        self.insert_job(submission, Phase::Held { transaction, until }, None);
    }

    /// Every shard has applied the transaction.
    pub(crate) fn release_jobs_of(&mut self, transaction: KeyId) {
        self.end_hold(Release { transaction, lost_by: None });
    }

    /// The shard's acknowledgement will no longer show that the transaction's rows exist.
    pub(crate) fn lose_jobs_of(&mut self, transaction: KeyId, shard: Name) {
        self.end_hold(Release { transaction, lost_by: Some(shard) });
    }

    fn end_hold(&mut self, release: Release) {
        if self.jobs.first_held_by(release.transaction).is_some() {
            self.head.job_releases.push_back(release);
        }
    }

    /// Releases are taken in order, so an acknowledgement that follows a loss finds no job left to release.
    pub(crate) fn end_holds(&mut self, budget: &mut Budget) {
        while budget.has_room()
            && let Some(release) = self.head.job_releases.pop_front()
        {
            budget.spend(1);
            let Some(slot) = self.jobs.first_held_by(release.transaction) else { continue };
            let job = &self.jobs.rows[slot];
            let Phase::Held { until, .. } = job.phase else { unreachable!("it is indexed as held") };
            if let Some(shard) = &release.lost_by {
                let error = format!(
                    "shard {shard:?} lost data before it had applied this job's transaction; the job has not run"
                );
                self.finish_job(slot, JobState::Lost(job.for_the_record()), Some(error.into()));
            } else {
                self.set_phase(slot, self.waiting(until.since(self.time())));
            }

            if self.jobs.first_held_by(release.transaction).is_some() {
                self.head.job_releases.push_front(release);
            }
        }
    }
}
