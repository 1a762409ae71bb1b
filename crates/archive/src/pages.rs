//! Pages, and the segment files that hold them.
//!
//! A page is its checksum (8 bytes), the previous page's checksum (8), the format (1), whether a block starts here (1),
//! and a piece of a block, padded with zeros. The checksum is XXH3, seeded with the secret and the page's number, so a
//! page in the wrong place fails it. The chain of checksums tells two histories of one archive apart.

use std::{
    collections::BTreeMap,
    io, mem,
    ops::Range,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering},
    },
};

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{
    Disk, DiskFile, Error, FORMAT, Layout, Mark, POISONED, Result,
    block::Block,
    disk::{is_bad_sector, is_loss, remove_if_present},
    stand_in::{StandIn, is_stand_in},
};

pub const HEADER_BYTES: usize = 8 + 8 + 1 + 1;
const SUFFIX: &str = ".pages";

#[inline]
pub fn word(bytes: &[u8], at: usize) -> u64 {
    u64::from_le_bytes(*bytes[at..].first_chunk().expect("eight bytes follow"))
}

/// Sets the first eight bytes to the checksum of the rest.
pub fn put_checksum(bytes: &mut [u8], seed: u64) {
    let sum = xxh3_64_with_seed(&bytes[8..], seed);
    bytes[..8].copy_from_slice(&sum.to_le_bytes());
}

pub fn is_intact(bytes: &[u8], seed: u64) -> bool {
    checksum(bytes) == xxh3_64_with_seed(&bytes[8..], seed)
}

pub fn seed(layout: &Layout, page: u64) -> u64 {
    xxh3_64_with_seed(&page.to_le_bytes(), layout.secret)
}

pub fn checksum(page: &[u8]) -> u64 {
    word(page, 0)
}

pub fn previous_checksum(page: &[u8]) -> u64 {
    word(page, 8)
}

fn starts_block(page: &[u8]) -> bool {
    page[17] == 1
}

pub fn segment_name(segment: u64) -> String {
    format!("{segment:012}{SUFFIX}")
}

/// Each segment file, and the pages that it has room for.
pub fn segments(disk: &dyn Disk, layout: Layout) -> io::Result<Vec<(String, Range<u64>)>> {
    let size = layout.segment_pages;
    let parse = |name: String| {
        let first = name.strip_suffix(SUFFIX)?.parse::<u64>().ok()?.checked_mul(size)?;
        Some((name, first..first.checked_add(size)?))
    };
    Ok(disk.list()?.into_iter().filter_map(parse).collect())
}

pub struct Pages {
    pub disk: Arc<dyn Disk>,
    pub layout: Layout,
    /// Segments written since the last sync. They stay open, or the kernel could forget a failed write-back.
    unsynced: Mutex<BTreeMap<u64, Arc<dyn DiskFile>>>,
    /// Held during a sync, so that a second cannot return before the first has finished.
    syncing: Mutex<()>,
    /// A sync that has failed may succeed next time without the data, so it is never repeated.
    sync_failed: AtomicBool,
}

impl Pages {
    pub fn new(disk: Arc<dyn Disk>, layout: Layout) -> Self {
        Self { disk, layout, unsynced: Mutex::default(), syncing: Mutex::default(), sync_failed: false.into() }
    }

    /// Cuts the segments back to the mark.
    pub fn open(disk: Arc<dyn Disk>, mark: &Mark, keeps_expired: bool) -> Result<Self> {
        let layout = mark.layout;
        let pages = Self::new(disk, layout);
        if !mark.pages.is_empty() {
            pages.check_history(mark.pages.end - 1, |page| checksum(page) == mark.checksum)?;
        }

        for (name, held) in pages.segments()? {
            if (held.end <= mark.pages.start && !keeps_expired) || held.start >= mark.pages.end {
                remove_if_present(&*pages.disk, &name)?;
            } else if held.end > mark.pages.end {
                let file = pages.disk.create(&name)?;
                file.truncate((mark.pages.end - held.start) * layout.page_bytes as u64)?;
                file.sync()?;
            }
        }
        Ok(pages)
    }

    pub fn segments(&self) -> io::Result<Vec<(String, Range<u64>)>> {
        segments(&*self.disk, self.layout)
    }

