//! Order and concurrency by key.
//!
//! The jobs that share a key wait in its `line`, in the order in which they were saved or, if delayed, fall due. The first
//! that is due becomes ready once fewer than its limit *hold* the key, and holds it from then until it is final. Only one job
//! of a key is ever ready without having started, so neither priorities nor queues can change their order.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use gavel_types::{KeyId, Kind};
use rpds::RedBlackTreeMapSync;
use serde::{Deserialize, Serialize};

use super::{
    Job, Phase,
    line::{First, Location, Place},
};
use crate::{
    State,
    collections::{Rank, Row, Rows, Slot, Table},
    encoding::JobView,
    queues::Clock,
    restoration::NEVER,
};

/// A key that some job holds or waits for. Those jobs may be on the shelf, so this is not rebuilt from them.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct KeyRow {
    id: KeyId,
    /// Lines are numbered in the order in which they began.
    line: u64,
    /// The jobs in its line, due or not.
    waiting: u64,
    holders: u32,
    /// One of the holders has yet to start.
    has_unstarted: bool,
}

/// What a snapshot holds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ConcurrencyRows {
    keys: Table<KeyRow>,
    lines_begun: u64,
    unapplied: RedBlackTreeMapSync<KeyId, KeyId>,
}

#[derive(Debug, Default)]
pub(crate) struct ConcurrencyKeys {
    keys: Rows<KeyRow>,
    lines_begun: u64,
    /// For each transaction that has completed a job, the key that it holds until every shard has applied it.
    unapplied: RedBlackTreeMapSync<KeyId, KeyId>,
    /// The jobs in memory that wait in some line.
    pub(super) in_line: BTreeMap<Place, Slot>,
    /// Those among them that a restore holds, again, by when they are due.
    pub(super) held_in_line: BTreeSet<Place>,
    /// By [`Clock`], the timers of the jobs in memory that hold keys.
    pub(super) holders_timers: [BTreeMap<Rank, Slot>; 2],
}

/// What a job is to its key.
#[derive(Clone, Copy)]
pub(super) enum KeyUse {
    Waiting,
    Unstarted,
    Started,
}

impl ConcurrencyRows {
    /// The same on every replica.
    pub(crate) fn in_order(&self) -> impl Serialize {
        let keys = BTreeMap::from_iter(self.keys.iter().map(|(_, key)| (key.serial(), key)));
        (keys, self.lines_begun, &self.unapplied)
    }
}

impl ConcurrencyKeys {
    pub(crate) fn rows(&self) -> ConcurrencyRows {
        let Self { keys, lines_begun, unapplied, in_line: _, held_in_line: _, holders_timers: _ } = self;
        ConcurrencyRows { keys: keys.table().clone(), lines_begun: *lines_begun, unapplied: unapplied.clone() }
    }

    pub(super) fn restore(ConcurrencyRows { keys, lines_begun, unapplied }: ConcurrencyRows) -> Self {
        Self { keys: Rows::restore(keys), lines_begun, unapplied, ..Self::default() }
    }

    /// Counts a new job, and returns its key's line. That must [advance](State::advance_line) once the job has its row.
    pub(super) fn join(&mut self, id: KeyId) -> u64 {
        let slot = self.keys.find(id).unwrap_or_else(|| {
            self.lines_begun += 1;
            self.keys.insert(KeyRow { id, line: self.lines_begun, waiting: 0, holders: 0, has_unstarted: false })
        });
        self.keys[slot].waiting += 1;
        self.keys[slot].line
    }

    pub(super) fn line_of(&self, id: KeyId) -> u64 {
        self.keys.get(id).expect("a key that is in use has a row").line
    }

    pub(super) fn has_room(&self, id: KeyId, limit: u32) -> bool {
        self.keys.get(id).is_some_and(|key| !key.has_unstarted && key.holders < limit)
    }

    /// `None` unless the job has a key, and has yet to take it.
    #[inline]
    pub(super) fn place_of(&self, job: &Job) -> Option<Place> {
        match (&job.phase, job.has_controls) {
            (_, false) => None,
            (Phase::Blocked(place, _), _) => Some(*place),
            _ => job.awaited_key().map(|id| job.place_in(self.line_of(id))),
        }
    }

    #[inline]
    pub(super) fn enter_line(&mut self, job: &Job, slot: Slot) {
        if let Some(place) = self.place_of(job) {
            self.in_line.insert(place, slot);
        } else if let Some((clock, rank)) = job.timer_as_holder() {
            self.holders_timers[clock as usize].insert(rank, slot);
        }
    }

    #[inline]
    pub(super) fn leave_line(&mut self, job: &Job) {
        if let Some(place) = self.place_of(job) {
            self.in_line.remove(&place);
        } else if let Some((clock, rank)) = job.timer_as_holder() {
            self.holders_timers[clock as usize].remove(&rank);
        }
    }

    pub(super) fn held_by_transactions(&self) -> impl Iterator<Item = KeyId> {
        self.unapplied.values().copied()
    }

    /// By [`KeyUse`].
    pub(super) fn counts(&self) -> BTreeMap<KeyId, [u64; 3]> {
        let counts = |key: &KeyRow| {
            let unstarted = u64::from(key.has_unstarted);
            (key.id, [key.waiting, unstarted, u64::from(key.holders) - unstarted])
        };
        self.keys.table().iter().map(|(_, key)| counts(key)).collect()
    }

    /// For a key that a job holds already. It is given back as by a job that has started.
    pub(super) fn add_holder(&mut self, id: KeyId) {
        self.key_mut(id).holders += 1;
    }

    fn key_mut(&mut self, id: KeyId) -> &mut KeyRow {
        let slot = self.keys.find(id).expect("a key that is in use has a row");
        &mut self.keys[slot]
    }
}

