//! Write a shard: implement [`Shard`], give it a [`Ledger`] on some [`Backend`], and [`serve`] it.
//!
//! The ledger saves your writes in one atomic batch with the fence and its place in the stream of deliveries.
//! So each of your three methods takes effect exactly once for a part, through any crash, repeat or failover.
//!
//! ```no_run
//! use std::{io, sync::{Arc, Mutex}};
//! use gavel_sdk::{Connection, Vote, shard::{self, Disk, Durability, Ledger, Part, Shard, Store}};
//!
//! /// Hands out each seat once.
//! struct Seats;
//!
//! impl Shard for Seats {
//!     fn prepare(&mut self, store: &mut Store, part: &Part) -> io::Result<Vote> {
//!         if store.get(&part.payload)?.is_some() {
//!             return Ok(Vote::no("that seat is taken"));
//!         }
//!         store.put(&part.payload, "held");
//!         Ok(Vote::yes(""))
//!     }
//!
//!     fn commit(&mut self, store: &mut Store, part: &Part) -> io::Result<()> {
//!         store.put(&part.payload, "sold");
//!         Ok(())
//!     }
//!
//!     fn abort(&mut self, store: &mut Store, part: &Part) -> io::Result<()> {
//!         store.delete(&part.payload);
//!         Ok(())
//!     }
//! }
//!
//! # async fn run() -> Result<(), Box<dyn std::error::Error>> {
//! let ledger = Ledger::open("seats", Seats, Disk::open("seats-data", Durability::Synced)?)?;
//! let connection = Connection::open(["127.0.0.1:7401"])?;
//! Err(shard::serve(&connection, Arc::new(Mutex::new(ledger))).await.into())
//! # }
//! ```

mod disk;
mod feed;
mod ledger;
mod loss;
mod receipts;
mod session;
mod store;
mod trouble;

use std::{
    io,
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use gavel_proto::{ReportTroubleRequest, Vote};
use tokio_util::sync::CancellationToken;

pub use disk::{Disk, Durability};
pub use feed::{Arrival, Feed};
pub use ledger::{Ledger, LedgerStatus};
pub use loss::check_loss_accepted;
pub use receipts::{HeldPart, Receipts};
pub use session::{Clerk, Incoming, Session};
pub use store::{Backend, Memory, Store, Writes};
pub use trouble::report_trouble;

use crate::{Connection, participant::Stopped};

/// This shard's share of a transaction.
#[derive(Clone, Debug)]
pub struct Part {
    pub transaction_key: String,
    pub payload: Bytes,
    /// Names the part on this shard, and grows in log order.
    pub number: u64,
    /// The epoch of the message that is being acted on.
    pub epoch: u64,
    /// The W3C `traceparent` that the transaction was submitted with, or else empty.
    pub traceparent: String,
}

/// A shard's own logic. Calls come one at a time, in log order. An error stops the shard, with nothing saved.
///
/// Only what goes through the [`Store`] is covered by the promise of exactly one effect.
pub trait Shard {
    /// Votes on a part. After a yes, commit must be able to succeed whatever else is prepared, so reserve what
    /// it needs. After a no, writes to the store are discarded, and nothing more is heard of the part.
    /// [`Vote::not_now`] is a no that tells the client to try again under a new key.
    fn prepare(&mut self, store: &mut Store, part: &Part) -> io::Result<Vote>;

    /// Carries out a part that it voted for.
    fn commit(&mut self, store: &mut Store, part: &Part) -> io::Result<()>;

    /// Releases a part that it voted for.
    fn abort(&mut self, store: &mut Store, part: &Part) -> io::Result<()>;
}

/// Serves a shard, on a thread of its own, until it cannot go on or the future is dropped.
///
/// The ledger is locked from a batch's first delivery until it is saved, so other users of it see only saved data.
pub async fn serve<S, B>(connection: &Connection, ledger: Arc<Mutex<Ledger<S, B>>>) -> Stopped
where
    S: Shard + Send + 'static,
    B: Backend + Send + 'static,
{
    const POISONED: &str = "the shard panicked";
    let mut session = Session::new(connection, &ledger.lock().expect(POISONED));
    let shard = ledger.lock().expect(POISONED).name().to_owned();
    let runtime = tokio::runtime::Handle::current();
    let dropped = CancellationToken::new();
    let _on_drop = dropped.clone().drop_guard();
    let thread = tokio::task::spawn_blocking(move || {
        loop {
            let batch = runtime.block_on(dropped.run_until_cancelled(session.receive()))?;
            if let Err(stopped) = session.process(batch, &mut ledger.lock().expect(POISONED)) {
                return Some(stopped);
            }
        }
    });
    let stopped = match thread.await {
        Ok(stopped) => stopped.expect("the thread is only cancelled with this future"),
        Err(panic) => std::panic::resume_unwind(panic.into_panic()),
    };
    if let Stopped::Storage(error) = &stopped {
        let error = format!("it has stopped: {error}");
        report_trouble(connection, ReportTroubleRequest { shard, error, waits: Vec::new() }).await;
    }
    stopped
}
