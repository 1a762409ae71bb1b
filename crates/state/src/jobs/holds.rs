//! Holds a transaction's jobs until every shard has applied its commit, so that a handler finds the transaction's rows.
//!
//! A transaction that is in doubt has no jobs yet, and holds instead the one that it would complete.

use bytes::Bytes;
use gavel_types::{JobState, KeyId, LogTime, Name, Trace};
use serde::{Deserialize, Serialize};
use slab::Slab;

use super::{Jobs, Phase};
use crate::{
    State,
    budget::Budget,
    collections::{KeyIndex, Lane, Lanes, Rank, Slot},
    encoding::{CompletionView, JobView, Section},
};

/// The end of a transaction's hold. It is due work, since an acknowledgement of two bytes can release 64 jobs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Release {
    transaction: KeyId,
    /// A shard that may never apply the commit. The jobs are then lost.
    lost_by: Option<Name>,
}

/// A lane for each transaction that holds jobs, in their order of arrival.
#[derive(Debug, Default)]
pub(super) struct Holds {
    lanes: Slab<(KeyId, Lane)>,
    by_transaction: KeyIndex,
}

impl Holds {
    pub(super) fn iter(&self) -> impl Iterator<Item = &(KeyId, Lane)> {
        self.lanes.iter().map(|(_, hold)| hold)
    }

    fn find(&self, transaction: KeyId) -> Option<Slot> {
        self.by_transaction.find(transaction, |at| self.lanes.get(at.index()).is_some_and(|(id, _)| *id == transaction))
    }

    pub(super) fn add(&mut self, lanes: &mut Lanes, transaction: KeyId, serial: u64, job: Slot) {
        let at = self.find(transaction).unwrap_or_else(|| {
            let at = Slot::at(self.lanes.insert((transaction, Lane::default())));
            self.by_transaction.insert(transaction, at);
            at
        });
        lanes.put(&mut self.lanes[at.index()].1, Rank::by_priority(0, serial), job);
    }

    pub(super) fn remove(&mut self, lanes: &mut Lanes, transaction: KeyId, job: Slot) {
        let at = self.find(transaction).expect("a held job has a lane");
        let (_, lane) = &mut self.lanes[at.index()];
        lanes.remove(lane, job);
        if lane.is_empty() {
            self.lanes.remove(at.index());
            self.by_transaction.remove(transaction, at);
        }
    }
}

impl Jobs {
    pub(crate) fn prefetch_hold(&self, transaction: KeyId) {
        self.holds.by_transaction.prefetch(transaction);
    }

    fn first_held_by(&self, transaction: KeyId) -> Option<Slot> {
        let (_, lane) = &self.holds.lanes[self.holds.find(transaction)?.index()];
        self.lanes.first(lane).map(|(_, slot)| slot)
    }
}

impl State {
    /// `source` holds the job's bytes, and `trace` is the transaction's.
    pub(crate) fn add_held_job<'a>(
        &mut self,
        encoded: Section<'a, JobView<'a>>,
        source: &Bytes,
        transaction: KeyId,
        trace: Option<&Trace>,
    ) {
        let job = encoded.open();
        let trace = trace.cloned().map(Box::new);
        self.insert_job(&job, source.slice_ref(encoded.bytes), Some(transaction), |row| row.inherited_trace = trace);
    }

    pub(crate) fn hold_for_verdict(&mut self, completion: &CompletionView, transaction: KeyId) {
        let job = self.jobs.running(completion).map(|job| job.header.id);
        if let Some(slot) = job.and_then(|job| self.jobs.rows.find(job)) {
            self.set_phase(slot, Phase::Held { transaction, until: self.time() });
        }
    }

    /// Whether a transaction that is in doubt would complete this job.
    pub fn awaits_verdict(&self, job: KeyId) -> bool {
        let phase = self.jobs.rows.get(job).map(|job| &job.phase);
        matches!(phase, Some(&Phase::Held { transaction, .. }) if self.is_in_doubt(transaction))
    }

    /// There is a `result` if the doubt commits. If not, the lost cluster may have run the job again.
    pub(crate) fn end_by_verdict(&mut self, transaction: KeyId, result: Option<&[u8]>) {
        let Some(slot) = self.jobs.first_held_by(transaction) else { return };
        if let Some(result) = result {
            self.pass_key_to(transaction, slot);
            let result = self.results.copy(result);
            self.finish_job(slot, JobState::Succeeded(result), None);
        } else {
            self.lose_by_restore(slot);
        }
    }

    /// Every shard has applied the transaction.
    pub(crate) fn release_jobs_of(&mut self, transaction: KeyId) {
        self.end_hold(Release { transaction, lost_by: None });
    }

    /// The shard's acknowledgement will no longer show that the transaction's rows exist.
    pub(crate) fn lose_jobs_of(&mut self, transaction: KeyId, shard: Name) {
        self.end_hold(Release { transaction, lost_by: Some(shard) });
    }

    fn end_hold(&mut self, release: Release) {
        if let Some(at) = self.jobs.holds.find(release.transaction) {
            self.jobs.holds.lanes[at.index()].1.early_row().inspect(|&job| self.jobs.prefetch_row(job));
            self.head.job_releases.push_back(release);
        }
    }

    fn release_with_controls(&mut self, slot: Slot, until: LogTime) {
        let job = &self.jobs.rows[slot];
        let key = job.concurrency_id();
        let phase = match key.filter(|_| job.was_due_when_saved()) {
            Some(key) => job.blocked_since_saved(self.jobs.concurrency.line_of(key), until),
            // Even one that is overdue goes by its timer, behind those that fell due before it.
            None => job.future_run_at().map_or(Phase::Delayed { until }, |at| Phase::Scheduled { at }),
        };
        self.set_phase(slot, phase);
        key.into_iter().for_each(|key| self.advance_line(key));
    }

    /// Releases are taken in order, so an acknowledgement that follows a loss finds no job left to release.
    pub(crate) fn end_holds(&mut self, budget: &mut Budget) {
        while budget.has_room()
            && let Some(release) = self.head.job_releases.pop_front()
        {
            budget.spend(1);
            let Some(slot) = self.jobs.first_held_by(release.transaction) else { continue };
            let job = &self.jobs.rows[slot];
            let Phase::Held { until, .. } = job.phase else { unreachable!("it is indexed as held") };
            if let Some(shard) = &release.lost_by {
                let fate = if self.shard_removal(shard).is_some() { "was removed" } else { "lost data" };
                let error =
                    format!("shard {shard:?} {fate} before it had applied this job's transaction; the job has not run");
                self.finish_job(slot, JobState::Lost(job.for_the_record()), Some(error.into()));
            } else if job.has_controls {
                self.release_with_controls(slot, until);
            } else {
                self.set_phase(slot, self.waiting(until.since(self.time())));
            }

            if self.jobs.first_held_by(release.transaction).is_some() {
                self.head.job_releases.push_front(release);
            }
        }
    }
}
