//! Waits for nodes that have just been started.

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use gavel_sdk::{Admin, Credentials};
use tokio::{
    net::TcpStream,
    time::{Instant, sleep},
};

use super::plan::{Kind, Node};

const READY_WITHIN: Duration = Duration::from_secs(120);
const ANSWER_WITHIN: Duration = Duration::from_secs(2);
const ASK_EVERY: Duration = Duration::from_millis(20);

/// Takes nodes of one kind. `replica` is asked about those that are neither replicas nor gateways.
pub async fn wait(nodes: &[&Node], replica: &Node, credentials: &Credentials) -> anyhow::Result<()> {
    let deadline = Instant::now() + READY_WITHIN;
    for node in nodes {
        while let Err(why) = check(node, nodes.len(), replica, credentials).await {
            if Instant::now() > deadline {
                bail!("{} is not ready after {READY_WITHIN:?}; look at its log: {why:#}", node.name);
            }
            sleep(ASK_EVERY).await;
        }
    }
    Ok(())
}

async fn check(node: &Node, of_its_kind: usize, replica: &Node, credentials: &Credentials) -> anyhow::Result<()> {
    let admin = |node: &Node| {
        Admin::with_credentials(
            node.address().expect("replicas and gateways have addresses"),
            ANSWER_WITHIN,
            credentials,
        )
    };
    match node.kind {
        Kind::Replica | Kind::Gateway => {
            admin(node)?.status().await?.unavailable.map_or(Ok(()), |problem| Err(problem.into()))
        }
        Kind::Shard => {
            TcpStream::connect(node.address().expect("shards have addresses")).await.context("it is not listening")?;
            ensure!(admin(replica)?.shards().await?.iter().any(|shard| shard.name == node.name), "it has not joined");
            Ok(())
        }
        Kind::Worker => {
            ensure!(admin(replica)?.status().await?.workers >= of_its_kind as u64, "not every worker has joined");
            Ok(())
        }
    }
}
