//! The ways in which a handler can end, and what is reported for each.

use std::{
    error::Error,
    sync::{LazyLock, Mutex, MutexGuard},
    time::Duration,
};

use bytes::Bytes;
use foldhash::HashMap;
pub use gavel_proto::limits::{dropped_result, fit_result};
use gavel_proto::{Code, Problem, Transaction, TransactionState, limits, worker_report::ending::Outcome};

const NOT_COMPLETED: &str = "the handler returned, but the transaction that was to complete its job has not committed";

/// Why an attempt has no result. Any error converts into one that allows a retry.
#[derive(Clone, Debug, PartialEq)]
pub struct Failure {
    message: String,
    kind: Kind,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Error,
    Permanent,
    NotStarted,
    HandedBack,
    Unknown,
    Snooze(Duration),
}

impl Failure {
    /// Fails the job, however many attempts it has left.
    pub fn permanent(message: impl Into<String>) -> Self {
        Self { message: message.into(), kind: Kind::Permanent }
    }

    /// Runs the job again after `delay`, and costs it no attempt. Even an at-most-once job starts again.
    pub fn snooze(delay: Duration) -> Self {
        Self { message: String::new(), kind: Kind::Snooze(delay) }
    }

    /// Nothing of the job has been done, and the fault is this worker's. It costs the job no attempt.
    pub fn not_started(why: impl Into<String>) -> Self {
        Self { message: why.into(), kind: Kind::NotStarted }
    }

    /// The work was interrupted because this worker is stopping. It costs no attempt, but an at-most-once job is lost.
    pub fn handed_back(why: impl Into<String>) -> Self {
        Self { message: why.into(), kind: Kind::HandedBack }
    }

    /// The work may or may not have been done. An at-most-once job is lost, and for any other the attempt fails.
    pub fn unknown(why: impl Into<String>) -> Self {
        Self { message: why.into(), kind: Kind::Unknown }
    }

    /// What the job's error will say. A snooze has none.
    pub fn message(&self) -> &str {
        &self.message
    }
}

impl<E: Into<Box<dyn Error>>> From<E> for Failure {
    fn from(error: E) -> Self {
        Self { message: error.into().to_string(), kind: Kind::Error }
    }
}

/// Whether a transaction that would complete a job, and met this problem, would do so on every attempt.
/// A refusal of the whole connection, as for naming another cluster, is no fault of the job.
pub fn is_hopeless(problem: &Problem) -> bool {
    matches!(problem.code(), Code::Invalid | Code::TooLarge | Code::KeyReused) && !problem.holds_everywhere
}

/// Names an attempt within this process: its token and, since two clusters may give out one token, its key's checksum.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct AttemptId(u64, u32);

impl AttemptId {
    pub(crate) fn new(job_key: &str, token: u64) -> Self {
        Self(token, crc32fast::hash(job_key.as_bytes()))
    }
}

/// How far a running handler has got with completing its job by a transaction.
#[derive(Default)]
struct Completing {
    /// What an ordinary error from the handler means, given its latest try, if it has made one.
    error_meaning: Option<Kind>,
    calls_under_way: u32,
    /// The calls that have been neither refused nor answered with a decision.
    calls_in_doubt: u32,
    has_committed: bool,
    /// It may have left its work half done, so no completion is sent.
    is_stopped: bool,
}

/// It is for the whole process, since a handler may complete its job from any task or thread, with any client.
fn running() -> MutexGuard<'static, HashMap<AttemptId, Completing>> {
    static RUNNING: LazyLock<Mutex<HashMap<AttemptId, Completing>>> = LazyLock::new(Mutex::default);
    RUNNING.lock().expect("nothing panics under this lock")
}

/// An attempt's entry in [`running`].
pub(super) struct Running(AttemptId);

impl Running {
    /// Comes before the handler is called.
    pub(super) fn new(id: AttemptId) -> Self {
        running().insert(id, Completing::default());
        Self(id)
    }

    pub(super) fn stop(&self) {
        running().entry(self.0).and_modify(|completing| completing.is_stopped = true);
    }

