//! A cancellation that is answered with success has ended its job, or found it ended.

use std::collections::BTreeMap;

use gavel_core::{
    Index, KeyId, Kind,
    state::{Command, Effect, State},
};
use gavel_proto::{Code, reply::Body};

use super::{Referee, cost::commands, log::AppliedBatch};

#[derive(Default)]
pub(super) struct CancellationReferee {
    /// For each job, the entries that hold its latest cancellation, and that started its latest attempt.
    cancelled_at: BTreeMap<KeyId, Index>,
    started_at: BTreeMap<KeyId, Index>,
}

impl CancellationReferee {
    pub(super) fn note_batch(&mut self, AppliedBatch { position, batch, applied, .. }: &AppliedBatch, model: &State) {
        for command in commands(batch) {
            match command {
                Command::Cancel(job) | Command::CancelBy(job, ..) => _ = self.cancelled_at.insert(job, position.index),
                Command::CancelShelved(job) => _ = self.cancelled_at.insert(job.id(), position.index),
                _ => {}
            }
        }
        for effect in &applied.effects {
            if let Effect::Dispatch(session, number) = *effect {
                let job = KeyId::new(Kind::Job, &model.dispatch(session, number).job);
                self.started_at.insert(job, position.index);
            }
        }
    }

    /// Forgets the attempts that came after a backup.
    pub(super) fn note_restore(&mut self, backup: Index) {
        self.started_at.retain(|_, started| *started <= backup);
    }
}

impl Referee {
    /// The log does not say whose cancellation is whose, so of several for one job the latest is taken.
    pub(super) fn check_cancellation(&mut self, key: &str, answer: &Body) {
        match answer {
            Body::Job(job) => {
                assert!(job.state().is_final(), "a cancellation that succeeds must end its job: {job:?}");
                let id = KeyId::new(Kind::Job, key);
                let cancelled = self.cancellations.cancelled_at.get(&id).expect("a cancellation must be in the log");
                // Attempts start after an entry's commands.
                let started = self.cancellations.started_at.get(&id).filter(|&started| started >= cancelled);
                assert_eq!(started, None, "{key} must not start after its cancellation at {cancelled:?}");
                self.count("cancellations that succeeded");
            }
            Body::Problem(problem) if problem.code() == Code::NotFound => self.count("cancellations that came first"),
            Body::Problem(problem) if problem.code() == Code::OutcomeUnknown => {
                self.count("cancellations with unknown outcomes");
            }
            _ => {}
        }
    }
}
