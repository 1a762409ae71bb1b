//! The built-in backend: an embedded key-value store in a directory.

use std::{io, path::Path};

use bytes::Bytes;
use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode};

use super::{Backend, Writes, store::MAX_KEY_BYTES};

/// What a write survives.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Durability {
    /// A crash of the process or of the machine.
    Synced,
    /// A crash of the process only. After a power cut, expect the shard to be quarantined.
    Unsynced,
}

/// A [`Backend`] in a directory, which only one process may use at a time. Keys must be under 64 KiB.
pub struct Disk {
    database: Database,
    entries: Keyspace,
    mode: PersistMode,
}

impl Disk {
    /// Opens the directory, or creates it.
    pub fn open(directory: impl AsRef<Path>, durability: Durability) -> io::Result<Self> {
        let directory = directory.as_ref();
        let database = Database::builder(directory).worker_threads(1).open().map_err(|error| match error {
            fjall::Error::Locked => io::Error::other(format!(
                "{} is in use by another process; stop it, or choose another directory",
                directory.display()
            )),
            error => failure(error),
        })?;
        let options = || KeyspaceCreateOptions::default().max_memtable_size(8 << 20);
        let entries = database.keyspace("shard", options).map_err(failure)?;
        let mode = match durability {
            Durability::Synced => PersistMode::SyncData,
            Durability::Unsynced => PersistMode::Buffer,
        };
        // A killed process may have left writes that are readable but not yet safe, and they are about to be vouched for.
        database.persist(mode).map_err(failure)?;
        Ok(Self { database, entries, mode })
    }
}

fn failure(error: fjall::Error) -> io::Error {
    match error {
        fjall::Error::Io(error) => error,
        error => io::Error::other(error),
    }
}

impl Backend for Disk {
    fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        if key.len() > MAX_KEY_BYTES {
            return Ok(None);
        }
        Ok(self.entries.get(key).map_err(failure)?.map(|value| Bytes::copy_from_slice(&value)))
    }

    fn scan(&self, prefix: &[u8]) -> io::Result<Vec<(Vec<u8>, Bytes)>> {
        let entries = self.entries.prefix(prefix).map(|entry| entry.into_inner().map_err(failure));
        entries.map(|entry| entry.map(|(key, value)| (key.to_vec(), Bytes::copy_from_slice(&value)))).collect()
    }

    fn write(&mut self, writes: Writes) -> io::Result<()> {
        let mut batch = self.database.batch().durability(Some(self.mode));
        for (key, value) in writes {
            if key.len() > MAX_KEY_BYTES {
                return Err(io::Error::other(
                    "a key is over 64 KiB; write such a key in prepare first, which then votes no",
                ));
            }
            match value {
                Some(value) => batch.insert(&self.entries, key, &value[..]),
                None => batch.remove(&self.entries, key),
            }
        }
        batch.commit().map_err(failure)
    }
}
