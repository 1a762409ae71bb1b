//! Copying pages between replicas and backups, and repairing them.

use std::{
    ops::Range,
    path::PathBuf,
    sync::{Arc, atomic::Ordering::SeqCst},
};

use gavel_archive::{Hold, RangeHold, count_stand_ins};
use gavel_core::Record;
use serde::{Deserialize, Serialize};

use super::{
    CATCHING_UP, KeyFolder, KeyStore, POISONED,
    codec::Item,
    set::{Marks, Part, Set, SetId},
};
use crate::{Error, Result};

/// A megabyte, with pages of the usual size.
const PAGES_AT_ONCE: u64 = 256;
/// A little more than an index takes, with its filter.
const INDEX_BYTES_PER_KEY: u64 = 10;

/// Some pages of one archive.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Span {
    pub set: SetId,
    pub part: Part,
    pub pages: Range<u64>,
}

impl Span {
    /// Splits it into pieces that are small enough to hold in memory.
    pub fn pieces(&self) -> impl Iterator<Item = Self> + use<> {
        let Self { set, part, pages: Range { start, end } } = *self;
        let piece = move |first| Self { set, part, pages: first..end.min(first.saturating_add(PAGES_AT_ONCE)) };
        (start..end).step_by(PAGES_AT_ONCE as usize).map(piece)
    }
}

/// How far each archive had got, and a checksum of all its pages or, for the shelf, its history.
/// It says what an incremental backup leaves out.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Extent {
    set: u64,
    ends: [(u64, u64); Part::ALL.len()],
    shelved_rows: u64,
}

/// What a replica must be told of a backup to continue it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Base {
    pub extent: Extent,
    held_pages: [u64; Part::ALL.len()],
}

impl Marks {
    pub fn as_base(&self) -> Base {
        Base { extent: self.extent(), held_pages: Part::ALL.map(|part| self.pages_below(part, u64::MAX)) }
    }

    /// Whether every page that it needs is in these spans. Each archive's must be in order.
    pub fn is_covered_by(&self, spans: &[Span]) -> bool {
        Part::ALL.into_iter().all(|part| {
            let of_part = spans.iter().filter(|span| (span.set, span.part) == (self.set, part));
            let mut held = of_part.flat_map(|span| span.pages.clone());
            self.of(part).runs(0).flatten().all(|needed| held.any(|page| page == needed))
        })
    }

    fn pages_below(&self, part: Part, end: u64) -> u64 {
        self.of(part).runs(0).map(|run| run.end.min(end).saturating_sub(run.start)).sum()
    }

    pub fn extent(&self) -> Extent {
        let ends = self.parts.each_ref().map(|mark| (mark.pages().end, mark.history().unwrap_or(mark.checksum())));
        let shelved_rows = self.of(Part::Shelf).record_count();
        Extent { set: self.set.derive("gavel archive extents", 0), ends, shelved_rows }
    }
}

/// Marks whose pages stay on the disk for as long as this lives. They are the store's own, or a peer's to be received.
pub struct Pinned {
    pub(super) set: Arc<Set>,
    pub marks: Marks,
    _holds: [Hold; Part::ALL.len()],
}

impl Pinned {
    pub(super) fn new(set: Arc<Set>, marks: Marks) -> Self {
        Self { _holds: Part::ALL.map(|part| set.of(part).archive.hold()), set, marks }
    }

    /// The pages that must be received before the marks can be adopted.
    pub fn missing(&self) -> Vec<Span> {
        let missing = |Span { set, part, pages }| Span {
            set,
            part,
            pages: self.set.of(part).writer().missing_among(self.marks.of(part), pages),
        };
        let all = Part::ALL.into_iter().flat_map(|part| self.spans(part, 0));
        all.map(missing).filter(|span| !span.pages.is_empty()).collect()
    }

    pub fn missing_bytes(&self) -> u64 {
        let bytes = |it: &Span| (it.pages.end - it.pages.start) * self.marks.of(it.part).layout().page_bytes as u64;
        self.missing().iter().map(bytes).sum()
    }

    /// About what indexing the received pages will take, once they are adopted.
    pub fn index_bytes(&self) -> u64 {
        let new_keys = |part| {
            let mark = self.marks.of(part);
            let own_end = self.set.of(part).archive.written_bytes() / mark.layout().page_bytes as u64;
            let [old, all] = [own_end, u64::MAX].map(|end| self.marks.pages_below(part, end));
            mark.record_count().div_ceil(all.max(1)) * (all - old)
        };
        Part::ALL.into_iter().map(new_keys).sum::<u64>() * INDEX_BYTES_PER_KEY
    }

