//! The log that a snapshot covers never fills a disk, and never keeps a replica from starting on a full one.

use std::{cell::Cell, io, rc::Rc};

use gavel_core::{Index, Retention, consensus::Standing};
use gavel_storage::{
    Disk, DiskFile, Result, Start,
    log::{Limits, Log},
    recover,
};

use super::memory::{MemoryDisk, MemoryFile, MemoryWitness};
use crate::samples;

const BUDGET: u64 = 16 << 10;
const LIMITS: Limits = Limits { segment_bytes: 1 << 10, budget_bytes: BUDGET };

#[derive(Clone, Default)]
struct SmallDisk {
    files: MemoryDisk,
    capacity: Rc<Cell<u64>>,
}

impl SmallDisk {
    fn used(&self) -> u64 {
        self.list().unwrap().iter().map(|(_, bytes)| bytes).sum()
    }
}

impl Disk for SmallDisk {
    type File = SmallFile;

    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        self.files.list()
    }

    fn read(&self, name: &str, limit: u64) -> io::Result<Vec<u8>> {
        self.files.read(name, limit)
    }

    fn open(&self, name: &str) -> io::Result<SmallFile> {
        Ok(SmallFile { disk: self.clone(), name: name.into(), file: self.files.open(name)? })
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.files.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.files.remove(name)
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn free_bytes(&self) -> Option<u64> {
        Some(self.capacity.get() - self.used())
    }
}

struct SmallFile {
    disk: SmallDisk,
    name: String,
    file: MemoryFile,
}

impl DiskFile for SmallFile {
    fn write(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let largest = self.disk.read(&self.name, u64::MAX)?.len() as u64 + self.disk.free_bytes().unwrap();
        let fitting = bytes.len().min((largest - offset) as usize);
        self.file.write(offset, &bytes[..fitting])?;
        if fitting < bytes.len() { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn truncate(&mut self, length: u64) -> io::Result<()> {
        self.file.truncate(length)
    }

    fn sync(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn start(capacity: u64) -> (SmallDisk, MemoryWitness, Log<SmallDisk, MemoryWitness>) {
    let (disk, witness) = (SmallDisk::default(), MemoryWitness::default());
    disk.capacity.set(capacity);
    let log = recover(disk.clone(), witness.clone(), LIMITS, None, &Start::default()).unwrap().log;
    (disk, witness, log)
}

fn write(log: &mut Log<SmallDisk, MemoryWitness>, index: u64) -> Result<()> {
    log.append(&samples::write(index..=index));
    log.sync()
}

/// The most that the log takes while a follower that is in touch wants all of it.
fn largest_log_beside_a_stuck_follower(capacity: u64) -> u64 {
    let (disk, _, mut log) = start(capacity);
    let sizes = (1..=2000).map(|index| {
        write(&mut log, index).unwrap();
        let used = disk.used();
        if index % 10 == 0 {
            log.trim(Retention { wanted_after: Index(0), ..Retention::within_budget(Index(index)) })
                .into_iter()
                .for_each(|segment| segment.remove(&disk).unwrap());
        }
        used
    });
    sizes.max().unwrap()
}

/// The operators' guide asks for 5 GiB, with a budget of 2.
#[test]
fn a_stuck_follower_cannot_take_the_log_past_what_the_guide_allows() {
    assert!((2 * BUDGET..BUDGET * 5 / 2).contains(&largest_log_beside_a_stuck_follower(100 * BUDGET)));
}

#[test]
fn on_a_smaller_disk_the_log_leaves_room_for_the_rest() {
    assert!(largest_log_beside_a_stuck_follower(BUDGET) < BUDGET * 2 / 3);
}

#[test]
fn a_replica_that_was_stopped_by_a_full_disk_starts_again_and_has_lost_nothing() {
    for capacity in (BUDGET / 2..).step_by(7).take(200) {
        let (disk, witness, mut log) = start(capacity);
        let failed = (1..).find(|&index| write(&mut log, index).is_err()).unwrap();
        let snapshot = failed - 20;
        let recovered = recover(disk, witness, LIMITS, Some(&samples::snapshot(snapshot)), &Start::default()).unwrap();
        assert_eq!(recovered.contents.hard.standing, Standing::Confirmed);
        assert!(recovered.contents.entries.starts_with(&samples::entries(snapshot + 1..=failed - 1)));
        let mut log = recovered.log;
        (failed..failed + 20).for_each(|index| write(&mut log, index).unwrap());
    }
}
