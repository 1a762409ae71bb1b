//! How an attempt starts and ends, and how a transaction that would complete it holds its ending back.

use std::time::Duration;

use bytes::Bytes;
use gavel_types::{
    AttemptError, ClusterVersion, Completion, JobSpec, JobState, KeyId, Keyed, Names, QueueScope, Sequence, SessionId,
    Token,
};
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use super::{Attempt, Event, Jobs, Phase, Setbacks, Stage, setbacks::Fate};
use crate::{
    BulkId, Effect, Ending, OfferId, ROW_BYTES, State,
    collections::Slot,
    encoding::{CompletionView, JobView},
};

/// How much is kept of a waiting job's error once errors have used up their share of memory.
const SHORT_ERROR_BYTES: usize = 128;

/// An undecided transaction may complete the attempt, so nothing else can end it yet.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Pin {
    /// How it ends if the transaction aborts.
    deferred: Option<Ending>,
    /// The worker has reported an ending that there was no room to keep. It holds that until the attempt is settled.
    is_ending_owed: bool,
    cancelled: bool,
    /// The bulk change that cancelled it, if one did.
    #[serde(default)]
    cancelled_in: Option<BulkId>,
}

pub(crate) enum Pinning {
    Pinned,
    /// Another transaction has pinned it.
    Taken,
    /// It is not the job's current attempt.
    Stale,
    /// It is not one of the given workers'.
    Foreign,
}

impl Pin {
    pub(super) fn bytes(&self) -> usize {
        self.deferred.as_ref().map_or(0, Ending::bytes)
    }
}

impl Ending {
    /// That of an attempt whose worker was lost with so many.
    pub(crate) fn lost_among(attempts: u32) -> Self {
        if attempts > 1 { Self::WorkerLostAmong(attempts) } else { Self::WorkerLost }
    }

    fn bytes(&self) -> usize {
        if let Self::Succeeded(result) = self { result.len() } else { self.error().map_or(0, |error| error.len()) }
    }

    /// What people are told of an attempt that went wrong.
    pub(crate) fn error(&self) -> Option<SmolStr> {
        match self {
            Self::Succeeded(_) | Self::Cancelled | Self::Snoozed(_) => None,
            Self::Failed { error, .. } | Self::NotStarted(error) | Self::HandedBack(error) | Self::Unknown(error) => {
                Some(error.clone())
            }
            Self::TimedOut | Self::Overran => Some(SmolStr::new_static("the attempt timed out")),
            Self::WorkerLost | Self::WorkerLostAmong(_) => Some(SmolStr::new_static("the worker was lost")),
        }
    }

    /// For an ending that may be kept for long. A result shares its allocation with others.
    fn unshared(self) -> Self {
        if let Self::Succeeded(result) = &self { Self::Succeeded(Bytes::copy_from_slice(result)) } else { self }
    }

    fn is_workers_own(&self) -> bool {
        !matches!(self, Self::TimedOut | Self::Overran | Self::WorkerLost | Self::WorkerLostAmong(_) | Self::Cancelled)
    }
}

pub(crate) fn shorten(error: SmolStr) -> SmolStr {
    if error.len() <= SHORT_ERROR_BYTES {
        return error;
    }
    format!("{}...", &error[..error.floor_char_boundary(SHORT_ERROR_BYTES - "...".len())]).into()
}

impl Jobs {
    /// The job whose current attempt this names. A retry may be named by its own key, or by the first job's.
    fn completed_by(&self, completion: &CompletionView) -> Option<Slot> {
        let holds_token = |&slot: &Slot| self.rows[slot].attempt().is_some_and(|it| it.token == completion.token);
        let is_alias = |&slot: &Slot| self.rows[slot].is_called(completion.job);
        let named = self.rows.find(completion.job).filter(holds_token);
        named.or_else(|| self.by_token.get(&completion.token).copied().filter(is_alias))
    }

    pub(crate) fn is_pinned(&self, slot: Slot) -> bool {
        self.rows[slot].attempt().is_some_and(|attempt| attempt.pin.is_some())
    }

