//! When the room of a page that has left the shelf is freed.

use std::{fs, sync::Arc};

use gavel_core::{
    BootId, ClusterSettings, Index, Secret, Snapshot,
    consensus::Entry,
    state::{Applied, Batch, Command, Directive, KeyCheck, Parcel, State},
};
use gavel_storage::{Folder, KeyFolder, KeyStore, Part};

use crate::samples::{EPOCH, batch, job, position};

#[test]
fn a_page_stays_until_a_snapshot_that_lacks_it_has_been_saved() {
    let directory = tempfile::tempdir().unwrap();
    let (root, keys) = (Folder::new(directory.path().into()), directory.path().join("keys"));
    fs::create_dir(&keys).unwrap();
    let disk = Arc::new(gavel_archive::Folder(keys));
    let store =
        KeyStore::open(KeyFolder { disk, seal: Default::default(), sizes: Default::default() }, None, 1).unwrap();
    let mut state = State::default();
    let mut apply = |directives, parcels| {
        let (data, mut applied) = (Batch { directives, ..batch(parcels) }.encode(), Applied::default());
        state.apply(&Entry { position: position(state.applied().0 + 1), data }, BootId(1), &mut applied);
        store.store(&applied.finished).unwrap();
        (Snapshot { term: EPOCH, image: state.image() }, applied.finished.pages().first().cloned())
    };

    let settings = |hot_job_bytes| ClusterSettings { shelf_bytes: 1 << 30, hot_job_bytes, ..Default::default() };
    let check = KeyCheck { origin: Default::default(), through: Index(1), taken_job: None };
    let commands = Vec::from_iter(["warm", "cold"].iter().flat_map(|key| Command::Enqueue(job(key), check).encode()));
    let parcel = Parcel { origin: BootId(1), number: 0, operations: 2, steps: 0, commands: commands.into() };
    apply(Vec::new(), Vec::new());
    apply(vec![Directive::FormatArchive(Secret(7), 1), Directive::Configure(settings(1))], vec![parcel]);
    let (with_page, page) = apply(Vec::new(), Vec::new());
    store.save(&root, &with_page, store.mark(&with_page.image).unwrap().unwrap()).unwrap();
    let span = store.pin_saved().unwrap().spans(Part::Shelf, 0).next().unwrap();

    let (without, _) = apply(vec![Directive::Configure(settings(1 << 20)), Directive::Unshelve(page.unwrap())], vec![]);
    // A backup takes marks too, and never saves them.
    drop(store.mark(&without.image).unwrap());
    while store.tidy().unwrap() {}
    assert!(store.pages(&span).is_ok(), "the saved snapshot's page must stay");
    store.save(&root, &without, store.mark(&without.image).unwrap().unwrap()).unwrap();
    while store.tidy().unwrap() {}
    assert!(store.pages(&span).is_err(), "its room must be freed");
}
