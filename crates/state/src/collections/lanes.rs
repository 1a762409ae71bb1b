//! Ordered sets of rows that wait: for a worker, for a time, or for a transaction.
//!
//! Rows nearly always arrive in a few ascending streams, one for each priority or timeout in use. So a *lane* is a few
//! linked lists, its *runs*, and a row is appended to the run that it fits best, as in patience sorting. A row that fits
//! none goes into a tree. Which run holds a row differs between replicas, and never shows.

use std::{collections::BTreeSet, iter};

use gavel_types::{LogTime, UnixMillis};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{Slot, prefetch_line};

/// Finding a lane's first row looks at this many.
const MOST_RUNS: usize = 8;

/// A row's place in its lane. The lowest is first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Rank(u128);

impl Rank {
    /// The highest priority first, and then the lowest serial. The 32 bits between them are for a fairness key.
    pub(crate) fn by_priority(priority: i32, serial: u64) -> Self {
        Self(u128::from(i32::MAX.abs_diff(priority)) << 96 | u128::from(serial))
    }

    pub(crate) fn by_time(due: LogTime, serial: u64) -> Self {
        Self::in_group(due.0, serial)
    }

    pub(crate) fn by_wall(due: UnixMillis, serial: u64) -> Self {
        Self::in_group(due.0, serial)
    }

    pub(crate) fn in_group(group: u64, position: u64) -> Self {
        Self(u128::from(group) << 64 | u128::from(position))
    }

    /// For a rank [by the wall clock](Self::by_wall).
    pub(crate) fn wall(self) -> UnixMillis {
        UnixMillis((self.0 >> 64) as u64)
    }

