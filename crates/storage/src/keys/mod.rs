//! The records of finished transactions and jobs, by key.
//!
//! A record is committed, final and the same on every replica, so the store may safely be ahead of the snapshot,
//! and copying another replica's records into it needs no atomic switch. It must only never be behind.
//!
//! The replicated log is its journal. Records gather in memory and are written, a whole sorted table at a time,
//! before each snapshot; the engine's own journal and memtables are never used.

mod attention;
mod buffer;
mod recent;

use std::{
    mem,
    path::Path,
    sync::{Arc, Mutex, RwLock},
};

use fjall::{Database, Keyspace, config::CompressionPolicy};
use gavel_core::{Found, Index, KeyId, LookUp, Record, UnixMillis};
use gavel_tables::{View, ingest};

pub use attention::{Attention, Page};
use buffer::Buffer;
use recent::Recent;
pub use recent::{Batch, Watch};

use crate::{Error, Result, damaged};

/// The entry by which every key is known to be here. It is written in the same table as those keys, so the two cannot
/// be lost separately, and it sorts after every id.
const COMPLETE_THROUGH: [u8; 1] = [0xff];
/// If snapshots do not keep up, whoever fills the buffer this far writes it.
const BUFFER_BYTES: usize = 128 << 20;
const OPEN_FILES: usize = 256;
const POISONED: &str = "nothing panics under this lock";

/// A handle that any number of threads may share.
#[derive(Clone)]
pub struct KeyStore {
    database: Database,
    records: Keyspace,
    attention: Keyspace,
    layers: Arc<RwLock<Layers>>,
    /// Locked while a buffer is being written.
    recent: Arc<Mutex<Recent>>,
}

/// Every record is in one of these. The lock on them is never held through a write.
struct Layers {
    filling: Buffer,
    writing: Arc<Buffer>,
    written: View,
    /// The next to be filled. Growing a new one would hold up look-ups.
    spare: Buffer,
}

impl From<fjall::Error> for Error {
    fn from(error: fjall::Error) -> Self {
        use std::io::ErrorKind::{AlreadyExists, InvalidData, InvalidInput, NotFound, UnexpectedEof};
        match error {
            fjall::Error::Io(error) | fjall::Error::Storage(fjall::LsmError::Io(error))
                if !matches!(error.kind(), AlreadyExists | InvalidData | InvalidInput | NotFound | UnexpectedEof) =>
            {
                Self::Io(error)
            }
            fjall::Error::Poisoned | fjall::Error::Locked => Self::Io(std::io::Error::other(error)),
            error => Self::Damaged(format!("the key store: {error}")),
        }
    }
}

fn decode(bytes: &[u8]) -> Result<Record> {
    postcard::from_bytes(bytes).or_else(|_| damaged("a finished key's record is unreadable"))
}

fn id_at_end(key: &[u8]) -> Result<KeyId> {
    key.last_chunk().map_or_else(|| damaged("a finished key is cut short"), |id| Ok(KeyId(*id)))
}

fn entries(iter: fjall::Iter) -> impl Iterator<Item = Result<(KeyId, Record)>> {
    iter.map(|entry| {
        let (key, value) = entry.into_inner()?;
        Ok((id_at_end(&key)?, decode(&value)?))
    })
}

impl KeyStore {
    /// Opens the store, which must hold every key that finished by `snapshot`.
    pub fn open(path: &Path, snapshot: Index) -> Result<Self> {
        gavel_tables::prepare(path, |aside| Self::start(aside, snapshot, 0).map(drop))?;
        let store = Self::start(path, snapshot, 2)?;
        for keyspace in [&store.records, &store.attention] {
            let mark = keyspace.get(COMPLETE_THROUGH)?;
            if mark.and_then(|mark| mark.first_chunk().copied()).map_or(0, u64::from_be_bytes) < snapshot.0 {
                return damaged("the key store is older than the snapshot");
            }
        }
        Ok(store)
    }

    fn start(path: &Path, snapshot: Index, compactors: usize) -> fjall::Result<Self> {
        let builder = Database::builder(path).cache_size(256 << 20).max_cached_files(Some(OPEN_FILES));
        let database = builder.worker_threads_unchecked(compactors).open()?;
        // Digests do not compress.
        let options = || gavel_tables::options().data_block_compression_policy(CompressionPolicy::disabled());
        let (records, attention) = (database.keyspace("records", options)?, database.keyspace("attention", options)?);
        let layers = Layers {
            filling: Buffer::default(),
            writing: Arc::default(),
            written: View::of(&records),
            spare: Buffer::default(),
        };
        Ok(Self {
            database,
            records,
            attention,
            layers: Arc::new(RwLock::new(layers)),
            recent: Arc::new(Mutex::new(Recent::new(snapshot))),
        })
    }

    /// Adds records. They can be looked up at once, and are durable after the next [`KeyStore::checkpoint`].
    pub fn store(&self, records: &[(KeyId, Record)]) -> Result<()> {
        let is_full = {
            let filling = &mut self.layers.write().expect(POISONED).filling;
            records.iter().for_each(|(id, record)| filling.add(*id, record));
            filling.bytes() > BUFFER_BYTES
        };
        if is_full { self.flush() } else { Ok(()) }
    }

