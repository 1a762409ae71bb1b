//! Admission control: refuses new work that there is no room for.
//!
//! A handler asks first, which keeps most refused work out of the log. The state asks again as it applies the work,
//! since only there is everything counted that was on its way. So a limit is overshot by one submission at most.
//!
//! Memory is divided as a network switch divides its buffer (Choudhury and Hahne, 1998). Most is shared, and a queue or
//! a shard may hold only so much of what is still *free*, so that one which is stuck soon stops growing. The rest is
//! guaranteed in equal parts, so that any number which are stuck leave room for those that keep up.

use gavel_types::{Code, JobSpec, Keyed, Refusal, TransactionSpec};

use super::{State, jobs::submission_bytes, limits, transactions::voting_bytes};

impl State {
    pub fn admit_job(&self, job: &JobSpec) -> Result<(), Refusal> {
        self.check_restored()?;
        self.check_queue(job, false)
    }

    pub fn admit_transaction(&self, transaction: &TransactionSpec) -> Result<(), Refusal> {
        self.check_restored()?;
        if !transaction.parts.is_empty() {
            self.check_shards(transaction)?;
        }

        let completed = transaction.completes.as_deref().and_then(|completion| self.jobs.running(completion));
        if completed.is_some_and(|completed| leaves_queue_no_larger(completed, &transaction.jobs)) {
            return Ok(());
        }
        transaction.jobs.iter().try_for_each(|job| self.check_queue(&job.spec, completed.is_some()))
    }

    pub(super) fn check_restored(&self) -> Result<(), Refusal> {
        let detail = "the cluster has been restored, and waits for its other replicas; start them on empty directories";
        if self.is_regrowing() { Err(Refusal::new(Code::Recovering, detail)) } else { Ok(()) }
    }

    /// The last quarter is guaranteed.
    fn check_shards(&self, transaction: &TransactionSpec) -> Result<(), Refusal> {
        let limit = self.head.settings.backlog_bytes;
        let free = limit.saturating_sub(self.submitted_transaction_bytes());
        if free == 0 {
            return Err(Refusal::overloaded("too many transactions are waiting for their shards"));
        }
        let guaranteed = limit / 4 / self.shards.rows.len().max(1);
        let has_room = |held| (free > limit / 4 && held <= free / 2) || held + voting_bytes(transaction) <= guaranteed;

        let spans_shards = transaction.parts.windows(2).any(|pair| pair[0].shard != pair[1].shard);
        for shard in transaction.parts.iter().filter_map(|part| self.shard(&part.shard)) {
            let trouble = if shard.is_ahead {
                "is quarantined, because it holds work that the cluster has lost; see that shard's log"
            } else if shard.quarantined {
                "is quarantined, because its disk has lost what it acknowledged; see that shard's log"
            } else if spans_shards && self.is_shard_gone(&shard.name) {
                // The other shards would hold their locks until the vote timeout, for nothing.
                "has been silent since it let a transaction time out; check that it is running"
            } else if shard.parts == 0 && !has_room(0) {
                return Err(Refusal::overloaded("too many transactions are waiting for other shards"));
            } else if shard.parts >= self.head.settings.shard_backlog || !has_room(shard.bytes) {
                "has too many unfinished transactions; check that it is running and keeping up"
            } else {
                continue;
            };
            return Err(Refusal::new(Code::ShardUnavailable, format!("shard {:?} {trouble}", shard.name)));
        }
        Ok(())
    }

    /// The last quarter is only for queues that have workers. Half of it is for the jobs that running jobs enqueue as
    /// they finish, without which a full queue might never drain, and half is guaranteed.
    fn check_queue(&self, job: &JobSpec, is_follow_up: bool) -> Result<(), Refusal> {
        let queue = &job.queue;
        let is_served = self.workers.pools.serves(queue);
        let most_queues = if is_served { limits::QUEUES } else { limits::QUEUES / 2 };
        if self.queues.len() >= most_queues && !self.queues.contains(queue) {
            let what = format!("{most_queues} queues have jobs already, so there is no room for queue {queue:?}");
            return Err(Refusal::overloaded(&what));
        }

        let limit = self.head.settings.backlog_bytes;
        let free = limit.saturating_sub(self.job_bytes() + self.queues.reserved_bytes);
        let held = self.queue_bytes(queue);
        let is_within_share = free > limit / 4 && held < free;
        let has_room_to_follow_up = is_served && is_follow_up && free > limit / 8;
        let is_within_guarantee = is_served && free > 0 && held <= limit / 8 / self.workers.pools.served_queues();
        if is_within_share || has_room_to_follow_up || is_within_guarantee {
            return Ok(());
        }
        Err(Refusal::overloaded(&format!("too many jobs are waiting for workers on queue {queue:?}")))
    }
}

fn leaves_queue_no_larger(completed: &Keyed<JobSpec>, follow_ups: &[Keyed<JobSpec>]) -> bool {
    follow_ups.iter().all(|job| job.spec.queue == completed.spec.queue)
        && follow_ups.iter().map(submission_bytes).sum::<usize>() <= submission_bytes(completed)
}
