//! A job's life: held, delayed, in line for its key, ready, running, and then finished or delayed again.

mod attempts;
mod audit;
mod catalog;
mod concurrency;
mod format4;
mod holds;
mod lapses;
mod line;
pub(crate) mod resolutions;
mod row;
mod setbacks;
pub(crate) mod shelf;
mod stops;
mod table;
mod timers;
mod verdicts;

use bytes::Bytes;
use gavel_types::{
    ClusterVersion, Code, HashMap, JobSpec, JobState, JobStatus, KeyId, Keyed, LogTime, Name, PageNumber, Refusal,
    Status, Token, Wait,
};
use smol_str::SmolStr;

pub(super) use attempts::{Pinning, shorten};
pub use catalog::{JobCatalog, JobFilter, JobScan, ListedJob};
use concurrency::ConcurrencyKeys;
pub(super) use concurrency::ConcurrencyRows;
pub(super) use format4::OldJob;
use holds::Holds;
pub(super) use holds::Release;
pub use lapses::RETURN_WITHIN;
pub(super) use lapses::{LapseRows, Lapses};
pub use row::EncodedJob;
use row::{Attempt, Phase};
pub(super) use row::{Job, submission_bytes};
pub(super) use setbacks::{ALONE_FOR_LONGER, Circumstances, Setbacks};
use shelf::{Shelf, ShelfRows};
pub(super) use stops::{Late, StopRows, Stops};
pub use stops::{START_WITHIN, STOP_WITHIN};
pub(super) use table::{Event, Process, Stage, Table as AttemptTable, TableRows};
pub(super) use timers::Due;

use super::{
    Awaited, Ending, KeyCheck, Open, Progress, Saved, State, Verdict,
    collections::{Lane, Lanes, Rank, Rows, Slot, Table},
    encoding::{JobView, Section},
    queue_names::check_queue_of_job,
    queues::{Clock, LaneKind, NotReady},
    restoration::NEVER,
};

#[derive(Debug, Default)]
pub(super) struct Jobs {
    /// Those in memory.
    rows: Rows<Job>,
    /// Every job that waits is in one of its queue's lanes, or in its transaction's.
    lanes: Lanes,
    /// The running jobs that have timeouts.
    deadlines: Lane,
    pub(super) concurrency: ConcurrencyKeys,
    pub(super) shelf: Shelf,
    holds: Holds,
    pub(super) verdicts: verdicts::Verdicts,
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
        self.rows.get(id).map(Job::open)
    }
}

fn wait_of(awaited: &Awaited) -> Option<Wait> {
    match *awaited {
        Awaited::Shards(_) | Awaited::Settlement => Some(Wait::Shards),
        Awaited::Time(due) => Some(Wait::Time(due)),
        Awaited::Reopening(due) => Some(Wait::Reopening(due)),
        Awaited::ConcurrencyKey(_) => Some(Wait::ConcurrencyKey),
        Awaited::QueuePaused => Some(Wait::Pause),
        Awaited::QueueLimit | Awaited::DiskRoom => Some(Wait::Limit),
        Awaited::FreeSlot | Awaited::QuietWorker => Some(Wait::Worker),
        Awaited::Attempt(..) => None,
    }
}

fn lane_of_delay(until: LogTime) -> LaneKind {
    if until == NEVER { LaneKind::Restored } else { LaneKind::Timers(Clock::Log) }
}

impl State {
    pub(super) fn job_status(&self, id: KeyId) -> Option<JobStatus> {
        let job = self.jobs.rows.get(id)?;
        let wait = match job.phase {
            // Nearly every submission is answered in one of these two ways, which read no more than the row.
            Phase::Running(_) => None,
            Phase::Ready if !self.queues.is_held_back(job.queue) && !self.is_at_attempt_limit() => Some(Wait::Worker),
            _ => wait_of(&self.awaited(job, None)),
        };
        Some(JobStatus { wait, ..self.status_of(job, self.queues.name(job.queue)) })
    }

    fn status_of(&self, job: &Job, queue: &Name) -> JobStatus {
        let state = match job.phase {
            Phase::Delayed { .. }
            | Phase::Scheduled { .. }
            | Phase::Blocked(..)
            | Phase::Ready
            | Phase::Offered { .. } => JobState::Waiting,
            Phase::Running(_) => JobState::Running,
            Phase::Held { transaction, .. } => JobState::Held(self.shards_awaited_by(transaction)),
        };
        job.status(state, queue, job.error.clone())
    }