    /// Stores some missing pages. They count for later marks too, until the process ends.
    pub fn receive(&self, span: &Span, bytes: &[u8]) -> Result<()> {
        let mark = self.marks.of(span.part);
        self.set.of(span.part).writer().receive(mark, span.pages.start, bytes)?;
        let pages = (span.pages.start..).zip(bytes.chunks(mark.layout().page_bytes));
        let stand_ins = pages.filter(|&(page, bytes)| count_stand_ins(mark.layout(), page, bytes) > 0);
        stand_ins.for_each(|(page, _)| self.set.note_damage(span.part, page));
        Ok(())
    }

    pub fn sync(&self, part: Part) -> Result<()> {
        Ok(self.set.of(part).archive.sync()?)
    }

    /// The pages that it holds, from `first` on.
    pub fn spans(&self, part: Part, first: u64) -> impl Iterator<Item = Span> {
        self.marks.of(part).runs(first).map(move |pages| Span { set: self.set.id, part, pages })
    }

    /// All of its pages, with any holes among them.
    pub fn span(&self, part: Part) -> Span {
        Span { set: self.set.id, part, pages: self.marks.of(part).pages() }
    }

    /// Its pages from `base` on. `None` if they do not continue that: it is later, or from another history.
    pub fn spans_after(&self, base: Option<Base>) -> Result<Option<Vec<Span>>> {
        let own = self.marks.extent();
        let nothing = Base { extent: Extent { ends: Default::default(), ..own }, held_pages: Default::default() };
        let Base { extent: base, held_pages } = base.unwrap_or(nothing);
        let is_same_history = base.ends[Part::Shelf as usize].1 == own.ends[Part::Shelf as usize].1;
        let mut spans = Vec::new();
        for (part, (end, check)) in Part::ALL.into_iter().zip(base.ends) {
            // Keys' expiry and a shelved page's return move no end, but a base from after them lacks those pages.
            let lacks_pages = held_pages[part as usize] < self.marks.pages_below(part, end);
            if base.set != own.set || lacks_pages || !self.continues(part, end, check)?.unwrap_or(is_same_history) {
                return Ok(None);
            }
            spans.extend(self.spans(part, end));
        }
        Ok(Some(spans))
    }

    /// Lets go of all but these spans, which are its own, and in order.
    pub fn keep_only(self, spans: &[Span]) -> Unsent {
        let holds = Part::ALL.map(|part| {
            let mut runs = spans.iter().filter(|span| span.part == part).map(|span| &span.pages);
            let first = runs.next().cloned().unwrap_or_default();
            self.set.of(part).archive.hold_range(first.start..runs.next_back().map_or(first.end, |last| last.end))
        });
        Unsent { _set: self.set, holds }
    }

    /// Whether the pages that it holds below `end` are those of an [`Extent`] with this checksum or history.
    /// `None` if the page that would tell has expired, although an earlier one has not.
    fn continues(&self, part: Part, end: u64, check: u64) -> Result<Option<bool>> {
        let mark = self.marks.of(part);
        if end > mark.pages().end || mark.runs(0).next().is_none_or(|first| end <= first.start) {
            return Ok(Some(end <= mark.pages().end));
        } else if mark.history().is_none() && mark.runs(end - 1).next().is_none_or(|run| run.start >= end) {
            return Ok(None);
        }
        let checksum = || self.set.checked(part, self.set.of(part).archive.checksum_of(end - 1));
        Ok(Some(mark.history().map_or_else(checksum, Ok)? == check))
    }

    pub(super) fn scan(&self, part: Part, mut visit: impl FnMut(Vec<Item>) -> Result<()>) -> Result<()> {
        const PAGES: u64 = 16;
        for Range { start: mut next, end } in self.marks.of(part).runs(0) {
            while next < end {
                let items;
                (items, next) =
                    self.set.checked(part, self.set.of(part).archive.records(next..end.min(next + PAGES)))?;
                visit(items)?;
            }
        }
        visit(self.marks.of(part).tail::<super::codec::ItemCodec>()?)
    }

    /// Reads every record, and counts those that pass the test.
    pub fn count(&self, is_wanted: impl Fn(&Record) -> bool) -> Result<u64> {
        let mut count = 0;
        for part in Part::WITH_RECORDS {
            self.scan(part, |items| {
                count += items.into_iter().map(|item| self.set.record_in(item)).filter(&is_wanted).count() as u64;
                Ok(())
            })?;
        }
        Ok(count)
    }
}

