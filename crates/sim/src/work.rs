//! What clients ask for. Every payload names the submission that it came from, so the referee can trace any effect.

use std::{fmt, time::Duration};

use gavel_core::{KeyId, Kind, derived_job_key};
use gavel_proto::{
    CancelJobRequest, GetJobRequest, GetTransactionRequest, JobSpec, JobWait, SubmitJobRequest,
    SubmitTransactionRequest, TransactionSpec, TransactionWait, request::Body,
};

pub(crate) const QUEUES: [&str; 2] = ["a", "b"];
/// That of the schedules' jobs, which no worker serves.
pub(crate) const TICK_QUEUE: &str = "ticks";
/// In a part's payload, this makes the shard vote no.
pub(crate) const REFUSE: &str = " refuse";
/// In a part's payload, this makes the shard give the longest detail that a vote may have.
pub(crate) const LONG_VOTE: &str = " long-vote";
/// In a job's payload, this makes each attempt take a second.
pub(crate) const SLOW: &str = " slow";
/// In a job's payload, this makes the first attempt fail with the longest error that a job may have.
pub(crate) const LONG_ERROR: &str = " long-error";
/// A hash that looks like a key from the past seems at least this old.
pub(crate) const HASHED_KEYS_AGE: Duration = Duration::from_secs(20 * 365 * 86_400);

/// One body sent under one key. Transactions' keys and jobs' keys never coincide here.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Origin {
    pub(crate) key: String,
    pub(crate) body: u32,
}

impl Origin {
    pub(crate) fn of(payload: &[u8]) -> Self {
        let mut words = str::from_utf8(payload).expect("payloads are text").split(' ');
        let (key, body) = words.next().zip(words.next()).expect("payloads start with their origin");
        Self { key: key.into(), body: body.parse().expect("a body has a number") }
    }
}

impl fmt::Display for Origin {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}", self.key, self.body)
    }
}

/// A client's request.
#[derive(Clone, Debug)]
pub enum Order {
    Transaction(TransactionSpec, TransactionWait),
    Job(JobSpec, JobWait),
    Read(Kind, String),
    Cancel(String),
}

impl Order {
    /// A transaction over the first two shards, which enqueues a job.
    pub fn transaction(key: &str) -> Self {
        let origin = Origin { key: key.into(), body: 0 };
        let parts =
            (0..2).fold(TransactionSpec::default(), |spec, n| spec.part(format!("shard-{n}"), format!("{origin} {n}")));
        let job = JobSpec::new(QUEUES[0], origin.to_string()).key(derived_job_key(key, 0).as_str());
        Self::Transaction(parts.key(key).job(job), TransactionWait::Decided)
    }

    /// The same, answered as soon as it is saved.
    pub fn saved(self) -> Self {
        if let Self::Transaction(spec, _) = self { Self::Transaction(spec, TransactionWait::Saved) } else { self }
    }

    pub fn job(key: &str) -> Self {
        Self::Job(JobSpec::new(QUEUES[0], Origin { key: key.into(), body: 0 }.to_string()).key(key), JobWait::Saved)
    }

    pub(crate) fn key(&self) -> &str {
        match self {
            Self::Transaction(TransactionSpec { key, .. }, _) | Self::Job(JobSpec { key, .. }, _) => key,
            Self::Read(_, key) | Self::Cancel(key) => key,
        }
    }

    pub(crate) fn key_id(&self) -> KeyId {
        let kind = match self {
            Self::Transaction(..) => Kind::Transaction,
            Self::Job(..) | Self::Cancel(_) => Kind::Job,
            Self::Read(kind, _) => *kind,
        };
        KeyId::new(kind, self.key())
    }

    /// Whether an undecided transaction can hold its job's key, or its attempt.
    pub(crate) fn may_conflict(&self) -> bool {
        match self {
            Self::Transaction(spec, _) => !spec.jobs.is_empty() || spec.completes.is_some(),
            _ => self.key().contains(".job-"),
        }
    }

    /// The same request, with any UUID that is its key in upper case.
    pub(crate) fn in_upper_case(mut self) -> Self {
        let keys = match &mut self {
            Self::Transaction(spec, _) => {
                Vec::from_iter(spec.jobs.iter_mut().map(|job| &mut job.key).chain([&mut spec.key]))
            }
            Self::Job(JobSpec { key, .. }, _) | Self::Read(_, key) | Self::Cancel(key) => vec![key],
        };
        for key in keys.into_iter().filter(|key| key.as_bytes().get(8) == Some(&b'-')) {
            key[..36].make_ascii_uppercase();
        }
        self
    }

    /// Which body it submits, if any.
    pub(crate) fn origin(&self) -> Option<Origin> {
        match self {
            Self::Transaction(spec, _) => Some(Origin::of(&spec.parts[0].payload)),
            Self::Job(spec, _) => Some(Origin::of(&spec.payload)),
            Self::Read(..) | Self::Cancel(_) => None,
        }
    }

    pub(crate) fn request(&self, wait: Duration) -> Body {
        let wait_ms = Some(wait.as_millis() as u64);
        match self.clone() {
            Self::Transaction(spec, wait) => Body::SubmitTransaction(SubmitTransactionRequest {
                transaction: Some(spec),
                wait: wait.into(),
                wait_ms,
            }),
            Self::Job(spec, wait) => Body::SubmitJob(SubmitJobRequest { job: Some(spec), wait: wait.into(), wait_ms }),
            Self::Read(Kind::Transaction, key) => {
                Body::GetTransaction(GetTransactionRequest { key, ..Default::default() })
            }
            Self::Read(Kind::Job, key) => Body::GetJob(GetJobRequest { key, ..Default::default() }),
            Self::Cancel(key) => Body::CancelJob(CancelJobRequest { key }),
        }
    }
}
