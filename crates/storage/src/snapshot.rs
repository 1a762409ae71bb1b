//! The snapshot file: the open work as of one entry, and the marks of the archives that hold what had finished by then.

use std::{
    fs::File,
    io::{ErrorKind, Read},
    os::unix::fs::MetadataExt,
};

use gavel_core::Snapshot;

use crate::{Disk, Error, FORMAT, Folder, Marks, Result, damaged, disk, frame, undecodable};

pub(crate) const NAME: &str = "snapshot";
/// Left for the log, which goes on while a large snapshot is written.
pub const LOG_ROOM_BYTES: usize = 8 << 20;
const BAD_CHECKSUM: &str = "the snapshot fails its checksum, or is another directory's";

/// For another replica, or a backup.
pub fn encode(snapshot: &Snapshot, marks: &Marks) -> Vec<u8> {
    encode_with(FORMAT, snapshot, marks)
}

fn encode_with(seed: u32, snapshot: &Snapshot, marks: &Marks) -> Vec<u8> {
    let mut bytes = Vec::new();
    frame::append(&mut bytes, seed, &(marks, snapshot));
    bytes
}

pub fn decode(bytes: &[u8]) -> Result<(Marks, Snapshot)> {
    frame::take(&mut &*bytes, FORMAT).map_or_else(|| damaged(BAD_CHECKSUM), |(decoded, _)| Ok(decoded))
}

/// The same without the open work, which may take seconds to decode.
pub fn decode_marks(bytes: &[u8]) -> Result<Marks> {
    frame::take(&mut &*bytes, FORMAT).map_or_else(|| damaged(BAD_CHECKSUM), |(marks, _)| Ok(marks))
}

/// Replaces the snapshot. The pages that the marks cover must be durable first.
pub(crate) fn save(disk: &impl Disk, snapshot: &Snapshot, marks: &Marks) -> Result<()> {
    let bytes = encode_with(disk.seal().seed, snapshot, marks);
    let needed = bytes.len() + bytes.len().min(LOG_ROOM_BYTES);
    let no_room = Error::NoRoom(bytes.len() as u64);
    if disk.free_bytes().is_some_and(|free| free < needed as u64) {
        return Err(no_room);
    }
    disk::replace(disk, NAME, &bytes).map_err(|error| match error.kind() {
        // While there is a draft, the last snapshot is untouched.
        ErrorKind::StorageFull if disk.remove(&disk::draft_of(NAME)).is_ok() => no_room,
        _ => error.into(),
    })
}

/// The room that a data directory's snapshot takes.
pub fn bytes_in(data: &std::path::Path) -> u64 {
    crate::bytes_under(&data.join(NAME))
}

/// The room that one which is being saved has yet to take.
pub fn promised_bytes_in(data: &std::path::Path) -> u64 {
    data.join(disk::draft_of(NAME)).metadata().map_or(0, |draft| draft.len().saturating_sub(draft.blocks() * 512))
}

/// A snapshot of format 4 has no marks.
pub fn load(disk: &impl Disk) -> Result<(Option<Snapshot>, Option<Marks>)> {
    // A killed process may have renamed it into place without making that durable.
    disk.sync()?;
    let Some(bytes) = disk::read_if_present(disk, NAME)? else { return Ok((None, None)) };
    if let Some(((marks, snapshot), _)) = frame::take(&mut &bytes[..], disk.seal().seed) {
        return Ok((Some(snapshot), Some(marks)));
    }
    let old = disk.seal().take_inherited::<gavel_format4::Snapshot>(&mut &bytes[..]);
    match old {
        Some(old) => Ok((Some(old.into()), None)),
        None if disk.seal().vouches_for(&bytes) => undecodable(NAME),
        None => damaged(BAD_CHECKSUM),
    }
}

/// The snapshot as [`encode`] gives it, checked but not decoded. A large one takes long, so it reports its progress.
pub fn read_encoded(folder: &Folder, mut on_progress: impl FnMut()) -> Result<Option<Vec<u8>>> {
    let file = match File::open(folder.path.join(NAME)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        file => file?,
    };
    let mut bytes = Vec::with_capacity(file.metadata()?.len() as usize);
    loop {
        match (&file).take(1 << 20).read_to_end(&mut bytes) {
            Ok(0) => break,
            Ok(_) => on_progress(),
            Err(error) if disk::is_bad_sector(&error) => {
                return damaged(format!("the snapshot cannot be read: {error}"));
            }
            Err(error) => return Err(error.into()),
        }
    }
    if !frame::is_intact(&bytes, folder.seal.seed) {
        return damaged(BAD_CHECKSUM);
    }
    frame::reseed(&mut bytes, FORMAT);
    Ok(Some(bytes))
}
