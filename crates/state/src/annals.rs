//! What the state keeps only so that people can see it: who led when, and how work has ended.
//! No rule reads it, but for the time at which the epoch opened, which `shards::nonce` and `history` use.

use gavel_types::{AbortCause, Decision, Epoch, Index, JobState, Name, Position, UnixMillis};
use serde::{Deserialize, Serialize};

use super::{EPOCH_HISTORY, State};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Annals {
    /// The latest, oldest first.
    pub(super) reigns: Vec<Reign>,
    pub(super) tally: Tally,
}

/// An epoch whose leader got a batch committed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reign {
    pub epoch: Epoch,
    pub leader: Name,
    /// Its leader's clock at its first batch and at its latest.
    pub from: UnixMillis,
    pub until: UnixMillis,
}

/// Counts since the cluster was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tally {
    pub committed: u64,
    pub refused: u64,
    pub timed_out: u64,
    pub stale_attempt: u64,
    pub restored: u64,
    #[serde(default)]
    pub operator: u64,
    #[serde(default)]
    pub shard_removed: u64,
    pub succeeded: u64,
    pub failed: u64,
    pub cancelled: u64,
    pub lost: u64,
    /// Attempts after a job's first.
    pub retries: u64,
    pub workers_lost: u64,
    pub reigns: u64,
}

/// When a transaction or job was saved.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Saved {
    pub epoch: Epoch,
    pub at: UnixMillis,
}

impl Annals {
    pub(super) fn crown(&mut self, epoch: Epoch, leader: Name, at: UnixMillis) {
        if self.reigns.len() == EPOCH_HISTORY {
            self.reigns.remove(0);
        }
        self.tally.reigns += 1;
        self.reigns.push(Reign { epoch, leader, from: at, until: at });
    }

    pub(super) fn note_batch(&mut self, epoch: Epoch, at: UnixMillis) {
        if let Some(reign) = self.reigns.last_mut().filter(|reign| reign.epoch == epoch) {
            reign.until = at;
        }
    }
}

impl Tally {
    pub(super) fn count_decision(&mut self, decision: Decision) {
        *match decision {
            Decision::Commit => &mut self.committed,
            Decision::Abort(AbortCause::Refused) => &mut self.refused,
            Decision::Abort(AbortCause::TimedOut) => &mut self.timed_out,
            Decision::Abort(AbortCause::StaleAttempt) => &mut self.stale_attempt,
            Decision::Abort(AbortCause::Restored) => &mut self.restored,
            Decision::Abort(AbortCause::Operator) => &mut self.operator,
            Decision::Abort(AbortCause::ShardRemoved) => &mut self.shard_removed,
        } += 1;
    }

    pub(super) fn count_job(&mut self, state: &JobState) {
        match state {
            JobState::Succeeded(_) => self.succeeded += 1,
            JobState::Failed(_) => self.failed += 1,
            JobState::Cancelled => self.cancelled += 1,
            JobState::Lost(_) => self.lost += 1,
            JobState::Waiting | JobState::Running | JobState::Held(_) => {}
        }
    }
}

impl State {
    pub(super) fn saved_now(&self) -> Saved {
        Saved { epoch: self.epoch(), at: self.head.wall }
    }

    pub fn tally(&self) -> Tally {
        self.head.annals.tally
    }

    /// The latest, oldest first.
    pub fn reigns(&self) -> &[Reign] {
        &self.head.annals.reigns
    }

    /// The epoch of an applied entry, unless that is too long ago.
    pub fn epoch_at(&self, index: Index) -> Option<Epoch> {
        self.head.epochs.iter().rfind(|opening| opening.index <= index).map(|&Position { epoch, .. }| epoch)
    }
}
