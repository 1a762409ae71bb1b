//! What can be tuned. Replicas may be started with different settings: those that they must agree on are the
//! [`ClusterSettings`], which each leader writes to the log.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{ClusterVersion, Name, Secret};

#[derive(Clone, Debug)]
pub struct Settings {
    /// What people call this replica.
    pub name: Name,
    /// Where clients reach this replica, for the others to send them here.
    pub address: Name,
    /// The zone that this replica is in. Empty if it has none.
    pub zone: Name,
    /// The zones that should have the leader, best first.
    pub leader_zones: Vec<Name>,
    /// Becomes the cluster's secret if this replica is the first to lead.
    pub secret: Secret,
    /// The newest cluster version that this replica supports. Only the simulator sets it.
    pub newest_version: ClusterVersion,
    /// How long a leader may be silent before the others replace it, at least. It grows while heartbeats come late.
    pub failure_timeout: Duration,
    /// How long a worker may be silent before its jobs are taken away.
    pub worker_lease: Duration,
    /// The least that a lease lasts after a gateway or a replica has failed. The SDKs need it to find another gateway.
    pub failover_lease: Duration,
    /// How long a key that carries its time is remembered.
    pub key_retention: Duration,
    /// How far a new key's time may be ahead of the cluster's, and still count. Reopening after a restore waits this out.
    pub key_lead: Duration,
    /// Keys stay in memory for 2 s after they finish, to cover the time between a look-up and its entry, but only about
    /// this many. Each takes 16 bytes, and 8 in a snapshot.
    pub recent_keys: usize,
    /// How many steps each kind of due work may take in one entry, a step being about a microsecond. At least 1.
    pub steps_per_entry: usize,
    /// How much log is applied between snapshots.
    pub snapshot_every_bytes: usize,
    /// A laggard copies a snapshot, although the log would do, if that spares it this many operations.
    pub shortcut_operations: u64,
    /// The most applied log that stays in memory for followers that are slightly behind.
    pub log_cache_bytes: usize,
    /// The most unfinished parts that one shard may have.
    pub shard_backlog: usize,
    /// The memory that open transactions may take, and likewise open jobs, and what is kept of shelved ones.
    pub backlog_bytes: usize,
    /// The room on disk for waiting jobs that do not fit in memory: the *shelf*. With 0, all jobs stay in memory.
    pub shelf_bytes: u64,
    /// Jobs are shelved once they take this much memory, or a quarter of `backlog_bytes` if that is less.
    pub hot_job_bytes: usize,
    /// The most jobs in a page of the shelf, from 1 to 128.
    pub page_jobs: usize,
    /// The most requests that this replica works on at once.
    pub max_calls: usize,
    /// The most streams that all the replicas' own gateways together let in.
    pub max_embedded_streams: u32,
    /// How much of their calls all gateways together may have on its way to the log through this replica. It must
    /// cover what arrives during one commit; whatever is beyond that only waits here, where it cannot be shed.
    /// At high rates the window grows beyond this.
    pub window_bytes: usize,
}

/// The settings that applying an entry depends on. They are the leader's, from its first batch on.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterSettings {
    /// The lease of each worker session that starts from now on.
    pub worker_lease: Duration,
    pub key_retention: Duration,
    pub key_lead: Duration,
    pub recent_keys: usize,
    pub steps_per_entry: usize,
    /// The memory that open jobs' errors may take before further ones are shortened.
    pub job_error_bytes: usize,
    pub shard_backlog: usize,
    pub backlog_bytes: usize,
    #[serde(default)]
    pub shelf_bytes: u64,
    #[serde(default)]
    pub hot_job_bytes: usize,
    #[serde(default)]
    pub page_jobs: usize,
}

impl From<&Settings> for ClusterSettings {
    fn from(settings: &Settings) -> Self {
        Self {
            worker_lease: settings.worker_lease,
            key_retention: settings.key_retention,
            key_lead: settings.key_lead,
            recent_keys: settings.recent_keys,
            steps_per_entry: settings.steps_per_entry,
            job_error_bytes: settings.backlog_bytes / 8,
            shard_backlog: settings.shard_backlog,
            backlog_bytes: settings.backlog_bytes,
            shelf_bytes: settings.shelf_bytes,
            hot_job_bytes: settings.hot_job_bytes,
            page_jobs: settings.page_jobs,
        }
    }
}

impl ClusterSettings {
    /// How far the cluster's time may be from the median of the replicas' clocks.
    pub fn clock_tolerance(&self) -> Duration {
        self.key_lead / 10
    }

    /// How long a restored cluster runs before it can be reopened. By then the time in every key that the lost cluster
    /// took for a timed one is past, although the time of each cluster may be off by the tolerance.
    pub fn wait_before_reopening(&self) -> Duration {
        self.key_lead + 2 * self.clock_tolerance()
    }
}

impl Default for ClusterSettings {
    fn default() -> Self {
        Self::from(&Settings::default())
    }
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            name: Name::default(),
            address: Name::default(),
            zone: Name::default(),
            leader_zones: Vec::new(),
            secret: Secret::default(),
            newest_version: ClusterVersion::NEWEST,
            failure_timeout: Duration::from_millis(50),
            worker_lease: Duration::from_secs(4),
            failover_lease: Duration::from_secs(4),
            key_retention: Duration::from_secs(24 * 3600),
            key_lead: Duration::from_secs(10),
            recent_keys: 4_000_000,
            steps_per_entry: 4096,
            snapshot_every_bytes: 128 << 20,
            shortcut_operations: 50_000,
            log_cache_bytes: 256 << 20,
            shard_backlog: 50_000,
            backlog_bytes: 512 << 20,
            shelf_bytes: 0,
            hot_job_bytes: 128 << 20,
            page_jobs: 128,
            max_calls: 100_000,
            max_embedded_streams: 1024,
            window_bytes: 4 << 20,
        }
    }
}
