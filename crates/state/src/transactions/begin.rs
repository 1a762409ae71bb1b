//! Checks a submitted transaction, and makes its row.

use bytes::Bytes;
use gavel_types::{
    AbortCause, BranchName, ClusterVersion, Code, Decision, Few, Names, Refusal, Status, TransactionStatus, Vote,
    first_repeat,
};
use smallvec::SmallVec;

use super::row::{Body, Part, PartOffset, Phase, Transaction, Voting};
use crate::{
    DeliveryKind, Effect, KeyCheck, KeyOrigin, ROW_BYTES, ShardId, State, Verdict,
    encoding::{BranchView, Contents, Header, READABLE, Terms, TransactionBody, TransactionView},
    jobs::{Pinning, submission_bytes},
    key_bytes,
    keys::{NotFree, Provenance},
    queue_names::check_queue_of_job,
};

/// The shards of a transaction's parts.
pub(crate) type PartShards = SmallVec<[ShardId; 8]>;

/// A transaction in the entry being applied, which may yet be refused.
pub(crate) struct Candidate<'a> {
    header: Header<'a>,
    body: TransactionBody<'a>,
    body_bytes: &'a [u8],
    branch: Option<BranchView<'a>>,
    entry: &'a Bytes,
}

impl<'a> Candidate<'a> {
    #[inline]
    pub(crate) fn new(view: TransactionView<'a>, entry: &'a Bytes) -> Self {
        let branch = view.branch();
        Self { header: view.header, body: view.body.open(), body_bytes: view.body.bytes, branch, entry }
    }

    /// How many keys it uses: its own, and its jobs'.
    pub(crate) fn keys(&self) -> usize {
        1 + self.body.terms.jobs.iter().count()
    }
}

/// The memory that is set aside for a transaction until it is decided.
pub(crate) fn voting_bytes(transaction: &impl Contents) -> usize {
    let part_bytes: usize = transaction.payloads().map(|payload| payload.len() + ROW_BYTES + Vote::DETAIL_BYTES).sum();
    // A job's key is held twice: with the job, and in the list that outlasts the decision.
    let job_bytes: usize = transaction.jobs().map(|job| submission_bytes(&job) + key_bytes(job.header.key)).sum();
    part_bytes + job_bytes + transaction.completes().map_or(0, |completion| completion.result.len() + ROW_BYTES)
}

