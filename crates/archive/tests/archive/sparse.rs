//! Sparse archives: blocks that are freed in any order.

use std::{collections::BTreeMap, os::unix::fs::MetadataExt, sync::Arc};

use fastrand::Rng;
use gavel_archive::{Archive, Error, Folder, Key, Layout, Maintainer, Mark, Raw, Result, Settings, Writer};

use crate::{
    disk::MemoryDisk,
    replica::{SMALL, TINY, key, seeds},
};

const KEYS: u64 = 60;

#[derive(Clone)]
enum Command {
    Append(u64, Vec<Key>, Vec<u8>),
    Free(u64),
}

fn nth_key(n: u64) -> Key {
    key(n, n.is_multiple_of(2).then_some(n))
}

fn random_log(dice: &mut Rng, length: u64) -> Arc<[Command]> {
    let mut live = Vec::new();
    let command = |number| {
        if !live.is_empty() && dice.u8(..5) < 2 {
            return Command::Free(live.swap_remove(dice.usize(..live.len())));
        }
        live.push(number * 20);
        let (count, bytes) = (dice.usize(1..5), vec![dice.u8(1..); dice.usize(..300)]);
        Command::Append(number * 20, dice.choose_multiple((0..KEYS).map(nth_key), count), bytes)
    };
    (0..length).map(command).collect()
}

struct Replica {
    log: Arc<[Command]>,
    disk: MemoryDisk,
    archive: Archive<Raw>,
    writer: Writer<Raw>,
    maintainer: Maintainer,
    applied: usize,
    saved: (Vec<u8>, usize),
    /// A mark that has been taken, and is saved later.
    saving: Option<(Mark, usize)>,
}

impl Replica {
    fn new(log: &Arc<[Command]>) -> Self {
        Self::open(log, MemoryDisk::default(), &(Mark::sparse(TINY, 0).unwrap().to_bytes(), 0))
    }

    fn open(log: &Arc<[Command]>, disk: MemoryDisk, saved: &(Vec<u8>, usize)) -> Self {
        let mark = Mark::from_bytes(&saved.0).unwrap();
        assert!(gavel_archive::has_segments(&disk, &mark).unwrap());
        let (archive, writer, mut maintainer) = gavel_archive::open(Arc::new(disk.clone()), SMALL, &mark).unwrap();
        maintainer.warm_up().unwrap();
        Self {
            log: log.clone(),
            disk,
            archive,
            writer,
            maintainer,
            applied: saved.1,
            saved: saved.clone(),
            saving: None,
        }
    }

    fn at(log: &Arc<[Command]>, applied: usize) -> Self {
        let mut replica = Self::new(log);
        replica.apply(applied).unwrap();
        replica.settle().unwrap();
        replica
    }

    fn apply(&mut self, count: usize) -> Result<()> {
        for command in self.log.clone().iter().skip(self.applied).take(count) {
            match command {
                Command::Append(number, keys, bytes) => self.writer.append_block(*number, keys, bytes)?,
                Command::Free(number) => self.writer.free_blocks([*number])?,
            }
            self.applied += 1;
        }
        Ok(())
    }

    /// Saves the mark that was taken last time, and takes another.
    fn save_late(&mut self) -> Result<()> {
        if let Some((mark, applied)) = self.saving.replace((self.writer.mark()?, self.applied)) {
            self.archive.sync()?;
            self.maintainer.save_index(&mark)?;
            self.saved = (mark.to_bytes(), applied);
            self.archive.saved(&mark);
        }
        Ok(())
    }

    fn settle(&mut self) -> Result<()> {
        self.save_late()?;
        self.save_late()?;
        while self.maintainer.step()? {}
        Ok(())
    }

    fn receive(&mut self, peer: &Self, mark: &Mark) -> Result<()> {
        while let Some(first) = self.writer.missing(mark).next() {
            let end = self.writer.missing(mark).end.min(first + 3);
            self.writer.receive(mark, first, &peer.archive.pages(first..end)?)?;
        }
        Ok(())
    }

    fn catch_up(&mut self, peer: &Self) -> Result<()> {
        let mark = peer.writer.mark()?;
        self.receive(peer, &mark)?;
        self.writer.adopt(&mark)?;
        self.applied = peer.applied;
        self.maintainer.warm_up()
    }

    /// Applies part of the log, catches up with the peer, and applies the rest, unless the disk fails first.
    fn live(&mut self, peer: &Self, mut dice: Rng, after_each: impl Fn(&Self)) -> Result<()> {
        while self.applied < self.log.len() {
            self.apply(dice.usize(1..6))?;
            if dice.u8(..3) == 0 {
                self.save_late()?;
            }
            (0..dice.u8(..30)).try_for_each(|_| self.maintainer.step().map(drop))?;
            self.maintainer.scrub()?;
            if (peer.applied / 2..peer.applied).contains(&self.applied) {
                self.catch_up(peer)?;
            }
            after_each(self);
        }
        self.settle()
    }

