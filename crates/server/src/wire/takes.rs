//! Checks the calls of workers that have no stream.

use std::time::Duration;

use gavel_core::{
    Epoch, Key, KeyId, Kind, Token,
    handler::{Request, WorkerCall},
    state::{AttemptReport, Take, TakeId},
};
use gavel_proto::{self as proto, limits, worker_report::ending::Outcome};

use super::inbound::{DERIVED_KEY_BYTES, Result, duration, ending, invalid, name, text};

pub(super) fn take(request: proto::TakeJob) -> Result<Request> {
    let (queue, worker) = (name("queue", &request.queue)?, name("worker", &request.worker)?);
    let id = TakeId::new(&queue, &worker, &text::<Key>("request", &request.request, limits::KEY_BYTES)?);
    if request.lease_ms.is_some_and(|millis| !limits::LEASE_MS.contains(&millis)) {
        let (least, most) = limits::LEASE_MS.into_inner();
        return Err(invalid(format!("lease_ms must be from {least} to {most} (12 hours)")));
    }
    let lease = request.lease_ms.map(Duration::from_millis);
    let wait = Duration::from_millis(request.wait_ms.unwrap_or(limits::DEFAULT_WAIT_MS).min(limits::TAKE_WAIT_MS));
    let take = Take { id, worker, queue, epoch: Epoch(request.epoch), lease, wait, confirms: request.confirms };
    Ok(Request::WorkerCall(Box::new(WorkerCall::Take(take))))
}

pub(super) fn report(request: proto::ReportAttempt) -> Result<Request> {
    let key: Key = text("key", &request.job_key, DERIVED_KEY_BYTES)?;
    match request.ending.as_ref().and_then(|ended| ended.outcome.as_ref()) {
        Some(Outcome::SnoozeMs(millis)) => _ = duration("delay_ms", *millis, 0)?,
        Some(Outcome::Stopped(_) | Outcome::Overran(_)) => {
            return Err(invalid("only a worker with a session reports `stopped` or `overran`; report an error"));
        }
        _ => {}
    }
    let report = AttemptReport {
        job: KeyId::new(Kind::Job, &key),
        token: Token(request.token),
        ending: request.ending.map(|ended| ending(ended.outcome)).transpose()?,
        workers: None,
        queues: None,
    };
    Ok(Request::WorkerCall(Box::new(WorkerCall::Report(key, report))))
}
