//! Write a worker: give [`Worker::run`] a handler.
//!
//! ```no_run
//! use gavel_sdk::{Connection, worker::{Attempt, Worker}};
//!
//! # async fn run() -> Result<(), Box<dyn std::error::Error>> {
//! let connection = Connection::open(["127.0.0.1:7401"])?;
//! Worker::new(&connection, ["default"])
//!     .slots(16)
//!     .run(|attempt: Attempt| async move {
//!         let text = std::str::from_utf8(&attempt.payload)?;
//!         Ok(text.to_uppercase().into())
//!     })
//!     .await?;
//! # Ok(())
//! # }
//! ```
//!
//! A handler's future is dropped if its job is cancelled, times out or is given to another worker.

mod desk;
mod docket;
mod ending;
mod shift;

use std::{future, time::Duration};

use bytes::Bytes;
use gavel_proto::Completion;
use tokio::time::Instant;

pub use desk::Desk;
pub use docket::Orders;
pub(crate) use ending::{AttemptId, note_completion};
pub use ending::{Failure, dropped_result, fit_result, is_hopeless};

use crate::{
    Connection,
    connection::Line,
    participant::{Stopped, unique_number},
};

/// One try at a job.
#[derive(Clone, Debug)]
pub struct Attempt {
    /// The job's idempotency key, the same for every attempt, and for a person's retry of the job.
    pub key: String,
    pub queue: String,
    pub payload: Bytes,
    /// 1 for the first attempt.
    pub number: u32,
    /// Higher than that of every earlier attempt. A system that refuses lower tokens is safe from a paused worker.
    pub token: u64,
    /// The epoch of the message that brought it.
    pub epoch: u64,
    /// The W3C `traceparent` that the job was submitted with, or else empty. Pass it on to what the attempt submits.
    pub traceparent: String,
}

impl Attempt {
    /// For [`TransactionSpec::completes`](crate::TransactionSpec::completes): the job then succeeds with `result` if
    /// and only if the transaction commits, which it cannot do unless this attempt is still the current one.
    /// If it commits, whatever the handler returns is ignored. If it does not, return an error. That error
    /// fails the job at once if the transaction was refused as one that can never work.
    pub fn completion(&self, result: impl Into<Bytes>) -> Completion {
        Completion { job_key: self.key.clone(), token: self.token, result: fit_result(result.into()) }
    }
}

tokio::task_local! {
    static DEADLINE: Option<Instant>;
}

/// In a handler's task: about when its attempt times out, if the cluster has said. An outage may make that later.
#[doc(hidden)]
pub fn deadline() -> Option<Instant> {
    DEADLINE.try_get().ok()?
}

/// A worker that has not started yet.
pub struct Worker {
    line: Line,
    name: String,
    queues: Vec<String>,
    slots: u32,
    grace: Duration,
}

impl Worker {
    /// A worker with a random name, which runs one job at a time.
    pub fn new(connection: &Connection, queues: impl IntoIterator<Item = impl Into<String>>) -> Self {
        Self {
            line: connection.line(),
            name: format!("worker-{:016x}", unique_number()),
            queues: queues.into_iter().map(Into::into).collect(),
            slots: 1,
            grace: Duration::MAX,
        }
    }

    /// A worker that restarts under the same name gives up its old jobs at once, without waiting for the lease.
    pub fn name(self, name: impl Into<String>) -> Self {
        Self { name: name.into(), ..self }
    }

    /// How many jobs to run at once.
    pub fn slots(self, slots: u32) -> Self {
        Self { slots, ..self }
    }

    /// How long a shutdown waits for jobs. It then drops their handlers, and hands them back. The default is no limit.
    pub fn grace(self, grace: Duration) -> Self {
        Self { grace, ..self }
    }

    /// The id that this worker's replies carry, as a [`Tap`](crate::Tap) sees them.
    pub fn id(&self) -> u64 {
        self.line.id()
    }

    /// Runs jobs until it cannot go on. What the handler returns is the job's result.
    pub async fn run<F>(self, handler: impl Fn(Attempt) -> F) -> Result<(), Stopped>
    where
        F: Future<Output = Result<Bytes, Failure>> + Send + 'static,
    {
        self.run_until(future::pending(), handler).await
    }

    /// Like [`Worker::run`], but once `shutdown` completes it takes no more jobs, finishes those it has, and returns.
    pub async fn run_until<F>(
        self,
        shutdown: impl Future<Output = ()>,
        handler: impl Fn(Attempt) -> F,
    ) -> Result<(), Stopped>
    where
        F: Future<Output = Result<Bytes, Failure>> + Send + 'static,
    {
        shift::Shift::new(self, handler).run(shutdown).await
    }
}
