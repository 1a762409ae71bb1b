//! A process that starts after another has died reads the page cache, which can show more than the disk holds.
//! Recovery must make all that durable before it builds on any of it.

use std::{cell::RefCell, collections::BTreeMap, io, rc::Rc};

use gavel_core::{
    Index, Retention,
    consensus::{RecoveredLog, Standing},
};
use gavel_storage::{
    Disk, DiskFile, Result, Start,
    log::{Limits, Segment},
    recover,
};

use super::memory::{MemoryDisk, MemoryWitness};
use crate::samples;

/// Room for a few writes.
const LIMITS: Limits = Limits { segment_bytes: 500, budget_bytes: u64::MAX };
const WRITES: u64 = 12;

type Files = BTreeMap<String, Vec<u8>>;

#[derive(Clone)]
enum Change {
    Write(usize, Vec<u8>),
    Truncate(usize),
}

impl Change {
    fn apply(&self, bytes: &mut Vec<u8>) {
        match self {
            Self::Write(offset, new) => {
                bytes.resize(bytes.len().max(offset + new.len()), 0);
                bytes[*offset..][..new.len()].copy_from_slice(new);
            }
            Self::Truncate(length) => bytes.resize(*length, 0),
        }
    }
}

#[derive(Default)]
struct Inode {
    cached: Vec<u8>,
    durable: Vec<u8>,
    unsynced: Vec<Change>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Death {
    /// Just before an operation.
    Killed,
    /// As on Linux, a sync that fails leaves its pages in the cache, and never tries them again.
    FailedOperation,
}

#[derive(Default)]
struct FileSystem {
    inodes: Vec<Inode>,
    names: BTreeMap<String, usize>,
    durable_names: BTreeMap<String, usize>,
    /// How the process dies, and how many operations succeed first.
    fate: Option<(Death, usize)>,
    /// Everything that a power cut could have left, before each operation.
    power_cuts: Vec<Files>,
    /// How many syncs have been waited for, one after another.
    waits: usize,
    /// Chooses the order in which simultaneous syncs end. Without it, the directory's is the first.
    random: Option<fastrand::Rng>,
}

impl FileSystem {
    /// Each name that has changed since the directory's last sync may be the old or the new.
    fn note_power_cuts(&mut self) {
        let mut outcomes = vec![self.durable_names.clone()];
        let added = self.names.keys().filter(|name| !self.durable_names.contains_key(*name));
        for name in self.durable_names.keys().chain(added) {
            if self.names.get(name) != self.durable_names.get(name) {
                for mut names in outcomes.clone() {
                    names.remove(name);
                    names.extend(self.names.get(name).map(|&inode| (name.clone(), inode)));
                    outcomes.push(names);
                }
            }
        }
        for names in outcomes {
            let files = names.into_iter().map(|(name, inode)| (name, self.inodes[inode].durable.clone()));
            self.power_cuts.push(files.collect());
        }
    }

    fn begin_operation(&mut self) -> io::Result<()> {
        self.note_power_cuts();
        match &mut self.fate {
            Some((_, 0)) => return Err(io::ErrorKind::Other.into()),
            Some((_, left)) => *left -= 1,
            None => {}
        }
        Ok(())
    }
}

#[derive(Clone, Default)]
struct CachedDisk(Rc<RefCell<FileSystem>>);

impl Disk for CachedDisk {
    type File = CachedFile;

    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        let system = self.0.borrow();
        Ok(system.names.iter().map(|(name, &inode)| (name.clone(), system.inodes[inode].cached.len() as u64)).collect())
    }

    fn read(&self, name: &str, limit: u64) -> io::Result<Vec<u8>> {
        let system = self.0.borrow();
        let inode = *system.names.get(name).ok_or(io::ErrorKind::NotFound)?;
        Ok(system.inodes[inode].cached.iter().copied().take(limit as usize).collect())
    }

