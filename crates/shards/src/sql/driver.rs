//! What the shard needs of each kind of database.

use std::time::Duration;

use gavel_sdk::{Vote, participant::Fence, shard::Receipts};
use rangemap::RangeSet;

use super::{
    Error, Settings,
    book::{Checkpoint, Conflict, Task, Voted},
    call::Call,
};

/// An operation on the database. After an error, no connection of its tenure is used again.
pub trait Request<T>: Future<Output = Result<T, Error>> + Send {}

impl<T, F: Future<Output = Result<T, Error>> + Send> Request<T> for F {}

/// A first connection to a server that takes writes.
pub trait Driver: Sized + Send + Sync {
    /// Where the database may be.
    type Server: Clone + Send + Sync;
    type Address: Send + Sync;
    type Database: Database<Server = Self::Server>;

    /// The address that had to be `left` is tried last.
    fn connect(settings: &Settings<Self::Server>, left: Option<&Self::Address>) -> impl Request<Self>;

    fn address(&self) -> Self::Address;

    /// Installs the shard's tables, and names `token` their holder. It fails if that is another, unless `from_another`.
    /// After this, all that earlier connections of any adapter did is over, and they can change nothing.
    fn take_over(
        &self,
        settings: &Settings<Self::Server>,
        token: i64,
        from_another: bool,
    ) -> impl Request<Self::Database>;

    /// Returns only once waiting for the server is hopeless.
    fn watch(&self, settings: &Settings<Self::Server>) -> impl Future<Output = Error> + Send;
}

/// The shard's own records, and the connection that writes them.
pub trait Database: Send + Sync + 'static {
    type Server;
    type Runner: Runner;
    /// How long even a hurried task waits for a lock, if that matters beside a vote timeout.
    const SHORTEST_LOCK_WAIT: Duration = Duration::ZERO;

    /// How many prepared transactions the server can hold.
    fn most_prepared(&self) -> usize;

    /// Puts this connection behind the fence, and reads what no other can now change.
    fn load(&self, token: i64) -> impl Request<Saved>;

    /// They must reach the very server that this connection has: a checkpoint makes only that one's work durable.
    fn runners(&self, settings: &Settings<Self::Server>, token: i64) -> impl Request<Vec<Self::Runner>>;

    /// Rolls back what an earlier tenure prepared and never saved a vote for, and so never sent one.
    fn roll_back_unvoted(&self) -> impl Request<()>;

    /// The parts whose decisions are known to have been carried out, although their votes are still here.
    fn ended_parts(&self) -> impl Request<Vec<u64>>;

    /// It must also make durable all that the runners have done until now.
    fn save(&self, fence: &Fence, receipts: Receipts, checkpoint: &Checkpoint) -> impl Request<()>;

    /// It is only for people, so a failure, as for want of a privilege, stops nothing.
    fn blockages(&self, waiters: &[i64]) -> impl Future<Output = Vec<Blockage>> + Send;
}

/// One connection, which runs the user's functions and carries out decisions.
pub trait Runner: Send + 'static {
    /// The server's number for the connection.
    fn session(&self) -> i64;

    /// An error means that the connection is lost, and with it the knowledge of what happened.
    /// A reservation saves its own vote. Settling a part twice must be harmless.
    fn run(&mut self, task: Task) -> impl Request<Outcome>;
}

/// What the last checkpoint left.
pub struct Saved {
    pub fence: Fence,
    pub done: RangeSet<u64>,
    pub position: u64,
    pub receipts: Receipts,
    pub votes: Vec<Voted>,
}

pub enum Outcome {
    Voted {
        part: u64,
        vote: Vote,
        prepared_xid: Option<i64>,
    },
    Settled {
        part: u64,
        as_decided: bool,
    },
    /// The prepare did nothing, and may succeed if it is run again.
    Conflicted {
        part: u64,
        conflict: Conflict,
        reason: String,
    },
    /// The decision stands, and must be tried again.
    Unsettled {
        part: u64,
        is_conflict: bool,
        reason: String,
    },
}

impl Outcome {
    /// Logs a failed decision, unless it only met a conflict, which needs nobody to mend it.
    pub fn unsettled(part: u64, call: &Call, commit: bool, is_conflict: bool, reason: String) -> Self {
        if !is_conflict {
            let function = &call.function;
            tracing::error!(part, function, commit, "a decision failed, and is tried until it works: {reason}");
        }
        Self::Unsettled { part, is_conflict, reason }
    }
}

/// Which of a part's functions is called.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Action {
    Prepare,
    Try,
    Confirm,
    Cancel,
}

impl Action {
    pub fn suffix(self) -> &'static str {
        match self {
            Self::Prepare => "",
            Self::Try => "_try",
            Self::Confirm => "_confirm",
            Self::Cancel => "_cancel",
        }
    }
}

pub struct Blockage {
    /// The two [sessions](Runner::session).
    pub waiter: i64,
    pub holder: i64,
    /// If the holder is one of this shard's prepared transactions, its part.
    pub prepared_part: Option<u64>,
    /// The holder in words. Its query is left out, since that may hold other people's data.
    pub description: String,
}
