//! Limits the work that one log entry can cause.
//!
//! Every replica applies every entry, and applies it again after a restart, so one slow entry stops the whole cluster.
//! The rule is therefore that a command does only work in proportion to its own size. Whatever grows with the *state*
//! (timers that fall due, the attempts of a dead worker, a shard's inventory) is recorded as due, and done at the end
//! of an entry within a [`Budget`]. What is left stays due, and the leader appends entries until nothing is.

use super::State;

/// How many more steps one kind of work may take in this entry. A step reads or changes a few rows.
#[derive(Debug, Default)]
pub(super) struct Budget {
    limit: usize,
    spent: usize,
}

impl Budget {
    pub(super) fn new(limit: usize) -> Self {
        Self { limit, spent: 0 }
    }

    /// Work that cannot be divided may begin while this holds, and overdraw. So any budget above zero makes progress.
    pub(super) fn has_room(&self) -> bool {
        self.spent < self.limit
    }

    pub(super) fn lower_to(&mut self, limit: usize) {
        self.limit = self.limit.min(limit);
    }

    pub(super) fn spend(&mut self, steps: usize) {
        self.spent += steps;
    }

    pub(super) fn spent(&self) -> usize {
        self.spent
    }
}

impl State {
    /// Each kind has a budget of its own, so that a long backlog of one cannot starve another.
    pub(super) fn do_due_work(&mut self) {
        let kinds = [
            Self::recover_shards,
            Self::write_off_removed_shards,
            Self::resume_returned_shards,
            Self::apply_verdicts,
            Self::decide_due_transactions,
            Self::end_overdue_dispatches,
            Self::end_overdue_takes,
            Self::lapse_attempts_of_silent_workers,
            Self::reinstate_for_returned_workers,
            Self::review_silent_attempts,
            Self::run_attempt_timers,
            Self::end_expired_lapses,
            Self::give_up_lingering_handlers,
            Self::release_ended_workers,
            Self::release_held_jobs,
            Self::end_holds,
            Self::ripen_pages,
            Self::run_job_timers,
            Self::run_wall_timers,
            Self::end_throttles,
            Self::review_idle_pollers,
            Self::end_doubted_waits,
            // After all that ends attempts, so that every dispatch of an entry still stands when the entry's effects are read.
            Self::start_claimed_offers,
            Self::assign_jobs_within_limit,
            // After that, so that a take which does not wait can have a job.
            Self::end_overdue_waits,
        ];
        for work in kinds {
            let mut budget = Budget::new(self.head.settings.steps_per_entry);
            work(self, &mut budget);
            self.out.steps += budget.spent();
        }
    }

    /// Whether the latest entry left work undone, so that another is needed even if nobody submits anything.
    pub fn has_due_work(&self) -> bool {
        !self.head.recovering_shards.is_empty()
            || self.head.removed_shards.has_due_work()
            || !self.head.returned_shards.is_empty()
            || self.transactions.has_verdicts_to_apply()
            || self.has_jobs_to_release()
            || !self.head.job_releases.is_empty()
            || self.is_sweeping()
            || self.workers.has_ended_sessions()
            || self.workers.has_sessions_to_lapse()
            || self.lapses.has_due_work()
            || self.table.has_sessions_to_review()
            || self.workers.overdue.has_due_work()
            || self.takes.overdue.has_due_work()
            || self.takes.first_doubted_wait().is_some()
            || (self.workers.pools().has_pending() && !self.is_regrowing() && !self.is_at_attempt_limit())
            || self.next_timer().is_some_and(|due| due <= self.time())
    }
}
