//! A job's life: delayed, ready, running, and then finished or delayed again.

use std::{collections::BTreeSet, time::Duration};

use gavel_types::{
    Completion, JobSpec, JobState, JobStatus, KeyId, Keyed, LogTime, Milestone, Names, Retries, Sequence, SessionId,
    Status, Token, UnixMillis,
};
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use super::{
    Dispatch, Effect, Ending, KeyCheck, Open, ROW_BYTES, Saved, State, Verdict,
    budget::Budget,
    deadline::Deadline,
    key_bytes,
    key_index::KeyIndex,
    keys,
    table::{Slot, Table},
};

const LONGEST_BACKOFF: Duration = Duration::from_secs(3600);
/// How long after an election or a stall an attempt has at least, to report a result that could not be heard meanwhile.
const GRACE: Duration = Duration::from_secs(2);
/// How much is kept of a waiting job's error once errors have used up their share of memory.
const SHORT_ERROR_BYTES: usize = 128;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Job {
    /// Its place in the order of arrival.
    pub(super) serial: u64,
    pub(super) submission: Keyed<JobSpec>,
    pub(super) saved: Saved,
    attempts: u32,
    /// When the latest attempt started or, until one has, when the job was saved.
    pub(super) started: UnixMillis,
    /// Why the latest attempt failed.
    error: Option<SmolStr>,
    pub(super) phase: Phase,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Phase {
    Delayed { until: LogTime },
    Ready,
    Running(Attempt),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Attempt {
    pub(super) token: Token,
    pub(super) worker: SessionId,
    dispatch: Sequence,
    deadline: Option<Deadline>,
    pin: Option<Pin>,
}

/// An undecided transaction may complete the attempt, so nothing else can end it yet.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Pin {
    /// How it ends if the transaction aborts.
    deferred: Option<Ending>,
    /// The worker has reported an ending that there was no room to keep. It holds that until the attempt is settled.
    is_ending_owed: bool,
    cancelled: bool,
}

pub(super) enum Pinning {
    Pinned,
    /// Another transaction has pinned it.
    Taken,
    /// It is not the job's current attempt.
    Stale,
    /// It is not one of the given workers'.
    Foreign,
}

#[derive(Debug, Default)]
pub(super) struct Jobs {
    pub(super) rows: Table<Job>,
    pub(super) by_key: KeyIndex<Slot>,
    /// The ends of delays, and the deadlines of attempts.
    timers: BTreeSet<(LogTime, u64, Slot)>,
    bytes: usize,
    /// The part of `bytes` that is errors.
    error_bytes: usize,
}

impl Job {
    /// The memory that it holds, which counts as backlog.
    pub(super) fn bytes(&self) -> usize {
        let deferred = match &self.phase {
            Phase::Running(Attempt { pin: Some(Pin { deferred: Some(ending), .. }), .. }) => ending.bytes(),
            _ => 0,
        };
        submission_bytes(&self.submission) + self.error_bytes() + deferred
    }

    fn error_bytes(&self) -> usize {
        self.error.as_ref().map_or(0, SmolStr::len)
    }

    fn attempt(&self) -> Option<&Attempt> {
        if let Phase::Running(attempt) = &self.phase { Some(attempt) } else { None }
    }

    fn timer(&self, slot: Slot) -> Option<(LogTime, u64, Slot)> {
        let due = match &self.phase {
            Phase::Delayed { until } => *until,
            Phase::Ready => return None,
            Phase::Running(attempt) => attempt.deadline?.at,
        };
        Some((due, self.serial, slot))
    }

    fn status(&self, state: JobState) -> JobStatus {
        let JobSpec { queue, retry_of, .. } = &self.submission.spec;
        JobStatus {
            state,
            queue: queue.clone(),
            attempts: self.attempts,
            error: self.error.clone(),
            retry_of: retry_of.clone(),
        }
    }

    /// Its submission, as a failed or lost job's record keeps it.
    fn for_the_record(&self) -> Box<Keyed<JobSpec>> {
        Box::new(Keyed { trace: None, ..self.submission.clone() })
    }

    pub(super) fn dispatch(&self) -> Dispatch {
        let Phase::Running(attempt) = &self.phase else { unreachable!("only a running job is dispatched") };
        let Keyed { key, spec, trace, .. } = &self.submission;
        Dispatch {
            number: attempt.dispatch,
            job: key.clone(),
            queue: spec.queue.clone(),
            payload: spec.payload.clone(),
            attempt: self.attempts,
            token: attempt.token,
            trace: trace.clone(),
        }
    }

    /// How long to wait before another attempt, if there is to be one.
    fn backoff(&self, ending: &Ending) -> Option<Duration> {
        let Retries::UpTo { attempts, backoff } = self.submission.spec.retries else { return None };
        match ending {
            _ if self.attempts >= attempts => None,
            Ending::Failed { permanent: true, .. } => None,
            // The job is not to blame.
            Ending::WorkerLost => Some(Duration::ZERO),
            _ => {
                let doubled = backoff.saturating_mul(2u32.saturating_pow(self.attempts - 1));
                let wait = doubled.min(LONGEST_BACKOFF.max(backoff));
                // Up to a quarter more, from the key's hash, so that jobs that failed together do not return together.
                Some(wait.saturating_add(wait / 1024 * u32::from(self.submission.id.0[15])))
            }
        }
    }
}

impl Ending {
    fn bytes(&self) -> usize {
        match self {
            Self::Succeeded(result) => result.len(),
            Self::Failed { error, .. } => error.len(),
            Self::TimedOut | Self::WorkerLost | Self::Cancelled => 0,
        }
    }
}

/// The memory that a job holds from the moment that it is submitted.
pub(super) fn submission_bytes(Keyed { key, spec, .. }: &Keyed<JobSpec>) -> usize {
    ROW_BYTES + spec.payload.len() + key_bytes(key) + spec.retry_of.as_deref().map_or(0, key_bytes)
}

impl Jobs {
    pub(super) fn open(&self, id: KeyId) -> Option<Open> {
        let job = &self.rows[*self.by_key.get(&id)?];
        let milestone = if job.attempts > 0 { Milestone::Underway } else { Milestone::Saved };
        Some(Open { fingerprint: job.submission.fingerprint, milestone })
    }

    pub(super) fn status(&self, id: KeyId) -> Option<JobStatus> {
        let job = &self.rows[*self.by_key.get(&id)?];
        Some(job.status(if matches!(job.phase, Phase::Running(_)) { JobState::Running } else { JobState::Waiting }))
    }

    /// The job that this would complete, if it names the current attempt.
    pub(super) fn running(&self, completion: &Completion) -> Option<&Keyed<JobSpec>> {
        let job = &self.rows[*self.by_key.get(&completion.job)?];
        (job.attempt()?.token == completion.token).then_some(&job.submission)
    }

    pub(super) fn next_timer(&self) -> Option<LogTime> {
        self.timers.first().map(|&(due, ..)| due)
    }
}

impl State {
    pub(super) fn enqueue(&mut self, job: Keyed<JobSpec>, check: KeyCheck) -> Verdict {
        // A stored job can be retried under a key that is made from its own, whatever that begins with.
        let is_stored = job.spec.retry_of.as_ref().is_some_and(|original| job.key.starts_with(original.as_str()));
        let is_free = self.check_free(&job, check.through, check.origin);
        if let Err(why) = is_free.and_then(|()| if is_stored { Ok(()) } else { keys::check_form(&job.key) }) {
            return why.into();
        }
        if let Err(refusal) = self.admit_job(&job.spec) {
            return Verdict::Refused(refusal);
        }
        self.note_accepted(job.id);
        self.add_job(job);
        Verdict::Accepted
    }

    pub(super) fn add_job(&mut self, submission: Keyed<JobSpec>) -> Slot {
        let phase = self.waiting(submission.spec.delay);
        let saved = self.saved_now();
        let job = Job {
            serial: self.next_operation(),
            submission,
            saved,
            attempts: 0,
            started: saved.at,
            error: None,
            phase,
        };
        let slot = self.jobs.rows.insert(job);
        self.index_job(slot);
        slot
    }

    pub(super) fn add_lost_job(&mut self, submission: Keyed<JobSpec>) {
        let slot = self.add_job(submission);
        self.lose_job(slot);
    }

    pub(super) fn lose_job(&mut self, slot: Slot) {
        let error = SmolStr::new_static("the cluster was restored from a backup, and this may have run since");
        let submission = self.jobs.rows[slot].for_the_record();
        self.finish_job(slot, JobState::Lost(submission), Some(error));
    }

    /// After a restore, any job may have run, unless its delay has yet to end.
    pub(super) fn lose_open_jobs(&mut self, rerun: bool) {
        for slot in self.jobs.rows.slots_by(|job| job.serial) {
            let job = &self.jobs.rows[slot];
            // A job that was waiting may have had an attempt since.
            let made = job.attempts.saturating_add(u32::from(!matches!(job.phase, Phase::Running(_))));
            let may_rerun =
                rerun && matches!(job.submission.spec.retries, Retries::UpTo { attempts, .. } if made < attempts);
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

    pub(super) fn index_job(&mut self, slot: Slot) {
        let job = &self.jobs.rows[slot];
        self.jobs.by_key.insert(job.submission.id, slot);
        self.queues.ensure(&job.submission.spec.queue, self.head.counters.token);
        self.enter_phase(slot);
    }

    fn enter_phase(&mut self, slot: Slot) {
        let job = &self.jobs.rows[slot];
        self.jobs.timers.extend(job.timer(slot));
        self.jobs.bytes += job.bytes();
        self.jobs.error_bytes += job.error_bytes();
        if self.queues.add(job, slot) {
            self.workers.pools.check_queue_later(&job.submission.spec.queue);
        }
        if let Phase::Running(attempt) = &job.phase {
            self.workers.occupy(attempt.worker, attempt.dispatch, slot);
        }
    }

    fn leave_phase(&mut self, slot: Slot) {
        let job = &self.jobs.rows[slot];
        if let Some(timer) = job.timer(slot) {
            self.jobs.timers.remove(&timer);
        }
        self.jobs.bytes -= job.bytes();
        self.jobs.error_bytes -= job.error_bytes();
        self.queues.remove(job, slot);
        if let Phase::Running(attempt) = &job.phase {
            self.workers.vacate(attempt.worker, attempt.dispatch);
        }
    }

    /// Changes a job's phase or size, and keeps the indexes and totals true.
    fn change_job(&mut self, slot: Slot, change: impl FnOnce(&mut Job)) {
        self.leave_phase(slot);
        change(&mut self.jobs.rows[slot]);
        self.enter_phase(slot);
    }

    pub(super) fn set_phase(&mut self, slot: Slot, phase: Phase) {
        self.change_job(slot, |job| job.phase = phase);
    }

    fn change_attempt(&mut self, slot: Slot, change: impl FnOnce(&mut Attempt)) {
        self.change_job(slot, |job| match &mut job.phase {
            Phase::Running(attempt) => change(attempt),
            Phase::Delayed { .. } | Phase::Ready => unreachable!("only a running job has an attempt"),
        });
    }

    fn finish_job(&mut self, slot: Slot, state: JobState, error: Option<SmolStr>) {
        self.leave_phase(slot);
        let job = Job { error, ..self.jobs.rows.remove(slot) };
        let Keyed { id, fingerprint, spec, .. } = &job.submission;
        self.jobs.by_key.remove(id);
        self.queues.drop_if_empty(&spec.queue);
        self.head.annals.tally.count_job(&state);
        self.finish(*id, *fingerprint, Status::Job(job.status(state)), job.saved, job.started);
    }

    fn finish_as_cancelled(&mut self, slot: Slot) {
        let error = self.jobs.rows[slot].error.clone();
        self.finish_job(slot, JobState::Cancelled, error);
    }

    pub(super) fn start_attempt(&mut self, slot: Slot, worker: SessionId) {
        let token = self.head.counters.token.next();
        self.head.counters.token = token;
        let dispatch = self.workers.next_dispatch(worker, token);
        let job = &mut self.jobs.rows[slot];
        self.head.annals.tally.retries += u64::from(job.attempts > 0);
        job.attempts += 1;
        job.started = self.head.wall;
        let deadline = job.submission.spec.timeout.map(|timeout| self.head.outages.deadline(self.head.time + timeout));
        self.set_phase(slot, Phase::Running(Attempt { token, worker, dispatch, deadline, pin: None }));

        let job = &self.jobs.rows[slot];
        self.queues.note_served(&job.submission.spec.queue, token);
        self.out.effects.extend([Effect::Dispatch(worker, dispatch), Effect::Underway(job.submission.id)]);
    }

    pub(super) fn end_attempt(&mut self, slot: Slot, ending: Ending) {
        let job = &self.jobs.rows[slot];
        let attempt = job.attempt().expect("only a running job has an attempt to end");
        if attempt.pin.is_some() {
            return self.defer_ending(slot, ending);
        }
        let is_workers_own = matches!(ending, Ending::Succeeded(_) | Ending::Failed { .. });
        let notice = if is_workers_own { Effect::Settle } else { Effect::Revoke };
        self.out.effects.push(notice(attempt.worker, attempt.dispatch));

        let error = match &ending {
            Ending::Succeeded(result) => return self.finish_job(slot, JobState::Succeeded(result.clone()), None),
            Ending::Cancelled => return self.finish_as_cancelled(slot),
            Ending::Failed { error, .. } => error.clone(),
            Ending::TimedOut => SmolStr::new_static("the attempt timed out"),
            Ending::WorkerLost => SmolStr::new_static("the worker was lost"),
        };
        match job.backoff(&ending) {
            Some(backoff) => self.retry_later(slot, backoff, error),
            None => {
                let may_have_run = !is_workers_own && job.submission.spec.retries == Retries::AtMostOnce;
                let state = if may_have_run { JobState::Lost } else { JobState::Failed };
                self.finish_job(slot, state(job.for_the_record()), Some(error));
            }
        }
    }

    fn defer_ending(&mut self, slot: Slot, ending: Ending) {
        // To set room aside for the largest in every transaction would leave little else.
        let fits = ending.bytes() <= ROW_BYTES || self.jobs.bytes + ending.bytes() <= self.head.settings.backlog_bytes;
        self.change_attempt(slot, |attempt| {
            let pin = attempt.pin.as_mut().expect("the attempt is pinned");
            match ending {
                Ending::Cancelled => pin.cancelled = true,
                ending if fits => _ = pin.deferred.get_or_insert(ending),
                _ => (pin.is_ending_owed, attempt.deadline) = (true, None),
            }
        });
    }

    /// The attempt ended in time, so its timeout starts afresh, and leaves its worker time to connect again.
    fn ask_for_ending_again(&mut self, slot: Slot) {
        let job = &self.jobs.rows[slot];
        let timeout = job.submission.spec.timeout.map(|timeout| timeout.max(self.head.settings.worker_lease));
        let deadline = timeout.map(|timeout| self.head.outages.deadline(self.time() + timeout));
        self.out.effects.extend(job.attempt().map(|attempt| Effect::RepeatEndings(attempt.worker)));
        self.change_attempt(slot, |attempt| attempt.deadline = deadline);
    }

    /// A report cannot be refused, and an error can be eight times the size of the job that was admitted. So when a
    /// whole backlog fails, only shortening the errors keeps it inside its memory.
    fn retry_later(&mut self, slot: Slot, backoff: Duration, mut error: SmolStr) {
        let others = self.jobs.error_bytes - self.jobs.rows[slot].error_bytes();
        if error.len() > SHORT_ERROR_BYTES && others + error.len() > self.head.settings.job_error_bytes {
            let start = &error[..error.floor_char_boundary(SHORT_ERROR_BYTES - "...".len())];
            error = format!("{start}...").into();
        }

        let phase = self.waiting(backoff);
        self.change_job(slot, |job| {
            job.error = Some(error);
            job.phase = phase;
        });
    }

    pub(super) fn cancel(&mut self, id: KeyId) -> Verdict {
        let Some(&slot) = self.jobs.by_key.get(&id) else { return Verdict::NotOpen };
        match self.jobs.rows[slot].phase {
            Phase::Running(_) => self.end_attempt(slot, Ending::Cancelled),
            Phase::Delayed { .. } | Phase::Ready => self.finish_as_cancelled(slot),
        }
        Verdict::Done
    }

    pub(super) fn pin_attempt(&mut self, completion: &Completion, by: Option<&Names>) -> Pinning {
        let Some(&slot) = self.jobs.by_key.get(&completion.job) else { return Pinning::Stale };
        let attempt = self.jobs.rows[slot].attempt().filter(|attempt| attempt.token == completion.token);
        let Some(attempt) = attempt else { return Pinning::Stale };
        if attempt.pin.is_some() {
            return Pinning::Taken;
        }
        // The attempt is over once its session is, although ending it may still be due work.
        if self.workers.holder(attempt.worker).is_none() {
            return Pinning::Stale;
        }
        if by.is_some_and(|by| !self.workers.is_among(attempt.worker, by)) {
            return Pinning::Foreign;
        }
        self.change_attempt(slot, |attempt| attempt.pin = Some(Pin::default()));
        Pinning::Pinned
    }

    pub(super) fn unpin_attempt(&mut self, completion: Completion, committed: bool) {
        let slot = self.jobs.by_key[&completion.job];
        let mut pin = None;
        self.change_attempt(slot, |attempt| pin = attempt.pin.take());
        let ending = match pin.expect("a pinned attempt stays") {
            _ if committed => Ending::Succeeded(completion.result),
            Pin { deferred: Some(success @ Ending::Succeeded(_)), .. } => success,
            Pin { cancelled: true, .. } => Ending::Cancelled,
            Pin { deferred: Some(ending), .. } => ending,
            Pin { is_ending_owed: true, .. } => return self.ask_for_ending_again(slot),
            Pin { deferred: None, .. } => return,
        };
        self.end_attempt(slot, ending);
    }

    pub(super) fn run_job_timers(&mut self, budget: &mut Budget) {
        while budget.has_room()
            && let Some(&(due, _, slot)) = self.jobs.timers.first()
            && due <= self.time()
        {
            budget.spend(1);
            let job = &self.jobs.rows[slot];
            let Some(deadline) = job.attempt().and_then(|attempt| attempt.deadline) else {
                self.set_phase(slot, Phase::Ready);
                continue;
            };
            let grace = job.submission.spec.timeout.unwrap_or_default().min(GRACE);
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
