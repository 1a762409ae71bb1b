//! Appending, expiring and catching up: everything that moves the mark.

use std::{collections::BTreeMap, mem, ops::Range, sync::Arc};

use crate::{
    Codec, Digest, Entry, Error, Key, Mark, Result,
    archive::{Shared, table_of_tail},
    block::{MAX_RECORD_BYTES, Times, new_codec},
    catalog::{Catalog, Place},
    index::{self, Part, table::Table},
    pages::{self, checksum, previous_checksum},
    stand_in::is_stand_in,
};

/// A long batch is written and shown to look-ups in pieces of this size, which bounds how long they wait.
const PIECE_BYTES: usize = 256 << 10;
/// A long copy is synced whenever it has this many segments open.
const MAX_UNSYNCED_SEGMENTS: usize = 8;
const NEVER: u64 = u64::MAX;

/// The only handle that adds to an archive.
pub struct Writer<C> {
    shared: Arc<Shared>,
    mark: Mark,
    /// The codec of the mark's tail.
    codec: C,
    /// The last finished pages, and the hashes and pages of the keys that look-ups cannot see yet.
    unwritten: Vec<u8>,
    unpublished: Vec<(u64, u64)>,
    unpublished_times: Times,
    /// Where the view's table starts, and its keys, the unpublished ones included.
    table_start: u64,
    table_keys: usize,
    /// Runs of pages from a peer that are on the disk and not yet adopted: by the first, the end and the last checksum.
    /// Even without holes there may be several, since one transfer may end while another still waits to be adopted.
    received: BTreeMap<u64, (u64, Option<u64>)>,
    failed: bool,
}

impl<C: Codec> Writer<C> {
    pub(crate) fn new(shared: Arc<Shared>, mark: Mark, codec: C) -> Self {
        Self {
            table_start: mark.pages.end,
            table_keys: mark.tail.digests.len(),
            shared,
            mark,
            codec,
            unwritten: Vec::new(),
            unpublished: Vec::new(),
            unpublished_times: Times::NONE,
            received: BTreeMap::new(),
            failed: false,
        }
    }

    fn check_running(&self) -> Result<()> {
        if self.failed || self.shared.pages.sync_failed() { Err(Error::Stopped) } else { Ok(()) }
    }

    /// Runs a change that leaves the writer unusable if it fails halfway.
    fn change(&mut self, change: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        self.check_running()?;
        self.failed = true;
        change(self)?;
        self.publish()?;
        self.failed = false;
        Ok(())
    }

    /// Appends records of up to 256 MiB each. Batches of a few hundred are the cheapest. Any error stops the writer.
    pub fn append(&mut self, entries: &[Entry<C::Record>]) -> Result<()> {
        self.append_with(entries, C::encode)
    }

    /// The same for records in another form, such as borrowed ones. `encode` must do what the codec would.
    pub fn append_with<R>(&mut self, entries: &[Entry<R>], encode: impl Fn(&mut C, &R, &mut Vec<u8>)) -> Result<()> {
        self.change(|writer| entries.iter().try_for_each(|entry| writer.add(entry, &encode)))
    }

    fn add<R>(&mut self, entry: &Entry<R>, encode: impl Fn(&mut C, &R, &mut Vec<u8>)) -> Result<()> {
        let room = self.mark.layout.page_bytes - pages::HEADER_BYTES;
        let tail = &mut self.mark.tail;
        let before = tail.records.len();
        encode(&mut self.codec, &entry.record, &mut tail.records);
        if tail.bytes() + size_of::<Digest>() > room && !tail.digests.is_empty() {
            tail.records.truncate(before);
            self.seal()?;
            encode(&mut self.codec, &entry.record, &mut self.mark.tail.records);
        }
        if self.mark.tail.records.len() > MAX_RECORD_BYTES {
            return Err(Error::Invalid("a record is longer than 256 MiB"));
        }

        self.add_key(&entry.key);
        let mark = &mut self.mark;
        mark.expires = mark.expires.max(entry.expires.unwrap_or(NEVER));
        // A large record has a block to itself, and never stays in a mark.
        if mark.tail.bytes() > room {
            self.seal()?;
        }
        Ok(())
    }

    #[inline]
    fn add_key(&mut self, key: &Key) {
        let mark = &mut self.mark;
        mark.records.end += 1;
        mark.tail.digests.push(key.digest);
        mark.tail.times = mark.tail.times.union(Times::of(key));
        self.unpublished.push((index::hash(&key.digest, mark.layout.secret), mark.pages.end));
        self.unpublished_times = self.unpublished_times.union(Times::of(key));
        self.table_keys += 1;
    }

    fn catalog(&mut self) -> Result<&mut Catalog> {
        Ok(&mut self.mark.sparse.as_mut().ok_or(Error::Invalid("the archive is not sparse"))?.catalog)
    }

