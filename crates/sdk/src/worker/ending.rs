//! The ways in which a handler can end, and what is reported for each.

use std::{cell::Cell, error::Error, time::Duration};

use bytes::Bytes;
use gavel_proto::{Code, Transaction, TransactionState, limits, worker_report::ending::Outcome};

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

/// What stands in for a result that cannot be kept. The job's work is done, so it succeeds all the same.
/// It is not JSON, so that nothing decodes it as the result.
pub fn dropped_result(why: &str) -> Bytes {
    format!("gavel: result dropped: {why}").into()
}

/// The result, or if that is too large, its [`dropped_result`].
pub fn fit_result(result: Bytes) -> Bytes {
    if result.len() <= limits::RESULT_BYTES {
        return result;
    }
    dropped_result(&format!("it has {} bytes, and the limit is {}", result.len(), limits::RESULT_BYTES))
}

/// Whether a transaction that would complete a job, and was refused with this code, would be so on every attempt.
pub fn is_hopeless(code: Code) -> bool {
    matches!(code, Code::Invalid | Code::TooLarge | Code::KeyReused)
}

tokio::task_local! {
    /// What an ordinary error from this task's handler means, given its latest try at completing the job.
    static ERROR_MEANS: Cell<Kind>;
}

/// Takes the answer to a transaction that would complete a job. Outside a handler's own task, it does nothing.
pub(crate) fn note_completion(answer: Result<&Transaction, Code>) {
    let kind = match answer {
        Ok(transaction) if transaction.state() == TransactionState::Pending => Kind::Unknown,
        Err(Code::OutcomeUnknown) => Kind::Unknown,
        Err(code) if is_hopeless(code) => Kind::Permanent,
        _ => Kind::Error,
    };
    let _ = ERROR_MEANS.try_with(|means| means.set(kind));
}

/// Runs a handler to its end.
pub(super) async fn conclude(handling: impl Future<Output = Result<Bytes, Failure>>) -> Outcome {
    let concluding = async {
        match handling.await {
            Ok(result) => Outcome::Result(fit_result(result)),
            Err(Failure { message, kind: Kind::Error }) => {
                outcome(Failure { message, kind: ERROR_MEANS.with(Cell::get) })
            }
            Err(failure) => outcome(failure),
        }
    };
    ERROR_MEANS.scope(Cell::new(Kind::Error), concluding).await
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
