//! Runs operations to their end before the warm-up, so that the cluster has a history.

use std::time::Duration;

use anyhow::{Result, ensure};
use gavel_sdk::Client;
use tokio::task::JoinSet;

use super::{Load, Sent};
use crate::{clock, history::Purpose, script::Origin, workload::Kind};

/// For the whole process.
const IN_FLIGHT: usize = 4096;
const ANSWER_WITHIN: Duration = Duration::from_secs(60);

enum Awaited {
    Submission(Sent),
    Ending(Sent),
}

pub(super) async fn preload(load: &'static Load) -> Result<()> {
    let workload = &load.host.script.workload;
    let processes = u64::from(workload.processes(Kind::Client));
    let share = (workload.cluster.preloaded_keys + u64::from(load.host.args.process)) / processes;
    let clients = load.callers.len();
    let tasks = load.callers.iter().enumerate().map(|(number, caller)| {
        run(load, &caller.client, (share as usize + number) / clients, IN_FLIGHT.div_ceil(clients))
    });
    JoinSet::from_iter(tasks).join_all().await.into_iter().collect()
}

async fn run(load: &Load, client: &Client, mut unsent: usize, in_flight: usize) -> Result<()> {
    let mut batch = client.clone().deadline(ANSWER_WITHIN).batch().window(usize::MAX);
    loop {
        while unsent > 0 && batch.len() < in_flight {
            let (sent, _) = load.draw(Origin::Preload, clock::now());
            batch.push(Awaited::Submission(sent), load.submission(sent, Purpose::Submit));
            unsent -= 1;
        }
        match batch.next().await {
            Some((Awaited::Submission(sent), outcome)) => {
                load.note(sent.op, Purpose::Submit, None, [sent.due; 2], load.answer(sent, outcome));
                batch.push(Awaited::Ending(sent), load.reading(sent, true));
            }
            Some((Awaited::Ending(sent), outcome)) => {
                let answer = load.answer(sent, outcome);
                ensure!(answer.is_finished(), "the preloaded key {} did not finish: {answer:?}", load.key(sent));
                load.register().preloaded.push(sent);
            }
            None => return Ok(()),
        }
    }
}
