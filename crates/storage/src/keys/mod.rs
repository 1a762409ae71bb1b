//! The records of finished transactions and jobs, by key.
//!
//! A record is committed, final and the same on every replica, so the store may safely be ahead of the snapshot,
//! and copying another replica's records into it needs no atomic switch. It must only never be behind.
//!
//! The replicated log is its journal. Records gather in memory and are written, a whole sorted table at a time,
//! before each snapshot; the engine's own journal and memtables are never used.

mod attention;
mod buffer;
mod history;
mod recent;
mod record;

use std::{
    collections::BTreeMap,
    mem,
    ops::Bound,
    path::Path,
    sync::{
        Arc, Mutex, RwLock,
        atomic::{AtomicU64, Ordering},
    },
    thread,
    time::Duration,
};

use fjall::{Database, UserKey, UserValue, compaction::Leveled, config::CompressionPolicy};
use gavel_core::{Found, Index, KeyId, LookUp, Record, Resolution, UnixMillis};
use gavel_tables::{Expiry, Tree, View};

pub use attention::{Attention, Page};
use buffer::Buffer;
use history::History;
use recent::Recent;
pub use recent::{Batch, Watch};

use crate::{Error, Result, damaged};

/// The entry by which every key is known to be here. It is written in the same table as those keys, so the two cannot
/// be lost separately, and it sorts after every id.
const COMPLETE_THROUGH: [u8; 1] = [0xff];
/// The [`History`] of the records, which is written and sorts likewise.
const HISTORY: [u8; 1] = [0xfe];
/// If snapshots do not keep up, whoever fills the buffer this far writes it.
const BUFFER_BYTES: usize = 128 << 20;
const TABLE_BYTES: u64 = 64 << 20;
/// A listing takes this many entries of its index at a time.
const LISTED_AT_ONCE: usize = 256;
const OPEN_FILES: usize = 256;
const POISONED: &str = "nothing panics under this lock";

/// A handle that any number of threads may share.
#[derive(Clone)]
pub struct KeyStore {
    records: Arc<Tree>,
    attention: Arc<Tree>,
    _database: Database,
    horizon: Arc<AtomicU64>,
    layers: Arc<RwLock<Layers>>,
    /// Locked while a buffer is being written.
    recent: Arc<Mutex<Recent>>,
    history: Arc<Mutex<History>>,
}

/// Every record is in one of these. The lock on them is never held through a read or a write of the disk.
struct Layers {
    filling: Buffer,
    writing: Arc<Buffer>,
    written: Arc<View>,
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

fn decode(mut bytes: &[u8]) -> Result<Record> {
    record::take(&mut bytes)
}

fn id_at_end(key: &[u8]) -> Result<KeyId> {
    key.last_chunk().map_or_else(|| damaged("a finished key is cut short"), |id| Ok(KeyId(*id)))
}

fn decode_entry(entry: fjall::Result<(UserKey, UserValue)>) -> Result<(KeyId, Record)> {
    let (key, value) = entry?;
    Ok((id_at_end(&key)?, decode(&value)?))
}

fn expiry(key: &[u8], value: &[u8]) -> Option<u64> {
    KeyId(key.try_into().ok()?).time()?;
    decode(value).ok()?.forgotten_at().map(|expires| expires.0)
}

impl KeyStore {
    /// Opens the store, which must hold every key that finished by `snapshot`.
    pub fn open(path: &Path, snapshot: Index) -> Result<Self> {
        Self::open_with_tables_of(TABLE_BYTES, path, snapshot)
    }

    fn open_with_tables_of(table_bytes: u64, path: &Path, snapshot: Index) -> Result<Self> {
        gavel_tables::prepare(path, |aside| Self::start(table_bytes, aside, snapshot).map(drop))?;
        let store = Self::start(table_bytes, path, snapshot)?;
        for tree in [&store.records, &store.attention] {
            tree.check_replaced_tables()?;
            let mark = tree.view().get(&COMPLETE_THROUGH)?;
            if mark.and_then(|mark| mark.first_chunk().copied()).map_or(0, u64::from_be_bytes) < snapshot.0 {
                return damaged("the key store is older than the snapshot");
            }
        }
        if let Some(bytes) = store.records.view().get(&HISTORY)? {
            let history = postcard::from_bytes(&bytes).or_else(|_| damaged("the key store's history is unreadable"))?;
            *store.history.lock().expect(POISONED) = history;
        }
        Ok(store)
    }

