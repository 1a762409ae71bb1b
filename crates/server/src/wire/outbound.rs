//! Puts the core's replies into the public protocol.

use gavel_core::{
    AbortCause, Code, Decision, JobSpec, JobState, JobStatus, Key, Keyed, Refusal, Retries, Sequence, Status,
    TransactionStatus,
    handler::{Assignments, Reply},
    state::{Delivery, Dismissal, Dispatch, Step},
};
use gavel_proto::{self as proto, Problem, reply::Body, session_refused::Reason};

use super::traceparent;

/// How long a caller is told to wait after `overloaded`. A burst is often over by then.
const OVERLOADED_RETRY_AFTER_MS: u32 = 100;
/// The same after `shard_unavailable`. A shard must restart or work off its backlog, which takes longer.
const SHARD_UNAVAILABLE_RETRY_AFTER_MS: u32 = 500;

/// The replica that replies come from.
#[derive(Clone, Debug)]
pub struct Sender {
    pub cluster: String,
    pub replica: String,
}

impl Sender {
    pub fn reply(&self, reply: Reply) -> Body {
        let cluster = || self.cluster.clone();
        match reply {
            Reply::Obeyed => unreachable!("the public protocol has no orders on its streams"),
            Reply::Status { status: Status::Resolution(_), .. } => unreachable!("no key has a resolution's id"),
            Reply::Refused(why) => Body::Problem(problem(why)),
            Reply::Status { key, status: Status::Transaction(status), duplicate, .. } => {
                Body::Transaction(proto::Transaction { duplicate, ..transaction(&key, status) })
            }
            Reply::Status { key, status: Status::Job(status), duplicate, .. } => {
                Body::Job(proto::Job { duplicate, ..job(&key, status) })
            }
            Reply::Opened { epoch, session, serial, position, running, lease, wants_inventory, written_off } => {
                Body::SessionOpened(proto::SessionOpened {
                    cluster: cluster(),
                    epoch: epoch.0,
                    session: session.0,
                    serial,
                    position: position.0,
                    running: numbers(running),
                    lease_ms: lease.as_millis() as u64,
                    wants_inventory,
                    written_off: written_off.map(|number| number.0),
                })
            }
            Reply::Dismissed(why) => Body::SessionRefused(dismissal(why)),
            Reply::Deliveries { epoch, floor, items, .. } => Body::Deliveries(proto::Deliveries {
                cluster: cluster(),
                epoch: epoch.0,
                floor: floor.0,
                items: items.into_iter().map(delivery).collect(),
            }),
            Reply::Assignments(Assignments { epoch, session, dispatches, settled, revoked, .. }) => {
                Body::Assignments(proto::Assignments {
                    cluster: cluster(),
                    epoch: epoch.0,
                    session: session.0,
                    dispatches: dispatches.into_iter().map(dispatch).collect(),
                    settled: numbers(settled),
                    revoked: numbers(revoked),
                })
            }
        }
    }
}

fn numbers(sequence: Vec<Sequence>) -> Vec<u64> {
    sequence.into_iter().map(|number| number.0).collect()
}

pub(crate) fn problem(refusal: Refusal) -> Problem {
    let code = match refusal.code {
        Code::NoQuorum => proto::Code::NoQuorum,
        Code::Recovering => proto::Code::Recovering,
        Code::ShardUnavailable => proto::Code::ShardUnavailable,
        Code::Overloaded => proto::Code::Overloaded,
        Code::Conflict => proto::Code::Conflict,
        Code::OutcomeUnknown => proto::Code::OutcomeUnknown,
        Code::KeyReused => proto::Code::KeyReused,
        Code::KeyExpired | Code::Closed => proto::Code::KeyExpired,
        Code::NotFound => proto::Code::NotFound,
        Code::Invalid => proto::Code::Invalid,
        Code::Forbidden => proto::Code::Forbidden,
    };
    let retry_after_ms = match refusal.code {
        Code::Overloaded => OVERLOADED_RETRY_AFTER_MS,
        Code::ShardUnavailable => SHARD_UNAVAILABLE_RETRY_AFTER_MS,
        _ => 0,
    };
    Problem { retry_after_ms, ends_at_reopen: refusal.code == Code::Closed, ..Problem::new(code, refusal.detail) }
}

