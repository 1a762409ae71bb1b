//! A slow check of the whole state, for tests and the simulator. Replicas that agree can all be wrong.
//!
//! It rebuilds every counter and index from the rows, and demands a reason for each job that waits beside a free slot.

mod progress;

use std::{collections::BTreeMap, fmt::Debug};

use gavel_types::{ClusterVersion, PageNumber};

use crate::{Page, State};

/// Counters and indexes by their names, in terms that are the same on every replica.
#[derive(Default)]
pub(crate) struct Indexes(BTreeMap<String, String>);

impl Indexes {
    pub(crate) fn note(&mut self, name: impl Debug, value: impl Debug) {
        self.0.insert(format!("{name:?}"), format!("{value:?}"));
    }
}

impl State {
    /// Panics at the first fault. `read` gives any live page of the shelf.
    pub fn audit(&self, read: impl Fn(PageNumber) -> Page) {
        if self.format4.is_some() {
            return;
        }
        let mut rebuilt = Self::restore(self.image());
        let (Indexes(kept), Indexes(true_ones)) = (self.indexes(), rebuilt.indexes());
        for name in kept.keys().chain(true_ones.keys()) {
            assert_eq!(kept.get(name), true_ones.get(name), "an index must follow from the rows, and {name} does not");
        }
        self.audit_keys(read);

        // Cluster version 5 is known to leave jobs waiting, and must go on doing so.
        if self.versions().current >= ClusterVersion::SIXTH && !self.is_regrowing() && !self.is_at_attempt_limit() {
            rebuilt.audit_progress();
        }
    }

    fn indexes(&self) -> Indexes {
        let mut indexes = Indexes::default();
        self.transactions.note_indexes(&mut indexes);
        self.shards.note_indexes(self.versions().current, &mut indexes);
        self.jobs.note_indexes(&mut indexes);
        self.queues.note_indexes(self.jobs.lanes(), &mut indexes);
        self.workers.note_indexes(&mut indexes);
        self.takes.note_indexes(&mut indexes);
        self.stops.note_indexes(&mut indexes);
        self.lapses.note_indexes(&mut indexes);
        self.table.note_indexes(&mut indexes);
        indexes
    }
}
