//! The snapshot file: the open work as of one entry. Finished keys are not in it; they are in the key store.

use std::{fs::File, io::Read};

use gavel_core::Snapshot;
use serde::de::DeserializeOwned;

use crate::{Disk, FORMAT, Folder, Result, damaged, disk, frame};

pub(crate) const NAME: &str = "snapshot";

pub fn encode(snapshot: &Snapshot) -> Vec<u8> {
    let mut bytes = Vec::new();
    frame::append(&mut bytes, FORMAT, snapshot);
    bytes
}

pub fn decode(bytes: &[u8]) -> Result<Snapshot> {
    check::<Snapshot, gavel_format4::Snapshot>(bytes)
}

fn check<T: DeserializeOwned, Old: DeserializeOwned + Into<T>>(bytes: &[u8]) -> Result<T> {
    let value = frame::take(&mut &*bytes, FORMAT).map(|(value, _)| value);
    let old = || frame::take::<Old>(&mut &*bytes, gavel_format4::FORMAT).map(|(value, _)| value.into());
    value.or_else(old).map_or_else(|| damaged("the snapshot fails its checksum"), Ok)
}

/// Replaces the snapshot. Every key that finished by its entry must be durable first.
pub fn save(disk: &impl Disk, snapshot: &Snapshot) -> Result<()> {
    Ok(disk::replace(disk, NAME, &encode(snapshot))?)
}

pub fn load(disk: &impl Disk) -> Result<Option<Snapshot>> {
    // A killed process may have renamed it into place without making that durable.
    disk.sync()?;
    disk::read_if_present(disk, NAME)?.map(|bytes| decode(&bytes)).transpose()
}

/// The snapshot as it is stored, checked but not decoded. A large one takes long, so it reports its progress.
pub fn read_encoded(folder: &Folder, mut on_progress: impl FnMut()) -> Result<Option<Vec<u8>>> {
    let file = match File::open(folder.0.join(NAME)) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Ok(None),
        file => file?,
    };
    let mut bytes = Vec::with_capacity(file.metadata()?.len() as usize);
    while (&file).take(1 << 20).read_to_end(&mut bytes)? > 0 {
        on_progress();
    }
    check::<(), ()>(&bytes).map(|()| Some(bytes))
}
