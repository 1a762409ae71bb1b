//! Two-phase commit: count votes, decide, and retire once every shard has applied the decision.

mod begin;
mod branches;
mod doubts;
mod format4;
mod interventions;
mod origins;
mod queries;
mod row;
mod submitted;

use std::mem;

use gavel_types::{AbortCause, ClusterVersion, Decision, Few, KeyId, Kind, LogTime, Status, TransactionStatus, Vote};

pub(super) use begin::{Candidate, PartShards, voting_bytes};
pub use branches::Crowding;
pub(super) use doubts::Finding;
pub use doubts::{Doubt, Evidence};
pub(super) use format4::OldTransaction;
pub(super) use origins::split_name;
use row::{Body, Part, Phase, Stage, Voting};
pub(super) use row::{PartRef, Transaction};

use super::{
    DeliveryKind, Effect, State,
    audit::Indexes,
    budget::Budget,
    collections::{KeyIndex, Lane, Lanes, Rank, Rows, Slot, Table, prefetch, prefetch_start},
    encoding::VoteView,
    jobs::submission_bytes,
    shards::Shards,
};

/// This much of a body holds its first job, but for the payload.
const PREFETCHED_BODY_BYTES: usize = 128;
/// Of a transaction with more parts, a vote prefetches only its own.
const PREFETCHED_PARTS: usize = 8;
/// The reason in the no that is recorded for a shard which may have lost its part.
const VOTE_WRITTEN_OFF: &str = "it came back on a disk that cannot be trusted to hold this part";

#[derive(Debug, Default)]
pub(super) struct Transactions {
    rows: Rows<Transaction>,
    lanes: Lanes,
    /// Those that are voting, by when they are due.
    deadlines: Lane,
    doubts: doubts::Doubts,
    /// The undecided transaction that has each job.
    reserved_job_keys: KeyIndex,
    /// The open transaction that has committed the branches of each name.
    branch_names: KeyIndex,
    bytes: usize,
    /// How much of that is in strays.
    stray_bytes: usize,
    /// The last serial before cluster version 8. Later rows have origins.
    pub(super) origins_after: Option<u64>,
}

impl Transactions {
    pub(super) fn note_indexes(&self, indexes: &mut Indexes) {
        let Self { rows, lanes, deadlines, doubts, reserved_job_keys, bytes, stray_bytes, .. } = self;
        indexes.note("transactions' bytes", (bytes, stray_bytes));
        indexes.note("votes' deadlines", Vec::from_iter(lanes.iter(deadlines)));
        indexes.note("doubts", doubts);
        for (slot, row) in rows.table().iter() {
            let mut jobs = row.body_with_jobs().into_iter().flat_map(Body::jobs);
            let are_reserved = jobs.all(|job| reserved_job_keys.find(job.id(), |it| it == slot).is_some());
            assert!(rows.find(row.id) == Some(slot) && are_reserved, "a transaction must be found by its keys");
            assert!(row.branch().is_none_or(|name| self.holder_of_branch(name.id) == Some(slot)), "and by its name");
        }
    }

    pub(super) fn rows(&self) -> &Rows<Transaction> {
        &self.rows
    }

    pub(super) fn rows_mut(&mut self) -> &mut Rows<Transaction> {
        &mut self.rows
    }

    pub(super) fn prefetch_key(&self, id: KeyId) {
        match id.kind() {
            Kind::Transaction => self.rows.prefetch_key(id),
            Kind::Job => self.reserved_job_keys.prefetch(id),
        }
    }

    #[inline(always)]
    pub(super) fn prefetch_row(&self, slot: Slot) {
        self.rows.table().prefetch(slot);
        self.lanes.prefetch(slot);
    }

    fn change_voting(&mut self, slot: Slot, change: impl FnOnce(&mut Voting)) {
        let transaction = &mut self.rows[slot];
        let Phase::Voting(voting) = &mut transaction.phase else {
            unreachable!("only a transaction that is voting has a deadline");
        };
        self.lanes.remove(&mut self.deadlines, slot);
        change(voting);
        self.lanes.put(&mut self.deadlines, Rank::by_time(voting.due, transaction.serial), slot);
    }

    /// It waits behind those that fell due earlier, or a steady flow of such would keep them from timing out.
    fn make_due(&mut self, slot: Slot, now: LogTime) {
        self.change_voting(slot, |voting| voting.due = voting.due.min(now));
    }
}

impl Transaction {
    #[inline(always)]
    fn finish_part(&mut self, at: PartRef, shards: &mut Shards) {
        let part = &mut self.parts[usize::from(at.position)];
        part.stage = Stage::Applied;
        shards.discharge(part.shard(), part.share_of(self.bytes));
        shards.remove_delivery(part.shard(), part.prepare, DeliveryKind::Prepare);
    }

