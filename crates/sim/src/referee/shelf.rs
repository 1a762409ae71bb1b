//! The referee's own copy of the shelf, by which it knows of the open jobs that a state does not hold in memory.

use std::collections::BTreeMap;

use gavel_core::{
    KeyId, PageNumber, Record, Status,
    state::{Batch, Command, Directive, Finished, Page, ShelvedJob, State, Whereabouts},
};

use super::cost::commands;

#[derive(Default)]
pub(crate) struct ShelfReferee {
    /// Every page of this history, and every row of each job. A backup may need those that are no longer live.
    pages: BTreeMap<PageNumber, Page>,
    rows: BTreeMap<KeyId, Vec<ShelvedJob>>,
    /// The page that each job is on now, going by the log alone.
    places: BTreeMap<KeyId, PageNumber>,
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

    pub(crate) fn page(&self, number: PageNumber) -> Page {
        self.pages[&number].clone()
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

    /// Each job that has been shelved is in exactly one place: on a page, in memory, or on record.
    pub(super) fn check_places(
        &mut self,
        batch: &Batch,
        changes: &Finished,
        model: &State,
        finished: &BTreeMap<KeyId, Record>,
    ) {
        for directive in &batch.directives {
            if let Directive::Unshelve(page) = directive {
                self.places.retain(|_, place| *place != page.number);
            }
        }
        for job in changes.pages().iter().flat_map(Page::jobs) {
            assert_eq!(self.places.insert(job.id(), job.page), None, "a job must be in one place");
        }
        for command in commands(batch) {
            // One of a bulk change that has ended is refused, which the referee of those judges.
            let may_be_refused = matches!(command, Command::InBulk(..));
            let command = if let Command::InBulk(_, command) = command { *command } else { command };
            if let Command::Recall(job) | Command::CancelShelved(job) | Command::CancelBy(_, Some(job), _) = command
                && self.places.get(&job.id()) == Some(&job.page)
                && (!may_be_refused || finished.contains_key(&job.id()))
            {
                self.places.remove(&job.id());
            }
        }

        for id in self.rows.keys() {
            let places = [self.places.contains_key(id), model.open(*id).is_some(), finished.contains_key(id)];
            assert_eq!(
                places.iter().filter(|&&is_there| is_there).count(),
                1,
                "a job must be in one place: {places:?}"
            );
        }
        assert_eq!(model.shelved_jobs(), self.places.len(), "a job must be in one place, and be counted there");
    }

    /// Forgets the pages that came after the backup.
    pub(super) fn note_restore(&mut self, restored: &State) {
        let end = restored.live_pages().end();
        self.pages.retain(|&number, _| number < end);
        self.rows.values_mut().for_each(|rows| rows.retain(|job| job.page < end));
        self.rows.retain(|_, rows| !rows.is_empty());
        self.places = self.rows.keys().filter_map(|&id| Some((id, self.find(restored, id)?.0.page))).collect();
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
