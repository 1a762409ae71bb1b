//! A keyspace whose entries expire, and whose owner does its merging.
//!
//! Nothing is deleted by a tombstone, since the engine moves tables that overlap no others down unmerged, and so may
//! never bring a tombstone to its entry. A merge leaves expired entries out, and tables that no merge reaches are
//! dropped whole. Dropping is safe only while nothing else merges, so the database must have no workers.

use std::{
    collections::{BTreeMap, HashMap},
    fs, io,
    ops::RangeBounds,
    os::unix::fs::MetadataExt,
    path::Path,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering},
    },
};

use fjall::{
    AbstractTree, Keyspace, Result, UserKey, UserValue,
    compaction::filter::{CompactionFilter, CompactionFilterResult, Context, Factory, ItemAccessor, Verdict},
};
use lsm_tree::{Guard, SeqNo, Table, TableId};
use xxhash_rust::xxh3::xxh3_128;

use crate::{MOST_UNCOMPACTED, View, add_table, damaged};

/// Every read is of the newest tables, and holds on to them itself, so the engine need keep no older ones.
const NEWEST: SeqNo = SeqNo::MAX;
/// The most that is dropped at once, which bounds the memory for what survives.
const SWEEP_BYTES: u64 = 256 << 20;
/// The engine splits a new table at twice this.
const SURVIVOR_TABLE_BYTES: usize = 32 << 20;
const POISONED: &str = "nothing panics under this lock";

/// An entry has expired once its time is below the horizon.
#[derive(Clone)]
pub struct Expiry {
    pub horizon: Arc<AtomicU64>,
    /// Of a key and its value. `None` is never.
    pub time_of: fn(&[u8], &[u8]) -> Option<u64>,
}

impl Expiry {
    fn is_past(&self, time: Option<u64>) -> bool {
        time.is_some_and(|time| time < self.horizon.load(Ordering::Acquire))
    }

    pub fn has_passed(&self, key: &[u8], value: &[u8]) -> bool {
        self.is_past((self.time_of)(key, value))
    }
}

impl Factory for Expiry {
    fn name(&self) -> &'static str {
        "expiry"
    }

    fn make_filter(&self, _: &Context) -> Box<dyn CompactionFilter> {
        Box::new(self.clone())
    }
}

impl CompactionFilter for Expiry {
    fn filter_item(&mut self, item: ItemAccessor<'_>, _: &Context) -> CompactionFilterResult {
        Ok(if self.has_passed(item.key(), &item.value()?) { Verdict::Destroy } else { Verdict::Keep })
    }
}

/// No key may start with another, and none that [`Tree::sweep`] can reach may ever be given a different value.
pub struct Tree {
    keyspace: Keyspace,
    expiry: Expiry,
    /// Locked through a merge or a sweep. For each table that a sweep has read, when half of it expires.
    tidying: Mutex<HashMap<TableId, Option<u64>>>,
    /// Locked while tables are added or dropped.
    adding: Mutex<()>,
}

impl Tree {
    /// The keyspace should have `expiry` as its compaction filter.
    pub fn new(keyspace: Keyspace, expiry: Expiry) -> Self {
        Self { keyspace, expiry, tidying: Mutex::default(), adding: Mutex::default() }
    }

    /// Checks each table whose file has changed since the list of tables was written, against the checksum in that list.
    ///
    /// The engine checks only blocks, so it would take another store's table of the same number for its own. Its own
    /// are all older than the list, and are not read.
    pub fn check_replaced_tables(&self) -> Result<()> {
        let changed_at = |path: &Path| path.metadata().map(|file| (file.ctime(), file.ctime_nsec()));
        let listed_at = changed_at(&self.keyspace.path().join("current"))?;
        for table in self.tables().into_values() {
            if changed_at(&table.path)? >= listed_at
                && xxh3_128(&fs::read(&*table.path)?) != table.checksum().into_u128()
            {
                return Err(damaged(&table.path, "is not the table that was written").into());
            }
        }
        Ok(())
    }

    pub fn view(&self) -> View {
        View::of(&self.keyspace)
    }

    /// It gives expired entries too, for as long as they are on the disk. So it is never long at work on one step.
    pub fn range<R: RangeBounds<Vec<u8>>>(
        &self,
        keys: R,
    ) -> impl Iterator<Item = Result<(UserKey, UserValue)>> + use<R> {
        self.keyspace.tree.range(keys, NEWEST, None).map(|entry| Ok(entry.into_inner()?))
    }

    /// The engine's number for the newest write that is in the tables. Every later write has a higher one.
    pub fn newest_sequence(&self) -> Option<SeqNo> {
        self.keyspace.tree.get_highest_persisted_seqno()
    }

    /// All that is in the tables which hold anything written after `sequence`. Keys may be out of order, or repeat.
    pub fn written_after(&self, sequence: Option<SeqNo>) -> impl Iterator<Item = Result<(UserKey, UserValue)>> + use<> {
        let mut tables = Vec::from_iter(self.tables().into_values());
        tables.retain(|table| Some(table.get_highest_seqno()) > sequence);
        // Whoever stores them then has less to merge.
        tables.sort_by(|a, b| a.metadata.key_range.min().cmp(b.metadata.key_range.min()));
        tables.into_iter().flat_map(|table| {
            let (found, failure) = entries(&table).map_or_else(|error| (None, Some(error)), |it| (Some(it), None));
            found.into_iter().flatten().chain(failure.map(Err))
        })
    }

