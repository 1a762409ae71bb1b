//! One file of the log: a persist record, a preamble, and then writes.

use gavel_core::{
    Index, Position,
    consensus::{HardState, Write},
};
use serde::{Deserialize, Serialize};

use super::{
    Limits, Mark, format4,
    persisted::{Beyond, Persisted, RECORD_BYTES},
    writer::NewFile,
};
use crate::{
    Disk, DiskFile, Result, Seal,
    aligned::Aligned,
    disk::{PIECE_BYTES, draft_of},
    frame, undecodable,
};

const EXTENSION: &str = ".log";
/// The most that a persist record and a preamble take together.
pub(super) const PREAMBLE_BYTES: u64 = 512;

/// What the log amounts to at one frame, apart from its entries.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Summary {
    pub(super) mark: Mark,
    pub(super) hard: HardState,
    pub(super) last: Position,
    pub(super) restarted_after: Index,
}

impl Summary {
    pub(super) fn empty(hard: HardState) -> Self {
        Self { mark: Mark::default(), hard, last: Position::default(), restarted_after: Index(0) }
    }

    pub(super) fn take(&mut self, write: &Write, checksum: u32) {
        self.mark = Mark { frames: self.mark.frames.wrapping_add(1), checksum };
        self.hard = write.hard;
        if let Some(snapshot) = write.restart_after {
            (self.last, self.restarted_after) = (snapshot, snapshot.index);
        }
        self.last = write.entries.last().map_or(self.last, |entry| entry.position);
    }
}

/// Lets a segment be read without those before it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Preamble {
    pub(super) number: u64,
    pub(super) before: Summary,
}

#[derive(Clone, Debug)]
pub struct Segment {
    pub(super) number: u64,
    /// The log's last entry when the segment was started. Every later one is in this segment or a newer one.
    pub(super) after: Index,
    pub(super) bytes: u64,
}

pub(super) fn name(number: u64) -> String {
    format!("{number:012}{EXTENSION}")
}

pub(super) fn number(name: &str) -> Option<u64> {
    name.strip_suffix(EXTENSION)?.parse().ok()
}

/// A segment's preamble, in a file that does not have the segment's name yet.
pub(super) struct Draft<F> {
    pub(super) file: F,
    name: String,
    segment: Segment,
    contents: Vec<u8>,
    file_bytes: u64,
}

impl<F: DiskFile> Draft<F> {
    /// Writes over `spare`, if there is one. Its frames are chained from other checksums, so none of them can pass.
    pub(super) fn write(
        disk: &impl Disk<File = F>,
        preamble: Preamble,
        beyond: Beyond,
        spare: Option<Segment>,
    ) -> Result<Self> {
        let mut contents = Persisted::new(0, 0, beyond).encode(preamble.number);
        frame::append(&mut contents, disk.seal().seed, &preamble);
        let segment = Segment::described(preamble, contents.len() as u64);
        let name = spare.as_ref().map_or_else(|| draft_of(&name(0)), Segment::name);
        let mut file = disk.open(&name)?;
        let mut file_bytes = segment.bytes;
        if let Some(spare) = spare {
            file.write(0, &[&contents[..], &[0; frame::HEADER_BYTES]].concat())?;
            file_bytes = file_bytes.max(spare.bytes);
        } else {
            file.truncate(0)?;
            file.write(0, &contents)?;
        }
        Ok(Self { file, name, segment, contents, file_bytes })
    }

    /// Makes it the newest segment. The file must have been synced, and the caller syncs the directory.
    pub(super) fn rename(self, disk: &impl Disk<File = F>) -> Result<(Segment, NewFile<F>)> {
        let Self { name, segment, contents, file_bytes, .. } = self;
        disk.rename(&name, &segment.name())?;
        let file = disk.open_direct(&segment.name())?;
        Ok((segment, NewFile { file, contents, file_bytes }))
    }
}

