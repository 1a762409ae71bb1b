//! The *shelf*: waiting jobs that do not fit in memory.
//!
//! A `sweep` cuts the backs of long lanes into pages, which leave the state for the disk as finished records do. The state
//! keeps a [`PageRow`] for each. When a page nears the front of its lane, the leader reads it (`read_ahead`) and puts it
//! in the log. So applying reads no disk, and every replica has the same jobs in memory.

mod losses;
mod page;
mod read_ahead;
mod restores;
mod ripening;
mod sweep;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::{AddAssign, Range, SubAssign},
};

use gavel_types::{Index, KeyId, Name, PageNumber, UnixMillis};
use rpds::RedBlackTreeMapSync;
use serde::{Deserialize, Serialize};

pub use page::{Page, ShelvedJob};
pub(crate) use read_ahead::Demand;

use super::{
    Job,
    line::{Member, Place},
};
use crate::{
    Progress, State, Verdict,
    audit::Indexes,
    collections::Rank,
    queues::{LaneKind, QueueId},
};

/// The disk pads each page to a multiple of this.
const BLOCK_BYTES: usize = 4 << 10;
/// Roughly the memory of a page's row and its index, and that of a concurrency key or of a line's part of a page.
const PAGE_MEMORY_BYTES: usize = 256;
const KEY_MEMORY_BYTES: usize = 96;

/// What the state knows of a page.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct PageRow {
    pub(super) queue: Name,
    pub(super) lane: LaneKind,
    /// No job in it ranks before this.
    first: Rank,
    rows: u8,
    /// A bit for each row that has been recalled.
    gone: u128,
    bytes: u32,
    /// The lowest and the highest, for listing.
    pub(super) serials: [u64; 2],
    pub(super) due_since: UnixMillis,
    /// How many of its jobs hold concurrency keys.
    key_holders: u8,
    /// Its first job in each strand of each key's line.
    lines: Box<[Member]>,
    ripening: ripening::Ripening,
}

/// What some pages take.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Usage {
    pub(crate) jobs: usize,
    pub(crate) disk_bytes: u64,
    pub(crate) memory_bytes: u64,
}

/// The pages that hold jobs, as of one entry. It is cheap to clone.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LivePages {
    pub(super) rows: RedBlackTreeMapSync<PageNumber, PageRow>,
    end: PageNumber,
}

/// What a snapshot holds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ShelfRows {
    pub(crate) pages: LivePages,
    sweep: sweep::Sweep,
}

#[derive(Debug, Default)]
pub(crate) struct Shelf {
    pages: LivePages,
    sweep: sweep::Sweep,
    usage: Usage,
    /// The `lines` of all the pages, each with its position there.
    lines: BTreeMap<(Place, PageNumber), u8>,
    ripening: ripening::RipeningPages,
    /// By [`Clock`], the pages of timers on which some job holds a concurrency key.
    with_holders: [BTreeSet<(Rank, PageNumber)>; 2],
    wanted: read_ahead::Wanted,
}

/// Where a job is that a look-up has found no record of.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Whereabouts {
    InMemory,
    /// The row that was found is the job.
    Shelved,
    /// Likewise, but a restore has lost it. Recalling it makes its record.
    Doomed,
    /// It may have left memory since the look-up, which must be repeated.
    Moved,
    Absent,
}

impl AddAssign for Usage {
    fn add_assign(&mut self, other: Self) {
        self.jobs += other.jobs;
        self.disk_bytes += other.disk_bytes;
        self.memory_bytes += other.memory_bytes;
    }
}

impl SubAssign for Usage {
    fn sub_assign(&mut self, other: Self) {
        self.jobs -= other.jobs;
        self.disk_bytes -= other.disk_bytes;
        self.memory_bytes -= other.memory_bytes;
    }
}

impl PageRow {
    pub(super) fn has(&self, row: u8) -> bool {
        row < self.rows && self.gone >> row & 1 == 0
    }

    fn usage(&self) -> Usage {
        let keys = usize::from(self.key_holders) + self.lines.len();
        Usage {
            jobs: usize::from(self.rows) - self.gone.count_ones() as usize,
            disk_bytes: (self.bytes as usize).next_multiple_of(BLOCK_BYTES) as u64,
            memory_bytes: (PAGE_MEMORY_BYTES + keys * KEY_MEMORY_BYTES) as u64,
        }
    }
}

