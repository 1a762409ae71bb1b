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

use super::Attempt;

/// Why an attempt has no result. Any error converts into one that allows a retry.
#[derive(Clone, Debug)]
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

/// What an ordinary error from each running handler means, given the latest try at completing its job.
/// It is for the whole process, since a handler may make that try from any task or thread, with any client.
fn error_meanings() -> MutexGuard<'static, HashMap<AttemptId, Kind>> {
    static MEANINGS: LazyLock<Mutex<HashMap<AttemptId, Kind>>> = LazyLock::new(Mutex::default);
    MEANINGS.lock().expect("nothing panics under this lock")
}

/// An attempt's entry in [`error_meanings`].
pub(super) struct Running(AttemptId);

impl Running {
    /// Comes before the handler is called.
    pub(super) fn new(attempt: &Attempt) -> Self {
        let id = AttemptId::new(&attempt.key, attempt.token);
        error_meanings().insert(id, Kind::Error);
        Self(id)
    }

    /// Runs the handler to its end.
    pub(super) async fn conclude(self, handling: impl Future<Output = Result<Bytes, Failure>>) -> Outcome {
        match handling.await {
            Ok(result) => Outcome::Result(fit_result(result)),
            Err(Failure { message, kind: Kind::Error }) => {
                let kind = error_meanings().get(&self.0).copied().unwrap_or(Kind::Error);
                outcome(Failure { message, kind })
            }
            Err(failure) => outcome(failure),
        }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        error_meanings().remove(&self.0);
    }
}

/// Takes what is known of a transaction that would complete a job. Unless the attempt runs here, it does nothing.
pub(crate) fn note_completion(attempt: AttemptId, answer: Result<&Transaction, &Problem>) {
    let kind = match answer {
        Ok(transaction) if transaction.state() == TransactionState::Pending => Kind::Unknown,
        Err(problem) if problem.code() == Code::OutcomeUnknown => Kind::Unknown,
        Err(problem) if is_hopeless(problem) => Kind::Permanent,
        _ => Kind::Error,
    };
    error_meanings().entry(attempt).and_modify(|meaning| *meaning = kind);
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
