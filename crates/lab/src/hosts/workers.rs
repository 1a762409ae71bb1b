//! A process of workers whose jobs do nothing but take time, and sometimes fail.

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

/// Serves until SIGTERM, and then finishes the jobs that it has.
pub fn run(args: HostArgs) -> Result<()> {
    // It lives as long as the process, and every job needs it.
    let host: &'static Host = Box::leak(Box::new(Host::start(args, Kind::Worker)?));
    let workload = &host.script.workload;
    host.serve(1, |stop| {
        let (connection, roster) = host.tapped_connection()?;
        let mut workers = JoinSet::new();
        for &number in &host.hosted {
            let worker = Worker::new(&connection, (0..workload.jobs.queues).map(queue_name));
            let worker = worker.name(Kind::Worker.name(number)).slots(workload.cluster.worker_slots);
            roster.enrol(worker.id(), number);
            let handler = move |attempt| start(host, number, attempt);
            let run = worker.run_until(stop.clone().cancelled_owned(), handler);
            workers.spawn(async move { Ok(run.await?) });
        }
        Ok(workers)
    })
}

fn start(host: &'static Host, worker: u32, attempt: Attempt) -> impl Future<Output = Result<Bytes, Failure>> {
    let Attempt { key, number, token, epoch, .. } = attempt;
    let op = host.script.keys.op(&key);
    let act = Act::Start { attempt: number as u16, token };
    host.history.record(Record::Acted { by: worker, op, epoch: epoch as u32, act });
    let plan = host.script.job(op);
    async move {
        // Here and not above, so that one write covers all the jobs that arrived together.
        if !host.args.no_faults {
            host.history.flush();
        }
        if plan.run_ms > 0 {
            tokio::time::sleep(Duration::from_millis(plan.run_ms.into())).await;
        }
        if plan.fails_first && number == 1 {
            return Err("the workload has this attempt fail".into());
        }
        Ok(Bytes::copy_from_slice(&token.to_le_bytes()))
    }
}
