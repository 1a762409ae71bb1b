//! A slab that is cheap to clone, so that taking a snapshot does not hold up commits.

use std::{
    cell::Cell,
    ops::{Index, IndexMut},
};

use serde::{Deserialize, Deserializer, Serialize, Serializer, ser::SerializeSeq};
// Unlike the standard one, it can tell that it is unshared without an atomic write, which each change to a row asks.
use triomphe::Arc;

use super::State;

/// During a snapshot, each row that an entry changes may cost a copy of this many. Smaller pages make a clone dearer.
const PAGE: usize = 8;

thread_local! {
    static ROW_ACCESSES: Cell<u64> = const { Cell::new(0) };
}

fn count_access() {
    ROW_ACCESSES.set(ROW_ACCESSES.get() + 1);
}

impl State {
    /// How often this thread has read or written a transaction's or a job's row, in any state.
    ///
    /// The simulator charges time by this count, which does not depend on the state's own account of its work. No rule
    /// may read it, since it differs between replicas.
    pub fn row_accesses() -> u64 {
        ROW_ACCESSES.get()
    }
}

/// Where a row is. Slots differ from replica to replica, so nothing replicated may depend on their order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Slot(u32);

/// A clone shares its pages with the original, which copies each one when it next writes to it.
#[derive(Clone, Debug)]
pub(super) struct Table<T> {
    pages: Vec<Arc<[Option<T>; PAGE]>>,
    free: Vec<Slot>,
}

impl<T> Default for Table<T> {
    fn default() -> Self {
        Self { pages: Vec::new(), free: Vec::new() }
    }
}

impl<T> Table<T> {
    pub(super) fn len(&self) -> usize {
        self.pages.len() * PAGE - self.free.len()
    }

    pub(super) fn slots_by<K: Ord>(&self, order: impl Fn(&T) -> K) -> Vec<Slot> {
        let mut slots: Vec<_> = self.iter().map(|(slot, _)| slot).collect();
        slots.sort_by_cached_key(|&slot| order(&self[slot]));
        slots
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (Slot, &T)> {
        let cells = self.pages.iter().flat_map(|page| page.iter());
        (0..).zip(cells).filter_map(|(slot, cell)| Some((Slot(slot), cell.as_ref()?))).inspect(|_| count_access())
    }
}

impl<T: Clone> Table<T> {
    pub(super) fn insert(&mut self, row: T) -> Slot {
        if self.free.is_empty() {
            let first = u32::try_from(self.pages.len() * PAGE).expect("backlogs are bounded");
            self.pages.push(Arc::new([const { None }; PAGE]));
            self.free.extend((first..first + PAGE as u32).rev().map(Slot));
        }
        let slot = self.free.pop().expect("a page was just added");
        *self.cell(slot) = Some(row);
        slot
    }

    pub(super) fn remove(&mut self, slot: Slot) -> T {
        self.free.push(slot);
        self.cell(slot).take().expect("an index names an empty slot")
    }

    fn cell(&mut self, Slot(slot): Slot) -> &mut Option<T> {
        count_access();
        &mut Arc::make_mut(&mut self.pages[slot as usize / PAGE])[slot as usize % PAGE]
    }
}

impl<T> Index<Slot> for Table<T> {
    type Output = T;

    fn index(&self, Slot(slot): Slot) -> &T {
        count_access();
        self.pages[slot as usize / PAGE][slot as usize % PAGE].as_ref().expect("an index names an empty slot")
    }
}

impl<T: Clone> IndexMut<Slot> for Table<T> {
    fn index_mut(&mut self, slot: Slot) -> &mut T {
        self.cell(slot).as_mut().expect("an index names an empty slot")
    }
}

impl<T: Serialize> Serialize for Table<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut rows = serializer.serialize_seq(Some(self.len()))?;
        self.iter().try_for_each(|(_, row)| rows.serialize_element(row))?;
        rows.end()
    }
}

impl<'de, T: Clone + Deserialize<'de>> Deserialize<'de> for Table<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut table = Self::default();
        for row in Vec::deserialize(deserializer)? {
            table.insert(row);
        }
        Ok(table)
    }
}