    pub(crate) fn running(&self, completion: &CompletionView) -> Option<JobView<'_>> {
        self.completed_by(completion).map(|slot| self.rows[slot].view())
    }
}

impl State {
    pub(super) fn change_attempt(&mut self, slot: Slot, change: impl FnOnce(&mut Attempt)) {
        self.change_job(slot, |job| match &mut job.phase {
            Phase::Running(attempt) => change(attempt),
            _ => unreachable!("only a running job has an attempt"),
        });
    }

    /// Keeps a ready job, one of the worker's slots, and room under the queue's limits, for an offer.
    pub(crate) fn reserve_job(&mut self, slot: Slot, worker: SessionId, offer: OfferId) {
        self.set_phase(slot, Phase::Offered { worker, offer });
        let job = &self.jobs.rows[slot];
        self.workers.note_offer(worker, job, self.queues.name(job.queue), self.head.time);
    }

    /// Gives all those back.
    pub(crate) fn release_job(&mut self, slot: Slot) {
        assert!(matches!(self.jobs.rows[slot].phase, Phase::Offered { .. }), "only an offer changes an offered job");
        self.set_phase(slot, Phase::Ready);
        self.check_queue_later(self.jobs.rows[slot].queue);
    }

    pub(crate) fn start_attempt(&mut self, slot: Slot, worker: SessionId) -> Sequence {
        if self.jobs.rows[slot].attempts > 0 {
            self.forget_lapse_of(self.jobs.rows[slot].id);
            self.supersede_attempt_of(self.jobs.rows[slot].id);
        }
        let token = self.head.counters.token.next();
        self.head.counters.token = token;
        let job = &mut self.jobs.rows[slot];
        let dispatch = self.workers.next_dispatch(worker, token, job, self.queues.name(job.queue), self.head.time);
        let timeout = job.timeout;
        self.head.annals.tally.retries += u64::from(job.attempts > 0);
        job.started = self.head.wall;
        let deadline = timeout.map(|timeout| self.head.outages.deadline(self.head.time + timeout));
        self.change_job(slot, |job| {
            job.attempts = job.attempts.saturating_add(1);
            job.phase = Phase::Running(Attempt { token, worker, dispatch, deadline, pin: None });
        });

        let job = &self.jobs.rows[slot];
        self.queues.note_served(job.queue, token, self.head.time);
        self.out.effects.extend([Effect::Dispatch(worker, dispatch), Effect::Underway(job.id)]);
        if let Some(key) = job.concurrency_id().filter(|_| job.attempts == 1) {
            self.note_key_started(key);
        }
        dispatch
    }

    /// Ends an attempt of which no worker was told. It has used up its number, and nothing else.
    pub(crate) fn take_attempt_back(&mut self, slot: Slot) {
        let attempt = self.jobs.rows[slot].attempt().expect("only a running job has an attempt to end");
        self.out.effects.push(Effect::Settle(attempt.worker, attempt.dispatch));
        self.stops.rows.late.remove(&(attempt.worker, attempt.dispatch));
        self.forget_lapse_of(self.jobs.rows[slot].id);
        let mut setbacks = self.jobs.rows[slot].setbacks.clone().unwrap_or_default();
        setbacks.uncharged = setbacks.uncharged.saturating_add(1);
        self.retry_later(slot, Duration::ZERO, setbacks, None);
    }

    #[inline]
    pub(crate) fn end_attempt(&mut self, slot: Slot, ending: Ending) {
        let may_still_run = matches!(ending, Ending::Cancelled | Ending::Overran);
        self.conclude_attempt(slot, ending, may_still_run);
    }

    /// For the worker's own word about the attempt that this job is running.
    #[inline]
    pub(crate) fn report_ending(&mut self, slot: Slot, ending: Ending) {
        let may_still_run = matches!(ending, Ending::Cancelled | Ending::Overran);
        if self.is_plain(slot, may_still_run) {
            self.close_attempt(slot, ending, may_still_run);
        } else {
            self.tell_attempt(slot, Event::Report(ending));
        }
    }

