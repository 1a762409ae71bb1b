//! `gavel queue`: the job queues.

use gavel_sdk::proto::list_queues_response::Queue;
use serde::Serialize;

use super::Common;
use crate::{exit::Exit, output::table};

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the queues that have jobs or workers
    List(Common),
}

#[derive(Serialize)]
struct Queues {
    queues: Vec<Queue>,
}

impl Command {
    pub async fn run(self) -> anyhow::Result<Exit> {
        let Self::List(common) = self;
        common.conclude(list(&common).await)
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
