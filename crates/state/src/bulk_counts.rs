//! Counts the jobs that each bulk change has changed. The count is replicated, so it outlives an answer that is lost.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use super::{Command, State, Verdict, limits};

/// One bulk change, through all its pages. It is drawn at random.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct BulkId(pub u64);

/// The one that was last counted is first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct BulkCounts(VecDeque<(BulkId, u64)>);

impl BulkCounts {
    pub(super) fn count(&mut self, bulk: BulkId) {
        let known = self.0.iter().position(|(id, _)| *id == bulk).and_then(|at| self.0.remove(at));
        self.0.push_front((bulk, known.map_or(0, |(_, count)| count) + 1));
        self.0.truncate(limits::BULK_CHANGES);
    }
}

impl State {
    pub fn jobs_changed_by(&self, bulk: BulkId) -> u64 {
        self.head.bulk_counts.0.iter().find(|(id, _)| *id == bulk).map_or(0, |&(_, count)| count)
    }

    pub(super) fn execute_in_bulk(&mut self, bulk: BulkId, command: Command) -> Verdict {
        let cancelled = match &command {
            Command::Cancel(job) | Command::CancelBy(job, ..) => Some(*job),
            Command::CancelShelved(job) => Some(job.id()),
            _ => None,
        };
        let is_repeat = cancelled.is_some_and(|job| self.jobs.has_deferred_cancellation(job));
        let verdict = self.execute_rare(command);
        if matches!(verdict, Verdict::Accepted | Verdict::Done) && !is_repeat {
            match cancelled.filter(|&job| self.jobs.has_deferred_cancellation(job)) {
                Some(job) => self.count_if_cancelled(job, bulk),
                None => self.head.bulk_counts.count(bulk),
            }
        }
        verdict
    }
}
