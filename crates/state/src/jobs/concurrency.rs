//! Order and concurrency by key.
//!
//! The jobs that share a key form a *line*, in the order in which they were saved or, if delayed, fell due. The first in
//! line becomes ready once fewer than its limit *hold* the key, and holds it from then until it is final. Only one job
//! of a key is ever ready without having started, so neither priorities nor queues can change their order.

use std::{collections::BTreeMap, num::NonZeroU64};

use bytes::Bytes;
use gavel_types::{KeyId, Kind};
use rpds::RedBlackTreeMapSync;
use serde::{Deserialize, Serialize};

use super::{Job, Phase};
use crate::{
    State,
    collections::{Rank, Row, Rows, Slot, Table},
    encoding::JobView,
};

/// A job's place among all that wait for keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Place {
    pub(super) line: NonZeroU64,
    position: u64,
}

/// A key that some job holds or waits for. Those jobs may be on the shelf, so this is not rebuilt from them.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct KeyRow {
    id: KeyId,
    /// The place of the next job to join.
    end: Place,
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
}

/// What a job is to its key.
#[derive(Clone, Copy)]
pub(super) enum KeyUse {
    Waiting,
    Unstarted,
    Started,
}

impl Place {
    pub(super) fn rank(self) -> Rank {
        Rank::in_group(self.line.get(), self.position)
    }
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
        let Self { keys, lines_begun, unapplied, in_line: _ } = self;
        ConcurrencyRows { keys: keys.table().clone(), lines_begun: *lines_begun, unapplied: unapplied.clone() }
    }

    pub(super) fn restore(ConcurrencyRows { keys, lines_begun, unapplied }: ConcurrencyRows) -> Self {
        Self { keys: Rows::restore(keys), lines_begun, unapplied, in_line: BTreeMap::new() }
    }

    /// The job must take the place next, and its line then [advance](State::advance_line).
    pub(super) fn join(&mut self, id: KeyId) -> Place {
        let slot = self.keys.find(id).unwrap_or_else(|| {
            let end = Place { line: NonZeroU64::MIN.saturating_add(self.lines_begun), position: 0 };
            self.lines_begun += 1;
            self.keys.insert(KeyRow { id, end, waiting: 0, holders: 0, has_unstarted: false })
        });
        let key = &mut self.keys[slot];
        let place = key.end;
        key.end.position += 1;
        key.waiting += 1;
        place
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

    pub(super) fn concurrency_limit(&self) -> u32 {
        self.view().concurrency().expect("only a job with a key is in a line").1
    }

    /// `None` unless it has joined a key's line.
    #[inline]
    pub(super) fn key_use(&self) -> Option<(KeyId, KeyUse)> {
        let id = self.concurrency_id()?;
        if self.attempts > 0 {
            return Some((id, KeyUse::Started));
        }
        match self.phase {
            Phase::Ready => Some((id, KeyUse::Unstarted)),
            Phase::Blocked(_) | Phase::Held { place: Some(_), .. } => Some((id, KeyUse::Waiting)),
            _ => None,
        }
    }
}

impl State {
    /// How many concurrency keys are held or waited for.
    pub fn concurrency_keys(&self) -> usize {
        self.jobs.concurrency.keys.len()
    }

    /// Makes the first job in line ready if it may be, and forgets a key that is no longer in use.
    pub(super) fn advance_line(&mut self, id: KeyId) {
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
        let start = Place { position: 0, ..key.end };
        let first = self.jobs.concurrency.in_line.range(start..key.end).next();
        let ahead_of_first = start..=first.map_or(key.end, |(&place, _)| place);
        if self.jobs.shelf.awaits_page(ahead_of_first, key.holders) {
            return None;
        }

        let (_, &slot) = first?;
        let job = &self.jobs.rows[slot];
        (matches!(job.phase, Phase::Blocked(_)) && key.holders < job.concurrency_limit()).then_some(slot)
    }

    /// Asks again for the pages that lines wait for, which a snapshot does not say.
    pub(super) fn want_pages_of_lines(&mut self) {
        for (_, key) in self.jobs.concurrency.keys.table().clone().iter() {
            assert_eq!(self.next_to_hold(key), None, "a line advances as soon as it can");
        }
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
        self.end.line.get()
    }

    fn body(&self) -> Option<&Bytes> {
        None
    }

    fn body_mut(&mut self) -> Option<&mut Bytes> {
        None
    }
}