    /// If its handler `may_still_run`, and its worker will say when that has stopped, the attempt lingers.
    #[inline]
    pub(crate) fn conclude_attempt(&mut self, slot: Slot, ending: Ending, may_still_run: bool) {
        if self.is_plain(slot, may_still_run) {
            self.close_attempt(slot, ending, may_still_run);
        } else {
            self.tell_attempt(slot, Event::End { ending, may_still_run });
        }
    }

    /// Whether the table has no say in an ending, or would only have it recorded, as for nearly all.
    #[inline]
    fn is_plain(&self, slot: Slot, may_still_run: bool) -> bool {
        let token = || self.jobs.rows[slot].attempt().expect("only a running job has an attempt to end").token;
        if may_still_run { !self.is_tabled(token()) } else { self.table.rows.is_idle() || !self.table.has_row(token()) }
    }

    /// Records the ending, or holds it back. Only an attempt from before the table `may_still_run` here.
    pub(crate) fn close_attempt(&mut self, slot: Slot, ending: Ending, may_still_run: bool) {
        let job = &self.jobs.rows[slot];
        let attempt = job.attempt().expect("only a running job has an attempt to end");
        if attempt.pin.is_some() {
            self.defer_ending(slot, ending);
            return;
        }
        if self.takes.holds(attempt.token) {
            return self.end_taken_attempt(attempt.token, job.id, slot, ending, may_still_run);
        }
        let notice = if may_still_run && self.linger_on_stream(slot) {
            Effect::Stop
        } else if ending.is_workers_own() {
            Effect::Settle
        } else {
            Effect::Revoke
        };
        self.record_ending(slot, ending, notice);
    }

    #[inline(always)]
    pub(super) fn record_ending(&mut self, slot: Slot, ending: Ending, notice: fn(SessionId, Sequence) -> Effect) {
        let job = &self.jobs.rows[slot];
        let (id, &Attempt { token, worker, dispatch, .. }) = (job.id, job.attempt().expect("it has yet to end"));
        self.out.effects.push(notice(worker, dispatch));
        self.workers.overdue.remove(worker, dispatch);
        if !self.stops.rows.late.is_empty() {
            self.stops.rows.late.remove(&(worker, dispatch));
        }

        let job = &self.jobs.rows[slot];
        let is_repeat = job.has_failed_on(worker);
        self.workers.note_ending(worker, self.queues.name(job.queue), &ending, is_repeat, self.head.time);
        if self.versions().current >= ClusterVersion::SIXTH {
            self.queues.note_duration(job.queue, self.head.wall.since(job.started));
        }

        match ending {
            Ending::Succeeded(result) => self.finish_job(slot, JobState::Succeeded(result), None),
            Ending::Cancelled => self.finish_as_cancelled(slot),
            ending => {
                self.queues.failures_mut(job.queue).attempts +=
                    u64::from(!matches!(ending, Ending::Snoozed(_) | Ending::HandedBack(_)));
                match job.fate(&ending, self.circumstances(job, worker, &ending)) {
                    Fate::Failed => self.give_up(slot, JobState::Failed, ending.error()),
                    Fate::Lost => self.give_up(slot, JobState::Lost, ending.error()),
                    Fate::Again(wait, setbacks) => {
                        self.retry_later(slot, wait, setbacks, ending.error());
                        self.delay_retry_if_lingering(slot, token);
                        self.forget_lapse_of(id);
                    }
                }
            }
        }
    }

    fn attempt_error(&self, slot: Slot, error: &SmolStr) -> AttemptError {
        AttemptError { attempt: self.jobs.rows[slot].attempts, at: self.wall(), error: shorten(error.clone()) }
    }

    fn give_up(&mut self, slot: Slot, state: fn(Box<Keyed<JobSpec>>) -> JobState, error: Option<SmolStr>) {
        if let Some(last) = error.as_ref().map(|error| self.attempt_error(slot, error)) {
            self.change_job(slot, |job| job.setbacks.get_or_insert_default().note_error(last));
        }
        self.finish_job(slot, state(self.jobs.rows[slot].for_the_record()), error);
    }

