//! What consensus keeps on disk.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Generation;
use crate::{Epoch, Index, Position, ReplicaId};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub position: Position,
    pub data: Bytes,
}

impl Entry {
    /// Roughly what it costs to keep, so that even empty entries count towards a limit.
    pub fn bytes(&self) -> usize {
        self.data.len() + 128
    }
}

/// What a replica knows about its own disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// It holds everything that the replica ever acknowledged.
    Confirmed,
    /// It looks healthy, but so would an old copy.
    Unvouched,
    /// It is known to be empty, damaged or behind.
    Stale,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct HardState {
    pub term: Epoch,
    pub vote: Option<ReplicaId>,
    /// Only a hint, to shorten a restart. What lies beyond it may be committed too, and is never cut for that.
    pub commit: Index,
    pub standing: Standing,
    /// It is stale only because the others know of a newer generation, which may never have counted.
    pub has_given_way: bool,
    /// Of the run that wrote this. Recovery clears it unless the witness vouches for the disk.
    pub generation: Option<Generation>,
    /// The least number of a generation that this run claims. Recovery raises it, so a run that dies before any other
    /// write is still outranked by the next.
    pub least_claim: u64,
}

/// One atomic change to the log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Write {
    pub hard: HardState,
    /// Drops every entry: the log now continues from this snapshot.
    pub restart_after: Option<Position>,
    /// Each replaces any entry at its index, and cuts all that follow.
    pub entries: Vec<Entry>,
}

/// The log as a starting replica finds it.
#[derive(Clone, Debug)]
pub struct RecoveredLog {
    pub hard: HardState,
    /// Entries after this one can be read back from the disk.
    pub base: Index,
    /// The entries after the snapshot.
    pub entries: Vec<Entry>,
}
