//! The newest generation that is known of each replica. It changes seldom, so it is a file of its own.
//!
//! Each write to the log names the version that was saved before it, so recovery notices a file that is missing or old.

use gavel_core::consensus::SavedGenerations;

use crate::{Disk, Result, damaged, disk, frame, undecodable};

pub(crate) const NAME: &str = "generations";

pub fn save(disk: &impl Disk, generations: &SavedGenerations) -> Result<()> {
    let mut bytes = Vec::new();
    frame::append(&mut bytes, disk.seal().seed, generations);
    Ok(disk::replace(disk, NAME, &bytes)?)
}

pub fn load(disk: &impl Disk) -> Result<SavedGenerations> {
    // A killed process may have renamed it into place without making that durable.
    disk.sync()?;
    let Some(bytes) = disk::read_if_present(disk, NAME)? else { return Ok(SavedGenerations::default()) };
    let seal = disk.seal();
    let saved = frame::take(&mut &bytes[..], seal.seed).map(|(saved, _)| saved);
    let inherited = || Some(SavedGenerations { newest: seal.take_inherited(&mut &bytes[..])?, ..Default::default() });
    match saved.or_else(inherited) {
        Some(generations) => Ok(generations),
        None if seal.vouches_for(&bytes) => undecodable(NAME),
        None => damaged("the file of generations fails its checksum, or is another directory's"),
    }
}