    fn check(&self) {
        let (mut live, mut freed) = (BTreeMap::new(), Vec::new());
        for command in &self.log[..self.applied] {
            match command {
                Command::Append(number, keys, bytes) => _ = live.insert(*number, (keys, bytes)),
                Command::Free(number) => freed.extend(live.remove_entry(number)),
            }
        }
        freed.iter().for_each(|(number, _)| assert_eq!(self.archive.block(*number).unwrap(), None));
        for (&number, &(_, bytes)) in &live {
            assert_eq!(self.archive.block(number).unwrap().as_ref(), Some(bytes));
        }
        for key in (0..KEYS).map(nth_key) {
            let expected = live.iter().rev().find_map(|(&number, &(keys, bytes))| {
                Some((number, keys.iter().position(|other| *other == key)?, bytes.clone()))
            });
            assert_eq!(self.archive.find_block(key).unwrap().map(|it| (it.number, it.row, it.bytes)), expected);
        }
    }

    fn pages_on_disk(&self) -> u64 {
        let bytes = self.disk.files(".pages").into_values().collect::<Vec<_>>().concat();
        bytes.chunks(TINY.page_bytes).filter(|page| page.iter().any(|&byte| byte != 0)).count() as u64
    }

    fn check_equals(&self, reference: &Self) {
        let mark = self.writer.mark().unwrap();
        assert_eq!(mark, reference.writer.mark().unwrap());
        for run in mark.runs(0) {
            assert_eq!(self.archive.pages(run.clone()).unwrap(), reference.archive.pages(run).unwrap());
        }
        assert_eq!(self.pages_on_disk(), mark.runs(0).flatten().count() as u64, "freed blocks take no room");
    }
}

#[test]
fn it_agrees_with_a_map_through_snapshots_merges_and_catching_up() {
    for mut dice in seeds(40) {
        let log = random_log(&mut dice, 400);
        let (mut replica, peer) = (Replica::new(&log), Replica::at(&log, dice.usize(..300)));
        replica.live(&peer, dice, Replica::check).unwrap();
        replica.check();
        replica.check_equals(&Replica::at(&log, log.len()));
    }
}

#[test]
fn a_crash_at_any_step_loses_no_block_that_the_saved_mark_needs() {
    for mut dice in seeds(3) {
        let log = random_log(&mut dice, 120);
        let (peer, reference) = (Replica::at(&log, 80), Replica::at(&log, log.len()));
        for change in 1.. {
            let mut replica = Replica::new(&log);
            let first = replica.disk.state().changes;
            replica.disk.state().stop_at = Some(first + change);
            if replica.live(&peer, dice.clone(), |_| {}).is_ok() {
                assert!(change > 200);
                break;
            }
            for disk in [replica.disk.after_kill(), replica.disk.after_power_cut(&mut Rng::with_seed(change))] {
                let mut again = Replica::open(&log, disk, &replica.saved);
                again.check();
                again.apply(log.len()).unwrap();
                again.settle().unwrap();
                again.check();
                again.check_equals(&reference);
            }
        }
    }
}

#[test]
fn one_old_block_pins_neither_the_disk_nor_the_index() {
    let append = |n: u64| Command::Append(n, (0..4).map(|row| key(n * 4 + row, None)).collect(), vec![1; 50]);
    let passing = (1..3000).flat_map(|n| [append(n)].into_iter().chain((n > 100).then(|| Command::Free(n - 100))));
    let log = Arc::from_iter([append(0)].into_iter().chain(passing).chain((2900..3000).map(Command::Free)));
    let mut replica = Replica::new(&log);
    while replica.applied < log.len() {
        replica.apply(50).unwrap();
        replica.settle().unwrap();
    }
    let stats = replica.archive.stats();
    assert_eq!((stats.runs, stats.filter_bytes, replica.pages_on_disk()), (1, 64, 2));
    assert!(replica.disk.files("").len() <= 3);
    assert_eq!(replica.archive.find_block(key(3, None)).unwrap().unwrap().row, 3);
}

#[test]
fn a_hold_keeps_freed_blocks_for_a_copy() {
    let log = random_log(&mut Rng::with_seed(1), 300);
    let (mut sender, mut receiver) = (Replica::at(&log, 100), Replica::new(&log));
    let (mark, hold) = (sender.writer.mark().unwrap(), sender.archive.hold());
    sender.apply(200).unwrap();
    sender.settle().unwrap();
    receiver.receive(&sender, &mark).unwrap();
    drop(hold);
    sender.settle().unwrap();
    assert!(matches!(Replica::new(&log).receive(&sender, &mark), Err(Error::Freed { .. })));
    receiver.catch_up(&sender).unwrap();
    receiver.settle().unwrap();
    receiver.check_equals(&sender);
}

