//! A backup: one file with a snapshot and every finished key that goes with it.
//!
//! It is a run of frames whose checksums are chained, so any damage, gap or early end is noticed.

use std::io::{self, Read, Write};

use gavel_core::{KeyId, Record, Snapshot, UnixMillis, state::convert_record};
use serde::{Deserialize, Serialize};

use crate::{Error, FORMAT, Result, damaged, frame, snapshot};

const MAGIC: &[u8] = b"gavel backup\n";
const PIECE_BYTES: usize = 1 << 20;
const LARGEST_FRAME: usize = 16 << 20;
/// Roughly what a record takes besides its results.
const RECORD_BYTES: usize = 128;

#[derive(Serialize, Deserialize)]
enum Piece<R = Record, L = Label> {
    Keys(Vec<(KeyId, R)>),
    Snapshot(Vec<u8>),
    End(L),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Label {
    pub cluster: String,
    /// It holds all that was acknowledged before it began. One from a replica without a majority may not.
    pub is_complete: bool,
    /// Keys that had expired by this time may be missing.
    pub horizon: UnixMillis,
    /// The time of its last entry, by the clock of the machine that asked for it.
    pub time_by_caller: Option<UnixMillis>,
}

pub struct Backup {
    pub label: Label,
    pub snapshot: Snapshot,
    pub keys: u64,
}

pub struct Writer<W> {
    out: W,
    checksum: u32,
    records: Vec<(KeyId, Record)>,
    record_bytes: usize,
}

impl<W: Write> Writer<W> {
    pub fn new(mut out: W) -> io::Result<Self> {
        out.write_all(&[MAGIC, &FORMAT.to_le_bytes()].concat())?;
        Ok(Self { out, checksum: FORMAT, records: Vec::new(), record_bytes: 0 })
    }

    fn put(&mut self, piece: &Piece) -> io::Result<()> {
        let mut bytes = Vec::new();
        self.checksum = frame::append(&mut bytes, self.checksum, piece);
        self.out.write_all(&bytes)
    }

    fn put_records(&mut self) -> io::Result<()> {
        self.record_bytes = 0;
        let records = std::mem::take(&mut self.records);
        self.put(&Piece::Keys(records))
    }

    pub fn add(&mut self, id: KeyId, record: Record) -> io::Result<()> {
        self.record_bytes += RECORD_BYTES + record.status.bytes();
        self.records.push((id, record));
        if self.record_bytes >= PIECE_BYTES || self.records.len() >= 256 { self.put_records() } else { Ok(()) }
    }

    /// Writes at least a few bytes, which shows a reader that the backup is going on.
    pub fn flush(&mut self) -> io::Result<()> {
        self.put_records()?;
        self.out.flush()
    }

    pub fn finish(mut self, snapshot: &Snapshot, label: Label) -> io::Result<()> {
        self.put_records()?;
        snapshot::encode(snapshot)
            .chunks(PIECE_BYTES)
            .try_for_each(|bytes| self.put(&Piece::Snapshot(bytes.into())))?;
        self.put(&Piece::End(label))?;
        self.out.flush()
    }
}

/// Takes one piece off a backup's bytes, given the checksum of the one before.
type TakePiece = fn(&mut &[u8], u32) -> Option<(Piece, u32)>;

fn take_format4_piece(bytes: &mut &[u8], seed: u32) -> Option<(Piece, u32)> {
    let (piece, checksum) = frame::take::<Piece<gavel_format4::Record, _>>(bytes, seed)?;
    let piece = match piece {
        Piece::Keys(records) => Piece::Keys(records.iter().map(|(id, old)| (*id, convert_record(old))).collect()),
        Piece::Snapshot(bytes) => Piece::Snapshot(bytes),
        Piece::End((cluster, is_complete, horizon)) => {
            Piece::End(Label { cluster, is_complete, horizon, time_by_caller: None })
        }
    };
    Some((piece, checksum))
}

/// Reads and checks a whole backup, and passes its keys to `take` on the way.
pub fn read(mut from: impl Read, mut take: impl FnMut(&[(KeyId, Record)]) -> Result<()>) -> Result<Backup> {
    let mut read_up_to = |length: usize, into: &mut Vec<u8>| from.by_ref().take(length as u64).read_to_end(into);
    let mut bytes = Vec::new();
    read_up_to(MAGIC.len() + size_of_val(&FORMAT), &mut bytes)?;
    let (mut checksum, take_piece): (u32, TakePiece) = match bytes.strip_prefix(MAGIC) {
        Some(format) if format == FORMAT.to_le_bytes() => (FORMAT, frame::take),
        Some(format) if format == gavel_format4::FORMAT.to_le_bytes() => (gavel_format4::FORMAT, take_format4_piece),
        Some(_) => {
            return Err(Error::Unusable("it is in another format; use the version of gavel that took it".into()));
        }
        None => return Err(Error::Unusable("it is not a Gavel backup".into())),
    };
    let (mut encoded, mut keys) = (Vec::new(), 0);
    loop {
        bytes.clear();
        read_up_to(frame::HEADER_BYTES, &mut bytes)?;
        let length = bytes.first_chunk().and_then(frame::length).filter(|&length| length <= LARGEST_FRAME);
        read_up_to(length.map_or(0, |length| length - frame::HEADER_BYTES), &mut bytes)?;
        let Some((piece, next)) = take_piece(&mut &bytes[..], checksum) else {
            return damaged("the backup is cut short, or fails a checksum");
        };
        checksum = next;
        match piece {
            Piece::Keys(records) => keys += take(&records).map(|()| records.len() as u64)?,
            Piece::Snapshot(more) => encoded.extend(more),
            Piece::End(label) => {
                let Snapshot { term, image } = snapshot::decode(&encoded)?;
                return Ok(Backup { label, snapshot: Snapshot { term, image: image.upgraded() }, keys });
            }
        }
    }
}