    pub(super) fn job_progress(&self, id: KeyId) -> Option<Progress> {
        self.jobs.rows.get(id).map(|job| self.progress_of(job, None))
    }

    /// The row need not be the state's own: it may be an earlier copy, or come from a `page`.
    fn progress_of(&self, job: &Job, page: Option<PageNumber>) -> Progress {
        let waits_for = self.awaited(job, page);
        let status = self.status_of(job, &job.view().queue.as_str().into());
        let status = Status::Job(JobStatus { wait: wait_of(&waits_for), errors: job.errors(), ..status });
        Progress { status, saved: job.saved, underway: job.started, waits_for, job: Some(job.submission()) }
    }

    fn awaited(&self, job: &Job, page: Option<PageNumber>) -> Awaited {
        self.awaited_after_restore(job, page).unwrap_or_else(|| self.awaited_by(job))
    }

    fn awaited_by(&self, job: &Job) -> Awaited {
        match &job.phase {
            Phase::Delayed { until } => Awaited::Time(self.wall() + until.since(self.time())),
            Phase::Scheduled { at } => Awaited::Time(*at),
            Phase::Held { transaction, .. } if self.is_in_doubt(*transaction) => Awaited::Settlement,
            Phase::Held { transaction, .. } => Awaited::Shards(self.shards_awaited_by(*transaction)),
            Phase::Blocked(..) => {
                let (key, _) = job.view().concurrency().expect("only a job with a key is in a line");
                Awaited::ConcurrencyKey(key.as_str().into())
            }
            Phase::Ready => match self.queues.find(job.view().queue).filter(|&id| self.queues.is_held_back(id)) {
                Some(queue) if self.queues.limits(queue).paused => Awaited::QueuePaused,
                Some(_) => Awaited::QueueLimit,
                None if self.is_at_attempt_limit() => Awaited::DiskRoom,
                None if job.company_limit().is_some() => Awaited::QuietWorker,
                None => Awaited::FreeSlot,
            },
            Phase::Offered { .. } => Awaited::FreeSlot,
            Phase::Running(attempt) => Awaited::Attempt(self.worker_name(attempt.worker).cloned(), attempt.token),
        }
    }

    pub(super) fn enqueue<'a>(&mut self, encoded: Section<'a, JobView<'a>>, entry: &Bytes, check: KeyCheck) -> Verdict {
        let job = encoded.open();
        let (id, key) = (job.header.id, job.header.key);
        if let Err(why) =
            self.check_free(id, key, check.through, check.origin).and_then(|()| self.check_form(id.kind(), key))
        {
            return why.into();
        }
        if let Err(refusal) = check_queue_of_job(job.queue).and_then(|()| self.admit_to_queue(job.queue)) {
            return Verdict::Refused(refusal);
        }

