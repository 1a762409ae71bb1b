//! Admission control: refuses new work that there is no room for.
//!
//! A handler asks first, which keeps most refused work out of the log. The state asks again as it applies the work,
//! since only there is everything counted that was on its way. So a limit is overshot by one submission at most.
//!
//! Memory is divided as a network switch divides its buffer (Choudhury and Hahne, 1998). Most is shared, and a queue or
//! a shard may hold only so much of what is still *free*, so that one which is stuck soon stops growing. The rest is
//! guaranteed in equal parts, so that any number which are stuck leave room for those that keep up.
//! A job that waits for a transaction is charged to that transaction's shards, so that a dead one fills no queue.
//! The shelf is divided among queues in the same way: its room on disk, and the memory that its pages still take.

use gavel_types::{ClusterVersion, Code, JobSpec, Refusal, TransactionSpec};

use super::{
    ShardId, State,
    encoding::{Contents, JobView, Text},
    jobs::submission_bytes,
    limits,
    transactions::{PartShards, voting_bytes},
};

impl State {
    /// Why all new work is refused while [`Self::is_regrowing`].
    pub const REGROWING: &str =
        "the cluster has been restored, and waits for its other replicas; start them on empty directories";

    pub fn admit_job(&self, job: &JobSpec) -> Result<(), Refusal> {
        self.admit_to_queue(job.queue.as_str().into())
    }

    pub fn admit_transaction(&self, transaction: &TransactionSpec) -> Result<(), Refusal> {
        let names = transaction.parts.iter().map(|part| part.shard.as_str());
        let shards = PartShards::from_iter(names.filter_map(|name| self.shards.named(name)));
        self.admit(transaction, &shards)
    }

    pub(super) fn admit_to_queue(&self, queue: Text) -> Result<(), Refusal> {
        self.check_restored()?;
        self.check_queue(queue, false, &[])
    }

    /// `shards` are those of its parts, as far as they are known.
    pub(super) fn admit(&self, transaction: &impl Contents, shards: &[ShardId]) -> Result<(), Refusal> {
        self.check_restored()?;
        if transaction.payloads().next().is_some() {
            self.check_shards(transaction, shards)?;
        }

        let completed = transaction.completes().and_then(|completion| self.jobs.running(&completion));
        if completed.as_ref().is_some_and(|completed| leaves_queue_no_larger(completed, transaction)) {
            return Ok(());
        }
        transaction.jobs().try_for_each(|job| self.check_queue(job.queue, completed.is_some(), shards))
    }

    pub(super) fn check_restored(&self) -> Result<(), Refusal> {
        if self.is_regrowing() { Err(Refusal::new(Code::Recovering, Self::REGROWING)) } else { Ok(()) }
    }

    /// The last quarter is guaranteed.
    fn guaranteed_to_a_shard(&self) -> usize {
        self.head.settings.backlog_bytes / 4 / self.shards.len().max(1)
    }

    fn check_shards(&self, transaction: &impl Contents, shards: &[ShardId]) -> Result<(), Refusal> {
        let limit = self.head.settings.backlog_bytes;
        let free = limit.saturating_sub(self.submitted_transaction_bytes());
        if free == 0 {
            return Err(Refusal::overloaded("too many transactions are waiting for their shards"));
        }
        let has_room = |held| {
            (free > limit / 4 && held <= free / 2) || held + voting_bytes(transaction) <= self.guaranteed_to_a_shard()
        };

        let spans_shards = shards.windows(2).any(|pair| pair[0] != pair[1]);
        for &shard in shards {
            let (parts, bytes) = self.shards.owed(shard);
            let trouble = if self.shards.is_ahead(shard) {
                "is quarantined, because it holds work that the cluster has lost; see that shard's log"
            } else if self.shards.is_quarantined(shard) {
                self.check_not_removed(self.shards.name(shard))?;
                "is quarantined, because its disk has lost what it acknowledged; see that shard's log"
            } else if spans_shards && self.is_shard_gone(shard) {
                // The other shards would hold their locks until the vote timeout, for nothing.
                "has been silent since it let a transaction time out; check that it is running"
            } else if parts == 0 && !has_room(0) {
                return Err(Refusal::overloaded("too many transactions are waiting for other shards"));
            } else if parts >= self.head.settings.shard_backlog || !has_room(bytes) {
                "has too many unfinished transactions; check that it is running and keeping up"
            } else {
                continue;
            };
            return Err(Refusal::new(Code::ShardUnavailable, format!("shard {:?} {trouble}", self.shards.name(shard))));
        }
        Ok(())
    }

