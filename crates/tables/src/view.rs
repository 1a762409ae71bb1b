//! Reads that never wait for a write.

use fjall::{AbstractTree, Keyspace, UserValue};
use lsm_tree::{SeqNo, Table, table::filter::standard_bloom};

/// A keyspace's tables at one moment. Their files stay on the disk until it is dropped.
///
/// The engine's own reads need a lock that it holds through several syncs, whenever it adds or merges tables.
pub struct View {
    /// Newest first. Within a run, the tables are in order and do not overlap.
    runs: Vec<Vec<Table>>,
}

impl View {
    pub(crate) fn of(keyspace: &Keyspace) -> Self {
        let version = keyspace.tree.current_version();
        Self { runs: version.iter_levels().flat_map(|level| level.iter()).map(|run| run.to_vec()).collect() }
    }

    pub fn get(&self, key: &[u8]) -> fjall::Result<Option<UserValue>> {
        let hash = standard_bloom::Builder::get_hash(key);
        for run in &self.runs {
            let table = run.get(run.partition_point(|table| **table.metadata.key_range.max() < *key));
            if let Some(table) = table.filter(|table| table.metadata.key_range.contains_key(key))
                && let Some(entry) = table.get(key, SeqNo::MAX, hash)?
            {
                return Ok((!entry.is_tombstone()).then_some(entry.value));
            }
        }
        Ok(None)
    }
}
