//! What ending branches needs of a database: its prepared transactions, and its table of markers.

use std::time::{Duration, Instant};

use gavel_sdk::Connection;

use super::Name;
use crate::sql::Error;

/// A connection behind the shard's fence. What it writes must be durable by the end of the next checkpoint.
pub trait Table: Send + Sync + 'static {
    /// What [`Table::end`] needs to know of a branch.
    type Prepared: Send + Sync;

    /// The statements with which a person ends a branch.
    const ENDINGS: &str;

    /// The statement by which a person says that a lost branch's changes have been made by hand.
    fn repair(name: &Name) -> String;

    /// Whether the error is from waiting too long for a lock, as behind `VACUUM FULL`.
    fn is_lock_timeout(error: &Error) -> bool;

    /// Says why one branch could not be ended. Fails if the tenure cannot go on.
    fn explain(error: Error) -> Result<String, Error>;

    /// Saves what applications' branches are checked against.
    fn publish(
        &self,
        shard: &str,
        cluster: &Connection,
        is_open: bool,
    ) -> impl Future<Output = Result<(), Error>> + Send;

    /// Returns those of the parts whose branches have committed, each with the name that was found.
    fn match_markers(
        &self,
        names: &[String],
        parts: &[i64],
    ) -> impl Future<Output = Result<Vec<(u64, String)>, Error>> + Send;

    /// The branches that have been prepared for that long.
    fn prepared_before(&self, age: Duration) -> impl Future<Output = Result<Vec<Name>, Error>> + Send;

    /// Once a branch that committed is no longer found here, [`Table::outcome`] finds its marker or fails.
    fn find_prepared(&self, name: &Name) -> impl Future<Output = Result<Option<Self::Prepared>, Error>> + Send;

    /// Succeeds too if somebody else has ended the branch, either way. Only [`Table::outcome`] tells which.
    fn end(&self, branch: &Self::Prepared, commit: bool) -> impl Future<Output = Result<(), Error>> + Send;

    /// With `bury`, it writes a tombstone for a branch that is known not to have committed, unless that is below the
    /// horizon. No branch of that name can then be prepared.
    fn outcome(&self, name: &Name, bury: bool) -> impl Future<Output = Result<Outcome, Error>> + Send;

    /// Writes a row for a delivered commit that has none: its marker again if that was pruned, or else its loss.
    fn explain_absence(&self, name: &Name, may_be_pruned: bool) -> impl Future<Output = Result<Outcome, Error>> + Send;

    /// Deletes some old rows, and returns the name to carry on after. That is empty at the end.
    fn prune(&self, heard: Heard, after: &str) -> impl Future<Output = Result<String, Error>> + Send;
}

/// How a branch has ended.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Outcome {
    Committed,
    RolledBack,
    /// The database has no record: the branch was never here, has been lost, or ended too long ago.
    Unknown,
}

impl Outcome {
    /// As a vote on a question says it.
    pub fn word(self) -> &'static str {
        match self {
            Self::Committed => "committed",
            Self::RolledBack => "rolled back",
            Self::Unknown => "unknown",
        }
    }

    pub fn of_word(word: &[u8]) -> Option<Self> {
        [Self::Committed, Self::RolledBack, Self::Unknown].into_iter().find(|outcome| outcome.word().as_bytes() == word)
    }
}

/// When the cluster last showed that it had not been lost.
#[derive(Clone, Copy)]
pub struct Heard {
    pub at: Instant,
    pub lineage: u64,
}
