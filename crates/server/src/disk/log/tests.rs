//! What a power cut would leave at the moment when each write is acknowledged.

use std::{
    cell::RefCell,
    fs::{self, File},
    io,
    rc::Rc,
};

use gavel_core::{
    Epoch,
    consensus::{Entry, HardState, Standing},
};
use gavel_storage::{DiskFile, Start, frame, log::Limits, recover};

use super::*;
use crate::handle::Event;

const LIMITS: Limits = Limits { segment_bytes: u64::MAX, budget_bytes: u64::MAX };
const SEGMENT: &str = "000000000001.log";

/// Tells a test when each sync of a file begins.
#[derive(Clone)]
struct Watched(Folder, Rc<RefCell<Box<dyn FnMut()>>>);

struct WatchedFile(Watched, File);

impl Disk for Watched {
    type File = WatchedFile;

    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        self.0.list()
    }

    fn read(&self, name: &str, limit: u64) -> io::Result<Vec<u8>> {
        self.0.read(name, limit)
    }

    fn open(&self, name: &str) -> io::Result<WatchedFile> {
        Ok(WatchedFile(self.clone(), self.0.open(name)?))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}

impl DiskFile for WatchedFile {
    fn write(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.1.write(offset, bytes)
    }

    fn truncate(&mut self, length: u64) -> io::Result<()> {
        self.1.truncate(length)
    }

    fn sync(&mut self) -> io::Result<()> {
        self.0.1.borrow_mut()();
        Ok(())
    }
}

fn nth_write(index: u64) -> Task {
    let hard = HardState { term: Epoch(1), ..HardState::blank(Standing::Confirmed) };
    let entry = Entry { position: Position { epoch: Epoch(1), index: Index(index) }, data: "x".into() };
    Task::Write(WriteNumber(index), Write { hard, restart_after: None, entries: vec![entry] })
}

fn empty_log() -> (tempfile::TempDir, Watched, gavel_storage::log::Log<Watched, WitnessFile>) {
    let directory = tempfile::tempdir().unwrap();
    let folder = Folder::new(directory.path().into());
    let disk = Watched(folder.clone(), Rc::new(RefCell::new(Box::new(|| ()))));
    let witness = WitnessFile::open(&folder.path.join("witness"), "").unwrap();
    let log = recover(disk.clone(), witness, LIMITS, None, &Start::default()).unwrap().log;
    (directory, disk, log)
}

/// The segment as each sync left it, and the last write that had been acknowledged before the next one began.
type History = Vec<(Vec<u8>, u64)>;

/// Makes five writes, each of which arrives during the sync of the one before. The argument is given the count of syncs.
fn run(is_believed_alone: impl Fn(usize) -> bool) -> History {
    let (_directory, disk, log) = empty_log();

    let ((core, events), (tasks, queued)) = (Handle::new(), crossbeam_channel::unbounded());
    let history = Rc::new(RefCell::new(History::new()));
    let note_acknowledgements = {
        let history = history.clone();
        move || {
            for event in events.replica.events.try_iter() {
                let Event::Input(Input::Written(number)) = event else { panic!("only writes were asked for") };
                history.borrow_mut().last_mut().expect("a sync comes first").1 = number.0;
            }
        }
    };
    tasks.send(nth_write(1)).unwrap();
    let mut later = Vec::from_iter((2..=5).map(|index| (tasks.clone(), nth_write(index)))).into_iter();
    drop(tasks);
    *disk.1.borrow_mut() = Box::new({
        let (history, path, note) = (history.clone(), disk.0.path.join(SEGMENT), note_acknowledgements.clone());
        move || {
            note();
            history.borrow_mut().push((fs::read(&path).unwrap(), 0));
            later.next().into_iter().for_each(|(tasks, task)| tasks.send(task).unwrap());
        }
    });
    let is_believed_alone = || is_believed_alone(history.borrow().len());
    write(log, &disk.0, is_believed_alone, &queued, &crossbeam_channel::unbounded().0, &core).unwrap();
    note_acknowledgements();
    history.take()
}

/// Cuts each durable segment short at every byte, and starts on it with no witness and `--trust-disk`.
fn assert_nothing_acknowledged_is_lost_silently(history: &History) {
    for (segment, acknowledged) in history {
        let segment = frame::without_padding(segment);
        for at in 0..segment.len() {
            let directory = tempfile::tempdir().unwrap();
            let folder = Folder::new(directory.path().into());
            fs::write(folder.path.join(SEGMENT), &segment[..at]).unwrap();
            let witness = WitnessFile::open(&folder.path.join("witness"), "").unwrap();
            let disk = Watched(folder, Rc::new(RefCell::new(Box::new(|| ()))));
            let log =
                recover(disk, witness, LIMITS, None, &Start { trust_disk: true, ..Start::default() }).unwrap().contents;
            let is_whole = log.entries.len() as u64 >= *acknowledged;
            assert!(is_whole || log.hard.standing != Standing::Confirmed, "write {acknowledged} is lost silently");
        }
    }
}

fn acknowledged(history: &History) -> Vec<u64> {
    history.iter().map(|&(_, acknowledged)| acknowledged).collect()
}

#[test]
fn a_write_is_acknowledged_after_one_sync() {
    let history = run(|_| false);
    assert_nothing_acknowledged_is_lost_silently(&history);
    assert_eq!(acknowledged(&history), [1, 2, 3, 4, 5]);
}

#[test]
fn on_a_disk_that_is_believed_alone_it_waits_for_the_next_sync_which_the_next_write_shares() {
    let history = run(|_| true);
    assert_nothing_acknowledged_is_lost_silently(&history);
    assert_eq!(acknowledged(&history), [0, 1, 2, 3, 4, 5]);
}

#[test]
fn the_very_next_write_follows_a_change_between_the_two() {
    let history = run(|syncs| (1..3).contains(&syncs));
    assert_nothing_acknowledged_is_lost_silently(&history);
    assert_eq!(acknowledged(&history), [1, 0, 2, 4, 5]);
}

#[test]
fn after_a_slow_sync_the_next_waits_for_more_writes() {
    let (_directory, disk, log) = empty_log();

    let ((core, _events), (tasks, queued)) = (Handle::new(), crossbeam_channel::unbounded());
    tasks.send(nth_write(1)).unwrap();
    let (mut tasks, mut first_ended) = (Some(tasks), Instant::now());
    *disk.1.borrow_mut() = Box::new(move || {
        let Some(tasks) = tasks.take() else { return assert!(first_ended.elapsed() >= GROUP_COMMIT_DELAY) };
        tasks.send(nth_write(2)).unwrap();
        thread::sleep(SLOW_SYNC);
        first_ended = Instant::now();
    });
    write(log, &disk.0, || false, &queued, &crossbeam_channel::unbounded().0, &core).unwrap();
}
