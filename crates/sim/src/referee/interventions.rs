//! Only an operator's word aborts a transaction for that cause, and a removal writes off only what was listed.

use std::collections::{BTreeMap, BTreeSet};

use gavel_core::{
    AbortCause, Actor, Decision, Key, KeyId, Status, TransactionStatus, UnixMillis,
    state::{Command, Order, UnappliedPart},
};

use super::{Referee, cost::commands, log::AppliedBatch};

#[derive(Default)]
pub(super) struct InterventionReferee {
    aborts: BTreeSet<KeyId>,
    /// By the actor that the removal names.
    listings: BTreeMap<Actor, Listing>,
}

/// What an operator saw of a shard's parts before removing it.
pub(super) struct Listing {
    pub(super) keys: BTreeSet<Key>,
    /// Their rows. A part that only its shard knew of has an id of its own, and not its key's.
    rows: BTreeSet<KeyId>,
    /// The shard had not said what it holds since a restore.
    pub(super) lacks_inventory: bool,
}

impl Referee {
    /// Returns the actor for a removal that rests on this listing.
    pub(crate) fn note_listing(&mut self, shard: &str, parts: Vec<UnappliedPart>) -> Actor {
        let actor = Actor::from(format!("operator {}", self.interventions.listings.len()));
        let keys = BTreeSet::from_iter(parts.into_iter().map(|part| part.transaction));
        let open = self.log.model.open_transactions_by_age(Some(shard), UnixMillis(u64::MAX));
        let rows = open.filter(|row| keys.contains(&row.key)).map(|row| row.id).collect();
        let lacks_inventory = self.log.model.shards_owing_inventories().any(|name| name == shard);
        self.interventions.listings.insert(actor.clone(), Listing { keys, rows, lacks_inventory });
        actor
    }

    /// The one on which the shard was removed, if it was.
    pub(super) fn listing_of(&self, shard: &str) -> Option<&Listing> {
        self.interventions.listings.get(self.log.model.shard_removal(shard)?.act.by.as_ref()?)
    }

    pub(super) fn check_interventions(&mut self, AppliedBatch { batch, applied, .. }: &AppliedBatch) {
        for command in commands(batch) {
            if let Command::Order(Order::Abort(transaction, _)) = command {
                self.interventions.aborts.insert(transaction);
            }
        }
        for (id, record) in applied.finished.records() {
            if let Status::Transaction(status) = &record.status {
                self.check_ending(id, status);
            }
        }
    }

    fn check_ending(&mut self, id: KeyId, TransactionStatus { decision, parts, written_off, .. }: &TransactionStatus) {
        let listing = parts.iter().find_map(|(shard, _)| self.listing_of(shard));
        if *written_off != 0 {
            assert!(listing.is_some_and(|it| it.rows.contains(&id)), "only a part that was listed must be written off");
            self.count("transactions written off");
        } else if *decision == Some(Decision::Abort(AbortCause::ShardRemoved)) {
            assert!(listing.is_some(), "a shard must have been removed");
            self.count("transactions aborted by removals");
        } else if *decision == Some(Decision::Abort(AbortCause::Operator)) {
            assert!(self.interventions.aborts.contains(&id), "an operator must have asked for the abort");
            self.count("transactions aborted by the operator");
        }
    }
}
