//! A random log, and a replica that applies it to an archive.

use std::{collections::BTreeMap, sync::Arc};

use fastrand::Rng;
use gavel_archive::{
    Archive, Codec, Entry, Error, Key, Layout, Maintainer, Mark, Result, Settings, Writer,
    pack::{Delta, Texts},
};

use crate::disk::MemoryDisk;

pub type Record = (u64, Vec<u8>);

/// A codec that depends on earlier records, and whose two versions differ.
pub struct Numbered {
    offset: u64,
    number: Delta,
    text: Texts,
}

impl Codec for Numbered {
    type Record = Record;

    fn new(version: u8) -> Option<Self> {
        (version < 2).then(|| Self {
            offset: u64::from(version) * 99,
            number: Delta::default(),
            text: Texts::default(),
        })
    }

    fn encode(&mut self, (number, text): &Record, out: &mut Vec<u8>) {
        self.number.put(number + self.offset, out);
        self.text.put(text, out);
    }

    fn decode(&mut self, bytes: &mut &[u8]) -> Option<Record> {
        let (number, mut text) = (self.number.take(bytes)? - self.offset, Vec::new());
        self.text.take(bytes, |piece| text.extend(piece))?;
        Some((number, text))
    }
}

pub const TINY: Layout = Layout { secret: 42, page_bytes: 128, segment_pages: 5 };
pub const SMALL: Settings =
    Settings { table_keys: 8, filter_bytes: 1 << 20, run_pages: 1 << 20, step_pages: 2, has_outside_readers: false };

/// As in a real key, the digest covers the time.
pub fn key(n: u64, time: Option<u64>) -> Key {
    let mut digest = [0; 17];
    digest[..8].copy_from_slice(&n.to_le_bytes());
    digest[8..16].copy_from_slice(&time.unwrap_or(0).to_le_bytes());
    Key { digest, time }
}

#[derive(Clone)]
pub enum Command {
    Append(Entry<Record>),
    Expire(u64),
    SetVersion(u8),
}

pub struct Log {
    pub layout: Layout,
    pub commands: Vec<Command>,
}

impl Log {
    /// One key in six is written again, and one record in twenty is longer than a page.
    pub fn random(dice: &mut Rng, layout: Layout, length: u64, expiring: bool) -> Arc<Self> {
        let mut keys: Vec<Key> = Vec::new();
        let mut commands = Vec::new();
        for now in 1000..1000 + length {
            commands.push(match dice.u8(..60) {
                0 => Command::SetVersion(dice.u8(..2)),
                1..4 if expiring => Command::Expire(now - length.min(2000) / 3),
                _ => {
                    let is_timed = expiring || dice.u8(..10) == 0;
                    let again = dice.choice(&keys).copied().filter(|_| dice.u8(..6) == 0);
                    let key = again.unwrap_or(key(now, is_timed.then(|| now + 10 - dice.u64(..40))));
                    keys.push(key);
                    let text = match dice.u8(..20) {
                        0 => (0..dice.usize(..layout.page_bytes * 7)).map(|_| dice.u8(..)).collect(),
                        1 => Vec::new(),
                        _ => format!("shard-{}", dice.u16(..300)).into_bytes(),
                    };
                    let expires = expiring.then(|| now + dice.u64(..20));
                    Command::Append(Entry { key, expires, record: (now, text) })
                }
            });
        }
        Arc::new(Self { layout, commands })
    }

    /// Its commands become ten seconds apart, and a few records expire far later than their neighbours.
    pub fn with_late_records(&self, dice: &mut Rng) -> Arc<Self> {
        let mut commands = self.commands.clone();
        for command in &mut commands {
            let lead = if dice.u8(..100) == 0 { dice.u64(100..600) } else { 0 };
            match command {
                Command::Append(Entry { expires: Some(time), .. }) => *time = (*time + lead) * 10_000,
                Command::Expire(time) => *time *= 10_000,
                _ => {}
            }
            // An older record of a key could outlast a newer one.
            if let Command::Append(entry) = command {
                entry.key = key(entry.record.0, entry.key.time);
            }
        }
        Arc::new(Self { layout: self.layout, commands })
    }

