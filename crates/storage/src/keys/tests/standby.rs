//! A standby holds exactly one of the backups that it was given, whenever its power is cut.

use fastrand::Rng;
use gavel_archive::Settings;
use gavel_core::{
    consensus::Entry,
    state::{Batch, State},
};

use super::{
    power_cuts::{Root, memory::MemoryDisk},
    *,
};
use crate::standby::{Standby, StandbyCopy};

/// A replica's keys and state. Each step finishes and expires keys, and shelves and frees pages of jobs.
struct Source {
    _directory: TempDir,
    store: KeyStore,
    state: State,
    shelved: u64,
}

impl Source {
    fn new(format: ArchiveFormat) -> Self {
        let (_directory, store) = store_with(TINY);
        store.append([], Some(format)).unwrap();
        Self { _directory, store, state: State::default(), shelved: 0 }
    }

    fn step(&mut self, records: &[(KeyId, Record)]) {
        if !records.is_empty() {
            finish_and_expire(&self.store, records);
        }
        let set = self.store.current();
        let mut shelf = set.of(Part::Shelf).writer();
        for number in self.shelved..self.shelved + 3 {
            let key = set::key_of(KeyId::new(Kind::Job, &format!("shelved-{number}")));
            shelf.append_block(number, &[key], &[number as u8; 400]).unwrap();
        }
        // The first of each three stays for good. The second has come and gone between two backups.
        shelf.free_blocks(self.shelved.checked_sub(1).into_iter().chain([self.shelved + 1])).unwrap();
        self.shelved += 3;

        let position = Position { epoch: Epoch(1), index: self.state.applied().next() };
        let batch = Batch { time: LogTime(1), wall: UnixMillis(NOW), directives: Vec::new(), parcels: Vec::new() };
        let data = if position.index == Index(1) { Default::default() } else { batch.encode() };
        self.state.apply(&Entry { position, data }, BootId(1), &mut Default::default());
    }

    fn backup(&self, base: Option<Base>) -> Vec<u8> {
        back_up_with(&self.store, base, self.state.image())
    }
}

/// The keys' directory, and that of the file `latest`.
#[derive(Clone, Default)]
struct Machine([MemoryDisk; 2]);

impl Machine {
    fn root(&self) -> Root {
        Root(Arc::new(self.0[1].clone()), self.0[1].clone())
    }

    fn folder(&self) -> KeyFolder {
        let sizes = KeySizes { layout: TINY, settings: Settings { table_keys: 8, ..Settings::default() } };
        KeyFolder { disk: Arc::new(self.0[0].clone()), seal: Seal::default(), sizes }
    }

    fn open(&self) -> Result<Standby<Root>> {
        Standby::open(self.root(), self.folder())
    }

    /// Takes the increments that it lacks, and counts in `confirmed` those of which it has said that they are stored.
    fn follow(&self, increments: &[Vec<u8>], confirmed: &mut usize) -> Result<()> {
        let mut standby = self.open()?;
        let held = standby.held().map_or(0, |held| held.position.index.0 as usize);
        for (nth, increment) in increments.iter().enumerate().skip(held) {
            standby.take(&increment[..])?;
            *confirmed = nth + 1;
            while standby.tidy()? {}
        }
        Ok(())
    }

    /// What a restore would be given.
    fn export(&self) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        StandbyCopy::read(&self.root(), self.folder())?.0.write(&mut bytes, None)?;
        Ok(bytes)
    }
}

/// The increments of a history, and the whole backup as of each.
fn history() -> (Vec<Vec<u8>>, Vec<Vec<u8>>) {
    let (mut source, records) = (Source::new(FORMAT), Vec::from_iter(assorted(1500).into_iter().step_by(9)));
    let timed = |nth: u64| finished(nth * 20, job(JobState::Cancelled));
    let (mut increments, mut wholes, mut base) = (Vec::new(), Vec::new(), None);
    // One step finishes nothing, and in another all of the keys that the standby has expire.
    for (mixed, expiring) in [(0..20, 0..40), (20..20, 40..40), (20..30, 40..55), (30..40, 55..300), (40..45, 300..320)]
    {
        source.step(&Vec::from_iter(records[mixed].iter().cloned().chain(expiring.map(timed))));
        increments.push(source.backup(base));
        wholes.push(source.backup(None));
        base = Some(source.store.pin_current().unwrap().marks.as_base());
    }
    assert!(source.store.stats(Part::Expiring).pages.start > 0);
    (increments, wholes)
}

