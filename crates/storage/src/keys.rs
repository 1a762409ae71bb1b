//! The records of finished transactions and jobs, by key.
//!
//! A record is committed, final and the same on every replica, so the store may safely be ahead of the snapshot,
//! and copying another replica's records into it needs no atomic switch. It must only never be behind.

use std::{ops::Bound, path::Path};

use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode, config::CompressionPolicy};
use gavel_core::{Found, Index, JobState, JobStatus, KeyId, LookUp, Record, Status, UnixMillis};

use crate::{Error, Result, damaged};

const COMPLETE_THROUGH: &str = "complete through";
const SWEEP_BATCH: usize = 1024;

/// Jobs that wait for a person.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Attention {
    Failed,
    Lost,
}

/// Where a listing has got to.
pub type Page = (Index, KeyId);

/// A handle that any number of threads may share.
#[derive(Clone)]
pub struct KeyStore {
    database: Database,
    records: Keyspace,
    /// The keys of failed and lost jobs, in the order of finishing.
    attention: Keyspace,
    marks: Keyspace,
}

impl From<fjall::Error> for Error {
    fn from(error: fjall::Error) -> Self {
        use std::io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
        match error {
            fjall::Error::Io(error) | fjall::Error::Storage(fjall::LsmError::Io(error))
                if !matches!(error.kind(), InvalidData | NotFound | UnexpectedEof) =>
            {
                Self::Io(error)
            }
            fjall::Error::Poisoned | fjall::Error::Locked => Self::Io(std::io::Error::other(error)),
            error => Self::Damaged(format!("the key store: {error}")),
        }
    }
}

fn attention_key(kind: Attention, (finished_at, id): Page) -> Vec<u8> {
    [&[kind as u8][..], &finished_at.0.to_be_bytes(), &id.0].concat()
}

fn needs_attention(id: KeyId, record: &Record) -> Option<Vec<u8>> {
    let kind = match record.status {
        Status::Job(JobStatus { state: JobState::Failed(_), .. }) => Attention::Failed,
        Status::Job(JobStatus { state: JobState::Lost(_), .. }) => Attention::Lost,
        _ => return None,
    };
    Some(attention_key(kind, (record.finished_at, id)))
}

fn decode(bytes: &[u8]) -> Result<Record> {
    postcard::from_bytes(bytes).or_else(|_| damaged("a finished key's record is unreadable"))
}

fn id_at_end(key: &[u8]) -> Result<KeyId> {
    key.last_chunk().map_or_else(|| damaged("a finished key is cut short"), |id| Ok(KeyId(*id)))
}

impl KeyStore {
    /// Opens the store, which must hold every key that finished by `snapshot`.
    pub fn open(path: &Path, snapshot: Index) -> Result<Self> {
        let database =
            Database::builder(path).cache_size(128 << 20).max_journaling_size(128 << 20).worker_threads(2).open()?;
        let options = || {
            // Digests do not compress.
            KeyspaceCreateOptions::default()
                .max_memtable_size(32 << 20)
                .data_block_compression_policy(CompressionPolicy::disabled())
        };
        let store = Self {
            records: database.keyspace("records", options)?,
            attention: database.keyspace("attention", options)?,
            marks: database.keyspace("marks", options)?,
            database,
        };
        let mark = store.marks.get(COMPLETE_THROUGH)?;
        let complete_through = mark.and_then(|mark| mark.first_chunk().copied()).map_or(0, u64::from_be_bytes);
        if complete_through < snapshot.0 {
            return damaged("the key store is older than the snapshot");
        }
        Ok(store)
    }

    /// Adds records. They can be read at once, and are durable after the next [`KeyStore::checkpoint`].
    pub fn store(&self, records: &[(KeyId, Record)]) -> Result<()> {
        let mut batch = self.database.batch().durability(None);
        let mut buffer = Vec::new();
        for (id, record) in records {
            buffer.clear();
            buffer = postcard::to_extend(record, buffer).expect("records always encode");
            batch.insert(&self.records, id.0, &buffer[..]);
            if let Some(key) = needs_attention(*id, record) {
                batch.insert(&self.attention, key, []);
            }
        }
        Ok(batch.commit()?)
    }

