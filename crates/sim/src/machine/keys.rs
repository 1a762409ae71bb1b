//! The real key store, with pages and files so small that a seed fills, merges and expires many.

use std::sync::Arc;

use gavel_archive::{Layout, Settings};
use gavel_core::{
    LookUp, Snapshot,
    handler::Input,
    state::{Finished, Image},
};
use gavel_storage::{Disk, Error, KeyFolder, KeySizes, KeyStore, Marks, Part, Result, backup};

use super::Storage;
use crate::referee::Referee;

impl Storage {
    pub(crate) fn open_keys(&mut self, saved: Option<(&Snapshot, &Marks)>, random: &mut fastrand::Rng) -> Result<()> {
        let settings = Settings {
            table_keys: 4 << random.u8(..6),
            filter_bytes: [0, 256, 1 << 20][random.usize(..3)],
            run_pages: [64, 1 << 20][random.usize(..2)],
            step_pages: random.u64(1..16),
            has_outside_readers: false,
        };
        let sizes = KeySizes { layout: Layout { page_bytes: 256, segment_pages: 4, ..Layout::new(0) }, settings };
        let folder = KeyFolder { disk: Arc::new(self.keys.clone()), seal: self.keys.seal(), sizes };
        let saved = saved.map(|(snapshot, marks)| (&snapshot.image, marks));
        self.key_store = Some(KeyStore::open(folder, saved, random.u64(..))?);
        Ok(())
    }

    /// Does what `gavel cluster restore` does with a chain of backups.
    pub(super) fn restore(
        &mut self,
        backups: &[Vec<u8>],
        snapshot: &Snapshot,
        losses: &[Finished],
        random: &mut fastrand::Rng,
    ) -> Result<()> {
        self.open_keys(None, random)?;
        let store = self.key_store.take().expect("it has just been opened");
        let header = backup::read_header(&backups[backups.len() - 1][..])?.expect("it is in this format");
        for file in backups {
            backup::read(&file[..], Some(backup::Destination { store: &store, newest: Some(&header.marks) }))?;
        }
        store.adopt(store.expect(header.marks)?, &snapshot.image)?;
        losses.iter().try_for_each(|batch| store.store_losses(batch))?;
        store.save_first(&self.root, snapshot)
    }

    pub(crate) fn key_store(&self) -> &KeyStore {
        self.key_store.as_ref().expect("a process is running")
    }

    /// The store, which is at the image's entry, must hold just its pages, with the same bytes as on every replica.
    pub(super) fn check_shelf(&self, image: &Image, referee: &Referee) -> Result<()> {
        let mut rows = 0;
        for number in image.live_pages().iter() {
            let page = match self.key_store().page(number) {
                Err(Error::Unavailable(_)) if self.may_have_damaged_keys => return Ok(()),
                Err(Error::Unavailable(_)) | Ok(None) => panic!("a replica must hold page {number} of its snapshot"),
                Err(error) => return Err(error),
                Ok(Some(page)) => page,
            };
            referee.log.shelf.check_page(&page);
            let is_hidden = |id| matches!(self.key_store().shelved_job(id), Ok(None));
            assert!(!page.ids().any(is_hidden), "the index must find every job of page {number}");
            rows += page.ids().count() as u64;
        }
        let stored = self.key_store().pin_current()?.marks.of(Part::Shelf).record_count();
        assert_eq!(stored, rows, "a replica must free the pages that have come back");
        Ok(())
    }

    /// Answers as the server does: from memory if it can, and otherwise from the disk.
    pub(super) fn look_up(&self, mut look_ups: Vec<LookUp>) -> Result<Vec<Input>> {
        let (mut found, mut declined) = (self.key_store().rule_out(&mut look_ups), Vec::new());
        for look_up in look_ups {
            match self.key_store().look_up(&look_up, &mut 0) {
                Err(Error::Unavailable(why)) => declined.push((look_up.ticket, why)),
                answer => found.push(answer?),
            }
        }
        let declined = (!declined.is_empty()).then_some(Input::Declined(declined));
        Ok([Input::Found(found)].into_iter().chain(declined).collect())
    }

    /// Does a few steps of background work. Returns whether any pages are known to be damaged.
    pub(super) fn tend_keys(&self, random: &mut fastrand::Rng) -> Result<bool> {
        let store = self.key_store();
        while random.u8(..4) > 0 && store.tidy()? {}
        if let Some(&part) = Part::ALL.get(random.usize(..32)) {
            store.scrub(part)?;
        }
        Ok(!store.damage()?.is_empty())
    }
}
