//! A slab that is cheap to clone, so that taking a snapshot does not hold up commits.

use std::{
    cell::Cell,
    collections::VecDeque,
    mem,
    num::NonZeroU32,
    ops::{Index, IndexMut},
};

use serde::{Deserialize, Deserializer, Serialize, Serializer, ser::SerializeSeq};
// Unlike the standard one, it can tell that it is unshared without an atomic write, which each change to a row asks.
use triomphe::Arc;

use super::{prefetch, prefetch_line};
use crate::State;

/// During a snapshot, each row that an entry changes may cost a copy of this many. Smaller pages make a clone dearer.
const PAGE: usize = u16::BITS as usize;
/// A page takes new rows once it has this many free slots.
const LEAST_ROOM: u32 = 4;
/// A slot is fetched this many insertions before it is filled.
const PREFETCH_DISTANCE: usize = 2;

thread_local! {
    static ROW_ACCESSES: Cell<u64> = const { Cell::new(0) };
}

#[inline]
fn count_access() {
    ROW_ACCESSES.with(|count| count.set(count.get() + 1));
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
pub(crate) struct Slot(NonZeroU32);

impl Slot {
    pub(crate) fn at(index: usize) -> Self {
        Self(u32::try_from(index + 1).ok().and_then(NonZeroU32::new).expect("backlogs are bounded"))
    }

    pub(crate) fn index(self) -> usize {
        self.0.get() as usize - 1
    }
}

/// A clone shares its pages with the original, which copies each one when it next writes to it.
#[derive(Clone, Debug)]
pub(crate) struct Table<T> {
    pages: Vec<Arc<[Option<T>; PAGE]>>,
    len: usize,
    free: FreeSlots,
}

/// Slots are given out a page at a time. Rows that arrive together are then neighbours in memory, and as they are also
/// changed together, they share their cache misses and their entries in the TLB.
#[derive(Clone, Debug, Default)]
struct FreeSlots {
    /// Those to be filled next.
    claimed: VecDeque<Slot>,
    by_page: Vec<Room>,
    /// The last is the likeliest to be cached still.
    emptied_pages: Vec<u32>,
    /// The first has had longest to lose its other rows.
    pages_with_room: VecDeque<u32>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Room {
    /// A bit for each slot that is free, and not claimed.
    slots: u16,
    /// Whether the page is in each list. It may have been filled again from the other.
    is_listed_as_emptied: bool,
    is_listed_with_room: bool,
}

impl FreeSlots {
    #[inline]
    fn add(&mut self, slot: Slot) {
        let page = slot.index() / PAGE;
        let room = &mut self.by_page[page];
        room.slots |= 1 << (slot.index() % PAGE);
        if room.slots == u16::MAX && !mem::replace(&mut room.is_listed_as_emptied, true) {
            self.emptied_pages.push(page as u32);
        } else if !room.is_listed_with_room && room.slots.count_ones() >= LEAST_ROOM {
            room.is_listed_with_room = true;
            self.pages_with_room.push_back(page as u32);
        }
    }

    /// Claims enough to prefetch from, if there are so many.
    fn claim_more(&mut self) {
        while self.claimed.len() <= PREFETCH_DISTANCE + 1 {
            if let Some(page) = self.emptied_pages.pop() {
                self.by_page[page as usize].is_listed_as_emptied = false;
                self.claim(page as usize);
            } else if let Some(page) = self.pages_with_room.pop_front() {
                self.by_page[page as usize].is_listed_with_room = false;
                self.claim(page as usize);
            } else {
                return;
            }
        }
    }

    fn claim(&mut self, page: usize) {
        let slots = mem::take(&mut self.by_page[page].slots);
        set_bits(slots.into()).for_each(|bit| self.claimed.push_back(Slot::at(page * PAGE + bit)));
    }
}

pub(super) fn set_bits(word: u64) -> impl Iterator<Item = usize> + Clone {
    let without_lowest = |rest: &u64| Some(rest & rest.wrapping_sub(1));
    let rests = std::iter::successors(Some(word), without_lowest).take_while(|&rest| rest != 0);
    rests.map(|rest| rest.trailing_zeros() as usize)
}

impl<T> Default for Table<T> {
    fn default() -> Self {
        Self { pages: Vec::new(), len: 0, free: FreeSlots::default() }
    }
}

impl<T> Table<T> {
    pub(crate) fn len(&self) -> usize {
        self.len
    }

    #[inline]
    fn cell(&self, slot: Slot) -> &Option<T> {
        &self.pages[slot.index() / PAGE][slot.index() % PAGE]
    }

    /// A look that is not counted as an access, because replicas differ in whether they take it.
    #[inline]
    pub(crate) fn peek(&self, slot: Slot) -> Option<&T> {
        self.cell(slot).as_ref()
    }

    #[inline]
    pub(crate) fn prefetch(&self, slot: Slot) {
        // A write reads the page's count of references.
        prefetch_line(self.pages[slot.index() / PAGE].heap_ptr());
        prefetch(self.cell(slot));
    }

    /// The slot that a few more insertions would reach, as a hint for prefetching.
    pub(crate) fn soon_filled(&self) -> Option<Slot> {
        self.free.claimed.get(PREFETCH_DISTANCE).copied()
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (Slot, &T)> {
        let cells = self.pages.iter().flat_map(|page| page.iter());
        (0..).zip(cells).filter_map(|(slot, cell)| Some((Slot::at(slot), cell.as_ref()?))).inspect(|_| count_access())
    }
}

impl<T: Clone> Table<T> {
    #[inline]
    pub(crate) fn insert(&mut self, row: T) -> Slot {
        let slot = self.take_free_slot();
        self.cell_mut(slot).get_or_insert(row);
        slot
    }

    #[inline]
    fn take_free_slot(&mut self) -> Slot {
        if self.free.claimed.len() <= PREFETCH_DISTANCE + 1 {
            self.free.claim_more();
            if self.free.claimed.is_empty() {
                self.add_page();
            }
        }
        self.len += 1;
        let slot = self.free.claimed.pop_front().expect("a page was just added");
        if let Some(soon) = self.soon_filled() {
            self.prefetch(soon);
        }
        slot
    }

    #[cold]
    #[inline(never)]
    fn add_page(&mut self) {
        self.pages.push(Arc::new([const { None }; PAGE]));
        self.free.by_page.push(Room { slots: u16::MAX, ..Room::default() });
        self.free.claim(self.pages.len() - 1);
    }

    pub(crate) fn remove(&mut self, slot: Slot) {
        self.free.add(slot);
        self.len -= 1;
        let cell = self.cell_mut(slot);
        assert!(cell.is_some(), "an index names an empty slot");
        *cell = None;
    }

    #[inline]
    fn cell_mut(&mut self, slot: Slot) -> &mut Option<T> {
        count_access();
        let page = &mut self.pages[slot.index() / PAGE];
        if !page.is_unique() {
            unshare(page);
        }
        &mut Arc::get_mut(page).expect("only this table has the page")[slot.index() % PAGE]
    }
}

/// Kept out of line, since a page on the stack would make every caller's frame large.
#[cold]
#[inline(never)]
fn unshare<P: Clone>(page: &mut Arc<P>) {
    Arc::make_mut(page);
}

impl<T: Clone> FromIterator<T> for Table<T> {
    fn from_iter<I: IntoIterator<Item = T>>(rows: I) -> Self {
        let mut table = Self::default();
        for row in rows {
            table.insert(row);
        }
        table
    }
}

impl<T> Index<Slot> for Table<T> {
    type Output = T;

    #[inline]
    fn index(&self, slot: Slot) -> &T {
        count_access();
        self.peek(slot).expect("an index names an empty slot")
    }
}

impl<T: Clone> IndexMut<Slot> for Table<T> {
    #[inline]
    fn index_mut(&mut self, slot: Slot) -> &mut T {
        self.cell_mut(slot).as_mut().expect("an index names an empty slot")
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
        Vec::deserialize(deserializer).map(Self::from_iter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MOST_ENTRY_STEPS;

    #[test]
    fn a_clone_does_not_see_later_changes() {
        let mut table = Table::default();
        let slots: Vec<_> = (0..100).map(|row| table.insert(row)).collect();
        let frozen = table.clone();
        table[slots[3]] = -1;
        table.remove(slots[99]);
        assert!(frozen.iter().map(|(_, &row)| row).eq(0..100));
        assert_eq!((table.len(), table[slots[3]]), (99, -1));
    }

    #[test]
    fn stragglers_leave_a_table_little_larger_than_its_rows() {
        let (mut table, mut random) = (Table::default(), fastrand::Rng::with_seed(1));
        let mut rows = Vec::from_iter((0..10_000).map(|row| (table.insert(row), row)));
        for row in 10_000..200_000 {
            let (slot, expected) = rows.swap_remove(random.usize(..rows.len()));
            assert_eq!(table[slot], expected);
            table.remove(slot);
            rows.push((table.insert(row), row));
        }
        assert_eq!(table.len(), 10_000);
        assert!(table.pages.len() <= 10_000 / (PAGE + 1 - LEAST_ROOM as usize) + 1);
    }

    #[test]
    fn rows_that_arrive_together_are_neighbours_in_whatever_order_earlier_ones_left() {
        let mut table = Table::default();
        let mut slots = Vec::from_iter((0..100 * PAGE).map(|row| table.insert(row)));
        fastrand::Rng::with_seed(1).shuffle(&mut slots);
        slots.into_iter().for_each(|slot| table.remove(slot));
        let mut pages = Vec::from_iter((0..10 * PAGE).map(|row| table.insert(row).index() / PAGE));
        pages.dedup();
        assert_eq!(pages.len(), 10);
    }

    /// `worst_entries` measures 0.4 µs for each row that is copied, so 200,000 take the failure timeout.
    #[test]
    fn an_entry_during_a_snapshot_copies_few_rows() {
        // Its count of references tells how many rows there are.
        let row = std::rc::Rc::new(());
        let mut table = Table::default();
        let slots: Vec<_> = (0..1 << 20).map(|_| table.insert(row.clone())).collect();
        let _being_saved = table.clone();
        for &slot in slots.iter().step_by(slots.len() / MOST_ENTRY_STEPS as usize) {
            table[slot] = row.clone();
        }
        let copied = std::rc::Rc::strong_count(&row) - 1 - slots.len();
        assert!(copied < 200_000, "one entry must not copy {copied} rows");
    }
}
