use std::{
    env,
    fs::{self, File},
    io::{BufRead, BufReader, Write},
    process::{Command, Stdio},
    time::Duration,
};

use fastrand::Rng;
use tempfile::{TempDir, tempdir};

use super::{Durability::*, *};
use crate::shard::Memory;

const SECTOR: usize = 512;
const KEYS: u8 = 40;

type Contents = Vec<(Vec<u8>, Bytes)>;

/// With journals so small that a generation is a handful of batches.
fn open(directory: &Path, durability: Durability) -> Disk {
    let mut disk = Disk::open(directory, durability).unwrap();
    disk.journal_bytes = 6000;
    disk
}

/// Changes a few of a small set of keys, and moves a key that counts upwards, as a ledger's do.
fn batch(seed: u64, number: u64) -> Writes {
    let rng = &mut Rng::with_seed(seed << 32 | number);
    let counted = |number: u64| [&b"v"[..], &number.to_be_bytes()].concat();
    let mut writes = Writes::from([(counted(number), None), (counted(number + 1), Some("latest".into()))]);
    for _ in 0..rng.usize(..6) {
        let length = rng.choice([0, 8, 24, 25, 700]).unwrap();
        let value = (rng.u8(..3) > 0).then(|| (0..length).map(|_| rng.u8(..)).collect());
        writes.insert(vec![b'u', rng.u8(..KEYS)], value);
    }
    writes
}

/// Everything in it, having checked that single reads say the same.
fn contents(backend: &impl Backend) -> Contents {
    let all = backend.scan(b"").unwrap();
    for key in (0..KEYS).map(|key| vec![b'u', key]).chain(all.iter().map(|(key, _)| key.clone())) {
        let listed = all.iter().find(|(listed, _)| *listed == key).map(|(_, value)| value.clone());
        assert_eq!(backend.get(&key).unwrap(), listed);
    }
    all
}

/// A directory at one moment. The tables are copied by content, since the engine may be moving their files about.
#[derive(Clone)]
struct Image {
    generation: u64,
    tables: Changes,
    journals: [Vec<u8>; 2],
}

impl Image {
    fn of(disk: &mut Disk) -> Self {
        disk.finish_checkpoint().unwrap();
        let entries = disk.tables.scan(b"").map(Result::unwrap);
        Self {
            generation: disk.tables.generation().unwrap(),
            tables: entries.map(|(key, value)| (key.into(), Some(value[..].into()))).collect(),
            journals: [0, 1].map(|generation| fs::read(journal::path(&disk.directory, generation)).unwrap()),
        }
    }

    fn restore(&self) -> TempDir {
        let directory = tempdir().unwrap();
        if self.generation > 0 {
            Tables::open(directory.path()).unwrap().add(self.generation, &self.tables).unwrap();
        }
        for (generation, bytes) in (0..).zip(&self.journals) {
            fs::write(journal::path(directory.path(), generation), bytes).unwrap();
        }
        directory
    }

    /// Loses some of the journals' sectors that were written since `earlier`.
    fn tear(mut self, earlier: &Self, rng: &mut Rng) -> Self {
        let lost_percent = rng.choice([0, 10, 50]).unwrap();
        for (new, old) in self.journals.iter_mut().zip(&earlier.journals) {
            let mut old = old.clone();
            old.resize(new.len(), 0);
            let sectors = new.chunks_mut(SECTOR).zip(old.chunks(SECTOR));
            sectors.filter(|_| rng.u8(..100) < lost_percent).for_each(|(new, old)| new.copy_from_slice(old));
        }
        self
    }

    fn refusal(&self) -> String {
        Disk::open(self.restore().path(), Synced).err().expect("it must be refused").to_string()
    }
}

