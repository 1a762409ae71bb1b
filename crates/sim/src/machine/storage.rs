//! All that outlives a replica's process.

use gavel_core::{
    ClusterVersion, Epoch, Position, ReplicaId, Snapshot,
    consensus::{Caveats, Entry, Generation, HardState, Place, Standing, Stored, Write},
};
use gavel_storage::{Disk, KeyStore, Recovered, Result, Seal, Start, generations, log::Limits, recover, snapshot};

use crate::{
    disk::{Fuse, SimDisk, SimWitness},
    fault::File,
};

pub(crate) struct Storage {
    pub(crate) log: SimDisk,
    /// Where the snapshot is.
    pub(crate) root: SimDisk,
    pub(crate) place: Place,
    pub(crate) version_mark: ClusterVersion,
    pub(super) keys: SimDisk,
    /// A bit of its keys has been flipped, or its snapshot replaced.
    pub(super) may_have_damaged_keys: bool,
    /// Open while a process runs.
    pub(super) key_store: Option<KeyStore>,
}

impl Storage {
    /// No other directory has this `number`.
    pub(crate) fn empty(number: u32, fuse: &Fuse) -> Self {
        let (seal, place) = (Seal::new(number), Place(number));
        Self {
            log: SimDisk::new(&seal, fuse),
            root: SimDisk::new(&seal, fuse),
            place,
            version_mark: ClusterVersion::FIRST,
            keys: SimDisk::new(&seal, fuse),
            may_have_damaged_keys: false,
            key_store: None,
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
        let (snapshot, _) = snapshot::load(&self.root.copy_without_fuse()).ok()?;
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
            version_mark: self.version_mark,
            keys: self.keys.copy(),
            may_have_damaged_keys: self.may_have_damaged_keys,
            key_store: None,
        }
    }

    pub(crate) fn saved_generation(&self, id: ReplicaId) -> Option<Generation> {
        // Reading syncs, which must not touch the disk itself, or its fuse.
        generations::load(&self.root.copy_without_fuse()).ok()?.newest.of(id)
    }
}
