//! A backup: one file with a snapshot, and the pages of the finished keys that go with it.
//!
//! An *incremental* one leaves out the pages that an earlier one has. The file is a run of frames whose checksums are
//! chained, so any damage, gap, early end or addition is noticed.

use std::io::{self, Read, Write};

use bytes::Bytes;
use gavel_archive::{checksum_before, count_stand_ins};
use gavel_core::{ClusterVersion, KeyId, Snapshot, UnixMillis, state::convert_record};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{Error, Extent, KeyStore, Marks, Part, Result, Span, damaged, frame, snapshot};

const MAGIC: &[u8] = b"gavel backup\n";
const PIECE_BYTES: usize = 1 << 20;
/// The header takes five bytes for each page of the shelf. Other frames are of a megabyte or so.
const LARGEST_FRAME: usize = 1 << 30;
const BAD_CHECKSUM: &str = "the backup is cut short, or fails a checksum";

/// The first frame.
#[derive(Serialize, Deserialize)]
pub struct Header {
    pub marks: Marks,
    /// What it leaves out, if it is incremental.
    pub base: Option<Extent>,
}

#[derive(Serialize, Deserialize)]
enum Piece {
    Pages(Span, Bytes),
    Snapshot(Bytes),
    End(Label),
}

#[derive(Deserialize)]
enum Format4Piece {
    Keys(Vec<(KeyId, gavel_format4::Record)>),
    Snapshot(Bytes),
    End { cluster: String, is_complete: bool, horizon: UnixMillis },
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
    /// Absent in format 4.
    pub header: Option<Header>,
    pub label: Label,
    pub snapshot: Snapshot,
    pub keys: u64,
    /// The pages that it holds.
    pub spans: Vec<Span>,
    /// How many of those are stand-ins, for pages that no replica had intact.
    pub damaged_pages: u64,
    /// The checksum of the page before each span, where that is known.
    pub seams: Vec<(Span, u64)>,
}

impl Backup {
    /// Whether its pages show that those which it needs from `base` were written in another history. The replica that
    /// gave it cannot always tell, since a shelf's history is renamed only by a restore, and not by a return to old disks.
    pub fn contradicts(&self, base: &Marks) -> bool {
        let Some(Header { marks, .. }) = &self.header else { return false };
        Part::ALL.into_iter().any(|part| {
            let (own, base) = (marks.of(part), base.of(part));
            let end = base.pages().end;
            let seam = self.seams.iter().find(|(span, _)| span.part == part && span.pages.start == end);
            let checksum = if own.pages().end == end { Some(own.checksum()) } else { seam.map(|&(_, it)| it) };
            let needs_base = own.runs(0).next().is_some_and(|first| first.start < end);
            needs_base && checksum.is_some_and(|checksum| checksum != base.checksum())
        })
    }
}

/// Where a restore puts a backup's keys.
#[derive(Clone, Copy)]
pub struct Destination<'a> {
    pub store: &'a KeyStore,
    /// The marks of the chain's last backup, unless that is in format 4. Pages that had expired by then are skipped.
    pub newest: Option<&'a Marks>,
}

pub struct Writer<W> {
    out: W,
    checksum: u32,
    marks: Marks,
}

impl<W: Write> Writer<W> {
    /// `version` is that of the snapshot. It comes first, so that an older binary reads no further.
    pub fn new(mut out: W, version: ClusterVersion, header: &Header) -> io::Result<Self> {
        out.write_all(&[MAGIC, &version.0.to_le_bytes()].concat())?;
        let mut writer = Self { out, checksum: version.0, marks: header.marks.clone() };
        writer.put(header)?;
        Ok(writer)
    }

    fn put(&mut self, value: &impl Serialize) -> io::Result<()> {
        let mut bytes = Vec::new();
        self.checksum = frame::append(&mut bytes, self.checksum, value);
        self.out.write_all(&bytes)
    }

    pub fn add(&mut self, span: Span, pages: Vec<u8>) -> io::Result<()> {
        self.put(&Piece::Pages(span, pages.into()))
    }

    pub fn finish(self, snapshot: &Snapshot, label: Label) -> io::Result<()> {
        let encoded = snapshot::encode(snapshot, &self.marks);
        self.finish_encoded(&encoded, label)
    }

    pub(crate) fn finish_encoded(mut self, snapshot: &[u8], label: Label) -> io::Result<()> {
        for bytes in snapshot.chunks(PIECE_BYTES) {
            self.put(&Piece::Snapshot(Bytes::copy_from_slice(bytes)))?;
        }
        self.put(&Piece::End(label))?;
        self.out.flush()
    }
}

struct Reader<R> {
    from: R,
    version: ClusterVersion,
    checksum: u32,
    bytes: Vec<u8>,
}

impl<R: Read> Reader<R> {
    fn start(from: R) -> Result<(Self, Option<Header>)> {
        let mut reader = Self { from, version: ClusterVersion::FIRST, checksum: 0, bytes: Vec::new() };
        reader.read_up_to(MAGIC.len() + size_of::<u32>())?;
        let format = reader.bytes.strip_prefix(MAGIC).ok_or(Error::Unusable("it is not a Gavel backup".into()))?;
        reader.checksum = format.try_into().map_or(0, u32::from_le_bytes);
        let version = ClusterVersion(reader.checksum);
        if version > ClusterVersion::NEWEST {
            return Err(Error::Unusable(format!("it was taken at {}; upgrade gavel", version.beyond_this_build())));
        }
        reader.version = version;
        let header = match version.0 {
            crate::FORMAT.. => Some(reader.take()?),
            gavel_format4::FORMAT => None,
            _ => return Err(Error::Unusable("it is in another format; use the version of gavel that took it".into())),
        };
        Ok((reader, header))
    }

