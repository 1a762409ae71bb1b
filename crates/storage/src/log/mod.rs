//! The log: a chain of checksummed frames, in numbered segment files.
//!
//! Each frame is one [`Write`], and none is ever changed in place. Cutting a conflicting suffix is itself an
//! appended write, so a crash can lose the cut together with its replacement, but can never revive part of a suffix.

mod format4;
mod persisted;
mod replay;
mod rotation;
mod segment;
mod spares;
mod writer;

#[cfg(test)]
mod tests;

use std::collections::VecDeque;

use gavel_core::{
    Index, Position, Retention,
    consensus::{Entry, HardState, Standing, Write},
};
use serde::{Deserialize, Serialize};

use persisted::{Beyond, Persisted};
pub(crate) use replay::{Replay, Testimony, is_cut};
use rotation::Closing;
pub use segment::Segment;
pub(crate) use segment::preamble_checksums;
use segment::{Draft, Preamble, Summary};
use spares::Spares;
use writer::Writer;

use crate::{Disk, DiskFile, Result, Witness, damaged};

/// While a follower still wants the oldest entries, the log may grow to this many times its budget.
const GRACE: u64 = 2;
/// Entries that nobody is likely to ask for take one part in this many of it, which is for a short absence.
const UNWANTED_DIVISOR: u64 = 8;
const ROOM_BYTES: u64 = 256 << 10;
/// A read goes on into the next segment until it has this much, or short segments would let a load outrun a laggard.
const READ_BYTES: usize = 128 << 10;

/// Names one frame of one history: a different frame in the same place has a different mark.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    frames: u64,
    checksum: u32,
}

impl Mark {
    /// Stands for one that cannot be read, and may have shown that the disk is old. So no log passes through it.
    pub(crate) const UNREADABLE: Self = Self { frames: u64::MAX, checksum: 0 };
}

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub segment_bytes: u64,
    /// The most to keep for followers that fall behind.
    pub budget_bytes: u64,
}

impl Limits {
    /// How many of the oldest segments should go. Only those that the snapshot covers can.
    fn excess(self, segments: &VecDeque<Segment>, disk: &impl Disk, retention: Retention) -> usize {
        let Retention { snapshot, wanted_after, useful_after, is_room_needed } = retention;
        let mut bytes: u64 = segments.iter().map(|segment| segment.bytes).sum();
        // They only spare a follower a snapshot, so they never take more room than they leave free.
        let half_the_room = disk.free_bytes().map_or(u64::MAX, |free| free.midpoint(bytes));
        let mut excess = 0;
        while let Some(next) = segments.get(excess + 1).filter(|next| next.after <= snapshot) {
            let allowed = match next.after {
                last if last > wanted_after => self.budget_bytes.saturating_mul(GRACE),
                _ if is_room_needed => 0,
                last if last > useful_after => self.budget_bytes,
                _ => self.budget_bytes / UNWANTED_DIVISOR,
            };
            if bytes <= allowed.min(half_the_room) {
                break;
            }
            bytes -= segments[excess].bytes;
            excess += 1;
        }
        excess
    }
}

/// The writing end of the log. After any error it must be dropped: what reached the disk is then unknown.
pub struct Log<D: Disk, W> {
    disk: D,
    witness: W,
    limits: Limits,
    /// Oldest first. The last is the one being written.
    segments: VecDeque<Segment>,
    file: Writer<D::File>,
    closing: Vec<Closing<D::File>>,
    spares: Spares,
    summary: Summary,
    /// The last entry of the newest snapshot that is known to be on the disk.
    snapshot: Index,
    /// As the persist record says.
    beyond: Beyond,
    writes_intents: bool,
    owes_record: bool,
}

impl<D: Disk, W: Witness> Log<D, W> {
    /// Continues, in a new segment, from `summary`.
    fn start(
        disk: D,
        witness: W,
        limits: Limits,
        mut segments: VecDeque<Segment>,
        summary: Summary,
        beyond: Beyond,
    ) -> Result<Self> {
        let number = segments.back().map_or(1, |last| last.number + 1);
        let mut draft = Draft::write(&disk, Preamble { number, before: summary }, beyond, None)?;
        draft.file.sync()?;
        let (segment, file) = draft.rename(&disk)?;
        disk.sync()?;
        segments.push_back(segment);
        Ok(Self {
            disk,
            witness,
            limits,
            segments,
            file: Writer::new(file, D::BLOCK_BYTES),
            closing: Vec::new(),
            spares: Spares::default(),
            summary,
            snapshot: Index(0),
            beyond,
            writes_intents: false,
            owes_record: false,
        })
    }

    pub(crate) fn create(disk: D, witness: W, limits: Limits, hard: HardState) -> Result<Self> {
        Self::start(disk, witness, limits, VecDeque::new(), Summary::empty(hard), Beyond::Unacknowledged)
    }

    /// Queues a write. Nothing is durable until [`Log::sync`].
    pub fn append(&mut self, write: &Write) {
        let checksum = self.file.append(self.summary.mark.checksum, write);
        self.summary.take(write, checksum);
    }

