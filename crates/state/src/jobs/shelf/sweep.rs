//! Which jobs go on the shelf.
//!
//! Once jobs take more than their memory, a *sweep* cuts all but the front of each long lane into pages. To shelve only
//! the excess would make pages that span a whole lane, and whose jobs are shelved again and again.

use std::time::Duration;

use gavel_types::{LogTime, Name};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{Demand, Page, PageRow, ripening::Ripening};
use crate::{
    ROW_BYTES, State,
    budget::Budget,
    collections::{Rank, Slot, prefetch_start},
    jobs::Job,
    queues::{LaneKind, QueueId},
};

/// A page is closed once it is this large, since reading one job means reading its page.
const FULL_PAGE_BYTES: usize = 64 << 10;
/// A page's rows are the bits of a mask.
const MOST_PAGE_JOBS: usize = u128::BITS as usize;
/// The processor fetches the rest of a longer body by itself.
const PREFETCHED_BODY_BYTES: usize = 384;
/// Copying this much counts as a step, and so does counting this many jobs of a lane's front.
const BYTES_PER_STEP: usize = 2 << 10;
const COUNTED_JOBS_PER_STEP: usize = 8;
/// Besides keeping up with arrivals, a sweep has one part in this many of an entry's steps, or about a page. Entries
/// come every millisecond, so with much more the applying thread falls behind for as long as the sweep lasts.
const BUDGET_DIVISOR: usize = 32;
/// That part makes up for an entry of this size, even if its jobs are large and those that are shelved are small.
const USUAL_ENTRY_BYTES: usize = 256 << 10;
/// How soon a sweep that left too much in memory is repeated, if little has been added. Running jobs cannot be shelved.
const REPEAT_AFTER: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Sweep {
    /// The queues that have yet to be swept, the next one last.
    queues: Vec<Name>,
    /// The lane of that queue that is being cut, and how many of its jobs stay, once they have been counted.
    lane: usize,
    kept_jobs: Option<usize>,
    /// When the last sweep ended, and the memory that jobs took then.
    ended: LogTime,
    left_bytes: usize,
}

impl State {
    /// The memory that jobs may take before some are shelved. It leaves admission room for what arrives meanwhile.
    pub(super) fn hot_bytes(&self) -> usize {
        self.head.settings.hot_job_bytes.min(self.head.settings.backlog_bytes / 4)
    }

    /// How much of each lane a sweep leaves in memory.
    pub(super) fn front_bytes(&self) -> usize {
        self.hot_bytes() / 4 / self.queues.len().max(4)
    }

    pub(crate) fn is_sweeping(&self) -> bool {
        !self.jobs.shelf.sweep.queues.is_empty()
    }

    /// The memory of a job that is looked at only to size a lane's front.
    pub(super) fn bytes_of(&self, slot: Slot) -> usize {
        self.jobs.rows.table().peek(slot).map_or(0, Job::bytes)
    }

    /// Comes before an entry's commands, so that each of those is answered from memory.
    /// It must outrun the entry's `arrivals`, in number and in bytes.
    pub(crate) fn sweep(&mut self, arrivals: usize, entry_bytes: usize) {
        if !self.is_sweeping() && !self.start_sweep() {
            return;
        }
        let mut steps_of_arrivals = arrivals + entry_bytes / BYTES_PER_STEP;
        if self.rules().sweeps_follow_submissions() && self.jobs.bytes > self.hot_bytes() * 5 / 4 {
            // It is falling behind. A step may free only a small job's row, however large the jobs that arrive.
            steps_of_arrivals += entry_bytes.saturating_sub(USUAL_ENTRY_BYTES) / ROW_BYTES;
        }
        let to_outrun =
            if self.rules().sweeps_follow_submissions() { steps_of_arrivals * 3 / 2 } else { 2 * steps_of_arrivals };
        let mut budget = Budget::new((self.head.settings.steps_per_entry / BUDGET_DIVISOR).max(1) + to_outrun);
        while budget.has_room() && self.is_sweeping() {
            self.sweep_further(&mut budget);
        }
        self.out.steps += budget.spent();
        self.jobs.shelf.sweep.ended = self.time();
        self.jobs.shelf.sweep.left_bytes = self.jobs.bytes;
    }

    fn start_sweep(&mut self) -> bool {
        let (bytes, hot_bytes) = (self.jobs.bytes, self.hot_bytes());
        let Sweep { ended, left_bytes, .. } = self.jobs.shelf.sweep;
        if bytes <= hot_bytes || (bytes <= left_bytes + hot_bytes / 2 && self.time().since(ended) < REPEAT_AFTER) {
            return false;
        }

        // Admission stops a queue that has pages. What comes back from those must be able to leave again.
        let is_full = self.is_shelf_full();
        let large = self.queues.larger_than(self.front_bytes());
        let swept = large.filter(|&queue| !is_full || self.queues.shelved(queue).is_some());
        let mut queues = Vec::from_iter(swept.map(|queue| self.queues.name(queue).clone()));
        queues.sort_unstable();
        self.out.steps += queues.len();
        self.jobs.shelf.sweep.queues = queues;
        true
    }

