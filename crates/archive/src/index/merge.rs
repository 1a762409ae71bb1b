//! Writing a run, a slice at a time, from a table or from up to four runs.

use std::{hint::select_unpredictable, io, sync::Arc};

use super::{
    Entries, NO_ENTRY, PAGE_BITS, PAGE_MASK,
    filter::Line,
    run::{BUCKET_HEADER_BYTES, Run, Shape},
    scale,
};
use crate::{
    DiskFile, Result,
    catalog::Catalog,
    pages::{Pages, put_checksum},
};

pub const FAN_IN: usize = 4;
/// Syncing as it goes keeps a large run from holding up the log's syncs behind one huge flush.
const SYNC_EVERY_BYTES: usize = 8 << 20;

/// A bit for each page of a run, set where a block starts whose entries are kept.
struct Kept(Vec<u64>);

impl Kept {
    fn new(catalog: &Catalog, shape: &Shape) -> Self {
        let mut bits = vec![0; (shape.pages.end - shape.pages.start).div_ceil(64) as usize];
        for page in catalog.within(shape.pages.clone()).map(|place| place.first_page - shape.pages.start) {
            bits[page as usize / 64] |= 1 << (page % 64);
        }
        Self(bits)
    }

    fn filter(&self, entries: &mut Vec<u64>) {
        entries.retain(|entry| self.0[(entry & PAGE_MASK) as usize / 64] >> (entry % 64) & 1 == 1);
    }
}

/// One input's next entries.
#[derive(Default)]
struct Cursor {
    run: Option<Arc<Run>>,
    next_bucket: u64,
    /// What turns the input's page numbers into the output's.
    shift: u64,
    /// Once the input has no more, the last of these is [`NO_ENTRY`].
    entries: Vec<u64>,
    at: usize,
}

impl Cursor {
    fn refill(&mut self, buckets: u64, kept: Option<&Kept>) -> Result<()> {
        while self.at == self.entries.len() {
            self.at = 0;
            self.entries.clear();
            match self.run.as_ref().filter(|run| self.next_bucket < run.buckets) {
                Some(run) => {
                    let end = run.buckets.min(self.next_bucket + buckets);
                    run.read_entries(self.next_bucket..end, &mut self.entries)?;
                    self.entries.iter_mut().for_each(|entry| *entry += self.shift);
                    kept.inspect(|kept| kept.filter(&mut self.entries));
                    self.next_bucket = end;
                }
                None => self.entries.push(NO_ENTRY),
            }
        }
        Ok(())
    }
}

pub struct Merge {
    cursors: [Cursor; FAN_IN],
    keys_left: u64,
    kept: Option<Kept>,
    output: Output,
}

impl Merge {
    /// The inputs must cover the shape's pages, and hold its keys. Entries of blocks that `catalog` lacks are dropped.
    pub fn start(pages: &Pages, shape: Shape, inputs: &[Entries], catalog: Option<&Catalog>) -> io::Result<Self> {
        let kept = catalog.map(|catalog| Kept::new(catalog, &shape));
        let file = pages.disk.create(&shape.draft_name())?;
        file.truncate(0)?;
        let cursors = std::array::from_fn(|nth| match inputs.get(nth) {
            Some(Entries::Table(table)) => {
                let mut entries = table.sorted();
                kept.as_ref().inspect(|kept| kept.filter(&mut entries));
                Cursor { entries, ..Cursor::default() }
            }
            Some(Entries::Run(run)) => {
                Cursor { run: Some(run.clone()), shift: run.shape.pages.start - shape.pages.start, ..Cursor::default() }
            }
            Some(Entries::Gap) => unreachable!("a gap is never merged"),
            None => Cursor::default(),
        });
        Ok(Self { cursors, keys_left: shape.keys, kept, output: Output::new(shape, file) })
    }

    pub fn shape(&self) -> &Shape {
        &self.output.shape
    }

    /// Writes about `buckets` more buckets. Returns the run once it is whole, synced and under its own name.
    pub fn step(&mut self, pages: &Pages, buckets: u64) -> Result<Option<Run>> {
        const SLICE: u64 = 4096;
        let mut quota = self.keys_left.min(buckets.saturating_mul(self.shape().bucket_entries as u64));
        self.keys_left -= quota;
        let mut merged = Vec::with_capacity(SLICE as usize);
        while quota > 0 {
            let share = buckets.div_ceil(FAN_IN as u64);
            self.cursors.iter_mut().try_for_each(|cursor| cursor.refill(share, self.kept.as_ref()))?;
            self.take_least(quota.min(SLICE) as usize, &mut merged);
            assert!(merged.last().is_some_and(|&last| last != NO_ENTRY), "the inputs hold the keys that they claim");
            self.output.extend(&merged)?;
            quota -= merged.len() as u64;
        }

        if self.keys_left > 0 {
            self.output.write_buckets()?;
            return Ok(None);
        }
        let run = self.output.finish()?;
        pages.disk.rename(&run.shape.draft_name(), &run.shape.name())?;
        pages.disk.sync()?;
        Ok(Some(run))
    }

