//! When to take a snapshot, and how to continue from somebody else's.

use std::time::Duration;

use super::Replica;
use crate::{Code, Index, Output, Refusal, ReplicaId, Snapshot, state::State};

const FETCH_AGAIN_AFTER: Duration = Duration::from_millis(250);

pub(super) struct Snapshots {
    /// The last entry of the newest snapshot on disk that this replica's log continues from.
    pub(super) saved: Index,
    applied_bytes: usize,
    saving: bool,
    trim_due: bool,
    /// The peers that a snapshot is being fetched from.
    sources: Vec<ReplicaId>,
    fetch_at: Duration,
}

impl Snapshots {
    pub(super) fn new(saved: Index) -> Self {
        Self { saved, applied_bytes: 0, saving: false, trim_due: false, sources: Vec::new(), fetch_at: Duration::ZERO }
    }

    pub(super) fn note_applied(&mut self, bytes: usize) {
        self.applied_bytes += bytes;
    }
}

impl Replica {
    pub(super) fn tend_snapshots(&mut self, out: &mut impl FnMut(Output)) {
        let snapshots = &mut self.snapshots;
        // With a large backlog, snapshots come less often, so that they never write much more than the log does.
        let backlog = self.state.transaction_bytes() + self.state.job_bytes();
        if !snapshots.saving && snapshots.applied_bytes >= self.settings.snapshot_every_bytes.max(backlog / 2) {
            (snapshots.saving, snapshots.applied_bytes) = (true, 0);
            out(Output::SaveSnapshot(Box::new(Snapshot { term: self.consensus.term(), image: self.state.image() })));
        }
        if std::mem::take(&mut snapshots.trim_due) {
            let snapshot = snapshots.saved;
            out(Output::Trim { snapshot, wanted_after: self.consensus.slowest_follower().unwrap_or(snapshot) });
        }
    }

    pub(super) fn snapshot_saved(&mut self, index: Index) {
        self.snapshots.saving = false;
        self.snapshots.saved = self.snapshots.saved.max(index);
        self.snapshots.trim_due = true;
    }

    pub(super) fn fetch_snapshot(&mut self, from: ReplicaId, out: &mut impl FnMut(Output)) {
        // A fetch from a peer that has been cut off takes a long time to fail, and is not waited for.
        let is_fetching =
            self.snapshots.sources.iter().any(|&source| source == from || self.consensus.is_in_touch(source));
        if !is_fetching && self.uptime >= self.snapshots.fetch_at {
            tracing::info!("too far behind for the leader's log; fetching a snapshot");
            self.snapshots.sources.push(from);
            out(Output::FetchSnapshot { from, since: self.state.applied() });
        }
    }

    pub(super) fn snapshot_fetched(&mut self, from: ReplicaId, snapshot: Option<Box<Snapshot>>) {
        self.snapshots.sources.retain(|&source| source != from);
        self.snapshots.fetch_at = self.uptime + FETCH_AGAIN_AFTER;
        let Some(Snapshot { term, image }) = snapshot.map(|snapshot| *snapshot) else { return };
        if !self.consensus.install(image.position(), image.epochs(), term) {
            return;
        }
        tracing::info!(index = image.position().index.0, "continuing from a fetched snapshot");
        // The entries that are skipped hold verdicts and deliveries that the front will never see.
        self.close_front(Refusal::new(Code::Recovering, "this replica is catching up; try another"));
        self.snapshots.saved = image.position().index;
        self.state = State::restore(image);
        self.note_progress();
    }
}
