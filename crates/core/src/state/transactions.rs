//! Two-phase commit: begin, count votes, decide, and retire once every shard has applied the decision.

mod doubts;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub(super) use doubts::Finding;
pub use doubts::{Doubt, Evidence};

use super::{
    Delivery, Effect, KeyCheck, Notice, Open, ROW_BYTES, Saved, ShardId, State, Step, Verdict,
    jobs::Pinning,
    keys::NotFree,
    table::{Slot, Table},
};
use crate::{
    AbortCause, Code, Completion, Decision, Epoch, Few, Fingerprint, HashMap, HashSet, JobSpec, Key, KeyId, Keyed,
    LogTime, Milestone, Names, Refusal, Sequence, Status, Trace, TransactionSpec, TransactionStatus, UnixMillis, Vote,
};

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
    deadline: LogTime,
    jobs: Vec<Keyed<JobSpec>>,
    completes: Option<Box<Completion>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Part {
    pub(super) shard: ShardId,
    prepare: Sequence,
    /// Kept until the shard has voted or the transaction is decided.
    payload: Option<Bytes>,
    /// Only a vote from before the decision is kept, so that every answer about the transaction is the same.
    vote: Option<Vote>,
    decision: Option<Sequence>,
    applied: bool,
}

impl Part {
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
    pub(super) by_key: HashMap<KeyId, Slot>,
    /// Those that are voting.
    deadlines: BTreeSet<(LogTime, u64, Slot)>,
    doubts: BTreeMap<Key, Vec<Slot>>,
    reserved_job_keys: HashSet<KeyId>,
    bytes: usize,
}

impl Transaction {
    fn decision(&self) -> Option<Decision> {
        match self.phase {
            Phase::Voting(_) | Phase::InDoubt(_) => None,
            Phase::Decided(decision, _) => Some(decision),
        }
    }
}

impl Transactions {
    pub(super) fn open(&self, id: KeyId) -> Option<Open> {
        let transaction = &self.rows[*self.by_key.get(&id)?];
        let milestone = if transaction.decision().is_some() { Milestone::Underway } else { Milestone::Saved };
        Some(Open { fingerprint: transaction.fingerprint, milestone })
    }

    pub(super) fn reserves(&self, job: KeyId) -> bool {
        self.reserved_job_keys.contains(&job)
    }

    pub(super) fn next_deadline(&self) -> Option<LogTime> {
        self.deadlines.first().map(|&(deadline, ..)| deadline)
    }

    pub(super) fn prepare(&self, at: PartRef) -> Option<Delivery> {
        let Transaction { key, parts, trace, .. } = &self.rows[at.slot];
        let part = Some(&parts[usize::from(at.position)]).filter(|part| part.vote.is_none())?;
        let step = part.payload.clone().map_or(Step::Skip, Step::Prepare);
        Some(Delivery {
            number: part.prepare,
            part: part.prepare,
            transaction: key.clone(),
            step,
            trace: trace.clone(),
        })
    }

    pub(super) fn decision(&self, at: PartRef) -> Option<Delivery> {
        let transaction = &self.rows[at.slot];
        let part = &transaction.parts[usize::from(at.position)];
        let step = if transaction.decision()? == Decision::Commit { Step::Commit } else { Step::Abort };
        let (number, trace) = (part.decision?, transaction.trace.clone());
        Some(Delivery { number, part: part.prepare, transaction: transaction.key.clone(), step, trace })
    }

    pub(super) fn renumber_prepare(&mut self, at: PartRef, number: Sequence) {
        self.rows[at.slot].parts[usize::from(at.position)].prepare = number;
    }

    pub(super) fn renumber_decision(&mut self, at: PartRef, number: Sequence) {
        self.rows[at.slot].parts[usize::from(at.position)].decision = Some(number);
    }
}

