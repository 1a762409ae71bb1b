//! The history file: checksummed frames of records, each record stamped with the time since the one before.
//!
//! A frame goes to the kernel in one write, where it outlives the process. A shard or worker flushes before an act
//! takes effect, so one that is killed can lose only records of things that had no consequence.

use std::{
    fs::{self, File},
    io::{BufReader, ErrorKind, Read, Write},
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard},
};

use anyhow::{Context, Result, ensure};

use super::{Header, Record};
use crate::clock::{self, Micros};

pub const EXTENSION: &str = "history";
const MAGIC: &[u8; 8] = b"gavelab1";
/// A frame's length and checksum.
const FRAME_HEAD: usize = 8;
const FLUSH_AT_BYTES: usize = 256 << 10;

/// Writes one history file. Clones share it.
#[derive(Clone)]
pub struct Recorder(Arc<Mutex<Writer>>);

struct Writer {
    file: File,
    frame: Vec<u8>,
    last: Micros,
    frames_written: u64,
}

/// Stands for everything that had been recorded at some moment.
#[derive(Clone, Copy)]
pub struct Mark(u64);

impl Recorder {
    pub fn create(folder: &Path, header: Header) -> Result<Self> {
        let path = folder.join(format!("{}-{}.{EXTENSION}", header.node, header.started));
        let created = fs::create_dir_all(folder).and_then(|()| File::create_new(&path));
        let mut file = created.with_context(|| format!("cannot create {}", path.display()))?;
        file.write_all(MAGIC)?;
        let mut writer = Writer { file, frame: vec![0; FRAME_HEAD], last: header.started, frames_written: 0 };
        postcard::to_io(&header, &mut writer.frame)?;
        writer.flush();
        Ok(Self(Arc::new(Mutex::new(writer))))
    }

    fn writer(&self) -> MutexGuard<'_, Writer> {
        self.0.lock().expect("an earlier write to the history failed")
    }

    pub fn record(&self, record: Record) {
        self.record_at(clock::now(), [record]);
    }

    /// The records stay together, in order.
    pub fn record_at(&self, at: Micros, records: impl IntoIterator<Item = Record>) {
        let writer = &mut *self.writer();
        for record in records {
            postcard::to_io(&(at - writer.last, record), &mut writer.frame).expect("records always encode");
            writer.last = at;
            if writer.frame.len() >= FLUSH_AT_BYTES {
                writer.flush();
            }
        }
    }

    pub fn flush(&self) {
        self.writer().flush();
    }

    pub fn mark(&self) -> Mark {
        Mark(self.writer().frames_written)
    }

    /// Does nothing if there has been a flush since the mark.
    pub fn flush_through(&self, mark: Mark) {
        let mut writer = self.writer();
        if writer.frames_written == mark.0 {
            writer.flush();
        }
    }

    pub fn close(&self) {
        self.record(Record::Closed);
        self.flush();
    }
}

impl Writer {
    fn flush(&mut self) {
        let (head, body) = self.frame.split_at_mut(FRAME_HEAD);
        if body.is_empty() {
            return;
        }
        head[..4].copy_from_slice(&(body.len() as u32).to_le_bytes());
        head[4..].copy_from_slice(&crc32fast::hash(body).to_le_bytes());
        if let Err(error) = self.file.write_all(&self.frame) {
            // To carry on would be to act without a record.
            eprintln!("cannot write the history: {error}; make room on its disk");
            std::process::exit(1);
        }
        self.frame.truncate(FRAME_HEAD);
        self.frames_written += 1;
    }
}

/// A history file that can be read any number of times.
pub struct Reader {
    pub path: PathBuf,
    pub header: Header,
}

impl Reader {
    /// `None` if the process was killed before it wrote its header.
    pub fn open(path: PathBuf) -> Result<Option<Self>> {
        let mut frame = Vec::new();
        if !Frames::open(&path)?.next(&mut frame)? {
            return Ok(None);
        }
        Ok(Some(Self { header: postcard::from_bytes(&frame)?, path }))
    }

    pub fn for_each(&self, mut visit: impl FnMut(Micros, Record)) -> Result<()> {
        let (mut frames, mut frame, mut at) = (Frames::open(&self.path)?, Vec::new(), self.header.started);
        frames.next(&mut frame)?;
        while frames.next(&mut frame)? {
            let mut rest = &frame[..];
            while !rest.is_empty() {
                let ((since, record), after): ((Micros, Record), _) = postcard::take_from_bytes(rest)?;
                (at, rest) = (at + since, after);
                visit(at, record);
            }
        }
        Ok(())
    }
}

struct Frames<'a> {
    path: &'a Path,
    input: BufReader<File>,
}

impl<'a> Frames<'a> {
    fn open(path: &'a Path) -> Result<Self> {
        let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
        let (mut frames, mut magic) = (Self { path, input: BufReader::with_capacity(64 << 10, file) }, [0; 8]);
        let known = !frames.fill(&mut magic)? || magic == *MAGIC;
        ensure!(known, "{} is not a history that this version can read", path.display());
        Ok(frames)
    }

    /// False at the end, where a killed process may have left half a frame.
    fn next(&mut self, frame: &mut Vec<u8>) -> Result<bool> {
        let (mut length, mut checksum) = ([0; 4], [0; 4]);
        if !(self.fill(&mut length)? && self.fill(&mut checksum)?) {
            return Ok(false);
        }
        let length = u32::from_le_bytes(length) as usize;
        ensure!(length < 2 * FLUSH_AT_BYTES, "{} is damaged", self.path.display());
        frame.resize(length, 0);
        let whole = self.fill(frame)?;
        ensure!(!whole || crc32fast::hash(frame).to_le_bytes() == checksum, "{} is damaged", self.path.display());
        Ok(whole)
    }

    fn fill(&mut self, buffer: &mut [u8]) -> Result<bool> {
        match self.input.read_exact(buffer) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => Ok(false),
            read => read.map(|()| true).with_context(|| format!("cannot read {}", self.path.display())),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::Node;

    #[test]
    fn a_torn_tail_is_dropped_and_damage_is_refused() {
        let folder = tempfile::tempdir().unwrap();
        let header = Header { node: Node::replica(0), started: 100, clock_error: 0 };
        let recorder = Recorder::create(folder.path(), header).unwrap();
        for at in [150, 120] {
            recorder.record_at(at, [Record::Began(at)]);
            recorder.flush();
        }
        let path = fs::read_dir(folder.path()).unwrap().next().unwrap().unwrap().path();
        let times_in = |bytes: &[u8]| {
            fs::write(&path, bytes).unwrap();
            let mut times = Vec::new();
            Reader::open(path.clone())?.unwrap().for_each(|at, _| times.push(at)).map(|()| times)
        };
        let mut bytes = fs::read(&path).unwrap();
        assert_eq!(times_in(&bytes).unwrap(), [150, 120]);
        assert_eq!(times_in(&bytes[..bytes.len() - 1]).unwrap(), [150]);
        *bytes.last_mut().unwrap() ^= 1;
        assert!(times_in(&bytes).is_err());
    }
}
