//! The state's rows at one entry: what a snapshot holds.

use std::{collections::BTreeMap, sync::Arc};

use gavel_types::{ArchiveFormat, ClusterVersion, Epoch, Name, Outline, Position, Record, Roster, Token, UnixMillis};
use serde::{Deserialize, Serialize};

use super::{
    Head, LivePages, State,
    collections::{Row, Table},
    jobs::{ConcurrencyRows, Job, OldJob, shelf::ShelfRows},
    keys::{KeyRows, OldKeyRows, RecentKeys},
    pools::{PendingChecks, PoolId},
    queues::QueueDetails,
    shards::{Shard, Shards},
    takes::{TakeRows, Takes},
    transactions::{OldTransaction, Transaction},
    workers::Worker,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Snapshot {
    /// The term of the replica that took it, which is no earlier than the term that committed it.
    pub term: Epoch,
    pub image: Image,
}

/// Cheap to take, and unaffected by later entries, so another thread can save it at leisure.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Image {
    pub(super) head: Head,
    keys: KeyRows,
    shards: Vec<Shard>,
    pools: Vec<Arc<[Name]>>,
    workers: Vec<Worker>,
    pending_checks: PendingChecks,
    queues: BTreeMap<Name, Token>,
    transactions: Table<Transaction>,
    jobs: Table<Job>,
    queue_details: BTreeMap<Name, QueueDetails>,
    concurrency: ConcurrencyRows,
    shelf: ShelfRows,
    /// Before the log's [`Upgrade`](super::Upgrade), this holds the work, and only the head is filled in beside it.
    #[serde(default)]
    pub(super) format4: Option<Arc<gavel_format4::state::Image>>,
    #[serde(default)]
    takes: TakeRows,
}

/// Format 4's image. Its fields are matched by name, and only its open work and its keys differ in more than added fields.
#[derive(Deserialize)]
pub(super) struct OldImage {
    head: Head,
    keys: OldKeyRows,
    shards: Vec<Shard>,
    pools: Vec<Arc<[Name]>>,
    workers: Vec<Worker>,
    pending_checks: PendingChecks,
    queues: BTreeMap<Name, Token>,
    transactions: Vec<OldTransaction>,
    jobs: Vec<OldJob>,
}

impl From<OldImage> for Image {
    fn from(old: OldImage) -> Self {
        let OldImage { head, keys, shards, pools, workers, pending_checks, queues, transactions, jobs } = old;
        let keys = keys.convert(head.applied.index, head.time);
        let transactions: Table<_> = transactions.into_iter().map(Transaction::from).collect();
        let unapplied = transactions.iter().flat_map(|(_, row)| row.enqueued_jobs()).collect();
        let jobs = jobs.into_iter().map(|job| job.convert(&unapplied)).collect();
        Self { head, keys, shards, pools, workers, pending_checks, queues, transactions, jobs, ..Self::default() }
    }
}

impl Image {
    /// The last entry that it reflects.
    pub fn position(&self) -> Position {
        self.head.applied
    }

    pub fn roster(&self) -> Option<&Roster> {
        self.head.roster.as_ref()
    }

    /// For a backup, whose roster no replica will go by.
    #[must_use]
    pub fn with_addresses(mut self, address_of: impl Fn(gavel_types::ReplicaId) -> Option<Name>) -> Self {
        for member in self.head.roster.iter_mut().flat_map(|roster| &mut roster.members) {
            member.address = address_of(member.id).unwrap_or_else(|| member.address.clone());
        }
        self
    }

    pub fn outline(&self) -> Outline<'_> {
        Outline {
            last: self.position(),
            epochs: &self.head.epochs,
            roster: self.roster(),
            admitted: &self.head.admitted,
        }
    }

    /// The cluster version that it is written in.
    pub fn version(&self) -> ClusterVersion {
        self.head.versions.current
    }

    pub fn wall(&self) -> UnixMillis {
        self.head.wall
    }

    pub fn horizon(&self) -> UnixMillis {
        self.head.retention.horizon()
    }

    pub fn archive_format(&self) -> Option<ArchiveFormat> {
        self.head.archive_format
    }

    pub fn live_pages(&self) -> LivePages {
        self.shelf.pages.clone()
    }

    /// See [`State::has_forgotten`].
    pub fn has_forgotten(&self, record: &Record) -> bool {
        self.head.has_forgotten(record)
    }

    /// A hash of all the work and the sessions that it holds. The passing of time alone does not change it.
    pub fn digest(&self) -> [u8; 32] {
        let mut transactions: Vec<_> = self.transactions.iter().map(|(_, row)| row).collect();
        transactions.sort_by_key(|transaction| transaction.serial());
        let mut jobs: Vec<_> = self.jobs.iter().map(|(_, row)| row).collect();
        jobs.sort_by_key(|job| job.serial());
        let Head {
            counters, roster, orders, restoration, recovering_shards, returned_shards, forgotten_shards, ..
        } = &self.head;
        let head = (counters, roster, orders, restoration, recovering_shards, returned_shards, forgotten_shards);
        let head = (head, &self.head.job_releases, &self.head.bulk_counts);
        let head = (head, &self.head.versions, &self.head.additions);
        let jobs = (jobs, &self.queue_details, self.concurrency.in_order(), &self.shelf.pages, &self.takes);
        let head = (head, &self.head.schedules, &self.head.removed_shards);
        let work = (head, &self.shards, &self.workers, &self.pending_checks, &self.queues, transactions, jobs);
        postcard::to_io(&work, blake3::Hasher::new()).expect("rows always encode").finalize().into()
    }
}

impl State {
    pub fn image(&self) -> Image {
        if let Some(frozen) = &self.format4 {
            return Image::of_format4(frozen.image());
        }
        Image {
            head: Head { additions: self.all_additions(), ..self.head.clone() },
            keys: self.keys.rows(),
            shards: self.shards.rows(),
            pools: self.workers.pools().rows(),
            workers: self.workers.rows(),
            pending_checks: self.workers.pools().pending_checks(&self.queues),
            queues: self.queues.rows(),
            transactions: self.transactions.rows().table().clone(),
            jobs: self.jobs.rows().table().clone(),
            queue_details: self.queues.details(),
            concurrency: self.jobs.concurrency.rows(),
            shelf: self.jobs.shelf.rows(),
            format4: None,
            takes: self.takes.rows(),
        }
    }

    pub fn restore(image: Image) -> Self {
        let Image { head, keys, shards, pools, workers, pending_checks, queues, transactions, jobs, format4, .. } =
            image;
        if let Some(image) = format4 {
            let frozen = gavel_format4::state::State::restore(Arc::unwrap_or_clone(image));
            return Self { head, format4: Some(Box::new(frozen)), ..Self::default() };
        }
        let shards = Shards::restore(shards, head.applied.epoch);
        let mut state = Self { head, keys: RecentKeys::restore(keys), shards, ..Self::default() };
        state.reign_id = state.head.reign_id();
        for queues in pools {
            state.workers.pools_mut().ensure(PoolId::of(&queues), queues, &mut state.queues);
        }
        for worker in workers {
            state.workers.add(worker);
        }
        state.takes = Takes::restore(image.takes);
        state.restore_additions();
        for (queue, served) in queues {
            state.queues.open(queue.as_str().into(), served);
        }
        state.restore_transactions(transactions);
        state.restore_jobs(jobs, image.concurrency, image.shelf);
        // Last, since rebuilding the indexes asks for checks of its own.
        state.workers.pools_mut().set_pending_checks(pending_checks, &mut state.queues);
        state.queues.restore_details(image.queue_details);
        state
    }
}