impl JobView<'_> {
    #[inline]
    pub(super) fn concurrency_id(&self) -> Option<KeyId> {
        self.concurrency().map(|(key, _)| KeyId::as_written(Kind::Job, key.as_str()))
    }
}

impl Job {
    #[inline]
    pub(super) fn concurrency_id(&self) -> Option<KeyId> {
        if self.has_controls { self.view().concurrency_id() } else { None }
    }

    #[inline]
    pub(super) fn key_use(&self) -> Option<(KeyId, KeyUse)> {
        let id = self.concurrency_id()?;
        if self.attempts > 0 {
            return Some((id, KeyUse::Started));
        }
        Some((
            id,
            if matches!(self.phase, Phase::Ready | Phase::Offered { .. }) {
                KeyUse::Unstarted
            } else {
                KeyUse::Waiting
            },
        ))
    }

    /// For a job that is in no line: the timer that it waits for while it holds a key.
    #[inline]
    fn timer_as_holder(&self) -> Option<(Clock, Rank)> {
        self.concurrency_id()?;
        match self.phase {
            Phase::Delayed { until } if until != NEVER => Some((Clock::Log, Rank::by_time(until, self.serial))),
            Phase::Scheduled { at } => Some((Clock::Wall, Rank::by_wall(at, self.serial))),
            _ => None,
        }
    }

    /// The key in whose line it is.
    pub(crate) fn awaited_key(&self) -> Option<KeyId> {
        if let (id, KeyUse::Waiting) = self.key_use()? { Some(id) } else { None }
    }
}

impl State {
    /// How many concurrency keys are held or waited for.
    pub fn concurrency_keys(&self) -> usize {
        self.jobs.concurrency.keys.len()
    }

    /// Makes the first job in line ready if it may be, and forgets a key that is no longer in use.
    pub(crate) fn advance_line(&mut self, id: KeyId) {
        let Some(key_slot) = self.jobs.concurrency.keys.find(id) else { return };
        let key = self.jobs.concurrency.keys[key_slot];
        if key.waiting == 0 && key.holders == 0 {
            self.jobs.concurrency.keys.remove(key_slot);
        } else if let Some(slot) = self.next_to_hold(&key) {
            let key = &mut self.jobs.concurrency.keys[key_slot];
            key.waiting -= 1;
            key.holders += 1;
            key.has_unstarted = true;
            self.set_phase(slot, Phase::Ready);
        }
    }

    /// The job that may take the key now. If that is on the shelf, its page is asked for instead.
    fn next_to_hold(&mut self, key: &KeyRow) -> Option<Slot> {
        if key.has_unstarted || key.waiting == 0 {
            return None;
        }
        let First { member, location, is_urgent } = self.first_in_line(key.line)?;
        // Otherwise its timer comes here again, in its turn among its queue's.
        let is_awaited = member.fell_due.is_some() || is_urgent;
        if is_awaited && self.waits_for_reopening(member) {
            return None;
        }
        let has_room = key.holders < member.limit;
        match location {
            Location::Memory(slot) => {
                let is_held =
                    matches!(self.jobs.rows[slot].phase, Phase::Held { .. } | Phase::Delayed { until: NEVER });
                (is_awaited && has_room && !is_held).then_some(slot)
            }
            Location::Shelf(page) => {
                if is_awaited {
                    self.jobs.shelf.want_for_line(page, has_room);
                }
                None
            }
        }
    }

    /// Asks again for the pages that lines wait for, which a snapshot does not say.
    pub(super) fn want_pages_of_lines(&mut self) {
        for (_, key) in self.jobs.concurrency.keys.table().clone().iter() {
            self.next_to_hold(key);
        }
    }

    pub(super) fn advance_all_lines(&mut self) {
        let keys = BTreeMap::from_iter(self.jobs.concurrency.keys.table().iter().map(|(_, key)| (key.line, key.id)));
        keys.into_values().for_each(|id| self.advance_line(id));
    }

    /// Follows the first start of a job with this key.
    pub(super) fn note_key_started(&mut self, id: KeyId) {
        self.jobs.concurrency.key_mut(id).has_unstarted = false;
        self.advance_line(id);
    }

    pub(super) fn leave_key(&mut self, id: KeyId, key_use: KeyUse) {
        let key = self.jobs.concurrency.key_mut(id);
        match key_use {
            KeyUse::Waiting => key.waiting -= 1,
            KeyUse::Started => key.holders -= 1,
            KeyUse::Unstarted => {
                key.holders -= 1;
                key.has_unstarted = false;
            }
        }
        self.advance_line(id);
    }

    /// Has the transaction that completes this job hold its key, so that the next job finds the transaction's rows.
    pub(super) fn pass_key_to(&mut self, transaction: KeyId, job: Slot) {
        if let Some(id) = self.jobs.rows[job].concurrency_id() {
            self.jobs.concurrency.key_mut(id).holders += 1;
            self.jobs.concurrency.unapplied.insert_mut(transaction, id);
        }
    }

    /// Every shard has applied the transaction.
    #[inline]
    pub(crate) fn release_key_of(&mut self, transaction: KeyId) {
        let unapplied = &mut self.jobs.concurrency.unapplied;
        if !unapplied.is_empty()
            && let Some(&id) = unapplied.get(&transaction)
        {
            unapplied.remove_mut(&transaction);
            self.leave_key(id, KeyUse::Started);
        }
    }
}

impl Row for KeyRow {
    fn id(&self) -> KeyId {
        self.id
    }

    fn serial(&self) -> u64 {
        self.line
    }

    fn body(&self) -> Option<&Bytes> {
        None
    }

    fn body_mut(&mut self) -> Option<&mut Bytes> {
        None
    }
}
