//! Tells a data directory from a copy of it.

use std::{fs, io, os::unix::fs::MetadataExt, path::Path};

use gavel_core::consensus::Place;

/// The place of a folder: its machine's id and name, and its inode and birth time. Renaming it changes none of those.
///
/// A container may have no machine id, and a file system no birth times. A clone of a whole machine has the same place.
pub(crate) fn of(folder: &Path) -> io::Result<Place> {
    let machine = fs::read("/etc/machine-id").unwrap_or_default();
    let host = rustix::system::uname().nodename().to_bytes().to_vec();
    let metadata = fs::metadata(folder)?;
    let born = metadata.created().ok().and_then(|born| born.duration_since(std::time::UNIX_EPOCH).ok());
    let encoded = postcard::to_stdvec(&(machine, host, metadata.ino(), born)).expect("it always encodes");
    Ok(Place(crc32fast::hash(&encoded)))
}
