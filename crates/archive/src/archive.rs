//! What all threads share, and the handle for looking up, copying and repairing.

use std::{
    hint::black_box,
    marker::PhantomData,
    ops::Range,
    sync::{Arc, RwLock, RwLockReadGuard, RwLockWriteGuard},
};

use crate::{
    Codec, Digest, Disk, Error, Key, Mark, POISONED, Result, Settings,
    block::{Block, Times},
    held::Held,
    index::{self, Entries, Part, filter::Line, run::Run, table::Table},
    pages::{Pages, checksum, previous_checksum},
    range_hold::RangeHold,
    reclaim::Needed,
    stand_in::{StandIn, count_stand_ins},
};

/// Keys are probed this many at a time: enough for their cache misses to overlap, and few enough to hold a lock for.
const PROBE_BATCH: usize = 64;

pub(crate) struct Shared {
    pub pages: Pages,
    pub settings: Settings,
    /// Never locked during a read or a write of the disk.
    view: RwLock<View>,
}

/// What look-ups see. The writer only adds parts at the end, and only the maintainer changes or removes one.
pub(crate) struct View {
    pub pages: Range<u64>,
    pub checksum: u64,
    pub tail: Arc<Block>,
    /// The entries of the tail, and of every block after the parts.
    pub table: Table,
    /// Oldest first.
    pub parts: Vec<Part>,
    /// That of the newest saved mark.
    pub saved: Arc<Needed>,
    /// The blocks that have not been freed.
    pub live: Held,
    /// Those, and the blocks that were freed after the newest saved mark. A restart may need any, so all are indexed.
    pub retained: Held,
    /// Where the pages start again, if catching up has skipped some that had expired.
    pub first_held: u64,
    /// One for each [`Hold`].
    holds: Vec<Arc<Needed>>,
    /// The pages of each [`RangeHold`].
    pub held_ranges: Vec<Range<u64>>,
}

impl View {
    /// That of the oldest mark that is held, or else of the newest saved.
    pub fn needed(&self) -> &Arc<Needed> {
        self.holds.iter().min_by_key(|needed| needed.serial).unwrap_or(&self.saved)
    }

    /// Shows look-ups the pages of a later mark.
    pub fn move_to(&mut self, mark: &Mark) {
        self.live = mark.held();
        self.retained.extend_from(&self.live, self.pages.end);
        self.pages = mark.pages();
        self.checksum = mark.checksum;
    }

    fn is_live(&self, page: u64) -> bool {
        page >= self.pages.start && self.live.has_any(page..page + 1)
    }

    /// Whether all of these pages were freed before the newest saved mark.
    pub fn is_freed(&self, pages: Range<u64>) -> bool {
        !self.retained.has_any(pages)
    }

    /// Where the table or the part that has this page starts. If none has, that is the page itself.
    pub fn part_start(&self, page: u64) -> u64 {
        let part = self.parts.iter().find(|part| part.pages.contains(&page));
        part.map_or(page.min(self.table.first_page), |part| part.pages.start)
    }

    pub fn unwritten_tables(&self) -> usize {
        self.parts.iter().filter(|part| matches!(part.entries, Entries::Table(_))).count()
    }
}

/// Keeps expired segments and freed blocks on the disk while it lives, so that a long copy or scan can finish.
pub struct Hold {
    shared: Arc<Shared>,
    serial: u64,
}

impl Drop for Hold {
    fn drop(&mut self) {
        let holds = &mut self.shared.view_mut().holds;
        let at = holds.iter().position(|needed| needed.serial == self.serial).expect("each hold is listed");
        holds.swap_remove(at);
    }
}

impl Shared {
    pub fn open(disk: Arc<dyn Disk>, settings: Settings, mark: &Mark) -> Result<Self> {
        let pages = Pages::open(disk, mark, settings.has_outside_readers)?;
        let parts = index::open(&pages, mark)?;
        // What was deleted must not come back: after a restore, other records will take those pages' numbers.
        pages.disk.sync()?;
        let (tail, table) = (Arc::new(mark.tail.clone()), table_of_tail(mark, &settings));
        let view = View {
            pages: mark.pages(),
            checksum: mark.checksum,
            tail,
            table,
            parts,
            saved: Needed::by(mark, 0),
            live: mark.held(),
            retained: mark.held(),
            first_held: 0,
            holds: Vec::new(),
            held_ranges: Vec::new(),
        };
        Ok(Self { pages, settings, view: RwLock::new(view) })
    }

