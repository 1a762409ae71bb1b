//! Starts no more attempts than the disks have room for the results of.
//!
//! A result cannot be refused, since its work has been done. The leader knows the room, and puts the limit in the log.

use gavel_types::{ClusterVersion, Tag};

use super::{State, budget::Budget};

const ATTEMPT_LIMIT: Tag<u32> = Tag::new(ClusterVersion::SIXTH, 80);

impl State {
    /// How many attempts may run, or be on offer, in all queues together.
    pub fn attempt_limit(&self) -> Option<u32> {
        self.head.additions.get(&ATTEMPT_LIMIT)
    }

    /// How many attempts count against that limit, and how many more may have results if their workers return. A silent
    /// one counts, although its job has been released, unless it began before cluster version 8.
    pub fn awaited_results(&self) -> [usize; 2] {
        [self.queues.placed_jobs() + self.table.released_jobs().len(), self.lapses.len()]
    }

    pub(super) fn limit_attempts(&mut self, limit: Option<u32>) {
        self.head.additions = std::mem::take(&mut self.head.additions).with(&ATTEMPT_LIMIT, limit);
    }

    fn starts_left(&self) -> usize {
        self.attempt_limit().map_or(usize::MAX, |limit| (limit as usize).saturating_sub(self.awaited_results()[0]))
    }

    pub(super) fn is_at_attempt_limit(&self) -> bool {
        self.starts_left() == 0
    }

    /// Each start takes a step, so a smaller budget keeps to the limit, and leaves the rest due.
    pub(super) fn assign_jobs_within_limit(&mut self, budget: &mut Budget) {
        if self.table.has_sessions_to_review() {
            return;
        }
        budget.lower_to(self.starts_left());
        self.assign_jobs(budget);
    }
}
