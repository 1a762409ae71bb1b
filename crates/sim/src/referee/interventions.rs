//! Only an operator's word aborts a transaction for that cause, and a removal writes off only what was listed.

use std::collections::{BTreeMap, BTreeSet};

use gavel_core::{
    AbortCause, Actor, Decision, Fingerprint, KeyId, Kind, Status, TransactionStatus,
    state::{Command, Order, UnappliedPart},
};

use super::{Referee, cost::commands, log::AppliedBatch};

#[derive(Default)]
pub(super) struct InterventionReferee {
    aborts: BTreeSet<KeyId>,
    /// The transactions in each listing of a shard's parts, by the actor that its removal names.
    listings: BTreeMap<Actor, BTreeSet<KeyId>>,
}

impl Referee {
    /// Returns the actor for a removal that rests on this listing.
    pub(crate) fn note_listing(&mut self, parts: Vec<UnappliedPart>) -> Actor {
        let actor = Actor::from(format!("operator {}", self.interventions.listings.len()));
        let ids = parts.iter().map(|part| KeyId::new(Kind::Transaction, &part.transaction));
        self.interventions.listings.insert(actor.clone(), ids.collect());
        actor
    }

    pub(super) fn check_interventions(&mut self, AppliedBatch { batch, applied, .. }: &AppliedBatch) {
        for command in commands(batch) {
            if let Command::Order(Order::Abort(transaction, _)) = command {
                self.interventions.aborts.insert(transaction);
            }
        }
        for (id, record) in applied.finished.records() {
            if let Status::Transaction(status) = &record.status {
                // A part that only its shard knew of is on record under an id of its own.
                self.check_ending(id, record.fingerprint == Fingerprint::NONE, status);
            }
        }
    }

    fn check_ending(
        &mut self,
        id: KeyId,
        is_stray: bool,
        TransactionStatus { decision, parts, written_off, .. }: &TransactionStatus,
    ) {
        let removal = parts.iter().find_map(|(shard, _)| self.log.model.shard_removal(shard));
        let listing = removal.and_then(|removal| self.interventions.listings.get(removal.act.by.as_ref()?));
        if *written_off != 0 {
            let is_its = |listed: &KeyId| if is_stray { self.log.lost_keys.contains(listed) } else { *listed == id };
            assert!(listing.is_some_and(|it| it.iter().any(is_its)), "only a part that was listed must be written off");
            self.count("transactions written off");
        } else if *decision == Some(Decision::Abort(AbortCause::ShardRemoved)) {
            assert!(removal.is_some(), "a shard must have been removed");
            self.count("transactions aborted by removals");
        } else if *decision == Some(Decision::Abort(AbortCause::Operator)) {
            assert!(self.interventions.aborts.contains(&id), "an operator must have asked for the abort");
            self.count("transactions aborted by the operator");
        }
    }
}
