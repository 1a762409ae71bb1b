//! The records of finished transactions and jobs, by key.
//!
//! A record is committed, final and the same on every replica, so the store may safely be ahead of the snapshot,
//! and copying another replica's records into it needs no atomic switch. It must only never be behind.
//!
//! The replicated log is its journal. Records gather in memory and are written, a whole sorted table at a time,
//! before each snapshot; the engine's own journal is never used.

mod attention;
mod buffer;
mod engine;
mod recent;

use std::{
    mem,
    ops::Bound,
    path::Path,
    sync::{Arc, Mutex, RwLock},
};

use gavel_core::{Found, Index, KeyId, LookUp, Record, UnixMillis};

pub use attention::{Attention, Page};
use buffer::Buffer;
use engine::{Family, Scan};
use recent::Recent;
pub use recent::{Batch, Watch};

use crate::{Result, damaged};

/// The entry by which every key is known to be here. It is written after those keys, so it cannot outlast them in a
/// crash, and it sorts after every id.
const COMPLETE_THROUGH: [u8; 1] = [0xff];
/// If snapshots do not keep up, whoever fills the buffer this far writes it.
const BUFFER_BYTES: usize = 128 << 20;
const POISONED: &str = "nothing panics under this lock";

/// A handle that any number of threads may share.
#[derive(Clone)]
pub struct KeyStore {
    records: Family,
    attention: Family,
    layers: Arc<RwLock<Layers>>,
    /// Locked while a buffer is being written.
    recent: Arc<Mutex<Recent>>,
}

/// Every record is in one of these, or in the engine. The lock on them is never held through a write.
struct Layers {
    filling: Buffer,
    writing: Arc<Buffer>,
    /// The next to be filled. Growing a new one would hold up look-ups.
    spare: Buffer,
}

fn decode(bytes: &[u8]) -> Result<Record> {
    postcard::from_bytes(bytes).or_else(|_| damaged("a finished key's record is unreadable"))
}

fn id_at_end(key: &[u8]) -> Result<KeyId> {
    key.last_chunk().map_or_else(|| damaged("a finished key is cut short"), |id| Ok(KeyId(*id)))
}

fn entries(iter: Scan) -> impl Iterator<Item = Result<(KeyId, Record)>> {
    iter.map(|entry| {
        let (key, value) = entry?;
        Ok((id_at_end(&key)?, decode(&value)?))
    })
}

impl KeyStore {
    /// Opens the store, which must hold every key that finished by `snapshot`.
    pub fn open(path: &Path, snapshot: Index) -> Result<Self> {
        let [records, attention] = Family::open(path, ["records", "attention"])?;
        for family in [&records, &attention] {
            let mark = family.get(&COMPLETE_THROUGH)?;
            if mark.and_then(|mark| mark.first_chunk().copied()).map_or(0, u64::from_be_bytes) < snapshot.0 {
                return damaged("the key store is older than the snapshot");
            }
        }
        let layers = Layers { filling: Buffer::default(), writing: Arc::default(), spare: Buffer::default() };
        Ok(Self {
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
            let Layers { filling, writing, spare } = &mut *self.layers.write().expect(POISONED);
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
        self.attention.write(attention.into_iter().chain(mark))?;
        let sorted = buffer.sorted();
        self.records.write(sorted.iter().map(|(id, record)| (&id.0[..], Some(*record))).chain(mark))?;

        self.layers.write().expect(POISONED).writing = Arc::default();
        recent.add(Arc::new(Batch::new(&sorted, buffer.latest_finish)));
        let spare = Arc::into_inner(buffer).expect("look-ups only borrow it").emptied();
        self.layers.write().expect(POISONED).spare = spare;
        Ok(())
    }

    /// For a replica that has every key that finished by `since`.
    pub fn watch(&self, since: Index) -> Watch {
        self.recent.lock().expect(POISONED).watch(since)
    }

    pub fn get(&self, id: KeyId) -> Result<Option<Record>> {
        let Layers { filling, writing, .. } = &*self.layers.read().expect(POISONED);
        match filling.get(id).or_else(|| writing.get(id)) {
            Some(bytes) => decode(bytes).map(Some),
            None => self.records.get(&id.0)?.map(|bytes| decode(&bytes)).transpose(),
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
        entries(self.records.range(Bound::Unbounded, COMPLETE_THROUGH.into()))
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
        let (start, end) = attention::after(kind, page);
        Ok(self.attention.range(start, end).filter_map(|entry| {
            let id = entry.and_then(|(key, _)| id_at_end(&key));
            id.and_then(|id| Ok(self.get(id)?.map(|record| (id, record)))).transpose()
        }))
    }

    /// Deletes the written records that have expired. Returns how many there were.
    pub fn sweep(&self, horizon: UnixMillis) -> Result<usize> {
        const KEYS_PER_TABLE: usize = 1 << 20;
        let oldest = Bound::Included(KeyId::first_at(UnixMillis(0)).0.into());
        let old = entries(self.records.range(oldest, KeyId::first_at(horizon).0.into()));
        let mut expired = old.filter(|entry| !matches!(entry, Ok((_, record)) if !record.has_expired(horizon)));
        let mut swept = 0;
        loop {
            let (mut ids, mut attention) = (Vec::new(), Vec::new());
            for entry in expired.by_ref().take(KEYS_PER_TABLE) {
                let (id, record) = entry?;
                ids.push(id);
                attention.extend(attention::key_for(id, &record));
            }
            attention.sort_unstable();
            self.attention.write(attention.iter().map(|key| (&key[..], None)))?;
            self.records.write(ids.iter().map(|id| (&id.0[..], None)))?;
            swept += ids.len();
            if ids.len() < KEYS_PER_TABLE {
                return Ok(swept);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use gavel_core::{Fingerprint, JobState, JobStatus, Kind, Status};

    use super::*;
    use crate::Error;

    fn finished(key: &str, finish_ms: u64) -> (KeyId, Record) {
        let id = KeyId::new(Kind::Job, key);
        let status =
            JobStatus { state: JobState::Cancelled, queue: "q".into(), attempts: 0, error: None, retry_of: None };
        let expires = id.time().map(|made| made.max(UnixMillis(finish_ms)));
        (id, Record { expires, finished_at: Index(1), fingerprint: Fingerprint::of(&key), status: Status::Job(status) })
    }

    #[test]
    fn sweeping_spares_untimed_keys_and_those_that_finished_late() {
        let directory = tempfile::tempdir().unwrap();
        let store = KeyStore::open(&directory.path().join("keys"), Index(0)).unwrap();
        let records = [
            finished("00000000-0010-7000-8000-000000000000", 20),
            finished("00000000-0010-7000-8000-000000000001", 2000),
            finished("order-1", 20),
        ];
        store.store(&records).unwrap();
        store.flush().unwrap();
        assert_eq!(store.sweep(UnixMillis(1000)).unwrap(), 1);
        store.flush().unwrap();
        assert_eq!(records.map(|(id, _)| store.get(id).unwrap().is_some()), [false, true, true]);
    }

    #[test]
    fn a_store_that_is_behind_the_snapshot_is_damaged() {
        let directory = tempfile::tempdir().unwrap();
        KeyStore::open(&directory.path().join("keys"), Index(0)).unwrap().checkpoint(Index(5)).unwrap();
        KeyStore::open(&directory.path().join("keys"), Index(5)).unwrap().checkpoint(Index(7)).unwrap();
        assert!(KeyStore::open(&directory.path().join("keys"), Index(7)).is_ok());
        assert!(matches!(KeyStore::open(&directory.path().join("keys"), Index(8)), Err(Error::Damaged(_))));
    }
}
