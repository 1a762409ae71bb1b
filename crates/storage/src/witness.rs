//! Evidence, kept outside the data directory, of how far the log had got.
//!
//! An old copy of a disk looks healthy from inside. The witness is updated after each sync and before any reply, so
//! a disk that reaches its mark holds everything that was acknowledged. Unless it is *lasting*, it is never synced,
//! and so is good for one boot of the machine only.
//!
//! The mark is followed by the seal of the directory that it is about. Release 0.2.0 neither writes nor reads that.

use std::{
    fs::{self, File, TryLockError},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use crate::{Disk, Folder, Seal, frame, log::Mark};

pub trait Witness {
    /// The last mark recorded, unless a later one may have been lost.
    fn recall(&self) -> Option<Mark>;
    fn record(&mut self, mark: Mark) -> io::Result<()>;

    /// Whether that mark was not recorded for this directory, or a copy of it.
    fn is_of_another_directory(&self) -> bool {
        false
    }
}

/// For a log that acknowledges nothing.
pub(crate) struct NoWitness;

impl Witness for NoWitness {
    fn recall(&self) -> Option<Mark> {
        None
    }

    fn record(&mut self, _: Mark) -> io::Result<()> {
        Ok(())
    }
}

/// Where a replica keeps its witness.
pub struct WitnessPlace {
    pub path: PathBuf,
    /// It is synced with every write, and so outlives a reboot. It must then be on another device than the log.
    pub is_lasting: bool,
}

impl WitnessPlace {
    pub(crate) fn open(&self, subject: &str, seal: &Seal) -> io::Result<WitnessFile> {
        let witness = WitnessFile { seal: seal.seed, ..WitnessFile::open(&self.path, subject)? };
        if !self.is_lasting {
            return Ok(witness);
        }
        Folder::new(std::path::absolute(&self.path)?.with_file_name(".")).sync()?;
        Ok(WitnessFile { seed: crc32fast::hash(subject.as_bytes()), is_lasting: true, ..witness })
    }
}

/// A witness in a small file, best kept in memory, as under `/dev/shm`.
#[derive(Debug)]
pub struct WitnessFile {
    file: File,
    /// Stands for the machine's boot and the replica, so that any other's record fails its checksum.
    seed: u32,
    seal: u32,
    is_lasting: bool,
}

impl WitnessFile {
    /// `subject` names the cluster and the replica.
    pub fn open(path: &Path, subject: &str) -> io::Result<Self> {
        let machine_boot = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
        if let Some(parent) = path.parent() {
            fs::create_dir_all(parent)?;
        }
        let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        Ok(Self {
            file,
            seed: crc32fast::hash(format!("{machine_boot}{subject}").as_bytes()),
            seal: 0,
            is_lasting: false,
        })
    }

    /// Keeps other replicas from it for as long as the result lives.
    pub(crate) fn lock(path: &Path) -> io::Result<File> {
        let file = File::open(path)?;
        file.try_lock().map(|()| file).map_err(|error| match error {
            TryLockError::WouldBlock => io::Error::other("another replica is using it"),
            TryLockError::Error(error) => error,
        })
    }

    pub(crate) fn read(&self) -> io::Result<Option<(Mark, Option<u32>)>> {
        let mut bytes = [0; 64];
        let length = self.file.read_at(&mut bytes, 0)?;
        let mut rest = &bytes[..length];
        let Some((mark, checksum)) = frame::take(&mut rest, self.seed) else { return Ok(None) };
        Ok(Some((mark, frame::take(&mut rest, checksum).map(|(seal, _)| seal))))
    }
}

impl Witness for WitnessFile {
    fn recall(&self) -> Option<Mark> {
        self.read().map_or(Some(Mark::UNREADABLE), |found| found.map(|(mark, _)| mark))
    }

    fn is_of_another_directory(&self) -> bool {
        matches!(self.read(), Ok(Some((_, seal))) if seal != Some(self.seal))
    }

    fn record(&mut self, mark: Mark) -> io::Result<()> {
        let mut bytes = Vec::with_capacity(64);
        let checksum = frame::append(&mut bytes, self.seed, &mark);
        frame::append(&mut bytes, checksum, &self.seal);
        self.file.write_all_at(&bytes, 0)?;
        if self.is_lasting { self.file.sync_data() } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `/dev/null` takes every write, and fails every sync.
    #[test]
    fn a_mark_is_synced_only_if_the_witness_is_lasting_and_a_failure_is_reported() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("witness");
        std::os::unix::fs::symlink("/dev/null", &path).unwrap();
        let record = |is_lasting| {
            let mut witness =
                WitnessPlace { path: path.clone(), is_lasting }.open("replica", &Seal::default()).unwrap();
            witness.record(Mark::default())
        };
        assert!(record(false).is_ok() && record(true).is_err());
    }

    /// No test can reboot, so this writes the file as each kind of run would have.
    #[test]
    fn a_mark_is_tied_to_its_replica_and_unless_it_is_lasting_to_this_boot() {
        let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
        let is_recalled = |is_lasting, written_as: &str| {
            let mut bytes = Vec::new();
            frame::append(&mut bytes, crc32fast::hash(written_as.as_bytes()), &Mark::default());
            fs::write(&path, bytes).unwrap();
            WitnessPlace { path: path.to_path_buf(), is_lasting }
                .open("a", &Seal::default())
                .unwrap()
                .recall()
                .is_some()
        };
        let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap();
        let writers = ["a", "b", &format!("{boot}a"), &format!("{boot}b")];
        assert_eq!(writers.map(|writer| is_recalled(true, writer)), [true, false, false, false]);
        assert_eq!(writers.map(|writer| is_recalled(false, writer)), [false, false, true, false]);
    }
}
