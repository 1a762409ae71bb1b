//! Finds a slot by a key's id: open addressing with linear probing, in cells of eight bytes.
//!
//! A cell holds only part of a hash, so the caller confirms each match against the row. That also lets a removal wait
//! until its cell has been prefetched, since a cell that outlives its row is never confirmed.

use std::{collections::VecDeque, hash::BuildHasher};

use foldhash::fast::RandomState;
use gavel_types::KeyId;

use super::{Slot, prefetch_line};

/// Each table grows by itself. One table of a million would stop applying while it doubled.
const TABLES: usize = 64;
/// How many removals wait for their cells to be fetched.
const DEFERRED_REMOVALS: usize = 8;

#[derive(Debug)]
pub(crate) struct KeyIndex {
    tables: Box<[Cells; TABLES]>,
    /// Seeded at random, or a client could pick keys that all collide.
    hasher: RandomState,
    removals: VecDeque<(usize, Cell)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Cell {
    hash: u32,
    slot: Slot,
}

/// Its size is a power of two, and it is at most a third full.
#[derive(Debug)]
struct Cells {
    cells: Box<[Option<Cell>]>,
    len: usize,
}

impl Default for KeyIndex {
    fn default() -> Self {
        let tables = Box::new(std::array::from_fn(|_| Cells { cells: Box::default(), len: 0 }));
        Self { tables, hasher: RandomState::default(), removals: VecDeque::new() }
    }
}

impl KeyIndex {
    /// An id's table, and its hash there.
    #[inline]
    fn locate(&self, id: KeyId) -> (usize, u32) {
        let hash = self.hasher.hash_one(id);
        ((hash >> 32) as usize % TABLES, hash as u32)
    }

    #[inline]
    pub(crate) fn prefetch(&self, id: KeyId) {
        let (table, hash) = self.locate(id);
        self.tables[table].prefetch(hash);
    }

    /// `has_id` is asked about slots that may have the id. They may be empty, or have been reused.
    #[inline]
    pub(crate) fn find(&self, id: KeyId, has_id: impl Fn(Slot) -> bool) -> Option<Slot> {
        let (table, hash) = self.locate(id);
        let table = &self.tables[table];
        let mut at = hash as usize;
        loop {
            let cell = (*table.cells.get(table.wrap(at))?)?;
            if cell.hash == hash && has_id(cell.slot) {
                return Some(cell.slot);
            }
            at += 1;
        }
    }

    pub(crate) fn insert(&mut self, id: KeyId, slot: Slot) {
        let (table, hash) = self.locate(id);
        let table = &mut self.tables[table];
        table.len += 1;
        if table.len * 3 > table.cells.len() {
            table.grow();
        }
        table.place(Cell { hash, slot });
    }

    pub(crate) fn remove(&mut self, id: KeyId, slot: Slot) {
        if self.removals.len() == DEFERRED_REMOVALS
            && let Some((table, cell)) = self.removals.pop_front()
        {
            self.tables[table].remove(cell);
        }
        let (table, hash) = self.locate(id);
        self.tables[table].prefetch(hash);
        self.removals.push_back((table, Cell { hash, slot }));
    }
}

impl Cells {
    fn wrap(&self, at: usize) -> usize {
        at & self.cells.len().wrapping_sub(1)
    }

    fn prefetch(&self, hash: u32) {
        let home = self.cells.as_ptr().wrapping_add(self.wrap(hash as usize));
        prefetch_line(home);
        // A probe usually reads the next cell too, which may be in the next line.
        prefetch_line(home.wrapping_add(1));
    }

    #[cold]
    fn grow(&mut self) {
        let larger = vec![None; (2 * self.cells.len()).max(8)].into();
        for cell in std::mem::replace(&mut self.cells, larger).into_iter().flatten() {
            self.place(cell);
        }
    }

    fn place(&mut self, cell: Cell) {
        let mut at = self.wrap(cell.hash as usize);
        while self.cells[at].is_some() {
            at = self.wrap(at + 1);
        }
        self.cells[at] = Some(cell);
    }

    /// Moves later cells back into the hole, so that no tombstone is needed (Knuth's Algorithm R).
    fn remove(&mut self, cell: Cell) {
        let mut hole = self.wrap(cell.hash as usize);
        while self.cells[hole].expect("only what was inserted is removed") != cell {
            hole = self.wrap(hole + 1);
        }

        let mut at = self.wrap(hole + 1);
        while let Some(later) = self.cells[at] {
            if self.wrap(at.wrapping_sub(later.hash as usize)) >= self.wrap(at.wrapping_sub(hole)) {
                self.cells[hole] = Some(later);
                hole = at;
            }
            at = self.wrap(at + 1);
        }
        self.cells[hole] = None;
        self.len -= 1;
    }
}