    /// What to report for what the handler has returned. One that has begun a completion succeeds only by its commit.
    pub(super) fn conclude(self, returned: Result<Bytes, Failure>) -> Outcome {
        let uncommitted = running().get(&self.0).filter(|it| !it.has_committed).and_then(|it| it.error_meaning);
        match (returned, uncommitted) {
            (Ok(result), None) => Outcome::Result(fit_result(result)),
            (Ok(_), Some(kind)) => outcome(Failure { message: NOT_COMPLETED.into(), kind }),
            (Err(Failure { message, kind: Kind::Error }), Some(kind)) => outcome(Failure { message, kind }),
            (Err(failure), _) => outcome(failure),
        }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        running().remove(&self.0);
    }
}

/// Whether a transaction that would complete the attempt is under way in this process.
pub(super) fn is_completing(attempt: AttemptId) -> bool {
    running().get(&attempt).is_some_and(|completing| completing.calls_under_way > 0)
}

/// A call, still under way, with a transaction that would complete an attempt.
pub(crate) struct CompletingCall {
    attempt: AttemptId,
    /// Whether the attempt was running in this process when the call began.
    pub(crate) is_local: bool,
    pub(crate) waits_for_decision: bool,
}

impl CompletingCall {
    pub(crate) fn begin(attempt: AttemptId, waits_for_decision: bool) -> Result<Self, Problem> {
        let mut running = running();
        let Some(completing) = running.get_mut(&attempt) else {
            return Ok(Self { attempt, is_local: false, waits_for_decision });
        };
        if completing.is_stopped && !completing.has_committed {
            completing.error_meaning.get_or_insert(Kind::Error);
            if completing.calls_in_doubt > 0 {
                let detail = "the handler has been asked to stop, and an earlier call may yet commit; look it up";
                return Err(Problem::new(Code::OutcomeUnknown, detail));
            }
            let detail = "the handler has been asked to stop, so it can no longer complete its job";
            return Err(Problem::new(Code::AttemptSuperseded, detail));
        }
        completing.calls_under_way += 1;
        completing.calls_in_doubt += 1;
        completing.error_meaning = Some(Kind::Unknown);
        Ok(Self { attempt, is_local: true, waits_for_decision })
    }

    /// Whether its handler has ended, and left the call to another task.
    pub(crate) fn is_orphan(&self) -> bool {
        self.is_local && running().get(&self.attempt).is_none_or(|completing| completing.is_stopped)
    }

    /// Takes what is known of the transaction. Unless the attempt runs here, it does nothing.
    pub(crate) fn note(&self, answer: Result<&Transaction, &Problem>) {
        let kind = match answer {
            Ok(transaction) if transaction.state() == TransactionState::Pending => Kind::Unknown,
            Err(problem) if problem.code() == Code::OutcomeUnknown => Kind::Unknown,
            Err(problem) if is_hopeless(problem) => Kind::Permanent,
            _ => Kind::Error,
        };
        running().entry(self.attempt).and_modify(|completing| {
            completing.error_meaning = Some(kind);
            if !matches!(kind, Kind::Unknown) {
                completing.calls_in_doubt = completing.calls_in_doubt.saturating_sub(1);
            }
            completing.has_committed |= answer.is_ok_and(|it| it.state() == TransactionState::Committed);
        });
    }
}

impl Drop for CompletingCall {
    fn drop(&mut self) {
        if let Some(completing) = running().get_mut(&self.attempt).filter(|_| self.is_local) {
            completing.calls_under_way = completing.calls_under_way.saturating_sub(1);
        }
    }
}

pub(super) fn outcome(Failure { mut message, kind }: Failure) -> Outcome {
    message.truncate(message.floor_char_boundary(limits::DETAIL_BYTES));
    match kind {
        Kind::Error => Outcome::Error(message),
        Kind::Permanent => Outcome::PermanentError(message),
        Kind::NotStarted => Outcome::NotStarted(message),
        Kind::HandedBack => Outcome::HandedBack(message),
        Kind::Unknown => Outcome::Unknown(message),
        Kind::Snooze(delay) => Outcome::SnoozeMs(delay.as_micros().div_ceil(1000).try_into().unwrap_or(u64::MAX)),
    }
}