    /// Each key in the whole log, with its newest entry among the first `applied` commands; and the horizon then.
    pub fn model(&self, applied: usize) -> (BTreeMap<Key, Option<&Entry<Record>>>, u64) {
        let (mut model, mut horizon) = (BTreeMap::new(), 0);
        for (at, command) in self.commands.iter().enumerate() {
            match command {
                Command::Append(entry) if at < applied => _ = model.insert(entry.key, Some(entry)),
                Command::Append(entry) => _ = model.entry(entry.key).or_default(),
                Command::Expire(time) if at < applied => horizon = *time,
                _ => {}
            }
        }
        (model, horizon)
    }
}

/// A mark's bytes, and how many commands it covers.
pub type Snapshot = (Vec<u8>, usize);

pub struct Replica {
    pub log: Arc<Log>,
    pub disk: MemoryDisk,
    pub settings: Settings,
    pub archive: Archive<Numbered>,
    pub writer: Writer<Numbered>,
    pub maintainer: Maintainer,
    pub applied: usize,
    pub snapshot: Snapshot,
}

impl Replica {
    pub fn new(log: &Arc<Log>, settings: Settings) -> Self {
        let snapshot = (Mark::empty(log.layout, 0).unwrap().to_bytes(), 0);
        Self::open(log, MemoryDisk::default(), settings, &snapshot).unwrap()
    }

    /// A replica that has applied the whole log, saved a snapshot and merged everything.
    pub fn finished(log: &Arc<Log>, settings: Settings) -> Self {
        let mut replica = Self::new(log, settings);
        replica.finish();
        replica
    }

    pub fn open(log: &Arc<Log>, disk: MemoryDisk, settings: Settings, snapshot: &Snapshot) -> Result<Self> {
        let mark = Mark::from_bytes(&snapshot.0)?;
        let (archive, writer, maintainer) = gavel_archive::open(Arc::new(disk.clone()), settings, &mark)?;
        let (log, applied, snapshot) = (log.clone(), snapshot.1, snapshot.clone());
        Ok(Self { log, disk, settings, archive, writer, maintainer, applied, snapshot })
    }

    pub fn restart_on(&self, disk: MemoryDisk) -> Self {
        Self::open(&self.log, disk, self.settings, &self.snapshot).unwrap()
    }

    pub fn is_done(&self) -> bool {
        self.applied == self.log.commands.len()
    }

    /// Applies up to `count` more commands, in as few batches as they allow.
    pub fn apply(&mut self, count: usize) -> Result<()> {
        let end = self.log.commands.len().min(self.applied.saturating_add(count));
        let mut batch = Vec::new();
        for command in &self.log.commands[self.applied..end] {
            if !matches!(command, Command::Append(_)) {
                self.writer.append(&std::mem::take(&mut batch))?;
            }
            match command {
                Command::Append(entry) => batch.push(entry.clone()),
                Command::Expire(horizon) => self.writer.expire(*horizon)?,
                Command::SetVersion(version) => self.writer.set_version(*version)?,
            }
        }
        self.writer.append(&batch)?;
        self.applied = end;
        Ok(())
    }

    pub fn mark(&self) -> Mark {
        self.writer.mark().unwrap()
    }

    pub fn save(&mut self) -> Result<()> {
        let mark = self.writer.mark()?;
        self.archive.sync()?;
        self.snapshot = (mark.to_bytes(), self.applied);
        self.archive.saved(&mark);
        Ok(())
    }

    pub fn settle(&mut self) -> Result<()> {
        for _ in 0..1_000_000 {
            if !self.maintainer.step()? {
                return Ok(());
            }
        }
        panic!("the maintainer never becomes idle");
    }

    pub fn finish(&mut self) {
        self.apply(usize::MAX).unwrap();
        self.save().unwrap();
        self.settle().unwrap();
    }

