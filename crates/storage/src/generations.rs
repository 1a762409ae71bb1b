//! The newest generation that is known of each replica. It changes seldom, so it is a file of its own.

use gavel_core::consensus::Generations;

use crate::{Disk, FORMAT, Result, damaged, disk, frame};

pub(crate) const NAME: &str = "generations";

pub fn save(disk: &impl Disk, generations: &Generations) -> Result<()> {
    let mut bytes = Vec::new();
    frame::append(&mut bytes, FORMAT, generations);
    Ok(disk::replace(disk, NAME, &bytes)?)
}

pub fn load(disk: &impl Disk) -> Result<Generations> {
    // A killed process may have renamed it into place without making that durable.
    disk.sync()?;
    let Some(bytes) = disk::read_if_present(disk, NAME)? else { return Ok(Generations::default()) };
    let taken = [FORMAT, gavel_format4::FORMAT].into_iter().find_map(|seed| frame::take(&mut &bytes[..], seed));
    taken.map_or_else(|| damaged("the file of generations fails its checksum"), |(generations, _)| Ok(generations))
}
