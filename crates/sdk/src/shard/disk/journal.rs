//! Two files that the generations take turns to overwrite, since a sync is cheapest in space already written.
//!
//! ```text
//! file:   header, frame, frame, ..., then zeros or whatever an earlier generation left
//! header: "gavelsj", format (1), generation (8), salt (8), previous length (8), synced (1), checksum (4)
//! frame:  salt (8), length (4), checksum (4), and for each write: key length (2), value length (4), key, value
//! ```
//!
//! The salt is drawn afresh for each header, so neither an old frame nor a user's value can pass for a current frame.
//! The disk is trusted to write a sector wholly or not at all, and the header lies within one.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use bytes::{Buf, BufMut};

use super::{Changes, Durability, Inline, damaged};
use crate::{participant::unique_number, shard::Writes};

const MAGIC: &[u8] = b"gavelsj";
const FORMAT: u8 = 1;
const HEADER_BYTES: usize = 37;
const FRAME_HEAD_BYTES: usize = 16;
const WRITE_HEAD_BYTES: usize = 6;
/// In place of a value's length.
const DELETED: u32 = u32::MAX;
/// A synced file grows by this many zeros at a time, so that few syncs have to record a new size.
const GROWTH_BYTES: u64 = 256 << 10;

pub(super) fn path(directory: &Path, generation: u64) -> PathBuf {
    directory.join(format!("journal-{}", generation % 2))
}

/// Gives a header, of generation zero, to whichever of the files has not been used.
pub(super) fn create(directory: &Path) -> io::Result<()> {
    let unused = Header { generation: 0, salt: 0, previous_length: 0, durability: Durability::Synced };
    for generation in 0..2 {
        let file = File::options().write(true).create(true).truncate(false).open(path(directory, generation))?;
        if file.metadata()?.len() <= HEADER_BYTES as u64 {
            file.write_all_at(&unused.encode(), 0)?;
            file.sync_all()?;
        }
    }
    directory.ancestors().take(2).try_for_each(|folder| File::open(folder)?.sync_all())
}

#[derive(Clone, Copy)]
struct Header {
    generation: u64,
    salt: u64,
    /// Where the generation before this one ended.
    previous_length: u64,
    durability: Durability,
}

impl Header {
    fn encode(&self) -> Vec<u8> {
        let mut bytes = [MAGIC, &[FORMAT]].concat();
        [self.generation, self.salt, self.previous_length].into_iter().for_each(|field| bytes.put_u64_le(field));
        bytes.put_u8((self.durability == Durability::Synced).into());
        bytes.put_u32_le(crc32fast::hash(&bytes));
        bytes
    }

    fn decode(file: &[u8], path: &Path) -> io::Result<Self> {
        let bytes = &file[..file.len().min(HEADER_BYTES)];
        let mut fields = match bytes.strip_prefix(MAGIC) {
            Some([FORMAT, fields @ ..]) if bytes.len() == HEADER_BYTES => fields,
            Some([format, ..]) if *format > FORMAT => {
                return Err(io::Error::other(format!("{} is in a newer format; upgrade the shard", path.display())));
            }
            _ => return Err(damaged(path, "has a damaged header")),
        };
        let header = Self {
            generation: fields.get_u64_le(),
            salt: fields.get_u64_le(),
            previous_length: fields.get_u64_le(),
            durability: if fields.get_u8() == 1 { Durability::Synced } else { Durability::Unsynced },
        };
        if header.encode() == bytes { Ok(header) } else { Err(damaged(path, "has a damaged header")) }
    }
}

/// The file of the current generation.
pub(super) struct Journal {
    pub(super) file: File,
    header: Header,
    length: u64,
    file_length: u64,
}

impl Journal {
    /// Every earlier generation must be in the tables.
    pub(super) fn start(directory: &Path, generation: u64, durability: Durability) -> io::Result<Self> {
        Self::overwrite(directory, Header { generation, salt: unique_number(), previous_length: 0, durability })
    }

    /// Every generation before this one must be in the tables.
    pub(super) fn start_next(&self, directory: &Path) -> io::Result<Self> {
        let (generation, previous_length) = (self.header.generation + 1, self.length);
        Self::overwrite(directory, Header { generation, salt: unique_number(), previous_length, ..self.header })
    }

    fn overwrite(directory: &Path, header: Header) -> io::Result<Self> {
        let file = File::options().write(true).open(path(directory, header.generation))?;
        let mut journal = Self { file_length: file.metadata()?.len(), file, header, length: 0 };
        journal.write(header.encode())?;
        Ok(journal)
    }

    pub(super) fn generation(&self) -> u64 {
        self.header.generation
    }

