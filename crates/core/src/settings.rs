//! What can be tuned. No setting affects a promise, and replicas need not agree on any.

use std::time::Duration;

use crate::Name;

#[derive(Clone, Debug)]
pub struct Settings {
    /// What people call this replica.
    pub name: Name,
    /// Where clients reach this replica, for the others to send them here.
    pub address: Name,
    /// How long a replica may be silent before the others act without it.
    pub failure_timeout: Duration,
    /// How long a worker may be silent before its jobs are taken away.
    pub worker_lease: Duration,
    /// How long a key that carries its time is remembered.
    pub key_retention: Duration,
    /// How many of the latest finished keys stay in memory, at least, to cover the time between a look-up and its entry.
    pub recent_keys: usize,
    /// How much log is applied between snapshots.
    pub snapshot_every_bytes: usize,
    /// A laggard copies a snapshot, although the log would do, if that spares it this many operations.
    pub shortcut_operations: u64,
    /// How much applied log stays in memory for followers that are slightly behind.
    pub log_cache_bytes: usize,
    /// The most unfinished parts that one shard may have.
    pub shard_backlog: usize,
    /// The memory that open transactions may take, and likewise open jobs.
    pub backlog_bytes: usize,
    /// The most requests that this replica works on at once.
    pub max_calls: usize,
    /// The most streams that may wait here while no replica serves. Operators must still be able to connect.
    pub most_waiting: usize,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            name: Name::default(),
            address: Name::default(),
            failure_timeout: Duration::from_millis(200),
            worker_lease: Duration::from_secs(4),
            key_retention: Duration::from_secs(24 * 3600),
            recent_keys: 100_000,
            snapshot_every_bytes: 128 << 20,
            shortcut_operations: 50_000,
            log_cache_bytes: 32 << 20,
            shard_backlog: 50_000,
            backlog_bytes: 512 << 20,
            max_calls: 100_000,
            most_waiting: 100_000,
        }
    }
}