impl State {
    pub(crate) fn begin(&mut self, candidate: &Candidate, check: KeyCheck, by: Option<&Names>) -> Verdict {
        let Candidate { header, body, .. } = candidate;
        let branch = candidate.branch.map(|name| name.into_owned().expect(READABLE));
        if let Some(name) = branch.as_ref().filter(|name| name.id == header.id) {
            return self.doom(name, check);
        }
        if let Err(verdict) = self.check_keys(header, &body.terms, check) {
            return verdict;
        }
        if let Some(name) = &branch
            && let Err(verdict) = self.check_name_to_commit(name, check, body.terms.jobs.iter().count())
        {
            return verdict;
        }
        let mut shards = PartShards::new();
        let found = self.find_shards(body, &mut shards);
        let are_fit = found.and_then(|()| self.admit(body, &shards));
        if let Err(refusal) =
            are_fit.and_then(|()| branch.as_ref().map_or(Ok(()), |_| self.check_shards_take_branches(&shards)))
        {
            return Verdict::Refused(refusal);
        }

        if let Some(Err(refusal)) = body.terms.completes.as_ref().map(|it| self.check_for_lost_completion(it)) {
            return Verdict::Refused(refusal);
        }

        self.note_accepted(header.id);
        body.terms.jobs.iter().for_each(|job| self.note_accepted(job.id()));
        match body.terms.completes.as_ref().map(|completion| self.pin_attempt(completion, by)) {
            None | Some(Pinning::Pinned) => self.start_voting(candidate, &shards, branch),
            Some(Pinning::Stale) => self.abort_unasked(candidate),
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

    fn completes_attempt(&self, terms: &Terms) -> bool {
        terms.completes.as_ref().is_some_and(|completion| self.jobs.running(completion).is_some())
    }

    /// Its own key is checked first: a retry must find its transaction, whatever else has changed since.
    fn check_keys(&self, header: &Header, terms: &Terms, check: KeyCheck) -> Result<(), Verdict> {
        let (key, completes_attempt) = (header.key, self.completes_attempt(terms));
        // Version 5 takes every key of such a transaction for new, even one that its caller chose.
        let are_all_new = completes_attempt && self.versions().current < ClusterVersion::SIXTH;
        let is_restored = self.restoration().is_some();
        let token = terms.completes.as_ref().filter(|_| completes_attempt && is_restored).map(|it| it.token);
        let provenance = Provenance { key, origin: check.origin, token };
        let origin = if are_all_new { KeyOrigin::New } else { provenance.of_own_key() };
        self.check_free(header.id, key, check.through, origin)?;
        self.check_form(header.id.kind(), key)?;

        // Deriving a key takes an allocation.
        let origin_matters = is_restored || self.lead_of(header.id).is_some();
        // Two open jobs with one id would break an invariant, so this does not rest on the handler's check.
        let repeat = first_repeat(terms.jobs.iter().map(|job| job.id()));
        for (position, job) in terms.jobs.iter().enumerate() {
            let job = job.open();
            let (id, job_key) = (job.header.id, job.header.key);
            let is_repeat = repeat == Some(position);
            let known = if is_repeat || check.taken_job == Some(position) { Err(NotFree::OnRecord) } else { Ok(()) };
            let origin = match (are_all_new, origin_matters) {
                (true, _) => KeyOrigin::New,
                (false, true) => provenance.of_job(position, job_key),
                (false, false) => KeyOrigin::Unknown,
            };
            let is_free = known.and_then(|()| self.check_free(id, job_key, check.through, origin));
            is_free.and_then(|()| self.check_form(id.kind(), job_key)).map_err(|why| match why {
                NotFree::OnRecord => Verdict::Refused(Refusal::job_key_taken(job_key.as_str())),
                why => why.into(),
            })?;
            check_queue_of_job(job.queue).map_err(Verdict::Refused)?;
        }
        Ok(())
    }

    fn find_shards(&self, body: &TransactionBody, found: &mut PartShards) -> Result<(), Refusal> {
        for part in body.parts.iter() {
            let trouble = match self.shards.named(part.shard) {
                Some(shard) if !self.shards.owes_inventory(shard) => {
                    found.push(shard);
                    continue;
                }
                Some(_) => "has not said what it holds since the restore; start it",
                // Not `invalid`, which is final: the shard may be about to join.
                None => "has not joined; check its name, or start it",
            };
            self.check_not_removed(part.shard.as_str())?;
            return Err(Refusal::new(Code::ShardUnavailable, format!("shard {:?} {trouble}", part.shard)));
        }
        Ok(())
    }

    fn start_voting(&mut self, candidate: &Candidate, shards: &[ShardId], branch: Option<BranchName>) {
        let Candidate { header, body, body_bytes, entry, .. } = candidate;
        let mut listed = body.parts;
        let mut parts = Few::with_capacity(shards.len());
        for &shard in shards {
            let parts_on_shard = shards.iter().filter(|&&other| other == shard).count() as u8;
            parts.push(Part::new(
                shard,
                parts_on_shard,
                self.shards.next_number(shard),
                PartOffset::of_next(&mut listed),
            ));
            self.out.effects.push(Effect::Deliver(shard, DeliveryKind::Prepare));
        }

        let Terms { vote_timeout, completes, jobs } = &body.terms;
        let mut job_keys = Vec::with_capacity(jobs.iter().count());
        job_keys.extend(jobs.iter().map(|job| job.open().header.key.as_str().into()));
        let deadline = self.head.outages.deadline(self.time() + *vote_timeout);
        let voting = Voting {
            deadline,
            due: deadline.at,
            body: Body(entry.slice_ref(body_bytes)),
            affects_jobs: completes.is_some() || !job_keys.is_empty(),
            missing_yeses: shards.len() as u8,
            has_no: false,
            unused_bytes: 0,
        };
        let serial = self.next_operation();
        let slot = self.transactions.rows.insert(Transaction {
            serial,
            key: header.key.as_str().into(),
            id: header.id,
            fingerprint: header.fingerprint,
            epoch: self.epoch(),
            saved: self.saved_now(),
            bytes: key_bytes(header.key) + voting_bytes(body),
            parts,
            job_keys: job_keys.into(),
            phase: Phase::Voting(voting),
            trace: header.trace.clone().map(Box::new),
        });
        self.index_transaction(slot);

        if let Some(name) = branch {
            self.commit_branches(slot, name);
        } else if shards.is_empty() {
            self.decide(slot, Decision::Commit);
            self.retire_if_applied(slot);
        }
    }

    /// Records the abort of a transaction that cannot commit, without troubling its shards.
    fn abort_unasked(&mut self, Candidate { header, body, .. }: &Candidate) {
        self.next_operation();
        let status = TransactionStatus {
            decision: Some(Decision::Abort(AbortCause::StaleAttempt)),
            epoch: self.epoch(),
            applied: true,
            written_off: 0,
            parts: body.parts.iter().map(|part| (part.shard.as_str().into(), None)).collect(),
            jobs: body.terms.jobs.iter().map(|job| job.open().header.key.as_str().into()).collect(),
        };
        self.head.annals.tally.stale_attempt += 1;
        self.finish(header.id, header.fingerprint, Status::Transaction(status), self.saved_now(), self.wall());
    }
}
