//! A map from a participant's delivery numbers, which are issued in order and mostly answered soon.
//!
//! The latest numbers are a *window*: a ring with a cell for each. Stragglers move to a tree, so that one stuck
//! delivery does not make the ring grow. So do numbers that arrive far out of order, as after a restore.

use std::{collections::BTreeMap, iter, mem};

use gavel_types::Sequence;

use super::{CACHE_LINE_BYTES, prefetch_line};

/// The window has about this many cells for each that is in use, at most, and `SLACK` more.
const SPARSENESS: usize = 8;
const SLACK: usize = 64;
/// Each insertion moves at most this many stragglers, which is enough to gain on the insertions.
const EVICTIONS_PER_INSERTION: usize = 2;
/// A ring of up to this many cells is never shrunk.
const KEPT_CELLS: usize = 512;
const LEAST_CELLS: usize = 4;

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
    /// Its size is a power of two, and a number's low bits are its place. Cells outside the window are vacant.
    ring: Box<[C]>,
    /// The window's first number, whose cell is in use, and how many numbers it has.
    start: u64,
    span: u64,
    used_in_window: usize,
    /// No straggler has a higher number, so that most look-ups need not read the tree.
    last_straggler: Sequence,
    stragglers: BTreeMap<Sequence, C>,
}

impl<C: Cell> SequenceMap<C> {
    /// How many numbers are in use.
    pub(crate) fn len(&self) -> usize {
        self.used_in_window + self.stragglers.len()
    }

    #[cfg(test)]
    pub(super) fn capacity(&self) -> usize {
        self.ring.len()
    }

    #[inline(always)]
    fn place(&self, number: u64) -> usize {
        number as usize & self.ring.len().wrapping_sub(1)
    }

    #[inline(always)]
    fn is_in_window(&self, number: Sequence) -> bool {
        number.0.wrapping_sub(self.start) < self.span
    }

    /// Fetches the next line too, since a removal or an insertion goes on to the following cells.
    #[inline]
    pub(crate) fn prefetch(&self, number: Sequence) {
        let cell = self.ring.as_ptr().wrapping_add(self.place(number.0));
        prefetch_line(cell);
        prefetch_line(cell.wrapping_byte_add(CACHE_LINE_BYTES));
    }

    /// Fetches where the next numbers will go.
    #[inline]
    pub(crate) fn prefetch_end(&self) {
        self.prefetch(Sequence(self.start.wrapping_add(self.span)));
    }

    #[inline(never)]
    fn straggler(&self, number: Sequence) -> Option<C> {
        if number <= self.last_straggler { self.stragglers.get(&number).copied() } else { None }
    }

    #[inline(always)]
    pub(crate) fn get(&self, number: Sequence) -> C {
        match self.ring.get(self.place(number.0)) {
            Some(&cell) if self.is_in_window(number) && !cell.is_vacant() => cell,
            _ => self.straggler(number).unwrap_or_default(),
        }
    }

    /// Changes a number's cell, which may be vacant before or after.
    #[inline(always)]
    pub(crate) fn update<T>(&mut self, number: Sequence, change: impl FnOnce(&mut C) -> T) -> T {
        if self.is_in_window(number)
            && let Some(cell) = self.ring.get_mut(self.place(number.0)).filter(|cell| !cell.is_vacant())
        {
            let result = change(cell);
            if cell.is_vacant() {
                self.used_in_window -= 1;
                if number.0 == self.start {
                    self.trim();
                }
            }
            return result;
        }

        let straggler = if number <= self.last_straggler { self.straggler(number) } else { None };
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

    fn is_too_sparse_for(&self, number: Sequence) -> bool {
        number.0.saturating_sub(self.start) > (SPARSENESS * self.used_in_window + SLACK) as u64
    }

    #[inline(always)]
    fn insert(&mut self, number: Sequence, cell: C) {
        let is_next = number.0.checked_sub(self.start) == Some(self.span);
        if is_next && self.span < self.ring.len() as u64 && !self.is_too_sparse_for(number) {
            self.span += 1;
        } else if !self.make_room(number) {
            return self.add_straggler(number, cell);
        }
        self.ring[self.place(number.0)] = cell;
        self.used_in_window += 1;
    }

    /// Extends the window to a number, unless that is too far from it.
    #[inline(never)]
    fn make_room(&mut self, number: Sequence) -> bool {
        for _ in 0..EVICTIONS_PER_INSERTION {
            if self.span > 0 && self.is_too_sparse_for(number) {
                self.evict_first();
            }
        }
        if self.span == 0 {
            self.start = number.0;
        }

        let offset = number.0.checked_sub(self.start).filter(|&offset| offset < self.span + SLACK as u64);
        let Some(span) = offset.map(|offset| self.span.max(offset + 1)) else { return false };
        if span > self.ring.len() as u64 {
            self.resize((span as usize).max(LEAST_CELLS));
        }
        self.span = span;
        true
    }

    #[cold]
    fn resize(&mut self, cells: usize) {
        let old = mem::replace(&mut self.ring, vec![C::default(); cells.next_power_of_two()].into());
        for number in (0..self.span).map(|offset| self.start + offset) {
            self.ring[self.place(number)] = old[number as usize & (old.len() - 1)];
        }
    }

    #[cold]
    fn evict_first(&mut self) {
        let first = mem::take(&mut self.ring[self.place(self.start)]);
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
        let vacant = (0..self.span).take_while(|&offset| self.at(offset).is_vacant()).count() as u64;
        self.start = self.start.saturating_add(vacant);
        self.span -= vacant;
        if self.ring.len() > KEPT_CELLS && self.ring.len() > 16 * self.span as usize {
            self.resize(KEPT_CELLS.max(2 * self.span as usize));
        }
    }

    #[inline(always)]
    fn at(&self, offset: u64) -> &C {
        &self.ring[self.place(self.start + offset)]
    }

    /// The highest number whose cell fits. A vacant one must not.
    pub(crate) fn last_where(&self, fits: impl Fn(&C) -> bool) -> Option<Sequence> {
        let last = (0..self.span).rfind(|&offset| fits(self.at(offset)));
        let in_window = last.map(|offset| Sequence(self.start + offset));
        let mut later = self.stragglers.range(in_window.unwrap_or_default()..);
        later.rfind(|(_, cell)| fits(cell)).map(|(&number, _)| number).or(in_window)
    }

    /// The cells in use, in order, from `first` on.
    pub(crate) fn iter_from(&self, first: Sequence) -> impl Iterator<Item = (Sequence, C)> {
        let mut offset = first.0.saturating_sub(self.start);
        let stragglers = if first <= self.last_straggler { self.stragglers.range(first..) } else { Default::default() };
        let mut stragglers = stragglers.map(|(&number, &cell)| (number, cell)).peekable();
        iter::from_fn(move || {
            while offset < self.span && self.at(offset).is_vacant() {
                offset += 1;
            }
            if offset >= self.span {
                return stragglers.next();
            }
            let (number, cell) = (Sequence(self.start + offset), *self.at(offset));
            stragglers.next_if(|&(straggler, _)| straggler < number).or_else(|| {
                offset += 1;
                Some((number, cell))
            })
        })
    }
}
