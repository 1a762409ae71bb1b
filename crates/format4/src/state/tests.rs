//! Keeps the copy as it was released.

use std::{fs, path::Path};

/// The files that were written for this crate.
const OWN: [&str; 3] = ["lib.rs", "consensus/mod.rs", "state/tests.rs"];

fn hash_all(path: &Path, hasher: &mut blake3::Hasher) {
    if path.is_dir() {
        let mut children: Vec<_> = fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()).collect();
        children.sort();
        children.iter().for_each(|child| hash_all(child, hasher));
    } else if !OWN.iter().any(|own| path.ends_with(own)) {
        hasher.update(&fs::read(path).unwrap());
    }
}

#[test]
fn the_copy_has_not_been_edited() {
    let mut hasher = blake3::Hasher::new();
    hash_all(&Path::new(env!("CARGO_MANIFEST_DIR")).join("src"), &mut hasher);
    let released = "8b2ba1beebf096fb7dd837b0d5f91ac8b300539ab01215de449edc1ae4692011";
    assert_eq!(hasher.finalize().to_hex().as_str(), released, "an edit changes what users' logs mean; undo it");
}
