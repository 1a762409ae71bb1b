//! What the rest of the state, and its callers, may read of open transactions.

use std::time::Duration;

use gavel_types::{Decision, Few, Key, KeyId, LogTime, Milestone, Name, Status, TransactionStatus, UnixMillis};

use super::{
    PartRef, Transactions,
    row::{Phase, Transaction},
};
use crate::{
    Awaited, Delivery, DeliveryKind, Open, OpenTransaction, Progress, ROW_BYTES, State, Step,
    collections::{Slot, prefetch_line},
};

impl Transactions {
    pub(crate) fn open(&self, id: KeyId) -> Option<Open> {
        let transaction = self.rows.get(id)?;
        let milestone = if transaction.decision().is_some() { Milestone::Underway } else { Milestone::Saved };
        Some(Open { fingerprint: transaction.fingerprint, milestone })
    }

    pub(crate) fn reserves(&self, job: KeyId) -> bool {
        let body_at = |slot| self.rows.table().peek(slot)?.body_with_jobs();
        let has_job = |slot| body_at(slot).is_some_and(|body| body.jobs().any(|listed| listed.id() == job));
        self.reserved_job_keys.find(job, has_job).is_some()
    }

    pub(crate) fn next_deadline(&self) -> Option<LogTime> {
        self.lanes.first(&self.deadlines).map(|(rank, _)| rank.due())
    }

    pub(crate) fn has_verdicts_to_apply(&self) -> bool {
        self.doubts.has_verdicts_to_apply()
    }

    pub(crate) fn key_of(&self, at: PartRef) -> &Key {
        &self.rows[at.slot].key
    }

    pub(crate) fn is_stray(&self, at: PartRef) -> bool {
        self.rows[at.slot].is_stray()
    }

    /// Since when the part has waited for its own shard, if it does.
    pub(crate) fn owed_since(&self, at: PartRef) -> Option<UnixMillis> {
        let transaction = &self.rows[at.slot];
        transaction.part(at).is_owed().then(|| transaction.waits_since())
    }

    pub(crate) fn issued_at(&self, at: PartRef, kind: DeliveryKind) -> UnixMillis {
        let transaction = &self.rows[at.slot];
        if kind == DeliveryKind::Decision { transaction.waits_since() } else { transaction.saved.at }
    }

    pub(crate) fn prefetch_payload(&self, at: PartRef) {
        if let Some(transaction @ Transaction { phase: Phase::Voting(voting), .. }) = self.rows.table().peek(at.slot)
            && let Some(offset) = transaction.part(at).payload
        {
            prefetch_line(voting.body.part_at(offset).as_ptr());
        }
    }

    /// A prepare is delivered only until the shard has voted.
    #[inline(always)]
    pub(crate) fn delivery(&self, at: PartRef, kind: DeliveryKind, now: LogTime) -> Option<Delivery> {
        let transaction = &self.rows[at.slot];
        let part = transaction.part(at);
        let voting = if let Phase::Voting(voting) = &transaction.phase { Some(voting) } else { None };
        let payload = || Some(voting?.body.payload(part.payload?));
        let (number, step) = match (kind, transaction.decision()) {
            (DeliveryKind::Prepare, _) if part.vote.is_some() => return None,
            (DeliveryKind::Prepare, _) => (part.prepare, payload().map_or(Step::Skip, Step::Prepare)),
            (DeliveryKind::Decision, Some(Decision::Commit)) => (
                part.decision()?,
                transaction.branch().map_or(Step::Commit, |it| Step::CommitBranch(it.text.as_str().into())),
            ),
            (DeliveryKind::Decision, Some(Decision::Abort(_))) => (part.decision()?, Step::Abort),
            (DeliveryKind::Decision, None) => unreachable!("only a decided part has a decision to deliver"),
        };
        Some(Delivery {
            number,
            part: part.prepare,
            transaction: transaction.key.as_str().into(),
            step,
            issued_at: self.issued_at(at, kind),
            vote_within: voting.map_or(Duration::ZERO, |voting| voting.deadline.at.since(now)),
            context: None,
            trace: transaction.trace.clone(),
        })
    }
}

impl State {
    pub(crate) fn transaction_status(&self, id: KeyId) -> Option<TransactionStatus> {
        self.transactions.rows.get(id).map(|transaction| self.describe_open(transaction))
    }

    fn describe_open(&self, transaction: &Transaction) -> TransactionStatus {
        let parts = transaction.parts.iter().map(|part| (self.shards.name(part.shard()).clone(), part.vote.clone()));
        TransactionStatus {
            decision: transaction.decision(),
            epoch: transaction.epoch,
            applied: false,
            written_off: transaction.written_off_parts(),
            parts: parts.collect(),
            jobs: transaction.job_keys.to_vec(),
        }
    }

    /// What the status of an open transaction would hold, found without building it.
    pub fn transaction_status_bytes(&self, id: KeyId) -> Option<usize> {
        let Transaction { parts, job_keys, .. } = self.transactions.rows.get(id)?;
        let parts = parts.iter().map(|part| (self.shards.name(part.shard()), &part.vote));
        Some(TransactionStatus::bytes_of(parts, job_keys))
    }

    pub(crate) fn transaction_progress(&self, id: KeyId) -> Option<Progress> {
        let row = self.transactions.rows.get(id)?;
        let waits_for = match row.phase {
            Phase::InDoubt(_) | Phase::Stray(_) => Awaited::Settlement,
            Phase::Voting(_) | Phase::Decided(..) | Phase::Branches(..) => Awaited::Shards(self.awaited_shards(row)),
        };
        let status = Status::Transaction(self.describe_open(row));
        Some(Progress { status, saved: row.saved, underway: row.waits_since(), waits_for, job: None })
    }

    pub(crate) fn review_transaction(&self, slot: Slot) -> OpenTransaction {
        let row = &self.transactions.rows[slot];
        OpenTransaction {
            key: row.key.clone(),
            saved: row.saved,
            decided: row.decided(),
            is_in_doubt: row.phase.is_in_doubt(),
            waits_for: self.awaited_shards(row),
            id: row.id,
        }
    }

    fn awaited_shards(&self, transaction: &Transaction) -> Few<Name> {
        let is_voting = matches!(transaction.phase, Phase::Voting(_));
        let parts = transaction.parts.iter();
        let owed = parts.filter(|part| part.is_owed() || (is_voting && self.shards.is_suspect(part.shard())));
        let mut names: Few<_> = owed.map(|part| self.shards.name(part.shard()).clone()).collect();
        names.sort_unstable();
        names.dedup();
        names
    }

    /// None once the transaction has been applied.
    pub(crate) fn shards_awaited_by(&self, transaction: KeyId) -> Few<Name> {
        self.transactions.rows.get(transaction).map(|row| self.awaited_shards(row)).unwrap_or_default()
    }

    pub fn open_transactions(&self) -> usize {
        self.transactions.rows.len()
    }

    /// How many are decided, and not yet applied by every shard.
    pub fn undelivered_decisions(&self) -> usize {
        self.transactions.rows.len() - self.transactions.deadlines.len()
    }

    /// Leaves out what shards have listed, which has a bound of its own, and stays if its shard never returns.
    pub(crate) fn submitted_transaction_bytes(&self) -> usize {
        self.transactions.bytes - self.transactions.stray_bytes
    }

    pub(crate) fn stray_bytes(&self) -> usize {
        self.transactions.stray_bytes
    }

    pub fn transaction_bytes(&self) -> usize {
        self.transactions.bytes + self.shards.listed_parts() * ROW_BYTES
    }
}