#[test]
fn it_holds_one_whole_backup_after_a_power_cut_at_every_write() {
    let ((increments, wholes), undisturbed, mut dice) = (history(), Machine::default(), Rng::with_seed(1));
    undisturbed.follow(&increments, &mut 0).unwrap();
    let changes = undisturbed.0.each_ref().map(|disk| disk.state().changes);
    assert!(changes[0] > 100 && changes[1] > 20, "{changes:?}");
    let expiring = undisturbed.0[0].files(".pages").into_keys().filter(|name| name.contains("expiring"));
    assert!(!expiring.into_iter().any(|name| name.ends_with("000000000000.pages")), "expired keys must leave the disk");

    for (disk, change) in (0..2).flat_map(|disk| (1..=changes[disk]).map(move |change| (disk, change))) {
        // A killed process leaves writes that are not durable, for the power cut in the next one's life to take.
        for is_killed_first in [false, true] {
            let (mut machine, mut confirmed) = (Machine::default(), 0);
            machine.0[disk].state().stop_at = Some(change);
            assert!(matches!(machine.follow(&increments, &mut confirmed), Err(Error::Io(_))));
            if is_killed_first {
                machine.0 = machine.0.each_ref().map(MemoryDisk::after_kill);
                machine.0[0].state().stop_at = Some(dice.u64(1..=changes[0]));
                let _ = machine.follow(&increments, &mut confirmed);
            }
            machine.0 = machine.0.each_ref().map(|disk| disk.after_power_cut(&mut dice));

            let step = format!("change {change} of disk {disk}");
            match machine.export() {
                Ok(held) => assert!(wholes[confirmed.saturating_sub(1)..].contains(&held), "{step}"),
                Err(error) => assert!(confirmed == 0 && matches!(error, Error::Unusable(_)), "{step}: {error}"),
            }
            machine.follow(&increments, &mut confirmed).unwrap();
            assert!(machine.export().unwrap() == wholes[wholes.len() - 1], "{step}");
        }
    }
}

#[test]
fn one_process_carries_on_after_any_failed_write_or_broken_stream() {
    let ((increments, wholes), undisturbed) = (history(), Machine::default());
    undisturbed.follow(&increments, &mut 0).unwrap();
    let changes = undisturbed.0.each_ref().map(|disk| disk.state().changes);
    for (disk, change) in (0..2).flat_map(|disk| (1..=changes[disk]).map(move |change| (disk, change))) {
        let machine = Machine::default();
        let mut standby = machine.open().unwrap();
        machine.0[disk].state().fail_at = Some(change);
        for (nth, increment) in (1..).zip(&increments) {
            assert!(standby.take(&increment[..increment.len() * (change as usize % 8) / 8]).is_err());
            for _ in 0..3 {
                if standby.base().is_ok() && standby.held().is_none_or(|held| held.position.index < Index(nth)) {
                    let _ = standby.take(&increment[..]);
                }
            }
            while matches!(standby.tidy(), Ok(true)) {}
        }
        machine.0[disk].state().fail_at = None;
        assert!(machine.export().unwrap() == wholes[wholes.len() - 1], "change {change} of disk {disk}");
    }
}

#[test]
fn a_reader_keeps_its_expired_pages_through_a_broken_stream_and_a_restart() {
    let ((increments, wholes), machine) = (history(), Machine::default());
    machine.follow(&increments[..1], &mut 0).unwrap();
    let (reader, _) = StandbyCopy::read(&machine.root(), machine.folder()).unwrap();
    let is_whole = || {
        let mut bytes = Vec::new();
        reader.write(&mut bytes, None).is_ok() && bytes == wholes[0]
    };

    // A reader's lock only keeps the standby from tidying.
    let mut standby = machine.open().unwrap();
    for increment in &increments[1..] {
        assert!(standby.take(&increment[..increment.len() - 1]).is_err());
        standby.take(&increment[..]).unwrap();
        assert!(is_whole());
    }
    drop(standby);
    let mut standby = machine.open().unwrap();
    assert!(is_whole());

    while standby.tidy().unwrap() {}
    assert!(!is_whole(), "expired pages must go once the reader has");
    assert!(machine.export().unwrap() == wholes[wholes.len() - 1]);
}