/// A synced disk may lose only the batch in flight, and an unsynced one any number of the latest.
fn cut_the_power_repeatedly(seed: u64, durability: Durability) {
    let (rng, mut directory) = (&mut Rng::with_seed(seed), tempdir().unwrap());
    let mut states = vec![Memory::default()];
    let (mut lost, mut lost_checkpoints) = (0, 0);
    for life in 0..40 {
        let mut disk = open(directory.path(), durability);
        let found = contents(&disk);
        let kept = states.iter().rposition(|state| contents(state) == found);
        let kept = kept.unwrap_or_else(|| panic!("seed {seed}, life {life}: the data is not what any batch left"));
        lost += states.len() - 1 - kept;
        let mut model = states.swap_remove(kept);
        states = vec![model.clone()];
        let mut safe = Image::of(&mut disk);
        let mut tables_before = safe.clone();
        for number in 0..rng.u64(..50) {
            let now = Image::of(&mut disk);
            if durability == Synced {
                (safe, states) = (now.clone(), vec![model.clone()]);
            }
            let (generation, writes) = (disk.journal.generation(), batch(seed << 8 | life, number));
            disk.write(writes.clone()).unwrap();
            if disk.journal.generation() > generation {
                tables_before = now;
            }
            model.write(writes).unwrap();
            assert_eq!(contents(&disk), contents(&model));
            states.push(model.clone());
        }
        let mut image = Image::of(&mut disk).tear(&safe, rng);
        if image.generation > tables_before.generation && rng.bool() {
            (image.generation, image.tables) = (tables_before.generation, tables_before.tables);
            lost_checkpoints += 1;
        }
        drop(disk);
        directory = image.restore();
    }
    assert!(lost > 0 && lost_checkpoints > 0, "the cuts did no harm, so nothing was tested");
}

#[test]
fn a_power_cut_loses_no_synced_batch_and_splits_none() {
    (0..3).for_each(|seed| cut_the_power_repeatedly(seed, Synced));
}

#[test]
fn a_power_cut_takes_an_unsynced_disk_back_to_some_whole_batch() {
    (0..3).for_each(|seed| cut_the_power_repeatedly(seed, Unsynced));
}

/// The number of the next batch, which the key that counts upwards gives away.
fn batches_in(disk: &Disk) -> u64 {
    disk.scan(b"v").unwrap().first().map_or(0, |(key, _)| u64::from_be_bytes(key[1..].try_into().unwrap()))
}

/// The test runs itself as the victim, which spends most of its time in checkpoints and compactions.
#[test]
fn a_killed_process_loses_nothing_that_it_reported() {
    const VICTIM: &str = "GAVEL_TEST_VICTIM_DIRECTORY";
    if let Some(directory) = env::var_os(VICTIM) {
        let mut disk = open(directory.as_ref(), Unsynced);
        for number in batches_in(&disk).. {
            disk.write(batch(0, number)).unwrap();
            println!("\nsaved {}", number + 1);
        }
    }
    let (directory, mut model, mut modelled) = (tempdir().unwrap(), Memory::default(), 0);
    for round in 0..20 {
        let mut command = Command::new(env::current_exe().unwrap());
        command.args(["a_killed_process_loses_nothing", "--nocapture"]).env(VICTIM, directory.path());
        let mut victim = command.stdout(Stdio::piped()).spawn().unwrap();
        let lines = BufReader::new(victim.stdout.take().unwrap()).lines().map(Result::unwrap);
        let mut reports = lines.filter_map(|line| line.strip_prefix("saved ")?.parse::<u64>().ok());
        let early = reports.nth(20).expect("the victim must be able to write");
        thread::sleep(Duration::from_micros(round * 700));
        victim.kill().unwrap();
        victim.wait().unwrap();
        let reported = reports.last().unwrap_or(early);

        let disk = open(directory.path(), Unsynced);
        let saved = batches_in(&disk);
        assert!((reported..=reported + 1).contains(&saved), "{reported} batches were reported, and {saved} saved");
        (mem::replace(&mut modelled, saved)..saved).for_each(|number| model.write(batch(0, number)).unwrap());
        assert_eq!(contents(&disk), contents(&model));
    }
}

#[test]
fn what_one_recovery_dropped_the_next_does_not_bring_back() {
    let directory = tempdir().unwrap();
    let mut disk = open(directory.path(), Unsynced);
    let mut numbers = 0..;
    while disk.journal.generation() < 2 {
        disk.write(batch(0, numbers.next().unwrap())).unwrap();
    }
    let mut holed = Image { generation: 0, ..Image::of(&mut disk) };
    holed.journals[1][3000..].fill(0);
    let copy = holed.restore();
    let mut recovered = open(copy.path(), Unsynced);
    // The power goes again before the new journal's header is safe.
    let again = Image { journals: holed.journals, ..Image::of(&mut recovered) }.restore();
    assert_eq!(contents(&open(again.path(), Unsynced)), contents(&recovered));
}

