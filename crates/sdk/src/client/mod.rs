//! Submits transactions and jobs, and retries them with the same key until there is a definite answer.

mod batch;
mod branches;
mod call;
mod job_wait;
mod queues;
mod request;
mod retries;
mod schedules;
mod stuck;

use std::time::Duration;

use gavel_proto::{
    Code, Job, JobSpec, JobWait, Problem, Transaction, TransactionSpec, TransactionWait, UnaryCall, reply,
};
use prost::Message;
use tokio::time::Instant;

pub use batch::Batch;
pub use call::{Answer, Call};
pub use queues::JobFilter;
pub(crate) use request::CallRequest;

use crate::{Connection, RetryBudget};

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
    lineage: Option<u64>,
}

impl Client {
    /// A client whose calls take at most 40 s: long enough to hear that a transaction's shard never voted.
    pub fn new(connection: Connection) -> Self {
        Self {
            connection,
            deadline: Duration::from_secs(40),
            retry_for: Duration::MAX,
            retry_budget: RetryBudget::of_process(),
            lineage: None,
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

    /// Lets only a cluster of this [lineage](Connection::lineage) take its keys for new. Any other answers `key_expired`
    /// for a key that it does not know. It is for a caller that records what it has sent, and resends that after a crash.
    pub fn only_in_lineage(self, lineage: u64) -> Self {
        Self { lineage: Some(lineage), ..self }
    }

    pub fn connection(&self) -> &Connection {
        &self.connection
    }

    /// Starts an empty batch of independent calls, whose tags are of type `T`.
    pub fn batch<T>(&self) -> Batch<T> {
        Batch::new(self.clone())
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
        self.call(Call::SubmitTransaction(transaction, wait), Answer::into_transaction).await
    }

    /// Reads a transaction. The answer reflects everything acknowledged before the call.
    pub async fn get_transaction(&self, key: &str) -> Result<Transaction, Error> {
        self.wait_for_transaction(key, TransactionWait::Saved).await
    }

    /// Reads a transaction once it is decided or applied.
    pub async fn wait_for_transaction(&self, key: &str, wait: TransactionWait) -> Result<Transaction, Error> {
        self.call(Call::GetTransaction(key.into(), wait), Answer::into_transaction).await
    }

    /// Submits a job and waits until it is saved.
    pub fn enqueue(&self, job: JobSpec) -> impl Future<Output = Result<Job, Error>> {
        self.submit_job(job, JobWait::Saved)
    }

    /// Submits a job and waits until it is saved, started or finished.
    pub async fn submit_job(&self, job: JobSpec, wait: JobWait) -> Result<Job, Error> {
        self.call(Call::SubmitJob(job, wait), Answer::into_job).await
    }

    /// Reads a job. The answer reflects everything acknowledged before the call.
    pub async fn get_job(&self, key: &str) -> Result<Job, Error> {
        self.wait_for_job(key, JobWait::Saved).await
    }

    /// Reads a job once it has started or finished.
    pub async fn wait_for_job(&self, key: &str, wait: JobWait) -> Result<Job, Error> {
        self.call(Call::GetJob(key.into(), wait), Answer::into_job).await
    }

    /// Cancels a job, and returns its final state: not cancelled, if it had already finished.
    /// If a person has retried it, its last retry is cancelled instead, and returned.
    /// After `not_found`, no cancellation is left on its way to a job that is submitted later.
    pub async fn cancel_job(&self, key: &str) -> Result<Job, Error> {
        // A copy of a request can arrive after its answer. A late read is harmless, and a late cancellation is not.
        let began = Instant::now();
        let mut job = self.get_job(key).await?;
        loop {
            let rest = self.clone().deadline(self.deadline.saturating_sub(began.elapsed()));
            job = if !job.retried_as.is_empty() {
                rest.get_job(&job.retried_as).await?
            } else if job.state().is_final() {
                return Ok(job);
            } else {
                let mut batch = rest.batch();
                batch.push_request((), CallRequest::cancel_job(&job.key)?);
                only_result(&mut batch, Answer::into_job).await?
            };
        }
    }

    /// Calls one of the service's unary methods on the stream. `subject` is the key or name that an error is about.
    pub(crate) async fn unary<T: Message + Default>(
        &self,
        method: &str,
        subject: &str,
        request: &impl Message,
    ) -> Result<T, Error> {
        let about_subject = |problem| Error { key: subject.into(), problem };
        let call =
            UnaryCall { method: method.into(), request: request.encode_to_vec().into(), idempotency_key: new_key() };
        let mut batch = self.batch();
        batch.push_request((), CallRequest::unary(&call)?);

        let reply = batch.next_reply().await.expect("each call has a result");
        let reply::Body::Unary(response) = reply.map_err(|error| about_subject(error.problem))? else {
            unreachable!("a batch checks each answer's kind");
        };
        let garbled = |why| Problem::new(Code::OutcomeUnknown, format!("the answer does not parse: {why}"));
        T::decode(response).map_err(|why| about_subject(garbled(why)))
    }

    async fn call<T>(&self, call: Call, kind: fn(Answer) -> Option<T>) -> Result<T, Error> {
        let mut batch = self.batch();
        batch.push_alone((), call);
        only_result(&mut batch, kind).await
    }
}

async fn only_result<T>(batch: &mut Batch<()>, kind: fn(Answer) -> Option<T>) -> Result<T, Error> {
    let ((), result) = batch.next().await.expect("each call has a result");
    result.map(|answer| kind(answer).expect("a batch checks each answer's kind"))
}