    /// Gives `visit` each hash and page in the table or the part that has this page, and returns their times.
    pub fn visit_index(&self, page: u64, mut visit: impl FnMut(u64, u64)) -> Result<Times> {
        let view = self.view();
        if page >= view.table.first_page {
            view.table.entries().for_each(|(hash, page)| visit(hash, page));
            return Ok(view.table.times);
        }
        let Some(part) = view.parts.iter().find(|part| part.pages.contains(&page)) else { return Ok(Times::NONE) };
        let (entries, times) = (part.entries.clone(), part.times);
        drop(view);
        match entries {
            Entries::Table(table) => table.entries().for_each(|(hash, page)| visit(hash, page)),
            Entries::Run(run) => run.visit_entries(self.settings.step_pages, visit)?,
            Entries::Gap => return Err(Error::Indexing),
        }
        Ok(times)
    }

    pub fn view(&self) -> RwLockReadGuard<'_, View> {
        self.view.read().expect(POISONED)
    }

    pub fn view_mut(&self) -> RwLockWriteGuard<'_, View> {
        self.view.write().expect(POISONED)
    }
}

pub(crate) fn table_of_tail(mark: &Mark, settings: &Settings) -> Table {
    let entry = |digest| (index::hash(digest, mark.layout.secret), mark.pages.end);
    let mut table = Table::small(mark.pages.end, settings);
    table.insert(&mark.tail.digests.iter().map(entry).collect::<Vec<_>>(), mark.tail.times);
    table
}

/// The block that starts at the first of these pages. Giving all of its pages saves a read.
pub(crate) fn block_at(store: &Pages, pages: Range<u64>) -> Result<Block> {
    let mut found = None;
    store.scan(pages, |_, block| found = Some(block))?;
    found.ok_or(Error::Invalid("the index names a page where no block starts"))
}

/// Somewhere that a key may be.
enum Place {
    Tail(u64, Arc<Block>),
    Block(u64),
    Run(Arc<Run>),
    Gap,
}

/// The reads that will settle whether a key is here. Pass it to [`Archive::read`], on any thread.
pub struct Probe {
    digest: Digest,
    /// Oldest first.
    places: Vec<Place>,
}

/// Figures for metrics and alerts.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// The pages that have been written and have not expired.
    pub pages: Range<u64>,
    /// What those take, without any holes.
    pub bytes: u64,
    pub runs: usize,
    pub index_disk_bytes: u64,
    pub table_bytes: u64,
    pub filter_bytes: u64,
    pub filter_limit_bytes: u64,
    /// About how many keys have no filter in memory.
    pub unfiltered_keys: u64,
    /// Full tables that wait for the maintainer.
    pub unwritten_tables: usize,
    /// Look-ups can get [`Error::Indexing`] while there are any.
    pub unindexed_pages: u64,
}

/// A handle that any number of threads may share.
pub struct Archive<C> {
    pub(crate) shared: Arc<Shared>,
    codec: PhantomData<fn() -> C>,
}

impl<C> Clone for Archive<C> {
    fn clone(&self) -> Self {
        Self { shared: self.shared.clone(), codec: PhantomData }
    }
}

impl<C: Codec> Archive<C> {
    pub(crate) fn new(shared: Arc<Shared>) -> Self {
        Self { shared, codec: PhantomData }
    }

    /// For each key, `None` if it is certainly absent, or else what to read. It uses memory only.
    pub fn probe(&self, keys: &[Key]) -> Vec<Option<Probe>> {
        let mut probes: Vec<_> = keys.iter().map(|_| None).collect();
        for (keys, probes) in keys.chunks(PROBE_BATCH).zip(probes.chunks_mut(PROBE_BATCH)) {
            probe_batch(&self.shared, keys, |nth, place| {
                let probe = probes[nth].get_or_insert_with(|| Probe { digest: keys[nth].digest, places: Vec::new() });
                probe.places.push(place);
            });
        }
        probes
    }

