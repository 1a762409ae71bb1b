//! What an adapter needs of a database that it has taken over.

use std::collections::BTreeSet;

use gavel_sdk::{Connection, Vote, participant::Fence, shard::Receipts};
use rangemap::RangeSet;

use super::{
    Error,
    book::{Checkpoint, Conflict, Task, Voted},
    branches::{Branches, Table},
};

/// The shard's own records, behind its fence.
pub trait Database: Send + Sync + 'static {
    type Runner: Runner;
    type Table: Table;

    fn cluster(&self) -> &Connection;

    /// Makes the checkpoint durable, and with it all that the database has committed until now. It succeeds only over
    /// what the last one wrote.
    fn save(
        &self,
        fence: &Fence,
        receipts: Receipts,
        checkpoint: &Checkpoint,
        is_behind: bool,
    ) -> impl Future<Output = Result<(), Error>> + Send;

    /// If so, a checkpoint hangs once one of them has been promoted.
    fn has_synchronous_standbys(&self) -> impl Future<Output = Result<bool, Error>> + Send;

    /// Fails if the URL now leads to a server that has taken this one's place.
    fn check_not_replaced(&self) -> impl Future<Output = Result<(), Error>> + Send;

    // The rest is about calls of functions. The defaults are for a database that runs none.

    /// How many prepared transactions the server can hold.
    fn most_prepared(&self) -> usize {
        0
    }

    /// Rolls back what an earlier tenure prepared and never saved a vote for, and so never sent one.
    fn roll_back_unvoted(&self) -> impl Future<Output = Result<(), Error>> + Send {
        async { Ok(()) }
    }

    fn ended_parts(&self) -> impl Future<Output = Result<Ended, Error>> + Send {
        async { Ok(Ended::default()) }
    }

    /// It is only for people, so a failure, as for want of a privilege, stops nothing.
    fn blockages(&self, _waiters: &[i32]) -> impl Future<Output = Vec<Blockage>> + Send {
        async { Vec::new() }
    }
}

/// A connection that runs the user's functions, and carries out decisions.
pub trait Runner: Send + 'static {
    /// That of its server process.
    fn pid(&self) -> i32;

    /// An error means that the connection is lost, and with it the knowledge of what happened.
    fn run(&mut self, task: Task) -> impl Future<Output = Result<Outcome, Error>> + Send;
}

/// What a takeover gives.
pub struct Takeover<D: Database> {
    pub database: D,
    pub saved: Saved,
    pub runners: Vec<D::Runner>,
    pub branches: Option<Branches<D::Table>>,
}

/// What the last checkpoint left.
pub struct Saved {
    pub fence: Fence,
    pub done: RangeSet<u64>,
    pub position: u64,
    pub receipts: Receipts,
    pub votes: Vec<Voted>,
    /// Yes votes that are not among `votes`, since their prepared transactions are missing.
    pub missing: Vec<Voted>,
    /// There may be a later copy of this database, and no cluster has accepted this one since.
    pub is_behind: bool,
    /// Since the last checkpoint, it has been promoted, recovered from an archive, or loaded from a dump.
    pub is_copy: bool,
}

/// The parts that hold nothing any longer, although their yes votes are still saved.
#[derive(Default)]
pub struct Ended {
    /// By a commit, a confirm or a cancel.
    pub settled: Vec<u64>,
    pub rolled_back: BTreeSet<u64>,
    /// No decision accounts for these. They were ended by hand, or left out of a dump.
    pub missing: BTreeSet<u64>,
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

pub struct Blockage {
    /// The ids of the two server processes.
    pub waiter: i32,
    pub holder: i32,
    /// If the holder is one of this shard's prepared transactions, its part.
    pub prepared_part: Option<u64>,
    /// The holder in words. Its query is left out, since that may hold other people's data.
    pub description: String,
}

/// Fails if the database may belong to a cluster of another name, or `is_served` for a namesake. `own` and `identity`
/// are those that the database has saved.
pub fn check_cluster(
    cluster: &Connection,
    own: Option<&str>,
    identity: Option<u64>,
    is_served: bool,
) -> Result<(), Error> {
    let Some(reached) = cluster.cluster() else {
        let why = "no cluster has answered at --endpoints, so it may not be this database's";
        return if own.is_some() { Err(Error::StartOver(why)) } else { Ok(()) };
    };
    if let Some(own) = own.filter(|&own| own != reached) {
        return Err(Error::Setup(format!("this is cluster {reached:?}, not {own:?}; check --endpoints and --url")));
    }
    // A drill is never the cluster that a database was served for before it knew identities.
    let is_namesake = match (identity, cluster.identity()) {
        (Some(own), reached @ 1..) => own != reached,
        _ => cluster.is_drill(),
    };
    if is_namesake && is_served {
        return Err(Error::Setup(format!(
            "an adapter is serving this database for another cluster named {reached:?}, as beside a drill; check \
                 --endpoints and --url, or stop that adapter first"
        )));
    }
    Ok(())
}
