//! What "A restore says what it has lost" promises, in docs/reference/restores.md.
//!
//! At a restore, all that the referee knows of each key goes back to what the backup holds. Whatever shards and workers
//! still do for the lost cluster is told by its epoch, and is judged at the end, from the shards' diaries.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gavel_core::{
    Decision, Epoch, JobState, JobStatus, KeyId, Kind, Lineage, Record, SessionId, Snapshot, Status, Token,
    TransactionStatus,
    state::{Awaited, Dispatch, Effect, Image, RestorePlan, State, Whereabouts},
};

use super::{
    Deed, Referee,
    keys::{SAVED, Story},
    log::AppliedBatch,
};
use crate::{
    clock::{ms, true_wall},
    work::Origin,
};

/// A clock that is only a little slow is not outvoted.
const CUT_OFF_MAY_BE_EARLY_BY: Duration = ms(100);
const DUE_TIME_ROUNDING: Duration = ms(2);

#[derive(Default)]
pub(crate) struct RestoreReferee {
    /// The highest numbers of the clusters that have been lost, and of all clusters.
    lost: Numbers,
    issued: Numbers,
    /// The keys that were used after a backup and that a reopened cluster need not refuse: those that the cut-off does
    /// not cover, which would run again, and those from about the time of the restore that the lost cluster never took.
    unsafe_keys: BTreeSet<String>,
    /// Clients resend those too, and the operator waits for the end of the run before reopening.
    pub(crate) resends_everything: bool,
    pub(crate) may_reopen: bool,
    /// The transactions that were undecided in a backup that has been restored.
    doubts: BTreeSet<String>,
    /// Each key that the operator has ordered to commit (true) or abort (false).
    verdicts: BTreeSet<(String, bool)>,
    /// The transactions in doubt that a restored cluster has aborted by itself.
    aborted_without_verdict: BTreeSet<Origin>,
    started_at_most_once: BTreeSet<Origin>,
    /// The latest attempt of each job that any cluster has dispatched.
    started_jobs: BTreeMap<String, u32>,
    /// The shelved jobs that the latest restore has lost. Each gets its record only when it is read back.
    doomed: BTreeSet<KeyId>,
}

#[derive(Clone, Copy, Default)]
struct Numbers {
    lineage: Lineage,
    epoch: Epoch,
    token: Token,
    session: SessionId,
}

impl RestoreReferee {
    pub(crate) fn is_safe_to_send(&self, key: &str) -> bool {
        self.resends_everything || !self.unsafe_keys.contains(key)
    }

    pub(crate) fn is_lost_epoch(&self, epoch: u64) -> bool {
        Epoch(epoch) <= self.lost.epoch
    }

    pub(super) fn was_in_doubt(&self, key: &str) -> bool {
        self.doubts.contains(key)
    }

    pub(super) fn note_batch(&mut self, AppliedBatch { position, applied, .. }: &AppliedBatch, model: &State) {
        assert!(position.epoch > self.lost.epoch, "a restored cluster must reuse no epoch");
        assert!(model.lineage() > self.lost.lineage, "a restored cluster's lineage must be above every earlier one");
        self.issued.lineage = model.lineage();
        for session in model.worker_sessions() {
            assert!(session > self.lost.session, "a restored cluster must reuse no session");
            self.issued.session = self.issued.session.max(session);
        }
        for (id, record) in applied.finished.records().filter(|(id, _)| self.doomed.contains(id)) {
            let is_lost = matches!(record.status, Status::Job(JobStatus { state: JobState::Lost(_), .. }));
            assert!(is_lost, "{id:?} may have run since the backup, and must end as lost");
        }
        for effect in &applied.effects {
            if let Effect::Dispatch(session, number) = *effect {
                let Dispatch { job, attempt, token, .. } = model.dispatch(session, number);
                self.started_jobs.insert(job.to_string(), attempt);
                assert!(token > self.issued.token, "a fencing token must be higher than all earlier ones");
                self.issued.token = token;
            }
        }
    }

    /// An at-most-once job starts once, counting every cluster that has had it.
    pub(super) fn check_first_start(&mut self, origin: &Origin) {
        assert!(self.started_at_most_once.insert(origin.clone()), "{origin} must run at most once");
    }

