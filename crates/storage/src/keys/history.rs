//! Which of the tables must be read for the records that finished after a given entry.
//!
//! The engine numbers its writes, and each table knows the newest that it holds part of. So a replica that has been
//! away is sent keys only from the tables that have been written or merged since, however many are kept.
//!
//! The history is saved with each checkpoint. After a crash the tables may hold records that it does not allow for. But
//! those finished after the snapshot, so they are written again, under a newer number, before a snapshot leaves them out.

use gavel_core::Index;
use serde::{Deserialize, Serialize};

/// Milestones thin out with age, until a quarter of it lies between two.
const DENSITY: u64 = 16;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct History {
    checkpoints: u64,
    /// Of any record that has been written. Fetched records come in any order.
    latest_finish: Index,
    /// Oldest first.
    milestones: Vec<Milestone>,
}

/// Every record that finished after `finished_by` is written after `sequence`.
#[derive(Serialize, Deserialize)]
struct Milestone {
    checkpoint: u64,
    sequence: u64,
    finished_by: Index,
}

impl History {
    /// A checkpoint is about to be written, after the engine's `newest` write.
    pub(super) fn add_milestone(&mut self, newest: Option<u64>) {
        let (checkpoint, finished_by) = (self.checkpoints, self.latest_finish);
        self.milestones.extend(newest.map(|sequence| Milestone { checkpoint, sequence, finished_by }));
        let is_kept = |it: u64| (checkpoint - it).unbounded_shr(it.trailing_zeros()) < DENSITY;
        self.milestones.retain(|milestone| is_kept(milestone.checkpoint));
        self.checkpoints += 1;
    }

    pub(super) fn note_write(&mut self, latest_finish: Index) {
        self.latest_finish = self.latest_finish.max(latest_finish);
    }

    /// A sequence number after which every record that finished after `since` is written.
    pub(super) fn sequence_at(&self, since: Index) -> Option<u64> {
        self.milestones.iter().rfind(|it| it.finished_by <= since).map(|it| it.sequence)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_stays_small_and_goes_back_little_further_than_it_is_asked_to() {
        const CHECKPOINTS: u64 = 100_000;
        let mut history = History::default();
        for nth in 0..CHECKPOINTS {
            history.add_milestone(Some(nth));
            history.note_write(Index(nth + 1));
        }
        assert!(history.milestones.len() < 150, "it keeps {}", history.milestones.len());
        for since in 0..CHECKPOINTS {
            let sequence = history.sequence_at(Index(since)).unwrap();
            assert!(sequence <= since && since - sequence <= (CHECKPOINTS - since) / 4, "{sequence} for {since}");
        }
    }
}
