//! Reads the log after a restart, from the snapshot on.

use std::{collections::VecDeque, io::ErrorKind, path::Path};

use gavel_core::{
    Position, Retention,
    consensus::{Entry, HardState, Standing, Write},
};

use super::{
    Limits, Log, Mark,
    persisted::{Beyond, Ending, Persisted},
    segment::{self, Preamble, Segment, Summary},
};
use crate::{Disk, DiskFile, Error, Result, Witness, damaged, disk, frame, undecodable};

/// Ends the name of a file with bytes that were cut from the log, which are kept for a person.
const CUT: &str = ".cut";

pub(crate) fn is_cut(name: &str) -> bool {
    name.ends_with(CUT)
}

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
    /// How many of them were too old to need reading.
    skipped: usize,
    /// Files that are no part of the chain: a torn newest segment, spares, or old ones whose removal was lost.
    strays: Vec<u64>,
    /// The intact part of the newest segment.
    tail: Vec<u8>,
    /// What follows that.
    rest: Vec<u8>,
    ending: Ending,
    summary: Summary,
    snapshot: Position,
    /// The entries after the snapshot, unless the log does not lead up to the snapshot.
    pub(crate) entries: Option<Vec<Entry>>,
    pub(crate) testimony: Testimony,
    /// The witness's mark is from before the oldest segment.
    pub(crate) has_outrun_witness: bool,
    /// As it was at the witness's mark, if that would vouch for the disk.
    witnessed: Option<HardState>,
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
            skipped: start,
            strays,
            tail: Vec::new(),
            rest: Vec::new(),
            ending: Ending::Clean,
            summary,
            snapshot,
            entries: (summary.last == snapshot).then(Vec::new),
            testimony: witnessed.map_or(Testimony::Absent, |_| Testimony::Missed),
            has_outrun_witness: witnessed.is_some_and(|mark| mark.frames < chain[0].0.before.mark.frames),
            witnessed: None,
        };
        replay.compare_with(witnessed);
        for (preamble, _) in &chain[start..] {
            // The segment that is started after damage says in its preamble that the disk is stale.
            let HardState { standing, has_given_way, .. } = preamble.before.hard;
            replay.summary.hard = HardState { standing, has_given_way, ..replay.summary.hard };
            if preamble.before != replay.summary {
                return damaged(format!("the log breaks off before {}", segment::name(preamble.number)));
            }
            let mut bytes = disk.read(&segment::name(preamble.number), u64::MAX)?;
            let mut ends = vec![segment::preamble_length(&bytes)];
            for (write, checksum, end) in segment::frames(&disk.seal(), &bytes) {
                replay.summary.take(&write, checksum);
                replay.compare_with(witnessed);
                replay.take_entries(write);
                ends.push(end);
            }
            let intact = ends[ends.len() - 1];
            Persisted::mend(preamble.number, &mut bytes, &ends);
            if frame::is_intact(&bytes[intact..], replay.summary.mark.checksum) {
                return undecodable(&segment::name(preamble.number));
            }
            replay.ending = Ending::of(preamble.number, &bytes, intact);
            replay.rest = bytes.split_off(intact);
            replay.tail = bytes;
        }
        if replay.ending == Ending::Damaged {
            (replay.summary.hard.standing, replay.summary.hard.has_given_way) = (Standing::Stale, false);
        }
        if replay.summary.restarted_after > snapshot.index {
            return damaged("the snapshot that the log continues from is missing");
        }
        Ok(Some(replay))
    }

    fn compare_with(&mut self, witnessed: Option<Mark>) {
        let hard = self.summary.hard;
        if witnessed == Some(self.summary.mark) {
            self.testimony = Testimony::Reached(self.summary.hard.standing);
            self.witnessed = Some(hard).filter(|it| it.standing == Standing::Confirmed);
        } else if self.witnessed.is_some_and(|then| {
            then.least_claim < hard.least_claim && hard.generation.is_some_and(|now| Some(now) != then.generation)
        }) {
            // A later run did without this witness, so every copy that was taken since passes through its mark.
            self.testimony = Testimony::Absent;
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

    /// Whether, for all that the log itself shows, it may have lost a write that was acknowledged.
    pub(crate) fn is_in_doubt(&self) -> bool {
        let newest = self.segments.back().expect("a replay has a segment");
        Persisted::read(newest.number, &self.tail).is_some_and(|record| record.leaves_doubt(self.tail.len()))
    }

    /// Whether garbled bytes in this file may have cost an acknowledged write, or the witness's mark.
    pub(crate) fn may_lack_part_of(&self, file: &Path) -> bool {
        let newest = self.segments.back().expect("a replay has a segment").number;
        let mut at_the_end = self.strays.iter().copied().filter(|&stray| stray > newest).chain([newest]);
        let is_cut_short = self.ending == Ending::Damaged || self.is_in_doubt();
        self.testimony == Testimony::Missed || (is_cut_short && at_the_end.any(|it| file.ends_with(segment::name(it))))
    }

    /// Removes the oldest segments, if they are too many. It writes nothing, so it works on a full disk.
    pub(crate) fn trim(&mut self, disk: &impl Disk, limits: Limits) -> Result<()> {
        let excess = limits.excess(&self.segments, disk, Retention::within_budget(self.snapshot.index));
        // What was replayed stays. It holds the witness's mark, which a start after another crash must find again.
        self.segments.drain(..excess.min(self.skipped)).try_for_each(|segment| segment.remove(disk))
    }

    /// Opens the log for writing.
    pub(crate) fn resume<D: Disk, W: Witness>(mut self, disk: D, witness: W, limits: Limits) -> Result<Log<D, W>> {
        let beyond = if self.is_in_doubt() { Beyond::Acknowledged } else { Beyond::Unacknowledged };
        let newest = self.segments.back_mut().expect("a replay has a segment");
        newest.bytes = self.tail.len() as u64;
        let newest = newest.clone();
        let (segment, at) = (newest.name(), newest.bytes);
        match self.ending {
            Ending::Clean => self.rest.clear(),
            Ending::Torn => tracing::warn!(segment, at, "cutting a write that a crash left unfinished from the log"),
            Ending::Damaged => {
                tracing::error!(segment, at, "the log is damaged, and has lost writes that were synced")
            }
        }
        for stray in self.strays {
            let name = segment::name(stray);
            if stray > newest.number && self.ending == Ending::Damaged {
                keep(&disk, &name, 0, &disk.read(&name, u64::MAX)?)?;
            }
            disk.remove(&name)?;
        }
        // A full disk tears the last write, and then has no room for a copy of it.
        let is_worthless = self.ending == Ending::Torn && beyond == Beyond::Unacknowledged;
        match keep(&disk, &segment, at, &self.rest) {
            Err(Error::Io(error)) if error.kind() == ErrorKind::StorageFull && is_worthless => {}
            kept => kept?,
        }

        let mut file = disk.open(&segment)?;
        // After a failed sync, the page cache can show bytes that will never reach the disk unless written again.
        file.write(0, &self.tail)?;
        if self.ending == Ending::Damaged {
            // The cut hides the damage. From now until the stale segment exists, a crash must find that one missing.
            newest.close(&mut file)?;
        }
        file.truncate(newest.bytes)?;
        file.sync()?;
        disk.sync()?;
        let log = Log::start(disk, witness, limits, self.segments, self.summary, beyond)?;
        newest.close(&mut file)?;
        Ok(Log { snapshot: self.snapshot.index, ..log })
    }
}

/// Saves what is about to be cut from a segment, from byte `at` on.
fn keep(disk: &impl Disk, segment: &str, at: u64, bytes: &[u8]) -> Result<()> {
    if bytes.iter().any(|&byte| byte != 0) {
        let name = format!("{segment}.from-{at}{CUT}");
        disk::replace(disk, &name, bytes).inspect_err(|_| _ = disk.remove(&disk::draft_of(&name)))?;
    }
    Ok(())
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
            None if is_newest && segment::has_writes(disk, number, size)? => {
                return damaged("the newest segment's preamble is garbled, or is another directory's");
            }
            None if is_newest => strays.push(number),
            None => strays.extend(files.drain(..).map(|(older, _)| older).chain([number])),
        }
    }
    chain.reverse();
    Ok((chain, strays))
}
