//! Every generation that has been checkpointed. Only whole tables are added: the engine's own journal stays empty.

use std::{
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

use bytes::Bytes;
use fjall::{Database, Keyspace};

use super::{Changes, damaged};

/// Holds the last generation added. It goes in the same table as that generation, so neither is kept without the other.
pub(super) const GENERATION_KEY: &[u8] = &[0];
const OPEN_FILES: usize = 64;

pub(super) fn path(directory: &Path) -> PathBuf {
    directory.join("tables")
}

/// Clones share the tables, and the lock on the directory.
#[derive(Clone)]
pub(super) struct Tables {
    entries: Keyspace,
    database: Database,
}

impl Tables {
    pub(super) fn open(directory: &Path) -> io::Result<Self> {
        let folder = path(directory);
        let prepared = gavel_tables::prepare(&folder, |aside| Self::start(aside, 0).map(drop));
        prepared.map_err(|error| match failure(error) {
            error if error.kind() == ErrorKind::InvalidData => damaged(directory, &format!("is damaged: {error}")),
            error => error,
        })?;
        Self::start(&folder, 1).map_err(|error| match error {
            fjall::Error::Locked => io::Error::other(format!(
                "{} is in use by another process; stop it, or choose another directory",
                directory.display()
            )),
            error => failure(error),
        })
    }

    fn start(folder: &Path, compactors: usize) -> fjall::Result<Self> {
        let builder = Database::builder(folder).worker_threads_unchecked(compactors);
        let database = builder.max_cached_files(Some(OPEN_FILES)).open()?;
        Ok(Self { entries: database.keyspace("shard", gavel_tables::options)?, database })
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
        let generation = generation.to_le_bytes();
        let entries = [(GENERATION_KEY, Some(&generation[..]))].into_iter().chain(sorted);
        gavel_tables::ingest(&self.database, &self.entries, entries).map_err(failure)
    }
}

fn failure(error: fjall::Error) -> io::Error {
    match error {
        fjall::Error::Io(error) | fjall::Error::Storage(fjall::LsmError::Io(error)) => error,
        fjall::Error::Poisoned => io::Error::other("the shard's tables could not be compacted; check its disk"),
        error => io::Error::other(error),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_tables_can_be_opened_however_far_compaction_fell_behind() {
        let directory = tempfile::tempdir().unwrap();
        let tables = Tables::start(&path(directory.path()), 0).unwrap();
        for generation in 1..=260_u64 {
            let changes = Changes::from_iter([(generation.to_be_bytes()[..].into(), Some(b"x"[..].into()))]);
            tables.add(generation, &changes).unwrap();
        }
        drop(tables);
        let tables = Tables::open(directory.path()).unwrap();
        assert_eq!((tables.generation().unwrap(), tables.scan(b"").count()), (260, 260));
    }
}
