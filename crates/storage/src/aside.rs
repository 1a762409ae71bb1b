//! The folder `damaged`, where each start that finds damage or a torn write puts what it cannot trust.
//!
//! Nothing reads it again. It is kept for a person, in case the other replicas turn out to be lost too.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use crate::{
    Disk, Folder, KeyStore, Pinned, Result, bytes_under,
    directory::{ANOTHER_HISTORY, DAMAGE_NOTE, KEYS, LOG},
    disk::unless_absent,
    snapshot,
};

const NAME: &str = "damaged";
/// What is wrong with a directory that may hold work which no other replica has. It is never freed.
pub const FORKED: &str = "it is from before the group grew, and may have served as a group of one since";

pub(crate) fn create_place(root: &Folder) -> Result<PathBuf> {
    let mut places = (1..).map(|nth: u32| root.path.join(NAME).join(nth.to_string()));
    let place = places.find(|place| !place.exists()).expect("the numbers do not run out");
    fs::create_dir_all(&place)?;
    Folder::new(root.path.join(NAME)).sync()?;
    root.sync()?;
    Ok(place)
}

/// Those that hold only what the group as a whole has.
fn places(root: &Folder) -> impl Iterator<Item = PathBuf> {
    // With no room for its text, a note is empty.
    let may_be_fork = |it: &Path| match fs::read(it.join(DAMAGE_NOTE)) {
        Ok(note) => FORKED.as_bytes().starts_with(&note),
        Err(error) => error.kind() != io::ErrorKind::NotFound,
    };
    let entries = fs::read_dir(root.path.join(NAME)).into_iter().flatten().flatten();
    let numbered = entries.filter(|entry| entry.file_name().to_string_lossy().parse::<u32>().is_ok());
    numbered.map(|entry| entry.path()).filter(move |place| !may_be_fork(place) && !place.join(ANOTHER_HISTORY).exists())
}

/// What [`free_all`] would give back.
pub fn bytes(root: &Folder) -> u64 {
    places(root).map(|place| bytes_under(&place)).sum()
}

/// For when the others have a leader without this replica, since that leader has every committed entry.
pub fn free_logs(root: &Folder) -> io::Result<()> {
    places(root).try_for_each(|place| {
        unless_absent(fs::remove_dir_all(place.join(LOG)))?;
        unless_absent(fs::remove_file(place.join(snapshot::NAME)))
    })
}

/// The same, with the pages of which a good copy has arrived. Any other may be damaged on every other replica.
pub fn free_replaced(root: &Folder, keys: &KeyStore, incoming: &Pinned) -> Result<()> {
    free_logs(root)?;
    let mut folders = places(root).map(|place| place.join(KEYS)).filter(|folder| folder.exists());
    folders.try_for_each(|folder| keys.free_replaced(folder, incoming))
}

/// For when this replica has been rebuilt.
pub fn free_all(root: &Folder) -> io::Result<()> {
    places(root).try_for_each(|place| unless_absent(fs::remove_dir_all(place)))
}
