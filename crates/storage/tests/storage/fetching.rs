//! Pages of keys that come from other replicas, and from backups.

use std::{ops::Range, sync::Arc};

use gavel_storage::{Error, KeyFolder, KeySizes, KeyStore, Marks, Part, Pinned, Seal, Span};
use tempfile::TempDir;

use crate::samples::{ARCHIVE_FORMAT, record, snapshot};

fn store() -> (TempDir, KeyStore) {
    let (directory, mut sizes) = (tempfile::tempdir().unwrap(), KeySizes::default());
    sizes.layout.page_bytes = 128;
    let disk = Arc::new(gavel_archive::Folder(directory.path().into()));
    (directory, KeyStore::open(KeyFolder { disk, seal: Seal::default(), sizes }, None, fastrand::u64(..)).unwrap())
}

fn finish(store: &KeyStore, keys: Range<u32>) -> Pinned {
    store.append(keys.map(|nth| record(&nth.to_string())), Some(ARCHIVE_FORMAT)).unwrap();
    store.pin_current().unwrap()
}

fn fetch(marks: Marks, from: &KeyStore, into: &KeyStore) -> Pinned {
    let incoming = into.expect(marks).unwrap();
    for piece in incoming.missing().iter().flat_map(Span::pieces) {
        incoming.receive(&piece, &from.pages(&piece).unwrap()).unwrap();
    }
    incoming
}

/// A replica that hears from all the others that they never will have a page gives up its whole directory.
#[test]
fn a_peer_that_is_behind_does_not_say_that_it_will_never_have_a_page() {
    let [(_one, ahead), (_other, behind)] = [store(), store()];
    let span = finish(&ahead, 0..50).span(Part::Kept);
    assert!(matches!(behind.pages(&span), Err(Error::Unavailable(_))), "before the log has given it the secret");
    finish(&behind, 0..20);
    assert!(matches!(behind.pages(&span), Err(Error::Unavailable(_))));
    finish(&behind, 20..50);
    assert_eq!(behind.pages(&span).unwrap(), ahead.pages(&span).unwrap());
}

/// A second fetch begins when the source of the first falls silent, and both may then finish.
#[test]
fn overlapping_fetches_are_both_adopted_and_one_that_lacks_pages_is_only_made_again() {
    let [(_one, peer), (_other, own)] = [store(), store()];
    let [earlier, later, last] = [0..20, 20..50, 50..80].map(|keys| finish(&peer, keys).marks);
    let [first, second] = [earlier, later].map(|marks| fetch(marks, &peer, &own));
    let adopt = |fetched, index| {
        let is_adopted = own.adopt(fetched, &snapshot(index).image).unwrap().is_some();
        own.warm_up().unwrap();
        let known = (0..80).filter(|nth| own.get(record(&nth.to_string()).0).unwrap().is_some());
        (is_adopted, own.through().0, known.count())
    };
    assert_eq!(adopt(first, 2), (true, 2, 20));
    assert_eq!(adopt(second, 5), (true, 5, 50));
    assert_eq!(adopt(own.expect(last.clone()).unwrap(), 8), (false, 5, 50));
    assert_eq!(adopt(fetch(last, &peer, &own), 8), (true, 8, 80));
}
