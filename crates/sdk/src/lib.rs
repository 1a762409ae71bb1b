//! Client, shard and worker libraries for Gavel.
//!
//! Everything starts from a [`Connection`], which finds a live replica and moves when that one fails.
//! Any number of clients, shards and workers can share one. A secured cluster also takes [`Credentials`].
//!
//! ```no_run
//! use gavel_sdk::{Client, Connection, JobSpec, TransactionSpec, TransactionState};
//!
//! # async fn order() -> Result<(), Box<dyn std::error::Error>> {
//! let client = Client::new(Connection::open(["127.0.0.1:7401", "127.0.0.1:7402", "127.0.0.1:7403"])?);
//! let order = TransactionSpec::default()
//!     .key("order-1042")
//!     .part("shard-0", r#"{"item": "sku-1", "add": -3}"#)
//!     .part("shard-1", r#"{"item": "sku-1", "add": 3}"#)
//!     .job(JobSpec::new("default", r#"{"ship": 1042}"#));
//! let outcome = client.transact(order).await?;
//! if outcome.state() == TransactionState::Aborted {
//!     println!("refused: {}", outcome.reason().unwrap_or_default());
//! }
//! # Ok(())
//! # }
//! ```
//!
//! To make many calls at once, use a [`Batch`].
//!
//! # Running a queue
//!
//! ```no_run
//! # use gavel_sdk::{BulkAction, Client, JobFilter, JobSpec, JobState};
//! # async fn run(client: Client) -> Result<(), gavel_sdk::Error> {
//! client.limit_rate("carrier", Some(5.0)).await?;
//! for event in ["packed", "collected", "delivered"] {
//!     client.enqueue(JobSpec::new("carrier", event).concurrency("parcel-7", 1)).await?;
//! }
//!
//! let failed = JobFilter::new(JobState::Failed).queue("carrier");
//! for job in client.list_jobs(&failed, 100, "").await?.jobs {
//!     println!("{}: {}", job.key, job.error);
//! }
//! client.change_jobs(BulkAction::Retry, &failed, |so_far| println!("{} retried", so_far.changed)).await?;
//! # Ok(())
//! # }
//! ```
//!
//! # Tracing
//!
//! A W3C `traceparent` given to [`TransactionSpec::traceparent()`] or [`JobSpec::traceparent()`] arrives in
//! [`shard::Part::traceparent`] and [`worker::Attempt::traceparent`]. With OpenTelemetry, have a `TraceContextPropagator`
//! `inject` into a `HashMap`, and submit its entry `"traceparent"`. At the other end, `extract` from a map with that one
//! entry, and make the result the parent of your span.

#[macro_use]
mod logging;

mod admin;
mod client;
mod connection;
mod credentials;
pub mod participant;
mod retry_budget;
mod session_thread;
pub mod shard;
pub mod worker;

pub use admin::{Admin, Backup, StandbyReport};
pub use bytes::Bytes;
pub use client::{Answer, Batch, Call, Client, Error, JobFilter, new_key};
pub use connection::{Connection, Grpc, Options, StreamEvent, StreamTap, Tap, planner, small_buffers};
pub use credentials::Credentials;
pub use gavel_proto as proto;
pub use gavel_proto::{
    AbortCause, BulkAction, Code, Job, JobSpec, JobState, JobWait, Problem, Transaction, TransactionSpec,
    TransactionState, TransactionWait, Vote, WaitReason,
};
pub use gavel_proto::{MissedTicks, Schedule, ScheduleSpec, ShardRemoval};
pub use retry_budget::RetryBudget;