    /// Appends a block to a sparse archive. Its number must be higher than any before. Any error stops the writer.
    pub fn append_block(&mut self, number: u64, keys: &[Key], bytes: &[u8]) -> Result<()> {
        self.change(|writer| {
            let is_in_order = writer.catalog()?.last().is_none_or(|last| last.number < number);
            if !is_in_order || !(1..=u16::MAX.into()).contains(&keys.len()) || bytes.len() > MAX_RECORD_BYTES {
                return Err(Error::Invalid("a block has a new number, 1 to 65,535 keys, and up to 256 MiB"));
            }
            keys.iter().for_each(|key| writer.add_key(key));
            let Mark { tail, pages: written, layout, .. } = &mut writer.mark;
            tail.records.extend_from_slice(bytes);
            let page_count = tail.bytes().div_ceil(layout.page_bytes - pages::HEADER_BYTES) as u32;
            let place = Place { number, first_page: written.end, page_count, keys: keys.len() as u32 };
            writer.catalog()?.push(place);
            writer.seal()
        })
    }

    /// Forgets blocks of a sparse archive. It touches no file: their room is freed once a later mark is saved.
    pub fn free_blocks(&mut self, numbers: impl IntoIterator<Item = u64>) -> Result<()> {
        self.change(|writer| {
            let catalog = writer.catalog()?;
            match numbers.into_iter().all(|number| catalog.remove(number)) {
                true => Ok(()),
                false => Err(Error::Invalid("only a block that is held can be freed")),
            }
        })
    }

    /// Starts another history of a sparse archive, as a restore does. `history` must differ from that of any other.
    pub fn fork(&mut self, history: u64) {
        self.mark.sparse.iter_mut().for_each(|sparse| sparse.history = history);
    }

    /// Finishes the tail, and starts another block.
    fn seal(&mut self) -> Result<()> {
        let mark = &mut self.mark;
        let first = mark.pages.end;
        self.shared.pages.frame(mark, &mut self.unwritten);
        mark.times = mark.times.union(mark.tail.times);
        mark.tail.clear();
        self.codec = new_codec(mark.tail.version)?;
        let boundary = mark.pages.end - mark.pages.end % mark.layout.segment_pages;
        if boundary > first && mark.expires != NEVER {
            mark.end_stretch();
        }

        let end = mark.pages.end;
        if Table::is_full(self.table_keys, end - self.table_start, &self.shared.settings, &mark.layout) {
            self.publish()?;
            let next = Table::new(end, &self.shared.settings);
            let mut view = self.shared.view_mut();
            let full = mem::replace(&mut view.table, next);
            view.parts.push(Part::of_table(full, end));
            self.table_start = end;
            self.table_keys = 0;
        } else if self.unwritten.len() >= PIECE_BYTES {
            self.publish()?;
        }
        Ok(())
    }

    /// Writes the finished pages, and then lets look-ups see them and the tail.
    fn publish(&mut self) -> Result<()> {
        let count = (self.unwritten.len() / self.mark.layout.page_bytes) as u64;
        self.shared.pages.write(self.mark.pages.end - count, &self.unwritten)?;
        self.unwritten.clear();

        let tail = Arc::new(self.mark.tail.clone());
        let larger = self.shared.view().table.make_room(self.table_keys, &self.shared.settings);
        let mut view = self.shared.view_mut();
        if let Some(larger) = larger {
            view.table = larger;
        }
        view.table.insert(&self.unpublished, mem::replace(&mut self.unpublished_times, Times::NONE));
        view.move_to(&self.mark);
        view.tail = tail;
        self.unpublished.clear();
        Ok(())
    }

    /// Encodes later records with another version of the codec. Earlier ones stay as they are.
    pub fn set_version(&mut self, version: u8) -> Result<()> {
        let codec = new_codec(version)?;
        self.change(|writer| {
            if writer.mark.tail.version != version {
                if !writer.mark.tail.digests.is_empty() {
                    writer.seal()?;
                }
                writer.mark.tail.version = version;
                writer.codec = codec;
            }
            Ok(())
        })
    }

    /// Forgets the segments in which all records expire before `horizon`. It touches no file: they are
    /// deleted once a later mark is saved.
    pub fn expire(&mut self, horizon: u64) -> Result<()> {
        self.change(|writer| {
            writer.mark.expire(horizon);
            Ok(())
        })
    }

    /// The archive as it is now. It can be opened at this mark after the next [`Archive::sync`](crate::Archive::sync).
    pub fn mark(&self) -> Result<Mark> {
        self.check_running()?;
        Ok(self.mark.clone())
    }

    /// The first run of the pages to receive before `target` can be adopted. Only a sparse archive may lack more.
    pub fn missing(&self, target: &Mark) -> Range<u64> {
        self.missing_among(target, target.pages())
    }

    /// The same among some of its pages. If none is missing, the run is empty, and at their end.
    pub fn missing_among(&self, target: &Mark, pages: Range<u64>) -> Range<u64> {
        let run_from = |page: u64, most| target.first_run(page.min(pages.end)..pages.end, most);
        let mut next = run_from(pages.start.max(self.mark.pages.end).max(target.pages.start), 0).start;
        while let Some((_, end, _)) = self.received_before(next + 1).filter(|&(_, end, _)| next < end.min(pages.end)) {
            next = run_from(end, 0).start;
        }
        run_from(next, u64::MAX)
    }

