//! A map from a participant's delivery numbers, which are issued in order and mostly answered soon.
//!
//! The latest numbers are a *window*: a ring with a cell for each. Stragglers move to a tree, so that one stuck
//! delivery does not make the ring grow. So do numbers that arrive far out of order, as after a restore.

use std::{
    collections::{BTreeMap, VecDeque},
    iter,
};

use gavel_types::Sequence;

use super::{CACHE_LINE_BYTES, prefetch_line};

/// The window has about this many cells for each that is in use, at most, and `SLACK` more.
const SPARSENESS: usize = 8;
const SLACK: usize = 64;
/// Each insertion moves at most this many stragglers, which is enough to gain on the insertions.
const EVICTIONS_PER_INSERTION: usize = 2;
/// A ring of up to this many cells is never shrunk.
const KEPT_CELLS: usize = 512;

/// What a number maps to. The default is vacant.
pub(crate) trait Cell: Copy + Default {
    fn is_vacant(&self) -> bool;
}

impl<T: Copy> Cell for Option<T> {
    fn is_vacant(&self) -> bool {
        self.is_none()
    }
}

#[derive(Debug, Default)]
pub(crate) struct SequenceMap<C> {
    /// Its first cell is in use.
    window: VecDeque<C>,
    /// The number of that cell.
    start: u64,
    used_in_window: usize,
    /// No straggler has a higher number, so that most look-ups need not read the tree.
    last_straggler: Sequence,
    stragglers: BTreeMap<Sequence, C>,
}

/// Fetches the next line too, since a removal or an insertion goes on to the following cells.
#[inline]
fn prefetch_from<C>(cell: Option<&C>) {
    if let Some(cell) = cell {
        prefetch_line(cell);
        prefetch_line(std::ptr::from_ref(cell).wrapping_byte_add(CACHE_LINE_BYTES));
    }
}

impl<C: Cell> SequenceMap<C> {
    /// How many numbers are in use.
    pub(crate) fn len(&self) -> usize {
        self.used_in_window + self.stragglers.len()
    }

    #[cfg(test)]
    pub(super) fn capacity(&self) -> usize {
        self.window.capacity()
    }

    /// Beyond the window if the number is not in it.
    fn offset(&self, number: Sequence) -> usize {
        number.0.checked_sub(self.start).and_then(|offset| offset.try_into().ok()).unwrap_or(usize::MAX)
    }

    #[inline]
    pub(crate) fn prefetch(&self, number: Sequence) {
        prefetch_from(self.window.get(self.offset(number)));
    }

    /// Fetches where the next numbers will go.
    #[inline]
    pub(crate) fn prefetch_end(&self) {
        prefetch_from(self.window.back());
    }

    #[inline]
    fn straggler(&self, number: Sequence) -> Option<C> {
        if number <= self.last_straggler { self.stragglers.get(&number).copied() } else { None }
    }

    #[inline]
    pub(crate) fn get(&self, number: Sequence) -> C {
        self.straggler(number).or_else(|| self.window.get(self.offset(number)).copied()).unwrap_or_default()
    }

    /// Changes a number's cell, which may be vacant before or after.
    #[inline(always)]
    pub(crate) fn update<T>(&mut self, number: Sequence, change: impl FnOnce(&mut C) -> T) -> T {
        let offset = self.offset(number);
        if let Some(cell) = self.window.get_mut(offset).filter(|cell| !cell.is_vacant()) {
            let result = change(cell);
            self.used_in_window -= usize::from(cell.is_vacant());
            if offset == 0 {
                self.trim();
            }
            return result;
        }

        let straggler = self.straggler(number);
        let mut cell = straggler.unwrap_or_default();
        let result = change(&mut cell);
        match (straggler, cell.is_vacant()) {
            (None, false) => self.insert(number, cell),
            (None, true) => {}
            (Some(_), false) => self.add_straggler(number, cell),
            (Some(_), true) => _ = self.stragglers.remove(&number),
        }
        result
    }

    #[inline(always)]
    fn insert(&mut self, number: Sequence, cell: C) {
        for _ in 0..EVICTIONS_PER_INSERTION {
            if number.0.saturating_sub(self.start) <= (SPARSENESS * self.used_in_window + SLACK) as u64 {
                break;
            }
            self.evict_first();
        }
        if self.window.is_empty() {
            self.start = number.0;
        }

        let offset = self.offset(number);
        if offset == self.window.len() {
            self.window.push_back(cell);
        } else if offset < self.window.len() + SLACK {
            self.window.resize(self.window.len().max(offset + 1), C::default());
            self.window[offset] = cell;
        } else {
            return self.add_straggler(number, cell);
        }
        self.used_in_window += 1;
    }

    #[cold]
    fn evict_first(&mut self) {
        let Some(first) = self.window.front_mut().map(std::mem::take) else { return };
        self.used_in_window -= 1;
        self.add_straggler(Sequence(self.start), first);
        self.trim();
    }

    #[cold]
    fn add_straggler(&mut self, number: Sequence, cell: C) {
        self.last_straggler = if self.stragglers.is_empty() { number } else { self.last_straggler.max(number) };
        self.stragglers.insert(number, cell);
    }

    fn trim(&mut self) {
        while self.window.pop_front_if(|cell| cell.is_vacant()).is_some() {
            self.start = self.start.saturating_add(1);
        }
        if self.window.capacity() > KEPT_CELLS.max(16 * self.window.len()) {
            self.window.shrink_to(KEPT_CELLS.max(4 * self.window.len()));
        }
    }

    /// The highest number whose cell fits. A vacant one must not.
    pub(crate) fn last_where(&self, fits: impl Fn(&C) -> bool) -> Option<Sequence> {
        let in_window = self.window.iter().rposition(&fits).map(|offset| Sequence(self.start + offset as u64));
        let mut later = self.stragglers.range(in_window.unwrap_or_default()..);
        later.rfind(|(_, cell)| fits(cell)).map(|(&number, _)| number).or(in_window)
    }

    /// The cells in use, in order, from `first` on.
    pub(crate) fn iter_from(&self, first: Sequence) -> impl Iterator<Item = (Sequence, C)> {
        let mut offset = self.offset(first.max(Sequence(self.start)));
        let stragglers = if first <= self.last_straggler { self.stragglers.range(first..) } else { Default::default() };
        let mut stragglers = stragglers.map(|(&number, &cell)| (number, cell)).peekable();
        iter::from_fn(move || {
            while self.window.get(offset).is_some_and(C::is_vacant) {
                offset += 1;
            }
            let Some(&cell) = self.window.get(offset) else { return stragglers.next() };
            let number = Sequence(self.start + offset as u64);
            stragglers.next_if(|&(straggler, _)| straggler < number).or_else(|| {
                offset += 1;
                Some((number, cell))
            })
        })
    }
}
