//! All that outlives a replica's process.

use std::collections::BTreeMap;

use gavel_core::{Found, Index, KeyId, LookUp, Record, ReplicaId, Snapshot, consensus::Generation};
use gavel_storage::{Result, generations, snapshot};

use crate::disk::{Fuse, SimDisk};

pub(crate) struct Storage {
    pub(crate) log: SimDisk,
    /// Where the snapshot is.
    pub(crate) root: SimDisk,
    /// Stands in for the key store, with whether each record has been through a checkpoint.
    keys: BTreeMap<KeyId, (Record, bool)>,
}

impl Storage {
    pub(crate) fn empty(fuse: &Fuse) -> Self {
        Self { log: SimDisk::new(fuse), root: SimDisk::new(fuse), keys: BTreeMap::new() }
    }

    pub(crate) fn copy(&self) -> Self {
        Self { log: self.log.copy(), root: self.root.copy(), keys: self.keys.clone() }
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
        generations::load(&self.root.copy_without_fuse()).ok()?.of(id)
    }

    pub(crate) fn look_up(&self, LookUp { ticket, key, job_keys, .. }: &LookUp) -> Found {
        let taken_job = job_keys.iter().position(|id| self.keys.contains_key(id));
        Found { ticket: *ticket, record: self.record(*key).cloned().map(Box::new), taken_job }
    }

    pub(crate) fn save(&mut self, saved: &Snapshot) -> Result<()> {
        self.keys.values_mut().for_each(|(_, is_durable)| *is_durable = true);
        snapshot::save(&self.root, saved)?;
        self.keys.retain(|_, (record, _)| !record.has_expired(saved.image.horizon()));
        Ok(())
    }

    pub(crate) fn finished_between(&self, since: Index, through: Index) -> Vec<(KeyId, Record)> {
        let wanted = self.keys.iter().filter(|(_, (record, _))| (since.next()..=through).contains(&record.finished_at));
        wanted.map(|(&id, (record, _))| (id, record.clone())).collect()
    }
}
