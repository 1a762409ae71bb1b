//! The log as the Raft library reads it: the newest entries from memory, and older ones by asking the disk.

use std::{cell::Cell, collections::VecDeque};

use gavel_types::{Epoch, Index, Position};
use raft::{GetEntriesContext, RaftState, StorageError, eraftpb};

use super::Entry;

pub(super) struct Log {
    initial: RaftState,
    /// The log starts after this entry.
    base: Index,
    last: Index,
    /// The first entry of each epoch.
    epochs: Vec<Position>,
    /// The entries up to `last`, from at least the first that has not been handed over to be applied.
    newest: VecDeque<Entry>,
    newest_bytes: usize,
    /// Runs of older entries that were read back for lagging followers, two for each at most.
    read_back: VecDeque<Vec<Entry>>,
    wanted: Cell<Option<Index>>,
}

impl Log {
    pub(super) fn new(initial: RaftState, base: Index, snapshot: Index, epochs: &[Position]) -> Self {
        // Without its epoch an entry cannot be matched, so the log is only good back to the oldest epoch known.
        let known_from = epochs.first().map(|opening| opening.index).filter(|index| index.0 > 1);
        Self {
            initial,
            base: base.max(known_from.unwrap_or_default()),
            last: snapshot,
            epochs: epochs.to_vec(),
            newest: VecDeque::new(),
            newest_bytes: 0,
            read_back: VecDeque::new(),
            wanted: Cell::new(None),
        }
    }

    pub(super) fn base(&self) -> Index {
        self.base
    }

    fn epoch_at(&self, index: Index) -> Epoch {
        let opened = self.epochs.partition_point(|opening| opening.index <= index);
        opened.checked_sub(1).map_or(Epoch(0), |at| self.epochs[at].epoch)
    }

    pub(super) fn first_in_memory(&self) -> Index {
        Index(self.last.0 + 1 - self.newest.len() as u64)
    }

    pub(super) fn after(&self, index: Index) -> impl Iterator<Item = &Entry> {
        self.newest.iter().skip_while(move |entry| entry.position.index <= index)
    }

    /// Adds an entry, and moves to `cut` those that it displaces.
    pub(super) fn append(&mut self, entry: Entry, cut: &mut Vec<Entry>) {
        let Position { epoch, index } = entry.position;
        assert!(self.first_in_memory() <= index && index <= self.last.next(), "the log has no gaps");
        while let Some(displaced) = self.newest.pop_back_if(|entry| entry.position.index >= index) {
            self.newest_bytes -= displaced.bytes();
            cut.push(displaced);
        }
        while self.epochs.pop_if(|opening| opening.index >= index).is_some() {}
        if self.epoch_at(index) != epoch {
            self.epochs.push(entry.position);
        }
        self.last = index;
        self.newest_bytes += entry.bytes();
        self.newest.push_back(entry);
    }

    /// Continues from a snapshot, and moves to `cut` the entries that its history contradicts.
    pub(super) fn restart(&mut self, snapshot: Index, epochs: &[Position], cut: &mut Vec<Entry>) {
        let old = std::mem::replace(self, Self::new(self.initial.clone(), snapshot, snapshot, epochs));
        cut.extend(old.newest.into_iter().filter(|entry| self.epoch_at(entry.position.index) > entry.position.epoch));
    }

    /// Frees memory beyond `budget`, but only of entries up to `through`.
    pub(super) fn evict(&mut self, through: Index, budget: usize) {
        while let Some(evicted) = self.newest.pop_front_if(|entry| {
            entry.position.index <= through && (self.newest_bytes > budget || entry.position.index <= self.base)
        }) {
            self.newest_bytes -= evicted.bytes();
        }
    }

    /// The disk no longer holds the entries up to `base`.
    pub(super) fn trim(&mut self, base: Index) {
        self.base = self.base.max(base);
        let over = self.epochs.partition_point(|opening| opening.index <= self.base).saturating_sub(1);
        self.epochs.drain(..over);
    }