    fn is_applied(&self) -> bool {
        self.parts.iter().all(Part::is_applied)
    }
}

impl State {
    pub(super) fn restore_transactions(&mut self, table: Table<Transaction>) {
        self.transactions.rows = Rows::restore(table);
        for slot in self.transactions.rows.slots_by_age() {
            self.index_transaction(slot);
        }
        self.resume_verdicts();
    }

    fn index_transaction(&mut self, slot: Slot) {
        let Transactions {
            rows,
            lanes,
            deadlines,
            doubts,
            reserved_job_keys,
            branch_names,
            bytes,
            stray_bytes,
            origins_after,
        } = &mut self.transactions;
        rows.table().soon_filled().inspect(|&soon| lanes.prefetch(soon));
        let transaction = &rows[slot];
        *bytes += transaction.bytes;
        *stray_bytes += if transaction.is_stray() { transaction.bytes } else { 0 };
        if let Phase::Voting(voting) = &transaction.phase {
            *bytes -= voting.unused_bytes as usize;
            lanes.put(deadlines, Rank::by_time(voting.due, transaction.serial), slot);
        } else if transaction.phase.is_in_doubt() {
            self.jobs.verdicts.note_doubt(transaction.job_of_stray());
            doubts.add(transaction.origin(*origins_after).name_doubt(&transaction.key), transaction, slot);
        } else if let Some(name) = transaction.branch() {
            branch_names.insert(name.id, slot);
        }
        if let Some(body) = transaction.body_with_jobs() {
            for job in body.jobs() {
                reserved_job_keys.insert(job.id(), slot);
                self.queues.reserve(&job.open(), self.head.counters.token);
            }
        }

        transaction.parts.iter().for_each(|part| self.shards.add_reference(part.shard()));
        for (position, part) in (0..).zip(&transaction.parts).filter(|(_, part)| !part.is_applied()) {
            let at = PartRef { slot, position };
            self.shards.add_delivery(part.shard(), part.prepare, DeliveryKind::Prepare, at);
            if let Some(number) = part.decision().filter(|_| part.stage == Stage::Open) {
                self.shards.add_delivery(part.shard(), number, DeliveryKind::Decision, at);
            }
            if part.is_owed() {
                self.shards.charge(part.shard(), part.share_of(transaction.bytes));
            }
        }
    }

    /// Fetches what a part's vote or acknowledgement may need, and only its row can locate.
    #[inline(always)]
    pub(super) fn prefetch_beyond_row(&self, at: PartRef) {
        if let Some(transaction) = self.transactions.rows.table().peek(at.slot)
            && (transaction.parts.spilled() || !transaction.job_keys.is_empty())
        {
            self.prefetch_parts_and_jobs(transaction, at);
        }
    }

    fn prefetch_parts_and_jobs(&self, transaction: &Transaction, at: PartRef) {
        if let Some(Body(body)) = transaction.body_with_jobs() {
            prefetch_start(&body[..], PREFETCHED_BODY_BYTES);
        }
        if !transaction.job_keys.is_empty() {
            self.jobs.prefetch_hold(transaction.id);
        }
        if transaction.parts.len() > PREFETCHED_PARTS {
            transaction.parts.get(usize::from(at.position)).inspect(|&part| prefetch(part));
        } else if transaction.parts.spilled() {
            prefetch(&transaction.parts[..]);
        }
    }

    #[inline(always)]
    pub(super) fn take_vote(&mut self, at: PartRef, vote: &VoteView) {
        let transaction = &mut self.transactions.rows[at.slot];
        let part = &mut transaction.parts[usize::from(at.position)];
        let (Some(_), Phase::Voting(voting)) = (part.payload.take(), &mut transaction.phase) else { return };
        self.transactions.bytes -= voting.count(part.vote.insert(vote.to_vote()));
        self.shards.discharge(part.shard(), part.share_of(transaction.bytes));
        if voting.decision_by_votes().is_none() {
            return;
        }

        let transaction = &self.transactions.rows[at.slot];
        let Some(decision) = self.decision_due(transaction) else { return };
        // A vote is a few bytes, and its decision may touch 128 rows, so an entry full of votes must not decide them all.
        if self.decision_budget.has_room() {
            self.decision_budget.spend(transaction.steps());
            self.decide(at.slot, decision);
        } else {
            self.transactions.make_due(at.slot, self.time());
        }
    }