    /// Applies, saves or maintains a little.
    pub fn act(&mut self, dice: &mut Rng) -> Result<()> {
        match dice.u8(..8) {
            0 => self.save(),
            1..4 => self.apply(dice.usize(1..20)),
            _ => (0..dice.u8(1..12)).try_for_each(|_| self.maintainer.step().map(drop)),
        }
    }

    /// Looks up every key of the log, panics at a wrong answer, and returns the errors.
    pub fn errors(&self) -> Vec<Error> {
        let (model, horizon) = self.log.model(self.applied);
        let keys: Vec<_> = model.keys().copied().collect();
        let reads = self.disk.state().reads;
        let probes = self.archive.probe(&keys);
        assert_eq!(self.disk.state().reads, reads, "probing reads nothing");

        let mut errors = Vec::new();
        for ((key, entry), probe) in model.into_iter().zip(probes) {
            match probe.map_or(Ok(None), |probe| self.archive.read(&probe)) {
                Ok(None) if entry.and_then(|entry| entry.expires).is_some_and(|time| time < horizon) => {}
                Ok(found) => assert_eq!(found.as_ref(), entry.map(|entry| &entry.record), "{key:?}"),
                Err(error) => errors.push(error),
            }
        }
        errors
    }

    #[track_caller]
    pub fn check(&self) {
        let errors = self.errors();
        assert!(errors.is_empty(), "{errors:?}");
    }

    #[track_caller]
    pub fn check_equals(&self, other: &Self) {
        assert_eq!(self.mark(), other.mark());
        assert!(self.segments() == other.segments(), "the segments differ");
    }

    /// A hole at the end of a file is zeros if it was punched, and absent if it was never received.
    fn segments(&self) -> BTreeMap<String, Vec<u8>> {
        let (mut files, layout) = (self.disk.files(".pages"), self.log.layout);
        let mark = self.mark();
        if mark.runs(0).next().is_some_and(|run| run != mark.pages()) {
            files.values_mut().for_each(|file| file.resize(layout.segment_pages as usize * layout.page_bytes, 0));
        }
        files
    }

    /// Takes the peer's snapshot, and the pages that it lacks, `step` at a time. Returns how many bytes it copied.
    pub fn catch_up(&mut self, peer: &Self, step: u64) -> Result<usize> {
        let target = Mark::from_bytes(&peer.snapshot.0)?;
        let mut copied = 0;
        while let missing = self.writer.missing(&target)
            && !missing.is_empty()
        {
            let bytes = peer.archive.pages(missing.start..missing.end.min(missing.start + step))?;
            self.writer.receive(&target, missing.start, &bytes)?;
            copied += bytes.len();
        }
        self.writer.adopt(&target)?;
        self.applied = peer.snapshot.1;
        self.save()?;
        Ok(copied)
    }

    pub fn repair(&self, page: u64, peer: &Self) -> u64 {
        self.archive.repair(page, &peer.archive.pages(page..page + 1).unwrap()).unwrap()
    }
}

pub fn random_layout(dice: &mut Rng) -> Layout {
    Layout { secret: dice.u64(..), page_bytes: 128 << dice.u32(..4), segment_pages: dice.u64(1..12) }
}

pub fn random_settings(dice: &mut Rng) -> Settings {
    Settings {
        table_keys: dice.usize(1..40),
        filter_bytes: [0, 200, 700, 1 << 20][dice.usize(..4)],
        run_pages: [10, 100, 1 << 20][dice.usize(..3)],
        step_pages: dice.u64(1..8),
        has_outside_readers: false,
    }
}

/// The seeds to try. `GAVEL_ARCHIVE_SEEDS=N` multiplies how many.
pub fn seeds(count: u64) -> impl Iterator<Item = Rng> {
    let factor: u64 = std::env::var("GAVEL_ARCHIVE_SEEDS").map_or(1, |factor| factor.parse().unwrap());
    (0..count * factor).inspect(|seed| println!("seed {seed}")).map(Rng::with_seed)
}