    fn open(&self, name: &str) -> io::Result<CachedFile> {
        let system = &mut *self.0.borrow_mut();
        system.begin_operation()?;
        let inode = *system.names.entry(name.into()).or_insert_with(|| {
            system.inodes.push(Inode::default());
            system.inodes.len() - 1
        });
        Ok(CachedFile { disk: self.clone(), inode })
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut system = self.0.borrow_mut();
        system.begin_operation()?;
        let inode = system.names.remove(from).ok_or(io::ErrorKind::NotFound)?;
        system.names.insert(to.into(), inode);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut system = self.0.borrow_mut();
        system.begin_operation()?;
        Ok(system.names.remove(name).map(drop).ok_or(io::ErrorKind::NotFound)?)
    }

    fn sync(&self) -> io::Result<()> {
        let mut system = self.0.borrow_mut();
        system.begin_operation()?;
        system.durable_names = system.names.clone();
        system.waits += 1;
        Ok(())
    }

    fn sync_together(&self, files: Vec<&mut CachedFile>, with_names: bool) -> io::Result<()> {
        let mut targets = Vec::from_iter(with_names.then_some(None).into_iter().chain(files.into_iter().map(Some)));
        if let Some(random) = &mut self.0.borrow_mut().random {
            random.shuffle(&mut targets);
        }
        let waits = self.0.borrow().waits;
        targets.into_iter().try_for_each(|file| file.map_or_else(|| self.sync(), DiskFile::sync))?;
        self.0.borrow_mut().waits = waits + 1;
        Ok(())
    }
}

struct CachedFile {
    disk: CachedDisk,
    inode: usize,
}

impl CachedFile {
    fn change(&self, change: Change) -> io::Result<()> {
        let mut system = self.disk.0.borrow_mut();
        system.begin_operation()?;
        let inode = &mut system.inodes[self.inode];
        change.apply(&mut inode.cached);
        inode.unsynced.push(change);
        Ok(())
    }
}

impl DiskFile for CachedFile {
    fn write(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.change(Change::Write(offset as usize, bytes.to_vec()))
    }

    fn truncate(&mut self, length: u64) -> io::Result<()> {
        self.change(Change::Truncate(length as usize))
    }

    fn sync(&mut self) -> io::Result<()> {
        let system = &mut *self.disk.0.borrow_mut();
        system.waits += 1;
        let begun = system.begin_operation();
        let Inode { durable, unsynced, .. } = &mut system.inodes[self.inode];
        if begun.is_ok() {
            unsynced.drain(..).for_each(|change| change.apply(durable));
        } else if matches!(system.fate, Some((Death::FailedOperation, _))) {
            unsynced.retain(|change| matches!(change, Change::Truncate(_)));
        }
        begun
    }
}

/// Starts the replica, and writes one entry at a time until it has `last`.
fn run(disk: &CachedDisk, witness: &MemoryWitness, last: u64, acknowledged: &mut u64) -> Result<()> {
    let mut recovered = recover(disk.clone(), witness.clone(), LIMITS, None, &Start::default())?;
    for index in recovered.contents.entries.len() as u64 + 1..=last {
        recovered.log.append(&samples::write(index..=index));
        recovered.log.sync()?;
        recovered.log.sync_persist_record()?;
        *acknowledged = index;
    }
    Ok(())
}

#[track_caller]
fn assert_survives(files: Files, acknowledged: u64, story: &str) {
    let disk = MemoryDisk(Rc::new(RefCell::new(files)));
    let log =
        match recover(disk, MemoryWitness::default(), LIMITS, None, &Start { trust_disk: true, ..Start::default() }) {
            Ok(recovered) => recovered.contents,
            Err(error) => panic!("{story}: {error}"),
        };
    assert_eq!(log.hard.standing, Standing::Confirmed, "{story}");
    assert!(log.entries.starts_with(&samples::entries(1..=acknowledged)), "{story}: an entry is lost");
}

