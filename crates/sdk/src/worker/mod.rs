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
//! Each handler is a task of the program's runtime. Its future is dropped if its job is cancelled, times out or is given
//! to another worker. The timeout counts from the first poll. Work that outlives the future should have a [`hold`].
//!
//! Handlers may block or compute. The session and its connection run on a thread of the SDK's, which sends heartbeats and
//! results whatever they do. While they have all of the runtime's threads, no other handler is polled, and the worker
//! takes no more jobs.
//!
//! One function serves all of a worker's queues, so a hook around each attempt is a function that calls it. And a test
//! calls it with no cluster:
//!
//! ```
//! use gavel_sdk::{Bytes, worker::{Attempt, Failure}};
//!
//! async fn charge(attempt: Attempt) -> Result<Bytes, Failure> {
//!     if attempt.payload.is_empty() { Err(Failure::permanent("no amount")) } else { Ok("paid".into()) }
//! }
//!
//! async fn logged(attempt: Attempt) -> Result<Bytes, Failure> {
//!     let key = attempt.key.clone();
//!     charge(attempt).await.inspect_err(|failure| eprintln!("{key}: {}", failure.message()))
//! }
//!
//! # tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(async {
//! assert_eq!(logged(Attempt::new("order-1", "cards", "12")).await, Ok("paid".into()));
//! assert_eq!(logged(Attempt::new("order-2", "cards", "")).await, Err(Failure::permanent("no amount")));
//! # });
//! ```

mod desk;
mod docket;
mod ending;
mod handling;
mod session;

use std::{future, panic, pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use gavel_proto::Completion;
use tokio::{
    runtime::Handle,
    sync::{Notify, oneshot},
};
use tokio_util::task::AbortOnDropHandle;

pub use desk::Desk;
pub use docket::Orders;
pub(crate) use ending::{AttemptId, CompletingCall};
pub use ending::{Failure, dropped_result, fit_result, is_hopeless};
use handling::spare_thread;
pub use handling::{Hold, hold};
use session::{Session, Starts};

use crate::{
    Connection,
    connection::Line,
    participant::{Stopped, unique_number},
    session_thread,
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
    /// A first attempt, for a test that calls a handler itself.
    pub fn new(key: impl Into<String>, queue: impl Into<String>, payload: impl Into<Bytes>) -> Self {
        let (key, queue, payload) = (key.into(), queue.into(), payload.into());
        Self { key, queue, payload, number: 1, token: 0, epoch: 0, traceparent: String::new() }
    }

    /// For [`TransactionSpec::completes`](crate::TransactionSpec::completes): the job then succeeds with `result` if
    /// and only if the transaction commits, which it cannot do unless this attempt is still the current one.
    /// If it commits, whatever the handler returns is ignored. If it does not, the attempt has failed, and so has the
    /// job if the transaction was refused as one that can never work. None is sent once the attempt has been stopped.
    ///
    /// Neither the client's deadline nor the job's timeout ends that call: it is sent again for as long as the attempt
    /// stands. Leave its key out, and it is also sent under a new one after an abort that is `retryable`.
    /// A shard that has never joined gets a minute, or the client's deadline if that is longer.
    pub fn completion(&self, result: impl Into<Bytes>) -> Completion {
        Completion { job_key: self.key.clone(), token: self.token, result: fit_result(result.into()) }
    }
}

/// A worker that has not started yet.
pub struct Worker {
    line: Line,
    name: String,
    queues: Vec<String>,
    slots: u32,
    grace: Duration,
    shares_runtime: bool,
    runs_programs: bool,
    grace_ends: Arc<Notify>,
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
            shares_runtime: false,
            runs_programs: false,
            grace_ends: Arc::default(),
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

    /// How long a shutdown waits for jobs. The default is no limit.
    ///
    /// It then drops their handlers, and hands each job back once its handler has yielded and its [`hold`]s are gone.
    pub fn grace(self, grace: Duration) -> Self {
        Self { grace, ..self }
    }

    /// Keeps the session and the connection on the program's runtime, which saves each job two changes of thread.
    ///
    /// It is off by default, since handlers that block all of that runtime's threads then lose the lease. Use it where
    /// nothing ever blocks, as in a load generator. See `journal/decisions/a-thread-for-sessions.md`.
    pub fn sharing_runtime(self) -> Self {
        Self { shares_runtime: true, ..self }
    }

    /// For handlers that work in other processes. Each calls [`Hold::start_clock`]. The worker cannot see whether they
    /// are completing their jobs, so it times one out only once the cluster has shown that it works, and not within a
    /// lease of an outage.
    #[doc(hidden)]
    pub fn running_programs(self) -> Self {
        Self { runs_programs: true, ..self }
    }

    /// For an owner that stops its handlers itself: once this is notified in a shutdown, no other job begins.
    #[doc(hidden)]
    pub fn beginning_nothing_after(self, grace_ends: Arc<Notify>) -> Self {
        Self { grace_ends, ..self }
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
        let runtime = if self.shares_runtime {
            Handle::current()
        } else {
            self.line.move_to_session_thread();
            session_thread::handle().clone()
        };
        let may_block = !self.shares_runtime && !self.runs_programs;
        let starts = Arc::<Starts>::default();
        let (wind_down, is_winding_down) = oneshot::channel();
        let session = {
            // Its timer belongs to the runtime that is current.
            let _entered = runtime.enter();
            Session::new(self, starts.clone())
        };
        let session = AbortOnDropHandle::new(runtime.spawn(session.run(is_winding_down)));

        let mut stopped = pin!(async {
            let mut session = pin!(session);
            tokio::select! {
                stopped = &mut session => stopped,
                () = shutdown => {
                    let _ = wind_down.send(());
                    session.await
                }
            }
        });
        let mut last = None;
        loop {
            let next = async {
                let next = starts.next().await;
                if may_block {
                    spare_thread(last.replace(next.0.clone())).await;
                }
                next
            };
            tokio::select! {
                biased;
                stopped = &mut stopped => match stopped.map_err(|error| error.try_into_panic()) {
                    Ok(stopped) => return stopped,
                    Err(Ok(panic)) => panic::resume_unwind(panic),
                    // The runtime is shutting down, and is about to drop this future too.
                    Err(Err(_cancelled)) => return future::pending().await,
                },
                (handling, attempt) = next => handling.launch(attempt, &handler),
            }
        }
    }
}
