//! Puts the core's replies into the public protocol.
//!
//! The usual ones are written straight from the core's types. The numbers are those of their fields in `proto/`.

use bytes::{Bytes, BytesMut};
use gavel_core::{
    AbortCause, Code, Decision, JobSpec, JobState, JobStatus, Key, Keyed, Refusal, Retries, Sequence, Status,
    TransactionStatus, UnixMillis, Wait,
    handler::{Assignments, Reply},
    state::{AttemptState, Delivery, Dismissal, Dispatch, Step},
};
use gavel_proto::{self as proto, Problem, reply::Body, session_refused::Reason};
use prost::Message;

use super::{traceparent, writer::Writer};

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
    /// A [`proto::Reply`], which takes its room from `buffer`.
    pub(super) fn encode(&self, id: u64, reply: &Reply, buffer: &mut BytesMut) -> Bytes {
        Writer::write(buffer, |out| {
            out.number(1, id);
            self.write_body(out, reply);
        })
    }

    pub fn reply(&self, reply: Reply) -> Body {
        read_back::<proto::Reply>(|out| self.write_body(out, &reply)).body.expect("one was written")
    }

    fn write_body(&self, out: &mut Writer, reply: &Reply) {
        match reply {
            Reply::Obeyed => unreachable!("the public protocol has no orders on its streams"),
            Reply::Status { status: Status::Resolution(_), .. } => unreachable!("no key has a resolution's id"),
            Reply::Refused(why) => out.built(4, &problem(why.clone())),
            Reply::Status { key, status: Status::Transaction(status), duplicate, .. } => {
                out.message(5, |out| write_transaction(out, key, status, *duplicate));
            }
            Reply::Status { key, status: Status::Job(status), retried_as, duplicate, .. } => {
                out.message(6, |out| write_job(out, key, status, retried_as.as_deref(), *duplicate));
            }
            Reply::Opened {
                epoch,
                session,
                serial,
                position,
                running,
                stop,
                invites_to_end_attempts,
                lease,
                wants_inventory,
                written_off,
            } => {
                let opened = proto::SessionOpened {
                    cluster: self.cluster.clone(),
                    epoch: epoch.0,
                    session: session.0,
                    serial: *serial,
                    position: position.0,
                    running: numbers(running).collect(),
                    lease_ms: lease.as_millis() as u64,
                    wants_inventory: *wants_inventory,
                    written_off: written_off.map(|number| number.0),
                    stop: numbers(stop).collect(),
                    invites_to_end_attempts: *invites_to_end_attempts,
                };
                out.built(7, &opened);
            }
            Reply::Vouch => out.message(15, |_| {}),
            Reply::Taken(epoch, attempt) => out.message(15, |out| {
                out.number(1, epoch.0);
                if let Some((dispatch, lease)) = attempt {
                    out.message(2, |out| write_taken(out, dispatch));
                    out.number(3, lease.as_millis() as u64);
                }
            }),
            Reply::Reported { epoch, key, token, status } => out.message(16, |out| {
                out.text(1, key);
                out.number(2, token.0);
                out.number(3, status.attempt);
                out.number(4, epoch.0);
                out.number(5, state_after(status.state) as u64);
                out.number(6, status.duplicate);
            }),
            Reply::Dismissed(why) => out.built(8, &dismissal(why.clone())),
            Reply::Deliveries { epoch, floor, items, .. } => out.message(9, |out| {
                out.text(1, &self.cluster);
                out.number(2, epoch.0);
                out.number(3, floor.0);
                items.iter().for_each(|item| out.message(4, |out| write_delivery(out, item)));
            }),
            Reply::Assignments(Assignments {
                epoch,
                session,
                dispatches,
                settled,
                revoked,
                stop,
                invites_to_end_attempts,
                has_more: _,
            }) => {
                out.message(10, |out| {
                    out.text(1, &self.cluster);
                    out.number(2, epoch.0);
                    out.number(3, session.0);
                    dispatches.iter().for_each(|item| out.message(4, |out| write_assigned(out, item)));
                    out.numbers(5, numbers(settled));
                    out.numbers(6, numbers(revoked));
                    out.numbers(7, numbers(stop));
                    out.number(8, *invites_to_end_attempts);
                });
            }
        }
    }
}

fn state_after(attempt: AttemptState) -> proto::JobState {
    match attempt {
        AttemptState::Running => proto::JobState::Running,
        AttemptState::Succeeded => proto::JobState::Succeeded,
        AttemptState::Failed => proto::JobState::Failed,
        AttemptState::Waiting => proto::JobState::Waiting,
    }
}