    /// A restored cluster has had a shard act on a transaction that the lost one may have decided.
    pub(super) fn check_act_on_doubt(&mut self, origin: &Origin, deed: Deed) {
        assert_ne!(deed, Deed::Prepare, "a restored cluster must not prepare {origin}, which the lost one began");
        let commit = deed == Deed::Commit;
        if !self.verdicts.contains(&(origin.key.clone(), commit)) {
            assert!(!commit, "only a person may commit {origin}, which is in doubt");
            self.aborted_without_verdict.insert(origin.clone());
        }
    }
}

impl Referee {
    pub(crate) fn note_verdict(&mut self, key: &str, commit: bool) {
        self.restores.verdicts.insert((key.into(), commit));
        self.count(if commit { "doubts committed by the operator" } else { "doubts aborted by the operator" });
    }

    /// `restored` is what `plan` has made of `backup`, and `finished` has the records that go with it.
    pub(crate) fn note_restore(
        &mut self,
        backup: Image,
        plan: &RestorePlan,
        restored: &Snapshot,
        finished: BTreeMap<KeyId, Record>,
        now: Duration,
    ) {
        self.count(if self.log.model.restoration().is_some() { "second restores" } else { "first restores" });
        self.restores.issued.epoch = self.log.latest_epoch();
        self.restores.lost = self.restores.issued;
        let backup = State::restore(backup);
        self.cancellations.note_restore(backup.applied());
        self.bulk.note_restore(&backup);
        self.controls.note_restore(backup.applied());
        self.retention.note_restore(&backup, &finished, now);
        self.reopening.note_restore(&backup, plan, now);
        self.restores.may_reopen = false;
        self.restores.doomed.clear();
        let expiring = self.log.finished.iter().filter(|(_, record)| record.expires.is_some());
        let earliest_timed = expiring.filter_map(|(id, _)| id.time()).min();

        let transactions = self.keys.stories.keys().map(|key| KeyId::new(Kind::Transaction, key));
        let saved: Vec<_> = transactions.filter(|&id| self.log.has(id)).collect();
        self.log.lost_keys.extend(saved);
        let was_saved =
            |key: &&String| [Kind::Transaction, Kind::Job].iter().any(|&kind| self.log.has(KeyId::new(kind, key)));
        let taken = BTreeSet::from_iter(self.keys.stories.keys().filter(was_saved).cloned());
        self.log.continue_from(restored.image.clone(), finished);
        self.take_ticks_back(now);
        assert!(
            earliest_timed.is_none_or(|made| made >= self.log.model.timed_from()),
            "what was a timed key to the lost cluster must be one to the restored cluster"
        );

        for submission in self.keys.by_origin.values_mut() {
            submission.is_lost |= !self.log.has(submission.order.key_id());
        }
        self.attempts.note_restore(&backup);
        // A transaction's job is judged too, though nobody may have asked about it yet.
        let enqueued = self.keys.by_origin.values().filter_map(|it| it.transaction()).flat_map(|spec| &spec.jobs);
        for job in enqueued.filter(|job| self.log.shelf.status(&backup, KeyId::new(Kind::Job, &job.key)).is_some()) {
            self.keys.stories.entry(job.key.clone()).or_default();
        }
        for key in Vec::from_iter(self.keys.stories.keys().cloned()) {
            let was_taken = taken.contains(&key);
            self.take_story_back(key, was_taken, &backup, plan, now);
        }
        self.keys.submissions.retain(|order| self.restores.is_safe_to_send(order.key()));
    }

    /// Forgets what became of a key after the backup.
    fn take_story_back(&mut self, key: String, was_taken: bool, backup: &State, plan: &RestorePlan, now: Duration) {
        let transaction = KeyId::new(Kind::Transaction, &key);
        let job = KeyId::new(Kind::Job, &key);
        let story = self.keys.story(&key);
        match backup.status(transaction).or_else(|| self.log.shelf.status(backup, job)) {
            Some(Status::Transaction(status)) if status.decision.is_some() => {
                story.progress = story.progress.min(SAVED + 1);
            }
            Some(Status::Transaction(_)) => {
                *story = Story { progress: SAVED, winner: story.winner.take(), ..Story::default() };
                self.restores.doubts.insert(key);
            }
            Some(Status::Job(status)) => {
                story.progress = SAVED;
                story.ending = None;
                story.attempts.retain(|&attempt, _| attempt <= status.attempts);
                self.check_restored_job(&key, &status, backup, plan, now);
            }
            Some(Status::Resolution(_)) => unreachable!("a resolution is never open"),
            None if self.log.has(transaction) || self.log.has(job) => {}
            None => {
                *story = Story::default();
                let covered = self.log.model.timed_from()..=true_wall(now) + backup.settings().key_lead;
                let made = job.time().filter(|made| covered.contains(made));
                if was_taken {
                    self.reopening.note_lost_key(&key, made);
                }
                match made {
                    Some(_) if was_taken => {}
                    Some(made) if made < true_wall(now - CUT_OFF_MAY_BE_EARLY_BY) => {}
                    _ => _ = self.restores.unsafe_keys.insert(key),
                }
            }
        }
    }