    /// The last quarter is only for queues that have workers. Half of it is for the jobs that running jobs enqueue as
    /// they finish, without which a full queue might never drain, and half is guaranteed.
    fn check_queue(&self, queue: Text, is_follow_up: bool, shards: &[ShardId]) -> Result<(), Refusal> {
        let id = self.queues.find(queue);
        let is_served = id.is_some_and(|id| !self.queues.pools(id).is_empty());
        let most_queues = if is_served { limits::QUEUES } else { limits::QUEUES / 2 };
        if self.queues.len() >= most_queues && !id.is_some_and(|id| self.queues.has_jobs(id)) {
            let what = format!("{most_queues} queues have jobs already, so there is no room for queue {queue:?}");
            return Err(Refusal::overloaded(&what));
        }

        let has_room = |limit: u64, used: u64, held: u64| {
            let free = limit.saturating_sub(used);
            let is_within_share = free > limit / 4 && held < free;
            let has_room_to_follow_up = is_served && is_follow_up && free > limit / 8;
            let guaranteed = || limit / 8 / self.workers.pools().served_queues() as u64;
            is_within_share || has_room_to_follow_up || (is_served && free > 0 && held <= guaranteed())
        };
        let memory = self.head.settings.backlog_bytes as u64;
        let (in_memory, in_queue) = if self.counts_transactions_jobs(shards) {
            (self.job_bytes() + self.queues.reserved_bytes(), id.map_or(0, |id| self.queues.bytes(id)))
        } else {
            (self.own_job_bytes(), id.map_or(0, |id| self.queues.own_bytes(id)))
        };
        let shelf = self.jobs.shelf.usage();
        let shelved = id.and_then(|id| self.queues.shelved(id)).map(|shelved| shelved.usage);

        // A shelf that has been turned off may still have pages, such as those of long delays.
        let disk = if self.head.settings.shelf_bytes == 0 { memory } else { self.head.settings.shelf_bytes };
        let setting = if shelved.is_some_and(|own| !has_room(disk, shelf.disk_bytes, own.disk_bytes)) {
            "--shelf-gib"
        } else if !has_room(memory, in_memory as u64, in_queue as u64)
            || shelved.is_some_and(|own| !has_room(memory, shelf.memory_bytes, own.memory_bytes))
        {
            "--backlog-mib"
        } else {
            return Ok(());
        };
        let what = if id.is_some_and(|id| self.queues.has_jobs(id)) {
            format!("too many jobs are waiting for workers on queue {queue:?}, which has used its share of {setting}")
        } else {
            format!("too many jobs are waiting on other queues, so {setting} leaves no room for queue {queue:?}")
        };
        Err(Refusal::overloaded(&what))
    }

    /// Whether the jobs that wait for transactions count against a new job that would wait for these shards. With no
    /// shelf to take them, those of shards that are behind could fill all memory as they commit.
    fn counts_transactions_jobs(&self, shards: &[ShardId]) -> bool {
        let is_behind = |&shard: &ShardId| self.shards.owed(shard).1 > self.guaranteed_to_a_shard();
        self.versions().current < ClusterVersion::SIXTH || (self.is_shelf_full() && shards.iter().any(is_behind))
    }

    /// Whether a queue that has no pages yet must stay in memory.
    pub(super) fn is_shelf_full(&self) -> bool {
        let (usage, settings) = (self.jobs.shelf.usage(), &self.head.settings);
        usage.disk_bytes >= settings.shelf_bytes || usage.memory_bytes >= settings.backlog_bytes as u64
    }
}

fn leaves_queue_no_larger(completed: &JobView, transaction: &impl Contents) -> bool {
    transaction.jobs().all(|job| job.queue == completed.queue)
        && transaction.jobs().map(|job| submission_bytes(&job)).sum::<usize>() <= submission_bytes(completed)
}