    /// The last run that was received and starts before this page: its first page, its end and its last checksum.
    fn received_before(&self, page: u64) -> Option<(u64, u64, Option<u64>)> {
        self.received.range(..page).next_back().map(|(&start, &(end, checksum))| (start, end, checksum))
    }

    /// Stores a peer's pages from `first`, which is no later than [`Self::missing`] said, unless the archive is sparse.
    /// Look-ups do not see them yet, and appending can go on, and overtake them. After an error, the same pages can be
    /// offered again.
    pub fn receive(&mut self, target: &Mark, first: u64, bytes: &[u8]) -> Result<()> {
        self.check_target(target)?;
        let offered = self.shared.pages.check_copy(first, bytes)?;
        if offered.end > target.pages.end || (target.sparse.is_none() && offered.start > self.missing(target).start) {
            return Err(Error::OutOfRange { wanted: offered, held: self.missing(target) });
        }
        let offset = |page: u64| (page - first) as usize * target.layout.page_bytes;
        let mut pages = self.missing_among(target, offered.clone());
        while !pages.is_empty() {
            self.receive_run(pages.clone(), &bytes[offset(pages.start)..offset(pages.end)])?;
            pages = self.missing_among(target, pages.end..offered.end);
        }
        Ok(())
    }

    fn receive_run(&mut self, pages: Range<u64>, bytes: &[u8]) -> Result<()> {
        // There is nothing to chain to only after a hole or a stand-in, or if the peer has expired everything that is here.
        let (start, previous) = match self.received_before(pages.start).filter(|&(_, end, _)| end == pages.start) {
            _ if pages.start == self.mark.pages.end => (pages.start, Some(self.mark.checksum)),
            Some((start, _, last)) => (start, last),
            _ => (pages.start, None),
        };
        let layout = self.mark.layout;
        let real = |page| {
            let bytes = &bytes[(page - pages.start) as usize * layout.page_bytes..][..layout.page_bytes];
            Some(bytes).filter(|bytes| !is_stand_in(&layout, page, bytes))
        };
        if previous.zip(real(pages.start)).is_some_and(|(previous, first)| previous != previous_checksum(first)) {
            self.received.clear();
            return Err(Error::Diverged { page: pages.start });
        }

        self.shared.pages.write(pages.start, bytes)?;
        if self.shared.pages.unsynced_segments() >= MAX_UNSYNCED_SEGMENTS {
            self.shared.pages.sync()?;
        }
        let own = (pages.end, real(pages.end - 1).map(checksum));
        let furthest = self.received.extract_if(start..pages.end, |_, _| true).map(|(_, end)| end).fold(own, Ord::max);
        self.received.insert(start, furthest);
        Ok(())
    }

    fn check_target(&self, target: &Mark) -> Result<()> {
        self.check_running()?;
        let position = |mark: &Mark| (mark.pages.end, mark.tail.digests.len());
        if target.layout != self.mark.layout {
            return Err(Error::Invalid("the mark is another archive's"));
        }
        if target.history() != self.mark.history() && self.mark.pages.end > 0 {
            return Err(Error::Diverged { page: self.mark.pages.end - 1 });
        }
        if position(target) < position(&self.mark) || target.pages.start < self.mark.pages.start {
            return Err(Error::Invalid("the mark is behind this archive"));
        }
        Ok(())
    }

    /// Jumps to a peer's mark, once no page is missing. The maintainer then indexes the new pages.
    pub fn adopt(&mut self, target: &Mark) -> Result<()> {
        self.check_target(target)?;
        if !self.missing(target).is_empty() {
            return Err(Error::Invalid("some of the mark's pages have not been received"));
        }
        let end = target.pages.end;
        let last = if end == self.mark.pages.end {
            self.mark.checksum
        } else if target.runs(end - 1).next().is_none() || self.shared.pages.read_stand_in(end - 1)?.is_some() {
            target.checksum
        } else {
            let page = self.shared.pages.read_if_intact(end - 1)?;
            if page.as_ref().is_none_or(|page| checksum(page) != target.checksum) {
                self.received.clear();
            }
            checksum(&page.ok_or(Error::Invalid("a received page has been damaged, and is missing again"))?)
        };
        if last != target.checksum {
            return Err(Error::Diverged { page: end.saturating_sub(1) });
        }
        let codec = target.tail.resume()?;

        let (tail, table) = (Arc::new(target.tail.clone()), table_of_tail(target, &self.shared.settings));
        let mut view = self.shared.view_mut();
        if self.table_start < end {
            view.parts.push(Part::gap(self.table_start..end, target.times));
        }
        view.move_to(target);
        view.tail = tail;
        view.table = table;
        // The pages in between were never here, and must not be offered to a peer.
        if target.pages.start > self.mark.pages.end {
            view.first_held = target.pages.start;
        }
        drop(view);
        let mut received = mem::take(&mut self.received);
        received.retain(|_, (its_end, _)| *its_end > end);
        *self = Self { received, ..Self::new(self.shared.clone(), target.clone(), codec) };
        Ok(())
    }
}
