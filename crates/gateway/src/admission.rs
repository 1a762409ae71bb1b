//! The admission queue, where calls wait for room in the home replica's window.
//!
//! It is managed by waiting time and not by length, as in CoDel (Nichols and Jacobson, 2012), with the change that
//! servers usually make: in an overload the newest call goes first (Maurer, "Fail at Scale", 2015). A burst is absorbed
//! in order. A queue that has not emptied for [`QUEUE_INTERVAL`] is an overload: then what is admitted is fresh, and
//! what has waited for [`QUEUE_TARGET`] is refused.
//!
//! Halfway there, reads and writes get lines of their own, which take turns, so that one does not get the other shed.
//! Each token's reads have a line, since anybody may read, and an SDK begins a cancellation with a read.

use std::{
    collections::{BTreeMap, VecDeque},
    iter, mem,
    ops::Bound,
    sync::Arc,
    time::Duration,
};

use crate::{
    call::Call,
    tuning::{OVERDUE_AFTER, QUEUE_INTERVAL, QUEUE_TARGET},
};

type Token = Option<Arc<str>>;
type Calls = Vec<Box<Call>>;

#[derive(Default)]
pub(crate) struct AdmissionQueue {
    /// Every call, oldest first, until they are sorted into the lines. It is not used again until those are empty.
    unsorted: VecDeque<(Duration, Box<Call>, Token)>,
    last_empty_at: Duration,
    writes: Line,
    /// None of them is empty.
    reads: BTreeMap<Token, Line>,
    waiting_reads: usize,
    last_reader: Token,
    /// How many more bytes of reads than of writes have been admitted while both were waiting.
    lead_of_reads: isize,
    /// No call here has been unsaved for longer. One that was taken back from a replica is older than its place shows.
    unsaved_since: Duration,
    /// Added to the interval, because a window frees more slowly across a full network.
    pub(crate) slack: Duration,
}

#[derive(Default)]
struct Line {
    /// Oldest first, each with when it joined.
    calls: VecDeque<(Duration, Box<Call>)>,
    last_empty_at: Duration,
}

impl AdmissionQueue {
    pub(crate) fn len(&self) -> usize {
        self.unsorted.len() + self.writes.calls.len() + self.waiting_reads
    }

    pub(crate) fn push(&mut self, call: Box<Call>, token: impl FnOnce() -> Token, now: Duration) {
        let token = call.is_read.then(token).flatten();
        self.unsaved_since = self.unsaved_since.min(call.unsaved_since);
        if self.len() == 0 {
            self.last_empty_at = now;
        } else if self.unsorted.is_empty() {
            return self.line_up((now, call, token), now);
        }
        self.unsorted.push_back((now, call, token));
    }

    fn sort_if_standing(&mut self, now: Duration) {
        while now > self.last_empty_at + QUEUE_INTERVAL / 2
            && let Some(waiting) = self.unsorted.pop_front()
        {
            self.line_up(waiting, self.last_empty_at);
        }
    }

    fn line_up(&mut self, (joined_at, call, token): (Duration, Box<Call>, Token), last_empty_at: Duration) {
        self.waiting_reads += usize::from(call.is_read);
        let line = if call.is_read { self.reads.entry(token).or_default() } else { &mut self.writes };
        if line.calls.is_empty() {
            line.last_empty_at = last_empty_at;
        }
        line.calls.push_back((joined_at, call));
    }

    fn lines(&self) -> impl Iterator<Item = &Line> {
        self.reads.values().chain([&self.writes])
    }

    pub(crate) fn is_shedding(&self, now: Duration) -> bool {
        self.lines().any(|line| line.is_shedding(now, self.slack))
    }

    /// How long the oldest call has waited.
    pub(crate) fn delay(&self, now: Duration) -> Duration {
        let unsorted = self.unsorted.front().map(|&(joined_at, ..)| now - joined_at);
        self.lines().map(|line| line.delay(now)).chain(unsorted).max().unwrap_or_default()
    }

