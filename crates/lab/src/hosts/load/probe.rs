//! Single writes to each replica and gateway in turn, while there are faults.
//!
//! The SDK's client hides refusals by retrying and by moving, which is its job. To see what one of them says when it
//! is cut off, a probe uses the protocol's unary calls, on a connection of its own, exactly once.

use std::time::Duration;

use anyhow::Result;
use gavel_sdk::{
    Grpc, JobWait, Problem, TransactionWait,
    proto::{SubmitJobRequest, SubmitTransactionRequest},
};
use tokio::time::{sleep, timeout};

use super::{Load, Sent};
use crate::{
    clock::{self, MILLISECOND, Micros},
    history::{Answer, Purpose},
    script::Origin,
    workload::{Kind, Node},
};

const EVERY: Micros = 200 * MILLISECOND;
const GIVE_UP_AFTER: Duration = Duration::from_secs(3);

pub(super) fn start(load: &'static Load, from: Micros, to: Micros) -> Result<()> {
    let (args, workload) = (&load.host.args, &load.host.script.workload);
    let replicas = (0..).map(Node::replica).zip(&args.endpoints);
    let gateways = (0..).map(|index| Node { kind: Kind::Gateway, index }).zip(&args.gateways);
    let servers = Vec::from_iter(replicas.chain(gateways));
    for (turn, &(server, address)) in servers.iter().enumerate() {
        let mut options = load.host.options()?;
        // This process may be in the region that is lost, so its probes come from outside all of them.
        options.local_address.take_if(|_| (0..workload.fault.len()).any(|fault| workload.hits_region(fault)));
        let first = from + EVERY * turn as Micros / servers.len() as Micros;
        load.tasks.spawn(async move {
            for due in (first..to).step_by(EVERY as usize) {
                sleep(clock::until(due)).await;
                let client = options.grpc(address, GIVE_UP_AFTER).expect("the load has used this address");
                load.tasks.spawn(probe(load, server, client));
            }
        });
    }
    Ok(())
}

async fn probe(load: &Load, server: Node, client: Grpc) {
    let (sent, _) = load.draw(Origin::Probe, clock::now());
    let answer = timeout(GIVE_UP_AFTER, write(load, sent, client)).await.ok().flatten().unwrap_or(Answer::Silence);
    load.note(sent.op, Purpose::SubmitOnce, Some(server), [sent.due; 2], answer);
    load.register().doubtful.push(sent);
}

async fn write(load: &Load, sent: Sent, mut client: Grpc) -> Option<Answer> {
    let (script, key) = (&load.host.script, load.key(sent));
    let answer = if sent.op.is_job() {
        let job = Some(script.job_spec(sent.op, false).key(&key));
        let job = client.submit_job(SubmitJobRequest { job, wait: JobWait::Saved.into(), wait_ms: None }).await;
        job.map(|job| Answer::of_job(&key, job.get_ref()))
    } else {
        let transaction = Some(script.transaction_spec(sent.op, false).key(&key));
        let request = SubmitTransactionRequest { transaction, wait: TransactionWait::Saved.into(), wait_ms: None };
        client.submit_transaction(request).await.map(|transaction| Answer::of_transaction(&key, transaction.get_ref()))
    };
    match answer {
        Ok(answer) => Some(answer),
        Err(status) if status.metadata().contains_key("gavel-code") => {
            Some(Answer::problem(Problem::from(status).code()))
        }
        Err(_) => None,
    }
}
