//! RocksDB with its own journal off: a write lasts only once it has been flushed to a table.

use std::{io, ops::Bound, path::Path, sync::Arc, vec};

use rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, Cache, ColumnFamily, DB, DBCompressionType, DBPinnableSlice, ErrorKind,
    LogLevel, Options, ReadOptions, WriteBatch, WriteOptions,
};

use crate::{Error, Result};

const CACHE_BYTES: usize = 256 << 20;
const OPEN_FILES: i32 = 256;
/// How much is copied at a time, going in or coming out.
const STEP_BYTES: usize = 256 << 10;

type Entry = (Vec<u8>, Vec<u8>);

impl From<rocksdb::Error> for Error {
    fn from(error: rocksdb::Error) -> Self {
        let is_missing = error.as_ref().contains("No such file");
        match error.kind() {
            ErrorKind::IOError if !is_missing => Self::Io(io::Error::other(error)),
            _ => Self::Damaged(format!("the key store: {error}")),
        }
    }
}

fn options() -> Options {
    let mut tables = BlockBasedOptions::default();
    tables.set_block_cache(&Cache::new_lru_cache(CACHE_BYTES));
    tables.set_bloom_filter(10.0, false);
    // Filters and indexes go through the cache in pieces, so that memory does not grow with history.
    tables.set_cache_index_and_filter_blocks(true);
    tables.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
    tables.set_partition_filters(true);
    tables.set_pin_top_level_index_and_filter(true);
    tables.set_pin_l0_filter_and_index_blocks_in_cache(true);

    let mut options = Options::default();
    options.set_block_based_table_factory(&tables);
    // A store that is wrongly made afresh has no mark, and is caught by that.
    options.create_if_missing(true);
    options.create_missing_column_families(true);
    // Digests do not compress.
    options.set_compression_type(DBCompressionType::None);
    options.set_level_compaction_dynamic_level_bytes(true);
    // One flush and two compactions.
    options.set_max_background_jobs(3);
    options.set_max_open_files(OPEN_FILES);
    // A whole table left dirty would hold up the log's next sync.
    options.set_bytes_per_sync(1 << 20);
    // Room for a whole buffer, so that it becomes one table. Its filter spares look-ups a search meanwhile.
    options.set_write_buffer_size(256 << 20);
    options.set_memtable_whole_key_filtering(true);
    options.set_memtable_prefix_bloom_ratio(0.005);
    options.set_avoid_unnecessary_blocking_io(true);
    options.set_log_level(LogLevel::Warn);
    options.set_keep_log_file_num(2);
    options
}

/// One sorted map in the database.
#[derive(Clone)]
pub(super) struct Family {
    database: Arc<DB>,
    name: &'static str,
    read: Arc<ReadOptions>,
}

impl Family {
    pub(super) fn open<const N: usize>(path: &Path, names: [&'static str; N]) -> Result<[Self; N]> {
        let options = options();
        let database = Arc::new(DB::open_cf_with_opts(&options, path, names.map(|name| (name, options.clone())))?);
        Ok(names.map(|name| Self { database: database.clone(), name, read: Arc::default() }))
    }

    fn handle(&self) -> &ColumnFamily {
        self.database.cf_handle(self.name).expect("it was opened with the database")
    }

    pub(super) fn get(&self, key: &[u8]) -> Result<Option<DBPinnableSlice<'_>>> {
        Ok(self.database.get_pinned_cf_opt(self.handle(), key, &self.read)?)
    }

    /// Writes durably. No entry survives a crash without those before it. `None` deletes.
    pub(super) fn write<'a>(&self, entries: impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)>) -> Result<()> {
        let (family, mut entries) = (self.handle(), entries.peekable());
        let mut options = WriteOptions::default();
        options.disable_wal(true);
        options.set_memtable_insert_hint_per_batch(true);
        while entries.peek().is_some() {
            let mut batch = WriteBatch::default();
            while let Some((key, value)) = entries.next_if(|_| batch.size_in_bytes() < STEP_BYTES) {
                match value {
                    Some(value) => batch.put_cf(family, key, value),
                    None => batch.delete_cf(family, key),
                }
            }
            self.database.write_opt(batch, &options)?;
        }
        Ok(self.database.flush_cf(family)?)
    }

    /// From `start` to just before `end`. It may include what is written meanwhile.
    pub(super) fn range(&self, start: Bound<Vec<u8>>, end: Vec<u8>) -> Scan {
        let next = match start {
            Bound::Included(key) => key,
            Bound::Excluded(key) => [&key[..], &[0]].concat(),
            Bound::Unbounded => Vec::new(),
        };
        Scan { family: self.clone(), next: Some(next), end, step: Vec::new().into_iter() }
    }
}

/// The engine's iterators borrow the database, so this reads a step at a time.
pub(super) struct Scan {
    family: Family,
    next: Option<Vec<u8>>,
    end: Vec<u8>,
    step: vec::IntoIter<Entry>,
}

impl Scan {
    fn read_from(&mut self, start: &[u8]) -> Result<()> {
        let mut options = ReadOptions::default();
        options.fill_cache(false);
        options.set_iterate_upper_bound(self.end.clone());
        let mut cursor = self.family.database.raw_iterator_cf_opt(self.family.handle(), options);
        cursor.seek(start);
        let (mut step, mut bytes) = (Vec::new(), 0);
        while let Some((key, value)) = cursor.item().filter(|_| bytes < STEP_BYTES) {
            bytes += key.len() + value.len();
            step.push((key.to_vec(), value.to_vec()));
            cursor.next();
        }
        cursor.status()?;
        (self.next, self.step) = (cursor.key().map(<[u8]>::to_vec), step.into_iter());
        Ok(())
    }
}

impl Iterator for Scan {
    type Item = Result<Entry>;

    fn next(&mut self) -> Option<Self::Item> {
        if self.step.as_slice().is_empty() {
            let start = self.next.take()?;
            if let Err(error) = self.read_from(&start) {
                return Some(Err(error));
            }
        }
        self.step.next().map(Ok)
    }
}