    /// Makes every write so far durable, and then tells the witness. See [`Log::owes_record`] before acknowledging any.
    pub fn sync(&mut self) -> Result<()> {
        let current = self.segments.back_mut().expect("there is always a segment");
        let number = current.number;
        let end = self.file.write_frames(self.limits.segment_bytes.min(ROOM_BYTES))?;
        if self.writes_intents {
            self.file.write_record(&Persisted::new(current.bytes, end - current.bytes, self.beyond).encode(number))?;
        }
        current.bytes = end;

        // Only after the sync does the disk say that it is confirmed, and so lacks nothing that an earlier run acknowledged.
        let ends_doubt = self.beyond == Beyond::Acknowledged && self.summary.hard.standing == Standing::Confirmed;
        if ends_doubt {
            self.beyond = Beyond::Unacknowledged;
        }
        let is_full = end >= self.limits.segment_bytes;
        let mut draft = if is_full { Some(self.draft_next_segment(self.beyond)?) } else { None };
        self.sync_files(draft.as_mut(), self.writes_intents)?;
        self.spares.syncs = if is_full { 0 } else { self.spares.syncs + 1 };
        self.owes_record = !self.writes_intents;

        if self.owes_record || ends_doubt {
            self.file.write_record(&Persisted::new(end, 0, self.beyond).encode(number))?;
        }
        self.witness.record(self.summary.mark)?;
        draft.map_or(Ok(()), |draft| self.rotate(draft))
    }

    pub fn limits(&self) -> Limits {
        self.limits
    }

    /// Whether the writes of the last [`Log::sync`] must wait for the next, or for [`Log::sync_persist_record`], before
    /// they are acknowledged. Until then, after a power cut, damage to them would look like a tear.
    pub fn owes_record(&self) -> bool {
        self.owes_record
    }

    pub fn sync_persist_record(&mut self) -> Result<()> {
        self.owes_record = false;
        self.sync_files(None, false)
    }

    /// With intents, later syncs owe no record. The price is that a power cut amid one can leave
    /// [`crate::Recovered::may_lack_last_write`].
    pub fn set_intents(&mut self, writes_intents: bool) {
        self.writes_intents = writes_intents;
    }

    /// The entries after this one can be read back.
    pub fn base(&self) -> Index {
        // After a cut, a newer segment can start lower than an older one.
        let lowest = self.segments.iter().map(|segment| segment.after).min().expect("there is always a segment");
        lowest.max(self.summary.restarted_after)
    }

    /// Gives up the oldest segments that are not worth keeping, if the snapshot covers them. The caller must then
    /// [`Log::reuse`] them or [`Segment::remove`] each, which can be slow and need not hold up writes.
    pub fn trim(&mut self, retention: Retention) -> Vec<Segment> {
        self.snapshot = retention.snapshot;
        let excess = self.limits.excess(&self.segments, &self.disk, retention);
        self.segments.drain(..excess.min(self.durable_segments() - 1)).collect()
    }

    /// Trims the log through an entry that cannot be read back, unless a restart would need its segment.
    pub fn trim_through(&mut self, index: Index) -> Option<Vec<Segment>> {
        let Some(holder) = self.holder(index) else { return Some(Vec::new()) };
        let is_spare = holder + 1 < self.durable_segments() && self.segments[holder + 1].after <= self.snapshot;
        is_spare.then(|| self.segments.drain(..=holder).collect())
    }

    /// The place of the oldest segment that may hold an entry.
    fn holder(&self, index: Index) -> Option<usize> {
        self.segments.iter().rposition(|segment| segment.after < index).filter(|_| index > self.base())
    }

    /// The segments that may hold an entry, for [`read`]. There are none if it has been trimmed.
    pub fn locate(&self, index: Index) -> Vec<Segment> {
        self.holder(index).map(|first| self.segments.range(first..).cloned().collect()).unwrap_or_default()
    }
}

/// Reads back committed entries of one epoch, from `from` to `through` or the end of a segment.
pub fn read(disk: &impl Disk, segments: &[Segment], from: Position, through: Index) -> Result<Vec<Entry>> {
    let mut run: Vec<Entry> = Vec::new();
    for segment in segments {
        let bytes = match disk.read_direct(&segment.name(), segment.bytes) {
            // The next read will start there, and report it.
            Err(_) if !run.is_empty() => break,
            read => read?,
        };
        let before = run.len();
        // An index and an epoch together name one entry, whatever else was written at that index before or after.
        for entry in segment::frames(&disk.seal(), &bytes).flat_map(|(write, ..)| write.entries) {
            let wanted = Position { index: Index(from.index.0 + run.len() as u64), ..from };
            if entry.position == wanted && wanted.index <= through {
                run.push(entry);
            }
        }
        let has_ended = run.last().is_some_and(|last| last.position.index == through || run.len() == before);
        if has_ended || run.iter().map(Entry::bytes).sum::<usize>() >= READ_BYTES {
            break;
        }
    }
    if run.is_empty() && !segments.is_empty() {
        return damaged(format!("entry {} is missing from the log", from.index));
    }
    Ok(run)
}
