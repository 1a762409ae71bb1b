//! After a power cut there is no witness, and the log alone must tell a torn write from damage.

use std::{cell::RefCell, collections::BTreeMap, io, rc::Rc};

use gavel_core::{
    Index, Retention,
    consensus::{RecoveredLog, Standing, Write},
};
use gavel_storage::{
    Disk, DiskFile, Error, Folder, Recovered, Result, Start, frame,
    log::{Limits, Log},
    recover,
};

use super::memory::{MemoryDisk, MemoryFile, MemoryWitness};
use crate::samples;

const SECTOR: usize = 512;
const LIMITS: Limits = Limits { segment_bytes: 8 << 10, budget_bytes: u64::MAX };

type Files = BTreeMap<String, Vec<u8>>;

/// A disk that remembers what it held before each change, and at each sync.
#[derive(Clone, Default)]
struct Recorder {
    disk: MemoryDisk,
    steps: Rc<RefCell<Vec<Files>>>,
    synced: Rc<RefCell<Files>>,
}

impl Recorder {
    fn holding(files: Files) -> Self {
        Self { disk: MemoryDisk(Rc::new(RefCell::new(files))), ..Self::default() }
    }

    fn step(&self) -> &MemoryDisk {
        self.steps.borrow_mut().push(self.disk.0.borrow().clone());
        &self.disk
    }

    fn synced(&self) -> Files {
        self.synced.borrow().clone()
    }
}

impl Disk for Recorder {
    type File = RecordedFile;

    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        self.disk.list()
    }

    fn read(&self, name: &str, limit: u64) -> io::Result<Vec<u8>> {
        self.disk.read(name, limit)
    }

    fn open(&self, name: &str) -> io::Result<Self::File> {
        Ok(RecordedFile(self.clone(), self.step().open(name)?))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.step().rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.step().remove(name)
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}

struct RecordedFile(Recorder, MemoryFile);

impl DiskFile for RecordedFile {
    fn write(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.step();
        self.1.write(offset, bytes)
    }

    fn truncate(&mut self, length: u64) -> io::Result<()> {
        self.0.step();
        self.1.truncate(length)
    }

    fn sync(&mut self) -> io::Result<()> {
        self.0.synced.replace(self.0.disk.0.borrow().clone());
        Ok(())
    }
}

/// A log with one sync for each entry up to `last`, all in its second segment but the first entry.
fn log_through(last: u64) -> (Recorder, Log<Recorder, MemoryWitness>) {
    let (disk, witness) = (Recorder::default(), MemoryWitness::default());
    let mut log = recover(disk.clone(), witness.clone(), LIMITS, None, &Start::default()).unwrap().log;
    log.append(&samples::write(1..=1));
    log.sync().unwrap();
    let mut log = recover(disk.clone(), witness, LIMITS, None, &Start::default()).unwrap().log;
    for index in 2..=last {
        log.append(&samples::write(index..=index));
        log.sync().unwrap();
    }
    (disk, log)
}

/// Starts with no witness, and with an operator's word that the disk is no old copy.
fn reboot(disk: &Recorder) -> Result<RecoveredLog> {
    Ok(recover(disk.clone(), MemoryWitness::default(), LIMITS, None, &Start { trust_disk: true, ..Start::default() })?
        .contents)
}

fn newest(files: &mut Files) -> &mut Vec<u8> {
    files.values_mut().last().unwrap()
}

/// The files after each single harm to the newest segment: a flipped bit, a zeroed sector, a lost end, or its loss.
fn harms(mut files: Files) -> Vec<(String, Files)> {
    let length = frame::without_padding(newest(&mut files)).len();
    let harm = |name: String, edit: &dyn Fn(&mut Vec<u8>)| {
        let mut files = files.clone();
        edit(newest(&mut files));
        (name, files)
    };
    let mut harms = Vec::new();
    for at in 0..length {
        harms.push(harm(format!("a flip at {at}"), &|bytes| bytes[at] ^= 1 << (at % 8)));
        harms.push(harm(format!("zeros from {at}"), &|bytes| bytes[at..].fill(0)));
        harms.push(harm(format!("an end at {at}"), &|bytes| bytes.truncate(at)));
    }
    for at in (0..length).step_by(SECTOR) {
        harms.push(harm(format!("a hole at {at}"), &|bytes| bytes[at..length.min(at + SECTOR)].fill(0)));
    }
    files.pop_last();
    harms.push(("a lost file".into(), files));
    harms
}