#[test]
fn no_power_cut_harms_a_log_that_was_recovered_after_a_kill_or_a_failed_sync() {
    for death in [Death::Killed, Death::FailedOperation] {
        for operations in 0.. {
            let story = format!("{death:?} after {operations} operations");
            let (disk, witness) = (CachedDisk::default(), MemoryWitness::default());
            let mut acknowledged = 0;
            run(&disk, &witness, 1, &mut acknowledged).unwrap();

            disk.0.borrow_mut().fate = Some((death, operations));
            if run(&disk, &witness, WRITES, &mut acknowledged).is_ok() {
                assert!(disk.list().unwrap().len() > 3, "the writes must fill some segments");
                break;
            }

            disk.0.borrow_mut().fate = None;
            // The first only recovers.
            for last in [acknowledged, acknowledged + 2] {
                disk.0.borrow_mut().power_cuts.clear();
                let before = acknowledged;
                run(&disk, &witness, last, &mut acknowledged).unwrap();
                let during = std::mem::take(&mut disk.0.borrow_mut().power_cuts);
                during.into_iter().for_each(|files| assert_survives(files, before, &story));
            }
            disk.0.borrow_mut().note_power_cuts();
            disk.0.take().power_cuts.into_iter().for_each(|files| assert_survives(files, acknowledged, &story));
        }
    }
}

#[test]
fn no_power_cut_harms_a_log_that_writes_over_zeros_and_old_segments() {
    let limits = Limits { budget_bytes: 4 * LIMITS.segment_bytes, ..LIMITS };
    let (disk, trusting) = (CachedDisk::default(), Start { trust_disk: true, ..Start::default() });
    let mut log = recover(disk.clone(), MemoryWitness::default(), limits, None, &Start::default()).unwrap().log;
    log.set_intents(true);
    for index in 1..=100 {
        log.append(&samples::write(index..=index));
        log.sync().unwrap();
        if log.asks_for_zeros() {
            log.take_zeros(Some(Segment::of_zeros(&disk, limits, || ()).unwrap()));
        }
        let snapshot = index.saturating_sub(3);
        let trimmed = log.trim(Retention::within_budget(Index(snapshot)));
        log.reuse(trimmed).into_iter().for_each(|segment| segment.remove(&disk).unwrap());

        for files in std::mem::take(&mut disk.0.borrow_mut().power_cuts).into_iter().filter(|_| snapshot > 0) {
            let (disk, saved) = (MemoryDisk(Rc::new(RefCell::new(files))), samples::snapshot(snapshot));
            let log = recover(disk, MemoryWitness::default(), limits, Some(&saved), &trusting).unwrap().contents;
            assert_eq!(log.hard.standing, Standing::Confirmed);
            assert!(log.entries.starts_with(&samples::entries(snapshot + 1..=index - 1)));
            assert!(samples::entries(snapshot + 1..=index).starts_with(&log.entries));
        }
    }
    let system = disk.0.borrow();
    let segments: usize = system.names.keys().last().unwrap().trim_end_matches(".log").parse().unwrap();
    assert!(system.inodes.len() + 3 < segments, "files must have been reused");
}

/// Writes through many segments, new and reused. `check` is given each entry's index once it may be acknowledged.
fn rotate_often(disk: &CachedDisk, segment_bytes: u64, writes_intents: bool, mut check: impl FnMut(u64)) {
    let limits = Limits { segment_bytes, budget_bytes: 4 * segment_bytes };
    let mut log = recover(disk.clone(), MemoryWitness::default(), limits, None, &Start::default()).unwrap().log;
    log.set_intents(writes_intents);
    for index in 1..=40 {
        disk.0.borrow_mut().waits = 0;
        log.append(&samples::write(index..=index));
        log.sync().unwrap();
        if log.owes_record() {
            log.sync_persist_record().unwrap();
        }
        let trimmed = log.trim(Retention::within_budget(Index(index - 1)));
        log.reuse(trimmed).into_iter().for_each(|segment| segment.remove(disk).unwrap());
        check(index);
    }
}