    /// Makes everything stored so far durable. That includes every key that finished by `snapshot`.
    pub fn checkpoint(&self, snapshot: Index) -> Result<()> {
        self.marks.insert(COMPLETE_THROUGH, snapshot.0.to_be_bytes())?;
        Ok(self.database.persist(PersistMode::SyncData)?)
    }

    pub fn get(&self, id: KeyId) -> Result<Option<Record>> {
        self.records.get(id.0)?.map(|bytes| decode(&bytes)).transpose()
    }

    pub fn look_up(&self, look_up: &LookUp) -> Result<Found> {
        let mut taken_job = None;
        for (position, id) in look_up.job_keys.iter().enumerate().rev() {
            if self.records.contains_key(id.0)? {
                taken_job = Some(position);
            }
        }
        Ok(Found { ticket: look_up.ticket, record: self.get(look_up.key)?.map(Box::new), taken_job })
    }

    /// Every record, in the order of their ids.
    pub fn records(&self) -> impl Iterator<Item = Result<(KeyId, Record)>> + use<> {
        entries(self.records.iter())
    }

    /// Failed or lost jobs, oldest first, from after `page`.
    pub fn needing_attention(
        &self,
        kind: Attention,
        page: Option<Page>,
    ) -> impl Iterator<Item = Result<(KeyId, Record)>> {
        let start = Bound::Excluded(page.map_or(vec![kind as u8], |page| attention_key(kind, page)));
        self.attention.range((start, Bound::Excluded(vec![kind as u8 + 1]))).filter_map(|entry| {
            let id = entry.key().map_err(Error::from).and_then(|key| id_at_end(&key));
            id.and_then(|id| Ok(self.get(id)?.map(|record| (id, record)))).transpose()
        })
    }

    /// Deletes the records that have expired. Returns how many there were.
    pub fn sweep(&self, horizon: UnixMillis) -> Result<usize> {
        let mut batch = self.database.batch().durability(None);
        let mut swept = 0;
        for entry in entries(self.records.range(KeyId::first_at(UnixMillis(0)).0..KeyId::first_at(horizon).0)) {
            let (id, record) = entry?;
            if record.has_expired(horizon) {
                swept += 1;
                batch.remove(&self.records, id.0);
                if let Some(key) = needs_attention(id, &record) {
                    batch.remove(&self.attention, key);
                }
            }
            if batch.len() >= SWEEP_BATCH {
                std::mem::replace(&mut batch, self.database.batch().durability(None)).commit()?;
            }
        }
        batch.commit()?;
        Ok(swept)
    }
}

fn entries(iter: fjall::Iter) -> impl Iterator<Item = Result<(KeyId, Record)>> {
    iter.map(|entry| {
        let (key, value) = entry.into_inner()?;
        Ok((id_at_end(&key)?, decode(&value)?))
    })
}

#[cfg(test)]
mod tests {
    use gavel_core::{Fingerprint, Kind};

    use super::*;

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
        let store = KeyStore::open(directory.path(), Index(0)).unwrap();
        let records = [
            finished("00000000-0010-7000-8000-000000000000", 20),
            finished("00000000-0010-7000-8000-000000000001", 2000),
            finished("order-1", 20),
        ];
        store.store(&records).unwrap();
        assert_eq!(store.sweep(UnixMillis(1000)).unwrap(), 1);
        assert_eq!(records.map(|(id, _)| store.get(id).unwrap().is_some()), [false, true, true]);
    }

    #[test]
    fn a_store_that_is_behind_the_snapshot_is_damaged() {
        let directory = tempfile::tempdir().unwrap();
        KeyStore::open(directory.path(), Index(0)).unwrap().checkpoint(Index(5)).unwrap();
        assert!(KeyStore::open(directory.path(), Index(5)).is_ok());
        assert!(matches!(KeyStore::open(directory.path(), Index(6)), Err(Error::Damaged(_))));
    }
}
