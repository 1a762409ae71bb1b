//! Reads the log after a restart, from the snapshot on.

use std::collections::VecDeque;

use gavel_core::{
    Position,
    consensus::{Entry, HardState, Standing, Write},
};

use super::{
    Limits, Log, Mark,
    segment::{self, Preamble, Segment, Summary},
};
use crate::{Disk, DiskFile, Result, Witness, damaged, frame};

/// What the witness says of a log.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Testimony {
    Absent,
    /// The log does not pass through the witness's mark.
    Missed,
    /// It does, and had this standing there.
    Reached(Standing),
}

pub(crate) struct Replay {
    segments: VecDeque<Segment>,
    /// Files that are no part of the chain: a torn newest segment, or old ones whose removal was lost.
    strays: Vec<u64>,
    /// The intact part of the newest segment.
    tail: Vec<u8>,
    is_torn: bool,
    summary: Summary,
    snapshot: Position,
    /// The entries after the snapshot, unless the log does not lead up to the snapshot.
    pub(crate) entries: Option<Vec<Entry>>,
    pub(crate) testimony: Testimony,
}

impl Replay {
    /// Returns `None` if there is no log.
    pub(crate) fn run(disk: &impl Disk, snapshot: Position, witnessed: Option<Mark>) -> Result<Option<Self>> {
        let (chain, strays) = find_chain(disk)?;
        if chain.is_empty() && strays.len() <= 1 {
            return Ok(None);
        }
        let Some(start) = chain.iter().rposition(|(preamble, _)| preamble.before.last.index <= snapshot.index) else {
            return damaged("the log does not go back as far as the snapshot");
        };
        // The witness can be a sync behind, and its mark in an earlier segment.
        let precedes_mark = |(preamble, _): &(Preamble, u64)| {
            preamble.before.last.index <= snapshot.index
                && witnessed.is_some_and(|mark| preamble.before.mark.frames <= mark.frames)
        };
        let start = chain.iter().rposition(precedes_mark).unwrap_or(start);
        let summary = chain[start].0.before;
        let mut replay = Self {
            segments: chain.iter().map(|&(preamble, bytes)| Segment::described(preamble, bytes)).collect(),
            strays,
            tail: Vec::new(),
            is_torn: false,
            summary,
            snapshot,
            entries: (summary.last == snapshot).then(Vec::new),
            testimony: witnessed.map_or(Testimony::Absent, |_| Testimony::Missed),
        };
        replay.compare_with(witnessed);
        for (preamble, _) in &chain[start..] {
            if preamble.before != replay.summary {
                return damaged(format!("the log breaks off before {}", segment::name(preamble.number)));
            }
            let mut bytes = disk.read(&segment::name(preamble.number), u64::MAX)?;
            let mut intact = segment::preamble_length(&bytes);
            for (write, checksum, end) in segment::frames(&bytes) {
                replay.summary.take(&write, checksum);
                replay.compare_with(witnessed);
                replay.take_entries(write);
                intact = end;
            }
            replay.is_torn = frame::without_padding(&bytes).len() > intact;
            bytes.truncate(intact);
            replay.tail = bytes;
        }
        if replay.summary.restarted_after > snapshot.index {
            return damaged("the snapshot that the log continues from is missing");
        }
        Ok(Some(replay))
    }

    fn compare_with(&mut self, witnessed: Option<Mark>) {
        if witnessed == Some(self.summary.mark) {
            self.testimony = Testimony::Reached(self.summary.hard.standing);
        }
    }

    fn take_entries(&mut self, write: Write) {
        if let Some(restart) = write.restart_after {
            self.entries = (restart == self.snapshot).then(Vec::new);
        }
        for entry in write.entries {
            match (entry.position.index.0.checked_sub(self.snapshot.index.0 + 1), &mut self.entries) {
                (None, entries) => *entries = (entry.position == self.snapshot).then(Vec::new),
                (Some(place), Some(entries)) => {
                    entries.truncate(place as usize);
                    entries.push(entry);
                }
                (Some(_), None) => {}
            }
        }
    }

    pub(crate) fn hard(&self) -> HardState {
        self.summary.hard
    }

    pub(crate) fn last(&self) -> Position {
        self.summary.last
    }

    /// Opens the log for writing.
    pub(crate) fn resume<D: Disk, W: Witness>(mut self, disk: D, witness: W, limits: Limits) -> Result<Log<D, W>> {
        for stray in self.strays {
            disk.remove(&segment::name(stray))?;
        }
        // After a failed sync, the page cache can show bytes that will never reach the disk unless written again.
        let newest = self.segments.back_mut().expect("a replay has a segment");
        if self.is_torn {
            tracing::warn!(segment = newest.name(), "dropping the torn or damaged end of the log");
        }
        newest.bytes = self.tail.len() as u64;
        let mut file = disk.open(&newest.name())?;
        file.write(0, &self.tail)?;
        file.truncate(newest.bytes)?;
        file.sync()?;
        disk.sync()?;
        Log::start(disk, witness, limits, self.segments, self.summary)
    }
}

type Chain = Vec<(Preamble, u64)>;

/// The newest unbroken run of segments, oldest first and with their sizes, and the numbers of all the others.
fn find_chain(disk: &impl Disk) -> Result<(Chain, Vec<u64>)> {
    let mut files: Vec<_> =
        disk.list()?.into_iter().filter_map(|(name, size)| Some((segment::number(&name)?, size))).collect();
    files.sort_unstable();
    let mut chain = Chain::new();
    let mut strays = Vec::new();
    while let Some((number, size)) = files.pop() {
        let is_newest = chain.is_empty() && strays.is_empty();
        let is_next = chain.last().is_none_or(|(newer, _)| newer.number == number + 1);
        match segment::read_preamble(disk, number)?.filter(|_| is_next) {
            Some(preamble) => chain.push((preamble, size)),
            // Writes follow a preamble only once it has been synced, so this one was not torn.
            None if is_newest && size > segment::PREAMBLE_BYTES => {
                return damaged("the newest segment's preamble is garbled");
            }
            None if is_newest => strays.push(number),
            None => strays.extend(files.drain(..).map(|(older, _)| older).chain([number])),
        }
    }
    chain.reverse();
    Ok((chain, strays))
}
