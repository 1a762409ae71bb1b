//! What threads other than the applying one may know of the state.
//!
//! A view is always a little behind. It may steer, and spare the state some work, but the state judges every command itself.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use gavel_types::{
    ArchiveFormat, ClusterIdentity, Epoch, Few, Generation, Generations, Index, KeyId, Lineage, LogTime, Name, Record,
    ReplicaId, Roster, UnixMillis,
};

use crate::{Group, Reign, State, Versions, Wish, jobs::resolutions::has_forgotten, keys::imported_ids};

/// The state's outline after one entry. Each public field is what the [`State`] method of that name returned.
#[derive(Clone, Debug, Default)]
pub struct View {
    pub applied: Index,
    pub epoch: Epoch,
    pub time: LogTime,
    pub wall: UnixMillis,
    pub lineage: Lineage,
    pub identity: ClusterIdentity,
    pub archive_format: Option<ArchiveFormat>,
    pub next_timer: Option<LogTime>,
    pub has_due_work: bool,
    pub awaits_upgrade: bool,
    pub awaits_first_epoch: bool,
    pub needs_second_clock: bool,
    pub is_closed: bool,
    pub is_regrowing: bool,
    pub attempt_limit: Option<u32>,
    pub operations: u64,
    pub open_transactions: usize,
    pub undelivered_decisions: usize,
    pub open_jobs: usize,
    pub transaction_bytes: usize,
    pub job_bytes: usize,
    pub shelved_jobs: usize,
    pub shelf_bytes: u64,
    pub shard_count: usize,
    pub worker_count: usize,
    /// Only the last two.
    pub reigns: Few<Reign>,
    horizon: UnixMillis,
    failed_jobs_kept_from: UnixMillis,
    imported_through: Option<UnixMillis>,
    /// How many milliseconds a lost cluster's epochs were ahead of its time.
    lost_epochs_lead: u64,
    orders: Arc<Orders>,
}

/// The part that seldom changes, and that successive views share.
#[derive(Debug, Default)]
struct Orders {
    roster: Option<Roster>,
    wishes: BTreeMap<ReplicaId, Wish>,
    admitted: Generations,
    revoked: BTreeSet<Name>,
    versions: Versions,
}

impl State {
    /// Its cost does not grow with the open work. `earlier` is any earlier view of the same log, or the default.
    pub fn view(&self, earlier: &View) -> View {
        let reigns = self.reigns();
        // This spares each entry a hash.
        let has_same_identity = (earlier.lineage, earlier.archive_format) == (self.lineage(), self.archive_format());
        View {
            applied: self.applied(),
            epoch: self.epoch(),
            time: self.time(),
            wall: self.wall(),
            lineage: self.lineage(),
            identity: if has_same_identity { earlier.identity } else { self.identity() },
            archive_format: self.archive_format(),
            next_timer: self.next_timer(),
            has_due_work: self.has_due_work(),
            awaits_upgrade: self.awaits_upgrade(),
            awaits_first_epoch: self.awaits_first_epoch(),
            needs_second_clock: self.needs_second_clock(),
            is_closed: self.is_closed(),
            is_regrowing: self.is_regrowing(),
            attempt_limit: self.attempt_limit(),
            operations: self.operations(),
            open_transactions: self.open_transactions(),
            undelivered_decisions: self.undelivered_decisions(),
            open_jobs: self.open_jobs(),
            transaction_bytes: self.transaction_bytes(),
            job_bytes: self.job_bytes(),
            shelved_jobs: self.shelved_jobs(),
            shelf_bytes: self.shelf_bytes(),
            shard_count: self.shard_count(),
            worker_count: self.worker_count(),
            reigns: reigns[reigns.len().saturating_sub(2)..].into(),
            horizon: self.horizon(),
            failed_jobs_kept_from: self.failed_jobs_kept_from(),
            imported_through: self.head.imported_through,
            lost_epochs_lead: self.last_lost_epoch(UnixMillis(0)).0,
            orders: self.share_orders(&earlier.orders),
        }
    }

    fn share_orders(&self, earlier: &Arc<Orders>) -> Arc<Orders> {
        let is_same = earlier.roster.as_ref() == self.roster()
            && earlier.wishes == *self.wishes()
            && earlier.versions == self.versions()
            && earlier.admitted == self.head.admitted
            && earlier.revoked.len() == self.revoked().len();
        if is_same {
            return earlier.clone();
        }
        Arc::new(Orders {
            roster: self.roster().cloned(),
            wishes: self.wishes().clone(),
            admitted: self.head.admitted.clone(),
            revoked: self.revoked().clone(),
            versions: self.versions(),
        })
    }
}

impl View {
    pub fn group(&self) -> Group<'_> {
        Group { roster: self.orders.roster.as_ref(), wishes: &self.orders.wishes }
    }

    /// Whether the group, its versions, the admitted generations and the revoked tokens are as in an `earlier` view.
    pub fn has_same_orders(&self, earlier: &Self) -> bool {
        Arc::ptr_eq(&self.orders, &earlier.orders)
    }

    /// See [`State::admitted`].
    pub fn admitted(&self, replica: ReplicaId) -> Option<Generation> {
        self.orders.admitted.of(replica)
    }

    pub fn versions(&self) -> &Versions {
        &self.orders.versions
    }

    /// See [`State::revoked`].
    pub fn revoked(&self) -> &BTreeSet<Name> {
        &self.orders.revoked
    }

    /// See [`State::last_lost_epoch`].
    pub fn last_lost_epoch(&self, started: UnixMillis) -> Epoch {
        Epoch(started.0 + self.lost_epochs_lead)
    }

    /// See [`State::has_forgotten`].
    pub fn has_forgotten(&self, record: &Record) -> bool {
        has_forgotten(record, self.horizon, self.failed_jobs_kept_from)
    }

    pub fn has_imported_keys(&self) -> bool {
        self.imported_through.is_some()
    }

    /// See [`State::imported_ids`].
    pub fn imported_ids(&self, id: KeyId, key: &str) -> Vec<KeyId> {
        imported_ids(id, key, self.imported_through)
    }
}