fn transaction(key: &str, status: TransactionStatus) -> proto::Transaction {
    let (state, abort_cause) = match status.decision {
        None => (proto::TransactionState::Pending, proto::AbortCause::Unspecified),
        Some(Decision::Commit) => (proto::TransactionState::Committed, proto::AbortCause::Unspecified),
        Some(Decision::Abort(cause)) => (
            proto::TransactionState::Aborted,
            match cause {
                AbortCause::Refused => proto::AbortCause::Refused,
                AbortCause::Restored => proto::AbortCause::Restored,
                AbortCause::TimedOut => proto::AbortCause::TimedOut,
                AbortCause::StaleAttempt => proto::AbortCause::StaleAttempt,
            },
        ),
    };
    let retryable = status.is_retryable();
    let parts = status.parts.into_iter().map(|(shard, vote)| proto::PartStatus {
        shard: shard.into(),
        vote: vote.map(|vote| proto::Vote {
            yes: vote.yes,
            detail: vote.detail.to_vec().into(),
            retryable: vote.retryable,
            truncated: vote.is_truncated(),
        }),
    });
    let jobs = if state == proto::TransactionState::Aborted { Vec::new() } else { status.jobs };
    proto::Transaction {
        key: key.into(),
        state: state.into(),
        epoch: status.epoch.0,
        duplicate: false,
        resent: false,
        applied: status.applied,
        abort_cause: abort_cause.into(),
        retryable,
        parts: parts.collect(),
        jobs: jobs.into_iter().map(Key::into_string).collect(),
    }
}

pub(crate) fn job(key: &str, status: JobStatus) -> proto::Job {
    let waits_for = if let JobState::Held(shards) = &status.state { &shards[..] } else { &[] };
    let waits_for = waits_for.iter().map(ToString::to_string).collect();
    let (state, result, spec) = match status.state {
        JobState::Waiting | JobState::Held(_) => (proto::JobState::Waiting, None, None),
        JobState::Running => (proto::JobState::Running, None, None),
        JobState::Succeeded(result) => (proto::JobState::Succeeded, Some(result), None),
        JobState::Cancelled => (proto::JobState::Cancelled, None, None),
        JobState::Failed(spec) => (proto::JobState::Failed, None, Some(spec)),
        JobState::Lost(spec) => (proto::JobState::Lost, None, Some(spec)),
    };
    proto::Job {
        key: key.into(),
        state: state.into(),
        queue: status.queue.into(),
        attempts: status.attempts,
        duplicate: false,
        resent: false,
        result: result.unwrap_or_default(),
        error: status.error.unwrap_or_default().into(),
        retry_of: status.retry_of.map(|key| key.into_string()).unwrap_or_default(),
        waits_for,
        spec: spec.map(|spec| Box::new(job_spec(*spec))),
    }
}

fn job_spec(Keyed { key, spec, .. }: Keyed<JobSpec>) -> proto::JobSpec {
    let (max_attempts, backoff) = match spec.retries {
        Retries::AtMostOnce => (1, None),
        Retries::UpTo { attempts, backoff } => (attempts, Some(backoff)),
    };
    proto::JobSpec {
        key: key.into_string(),
        queue: spec.queue.into(),
        payload: spec.payload,
        priority: spec.priority,
        delay_ms: spec.delay.as_millis() as u64,
        timeout_ms: spec.timeout.map(|timeout| timeout.as_millis() as u64),
        max_attempts: Some(max_attempts),
        backoff_ms: backoff.map(|backoff| backoff.as_millis() as u64),
        at_most_once: spec.retries == Retries::AtMostOnce,
        traceparent: String::new(),
    }
}

fn dismissal(why: Dismissal) -> proto::SessionRefused {
    let (reason, session, detail) = match why {
        Dismissal::Held(session) => (Reason::Held, session.0, "the name is held by another session".into()),
        Dismissal::Replaced => (Reason::Replaced, 0, "a later process has taken the name".into()),
        Dismissal::Challenged => (Reason::Challenged, 0, "another process has asked for the name".into()),
        Dismissal::Expired(session) => (Reason::Expired, session.0, "the session has ended".into()),
        Dismissal::Quarantined(detail) => (Reason::Quarantined, 0, detail),
    };
    proto::SessionRefused { reason: reason.into(), session, detail }
}

fn delivery(delivery: Delivery) -> proto::Delivery {
    let step = match delivery.step {
        Step::Prepare(payload) => proto::delivery::Step::Prepare(payload),
        Step::Skip => proto::delivery::Step::Skip(proto::delivery::Skip {}),
        Step::Commit => proto::delivery::Step::Commit(true),
        Step::Abort => proto::delivery::Step::Commit(false),
    };
    proto::Delivery {
        number: delivery.number.0,
        part: delivery.part.0,
        transaction_key: delivery.transaction.into_string(),
        step: Some(step),
        issued_at_ms: delivery.issued_at.0,
        vote_within_ms: delivery.vote_within.as_millis() as u64,
        traceparent: traceparent::format(delivery.trace.as_deref()),
    }
}

fn dispatch(dispatch: Dispatch) -> proto::Dispatch {
    let (job_key, retry_key) = match dispatch.first_job {
        Some(first) => (*first, dispatch.job),
        None => (dispatch.job, Key::new()),
    };
    proto::Dispatch {
        number: dispatch.number.0,
        job_key: job_key.into_string(),
        queue: dispatch.queue.into(),
        payload: dispatch.payload,
        attempt: dispatch.attempt,
        token: dispatch.token.0,
        traceparent: traceparent::format(dispatch.trace.as_deref()),
        retry_key: retry_key.into_string(),
    }
}