    /// Sets `out` to the least entries, until it has `limit` or a cursor needs refilling.
    fn take_least(&mut self, limit: usize, out: &mut Vec<u64>) {
        out.clear();
        let mut heads = self.cursors.each_ref().map(|cursor| cursor.entries[cursor.at]);
        while out.len() < limit {
            let (left, right) = (usize::from(heads[1] < heads[0]), 2 + usize::from(heads[3] < heads[2]));
            let least = select_unpredictable(heads[right] < heads[left], right, left);
            out.push(heads[least]);
            let cursor = &mut self.cursors[least];
            cursor.at += 1;
            let Some(&next) = cursor.entries.get(cursor.at) else { return };
            heads[least] = next;
        }
    }
}

/// The file that is being written.
struct Output {
    shape: Shape,
    file: Arc<dyn DiskFile>,
    /// The bucket that is being filled: its number, bytes, entries and first hash.
    number: u64,
    bucket: Vec<u8>,
    count: usize,
    first_hash: u64,
    /// The finished buckets just before it.
    unwritten: Vec<u8>,
    unsynced_bytes: usize,
    /// The chunk of the filter that is being filled.
    chunk: usize,
    lines: Vec<Line>,
}

impl Output {
    fn new(shape: Shape, file: Arc<dyn DiskFile>) -> Self {
        Self {
            bucket: vec![0; shape.bucket_bytes],
            lines: vec![Line::default(); shape.filter.chunk_lines(0)],
            shape,
            file,
            number: 0,
            count: 0,
            first_hash: 0,
            unwritten: Vec::new(),
            unsynced_bytes: 0,
            chunk: 0,
        }
    }

    fn extend(&mut self, entries: &[u64]) -> io::Result<()> {
        let Shape { homes, page_bits, entry_bytes, bucket_entries, filter, .. } = self.shape;
        let max_difference = u64::MAX >> (64 - entry_bytes * 8) >> page_bits;
        for &entry in entries {
            let hash = entry & !PAGE_MASK;
            while self.number < scale(hash, homes) {
                self.close_bucket(false);
            }
            let is_too_far = self.count > 0 && (hash - self.first_hash) >> PAGE_BITS > max_difference;
            if self.count == bucket_entries || is_too_far {
                self.close_bucket(true);
            }
            if self.count == 0 {
                self.first_hash = hash;
            }
            let packed = (hash - self.first_hash) >> PAGE_BITS << page_bits | entry & PAGE_MASK;
            self.bucket[BUCKET_HEADER_BYTES + self.count * entry_bytes..][..8].copy_from_slice(&packed.to_le_bytes());
            self.count += 1;

            let (chunk, line) = filter.place(hash);
            while self.chunk < chunk {
                self.write_chunk()?;
            }
            self.lines[line].add(&Line::of(hash));
        }
        Ok(())
    }

    fn close_bucket(&mut self, spills: bool) {
        self.bucket[8..16].copy_from_slice(&self.first_hash.to_le_bytes());
        self.bucket[16..18].copy_from_slice(&(self.count as u16).to_le_bytes());
        self.bucket[18] = spills.into();
        put_checksum(&mut self.bucket, self.shape.seed(self.shape.bucket_offset(self.number)));
        self.unwritten.extend_from_slice(&self.bucket);
        self.bucket.fill(0);
        self.count = 0;
        self.number += 1;
    }

    fn write_buckets(&mut self) -> io::Result<()> {
        self.file.write(self.shape.bucket_offset(self.number) - self.unwritten.len() as u64, &self.unwritten)?;
        self.unsynced_bytes += self.unwritten.len();
        self.unwritten.clear();
        if self.unsynced_bytes >= SYNC_EVERY_BYTES {
            self.unsynced_bytes = 0;
            self.file.sync()?;
        }
        Ok(())
    }

    fn write_chunk(&mut self) -> io::Result<()> {
        let offset = self.shape.chunk_offset(self.chunk);
        let mut bytes = Vec::with_capacity(8 + size_of_val(&self.lines[..]));
        bytes.extend([0; 8]);
        self.lines.iter().for_each(|line| bytes.extend_from_slice(line.0.map(u64::to_le_bytes).as_flattened()));
        put_checksum(&mut bytes, self.shape.seed(offset));
        self.chunk += 1;
        self.lines.clear();
        self.lines.resize(self.shape.filter.chunk_lines(self.chunk), Line::default());
        self.file.write(offset, &bytes)
    }

    fn finish(&mut self) -> io::Result<Run> {
        while self.count > 0 || self.number < self.shape.homes {
            self.close_bucket(false);
        }
        self.write_buckets()?;
        while self.chunk < self.shape.filter.chunks() {
            self.write_chunk()?;
        }
        self.file.write(0, &self.shape.header(self.number))?;
        self.file.sync()?;
        Ok(Run::new(self.shape.clone(), self.number, self.file.clone()))
    }
}