#[test]
fn pages_received_for_a_later_mark_do_not_pass_for_those_that_an_earlier_one_needs() {
    for mut dice in seeds(10) {
        let log = random_log(&mut dice, 300);
        let (earlier, later, mut replica) = (Replica::at(&log, 150), Replica::at(&log, 300), Replica::new(&log));
        replica.receive(&later, &later.writer.mark().unwrap()).unwrap();
        for peer in [earlier, later] {
            replica.catch_up(&peer).unwrap();
            replica.check();
        }
    }
}

#[test]
fn another_history_is_refused_even_where_holes_hide_the_difference() {
    let log = random_log(&mut Rng::with_seed(1), 200);
    let (mut replica, mut restored) = (Replica::at(&log, 50), Replica::at(&log, 200));
    restored.writer.fork(7);
    assert!(matches!(replica.catch_up(&restored), Err(Error::Diverged { .. })));
    Replica::new(&log).catch_up(&restored).unwrap();
}

#[test]
fn damage_is_found_and_repaired_and_holes_are_not_taken_for_it() {
    for mut dice in seeds(40) {
        let log = random_log(&mut dice, 200);
        let (replica, peer) = (Replica::at(&log, 200), Replica::at(&log, 200));
        for (name, bytes) in dice.choose_multiple(replica.disk.files(""), 20).into_iter().filter(|it| !it.1.is_empty())
        {
            let at = dice.usize(..bytes.len());
            replica.disk.tamper(&name, |bytes| bytes[at] ^= 1);
        }
        let mut replica = replica;
        let mut rounds = 0;
        while rounds < 2 {
            let step = replica.maintainer.warm_up().and_then(|()| replica.maintainer.scrub());
            if let Err(Error::Damaged { page }) = step {
                let damaged = replica.archive.damaged_from(page, 8).unwrap();
                assert!(replica.archive.repair(page, &peer.archive.pages(damaged).unwrap()).unwrap() > 0);
            } else {
                rounds += usize::from(step.unwrap());
            }
        }
        replica.check();
    }
}

#[test]
fn a_real_file_system_gets_the_room_back() {
    let directory = tempfile::tempdir().unwrap();
    let used = || directory.path().read_dir().unwrap().map(|it| it.unwrap().metadata().unwrap().blocks()).sum::<u64>();
    let (disk, empty) = (Arc::new(Folder(directory.path().into())), Mark::sparse(Layout::new(1), 0).unwrap());
    let (archive, mut writer, mut maintainer) = gavel_archive::open::<Raw>(disk, Settings::default(), &empty).unwrap();
    (0..100).for_each(|n| writer.append_block(n, &[key(n, None)], &[1; 60_000]).unwrap());
    writer.free_blocks((0..100).filter(|n| n % 10 != 0)).unwrap();
    archive.sync().unwrap();
    while maintainer.step().unwrap() {}
    let before = used();
    archive.saved(&writer.mark().unwrap());
    while maintainer.step().unwrap() {}
    assert!(used() < before / 8, "{} of {before}", used());
    assert_eq!(archive.block(50).unwrap(), Some(vec![1; 60_000]));
}

#[test]
fn a_copy_with_a_stand_in_for_any_page_is_indexed_whole_and_can_be_repaired() {
    let log = random_log(&mut Rng::with_seed(1), 80);
    let peer = Replica::at(&log, log.len());
    let mark = peer.writer.mark().unwrap();
    for lost in mark.runs(0).flatten() {
        let mut copy = Replica::new(&log);
        for page in mark.runs(0).flatten() {
            let bytes = if page == lost { peer.archive.stand_in(page) } else { peer.archive.pages(page..page + 1) };
            copy.writer.receive(&mark, page, &bytes.unwrap()).unwrap();
        }
        copy.catch_up(&peer).and_then(|()| copy.settle()).unwrap();
        assert_eq!(copy.archive.repair(lost, &peer.archive.pages(lost..lost + 1).unwrap()).unwrap(), 1);
        copy.check();
    }
}

/// The room is set aside by hand here. XFS does it unasked.
#[test]
fn a_full_segment_gives_back_the_room_that_was_set_aside_past_its_end() {
    const MIB: u64 = 1 << 20;
    let directory = tempfile::tempdir().unwrap();
    let mark = Mark::sparse(Layout { segment_pages: 256, ..Layout::new(1) }, 0).unwrap();
    let disk = Arc::new(Folder(directory.path().into()));
    let (_, mut writer, _) = gavel_archive::open::<Raw>(disk, Settings::default(), &mark).unwrap();
    let file = std::fs::File::create(directory.path().join("000000000000.pages")).unwrap();
    rustix::fs::fallocate(&file, rustix::fs::FallocateFlags::KEEP_SIZE, 0, 8 * MIB).unwrap();
    assert!(file.metadata().unwrap().blocks() * 512 >= 8 * MIB);
    writer.append_block(0, &[nth_key(0)], &vec![1; MIB as usize]).unwrap();
    assert!(file.metadata().unwrap().blocks() * 512 < 4 * MIB);
}
