//! `gavel queue`: the job queues.

use gavel_sdk::proto::list_queues_response::Queue;
use serde::Serialize;

use super::{Common, listings};
use crate::{exit::Exit, output::table};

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
            Self::Workers(common) => common.conclude(listings::workers(&common).await),
        }
    }
}

async fn list(common: &Common) -> anyhow::Result<Exit> {
    let queues = common.admin().await?.queues().await?;
    common.format.print(&Queues { queues }, |Queues { queues }| {
        if queues.is_empty() {
            return "no queue has jobs or workers".into();
        }
        let rows = queues.iter().map(|Queue { name, ready, delayed, running, workers }| {
            format!("{name}\t{ready}\t{delayed}\t{running}\t{workers}")
        });
        table(["QUEUE\tREADY\tDELAYED\tRUNNING\tWORKERS".to_owned()].into_iter().chain(rows))
    });
    Ok(Exit::Success)
}
