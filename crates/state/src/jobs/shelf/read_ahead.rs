//! Which pages the leader should read. None of this is replicated: a page may come back at any time.
//!
//! A lane wants the pages that start within its *window*: half of what a sweep leaves it or, as in a file system's
//! read-ahead, as much as it has just been reading. Timers want only those that are nearly due.
//!
//! Admission cannot refuse what comes back, so a lane whose jobs would go on taking memory waits while that is short.

use std::{collections::BTreeSet, time::Duration};

use gavel_types::{ClusterVersion, HashMap, LogTime, PageNumber};

use super::PageRow;
use crate::{
    ROW_BYTES, State,
    collections::Rank,
    queues::{Class, Clock, LaneKind, QueueId},
};

/// A timer's page is read this long before it is due, which covers a slow disk and a failover.
const TIMER_LEAD: Duration = Duration::from_secs(2);
/// How often the timers' first pages are compared with the time, and lanes that wait for memory are looked at.
const TIMER_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Demand is measured over this long. It must be more than a page takes from being wanted to being applied.
const DEMAND_PERIOD: Duration = Duration::from_millis(100);
/// The distance of a page that nothing waits for.
pub(super) const WHEN_IDLE: usize = usize::MAX;

#[derive(Debug, Default)]
pub(super) struct Wanted {
    /// Each page's *distance*: how many bytes of jobs were ahead of it in its lane.
    distances: HashMap<PageNumber, usize>,
    nearest_first: BTreeSet<(usize, PageNumber)>,
    timers_checked: LogTime,
}

/// How much a queue has read back lately.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Demand {
    period: u64,
    bytes: usize,
    bytes_in_last_period: usize,
}

impl Wanted {
    pub(super) fn add(&mut self, number: PageNumber, distance: usize) {
        let known = self.distances.entry(number).or_insert(distance);
        self.nearest_first.remove(&(*known, number));
        *known = distance.min(*known);
        self.nearest_first.insert((*known, number));
    }

    fn remove(&mut self, number: PageNumber) {
        if let Some(distance) = self.distances.remove(&number) {
            self.nearest_first.remove(&(distance, number));
        }
    }
}

impl Demand {
    fn at(self, now: LogTime) -> Self {
        let period = now.0 / DEMAND_PERIOD.as_micros() as u64;
        match period - self.period {
            0 => self,
            1 => Self { period, bytes: 0, bytes_in_last_period: self.bytes },
            _ => Self { period, ..Self::default() },
        }
    }
}

impl PageRow {
    /// Roughly the memory that its jobs will take.
    fn loaded_bytes(&self) -> usize {
        self.bytes as usize + self.usage().jobs * ROW_BYTES
    }
}

impl State {
    /// The pages that the leader should put in the log, with their sizes, the most urgent first. Each is listed until
    /// that has been applied.
    pub fn wanted_pages(&mut self) -> impl Iterator<Item = (PageNumber, usize)> {
        self.pages_to_read(false)
    }

    /// The same. While disks are full, it leaves out pages that can wait, since their jobs would be in every snapshot.
    pub fn pages_to_read(&mut self, are_disks_full: bool) -> impl Iterator<Item = (PageNumber, usize)> {
        if self.time().since(self.jobs.shelf.wanted.timers_checked) >= TIMER_CHECK_INTERVAL {
            self.check_shelved_timers();
            if are_disks_full && self.versions().current >= ClusterVersion::SIXTH {
                self.want_due_holders();
            }
        }
        while let Some((queue, kind)) = self.queues.next_to_plan() {
            self.plan_reads(queue, kind);
        }

        let must_wait = self.is_sweeping() && self.jobs.bytes > 2 * self.hot_bytes();
        let (state, shelf) = (&*self, &self.jobs.shelf);
        let wanted = shelf.wanted.nearest_first.iter().take_while(move |_| !must_wait);
        let pages = wanted.map(|&(_, number)| (number, &shelf.pages.rows[&number]));
        let mut coming_bytes = 0;
        pages.filter_map(move |(number, page)| {
            if !state.has_room_for(page, coming_bytes) || (are_disks_full && state.can_page_wait(page)) {
                return None;
            }
            coming_bytes += page.loaded_bytes();
            Some((number, page.bytes as usize))
        })
    }

    pub(crate) fn loaded_bytes(&self, page: PageNumber) -> usize {
        self.jobs.shelf.pages.rows[&page].loaded_bytes()
    }

    /// Whether its queue has jobs in memory to run first. A page with no jobs left is read so that it is freed.
    fn can_page_wait(&self, page: &PageRow) -> bool {
        let queue = self.queue_of(page);
        let first_in_memory = self.jobs.lanes.iter(self.queues.lane(queue, page.lane)).next();
        let is_behind = first_in_memory.is_some_and(|(rank, _)| rank < page.first);
        let is_early = match page.lane {
            LaneKind::Ready(_) => is_behind,
            LaneKind::Timers(_) => {
                let has_jobs = |&class| !self.queues.lane(queue, LaneKind::Ready(class)).is_empty();
                // Those that wait for their keys are taken to be as large as the page's.
                let blocked = self.queues.lane(queue, LaneKind::Blocked).len();
                let blocked_bytes = blocked * page.loaded_bytes() / usize::from(page.rows);
                Class::ORDINARY.iter().any(has_jobs)
                    || ((is_behind || blocked_bytes > self.front_bytes()) && !self.holds_up_a_line(page))
            }
            LaneKind::Blocked | LaneKind::Restored | LaneKind::Lost => false,
        };
        is_early && page.usage().jobs > 0
    }