impl State {
    pub(super) fn begin(&mut self, submission: Keyed<TransactionSpec>, check: KeyCheck, by: Option<&Names>) -> Verdict {
        let shards = match self.vet(&submission, check) {
            Ok(shards) => shards,
            Err(verdict) => return verdict,
        };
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
                return Verdict::Refused(Refusal::new(Code::Overloaded, detail));
            }
        }
        Verdict::Accepted
    }

    /// Its own key is checked first: a retry must find its transaction, whatever else has changed since.
    fn vet(&self, submission: &Keyed<TransactionSpec>, check: KeyCheck) -> Result<Few<ShardId>, Verdict> {
        self.check_free(submission.id, check.through).map_err(|why| why.verdict(submission))?;
        for (position, job) in submission.spec.jobs.iter().enumerate() {
            // Keys that differ can be made to share a digest.
            let is_repeat = submission.spec.jobs[..position].iter().any(|earlier| earlier.id == job.id);
            let known = if is_repeat || check.taken_job == Some(position) { Err(NotFree::OnRecord) } else { Ok(()) };
            known.and_then(|()| self.check_free(job.id, check.through)).map_err(|why| match why {
                NotFree::OnRecord => Verdict::Refused(Refusal::new(
                    Code::KeyReused,
                    format!("job key {:?} belongs to another job; give this transaction's job a new key", job.key),
                )),
                why => why.verdict(job),
            })?;
        }
        let shards = submission.spec.parts.iter().map(|part| {
            let (code, trouble) = match self.shards.named(&part.shard) {
                Some(shard) if !self.shards.owes_inventory(shard) => return Ok(shard),
                Some(_) => (Code::ShardUnavailable, "has not said what it holds since the restore; start it"),
                None => (Code::Invalid, "has never joined; check its name, or start it"),
            };
            Err(Verdict::Refused(Refusal::new(code, format!("shard {:?} {trouble}", part.shard))))
        });
        shards.collect()
    }

    fn start_voting(&mut self, submission: Keyed<TransactionSpec>, shards: Few<ShardId>) {
        let Keyed { key, id, fingerprint, spec, trace } = submission;
        let payloads = spec.parts.iter().map(|part| &part.payload).chain(spec.jobs.iter().map(|job| &job.spec.payload));
        let bytes =
            payloads.chain(spec.completes.iter().map(|it| &it.result)).map(|payload| payload.len() + ROW_BYTES).sum();
        let parts = spec.parts.into_iter().zip(shards).map(|(part, shard)| Part {
            shard,
            prepare: self.shards.next_number(shard),
            payload: Some(part.payload),
            vote: None,
            decision: None,
            applied: false,
        });
        let parts: Few<_> = parts.collect();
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
                deadline: self.time() + spec.vote_timeout,
                jobs: spec.jobs,
                completes: spec.completes,
            }),
            trace,
        };
        for part in &transaction.parts {
            self.out.effects.push(Effect::Deliver(part.shard, Notice::Prepare(part.prepare)));
        }
        let slot = self.transactions.rows.insert(transaction);
        self.index_transaction(slot);
    }

    pub(super) fn index_transaction(&mut self, slot: Slot) {
        let Transactions { rows, by_key, deadlines, doubts, reserved_job_keys, bytes } = &mut self.transactions;
        let transaction = &rows[slot];
        by_key.insert(transaction.id, slot);
        *bytes += transaction.bytes;
        if let Phase::Voting(voting) = &transaction.phase {
            deadlines.insert((voting.deadline, transaction.serial, slot));
            reserved_job_keys.extend(voting.jobs.iter().map(|job| job.id));
        } else if let Phase::InDoubt(jobs) = &transaction.phase {
            doubts.entry(transaction.key.clone()).or_default().push(slot);
            reserved_job_keys.extend(jobs.iter().map(|job| job.id));
        }
        for (position, part) in (0..).zip(&transaction.parts).filter(|(_, part)| !part.applied) {
            self.shards.add_part(part.shard, part.prepare, PartRef { slot, position });
            if part.is_owed() {
                self.shards.charge(part.shard, transaction.bytes);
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
        let yes = part.vote.insert(vote).yes;
        self.shards.discharge(part.shard, transaction.bytes);
        if !yes {
            self.decide(at.slot, Decision::Abort(AbortCause::Refused));
        } else if transaction.parts.iter().all(|part| part.vote.is_some()) {
            self.decide(at.slot, Decision::Commit);
        }
    }

    fn decide(&mut self, slot: Slot, decision: Decision) {
        let (epoch, decided) = (self.epoch(), Phase::Decided(decision, self.wall()));
        self.head.annals.tally.count_decision(decision);
        let transaction = &mut self.transactions.rows[slot];
        let Phase::Voting(voting) = std::mem::replace(&mut transaction.phase, decided) else {
            unreachable!("a transaction is decided once");
        };
        transaction.epoch = epoch;
        self.transactions.deadlines.remove(&(voting.deadline, transaction.serial, slot));
        for part in &mut transaction.parts {
            if !part.is_owed() {
                self.shards.charge(part.shard, transaction.bytes);
            }
            (part.decision, part.payload) = (Some(self.shards.next_number(part.shard)), None);
            self.out.effects.push(Effect::Deliver(part.shard, Notice::Decision(part.prepare)));
        }
        self.out.effects.push(Effect::Underway(transaction.id));

        let commit = decision == Decision::Commit;
        for mut job in voting.jobs {
            self.transactions.reserved_job_keys.remove(&job.id);
            if commit {
                job.trace = job.trace.or_else(|| self.transactions.rows[slot].trace.clone());
                self.add_job(job);
            }
        }
        if let Some(completion) = voting.completes {
            self.unpin_attempt(*completion, commit);
        }
    }

    pub(super) fn take_acknowledgement(&mut self, at: PartRef) {
        let transaction = &mut self.transactions.rows[at.slot];
        let part = &mut transaction.parts[usize::from(at.position)];
        if part.decision.is_none() {
            return;
        }
        part.applied = true;
        self.shards.discharge(part.shard, transaction.bytes);
        self.shards.remove_part(part.shard, part.prepare);
        self.retire_if_applied(at.slot);
    }

    fn retire_if_applied(&mut self, slot: Slot) {
        if self.transactions.rows[slot].parts.iter().all(|part| part.applied) {
            let transaction = self.transactions.rows.remove(slot);
            self.transactions.by_key.remove(&transaction.id);
            self.transactions.bytes -= transaction.bytes;
            let Transaction { id, fingerprint, saved, .. } = transaction;
            let decided = transaction.waits_since();
            self.finish(id, fingerprint, Status::Transaction(self.describe(transaction)), saved, decided);
        }
    }

    pub(super) fn abort_overdue_transactions(&mut self) {
        while let Some(&(deadline, serial, slot)) = self.transactions.deadlines.first()
            && deadline <= self.time()
        {
            let Phase::Voting(voting) = &mut self.transactions.rows[slot].phase else {
                unreachable!("only a transaction that is voting has a deadline");
            };
            let restarted = self.head.deadlines_restarted + voting.timeout;
            if restarted > deadline {
                voting.deadline = restarted;
                self.transactions.deadlines.pop_first();
                self.transactions.deadlines.insert((restarted, serial, slot));
            } else {
                self.decide(slot, Decision::Abort(AbortCause::TimedOut));
            }
        }
    }

    pub(super) fn transaction_status(&self, id: KeyId) -> Option<TransactionStatus> {
        let slot = *self.transactions.by_key.get(&id)?;
        Some(self.describe(self.transactions.rows[slot].clone()))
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

    pub fn transaction_bytes(&self) -> usize {
        self.transactions.bytes
    }
}
