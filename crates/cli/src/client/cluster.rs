//! `gavel cluster`: an operator's commands.

use std::path::{Path, PathBuf};

use serde_json::json;

use super::{Common, listings, status};
use crate::{
    exit::Exit,
    output::{self, Format},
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
    /// Show each replica's role, epoch and lag. If none takes writes, say why, and exit with 6
    Status(Common),
    /// List the shards that have joined
    Shards(Common),
    /// List who has led, and when
    Epochs(Common),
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
            Self::Status(common) => common.conclude(status::run(&common).await),
            Self::Shards(common) => common.conclude(listings::shards(&common).await),
            Self::Epochs(common) => common.conclude(listings::epochs(&common).await),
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

async fn trust_disk(replica: &str, accept_data_loss: bool, common: &Common) -> anyhow::Result<Exit> {
    let status = common.admin_of(replica).await?.trust_disk(accept_data_loss).await?;
    common.format.print(&status, |status| format!("{} now trusts its disk", status.name));
    Ok(Exit::Success)
}