    fn sweep_further(&mut self, budget: &mut Budget) {
        budget.spend(1);
        let Sweep { ref queues, lane, kept_jobs, .. } = self.jobs.shelf.sweep;
        let queue = queues.last().and_then(|name| self.queues.find(name));
        let can_be_cut = |&kind: &LaneKind| {
            kind != LaneKind::Restored && queue.is_some_and(|id| self.queues.lane(id, kind).len() > 1)
        };
        let Some((queue, kind)) = queue.zip(LaneKind::ALL[lane..].iter().copied().find(can_be_cut)) else {
            self.jobs.shelf.sweep.queues.pop();
            return self.move_sweep_to(0, None);
        };

        let kept_jobs =
            kept_jobs.filter(|_| kind.index() == lane).unwrap_or_else(|| self.count_front(queue, kind, budget));
        let spare = self.queues.lane(queue, kind).len().saturating_sub(kept_jobs);
        if spare == 0 {
            return self.move_sweep_to(kind.index() + 1, None);
        }
        self.move_sweep_to(kind.index(), Some(kept_jobs));
        self.cut_page(queue, kind, spare.min(self.head.settings.page_jobs.clamp(1, MOST_PAGE_JOBS)), budget);
    }

    fn move_sweep_to(&mut self, lane: usize, kept_jobs: Option<usize>) {
        self.jobs.shelf.sweep.lane = lane;
        self.jobs.shelf.sweep.kept_jobs = kept_jobs;
    }

    /// At least one job stays, so that every page that is read brings its lane forward.
    fn count_front(&self, queue: QueueId, kind: LaneKind, budget: &mut Budget) -> usize {
        let mut room = self.front_bytes().max(1);
        let mut count = 0;
        for (_, slot) in self.jobs.lanes.iter(self.queues.lane(queue, kind)) {
            count += 1;
            room = room.saturating_sub(self.bytes_of(slot));
            if room == 0 {
                break;
            }
        }
        budget.spend(count / COUNTED_JOBS_PER_STEP);
        count
    }

    /// The jobs of a page have waited long enough to leave the cache. Fetched together, their misses overlap.
    fn prefetch_page(&self, queue: QueueId, kind: LaneKind, most_jobs: usize) {
        let late = self.jobs.lanes.late_rows(self.queues.lane(queue, kind), most_jobs);
        let slots = SmallVec::<[_; MOST_PAGE_JOBS]>::from_iter(late.inspect(|&slot| self.jobs.prefetch_row(slot)));
        let mut bytes = 0;
        for job in slots.into_iter().filter_map(|slot| self.jobs.rows.table().peek(slot)) {
            prefetch_start(&job.body[..], PREFETCHED_BODY_BYTES);
            bytes += job.body.len();
            if bytes >= FULL_PAGE_BYTES {
                break;
            }
        }
    }

    /// Shelves the last jobs of a lane.
    fn cut_page(&mut self, queue: QueueId, kind: LaneKind, most_jobs: usize, budget: &mut Budget) {
        self.prefetch_page(queue, kind, most_jobs);
        let mut jobs = Vec::with_capacity(most_jobs);
        let mut bytes = 0;
        let (mut first, mut last) = (Rank::default(), Rank::default());
        while jobs.len() < most_jobs && bytes < FULL_PAGE_BYTES {
            let (rank, slot) = self.jobs.lanes.last(self.queues.lane(queue, kind)).expect("the lane is longer");
            first = rank;
            last = last.max(rank);
            self.leave_phase(slot);
            let job = self.jobs.rows[slot].clone();
            self.jobs.rows.remove(slot);
            self.keys.note_finished(job.id, self.head.applied.index, self.head.time, self.head.settings.recent_keys);
            bytes += job.body.len() + job.error_bytes();
            jobs.push(job);
        }
        jobs.reverse();
        budget.spend(jobs.len() + bytes / BYTES_PER_STEP);

        let number = self.jobs.shelf.pages.end;
        self.jobs.shelf.pages.end = number.next();
        let row = self.describe_page(&jobs, kind, first, last);
        let page = Page::of(number, jobs);
        let count = usize::from(row.rows);
        self.add_page(number, PageRow { bytes: page.bytes.len() as u32, ..row });
        self.out.finished.push_page(page, count);
        // Otherwise what has just been shelved would be read straight back.
        self.queues.shelved_mut(queue).demand = Demand::default();
    }

    fn describe_page(&self, jobs: &[Job], lane: LaneKind, first: Rank, last: Rank) -> PageRow {
        let mut serials = [u64::MAX, 0];
        let mut due_since = self.wall();
        let mut key_holders = 0;
        let mut lines = Vec::new();
        for job in jobs {
            serials = [serials[0].min(job.serial), serials[1].max(job.serial)];
            due_since = due_since.min(job.due_since(self.time(), self.wall()));
            if let Some(place) = self.jobs.concurrency.place_of(job) {
                lines.push(job.as_member(place));
            } else if job.concurrency_id().is_some() {
                key_holders += 1;
            }
        }
        lines.sort_unstable_by_key(|member| member.place);
        lines.dedup_by_key(|member| member.place.strand_id());

        let queue = self.queues.name(jobs[0].queue).clone();
        let rows = jobs.len() as u8;
        PageRow {
            queue,
            lane,
            first,
            rows,
            gone: 0,
            bytes: 0,
            serials,
            due_since,
            key_holders,
            lines: lines.into(),
            ripening: Ripening::of(jobs, lane, last),
        }
    }
}