    /// Records a decision, and issues it to each part that is still held. Returns the phase that this ends.
    fn record_decision(&mut self, slot: Slot, decision: Decision) -> Phase {
        self.head.annals.tally.count_decision(decision);
        let transaction = &mut self.transactions.rows[slot];
        transaction.epoch = self.head.applied.epoch;
        let mut job_bytes = 0;
        if let Some(body) = transaction.body_with_jobs() {
            for job in body.jobs() {
                self.transactions.reserved_job_keys.remove(job.id(), slot);
                self.jobs.rows().prefetch_key(job.id());
                let job = job.open();
                self.queues.release(&job);
                job_bytes += submission_bytes(&job);
            }
        }

        if let Phase::Voting(voting) = &transaction.phase {
            self.transactions.bytes += voting.unused_bytes as usize;
        }
        let bytes_before = transaction.bytes;
        // Cluster version 5 charges the jobs that it holds to their queues, and not to the shards that they wait for.
        let holds_jobs = decision == Decision::Commit && self.head.versions.current >= ClusterVersion::SIXTH;
        transaction.bytes = transaction.bytes_once_decided() + if holds_jobs { job_bytes } else { 0 };
        self.transactions.bytes = self.transactions.bytes - bytes_before + transaction.bytes;
        if let Phase::Stray(context) = &transaction.phase {
            self.transactions.stray_bytes -= context.as_bytes().len();
        }
        for (position, part) in (0..).zip(&mut transaction.parts).filter(|(_, part)| !part.is_applied()) {
            if part.is_owed() {
                self.shards.discharge(part.shard(), part.share_of(bytes_before));
            }
            self.shards.charge(part.shard(), part.share_of(transaction.bytes));
            part.set_decision(self.shards.issue_decision(part.shard(), PartRef { slot, position }));
            part.payload = None;
            self.out.effects.push(Effect::Deliver(part.shard(), DeliveryKind::Decision));
        }
        self.out.effects.push(Effect::Underway(transaction.id));
        mem::replace(&mut transaction.phase, Phase::Decided(decision, self.head.wall))
    }

    fn decide(&mut self, slot: Slot, decision: Decision) {
        let Phase::Voting(voting) = self.record_decision(slot, decision) else {
            unreachable!("a transaction is decided once");
        };
        self.transactions.lanes.remove(&mut self.transactions.deadlines, slot);
        if voting.affects_jobs {
            self.decide_jobs(slot, &voting.body, decision == Decision::Commit);
        }
    }

    /// Enqueues the jobs of a transaction that has committed, and lets go of the attempt that it would complete.
    fn decide_jobs(&mut self, slot: Slot, body: &Body, commit: bool) {
        let Transaction { id, parts, trace, job_keys, .. } = &self.transactions.rows[slot];
        if commit && !job_keys.is_empty() {
            self.out.effects.extend(parts.iter().map(|part| Effect::Hurry(part.shard())));
            let (id, trace) = (*id, trace.as_deref().cloned());
            for job in body.jobs() {
                self.add_held_job(job, &body.0, id, trace.as_ref());
            }
        }
        if let Some(completion) = body.terms().and_then(|terms| terms.completes) {
            self.unpin_attempt(&completion, self.transactions.rows[slot].id, commit);
        }
    }

    /// What its votes have decided, except that nothing commits on the word of a shard that may have lost its part.
    /// Such a transaction waits for that shard's own disk, for the write-off of its vote, or for its deadline.
    fn decision_due(&self, transaction: &Transaction) -> Option<Decision> {
        let Phase::Voting(voting) = &transaction.phase else { return None };
        let is_trusted = || !transaction.parts.iter().any(|part| self.shards.is_suspect(part.shard()));
        voting.decision_by_votes().filter(|&decision| decision != Decision::Commit || is_trusted())
    }

    /// Decides a transaction that may have been waiting for a quarantine to end. Returns how many steps that took.
    pub(super) fn reconsider(&mut self, slot: Slot) -> usize {
        let transaction = &self.transactions.rows[slot];
        let steps = transaction.steps();
        if let Some(decision) = self.decision_due(transaction) {
            self.decide(slot, decision);
        }
        steps
    }

    /// Records a no in place of whatever the part's shard has said.
    fn abort_for_lost_part(&mut self, at: PartRef) {
        let transaction = &mut self.transactions.rows[at.slot];
        let part = &mut transaction.parts[usize::from(at.position)];
        if part.is_owed() {
            self.shards.discharge(part.shard(), part.share_of(transaction.bytes));
        }
        part.vote = Some(Vote { retryable: true, ..Vote::new(false, VOTE_WRITTEN_OFF.into()) });
        self.decide(at.slot, Decision::Abort(AbortCause::Refused));
    }