    /// For a rank [by time](Self::by_time).
    pub(crate) fn due(self) -> LogTime {
        LogTime((self.0 >> 64) as u64)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Lane {
    runs: SmallVec<[Run; 2]>,
    others: BTreeSet<(Rank, Slot)>,
    len: usize,
}

#[derive(Clone, Copy, Debug)]
struct Run {
    first: Slot,
    last: Slot,
    /// The rank of the last, in halves so that a run needs no padding. A row's link is seldom cached.
    end: (u64, u64),
}

impl Run {
    fn end(&self) -> (Rank, Slot) {
        (Rank::in_group(self.end.0, self.end.1), self.last)
    }

    fn end_with(&mut self, (Rank(rank), slot): (Rank, Slot)) {
        (self.end, self.last) = (((rank >> 64) as u64, rank as u64), slot);
    }
}

#[derive(Clone, Copy, Debug, Default)]
#[repr(align(32))]
struct Link {
    rank: Rank,
    previous: Option<Slot>,
    next: Option<Slot>,
}

/// The links of all the lanes of one table. A row is in one lane at most.
#[derive(Debug, Default)]
pub(crate) struct Lanes {
    links: Vec<Link>,
}

impl Lane {
    /// Some row near the front, as a hint for prefetching.
    pub(crate) fn early_row(&self) -> Option<Slot> {
        self.runs.first().map(|run| run.first)
    }

    pub(crate) fn len(&self) -> usize {
        self.len
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.len == 0
    }
}

impl Lanes {
    pub(crate) fn ranked(&self, slot: Slot) -> (Rank, Slot) {
        (self.links[slot.index()].rank, slot)
    }

    pub(crate) fn prefetch(&self, slot: Slot) {
        prefetch_line(self.links.as_ptr().wrapping_add(slot.index()));
    }

    /// Some row that is soon after this one in its lane, as a hint for prefetching.
    pub(crate) fn follower(&self, slot: Slot) -> Option<Slot> {
        self.links.get(slot.index())?.next
    }

    pub(crate) fn put(&mut self, lane: &mut Lane, rank: Rank, slot: Slot) {
        if self.links.len() <= slot.index() {
            self.links.resize(slot.index() + 1, Link::default());
        }
        lane.len += 1;

        let mut link = Link { rank, previous: None, next: None };
        let ends = lane.runs.iter_mut().map(|run| (run.end().0, run));
        if let Some((_, run)) = ends.filter(|&(end, _)| end < rank).max_by_key(|&(end, _)| end) {
            link.previous = Some(run.last);
            self.links[run.last.index()].next = Some(slot);
            run.end_with((rank, slot));
        } else if lane.runs.len() < MOST_RUNS {
            let mut run = Run { first: slot, last: slot, end: (0, 0) };
            run.end_with((rank, slot));
            lane.runs.push(run);
        } else {
            // Otherwise a few rows that wait for years could keep every run closed for as long.
            let highest = lane.runs.iter().map(Run::end).max().expect("there are runs");
            self.unlink(lane, highest.1);
            lane.others.extend([highest, (rank, slot)]);
        }
        self.links[slot.index()] = link;
    }

    pub(crate) fn remove(&mut self, lane: &mut Lane, slot: Slot) {
        lane.len -= 1;
        self.unlink(lane, slot);
    }

    fn unlink(&mut self, lane: &mut Lane, slot: Slot) {
        let Link { rank, previous, next } = &mut self.links[slot.index()];
        let (rank, previous, next) = (*rank, previous.take(), next.take());
        if let Some(previous) = previous {
            self.links[previous.index()].next = next;
        }
        if let Some(next) = next {
            self.links[next.index()].previous = previous;
        }
        if previous.is_some() && next.is_some() {
            return;
        }

        let Some(run) = lane.runs.iter().position(|run| run.first == slot || run.last == slot) else {
            return assert!(lane.others.remove(&(rank, slot)), "the row is in this lane");
        };
        match (previous, next) {
            (Some(previous), _) => lane.runs[run].end_with(self.ranked(previous)),
            (None, Some(next)) => lane.runs[run].first = next,
            (None, None) => _ = lane.runs.swap_remove(run),
        }
    }

    pub(crate) fn first(&self, lane: &Lane) -> Option<(Rank, Slot)> {
        lane.runs.iter().map(|run| self.ranked(run.first)).chain(lane.others.first().copied()).min()
    }

    pub(crate) fn last(&self, lane: &Lane) -> Option<(Rank, Slot)> {
        lane.runs.iter().map(Run::end).chain(lane.others.last().copied()).max()
    }

    /// The lane's last rows, the very last first.
    pub(crate) fn late_rows(&self, lane: &Lane, count: usize) -> impl Iterator<Item = Slot> {
        let mut cursors = SmallVec::<[_; MOST_RUNS]>::from_iter(lane.runs.iter().map(Run::end));
        let mut others = lane.others.iter().rev().copied().peekable();
        let rows = iter::from_fn(move || match (0..cursors.len()).max_by_key(|&run| cursors[run]) {
            Some(run) if others.peek().is_none_or(|&other| other < cursors[run]) => {
                let (_, slot) = cursors[run];
                match self.links[slot.index()].previous {
                    Some(previous) => cursors[run] = self.ranked(previous),
                    None => _ = cursors.swap_remove(run),
                }
                Some(slot)
            }
            _ => others.next().map(|(_, slot)| slot),
        });
        rows.take(count)
    }

    /// The lane's rows in order.
    pub(crate) fn iter(&self, lane: &Lane) -> impl Iterator<Item = (Rank, Slot)> {
        let mut cursors = [None; MOST_RUNS];
        for (cursor, run) in cursors.iter_mut().zip(&lane.runs) {
            *cursor = Some(run.first);
        }
        let mut others = lane.others.iter().copied().peekable();
        iter::from_fn(move || {
            let heads = cursors[..lane.runs.len()].iter_mut().filter_map(|at| Some((self.ranked((*at)?), at)));
            match heads.min_by_key(|&(head, _)| head) {
                Some((head, cursor)) if others.peek().is_none_or(|&other| head < other) => {
                    *cursor = self.links[head.1.index()].next;
                    Some(head)
                }
                _ => others.next(),
            }
        })
    }
}
