//! Transactions whose parts are branches, which the caller has prepared in the shards' databases.
//!
//! The entry that saves one commits it. A shard that finds a branch left prepared asks for its name to be *doomed*,
//! and whichever of the two comes first in the log stands. The name is held by the row until every shard has
//! acknowledged the commit, and is a record from then on, so it cannot expire while a branch may still be prepared.

use std::mem;

use gavel_types::{
    AbortCause, BranchName, Code, Decision, Few, KeyId, Refusal, Sequence, Status, TransactionStatus, UnixMillis,
};

use super::{PartRef, Phase, Stage, Transaction, Transactions};
use crate::{DeliveryKind, KeyCheck, KeyOrigin, Saved, ShardId, State, Verdict, collections::Slot, keys::NotFree};

impl Transaction {
    pub(super) fn branch(&self) -> Option<&BranchName> {
        if let Phase::Branches(name, _) = &self.phase { Some(name) } else { None }
    }

    /// Whether it only asks a shard about a branch, and has had no answer. Neither decision would change anything.
    pub(super) fn is_open_question(&self) -> bool {
        let (Phase::Voting(voting), [part]) = (&self.phase, &self.parts[..]) else { return false };
        !voting.affects_jobs && part.payload.is_some_and(|at| BranchName::is_question(&voting.body.payload(at)))
    }
}

impl Transactions {
    pub(super) fn holder_of_branch(&self, id: KeyId) -> Option<Slot> {
        let has_name = |slot| self.rows.table().peek(slot).and_then(Transaction::branch).is_some_and(|it| it.id == id);
        self.branch_names.find(id, has_name)
    }

    pub(crate) fn awaits_reissue(&self, at: PartRef) -> bool {
        self.rows[at.slot].part(at).stage == Stage::AwaitingInventory
    }
}

/// How much a shard has yet to finish, beside the most that it may have.
#[derive(Clone, Copy, Debug)]
pub struct Crowding {
    pub parts: usize,
    pub most_parts: usize,
    pub bytes: usize,
    pub most_bytes: usize,
}

impl State {
    /// Fails as a branch on that shard would be refused, if it takes none.
    pub fn crowding_of_branches(&self, shard: &str) -> Result<Crowding, Refusal> {
        self.check_not_removed(shard)?;
        let Some(id) = self.shards.named(shard) else {
            let detail = format!("shard {shard:?} has not joined; check its name, or start it");
            return Err(Refusal::new(Code::ShardUnavailable, detail));
        };
        self.check_shards_take_branches(&[id])?;
        let ((parts, bytes), settings) = (self.shards.owed(id), &self.head.settings);
        Ok(Crowding { parts, most_parts: settings.shard_backlog, bytes, most_bytes: settings.backlog_bytes / 4 })
    }

    /// Whether no submission can commit it from now on, as far as can be told without the disk.
    pub fn is_branch_name_spent(&self, name: &BranchName) -> bool {
        name.lineage < self.lineage() || self.transactions.holder_of_branch(name.id).is_some()
    }

    /// `is_on_disk` is the handler's finding.
    fn check_branch_name(&self, name: &BranchName, check: KeyCheck, is_on_disk: bool) -> Result<(), NotFree> {
        if is_on_disk || self.transactions.holder_of_branch(name.id).is_some() {
            return Err(NotFree::OnRecord);
        }
        let origin = if name.lineage == self.lineage() { KeyOrigin::New } else { KeyOrigin::OtherLineage };
        self.check_free(name.id, name.text.as_str().into(), check.through, origin)
    }

    /// The handler looks the name up after the transaction's `jobs`.
    pub(super) fn check_name_to_commit(&self, name: &BranchName, check: KeyCheck, jobs: usize) -> Result<(), Verdict> {
        self.check_branch_name(name, check, check.taken_job == Some(jobs)).map_err(|why| match why {
            NotFree::OnRecord => {
                let detail = format!(
                    "the branches {:?} were left prepared for too long, and are being rolled back; run the \
                     transaction again under the same key, with a new name for its branches",
                    name.text
                );
                Verdict::Refused(Refusal::new(Code::AttemptSuperseded, detail))
            }
            why => why.into(),
        })
    }