    /// Aborts an undecided transaction whose shard may have forgotten this prepare, or will skip it. The jobs of
    /// one that has committed are lost. Returns how many steps that took.
    ///
    /// Sending the prepare again would put it after later ones, and shards that lock in order would then deadlock.
    pub(super) fn write_off_prepare(&mut self, at: PartRef, is_skipped: bool) -> usize {
        let transaction = &self.transactions.rows[at.slot];
        let part = &transaction.parts[usize::from(at.position)];
        let has_vote = part.vote.is_some();
        if transaction.decision() == Some(Decision::Commit) {
            self.lose_jobs_of(transaction.id, self.shards.name(part.shard()).clone());
            return 1;
        }
        // One that is in doubt is still for a person to settle, since the lost cluster may have committed it.
        if !matches!(transaction.phase, Phase::Voting(_)) || !(has_vote || is_skipped) {
            return 1;
        }
        let steps = transaction.steps();
        self.abort_for_lost_part(at);
        steps
    }

    /// Gives a decision that has not been acknowledged the shard's next number.
    pub(super) fn renumber_decision(&mut self, at: PartRef) {
        let part = &mut self.transactions.rows[at.slot].parts[usize::from(at.position)];
        self.shards.remove_delivery(
            part.shard(),
            part.decision().expect("the decision has been issued"),
            DeliveryKind::Decision,
        );
        part.set_decision(self.shards.issue_decision(part.shard(), at));
    }

    #[inline(always)]
    pub(super) fn take_acknowledgement(&mut self, at: PartRef) {
        let transaction = &mut self.transactions.rows[at.slot];
        let part = transaction.part(at);
        let Some(number) = part.decision() else { return };
        self.shards.remove_delivery(part.shard(), number, DeliveryKind::Decision);
        transaction.finish_part(at, &mut self.shards);
        if transaction.is_applied() {
            self.retire_if_applied(at.slot);
        }
    }

    fn finish_decided_part(&mut self, at: PartRef) {
        self.transactions.rows[at.slot].finish_part(at, &mut self.shards);
        self.retire_if_applied(at.slot);
    }

    fn retire_if_applied(&mut self, slot: Slot) {
        let transaction = &mut self.transactions.rows[slot];
        if !transaction.is_applied() {
            return;
        }
        self.transactions.bytes -= transaction.bytes;
        self.transactions.stray_bytes -= if transaction.is_stray() { transaction.bytes } else { 0 };

        let written_off = transaction.written_off_parts();
        let mut parts = Few::with_capacity(transaction.parts.len());
        for part in &mut transaction.parts {
            self.shards.remove_reference(part.shard());
            parts.push((self.shards.name(part.shard()).clone(), part.vote.take()));
        }
        let jobs = mem::take(&mut transaction.job_keys).into_vec();
        let Transaction { id, fingerprint, saved, epoch, .. } = *transaction;
        let (decision, decided) = (transaction.decision(), transaction.waits_since());
        self.retire_branch_name(slot);
        self.transactions.rows.remove(slot);

        if !jobs.is_empty() {
            self.release_jobs_of(id);
        }
        self.release_key_of(id);
        let status = TransactionStatus { decision, epoch, applied: written_off == 0, parts, jobs, written_off };
        self.finish(id, fingerprint, Status::Transaction(status), saved, decided);
    }

    /// Decides those whose deadlines have passed, and those whose last votes found no budget left.
    pub(super) fn decide_due_transactions(&mut self, budget: &mut Budget) {
        while budget.has_room()
            && let Some((rank, slot)) = self.transactions.lanes.first(&self.transactions.deadlines)
            && rank.due() <= self.time()
        {
            let transaction = &self.transactions.rows[slot];
            let Phase::Voting(voting) = &transaction.phase else {
                unreachable!("only a transaction that is voting has a deadline");
            };
            budget.spend(transaction.steps());

            if let Some(decision) = self.decision_due(transaction) {
                self.decide(slot, decision);
            } else if voting.deadline.at > self.time() {
                // A quarantine began while its commit waited for budget.
                self.transactions.change_voting(slot, |voting| voting.due = voting.deadline.at);
            } else if let Some(later) = self.head.outages.put_back(voting.deadline, voting.timeout()) {
                self.transactions.change_voting(slot, |voting| (voting.deadline, voting.due) = (later, later.at));
            } else {
                let silent = transaction.parts.iter().filter(|part| part.vote.is_none());
                for shard in Few::from_iter(silent.map(|part| part.shard())) {
                    self.note_missed_vote(shard);
                }
                self.decide(slot, Decision::Abort(AbortCause::TimedOut));
            }
        }
    }
}
