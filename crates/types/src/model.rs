//! What clients submit, and what becomes of it.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::{
    Detail, Epoch, Fingerprint, Fingerprinted, Index, Key, KeyId, Kind, PackedTimes, Resolution, Times, Token,
    UnixMillis,
};

/// The name of a shard, worker or queue.
pub type Name = SmolStr;

/// One name or, if it ends in `*`, every name that starts with the rest.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Names(pub Name);

impl Names {
    pub fn include(&self, name: &str) -> bool {
        self.0.strip_suffix('*').map_or(self.0 == name, |start| name.starts_with(start))
    }
}

/// The queues that a token is limited to.
#[derive(Clone, Debug, PartialEq)]
pub struct QueueScope(pub Vec<Names>);

impl QueueScope {
    pub fn includes(&self, queue: &str) -> bool {
        self.0.iter().any(|names| names.include(queue))
    }

    /// The refusal does not name the queue, which may be that of somebody else's job.
    pub fn check(&self, queue: &str) -> Result<(), Refusal> {
        if self.includes(queue) { Ok(()) } else { Err(self.refusal()) }
    }

    pub fn refusal(&self) -> Refusal {
        let own = Vec::from_iter(self.0.iter().map(|names| names.0.as_str())).join(", ");
        Refusal::new(
            Code::Forbidden,
            format!("this token is limited to the queues {own}; use one that covers this call"),
        )
    }
}

/// A list that usually has one or two items, and then needs no allocation. On a busy replica, each allocation that is
/// followed later costs a cache miss, and those are what limit its rate.
pub type Few<T> = smallvec::SmallVec<[T; 2]>;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TransactionSpec {
    pub parts: Few<PartSpec>,
    pub jobs: Vec<Keyed<JobSpec>>,
    pub completes: Option<Box<Completion>>,
    pub vote_timeout: Duration,
    /// Set if its parts are branches. From cluster version 7 on.
    #[serde(default)]
    pub branch: Option<Box<crate::BranchName>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PartSpec {
    pub shard: Name,
    pub payload: Bytes,
}

/// The attempt that a transaction completes if it commits.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Completion {
    pub job: KeyId,
    pub token: Token,
    pub result: Bytes,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobSpec {
    pub queue: Name,
    pub payload: Bytes,
    pub priority: i32,
    pub delay: Duration,
    pub timeout: Option<Duration>,
    pub retries: Retries,
    pub retry_of: Option<Box<Key>>,
    /// The job does not start before this time on the cluster's wall clock. It takes the place of `delay`.
    #[serde(default)]
    pub run_at: Option<UnixMillis>,
    #[serde(default)]
    pub concurrency: Option<Box<Concurrency>>,
    /// See [`job_options`](crate::job_options). A further field here would make stored jobs unreadable.
    #[serde(default)]
    pub options: crate::Tagged,
}

/// Jobs that share a `key`, on any queue, start in the order saved, each once fewer than its `limit` hold the key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Concurrency {
    pub key: Key,
    pub limit: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Retries {
    AtMostOnce,
    UpTo { attempts: u32, backoff: Duration },
}

/// A submission with its digests, which are computed once, off the replica's thread.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Keyed<T> {
    pub key: Key,
    pub id: KeyId,
    pub fingerprint: Fingerprint,
    pub spec: T,
    pub trace: Option<Box<Trace>>,
}

/// The trace that a submission is part of. It is passed on to shards and workers, and forgotten when the work finishes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Trace {
    pub id: [u8; 16],
    pub parent: [u8; 8],
    pub flags: u8,
}