impl LivePages {
    pub fn contains(&self, number: PageNumber) -> bool {
        self.rows.contains_key(&number)
    }

    /// In ascending order.
    pub fn iter(&self) -> impl Iterator<Item = PageNumber> {
        self.rows.keys().copied()
    }

    /// The number of the next page. One before it that is not live is never needed again.
    pub fn end(&self) -> PageNumber {
        self.end
    }

    fn holding(&self, job: &ShelvedJob) -> Option<&PageRow> {
        self.rows.get(&job.page).filter(|page| page.has(job.row))
    }
}

impl Shelf {
    pub(crate) fn rows(&self) -> ShelfRows {
        ShelfRows { pages: self.pages.clone(), sweep: self.sweep.clone() }
    }

    pub(crate) fn usage(&self) -> Usage {
        self.usage
    }

    pub(super) fn note_indexes(&self, indexes: &mut Indexes) {
        indexes.note("shelf", (self.usage, &self.lines, &self.ripening, &self.with_holders));
    }

    /// The job as it is now, to be looked at and left on the shelf.
    pub(super) fn row_of(&self, job: &ShelvedJob) -> Job {
        let row = job.to_row(QueueId::default());
        match self.pages.rows.get(&job.page) {
            Some(page) => page.update(row),
            None => row,
        }
    }

    /// The first of these places at which a page stands. Its job may have been recalled.
    pub(super) fn first_among(&self, places: Range<Place>) -> Option<(Member, PageNumber)> {
        let (&(_, number), &nth) =
            self.lines.range((places.start, PageNumber(0))..(places.end, PageNumber(0))).next()?;
        Some((self.pages.rows[&number].lines[usize::from(nth)], number))
    }

    /// Asks for the page that is first in a line, unless its job could not take the key anyway. Reading sooner would load
    /// a page for each key that is in a backoff.
    pub(super) fn want_for_line(&mut self, number: PageNumber, has_room: bool) {
        if has_room || self.pages.rows[&number].gone != 0 {
            self.wanted.add(number, 0);
        }
    }
}

impl State {
    pub fn shelved_jobs(&self) -> usize {
        self.jobs.shelf.usage.jobs
    }

    /// The room that the live pages take on a disk.
    pub fn shelf_bytes(&self) -> u64 {
        self.jobs.shelf.usage.disk_bytes
    }

    /// The memory that the live pages still take, as admission counts it.
    pub fn shelf_memory_bytes(&self) -> usize {
        self.jobs.shelf.usage.memory_bytes as usize
    }

    pub fn live_pages(&self) -> LivePages {
        self.jobs.shelf.pages.clone()
    }

    pub(super) fn restore_shelf(&mut self, ShelfRows { pages, sweep }: ShelfRows) {
        self.jobs.shelf.pages = pages.clone();
        self.jobs.shelf.sweep = sweep;
        for (&number, page) in &pages.rows {
            self.index_page(number, page);
        }
        if !self.jobs.shelf.lines.is_empty() {
            self.want_pages_of_lines();
        }
    }

    fn queue_of(&self, page: &PageRow) -> QueueId {
        self.queues.find(&page.queue).expect("a queue that has pages is open")
    }

    fn index_page(&mut self, number: PageNumber, page: &PageRow) {
        self.queues.add_page(&self.jobs.lanes, self.queue_of(page), page.lane, (page.first, number), page.usage());
        let shelf = &mut self.jobs.shelf;
        shelf.usage += page.usage();
        shelf.lines.extend(page.lines.iter().zip(0..).map(|(member, nth)| ((member.place, number), nth)));
        if let Some((clock, last)) = page.ripens_at() {
            shelf.ripening[clock as usize].insert((last, number));
        }
        if let (LaneKind::Timers(clock), 1..) = (page.lane, page.key_holders) {
            shelf.with_holders[clock as usize].insert((page.first, number));
        }
        // Lines may wait for it all the same, and only its bytes tell whose they are.
        if page.usage().jobs == 0 {
            shelf.wanted.add(number, read_ahead::WHEN_IDLE);
        }
    }

    fn add_page(&mut self, number: PageNumber, page: PageRow) {
        self.index_page(number, &page);
        self.jobs.shelf.pages.rows.insert_mut(number, page);
    }

