//! A run: an immutable file of sorted entries.
//!
//! The file is a header, the filter's chunks, and *buckets* of one page each. Each starts with a checksum, seeded with
//! the secret, the run's range and its own offset. A hash's bucket is computed, so a run needs no memory. Buckets are
//! 97% full on average, and what does not fit spills into the next.
//!
//! After its checksum, a bucket has its first hash (8 bytes), its number of entries (2), whether it spills (1), and the
//! entries. Each is the difference from that hash above a page number, which usually comes to six bytes.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    PAGE_BITS, PAGE_MASK,
    filter::{Chunk, FilterShape, LINE_BYTES, Line},
    scale,
};
use crate::{
    DiskFile, Error, FORMAT, Layout, Result,
    block::Times,
    disk::is_loss,
    pages::{Pages, is_intact, put_checksum, word},
};

const HEADER_BYTES: usize = 8 * 8;
pub const BUCKET_HEADER_BYTES: usize = 8 + 8 + 2 + 1;
const SUFFIX: &str = ".index";
const DRAFT_SUFFIX: &str = ".index-new";

pub fn is_index_file(name: &str) -> bool {
    name.ends_with(SUFFIX) || name.ends_with(DRAFT_SUFFIX)
}

/// Where everything is in a run's file. It is known before the file is written.
#[derive(Clone)]
pub struct Shape {
    pub pages: Range<u64>,
    pub times: Times,
    pub keys: u64,
    pub filter: FilterShape,
    pub bucket_bytes: usize,
    /// How many buckets a hash can start from.
    pub homes: u64,
    pub page_bits: u32,
    pub entry_bytes: usize,
    pub bucket_entries: usize,
    seed: u64,
}

impl Shape {
    pub fn new(pages: Range<u64>, times: Times, keys: u64, layout: &Layout) -> Self {
        let page_bits = (pages.end - pages.start).next_power_of_two().ilog2();
        // An entry is read and written as a whole word, so the last needs room for one.
        let entries_of = |bytes: usize| (layout.page_bytes - BUCKET_HEADER_BYTES - 8) / bytes + 1;
        let homes_of = |bytes: usize| (keys * 100).div_ceil(entries_of(bytes) as u64 * 97).max(1);
        // One spare bit leaves room for the hashes that spill in.
        let fits = |bytes: &usize| 64 - PAGE_BITS - homes_of(*bytes).ilog2() + 1 + page_bits <= *bytes as u32 * 8;
        let entry_bytes = (5..8).find(fits).unwrap_or(8);
        let identity = [pages.start, pages.end, keys].map(u64::to_le_bytes);
        Self {
            pages,
            times,
            keys,
            filter: FilterShape::new(keys, layout),
            bucket_bytes: layout.page_bytes,
            homes: homes_of(entry_bytes),
            page_bits,
            entry_bytes,
            bucket_entries: entries_of(entry_bytes),
            seed: xxh3_64_with_seed(identity.as_flattened(), layout.secret),
        }
    }

    pub fn name(&self) -> String {
        format!("{:016}-{:016}{SUFFIX}", self.pages.start, self.pages.end)
    }

    pub fn draft_name(&self) -> String {
        self.name().replace(SUFFIX, DRAFT_SUFFIX)
    }

    pub fn seed(&self, offset: u64) -> u64 {
        xxh3_64_with_seed(&offset.to_le_bytes(), self.seed)
    }

    pub fn chunk_offset(&self, chunk: usize) -> u64 {
        (HEADER_BYTES + chunk * 8) as u64 + self.filter.lines_in(chunk) * LINE_BYTES as u64
    }

    pub fn bucket_offset(&self, bucket: u64) -> u64 {
        let size = self.bucket_bytes as u64;
        self.chunk_offset(self.filter.chunks()).next_multiple_of(size) + bucket * size
    }

    pub fn header(&self, buckets: u64) -> Vec<u8> {
        let Self { pages, times, keys, .. } = self;
        let words = [0, FORMAT.into(), pages.start, pages.end, times.earliest, times.latest, *keys, buckets];
        let mut bytes = words.map(u64::to_le_bytes).concat();
        put_checksum(&mut bytes, self.seed(0));
        bytes
    }

    fn entries<'a>(&self, bucket: &'a [u8]) -> (usize, impl Fn(usize) -> u64 + use<'a>) {
        let Self { entry_bytes, page_bits, .. } = *self;
        let first_hash = word(bucket, 8);
        let entry = move |nth| {
            let packed = word(bucket, BUCKET_HEADER_BYTES + nth * entry_bytes) & (u64::MAX >> (64 - entry_bytes * 8));
            first_hash + (packed >> page_bits << PAGE_BITS) + (packed & ((1 << page_bits) - 1))
        };
        (u16::from_le_bytes([bucket[16], bucket[17]]).into(), entry)
    }
}

pub struct Run {
    pub shape: Shape,
    pub buckets: u64,
    file: Arc<dyn DiskFile>,
    /// Set by whoever meets damage. The maintainer then replaces the run with a gap.
    damaged: AtomicBool,
}

