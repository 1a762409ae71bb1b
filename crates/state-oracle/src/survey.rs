//! Read-only queries for operators. They run on the core's thread, so none may take longer as more work is open.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, BinaryHeap},
    sync::Arc,
};

use gavel_types::{Decision, Epoch, Few, Key, KeyId, Kind, Name, Sequence, SessionId, Status, Token, UnixMillis};
use smol_str::SmolStr;

use super::{
    Saved, ShardId, ShardSummary, State, jobs,
    transactions::{self, PartRef, Transaction},
};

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
}

/// What only the row of an open transaction or job can tell.
#[derive(Clone, Debug, PartialEq)]
pub struct Progress {
    pub status: Status,
    pub saved: Saved,
    /// See [`Times`](gavel_types::Times).
    pub underway: UnixMillis,
    pub waits_for: Awaited,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Awaited {
    Shards(Few<Name>),
    /// The end of a delay or a backoff.
    Time(UnixMillis),
    /// The reopening of a restored cluster, and then this time.
    Reopening(UnixMillis),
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

impl Transaction {
    fn decided(&self) -> Option<(Decision, UnixMillis)> {
        if let transactions::Phase::Decided(decision, at) = self.phase { Some((decision, at)) } else { None }
    }

    fn is_in_doubt(&self) -> bool {
        matches!(self.phase, transactions::Phase::InDoubt(_))
    }

    /// When it began to wait for what it waits for now.
    pub(super) fn waits_since(&self) -> UnixMillis {
        self.decided().map_or(self.saved.at, |(_, at)| at)
    }
}

/// The first of some run of parts that fit, if bisection meets one. It does if the last part fits.
fn bisect(parts: &BTreeMap<Sequence, PartRef>, fits: impl Fn(PartRef) -> bool) -> Option<PartRef> {
    let first_from = |number| parts.range(Sequence(number)..).next().map(|(_, &part)| part);
    let mut low = parts.first_key_value()?.0.0;
    let mut high = parts.last_key_value()?.0.0;
    while low < high {
        let middle = low.midpoint(high);
        if fits(first_from(middle)?) {
            high = middle;
        } else {
            low = middle + 1;
        }
    }
    first_from(low)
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
        let rows = &self.transactions.rows;
        let chosen = self.shard_ids().filter(|&id| shard.is_none_or(|name| self.shards.name(id) == name));
        let mut lists: Vec<_> = chosen.map(|id| self.shards.parts(id).values().copied()).collect();
        let entry = move |part: PartRef, list: usize| Reverse((rows[part.slot].serial, part.slot, list));
        let mut heads: BinaryHeap<_> =
            lists.iter_mut().enumerate().filter_map(|(list, parts)| Some(entry(parts.next()?, list))).collect();
        let mut seen = BTreeSet::new();
        let merged = std::iter::from_fn(move || {
            let Reverse((_, slot, list)) = heads.pop()?;
            heads.extend(lists[list].next().map(|part| entry(part, list)));
            Some(slot)
        });
        let distinct = merged.filter(move |&slot| seen.insert(slot));
        distinct.map(|slot| &rows[slot]).take_while(move |row| row.saved.at <= saved_by).map(|row| OpenTransaction {
            key: row.key.clone(),
            saved: row.saved,
            decided: row.decided(),
            is_in_doubt: row.is_in_doubt(),
            waits_for: self.awaited_shards(row),
        })
    }

    fn shard_ids(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.shards.rows.len()).map(ShardId)
    }

    fn awaited_shards(&self, transaction: &Transaction) -> Few<Name> {
        let is_voting = matches!(transaction.phase, transactions::Phase::Voting(_));
        let parts = transaction.parts.iter();
        let owed = parts.filter(|part| part.is_owed() || (is_voting && self.shards.is_suspect(part.shard)));
        let mut names: Few<_> = owed.map(|part| self.shards.name(part.shard).clone()).collect();
        names.sort_unstable();
        names.dedup();
        names
    }

    /// None once the transaction has been applied.
    pub(super) fn shards_awaited_by(&self, transaction: KeyId) -> Few<Name> {
        let slot = self.transactions.by_key.get(&transaction);
        slot.map(|&slot| self.awaited_shards(&self.transactions.rows[slot])).unwrap_or_default()
    }

    pub fn progress(&self, id: KeyId) -> Option<Progress> {
        let status = self.status(id)?;
        if id.kind() == Kind::Transaction {
            let row = &self.transactions.rows[self.transactions.by_key[&id]];
            let waits_for =
                if row.is_in_doubt() { Awaited::Settlement } else { Awaited::Shards(self.awaited_shards(row)) };
            return Some(Progress { status, saved: row.saved, underway: row.waits_since(), waits_for });
        }
        let row = &self.jobs.rows[self.jobs.by_key[&id]];
        let waits_for = match &row.phase {
            jobs::Phase::Delayed { until } => match self.due_after_reopening(row.serial) {
                Some(due) => Awaited::Reopening(due),
                None => Awaited::Time(self.wall() + until.since(self.time())),
            },
            jobs::Phase::Held { transaction, .. } => Awaited::Shards(self.shards_awaited_by(*transaction)),
            jobs::Phase::Ready if row.company_limit().is_some() => Awaited::QuietWorker,
            jobs::Phase::Ready => Awaited::FreeSlot,
            jobs::Phase::Running(attempt) => Awaited::Attempt(self.worker_name(attempt.worker).cloned(), attempt.token),
        };
        Some(Progress { status, saved: row.saved, underway: row.started, waits_for })
    }

    pub fn review_shards(&self) -> Vec<ShardReview> {
        let owed_since = |at: PartRef| {
            let transaction = &self.transactions.rows[at.slot];
            transaction.parts[usize::from(at.position)].is_owed().then(|| transaction.waits_since())
        };
        let review = |(id, summary): (ShardId, ShardSummary)| {
            let parts = self.shards.parts(id);
            // Behind thousands that wait for a dead shard, those of a second dead one are a run at the end.
            let further_on = || bisect(parts, |at| owed_since(at).is_some()).and_then(owed_since);
            let oldest = || parts.values().copied().take(PARTS_TRIED).find_map(owed_since).or_else(further_on);
            let owes_since = (summary.parts > 0).then(oldest).flatten();
            let heard = self.shards.rows[id.0].heard;
            ShardReview {
                summary,
                session: self.shards.holder(id).session,
                fence: heard.fence,
                reported: heard.at,
                owes_since,
            }
        };
        self.shard_ids().zip(self.shards()).map(review).collect()
    }
}
