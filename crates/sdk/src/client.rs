//! Submits transactions and jobs, and retries them with the same key until there is a definite answer.

use std::time::Duration;

use gavel_proto::{
    CancelJobRequest, Code, EMPTY_KEY, GetJobRequest, GetTransactionRequest, Job, JobSpec, JobWait, Problem,
    SubmitJobRequest, SubmitTransactionRequest, Transaction, TransactionSpec, TransactionWait, limits, reply, request,
};
use tokio::time::{Instant, sleep, timeout_at};

use crate::{
    Connection, RetryBudget,
    connection::{Call, KeyInUse},
    worker,
};

const FIRST_BACKOFF: Duration = Duration::from_millis(20);
const LONGEST_BACKOFF: Duration = Duration::from_secs(1);
/// The replica is asked to stop waiting this long before the deadline, so that the state so far arrives in time.
const ANSWER_MARGIN: Duration = Duration::from_millis(250);
/// Leaves room in a frame for the items before it.
const LARGEST_REQUEST: usize = limits::FRAME_BYTES - 2 * limits::FRAME_TARGET_BYTES;

/// Makes an idempotency key that carries its time (a UUIDv7), so that the cluster can forget it safely one day.
pub fn new_key() -> String {
    uuid::Uuid::now_v7().to_string()
}

/// Why a call failed.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{problem} (key {key:?})")]
pub struct Error {
    /// The request's key, which the client may have made. Use it to try again.
    pub key: String,
    pub problem: Problem,
}

impl Error {
    pub fn code(&self) -> Code {
        self.problem.code()
    }

    /// Whether the request may yet take effect. After any other error but `key_expired`, which says that it may
    /// have run long ago, a submission had no effect and never will.
    pub fn is_outcome_unknown(&self) -> bool {
        self.code() == Code::OutcomeUnknown
    }
}

/// A client of the cluster. It is cheap to clone, and any number of calls may be in flight.
#[derive(Clone, Debug)]
pub struct Client {
    connection: Connection,
    deadline: Duration,
    retry_for: Duration,
    retry_budget: RetryBudget,
}

impl Client {
    /// A client whose calls take at most 40 s: long enough to hear that a transaction's shard never voted.
    pub fn new(connection: Connection) -> Self {
        Self {
            connection,
            deadline: Duration::from_secs(40),
            retry_for: Duration::MAX,
            retry_budget: RetryBudget::of_process(),
        }
    }

    /// Bounds each call, retries and waiting included. A call whose work is saved by then returns the state so far.
    pub fn deadline(self, deadline: Duration) -> Self {
        Self { deadline, ..self }
    }

    /// Stops retrying once the cluster has been refusing or unreachable for this long, if that is before the deadline.
    /// With zero, a request is sent at most once, and only if the connection is up.
    pub fn retry_for(self, retry_for: Duration) -> Self {
        Self { retry_for, ..self }
    }

    /// Uses this budget instead of the process's. It is for a program that stands in for many, or calls several clusters.
    pub fn retry_budget(self, retry_budget: RetryBudget) -> Self {
        Self { retry_budget, ..self }
    }

    pub fn connection(&self) -> &Connection {
        &self.connection
    }

    /// Submits a transaction and waits for its decision. An abort is an outcome, not an error.
    pub fn transact(&self, transaction: TransactionSpec) -> impl Future<Output = Result<Transaction, Error>> {
        self.submit_transaction(transaction, TransactionWait::Decided)
    }

    /// Submits a transaction and waits until it is saved, decided or applied.
    pub async fn submit_transaction(
        &self,
        transaction: TransactionSpec,
        wait: TransactionWait,
    ) -> Result<Transaction, Error> {
        let completes = transaction.completes.as_ref().map(|it| worker::AttemptId::new(&it.job_key, it.token));
        let answer = self.send_transaction(transaction, wait).await;
        if let Some(attempt) = completes {
            worker::note_completion(attempt, answer.as_ref().map_err(Error::code));
        }
        answer
    }

    async fn send_transaction(
        &self,
        mut transaction: TransactionSpec,
        wait: TransactionWait,
    ) -> Result<Transaction, Error> {
        refuse_empty_key(&transaction.key)?;
        transaction.jobs.iter().try_for_each(|job| refuse_empty_key(&job.key))?;
        let is_key_new = make_key_if_missing(&mut transaction.key);
        let request = |wait_ms| {
            let transaction = Some(transaction.clone());
            request::Body::SubmitTransaction(SubmitTransactionRequest { transaction, wait: wait.into(), wait_ms })
        };
        self.call(KeyInUse::new(&transaction.key, is_key_new), Access::Write, request, as_transaction).await
    }

    /// Reads a transaction. The answer reflects everything acknowledged before the call.
    pub async fn get_transaction(&self, key: &str) -> Result<Transaction, Error> {
        self.wait_for_transaction(key, TransactionWait::Saved).await
    }