#[track_caller]
fn assert_no_harm_silently_loses(files: Files, last: u64) {
    assert_only(&[Standing::Stale], files, last);
}

/// A harmed log has every entry up to `last`, or else one of these standings.
#[track_caller]
fn assert_only(doubts: &[Standing], files: Files, last: u64) {
    for (harm, files) in harms(files) {
        match reboot(&Recorder::holding(files)) {
            Ok(log) if doubts.contains(&log.hard.standing) => {}
            Ok(log) => assert!(log.entries.starts_with(&samples::entries(1..=last)), "{harm} went unnoticed"),
            Err(error) => assert!(matches!(error, Error::Damaged(_)), "{harm}: {error}"),
        }
    }
}

#[test]
fn damage_before_the_last_sync_is_never_taken_for_a_tear() {
    let (disk, _) = log_through(20);
    assert_no_harm_silently_loses(disk.synced(), 19);
}

#[test]
fn nor_is_damage_to_the_last_sync_once_its_record_is_synced() {
    let (disk, mut log) = log_through(20);
    log.sync_persist_record().unwrap();
    assert_no_harm_silently_loses(disk.synced(), 20);
}

#[test]
fn a_sync_that_owes_no_record_is_never_lost_silently_as_intents_come_and_go() {
    let (disk, mut log) = log_through(20);
    let mut owed = Vec::new();
    for (index, writes_intents) in (21..).zip([false, true, true, false, false]) {
        log.set_intents(writes_intents);
        log.append(&samples::write(index..=index));
        log.sync().unwrap();
        owed.push(log.owes_record());
        assert_only(&[Standing::Stale, Standing::Unvouched], disk.synced(), index - u64::from(log.owes_record()));
    }
    assert_eq!(owed, [true, false, false, true, true]);
}

#[test]
fn with_intents_damage_before_the_last_sync_is_still_never_in_doubt() {
    let (disk, mut log) = log_through(20);
    log.set_intents(true);
    for index in 21..=23 {
        log.append(&samples::write(index..=index));
        log.sync().unwrap();
    }
    assert_no_harm_silently_loses(disk.synced(), 22);
}

#[test]
fn a_log_in_doubt_is_not_trusted_after_any_number_of_crashes_until_it_has_been_confirmed() {
    let (disk, mut log) = log_through(20);
    log.set_intents(true);
    log.append(&samples::write(21..=21));
    log.sync().unwrap();
    let mut files = disk.synced();
    let last_byte = frame::without_padding(newest(&mut files)).len() - 1;
    newest(&mut files)[last_byte] ^= 1;

    let doubted = Recorder::holding(files);
    reboot(&doubted).unwrap();
    for files in doubted.steps.take().into_iter().chain([doubted.synced()]) {
        let (disk, witness) = (Recorder::holding(files), MemoryWitness::default());
        let start = || {
            recover(disk.clone(), witness.clone(), LIMITS, None, &Start { trust_disk: true, ..Start::default() })
                .unwrap()
        };
        for recovered in [start(), start()] {
            let is_doubted = recovered.may_lack_last_write && recovered.contents.hard.standing == Standing::Unvouched;
            assert!(is_doubted, "doubt must outlive a restart");
        }

        let Recovered { mut log, contents, .. } = start();
        let segments = disk.synced().len();
        while disk.synced().len() == segments {
            log.set_intents(log.owes_record());
            log.append(&Write { hard: contents.hard, restart_after: None, entries: Vec::new() });
            log.sync().unwrap();
        }
        let Recovered { mut log, may_lack_last_write, .. } = start();
        assert!(may_lack_last_write, "doubt must outlive the writes of a disk that is not confirmed");

        log.append(&Write { entries: Vec::new(), ..samples::write(1..=1) });
        log.sync().unwrap();
        assert_eq!(reboot(&disk).unwrap().hard.standing, Standing::Confirmed);
    }
}

/// What a start finds after each subset of one sync's sectors is lost. The lowest bit stands for the persist record's.
fn after_losing_sectors(writes_intents: bool) -> Vec<(u32, Standing)> {
    let (disk, mut log) = log_through(20);
    let mut before = disk.synced();
    log.set_intents(writes_intents);
    (21..=70).for_each(|index| log.append(&samples::write(index..=index)));
    log.sync().unwrap();
    let mut after = disk.synced();
    let (old, new) = (newest(&mut before), newest(&mut after).clone());
    old.resize(new.len(), 0);
    let sectors = old.chunks(SECTOR).zip(new.chunks(SECTOR)).enumerate();
    let changed: Vec<_> = sectors.filter(|(_, (old, new))| old != new).collect();
    assert!(changed.len() > 4 && changed[0].0 == 0);

    let start_without = |lost: u32| {
        let mut files = after.clone();
        for (_, (sector, (old, _))) in changed.iter().enumerate().filter(|(nth, _)| lost & 1 << nth != 0) {
            newest(&mut files)[sector * SECTOR..][..old.len()].copy_from_slice(old);
        }
        let log = reboot(&Recorder::holding(files)).unwrap();
        assert!(log.entries.len() >= 20 && samples::entries(1..=70).starts_with(&log.entries));
        (lost, log.hard.standing)
    };
    (0..1 << changed.len()).map(start_without).collect()
}

