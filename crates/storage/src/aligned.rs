//! A buffer that can be given to a file which bypasses the page cache.

use std::ops::{Deref, DerefMut};

/// Bytes that start some way into their allocation, so that their address can be a multiple of a block.
#[derive(Default)]
pub(crate) struct Aligned {
    allocation: Vec<u8>,
    start: usize,
}

impl Aligned {
    /// Lets `append` add to the end. What is there already must stay as it is.
    pub(crate) fn extend_with<T>(&mut self, append: impl FnOnce(&mut Vec<u8>) -> T) -> T {
        append(&mut self.allocation)
    }

    /// Cuts the bytes to `length` or pads them with zeros, and aligns them. They move only if the allocation has.
    pub(crate) fn resize(&mut self, length: usize, block: usize) {
        self.allocation.reserve((length + block).saturating_sub(self.allocation.len()));
        let start = self.allocation.as_ptr().addr().wrapping_neg() % block;
        if start != self.start {
            self.allocation.truncate(self.start + length);
            self.allocation.splice(..self.start, std::iter::repeat_n(0, start));
            self.start = start;
        }
        self.allocation.resize(start + length, 0);
    }

    pub(crate) fn keep(&mut self, range: std::ops::Range<usize>) {
        self.copy_within(range.clone(), 0);
        self.allocation.truncate(self.start + range.len());
    }
}

impl From<Vec<u8>> for Aligned {
    fn from(allocation: Vec<u8>) -> Self {
        Self { allocation, start: 0 }
    }
}

impl Deref for Aligned {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.allocation[self.start..]
    }
}

impl DerefMut for Aligned {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.allocation[self.start..]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_bytes_stay_the_same_and_aligned_as_they_grow_and_shrink() {
        let (mut aligned, mut model) = (Aligned::default(), Vec::new());
        let mut random = fastrand::Rng::with_seed(1);
        for round in 1..300 {
            let added = Vec::from_iter((0..random.usize(..100 * round)).map(|_| random.u8(..)));
            aligned.extend_with(|bytes| bytes.extend(&added));
            model.extend(added);

            let length = random.usize(..=2 * model.len());
            aligned.resize(length, 4096);
            model.resize(length, 0);
            assert!(*aligned == *model && aligned.as_ptr().addr().is_multiple_of(4096));

            aligned.keep(length / 3..length / 2);
            model = model[length / 3..length / 2].to_vec();
        }
    }
}
