//! All that outlives a replica's process.

use std::collections::BTreeMap;

use gavel_core::{
    Epoch, Found, Index, KeyId, LookUp, Position, Record, ReplicaId, Snapshot,
    consensus::{Caveats, Entry, Generation, HardState, Place, Standing, Stored, Write},
};
use gavel_storage::{Disk, Error, Recovered, Result, Seal, Start, generations, log::Limits, recover, snapshot};

use crate::{
    disk::{Fuse, SimDisk, SimWitness},
    fault::File,
};

pub(crate) struct Storage {
    pub(crate) log: SimDisk,
    /// Where the snapshot is.
    pub(crate) root: SimDisk,
    pub(crate) place: Place,
    /// Stands in for the key store, with whether each record has been through a checkpoint.
    keys: BTreeMap<KeyId, (Record, bool)>,
    /// The entry of the key store's last checkpoint.
    keys_through: Index,
}

impl Storage {
    /// No other directory has this `number`.
    pub(crate) fn empty(number: u32, fuse: &Fuse) -> Self {
        let (seal, place) = (Seal::new(number), Place(number));
        Self {
            log: SimDisk::new(&seal, fuse),
            root: SimDisk::new(&seal, fuse),
            place,
            keys: BTreeMap::new(),
            keys_through: Index(0),
        }
    }

    /// Gives a formatted disk a log that format 4 could have left, all of which is committed.
    pub(crate) fn write_format_4(&self, entries: Vec<Entry>) {
        let commit = entries.last().expect("it has a roster").position.index;
        let caveats = Caveats::of_format_4();
        let hard = HardState { term: Epoch(1), commit, caveats, ..HardState::blank(Standing::Unvouched) };
        let mut log = Self::recover_alone(self.log.clone(), None).expect("it has been formatted").log;
        log.append(&Write { hard, restart_after: None, entries });
        log.sync().expect("no fuse is set");
    }

    fn recover_alone(log: SimDisk, snapshot: Option<&Snapshot>) -> Result<Recovered<SimDisk, SimWitness>> {
        let limits = Limits { segment_bytes: u64::MAX, budget_bytes: u64::MAX };
        recover(log, SimWitness::new(&Fuse::default()), limits, snapshot, &Start::default())
    }

    /// The last entry that a start would find, and what it would remember the replicas to have stored.
    pub(crate) fn peek(&self) -> Option<(Position, Stored)> {
        let snapshot = snapshot::load(&self.root.copy_without_fuse()).ok()?;
        let log = Self::recover_alone(self.log.copy_without_fuse(), snapshot.as_ref()).ok()?.contents;
        let last = log.entries.last().map(|entry| entry.position).or(snapshot.map(|it| it.image.position()));
        Some((last.unwrap_or_default(), log.hard.stored))
    }

    /// Replaces one file by that of `source`, or by nothing.
    pub(crate) fn substitute(&self, file: File, source: Option<&Self>, random: &mut fastrand::Rng) {
        let root = source.map(|source| &source.root);
        match file {
            File::Generations => self.root.substitute("generations", root),
            File::Snapshot => self.root.substitute("snapshot", root),
            File::Segment => {
                let mut names = self.log.list().expect("listing never fails").into_iter().map(|(name, _)| name);
                // The newest matters most.
                if let Some(name) = if random.bool() { names.next_back() } else { random.choice(names) } {
                    self.log.substitute(&name, source.map(|source| &source.log));
                }
            }
            File::Witness => unreachable!("the machine keeps it"),
        }
    }

    pub(crate) fn copy(&self) -> Self {
        Self {
            log: self.log.copy(),
            root: self.root.copy(),
            place: self.place,
            keys: self.keys.clone(),
            keys_through: self.keys_through,
        }
    }

    /// As the real key store does when it is opened.
    pub(crate) fn check_keys(&self, snapshot: Option<&Snapshot>) -> Result<()> {
        if snapshot.is_some_and(|snapshot| snapshot.image.position().index > self.keys_through) {
            return Err(Error::Damaged("the key store is older than the snapshot".into()));
        }
        Ok(())
    }

    /// The key store buffers its writes, so even a kill can lose those since the checkpoint.
    pub(crate) fn lose_buffered_keys(&mut self, random: &mut fastrand::Rng) {
        self.keys.retain(|_, (_, is_durable)| *is_durable || random.bool());
    }

    pub(crate) fn store(&mut self, records: Vec<(KeyId, Record)>) {
        for (id, record) in records {
            let (stored, _) = self.keys.entry(id).or_insert_with(|| (record.clone(), false));
            assert_eq!(*stored, record, "a finished key's record never changes");
        }
    }

    pub(crate) fn record(&self, id: KeyId) -> Option<&Record> {
        self.keys.get(&id).map(|(record, _)| record)
    }

    pub(crate) fn saved_generation(&self, id: ReplicaId) -> Option<Generation> {
        // Reading syncs, which must not touch the disk itself, or its fuse.
        generations::load(&self.root.copy_without_fuse()).ok()?.newest.of(id)
    }

    pub(crate) fn look_up(&self, LookUp { ticket, key, job_keys, after, .. }: &LookUp) -> Found {
        let taken_job = job_keys.iter().position(|id| self.keys.contains_key(id));
        Found { ticket: *ticket, record: self.record(*key).cloned().map(Box::new), taken_job, through: *after }
    }

    pub(crate) fn save(&mut self, saved: &Snapshot) -> Result<()> {
        self.keys.values_mut().for_each(|(_, is_durable)| *is_durable = true);
        self.keys_through = saved.image.position().index;
        snapshot::save(&self.root, saved)?;
        self.keys.retain(|_, (record, _)| !record.has_expired(saved.image.horizon()));
        Ok(())
    }

    pub(crate) fn finished_between(&self, since: Index, through: Index) -> Vec<(KeyId, Record)> {
        let wanted = self.keys.iter().filter(|(_, (record, _))| (since.next()..=through).contains(&record.finished_at));
        wanted.map(|(&id, (record, _))| (id, record.clone())).collect()
    }
}