    /// Adds the pages of the mark's tail to `out`, and moves the mark's end past them.
    pub fn frame(&self, mark: &mut Mark, out: &mut Vec<u8>) {
        for (nth, piece) in mark.tail.to_bytes().chunks(self.layout.page_bytes - HEADER_BYTES).enumerate() {
            let start = out.len();
            out.extend([0; 8]);
            out.extend(mark.checksum.to_le_bytes());
            out.extend([FORMAT, u8::from(nth == 0)]);
            out.extend_from_slice(piece);
            out.resize(start + self.layout.page_bytes, 0);
            put_checksum(&mut out[start..], seed(&self.layout, mark.pages.end));
            mark.checksum = checksum(&out[start..]);
            mark.pages.end += 1;
        }
    }

    fn check(&self, first: u64, bytes: &[u8]) -> Result<()> {
        for (number, page) in (first..).zip(bytes.chunks(self.layout.page_bytes)) {
            if !is_intact(page, seed(&self.layout, number)) {
                return Err(Error::Damaged { page: number });
            }
            if page[16] != FORMAT {
                return Err(Error::UnknownVersion { what: "its pages", version: page[16] });
            }
        }
        Ok(())
    }

    /// Checks pages that came from elsewhere, and returns their numbers. Some may be stand-ins.
    pub fn check_copy(&self, first: u64, bytes: &[u8]) -> Result<Range<u64>> {
        let size = self.layout.page_bytes;
        let end = first.checked_add((bytes.len() / size) as u64).filter(|&end| end > first && end < u64::MAX);
        let Some(end) = end.filter(|_| bytes.len().is_multiple_of(size)) else {
            return Err(Error::Invalid("a copy must be one or more whole pages"));
        };
        let mut previous = None;
        for (page, bytes) in (first..).zip(bytes.chunks(size)) {
            previous = match self.check(page, bytes) {
                Err(_) if is_stand_in(&self.layout, page, bytes) => None,
                Err(Error::Damaged { .. }) => {
                    return Err(Error::Invalid("a copied page is damaged, or not this archive's"));
                }
                Ok(()) if previous.is_some_and(|it| it != previous_checksum(bytes)) => {
                    return Err(Error::Diverged { page });
                }
                checked => checked.map(|()| Some(checksum(bytes)))?,
            };
        }
        Ok(first..end)
    }

    /// Fails if the stored page is intact and does not pass the test.
    pub fn check_history(&self, page: u64, agrees: impl FnOnce(&[u8]) -> bool) -> Result<()> {
        match self.read_if_intact(page)? {
            Some(bytes) if !agrees(&bytes) => Err(Error::Diverged { page }),
            _ => Ok(()),
        }
    }

    pub fn read_if_intact(&self, page: u64) -> Result<Option<Vec<u8>>> {
        match self.read(page..page + 1) {
            Err(Error::Damaged { .. }) => Ok(None),
            result => result.map(Some),
        }
    }