    pub(super) fn length(&self) -> u64 {
        self.length
    }

    pub(super) fn append(&mut self, writes: &Writes) -> io::Result<()> {
        let sizes = writes.iter().map(|(key, value)| key.len() + value.as_ref().map_or(0, |value| value.len()));
        let length = sizes.sum::<usize>() + writes.len() * WRITE_HEAD_BYTES;
        let mut frame = Vec::with_capacity(FRAME_HEAD_BYTES + length);
        frame.put_u64_le(self.header.salt);
        frame.put_u32_le(length.try_into().map_err(|_| io::Error::other("a batch is over 4 GiB; write less"))?);
        frame.put_u32_le(0);
        for (key, value) in writes {
            frame.put_u16_le(key.len() as u16);
            frame.put_u32_le(value.as_ref().map_or(DELETED, |value| value.len() as u32));
            frame.put_slice(key);
            frame.put_slice(value.as_deref().unwrap_or_default());
        }
        let (head, body) = frame.split_at_mut(FRAME_HEAD_BYTES);
        head[FRAME_HEAD_BYTES - 4..].copy_from_slice(&crc32fast::hash(body).to_le_bytes());
        self.write(frame)
    }

    fn write(&mut self, mut bytes: Vec<u8>) -> io::Result<()> {
        let is_synced = self.header.durability == Durability::Synced;
        let end = self.length + bytes.len() as u64;
        if is_synced && end > self.file_length {
            self.file_length = end.next_multiple_of(GROWTH_BYTES);
            bytes.resize((self.file_length - self.length) as usize, 0);
        }
        self.file.write_all_at(&bytes, self.length)?;
        self.length = end;
        if is_synced { self.file.sync_data() } else { Ok(()) }
    }
}

/// The batches that follow generation `checkpointed`, up to the first that a crash cut short. It is `None` if nothing
/// has ever been written. Losing a batch that is known to have been synced is an error.
pub(super) fn recover(directory: &Path, checkpointed: u64) -> io::Result<Option<Changes>> {
    let (mut changes, mut is_new, mut previous_length) = (Changes::default(), checkpointed == 0, None);
    for generation in [checkpointed + 1, checkpointed + 2] {
        let path = path(directory, generation);
        let file = fs::read(&path)
            .map_err(|error| if error.kind() == ErrorKind::NotFound { damaged(&path, "is missing") } else { error })?;
        let header = Header::decode(&file, &path)?;
        if header.generation <= checkpointed {
            continue;
        }
        is_new = false;
        if header.generation != generation {
            return Err(damaged(directory, "has tables that are older than its journal"));
        }
        let is_synced = header.durability == Durability::Synced;
        if generation > checkpointed + 1 && previous_length != Some(header.previous_length) {
            if is_synced {
                return Err(damaged(directory, "has lost part of its earlier journal"));
            }
            break;
        }
        let mut rest = &file[HEADER_BYTES..];
        while let Some((body, after)) = split_frame(rest, header.salt) {
            replay(body, &mut changes).ok_or_else(|| damaged(&path, "holds a batch that cannot be read"))?;
            rest = after;
        }
        // A frame is begun only once the one before it has been synced.
        if is_synced && rest.array_windows().skip(1).any(|bytes| u64::from_le_bytes(*bytes) == header.salt) {
            return Err(damaged(&path, "is damaged in the middle"));
        }
        previous_length = Some((file.len() - rest.len()) as u64);
    }
    Ok((!is_new).then_some(changes))
}

/// The body of the first frame, if it is whole, and what follows it.
fn split_frame(bytes: &[u8], salt: u64) -> Option<(&[u8], &[u8])> {
    let (mut head, rest) = bytes.split_at_checked(FRAME_HEAD_BYTES)?;
    let (found_salt, length, checksum) = (head.get_u64_le(), head.get_u32_le(), head.get_u32_le());
    // An empty body's checksum is zero, so zeros behind a salt would pass for one.
    let (body, after) = rest.split_at_checked(length as usize).filter(|_| found_salt == salt && length > 0)?;
    (crc32fast::hash(body) == checksum).then_some((body, after))
}

fn replay(mut body: &[u8], changes: &mut Changes) -> Option<()> {
    while !body.is_empty() {
        let (key_length, value_length) = (body.try_get_u16_le().ok()?, body.try_get_u32_le().ok()?);
        let mut take = |length: usize| body.split_off(..length).map(Inline::from_slice);
        let key = take(key_length.into())?;
        changes.insert(key, if value_length == DELETED { None } else { Some(take(value_length as usize)?) });
    }
    Some(())
}
