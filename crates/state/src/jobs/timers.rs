//! When jobs fall due, and when attempts time out.
//!
//! Delays, backoffs and timeouts go by the log's time, and `run_at` by the cluster's wall clock.

use std::time::Duration;

use gavel_types::{ClusterVersion, LogTime, UnixMillis};

use super::{Attempt, Phase};
use crate::{
    State,
    budget::Budget,
    collections::{Rank, Slot},
    queues::Clock,
};

/// How long after an election or a stall an attempt has at least, to report a result that could not be heard meanwhile.
const GRACE: Duration = Duration::from_secs(2);
/// How often an overdue attempt is looked at while its worker's stream is closed or silent.
const AWAIT_WORKER: Duration = Duration::from_millis(250);

/// The time for which a job waits.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Due {
    Log(LogTime),
    Wall(UnixMillis),
}

impl State {
    #[inline]
    pub(super) fn waiting(&self, delay: Duration) -> Phase {
        if delay.is_zero() { Phase::Ready } else { Phase::Delayed { until: self.time() + delay } }
    }

    /// The phase of a job that has never started, leaving its concurrency key aside.
    #[inline]
    pub(super) fn first_wait(&self, delay: Duration, run_at: Option<UnixMillis>) -> Phase {
        match run_at {
            None => self.waiting(delay),
            Some(at) if at > self.wall() => Phase::Scheduled { at },
            Some(_) => Phase::Ready,
        }
    }

    /// A job with a concurrency key goes on to wait for that, unless it holds the key already.
    fn end_wait(&mut self, slot: Slot) {
        let job = &self.jobs.rows[slot];
        if let Some(wait) = self.wait_for_own_handler(job.id) {
            return self.delay_until(slot, self.time() + wait);
        }
        let Some(key) = job.awaited_key() else { return self.set_phase(slot, Phase::Ready) };
        let place = job.place_in(self.jobs.concurrency.line_of(key));
        self.set_phase(slot, Phase::Blocked(place, self.fell_due(place)));
        self.advance_line(key);
    }

    pub(crate) fn delay_until(&mut self, slot: Slot, until: LogTime) {
        self.set_phase(slot, Phase::Delayed { until });
    }

    /// Gives a job that a restore has kept its timer again.
    pub(crate) fn make_due_at(&mut self, slot: Slot, due: UnixMillis) {
        let job = &self.jobs.rows[slot];
        let now = self.wall_since_reopening();
        let awaits_run_at = job.attempts == 0 && job.view().run_at().is_some();
        // On the wall clock a time can be in the past, so overdue jobs keep their order in their keys' lines.
        if awaits_run_at || (job.has_controls && due <= now.min(self.wall())) {
            self.set_phase(slot, Phase::Scheduled { at: due });
        } else {
            self.delay_until(slot, self.time() + due.since(now));
        }
    }

    /// Timers wait for the pages ahead of them. From cluster version 6 on a key's holder does not, because on full disks
    /// those pages wait for the key.
    fn first_timer(&self, clock: Clock) -> Option<(Rank, Slot)> {
        let of_holder = self.jobs.concurrency.holders_timers[clock as usize].first_key_value();
        let of_holder = of_holder.filter(|_| self.versions().current >= ClusterVersion::SIXTH);
        self.queues.first_timer(clock).into_iter().chain(of_holder.map(|(&rank, &slot)| (rank, slot))).min()
    }

    fn first_log_timer(&self) -> Option<(Rank, Slot)> {
        self.jobs.lanes.first(&self.jobs.deadlines).into_iter().chain(self.first_timer(Clock::Log)).min()
    }

    pub(crate) fn next_job_timer(&self) -> Option<LogTime> {
        let by_log = self.first_log_timer().map(|(rank, _)| rank.due());
        let by_wall = self.first_timer(Clock::Wall).map(|(rank, _)| self.time() + rank.wall().since(self.wall()));
        let by_page = self.next_to_ripen().map(|(due, _)| due);
        [by_log, by_wall, by_page, self.queues.next_slot()].into_iter().flatten().min()
    }

    pub(crate) fn run_wall_timers(&mut self, budget: &mut Budget) {
        while budget.has_room()
            && let Some((rank, slot)) = self.first_timer(Clock::Wall)
            && rank.wall() <= self.wall()
        {
            budget.spend(1);
            self.end_wait(slot);
        }
    }

    pub(crate) fn run_job_timers(&mut self, budget: &mut Budget) {
        while budget.has_room()
            && let Some((rank, slot)) = self.first_log_timer()
            && rank.due() <= self.time()
        {
            budget.spend(1);
            let job = &self.jobs.rows[slot];
            let Some(&Attempt { deadline: Some(deadline), token, .. }) = job.attempt() else {
                self.end_wait(slot);
                continue;
            };
            let grace = job.timeout.unwrap_or_default().min(GRACE);
            let put_back = self.head.outages.put_back(deadline, grace);
            if put_back.is_none() && self.pass_deadline(slot) {
                continue;
            }
            let later = put_back.or_else(|| {
                let wait = self.wait_for_worker(slot)?;
                Some(self.head.outages.deadline(self.time() + wait))
            });
            // A pinned attempt outlives its deadline, which must not fire again.
            self.change_attempt(slot, |attempt| attempt.deadline = later);
            if later.is_none() {
                let ending = self.ending_at_deadline(token);
                self.end_attempt(slot, ending);
            }
        }
    }

    /// If a neighbour has killed the worker, a timeout would charge the job for that, as at cluster version 5 it does.
    fn wait_for_worker(&mut self, slot: Slot) -> Option<Duration> {
        let &Attempt { worker, dispatch, token, .. } = self.jobs.rows[slot].attempt()?;
        if self.versions().current < ClusterVersion::SIXTH {
            return None;
        }
        // A worker that is cut off may have finished in time, and an overdue attempt's result is refused.
        if self.workers.entry_if_kept(worker).is_some_and(|entry| entry.may_be_lost_in_company()) {
            return Some(AWAIT_WORKER);
        }
        if self.jobs.is_pinned(slot) {
            return None;
        }
        self.make_overdue(token).or_else(|| self.make_dispatch_overdue(worker, dispatch))
    }
}
