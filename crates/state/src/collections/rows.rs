//! The rows of open transactions, or of open jobs: by slot, by key, and by how long they have shared an entry's bytes.

use std::ops::{Index, IndexMut};

use bytes::Bytes;
use gavel_types::KeyId;

use super::{KeyIndex, Slot, Table, prefetch_start, table::set_bits};
use crate::budget::Budget;

/// Copying this much counts as a step.
const COPIED_BYTES_PER_STEP: usize = 2 << 10;
/// The processor fetches the rest of a longer body by itself.
const PREFETCHED_BODY_BYTES: usize = 512;
const WORD_BITS: usize = u64::BITS as usize;

pub(crate) trait Row: Clone {
    fn id(&self) -> KeyId;
    /// Its place in the order of arrival.
    fn serial(&self) -> u64;
    /// The bytes that it keeps of its submission.
    fn body(&self) -> Option<&Bytes>;
    fn body_mut(&mut self) -> Option<&mut Bytes>;
}

#[derive(Debug)]
pub(crate) struct Rows<T> {
    table: Table<T>,
    by_key: KeyIndex,
    /// For each 64 slots, the rows whose bodies may be slices of an entry. See `copy_out`.
    sharing: Vec<Sharing>,
    /// No word of `sharing` before this has an older row.
    swept: usize,
}

/// A bit for each slot.
#[derive(Clone, Copy, Debug, Default)]
struct Sharing {
    newer: u64,
    older: u64,
}

impl<T> Default for Rows<T> {
    fn default() -> Self {
        Self { table: Table::default(), by_key: KeyIndex::default(), sharing: Vec::new(), swept: 0 }
    }
}

impl<T: Row> Rows<T> {
    pub(crate) fn restore(table: Table<T>) -> Self {
        let mut by_key = KeyIndex::default();
        for (slot, row) in table.iter() {
            by_key.insert(row.id(), slot);
        }
        Self { table, by_key, sharing: Vec::new(), swept: 0 }
    }

    pub(crate) fn table(&self) -> &Table<T> {
        &self.table
    }

    pub(crate) fn len(&self) -> usize {
        self.table.len()
    }

    pub(crate) fn slots_by_age(&self) -> Vec<Slot> {
        let mut slots: Vec<_> = self.table.iter().map(|(slot, row)| (row.serial(), slot)).collect();
        slots.sort_unstable();
        slots.into_iter().map(|(_, slot)| slot).collect()
    }

    #[inline]
    pub(crate) fn find(&self, id: KeyId) -> Option<Slot> {
        self.by_key.find(id, |slot| self.table.peek(slot).is_some_and(|row| row.id() == id))
    }

    pub(crate) fn get(&self, id: KeyId) -> Option<&T> {
        self.find(id).map(|slot| &self.table[slot])
    }

    #[inline]
    pub(crate) fn prefetch_key(&self, id: KeyId) {
        self.by_key.prefetch(id);
    }

    #[inline(always)]
    pub(crate) fn insert(&mut self, row: T) -> Slot {
        let id = row.id();
        let slot = self.table.insert(row);
        self.by_key.insert(id, slot);

        let (word, bit) = (slot.index() / WORD_BITS, 1 << (slot.index() % WORD_BITS));
        if self.sharing.len() <= word {
            self.sharing.resize(word + 1, Sharing::default());
        }
        self.sharing[word].newer |= bit;
        self.sharing[word].older &= !bit;
        slot
    }

    pub(crate) fn remove(&mut self, slot: Slot) {
        self.by_key.remove(self.table.peek(slot).expect("a row is removed once").id(), slot);
        self.table.remove(slot);
    }

    /// Gives each older row a body of its own. Returns whether none is left.
    pub(crate) fn copy_out_older(&mut self, budget: &mut Budget) -> bool {
        while let Some(&Sharing { older, .. }) = self.sharing.get(self.swept) {
            let first = self.swept * WORD_BITS;
            let slots = set_bits(older).map(|bit| Slot::at(first + bit));
            slots.clone().for_each(|slot| self.table.prefetch(slot));
            for body in slots.clone().filter_map(|slot| self.table.peek(slot)?.body()) {
                prefetch_start(&body[..], PREFETCHED_BODY_BYTES);
            }

            for slot in slots {
                if !budget.has_room() {
                    return false;
                }
                budget.spend(1 + self.copy_out(slot) / COPIED_BYTES_PER_STEP);
                self.sharing[self.swept].older &= !(1 << (slot.index() - first));
            }
            self.swept += 1;
        }
        true
    }

    /// Returns how many bytes it copied. The slot may have been emptied.
    fn copy_out(&mut self, slot: Slot) -> usize {
        let Some(shared) = self.table.peek(slot).and_then(T::body) else { return 0 };
        let own = Bytes::copy_from_slice(shared);
        std::mem::replace(self.table[slot].body_mut().expect("it has a body"), own).len()
    }

    /// Makes the newer rows the older ones, once all of those have been copied out.
    pub(crate) fn age(&mut self) {
        for sharing in &mut self.sharing {
            sharing.older = std::mem::take(&mut sharing.newer);
        }
        self.swept = 0;
    }
}

impl<T> Index<Slot> for Rows<T> {
    type Output = T;

    #[inline]
    fn index(&self, slot: Slot) -> &T {
        &self.table[slot]
    }
}

impl<T: Clone> IndexMut<Slot> for Rows<T> {
    #[inline]
    fn index_mut(&mut self, slot: Slot) -> &mut T {
        &mut self.table[slot]
    }
}
