//! A job's life: delayed, ready, running, and then finished or delayed again.

use std::{collections::BTreeSet, time::Duration};

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use super::{
    Dispatch, Effect, Ending, KeyCheck, Open, ROW_BYTES, Saved, State, Verdict,
    table::{Slot, Table},
};
use crate::{
    Completion, HashMap, JobSpec, JobState, JobStatus, KeyId, Keyed, LogTime, Milestone, Names, Retries, Sequence,
    SessionId, Status, Token, UnixMillis,
};

const LONGEST_BACKOFF: Duration = Duration::from_secs(3600);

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
    deadline: Option<LogTime>,
    pin: Option<Pin>,
}

/// An undecided transaction may complete the attempt, so nothing else can end it yet.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Pin {
    /// How it ends if the transaction aborts.
    deferred: Option<Ending>,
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
    pub(super) by_key: HashMap<KeyId, Slot>,
    /// The ends of delays, and the deadlines of attempts.
    timers: BTreeSet<(LogTime, u64, Slot)>,
    bytes: usize,
}

impl Job {
    pub(super) fn bytes(&self) -> usize {
        self.submission.spec.payload.len() + ROW_BYTES
    }

    fn timer(&self, slot: Slot) -> Option<(LogTime, u64, Slot)> {
        let due = match &self.phase {
            Phase::Delayed { until } => *until,
            Phase::Ready => return None,
            Phase::Running(attempt) => attempt.deadline?,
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

    pub(super) fn next_timer(&self) -> Option<LogTime> {
        self.timers.first().map(|&(due, ..)| due)
    }

    fn attempt(&mut self, slot: Slot) -> Option<&mut Attempt> {
        if let Phase::Running(attempt) = &mut self.rows[slot].phase { Some(attempt) } else { None }
    }
}

impl State {
    pub(super) fn enqueue(&mut self, job: Keyed<JobSpec>, check: KeyCheck) -> Verdict {
        if let Err(why) = self.check_free(job.id, check.through) {
            return why.verdict(&job);
        }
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

    fn lose_job(&mut self, slot: Slot) {
        let job = &mut self.jobs.rows[slot];
        job.error = Some(SmolStr::new_static("the cluster was restored from a backup, and this may have run since"));
        let submission = job.for_the_record();
        self.finish_job(slot, JobState::Lost(submission));
    }

    /// After a restore, any job may have run, unless its delay lasts beyond `safe_after`.
    pub(super) fn lose_open_jobs(&mut self, rerun: bool, safe_after: LogTime) {
        for slot in self.jobs.rows.slots_by(|job| job.serial) {
            let job = &self.jobs.rows[slot];
            // A job that was waiting may have had an attempt since.
            let made = job.attempts.saturating_add(u32::from(!matches!(job.phase, Phase::Running(_))));
            let may_rerun =
                rerun && matches!(job.submission.spec.retries, Retries::UpTo { attempts, .. } if made < attempts);
            match job.phase {
                Phase::Delayed { until } if until > safe_after => {}
                Phase::Delayed { .. } | Phase::Ready if may_rerun => {}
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
        self.jobs.bytes += job.bytes();
        self.queues.ensure(&job.submission.spec.queue, self.head.counters.token);
        self.enter_phase(slot);
    }

    fn enter_phase(&mut self, slot: Slot) {
        let job = &self.jobs.rows[slot];
        self.jobs.timers.extend(job.timer(slot));
        self.queues.add(job, slot);
        if let Phase::Running(attempt) = &job.phase {
            self.workers.occupy(attempt.worker, attempt.dispatch, slot);
        }
    }

    fn leave_phase(&mut self, slot: Slot) {
        let job = &self.jobs.rows[slot];
        if let Some(timer) = job.timer(slot) {
            self.jobs.timers.remove(&timer);
        }
        self.queues.remove(job, slot);
        if let Phase::Running(attempt) = &job.phase {
            self.workers.vacate(attempt.worker, attempt.dispatch);
        }
    }

    fn set_phase(&mut self, slot: Slot, phase: Phase) {
        self.leave_phase(slot);
        self.jobs.rows[slot].phase = phase;
        self.enter_phase(slot);
    }

    fn set_attempt_deadline(&mut self, slot: Slot, deadline: Option<LogTime>) {
        if let Some(attempt) = self.jobs.attempt(slot).cloned() {
            self.set_phase(slot, Phase::Running(Attempt { deadline, ..attempt }));
        }
    }

    fn finish_job(&mut self, slot: Slot, state: JobState) {
        self.leave_phase(slot);
        let job = self.jobs.rows.remove(slot);
        let Keyed { id, fingerprint, spec, .. } = &job.submission;
        self.jobs.by_key.remove(id);
        self.jobs.bytes -= job.bytes();
        self.queues.drop_if_empty(&spec.queue);
        self.head.annals.tally.count_job(&state);
        self.finish(*id, *fingerprint, Status::Job(job.status(state)), job.saved, job.started);
    }

    pub(super) fn start_attempt(&mut self, slot: Slot, worker: SessionId) {
        let token = self.head.counters.token.next();
        self.head.counters.token = token;
        let dispatch = self.workers.next_dispatch(worker, token);
        let job = &mut self.jobs.rows[slot];
        self.head.annals.tally.retries += u64::from(job.attempts > 0);
        job.attempts += 1;
        job.started = self.head.wall;
        let deadline = job.submission.spec.timeout.map(|timeout| self.head.time + timeout);
        self.set_phase(slot, Phase::Running(Attempt { token, worker, dispatch, deadline, pin: None }));

        let job = &self.jobs.rows[slot];
        self.queues.note_served(&job.submission.spec.queue, token);
        self.out.effects.extend([Effect::Dispatch(worker, dispatch), Effect::Underway(job.submission.id)]);
    }

    pub(super) fn end_attempt(&mut self, slot: Slot, ending: Ending) {
        let attempt = self.jobs.attempt(slot).expect("only a running job has an attempt to end");
        if let Some(pin) = &mut attempt.pin {
            match ending {
                Ending::Cancelled => pin.cancelled = true,
                ending => _ = pin.deferred.get_or_insert(ending),
            }
            return;
        }
        let is_workers_own = matches!(ending, Ending::Succeeded(_) | Ending::Failed { .. });
        let notice = if is_workers_own { Effect::Settle } else { Effect::Revoke };
        self.out.effects.push(notice(attempt.worker, attempt.dispatch));

        let job = &mut self.jobs.rows[slot];
        job.error = Some(match &ending {
            Ending::Succeeded(result) => {
                job.error = None;
                return self.finish_job(slot, JobState::Succeeded(result.clone()));
            }
            Ending::Cancelled => return self.finish_job(slot, JobState::Cancelled),
            Ending::Failed { error, .. } => error.clone(),
            Ending::TimedOut => SmolStr::new_static("the attempt timed out"),
            Ending::WorkerLost => SmolStr::new_static("the worker was lost"),
        });
        match job.backoff(&ending) {
            Some(backoff) => self.set_phase(slot, self.waiting(backoff)),
            None => {
                let may_have_run = !is_workers_own && job.submission.spec.retries == Retries::AtMostOnce;
                let state = if may_have_run { JobState::Lost } else { JobState::Failed };
                let submission = job.for_the_record();
                self.finish_job(slot, state(submission));
            }
        }
    }

    pub(super) fn cancel(&mut self, id: KeyId) {
        let Some(&slot) = self.jobs.by_key.get(&id) else { return };
        match self.jobs.rows[slot].phase {
            Phase::Running(_) => self.end_attempt(slot, Ending::Cancelled),
            Phase::Delayed { .. } | Phase::Ready => self.finish_job(slot, JobState::Cancelled),
        }
    }

    pub(super) fn pin_attempt(&mut self, completion: &Completion, by: Option<&Names>) -> Pinning {
        let slot = self.jobs.by_key.get(&completion.job).copied();
        match slot.and_then(|slot| self.jobs.attempt(slot)).filter(|attempt| attempt.token == completion.token) {
            None => Pinning::Stale,
            Some(Attempt { pin: Some(_), .. }) => Pinning::Taken,
            Some(Attempt { worker, .. }) if by.is_some_and(|by| !self.workers.is_among(*worker, by)) => {
                Pinning::Foreign
            }
            Some(Attempt { pin, .. }) => {
                *pin = Some(Pin::default());
                Pinning::Pinned
            }
        }
    }

    pub(super) fn unpin_attempt(&mut self, completion: Completion, committed: bool) {
        let slot = self.jobs.by_key[&completion.job];
        let pin = self.jobs.attempt(slot).and_then(|attempt| attempt.pin.take()).expect("a pinned attempt stays");
        let ending = match pin {
            _ if committed => Ending::Succeeded(completion.result),
            Pin { deferred: Some(success @ Ending::Succeeded(_)), .. } => success,
            Pin { cancelled: true, .. } => Ending::Cancelled,
            Pin { deferred: Some(ending), .. } => ending,
            Pin { deferred: None, .. } => return,
        };
        self.end_attempt(slot, ending);
    }

    pub(super) fn run_job_timers(&mut self) {
        while let Some(&(due, _, slot)) = self.jobs.timers.first()
            && due <= self.time()
        {
            let job = &self.jobs.rows[slot];
            match (&job.phase, job.submission.spec.timeout.map(|timeout| self.head.deadlines_restarted + timeout)) {
                (Phase::Running(_), Some(restarted)) if restarted > due => {
                    self.set_attempt_deadline(slot, Some(restarted))
                }
                (Phase::Running(_), _) => {
                    // A pinned attempt outlives its deadline, which must not fire again.
                    self.set_attempt_deadline(slot, None);
                    self.end_attempt(slot, Ending::TimedOut);
                }
                _ => self.set_phase(slot, Phase::Ready),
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
