//! The newest entries, in a hash table with linear probing.

use std::hint::black_box;

use super::{MAX_SPAN, NO_ENTRY, PAGE_MASK, scale};
use crate::{Layout, Settings, block::Times};

pub struct Table {
    pub first_page: u64,
    pub times: Times,
    pub keys: usize,
    /// How many slots a hash can start from. Probes run past them and never wrap, so the slots are nearly sorted.
    homes: u64,
    slots: Vec<u64>,
}

impl Table {
    /// Room for the last probes, so that the slots seldom have to move.
    const SPARE_SLOTS: usize = 64;
    const SMALL_KEYS: usize = 1 << 14;

    pub fn new(first_page: u64, settings: &Settings) -> Self {
        let homes = settings.table_keys * 2;
        Self::with_homes(first_page, homes)
    }

    /// A table for an archive that may stay idle. [`Self::make_room`] gives it its full size when that is needed.
    pub fn small(first_page: u64, settings: &Settings) -> Self {
        Self::with_homes(first_page, settings.table_keys.min(Self::SMALL_KEYS) * 2)
    }

    fn with_homes(first_page: u64, homes: usize) -> Self {
        let slots = vec![NO_ENTRY; homes + Self::SPARE_SLOTS];
        Self { first_page, times: Times::NONE, keys: 0, homes: homes as u64, slots }
    }

    /// A copy of full size, if this table is too small for so many keys.
    pub fn make_room(&self, keys: usize, settings: &Settings) -> Option<Self> {
        if keys.min(settings.table_keys) as u64 * 2 <= self.homes {
            return None;
        }
        let entries = self.sorted().into_iter().map(|it| (it & !PAGE_MASK, self.first_page + (it & PAGE_MASK)));
        let mut larger = Self::new(self.first_page, settings);
        larger.insert(&Vec::from_iter(entries), self.times);
        Some(larger)
    }

    /// Whether a table of this size should be closed. The limit on pages bounds what a start has to index again.
    pub fn is_full(keys: usize, pages: u64, settings: &Settings, layout: &Layout) -> bool {
        const BYTES_PER_KEY: u64 = 128;
        let max_pages = (settings.table_keys as u64 * BYTES_PER_KEY / layout.page_bytes as u64).min(MAX_SPAN / 2);
        keys >= settings.table_keys || pages > max_pages
    }

    /// Loads the hashes' slots into the cache. The loads are independent, so their misses overlap.
    pub fn prefetch(&self, hashes: impl Iterator<Item = u64>) {
        black_box(hashes.fold(0, |sum, hash| sum ^ self.slots[scale(hash, self.homes) as usize]));
    }

    /// Adds hashes, each with the first page of its block.
    pub fn insert(&mut self, entries: &[(u64, u64)], times: Times) {
        for entries in entries.chunks(64) {
            self.prefetch(entries.iter().map(|entry| entry.0));
            for &(hash, page) in entries {
                assert!(page - self.first_page < MAX_SPAN, "a table is closed before it spans too much");
                let entry = hash | (page - self.first_page);
                match self.slots[scale(hash, self.homes) as usize..].iter_mut().find(|slot| **slot == NO_ENTRY) {
                    Some(slot) => *slot = entry,
                    None => self.slots.push(entry),
                }
            }
        }
        self.keys += entries.len();
        self.times = self.times.union(times);
    }

    /// The pages of the blocks that may hold the hash, oldest first.
    #[inline]
    pub fn find(&self, hash: u64) -> impl Iterator<Item = u64> {
        let cluster = self.slots[scale(hash, self.homes) as usize..].iter().take_while(|&&entry| entry != NO_ENTRY);
        cluster.filter(move |&entry| entry & !PAGE_MASK == hash).map(|entry| self.first_page + (entry & PAGE_MASK))
    }

    /// Each hash, with the first page of its block.
    pub fn entries(&self) -> impl Iterator<Item = (u64, u64)> {
        let entries = self.slots.iter().filter(|&&entry| entry != NO_ENTRY);
        entries.map(|entry| (entry & !PAGE_MASK, self.first_page + (entry & PAGE_MASK)))
    }

    pub fn sorted(&self) -> Vec<u64> {
        // Half the slots are empty, at random, so a branch on that would be mispredicted.
        let mut entries = vec![NO_ENTRY; self.keys + 1];
        let mut count = 0;
        for &entry in &self.slots {
            entries[count] = entry;
            count += usize::from(entry != NO_ENTRY);
        }
        entries.truncate(count);

        // An insertion sort: an entry is out of place only by as far as it probed.
        for end in 1..count {
            let mut at = end;
            while at > 0 && entries[at - 1] > entries[at] {
                entries.swap(at - 1, at);
                at -= 1;
            }
        }
        entries
    }

    pub fn bytes(&self) -> u64 {
        size_of_val(&self.slots[..]) as u64
    }
}
