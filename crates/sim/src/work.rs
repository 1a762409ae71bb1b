//! What clients ask for. Every payload names the submission that it came from, so the referee can trace any effect.

use std::{fmt, time::Duration};

use gavel_core::{Kind, derived_job_key};
use gavel_proto::{
    CancelJobRequest, Completion, GetJobRequest, GetTransactionRequest, JobSpec, JobWait, SubmitJobRequest,
    SubmitTransactionRequest, TransactionSpec, TransactionWait, request::Body,
};

use crate::{
    env::{Env, ms},
    machine::WALL_AT_START,
};

pub(crate) const QUEUES: [&str; 2] = ["a", "b"];
/// In a part's payload, this makes the shard vote no.
pub(crate) const REFUSE: &str = " refuse";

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

    /// New work, or something to do with earlier work, most often recent.
    pub(crate) fn draw(env: &mut Env) -> Self {
        let earlier = env.referee.keys.submissions.len();
        let reach = [2, 8, earlier][env.random.usize(..3)].min(earlier);
        if reach == 0 || env.chance(0.5) {
            let origin = new_origin(env);
            return if env.random.bool() { draw_transaction(&origin, None, env) } else { draw_job_order(&origin, env) };
        }
        let earlier = env.referee.keys.submissions[earlier - 1 - env.random.usize(..reach)].clone();
        let changed = Origin { key: earlier.key().into(), body: env.random.u32(1..) };
        match (env.random.u8(..10), earlier) {
            (0..4, same) => same,
            (4, Self::Job(..)) => draw_job_order(&changed, env),
            (4, _) => draw_transaction(&changed, None, env),
            (5, Self::Job(..)) => Self::Cancel(changed.key),
            // Competes for the key of that transaction's job.
            (5, Self::Transaction(spec, _)) if !spec.jobs.is_empty() => {
                draw_job_order(&Origin { key: spec.jobs[0].key.clone(), ..changed }, env)
            }
            (_, Self::Job(..)) => Self::Read(Kind::Job, changed.key),
            (_, _) => Self::Read(Kind::Transaction, changed.key),
        }
    }

    pub(crate) fn completing(completion: Completion, env: &mut Env) -> Self {
        draw_transaction(&new_origin(env), Some(completion), env)
    }
}

fn new_origin(env: &mut Env) -> Origin {
    let (time, unique) = (WALL_AT_START + env.now.as_millis() as u64, env.random.u64(..1 << 48));
    let timed = format!("{:08x}-{:04x}-7000-8000-{unique:012x}", time >> 16, time & 0xffff);
    Origin { key: if env.random.bool() { timed } else { format!("key-{unique:x}") }, body: 0 }
}

fn draw_transaction(origin: &Origin, completes: Option<Completion>, env: &mut Env) -> Order {
    let mut spec = TransactionSpec { completes, ..TransactionSpec::default().key(&origin.key) };
    for part in 0..env.random.usize(1..=3) {
        let refuse = if env.chance(0.05) { REFUSE } else { "" };
        spec =
            spec.part(format!("shard-{}", env.random.usize(..env.profile.shards)), format!("{origin} {part}{refuse}"));
    }
    // A job that is completed by a transaction does not start a chain of them.
    if spec.completes.is_none() && env.chance(0.3) {
        spec = spec.job(draw_job(origin, env).key(derived_job_key(&origin.key, 0).as_str()));
    }
    if env.chance(0.2) {
        spec = spec.vote_timeout(ms(env.random.u64(1..500)));
    }
    let waits = [TransactionWait::Saved, TransactionWait::Decided, TransactionWait::Applied];
    Order::Transaction(spec, waits[env.random.usize(..3)])
}

fn draw_job_order(origin: &Origin, env: &mut Env) -> Order {
    let wait = [JobWait::Saved, JobWait::Started, JobWait::Finished][env.random.usize(..3)];
    Order::Job(draw_job(origin, env).key(&origin.key), wait)
}

fn draw_job(origin: &Origin, env: &mut Env) -> JobSpec {
    let mut job = JobSpec::new(QUEUES[env.random.usize(..2)], origin.to_string()).priority(env.random.i32(-1..=1));
    if env.chance(0.2) {
        job = job.delay(env.up_to(ms(1500)));
    }
    if env.chance(0.2) {
        job = job.timeout(ms(env.random.u64(1..500)));
    }
    if env.chance(0.3) { job.at_most_once() } else { job.retries(env.random.u32(1..=4), ms(50)) }
}