impl Run {
    pub fn new(shape: Shape, buckets: u64, file: Arc<dyn DiskFile>) -> Self {
        Self { shape, buckets, file, damaged: false.into() }
    }

    /// `None` if the file is unfinished, damaged, or of another format. It can be made again in any case.
    pub fn open(pages: &Pages, name: &str) -> Result<Option<Self>> {
        let mut header = [0; HEADER_BYTES];
        let file = match pages.disk.open(name).and_then(|file| file.read(0, &mut header).map(|()| file)) {
            Ok(file) => file,
            Err(error) if is_loss(&error) => return Ok(None),
            Err(error) => return Err(error.into()),
        };
        let [_, _, start, end, earliest, latest, keys, buckets] = std::array::from_fn(|nth| word(&header, nth * 8));
        if start >= end || end - start > super::MAX_SPAN || keys > 1 << 40 {
            return Ok(None);
        }
        let shape = Shape::new(start..end, Times { earliest, latest }, keys, &pages.layout);
        let is_sound = shape.header(buckets) == header && shape.name() == name;
        Ok(is_sound.then(|| Self::new(shape, buckets, file)))
    }

    pub fn is_damaged(&self) -> bool {
        self.damaged.load(Ordering::Relaxed)
    }

    /// Reads `count` checksummed pieces of `size` bytes each.
    fn read(&self, offset: u64, size: usize, count: usize) -> Result<Vec<u8>> {
        let mut bytes = vec![0; size * count];
        let is_sound = match self.file.read(offset, &mut bytes) {
            Ok(()) => {
                (offset..).step_by(size).zip(bytes.chunks(size)).all(|(at, it)| is_intact(it, self.shape.seed(at)))
            }
            Err(error) if is_loss(&error) => false,
            Err(error) => return Err(error.into()),
        };
        if !is_sound {
            self.damaged.store(true, Ordering::Relaxed);
            return Err(Error::Indexing);
        }
        Ok(bytes)
    }

    /// Checks one slice of the file: the header, a chunk, or `step` buckets. Returns false if there is no such slice.
    pub fn check_slice(&self, slice: u64, step: u64) -> Result<bool> {
        let chunks = self.shape.filter.chunks() as u64;
        if slice == 0 {
            self.read(0, HEADER_BYTES, 1)?;
        } else if slice <= chunks {
            self.read_chunk(slice as usize - 1)?;
        } else {
            let first = (slice - chunks - 1).saturating_mul(step);
            if first >= self.buckets {
                return Ok(false);
            }
            self.read_entries(first..first + step.min(self.buckets - first), &mut Vec::new())?;
        }
        Ok(true)
    }

    pub fn read_chunk(&self, chunk: usize) -> Result<Chunk> {
        let size = 8 + self.shape.filter.chunk_lines(chunk) * LINE_BYTES;
        let bytes = self.read(self.shape.chunk_offset(chunk), size, 1)?;
        let lines = bytes[8..].as_chunks::<LINE_BYTES>().0.iter();
        Ok(lines.map(|line| Line(std::array::from_fn(|nth| word(line, nth * 8)))).collect())
    }

    /// Adds the buckets' entries to `out`.
    pub fn read_entries(&self, buckets: Range<u64>, out: &mut Vec<u64>) -> Result<()> {
        let size = self.shape.bucket_bytes;
        let bytes = self.read(self.shape.bucket_offset(buckets.start), size, (buckets.end - buckets.start) as usize)?;
        for bucket in bytes.chunks(size) {
            let (count, entry) = self.shape.entries(bucket);
            out.extend((0..count).map(entry));
        }
        Ok(())
    }

    /// Gives `visit` each hash, with the first page of its block. It reads `step` buckets at a time.
    pub fn visit_entries(&self, step: u64, mut visit: impl FnMut(u64, u64)) -> Result<()> {
        let mut entries = Vec::new();
        for first in (0..self.buckets).step_by(step as usize) {
            self.read_entries(first..self.buckets.min(first.saturating_add(step)), &mut entries)?;
            entries.drain(..).for_each(|it| visit(it & !PAGE_MASK, self.shape.pages.start + (it & PAGE_MASK)));
        }
        Ok(())
    }

    /// The pages of the blocks that may hold the hash, oldest first.
    pub fn find(&self, hash: u64) -> Result<Vec<u64>> {
        let mut pages = Vec::new();
        for number in scale(hash, self.shape.homes)..self.buckets {
            let bucket = self.read(self.shape.bucket_offset(number), self.shape.bucket_bytes, 1)?;
            let (count, entry) = self.shape.entries(&bucket);
            for entry in (0..count).map(entry).skip_while(|&entry| entry < hash) {
                if entry & !PAGE_MASK != hash {
                    return Ok(pages);
                }
                pages.push(self.shape.pages.start + (entry & PAGE_MASK));
            }
            let spills = bucket[BUCKET_HEADER_BYTES - 1] == 1;
            if !spills {
                break;
            }
        }
        Ok(pages)
    }
}