    /// Reads a transaction once it is decided or applied.
    pub async fn wait_for_transaction(&self, key: &str, wait: TransactionWait) -> Result<Transaction, Error> {
        let request = |wait_ms| {
            request::Body::GetTransaction(GetTransactionRequest { key: key.into(), wait: wait.into(), wait_ms })
        };
        self.call(KeyInUse::given(key), Access::Read, request, as_transaction).await
    }

    /// Submits a job and waits until it is saved.
    pub fn enqueue(&self, job: JobSpec) -> impl Future<Output = Result<Job, Error>> {
        self.submit_job(job, JobWait::Saved)
    }

    /// Submits a job and waits until it is saved, started or finished.
    pub async fn submit_job(&self, mut job: JobSpec, wait: JobWait) -> Result<Job, Error> {
        refuse_empty_key(&job.key)?;
        let is_key_new = make_key_if_missing(&mut job.key);
        let request =
            |wait_ms| request::Body::SubmitJob(SubmitJobRequest { job: Some(job.clone()), wait: wait.into(), wait_ms });
        self.call(KeyInUse::new(&job.key, is_key_new), Access::Write, request, as_job).await
    }

    /// Reads a job. The answer reflects everything acknowledged before the call.
    pub async fn get_job(&self, key: &str) -> Result<Job, Error> {
        self.wait_for_job(key, JobWait::Saved).await
    }

    /// Reads a job once it has started or finished.
    pub async fn wait_for_job(&self, key: &str, wait: JobWait) -> Result<Job, Error> {
        let request = |wait_ms| request::Body::GetJob(GetJobRequest { key: key.into(), wait: wait.into(), wait_ms });
        self.call(KeyInUse::given(key), Access::Read, request, as_job).await
    }

    /// Cancels a job, and returns its final state: not cancelled, if it had already finished.
    /// After `not_found`, no cancellation is left on its way to a job that is submitted later.
    pub async fn cancel_job(&self, key: &str) -> Result<Job, Error> {
        // A copy of a request can arrive after its answer. A late read is harmless, and a late cancellation is not.
        let began = Instant::now();
        let job = self.get_job(key).await?;
        if job.state().is_final() {
            return Ok(job);
        }
        let rest = self.clone().deadline(self.deadline.saturating_sub(began.elapsed()));
        rest.call(
            KeyInUse::given(key),
            Access::Write,
            |_| request::Body::CancelJob(CancelJobRequest { key: key.into() }),
            as_job,
        )
        .await
    }

    async fn call<T>(
        &self,
        key: KeyInUse<'_>,
        access: Access,
        request: impl Fn(Option<u64>) -> request::Body,
        expected: fn(reply::Body) -> Option<T>,
    ) -> Result<T, Error> {
        let mut sent_at = Instant::now();
        let deadline = after(sent_at, self.deadline);
        let mut give_up_at = after(sent_at, self.retry_for).min(deadline);
        let mut backoff = FIRST_BACKOFF;
        let mut has_free_move = true;
        let mut doubt = Doubt::default();
        let problem = loop {
            let problem = match self.attempt(&key, &request, give_up_at, deadline).await {
                Ok(reply::Body::Problem(problem)) | Err(problem) => problem,
                Ok(body) => match expected(body) {
                    Some(answer) => {
                        self.retry_budget.record_success();
                        return Ok(answer);
                    }
                    None => break Problem::new(Code::OutcomeUnknown, "the replica's answer was of the wrong kind"),
                },
            };
            doubt.note(&problem);
            if problem.code() == Code::OutcomeUnknown && sent_at.elapsed() > self.retry_for.saturating_mul(2) {
                // That was a long and healthy wait, so the trouble has only now begun.
                give_up_at = after(Instant::now(), self.retry_for).min(deadline);
            }
            if !problem.code().is_retryable() || Instant::now() >= give_up_at {
                break doubt.qualify(problem, access);
            }
            // The first time that a stream is lost, the wait for the next one is backoff enough.
            let is_throttled = problem.code() == Code::Overloaded || problem.retry_after_ms > 0;
            let has_moved = problem.code() == Code::OutcomeUnknown || !self.connection.is_up();
            if has_free_move && !is_throttled && has_moved {
                has_free_move = false;
            } else if !self.back_off(&problem, &mut backoff, give_up_at).await {
                break doubt.qualify(problem, access);
            }
            sent_at = Instant::now();
        };
        Err(Error { key: key.text.to_owned(), problem })
    }

