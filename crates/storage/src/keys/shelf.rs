//! The shelf: pages of waiting jobs that have left memory. Each is one block of a sparse archive, under its jobs' ids.

use gavel_core::{
    KeyId, PageNumber,
    state::{Finished, Page, ShelvedJob},
};

use super::{
    KeyStore,
    set::{Part, Set, key_of},
};
use crate::Result;

impl Set {
    /// Adds the pages that an entry has shelved, and forgets those that it has brought back.
    pub(super) fn update_shelf(&self, changes: &Finished) -> Result<()> {
        let shelf = self.of(Part::Shelf);
        for page in changes.pages() {
            assert!(!self.id.is_provisional, "a leader fixes the archive's format before anything is shelved");
            shelf.writer().append_block(page.number.0, &Vec::from_iter(page.ids().map(key_of)), &page.bytes)?;
            self.limit_tables(Part::Shelf)?;
        }
        if !changes.dropped().is_empty() {
            shelf.writer().free_blocks(changes.dropped().iter().map(|number| number.0))?;
        }
        Ok(())
    }
}

impl KeyStore {
    /// Takes the records of jobs that a restore has lost, and forgets the pages that those have left empty.
    pub fn store_losses(&self, losses: &Finished) -> Result<()> {
        self.append(losses.records(), losses.format())?;
        self.current().update_shelf(losses)
    }

    /// A page of the shelf, unless it has come back or is yet to be stored.
    pub fn page(&self, number: PageNumber) -> Result<Option<Page>> {
        let set = self.current();
        let bytes = set.checked(Part::Shelf, set.of(Part::Shelf).archive.block(number.0))?;
        Ok(bytes.map(|bytes| Page { number, bytes: bytes.into() }))
    }

    /// The job's row in the newest page that has one. The job may have been recalled from there.
    pub fn shelved_job(&self, id: KeyId) -> Result<Option<ShelvedJob>> {
        let set = self.current();
        let Some(block) = set.checked(Part::Shelf, set.of(Part::Shelf).archive.find_block(key_of(id)))? else {
            return Ok(None);
        };
        let page = Page { number: PageNumber(block.number), bytes: block.bytes.into() };
        Ok(Some(page.job(block.row).expect("a page has a row for each of its ids")))
    }
}
