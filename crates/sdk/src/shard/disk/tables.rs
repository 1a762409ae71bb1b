//! Every generation that has been checkpointed. Only whole tables are added: the engine's own journal stays empty.

use std::{io, path::Path};

use bytes::Bytes;
use fjall::{Database, Keyspace, KeyspaceCreateOptions, config::PartitioningPolicy};

use super::Changes;

/// Holds the last generation added. It goes in the same table as that generation, so neither is kept without the other.
pub(super) const GENERATION_KEY: &[u8] = &[0];
const OPEN_FILES: usize = 64;

/// Clones share the tables, and the lock on the directory.
#[derive(Clone)]
pub(super) struct Tables {
    entries: Keyspace,
    _database: Database,
}

impl Tables {
    pub(super) fn open(directory: &Path) -> io::Result<Self> {
        let builder = Database::builder(directory.join("tables")).worker_threads(1).max_cached_files(Some(OPEN_FILES));
        let database = builder.open().map_err(|error| match error {
            fjall::Error::Locked => io::Error::other(format!(
                "{} is in use by another process; stop it, or choose another directory",
                directory.display()
            )),
            error => failure(error),
        })?;
        // A large table's filter or index, if whole, is too big for the cache, and is read again for every key.
        let in_pieces = || PartitioningPolicy::new([false, true]);
        let options = || {
            let options = KeyspaceCreateOptions::default().filter_block_partitioning_policy(in_pieces());
            options.index_block_partitioning_policy(in_pieces())
        };
        let entries = database.keyspace("shard", options).map_err(failure)?;
        Ok(Self { entries, _database: database })
    }

    /// Zero if there has been none.
    pub(super) fn generation(&self) -> io::Result<u64> {
        let Some(value) = self.get(GENERATION_KEY)? else { return Ok(0) };
        value[..].try_into().map(u64::from_le_bytes).map_err(io::Error::other)
    }

    /// Empty if there is none.
    pub(super) fn last_key(&self) -> io::Result<Vec<u8>> {
        self.entries.last_key_value().map_or(Ok(Vec::new()), |entry| Ok(entry.key().map_err(failure)?.to_vec()))
    }

    pub(super) fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        Ok(self.entries.get(key).map_err(failure)?.map(|value| Bytes::copy_from_slice(&value)))
    }

    pub(super) fn scan(&self, prefix: &[u8]) -> impl Iterator<Item = io::Result<(Vec<u8>, Bytes)>> {
        let entries = self.entries.prefix(prefix).map(|entry| entry.into_inner().map_err(failure));
        entries
            .filter(|entry| !matches!(entry, Ok((key, _)) if **key == *GENERATION_KEY))
            .map(|entry| entry.map(|(key, value)| (key.to_vec(), Bytes::copy_from_slice(&value))))
    }

    /// Atomic, and durable once it returns.
    pub(super) fn add(&self, generation: u64, changes: &Changes) -> io::Result<()> {
        let mut sorted: Vec<_> = changes.iter().map(|(key, value)| (&key[..], value.as_deref())).collect();
        sorted.sort_unstable_by_key(|&(key, _)| key);
        let mut table = self.entries.start_ingestion().map_err(failure)?;
        table.write(GENERATION_KEY, generation.to_le_bytes()).map_err(failure)?;
        for (key, value) in sorted {
            match value {
                Some(value) => table.write(key, value),
                None => table.write_tombstone(key),
            }
            .map_err(failure)?;
        }
        table.finish().map_err(failure)
    }
}

fn failure(error: fjall::Error) -> io::Error {
    match error {
        fjall::Error::Io(error) | fjall::Error::Storage(fjall::LsmError::Io(error)) => error,
        error => io::Error::other(error),
    }
}
