//! The promises about the log: one leader in an epoch, one entry at an index, and nothing used before it is safe.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gavel_core::{
    BootId, Epoch, Index, KeyId, Kind, Position, Record,
    consensus::{Entry, Roster},
    state::{Applied, Batch, Image, State},
};
use gavel_proto::reply::Body;

use super::shelf::ShelfReferee;
use crate::{group, machine::Running};

#[derive(Default)]
pub(crate) struct LogReferee {
    founders: Roster,
    leaders: BTreeMap<Epoch, usize>,
    /// When each transaction first met an election or a stall while it was undecided, plus the later ones' lengths.
    pub(super) timeouts_from: BTreeMap<KeyId, Duration>,
    /// A bit for each machine that has ever synced the entry.
    synced: BTreeMap<Position, u8>,
    /// Each entry that anybody has applied, with the digest of the state after it.
    committed: Vec<(Entry, [u8; 32])>,
    /// A state that has seen every entry, and never a snapshot.
    pub(crate) model: State,
    pub(crate) finished: BTreeMap<KeyId, Record>,
    pub(crate) shelf: ShelfReferee,
    /// The keys that were in the log of a cluster that has been lost. Shards may still be owed their decisions.
    pub(super) lost_keys: BTreeSet<KeyId>,
}

/// What applying a batch to the model did.
pub(super) struct AppliedBatch {
    pub(super) position: Position,
    pub(super) batch: Batch,
    pub(super) applied: Applied,
    pub(super) row_accesses: u64,
}

impl LogReferee {
    pub(super) fn new(replicas: usize) -> Self {
        Self { founders: group::founders(replicas), model: State::restore(Image::of_empty_log()), ..Self::default() }
    }

    pub(crate) fn roster(&self) -> &Roster {
        self.model.roster().unwrap_or(&self.founders)
    }

    pub(crate) fn epochs(&self) -> usize {
        self.leaders.len()
    }

    pub(crate) fn note_synced(&mut self, machine: usize, entry: Position) {
        *self.synced.entry(entry).or_default() |= 1 << machine;
    }

    pub(crate) fn latest_epoch(&self) -> Epoch {
        self.leaders.last_key_value().map(|(&epoch, _)| epoch).unwrap_or_default()
    }

    /// Forgets the entries after a backup, and carries on from what restoring the backup has made of it.
    pub(super) fn continue_from(&mut self, restored: Image, finished: BTreeMap<KeyId, Record>) {
        self.committed.truncate(restored.position().index.0 as usize);
        let (_, digest) = self.committed.last_mut().expect("a backup holds an entry");
        *digest = restored.digest();
        self.model = State::restore(restored);
        self.finished = finished;
        self.shelf.note_restore(&self.model);
    }

    /// Returns what the entry did, if it is a batch that no replica had applied before.
    pub(super) fn note_applied(&mut self, entry: &Entry) -> Option<AppliedBatch> {
        let index = entry.position.index;
        if let Some((first, _)) = self.committed.get(index.0 as usize - 1) {
            let positions = (first.position, entry.position);
            assert!(first == entry, "one entry must be committed at each index, not {positions:?}");
            return None;
        }
        let copies = self.synced.get(&entry.position).copied().unwrap_or_default();
        assert!(
            entry
                .roster()
                .as_ref()
                .unwrap_or(self.roster())
                .has_majority(|voter| copies >> group::machine(voter) & 1 == 1),
            "saved must mean durable on a majority, and {:?} is on {copies:b}",
            entry.position
        );
        let batch = Batch::decode(&entry.data).ok().inspect(|batch| self.shelf.check_returns(batch));
        let mut applied = Applied::default();
        let accesses_before = State::row_accesses();
        self.model.apply(entry, BootId(0), &mut applied);
        let row_accesses = State::row_accesses() - accesses_before;
        for (id, record) in &Vec::from_iter(applied.finished.records()) {
            assert!(self.finished.insert(*id, record.clone()).is_none(), "a key must never run twice, and {id:?} has");
        }
        self.committed.push((entry.clone(), self.model.image().digest()));
        self.shelf.note_applied(&applied.finished, &self.model);
        let batch = batch?;
        self.shelf.check_places(&batch, &applied.finished, &self.model, &self.finished);
        Some(AppliedBatch { position: entry.position, batch, applied, row_accesses })
    }

    pub(crate) fn inspect(&mut self, machine: usize, replica: Running, compare_state: bool) {
        if let Some(term) = replica.leads() {
            let leader = *self.leaders.entry(term).or_insert(machine);
            assert_eq!(leader, machine, "epoch {term} must have one leader");
        }
        let Index(applied) = replica.state().applied();
        if compare_state && applied > 0 {
            let (_, digest) = &self.committed[applied as usize - 1];
            assert!(
                replica.state().image().digest() == *digest,
                "replicas must agree, and {machine} differs at {applied}"
            );
        }
    }

    /// Checks a reply as it leaves a replica.
    pub(crate) fn check_committed(&self, reply: &Body) {
        let (epoch, kind, keys): (_, _, Vec<_>) = match reply {
            Body::Deliveries(work) => {
                (work.epoch, Kind::Transaction, work.items.iter().map(|it| &it.transaction_key).collect())
            }
            Body::Assignments(work) => (work.epoch, Kind::Job, work.dispatches.iter().map(|it| &it.job_key).collect()),
            _ => return,
        };
        assert!(epoch <= self.model.epoch().0, "work must carry an epoch that has been opened");
        for key in keys {
            let id = KeyId::new(kind, key);
            let was_committed = self.has(id) || (kind == Kind::Transaction && self.lost_keys.contains(&id));
            assert!(was_committed, "participants must never be sent uncommitted work, and {key} is");
        }
    }

    pub(crate) fn has(&self, id: KeyId) -> bool {
        self.model.open(id).is_some() || self.finished.contains_key(&id) || self.shelf.find(&self.model, id).is_some()
    }
}
