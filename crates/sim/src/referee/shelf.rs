//! The referee's own copy of the shelf, by which it knows of the open jobs that a state does not hold in memory.

use std::collections::BTreeMap;

use gavel_core::{
    KeyId, PageNumber, Status,
    state::{Batch, Directive, Finished, Page, ShelvedJob, State, Whereabouts},
};

#[derive(Default)]
pub(crate) struct ShelfReferee {
    /// Every page of this history, and every row of each job. A backup may need those that are no longer live.
    pages: BTreeMap<PageNumber, Page>,
    rows: BTreeMap<KeyId, Vec<ShelvedJob>>,
}

impl ShelfReferee {
    /// Comes before the batch is applied.
    pub(super) fn check_returns(&self, batch: &Batch) {
        for directive in &batch.directives {
            if let Directive::Unshelve(page) = directive {
                self.check_page(page);
            }
        }
    }

    pub(crate) fn check_page(&self, page: &Page) {
        assert!(self.pages.get(&page.number) == Some(page), "page {} must be read as it was shelved", page.number);
    }

    pub(super) fn note_applied(&mut self, changes: &Finished, model: &State) {
        for page in changes.pages() {
            assert!(self.pages.insert(page.number, page.clone()).is_none(), "a page's number must not be reused");
            for job in page.jobs() {
                self.rows.entry(job.id()).or_default().push(job.clone());
                assert!(self.live_rows(model, job.id()).count() <= 1, "a job must be in one place, and {job:?} is not");
            }
        }
    }

    /// Forgets the pages that came after the backup.
    pub(super) fn note_restore(&mut self, restored: &State) {
        let end = restored.live_pages().end();
        self.pages.retain(|&number, _| number < end);
        self.rows.values_mut().for_each(|rows| rows.retain(|job| job.page < end));
    }

    fn live_rows(&self, state: &State, id: KeyId) -> impl Iterator<Item = (&ShelvedJob, Whereabouts)> {
        let rows = self.rows.get(&id).into_iter().flatten();
        let located = rows.map(move |job| (job, state.locate(id, Some(job), state.applied())));
        located.filter(|(_, place)| matches!(place, Whereabouts::Shelved | Whereabouts::Doomed))
    }

    /// The job's row, if this state has it on the shelf.
    pub(super) fn find(&self, state: &State, id: KeyId) -> Option<(&ShelvedJob, Whereabouts)> {
        self.live_rows(state, id).next()
    }

    /// The status of an open job, wherever it is.
    pub(super) fn status(&self, state: &State, id: KeyId) -> Option<Status> {
        state.status(id).or_else(|| Some(self.find(state, id)?.0.status()))
    }
}
