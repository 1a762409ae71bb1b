//! Two-phase commit: begin, count votes, decide, and retire once every shard has applied the decision.

mod doubts;

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use gavel_types::{
    AbortCause, Code, Completion, Decision, Epoch, Few, Fingerprint, JobSpec, Key, KeyId, Keyed, LogTime, Milestone,
    Names, Refusal, Sequence, Status, Trace, TransactionSpec, TransactionStatus, UnixMillis, Vote,
};
use serde::{Deserialize, Serialize};

pub(super) use doubts::Finding;
pub use doubts::{Doubt, Evidence};

use super::{
    Delivery, DeliveryKind, Effect, KeyCheck, KeyOrigin, Open, ROW_BYTES, Saved, ShardId, State, Step, Verdict,
    budget::Budget,
    deadline::Deadline,
    jobs::{Pinning, submission_bytes},
    key_bytes,
    key_index::KeyIndex,
    keys::{NotFree, check_form},
    table::{Slot, Table},
};

/// The reason in the no that is recorded for a shard which may have lost its part.
const VOTE_WRITTEN_OFF: &str = "it came back on a disk that cannot be trusted to hold this part";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Transaction {
    /// Its place in the order of arrival.
    pub(super) serial: u64,
    pub(super) key: Key,
    id: KeyId,
    fingerprint: Fingerprint,
    /// When it was decided or, until then, begun.
    epoch: Epoch,
    pub(super) saved: Saved,
    /// The memory that counts as backlog. Until the decision, that includes room for the longest detail in every vote.
    bytes: usize,
    pub(super) parts: Few<Part>,
    job_keys: Vec<Key>,
    pub(super) phase: Phase,
    trace: Option<Box<Trace>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Phase {
    Voting(Voting),
    Decided(Decision, UnixMillis),
    /// After a restore. These are its jobs.
    InDoubt(Vec<Keyed<JobSpec>>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Voting {
    timeout: Duration,
    deadline: Deadline,
    /// When it is next looked at: at its deadline, or sooner if there may be a decision to make.
    due: LogTime,
    jobs: Vec<Keyed<JobSpec>>,
    completes: Option<Box<Completion>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Part {
    pub(super) shard: ShardId,
    /// How many of the transaction's parts are on that shard.
    parts_on_shard: u8,
    prepare: Sequence,
    /// Kept until the shard has voted or the transaction is decided.
    payload: Option<Bytes>,
    /// Only a vote from before the decision is kept, so that every answer about the transaction is the same.
    vote: Option<Vote>,
    decision: Option<Sequence>,
    applied: bool,
    /// After a restore, its numbers mean nothing until it has been looked up in its shard's inventory.
    awaits_inventory: bool,
}

impl Phase {
    /// Those that a commit would enqueue.
    fn jobs(&self) -> &[Keyed<JobSpec>] {
        match self {
            Self::Voting(Voting { jobs, .. }) | Self::InDoubt(jobs) => jobs,
            Self::Decided(..) => &[],
        }
    }
}

impl Part {
    /// How much of its transaction's memory it counts against its shard, which is to be charged for the whole once.
    fn share_of(&self, bytes: usize) -> usize {
        bytes / usize::from(self.parts_on_shard)
    }

    /// Whether it waits for its own shard.
    pub(super) fn is_owed(&self) -> bool {
        !self.applied && (self.vote.is_none() || self.decision.is_some())
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) struct PartRef {
    pub(super) slot: Slot,
    pub(super) position: u8,
}

#[derive(Debug, Default)]
pub(super) struct Transactions {
    pub(super) rows: Table<Transaction>,
    pub(super) by_key: KeyIndex<Slot>,
    /// Those that are voting, by when they are due.
    deadlines: BTreeSet<(LogTime, u64, Slot)>,
    pub(super) doubts: doubts::Doubts,
    reserved_job_keys: KeyIndex<()>,
    bytes: usize,
    /// How much of that is in strays.
    stray_bytes: usize,
}

impl Transaction {
    /// Whether a shard listed it after a restore, and no client submitted it here. Its size never changes.
    fn is_stray(&self) -> bool {
        self.fingerprint == Fingerprint::NONE
    }

    /// The keys of the jobs that it has enqueued, each with its own id.
    pub(super) fn enqueued_jobs(&self) -> impl Iterator<Item = (&Key, KeyId)> {
        self.job_keys.iter().filter(|_| self.decision() == Some(Decision::Commit)).map(|key| (key, self.id))
    }

    /// What its votes have made certain.
    fn decision_by_votes(&self) -> Option<Decision> {
        let mut votes = self.parts.iter().map(|part| part.vote.as_ref().map(|vote| vote.yes));
        if votes.clone().any(|vote| vote == Some(false)) {
            return Some(Decision::Abort(AbortCause::Refused));
        }
        votes.all(|vote| vote == Some(true)).then_some(Decision::Commit)
    }

    /// A decision lets go of its payloads and its jobs.
    fn bytes_once_decided(&self) -> usize {
        let details = self.parts.iter().flat_map(|part| &part.vote).map(|vote| vote.detail.len());
        let job_keys = self.job_keys.iter().map(|key| size_of::<Key>() + key_bytes(key));
        key_bytes(&self.key) + self.parts.len() * ROW_BYTES + details.chain(job_keys).sum::<usize>()
    }

    /// How many steps it takes to decide it.
    fn steps(&self) -> usize {
        self.parts.len() + self.job_keys.len()
    }

    fn decision(&self) -> Option<Decision> {
        match self.phase {
            Phase::Voting(_) | Phase::InDoubt(_) => None,
            Phase::Decided(decision, _) => Some(decision),
        }
    }
}

/// The memory that is set aside for a transaction until it is decided.
pub(super) fn voting_bytes(spec: &TransactionSpec) -> usize {
    let payloads = spec.parts.iter().map(|part| &part.payload).chain(spec.completes.iter().map(|it| &it.result));
    let payload_bytes: usize = payloads.map(|payload| payload.len() + ROW_BYTES).sum();
    // A job's key is held twice: with the job, and in the list that outlasts the decision.
    let job_bytes: usize = spec.jobs.iter().map(|job| submission_bytes(job) + key_bytes(&job.key)).sum();
    payload_bytes + job_bytes + spec.parts.len() * Vote::DETAIL_BYTES
}

impl Transactions {
    pub(super) fn open(&self, id: KeyId) -> Option<Open> {
        let transaction = &self.rows[*self.by_key.get(&id)?];
        let milestone = if transaction.decision().is_some() { Milestone::Underway } else { Milestone::Saved };
        Some(Open { fingerprint: transaction.fingerprint, milestone })
    }

    pub(super) fn reserves(&self, job: KeyId) -> bool {
        self.reserved_job_keys.get(&job).is_some()
    }

    pub(super) fn next_deadline(&self) -> Option<LogTime> {
        self.deadlines.first().map(|&(deadline, ..)| deadline)
    }

    pub(super) fn issued_at(&self, at: PartRef, kind: DeliveryKind) -> UnixMillis {
        let transaction = &self.rows[at.slot];
        match (kind, &transaction.phase) {
            (DeliveryKind::Decision, &Phase::Decided(_, decided)) => decided,
            _ => transaction.saved.at,
        }
    }

    /// A prepare is delivered only until the shard has voted.
    pub(super) fn delivery(&self, at: PartRef, kind: DeliveryKind, now: LogTime) -> Option<Delivery> {
        let transaction = &self.rows[at.slot];
        let part = &transaction.parts[usize::from(at.position)];
        let (number, step) = match (kind, transaction.decision()) {
            (DeliveryKind::Prepare, _) if part.vote.is_some() => return None,
            (DeliveryKind::Prepare, _) => (part.prepare, part.payload.clone().map_or(Step::Skip, Step::Prepare)),
            (DeliveryKind::Decision, Some(Decision::Commit)) => (part.decision?, Step::Commit),
            (DeliveryKind::Decision, Some(Decision::Abort(_))) => (part.decision?, Step::Abort),
            (DeliveryKind::Decision, None) => unreachable!("only a decided part has a decision to deliver"),
        };
        let trace = transaction.trace.clone();
        let vote_within = match &transaction.phase {
            Phase::Voting(voting) => voting.deadline.at.since(now),
            Phase::Decided(..) | Phase::InDoubt(_) => Duration::ZERO,
        };
        let issued_at = self.issued_at(at, kind);
        Some(Delivery {
            number,
            part: part.prepare,
            transaction: transaction.key.clone(),
            step,
            issued_at,
            vote_within,
            trace,
        })
    }

    fn change_voting(&mut self, slot: Slot, change: impl FnOnce(&mut Voting)) {
        let transaction = &mut self.rows[slot];
        let Phase::Voting(voting) = &mut transaction.phase else {
            unreachable!("only a transaction that is voting has a deadline");
        };
        self.deadlines.remove(&(voting.due, transaction.serial, slot));
        change(voting);
        self.deadlines.insert((voting.due, transaction.serial, slot));
    }

    /// It waits behind those that fell due earlier, or a steady flow of such would keep them from timing out.
    fn make_due(&mut self, slot: Slot, now: LogTime) {
        self.change_voting(slot, |voting| voting.due = voting.due.min(now));
    }
}

impl State {
    pub(super) fn begin(&mut self, submission: Keyed<TransactionSpec>, check: KeyCheck, by: Option<&Names>) -> Verdict {
        let shards = match self.vet(&submission, check) {
            Ok(shards) => shards,
            Err(verdict) => return verdict,
        };
        if let Err(refusal) = self.admit_transaction(&submission.spec) {
            return Verdict::Refused(refusal);
        }
        self.note_accepted(submission.id);
        submission.spec.jobs.iter().for_each(|job| self.note_accepted(job.id));
        match submission.spec.completes.as_deref().map(|completion| self.pin_attempt(completion, by)) {
            None | Some(Pinning::Pinned) => self.start_voting(submission, shards),
            Some(Pinning::Stale) => self.abort_unasked(submission),
            Some(Pinning::Foreign) => {
                let detail = "that attempt was given to another worker; only its own worker's token can complete it";
                return Verdict::Refused(Refusal::new(Code::Forbidden, detail));
            }
            Some(Pinning::Taken) => {
                let detail =
                    "another transaction that would complete this attempt is not decided yet; try again shortly";
                return Verdict::Refused(Refusal::new(Code::Conflict, detail));
            }
        }
        Verdict::Accepted
    }

    /// Its own key is checked first: a retry must find its transaction, whatever else has changed since.
    fn vet(&self, submission: &Keyed<TransactionSpec>, check: KeyCheck) -> Result<Few<ShardId>, Verdict> {
        // Only this lineage has had the attempt's token, so no other can have taken the request.
        let completes_attempt = submission.spec.completes.as_ref().is_some_and(|it| self.jobs.running(it).is_some());
        let origin = if completes_attempt { KeyOrigin::New } else { check.origin };
        self.check_free(submission, check.through, origin)?;
        check_form(&submission.key)?;
        for (position, job) in submission.spec.jobs.iter().enumerate() {
            // Two open jobs with one id would break an invariant, so this does not rest on the handler's check.
            let is_repeat = submission.spec.jobs[..position].iter().any(|earlier| earlier.id == job.id);
            let known = if is_repeat || check.taken_job == Some(position) { Err(NotFree::OnRecord) } else { Ok(()) };
            let is_new = origin == KeyOrigin::New && (completes_attempt || submission.has_derived_job_key(position));
            let origin = if is_new { KeyOrigin::New } else { KeyOrigin::Unknown };
            let is_free = known.and_then(|()| self.check_free(job, check.through, origin));
            is_free.and_then(|()| check_form(&job.key)).map_err(|why| match why {
                NotFree::OnRecord => Verdict::Refused(Refusal::job_key_taken(&job.key)),
                why => why.into(),
            })?;
        }
        let shards = submission.spec.parts.iter().map(|part| {
            let (code, trouble) = match self.shards.named(&part.shard) {
                Some(shard) if !self.shards.owes_inventory(shard) => return Ok(shard),
                Some(_) => (Code::ShardUnavailable, "has not said what it holds since the restore; start it"),
                // The job's work is done. `invalid` would fail it for good, although the shard may be about to join.
                None if completes_attempt => (Code::ShardUnavailable, "has not joined; check its name, or start it"),
                None => (Code::Invalid, "has never joined; check its name, or start it"),
            };
            Err(Verdict::Refused(Refusal::new(code, format!("shard {:?} {trouble}", part.shard))))
        });
        shards.collect()
    }

    fn start_voting(&mut self, submission: Keyed<TransactionSpec>, shards: Few<ShardId>) {
        let Keyed { key, id, fingerprint, spec, trace } = submission;
        let bytes = key_bytes(&key) + voting_bytes(&spec);
        let parts = spec.parts.into_iter().zip(&shards).map(|(part, &shard)| Part {
            shard,
            parts_on_shard: shards.iter().filter(|&&other| other == shard).count() as u8,
            prepare: self.shards.next_number(shard),
            payload: Some(part.payload),
            vote: None,
            decision: None,
            applied: false,
            awaits_inventory: false,
        });
        let parts: Few<_> = parts.collect();
        let deadline = self.head.outages.deadline(self.time() + spec.vote_timeout);
        let transaction = Transaction {
            serial: self.next_operation(),
            key,
            id,
            fingerprint,
            epoch: self.epoch(),
            saved: self.saved_now(),
            bytes,
            parts,
            job_keys: spec.jobs.iter().map(|job| job.key.clone()).collect(),
            phase: Phase::Voting(Voting {
                timeout: spec.vote_timeout,
                deadline,
                due: deadline.at,
                jobs: spec.jobs,
                completes: spec.completes,
            }),
            trace,
        };
        for part in &transaction.parts {
            self.out.effects.push(Effect::Deliver(part.shard, DeliveryKind::Prepare));
        }
        let has_only_jobs = transaction.parts.is_empty();
        let slot = self.transactions.rows.insert(transaction);
        self.index_transaction(slot);
        if has_only_jobs {
            self.decide(slot, Decision::Commit);
            self.retire_if_applied(slot);
        }
    }

    pub(super) fn index_transaction(&mut self, slot: Slot) {
        let Transactions { rows, by_key, deadlines, doubts, reserved_job_keys, bytes, stray_bytes } =
            &mut self.transactions;
        let transaction = &rows[slot];
        by_key.insert(transaction.id, slot);
        *bytes += transaction.bytes;
        *stray_bytes += if transaction.is_stray() { transaction.bytes } else { 0 };
        if let Phase::Voting(voting) = &transaction.phase {
            deadlines.insert((voting.due, transaction.serial, slot));
        } else if let Phase::InDoubt(_) = &transaction.phase {
            doubts.add(transaction, slot);
        }
        for job in transaction.phase.jobs() {
            reserved_job_keys.insert(job.id, ());
            self.queues.reserve(job, self.head.counters.token);
        }
        transaction.parts.iter().for_each(|part| self.shards.add_reference(part.shard));
        for (position, part) in (0..).zip(&transaction.parts).filter(|(_, part)| !part.applied) {
            self.shards.add_part(part.shard, part.prepare, PartRef { slot, position });
            if let Some(number) = part.decision.filter(|_| !part.awaits_inventory) {
                self.shards.add_decision(part.shard, number, PartRef { slot, position });
            }
            if part.is_owed() {
                self.shards.charge(part.shard, part.share_of(transaction.bytes));
            }
        }
    }

    /// Records the abort of a transaction that cannot commit, without troubling its shards.
    fn abort_unasked(&mut self, submission: Keyed<TransactionSpec>) {
        self.next_operation();
        let status = TransactionStatus {
            decision: Some(Decision::Abort(AbortCause::StaleAttempt)),
            epoch: self.epoch(),
            applied: true,
            parts: submission.spec.parts.into_iter().map(|part| (part.shard, None)).collect(),
            jobs: submission.spec.jobs.into_iter().map(|job| job.key).collect(),
        };
        self.head.annals.tally.stale_attempt += 1;
        self.finish(submission.id, submission.fingerprint, Status::Transaction(status), self.saved_now(), self.wall());
    }

    pub(super) fn take_vote(&mut self, at: PartRef, vote: Vote) {
        let transaction = &mut self.transactions.rows[at.slot];
        let part = &mut transaction.parts[usize::from(at.position)];
        if part.payload.take().is_none() {
            return;
        }
        part.vote = Some(vote);
        self.shards.discharge(part.shard, part.share_of(transaction.bytes));

        let transaction = &self.transactions.rows[at.slot];
        let Some(decision) = self.decision_due(transaction) else { return };
        // A vote is a few bytes, and its decision may touch 128 rows, so an entry full of votes must not decide them all.
        if self.decision_budget.has_room() {
            self.decision_budget.spend(transaction.steps());
            self.decide(at.slot, decision);
        } else if let Phase::Voting(_) = &transaction.phase {
            self.transactions.make_due(at.slot, self.time());
        }
    }

    /// Records a decision, and issues it to each part that is still held. Returns the phase that this ends.
    fn record_decision(&mut self, slot: Slot, decision: Decision) -> Phase {
        self.head.annals.tally.count_decision(decision);
        let transaction = &mut self.transactions.rows[slot];
        transaction.epoch = self.head.applied.epoch;
        for job in transaction.phase.jobs() {
            self.transactions.reserved_job_keys.remove(&job.id);
            self.queues.release(job);
        }

        let bytes_before = transaction.bytes;
        transaction.bytes = transaction.bytes_once_decided();
        self.transactions.bytes = self.transactions.bytes - bytes_before + transaction.bytes;
        for (position, part) in (0..).zip(&mut transaction.parts).filter(|(_, part)| !part.applied) {
            if part.is_owed() {
                self.shards.discharge(part.shard, part.share_of(bytes_before));
            }
            self.shards.charge(part.shard, part.share_of(transaction.bytes));
            part.decision = Some(self.shards.issue_decision(part.shard, PartRef { slot, position }));
            part.payload = None;
            self.out.effects.push(Effect::Deliver(part.shard, DeliveryKind::Decision));
        }
        self.out.effects.push(Effect::Underway(transaction.id));
        std::mem::replace(&mut transaction.phase, Phase::Decided(decision, self.head.wall))
    }

    fn decide(&mut self, slot: Slot, decision: Decision) {
        let Phase::Voting(voting) = self.record_decision(slot, decision) else {
            unreachable!("a transaction is decided once");
        };
        self.transactions.deadlines.remove(&(voting.due, self.transactions.rows[slot].serial, slot));

        let commit = decision == Decision::Commit;
        if commit && !voting.jobs.is_empty() {
            let Transaction { id, parts, trace, .. } = &self.transactions.rows[slot];
            self.out.effects.extend(parts.iter().map(|part| Effect::Hurry(part.shard)));
            let (id, trace) = (*id, trace.clone());
            for job in voting.jobs {
                self.add_held_job(Keyed { trace: job.trace.or_else(|| trace.clone()), ..job }, id);
            }
        }
        if let Some(completion) = voting.completes {
            self.unpin_attempt(*completion, commit);
        }
    }

    /// What its votes have decided, except that nothing commits on the word of a shard that may have lost its part.
    /// Such a transaction waits for that shard's own disk, for the write-off of its vote, or for its deadline.
    fn decision_due(&self, transaction: &Transaction) -> Option<Decision> {
        let is_trusted = || !transaction.parts.iter().any(|part| self.shards.is_suspect(part.shard));
        transaction.decision_by_votes().filter(|&decision| decision != Decision::Commit || is_trusted())
    }

    /// Decides a transaction that may have been waiting for a quarantine to end. Returns how many steps that took.
    pub(super) fn reconsider(&mut self, slot: Slot) -> usize {
        let transaction = &self.transactions.rows[slot];
        let steps = transaction.steps();
        if let Phase::Voting(_) = transaction.phase
            && let Some(decision) = self.decision_due(transaction)
        {
            self.decide(slot, decision);
        }
        steps
    }

    /// Records a no in place of whatever the part's shard has said.
    fn abort_for_lost_part(&mut self, at: PartRef) {
        let transaction = &mut self.transactions.rows[at.slot];
        let part = &mut transaction.parts[usize::from(at.position)];
        if part.is_owed() {
            self.shards.discharge(part.shard, part.share_of(transaction.bytes));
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
            self.lose_jobs_of(transaction.id, self.shards.name(part.shard).clone());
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
        self.shards.remove_decision(part.shard, part.decision.expect("the decision has been issued"));
        part.decision = Some(self.shards.issue_decision(part.shard, at));
    }

    pub(super) fn take_acknowledgement(&mut self, at: PartRef) {
        let part = &self.transactions.rows[at.slot].parts[usize::from(at.position)];
        if let Some(number) = part.decision {
            self.shards.remove_decision(part.shard, number);
            self.finish_decided_part(at);
        }
    }

    fn finish_decided_part(&mut self, at: PartRef) {
        let transaction = &mut self.transactions.rows[at.slot];
        let part = &mut transaction.parts[usize::from(at.position)];
        part.applied = true;
        self.shards.discharge(part.shard, part.share_of(transaction.bytes));
        self.shards.remove_part(part.shard, part.prepare);
        self.retire_if_applied(at.slot);
    }

    fn retire_if_applied(&mut self, slot: Slot) {
        if self.transactions.rows[slot].parts.iter().all(|part| part.applied) {
            let transaction = self.transactions.rows.remove(slot);
            self.transactions.by_key.remove(&transaction.id);
            self.transactions.bytes -= transaction.bytes;
            transaction.parts.iter().for_each(|part| self.shards.remove_reference(part.shard));
            self.transactions.stray_bytes -= if transaction.is_stray() { transaction.bytes } else { 0 };
            let Transaction { id, fingerprint, saved, .. } = transaction;
            if !transaction.job_keys.is_empty() {
                self.release_jobs_of(id);
            }
            let decided = transaction.waits_since();
            self.finish(id, fingerprint, Status::Transaction(self.describe(transaction)), saved, decided);
        }
    }

    /// Decides those whose deadlines have passed, and those whose last votes found no budget left.
    pub(super) fn decide_due_transactions(&mut self, budget: &mut Budget) {
        while budget.has_room()
            && let Some(&(deadline, _, slot)) = self.transactions.deadlines.first()
            && deadline <= self.time()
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
            } else if let Some(later) = self.head.outages.put_back(voting.deadline, voting.timeout) {
                self.transactions.change_voting(slot, |voting| (voting.deadline, voting.due) = (later, later.at));
            } else {
                let silent = transaction.parts.iter().filter(|part| part.vote.is_none());
                for shard in Few::from_iter(silent.map(|part| part.shard)) {
                    self.note_missed_vote(shard);
                }
                self.decide(slot, Decision::Abort(AbortCause::TimedOut));
            }
        }
    }

    pub(super) fn transaction_status(&self, id: KeyId) -> Option<TransactionStatus> {
        let slot = *self.transactions.by_key.get(&id)?;
        Some(self.describe(self.transactions.rows[slot].clone()))
    }

    /// What the status of an open transaction would hold, found without building it.
    pub fn transaction_status_bytes(&self, id: KeyId) -> Option<usize> {
        let Transaction { parts, job_keys, .. } = &self.transactions.rows[*self.transactions.by_key.get(&id)?];
        Some(TransactionStatus::bytes_of(parts.iter().map(|part| (self.shards.name(part.shard), &part.vote)), job_keys))
    }

    fn describe(&self, transaction: Transaction) -> TransactionStatus {
        TransactionStatus {
            decision: transaction.decision(),
            epoch: transaction.epoch,
            applied: transaction.decision().is_some() && transaction.parts.iter().all(|part| part.applied),
            parts: transaction
                .parts
                .into_iter()
                .map(|part| (self.shards.name(part.shard).clone(), part.vote))
                .collect(),
            jobs: transaction.job_keys,
        }
    }

    pub fn open_transactions(&self) -> usize {
        self.transactions.rows.len()
    }

    /// How many are decided, and not yet applied by every shard.
    pub fn undelivered_decisions(&self) -> usize {
        self.transactions.rows.len() - self.transactions.deadlines.len()
    }

    /// Leaves out what shards have listed, which has a bound of its own, and stays if its shard never returns.
    pub(super) fn submitted_transaction_bytes(&self) -> usize {
        self.transactions.bytes - self.transactions.stray_bytes
    }

    pub(super) fn stray_bytes(&self) -> usize {
        self.transactions.stray_bytes
    }

    pub fn transaction_bytes(&self) -> usize {
        self.transactions.bytes + self.shards.listed_parts * ROW_BYTES
    }
}
