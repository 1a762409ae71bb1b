//! A bulk change counts each job that it cancels once, however many copies it has, and cancels none after its end.

use std::collections::{BTreeMap, BTreeSet};

use gavel_core::{
    Index, JobState, Status,
    state::{BulkId, Command, Order, State},
};

use super::{Referee, cost::commands, log::AppliedBatch};
use crate::work::TICK_QUEUE;

#[derive(Default)]
pub(super) struct BulkReferee {
    ended_at: BTreeMap<u64, Index>,
    /// As of the last batch.
    counts: BTreeMap<u64, u64>,
}

impl BulkReferee {
    pub(super) fn note_restore(&mut self, backup: &State) {
        self.ended_at.retain(|_, index| *index <= backup.applied());
        self.counts.iter_mut().for_each(|(&id, count)| *count = backup.jobs_changed_by(BulkId(id)));
    }
}

impl Referee {
    pub(super) fn check_bulk_changes(&mut self, AppliedBatch { position, batch, applied, .. }: &AppliedBatch) {
        let mut unended = BTreeSet::new();
        for command in commands(batch) {
            match command {
                Command::Order(Order::EndBulk(BulkId(id))) => {
                    _ = self.bulk.ended_at.entry(id).or_insert(position.index)
                }
                Command::InBulk(BulkId(id), _) => {
                    self.bulk.counts.entry(id).or_default();
                    if self.bulk.ended_at.contains_key(&id) {
                        self.count("copies of bulk changes that came late");
                    } else {
                        unended.insert(id);
                    }
                }
                _ => {}
            }
        }
        if self.bulk.counts.is_empty() {
            return;
        }

        let mut counted = 0;
        for id in unended {
            let count = self.log.model.jobs_changed_by(BulkId(id));
            counted += count - self.bulk.counts.insert(id, count).unwrap_or_default();
        }
        let cancelled = applied.finished.records().filter(|(_, record)| {
            matches!(&record.status, Status::Job(job) if job.state == JobState::Cancelled && job.queue == TICK_QUEUE)
        });
        assert_eq!(cancelled.count() as u64, counted, "a bulk change that has not ended must count each cancellation");
        (0..counted).for_each(|_| self.count("jobs cancelled in bulk"));
    }
}