/// The pages that a backup has yet to send. They stay on the disk for as long as this lives.
pub struct Unsent {
    _set: Arc<Set>,
    holds: [RangeHold; Part::ALL.len()],
}

impl Unsent {
    /// Lets go of this piece, and all before it.
    pub fn note_sent(&mut self, piece: &Span) {
        self.holds[piece.part as usize].release_before(piece.pages.end);
    }

    /// Whether it keeps pages that the replica would otherwise delete.
    pub fn takes_room(&self) -> bool {
        self.holds.iter().any(RangeHold::takes_room)
    }
}

impl KeyStore {
    /// All that has been stored. Nothing may be stored meanwhile.
    pub fn pin_current(&self) -> Result<Pinned> {
        let set = self.current();
        Ok(Pinned::new(set.clone(), set.marks()?))
    }

    /// The marks of the newest saved snapshot.
    pub fn pin_saved(&self) -> Option<Pinned> {
        self.0.saved.lock().expect(POISONED).as_ref().map(|(set, marks)| Pinned::new(set.clone(), marks.clone()))
    }

    /// Prepares to receive the pages of a peer's marks, or a backup's.
    pub fn expect(&self, marks: Marks) -> Result<Pinned> {
        let own = self.current().id;
        if own != marks.set && !own.is_provisional {
            return Err(Error::Unusable("those keys are older than this replica's, or are another cluster's".into()));
        }
        Ok(Pinned::new(self.open_set(marks.set)?, marks))
    }

    /// Frees the pages that a peer's saved marks have let go of, before this store has got that far.
    ///
    /// Applying the log reads no page, so this replica can still reach those marks by either way. Until it has, even
    /// after a restart, such a page reads as damaged and never as empty.
    pub fn free_obsolete(&self, incoming: &Pinned) -> Result<()> {
        Part::ALL.into_iter().try_for_each(|part| {
            let mark = incoming.marks.of(part);
            let kept = Vec::from_iter(mark.runs(0).chain(std::iter::once(mark.pages().end..u64::MAX)));
            Ok(gavel_archive::free_all_but(&incoming.set.id.disk(part, &self.0.folder), mark.layout(), &kept)?)
        })
    }

    /// In an earlier folder of this store's, frees the index, and the pages of which this one has a good copy.
    pub(crate) fn free_replaced(&self, path: PathBuf, incoming: &Pinned) -> Result<()> {
        let earlier = KeyFolder { disk: Arc::new(gavel_archive::Folder(path)), ..self.0.folder.clone() };
        self.find_old_damage(&incoming.marks)?;
        earlier.remove_files(gavel_archive::is_index_file)?;
        let missing = incoming.missing();
        let damage = incoming.set.damage.lock().expect(POISONED).clone();
        Part::ALL.into_iter().try_for_each(|part| {
            let mut kept =
                Vec::from_iter(missing.iter().filter(|span| span.part == part).map(|span| span.pages.clone()));
            kept.extend(damage.keys().filter(|it| it.0 == part).map(|&(_, page)| page..page + 1));
            kept.sort_by_key(|pages| pages.start);
            kept.dedup_by(|later, earlier| later.end <= earlier.end);
            let layout = incoming.marks.of(part).layout();
            Ok(gavel_archive::free_all_but(&incoming.set.id.disk(part, &earlier), layout, &kept)?)
        })
    }

    /// The bytes of one of a span's [pieces](Span::pieces). [`Error::Unusable`] means that they never will be held.
    pub fn pages(&self, Span { set, part, pages }: &Span) -> Result<Vec<u8>> {
        let set = self.set_with(*set)?;
        match set.of(*part).archive.pages(pages.clone()) {
            Err(gavel_archive::Error::OutOfRange { held, .. }) if pages.start < held.start => {
                Err(Error::Unusable("those keys have expired".into()))
            }
            read => set.checked(*part, read),
        }
    }

    fn set_with(&self, id: SetId) -> Result<Arc<Set>> {
        let found = self.0.sets.lock().expect(POISONED).iter().find(|set| set.id == id).cloned();
        found.ok_or_else(|| match id.is_provisional {
            true => Error::Unusable("this replica does not have that archive".into()),
            false => CATCHING_UP,
        })
    }

