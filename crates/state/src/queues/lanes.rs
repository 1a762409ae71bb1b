//! A queue's *lanes*: the ordered sets in which its jobs wait. Part of a lane may be on the shelf.
//!
//! A page stands in its lane at the rank of its first job, and no job is taken from behind a page. So the order is
//! exact, and a page that is late holds up only its own queue.

use std::collections::BTreeSet;

use gavel_types::{LogTime, PageNumber, UnixMillis};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{Class, Queue, QueueId, Queues};
use crate::{
    collections::{Lane, Lanes, Rank, Slot},
    jobs::shelf::{Demand, Usage},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum LaneKind {
    /// By priority, and then by age.
    Ready(Class),
    /// By when each job is due.
    Timers(Clock),
    /// Those that wait for their concurrency keys: by key, the one in use for longest first, and then in line.
    Blocked,
    /// The delayed jobs that a restore has kept, until they are given their timers again.
    Restored,
    /// Pages whose first jobs a restore has lost. They are read at once, so that those jobs get their records.
    Lost,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Clock {
    /// For delays and backoffs.
    Log,
    /// For `run_at`.
    Wall,
}

impl LaneKind {
    pub(crate) const ALL: [Self; 9] = [
        Self::Ready(Class::Fresh),
        Self::Ready(Class::Retry),
        Self::Ready(Class::LastRetry),
        Self::Ready(Class::Suspect),
        Self::Timers(Clock::Log),
        Self::Timers(Clock::Wall),
        Self::Blocked,
        Self::Restored,
        Self::Lost,
    ];

    /// Its position in [`ALL`](Self::ALL).
    #[inline]
    pub(crate) fn index(self) -> usize {
        match self {
            Self::Ready(class) => class as usize,
            Self::Timers(clock) => 4 + clock as usize,
            Self::Blocked => 6,
            Self::Restored => 7,
            Self::Lost => 8,
        }
    }
}

/// What a queue has on the shelf.
#[derive(Debug, Default)]
pub(crate) struct Shelved {
    lanes: [ShelvedLane; LaneKind::ALL.len()],
    pub(crate) usage: Usage,
    pub(crate) demand: Demand,
}

#[derive(Debug, Default)]
pub(crate) struct ShelvedLane {
    pub(crate) pages: BTreeSet<(Rank, PageNumber)>,
    pub(crate) jobs: usize,
    /// How many more jobs may leave before the lane's reads are planned again. Replicas differ in it.
    pub(crate) slack: usize,
}

impl Shelved {
    pub(crate) fn lane(&self, kind: LaneKind) -> &ShelvedLane {
        &self.lanes[kind.index()]
    }

    pub(crate) fn lane_mut(&mut self, kind: LaneKind) -> &mut ShelvedLane {
        &mut self.lanes[kind.index()]
    }
}

impl Queue {
    fn first_page(&self, kind: LaneKind) -> Option<Rank> {
        self.shelved.as_ref()?.lane(kind).pages.first().map(|&(rank, _)| rank)
    }

    /// The rank of the first page that is at the very front of one of these classes.
    pub(super) fn awaited_page(&self, lanes: &Lanes, classes: &[Class]) -> Option<Rank> {
        let at_front = |&class: &Class| {
            let page = self.first_page(LaneKind::Ready(class))?;
            lanes.first(&self.lanes[class as usize]).is_none_or(|(first, _)| page <= first).then_some(page)
        };
        classes.iter().filter_map(at_front).min()
    }
}

impl Queues {
    pub(crate) fn lane(&self, id: QueueId, kind: LaneKind) -> &Lane {
        &self.record(id).lanes[kind.index()]
    }

    #[inline]
    pub(crate) fn put(&mut self, lanes: &mut Lanes, id: QueueId, kind: LaneKind, rank: Rank, slot: Slot) {
        lanes.put(&mut self.record_mut(id).lanes[kind.index()], rank, slot);
        if let LaneKind::Timers(clock) = kind {
            self.review_timers(lanes, id, clock);
        }
    }

    #[inline]
    pub(crate) fn remove(&mut self, lanes: &mut Lanes, id: QueueId, kind: LaneKind, slot: Slot) {
        let queue = self.record_mut(id);
        lanes.remove(&mut queue.lanes[kind.index()], slot);
        if queue.shelved.is_some() {
            self.use_slack(id, kind);
        }
        if let LaneKind::Timers(clock) = kind {
            self.review_timers(lanes, id, clock);
        }
    }

    fn use_slack(&mut self, id: QueueId, kind: LaneKind) {
        let lane = self.shelved_mut(id).lane_mut(kind);
        if lane.slack > 0 {
            lane.slack -= 1;
        } else if !lane.pages.is_empty() {
            self.lanes_to_plan.insert((id, kind));
        }
    }

    /// The jobs at the front of these classes, in order.
    #[inline]
    pub(crate) fn offers(&self, lanes: &Lanes, id: QueueId, classes: &[Class]) -> SmallVec<[Slot; 9]> {
        let queue = self.record(id);
        let mut offers = SmallVec::new();
        for &class in classes {
            let lane = &queue.lanes[class as usize];
            if class.depth() == 1 && queue.shelved.is_none() {
                lanes.first(lane).into_iter().for_each(|(_, slot)| offers.push(slot));
            } else if !lane.is_empty() {
                let page = queue.first_page(LaneKind::Ready(class));
                let front = lanes.iter(lane).take(class.depth());
                front.filter(|&(rank, _)| page.is_none_or(|page| rank < page)).for_each(|(_, slot)| offers.push(slot));
            }
        }
        if queue.shelved.is_some()
            && let Some(page) = queue.awaited_page(lanes, classes)
        {
            offers.retain(|slot| lanes.ranked(*slot).0 < page);
        }
        offers.sort_unstable_by_key(|&slot| lanes.ranked(slot));
        offers
    }

    fn review_both_clocks(&mut self, lanes: &Lanes, id: QueueId) {
        self.review_timers(lanes, id, Clock::Log);
        self.review_timers(lanes, id, Clock::Wall);
    }

    /// Keeps the queue's entry in `timers` true.
    fn review_timers(&mut self, lanes: &Lanes, id: QueueId, clock: Clock) {
        let queue = &mut self.records[id.index()];
        let kind = LaneKind::Timers(clock);
        let restored =
            queue.first_page(LaneKind::Restored).zip(self.checked_origin).map(|(rank, (time, wall))| match clock {
                Clock::Log => Rank::by_time(time + rank.wall().since(wall), 0),
                Clock::Wall => rank,
            });
        let page = queue.first_page(kind).into_iter().chain(restored).min();
        let first = lanes.first(&queue.lanes[kind.index()]).filter(|&(rank, _)| page.is_none_or(|page| rank < page));

        let before = std::mem::replace(&mut queue.first_timers[clock as usize], first);
        if before != first {
            let timers = &mut self.timers[clock as usize];
            timers.extend(first);
            if let Some(before) = before {
                timers.remove(&before);
            }
        }
    }

    /// The first job on this clock, among those that no page is ahead of.
    pub(crate) fn first_timer(&self, clock: Clock) -> Option<(Rank, Slot)> {
        self.timers[clock as usize].first().copied()
    }

    /// There is none while a restored cluster is closed, so the pages that it has kept hold up no other timer.
    pub(crate) fn set_checked_origin(&mut self, lanes: &Lanes, origin: Option<(LogTime, UnixMillis)>) {
        self.checked_origin = origin;
        for id in self.with_pages.clone() {
            self.review_both_clocks(lanes, id);
        }
    }

    pub(crate) fn shelved(&self, id: QueueId) -> Option<&Shelved> {
        self.record(id).shelved.as_deref()
    }

    /// For a change that moves no page.
    pub(crate) fn shelved_mut(&mut self, id: QueueId) -> &mut Shelved {
        self.record_mut(id).shelved.as_mut().expect("the queue has pages")
    }

    pub(crate) fn with_pages(&self) -> impl ExactSizeIterator<Item = QueueId> {
        self.with_pages.iter().copied()
    }

    pub(crate) fn add_page(
        &mut self,
        lanes: &Lanes,
        id: QueueId,
        kind: LaneKind,
        at: (Rank, PageNumber),
        usage: Usage,
    ) {
        let shelved = self.record_mut(id).shelved.get_or_insert_default();
        shelved.usage += usage;
        shelved.lane_mut(kind).jobs += usage.jobs;
        shelved.lane_mut(kind).pages.insert(at);
        self.with_pages.insert(id);
        self.readiness[id.index()].has_pages = true;
        self.lanes_to_plan.insert((id, kind));
        self.review_both_clocks(lanes, id);
    }

    pub(crate) fn remove_page(
        &mut self,
        lanes: &Lanes,
        id: QueueId,
        kind: LaneKind,
        at: (Rank, PageNumber),
        usage: Usage,
    ) {
        let shelved = self.shelved_mut(id);
        shelved.usage -= usage;
        shelved.lane_mut(kind).jobs -= usage.jobs;
        assert!(shelved.lane_mut(kind).pages.remove(&at), "a live page is in its lane");

        let is_queues_last = shelved.usage == Usage::default();
        if shelved.lane(kind).pages.is_empty() {
            self.lanes_to_plan.remove(&(id, kind));
        }
        if is_queues_last {
            self.record_mut(id).shelved = None;
            self.with_pages.remove(&id);
            self.readiness[id.index()].has_pages = false;
        }
        self.review_both_clocks(lanes, id);
    }

    /// For a lane that has pages.
    pub(crate) fn plan_later(&mut self, id: QueueId, kind: LaneKind) {
        self.lanes_to_plan.insert((id, kind));
    }

    pub(crate) fn next_to_plan(&mut self) -> Option<(QueueId, LaneKind)> {
        self.lanes_to_plan.pop_first()
    }
}
