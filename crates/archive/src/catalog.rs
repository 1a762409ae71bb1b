//! The catalog of a *sparse* archive: which blocks it holds, and where.

use std::{ops::Range, sync::Arc};

use serde::{Deserialize, Deserializer, Serialize, Serializer, ser::SerializeSeq};

/// Copies of a catalog share chunks of this many places, so a copy is cheap and a change copies one chunk.
const CHUNK_PLACES: usize = 512;

/// Where one block is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    pub number: u64,
    pub first_page: u64,
    pub page_count: u32,
    pub keys: u32,
}

impl Place {
    pub fn pages(&self) -> Range<u64> {
        self.first_page..self.first_page + u64::from(self.page_count)
    }
}

/// Blocks in the order of their numbers, which is also that of their pages.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Catalog {
    /// None is empty.
    chunks: Vec<Arc<Vec<Place>>>,
    pub blocks: usize,
    pub pages: u64,
    pub keys: u64,
}

impl Catalog {
    pub fn last(&self) -> Option<&Place> {
        self.chunks.last()?.last()
    }

    pub fn push(&mut self, place: Place) {
        self.blocks += 1;
        self.pages += u64::from(place.page_count);
        self.keys += u64::from(place.keys);
        // Chunks go by number, so that equal catalogs have equal chunks whatever their pasts.
        let chunk_of = |place: &Place| place.number / CHUNK_PLACES as u64;
        match self.chunks.last_mut().filter(|chunk| chunk_of(&chunk[0]) == chunk_of(&place)) {
            Some(chunk) => Arc::make_mut(chunk).push(place),
            None => self.chunks.push(Arc::new(vec![place])),
        }
    }

    /// Adds the other's blocks from this page on.
    pub fn extend_from(&mut self, other: &Self, page: u64) {
        other.within(page..u64::MAX).for_each(|&place| self.push(place));
    }

    /// Returns whether the block was here.
    pub fn remove(&mut self, number: u64) -> bool {
        let Some(&Place { page_count, keys, .. }) = self.get(number) else { return false };
        self.blocks -= 1;
        self.pages -= u64::from(page_count);
        self.keys -= u64::from(keys);
        let (chunk, at) = self.seek(|place| place.number < number);
        if self.chunks[chunk].len() == 1 {
            self.chunks.remove(chunk);
        } else {
            Arc::make_mut(&mut self.chunks[chunk]).remove(at);
        }
        true
    }

    /// The chunk of the first place that is not too early, and its position there.
    fn seek(&self, is_too_early: impl Fn(&Place) -> bool) -> (usize, usize) {
        let chunk = self.chunks.partition_point(|chunk| is_too_early(&chunk[chunk.len() - 1]));
        (chunk, self.chunks.get(chunk).map_or(0, |chunk| chunk.partition_point(is_too_early)))
    }

    pub fn get(&self, number: u64) -> Option<&Place> {
        let (chunk, at) = self.seek(|place| place.number < number);
        Some(&self.chunks.get(chunk)?[at]).filter(|place| place.number == number)
    }

    /// The blocks that have any of these pages.
    pub fn within(&self, pages: Range<u64>) -> impl Iterator<Item = &Place> {
        let (chunk, at) = self.seek(|place| place.pages().end <= pages.start);
        let places = self.chunks[chunk..].iter().flat_map(|chunk| chunk.iter()).skip(at);
        places.take_while(move |place| place.first_page.max(pages.start) < pages.end)
    }

    pub fn has_any(&self, pages: Range<u64>) -> bool {
        self.within(pages).next().is_some()
    }

    pub fn keys_within(&self, pages: Range<u64>) -> u64 {
        self.within(pages).map(|place| u64::from(place.keys)).sum()
    }

    /// The ranges below `end` that no block takes.
    pub fn holes(&self, end: u64) -> impl Iterator<Item = Range<u64>> {
        let taken = self.within(0..end).map(Place::pages).chain(std::iter::once(end..end));
        let between = taken.scan(0, |next, pages| Some(std::mem::replace(next, pages.end)..pages.start));
        between.filter(|hole| !hole.is_empty())
    }
}

/// Each place is written as its differences from the last, which is usually four or five bytes.
impl Serialize for Catalog {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut sequence = serializer.serialize_seq(Some(self.blocks))?;
        let (mut number, mut end) = (0, 0);
        for place in self.within(0..u64::MAX) {
            sequence.serialize_element(&(
                place.number - number,
                place.first_page - end,
                place.page_count,
                place.keys,
            ))?;
            number = place.number;
            end = place.pages().end;
        }
        sequence.end()
    }
}

impl<'de> Deserialize<'de> for Catalog {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut catalog = Self::default();
        for (numbers, hole, page_count, keys) in Vec::<(u64, u64, u32, u32)>::deserialize(deserializer)? {
            let (number, end) = catalog.last().map_or((0, 0), |last| (last.number, last.pages().end));
            let first_page = end.checked_add(hole).filter(|&page| page < u64::MAX / 2);
            let next = number.checked_add(numbers).zip(first_page);
            let (number, first_page) = next.ok_or_else(|| serde::de::Error::custom("a block is out of range"))?;
            catalog.push(Place { number, first_page, page_count, keys });
        }
        Ok(catalog)
    }
}