    fn start(table_bytes: u64, path: &Path, snapshot: Index) -> fjall::Result<Self> {
        let horizon = Arc::<AtomicU64>::default();
        let expiry_in = {
            let horizon = horizon.clone();
            move |name: &str| Expiry {
                horizon: horizon.clone(),
                time_of: if name == "records" { expiry } else { attention::expiry },
            }
        };
        let filter_for = expiry_in.clone();
        let builder = Database::builder(path).cache_size(256 << 20).max_cached_files(Some(OPEN_FILES));
        let builder = builder.with_compaction_filter_factories(Arc::new(move |name| Some(Arc::new(filter_for(name)))));
        let database = builder.worker_threads_unchecked(0).open()?;
        let options = || {
            let merging = Arc::new(Leveled::default().with_table_target_size(table_bytes));
            // Digests do not compress.
            gavel_tables::options()
                .data_block_compression_policy(CompressionPolicy::disabled())
                .compaction_strategy(merging)
        };
        let tree =
            |name| database.keyspace(name, options).map(|keyspace| Arc::new(Tree::new(keyspace, expiry_in(name))));
        let (records, attention) = (tree("records")?, tree("attention")?);
        let layers = Layers {
            filling: Buffer::default(),
            writing: Arc::default(),
            written: Arc::new(records.view()),
            spare: Buffer::default(),
        };
        Ok(Self {
            records,
            attention,
            _database: database,
            horizon,
            layers: Arc::new(RwLock::new(layers)),
            recent: Arc::new(Mutex::new(Recent::new(snapshot))),
            history: Arc::default(),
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
        let mark = mark.as_ref().map(|mark| (&COMPLETE_THROUGH[..], &mark[..]));
        self.attention.ingest(buffer.attention.iter().map(|(key, value)| (&key[..], &value[..])).chain(mark))?;
        let sorted = buffer.sorted();
        let history = self.extend_history(&buffer, mark.is_some());
        let history = history.as_ref().map(|history| (&HISTORY[..], &history[..]));
        self.records.ingest(sorted.iter().map(|(id, record)| (&id.0[..], *record)).chain(history).chain(mark))?;

        self.show_written();
        self.layers.write().expect(POISONED).writing = Arc::default();
        recent.add(Arc::new(Batch::new(&sorted, buffer.latest_finish)));
        let spare = Arc::into_inner(buffer).expect("look-ups only borrow it").emptied();
        self.layers.write().expect(POISONED).spare = spare;
        Ok(())
    }

    /// Returns what must be written with the buffer, if this is a checkpoint.
    fn extend_history(&self, buffer: &Buffer, is_checkpoint: bool) -> Option<Vec<u8>> {
        let newest = self.records.newest_sequence();
        let mut history = self.history.lock().expect(POISONED);
        if is_checkpoint {
            history.add_milestone(newest);
        }
        history.note_write(buffer.latest_finish);
        is_checkpoint.then(|| postcard::to_stdvec(&*history).expect("it always encodes"))
    }

    /// The caller must hold `recent`, so that an older view never replaces a newer.
    fn show_written(&self) {
        let view = Arc::new(self.records.view());
        let old = mem::replace(&mut self.layers.write().expect(POISONED).written, view);
        // Whoever drops it last may have to delete files, which no look-up should wait for.
        while Arc::strong_count(&old) > 1 {
            thread::sleep(Duration::from_micros(100));
        }
    }

    /// For a replica that has every key that finished by `since`.
    pub fn watch(&self, since: Index) -> Watch {
        self.recent.lock().expect(POISONED).watch(since)
    }

    /// A key's record, unless it has expired by [`KeyStore::horizon`].
    pub fn get(&self, id: KeyId) -> Result<Option<Record>> {
        self.read(id, &mut 0)
    }

    fn read(&self, id: KeyId, bytes_read: &mut usize) -> Result<Option<Record>> {
        let mut decode = |bytes: &[u8]| {
            *bytes_read += bytes.len();
            decode(bytes)
        };
        let layers = self.layers.read().expect(POISONED);
        let record = if let Some(bytes) = layers.filling.get(id).or_else(|| layers.writing.get(id)) {
            Some(decode(bytes)?)
        } else {
            let written = layers.written.clone();
            drop(layers);
            written.get(&id.0)?.map(|bytes| decode(&bytes)).transpose()?
        };
        Ok(record.filter(|record| !record.has_expired(self.horizon())))
    }

    /// Adds the size of each record that it reads to `bytes_read`.
    pub fn look_up(&self, look_up: &LookUp, bytes_read: &mut usize) -> Result<Found> {
        let mut taken_job = None;
        for (position, &id) in look_up.job_keys.iter().enumerate() {
            if self.read(id, bytes_read)?.is_some() {
                taken_job = Some(position);
                break;
            }
        }
        Ok(Found {
            ticket: look_up.ticket,
            record: self.read(look_up.key, bytes_read)?.map(Box::new),
            taken_job,
            through: look_up.after,
        })
    }

    /// Every record that has been written, in the order of their ids.
    ///
    /// Some may have expired. The caller skips those itself, and so can tell whoever waits for it that it is at work.
    pub fn records(&self) -> impl Iterator<Item = Result<(KeyId, Record)>> + use<> {
        self.records.range(..HISTORY.to_vec()).map(decode_entry)
    }

    /// Every record that finished after `since`, and by the latest checkpoint, in no order.
    ///
    /// Older ones that share their tables come too, and the caller skips those likewise.
    pub fn records_since(&self, since: Index) -> impl Iterator<Item = Result<(KeyId, Record)>> + use<> {
        let sequence = self.history.lock().expect(POISONED).sequence_at(since);
        let entries = self.records.written_after(sequence);
        entries.filter(|entry| !entry.as_ref().is_ok_and(|(key, _)| key[..] >= HISTORY[..])).map(decode_entry)
    }

    /// The failed or lost jobs that have been neither retried nor dismissed, oldest first, from after `page`.
    /// `kept_from` is [`State::failed_jobs_kept_from`](gavel_core::state::State::failed_jobs_kept_from).
    pub fn needing_attention(
        &self,
        kind: Attention,
        page: Option<Page>,
        kept_from: UnixMillis,
    ) -> impl Iterator<Item = Result<KeyId>> {
        let (mut bounds, mut taken) = (attention::after(kind, page), BTreeMap::new());
        let mut next = move || loop {
            if taken.is_empty() {
                taken = self.first_in_index(&bounds)?;
            }
            let Some((key, value)) = taken.pop_first() else { return Ok(None) };
            let id = id_at_end(&key)?;
            bounds.0 = Bound::Excluded(key);
            if attention::is_live(&value, kept_from)
                && self.get(Resolution::retry_id(id))?.is_none()
                && self.get(Resolution::dismissal_id(id))?.is_none()
            {
                return Ok(Some(id));
            }
        };
        std::iter::from_fn(move || next().transpose())
    }

    /// An entry leaves the buffers only once it is in the tables, so they are read in that order.
    fn first_in_index(&self, bounds: &attention::Bounds) -> Result<BTreeMap<Vec<u8>, Vec<u8>>> {
        let mut found = BTreeMap::new();
        let layers = self.layers.read().expect(POISONED);
        for buffer in [&layers.filling, &layers.writing] {
            let entries = buffer.attention.range(bounds.clone()).take(LISTED_AT_ONCE);
            found.extend(entries.map(|(key, value)| (key.clone(), value.clone())));
        }
        drop(layers);
        for entry in self.attention.range(bounds.clone()).take(LISTED_AT_ONCE) {
            let (key, value) = entry?;
            found.insert(key.to_vec(), value.to_vec());
        }
        Ok(found.into_iter().take(LISTED_AT_ONCE).collect())
    }

    /// Records that expired before this may be gone.
    pub fn horizon(&self) -> UnixMillis {
        UnixMillis(self.horizon.load(Ordering::Acquire))
    }

    /// The horizon must be that of a snapshot which has been saved.
    pub fn raise_horizon(&self, to: UnixMillis) {
        self.horizon.fetch_max(to.0, Ordering::AcqRel);
    }

    /// Does one step of merging tables, and of dropping those that have expired. Returns false if none is left.
    pub fn tidy(&self) -> Result<bool> {
        let [oldest, horizon] = [UnixMillis(0), self.horizon()].map(KeyId::first_at);
        // Sweeps go first, since they make room on a full disk.
        let has_worked = self.records.sweep(&oldest.0..&horizon.0)?
            | self.attention.sweep(&[]..&COMPLETE_THROUGH)?
            | self.records.merge()?
            | self.attention.merge()?;
        if has_worked {
            let _recent = self.recent.lock().expect(POISONED);
            self.show_written();
        }
        Ok(has_worked)
    }
}

#[cfg(test)]
mod races;
#[cfg(test)]
mod steady_load;
#[cfg(test)]
mod tests;