    /// Gives `found` the position of each key that may be here, at least once. It uses memory only.
    pub fn may_hold(&self, keys: &[Key], mut found: impl FnMut(usize)) {
        if self.shared.view().live.catalog().is_some_and(|live| live.blocks == 0) {
            return;
        }
        for (first, keys) in (0..).step_by(PROBE_BATCH).zip(keys.chunks(PROBE_BATCH)) {
            probe_batch(&self.shared, keys, |nth, _| found(first + nth));
        }
    }

    /// The newest record that the key had when it was probed. It may wait for the disk, and holds up nothing else.
    pub fn read(&self, probe: &Probe) -> Result<Option<C::Record>> {
        Ok(self.read_with_page(probe)?.map(|(record, _)| record))
    }

    fn read_with_page(&self, probe: &Probe) -> Result<Option<(C::Record, u64)>> {
        self.search(probe, |page, block| Ok(block.find::<C>(&probe.digest)?.map(|record| (record, page))))
    }

    /// Gives `find` each block that may have the key, with its page, newest first, until it finds something.
    pub(crate) fn search<T>(&self, probe: &Probe, find: impl Fn(u64, Block) -> Result<Option<T>>) -> Result<Option<T>> {
        for place in probe.places.iter().rev() {
            let record = match place {
                Place::Tail(page, block) => find(*page, Block::clone(block))?,
                Place::Block(page) => self.read_newest(&[*page], &find)?,
                Place::Run(run) => {
                    let pages = run.find(index::hash(&probe.digest, self.shared.pages.layout.secret))?;
                    self.read_newest(&pages, &find)?
                }
                Place::Gap => return Err(Error::Indexing),
            };
            if record.is_some() {
                return Ok(record);
            }
        }
        Ok(None)
    }