#[test]
fn after_a_failed_write_nothing_is_accepted_until_it_is_opened_again() {
    let directory = tempdir().unwrap();
    let mut disk = open(directory.path(), Synced);
    disk.write(batch(0, 0)).unwrap();
    // This takes a write, and fails the sync.
    let real = mem::replace(&mut disk.journal.file, File::options().write(true).open("/dev/null").unwrap());
    assert!(disk.write(batch(0, 1)).is_err());
    disk.journal.file = real;
    assert!(disk.write(batch(0, 1)).is_err());
    assert_eq!(batches_in(&disk), 1);
    drop(disk);
    assert_eq!(batches_in(&open(directory.path(), Synced)), 1);
}

#[test]
fn a_failed_checkpoint_stops_writes_before_its_journal_is_overwritten() {
    let directory = tempdir().unwrap();
    let mut disk = open(directory.path(), Synced);
    let (tables, aside) = (directory.path().join("tables"), directory.path().join("aside"));
    fs::rename(&tables, &aside).unwrap();
    let saved = (0..1000).take_while(|&number| disk.write(batch(0, number)).is_ok()).count() as u64;
    assert_eq!(disk.journal.generation(), 2);
    drop(disk);
    fs::rename(&aside, &tables).unwrap();
    let mut model = Memory::default();
    (0..saved).for_each(|number| model.write(batch(0, number)).unwrap());
    assert_eq!(contents(&open(directory.path(), Synced)), contents(&model));
}

#[test]
fn damage_is_not_mistaken_for_a_torn_tail() {
    let directory = tempdir().unwrap();
    let mut disk = open(directory.path(), Synced);
    let mut numbers = 0..;
    let mut write_until = |generation| {
        while disk.journal.generation() < generation || disk.journal.length() < 3000 {
            disk.write(batch(0, numbers.next().unwrap())).unwrap();
        }
        Image::of(&mut disk)
    };
    let (first, second, third) = (write_until(1), write_until(2), write_until(3));
    for (offset, complaint) in [(0, "header"), (20, "header"), (40, "middle"), (46, "middle"), (60, "middle")] {
        let mut image = third.clone();
        image.journals[1][offset] ^= 1;
        assert!(image.refusal().contains(complaint), "{offset}");
    }
    let mut newer = third.clone();
    newer.journals[1][7] += 1;
    assert!(newer.refusal().contains("upgrade"));
    assert!(Image { journals: third.journals.clone(), ..first.clone() }.refusal().contains("older than its journal"));
    let journals = [second.journals[0].clone(), first.journals[1].clone()];
    assert!(Image { journals, ..first }.refusal().contains("lost part"));

    let copy = third.restore();
    fs::remove_file(journal::path(copy.path(), 1)).unwrap();
    assert!(Disk::open(copy.path(), Synced).err().unwrap().to_string().contains("missing"));
}

#[test]
fn memory_and_the_journals_stay_bounded_and_brief_keys_never_reach_the_tables() {
    let directory = tempdir().unwrap();
    let mut disk = Disk::open(directory.path(), Unsynced).unwrap();
    let key = |number: u32| [&b"u"[..], &number.wrapping_mul(0x9e37_79b9).to_be_bytes()].concat();
    for first in (0..300_000).step_by(1000) {
        let value = Bytes::from(vec![1; if first < 200_000 { 1 } else { 400 }]);
        let mut writes: Writes = (first..first + 1000).map(|number| (key(number), Some(value.clone()))).collect();
        writes.extend(batch(0, u64::from(first / 1000)).split_off(&b"v"[..]));
        disk.write(writes).unwrap();
        assert!(disk.current.len() <= GENERATION_KEYS + 1002 && disk.journal.length() < JOURNAL_BYTES + 500_000);
        assert!(disk.current.values().filter(|value| value.is_none()).count() <= 1);
    }
    assert!((0..300_000).step_by(97).all(|number| disk.get(&key(number)).unwrap().is_some()));
    assert_eq!(disk.scan(b"").unwrap().len(), 300_001);
}

#[test]
fn a_second_user_and_unstorable_keys_are_refused() {
    let directory = tempdir().unwrap();
    let mut disk = open(directory.path(), Synced);
    assert!(Disk::open(directory.path(), Synced).err().unwrap().to_string().contains("in use"));
    for key in [vec![], vec![0], vec![1; MAX_KEY_BYTES + 1]] {
        assert!(disk.write(Writes::from([(key.clone(), Some("x".into()))])).is_err());
        assert_eq!(disk.get(&key).unwrap(), None);
    }
    let longest = vec![1; MAX_KEY_BYTES];
    disk.write(Writes::from([(longest.clone(), Some("x".into()))])).unwrap();
    drop(disk);
    assert_eq!(contents(&open(directory.path(), Synced)), [(longest, "x".into())]);
}

