//! One replica's data directory and witness, and the things that can happen to them.

use std::{
    fs,
    ops::RangeInclusive,
    path::{Path, PathBuf},
};

use gavel_core::{
    Snapshot, UnixMillis,
    consensus::{RecoveredLog, Standing},
};
use gavel_storage::{DataDirectory, Opened, Owner, Result, WitnessPlace, frame, log::Limits};
use tempfile::TempDir;

use crate::samples;

pub const LIMITS: Limits = Limits { segment_bytes: u64::MAX, budget_bytes: u64::MAX };

pub fn owner(cluster: &str, replica: &str) -> Owner {
    Owner { cluster: cluster.into(), replica: replica.into() }
}

pub struct Machine {
    root: TempDir,
    pub trust_disk: bool,
    pub has_lasting_witness: bool,
}

impl Machine {
    pub fn empty() -> Self {
        Self { root: tempfile::tempdir().unwrap(), trust_disk: false, has_lasting_witness: false }
    }

    pub fn formatted() -> Self {
        let machine = Self::empty();
        machine.lock().unwrap().format().unwrap();
        machine
    }

    /// A confirmed replica that has acknowledged entries 1 to 3, and been stopped.
    pub fn used() -> Self {
        let machine = Self::formatted();
        machine.acknowledge(1..=3);
        machine
    }

    pub fn data(&self) -> PathBuf {
        self.root.path().join("data")
    }

    pub fn witness(&self) -> PathBuf {
        self.root.path().join("witness")
    }

    pub fn newest_segment(&self) -> PathBuf {
        fs::read_dir(self.data().join("log")).unwrap().map(|file| file.unwrap().path()).max().unwrap()
    }

    pub fn lock(&self) -> Result<DataDirectory> {
        let mut directory = DataDirectory::lock(&self.data(), owner("tallow", "replica-1"))?;
        // So that a single key makes files.
        directory.key_sizes.layout.page_bytes = 128;
        directory.key_sizes.settings.table_keys = 1;
        Ok(directory)
    }

    pub fn open(&self) -> Result<Opened> {
        self.lock()?.open(
            &WitnessPlace { path: self.witness(), is_lasting: self.has_lasting_witness },
            LIMITS,
            self.trust_disk,
            UnixMillis(0),
        )
    }

    /// Starts the replica, and stops it again.
    pub fn start(&self) -> RecoveredLog {
        self.open().unwrap().recovered.contents
    }

    pub fn standing(&self) -> Standing {
        self.start().hard.standing
    }

    pub fn acknowledge(&self, indexes: RangeInclusive<u64>) {
        let mut log = self.open().unwrap().recovered.log;
        log.append(&samples::write(indexes));
        log.sync().unwrap();
    }

    /// Saves a snapshot, along with the key "done".
    pub fn save_snapshot(&self, index: u64) {
        self.save_with_key(&samples::snapshot(index), "done");
    }

    pub fn save_with_key(&self, snapshot: &Snapshot, key: &str) {
        let keys = self.open().unwrap().keys;
        keys.append([samples::record(key)], Some(samples::ARCHIVE_FORMAT)).unwrap();
        keys.save_first(&self.lock().unwrap().root(), snapshot).unwrap();
        while keys.tidy().unwrap() {}
    }

    pub fn reboot(&self) {
        fs::remove_file(self.witness()).unwrap();
    }

    /// Copies the log, and returns what puts the copy back.
    pub fn back_up_log(&self) -> impl FnOnce() + use<> {
        let log = self.data().join("log");
        let paths = fs::read_dir(&log).unwrap().map(|file| file.unwrap().path());
        let files: Vec<_> = paths.map(|path| (fs::read(&path).unwrap(), path)).collect();
        move || {
            // The folder stays, so that the copy is in the original's place.
            fs::read_dir(&log).unwrap().for_each(|file| fs::remove_file(file.unwrap().path()).unwrap());
            files.into_iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
        }
    }
}

/// Of a segment, it edits the frames. Unless that changes their length, the zeros after them stay.
pub fn edit(path: &Path, edit: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    let size = bytes.len();
    if path.extension().is_some_and(|extension| extension == "log") {
        bytes = frame::without_padding(&bytes).to_vec();
    }
    let length = bytes.len();
    edit(&mut bytes);
    if bytes.len() == length {
        bytes.resize(size, 0);
    }
    fs::write(path, bytes).unwrap();
}

pub fn rot_last_byte(path: &Path) {
    edit(path, |bytes| *bytes.last_mut().unwrap() ^= 1);
}
