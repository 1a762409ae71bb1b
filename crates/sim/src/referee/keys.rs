//! What clients, shards and workers have seen of each key. All of it must fit one story.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use gavel_proto::{Code, Job, JobSpec, JobState, Transaction, TransactionSpec, TransactionState};

use crate::work::{Order, Origin};

/// How far a key is known to have got. It never goes back.
pub(super) type Progress = u64;
pub(super) const SAVED: Progress = 1;
pub(super) const FINAL: Progress = Progress::MAX;

/// A request on its way.
pub(crate) struct Sent {
    pub(crate) order: Order,
    pub(crate) at: Duration,
    /// What anybody had seen of the key by then.
    pub(super) progress: Progress,
    /// Whether the key was in the log by then.
    pub(super) was_saved: bool,
    /// Whether it names an attempt that was running then.
    pub(super) completes_attempt: bool,
    /// If its job was waiting in the log then, how many attempts had been reinstated. None of those can be its answer.
    pub(super) reinstatements_past: u64,
}

#[derive(Default)]
pub(super) struct Story {
    pub(super) progress: Progress,
    /// The submission that took effect.
    pub(super) winner: Option<Origin>,
    pub(super) committed: Option<bool>,
    /// The first final answer, without its `duplicate`, `resent`, `applied` and `written_off`.
    pub(super) decision: Option<Transaction>,
    pub(super) ending: Option<Job>,
    /// The token of each attempt that was started.
    pub(super) attempts: BTreeMap<u32, u64>,
}

pub(super) struct Submission {
    pub(super) order: Order,
    pub(super) first_sent: Duration,
    /// How many copies were sent and not refused.
    copies: u64,
    is_refused_for_good: bool,
    pub(super) took_effect: bool,
    /// It was sent before a restore, from a backup that lacks its key.
    pub(super) is_lost: bool,
}

#[derive(Default)]
pub(crate) struct KeyReferee {
    /// Each different submission, in the order of sending.
    pub(crate) submissions: Vec<Order>,
    pub(super) by_origin: BTreeMap<Origin, Submission>,
    pub(super) stories: BTreeMap<String, Story>,
    pub(super) tokens: BTreeSet<u64>,
}

impl Submission {
    fn check(&self, origin: &Origin) {
        let is_refused = self.copies == 0 || self.is_refused_for_good;
        assert!(!(is_refused && self.took_effect), "what was refused must have no effect, and {origin} has");
    }

    pub(super) fn transaction(&self) -> Option<&TransactionSpec> {
        if let Order::Transaction(spec, _) = &self.order { Some(spec) } else { None }
    }

    pub(super) fn job(&self) -> &JobSpec {
        if let Order::Job(spec, _) = &self.order {
            spec
        } else {
            &self.transaction().expect("it is a submission").jobs[0]
        }
    }
}

impl KeyReferee {
    pub(super) fn note_sent(&mut self, order: Order, was_saved: bool, now: Duration) -> Sent {
        if let Some(origin) = order.origin() {
            let submission = self.by_origin.entry(origin).or_insert_with(|| {
                self.submissions.push(order.clone());
                Submission {
                    order: order.clone(),
                    first_sent: now,
                    copies: 0,
                    is_refused_for_good: false,
                    took_effect: false,
                    is_lost: false,
                }
            });
            submission.copies += 1;
        }
        let progress = self.story(order.key()).progress;
        Sent { progress, was_saved, completes_attempt: false, reinstatements_past: 0, order, at: now }
    }

    pub(super) fn story(&mut self, key: &str) -> &mut Story {
        self.stories.entry(key.into()).or_default()
    }

    pub(super) fn note_refused(&mut self, origin: &Origin, code: Code, has_key_been_saved: bool) {
        // A gateway's earlier copy of this very request may have run, and been forgotten since.
        if code == Code::KeyExpired && has_key_been_saved {
            return;
        }
        let submission = self.by_origin.get_mut(origin).expect("it was sent");
        submission.copies -= 1;
        submission.is_refused_for_good |= code == Code::KeyReused;
        submission.check(origin);
    }

    /// `key` is on record because of `origin`: its own key, or that of its job.
    pub(super) fn note_effect(&mut self, key: &str, origin: &Origin) {
        let submission = self.by_origin.get_mut(origin).expect("every effect comes from a request");
        assert!(!submission.is_lost, "a key from after the backup must not run again, and {origin} has");
        submission.took_effect = true;
        submission.check(origin);
        let story = self.story(key);
        story.progress = story.progress.max(SAVED);
        assert_eq!(story.winner.get_or_insert_with(|| origin.clone()), origin, "a key must have one body");
    }

    pub(super) fn note_decision(&mut self, key: &str, committed: bool) {
        let story = self.story(key);
        story.progress = story.progress.max(SAVED + 1);
        assert_eq!(*story.committed.get_or_insert(committed), committed, "{key} must have one outcome");
    }

    pub(super) fn note_transaction(&mut self, answer: &Transaction) -> Progress {
        if answer.state() == TransactionState::Pending {
            return SAVED;
        }
        let is_aborted = answer.state() == TransactionState::Aborted;
        assert!(!is_aborted || answer.jobs.is_empty(), "an aborted transaction must list no jobs");
        self.note_decision(&answer.key, answer.state() == TransactionState::Committed);
        let mut decision = Transaction { duplicate: false, resent: false, applied: false, ..answer.clone() };
        for part in &mut decision.parts {
            assert!(!(std::mem::take(&mut part.written_off) && answer.applied), "a write-off must not read as applied");
        }
        let first = self.story(&answer.key).decision.get_or_insert_with(|| decision.clone());
        assert_eq!(*first, decision, "every answer about a decided transaction must be the same");
        if answer.applied { FINAL } else { SAVED + 1 }
    }

    pub(super) fn note_job(&mut self, answer: &Job) -> Progress {
        if !answer.state().is_final() {
            return 2 * u64::from(answer.attempts) + u64::from(answer.state() == JobState::Waiting);
        }
        let ending = Job { duplicate: false, resent: false, ..answer.clone() };
        let first = self.story(&answer.key).ending.get_or_insert_with(|| ending.clone());
        assert_eq!(*first, ending, "a job's final state must never change");
        FINAL
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn take_effect_after_key_expired(has_key_been_saved: bool) {
        let mut referee = KeyReferee::default();
        let origin = referee.note_sent(Order::job("x"), false, Duration::ZERO).order.origin().unwrap();
        referee.note_refused(&origin, Code::KeyExpired, has_key_been_saved);
        referee.note_effect("x", &origin);
    }

    #[test]
    fn a_request_whose_key_was_saved_and_has_expired_may_have_had_an_effect() {
        take_effect_after_key_expired(true);
    }

    #[test]
    #[should_panic(expected = "what was refused must have no effect")]
    fn a_request_whose_key_expired_unsaved_may_have_none() {
        take_effect_after_key_expired(false);
    }
}