impl<T: Fingerprinted> Keyed<T> {
    pub fn new(kind: Kind, key: Key, spec: T) -> Self {
        Self { id: KeyId::new(kind, &key), fingerprint: spec.fingerprint(), key, spec, trace: None }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Vote {
    pub yes: bool,
    /// The shard's result or reason.
    pub detail: Detail,
    /// With a no: the cause will pass.
    #[serde(default)]
    pub retryable: bool,
    /// Whether the shard cut the detail short. Absent if its library is too old to say.
    #[serde(default)]
    pub truncated: Option<bool>,
}

impl Vote {
    /// The longest detail. The host refuses a longer one.
    pub const DETAIL_BYTES: usize = 4 << 10;

    pub fn new(yes: bool, detail: Detail) -> Self {
        Self { yes, detail, retryable: false, truncated: None }
    }

    /// Unless the shard has said, a detail that fills the limit was almost certainly longer.
    pub fn is_truncated(&self) -> bool {
        self.truncated.unwrap_or(self.detail.len() == Self::DETAIL_BYTES)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Decision {
    Commit,
    Abort(AbortCause),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AbortCause {
    Refused,
    TimedOut,
    StaleAttempt,
    Restored,
    Operator,
    ShardRemoved,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TransactionStatus {
    pub decision: Option<Decision>,
    /// When it was decided or, until then, begun.
    pub epoch: Epoch,
    pub applied: bool,
    /// Each part's shard, and its vote if that came before the decision.
    pub parts: Few<(Name, Option<Vote>)>,
    pub jobs: Vec<Key>,
    /// A bit for each committed part whose shard was removed before it had applied it. With any, `applied` stays false.
    #[serde(default)]
    pub written_off: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum JobState {
    Waiting,
    Running,
    Succeeded(Bytes),
    Cancelled,
    /// Keeps the job, so that a person can examine and retry it.
    Failed(Box<Keyed<JobSpec>>),
    Lost(Box<Keyed<JobSpec>>),
    /// It waits for these shards to apply the commit that enqueued it.
    Held(Few<Name>),
}

impl JobState {
    /// The job as it was submitted, if it has failed or is lost.
    pub fn dead_letter(&self) -> Option<&Keyed<JobSpec>> {
        if let Self::Failed(job) | Self::Lost(job) = self { Some(job) } else { None }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobStatus {
    pub state: JobState,
    pub queue: Name,
    pub attempts: u32,
    pub error: Option<SmolStr>,
    pub retry_of: Option<Box<Key>>,
    /// Those of its latest attempts. A record keeps them only for a failed or lost job, and a plain read leaves them out.
    #[serde(default)]
    pub errors: Box<[AttemptError]>,
    /// Set while it is waiting, so no record has it.
    #[serde(skip)]
    pub wait: Option<Wait>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AttemptError {
    pub attempt: u32,
    pub at: UnixMillis,
    /// Only its start.
    pub error: SmolStr,
}

impl AttemptError {
    pub fn bytes(&self) -> usize {
        /// Admission counts this, so it must not depend on the machine.
        const OWN_BYTES: usize = 40;
        OWN_BYTES + self.error.len()
    }
}

/// What keeps a job from starting.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Wait {
    Worker,
    Time(UnixMillis),
    ConcurrencyKey,
    Pause,
    Limit,
    Shards,
    Reopening(UnixMillis),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Status {
    Transaction(TransactionStatus),
    Job(JobStatus),
    Resolution(Box<Resolution>),
}

/// How far a transaction or job has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Milestone {
    Saved,
    /// A transaction is decided; a job has been started.
    Underway,
    /// A transaction is applied by every shard; a job is in a final state.
    Finished,
}

/// All that is remembered of a finished transaction or job. It never changes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// It is forgotten when the horizon passes this. First, so that storage can read it alone.
    pub expires: Option<UnixMillis>,
    pub finished_at: Index,
    pub fingerprint: Fingerprint,
    pub status: Status,
    pub times: PackedTimes,
}

impl Status {
    /// Whether it is that of a failed or lost job. Such a record is the only sign of work that was not done, or whose
    /// effect is unknown, so it never expires.
    pub fn is_dead_letter(&self) -> bool {
        matches!(self, Self::Job(job) if job.state.dead_letter().is_some())
    }

    /// About how much memory it holds besides its own.
    pub fn bytes(&self) -> usize {
        match self {
            Self::Transaction(status) => {
                TransactionStatus::bytes_of(status.parts.iter().map(|(shard, vote)| (shard, vote)), &status.jobs)
            }
            Self::Job(JobStatus { state, error, errors, .. }) => {
                let contents = match state {
                    JobState::Succeeded(result) => result.len(),
                    JobState::Failed(job) | JobState::Lost(job) => job.spec.payload.len(),
                    _ => 0,
                };
                contents
                    + error.as_ref().map_or(0, SmolStr::len)
                    + errors.iter().map(AttemptError::bytes).sum::<usize>()
            }
            Self::Resolution(_) => size_of::<Resolution>(),
        }
    }
}

impl TransactionStatus {
    /// Whether it is aborted, and the same work may succeed under a new key.
    pub fn is_retryable(&self) -> bool {
        let mut votes = self.parts.iter().flat_map(|(_, vote)| vote);
        match self.decision {
            Some(Decision::Abort(AbortCause::Refused)) => votes.all(|vote| vote.yes || vote.retryable),
            Some(Decision::Abort(AbortCause::TimedOut | AbortCause::Restored | AbortCause::Operator)) => true,
            Some(Decision::Abort(AbortCause::ShardRemoved)) => false,
            // An attempt that has been superseded never becomes current again.
            Some(Decision::Abort(AbortCause::StaleAttempt) | Decision::Commit) | None => false,
        }
    }

    pub fn bytes_of<'a>(parts: impl Iterator<Item = (&'a Name, &'a Option<Vote>)>, jobs: &[Key]) -> usize {
        let part = |(shard, vote): (&Name, &Option<Vote>)| {
            size_of::<(Name, Option<Vote>)>() + shard.len() + vote.as_ref().map_or(0, |vote| vote.detail.len())
        };
        parts.map(part).chain(jobs.iter().map(|key| size_of::<Key>() + key.len())).sum()
    }
}

impl Record {
    pub fn times(&self) -> Times {
        self.times.unpack(self.expires)
    }

    pub fn has_expired(&self, horizon: UnixMillis) -> bool {
        self.forgotten_at().is_some_and(|expires| expires < horizon)
    }

    /// Its expiry, unless that is one which format 4 gave to a failed job.
    pub fn forgotten_at(&self) -> Option<UnixMillis> {
        self.expires.filter(|_| !self.status.is_dead_letter())
    }
}

/// Why a request failed, and what to do about it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Refusal {
    pub code: Code,
    pub detail: String,
}

impl Refusal {
    pub fn new(code: Code, detail: impl Into<String>) -> Self {
        Self { code, detail: detail.into() }
    }

    pub fn overloaded(what: &str) -> Self {
        Self::new(Code::Overloaded, format!("{what}; try again shortly, and send less"))
    }

    /// Whatever the earlier job's body, it cannot wait for this transaction, and may have run already.
    pub fn job_key_taken(key: &str) -> Self {
        let detail = format!(
            "a job with the key {key:?} is on record already, so this transaction cannot enqueue it and was not saved. \
             That job stands and may have taken effect; read it before using a new key. Leave the job out if that one \
             will do"
        );
        Self::new(Code::KeyReused, detail)
    }

    pub fn key_reused(key: &str) -> Self {
        let detail = format!(
            "key {key:?} is on record for a different request, so this one was not saved. The first request stands \
             and may have taken effect; read it before using a new key"
        );
        Self::new(Code::KeyReused, detail)
    }

    pub fn key_expired(key: &str) -> Self {
        let detail = format!(
            "key {key:?} is older than the retention period, or than the reopening after a restore; it may have run once, \
             and was not run now. Look for its effect before using a new key. If it is new, this machine's clock is \
             slow, or the replicas' clocks are fast"
        );
        Self::new(Code::KeyExpired, detail)
    }

    pub fn closed(key: &str) -> Self {
        let detail = format!(
            "the cluster has been restored from a backup that lacks key {key:?}, so it may have run once, and was not \
             run now. Look for its effect. Keys that are new are taken again after `gavel cluster reopen`"
        );
        Self::new(Code::Closed, detail)
    }

    pub fn key_of_another_lineage(key: &str) -> Self {
        let detail = format!(
            "key {key:?}, or a job's key that came with it, was first sent on the other side of a restore from a \
             backup; it may have run once, and was not run now. Look for its effect before using a new key"
        );
        Self::new(Code::KeyExpired, detail)
    }
}

/// The codes of the public protocol that a replica's core can give.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Code {
    NoQuorum,
    Recovering,
    ShardUnavailable,
    Overloaded,
    Conflict,
    OutcomeUnknown,
    KeyReused,
    KeyExpired,
    /// A `key_expired` that holds only until a restored cluster is reopened.
    Closed,
    NotFound,
    Invalid,
    Forbidden,
    AttemptSuperseded,
}
