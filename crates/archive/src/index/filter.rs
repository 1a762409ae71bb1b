//! A split-block Bloom filter (Putze, Sanders and Singler, 2007): a key sets one bit in each word of one cache line.
//!
//! It is ours because of what happens around those few lines. Sorted hashes fill it from front to back, so a merge
//! writes it out a *chunk* at a time. And it is loaded a chunk at a time, while the filters that it replaces are freed,
//! so that memory never holds both. Where a chunk is not in memory, the answer is "maybe".

use super::scale;
use crate::Layout;

/// About 0.2% of absent keys pass.
const BITS_PER_KEY: u64 = 14;
pub const LINE_BYTES: usize = size_of::<Line>();

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
pub struct Line(pub [u64; 8]);

impl Line {
    /// The bits of one hash.
    #[inline]
    pub fn of(hash: u64) -> Self {
        // The line was chosen by the hash's top bits, so its other bits must decide these.
        let product = u128::from(hash >> 24) * 0x9e37_79b9_7f4a_7c15;
        let bits = (product as u64 ^ (product >> 64) as u64).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 16;
        Self(std::array::from_fn(|word| 1 << (bits >> (word * 6) & 63)))
    }

    #[inline]
    pub fn add(&mut self, bits: &Self) {
        self.0.iter_mut().zip(bits.0).for_each(|(word, bit)| *word |= bit);
    }

    #[inline]
    pub fn contains(&self, bits: &Self) -> bool {
        self.0.iter().zip(bits.0).fold(0, |missing, (word, bit)| missing | (!word & bit)) == 0
    }
}

pub type Chunk = Box<[Line]>;

#[derive(Clone, Copy)]
pub struct FilterShape {
    pub lines: u64,
    /// With pages of 4 KiB, one line short of 256 KiB. The allocator adds a line to align a chunk, and at a power of
    /// two that would take it into a size class a quarter larger.
    per_chunk: u64,
}

impl Default for FilterShape {
    /// The shape of no filter.
    fn default() -> Self {
        Self { lines: 0, per_chunk: 1 }
    }
}

impl FilterShape {
    pub fn new(keys: u64, layout: &Layout) -> Self {
        let lines = (keys * BITS_PER_KEY).div_ceil(LINE_BYTES as u64 * 8).max(1);
        Self { lines, per_chunk: (layout.page_bytes / LINE_BYTES).pow(2) as u64 - 1 }
    }

    pub fn chunks(&self) -> usize {
        self.lines.div_ceil(self.per_chunk) as usize
    }

    /// How many lines the first `chunks` chunks have.
    pub fn lines_in(&self, chunks: usize) -> u64 {
        self.lines.min(chunks as u64 * self.per_chunk)
    }

    pub fn chunk_lines(&self, chunk: usize) -> usize {
        (self.lines_in(chunk + 1) - self.lines_in(chunk)) as usize
    }

    pub fn chunks_within(&self, bytes: u64) -> usize {
        let lines = bytes / LINE_BYTES as u64;
        if lines >= self.lines { self.chunks() } else { (lines / self.per_chunk) as usize }
    }

    /// The hash's chunk, and its line there.
    #[inline]
    pub fn place(&self, hash: u64) -> (usize, usize) {
        let line = scale(hash, self.lines);
        ((line / self.per_chunk) as usize, (line % self.per_chunk) as usize)
    }
}

/// As much of a run's filter as is in memory.
#[derive(Default)]
pub struct Filter {
    pub shape: FilterShape,
    /// The first chunks. One that has been freed is empty.
    chunks: Vec<Chunk>,
    /// The filters of the runs that were merged into this one. They answer where `chunks` does not reach yet.
    pub inherited: Vec<Filter>,
}

impl Filter {
    pub fn new(shape: FilterShape) -> Self {
        Self { shape, ..Self::default() }
    }

    pub fn loaded(&self) -> usize {
        self.chunks.len()
    }

    #[inline]
    pub fn line(&self, hash: u64) -> Option<&Line> {
        let (chunk, line) = self.shape.place(hash);
        self.chunks.get(chunk)?.get(line)
    }

    #[inline]
    pub fn may_hold(&self, hash: u64, bits: &Line) -> bool {
        match self.line(hash) {
            Some(line) => line.contains(bits),
            None => self.inherited.is_empty() || self.inherited.iter().any(|filter| filter.may_hold(hash, bits)),
        }
    }

    /// Adds the next chunk, and frees what that makes needless.
    pub fn push(&mut self, chunk: Chunk) {
        self.chunks.push(chunk);
        let covered = u128::from(self.shape.lines_in(self.loaded())) * u128::from(u64::MAX);
        let covered = (covered / u128::from(self.shape.lines)) as u64;
        for filter in &mut self.inherited {
            let needless = filter.shape.place(covered).0;
            filter.chunks.iter_mut().take(needless).for_each(|chunk| *chunk = Chunk::default());
        }
    }

    /// Keeps only the first `chunks` chunks. The rest is returned, to be freed outside any lock.
    pub fn trim(&mut self, chunks: usize) -> Self {
        let chunks = self.chunks.split_off(chunks);
        Self { shape: self.shape, chunks, inherited: std::mem::take(&mut self.inherited) }
    }

    pub fn bytes(&self) -> u64 {
        let own: usize = self.chunks.iter().map(|chunk| size_of_val(&**chunk)).sum();
        own as u64 + self.inherited.iter().map(Self::bytes).sum::<u64>()
    }
}
