//! Tells a data directory, or a witness, from a copy of it.

use std::{fs, io, os::unix::fs::MetadataExt, path::Path, time::Duration};

use gavel_core::consensus::Place;

use crate::devices::Devices;

/// The place of a folder: its machine's id and name, and its inode and birth time. Renaming it changes none of those.
///
/// A container may have no machine id, and a file system no birth times. A clone of a whole machine has the same place.
pub(crate) fn of(folder: &Path) -> io::Result<Place> {
    let machine = fs::read("/etc/machine-id").unwrap_or_default();
    let host = rustix::system::uname().nodename().to_bytes().to_vec();
    let metadata = fs::metadata(folder)?;
    Ok(digest(&(machine, host, metadata.ino(), birth_time(&metadata))))
}

/// The place of a file on its volume, which may move from one machine to another.
pub(crate) fn of_file(file: &fs::File) -> io::Result<Place> {
    let metadata = file.metadata()?;
    Ok(digest(&(metadata.ino(), birth_time(&metadata))))
}

/// What is around a file, and would be different around an image of its disk or its machine.
pub(crate) fn around(file: &fs::File) -> io::Result<Place> {
    Ok(digest(&Devices::of_this_machine().names(file.metadata()?.dev())))
}

fn birth_time(metadata: &fs::Metadata) -> Option<Duration> {
    metadata.created().ok()?.duration_since(std::time::UNIX_EPOCH).ok()
}

fn digest(facts: &impl serde::Serialize) -> Place {
    Place(crc32fast::hash(&postcard::to_stdvec(facts).expect("it always encodes")))
}
