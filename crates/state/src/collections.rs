//! The containers that the state is made of. They know none of its rules.
//!
//! Applying is bound by waits for memory. So in the usual case each container is a flat array, in which an address is
//! known early enough to be prefetched. Unusual input falls back on a tree, which keeps the worst case logarithmic.

mod arena;
mod key_index;
mod lanes;
mod places;
mod ranking;
mod rows;
mod sequence_map;
mod table;

#[cfg(test)]
mod tests;

use gavel_types::ClientKeyedMap;
use smallvec::SmallVec;

pub(crate) use arena::Arena;
pub(crate) use key_index::KeyIndex;
pub(crate) use lanes::{Lane, Lanes, Rank};
pub(crate) use places::Places;
pub(crate) use ranking::Ranking;
pub(crate) use rows::{Row, Rows};
pub(crate) use sequence_map::{Cell, SequenceMap};
pub(crate) use table::{Slot, Table};

/// A map from names, which are looked up as the bytes in an entry.
pub(crate) type NameMap<V> = ClientKeyedMap<SmallVec<[u8; 16]>, V>;

pub(crate) const CACHE_LINE_BYTES: usize = 64;

/// Starts to fetch the cache line at an address, and does not wait for it. Any address is harmless.
#[inline(always)]
pub(crate) fn prefetch_line<T>(address: *const T) {
    branches::prefetch_read_data::<T, 0>(address);
}

/// Starts to fetch all of a value.
#[inline(always)]
pub(crate) fn prefetch<T: ?Sized>(value: &T) {
    prefetch_start(value, size_of_val(value));
}

/// Starts to fetch the first so many bytes of a value.
#[inline(always)]
pub(crate) fn prefetch_start<T: ?Sized>(value: &T, bytes: usize) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    // A value that is not aligned to a line may reach into one more.
    let reach = bytes.min(size_of_val(value)) + CACHE_LINE_BYTES.saturating_sub(align_of_val(value));
    for line in 0..reach.div_ceil(CACHE_LINE_BYTES) {
        prefetch_line(start.wrapping_add(line * CACHE_LINE_BYTES));
    }
}