        self.note_accepted(id);
        self.insert_job(&job, entry.slice_ref(encoded.bytes), None, |_| {});
        Verdict::Accepted
    }

    /// Enqueues a job that no entry holds, and checks nothing.
    pub(super) fn add_job(&mut self, job: &Keyed<JobSpec>) -> Slot {
        let view = JobView::of(job);
        self.insert_job(&view, view.to_bytes(), None, |_| {})
    }

    /// `body` is the bytes of `view`. `amend` changes the row before it is counted.
    fn insert_job(
        &mut self,
        view: &JobView,
        body: Bytes,
        held_by: Option<KeyId>,
        amend: impl FnOnce(&mut Job),
    ) -> Slot {
        let phase = match held_by {
            Some(transaction) => Phase::Held { transaction, until: self.time() + view.delay },
            None => self.first_wait(view.delay, view.run_at()),
        };
        let queue = self.queues.open(view.queue, self.head.counters.token);
        let mut job = Job::new(view, body, queue, self.next_operation(), self.saved_now(), phase);
        amend(&mut job);

        let key = view.concurrency_id();
        if let Some(line) = key.map(|key| self.jobs.concurrency.join(key))
            && matches!(job.phase, Phase::Ready)
        {
            job.phase = job.blocked_since_saved(line, self.time());
        }
        let slot = self.add_row(job);
        if let Some(key) = key {
            self.advance_line(key);
        }
        slot
    }

    #[inline(always)]
    fn add_row(&mut self, job: Job) -> Slot {
        let slot = self.jobs.rows.insert(job);
        self.jobs.rows.table().soon_filled().inspect(|&soon| self.jobs.lanes.prefetch(soon));
        self.enter_phase(slot);
        slot
    }

    /// It dates from when its transaction was `saved`, or a retry would be late by however long that was in doubt.
    pub(super) fn add_lost_job<'a>(&mut self, encoded: Section<'a, JobView<'a>>, source: &Bytes, saved: Saved) {
        let job = encoded.open();
        let slot = self.insert_job(&job, source.slice_ref(encoded.bytes), None, |row| row.saved = saved);
        self.lose_new_job(slot);
    }

    fn lose_job(&mut self, slot: Slot) {
        let error = SmolStr::new_static("the cluster was restored from a backup, and this may have run since");
        let submission = self.jobs.rows[slot].for_the_record();
        self.finish_job(slot, JobState::Lost(submission), Some(error));
    }

    /// Likewise, and counts it among [those that the restore has lost](Self::jobs_lost_by_restore).
    pub(super) fn lose_by_restore(&mut self, slot: Slot) {
        self.restoration_mut().lost_jobs += 1;
        self.lose_job(slot);
    }

    /// For a job that the backup did not have yet. Cluster version 5 counts none of those.
    pub(super) fn lose_new_job(&mut self, slot: Slot) {
        if self.versions().current >= ClusterVersion::SIXTH { self.lose_by_restore(slot) } else { self.lose_job(slot) }
    }

    pub(super) fn restore_jobs(&mut self, table: Table<Job>, keys: ConcurrencyRows, shelf: ShelfRows) {
        self.queues.set_checked_origin(&self.jobs.lanes, self.checked_origin());
        self.jobs.concurrency = ConcurrencyKeys::restore(keys);
        self.jobs.rows = Rows::restore(table);
        for slot in self.jobs.rows.slots_by_age() {
            let job = &mut self.jobs.rows[slot];
            job.queue = self.queues.open(job.view().queue, self.head.counters.token);
            self.enter_phase(slot);
            self.enter_line_as_held(slot);
        }
        self.restore_shelf(shelf);
    }

    fn enter_phase(&mut self, slot: Slot) {
        let Jobs { rows, lanes, deadlines, concurrency, holds, by_token, bytes, error_bytes, .. } = &mut self.jobs;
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
            Phase::Offered { worker, .. } => {
                self.queues.count_in(job.queue, NotReady::Offered);
                self.workers.occupy(*worker, None, slot, job);
            }
            Phase::Running(attempt) => {
                self.queues.count_in(job.queue, NotReady::Running);
                self.workers.occupy(attempt.worker, Some(attempt.dispatch), slot, job);
                if let Some(deadline) = attempt.deadline {
                    lanes.put(deadlines, Rank::by_time(deadline.at, job.serial), slot);
                }
                if job.has_alias() {
                    by_token.insert(attempt.token, slot);
                }
            }
            Phase::Delayed { until } => {
                self.queues.count_in(job.queue, NotReady::Delayed);
                self.queues.put(lanes, job.queue, lane_of_delay(*until), Rank::by_time(*until, job.serial), slot);
                concurrency.enter_line(job, slot);
            }
            Phase::Scheduled { at } => {
                self.queues.count_in(job.queue, NotReady::Delayed);
                self.queues.put(lanes, job.queue, LaneKind::Timers(Clock::Wall), Rank::by_wall(*at, job.serial), slot);
                concurrency.enter_line(job, slot);
            }
            Phase::Blocked(place, _) => {
                self.queues.count_in(job.queue, NotReady::Blocked);
                self.queues.put(lanes, job.queue, LaneKind::Blocked, place.rank(), slot);
                concurrency.enter_line(job, slot);
            }
            Phase::Held { transaction, .. } => {
                concurrency.enter_line(job, slot);
                self.queues.count_in(job.queue, NotReady::Delayed);
                self.queues.hold(job.queue, job.bytes());
                holds.add(lanes, *transaction, job.serial, slot);
            }
        }
    }

    fn leave_phase(&mut self, slot: Slot) {
        let Jobs { rows, lanes, deadlines, concurrency, holds, by_token, bytes, error_bytes, .. } = &mut self.jobs;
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
            Phase::Offered { worker, .. } => {
                self.queues.count_out(job.queue, NotReady::Offered);
                self.workers.vacate(*worker, None, job);
            }
            Phase::Running(attempt) => {
                if self.queues.count_out(job.queue, NotReady::Running) {
                    self.workers.pools_mut().check_queue_later(job.queue, &mut self.queues);
                }
                self.workers.vacate(attempt.worker, Some(attempt.dispatch), job);
                if attempt.deadline.is_some() {
                    lanes.remove(deadlines, slot);
                }
                if job.has_alias() {
                    by_token.remove(&attempt.token);
                }
            }
            Phase::Delayed { until } => {
                self.queues.count_out(job.queue, NotReady::Delayed);
                self.queues.remove(lanes, job.queue, lane_of_delay(*until), slot);
                concurrency.leave_line(job);
            }
            Phase::Scheduled { .. } => {
                self.queues.count_out(job.queue, NotReady::Delayed);
                self.queues.remove(lanes, job.queue, LaneKind::Timers(Clock::Wall), slot);
                concurrency.leave_line(job);
            }
            Phase::Blocked(..) => {
                self.queues.count_out(job.queue, NotReady::Blocked);
                self.queues.remove(lanes, job.queue, LaneKind::Blocked, slot);
                concurrency.leave_line(job);
            }
            Phase::Held { transaction, .. } => {
                concurrency.leave_line(job);
                self.queues.count_out(job.queue, NotReady::Delayed);
                self.queues.end_hold(job.queue, job.bytes());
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

    fn set_phase(&mut self, slot: Slot, phase: Phase) {
        self.change_job(slot, |job| job.phase = phase);
    }

    fn finish_job(&mut self, slot: Slot, state: JobState, error: Option<SmolStr>) {
        self.forget_lapse_of(self.jobs.rows[slot].id);
        self.leave_phase(slot);
        self.head.annals.tally.count_job(&state);
        let job = &self.jobs.rows[slot];
        let Job { id, fingerprint, queue, saved, started, .. } = *job;
        let key_use = job.key_use();
        let mut status = job.status(state, self.queues.name(queue), error);
        if status.state.dead_letter().is_some() {
            self.queues.failures_mut(queue).jobs += 1;
            status.errors = job.errors();
        }

        self.stop_holding(slot);
        self.jobs.rows.remove(slot);
        self.queues.close_if_empty(queue);
        self.finish(id, fingerprint, Status::Job(status), saved, started);
        self.supersede_attempt_of(id);
        if let Some((key, key_use)) = key_use {
            self.leave_key(key, key_use);
        }
    }

    fn finish_as_cancelled(&mut self, slot: Slot) {
        let error = self.jobs.rows[slot].error.clone();
        self.finish_job(slot, JobState::Cancelled, error);
    }

    pub(super) fn cancel(&mut self, id: KeyId) -> Verdict {
        let Some(slot) = self.jobs.rows.find(id) else { return Verdict::NotOpen };
        match self.jobs.rows[slot].phase {
            Phase::Running(_) => self.end_attempt(slot, Ending::Cancelled),
            Phase::Offered { offer, .. } => {
                self.end_offer(offer);
                self.finish_as_cancelled(slot);
            }
            Phase::Held { transaction, .. } if self.is_in_doubt(transaction) => {
                let detail = "a transaction that is in doubt may have completed this job, which will not run again; \
                              see `gavel cluster doubts`";
                return Verdict::Refused(Refusal::new(Code::Invalid, detail));
            }
            _ => self.finish_as_cancelled(slot),
        }
        Verdict::Done
    }

    /// In memory and on the shelf.
    pub fn open_jobs(&self) -> usize {
        self.jobs.rows.len() + self.shelved_jobs()
    }

    /// The memory of those that are not on the shelf.
    pub fn job_bytes(&self) -> usize {
        self.jobs.bytes
    }
}