#[test]
fn a_write_whose_sectors_arrive_in_any_order_is_a_tear() {
    for (lost, standing) in after_losing_sectors(false) {
        assert_eq!(standing, Standing::Confirmed, "sectors {lost:b} were lost");
    }
}

#[test]
fn with_an_intent_it_is_in_doubt_only_if_the_intent_overtook_its_frames() {
    for (lost, standing) in after_losing_sectors(true) {
        let has_overtaken = lost & 1 == 0 && lost != 0;
        let expected = if has_overtaken { Standing::Unvouched } else { Standing::Confirmed };
        assert_eq!(standing, expected, "sectors {lost:b} were lost");
    }
}

#[test]
fn a_disk_that_keeps_writes_in_order_is_never_left_in_doubt() {
    let (disk, mut log) = log_through(20);
    log.set_intents(true);
    disk.steps.take();
    for index in (21..).take_while(|_| disk.synced().len() < 4) {
        log.append(&samples::write(index..=index));
        log.sync().unwrap();
    }
    for files in disk.steps.take() {
        let standing = reboot(&Recorder::holding(files)).unwrap().hard.standing;
        assert_eq!(standing, Standing::Confirmed, "an intent must follow its frames");
    }
}

#[test]
fn a_crash_at_any_step_of_recovery_does_not_hide_the_damage() {
    let (disk, _) = log_through(20);
    for is_record_rotten in [false, true] {
        let mut files = disk.synced();
        newest(&mut files)[SECTOR] ^= 1;
        newest(&mut files)[frame::HEADER_BYTES] ^= u8::from(is_record_rotten);
        let damaged = Recorder::holding(files);
        reboot(&damaged).unwrap();
        for (step, files) in damaged.steps.take().into_iter().enumerate() {
            let disk = Recorder::holding(files);
            assert_eq!(reboot(&disk).unwrap().hard.standing, Standing::Stale, "step {step}");
            assert!(disk.list().unwrap().iter().any(|(name, _)| name.ends_with(".cut")), "step {step}");
        }
    }
}

#[test]
fn a_persist_record_that_is_itself_torn_costs_nothing_in_a_new_file() {
    let (disk, mut log) = log_through(20);
    let old = newest(&mut disk.disk.0.borrow().clone()).clone();
    log.set_intents(true);
    log.append(&samples::write(21..=21));
    log.sync().unwrap();
    let record_bytes = frame::length(old.first_chunk().unwrap()).unwrap();
    for at in 0..record_bytes {
        let mut files = disk.synced();
        newest(&mut files)[at..record_bytes].copy_from_slice(&old[at..record_bytes]);
        let log = reboot(&Recorder::holding(files)).unwrap();
        assert_eq!((log.hard.standing, log.entries), (Standing::Confirmed, samples::entries(1..=21)), "torn at {at}");
    }
}

/// One sync of a log in a real folder, in whole blocks, over an old segment's frames.
struct SyncOverOldFrames {
    before: Files,
    after: Files,
    snapshot: u64,
    /// The last entry before the sync, and after it.
    acknowledged: u64,
    last: u64,
}

impl SyncOverOldFrames {
    /// It begins `offset` bytes into the segment, or just beyond.
    fn at(offset: usize) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let folder = Folder::new(directory.path().into());
        let read = |(name, _): (String, u64)| (name.clone(), folder.read(&name, u64::MAX).unwrap());
        let files = || Files::from_iter(folder.list().unwrap().into_iter().map(read));
        let limits = Limits { segment_bytes: 10 << 10, budget_bytes: 40 << 10 };
        let mut log = recover(folder.clone(), MemoryWitness::default(), limits, None, &Start::default()).unwrap().log;
        log.set_intents(true);