    /// Waits until a request that met `problem` may be sent again. Returns false if that would be too late.
    async fn back_off(&self, problem: &Problem, backoff: &mut Duration, give_up_at: Instant) -> bool {
        let retry_after = Duration::from_millis(problem.retry_after_ms.into());
        loop {
            let jitter = fastrand::f64();
            let pause = backoff.mul_f64(0.5 + jitter).max(retry_after.mul_f64(1.0 + jitter / 2.0));
            if Instant::now() + pause >= give_up_at {
                return false;
            }
            sleep(pause).await;
            *backoff = (*backoff * 2).min(LONGEST_BACKOFF);
            if problem.code() != Code::Overloaded || self.retry_budget.try_take(*backoff == LONGEST_BACKOFF) {
                return true;
            }
        }
    }

    async fn attempt(
        &self,
        key: &KeyInUse<'_>,
        request: impl Fn(Option<u64>) -> request::Body,
        connect_by: Instant,
        deadline: Instant,
    ) -> Result<reply::Body, Problem> {
        if !self.connection.is_up() {
            // Rare waits are boxed, or every call's future would have to be large enough for them.
            Box::pin(timeout_at(connect_by, self.connection.ready()))
                .await
                .map_err(|_| self.connection.trouble())??;
        }
        let call = self.send(key, request, deadline)?.answer();
        let unknown = |why| Problem::new(Code::OutcomeUnknown, format!("{why}; try again with the same key"));
        match timeout_at(deadline, call).await {
            Ok(Some(answer)) => Ok(answer),
            Ok(None) => Err(unknown("the gateway was lost before it answered")),
            Err(_) => Err(unknown("the deadline passed with no answer")),
        }
    }

    fn send<'a>(
        &'a self,
        key: &'a KeyInUse<'a>,
        request: impl Fn(Option<u64>) -> request::Body,
        deadline: Instant,
    ) -> Result<Call<'a>, Problem> {
        let left = deadline.saturating_duration_since(Instant::now());
        let body = request(Some((left - ANSWER_MARGIN.min(left / 2)).as_millis() as u64));
        if body.encoded_len() > LARGEST_REQUEST {
            let detail = format!("a request's payloads may total {} bytes; send less", limits::PAYLOAD_BYTES);
            return Err(Problem::new(Code::TooLarge, detail));
        }
        self.connection.call(key, body)
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Access {
    Read,
    Write,
}

/// Whether some copy of a request may still be on its way into the log.
#[derive(Default)]
struct Doubt(bool);

impl Doubt {
    fn note(&mut self, problem: &Problem) {
        self.0 |= problem.code() == Code::OutcomeUnknown;
    }

    /// A refusal of the latest copy says nothing of an earlier one, unless it holds for every copy.
    fn qualify(&self, problem: Problem, access: Access) -> Problem {
        let holds_for_all = match problem.code() {
            Code::TooLarge => true,
            Code::NotFound | Code::KeyExpired if access == Access::Read => true,
            _ => problem.holds_for_every_copy(),
        };
        if !self.0 || holds_for_all {
            return problem;
        }
        let detail = format!("an earlier try went unanswered, and the last got {problem}; try again with the same key");
        Problem::new(Code::OutcomeUnknown, detail)
    }
}

/// Adds a duration that may stand for "forever".
fn after(now: Instant, duration: Duration) -> Instant {
    now + duration.min(Duration::from_secs(10 * 365 * 86_400))
}

fn refuse_empty_key(key: &str) -> Result<(), Error> {
    if key == EMPTY_KEY { Err(Error { key: String::new(), problem: Problem::empty_key() }) } else { Ok(()) }
}

/// Returns whether it has made one.
fn make_key_if_missing(key: &mut String) -> bool {
    let is_missing = key.is_empty();
    if is_missing {
        *key = new_key();
    }
    is_missing
}

fn as_transaction(body: reply::Body) -> Option<Transaction> {
    if let reply::Body::Transaction(transaction) = body { Some(transaction) } else { None }
}

fn as_job(body: reply::Body) -> Option<Job> {
    if let reply::Body::Job(job) = body { Some(job) } else { None }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refusal_after_an_unanswered_try_is_not_definite() {
        let mut doubt = Doubt::default();
        let last = |doubt: &Doubt, code| doubt.qualify(Problem::new(code, ""), Access::Write).code();
        assert_eq!(last(&doubt, Code::NoQuorum), Code::NoQuorum);

        doubt.note(&Problem::new(Code::OutcomeUnknown, ""));
        for code in
            [Code::NoQuorum, Code::Recovering, Code::Overloaded, Code::ShardUnavailable, Code::Conflict, Code::Invalid]
        {
            assert_eq!(last(&doubt, code), Code::OutcomeUnknown);
        }
        assert_eq!(last(&doubt, Code::KeyReused), Code::KeyReused);
        assert_eq!(last(&doubt, Code::KeyExpired), Code::KeyExpired);
        let while_closed = Problem { ends_at_reopen: true, ..Problem::new(Code::KeyExpired, "") };
        assert_eq!(doubt.qualify(while_closed, Access::Write).code(), Code::OutcomeUnknown);
    }
}
