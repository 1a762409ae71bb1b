//! The jobs' part of the `audit`.

use std::collections::{BTreeMap, BTreeSet};

use gavel_types::{KeyId, PageNumber};

use super::{Job, Jobs, Phase, concurrency::KeyUse};
use crate::{Page, State, audit::Indexes};

impl Jobs {
    pub(crate) fn note_indexes(&self, indexes: &mut Indexes) {
        let Self { rows, lanes, deadlines, concurrency, shelf, holds, by_token, bytes, error_bytes, verdicts } = self;
        indexes.note("jobs in doubt", &verdicts.in_doubt);
        assert!(
            rows.table().iter().all(|(slot, job)| rows.find(job.id) == Some(slot)),
            "a job must be found by its id"
        );
        indexes.note("jobs' bytes", (bytes, error_bytes));
        indexes.note("attempts' deadlines", Vec::from_iter(lanes.iter(deadlines)));
        indexes.note("attempts by token", BTreeMap::from_iter(by_token));
        indexes.note("lines", (&concurrency.in_line, &concurrency.held_in_line));
        indexes.note("holders' timers", &concurrency.holders_timers);
        for (transaction, lane) in holds.iter() {
            indexes.note(("held jobs", transaction), Vec::from_iter(lanes.iter(lane)));
        }
        shelf.note_indexes(indexes);
    }
}

impl State {
    /// Counts each concurrency key's jobs, which a snapshot takes on trust, and looks for a line that has stopped.
    pub(crate) fn audit_keys(&self, read: impl Fn(PageNumber) -> Page) {
        let pages = self.live_pages();
        let mut jobs = Vec::from_iter(self.jobs.rows.table().iter().map(|(_, job)| job.clone()));
        // A line may wait for the page from which one of its jobs has been recalled.
        let mut recalled = BTreeSet::new();
        for (&number, page) in &pages.rows {
            let contents = read(number);
            let gone = contents.jobs().filter(|job| !page.has(job.row));
            recalled.extend(gone.filter_map(|job| job.view().concurrency_id()));
            jobs.extend(contents.jobs().filter(|job| page.has(job.row)).map(|job| self.jobs.shelf.row_of(&job)));
        }

        let mut counts = BTreeMap::<KeyId, [u64; 3]>::new();
        let held =
            self.jobs.concurrency.held_by_transactions().chain(self.stops.held_keys()).chain(self.table.held_keys());
        for (key, key_use) in jobs.iter().filter_map(Job::key_use).chain(held.map(|key| (key, KeyUse::Started))) {
            counts.entry(key).or_default()[key_use as usize] += 1;
        }
        assert_eq!(self.jobs.concurrency.counts(), counts, "a key must count its jobs");

        // A line that has no job on the shelf, and none that waits for anything else, has no excuse.
        for (_, job) in self.jobs.rows.table().iter().filter(|(_, job)| matches!(job.phase, Phase::Blocked(..))) {
            let key = job.concurrency_id().expect("only a job with a key is in a line");
            let left = counts.get_mut(&key).expect("it has been counted");
            left[KeyUse::Waiting as usize] -= 1;
            assert!(
                *left != [0; 3] || recalled.contains(&key),
                "a key that nobody holds must go to the first job in its line"
            );
        }
    }
}
