//! Builders for what clients and shards send.

use std::{
    mem,
    time::{Duration, SystemTime},
};

use bytes::Bytes;

use crate::{
    Completion, Inventory, JobSpec, Part, ShardReport, TransactionSpec, UpdateQueueRequest, Vote, inventory::Held,
    limits, shard_report::PartVote,
};

fn millis(duration: Duration) -> u64 {
    duration.as_millis().try_into().unwrap_or(u64::MAX)
}

/// What a builder stores for a key that was given but is empty, since an empty field means that none was given.
/// No cluster accepts it.
pub const EMPTY_KEY: &str = "\0";

fn given_key(key: String) -> String {
    if key.is_empty() { EMPTY_KEY.into() } else { key }
}

impl TransactionSpec {
    /// Sets the idempotency key. Without one, the client makes one for each call. An empty one is refused as invalid.
    pub fn key(self, key: impl Into<String>) -> Self {
        Self { key: given_key(key.into()), ..self }
    }

    /// Adds a part for `shard` to prepare.
    pub fn part(mut self, shard: impl Into<String>, payload: impl Into<Bytes>) -> Self {
        self.parts.push(Part { shard: shard.into(), payload: payload.into() });
        self
    }

    /// Enqueues `job` if and only if the transaction commits.
    pub fn job(mut self, job: JobSpec) -> Self {
        self.jobs.push(job);
        self
    }

    /// Completes a running attempt if and only if the transaction commits.
    pub fn completes(self, completion: Completion) -> Self {
        Self { completes: Some(completion), ..self }
    }

    /// Aborts unless every shard has voted within `timeout`.
    pub fn vote_timeout(self, timeout: Duration) -> Self {
        Self { vote_timeout_ms: Some(millis(timeout)), ..self }
    }

    /// Passes a W3C `traceparent` on to its shards and its jobs. A retry may have another, and an invalid one is ignored.
    pub fn traceparent(self, traceparent: impl Into<String>) -> Self {
        Self { traceparent: traceparent.into(), ..self }
    }
}

impl Inventory {
    /// Splits a shard's list into messages that fit in frames. There is always at least one.
    pub fn in_messages(highest: u64, held: &[Held]) -> Vec<Self> {
        let message = |piece: &[Held]| Self { highest, held: piece.into(), total: held.len() as u64 };
        let longest = held.iter().map(|held| held.context.len()).fold(limits::KEY_BYTES, usize::max);
        let pieces = held.chunks((limits::FRAME_TARGET_BYTES / longest).max(1));
        pieces.chain(held.is_empty().then_some(held)).map(message).collect()
    }
}

impl ShardReport {
    /// Splits a shard's answers into messages that fit in frames. With no answers, there are none.
    pub fn in_messages(position: u64, mut votes: Vec<PartVote>, mut applied: Vec<u64>) -> Vec<Self> {
        let mut reports = Vec::new();
        while !votes.is_empty() || !applied.is_empty() {
            reports.push(Self {
                position,
                votes: take_front(&mut votes, limits::FRAME_TARGET_BYTES / limits::DETAIL_BYTES),
                applied: take_front(&mut applied, limits::FRAME_TARGET_BYTES / size_of::<u64>()),
                ..Self::default()
            });
        }
        reports
    }
}

fn take_front<T>(items: &mut Vec<T>, most: usize) -> Vec<T> {
    if items.len() <= most { mem::take(items) } else { items.drain(..most).collect() }
}

impl JobSpec {
    pub fn new(queue: impl Into<String>, payload: impl Into<Bytes>) -> Self {
        Self { queue: queue.into(), payload: payload.into(), ..Self::default() }
    }

    /// Sets the idempotency key. Without one, the client makes one for each call. An empty one is refused as invalid.
    pub fn key(self, key: impl Into<String>) -> Self {
        Self { key: given_key(key.into()), ..self }
    }

    /// Within a queue, higher starts first. The default is 0.
    pub fn priority(self, priority: i32) -> Self {
        Self { priority, ..self }
    }

    /// Does not start until `delay` after it is saved.
    pub fn delay(self, delay: Duration) -> Self {
        Self { delay_ms: millis(delay), ..self }
    }