    /// Whether jobs in memory may be waiting for one on this page of timers.
    fn holds_up_a_line(&self, page: &PageRow) -> bool {
        (page.key_holders > 0 && self.versions().current >= ClusterVersion::SIXTH)
            || page.lines.iter().any(|member| self.holds_up_its_line(member))
    }

    /// No sweep can shelve a job that has started, so a queue with many slots could run its shelf into memory until every
    /// other queue was refused. Past half of the memory, one that runs jobs and holds more than its fronts must wait.
    fn has_room_for(&self, page: &PageRow, coming_bytes: usize) -> bool {
        if page.lane == LaneKind::Restored && self.is_closed() {
            return self.has_room_to_hold_jobs();
        }
        if self.own_job_bytes() + coming_bytes <= self.head.settings.backlog_bytes / 2 {
            return true;
        }
        let queue = self.queue_of(page);
        let shelved = self.queues.shelved(queue).expect("it has this page");
        let fronts = LaneKind::ALL.into_iter().filter(|&kind| !shelved.lane(kind).pages.is_empty()).count();
        self.queues.running(queue) == 0 || self.queues.own_bytes(queue) <= (fronts + 1) * self.front_bytes()
    }

    /// No sweep can shelve the jobs that a restore holds until the reopening has released them.
    fn has_room_to_hold_jobs(&self) -> bool {
        self.jobs.bytes <= 2 * self.hot_bytes() || self.restoration().is_none_or(|it| it.held_jobs() == 0)
    }

    fn check_shelved_timers(&mut self) {
        self.jobs.shelf.wanted.timers_checked = self.time();
        let kinds = [LaneKind::Timers(Clock::Log), LaneKind::Timers(Clock::Wall), LaneKind::Restored, LaneKind::Lost];
        let lanes = self.queues.with_pages().flat_map(|queue| kinds.map(|kind| (queue, kind)));
        for (queue, kind) in Vec::from_iter(lanes.filter(|&(queue, kind)| self.lacks_plan(queue, kind))) {
            self.queues.plan_later(queue, kind);
        }
    }

    /// Asks for them out of turn, since the pages ahead may wait for their keys.
    fn want_due_holders(&mut self) {
        for clock in [Clock::Log, Clock::Wall] {
            let pages = self.jobs.shelf.with_holders[clock as usize].iter();
            let due = pages.take_while(|&&(first, _)| self.may_read(LaneKind::Timers(clock), first));
            for number in Vec::from_iter(due.map(|&(_, number)| number)) {
                self.jobs.shelf.wanted.add(number, WHEN_IDLE);
            }
        }
    }

    /// Whether the lane's first page may be read now, and is not wanted yet.
    fn lacks_plan(&self, queue: QueueId, kind: LaneKind) -> bool {
        let first = self.queues.shelved(queue).and_then(|shelved| shelved.lane(kind).pages.first());
        first.is_some_and(|(rank, number)| {
            self.may_read(kind, *rank) && !self.jobs.shelf.wanted.distances.contains_key(number)
        })
    }

    fn may_read(&self, kind: LaneKind, rank: Rank) -> bool {
        match kind {
            LaneKind::Ready(_) => true,
            // Its other jobs may be kept.
            LaneKind::Lost => self.has_room_to_hold_jobs(),
            LaneKind::Timers(Clock::Log) => rank.due() <= self.time() + TIMER_LEAD,
            LaneKind::Restored if self.is_closed() => false,
            LaneKind::Restored => rank.wall() <= self.wall().max(self.wall_since_reopening()) + TIMER_LEAD,
            LaneKind::Timers(Clock::Wall) => rank.wall() <= self.wall() + TIMER_LEAD,
            // Each key asks for its own.
            LaneKind::Blocked => false,
        }
    }

    fn plan_reads(&mut self, queue: QueueId, kind: LaneKind) {
        let shelved = self.queues.shelved(queue).expect("only lanes that have pages are planned");
        let Demand { bytes, bytes_in_last_period, .. } = shelved.demand.at(self.time());
        let window = bytes.max(bytes_in_last_period).min(self.hot_bytes() / 8).max(self.front_bytes() / 2).max(1);

        let mut jobs = self.jobs.lanes.iter(self.queues.lane(queue, kind)).peekable();
        let mut jobs_ahead = 0;
        let mut distance = 0;
        let mut wanted = Vec::new();
        for &(first, number) in shelved.lane(kind).pages.iter().take_while(|page| self.may_read(kind, page.0)) {
            while distance < window
                && let Some((_, slot)) = jobs.next_if(|&(rank, _)| rank < first)
            {
                jobs_ahead += 1;
                distance += self.bytes_of(slot);
            }
            if distance >= window {
                break;
            }
            wanted.push((number, distance));
            distance += self.loaded_bytes(number);
        }
        drop(jobs);

        for (number, distance) in wanted {
            self.jobs.shelf.wanted.add(number, distance);
        }
        // Each job that is counted costs a cache miss, and this counts each about twice.
        self.queues.shelved_mut(queue).lane_mut(kind).slack = jobs_ahead / 2;
    }

    /// Follows a page's return.
    pub(super) fn note_read(&mut self, number: PageNumber, page: &PageRow) {
        self.jobs.shelf.wanted.remove(number);
        let queue = self.queue_of(page);
        if self.queues.shelved(queue).is_none() {
            return;
        }
        let shelved = self.queues.shelved_mut(queue);
        shelved.demand = shelved.demand.at(self.head.time);
        shelved.demand.bytes += page.loaded_bytes();
        if shelved.lane(page.lane).slack == 0 && self.lacks_plan(queue, page.lane) {
            self.queues.plan_later(queue, page.lane);
        }
    }
}
