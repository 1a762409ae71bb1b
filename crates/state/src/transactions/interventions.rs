//! What an operator's abort, and the removal of a shard, do to open transactions. Neither changes a decision.

use gavel_types::{AbortCause, Actor, Decision, KeyId, Sequence};

use super::{PartRef, Phase, Stage, Transaction, Transactions};
use crate::{DeliveryKind, ShardId, State, UnappliedPart, collections::Slot};

impl Transaction {
    /// See [`TransactionStatus::written_off`](gavel_types::TransactionStatus::written_off). An abort loses nothing.
    pub(super) fn written_off_parts(&self) -> u64 {
        let bits = self.parts.iter().rev().fold(0, |bits, part| bits << 1 | u64::from(part.stage == Stage::WrittenOff));
        if bits != 0 && self.decision() == Some(Decision::Commit) { bits } else { 0 }
    }
}

impl Transactions {
    /// The part, if it has committed or, since a restore, may have.
    pub(crate) fn unapplied(&self, at: PartRef) -> Option<UnappliedPart> {
        let row = &self.rows[at.slot];
        let is_in_doubt = row.phase.is_in_doubt();
        let part = || UnappliedPart { transaction: row.key.clone(), number: row.part(at).prepare, is_in_doubt };
        (is_in_doubt || row.decision() == Some(Decision::Commit)).then(part)
    }

    /// The shard and the number of each part of an open transaction that is unfinished, and whether its shard owes it.
    pub(crate) fn unfinished_parts(&self, id: KeyId) -> impl Iterator<Item = (ShardId, Sequence, bool)> {
        let parts = self.rows.get(id).into_iter().flat_map(|row| &row.parts);
        parts.filter(|part| !part.is_applied()).map(|part| (part.shard(), part.prepare, part.is_owed()))
    }
}

impl State {
    pub(crate) fn abort_for_operator(&mut self, id: KeyId, by: Option<Actor>) -> Result<(), String> {
        let Some(slot) = self.transactions.rows.find(id) else { return Ok(()) };
        let Transaction { key, phase, .. } = &self.transactions.rows[slot];
        if phase.is_in_doubt() {
            return Err(format!(
                "{key:?} is in doubt since a restore, and a shard may have committed it; see `gavel cluster doubts`, \
                 and decide it with `gavel cluster settle`"
            ));
        }
        if self.abort_if_voting(slot, AbortCause::Operator)
            && let Some(actor) = by
        {
            self.record_actor(id, actor);
        }
        Ok(())
    }

    /// Returns whether it was aborted for this cause. A no that has been counted already is the truer one.
    fn abort_if_voting(&mut self, slot: Slot, cause: AbortCause) -> bool {
        let Phase::Voting(voting) = &self.transactions.rows[slot].phase else { return false };
        let is_refused = voting.has_no;
        self.decide(slot, Decision::Abort(if is_refused { AbortCause::Refused } else { cause }));
        !is_refused
    }

    /// Stops waiting for a part whose shard has been removed. Returns how many steps that took.
    pub(crate) fn write_off_removed_part(&mut self, at: PartRef) -> usize {
        let is_stray = self.transactions.is_stray(at);
        self.abort_if_voting(at.slot, AbortCause::ShardRemoved);

        let name = self.transactions.doubt_name(&self.transactions.rows[at.slot]);
        let transaction = &mut self.transactions.rows[at.slot];
        let (id, steps, decision) = (transaction.id, transaction.steps(), transaction.decision());
        let part = &mut transaction.parts[usize::from(at.position)];
        let shard = part.shard();
        if part.is_owed() {
            self.shards.discharge(shard, part.share_of(transaction.bytes));
        }
        if let Some(number) = part.decision().filter(|_| part.stage == Stage::Open) {
            self.shards.remove_delivery(shard, number, DeliveryKind::Decision);
        }
        self.shards.remove_delivery(shard, part.prepare, DeliveryKind::Prepare);

        if decision.is_none() {
            self.transactions.doubts.restage(&name, is_stray, part, Stage::WrittenOff);
            self.settle_if_certain(&name);
            return steps;
        }
        part.stage = Stage::WrittenOff;
        // Only a commit holds jobs. They are lost before the transaction's retirement could release them.
        self.lose_jobs_of(id, self.shards.name(shard).clone());
        self.retire_if_applied(at.slot);
        steps
    }
}