    /// Returns false if there is no room for it, so that its worker must send it again.
    pub(super) fn defer_ending(&mut self, slot: Slot, ending: Ending) -> bool {
        // To set room aside for the largest in every transaction would leave little else.
        let fits = ending.bytes() <= ROW_BYTES || self.jobs.bytes + ending.bytes() <= self.head.settings.backlog_bytes;
        self.change_attempt(slot, |attempt| {
            let pin = attempt.pin.as_mut().expect("the attempt is pinned");
            match ending {
                Ending::Cancelled => pin.cancelled = true,
                Ending::TimedOut if pin.deferred == Some(Ending::Overran) => pin.deferred = Some(Ending::TimedOut),
                ending if fits => _ = pin.deferred.get_or_insert_with(|| ending.unshared()),
                _ => (pin.is_ending_owed, attempt.deadline) = (true, None),
            }
        });
        fits
    }

    /// Whether the job has been cancelled, and stays open only because a transaction or a result may have come first.
    pub(crate) fn has_deferred_cancellation(&self, id: KeyId) -> bool {
        let attempt = self.jobs.rows.get(id).and_then(|job| job.attempt());
        attempt.is_some_and(|it| it.pin.as_ref().is_some_and(|pin| pin.cancelled) || self.is_recalled(it.token))
    }

    fn is_recalled(&self, token: Token) -> bool {
        self.table.has_row(token) && matches!(self.stage_of(token), Stage::Recalled(_))
    }

    /// For a job whose cancellation has just been deferred, and which may yet succeed.
    pub(crate) fn count_if_cancelled(&mut self, job: KeyId, bulk: BulkId) {
        let slot = self.jobs.rows.find(job).expect("a pinned attempt stays");
        self.change_attempt(slot, |attempt| attempt.pin.as_mut().expect("it is pinned").cancelled_in = Some(bulk));
    }

    /// The attempt ended in time, so its timeout starts afresh, and leaves its worker time to connect again.
    fn ask_for_ending_again(&mut self, slot: Slot) {
        let job = &self.jobs.rows[slot];
        let timeout = job.timeout.map(|timeout| timeout.max(self.head.settings.worker_lease));
        let deadline = timeout.map(|timeout| self.head.outages.deadline(self.time() + timeout));
        self.out.effects.extend(job.attempt().map(|attempt| Effect::RepeatEndings(attempt.worker)));
        self.change_attempt(slot, |attempt| attempt.deadline = deadline);
    }

    /// A report cannot be refused, and an error can be eight times the size of the job that was admitted. So when a
    /// whole backlog fails, only shortening the errors keeps it inside its memory.
    fn retry_later(&mut self, slot: Slot, wait: Duration, mut setbacks: Box<Setbacks>, error: Option<SmolStr>) {
        let others = self.jobs.error_bytes - self.jobs.rows[slot].error_bytes();
        let room = self.head.settings.job_error_bytes.saturating_sub(others);
        if let Some(error) = &error {
            setbacks.note_error(self.attempt_error(slot, error));
            if error.len() + setbacks.earlier_error_bytes() > room {
                setbacks.forget_earlier_errors();
            }
        }
        let shortened = || setbacks.errors.last().expect("it has just been noted").error.clone();
        let error = error.map(|error| if error.len() <= room { error } else { shortened() });

        let phase = self.waiting(wait);
        setbacks.ready_at = self.time() + wait;
        self.change_job(slot, |job| {
            job.error = error.or(job.error.take());
            job.setbacks = Some(setbacks);
            job.phase = phase;
        });
    }

    /// Whether a completion can never end an attempt outside these queues. A token that is yet to be issued may be any's.
    pub fn completes_within(&self, completion: &Completion, scope: &QueueScope) -> bool {
        if let Some(queue) = self.table.queue_of(completion.token) {
            return scope.includes(queue);
        }
        let view = CompletionView::of(completion);
        match self.jobs.completed_by(&view).or_else(|| self.released_job(&view)) {
            Some(slot) => scope.includes(self.queues.name(self.jobs.rows[slot].queue)),
            // A job that is on the shelf now may be back by the time that the completion is applied.
            None => completion.token <= self.head.counters.token && self.has_lapsed_within(completion.token, scope),
        }
    }

