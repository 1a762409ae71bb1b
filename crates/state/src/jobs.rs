//! A job's life: held, delayed, ready, running, and then finished or delayed again.

mod attempts;
mod format4;
mod holds;
pub(crate) mod resolutions;
mod row;
mod setbacks;

use std::time::Duration;

use bytes::Bytes;
use gavel_types::{HashMap, JobState, JobStatus, KeyId, LogTime, Milestone, Retries, Status, Token};
use smol_str::SmolStr;

pub(super) use attempts::{Pinning, shorten};
pub(super) use format4::OldJob;
use holds::Holds;
pub(super) use holds::Release;
use row::{Attempt, Phase};
pub(super) use row::{Job, submission_bytes};
pub(super) use setbacks::{Circumstances, Setbacks};

use super::{
    Awaited, Ending, KeyCheck, Open, Progress, Saved, State, Verdict,
    budget::Budget,
    collections::{Lane, Lanes, Rank, Rows, Slot, Table},
    encoding::{JobView, Section},
    keys,
    queues::NotReady,
};

/// How long after an election or a stall an attempt has at least, to report a result that could not be heard meanwhile.
const GRACE: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(super) struct Jobs {
    rows: Rows<Job>,
    /// Every job that waits is in one of them: its queue's, its transaction's, or that of the timers.
    lanes: Lanes,
    /// The ends of delays, and the deadlines of attempts.
    timers: Lane,
    holds: Holds,
    /// The running jobs that a completion cannot find by their ids: see [`Job::has_alias`].
    by_token: HashMap<Token, Slot>,
    bytes: usize,
    /// The part of `bytes` that is errors.
    error_bytes: usize,
}

impl Jobs {
    pub(super) fn rows(&self) -> &Rows<Job> {
        &self.rows
    }

    pub(super) fn rows_mut(&mut self) -> &mut Rows<Job> {
        &mut self.rows
    }

    pub(super) fn lanes(&self) -> &Lanes {
        &self.lanes
    }

    pub(super) fn prefetch_row(&self, slot: Slot) {
        self.rows.table().prefetch(slot);
        self.lanes.prefetch(slot);
    }

    pub(super) fn open(&self, id: KeyId) -> Option<Open> {
        let job = self.rows.get(id)?;
        let milestone = if job.attempts > 0 { Milestone::Underway } else { Milestone::Saved };
        Some(Open { fingerprint: job.fingerprint, milestone })
    }

    pub(super) fn delayed_until(&self, slot: Slot) -> Option<LogTime> {
        if let Phase::Delayed { until } = self.rows[slot].phase { Some(until) } else { None }
    }

    pub(super) fn next_timer(&self) -> Option<LogTime> {
        self.lanes.first(&self.timers).map(|(rank, _)| rank.due())
    }
}

impl State {
    pub(super) fn job_status(&self, id: KeyId) -> Option<JobStatus> {
        let job = self.jobs.rows.get(id)?;
        let state = match job.phase {
            Phase::Delayed { .. } | Phase::Ready => JobState::Waiting,
            Phase::Running(_) => JobState::Running,
            Phase::Held { transaction, .. } => JobState::Held(self.shards_awaited_by(transaction)),
        };
        Some(job.status(state, self.queues.name(job.queue), job.error.clone()))
    }

    pub(super) fn job_progress(&self, id: KeyId) -> Option<Progress> {
        let job = self.jobs.rows.get(id)?;
        let waits_for = match &job.phase {
            Phase::Delayed { until } => match self.due_after_reopening(job.serial) {
                Some(due) => Awaited::Reopening(due),
                None => Awaited::Time(self.wall() + until.since(self.time())),
            },
            Phase::Held { transaction, .. } => Awaited::Shards(self.shards_awaited_by(*transaction)),
            Phase::Ready if job.company_limit().is_some() => Awaited::QuietWorker,
            Phase::Ready => Awaited::FreeSlot,
            Phase::Running(attempt) => Awaited::Attempt(self.worker_name(attempt.worker).cloned(), attempt.token),
        };
        Some(Progress { status: Status::Job(self.job_status(id)?), saved: job.saved, underway: job.started, waits_for })
    }