fn read_back<T: Message + Default>(fields: impl FnOnce(&mut Writer)) -> T {
    T::decode(Writer::write(&mut BytesMut::new(), fields)).expect("what was just written can be read")
}

fn numbers(sequence: &[Sequence]) -> impl ExactSizeIterator<Item = u64> {
    sequence.iter().map(|number| number.0)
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
        Code::AttemptSuperseded => proto::Code::AttemptSuperseded,
    };
    let retry_after_ms = match refusal.code {
        Code::Overloaded => OVERLOADED_RETRY_AFTER_MS,
        Code::ShardUnavailable => SHARD_UNAVAILABLE_RETRY_AFTER_MS,
        _ => 0,
    };
    Problem { retry_after_ms, ends_at_reopen: refusal.code == Code::Closed, ..Problem::new(code, refusal.detail) }
}

fn write_transaction(out: &mut Writer, key: &str, status: &TransactionStatus, duplicate: bool) {
    let (state, abort_cause) = match status.decision {
        None => (proto::TransactionState::Pending, proto::AbortCause::Unspecified),
        Some(Decision::Commit) => (proto::TransactionState::Committed, proto::AbortCause::Unspecified),
        Some(Decision::Abort(cause)) => (
            proto::TransactionState::Aborted,
            match cause {
                AbortCause::Refused => proto::AbortCause::Refused,
                AbortCause::Restored => proto::AbortCause::Restored,
                AbortCause::Operator => proto::AbortCause::Operator,
                AbortCause::ShardRemoved => proto::AbortCause::ShardRemoved,
                AbortCause::TimedOut => proto::AbortCause::TimedOut,
                AbortCause::StaleAttempt => proto::AbortCause::StaleAttempt,
            },
        ),
    };
    out.text(1, key);
    out.number(2, state as u64);
    out.number(3, status.epoch.0);
    out.number(4, duplicate);
    out.number(5, status.applied);
    out.number(6, abort_cause as u64);
    for (position, (shard, vote)) in status.parts.iter().enumerate() {
        out.message(7, |out| {
            out.text(1, shard);
            out.number(20, status.written_off >> position & 1);
            let Some(vote) = vote else { return };
            out.message(2, |out| {
                out.number(1, vote.yes);
                out.bytes(2, &vote.detail);
                out.number(3, vote.retryable);
                out.number(4, vote.is_truncated());
            });
        });
    }
    if state != proto::TransactionState::Aborted {
        status.jobs.iter().for_each(|job| out.present_bytes(8, job.as_bytes()));
    }
    out.number(10, status.is_retryable());
}

pub(crate) fn job(key: &str, status: JobStatus) -> proto::Job {
    read_back(|out| write_job(out, key, &status, None, false))
}

fn write_job(out: &mut Writer, key: &str, status: &JobStatus, retried_as: Option<&Key>, duplicate: bool) {
    let state = match status.state {
        JobState::Waiting | JobState::Held(_) => proto::JobState::Waiting,
        JobState::Running => proto::JobState::Running,
        JobState::Succeeded(_) => proto::JobState::Succeeded,
        JobState::Cancelled => proto::JobState::Cancelled,
        JobState::Failed(_) => proto::JobState::Failed,
        JobState::Lost(_) => proto::JobState::Lost,
    };
    out.text(1, key);
    out.number(2, state as u64);
    out.text(3, &status.queue);
    out.number(4, status.attempts);
    out.number(5, duplicate);
    let result = if let JobState::Succeeded(result) = &status.state { &result[..] } else { &[] };
    out.bytes(6, result);
    status.error.iter().for_each(|error| out.text(7, error));
    status.retry_of.iter().for_each(|earlier| out.text(8, earlier));
    match &status.state {
        JobState::Failed(spec) | JobState::Lost(spec) => out.built(9, &job_spec(Keyed::clone(spec))),
        JobState::Held(shards) => shards.iter().for_each(|shard| out.present_bytes(11, shard.as_bytes())),
        _ => {}
    }
    if let Some(wait) = status.wait {
        write_wait(out, wait);
    }
    retried_as.iter().for_each(|retry| out.text(15, retry));
    proto::limits::why_dropped(result).iter().for_each(|why| out.text(16, why));
}