    fn read_newest<T>(&self, pages: &[u64], find: impl Fn(u64, Block) -> Result<Option<T>>) -> Result<Option<T>> {
        for &page in pages.iter().rev().filter(|&&page| self.shared.view().is_live(page)) {
            let read = block_at(&self.shared.pages, page..page + 1);
            // Asked after the read, since the segment may be deleted at any moment once it has expired.
            let is_live = self.shared.view().is_live(page);
            if is_live && let Some(found) = find(page, read?)? {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }

    /// Probes and reads one key.
    pub fn get(&self, key: Key) -> Result<Option<C::Record>> {
        Ok(self.locate(key)?.map(|(record, _)| record))
    }

    /// The same, with the page at which the record's block starts.
    pub fn locate(&self, key: Key) -> Result<Option<(C::Record, u64)>> {
        self.probe(&[key]).pop().flatten().map_or(Ok(None), |probe| self.read_with_page(&probe))
    }

    /// Makes durable every page that was written before the call, and so every mark that was taken before it.
    pub fn sync(&self) -> Result<()> {
        self.shared.pages.sync()
    }

    /// Says that the archive will never be opened at an earlier mark than this one, which is now durable.
    /// Marks must be saved in the order in which they were taken.
    pub fn saved(&self, mark: &Mark) {
        let mut view = self.shared.view_mut();
        let is_past = mark.pages.start <= view.pages.start && mark.pages.end <= view.pages.end;
        if is_past && mark.pages.start >= view.saved.pages.start && mark.pages.end >= view.saved.pages.end {
            view.saved = Needed::by(mark, view.saved.serial + 1);
            let before = std::mem::replace(&mut view.retained, mark.held());
            view.retained.extend_from(&before, mark.pages.end);
        }
        drop(view);
        assert!(is_past, "a saved mark is one that the writer has taken or adopted");
    }

    /// Keeps the pages of the newest saved mark, and all later ones.
    pub fn hold(&self) -> Hold {
        let mut view = self.shared.view_mut();
        let saved = view.saved.clone();
        view.holds.push(saved);
        Hold { shared: self.shared.clone(), serial: view.saved.serial }
    }

    /// Keeps only these pages. A [`Hold`] must be keeping them at the time.
    pub fn hold_range(&self, pages: Range<u64>) -> RangeHold {
        RangeHold::new(self.shared.clone(), pages)
    }

    /// The records of the blocks that start in these pages, and the first page after those blocks.
    pub fn records(&self, pages: Range<u64>) -> Result<(Vec<C::Record>, u64)> {
        self.check_held(&pages)?;
        let (mut blocks, mut records) = (Vec::new(), Vec::new());
        let next = self.shared.pages.scan(pages, |_, block| blocks.push(block))?;
        blocks.iter().try_for_each(|block| block.decode::<C>(&mut records))?;
        Ok((records, next))
    }

    /// The records of the unfinished block, and the page at which that will start.
    pub fn tail(&self) -> Result<(Vec<C::Record>, u64)> {
        let view = self.shared.view();
        let (tail, page) = (view.tail.clone(), view.pages.end);
        drop(view);
        let mut records = Vec::new();
        tail.decode::<C>(&mut records)?;
        Ok((records, page))
    }

    /// The unbroken run of damaged pages from `first`, up to `most` of them. Expired and freed pages do not count.
    pub fn damaged_from(&self, first: u64, most: u64) -> Result<Range<u64>> {
        let live = self.shared.view().pages.clone();
        let mut end = first;
        let is_held = |page| live.contains(&page) && !self.shared.view().is_freed(page..page + 1);
        while end - first < most && is_held(end) && self.shared.pages.read_if_intact(end)?.is_none() {
            end += 1;
        }
        Ok(first..end)
    }

    /// How much has ever been written as pages.
    pub fn written_bytes(&self) -> u64 {
        self.shared.view().pages.end * self.shared.pages.layout.page_bytes as u64
    }

    /// Full tables that wait for the maintainer.
    pub fn unwritten_tables(&self) -> usize {
        self.shared.view().unwritten_tables()
    }

    fn check_held(&self, wanted: &Range<u64>) -> Result<Range<u64>> {
        let view = self.shared.view();
        let held = view.needed().pages.start.max(view.first_held)..view.pages.end;
        let covers = |range: &&Range<u64>| range.start <= wanted.start && wanted.end <= range.end;
        let start = view.held_ranges.iter().find(covers).map_or(held.start, |range| range.start.min(held.start));
        let held = start..held.end;
        if wanted.start < held.start || wanted.end > held.end || wanted.start > wanted.end {
            return Err(Error::OutOfRange { wanted: wanted.clone(), held });
        }
        Ok(held)
    }

    /// The bytes of some pages, checked, for a peer or a backup. They are held in memory, so ask for a few MiB at most.
    pub fn pages(&self, pages: Range<u64>) -> Result<Vec<u8>> {
        self.check_held(&pages)?;
        let result = self.shared.pages.read(pages.clone());
        self.check_held(&pages)?;
        match result {
            // A freed block that is still intact, as under a hold, is as good as ever.
            Err(Error::Damaged { page }) if self.shared.view().is_freed(page..page + 1) => Err(Error::Freed { page }),
            result => result,
        }
    }

    /// What a copy may have in place of a damaged page. It reads all of one index file.
    pub fn stand_in(&self, page: u64) -> Result<Vec<u8>> {
        let (mut block, mut hashes) = (None, Vec::new());
        self.shared.visit_index(page, |hash, first_page| {
            if first_page <= page && Some(first_page) >= block {
                if block.replace(first_page) != Some(first_page) {
                    hashes.clear();
                }
                hashes.push(hash);
            }
        })?;
        let stand_in = StandIn { first_page: block.unwrap_or(page), hashes };
        stand_in.to_bytes(&self.shared.pages.layout, page).ok_or(Error::Damaged { page })
    }

    /// What [`Mark::checksum`] was while this page was the last.
    pub fn checksum_of(&self, page: u64) -> Result<u64> {
        Ok(checksum(&self.pages(page..page + 1)?))
    }

    /// Overwrites whichever of these pages are damaged with a peer's copies, durably. Returns how many there were.
    pub fn repair(&self, first: u64, bytes: &[u8]) -> Result<u64> {
        let store = &self.shared.pages;
        let pages = store.check_copy(first, bytes)?;
        if count_stand_ins(store.layout, first, bytes) > 0 {
            return Err(Error::Invalid("a stand-in repairs nothing"));
        }
        let held = self.check_held(&pages)?;
        let last = checksum(&bytes[bytes.len() - store.layout.page_bytes..]);
        if pages.start > held.start {
            store.check_history(pages.start - 1, |page| checksum(page) == previous_checksum(bytes))?;
        }
        let (end, end_checksum) = {
            let view = self.shared.view();
            (view.pages.end, view.checksum)
        };
        if pages.end < end {
            store.check_history(pages.end, |page| previous_checksum(page) == last)?;
        } else if end_checksum != last {
            return Err(Error::Diverged { page: end - 1 });
        }

        let mut damaged = Vec::new();
        for (page, copy) in pages.zip(bytes.chunks(store.layout.page_bytes)) {
            match store.read_if_intact(page)? {
                Some(own) if own != copy => return Err(Error::Diverged { page }),
                Some(_) => {}
                None => damaged.push((page, copy)),
            }
        }
        damaged.iter().try_for_each(|(page, copy)| store.write(*page, copy))?;
        store.sync()?;
        Ok(damaged.len() as u64)
    }

    pub fn stats(&self) -> Stats {
        let view = self.shared.view();
        let mut stats = Stats { pages: view.pages.clone(), table_bytes: view.table.bytes(), ..Stats::default() };
        let held = view.live.count(&view.pages);
        stats.bytes = held * self.shared.pages.layout.page_bytes as u64;
        stats.filter_limit_bytes = self.shared.settings.filter_bytes;
        for part in &view.parts {
            stats.filter_bytes += part.filter.bytes();
            match &part.entries {
                Entries::Table(table) => {
                    stats.unwritten_tables += 1;
                    stats.table_bytes += table.bytes();
                }
                Entries::Run(run) => {
                    stats.runs += 1;
                    stats.index_disk_bytes += run.shape.bucket_offset(run.buckets);
                    let filtered = part.filter.bytes() as f64 / (run.shape.filter.lines as f64 * 64.0);
                    stats.unfiltered_keys += (run.shape.keys as f64 * (1.0 - filtered)) as u64;
                }
                Entries::Gap => stats.unindexed_pages += part.pages.end - part.pages.start,
            }
        }
        stats
    }
}

fn probe_batch(shared: &Shared, keys: &[Key], mut add: impl FnMut(usize, Place)) {
    let times = keys.iter().map(Times::of).fold(Times::NONE, Times::union);
    let within = |times: Times| (0..keys.len()).filter(move |&nth| times.overlaps(Times::of(&keys[nth])));

    let view = shared.view();
    let parts = view.parts.iter().filter(|part| part.pages.end > view.pages.start && part.times.overlaps(times));
    if parts.clone().next().is_none() && !view.table.times.overlaps(times) {
        return;
    }

    let hashes: Vec<_> = keys.iter().map(|key| index::hash(&key.digest, shared.pages.layout.secret)).collect();
    let bits: Vec<_> = hashes.iter().map(|&hash| Line::of(hash)).collect();
    let mut lines = Vec::with_capacity(keys.len());
    for part in parts {
        if let Entries::Table(table) = &part.entries {
            table.prefetch(hashes.iter().copied());
            within(part.times).for_each(|nth| table.find(hashes[nth]).for_each(|page| add(nth, Place::Block(page))));
            continue;
        }
        // The addresses come first, so that the loads are close together and as many cache misses as possible overlap.
        lines.clear();
        lines.extend(within(part.times).map(|nth| (nth, part.filter.line(hashes[nth]))));
        black_box(lines.iter().filter_map(|(_, line)| *line).fold(0, |sum, line| sum ^ line.0[0]));
        for &(nth, line) in &lines {
            if line.map_or_else(|| part.filter.may_hold(hashes[nth], &bits[nth]), |line| line.contains(&bits[nth])) {
                add(nth, part.run().cloned().map_or(Place::Gap, Place::Run));
            }
        }
    }

    view.table.prefetch(hashes.iter().copied());
    for nth in within(view.table.times) {
        for page in view.table.find(hashes[nth]) {
            add(nth, if page == view.pages.end { Place::Tail(page, view.tail.clone()) } else { Place::Block(page) });
        }
    }
}
