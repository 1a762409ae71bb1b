//! `gavel queue`: the job queues.

use std::str::FromStr;

use gavel_sdk::proto::{UpdateQueueRequest, WorkerView, list_queues_response::Queue};
use serde::Serialize;

use super::Common;
use crate::{
    exit::Exit,
    output::{cell, or_dash, span, titled},
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the queues that have jobs, workers or limits
    List(Common),
    /// Show one queue's counts and limits
    Get(Named),
    /// Have a queue start no more jobs. It still takes them, and those that are running finish
    Pause(Named),
    /// Let a paused queue start jobs again
    Resume(Named),
    /// Limit a queue, across all its workers. A limit that is not given stays as it is
    Limit {
        #[command(flatten)]
        queue: Named,
        /// How many of its jobs may run at once, or `none`
        #[arg(long, value_name = "N", required_unless_present = "max_per_s")]
        max_running: Option<Limit<u32>>,
        /// How many attempts may start in a second, such as 5 or 0.5, or `none`
        #[arg(long, value_name = "N")]
        max_per_s: Option<Limit<f64>>,
    },
    /// List the workers that are in session
    Workers(Common),
}

#[derive(clap::Args)]
pub struct Named {
    /// The queue
    name: String,
    #[command(flatten)]
    common: Common,
}

/// A number, or `none`.
#[derive(Clone)]
pub struct Limit<T>(Option<T>);

impl<T: FromStr> FromStr for Limit<T> {
    type Err = T::Err;

    fn from_str(text: &str) -> Result<Self, T::Err> {
        if text == "none" { Ok(Self(None)) } else { text.parse().map(Some).map(Self) }
    }
}

#[derive(Serialize)]
struct Queues {
    queues: Vec<Queue>,
}

impl Command {
    pub async fn run(self) -> anyhow::Result<Exit> {
        match self {
            Self::List(common) => common.conclude(list(&common).await),
            Self::Get(queue) => queue.common.conclude(get(&queue).await),
            Self::Pause(queue) => queue.common.conclude(update(&queue, Some(true), None, None).await),
            Self::Resume(queue) => queue.common.conclude(update(&queue, Some(false), None, None).await),
            Self::Limit { queue, max_running, max_per_s } => {
                queue.common.conclude(update(&queue, None, max_running, max_per_s).await)
            }
            Self::Workers(common) => common.conclude(workers(&common).await),
        }
    }
}

async fn list(common: &Common) -> anyhow::Result<Exit> {
    let queues = common.list(async |admin| admin.queues().await).await?;
    common.format.print(&Queues { queues }, |Queues { queues }| describe(queues));
    Ok(Exit::Success)
}

async fn get(Named { name, common }: &Named) -> anyhow::Result<Exit> {
    common.format.print(&common.client()?.get_queue(name).await?, |queue| describe(std::slice::from_ref(queue)));
    Ok(Exit::Success)
}

async fn update(
    Named { name, common }: &Named,
    paused: Option<bool>,
    max_running: Option<Limit<u32>>,
    max_per_s: Option<Limit<f64>>,
) -> anyhow::Result<Exit> {
    let update = UpdateQueueRequest::new(name, paused, max_running.map(|it| it.0), max_per_s.map(|it| it.0));
    let client = common.client()?;
    let limits = client.update_queue(update).await?;
    common.format.print(&limits, |it| {
        let limits = describe_limits(it.paused, it.max_running, it.max_per_s);
        format!("queue {name}: {}", limits.as_deref().unwrap_or("not paused, and no limits"))
    });
    // A queue may be paused before its first job, but a misspelt name looks just the same.
    let is_unused = |it: Queue| it.ready + it.delayed + it.blocked + it.running + it.workers == 0;
    if paused == Some(true) && client.get_queue(name).await.is_ok_and(is_unused) {
        crate::output::warn(format_args!("queue {} has no jobs or workers so far; check its name", cell(name)));
    }
    Ok(Exit::Success)
}

fn describe(queues: &[Queue]) -> String {
    let rows = queues.iter().map(|queue| {
        let Queue { name, ready, delayed, running, workers, blocked, .. } = queue;
        let oldest = or_dash((*ready > 0).then(|| span(queue.oldest_wait_ms)));
        let limits = or_dash(describe_limits(queue.paused, queue.max_running, queue.max_per_s));
        format!("{name}\t{ready}\t{delayed}\t{running}\t{workers}\t{blocked}\t{oldest}\t{limits}")
    });
    titled("QUEUE\tREADY\tDELAYED\tRUNNING\tWORKERS\tBLOCKED\tOLDEST\tLIMITS", rows, "no queue has jobs or workers")
}

fn describe_limits(paused: bool, max_running: Option<u32>, max_per_s: Option<f64>) -> Option<String> {
    let limits = [
        paused.then(|| "paused".to_owned()),
        max_running.map(|most| format!("{most} at once")),
        max_per_s.map(|rate| format!("{rate} a second")),
    ];
    limits.into_iter().flatten().reduce(|all, next| format!("{all}, {next}"))
}

async fn workers(common: &Common) -> anyhow::Result<Exit> {
    let row = |worker: &WorkerView| {
        let WorkerView { name, slots, running, succeeded, failed, .. } = worker;
        let failing = if worker.failing_queues.is_empty() { "" } else { "FAILING: " };
        let error = or_dash(worker.last_error.as_ref().map(|error| format!("{failing}{}", cell(error))));
        let (replica, queues) = (or_dash(worker.replica.as_ref()), cell(worker.queues.join(", ")));
        format!("{name}\t{replica}\t{running}\t{slots}\t{queues}\t{succeeded}\t{failed}\t{error}")
    };
    common.format.print(&common.list(async |admin| admin.workers().await).await?, |list| {
        let none = "no worker is in session; start one with `gavel worker`";
        titled(
            "WORKER\tATTACHED TO\tRUNNING\tSLOTS\tQUEUES\tSUCCEEDED\tFAILED\tLAST ERROR",
            list.workers.iter().map(row),
            none,
        )
    });
    Ok(Exit::Success)
}
