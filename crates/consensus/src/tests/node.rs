//! One replica in a test cluster: a `Consensus` value, and a disk that is kept in memory.

use super::*;

/// What survives a restart. A clone of it is a backup.
#[derive(Clone)]
pub(super) struct Disk {
    pub(super) hard: HardState,
    pub(super) generations: Generations,
    /// Every entry from the first. Those up to `snapshot` stand for the contents of the snapshot.
    pub(super) log: Vec<Entry>,
    pub(super) snapshot: Index,
    /// Entries up to this one have been trimmed, and cannot be read back.
    pub(super) base: Index,
}

impl Disk {
    pub(super) fn empty() -> Self {
        let hard = HardState::blank(Standing::Stale);
        Self { hard, generations: Generations::default(), log: Vec::new(), snapshot: Index(0), base: Index(0) }
    }

    /// `committed` supplies the contents of a snapshot that the write restarts the log from.
    pub(super) fn apply(&mut self, write: Write, committed: &[Entry]) {
        self.hard = write.hard;
        if let Some(Position { index, .. }) = write.restart_after {
            self.log = committed[..index.0 as usize].to_vec();
            self.snapshot = index;
            self.base = index;
        }
        for entry in write.entries {
            self.log.truncate(entry.position.index.0 as usize - 1);
            self.log.push(entry);
        }
    }

    /// Reads at most two entries, so that catching up takes several reads.
    pub(super) fn read(&self, from: Position, through: Index) -> Vec<Entry> {
        if from.index <= self.base {
            return Vec::new();
        }
        let run = &self.log[from.index.0 as usize - 1..through.0 as usize];
        assert!(run.iter().all(|entry| entry.position.epoch == from.epoch), "a read must stay within its epoch");
        run.iter().take(2).cloned().collect()
    }
}

/// What a snapshot of some entries tells consensus.
pub(super) struct Snapshot {
    last: Position,
    epochs: Vec<Position>,
    roster: Option<Roster>,
    admitted: Generations,
}

impl Snapshot {
    pub(super) fn of(entries: &[Entry]) -> Self {
        let mut epochs: Vec<_> = entries.iter().map(|entry| entry.position).collect();
        let last = epochs.last().copied().unwrap_or_default();
        epochs.dedup_by_key(|position| position.epoch);
        let mut admitted = Generations::default();
        for (id, generation) in entries.iter().filter_map(admitted_by) {
            admitted.raise(id, generation);
        }
        Self { last, epochs, roster: entries.iter().rev().find_map(Entry::roster), admitted }
    }

    pub(super) fn outline(&self) -> Outline<'_> {
        Outline { last: self.last, epochs: &self.epochs, roster: self.roster.as_ref(), admitted: &self.admitted }
    }
}

pub(super) struct Node {
    pub(super) consensus: Consensus,
    pub(super) disk: Disk,
    /// Time that passes only while the process runs, as in a real replica.
    pub(super) uptime: Duration,
    pub(super) applied: Index,

    /// The process does not run, and messages wait for it.
    pub(super) is_paused: bool,
    pub(super) is_disk_stalled: bool,
    pub(super) is_applying_stalled: bool,

    pub(super) pending_writes: Vec<(WriteNumber, Write)>,
    /// They become durable with the next write that finishes.
    pub(super) pending_generations: Option<Generations>,
    pub(super) pending_read: Option<(Position, Index)>,
    /// The admissions that this run has proposed, each with the epoch in which it did.
    pub(super) proposed_admissions: Vec<(Epoch, Generation)>,
    /// Every action so far that is not a message or a write.
    pub(super) actions: Vec<Action>,
}

impl Node {
    pub(super) fn start(identity: &Identity, settings: &Settings, disk: Disk) -> Self {
        let (before, after) = disk.log.split_at(disk.snapshot.0 as usize);
        let recovered = RecoveredLog { hard: disk.hard, base: disk.base, entries: after.to_vec() };
        Self {
            consensus: Consensus::new(identity, settings, recovered, Snapshot::of(before).outline()),
            uptime: Duration::ZERO,
            applied: disk.snapshot,
            disk,
            is_paused: false,
            is_disk_stalled: false,
            is_applying_stalled: false,
            pending_writes: Vec::new(),
            pending_generations: None,
            pending_read: None,
            proposed_admissions: Vec::new(),
            actions: Vec::new(),
        }
    }

    /// On a leader, proposes an admission for each run that waits for one.
    pub(super) fn propose_admissions(&mut self) {
        let waiting: Vec<_> = self.consensus.unconfirmed().collect();
        for (id, generation) in waiting {
            let proposal = (self.consensus.term(), generation);
            if self.consensus.can_propose() && !self.proposed_admissions.contains(&proposal) {
                self.proposed_admissions.push(proposal);
                self.consensus.propose(admission(id, generation));
            }
        }
    }

    /// Takes a committed entry into account, whether it came from the log or inside a snapshot.
    pub(super) fn apply(&mut self, entry: &Entry) {
        assert_eq!(entry.position.index, self.applied.next(), "entries must be applied in order");
        self.applied = entry.position.index;
        if admitted_by(entry) == Some((self.consensus.id, self.consensus.generation)) {
            self.consensus.confirm();
        }
    }

    /// The data of the entries that consensus has reported as cut.
    pub(super) fn cut(&self) -> Vec<Bytes> {
        let mut data = Vec::new();
        for action in &self.actions {
            if let Action::Cut(entries) = action {
                assert!(!entries.is_empty(), "a cut must name entries");
                data.extend(entries.iter().map(|entry| entry.data.clone()));
            }
        }
        data
    }

    pub(super) fn wants_snapshot_from(&self, source: ReplicaId) -> bool {
        self.actions.iter().any(|action| matches!(action, Action::FetchSnapshot(from) if *from == source))
    }
}

fn admission(id: ReplicaId, generation: Generation) -> Bytes {
    postcard::to_extend(&(id, generation), b"admit ".to_vec()).unwrap().into()
}

fn admitted_by(entry: &Entry) -> Option<(ReplicaId, Generation)> {
    postcard::from_bytes(entry.data.strip_prefix(b"admit ")?).ok()
}
