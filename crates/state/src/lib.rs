//! The replicated state machine: open transactions and jobs, shards and workers.
//!
//! Applying an entry reads nothing but the entry and the state: no disk, clock or setting. Even decisions and the
//! choice of a worker for each job are made here, from votes and times in the log, so a new leader has nothing to
//! recover. Finished work leaves as [`Record`]s, and memory holds only what is open. A long backlog leaves too, as
//! [`Page`]s, and comes back through the log.
//!
//! What one entry can cost is bounded: see `budget`.
//!
//! Each component keeps rows, which go into an [`Image`], and indexes, which are rebuilt from the rows.
//!
//! Applying is kept quick by reading entries in place (`encoding`, `copy_out`), by flat containers (`collections`), and
//! by prefetching (`lookahead`). None of those holds a rule.

mod actors;
mod additions;
mod admission;
mod annals;
mod apply;
mod attempt_limit;
mod audit;
mod budget;
mod bulk_counts;
mod clock_steps;
mod collections;
mod command;
mod copy_out;
mod deadline;
mod effect;
mod encoding;
mod finished;
mod growth;
mod history;
mod image;
mod jobs;
mod keys;
pub mod leases;
mod limits;
mod lookahead;
mod orders;
mod parcel;
mod placement;
mod pools;
mod queue_names;
mod queues;
mod restoration;
mod retention;
mod schedules;
mod session;
mod shards;
mod survey;
mod takes;
mod transactions;
mod upgrade;
mod version;
mod view;
mod workers;

#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    sync::Arc,
};

use gavel_types::{
    ArchiveFormat, BootId, ClusterSettings, EPOCH_HISTORY, Entry, Epoch, Fingerprint, Generation, Generations, Index,
    Key, KeyId, Kind, LogTime, Milestone, Position, Record, ReplicaId, Roster, Sequence, SessionId, Status, Times,
    Token, UnixMillis,
};
use serde::{Deserialize, Serialize};

pub use actors::Act;
pub use annals::{Reign, Saved, Tally};
pub use bulk_counts::BulkId;
pub use command::*;
pub use deadline::COUNTED_OF_AN_OUTAGE;
pub use effect::*;
pub use finished::Finished;
pub use history::reign_named_by;
pub use image::{Image, Snapshot};
pub use jobs::{
    EncodedJob, JobCatalog, JobFilter, JobScan, ListedJob, RETURN_WITHIN, START_WITHIN, STOP_WITHIN,
    shelf::{LivePages, Page, ShelvedJob, Whereabouts},
};
pub use orders::{GROUP_IS_FULL, Group, Wish, revocations_in};
pub use parcel::{Parcel, ParcelWriter};
pub use pools::PoolId;
pub use queue_names::check_queue_name;
pub use queues::{Failures, QueueChange, QueueCounts, QueueLimits, QueueSummary};
pub use restoration::{KeyDigest, Restoration, RestorePlan, key_digest};
pub use schedules::{Schedule, ScheduleChange, Tick, TickKind};
pub use shards::{Context, Hindrance, Origin, Removal, RemovalMark, ShardSummary, Trouble, UnappliedPart};
pub use survey::*;
pub use takes::{AttemptReport, AttemptState, AttemptStatus, OfferId, Take, TakeId, TakeProgress};
pub use transactions::{Crowding, Doubt, Evidence};
pub use upgrade::{Upgrade, convert_record};
pub use version::{ProposedVersion, Versions};
pub use view::View;

/// Roughly what an open transaction or job takes in memory besides its payloads.
const ROW_BYTES: usize = 512;