    fn check_restored_job(
        &mut self,
        key: &str,
        in_backup: &JobStatus,
        backup: &State,
        plan: &RestorePlan,
        now: Duration,
    ) {
        let id = KeyId::new(Kind::Job, key);
        // Only of a job that was submitted alone, and has had no attempt, does the referee know that it is delayed.
        let own = self.keys.stories[key].winner.as_ref().filter(|origin| origin.key == key && in_backup.attempts == 0);
        let own = own.map(|origin| &self.keys.by_origin[origin]);
        let is_delayed = own.is_some_and(|it| it.first_sent + ms(it.job().delay_ms) > now + DUE_TIME_ROUNDING);

        let (model, record) = (&self.log.model, self.log.finished.get(&id));
        let shelved = self.log.shelf.find(model, id);
        let is_doomed = shelved.is_some_and(|(_, whereabouts)| whereabouts == Whereabouts::Doomed);
        let awaited = shelved.map(|(job, _)| model.shelved_progress(job).waits_for);
        self.check_wait_for_verdict(key, in_backup, model.awaits_verdict(id), backup);
        if record.is_some() || is_doomed {
            let is_lost =
                |it: &Record| matches!(&it.status, Status::Job(job) if matches!(job.state, JobState::Lost(_)));
            self.restores.doomed.extend(is_doomed.then_some(id));
            assert!(record.is_none_or(is_lost), "{key} was open in the backup, and must be lost");
            assert!(!(is_delayed && self.reopening.knows_the_time()), "{key} is not due yet, and must go on waiting");
            self.count("jobs lost by restores");
        } else if model.awaits_verdict(id) {
            self.count("jobs held for verdicts");
        } else if model.is_held(id) || matches!(awaited, Some(Awaited::Reopening(_))) {
            assert_eq!(in_backup.state, JobState::Waiting, "{key} was running in the backup, and must be lost");
            let has_started = self.restores.started_jobs.get(key).is_some_and(|&attempt| attempt > in_backup.attempts);
            let may_run_again = plan.rerun_jobs || !self.reopening.knows_the_time();
            assert!(!has_started || may_run_again, "{key} has started since the backup, and must be lost");
            self.reopening.note_held_job(key);
            self.count("delayed jobs kept by restores");
        } else {
            assert!(plan.rerun_jobs && self.log.has(id), "{key} was open in the backup, and must be lost");
            assert!(!is_delayed, "{key} is not due yet, and must wait for the reopening");
            self.count("jobs rerun after restores");
        }
        awaited.inspect(|_| self.count("shelved jobs restored"));
    }

    /// A job waits for a verdict just if a transaction that would complete its attempt was undecided in the backup.
    fn check_wait_for_verdict(&self, key: &str, in_backup: &JobStatus, waits: bool, backup: &State) {
        let token = self.attempts.token(KeyId::new(Kind::Job, key), in_backup.attempts);
        let doubts = self.keys.by_origin.iter().filter(|(origin, submission)| {
            let completion = submission.transaction().and_then(|spec| spec.completes.as_ref());
            completion.is_some_and(|it| it.job_key == key && Some(Token(it.token)) == token)
                && matches!(backup.status(KeyId::new(Kind::Transaction, &origin.key)),
                    Some(Status::Transaction(status)) if status.decision.is_none())
        });
        let doubts = Vec::from_iter(doubts.map(|(origin, _)| origin));
        assert!(!waits || !doubts.is_empty(), "no doubt can complete {key}, so it must not wait for one");
        // Another body may have won the transaction's key.
        let has_won = |origin: &&Origin| self.keys.stories[&origin.key].winner.as_ref() == Some(origin);
        assert!(waits || !doubts.iter().any(has_won), "a doubt may complete {key}, so it must wait for the verdict");
    }