    /// Adds one table, atomically and durably. The keys must be in order.
    pub fn ingest<'a>(&self, entries: impl Iterator<Item = (&'a [u8], &'a [u8])>) -> Result<()> {
        let is_crowded = || self.keyspace.l0_table_count() >= MOST_UNCOMPACTED;
        while is_crowded() {
            if !self.merge()? && is_crowded() {
                return Err(io::Error::other("the engine will not merge its new tables").into());
            }
        }
        let _adding = self.adding.lock().expect(POISONED);
        add_table(&self.keyspace, entries.map(|(key, value)| (key, Some(value))))
    }

    /// Does one of the engine's ordinary compactions. Returns false if none was due.
    pub fn merge(&self) -> Result<bool> {
        let _tidying = self.tidying.lock().expect(POISONED);
        let (tree, before) = (&self.keyspace.tree, self.keyspace.tree.current_version().id());
        tree.compact(self.keyspace.config.compaction_strategy.clone(), NEWEST)?;
        Ok(tree.current_version().id() != before)
    }

    /// Reads or drops one of the tables whose last key is in `ending_in`. Returns false if none is left to do.
    ///
    /// A table goes once half of it has expired, so an entry that outlives its neighbours is seldom copied.
    pub fn sweep(&self, ending_in: std::ops::Range<&[u8]>) -> Result<bool> {
        let mut halves = self.tidying.lock().expect(POISONED);
        let tables = self.tables();
        halves.retain(|id, _| tables.contains_key(id));
        for table in tables.values().filter(|table| ending_in.contains(&&**table.metadata.key_range.max())) {
            let is_new = !halves.contains_key(&table.id());
            if is_new {
                halves.insert(table.id(), self.half_life(table)?);
            }
            let is_due = |table: &&Table| self.expiry.is_past(halves.get(&table.id()).copied().flatten());
            if is_due(&table) {
                // The engine drops by range, and so takes any table of another level that lies within this one.
                let group = within(table, &tables);
                let bytes = |table: &Table| table.metadata.file_size;
                let all: u64 = group.iter().copied().map(bytes).sum();
                let due: u64 = group.iter().copied().filter(is_due).map(bytes).sum();
                if all <= SWEEP_BYTES.min(2 * due) {
                    return self.drop_group(table, &group).map(|()| true);
                }
            }
            if is_new {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn tables(&self) -> BTreeMap<TableId, Table> {
        self.keyspace.tree.current_version().iter_tables().map(|table| (table.id(), table.clone())).collect()
    }

    /// The time by which half of a table's bytes expire.
    fn half_life(&self, table: &Table) -> Result<Option<u64>> {
        let (mut expiring, mut total) = (Vec::new(), 0);
        for entry in entries(table)? {
            let (key, value) = entry?;
            expiring.extend((self.expiry.time_of)(&key, &value).map(|time| (time, key.len() + value.len())));
            total += key.len() + value.len();
        }
        expiring.sort_unstable();
        let mut expired = 0;
        let half = expiring.into_iter().find(|(_, bytes)| {
            expired += bytes;
            2 * expired >= total
        });
        Ok(half.map(|(time, _)| time).or((total == 0).then_some(0)))
    }

    /// Copies what has not expired to new tables, and then drops the old. A crash in between leaves it there twice.
    fn drop_group(&self, widest: &Table, group: &[&Table]) -> Result<()> {
        let mut survivors = BTreeMap::new();
        for table in group {
            for entry in entries(table)? {
                let (key, value) = entry?;
                if !self.expiry.has_passed(&key, &value) {
                    // Otherwise it would hold its whole block in memory.
                    survivors.insert(key.to_vec(), value.to_vec());
                }
            }
        }
        let (tree, range) = (&self.keyspace.tree, &widest.metadata.key_range);
        let _adding = self.adding.lock().expect(POISONED);
        // Deleting a key that cannot exist makes a new table reach beyond the range.
        let beyond = [&range.max()[..], &[0]].concat();
        let mut survivors = survivors.iter().peekable();
        while survivors.peek().is_some() {
            let mut bytes = 0;
            let some = std::iter::from_fn(|| {
                let (key, value) = survivors.next_if(|_| bytes < SURVIVOR_TABLE_BYTES)?;
                bytes += key.len() + value.len();
                Some((&key[..], Some(&value[..])))
            });
            add_table(&self.keyspace, some.chain([(&beyond[..], None)]))?;
        }
        // A table that has been added meanwhile has not been read. The next sweep will see it.
        if within(widest, &self.tables()).iter().all(|table| group.iter().any(|read| read.id() == table.id())) {
            tree.drop_range(range.min().clone()..=range.max().clone())?;
            tree.get_version_history_lock().maintenance(self.keyspace.path(), NEWEST)?;
        }
        Ok(())
    }
}

/// The tables whose keys all lie in the range of `outer`, which is one of them.
fn within<'a>(outer: &Table, tables: &'a BTreeMap<TableId, Table>) -> Vec<&'a Table> {
    tables.values().filter(|table| outer.metadata.key_range.contains_range(&table.metadata.key_range)).collect()
}

fn entries(table: &Table) -> Result<impl Iterator<Item = Result<(UserKey, UserValue)>> + use<>> {
    let live = table.scan()?.filter(|entry| !entry.as_ref().is_ok_and(|entry| entry.is_tombstone()));
    Ok(live.map(|entry| Ok(entry.map(|entry| (entry.key.user_key, entry.value))?)))
}
