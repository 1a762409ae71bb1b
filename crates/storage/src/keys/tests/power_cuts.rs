//! Format 4's keys come through an upgrade that stops at any write, sync, rename or deletion.

#[path = "../../../../archive/tests/archive/disk.rs"]
pub(super) mod memory;

use std::io;

use fastrand::Rng;
use gavel_archive::Settings;
use memory::MemoryDisk;

use super::*;

const UPGRADE: ArchiveFormat = ArchiveFormat { since: Index(2), import_horizon: UnixMillis(NOW + 31), ..FORMAT };

/// The directory that holds the snapshot. Syncing it does nothing for the keys' directory.
pub(super) struct Root(pub(super) Arc<dyn gavel_archive::Disk>, pub(super) MemoryDisk);

impl Disk for Root {
    type File = Arc<dyn gavel_archive::DiskFile>;

    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        unreachable!("a snapshot is found by its name")
    }

    fn read(&self, name: &str, _: u64) -> io::Result<Vec<u8>> {
        self.1.files(name).remove(name).ok_or(ErrorKind::NotFound.into())
    }

    fn open(&self, name: &str) -> io::Result<Self::File> {
        self.0.create(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }
}

impl crate::DiskFile for Arc<dyn gavel_archive::DiskFile> {
    fn write(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.as_ref().write(offset, bytes)
    }

    fn truncate(&mut self, length: u64) -> io::Result<()> {
        self.as_ref().truncate(length)
    }

    fn sync(&mut self) -> io::Result<()> {
        self.as_ref().sync()
    }
}

struct Replica {
    /// The keys' directory, and the snapshot's.
    disks: [MemoryDisk; 2],
    /// Format 4's key store, in the order of ids, until it is deleted.
    old_store: Option<Vec<(KeyId, Record)>>,
    /// What the entries after format 4's snapshot finish, until a later snapshot lets them go.
    log: Option<Vec<(KeyId, Record)>>,
}

/// A third each from format 4's snapshot, from its log, and from after the upgrade.
fn history() -> Vec<(KeyId, Record)> {
    assorted(600).into_iter().step_by(7).collect()
}

impl Replica {
    fn of_format4(history: &[(KeyId, Record)]) -> Self {
        let (mut old_store, log): (Vec<_>, _) = history.iter().cloned().partition(|it| it.1.finished_at == Index(0));
        old_store.sort_by_key(|&(id, _)| id);
        Self { disks: Default::default(), old_store: Some(old_store), log: Some(log) }
    }

    /// Starts as `DataDirectory::open` does, and replays the log until a snapshot holds all of it.
    fn run(&mut self, dice: &mut Rng) -> Result<KeyStore> {
        let root = Root(Arc::new(self.disks[1].clone()), self.disks[1].clone());
        let sizes = KeySizes { layout: TINY, settings: Settings { table_keys: 8, ..Settings::default() } };
        let folder = KeyFolder { disk: Arc::new(self.disks[0].clone()), seal: Seal::default(), sizes };
        let snapshot = Snapshot { term: Epoch(1), image: Image::default() };
        let (_, marks) = snapshot::load(&root)?;
        let store = KeyStore::open(folder, Some(&snapshot.image).zip(marks.as_ref()), dice.u64(..))?;
        if marks.is_none() {
            let records = self.old_store.as_ref().expect("the old store went before its copy was durable");
            records.chunks(10).try_for_each(|batch| store.append(batch.to_vec(), None))?;
            store.save_first(&root, &snapshot)?;
        }
        self.old_store = None;

        if marks.is_none_or(|marks| marks.set.is_provisional) {
            while store.tidy()? {}
            store.append(self.log.clone().expect("the log went before the import was durable"), Some(UPGRADE))?;
            while store.tidy()? {}
            store.save(&root, &snapshot, store.mark(&snapshot.image)?.unwrap())?;
        }
        self.log = None;
        while store.tidy()? {}
        Ok(store)
    }

    /// Returns false if the disk makes fewer changes than that.
    fn stops_at(&mut self, disk: usize, change: u64, dice: &mut Rng) -> bool {
        self.disks[disk].state().stop_at = Some(change);
        match self.run(dice) {
            Ok(_) => false,
            Err(Error::Io(_)) => true,
            Err(error) => panic!("{error}"),
        }
    }

    fn lose_power(&mut self, dice: &mut Rng) {
        self.disks = self.disks.each_ref().map(|disk| disk.after_power_cut(dice));
    }
}

#[test]
fn an_import_gives_the_same_bytes_after_a_power_cut_at_every_step() {
    let (history, mut dice) = (history(), Rng::with_seed(1));
    let mut undisturbed = Replica::of_format4(&history);
    let expected = undisturbed.run(&mut dice).unwrap();
    let changes = undisturbed.disks.each_ref().map(|disk| disk.state().changes);
    let is_kept =
        |it: &Record| it.finished_at >= UPGRADE.since || it.expires.is_none_or(|time| time >= UPGRADE.import_horizon);
    assert!(changes[0] > 100 && !history.iter().all(|it| is_kept(&it.1)));

    for (disk, change) in (0..2).flat_map(|disk| (1..=changes[disk]).map(move |change| (disk, change))) {
        // A killed process leaves writes that are not durable, for the power cut in the next one's life to take.
        for (is_killed, is_cut_again) in [(false, false), (false, true), (true, true)] {
            let mut replica = Replica::of_format4(&history);
            assert!(replica.stops_at(disk, change, &mut Rng::with_seed(1)));
            match is_killed {
                true => replica.disks = replica.disks.each_ref().map(MemoryDisk::after_kill),
                false => replica.lose_power(&mut dice),
            }
            if is_cut_again {
                replica.stops_at(0, dice.u64(1..=changes[0]), &mut dice);
                replica.lose_power(&mut dice);
            }
            replica.run(&mut dice).unwrap();
            replica.lose_power(&mut dice);

            let (store, step) = (replica.run(&mut dice).unwrap(), format!("change {change} of disk {disk}"));
            assert!(store.pin_current().unwrap().marks == expected.pin_current().unwrap().marks, "{step}");
            assert!(replica.disks[0].files(".pages") == undisturbed.disks[0].files(".pages"), "{step}");
            assert!(history.iter().all(|it| holds(&store, it) == is_kept(&it.1)), "{step}");
            for kind in [Attention::Failed, Attention::Lost] {
                assert_eq!(listed(&store, kind, None), listed(&expected, kind, None), "{step}");
            }
        }
    }
}

#[test]
fn an_imported_record_is_in_the_one_archive_that_suits_its_expiry() {
    let history = history();
    let store = Replica::of_format4(&history).run(&mut Rng::with_seed(1)).unwrap();
    let mut counts = [0; 2];
    for (id, record) in history.iter().filter(|it| holds(&store, it)) {
        let has = |part| store.current().of(part).archive.get(set::key_of(*id)).unwrap().is_some();
        let expires = record.expires.is_some() && !record.status.is_dead_letter();
        assert_eq!(Part::WITH_RECORDS.map(has), [expires, !expires]);
        counts[usize::from(expires)] += 1;
    }
    assert!(counts.iter().all(|&count| count > 10));
}
