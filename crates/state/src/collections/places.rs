//! A slab in which a value's address is known without reading it, so that it can be prefetched.

use std::ops::{Index, IndexMut};

use slab::Slab;

use super::prefetch;

#[derive(Debug)]
pub(crate) struct Places<T> {
    values: Vec<Option<T>>,
    taken: Slab<()>,
}

impl<T> Default for Places<T> {
    fn default() -> Self {
        Self { values: Vec::new(), taken: Slab::new() }
    }
}

impl<T> Places<T> {
    pub(crate) fn len(&self) -> usize {
        self.taken.len()
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &T> {
        self.values.iter().flatten()
    }

    pub(crate) fn get(&self, place: usize) -> Option<&T> {
        self.values[place].as_ref()
    }

    pub(crate) fn prefetch(&self, place: usize) {
        prefetch(&self.values[place]);
    }

    pub(crate) fn insert(&mut self, value: T) -> usize {
        let place = self.taken.insert(());
        self.values.resize_with(self.values.len().max(place + 1), || None);
        self.values[place] = Some(value);
        place
    }

    pub(crate) fn remove(&mut self, place: usize) {
        self.taken.remove(place);
        self.values[place] = None;
    }
}

impl<T> Index<usize> for Places<T> {
    type Output = T;

    fn index(&self, place: usize) -> &T {
        self.get(place).expect("the place is taken")
    }
}

impl<T> IndexMut<usize> for Places<T> {
    fn index_mut(&mut self, place: usize) -> &mut T {
        self.values[place].as_mut().expect("the place is taken")
    }
}