    pub(crate) fn pin_attempt(&mut self, completion: &CompletionView, by: Option<&Names>) -> Pinning {
        let Some(slot) = self.jobs.completed_by(completion) else { return self.pin_released_attempt(completion, by) };
        let attempt = self.jobs.rows[slot].attempt().expect("it holds the token");
        if attempt.pin.is_some() {
            return Pinning::Taken;
        }
        // The attempt is over once its session is, although ending it may still be due work.
        if self.workers.holder(attempt.worker).is_none() || self.is_recalled(attempt.token) {
            return Pinning::Stale;
        }
        if by.is_some_and(|by| !self.workers.is_among(attempt.worker, by)) {
            return Pinning::Foreign;
        }
        if self.workers.overdue.contains(attempt.worker, attempt.dispatch) || self.end_if_overdue(completion.token) {
            return Pinning::Stale;
        }
        self.confirm_take(completion.token);
        self.change_attempt(slot, |attempt| attempt.pin = Some(Box::default()));
        Pinning::Pinned
    }

    /// A transaction is a result like any other, and may reach the log before its worker's claim does.
    fn pin_released_attempt(&mut self, completion: &CompletionView, by: Option<&Names>) -> Pinning {
        let token = completion.token;
        if let Some(slot) = self.reopen_to_complete(token, completion.job, by) {
            self.change_attempt(slot, |attempt| attempt.pin = Some(Box::default()));
            return Pinning::Pinned;
        }
        if self.released_job(completion).is_none() || by.is_some_and(|by| !self.has_lapsed_among(token, by)) {
            return Pinning::Stale;
        }
        let Some(slot) = self.reinstate(token) else { return Pinning::Stale };
        self.change_attempt(slot, |attempt| attempt.pin = Some(Box::default()));

        let worker = self.jobs.rows[slot].attempt().expect("it has been reinstated").worker;
        if let Some(loss) = self.loss_if_lapsed(worker) {
            self.lapse_attempt(slot, loss);
        }
        Pinning::Pinned
    }

    pub(crate) fn unpin_attempt(&mut self, completion: &CompletionView, transaction: KeyId, committed: bool) {
        let slot = self.jobs.completed_by(completion).expect("a pinned attempt stays");
        if committed {
            self.pass_key_to(transaction, slot);
            if self.rules().attempts_have_rows() {
                let &Attempt { worker, dispatch, .. } = self.jobs.rows[slot].attempt().expect("it holds the token");
                self.workers.note_completion(worker, dispatch);
            }
        }
        let mut pin = None;
        self.change_attempt(slot, |attempt| pin = attempt.pin.take());
        let ending = match *pin.expect("a pinned attempt stays") {
            _ if committed => Ending::Succeeded(self.results.copy(completion.result)),
            Pin { deferred: Some(success @ Ending::Succeeded(_)), .. } => success,
            Pin { cancelled: true, cancelled_in, deferred: None, is_ending_owed: true }
                if self.is_tabled(completion.token) && !self.table.has_row(completion.token) =>
            {
                return self.tell_attempt(slot, Event::CancelledBehindAnEnding(cancelled_in));
            }
            Pin { cancelled: true, cancelled_in, deferred, is_ending_owed } => {
                cancelled_in.into_iter().for_each(|bulk| self.head.bulk_counts.count(bulk));
                let may_still_run = !is_ending_owed && deferred.is_none_or(|ending| ending == Ending::Overran);
                return self.conclude_attempt(slot, Ending::Cancelled, may_still_run);
            }
            Pin { deferred: Some(ending), .. } => ending,
            Pin { is_ending_owed, .. } => {
                if is_ending_owed {
                    self.ask_for_ending_again(slot);
                }
                self.tell_row(completion.token, Event::Aborted);
                return self.review_lapse(completion.token);
            }
        };
        self.end_attempt(slot, ending);
    }
}
