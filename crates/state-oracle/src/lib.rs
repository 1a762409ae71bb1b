//! The replicated state machine: open transactions and jobs, shards and workers.
//!
//! Applying an entry reads nothing but the entry and the state: no disk, clock or setting. Even decisions and the
//! choice of a worker for each job are made here, from votes and times in the log, so a new leader has nothing to
//! recover. Finished work leaves as [`Record`]s, and memory holds only what is open.
//!
//! What one entry can cost is bounded: see `budget`.
//!
//! Each component keeps rows, which go into an [`Image`], and indexes, which are rebuilt from the rows.

mod admission;
mod annals;
mod budget;
mod command;
mod deadline;
mod effect;
mod finished;
mod growth;
mod image;
mod jobs;
mod key_index;
mod keys;
pub mod leases;
mod limits;
mod orders;
mod parcel;
mod placement;
mod pools;
mod queues;
mod restoration;
mod retention;
mod session;
mod shards;
mod survey;
mod table;
mod transactions;
mod upgrade;
mod view;
mod workers;

mod comparison;
pub use comparison::transcode;

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    sync::Arc,
};

use gavel_types::{
    ArchiveFormat, BootId, ClusterSettings, Entry, Epoch, Fingerprint, Generation, Generations, Index, Key, KeyId,
    Kind, LogTime, Milestone, Position, Record, ReplicaId, Roster, Sequence, SessionId, Status, Times, Token,
    UnixMillis,
};
use serde::{Deserialize, Serialize};

pub use annals::{Reign, Saved, Tally};
pub use command::*;
pub use deadline::COUNTED_OF_AN_OUTAGE;
pub use effect::*;
pub use finished::Finished;
pub use image::{Image, Snapshot};
pub use orders::{Group, Wish};
pub use parcel::{Parcel, ParcelWriter};
pub use queues::{QueueCounts, QueueSummary};
pub use restoration::{Restoration, RestorePlan};
pub use shards::ShardSummary;
pub use survey::*;
pub use transactions::{Doubt, Evidence};
pub use upgrade::{Upgrade, convert_record};
pub use view::View;

/// How many epochs' openings are remembered. The log cannot be sent to a follower from before the oldest.
const EPOCH_HISTORY: usize = 1024;
/// Roughly what an open transaction or job takes in memory besides its payloads.
const ROW_BYTES: usize = 512;

/// The memory that a key takes outside its row.
fn key_bytes(key: &Key) -> usize {
    if key.spilled() { key.len() } else { 0 }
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
    keys: keys::Keys,
    transactions: transactions::Transactions,
    shards: shards::Shards,
    jobs: jobs::Jobs,
    queues: queues::Queues,
    workers: workers::Workers,
    /// What is left, in the entry being applied, for deciding transactions as their votes arrive.
    decision_budget: budget::Budget,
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
            self.skip_lost_sessions(entry.position.epoch);
        }
        self.head.applied = entry.position;
        if opens_epoch {
            if self.head.epochs.len() == EPOCH_HISTORY {
                self.head.epochs.remove(0);
            }
            self.head.epochs.push(entry.position);
            self.shards.epoch = entry.position.epoch;
            self.out.effects.push(Effect::EpochOpened);
        } else if let Some(roster) = entry.roster() {
            self.take_roster(roster);
        } else if !Upgrade::is(entry) {
            self.apply_batch(Batch::decode(&entry.data).expect("a committed entry is readable"), listener);
        }
    }

    fn apply_batch(&mut self, batch: Batch, listener: BootId) {
        let before = self.head.time;
        self.head.time = before.max(batch.time);
        self.head.wall = batch.wall;
        self.head.annals.note_batch(self.epoch(), batch.wall);
        for directive in batch.directives {
            self.obey(directive, before);
        }
        self.head.retention.advance(before, self.head.time, batch.wall, self.head.settings.key_retention);

        self.watch_idle_shards();
        self.decision_budget = budget::Budget::new(self.head.settings.steps_per_entry);
        for parcel in batch.parcels {
            self.out.steps += parcel.steps as usize;
            let commands = parcel.commands().map(|command| command.expect("a committed parcel is readable"));
            let verdicts = commands.map(|command| self.execute(command));
            if parcel.origin == listener {
                let verdicts = verdicts.collect();
                self.out.verdicts.push((parcel.number, verdicts));
            } else {
                verdicts.for_each(drop);
            }
        }
        self.out.steps += self.decision_budget.spent();

        self.skip_lost_tokens();
        self.do_due_work();
        self.send_challenges();
    }

    fn obey(&mut self, directive: Directive, last_entry: LogTime) {
        match directive {
            Directive::RestartDeadlines => self.head.outages.note(last_entry, self.head.time),
            Directive::Configure(settings) => self.head.settings = settings,
            Directive::Admit(replica, generation) => _ = self.head.admitted.raise(replica, generation),
            Directive::ExpireWorker(session) => {
                self.head.annals.tally.workers_lost += u64::from(self.workers.holder(session).is_some());
                self.end_worker(session, Dismissal::Expired(session));
            }
            Directive::MissWorker(session, overdue) => self.miss_worker(session, overdue),
            Directive::HearWorker(session) => self.hear_worker(session),
            Directive::Introduce(leader) => self.head.annals.crown(self.epoch(), leader, self.head.wall),
            Directive::FormatArchive(secret, version) => {
                let (since, import_horizon) = (self.applied(), self.head.failed_jobs_kept_from);
                self.head.archive_format.get_or_insert(ArchiveFormat { since, secret, version, import_horizon });
            }
        }
    }

    fn execute(&mut self, command: Command) -> Verdict {
        match command {
            Command::Begin(transaction, check) => return self.begin(transaction, check, None),
            Command::BeginFor(transaction, check, workers) => return self.begin(transaction, check, Some(&workers)),
            Command::Enqueue(job, check) => return self.enqueue(job, check),
            Command::Retry(job, resolution, check) => return self.retry(job, *resolution, check),
            Command::Resolve(resolution, check) => return self.resolve(*resolution, check),
            Command::OpenShard(open) => return self.open_shard(open),
            Command::OpenWorker(open) => return self.open_worker(open),
            Command::Order(order) => return self.take_order(order),
            Command::Cancel(job) => return self.cancel(job),
            Command::Barrier => {}
            Command::ShardReport(shard, session, report) => self.take_shard_report(shard, session, report),
            Command::Inventory(shard, session, inventory) => return self.take_inventory(shard, session, inventory),
            Command::WorkerReport(session, report) => self.take_worker_report(session, report),
            Command::DetachWorker(session, serial) => self.detach_worker(session, serial),
        }
        Verdict::Done
    }

    /// Hands a finished transaction or job over to the disk.
    fn finish(&mut self, id: KeyId, fingerprint: Fingerprint, status: Status, saved: Saved, underway: UnixMillis) {
        let finished_at = self.head.applied.index;
        let made = self.time_if_forgettable(id, saved.at);
        let Head { retention, time, wall, settings, .. } = &mut self.head;
        let made = made.filter(|_| !status.is_dead_letter());
        let expires = made.map(|made| retention.note_finish(made, *time, *wall, settings.key_retention));
        let times = Times { saved_in: saved.epoch, saved: saved.at, underway, finished: self.head.wall }.pack(expires);
        self.keys.note_finished(id, finished_at, self.head.settings.recent_keys);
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
        [self.transactions.next_deadline(), self.jobs.next_timer(), self.workers.pools.next_stall_check()]
            .into_iter()
            .flatten()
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