    pub fn read_stand_in(&self, page: u64) -> Result<Option<StandIn>> {
        let (segment, offset, _) = self.pieces(page..page + 1).next().expect("a page is in a segment");
        let mut bytes = vec![0; self.layout.page_bytes];
        match self.disk.open(&segment_name(segment)).and_then(|file| file.read(offset, &mut bytes)) {
            Ok(()) => Ok(StandIn::from_bytes(&self.layout, page, &bytes)),
            Err(error) if is_loss(&error) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    /// Splits a range at the segments' boundaries, into each segment, the offset there, and the pages.
    fn pieces(&self, pages: Range<u64>) -> impl Iterator<Item = (u64, u64, Range<u64>)> {
        let Layout { segment_pages: size, page_bytes, .. } = self.layout;
        (pages.start / size..pages.end.div_ceil(size)).map(move |segment| {
            let piece = pages.start.max(segment * size)..pages.end.min((segment + 1) * size);
            (segment, piece.start % size * page_bytes as u64, piece)
        })
    }

    fn bytes_in(&self, pages: &Range<u64>) -> usize {
        (pages.end - pages.start) as usize * self.layout.page_bytes
    }

    /// Reads and checks pages. The error names the first that is damaged.
    pub fn read(&self, pages: Range<u64>) -> Result<Vec<u8>> {
        let mut bytes = vec![0; self.bytes_in(&pages)];
        let mut rest = &mut bytes[..];
        for (segment, offset, piece) in self.pieces(pages) {
            let into = rest.split_off_mut(..self.bytes_in(&piece)).expect("the pieces add up");
            // Opened for each read, since there can be more segments than a process may keep open.
            match self.disk.open(&segment_name(segment)).and_then(|file| file.read(offset, into)) {
                Ok(()) => self.check(piece.start, into)?,
                Err(error) if !is_loss(&error) => return Err(error.into()),
                Err(error) if is_bad_sector(&error) && !self.disk.has_copies() => return Err(error.into()),
                Err(_) if piece.end == piece.start + 1 => return Err(Error::Damaged { page: piece.start }),
                Err(_) => {
                    for (page, into) in piece.zip(into.chunks_mut(self.layout.page_bytes)) {
                        into.copy_from_slice(&self.read(page..page + 1)?);
                    }
                }
            }
        }
        Ok(bytes)
    }

    /// Gives `visit` each block that starts in the range, with its pages, and returns the first page after them all.
    pub fn scan(&self, pages: Range<u64>, mut visit: impl FnMut(Range<u64>, Block)) -> Result<u64> {
        let size = self.layout.page_bytes;
        let mut bytes = self.read(pages.clone())?;
        let mut next = pages.start;
        while next < pages.end {
            let at = self.bytes_in(&(pages.start..next));
            if !starts_block(&bytes[at..]) {
                next += 1;
                continue;
            }
            let own = next..next + Block::length(&bytes[at + HEADER_BYTES..]).div_ceil(size - HEADER_BYTES) as u64;
            if own.end > pages.end {
                bytes.extend(self.read(pages.end..own.end)?);
            }
            let pieces: Vec<_> =
                bytes[at..][..self.bytes_in(&own)].chunks(size).map(|it| &it[HEADER_BYTES..]).collect();
            let block = Block::from_bytes(&pieces.concat()).ok_or(Error::Invalid("a stored block is malformed"))?;
            next = own.end;
            visit(own, block);
        }
        Ok(next)
    }

    pub fn write(&self, first: u64, mut bytes: &[u8]) -> io::Result<()> {
        if bytes.is_empty() {
            return Ok(());
        }
        for (segment, offset, piece) in self.pieces(first..first + (bytes.len() / self.layout.page_bytes) as u64) {
            let open = self.unsynced.lock().expect(POISONED).get(&segment).cloned();
            let file = open.map_or_else(|| self.disk.create(&segment_name(segment)), Ok)?;
            file.write(offset, bytes.split_off(..self.bytes_in(&piece)).expect("the pieces add up"))?;
            if piece.end.is_multiple_of(self.layout.segment_pages) {
                file.finish(offset + self.bytes_in(&piece) as u64)?;
            }
            self.unsynced.lock().expect(POISONED).insert(segment, file);
        }
        Ok(())
    }

    /// Frees the pages that share a segment with others. Whole segments are left to be deleted.
    pub fn punch_hole(&self, pages: Range<u64>) -> io::Result<()> {
        let mut ends = self.pieces(pages).filter(|(_, _, piece)| piece.end - piece.start < self.layout.segment_pages);
        ends.try_for_each(|(segment, offset, piece)| {
            self.disk.create(&segment_name(segment))?.punch_hole(offset, self.bytes_in(&piece) as u64)
        })
    }

    pub fn unsynced_segments(&self) -> usize {
        self.unsynced.lock().expect(POISONED).len()
    }

    pub fn sync_failed(&self) -> bool {
        self.sync_failed.load(Ordering::Relaxed)
    }

    pub fn sync(&self) -> Result<()> {
        let _alone = self.syncing.lock().expect(POISONED);
        if self.sync_failed() {
            return Err(Error::Stopped);
        }
        let files = mem::take(&mut *self.unsynced.lock().expect(POISONED));
        let result = files.values().try_for_each(|file| file.sync()).and_then(|()| self.disk.sync());
        self.sync_failed.store(result.is_err(), Ordering::Relaxed);
        Ok(result?)
    }
}