    fn remove_page(&mut self, number: PageNumber) -> Option<PageRow> {
        let shelf = &mut self.jobs.shelf;
        let page = shelf.pages.rows.get(&number)?.clone();
        shelf.pages.rows.remove_mut(&number);
        shelf.usage -= page.usage();
        if let Some((clock, last)) = page.ripens_at() {
            shelf.ripening[clock as usize].remove(&(last, number));
        }
        if let LaneKind::Timers(clock) = page.lane {
            shelf.with_holders[clock as usize].remove(&(page.first, number));
        }
        for member in &page.lines {
            shelf.lines.remove(&(member.place, number));
        }
        self.queues.remove_page(&self.jobs.lanes, self.queue_of(&page), page.lane, (page.first, number), page.usage());
        Some(page)
    }

    /// Puts a page's jobs back in their lane, unless that has been done.
    pub(crate) fn unshelve(&mut self, contents: &Page) {
        let Some(page) = self.remove_page(contents.number) else { return };
        assert_eq!(contents.bytes.len(), page.bytes as usize, "a page comes back as it left");
        self.out.finished.drop_page(contents.number);
        self.out.steps += usize::from(page.rows);
        let queue = self.queue_of(&page);
        self.note_read(contents.number, &page);

        let jobs = contents.jobs().filter(|job| page.has(job.row));
        let slots = Vec::from_iter(jobs.map(|job| self.add_row(page.update(job.to_row(queue)))));
        // Only now that all are back, or a line could advance past one of them.
        self.catch_up_with_restores(contents.number, slots);
        if !page.lines.is_empty() {
            let mut keys = Vec::from_iter(contents.jobs().filter_map(|job| job.view().concurrency_id()));
            keys.dedup();
            keys.into_iter().for_each(|key| self.advance_line(key));
        }

        // Losing its jobs may have closed the queue.
        if let Some(queue) = self.queues.find(&page.queue).filter(|&queue| self.queues.has_jobs(queue)) {
            self.check_queue_later(queue);
            self.queues.close_if_empty(queue);
        }
    }

    /// Brings one job back to memory. Returns false if the row is stale.
    pub(crate) fn recall(&mut self, job: &ShelvedJob) -> bool {
        let Some(queue) = self.jobs.shelf.pages.holding(job).map(|page| self.queue_of(page)) else { return false };
        let shelf = &mut self.jobs.shelf;
        let page = shelf.pages.rows.get_mut(&job.page).expect("it was just found");
        page.gone |= 1 << job.row;
        let row = page.update(job.to_row(queue));
        shelf.usage.jobs -= 1;
        let shelved = self.queues.shelved_mut(queue);
        shelved.usage.jobs -= 1;
        shelved.lane_mut(page.lane).jobs -= 1;
        if page.usage().jobs == 0 {
            shelf.wanted.add(job.page, read_ahead::WHEN_IDLE);
        }

        let slot = self.add_row(row);
        self.catch_up_with_restores(job.page, vec![slot]);
        true
    }

    pub(crate) fn cancel_shelved(&mut self, job: &ShelvedJob) -> Verdict {
        if self.recall(job) || self.jobs.rows.find(job.id()).is_some() {
            self.cancel(job.id())
        } else {
            Verdict::CheckAgain
        }
    }

    /// Judges a look-up that found no record as of the entry `through`. `row` is the newest that the shelf had.
    pub fn locate(&self, id: KeyId, row: Option<&ShelvedJob>, through: Index) -> Whereabouts {
        if self.open(id).is_some() {
            Whereabouts::InMemory
        } else if let Some(job) = row.filter(|job| self.jobs.shelf.pages.holding(job).is_some()) {
            let is_lost = self.restoration().is_some_and(|it| it.has_lost(job.page, &self.jobs.shelf.row_of(job)));
            if is_lost { Whereabouts::Doomed } else { Whereabouts::Shelved }
        } else if self.may_have_left_after(id, through) {
            Whereabouts::Moved
        } else {
            Whereabouts::Absent
        }
    }

    /// It is false only if the key has certainly neither finished nor been shelved after that entry.
    pub fn may_have_left_after(&self, id: KeyId, through: Index) -> bool {
        self.keys.may_have_finished_after(id, through)
    }

    pub fn shelved_progress(&self, job: &ShelvedJob) -> Progress {
        self.progress_of(&self.jobs.shelf.row_of(job), Some(job.page))
    }
}
