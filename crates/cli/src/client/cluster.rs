//! `gavel cluster`: an operator's commands.

use std::path::{Path, PathBuf};

use gavel_sdk::{
    Problem,
    proto::{Status, list_shards_response::Shard},
};
use serde::Serialize;
use serde_json::json;

use super::{
    Common,
    survey::{Sighting, survey, trouble},
};
use crate::{
    exit::Exit,
    output::{self, Format, table},
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Format one replica's data directory for a new cluster, and print the cluster's ID
    ///
    /// Run it once for each replica, giving the first one's ID to the rest. Never run it for a replica that has
    /// lost its disk: start that one as usual, and it recovers from the others.
    Init {
        /// The replica's data directory
        #[arg(long, value_name = "DIR")]
        data: PathBuf,
        /// The replica's name
        #[arg(long)]
        name: String,
        /// The cluster's ID [default: a new one]
        #[arg(long, value_name = "ID")]
        cluster: Option<String>,
        #[command(flatten)]
        format: Format,
    },
    /// Show each replica's role and progress. Exits with 6 if none takes writes
    Status(Common),
    /// List the shards that have joined
    Shards(Common),
    #[command(flatten)]
    Members(super::members::Command),
    #[command(flatten)]
    Disaster(super::disaster::Command),
    /// Tell a recovering replica that its disk is current. If it is not, acknowledged work can be lost
    ///
    /// A replica whose machine has restarted waits to hear from a leader, or from all the others, because it cannot
    /// tell its disk from an old copy. Use this when some of them are not coming back.
    TrustDisk {
        /// The replica's name
        replica: String,
        /// Trust it even if it is known to be empty, damaged or behind
        #[arg(long)]
        accept_data_loss: bool,
        #[command(flatten)]
        common: Common,
    },
}

impl Command {
    pub async fn run(self) -> anyhow::Result<Exit> {
        match self {
            Self::Init { data, name, cluster, format } => init(&data, &name, cluster, format),
            Self::Status(common) => common.conclude(status(&common).await),
            Self::Shards(common) => common.conclude(shards(&common).await),
            Self::Disaster(command) => command.run().await,
            Self::Members(command) => command.run().await,
            Self::TrustDisk { replica, accept_data_loss, common } => {
                common.conclude(trust_disk(&replica, accept_data_loss, &common).await)
            }
        }
    }
}

fn init(data: &Path, name: &str, cluster: Option<String>, format: Format) -> anyhow::Result<Exit> {
    let cluster = cluster.unwrap_or_else(gavel_server::new_cluster_id);
    gavel_server::init(data, &cluster, name)?;
    output::warn(format_args!("formatted {} as {name}; start it with `gavel server`", data.display()));
    format.print(&json!({"cluster": cluster, "name": name}), |_| cluster.clone());
    Ok(Exit::Success)
}

#[derive(Serialize)]
struct Overview<'a> {
    takes_writes: bool,
    replicas: Vec<Replica<'a>>,
    /// Members of the cluster that answered at none of the endpoints.
    missing: Vec<&'a str>,
}

#[derive(Serialize)]
struct Replica<'a> {
    endpoint: &'a str,
    #[serde(flatten)]
    status: &'a Status,
}

async fn status(common: &Common) -> anyhow::Result<Exit> {
    let sightings = survey(&common.endpoints, |_| false).await?;
    let replicas: Vec<_> = (sightings.iter())
        .filter_map(|seen| Some(Replica { endpoint: &seen.address, status: seen.status.as_ref()? }))
        .collect();
    let newest = replicas.iter().map(|replica| replica.status).max_by_key(|status| status.applied_index);
    let newest = newest.ok_or_else(|| trouble(&sightings))?;
    let answered = |name: &str| replicas.iter().any(|replica| replica.status.name == name);
    let missing = newest.replicas.iter().map(String::as_str).filter(|name| !answered(name)).collect();
    let overview = Overview { takes_writes: sightings.iter().any(Sighting::takes_writes), replicas, missing };
    common.format.print(&overview, |overview| describe(overview, newest));
    Ok(if overview.takes_writes { Exit::Success } else { Exit::Unavailable })
}

fn describe(overview: &Overview, newest: &Status) -> String {
    let Status { cluster, shards, workers, open_transactions, open_jobs, .. } = newest;
    let health = if overview.takes_writes { "taking writes" } else { "NOT taking writes" };
    let mut rows = vec![
        format!("cluster {cluster}: {health}"),
        format!("shards {shards}, workers {workers}, open transactions {open_transactions}, open jobs {open_jobs}"),
        String::new(),
        "REPLICA\tENDPOINT\tROLE\tEPOCH\tAPPLIED\tSTREAMS".into(),
    ];
    for Replica { endpoint, status } in &overview.replicas {
        let Status { name, epoch, applied_index, streams, .. } = status;
        let refusal = status.unavailable.as_ref().map(Problem::to_string).unwrap_or_default();
        let role = status.role().name();
        rows.push(format!("{name}\t{endpoint}\t{role}\t{epoch}\t{applied_index}\t{streams}\t{refusal}"));
    }
    rows.extend(overview.missing.iter().map(|name| format!("{name}\t-\tno answer\t-\t-\t-")));
    table(rows)
}

#[derive(Serialize)]
struct Shards {
    shards: Vec<Shard>,
}

async fn shards(common: &Common) -> anyhow::Result<Exit> {
    let shards = common.admin().await?.shards().await?;
    common.format.print(&Shards { shards }, |Shards { shards }| {
        if shards.is_empty() {
            return "no shard has joined; start one with `gavel shard`".into();
        }
        let rows = shards.iter().map(|Shard { name, backlog, quarantined }| {
            format!("{name}\t{backlog}\t{}", if *quarantined { "YES" } else { "no" })
        });
        table(["SHARD\tBACKLOG\tQUARANTINED".to_owned()].into_iter().chain(rows))
    });
    Ok(Exit::Success)
}

async fn trust_disk(replica: &str, accept_data_loss: bool, common: &Common) -> anyhow::Result<Exit> {
    let status = common.admin_of(replica).await?.trust_disk(accept_data_loss).await?;
    common.format.print(&status, |status| format!("{} now trusts its disk", status.name));
    Ok(Exit::Success)
}
