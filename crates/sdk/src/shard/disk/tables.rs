//! Every generation that has been checkpointed. Only whole tables are added: the engine's own journal stays empty.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

use bytes::{Buf, Bytes};
use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode, config::PartitioningPolicy};
use xxhash_rust::xxh3::xxh3_128;

use super::{Changes, damaged};

/// Holds the last generation added. It goes in the same table as that generation, so neither is kept without the other.
pub(super) const GENERATION_KEY: &[u8] = &[0];
const OPEN_FILES: usize = 64;
/// The engine's folder, with a tree for the entries and one for its own settings.
const TREES: &str = "keyspaces";
/// The engine counts these in one byte of its manifest, and never holds back a new one.
const MOST_UNCOMPACTED: usize = 200;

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
        if !folder.try_exists()? {
            Self::create(directory)?;
        }
        // It holds nothing, but without it the engine would number new tables from zero, and hide the old from scans.
        if !folder.join("0.jnl").try_exists()? {
            return Err(damaged(&folder.join("0.jnl"), "is missing"));
        }
        fs::read_dir(folder.join(TREES))?.try_for_each(|tree| check_manifest(&tree?.path()))?;
        Self::start(&folder, 1).map_err(|error| match error {
            fjall::Error::Locked => io::Error::other(format!(
                "{} is in use by another process; stop it, or choose another directory",
                directory.display()
            )),
            error => failure(error),
        })
    }

    /// The engine can neither open nor finish a folder that it was killed while making, so it makes one aside.
    fn create(directory: &Path) -> io::Result<()> {
        let aside = directory.join("tables.new");
        if aside.try_exists()? {
            fs::remove_dir_all(&aside)?;
        }
        drop(Self::start(&aside, 0).map_err(failure)?);
        File::open(aside.join(TREES))?.sync_all()?;
        fs::rename(aside, path(directory))?;
        File::open(directory)?.sync_all()
    }

    fn start(folder: &Path, compactors: usize) -> fjall::Result<Self> {
        let builder = Database::builder(folder).worker_threads_unchecked(compactors);
        let database = builder.max_cached_files(Some(OPEN_FILES)).open()?;
        // A large table's filter or index, if whole, is too big for the cache, and is read again for every key.
        let in_pieces = || PartitioningPolicy::new([false, true]);
        let options = || {
            let options = KeyspaceCreateOptions::default().filter_block_partitioning_policy(in_pieces());
            options.index_block_partitioning_policy(in_pieces())
        };
        Ok(Self { entries: database.keyspace("shard", options)?, database })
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
        // There is nothing to persist, but only this tells of a failed compaction, after which there are no more.
        self.database.persist(PersistMode::Buffer).map_err(failure)?;
        if self.entries.l0_table_count() >= MOST_UNCOMPACTED {
            self.entries.major_compact().map_err(failure)?;
        }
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

/// The engine records its manifest's checksum, but does not check it. A flipped bit there can put the tables out of
/// order, and so bring back old values. And it deletes any tree whose `current` is missing.
fn check_manifest(tree: &Path) -> io::Result<()> {
    if !tree.is_dir() {
        return Ok(());
    }
    let current = match fs::read(tree.join("current")) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        read => read?,
    };
    let mut fields = &current[..];
    let (Ok(version), Ok(checksum)) = (fields.try_get_u64_le(), fields.try_get_u128_le()) else {
        return Err(damaged(tree, "has lost its list of tables"));
    };
    match fs::read(tree.join(format!("v{version}"))) {
        Ok(manifest) if xxh3_128(&manifest) != checksum => Err(damaged(tree, "has a damaged list of tables")),
        // Another process may have moved on from it. The engine reports that, or that it is missing.
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        read => read.map(drop),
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