        let is_ready = |segment: &[u8]| {
            let live = frame::without_padding(segment).len();
            live >= offset && segment[live..].iter().any(|&byte| byte != 0)
        };
        let mut acknowledged = 0;
        while !is_ready(newest(&mut files())) {
            log.append(&samples::write(acknowledged + 1..=acknowledged + 4));
            log.sync().unwrap();
            let trimmed = log.trim(Retention::within_budget(Index(acknowledged)));
            log.reuse(trimmed).into_iter().for_each(|segment| segment.remove(&folder).unwrap());
            acknowledged += 4;
        }
        let (before, last) = (files(), acknowledged + 30);
        (acknowledged + 1..=last).for_each(|index| log.append(&samples::write(index..=index)));
        log.sync().unwrap();
        let after = files();
        assert!(before.keys().eq(after.keys()), "the sync must stay within the segment");
        Self { before, after, snapshot: acknowledged - 4, acknowledged, last }
    }

    /// The standing that a start finds, and whether the log has every entry through `last`.
    fn reboot(&self, files: Files, last: u64) -> Result<(Standing, bool)> {
        let (snapshot, trusting) = (samples::snapshot(self.snapshot), Start { trust_disk: true, ..Start::default() });
        let log = recover(Recorder::holding(files).disk, MemoryWitness::default(), LIMITS, Some(&snapshot), &trusting)?;
        Ok((log.contents.hard.standing, log.contents.entries.starts_with(&samples::entries(self.snapshot + 1..=last))))
    }
}

#[test]
fn a_torn_write_of_whole_blocks_over_old_frames_harms_nothing_that_was_acknowledged() {
    for offset in [300, 3500, 4200] {
        let mut sync = SyncOverOldFrames::at(offset);
        let (old, new) = (newest(&mut sync.before).clone(), newest(&mut sync.after).clone());
        let sectors = (0..old.len()).step_by(SECTOR).map(|at| at..at + SECTOR);
        let changed = Vec::from_iter(sectors.filter(|sector| old[sector.clone()] != new[sector.clone()]));
        assert!(changed.len() > 2 && changed[0].start == 0);
        for lost in 0..1 << changed.len() {
            let mut files = sync.after.clone();
            for (_, sector) in changed.iter().enumerate().filter(|(nth, _)| lost & 1 << nth != 0) {
                newest(&mut files)[sector.clone()].copy_from_slice(&old[sector.clone()]);
            }
            let has_overtaken = lost & 1 == 0 && !newest(&mut files).starts_with(frame::without_padding(&new));
            let expected = if has_overtaken { Standing::Unvouched } else { Standing::Confirmed };
            assert_eq!(sync.reboot(files, sync.acknowledged).unwrap(), (expected, true), "sectors {lost:b} were lost");
        }
    }
}

#[test]
fn no_harm_to_a_reused_segment_loses_a_write_silently() {
    let sync = SyncOverOldFrames::at(300);
    for (harm, files) in harms(sync.after.clone()) {
        match sync.reboot(files, sync.last) {
            Ok((standing, is_whole)) => assert!(is_whole || standing != Standing::Confirmed, "{harm} went unnoticed"),
            Err(error) => assert!(matches!(error, Error::Damaged(_)), "{harm}: {error}"),
        }
    }
}

#[test]
fn a_persist_record_that_is_itself_torn_costs_nothing_in_a_reused_file() {
    let mut sync = SyncOverOldFrames::at(300);
    let old = newest(&mut sync.before).clone();
    let record_bytes = frame::length(old.first_chunk().unwrap()).unwrap();
    for at in 0..record_bytes {
        let mut files = sync.after.clone();
        newest(&mut files)[at..record_bytes].copy_from_slice(&old[at..record_bytes]);
        assert_eq!(sync.reboot(files, sync.last).unwrap(), (Standing::Confirmed, true), "torn at {at}");
    }
}

#[test]
fn a_rotten_persist_record_is_not_mended_to_fit_damaged_frames() {
    let (disk, mut log) = log_through(20);
    log.sync_persist_record().unwrap();
    let mut sound = disk.synced();
    let record_bytes = frame::length(newest(&mut sound).first_chunk().unwrap()).unwrap();
    for damage in (SECTOR..frame::without_padding(newest(&mut sound)).len()).step_by(29) {
        for bit in 0..8 * record_bytes {
            let mut files = sound.clone();
            newest(&mut files)[bit / 8] ^= 1 << (bit % 8);
            newest(&mut files)[damage] ^= 1;
            assert_eq!(reboot(&Recorder::holding(files)).unwrap().hard.standing, Standing::Stale, "{bit}, {damage}");
        }
    }
}
