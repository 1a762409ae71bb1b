//! A process of workers whose jobs do nothing but take time, and sometimes fail.

mod linked;

use std::time::Duration;

use anyhow::Result;
use gavel_sdk::{
    Bytes,
    worker::{Attempt, Failure, Worker},
};
use tokio::task::JoinSet;

use super::{Host, HostArgs};
use crate::{
    history::{Act, Record},
    script::queue_name,
    workload::Kind,
};

const FAILURE: &str = "the workload has this attempt fail";

/// Serves until SIGTERM, and then finishes the jobs that it has.
pub fn run(args: HostArgs) -> Result<()> {
    // It lives as long as the process, and every job needs it.
    let host: &'static Host = Box::leak(Box::new(Host::start(args, Kind::Worker)?));
    let workload = &host.script.workload;
    host.serve(1, |stop| {
        if host.uses_links() {
            return Ok(JoinSet::from_iter([linked::serve(host, stop.clone())]));
        }
        let (connection, roster) = host.tapped_connection()?;
        let mut workers = JoinSet::new();
        for &number in &host.hosted {
            let worker = Worker::new(&connection, (0..workload.jobs.queues).map(queue_name));
            let worker = worker.name(Kind::Worker.name(number)).slots(workload.cluster.worker_slots).sharing_runtime();
            roster.enrol(worker.id(), number);
            let handler = move |attempt| handle(host, number, attempt);
            let run = worker.run_until(stop.clone().cancelled_owned(), handler);
            workers.spawn(async move { Ok(run.await?) });
        }
        Ok(workers)
    })
}

/// Records that an attempt starts. Returns how long it takes, and its result unless it fails.
fn start(host: &Host, worker: u32, key: &str, attempt: u32, token: u64, epoch: u64) -> (Duration, Option<Bytes>) {
    let op = host.script.keys.op(key);
    let act = Act::Start { attempt: attempt as u16, token };
    host.history.record(Record::Acted { by: worker, op, epoch: epoch as u32, act });
    let plan = host.script.job(op);
    let succeeds = !plan.fails_first || attempt != 1;
    (Duration::from_millis(plan.run_ms.into()), succeeds.then(|| Bytes::copy_from_slice(&token.to_le_bytes())))
}

fn handle(host: &'static Host, worker: u32, attempt: Attempt) -> impl Future<Output = Result<Bytes, Failure>> {
    let (takes, result) = start(host, worker, &attempt.key, attempt.number, attempt.token, attempt.epoch);
    async move {
        // Here and not above, so that one write covers all the jobs that arrived together.
        if !host.args.no_faults {
            host.history.flush();
        }
        if !takes.is_zero() {
            tokio::time::sleep(takes).await;
        }
        result.ok_or_else(|| FAILURE.into())
    }
}