    /// Does not start before `time`, by the cluster's clock. It cannot go with a delay.
    pub fn run_at(self, time: SystemTime) -> Self {
        let since_1970 = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        Self { run_at_ms: Some(since_1970.as_nanos().div_ceil(1_000_000).try_into().unwrap_or(u64::MAX)), ..self }
    }

    /// Jobs that share `key`, in any queues, start in the order in which they were saved, at most `limit` at once.
    pub fn concurrency(self, key: impl Into<String>, limit: u32) -> Self {
        Self { concurrency_key: Some(key.into()), concurrency_limit: Some(limit), ..self }
    }

    /// Fails an attempt that runs for longer than `timeout`.
    pub fn timeout(self, timeout: Duration) -> Self {
        Self { timeout_ms: Some(millis(timeout)), ..self }
    }

    /// Makes up to `max_attempts`, waiting `backoff` after the first failure and twice as long after each later one.
    pub fn retries(self, max_attempts: u32, backoff: Duration) -> Self {
        Self { max_attempts: Some(max_attempts), backoff_ms: Some(millis(backoff)), ..self }
    }

    /// Never starts the job a second time. If its worker vanishes, it ends as lost.
    pub fn at_most_once(self) -> Self {
        Self { at_most_once: true, ..self }
    }

    /// Passes a W3C `traceparent` on to every attempt. Without one, a transaction's job has the transaction's.
    pub fn traceparent(self, traceparent: impl Into<String>) -> Self {
        Self { traceparent: traceparent.into(), ..self }
    }
}

impl UpdateQueueRequest {
    /// `None` leaves a setting as it is, and `Some(None)` lifts a limit.
    pub fn new(
        name: impl Into<String>,
        paused: Option<bool>,
        max_running: Option<Option<u32>>,
        max_per_s: Option<Option<f64>>,
    ) -> Self {
        Self {
            name: name.into(),
            paused,
            max_running: max_running.flatten(),
            max_per_s: max_per_s.flatten(),
            lift_max_running: max_running == Some(None),
            lift_max_per_s: max_per_s == Some(None),
        }
    }
}

impl Vote {
    /// A promise that the part can be committed, whatever happens. `result` is passed to the client.
    pub fn yes(result: impl Into<Bytes>) -> Self {
        Self { yes: true, detail: result.into(), ..Self::default() }
    }

    /// A refusal, which aborts the transaction. `reason` is passed to the client.
    pub fn no(reason: impl Into<String>) -> Self {
        Self { yes: false, detail: reason.into().into(), ..Self::default() }
    }

    /// A refusal whose cause will pass. It aborts the transaction too, and tells the client to try a new key.
    pub fn not_now(reason: impl Into<String>) -> Self {
        Self { retryable: true, ..Self::no(reason) }
    }

    /// Cuts a detail that is over the limit, and says so. What is kept is a copy, so that the rest is freed.
    pub fn within_limit(self) -> Self {
        if self.detail.len() <= limits::DETAIL_BYTES {
            return self;
        }
        Self { detail: Bytes::copy_from_slice(&self.detail[..limits::DETAIL_BYTES]), truncated: true, ..self }
    }
}

impl crate::ScheduleSpec {
    /// `cron` has five fields, or six with seconds first. The job must have no key.
    pub fn new(cron: impl Into<String>, job: JobSpec) -> Self {
        Self { cron: cron.into(), job: Some(job), ..Self::default() }
    }

    /// Reads the cron expression in this zone, such as `Europe/London`, and not in UTC.
    pub fn in_timezone(self, timezone: impl Into<String>) -> Self {
        Self { timezone: Some(timezone.into()), ..self }
    }
}

impl crate::ReportTroubleRequest {
    /// Cuts it to what the cluster keeps.
    pub fn within_limits(mut self) -> Self {
        self.waits.truncate(limits::TROUBLE_WAITS);
        for text in self.waits.iter_mut().map(|wait| &mut wait.reason).chain([&mut self.error]) {
            text.truncate(text.floor_char_boundary(limits::TROUBLE_BYTES));
        }
        self
    }
}
