//! A *stand-in* takes the place, in a copy, of a page that nobody has intact.
//!
//! It reads as damaged, so a repair can still replace it. But it says which keys its block held, so that an index can be
//! built past it, and only those keys are refused. Its bytes are a checksum with another seed (8), its block's first
//! page (8), the number of keys (2), and the five bytes that the index keeps of each.

use crate::{
    Layout,
    pages::{HEADER_BYTES, is_intact, previous_checksum, put_checksum, seed, word},
};

const HASH_BYTES: usize = 5;

pub struct StandIn {
    pub first_page: u64,
    pub hashes: Vec<u64>,
}

pub fn is_stand_in(layout: &Layout, page: u64, bytes: &[u8]) -> bool {
    // Any other page has a checksum there, which spares hashing it.
    word(bytes, 8) <= page && is_intact(bytes, !seed(layout, page))
}

/// How many of these pages, from a copy, are stand-ins.
pub fn count_stand_ins(layout: Layout, first: u64, bytes: &[u8]) -> u64 {
    let pages = (first..=u64::MAX).zip(bytes.chunks_exact(layout.page_bytes));
    pages.filter(|&(page, bytes)| is_stand_in(&layout, page, bytes)).count() as u64
}

/// The checksum of the page that the first of these, from a copy, was written after. A stand-in does not say.
pub fn checksum_before(layout: Layout, first: u64, bytes: &[u8]) -> Option<u64> {
    bytes.get(..layout.page_bytes).filter(|page| !is_stand_in(&layout, first, page)).map(previous_checksum)
}

impl StandIn {
    /// `None` if its keys do not fit in a page.
    pub fn to_bytes(&self, layout: &Layout, page: u64) -> Option<Vec<u8>> {
        let mut bytes = [[0; 8], self.first_page.to_le_bytes()].concat();
        bytes.extend(u16::try_from(self.hashes.len()).ok()?.to_le_bytes());
        self.hashes.iter().for_each(|hash| bytes.extend(&hash.to_be_bytes()[..HASH_BYTES]));
        (bytes.len() <= layout.page_bytes).then(|| {
            bytes.resize(layout.page_bytes, 0);
            put_checksum(&mut bytes, !seed(layout, page));
            bytes
        })
    }

    pub fn from_bytes(layout: &Layout, page: u64, bytes: &[u8]) -> Option<Self> {
        let count = u16::from_le_bytes([bytes[16], bytes[17]]).into();
        let widen = |hash: &[u8]| hash.iter().rev().fold(0, |wide, &byte| wide >> 8 | u64::from(byte) << 56);
        let hashes = bytes[HEADER_BYTES..].chunks_exact(HASH_BYTES).take(count).map(widen);
        is_stand_in(layout, page, bytes).then(|| Self { first_page: word(bytes, 8), hashes: hashes.collect() })
    }
}