#[test]
fn it_takes_nothing_of_another_history() {
    let (records, machine) = (assorted(300), Machine::default());
    let with_shared_start = || {
        let mut source = Source::new(FORMAT);
        source.step(&records[..100]);
        source
    };
    let (mut own, mut standby) = (with_shared_start(), machine.open().unwrap());
    own.step(&records[100..150]);
    standby.take(&own.backup(None)[..]).unwrap();
    let held = machine.export().unwrap();

    let mut stranger = Source::new(ArchiveFormat { secret: Secret(8), ..FORMAT });
    (0..3).for_each(|_| stranger.step(&[]));
    let mut restored = with_shared_start();
    restored.step(&records[100..150]);
    restored.store.current().of(Part::Shelf).writer().fork(9);
    restored.step(&records[150..200]);
    let mut on_old_disks = with_shared_start();
    on_old_disks.step(&records[200..250]);
    on_old_disks.step(&records[250..300]);
    for (source, words) in
        [(stranger, "another cluster"), (restored, "restored"), (with_shared_start(), ""), (on_old_disks, "history")]
    {
        // A replica would refuse the base. This one does not, and sends all that it has.
        let (keys, mut file) = (source.store.pin_current().unwrap(), Vec::new());
        let header =
            backup::Header { marks: keys.marks.clone(), base: standby.base().unwrap().map(|base| base.extent) };
        let mut writer = backup::Writer::new(&mut file, Default::default(), &header).unwrap();
        for span in keys.spans_after(None).unwrap().unwrap() {
            writer.add(span.clone(), source.store.pages(&span).unwrap()).unwrap();
        }
        writer.finish(&Snapshot { term: Epoch(1), image: source.state.image() }, label()).unwrap();
        assert!(matches!(standby.take(&file[..]), Err(Error::Unusable(why)) if why.contains(words)), "{words}");
        assert!(machine.export().unwrap() == held);
    }

    own.step(&records[150..300]);
    let increment = own.backup(standby.base().unwrap());
    standby.take(&increment[..]).unwrap();
    assert!(machine.export().unwrap() == own.backup(None));
}

#[test]
fn a_page_that_rots_is_found_and_mended() {
    let ((increments, wholes), machine) = (history(), Machine::default());
    machine.follow(&increments, &mut 0).unwrap();
    for part in ["-kept-", "-shelf-"] {
        let name = machine.0[0].files(".pages").into_keys().find(|name| name.contains(part)).unwrap();
        machine.0[0].tamper(&name, |bytes| bytes[300] ^= 1);
    }
    assert!(matches!(machine.export(), Err(Error::Damaged(_))));

    let (mut standby, whole) = (machine.open().unwrap(), &wholes[wholes.len() - 1]);
    assert!((0..100).any(|_| standby.scrub().unwrap().len() == 2));
    standby.mend(&whole[..]).unwrap();
    assert!(standby.scrub().unwrap().is_empty() && machine.export().unwrap() == *whole);
}

#[test]
fn it_refuses_another_history_that_has_grown_longer_until_a_person_lifts_that() {
    let led_by = |leader: &str| {
        let mut source = Source::new(FORMAT);
        source.step(&[]);
        let directives = vec![gavel_core::state::Directive::Introduce(leader.into())];
        let batch = Batch { time: LogTime(1), wall: UnixMillis(NOW), directives, parcels: Vec::new() };
        let entry = Entry { position: Position { epoch: Epoch(1), index: Index(2) }, data: batch.encode() };
        source.state.apply(&entry, BootId(1), &mut Default::default());
        source
    };
    let (mut own, mut other, machine) = (led_by("a"), led_by("b"), Machine::default());
    let mut standby = machine.open().unwrap();
    standby.take(&own.backup(None)[..]).unwrap();
    let (base, copy) = (standby.base().unwrap(), machine.export().unwrap());
    [&mut own, &mut other].into_iter().for_each(|source| source.step(&[]));

    assert!(matches!(standby.take(&other.backup(base)[..]), Err(Error::Unusable(_))));
    let mut standby = machine.open().unwrap();
    assert!(matches!(standby.take(&own.backup(base)[..]), Err(Error::Unusable(_))));
    assert!(machine.export().unwrap() == copy);
    crate::Disk::remove(&machine.root(), "another-history").unwrap();
    standby.take(&own.backup(base)[..]).unwrap();
}