    /// Makes everything stored so far durable. That includes every key that finished by `snapshot`.
    pub fn checkpoint(&self, snapshot: Index) -> Result<()> {
        self.write(Some(snapshot.0.to_be_bytes()))
    }

    /// Makes everything stored so far visible to [`KeyStore::records`].
    pub fn flush(&self) -> Result<()> {
        self.write(None)
    }

    fn write(&self, mark: Option<[u8; 8]>) -> Result<()> {
        let mut recent = self.recent.lock().expect(POISONED);
        let buffer = {
            let Layers { filling, writing, spare, .. } = &mut *self.layers.write().expect(POISONED);
            if writing.bytes() > 0 {
                return Err(std::io::Error::other("an earlier write of finished keys failed").into());
            }
            *writing = Arc::new(mem::replace(filling, mem::take(spare)));
            writing.clone()
        };
        let mut attention: Vec<_> = buffer.attention.iter().map(|key| (&key[..], Some(&[][..]))).collect();
        attention.sort_unstable();
        attention.dedup();
        let mark = mark.as_ref().map(|mark| (&COMPLETE_THROUGH[..], Some(&mark[..])));
        ingest(&self.database, &self.attention, attention.into_iter().chain(mark))?;
        let sorted = buffer.sorted();
        ingest(
            &self.database,
            &self.records,
            sorted.iter().map(|(id, record)| (&id.0[..], Some(*record))).chain(mark),
        )?;

        self.show_written();
        recent.add(Arc::new(Batch::new(&sorted, buffer.latest_finish)));
        let spare = Arc::into_inner(buffer).expect("look-ups only borrow it").emptied();
        self.layers.write().expect(POISONED).spare = spare;
        Ok(())
    }

    /// The caller must hold `recent`, so that no buffer is half written.
    fn show_written(&self) {
        let mut view = View::of(&self.records);
        let mut layers = self.layers.write().expect(POISONED);
        mem::swap(&mut layers.written, &mut view);
        layers.writing = Arc::default();
        // Dropping the old view may delete files.
        drop(layers);
    }

    /// For a replica that has every key that finished by `since`.
    pub fn watch(&self, since: Index) -> Watch {
        self.recent.lock().expect(POISONED).watch(since)
    }

    pub fn get(&self, id: KeyId) -> Result<Option<Record>> {
        let Layers { filling, writing, written, .. } = &*self.layers.read().expect(POISONED);
        match filling.get(id).or_else(|| writing.get(id)) {
            Some(bytes) => decode(bytes).map(Some),
            None => written.get(&id.0)?.map(|bytes| decode(&bytes)).transpose(),
        }
    }

    pub fn look_up(&self, look_up: &LookUp) -> Result<Found> {
        let mut taken_job = None;
        for (position, &id) in look_up.job_keys.iter().enumerate().rev() {
            taken_job = self.get(id)?.map(|_| position).or(taken_job);
        }
        Ok(Found { ticket: look_up.ticket, record: self.get(look_up.key)?.map(Box::new), taken_job })
    }

    /// Every record that has been written, in the order of their ids.
    pub fn records(&self) -> impl Iterator<Item = Result<(KeyId, Record)>> + use<> {
        entries(self.records.range(..COMPLETE_THROUGH))
    }

    /// Failed or lost jobs, oldest first, from after `page`.
    pub fn needing_attention(
        &self,
        kind: Attention,
        page: Option<Page>,
    ) -> Result<impl Iterator<Item = Result<(KeyId, Record)>>> {
        let is_all_written = {
            let Layers { filling, writing, .. } = &*self.layers.read().expect(POISONED);
            filling.attention.is_empty() && writing.attention.is_empty()
        };
        if !is_all_written {
            self.flush()?;
        }
        Ok(self.attention.range(attention::after(kind, page)).filter_map(|entry| {
            let id = entry.key().map_err(Error::from).and_then(|key| id_at_end(&key));
            id.and_then(|id| Ok(self.get(id)?.map(|record| (id, record)))).transpose()
        }))
    }

    /// Deletes the written records that have expired. Returns how many there were.
    pub fn sweep(&self, horizon: UnixMillis) -> Result<usize> {
        self.sweep_in_tables_of(1 << 20, horizon)
    }

    /// Deletions are written `keys_per_table` at a time, which bounds the memory that a sweep takes.
    fn sweep_in_tables_of(&self, keys_per_table: usize, horizon: UnixMillis) -> Result<usize> {
        let old = entries(self.records.range(KeyId::first_at(UnixMillis(0)).0..KeyId::first_at(horizon).0));
        let mut expired = old.filter(|entry| !matches!(entry, Ok((_, record)) if !record.has_expired(horizon)));
        let mut swept = 0;
        loop {
            let (mut ids, mut attention) = (Vec::new(), Vec::new());
            for entry in expired.by_ref().take(keys_per_table) {
                let (id, record) = entry?;
                ids.push(id);
                attention.extend(attention::key_for(id, &record));
            }
            attention.sort_unstable();
            ingest(&self.database, &self.attention, attention.iter().map(|key| (&key[..], None)))?;
            ingest(&self.database, &self.records, ids.iter().map(|id| (&id.0[..], None)))?;
            swept += ids.len();
            if ids.len() < keys_per_table {
                // Look-ups see the deletions from the next write on.
                return Ok(swept);
            }
        }
    }
}

#[cfg(test)]
mod tests;
