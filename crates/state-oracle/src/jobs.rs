//! A job's life: held, delayed, ready, running, and then finished or delayed again.

mod attempts;
mod holds;
pub(crate) mod resolutions;
mod setbacks;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gavel_types::{
    Chain, HashMap, JobSpec, JobState, JobStatus, KeyId, Keyed, LogTime, Milestone, Retries, Sequence, SessionId,
    Spelling, Status, Token, UnixMillis,
};
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use attempts::Pin;
pub(super) use attempts::{Pinning, shorten};
pub(super) use holds::Release;
pub(super) use setbacks::{Circumstances, Setbacks};

use super::{
    Dispatch, Ending, KeyCheck, Open, ROW_BYTES, Saved, State, Verdict,
    budget::Budget,
    deadline::Deadline,
    key_bytes,
    key_index::KeyIndex,
    keys,
    table::{Slot, Table},
};

/// How long after an election or a stall an attempt has at least, to report a result that could not be heard meanwhile.
const GRACE: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Job {
    /// Its place in the order of arrival.
    pub(super) serial: u64,
    pub(super) submission: Keyed<JobSpec>,
    pub(super) saved: Saved,
    /// How often it has been dispatched, whether or not that counted against its limit.
    attempts: u32,
    /// When the latest attempt started or, until one has, when the job was saved.
    pub(super) started: UnixMillis,
    /// Why the latest attempt failed.
    error: Option<SmolStr>,
    pub(super) phase: Phase,
    /// Set if it is a retry of another job.
    #[serde(default)]
    chain: Option<Box<Chain>>,
    #[serde(default)]
    setbacks: Option<Box<Setbacks>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Phase {
    Delayed {
        until: LogTime,
    },
    Ready,
    Running(Attempt),
    /// Some shard has yet to apply the commit that enqueued it. Its delay runs meanwhile.
    Held {
        transaction: KeyId,
        until: LogTime,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Attempt {
    pub(super) token: Token,
    pub(super) worker: SessionId,
    dispatch: Sequence,
    deadline: Option<Deadline>,
    pin: Option<Pin>,
}

#[derive(Debug, Default)]
pub(super) struct Jobs {
    pub(super) rows: Table<Job>,
    pub(super) by_key: KeyIndex<Slot>,
    /// The ends of delays, and the deadlines of attempts.
    timers: BTreeSet<(LogTime, u64, Slot)>,
    /// Those that are held, by their transactions and serials.
    held: BTreeMap<(KeyId, u64), Slot>,
    /// The running jobs that a completion cannot find by their ids: see [`Job::has_alias`].
    by_token: HashMap<Token, Slot>,
    bytes: usize,
    /// The part of `bytes` that is errors.
    error_bytes: usize,
}

impl Job {
    /// The memory that it holds, which counts as backlog.
    pub(super) fn bytes(&self) -> usize {
        let deferred = self.attempt().and_then(|attempt| attempt.pin.as_ref()).map_or(0, Pin::bytes);
        let first_key = self.chain.as_ref().map_or(0, |chain| key_bytes(&chain.first_key));
        submission_bytes(&self.submission) + self.error_bytes() + deferred + first_key
    }

    /// For a retry of format 4, whose handler was to be given the retry's own key. One that has been given it keeps it.
    pub(super) fn join_chain_if_unstarted(&mut self) {
        let repeated = self.submission.spec.retry_of.clone().filter(|_| self.attempts == 0);
        self.chain = repeated.map(|key| Box::new(Chain { first_key: *key, earlier_attempts: 0 }));
    }

    fn handlers_key(&self) -> &str {
        self.chain.as_ref().map_or(&self.submission.key, |chain| &chain.first_key)
    }

    /// Whether the key that its handler is given may have another id than the job. A retry's is the first job's key,
    /// and format 4 did not fold a key's case.
    fn has_alias(&self) -> bool {
        self.chain.is_some() || Spelling::Standard.of(&self.submission.key) != self.submission.key.as_str()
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
            Phase::Ready | Phase::Held { .. } => return None,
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
        let chain = self.chain.as_deref();
        Dispatch {
            number: attempt.dispatch,
            job: key.clone(),
            first_job: chain.map(|chain| Box::new(chain.first_key.clone())),
            queue: spec.queue.clone(),
            payload: spec.payload.clone(),
            attempt: self.attempts.saturating_add(chain.map_or(0, |chain| chain.earlier_attempts)),
            token: attempt.token,
            trace: trace.clone(),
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

    pub(super) fn next_timer(&self) -> Option<LogTime> {
        self.timers.first().map(|&(due, ..)| due)
    }
}

impl State {
    pub(super) fn job_status(&self, id: KeyId) -> Option<JobStatus> {
        let job = &self.jobs.rows[*self.jobs.by_key.get(&id)?];
        Some(job.status(match job.phase {
            Phase::Delayed { .. } | Phase::Ready => JobState::Waiting,
            Phase::Running(_) => JobState::Running,
            Phase::Held { transaction, .. } => JobState::Held(self.shards_awaited_by(transaction)),
        }))
    }

    pub(super) fn enqueue(&mut self, job: Keyed<JobSpec>, check: KeyCheck) -> Verdict {
        let is_free = self.check_free(&job, check.through, check.origin);
        if let Err(why) = is_free.and_then(|()| keys::check_form(&job.key)) {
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
        self.insert_job(submission, phase, None)
    }

    fn insert_job(&mut self, submission: Keyed<JobSpec>, phase: Phase, chain: Option<Box<Chain>>) -> Slot {
        let saved = self.saved_now();
        let job = Job {
            serial: self.next_operation(),
            submission,
            saved,
            attempts: 0,
            started: saved.at,
            error: None,
            phase,
            chain,
            setbacks: None,
        };
        let slot = self.jobs.rows.insert(job);
        self.index_job(slot);
        slot
    }

    /// It dates from when its transaction was `saved`, or a retry would be late by however long that was in doubt.
    pub(super) fn add_lost_job(&mut self, submission: Keyed<JobSpec>, saved: Saved) {
        let slot = self.add_job(submission);
        self.jobs.rows[slot].saved = saved;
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
            let made = job.charged_attempts().saturating_add(u32::from(!matches!(job.phase, Phase::Running(_))));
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
        match &job.phase {
            Phase::Running(attempt) => {
                self.workers.occupy(attempt.worker, attempt.dispatch, slot, job.company_limit());
                self.jobs.by_token.extend(job.has_alias().then_some((attempt.token, slot)));
            }
            Phase::Held { transaction, .. } => _ = self.jobs.held.insert((*transaction, job.serial), slot),
            Phase::Delayed { .. } | Phase::Ready => {}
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
        match &job.phase {
            Phase::Running(attempt) => {
                self.workers.vacate(attempt.worker, attempt.dispatch, job.company_limit());
                self.jobs.by_token.remove(&attempt.token);
            }
            Phase::Held { transaction, .. } => _ = self.jobs.held.remove(&(*transaction, job.serial)),
            Phase::Delayed { .. } | Phase::Ready => {}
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

    fn finish_job(&mut self, slot: Slot, state: JobState, error: Option<SmolStr>) {
        self.leave_phase(slot);
        let job = Job { error, ..self.jobs.rows.remove(slot) };
        let Keyed { id, fingerprint, spec, .. } = &job.submission;
        self.jobs.by_key.remove(id);
        self.stop_holding(job.serial);
        self.queues.drop_if_empty(&spec.queue);
        self.head.annals.tally.count_job(&state);
        self.finish(*id, *fingerprint, Status::Job(job.status(state)), job.saved, job.started);
    }

    fn finish_as_cancelled(&mut self, slot: Slot) {
        let error = self.jobs.rows[slot].error.clone();
        self.finish_job(slot, JobState::Cancelled, error);
    }

    pub(super) fn cancel(&mut self, id: KeyId) -> Verdict {
        let Some(&slot) = self.jobs.by_key.get(&id) else { return Verdict::NotOpen };
        match self.jobs.rows[slot].phase {
            Phase::Running(_) => self.end_attempt(slot, Ending::Cancelled),
            Phase::Delayed { .. } | Phase::Ready | Phase::Held { .. } => self.finish_as_cancelled(slot),
        }
        Verdict::Done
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
