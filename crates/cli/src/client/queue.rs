//! `gavel queue`: the job queues.

use gavel_sdk::proto::{WorkerView, list_queues_response::Queue};
use serde::Serialize;

use super::Common;
use crate::{
    exit::Exit,
    output::{cell, or_dash, titled},
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the queues that have jobs or workers
    List(Common),
    /// List the workers that are in session
    Workers(Common),
}

#[derive(Serialize)]
struct Queues {
    queues: Vec<Queue>,
}

impl Command {
    pub async fn run(self) -> anyhow::Result<Exit> {
        match self {
            Self::List(common) => common.conclude(list(&common).await),
            Self::Workers(common) => common.conclude(workers(&common).await),
        }
    }
}

async fn list(common: &Common) -> anyhow::Result<Exit> {
    let queues = common.ask(async |admin| admin.queues().await).await?;
    common.format.print(&Queues { queues }, |Queues { queues }| {
        let rows = queues.iter().map(|Queue { name, ready, delayed, running, workers }| {
            format!("{name}\t{ready}\t{delayed}\t{running}\t{workers}")
        });
        titled("QUEUE\tREADY\tDELAYED\tRUNNING\tWORKERS", rows, "no queue has jobs or workers")
    });
    Ok(Exit::Success)
}

async fn workers(common: &Common) -> anyhow::Result<Exit> {
    let row = |worker: &WorkerView| {
        let WorkerView { name, slots, running, succeeded, failed, .. } = worker;
        let failing = if worker.failing_queues.is_empty() { "" } else { "FAILING: " };
        let error = or_dash(worker.last_error.as_ref().map(|error| format!("{failing}{}", cell(error))));
        let (replica, queues) = (or_dash(worker.replica.as_ref()), cell(worker.queues.join(", ")));
        format!("{name}\t{replica}\t{running}\t{slots}\t{queues}\t{succeeded}\t{failed}\t{error}")
    };
    common.format.print(&common.ask(async |admin| admin.workers().await).await?, |list| {
        let none = "no worker is in session; start one with `gavel worker`";
        titled(
            "WORKER\tATTACHED TO\tRUNNING\tSLOTS\tQUEUES\tSUCCEEDED\tFAILED\tLAST ERROR",
            list.workers.iter().map(row),
            none,
        )
    });
    Ok(Exit::Success)
}