#[test]
fn no_write_waits_for_more_syncs_because_a_segment_ends() {
    for (writes_intents, waits) in [(true, 1), (false, 2)] {
        let disk = CachedDisk::default();
        rotate_often(&disk, 500, writes_intents, |index| assert_eq!(disk.0.borrow().waits, waits, "write {index}"));
    }
}

#[test]
fn the_syncs_of_a_rotation_may_end_in_any_order() {
    for seed in 0..24 {
        let (disk, writes_intents) = (CachedDisk::default(), seed % 2 == 0);
        disk.0.borrow_mut().random = Some(fastrand::Rng::with_seed(seed));
        rotate_often(&disk, [1, 250, 500][seed as usize % 3], writes_intents, |index| {
            let start = |files| {
                let (disk, saved) = (MemoryDisk(Rc::new(RefCell::new(files))), samples::snapshot(index - 1));
                let trusting = Start { trust_disk: true, ..Start::default() };
                recover(disk, MemoryWitness::default(), LIMITS, Some(&saved), &trusting).map(|it| it.contents)
            };
            let power_cuts = || std::mem::take(&mut disk.0.borrow_mut().power_cuts).into_iter().filter(|_| index > 1);
            for during in power_cuts() {
                let standing = start(during).unwrap().hard.standing;
                assert!(standing == Standing::Confirmed || (writes_intents && standing == Standing::Unvouched));
            }

            disk.0.borrow_mut().note_power_cuts();
            for mut after in power_cuts() {
                let log = start(after.clone()).unwrap();
                assert_eq!((log.hard.standing, log.entries), (Standing::Confirmed, samples::entries(index..=index)));
                after.pop_last();
                let is_silent = |log: RecoveredLog| log.hard.standing == Standing::Confirmed && log.entries.is_empty();
                assert!(!start(after).is_ok_and(is_silent), "the loss of the newest segment went unnoticed");
            }
        });
    }
}

#[test]
fn a_segment_is_not_trimmed_before_its_successor_is_durable() {
    let (disk, limits) = (CachedDisk::default(), Limits { segment_bytes: 1, budget_bytes: 0 });
    let mut log = recover(disk.clone(), MemoryWitness::default(), limits, None, &Start::default()).unwrap().log;
    log.append(&samples::write(1..=1));
    log.sync().unwrap();
    log.trim(Retention::within_budget(Index(1))).into_iter().for_each(|segment| segment.remove(&disk).unwrap());
    let system = disk.0.borrow();
    assert!(system.names.keys().any(|name| system.durable_names.contains_key(name)));
}

#[test]
fn a_start_trims_no_segment_that_the_next_needs_to_find_the_witnesses_mark() {
    let limits = Limits { segment_bytes: u64::MAX, budget_bytes: 0 };
    let (disk, witness) = (MemoryDisk::default(), MemoryWitness::default());
    let start = |snapshot| recover(disk.clone(), witness.clone(), limits, snapshot, &Start::default()).unwrap();
    let mut log = start(None).log;
    log.append(&samples::write(1..=2));
    log.sync().unwrap();
    let mark = witness.0.get();
    log.append(&samples::write(3..=3));
    log.sync().unwrap();

    // The witness hears of neither the last write nor any start.
    let snapshot = samples::snapshot(3);
    for _ in 0..3 {
        witness.0.set(mark);
        assert_eq!(start(Some(&snapshot)).contents.hard.standing, Standing::Confirmed);
    }
}

#[test]
#[should_panic(expected = "a write must not wait for syncs in a row")]
fn known_issue_a_write_waits_for_three_syncs_when_the_generations_change() {
    let disk = CachedDisk::default();
    let mut log = recover(disk.clone(), MemoryWitness::default(), LIMITS, None, &Start::default()).unwrap().log;
    disk.0.borrow_mut().waits = 0;
    gavel_storage::generations::save(&disk, &Default::default()).unwrap();
    log.append(&samples::write(1..=1));
    log.sync().unwrap();
    assert_eq!(disk.0.borrow().waits, 1, "a write must not wait for syncs in a row");
}