    /// Whether the operator has committed a transaction from after a backup that completes this job.
    pub(super) fn is_completed_by_a_verdict(&self, job: &str) -> bool {
        self.keys.by_origin.iter().any(|(origin, submission)| {
            let completion = submission.transaction().and_then(|spec| spec.completes.as_ref());
            submission.is_lost
                && completion.is_some_and(|it| it.job_key == job)
                && self.restores.verdicts.contains(&(origin.key.clone(), true))
        })
    }

    /// As a transaction from after a backup shows, by naming an attempt of the job.
    pub(super) fn was_started_in_a_lost_cluster(&self, job: &str) -> bool {
        let lost = self.keys.by_origin.values().filter(|submission| submission.is_lost);
        lost.filter_map(|submission| submission.transaction()?.completes.as_ref()).any(|it| it.job_key == job)
    }

    pub(super) fn note_act_for_lost_cluster(&mut self, origin: &Origin) {
        self.count("acts for lost clusters");
        if !self.keys.by_origin[origin].is_lost {
            self.keys.note_effect(&origin.key, origin);
        }
    }

    /// Takes the transactions from after a backup out of `diaries`. The cluster has no record of them.
    pub(super) fn check_lost_transactions(&mut self, diaries: &mut BTreeMap<Vec<u8>, Deed>) {
        let lost = self.keys.by_origin.iter().filter(|(_, submission)| submission.is_lost);
        for origin in Vec::from_iter(lost.map(|(origin, _)| origin.clone())) {
            self.check_atomic(&origin, None, diaries);
        }
    }

    /// Takes a transaction that was undecided in a backup out of `diaries`.
    pub(super) fn check_settled_transaction(
        &mut self,
        key: &str,
        status: &TransactionStatus,
        diaries: &mut BTreeMap<Vec<u8>, Deed>,
    ) {
        let committed = status.decision == Some(Decision::Commit);
        let winner = self.keys.stories[key].winner.clone();
        let shards_committed = winner.as_ref().is_some_and(|origin| self.check_atomic(origin, Some(status), diaries));
        assert_eq!(committed, shards_committed, "{key} must be on record as its shards have it");

        let Some(origin) = winner.filter(|_| committed) else { return };
        for job in &self.keys.by_origin[&origin].transaction().expect("it is a transaction").jobs {
            let status = self.log.finished.get(&KeyId::new(Kind::Job, &job.key)).map(|record| &record.status);
            let is_lost = matches!(status, Some(Status::Job(job)) if matches!(job.state, JobState::Lost(_)));
            assert!(is_lost, "{key}'s job may have run, and must be lost");
        }
    }

    /// Returns whether the shards have committed the transaction. One from after the backup has no `record`.
    fn check_atomic(
        &mut self,
        origin: &Origin,
        record: Option<&TransactionStatus>,
        diaries: &mut BTreeMap<Vec<u8>, Deed>,
    ) -> bool {
        let Some(spec) = self.keys.by_origin[origin].transaction() else { return false };
        let mut deeds: Vec<_> = spec.parts.iter().map(|part| diaries.remove(&part.payload[..])).collect();
        let is_commit =
            record.is_some_and(|it| it.decision == Some(Decision::Commit)) || deeds.contains(&Some(Deed::Commit));
        for (position, (part, deed)) in spec.parts.iter().zip(&mut deeds).enumerate() {
            // A removed shard never hears of the outcome, so the operator must hear of a commit that it still holds.
            let Some(listing) = self.listing_of(&part.shard).filter(|_| *deed == Some(Deed::Prepare)) else { continue };
            let is_listed = listing.keys.contains(origin.key.as_str());
            let is_told = match record {
                Some(status) => is_listed && status.written_off >> position & 1 == 1 && !status.applied,
                None => is_listed || listing.lacks_inventory,
            };
            assert!(
                is_told || !is_commit,
                "{origin} has committed, so its part on a removed shard must be written off"
            );
            *deed = Some(if is_commit { Deed::Commit } else { Deed::Abort });
        }
        assert!(!deeds.contains(&Some(Deed::Prepare)), "no shard may hold {origin} for good: {deeds:?}");
        let committed = deeds.contains(&Some(Deed::Commit));
        let is_atomic = deeds.iter().all(|&deed| (deed == Some(Deed::Commit)) == committed);
        assert!(is_atomic, "{origin} must be atomic across a restore: {deeds:?}");
        if self.restores.aborted_without_verdict.contains(origin) {
            // A part has no entry if its shard voted no, or was never asked.
            assert!(deeds.contains(&None), "{origin} must stay in doubt, since nothing proves that it was aborted");
            self.count("doubts aborted on proof");
        }
        committed
    }
}
