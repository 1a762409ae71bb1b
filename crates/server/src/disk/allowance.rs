//! How much more log the disks have room for. It is granted at each reading of the free space, and spent in between.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use gavel_core::{LookUp, Vote};

#[derive(Default)]
pub(crate) struct Allowance {
    /// Of all the log.
    pub(crate) log: Account,
    /// Of the longest votes on the parts that this replica admits. No reading shows those until they have been applied.
    pub(crate) votes: Account,
    lacks_room_for_backups: AtomicBool,
}

/// Bytes since the process started.
pub(crate) struct Account {
    spent: AtomicU64,
    limit: AtomicU64,
    /// No lower.
    follow_up_limit: AtomicU64,
}

impl Default for Account {
    fn default() -> Self {
        Self { spent: 0.into(), limit: u64::MAX.into(), follow_up_limit: u64::MAX.into() }
    }
}

impl Account {
    pub(crate) fn spent(&self) -> u64 {
        self.spent.load(Relaxed)
    }

    pub(crate) fn grant_until(&self, spent: u64, for_follow_ups: u64) {
        self.limit.store(spent, Relaxed);
        self.follow_up_limit.store(for_follow_ups, Relaxed);
    }

    fn bars(&self, look_up: &LookUp) -> bool {
        (look_up.is_for_new_work && self.spent() >= self.limit.load(Relaxed))
            || (look_up.is_for_follow_ups && self.spent() >= self.follow_up_limit.load(Relaxed))
    }
}

impl Allowance {
    pub(crate) fn spend(&self, logged_bytes: usize) {
        self.log.spent.fetch_add(logged_bytes as u64, Relaxed);
    }

    pub(crate) fn set_room_for_backups(&self, has_room: bool) {
        self.lacks_room_for_backups.store(!has_room, Relaxed);
    }

    /// Whether a backup may keep pages that this replica would otherwise delete.
    pub(crate) fn has_room_for_backups(&self) -> bool {
        !self.lacks_room_for_backups.load(Relaxed)
    }

    /// Whether the call must be declined, if its key is new.
    pub(crate) fn bars(&self, look_up: &LookUp) -> bool {
        self.log.bars(look_up) || (look_up.parts > 0 && self.votes.bars(look_up))
    }

    /// Sets room aside for the call's votes, or returns false if it is barred.
    pub(crate) fn admit(&self, look_up: &LookUp) -> bool {
        let is_admitted = !self.bars(look_up);
        if is_admitted && look_up.parts > 0 {
            self.votes.spent.fetch_add((look_up.parts * Vote::DETAIL_BYTES) as u64, Relaxed);
        }
        is_admitted
    }

    /// Whether there is room for what is taken beyond the reserve, but is kept for good.
    pub(crate) fn has_room_to_follow_up(&self) -> bool {
        self.log.spent() < self.log.follow_up_limit.load(Relaxed)
    }

    /// If so, only keys that are on record get through, and calls that end work.
    pub(crate) fn is_spent(&self) -> bool {
        self.log.spent() >= self.log.limit.load(Relaxed)
    }
}