    fn read_up_to(&mut self, length: usize) -> io::Result<usize> {
        self.from.by_ref().take(length as u64).read_to_end(&mut self.bytes)
    }

    fn take<T: DeserializeOwned>(&mut self) -> Result<T> {
        self.bytes.clear();
        self.read_up_to(frame::HEADER_BYTES)?;
        let length = self.bytes.first_chunk().and_then(frame::length).filter(|&length| length <= LARGEST_FRAME);
        self.read_up_to(length.map_or(0, |length| length - frame::HEADER_BYTES))?;
        let Some((value, checksum)) = frame::take(&mut &self.bytes[..], self.checksum) else {
            return damaged(BAD_CHECKSUM);
        };
        self.checksum = checksum;
        Ok(value)
    }

    fn expect_end(mut self) -> Result<()> {
        if self.read_up_to(1)? == 0 {
            return Ok(());
        }
        damaged("the file goes on after the backup's end; if several were joined, give each as a file of its own")
    }
}

/// Reads only the start of a backup.
pub fn read_header(from: impl Read) -> Result<Option<Header>> {
    Ok(Reader::start(from)?.1)
}

/// Reads and checks a whole backup. Once a store has been given the whole chain, it can adopt the newest marks.
pub fn read(from: impl Read, into: Option<Destination>) -> Result<Backup> {
    let (reader, header) = Reader::start(from)?;
    let Some(header) = header else { return read_format4(reader, into.map(|into| into.store)) };
    let received = into.map(|into| into.store.expect(into.newest.unwrap_or(&header.marks).clone())).transpose()?;
    let receive = |span: &Span, bytes: &[u8]| received.iter().try_for_each(|it| it.receive(span, bytes));
    Ok(Incoming { reader, header }.finish(receive)?.0)
}

/// A backup of which only the header has been read.
pub(crate) struct Incoming<R> {
    reader: Reader<R>,
    header: Header,
}

impl<R: Read> Incoming<R> {
    pub(crate) fn start(from: R) -> Result<Self> {
        let (reader, header) = Reader::start(from)?;
        Ok(Self { reader, header: header.ok_or(Error::Unusable("it is in format 4; upgrade the cluster".into()))? })
    }

    pub(crate) fn header(&self) -> &Header {
        &self.header
    }

    pub(crate) fn version(&self) -> ClusterVersion {
        self.reader.version
    }

    /// For a reader that wants only pages. Nothing more can be read after `None`.
    pub(crate) fn next_pages(&mut self) -> Result<Option<(Span, Bytes)>> {
        Ok(if let Piece::Pages(span, bytes) = self.reader.take()? { Some((span, bytes)) } else { None })
    }

    /// Reads and checks the rest. It also returns the snapshot as it was encoded.
    pub(crate) fn finish(self, mut on_pages: impl FnMut(&Span, &[u8]) -> Result<()>) -> Result<(Backup, Vec<u8>)> {
        let Self { mut reader, header } = self;
        let (mut encoded, mut spans, mut damaged_pages) = (Vec::new(), Vec::new(), 0);
        let mut seams = Vec::new();
        loop {
            match reader.take()? {
                Piece::Pages(span, bytes) => {
                    on_pages(&span, &bytes)?;
                    let layout = header.marks.of(span.part).layout();
                    damaged_pages += count_stand_ins(layout, span.pages.start, &bytes);
                    seams.extend(checksum_before(layout, span.pages.start, &bytes).map(|it| (span.clone(), it)));
                    spans.push(span);
                }
                Piece::Snapshot(more) => encoded.extend_from_slice(&more),
                Piece::End(label) => {
                    reader.expect_end()?;
                    let (marks, snapshot) = snapshot::decode(&encoded)?;
                    let (header, snapshot, keys) = (Some(header), upgraded(snapshot), marks.keys());
                    return Ok((Backup { header, label, snapshot, keys, spans, damaged_pages, seams }, encoded));
                }
            }
        }
    }
}

/// Its keys are staged, and imported once the restored cluster runs.
fn read_format4(mut reader: Reader<impl Read>, into: Option<&KeyStore>) -> Result<Backup> {
    let (mut encoded, mut keys) = (Vec::new(), 0);
    loop {
        match reader.take()? {
            Format4Piece::Keys(records) => {
                keys += records.len() as u64;
                if let Some(store) = into {
                    store.append(records.iter().map(|(id, old)| (*id, convert_record(old))), None)?;
                }
            }
            Format4Piece::Snapshot(more) => encoded.extend_from_slice(&more),
            Format4Piece::End { cluster, is_complete, horizon } => {
                reader.expect_end()?;
                let old = frame::take::<gavel_format4::Snapshot>(&mut &encoded[..], gavel_format4::FORMAT);
                let Some((old, _)) = old else { return damaged(BAD_CHECKSUM) };
                let label = Label { cluster, is_complete, horizon, time_by_caller: None };
                return Ok(Backup {
                    header: None,
                    label,
                    snapshot: upgraded(old.into()),
                    keys,
                    spans: Vec::new(),
                    damaged_pages: 0,
                    seams: Vec::new(),
                });
            }
        }
    }
}

fn upgraded(Snapshot { term, image }: Snapshot) -> Snapshot {
    Snapshot { term, image: image.upgraded() }
}
