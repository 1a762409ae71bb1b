//! The snapshot file: the open work as of one entry. Finished keys are not in it; they are in the key store.

use std::{fs::File, io::Read};

use gavel_core::Snapshot;

use crate::{Disk, FORMAT, Folder, Result, Seal, damaged, disk, frame};

pub(crate) const NAME: &str = "snapshot";
const BAD_CHECKSUM: &str = "the snapshot fails its checksum, or is another directory's";

/// For another replica, or a backup.
pub fn encode(snapshot: &Snapshot) -> Vec<u8> {
    encode_with(FORMAT, snapshot)
}

fn encode_with(seed: u32, snapshot: &Snapshot) -> Vec<u8> {
    let mut bytes = Vec::new();
    frame::append(&mut bytes, seed, snapshot);
    bytes
}

pub fn decode(bytes: &[u8]) -> Result<Snapshot> {
    let any_of_format4 = Vec::from_iter(frame::stated_checksum(bytes));
    decode_with(&Seal { seed: FORMAT, inherited: any_of_format4.into() }, bytes)
}

fn decode_with(seal: &Seal, bytes: &[u8]) -> Result<Snapshot> {
    let snapshot = frame::take(&mut &*bytes, seal.seed).map(|(snapshot, _)| snapshot);
    let old = || seal.take_inherited::<gavel_format4::Snapshot>(&mut &*bytes).map(Into::into);
    snapshot.or_else(old).map_or_else(|| damaged(BAD_CHECKSUM), Ok)
}

/// Replaces the snapshot. Every key that finished by its entry must be durable first.
pub fn save(disk: &impl Disk, snapshot: &Snapshot) -> Result<()> {
    Ok(disk::replace(disk, NAME, &encode_with(disk.seal().seed, snapshot))?)
}

pub fn load(disk: &impl Disk) -> Result<Option<Snapshot>> {
    // A killed process may have renamed it into place without making that durable.
    disk.sync()?;
    disk::read_if_present(disk, NAME)?.map(|bytes| decode_with(&disk.seal(), &bytes)).transpose()
}

/// The snapshot as [`encode`] gives it, checked but not decoded. A large one takes long, so it reports its progress.
pub fn read_encoded(folder: &Folder, mut on_progress: impl FnMut()) -> Result<Option<Vec<u8>>> {
    let file = match File::open(folder.path.join(NAME)) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Ok(None),
        file => file?,
    };
    let mut bytes = Vec::with_capacity(file.metadata()?.len() as usize);
    while (&file).take(1 << 20).read_to_end(&mut bytes)? > 0 {
        on_progress();
    }
    if frame::take::<()>(&mut &bytes[..], folder.seal.seed).is_some() {
        frame::reseed(&mut bytes, FORMAT);
    } else if folder.seal.take_inherited::<()>(&mut &bytes[..]).is_none() {
        return damaged(BAD_CHECKSUM);
    }
    Ok(Some(bytes))
}