    pub(super) fn enqueue<'a>(&mut self, encoded: Section<'a, JobView<'a>>, entry: &Bytes, check: KeyCheck) -> Verdict {
        let job = encoded.open();
        let (id, key) = (job.header.id, job.header.key);
        if let Err(why) = self.check_free(id, key, check.through, check.origin).and_then(|()| keys::check_form(key)) {
            return why.into();
        }
        if let Err(refusal) = self.admit_to_queue(job.queue) {
            return Verdict::Refused(refusal);
        }

        self.note_accepted(id);
        self.insert_job(&job, entry.slice_ref(encoded.bytes), self.waiting(job.delay), |_| {});
        Verdict::Accepted
    }

    /// `body` is the bytes of `view`. `amend` changes the row before it is counted.
    fn insert_job(&mut self, view: &JobView, body: Bytes, phase: Phase, amend: impl FnOnce(&mut Job)) -> Slot {
        let queue = self.queues.open(view.queue, self.head.counters.token);
        let mut job = Job::new(view, body, queue, self.next_operation(), self.saved_now(), phase);
        amend(&mut job);
        let slot = self.jobs.rows.insert(job);
        self.jobs.rows.table().soon_filled().inspect(|&soon| self.jobs.lanes.prefetch(soon));
        self.enter_phase(slot);
        slot
    }

    /// It dates from when its transaction was `saved`, or a retry would be late by however long that was in doubt.
    pub(super) fn add_lost_job<'a>(&mut self, encoded: Section<'a, JobView<'a>>, source: &Bytes, saved: Saved) {
        let job = encoded.open();
        let slot =
            self.insert_job(&job, source.slice_ref(encoded.bytes), self.waiting(job.delay), |row| row.saved = saved);
        self.lose_job(slot);
    }

    pub(super) fn lose_job(&mut self, slot: Slot) {
        let error = SmolStr::new_static("the cluster was restored from a backup, and this may have run since");
        let submission = self.jobs.rows[slot].for_the_record();
        self.finish_job(slot, JobState::Lost(submission), Some(error));
    }

    /// After a restore, any job may have run, unless its delay has yet to end.
    pub(super) fn lose_open_jobs(&mut self, rerun: bool) {
        for slot in self.jobs.rows.slots_by_age() {
            let job = &self.jobs.rows[slot];
            // A job that was waiting may have had an attempt since.
            let made = job.charged_attempts().saturating_add(u32::from(!matches!(job.phase, Phase::Running(_))));
            let may_rerun = rerun && matches!(job.view().retries, Retries::UpTo { attempts, .. } if made < attempts);
            if self.hold_if_not_due(slot, may_rerun) {
                continue;
            }
            match self.jobs.rows[slot].phase {
                Phase::Ready if may_rerun => {}
                Phase::Running(Attempt { pin: None, .. }) if may_rerun => self.set_phase(slot, Phase::Ready),
                _ => self.lose_job(slot),
            }
        }
    }

    fn waiting(&self, delay: Duration) -> Phase {
        if delay.is_zero() { Phase::Ready } else { Phase::Delayed { until: self.time() + delay } }
    }

    pub(super) fn restore_jobs(&mut self, table: Table<Job>) {
        self.jobs.rows = Rows::restore(table);
        for slot in self.jobs.rows.slots_by_age() {
            let job = &mut self.jobs.rows[slot];
            job.queue = self.queues.open(job.view().queue, self.head.counters.token);
            self.enter_phase(slot);
        }
    }

    fn enter_phase(&mut self, slot: Slot) {
        let Jobs { rows, lanes, timers, holds, by_token, bytes, error_bytes } = &mut self.jobs;
        let job = &rows[slot];
        *bytes += job.bytes();
        *error_bytes += job.error_bytes();
        self.queues.charge(job.queue, job.bytes());
        match &job.phase {
            Phase::Ready => {
                if self.queues.add_ready(lanes, job, job.rank_when_ready(), slot) {
                    self.workers.pools_mut().check_queue_later(job.queue, &mut self.queues);
                }
            }
            Phase::Running(attempt) => {
                self.queues.count_in(job.queue, NotReady::Running);
                self.workers.occupy(attempt.worker, attempt.dispatch, slot, job.company_limit());
                if let Some(deadline) = attempt.deadline {
                    lanes.put(timers, Rank::by_time(deadline.at, job.serial), slot);
                }
                if job.has_alias() {
                    by_token.insert(attempt.token, slot);
                }
            }
            Phase::Delayed { until } => {
                self.queues.count_in(job.queue, NotReady::Delayed);
                lanes.put(timers, Rank::by_time(*until, job.serial), slot);
            }
            Phase::Held { transaction, .. } => {
                self.queues.count_in(job.queue, NotReady::Delayed);
                holds.add(lanes, *transaction, job.serial, slot);
            }
        }
    }

    fn leave_phase(&mut self, slot: Slot) {
        let Jobs { rows, lanes, timers, holds, by_token, bytes, error_bytes } = &mut self.jobs;
        let job = &rows[slot];
        *bytes -= job.bytes();
        *error_bytes -= job.error_bytes();
        self.queues.discharge(job.queue, job.bytes());
        // Whatever waits behind it is likely to leave next, and may have waited long enough to leave the cache.
        if let Some(next) = lanes.follower(slot) {
            rows.table().prefetch(next);
        }
        match &job.phase {
            Phase::Ready => self.queues.remove_ready(lanes, job, slot),
            Phase::Running(attempt) => {
                self.queues.count_out(job.queue, NotReady::Running);
                self.workers.vacate(attempt.worker, attempt.dispatch, job.company_limit());
                if attempt.deadline.is_some() {
                    lanes.remove(timers, slot);
                }
                if job.has_alias() {
                    by_token.remove(&attempt.token);
                }
            }
            Phase::Delayed { .. } => {
                self.queues.count_out(job.queue, NotReady::Delayed);
                lanes.remove(timers, slot);
            }
            Phase::Held { transaction, .. } => {
                self.queues.count_out(job.queue, NotReady::Delayed);
                holds.remove(lanes, *transaction, slot);
            }
        }
    }

    /// Changes a job's phase or size, and keeps the indexes and totals true.
    fn change_job(&mut self, slot: Slot, change: impl FnOnce(&mut Job)) {
        self.leave_phase(slot);
        change(&mut self.jobs.rows[slot]);
        self.enter_phase(slot);
    }

    pub(super) fn delay_until(&mut self, slot: Slot, until: LogTime) {
        self.set_phase(slot, Phase::Delayed { until });
    }

    fn set_phase(&mut self, slot: Slot, phase: Phase) {
        self.change_job(slot, |job| job.phase = phase);
    }

    fn finish_job(&mut self, slot: Slot, state: JobState, error: Option<SmolStr>) {
        self.leave_phase(slot);
        self.head.annals.tally.count_job(&state);
        let job = &self.jobs.rows[slot];
        let Job { serial, id, fingerprint, queue, saved, started, .. } = *job;
        let status = job.status(state, self.queues.name(queue), error);

        self.jobs.rows.remove(slot);
        self.stop_holding(serial);
        self.queues.close_if_empty(queue);
        self.finish(id, fingerprint, Status::Job(status), saved, started);
    }

    fn finish_as_cancelled(&mut self, slot: Slot) {
        let error = self.jobs.rows[slot].error.clone();
        self.finish_job(slot, JobState::Cancelled, error);
    }

    pub(super) fn cancel(&mut self, id: KeyId) -> Verdict {
        let Some(slot) = self.jobs.rows.find(id) else { return Verdict::NotOpen };
        match self.jobs.rows[slot].phase {
            Phase::Running(_) => self.end_attempt(slot, Ending::Cancelled),
            Phase::Delayed { .. } | Phase::Ready | Phase::Held { .. } => self.finish_as_cancelled(slot),
        }
        Verdict::Done
    }

    pub(super) fn run_job_timers(&mut self, budget: &mut Budget) {
        while budget.has_room()
            && let Some((rank, slot)) = self.jobs.lanes.first(&self.jobs.timers)
            && rank.due() <= self.time()
        {
            budget.spend(1);
            let job = &self.jobs.rows[slot];
            let Some(deadline) = job.attempt().and_then(|attempt| attempt.deadline) else {
                self.set_phase(slot, Phase::Ready);
                continue;
            };
            let grace = job.timeout.unwrap_or_default().min(GRACE);
            let later = self.head.outages.put_back(deadline, grace);
            // A pinned attempt outlives its deadline, which must not fire again.
            self.change_attempt(slot, |attempt| attempt.deadline = later);
            if later.is_none() {
                self.end_attempt(slot, Ending::TimedOut);
            }
        }
    }

    pub fn open_jobs(&self) -> usize {
        self.jobs.rows.len()
    }

    pub fn job_bytes(&self) -> usize {
        self.jobs.bytes
    }
}