impl Segment {
    /// Makes a spare, under a number that no segment has. It calls `pause` after each piece.
    pub fn of_zeros<D: Disk>(disk: &D, limits: Limits, pause: impl Fn()) -> Result<Self> {
        let piece = limits.segment_bytes.min(PIECE_BYTES as u64).next_multiple_of(D::BLOCK_BYTES as u64);
        let spare = Self { number: 0, after: Index(0), bytes: limits.segment_bytes.next_multiple_of(piece) };
        let zeros = Aligned::zeros(piece as usize);
        let mut file = disk.open_direct(&spare.name())?;
        let mut offsets = (0..spare.bytes).step_by(piece as usize);
        let filled = offsets.try_for_each(|offset| file.write(offset, &zeros).map(|()| pause()));
        filled.and_then(|()| file.sync()).inspect_err(|_| _ = disk.remove(&spare.name()))?;
        Ok(spare)
    }

    /// Says that the next segment exists. It must be durable already.
    pub(super) fn closing_record(&self) -> Vec<u8> {
        Persisted::new(self.bytes, 0, Beyond::Successor).encode(self.number)
    }

    pub(super) fn close(&self, file: &mut impl DiskFile) -> Result<()> {
        file.write(0, &self.closing_record())?;
        Ok(file.sync()?)
    }

    pub(super) fn described(preamble: Preamble, bytes: u64) -> Self {
        Self { number: preamble.number, after: preamble.before.last.index, bytes }
    }

    pub(super) fn name(&self) -> String {
        name(self.number)
    }

    pub fn remove(self, disk: &impl Disk) -> Result<()> {
        Ok(disk.remove(&self.name())?)
    }
}

/// A segment's preamble, if it is intact.
pub(super) fn read_preamble(disk: &impl Disk, number: u64) -> Result<Option<Preamble>> {
    let bytes = disk.read(&name(number), PREAMBLE_BYTES)?;
    let preamble = take_preamble(&disk.seal(), &mut after_record(&bytes));
    if preamble.is_none() && disk.seal().vouches_for(after_record(&bytes)) {
        return undecodable(&name(number));
    }
    Ok(preamble.map(|(preamble, _)| preamble).filter(|preamble| preamble.number == number))
}

/// Whether anything but a preamble has been written to a segment of this size. Only then was the preamble surely synced.
pub(super) fn has_writes(disk: &impl Disk, number: u64, size: u64) -> Result<bool> {
    let record = Persisted::read(number, &disk.read(&name(number), RECORD_BYTES as u64)?);
    Ok(size > PREAMBLE_BYTES || record.is_some_and(|record| (1..=size).contains(&record.synced())))
}

/// The checksum of each segment's preamble, which stands for the segment and all that came before it.
pub(crate) fn preamble_checksums(disk: &impl Disk) -> Result<Vec<u32>> {
    let mut checksums = Vec::new();
    for (name, _) in disk.list()?.iter().filter(|(name, _)| number(name).is_some()) {
        checksums.extend(frame::stated_checksum(after_record(&disk.read(name, PREAMBLE_BYTES)?)));
    }
    Ok(checksums)
}

/// Takes one write off a segment's bytes, given the checksum of the one before.
type TakeWrite = fn(&mut &[u8], u32) -> Option<(Write, u32)>;

/// The preamble's checksum shows the segment's format, and so how its writes are read.
fn take_preamble(seal: &Seal, bytes: &mut &[u8]) -> Option<(Preamble, TakeWrite)> {
    match frame::take(bytes, seal.seed) {
        Some((preamble, _)) => Some((preamble, frame::take)),
        None => Some((format4::take_preamble(seal, bytes)?, format4::take_write)),
    }
}

/// Each write up to the first that is torn or damaged, with its checksum and the offset at which it ends.
pub(super) fn frames<'a>(seal: &Seal, segment: &'a [u8]) -> impl Iterator<Item = (Write, u32, usize)> + use<'a> {
    let mut rest = after_record(segment);
    let mut reader =
        take_preamble(seal, &mut rest).map(|(preamble, take_write)| (preamble.before.mark.checksum, take_write));
    std::iter::from_fn(move || {
        let (seed, take_write) = reader.as_mut()?;
        let (write, checksum) = take_write(&mut rest, *seed)?;
        *seed = checksum;
        Some((write, checksum, segment.len() - rest.len()))
    })
}

/// The length of a segment with no writes.
pub(super) fn preamble_length(segment: &[u8]) -> usize {
    RECORD_BYTES + after_record(segment).first_chunk().and_then(frame::length).unwrap_or_default()
}

fn after_record(segment: &[u8]) -> &[u8] {
    segment.get(RECORD_BYTES..).unwrap_or_default()
}
