//! How much more log the disks have room for. It is granted at each reading of the free space, and spent in between.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use gavel_core::LookUp;

pub(crate) struct Allowance {
    logged_bytes: AtomicU64,
    limit: AtomicU64,
    /// No lower.
    follow_up_limit: AtomicU64,
}

impl Default for Allowance {
    fn default() -> Self {
        Self { logged_bytes: 0.into(), limit: u64::MAX.into(), follow_up_limit: u64::MAX.into() }
    }
}

impl Allowance {
    pub(crate) fn spend(&self, bytes: usize) {
        self.logged_bytes.fetch_add(bytes as u64, Relaxed);
    }

    /// Since the process started.
    pub(crate) fn logged_bytes(&self) -> u64 {
        self.logged_bytes.load(Relaxed)
    }

    pub(crate) fn grant_until(&self, logged_bytes: u64, for_follow_ups: u64) {
        self.limit.store(logged_bytes, Relaxed);
        self.follow_up_limit.store(for_follow_ups, Relaxed);
    }

    /// Whether the call must be declined, if its key is new.
    pub(crate) fn bars(&self, look_up: &LookUp) -> bool {
        (look_up.is_for_new_work && self.is_spent())
            || (look_up.is_for_follow_ups && self.logged_bytes() >= self.follow_up_limit.load(Relaxed))
    }

    /// If so, only keys that are on record get through, and calls that end work.
    pub(crate) fn is_spent(&self) -> bool {
        self.logged_bytes() >= self.limit.load(Relaxed)
    }
}
