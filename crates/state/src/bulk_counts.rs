//! Counts the jobs that each bulk change has changed. The count is replicated, so it outlives an answer that is lost.
//! It is final once the change has ended.

use std::collections::VecDeque;

use gavel_types::{ClusterVersion, Code, Refusal, Resolution, Tag};
use serde::{Deserialize, Serialize};

use super::{Command, State, Verdict, limits};

/// One bulk change, through all its pages. It is drawn at random.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct BulkId(pub u64);

/// The ids of the latest bulk changes to have ended, oldest first, at eight bytes each.
const ENDED: Tag<bytes::Bytes> = Tag::new(ClusterVersion::SIXTH, 10);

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

    pub fn has_bulk_ended(&self, bulk: BulkId) -> bool {
        self.head.additions.get(&ENDED).is_some_and(|ended| ended.as_chunks().0.contains(&bulk.0.to_le_bytes()))
    }

    pub(super) fn end_bulk(&mut self, bulk: BulkId) -> Verdict {
        if !self.has_bulk_ended(bulk) {
            let (earlier, id) = (self.head.additions.get(&ENDED).unwrap_or_default(), bulk.0.to_le_bytes());
            let kept = &earlier[earlier.len().saturating_sub((limits::BULK_CHANGES - 1) * id.len())..];
            let ended = [kept, &id].concat().into();
            self.head.additions = std::mem::take(&mut self.head.additions).with(&ENDED, Some(ended));
        }
        Verdict::Done
    }

    pub(super) fn execute_in_bulk(&mut self, bulk: BulkId, command: Command) -> Verdict {
        if self.has_bulk_ended(bulk) {
            return Verdict::Refused(Refusal::new(Code::Conflict, "another copy of this bulk change has finished it"));
        }
        // A handler refuses to retry in bulk a job whose dismissal it finds.
        if let Command::Retry(_, retry, check) = &command
            && self.versions().current >= ClusterVersion::SIXTH
            && self.keys.may_have_finished_after(Resolution::dismissal_id(retry.job), check.through)
        {
            return Verdict::CheckAgain;
        }
        let cancelled = match &command {
            Command::Cancel(job) | Command::CancelBy(job, ..) => Some(*job),
            Command::CancelShelved(job) => Some(job.id()),
            _ => None,
        };
        let is_repeat = cancelled.is_some_and(|job| self.has_deferred_cancellation(job));
        let verdict = self.execute_rare(command);
        if matches!(verdict, Verdict::Accepted | Verdict::Done) && !is_repeat {
            match cancelled.filter(|&job| self.has_deferred_cancellation(job)) {
                Some(job) => self.count_if_cancelled(job, bulk),
                None => self.head.bulk_counts.count(bulk),
            }
        }
        verdict
    }
}