/// The memory that a key takes outside its row.
fn key_bytes(key: impl AsRef<[u8]>) -> usize {
    let length = key.as_ref().len();
    if length > Key::new().inline_size() { length } else { 0 }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Head {
    applied: Position,
    /// The entries that opened the latest epochs, oldest first.
    epochs: Vec<Position>,
    time: LogTime,
    wall: UnixMillis,
    settings: ClusterSettings,
    retention: retention::Retention,
    /// If it has keys from format 4: no time in any of them is later than this.
    #[serde(default)]
    imported_through: Option<UnixMillis>,
    outages: deadline::Outages,
    admitted: Generations,
    roster: Option<Roster>,
    orders: orders::Orders,
    restoration: Option<Arc<Restoration>>,
    /// The shards whose recovery is due work, in the order in which it began.
    recovering_shards: VecDeque<ShardId>,
    /// Those whose quarantines have ended, with the prepares whose transactions have yet to be looked at again.
    returned_shards: BTreeMap<ShardId, Range<Sequence>>,
    forgotten_shards: shards::Tombstones,
    /// The horizon at the upgrade from format 4, which let failed jobs expire. Those that had are gone from some disks.
    #[serde(default)]
    failed_jobs_kept_from: UnixMillis,
    /// The transactions whose held jobs have yet to be released or lost, in order.
    #[serde(default)]
    job_releases: VecDeque<jobs::Release>,
    #[serde(default)]
    archive_format: Option<ArchiveFormat>,
    #[serde(default)]
    schedules: schedules::Schedules,
    #[serde(default)]
    removed_shards: shards::Removals,
    #[serde(default)]
    bulk_counts: bulk_counts::BulkCounts,
    #[serde(default)]
    versions: Versions,
    /// What later cluster versions add to the state. A field of its own would make earlier snapshots unreadable.
    #[serde(default)]
    additions: gavel_types::Tagged,
    #[serde(default)]
    clock_steps: clock_steps::ClockSteps,
    counters: Counters,
    annals: annals::Annals,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Counters {
    /// Transactions and jobs accepted. It also puts them in order.
    operations: u64,
    session: SessionId,
    token: Token,
}

#[derive(Debug, Default)]
pub struct State {
    head: Head,
    /// It follows from the head.
    reign_id: gavel_types::ReignId,
    keys: keys::RecentKeys,
    lost_keys: restoration::LostKeys,
    transactions: transactions::Transactions,
    shards: shards::Shards,
    jobs: jobs::Jobs,
    queues: queues::Queues,
    workers: workers::Workers,
    takes: takes::Takes,
    stops: jobs::Stops,
    lapses: jobs::Lapses,
    table: jobs::AttemptTable,
    /// What is left, in the entry being applied, for deciding transactions as their votes arrive.
    decision_budget: budget::Budget,
    /// No record that the entry being applied finishes expires before this. It is worked out for the first of them.
    earliest_expiry: Option<UnixMillis>,
    lookahead: lookahead::Lookahead,
    period: copy_out::Period,
    /// Jobs' results, on their way into records, which must not keep entries in memory.
    results: collections::Arena,
    /// Kept only for its allocation.
    turns: placement::Turns,
    out: Applied,
    /// Holds all the work, and applies the entries, until the log's [`Upgrade`].
    format4: Option<Box<gavel_format4::state::State>>,
}

/// An open transaction or job.
#[derive(Clone, Copy, Debug)]
pub struct Open {
    pub fingerprint: Fingerprint,
    pub milestone: Milestone,
}

impl State {
    /// Applies the next committed entry. Verdicts are kept only for parcels from `listener`.
    pub fn apply(&mut self, entry: &Entry, listener: BootId, out: &mut Applied) {
        self.upgrade_before(entry);
        std::mem::swap(&mut self.out, out);
        assert_eq!(entry.position.index, self.head.applied.index.next(), "entries are applied in order");
        match self.format4.take() {
            Some(frozen) => self.apply_format4(frozen, entry),
            None => self.apply_entry(entry, listener),
        }
        self.out.finished.through = entry.position.index;
        self.out.finished.format = self.archive_format();
        std::mem::swap(&mut self.out, out);
    }

    fn apply_entry(&mut self, entry: &Entry, listener: BootId) {
        let opens_epoch = entry.position.epoch > self.epoch();
        if self.awaits_first_epoch() {
            self.number_from_first_epoch(entry.position.epoch);
        }
        self.head.applied = entry.position;
        if opens_epoch {
            if self.head.epochs.len() == EPOCH_HISTORY {
                self.head.epochs.remove(0);
            }
            self.head.epochs.push(entry.position);
            self.shards.open_epoch(entry.position.epoch);
            self.out.effects.push(Effect::EpochOpened);
        } else if let Some(roster) = entry.roster() {
            self.take_roster(roster);
        } else if let Some(Upgrade(version)) = Upgrade::of(entry) {
            self.raise_version(version);
        } else {
            self.apply_batch(&entry.data, listener);
        }
    }

    /// Hands a finished transaction or job over to the disk.
    #[inline]
    fn finish(&mut self, id: KeyId, fingerprint: Fingerprint, status: Status, saved: Saved, underway: UnixMillis) {
        let finished_at = self.head.applied.index;
        let made = self.time_if_forgettable(id, saved.at).filter(|_| !self.head.keeps_for_good(&status));
        let Head { retention, time, wall, settings, .. } = &mut self.head;
        let expires = made.map(|made| {
            let note_finish = || retention.note_finish(*time, *wall, settings.key_retention);
            made.max(*self.earliest_expiry.get_or_insert_with(note_finish))
        });
        let times = Times { saved_in: saved.epoch, saved: saved.at, underway, finished: self.head.wall }.pack(expires);
        self.keys.note_finished(id, finished_at, self.head.time, self.head.settings.recent_keys);
        self.out.finished.push(id, Record { expires, finished_at, fingerprint, status, times });
    }

    fn next_operation(&mut self) -> u64 {
        self.head.counters.operations += 1;
        self.head.counters.operations
    }

    /// The newest epoch whose opening entry has been applied.
    pub fn epoch(&self) -> Epoch {
        self.head.applied.epoch
    }

    pub fn applied(&self) -> Index {
        self.head.applied.index
    }

    pub fn time(&self) -> LogTime {
        self.head.time
    }

    /// The cluster's time at the last entry.
    pub fn wall(&self) -> UnixMillis {
        self.head.wall
    }

    pub fn settings(&self) -> ClusterSettings {
        self.head.settings
    }

    pub fn archive_format(&self) -> Option<ArchiveFormat> {
        self.head.archive_format
    }

    pub fn operations(&self) -> u64 {
        self.head.counters.operations
    }

    /// The newest generation of `replica` that has been admitted.
    pub fn admitted(&self, replica: ReplicaId) -> Option<Generation> {
        self.head.admitted.of(replica)
    }

    /// When an entry is next needed for a deadline or a delay to take effect.
    pub fn next_timer(&self) -> Option<LogTime> {
        let stall_check = self.workers.pools().next_stall_check().filter(|_| !self.is_at_attempt_limit());
        [self.transactions.next_deadline(), self.next_job_timer(), stall_check]
            .into_iter()
            .flatten()
            .chain(self.takes.next_deadline())
            .chain(self.stops.next_timer())
            .chain(self.table.next_timer())
            .min()
    }

    pub fn open(&self, id: KeyId) -> Option<Open> {
        match id.kind() {
            Kind::Transaction => self.transactions.open(id),
            Kind::Job => self.jobs.open(id),
        }
    }

    /// The status of an open transaction or job.
    pub fn status(&self, id: KeyId) -> Option<Status> {
        match id.kind() {
            Kind::Transaction => self.transaction_status(id).map(Status::Transaction),
            Kind::Job => self.job_status(id).map(Status::Job),
        }
    }
}