fn write_wait(out: &mut Writer, wait: Wait) {
    let reason = match wait {
        Wait::Worker => proto::WaitReason::Worker,
        Wait::Time(_) => proto::WaitReason::Time,
        Wait::ConcurrencyKey => proto::WaitReason::Key,
        Wait::Pause => proto::WaitReason::Pause,
        Wait::Limit => proto::WaitReason::Limit,
        Wait::Shards => proto::WaitReason::Shard,
        Wait::Reopening(_) => proto::WaitReason::Reopening,
    };
    out.number(12, reason as u64);
    if let Wait::Time(due) | Wait::Reopening(due) = wait {
        out.number(13, due.0);
    }
}

/// What a listing or a history tells of a job besides its status. `underway` is as in [`gavel_core::Times`].
pub(crate) fn job_details(
    status: &JobStatus,
    saved: UnixMillis,
    underway: UnixMillis,
    finished: Option<UnixMillis>,
) -> Box<proto::JobDetails> {
    let errors = status.errors.iter().map(|it| proto::AttemptError {
        attempt: it.attempt,
        at_ms: it.at.0,
        error: it.error.to_string(),
    });
    Box::new(proto::JobDetails {
        saved_at_ms: saved.0,
        started_at_ms: (status.attempts > 0).then_some(underway.0),
        finished_at_ms: finished.map(|at| at.0),
        errors: errors.collect(),
    })
}

pub(crate) fn job_spec(Keyed { key, spec, .. }: Keyed<JobSpec>) -> proto::JobSpec {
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
        run_at_ms: spec.run_at.map(|at| at.0),
        concurrency_limit: spec.concurrency.as_ref().map(|concurrency| concurrency.limit),
        concurrency_key: spec.concurrency.map(|concurrency| concurrency.key.into_string()),
        ..super::job_options::write(&spec.options)
    }
}

fn dismissal(why: Dismissal) -> proto::SessionRefused {
    let (reason, session, detail) = match why {
        Dismissal::Held(session) => (Reason::Held, session.0, "the name is held by another session".into()),
        Dismissal::Contested => (Reason::Contested, 0, "the name may be held by a later process".into()),
        Dismissal::Replaced => (Reason::Replaced, 0, "a later process has taken the name".into()),
        Dismissal::Challenged => (Reason::Challenged, 0, "another process has asked for the name".into()),
        Dismissal::Expired(session) => (Reason::Expired, session.0, "the session has ended".into()),
        Dismissal::Quarantined(detail) => (Reason::Quarantined, 0, detail),
    };
    proto::SessionRefused { reason: reason.into(), session, detail }
}

fn write_delivery(out: &mut Writer, delivery: &Delivery) {
    out.number(1, delivery.number.0);
    out.number(2, delivery.part.0);
    out.text(3, &delivery.transaction);
    match &delivery.step {
        Step::Prepare(payload) => out.present_bytes(4, payload),
        Step::Commit | Step::CommitBranch(_) => out.present_number(5, true),
        Step::Abort => out.present_number(5, false),
        Step::Skip => out.present_bytes(6, &[]),
    }
    out.text(7, &traceparent::format(delivery.trace.as_deref()));
    out.number(8, delivery.issued_at.0);
    out.number(9, delivery.vote_within.as_millis() as u64);
    if let Some(context) = &delivery.context {
        out.bytes(10, context.as_bytes());
    }
    if let Step::CommitBranch(name) = &delivery.step {
        out.text(11, name);
    }
}

fn write_dispatch(out: &mut Writer, dispatch: &Dispatch) {
    out.number(1, dispatch.number.0);
    out.text(2, dispatch.first_job.as_deref().unwrap_or(&dispatch.job));
    out.text(3, &dispatch.queue);
    out.bytes(4, &dispatch.payload);
    out.number(5, dispatch.attempt);
    out.number(6, dispatch.token.0);
    out.text(7, &traceparent::format(dispatch.trace.as_deref()));
    if dispatch.first_job.is_some() {
        out.text(8, &dispatch.job);
    }
}

/// Only a stream's worker is told the time left, since a repeated take must get the same answer.
fn write_taken(out: &mut Writer, dispatch: &Dispatch) {
    write_dispatch(out, dispatch);
    out.number(10, dispatch.timeout.map_or(0, |timeout| timeout.length.as_millis() as u64));
}

fn write_assigned(out: &mut Writer, dispatch: &Dispatch) {
    write_dispatch(out, dispatch);
    out.number(9, dispatch.end_within.map_or(0, |left| left.as_millis().max(1) as u64));
    if let Some(timeout) = dispatch.timeout {
        out.number(10, timeout.length.as_millis() as u64);
        out.number(11, timeout.start_within.as_millis() as u64);
    }
}

#[cfg(test)]
mod tests;
