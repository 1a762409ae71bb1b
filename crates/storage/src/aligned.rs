//! A buffer that can be given to a file which bypasses the page cache.
//!
//! The device is handed the buffer's own pages. A virtual disk took two to three times as much from huge pages as from
//! scattered small ones: see `journal/decisions/writing-the-log.md`.

use std::ops::{Deref, DerefMut, Range};

use memmap2::{Advice, MmapMut};

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// A buffer of up to this size is not worth a huge page.
const SMALL_BYTES: usize = 64 << 10;

/// Bytes that start at the beginning of a page.
pub(crate) struct Aligned {
    pages: MmapMut,
    length: usize,
}

impl Aligned {
    pub(crate) fn zeros(length: usize) -> Self {
        let capacity = if length <= SMALL_BYTES { SMALL_BYTES } else { length.next_multiple_of(HUGE_PAGE_BYTES) };
        let pages = MmapMut::map_anon(capacity).expect("memory can be allocated");
        // Small pages work too.
        let _ = pages.advise(Advice::HugePage);
        Self { pages, length }
    }

    /// Adds bytes of no particular value, for the caller to fill.
    pub(crate) fn grow(&mut self, added: usize) -> &mut [u8] {
        let start = self.length;
        if start + added > self.pages.len() {
            let mut larger = Self::zeros(2 * (start + added));
            larger[..start].copy_from_slice(self);
            *self = larger;
        }
        self.length = start + added;
        &mut self[start..]
    }

    pub(crate) fn keep(&mut self, range: Range<usize>) {
        if range.start > 0 {
            self.copy_within(range.clone(), 0);
        }
        self.length = self[range].len();
    }
}

impl Deref for Aligned {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.pages[..self.length]
    }
}

impl DerefMut for Aligned {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.pages[..self.length]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_bytes_stay_the_same_and_aligned_as_they_grow_and_shrink() {
        let (mut aligned, mut model) = (Aligned::zeros(0), Vec::new());
        let mut random = fastrand::Rng::with_seed(1);
        for round in 1..24 {
            let added = aligned.grow(random.usize(1 << (round - 1)..1 << round));
            random.fill(added);
            model.extend_from_slice(added);
            assert!(*aligned == *model && aligned.as_ptr().addr().is_multiple_of(4096));

            let kept = model.len() / 3..model.len() / 2;
            aligned.keep(kept.clone());
            model = model[kept].to_vec();
        }
    }
}
