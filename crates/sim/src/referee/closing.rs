//! What must hold once everything has healed and finished.

use std::collections::BTreeMap;

use gavel_core::{AbortCause, Decision, JobState, KeyId, Kind, Record, Status, TransactionStatus};

use super::{Deed, Referee};
use crate::{machine::Running, work::REFUSE};

impl Referee {
    /// `diaries` has the last thing that the shards did about each part, by its payload.
    pub(crate) fn close(&mut self, mut diaries: BTreeMap<Vec<u8>, Deed>) {
        self.check_lost_transactions(&mut diaries);
        let keys: Vec<_> = self.keys.stories.keys().cloned().collect();
        for key in &keys {
            let record = |kind| self.log.finished.get(&KeyId::new(kind, key)).map(|record| record.status.clone());
            match record(Kind::Transaction).or_else(|| record(Kind::Job)) {
                None => {
                    assert_eq!(self.keys.stories[key].progress, 0, "{key} was acknowledged, and must have an outcome")
                }
                Some(Status::Transaction(status)) => self.check_transaction(key, &status, &mut diaries),
                Some(Status::Resolution(_)) => unreachable!("no key has a resolution's id"),
                Some(Status::Job(status)) => {
                    let attempts = &self.keys.stories[key].attempts;
                    assert!(
                        attempts.keys().all(|&attempt| attempt <= status.attempts),
                        "{key}'s attempts must be on record"
                    );
                    if let JobState::Succeeded(result) = status.state
                        && !(result.is_empty() && self.is_completed_by_a_verdict(key))
                    {
                        let last = attempts.get(&status.attempts).map(u64::to_string);
                        assert_eq!(last.map(Into::into), Some(result), "only {key}'s last attempt may complete it");
                    }
                }
            }
        }
        assert!(diaries.is_empty(), "shards must hold only what was committed to the log, not {diaries:?}");
    }

    /// `stored` looks a key up on the replica's disk.
    pub(crate) fn check_replica(&mut self, index: usize, replica: Running, stored: impl Fn(KeyId) -> Option<Record>) {
        self.log.inspect(index, replica, true);
        let (applied, horizon) = (replica.state().applied(), self.log.model.horizon());
        for (&id, record) in self.log.finished.iter().filter(|(_, record)| !record.has_expired(horizon)) {
            let matching = stored(id).filter(|stored| record.fingerprint.matches(stored.fingerprint));
            let found = matching.map(|stored| Record { fingerprint: record.fingerprint, ..stored });
            assert_eq!(found.as_ref(), Some(record), "replica {index}, at {applied:?}, must have every key");
        }
    }

    fn check_transaction(&mut self, key: &str, status: &TransactionStatus, diaries: &mut BTreeMap<Vec<u8>, Deed>) {
        let decision = status.decision;
        let committed = decision == Some(Decision::Commit);
        self.keys.note_decision(key, committed);
        if self.restores.was_in_doubt(key) {
            return self.check_settled_transaction(key, status, diaries);
        }
        if decision == Some(Decision::Abort(AbortCause::StaleAttempt)) {
            return self.count("stale attempts refused");
        }
        // The referee of interventions has judged these causes.
        let is_forced = matches!(decision, Some(Decision::Abort(AbortCause::Operator | AbortCause::ShardRemoved)));
        let Some(origin) = &self.keys.stories[key].winner else {
            return assert!(
                is_forced || decision == Some(Decision::Abort(AbortCause::TimedOut)),
                "no shard has seen {key}"
            );
        };
        let spec = self.keys.by_origin[origin].transaction().expect("it is a transaction");
        let votes: Vec<_> = status.parts.iter().map(|(_, vote)| vote.as_ref().map(|vote| vote.yes)).collect();
        assert_eq!(votes.len(), spec.parts.len(), "{key}'s record must have every part");
        for (position, (part, (_, recorded))) in spec.parts.iter().zip(&status.parts).enumerate() {
            let vote = recorded.as_ref().map(|vote| vote.yes);
            let agrees = !part.payload.ends_with(REFUSE.as_bytes());
            assert!(vote.is_none_or(|yes| yes == agrees), "{key}'s record must have the votes that were cast");
            let expected = agrees.then_some(if committed { Deed::Commit } else { Deed::Abort });
            // Only a part that was aborted before its vote was counted may have been skipped.
            let found = diaries.remove(&part.payload[..]).or(expected.filter(|_| !committed && vote.is_none()));
            // A removed shard may stop short, but then its part of a commit must read as written off.
            let is_removed = self.log.model.shard_removal(&part.shard).is_some();
            let is_written_off = status.written_off >> position & 1 == 1;
            assert!(!is_written_off || (is_removed && committed), "{key} must write off only a removed shard's commit");
            let may_stop_short = is_removed && (!committed || (is_written_off && !status.applied));
            if !(may_stop_short && found == Some(Deed::Prepare)) {
                assert_eq!(found, expected, "every shard must apply {key}'s decision");
            }
        }
        let follows = if votes.contains(&Some(false)) {
            decision == Some(Decision::Abort(AbortCause::Refused))
        } else if is_forced {
            true
        } else if votes.contains(&None) {
            decision == Some(Decision::Abort(AbortCause::TimedOut)) && spec.vote_timeout_ms.is_some()
        } else {
            // The referee of quarantines has judged such a timeout.
            committed || decision == Some(Decision::Abort(AbortCause::TimedOut))
        };
        assert!(follows, "{key}'s decision must follow from its votes");

        for job in &spec.jobs {
            let winner = self.keys.stories.get(&job.key).and_then(|story| story.winner.as_ref());
            let exists = self.log.has(KeyId::new(Kind::Job, &job.key));
            assert!(
                !committed || (exists && winner.is_none_or(|winner| winner == origin)),
                "{key} must enqueue its job"
            );
        }
        if let Some(completion) = spec.completes.as_ref().filter(|_| committed) {
            let Status::Job(job) = &self.log.finished[&KeyId::new(Kind::Job, &completion.job_key)].status else {
                unreachable!("it is a job's key");
            };
            assert_eq!(job.state, JobState::Succeeded(completion.result.clone()), "{key} must complete its attempt");
            self.count("jobs completed by transactions");
        }
    }
}
