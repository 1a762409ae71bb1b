//! How each replica's disk is doing. Heartbeats need no disk, so they alone do not show that a replica can take part.

use std::time::Duration;

use gavel_types::ReplicaId;
use serde::{Deserialize, Serialize};

use super::Consensus;
use crate::tuning::{DISK_HUNG, ELECTION_TIMEOUT, HEARTBEAT_EVERY, SYNC_OVERDUE};

/// What a replica says of its log's disk in each pulse.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DiskReport {
    /// The age of its oldest unfinished write.
    pub oldest_write: Option<Duration>,
    /// How long it has had writes to do, and has finished none.
    pub stuck_for: Duration,
    /// How long its syncs have lately taken. One stall does not show here.
    pub sync_time: Duration,
    /// It does here, so that disks which have only just become slow are not taken for quick ones.
    pub longest_sync: Duration,
    /// Only this shows at once that a disk has recovered.
    pub last_sync: Duration,
}

impl DiskReport {
    /// How long its next answer may take.
    fn delay(self) -> Duration {
        self.longest_sync.max(self.stuck_for)
    }

    fn is_overdue(self) -> bool {
        self.stuck_for > SYNC_OVERDUE.max(self.longest_sync * 5 / 4)
    }

    fn is_busy(self) -> bool {
        self.oldest_write > Some(HEARTBEAT_EVERY)
    }
}

#[derive(Default)]
pub(super) struct Syncs {
    latest: [Duration; 4],
    finished_at: Duration,
}

impl Syncs {
    pub(super) fn note(&mut self, asked_at: Duration, now: Duration) {
        self.latest.rotate_right(1);
        self.latest[0] = now - asked_at.max(self.finished_at);
        self.finished_at = now;
    }

    fn sorted(&self) -> [Duration; 4] {
        let mut sorted = self.latest.map(|took| took.min(DISK_HUNG));
        sorted.sort_unstable();
        sorted
    }
}

impl Consensus {
    pub(super) fn disk_of(&self, id: ReplicaId) -> DiskReport {
        if id != self.id {
            return self.pulse_of(id).map(|pulse| pulse.disk).unwrap_or_default();
        }
        let since = self.unwritten.front().map(|write| write.since);
        let [.., sync_time, longest_sync] = self.syncs.sorted();
        DiskReport {
            oldest_write: since.map(|since| self.now - since),
            stuck_for: since.map_or(Duration::ZERO, |since| self.now - since.max(self.syncs.finished_at)),
            sync_time,
            longest_sync,
            last_sync: self.syncs.latest[0],
        }
    }

    pub(super) fn has_hung_disk(&self, id: ReplicaId) -> bool {
        self.disk_of(id).stuck_for >= DISK_HUNG
    }

    /// For how long this replica's own disk has finished no write, once that makes it count as down.
    pub fn disk_hung_for(&self) -> Option<Duration> {
        self.has_hung_disk(self.id).then_some(self.disk_of(self.id).stuck_for)
    }

    /// The worst figure in the best majority that this replica can reach, if there is one.
    fn of_best_majority<T: Ord>(&self, figure: impl Fn(DiskReport) -> T) -> Option<T> {
        let usable = self.roster().voters().filter(|&id| self.is_present(id) && !self.is_lost(id));
        let mut figures: Vec<_> = usable.map(|id| figure(self.disk_of(id))).collect();
        figures.sort_unstable();
        figures.into_iter().nth(self.roster().voters().count() / 2)
    }

    /// How long a commit usually waits for disks.
    pub fn majority_sync_time(&self) -> Duration {
        self.of_best_majority(|disk| disk.sync_time).unwrap_or_default()
    }

    /// How long the next may.
    pub(super) fn majority_disk_delay(&self) -> Option<Duration> {
        self.of_best_majority(DiskReport::delay)
    }

    /// Whether every majority has a disk that may have hung, and is not merely as slow as it was.
    pub fn is_majority_overdue(&self) -> bool {
        self.of_best_majority(DiskReport::is_overdue) == Some(true)
    }

    /// Whether that replica's disk is slow, but is keeping to its usual pace, and no voter's is twice as quick.
    pub(super) fn is_every_disk_as_slow_as(&self, id: ReplicaId) -> bool {
        let DiskReport { sync_time, stuck_for, .. } = self.disk_of(id);
        let mut usable = self.roster().voters().filter(|&id| self.is_present(id) && !self.is_lost(id));
        sync_time > ELECTION_TIMEOUT
            && stuck_for <= sync_time
            && usable.all(|other| 2 * self.disk_of(other).last_sync > sync_time)
    }

    /// Whether the election is waiting for a disk, so that another campaign could only spoil it.
    pub(super) fn is_election_waiting_for_disks(&self, has_begun: bool) -> bool {
        // One that no majority needs may be the candidate's. It gets as long as a change of leader would take without it,
        // going by the votes that have just been written.
        let patience = 3 * self.of_best_majority(|disk| disk.last_sync.max(disk.stuck_for)).unwrap_or_default();
        let is_worth_waiting_for = |id| {
            let disk = self.disk_of(id);
            self.is_present(id) && !self.is_lost(id) && disk.is_busy() && disk.stuck_for <= patience
        };
        (self.disk_of(self.id).is_busy() && !self.may_stand_while_writing())
            || (has_begun && self.roster().voters().any(is_worth_waiting_for))
    }
}
