//! Read-only queries for operators. They run on the core's thread, so none may take longer as more work is open.

use std::{
    cmp::Reverse,
    collections::{BTreeSet, BinaryHeap},
    sync::Arc,
};

use gavel_types::{Decision, Epoch, Few, Key, KeyId, Kind, Name, Sequence, SessionId, Status, Token, UnixMillis};
use smol_str::SmolStr;

use super::{EncodedJob, Saved, ShardId, ShardSummary, State, collections::Row, transactions::PartRef};

/// How many of a shard's oldest parts are tried for one that waits for it, and not for another shard.
const PARTS_TRIED: usize = 8;

#[derive(Clone, Debug, PartialEq)]
pub struct OpenTransaction {
    pub key: Key,
    pub saved: Saved,
    pub decided: Option<(Decision, UnixMillis)>,
    /// After a restore, it may wait for a person instead.
    pub is_in_doubt: bool,
    /// The shards that owe it a vote or, once it is decided, an acknowledgement.
    pub waits_for: Few<Name>,
    pub id: KeyId,
}

/// What only the row of an open transaction or job can tell.
#[derive(Clone, Debug, PartialEq)]
pub struct Progress {
    pub status: Status,
    pub saved: Saved,
    /// See [`Times`](gavel_types::Times).
    pub underway: UnixMillis,
    pub waits_for: Awaited,
    /// Absent for a transaction.
    pub job: Option<EncodedJob>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Awaited {
    Shards(Few<Name>),
    /// The end of a delay or a backoff, or its `run_at`.
    Time(UnixMillis),
    /// The reopening of a restored cluster, and then this time.
    Reopening(UnixMillis),
    /// The end of earlier jobs that have this concurrency key.
    ConcurrencyKey(Key),
    QueuePaused,
    /// Its queue's `max_running` or `max_per_s`.
    QueueLimit,
    /// As many attempts run as the disks have room for the results of.
    DiskRoom,
    FreeSlot,
    /// The job has lost two workers, and needs one that runs few others or none.
    QuietWorker,
    /// A restore has left the transaction in doubt.
    Settlement,
    /// The end of an attempt. There is no worker if it has gone, and a transaction that would complete the job is undecided.
    Attempt(Option<Name>, Token),
}

#[derive(Clone, Debug)]
pub struct ShardReview {
    pub summary: ShardSummary,
    pub session: SessionId,
    /// Its reports prove that its fence is at least this.
    pub fence: Epoch,
    pub reported: Option<UnixMillis>,
    /// Since when a part has waited for it: the oldest, unless that is hidden among many that wait for other shards.
    pub owes_since: Option<UnixMillis>,
}

#[derive(Clone, Debug)]
pub struct WorkerReview {
    pub name: Name,
    pub session: SessionId,
    pub queues: Arc<[Name]>,
    pub slots: u32,
    pub running: usize,
    pub started: u64,
    pub succeeded: u64,
    /// Attempts that failed, timed out, or could not be started.
    pub failed: u64,
    pub last_error: Option<SmolStr>,
    /// The queues whose latest jobs have all failed on it.
    pub failing_queues: Vec<Name>,
}

impl State {
    /// Those saved by a given time that one shard, or any, has not applied. The oldest come first.
    ///
    /// Each shard's parts are in order of age already, so this merges their lists, and stops when its reader does.
    pub fn open_transactions_by_age(
        &self,
        shard: Option<&str>,
        saved_by: UnixMillis,
    ) -> impl Iterator<Item = OpenTransaction> {
        let rows = self.transactions.rows();
        let chosen = self.shard_ids().filter(|&id| shard.is_none_or(|name| self.shards.name(id) == name));
        let mut lists: Vec<_> =
            chosen.map(|id| self.shards.parts_from(id, Sequence(0)).map(|(_, part)| part)).collect();
        let entry = move |part: PartRef, list: usize| Reverse((rows[part.slot].serial(), part.slot, list));
        let mut heads: BinaryHeap<_> =
            lists.iter_mut().enumerate().filter_map(|(list, parts)| Some(entry(parts.next()?, list))).collect();
        let mut seen = BTreeSet::new();
        let merged = std::iter::from_fn(move || {
            let Reverse((_, slot, list)) = heads.pop()?;
            heads.extend(lists[list].next().map(|part| entry(part, list)));
            Some(slot)
        });
        let distinct = merged.filter(move |&slot| seen.insert(slot));
        distinct.map(|slot| self.review_transaction(slot)).take_while(move |open| open.saved.at <= saved_by)
    }

    fn shard_ids(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.shards.len()).map(ShardId)
    }

    pub fn progress(&self, id: KeyId) -> Option<Progress> {
        match id.kind() {
            Kind::Transaction => self.transaction_progress(id),
            Kind::Job => self.job_progress(id),
        }
    }

    /// Since when the first of some run of parts has waited for the shard, if bisection meets one. It does if the last
    /// part waits for it.
    fn bisect_owed_parts(&self, shard: ShardId) -> Option<UnixMillis> {
        let first_from = |number| self.shards.parts_from(shard, Sequence(number)).next();
        let mut low = first_from(0)?.0.0;
        let mut high = self.shards.last_part(shard)?.0;
        while low < high {
            let middle = low.midpoint(high);
            if self.transactions.owed_since(first_from(middle)?.1).is_some() {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        self.transactions.owed_since(first_from(low)?.1)
    }

    pub fn review_shards(&self) -> Vec<ShardReview> {
        let review = |(id, summary): (ShardId, ShardSummary)| {
            let mut first_parts = self.shards.parts_from(id, Sequence(0)).take(PARTS_TRIED);
            // Behind thousands that wait for a dead shard, those of a second dead one are a run at the end.
            let further_on = || self.bisect_owed_parts(id);
            let oldest = || first_parts.find_map(|(_, part)| self.transactions.owed_since(part)).or_else(further_on);
            let owes_since = (summary.parts > 0).then(oldest).flatten();
            let (fence, reported) = self.shards.heard(id);
            ShardReview { summary, session: self.shards.holder(id).session, fence, reported, owes_since }
        };
        self.shard_ids().zip(self.shards()).filter(|(_, summary)| !summary.is_removed).map(review).collect()
    }
}
