//! How many names the state holds at most. Callers choose names, and every replica keeps them, also across restarts.
//!
//! These are checked as entries are applied, since only there is the count exact. Changing one changes what a log means.

use std::time::Duration;

/// Workers' sessions, counting those that have ended and are not yet forgotten.
pub(super) const WORKER_SESSIONS: usize = 1 << 16;
/// The queues in all workers' lists together. Workers that have the same list count as one.
pub(super) const LISTED_QUEUES: usize = 1 << 17;
/// The queues that have jobs. The second half of them are only for queues that have workers.
pub(super) const QUEUES: usize = 1 << 16;
/// The queues that are paused or have limits.
pub(super) const LIMITED_QUEUES: usize = 1 << 14;
pub(super) const SHARDS: usize = 1 << 14;
/// A shard that has never had a delivery may be forgotten this long after its last claim, if its place is needed.
/// Otherwise one flood of names would keep every new shard out for good.
pub(super) const UNUSED_SHARD_KEPT_FOR: Duration = Duration::from_secs(600);
/// Likewise any other, this long after it was last heard from, if no open transaction names it.
pub(super) const SILENT_SHARD_KEPT_FOR: Duration = Duration::from_secs(30 * 86_400);
pub(super) const SILENT_SHARD_CHALLENGED_AFTER: Duration = Duration::from_secs(86_400);
/// The hashes under which forgotten shards' last numbers are kept.
pub(super) const SHARD_TOMBSTONES: u32 = 1 << 20;
/// The names of removed shards, which are refused for good.
pub(super) const REMOVED_SHARDS: usize = 1 << 16;
pub(super) const SCHEDULES: usize = 10_000;
/// How many deleted schedules are remembered, and how many requests that changed one.
pub(super) const SCHEDULE_CHANGES: usize = 4096;
/// How many of its own changes each schedule remembers besides.
pub(super) const CHANGES_OF_ONE_SCHEDULE: usize = 32;
/// How many earlier expressions of one schedule may still have ticks that are due.
pub(super) const EARLIER_EXPRESSIONS: usize = 16;
/// The takes that wait for a job, or hold one.
pub(super) const OPEN_TAKES: usize = 1 << 16;
/// From cluster version 6, each poller may have this many even beyond that, so that no other can keep it from its jobs.
pub(super) const ASSURED_TAKES: usize = 8;
/// The sessions of workers that poll. They leave the rest to workers that have streams.
pub(super) const POLLERS: usize = WORKER_SESSIONS / 2;
/// The queues that are polled under one name.
pub(super) const POLLED_QUEUES: usize = 256;
/// The endings of takes' attempts are remembered for this long, up to the first number, and after that up to the second.
pub(super) const ENDINGS_KEPT_FOR: Duration = Duration::from_secs(600);
pub(super) const RECENT_ENDINGS: usize = 1 << 18;
pub(super) const OLD_ENDINGS: usize = 1 << 14;
/// How many bulk changes' counts are remembered.
pub(super) const BULK_CHANGES: usize = 1024;