#[test]
fn a_journal_that_is_blanked_or_gone_is_not_mistaken_for_a_new_one() {
    let harms: [fn(&Path) -> io::Result<()>; 3] = [
        |path| File::options().write(true).open(path)?.write_all(&[0; SECTOR]),
        |path| fs::write(path, ""),
        |path| fs::remove_file(path),
    ];
    for (harm, generation) in harms.into_iter().flat_map(|harm| [1, 2, 3].map(|generation| (harm, generation))) {
        let directory = tempdir().unwrap();
        let mut disk = open(directory.path(), Synced);
        let mut numbers = 0..;
        while disk.journal.generation() < generation || disk.journal.length() < 3000 {
            disk.write(batch(0, numbers.next().unwrap())).unwrap();
        }
        drop(disk);
        harm(&journal::path(directory.path(), generation)).unwrap();
        let refusal = Disk::open(directory.path(), Synced).err().expect("it must be refused");
        assert_eq!(refusal.kind(), io::ErrorKind::InvalidData);
    }
}

#[test]
fn a_damaged_list_of_tables_is_refused_and_no_table_is_deleted() {
    let directory = tempdir().unwrap();
    for number in 0..3 {
        open(directory.path(), Synced).write(batch(0, number)).unwrap();
    }
    let tree = directory.path().join("tables/keyspaces/1");
    let current = fs::read(tree.join("current")).unwrap();
    let manifest = tree.join(format!("v{}", u64::from_le_bytes(*current.first_chunk().unwrap())));
    let whole = fs::read(&manifest).unwrap();
    for offset in 0..whole.len() {
        let mut flipped = whole.clone();
        flipped[offset] ^= 4;
        fs::write(&manifest, flipped).unwrap();
        assert!(Disk::open(directory.path(), Synced).is_err(), "{offset}");
    }
    fs::write(&manifest, whole).unwrap();
    let aside = directory.path().join("aside");
    for needed in [tree.join("current"), directory.path().join("tables/0.jnl")] {
        fs::rename(&needed, &aside).unwrap();
        assert!(Disk::open(directory.path(), Synced).is_err(), "{needed:?}");
        fs::rename(&aside, &needed).unwrap();
    }
    assert_eq!(batches_in(&open(directory.path(), Synced)), 3);
}

#[test]
fn a_failed_compaction_stops_writes() {
    let directory = tempdir().unwrap();
    let mut disk = open(directory.path(), Unsynced);
    let writes = Writes::from([(b"u".to_vec(), Some(vec![1; 6000].into()))]);
    (0..2).for_each(|_| disk.write(writes.clone()).unwrap());
    disk.finish_checkpoint().unwrap();
    // Nothing but a compaction will read this table.
    let table = fs::read_dir(directory.path().join("tables/keyspaces/1/tables")).unwrap().next().unwrap().unwrap();
    File::options().write(true).open(table.path()).unwrap().write_all(&[0; 64]).unwrap();
    assert!((0..100).any(|_| {
        thread::sleep(Duration::from_millis(50));
        disk.write(writes.clone()).is_err()
    }));
}

#[test]
fn a_kill_during_the_first_start_does_not_prevent_the_second() {
    const VICTIM: &str = "GAVEL_TEST_VICTIM_DIRECTORY";
    if let Some(directory) = env::var_os(VICTIM) {
        let _disk = open(directory.as_ref(), Synced);
        loop {
            thread::park();
        }
    }
    for _ in 0..10 {
        let directory = tempdir().unwrap();
        let mut command = Command::new(env::current_exe().unwrap());
        command.arg("a_kill_during_the_first_start").env(VICTIM, directory.path());
        let mut victim = command.stdout(Stdio::null()).spawn().unwrap();
        // This is the first of several files that the engine cannot start without.
        let has_begun = || fs::read_dir(directory.path()).unwrap().any(|it| it.unwrap().path().join("0.jnl").exists());
        while !has_begun() {
            assert_eq!(victim.try_wait().unwrap(), None);
        }
        victim.kill().unwrap();
        victim.wait().unwrap();
        open(directory.path(), Synced).write(batch(0, 0)).unwrap();
    }
}
