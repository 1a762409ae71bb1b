//! At cluster version 6 alone, tells a restored cluster how many shards joined the lost one after its backup.
//!
//! Every shard saves its highest delivery's `issued_at` without reading it, and repeats it in its claims. The bits above
//! the time count the cluster's shards, and a restored cluster waits for as many as the highest count that any brings.
//! A count names nobody, so one shard can stand in for another. Cluster version 7 has `context` instead.

use gavel_types::{ClusterVersion, Tag, UnixMillis};
use serde::{Deserialize, Serialize};

use crate::{OpenShard, ShardId, State, limits};

/// Enough until the year 2109.
const TIME_BITS: u32 = 42;
const CENSUS: Tag<Census> = Tag::new(ClusterVersion::SIXTH, 111);

#[derive(Serialize, Deserialize)]
struct Census {
    /// The lost cluster had at least this many shards.
    expected: u64,
    /// Those of the backup, and those that have brought a count since.
    found: u64,
}

pub(super) fn without_count(issued_at: UnixMillis) -> UnixMillis {
    UnixMillis(issued_at.0 % (1 << TIME_BITS))
}

impl State {
    fn has_census(&self) -> bool {
        self.versions().current == ClusterVersion::SIXTH
    }

    pub(super) fn with_count(&self, issued_at: UnixMillis) -> UnixMillis {
        let count = if self.rules().prepares_name_their_shards() {
            // A backup from version 6 may yet be restored, and must then never take its census for complete.
            limits::SHARDS as u64
        } else if self.has_census() {
            self.shards_to_count()
        } else {
            0
        };
        UnixMillis(count << TIME_BITS | without_count(issued_at).0)
    }

    /// Includes those that have been missing since a restore, which the next one must wait for too.
    fn shards_to_count(&self) -> u64 {
        (self.shards.rows.len() as u64 + self.missing_shards()).min(limits::SHARDS as u64)
    }

    /// Part of a restore.
    pub(crate) fn begin_census(&mut self) {
        let census = Census { expected: self.shards_to_count(), found: self.shards.rows.len() as u64 };
        self.set_census(Some(census).filter(|_| self.has_census()));
    }

    /// For a claim that is granted. After its inventory, a shard's receipts are this cluster's own.
    pub(super) fn add_to_census(&mut self, known: Option<ShardId>, open: &OpenShard) {
        let count = open.receipts.map_or(0, |receipts| receipts.issued_at.0 >> TIME_BITS);
        if count > 0
            && known.is_none_or(|id| self.shards.lacks_inventory(id))
            && let Some(Census { expected, found }) = self.head.additions.get(&CENSUS)
        {
            self.set_census(Some(Census { expected: expected.max(count), found: found + u64::from(known.is_none()) }));
        }
    }

    fn set_census(&mut self, census: Option<Census>) {
        self.head.additions = std::mem::take(&mut self.head.additions).with(&CENSUS, census);
    }

    /// How many shards joined after the backup, and have not returned. One that never had a delivery stays among them.
    pub(crate) fn missing_shards(&self) -> u64 {
        self.head.additions.get(&CENSUS).map_or(0, |census| census.expected.saturating_sub(census.found))
    }
}