    pub(super) fn check_shards_take_branches(&self, shards: &[ShardId]) -> Result<(), Refusal> {
        let Some(&shard) = shards.iter().find(|shard| !self.shards.taking_branches.contains(shard)) else {
            return Ok(());
        };
        let detail =
            format!("shard {:?} takes no branches; start its adapter with --branches", self.shards.name(shard));
        Err(Refusal::new(Code::Invalid, detail))
    }

    /// Commits a row that has just been made.
    pub(super) fn commit_branches(&mut self, slot: Slot, name: BranchName) {
        self.decide(slot, Decision::Commit);
        self.transactions.branch_names.insert(name.id, slot);
        self.transactions.rows[slot].phase = Phase::Branches(Box::new(name), self.wall());
    }

    pub(super) fn doom(&mut self, name: &BranchName, check: KeyCheck) -> Verdict {
        match self.check_branch_name(name, check, false) {
            Ok(()) => {}
            Err(NotFree::OnRecord) => {
                let detail = format!("the branches {:?} are committed, and their shards are being told", name.text);
                return Verdict::Refused(Refusal::new(Code::Conflict, detail));
            }
            Err(why) => return why.into(),
        }
        if let Err(refusal) = self.check_restored() {
            return Verdict::Refused(refusal);
        }
        self.next_operation();
        self.record_branch_name(name.id, Decision::Abort(AbortCause::TimedOut), self.saved_now(), self.wall());
        Verdict::Accepted
    }

    /// Does nothing unless the row, which is being retired, has branches.
    #[inline]
    pub(super) fn retire_branch_name(&mut self, slot: Slot) {
        let row = &self.transactions.rows[slot];
        if let Some(&BranchName { id, .. }) = row.branch() {
            self.transactions.branch_names.remove(id, slot);
            self.record_branch_name(id, Decision::Commit, row.saved, row.waits_since());
        }
    }

    fn record_branch_name(&mut self, id: KeyId, decision: Decision, saved: Saved, decided: UnixMillis) {
        let (decision, epoch) = (Some(decision), self.epoch());
        let status =
            TransactionStatus { decision, epoch, applied: true, parts: Few::new(), jobs: Vec::new(), written_off: 0 };
        self.finish(id, BranchName::FINGERPRINT, Status::Transaction(status), saved, decided);
    }

    /// No inventory lists a branch, and a shard ends them in any order, so only its marker can show that it has ended.
    pub(super) fn weigh_branch(&mut self, at: PartRef) {
        let part = self.transactions.rows[at.slot].part(at);
        // Otherwise it needs a number for its prepare too: see `reissue_branch`.
        if part.prepare <= self.shard_position(part.shard()) {
            self.send_commit_again(at);
        }
    }

    /// Gives new numbers to a branch that its shard never heard of or, if another such has the next number, to that.
    pub(crate) fn reissue_branch(&mut self, at: PartRef) {
        let part = &mut self.transactions.rows[at.slot].parts[usize::from(at.position)];
        let shard = part.shard();
        let number = self.shards.next_number(shard);
        let at = self.shards.part(shard, number).unwrap_or_else(|| {
            self.shards.remove_delivery(shard, mem::replace(&mut part.prepare, number), DeliveryKind::Prepare);
            self.shards.add_delivery(shard, number, DeliveryKind::Prepare, at);
            at
        });
        assert!(self.transactions.awaits_reissue(at), "only a part that the shard never saw has so high a number");
        self.send_commit_again(at);
    }

    /// A branch keeps its number whatever its shard lists, and an earlier restore may have given that to a stray.
    pub(super) fn take_number_from_branch(&mut self, shard: ShardId, number: Sequence) {
        let Some(at) = self.shards.part(shard, number) else { return };
        let part = &mut self.transactions.rows[at.slot].parts[usize::from(at.position)];
        // The shard has been sent nothing yet, and its numbers must have no gap.
        part.prepare =
            part.decision().expect("only a branch, whose commit has been issued, is left under a listed number");
        self.shards.remove_delivery(shard, number, DeliveryKind::Prepare);
        self.shards.add_delivery(shard, part.prepare, DeliveryKind::Prepare, at);
        self.renumber_decision(at);
    }

    fn send_commit_again(&mut self, at: PartRef) {
        let part = &mut self.transactions.rows[at.slot].parts[usize::from(at.position)];
        part.stage = Stage::Open;
        part.set_decision(self.shards.issue_decision(part.shard(), at));
    }
}
