//! What consensus keeps on disk.

use gavel_types::{Entry, Epoch, Generation, Index, Position, ReplicaId};
use serde::{Deserialize, Serialize};

use crate::{Caveats, Generations, Stored};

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
    /// It is stale only because the others know of a newer generation, which may never have counted, or of a longer log.
    pub has_given_way: bool,
    /// Of the run that wrote this. Recovery clears it unless the witness vouches for the disk.
    pub generation: Option<Generation>,
    /// The least number of a generation that this run claims. Recovery raises it, so a run that dies before any other
    /// write is still outranked by the next.
    pub least_claim: u64,
    #[serde(default)]
    pub stored: Stored,
    /// Of the file that was saved before this write.
    #[serde(default)]
    pub generations: GenerationsVersion,
    /// Where the disk was last started, if it ever was.
    #[serde(default)]
    pub place: Option<Place>,
    #[serde(default = "Caveats::of_format_4")]
    pub caveats: Caveats,
}

impl HardState {
    /// Of a log that has never been written to.
    pub const fn blank(standing: Standing) -> Self {
        Self {
            term: Epoch(0),
            vote: None,
            commit: Index(0),
            standing,
            has_given_way: false,
            generation: None,
            least_claim: 0,
            stored: Stored::NOTHING,
            generations: GenerationsVersion { run: 0, revision: 0 },
            place: None,
            caveats: Caveats::NONE,
        }
    }

    /// Whether a file of generations is the one that this log names, or one that its last run saved afterwards.
    pub fn is_covered_by(&self, file: GenerationsVersion) -> bool {
        file == self.generations || (file.run == self.least_claim && file > self.generations)
    }
}

/// A digest of a machine and a directory on it. It survives a reboot, and is different for a copy.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Place(pub u32);

/// Names one state of the file of generations.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct GenerationsVersion {
    /// The [`HardState::least_claim`] of the run that saved it, which rises with each start.
    pub run: u64,
    pub revision: u64,
}

/// What the file of generations holds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SavedGenerations {
    pub newest: Generations,
    pub version: GenerationsVersion,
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
