//! Unfinished items that were numbered as they were issued.

use std::collections::VecDeque;

use crate::Sequence;

/// A sorted list. Items mostly join at one end and leave near the other, which touches less memory than a tree does.
#[derive(Debug)]
pub(super) struct Numbered<T>(VecDeque<(Sequence, T)>);

impl<T> Default for Numbered<T> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T: Copy> Numbered<T> {
    fn find(&self, number: Sequence) -> Result<usize, usize> {
        match (self.0.front(), self.0.back()) {
            (Some(&(first, _)), _) if number == first => Ok(0),
            (_, Some(&(last, _))) if number > last => Err(self.0.len()),
            _ => self.0.binary_search_by_key(&number, |&(number, _)| number),
        }
    }

    pub(super) fn insert(&mut self, number: Sequence, item: T) {
        self.0.insert(self.find(number).expect_err("a number is issued once"), (number, item));
    }

    pub(super) fn remove(&mut self, number: Sequence) {
        if let Ok(place) = self.find(number) {
            self.0.remove(place);
        }
    }

    pub(super) fn get(&self, number: Sequence) -> Option<T> {
        self.find(number).ok().map(|place| self.0[place].1)
    }

    /// The first of some run of items that fit, if bisection meets one. It does if the last item fits.
    pub(super) fn bisect(&self, fits: impl Fn(T) -> bool) -> Option<T> {
        self.0.get(self.0.partition_point(|&(_, item)| !fits(item))).map(|&(_, item)| item)
    }

    pub(super) fn lowest(&self) -> Option<Sequence> {
        self.0.front().map(|&(number, _)| number)
    }

    pub(super) fn len(&self) -> usize {
        self.0.len()
    }

    pub(super) fn numbered(&self) -> impl Iterator<Item = (Sequence, T)> {
        self.0.iter().copied()
    }

    pub(super) fn items(&self) -> impl Iterator<Item = T> {
        self.0.iter().map(|&(_, item)| item)
    }
}