    /// Checks some more of the pages or the index. Returns true at the end of each round.
    pub fn scrub(&self, part: Part) -> Result<bool> {
        let set = self.current();
        let step = set.of(part).maintainer().scrub();
        if let Err(gavel_archive::Error::Damaged { page }) = step {
            set.note_damage(part, page);
            return Ok(false);
        }
        Ok(step?)
    }

    /// See [`gavel_archive::Maintainer::scrub_place`].
    pub fn scrub_place(&self, part: Part) -> u64 {
        self.current().of(part).maintainer().scrub_place()
    }

    pub fn scrub_from(&self, part: Part, page: u64) {
        self.current().of(part).maintainer().scrub_from(page);
    }

    /// Notes the damage in the saved pages that `wanted` holds too, since a restart forgets it. It reads them only once.
    fn find_old_damage(&self, wanted: &Marks) -> Result<()> {
        let unsearched = |saved: &Pinned| saved.set.id == wanted.set && !saved.set.is_searched.load(SeqCst);
        let Some(saved) = self.pin_saved().filter(unsearched) else { return Ok(()) };
        for part in Part::ALL {
            for run in wanted.of(part).runs(0) {
                let (mut next, end) = (run.start, run.end.min(saved.marks.of(part).pages().end));
                while next < end {
                    let piece = next..end.min(next + PAGES_AT_ONCE);
                    next = match saved.set.of(part).archive.pages(piece.clone()) {
                        Err(gavel_archive::Error::Damaged { page }) => {
                            saved.set.note_damage(part, page);
                            page + 1
                        }
                        Err(gavel_archive::Error::Freed { page }) => page + 1,
                        Err(gavel_archive::Error::OutOfRange { .. }) => next + 1,
                        read => read.map(|_| piece.end)?,
                    };
                }
            }
        }
        saved.set.is_searched.store(true, SeqCst);
        Ok(())
    }

    /// Whether no page is damaged. The first call reads them all.
    pub fn is_intact(&self) -> Result<bool> {
        self.pin_saved().iter().try_for_each(|saved| self.find_old_damage(&saved.marks))?;
        Ok(self.damage()?.is_empty())
    }

    /// The damage that has been met, and is still there.
    pub fn damage(&self) -> Result<Vec<Span>> {
        let set = self.current();
        let noted = set.damage.lock().expect(POISONED).clone();
        let mut found: Vec<Span> = Vec::new();
        for (part, page) in noted.into_keys() {
            if found.last().is_some_and(|last| last.part == part && last.pages.contains(&page)) {
                continue;
            }
            let pages = set.of(part).archive.damaged_from(page, PAGES_AT_ONCE)?;
            if pages.is_empty() {
                set.damage.lock().expect(POISONED).remove(&(part, page));
            } else {
                found.push(Span { set: set.id, part, pages });
            }
        }
        Ok(found)
    }

    /// Notes that no peer has given a copy of these damaged pages.
    pub fn note_unrepaired(&self, Span { set, part, pages }: &Span) {
        if let Ok(set) = self.set_with(*set) {
            set.damage.lock().expect(POISONED).extend(pages.clone().map(|page| ((*part, page), true)));
        }
    }

    /// Like [`Self::pages`], but with a stand-in for each that is [unrepaired](Self::note_unrepaired).
    pub fn pages_or_stand_ins(&self, span: &Span) -> Result<Vec<u8>> {
        let whole = self.pages(span);
        if !matches!(whole, Err(Error::Unavailable(_))) {
            return whole;
        }
        let set = self.set_with(span.set)?;
        let read = |page| match self.pages(&Span { pages: page..page + 1, ..*span }) {
            Err(Error::Unavailable(_)) if set.is_unrepaired(span.part, page) => {
                Ok(set.of(span.part).archive.stand_in(page)?)
            }
            read => read,
        };
        // All are read first, so that all of their damage is noted at once.
        let pages = Vec::from_iter(span.pages.clone().map(read));
        Ok(pages.into_iter().collect::<Result<Vec<_>>>()?.concat())
    }

    /// Overwrites damaged pages with a peer's copies, and returns how many there were.
    pub fn repair(&self, Span { set, part, pages }: &Span, bytes: &[u8]) -> Result<u64> {
        let set = self.set_with(*set)?;
        let count = set.of(*part).archive.repair(pages.start, bytes)?;
        set.damage.lock().expect(POISONED).retain(|(its_part, page), _| its_part != part || !pages.contains(page));
        Ok(count)
    }
}
