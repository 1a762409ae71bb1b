//! The snapshot file: the open work as of one entry. Finished keys are not in it; they are in the key store.

use gavel_core::Snapshot;

use crate::{Disk, FORMAT, Result, damaged, disk, frame};

pub(crate) const NAME: &str = "snapshot";

pub fn encode(snapshot: &Snapshot) -> Vec<u8> {
    let mut bytes = Vec::new();
    frame::append(&mut bytes, FORMAT, snapshot);
    bytes
}

pub fn decode(mut bytes: &[u8]) -> Result<Snapshot> {
    frame::take(&mut bytes, FORMAT).map_or_else(|| damaged("the snapshot fails its checksum"), |(value, _)| Ok(value))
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