    /// The next call to forward.
    pub(crate) fn admit(&mut self, now: Duration) -> Option<Box<Call>> {
        self.sort_if_standing(now);
        if let Some((_, call, _)) = self.unsorted.pop_front() {
            return Some(call);
        }
        if self.reads.is_empty() || self.writes.calls.is_empty() {
            self.lead_of_reads = 0;
            return self.writes.admit(now, self.slack).or_else(|| self.admit_read(now));
        }
        let call = if self.lead_of_reads < 0 { self.admit_read(now) } else { self.writes.admit(now, self.slack) }?;
        self.lead_of_reads += if call.is_read { call.bytes as isize } else { -(call.bytes as isize) };
        Some(call)
    }

    fn admit_read(&mut self, now: Duration) -> Option<Box<Call>> {
        let later = self.reads.range((Bound::Excluded(&self.last_reader), Bound::Unbounded));
        self.last_reader = later.chain(&self.reads).next()?.0.clone();
        let line = self.reads.get_mut(&self.last_reader)?;
        let call = line.admit(now, self.slack);
        if line.calls.is_empty() {
            self.reads.remove(&self.last_reader);
        }
        self.waiting_reads -= 1;
        call
    }

    /// The calls to refuse for having waited too long.
    pub(crate) fn shed(&mut self, now: Duration) -> Calls {
        self.sort_if_standing(now);
        let mut overdue = Vec::new();
        self.reads.retain(|_, line| {
            overdue.extend(iter::from_fn(|| line.shed(now, self.slack)));
            !line.calls.is_empty()
        });
        self.waiting_reads -= overdue.len();
        overdue.extend(iter::from_fn(|| self.writes.shed(now, self.slack)));
        overdue
    }

    /// Removes the calls that have been unsaved for [`OVERDUE_AFTER`], wherever they stand.
    pub(crate) fn take_overdue(&mut self, now: Duration) -> Calls {
        let mut overdue = Vec::new();
        if now <= self.unsaved_since + OVERDUE_AFTER {
            return overdue;
        }
        self.unsaved_since = now;
        let mut keep = |call: Box<Call>| {
            if now > call.unsaved_since + OVERDUE_AFTER {
                overdue.push(call);
                return None;
            }
            self.unsaved_since = self.unsaved_since.min(call.unsaved_since);
            Some(call)
        };
        let unsorted = mem::take(&mut self.unsorted).into_iter();
        self.unsorted = unsorted.filter_map(|(at, call, token)| Some((at, keep(call)?, token))).collect();
        for Line { calls, .. } in self.reads.values_mut().chain([&mut self.writes]) {
            *calls = mem::take(calls).into_iter().filter_map(|(at, call)| Some((at, keep(call)?))).collect();
        }
        self.reads.retain(|_, line| !line.calls.is_empty());
        self.waiting_reads = self.reads.values().map(|line| line.calls.len()).sum();
        overdue
    }
}

impl Line {
    fn is_shedding(&self, now: Duration, slack: Duration) -> bool {
        !self.calls.is_empty() && now > self.last_empty_at + QUEUE_INTERVAL + slack
    }

    fn delay(&self, now: Duration) -> Duration {
        self.calls.front().map_or(Duration::ZERO, |&(joined_at, _)| now - joined_at)
    }

    fn admit(&mut self, now: Duration, slack: Duration) -> Option<Box<Call>> {
        let next = if self.is_shedding(now, slack) { self.calls.pop_back() } else { self.calls.pop_front() };
        next.map(|(_, call)| call)
    }

    fn shed(&mut self, now: Duration, slack: Duration) -> Option<Box<Call>> {
        let is_overdue = self.is_shedding(now, slack) && self.delay(now) > QUEUE_TARGET;
        self.calls.pop_front_if(|_| is_overdue).map(|(_, call)| call)
    }
}
