//! `gavel dev`: a whole cluster on loopback, with each node a process of its own.

mod banner;
mod home;
mod plan;
mod readiness;
mod secure;
mod supervisor;

use std::path::PathBuf;

use anyhow::bail;
use clap::value_parser;
use gavel_sdk::Credentials;

use crate::{output, process::StopSignals};
use home::Home;
use plan::{Kind, Node, Ports};
use supervisor::Supervisor;

#[derive(clap::Args)]
pub struct Args {
    /// Where data and logs go. Run again on the same one, the cluster carries on
    #[arg(long, default_value = "./gavel-dev")]
    dir: PathBuf,

    /// How many replicas: 1, 3, 5 or 7
    #[arg(long, value_name = "N", default_value_t = 5, value_parser = replica_count)]
    replicas: u16,

    /// How many gateways, named gateway-1, gateway-2, ... Shards and workers connect to them, if there are any
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = value_parser!(u16).range(..=64))]
    gateways: u16,

    /// How many stock shards, named shard-0, shard-1, ...
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = value_parser!(u16).range(..=256))]
    shards: u16,

    /// How many workers. They serve the queue `default`, and return each payload as the result
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = value_parser!(u16).range(..=256))]
    workers: u16,

    /// The first replica's port. The other nodes take the ports that follow it
    #[arg(long, value_name = "FIRST", default_value_t = 7401, value_parser = value_parser!(u16).range(1..))]
    port: u16,

    /// Use TLS and tokens, as in production. They are made in the directory
    #[arg(long)]
    secure: bool,

    /// Passed on to every `gavel server`
    #[arg(last = true)]
    server_options: Vec<String>,
}

fn replica_count(text: &str) -> Result<u16, &'static str> {
    text.parse().ok().filter(|count| matches!(count, 1 | 3 | 5 | 7)).ok_or("choose 1, 3, 5 or 7")
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let mut signals = StopSignals::catch()?;
    let ports = Ports::new(&args)?;
    let home = Home::lock(&args.dir)?;
    ports.ensure_free()?;
    let cluster = home.open_or_create_cluster(args.replicas)?;
    let nodes = plan::nodes(&args, &ports, &home, &cluster)?;
    let credentials = if args.secure { secure::equip(&nodes, &home, &cluster)? } else { Credentials::default() };

    let mut supervisor = Supervisor::default();
    let outcome = tokio::select! {
        outcome = serve(nodes, &home, &credentials, &mut supervisor) => outcome,
        () = signals.next() => Ok(()),
    };
    let withdrawn = home.withdraw_nodes();
    supervisor.stop_all().await;
    outcome.and(withdrawn)
}

/// Returns only if the cluster cannot be started.
async fn serve(
    mut nodes: Vec<Node>,
    home: &Home,
    credentials: &Credentials,
    supervisor: &mut Supervisor,
) -> anyhow::Result<()> {
    for kind in [Kind::Replica, Kind::Gateway, Kind::Shard, Kind::Worker] {
        for node in nodes.iter_mut().filter(|node| node.kind == kind) {
            node.pid = supervisor.start(node, home.log_of(&node.name))?;
        }
        await_ready(kind, &nodes, credentials, supervisor).await?;
    }
    home.publish_nodes(&nodes)?;
    output::say(banner::text(&nodes, home));
    loop {
        let death = supervisor.next_death().await;
        output::warn(format_args!("{death}\nIt stays down until you run its argv, which is in cluster.json."));
    }
}

async fn await_ready(
    kind: Kind,
    nodes: &[Node],
    credentials: &Credentials,
    supervisor: &mut Supervisor,
) -> anyhow::Result<()> {
    let mut awaited: Vec<&Node> = nodes.iter().filter(|node| node.kind == kind).collect();
    loop {
        let death = tokio::select! {
            ready = readiness::wait(&awaited, &nodes[0], credentials) => return ready,
            death = supervisor.next_death() => death,
        };
        // A quarantine can only be ended while the cluster is up, so a shard must not keep it from starting.
        if death.kind != Kind::Shard {
            bail!("{death}");
        }
        output::warn(&death);
        awaited.retain(|node| node.name != death.name);
    }
}