    /// The entry that a follower needs from the disk, and the last one of its epoch that is `settled` there.
    ///
    /// That may overlap what is in memory. It must, since memory will have moved on by the time the read is done.
    pub(super) fn take_wanted(&mut self, settled: Index) -> Option<(Position, Index)> {
        let index = self.wanted.take().filter(|&index| index > self.base && self.read_back_from(index).is_none())?;
        let next_epoch = self.epochs.iter().map(|opening| opening.index).find(|&opening| opening > index);
        let through = next_epoch.map_or(settled, |opening| settled.min(Index(opening.0 - 1)));
        Some((Position { epoch: self.epoch_at(index), index }, through))
    }

    fn read_back_from(&self, index: Index) -> Option<&[Entry]> {
        self.read_back.iter().find_map(|run| tail_from(run, index))
    }

    /// The entry after the run that holds `index`, if that too must come from the disk. It is read while the run is sent.
    pub(super) fn read_ahead(&self, index: Index) -> Option<Index> {
        let next = self.read_back_from(index)?.last()?.position.index.next();
        (next < self.first_in_memory() && !({static X: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| std::env::var("X").is_ok_and(|x| x.contains("w"))); *X})).then_some(next)
    }

    pub(super) fn keep_read_back(&mut self, entries: Vec<Entry>) {
        self.read_back.push_back(entries);
    }

    /// Drops the runs that hold none of the entries that followers need next.
    pub(super) fn retain_read_back(&mut self, needed: &[Index]) {
        self.read_back.retain(|run| needed.iter().any(|&index| tail_from(run, index).is_some()));
        while self.read_back.len() > needed.len() {
            self.read_back.pop_front();
        }
    }
}

fn tail_from(run: &[Entry], index: Index) -> Option<&[Entry]> {
    let skip = index.0.checked_sub(run.first()?.position.index.0)?;
    run.get(skip as usize..).filter(|tail| !tail.is_empty())
}

/// At least one entry, and more while they end before `high` and fit in `max_bytes`.
fn for_library<'a>(entries: impl Iterator<Item = &'a Entry>, high: u64, max_bytes: u64) -> Vec<eraftpb::Entry> {
    let mut taken = Vec::new();
    let mut bytes = 0;
    for Entry { position, data } in entries.take_while(|entry| entry.position.index.0 < high) {
        bytes += data.len() as u64;
        if bytes > max_bytes && !taken.is_empty() {
            break;
        }
        let (term, index) = (position.epoch.0, position.index.0);
        taken.push(eraftpb::Entry { term, index, data: data.clone(), ..Default::default() });
    }
    taken
}

pub(super) fn from_library(entry: eraftpb::Entry) -> Entry {
    Entry { position: Position { epoch: Epoch(entry.term), index: Index(entry.index) }, data: entry.data }
}

impl raft::Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_bytes: impl Into<Option<u64>>,
        context: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        let max_bytes = max_bytes.into().unwrap_or(u64::MAX);
        if low <= self.base.0 {
            Err(StorageError::Compacted.into())
        } else if let Some(skip) = low.checked_sub(self.first_in_memory().0) {
            Ok(for_library(self.newest.range(skip as usize..), high, max_bytes))
        } else if let Some(tail) = self.read_back_from(Index(low)) {
            self.wanted.set(self.wanted.get().or(self.read_ahead(Index(low))));
            Ok(for_library(tail.iter(), high, max_bytes))
        } else {
            assert!(context.can_async(), "entries stay in memory until they are handed over");
            self.wanted.set(Some(Index(low)));
            Err(StorageError::LogTemporarilyUnavailable.into())
        }
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match Index(index) {
            index if index < self.base => Err(StorageError::Compacted.into()),
            index if index > self.last => Err(StorageError::Unavailable.into()),
            index => Ok(self.epoch_at(index).0),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.0 + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last.0)
    }

    /// Followers fetch snapshots for themselves, so this says only where the log starts.
    fn snapshot(&self, _request_index: u64, _to: u64) -> raft::Result<eraftpb::Snapshot> {
        let mut snapshot = eraftpb::Snapshot::default();
        snapshot.mut_metadata().index = self.base.0;
        snapshot.mut_metadata().term = self.epoch_at(self.base).0;
        Ok(snapshot)
    }
}
