//! The built-in backend: a journal and a hash map, in front of sorted tables.
//!
//! A batch is appended to the journal and applied to the map. When the journal is full, its *generation* ends: a
//! thread writes the map out as one table, while the next generation fills the other journal. So a key that is soon
//! deleted never reaches a table, and one that is often changed reaches it once in each generation.

mod journal;
mod tables;

use std::{
    collections::BTreeMap,
    fs::File,
    io, mem,
    path::{Path, PathBuf},
    sync::Arc,
    thread::{self, JoinHandle},
};

use bytes::Bytes;
use foldhash::HashMap;

use self::{journal::Journal, tables::Tables};
use super::{
    Backend, Writes,
    store::{Inline, MAX_KEY_BYTES},
};

/// A generation ends at either limit, and memory holds two generations.
const JOURNAL_BYTES: u64 = 8 << 20;
const GENERATION_KEYS: usize = 50_000;

/// What one generation has changed. `None` hides an older value.
type Changes = HashMap<Inline, Option<Inline>>;

/// What a write survives.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Durability {
    /// A crash of the process or of the machine.
    Synced,
    /// A crash of the process only. After a power cut, expect the shard to be quarantined.
    Unsynced,
}

/// A [`Backend`] in a directory, which only one process may use at a time.
///
/// Keys must be under 64 KiB, and neither empty nor a lone zero byte. A [`Ledger`](super::Ledger) sees to that.
pub struct Disk {
    directory: PathBuf,
    journal: Journal,
    journal_bytes: u64,
    current: Changes,
    /// Kept after it has reached the tables, since it holds the keys most likely to be read.
    previous: Arc<Changes>,
    /// No later key is in `previous` or the tables. This spares keys that count upwards a look in either.
    last_older_key: Vec<u8>,
    tables: Tables,
    /// The thread that is writing `previous` to the tables.
    checkpoint: Option<JoinHandle<io::Result<()>>>,
    /// After a failed write or sync, there is no telling what the files hold.
    has_failed: bool,
}

impl Disk {
    /// Opens the directory, or creates it.
    pub fn open(directory: impl AsRef<Path>, durability: Durability) -> io::Result<Self> {
        let directory = std::path::absolute(directory)?;
        gavel_folders::create(&directory)?;
        // The tables' own lock cannot cover their creation.
        let opening = File::open(&directory)?;
        opening.lock()?;
        // The journals come first, so wherever there are tables, a missing or blank journal is damage.
        if !tables::path(&directory).try_exists()? {
            journal::create(&directory)?;
        }
        let tables = Tables::open(&directory)?;
        let mut generation = tables.generation()?;
        if let Some(recovered) = journal::recover(&directory, generation)? {
            // What a killed process left may be readable and yet not safe, and it is about to be vouched for, so it is
            // written afresh. Passing both journals' generations means that what was dropped can never come back.
            generation += 2;
            tables.add(generation, &recovered)?;
        }
        Ok(Self {
            journal: Journal::start(&directory, generation + 1, durability)?,
            journal_bytes: JOURNAL_BYTES,
            current: Changes::default(),
            previous: Arc::default(),
            last_older_key: tables.last_key()?,
            checkpoint: None,
            has_failed: false,
            directory,
            tables,
        })
    }

    /// The key's value as of the start of this generation.
    fn get_older(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        if *key > *self.last_older_key || !is_storable(key) {
            return Ok(None);
        }
        self.previous.get(key).map_or_else(|| self.tables.get(key), |value| Ok(copy(value)))
    }

    fn finish_checkpoint(&mut self) -> io::Result<()> {
        let Some(thread) = self.checkpoint.take() else { return Ok(()) };
        thread.join().unwrap_or_else(|_| Err(io::Error::other("the thread that writes the shard's tables panicked")))
    }

    fn end_generation(&mut self) -> io::Result<()> {
        // The journal about to be overwritten is the last checkpoint's. This waits only if the disk cannot keep up.
        self.finish_checkpoint()?;
        let generation = self.journal.generation();
        self.journal = self.journal.start_next(&self.directory)?;
        if let Some(last) = self.current.keys().max().filter(|last| last[..] > *self.last_older_key) {
            self.last_older_key = last.to_vec();
        }
        let mut spare = Arc::into_inner(mem::take(&mut self.previous)).unwrap_or_default();
        spare.clear();
        self.previous = Arc::new(mem::replace(&mut self.current, spare));
        let (tables, changes) = (self.tables.clone(), self.previous.clone());
        let thread = thread::Builder::new().name("checkpoint".into());
        self.checkpoint = Some(thread.spawn(move || tables.add(generation, &changes))?);
        Ok(())
    }

    fn save(&mut self, writes: Writes) -> io::Result<()> {
        if writes.is_empty() {
            return Ok(());
        }
        if self.checkpoint.as_ref().is_some_and(JoinHandle::is_finished) {
            self.finish_checkpoint()?;
        }
        if self.journal.length() >= self.journal_bytes || self.current.len() >= GENERATION_KEYS {
            self.end_generation()?;
        }
        self.journal.append(&writes)?;
        for (key, value) in writes {
            if value.is_none() && matches!(self.get_older(&key), Ok(None)) {
                self.current.remove(&key[..]);
            } else {
                self.current.insert(Inline::from_slice(&key), value.as_deref().map(Inline::from_slice));
            }
        }
        Ok(())
    }
}

impl Drop for Disk {
    /// The thread holds the directory's lock. If it fails, the journals still have everything.
    fn drop(&mut self) {
        let _ = self.finish_checkpoint();
    }
}

impl Backend for Disk {
    fn get(&self, key: &[u8]) -> io::Result<Option<Bytes>> {
        self.current.get(key).map_or_else(|| self.get_older(key), |value| Ok(copy(value)))
    }

    fn scan(&self, prefix: &[u8]) -> io::Result<Vec<(Vec<u8>, Bytes)>> {
        let mut entries: BTreeMap<_, _> = self.tables.scan(prefix).collect::<io::Result<_>>()?;
        for (key, value) in self.previous.iter().chain(&self.current).filter(|(key, _)| key.starts_with(prefix)) {
            match copy(value) {
                Some(value) => entries.insert(key.to_vec(), value),
                None => entries.remove(&key[..]),
            };
        }
        Ok(entries.into_iter().collect())
    }

    fn write(&mut self, writes: Writes) -> io::Result<()> {
        if !writes.keys().all(|key| is_storable(key)) {
            return Err(io::Error::other(
                "a key is reserved or over 64 KiB; write a long key in prepare first, which then votes no",
            ));
        }
        if mem::replace(&mut self.has_failed, true) {
            return Err(io::Error::other("an earlier write to the shard's data failed; open it again"));
        }
        self.save(writes).inspect(|()| self.has_failed = false)
    }
}

fn is_storable(key: &[u8]) -> bool {
    key > tables::GENERATION_KEY && key.len() <= MAX_KEY_BYTES
}

fn copy(value: &Option<Inline>) -> Option<Bytes> {
    value.as_deref().map(Bytes::copy_from_slice)
}

fn damaged(path: &Path, how: &str) -> io::Error {
    let advice = "restore the shard's directory from a backup, or empty it";
    io::Error::new(io::ErrorKind::InvalidData, format!("{} {how}; {advice}", path.display()))
}

#[cfg(test)]
mod tests;
