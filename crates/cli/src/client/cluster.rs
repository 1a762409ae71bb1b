//! `gavel cluster`: an operator's commands.

use std::path::{Path, PathBuf};

use gavel_sdk::{
    Code,
    proto::{Reign, list_shards_response::Shard},
};
use serde_json::json;
use tokio::time::{Instant, sleep};

use super::{Common, members::ASK_EVERY, status};
use crate::{
    exit::Exit,
    output::{self, Format, moment, or_dash, span, titled},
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
        /// Let it found a cluster of one, although it is given the ID. If that cluster exists, work can run twice
        #[arg(long)]
        alone: bool,
        #[command(flatten)]
        format: Format,
    },
    /// Show each replica's role, epoch and lag, and each gateway's home. If none takes writes, say why, and exit with 6
    Status(Common),
    /// List the shards that have joined
    Shards(Common),
    /// Stop waiting for a shard that will never return, and refuse its name for good
    ///
    /// Its undecided transactions abort, and no decision changes. If it has committed parts that it has not applied,
    /// this lists them and fails, until it is given --write-off.
    RemoveShard {
        #[command(flatten)]
        removal: super::shard_removal::Args,
        #[command(flatten)]
        common: Common,
    },
    /// List who has led, and when
    Epochs(Common),
    /// Raise the cluster version, which turns on a new release's features and ends the chance to roll back
    ///
    /// Run it once every replica and gateway runs the new release. Until then it changes nothing, and names those
    /// that it waits for. Repeating it is harmless.
    Upgrade {
        /// The cluster version to raise it to [default: the newest that any replica supports]
        #[arg(long, value_name = "N")]
        to: Option<u32>,
        #[command(flatten)]
        common: Common,
    },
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
        /// Trust it even if it is a copy: no other directory of this replica will ever be started
        // For a disk that was moved to another machine. It is off because a copy and its original could each vote.
        // See journal/decisions/trusting-only-the-original.md.
        #[arg(long)]
        original_is_gone: bool,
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
            Self::Init { data, name, cluster, alone, format } => init(&data, &name, cluster, alone, format),
            Self::Status(common) => common.conclude(status::run(&common).await),
            Self::Shards(common) => common.conclude(shards(&common).await),
            Self::RemoveShard { removal, common } => common.conclude(removal.run(&common).await),
            Self::Epochs(common) => common.conclude(epochs(&common).await),
            Self::Upgrade { to, common } => common.conclude(upgrade(to, &common).await),
            Self::Disaster(command) => command.run().await,
            Self::Members(command) => command.run().await,
            Self::TrustDisk { replica, original_is_gone, accept_data_loss, common } => {
                common.conclude(trust_disk(&replica, original_is_gone, accept_data_loss, &common).await)
            }
        }
    }
}

fn init(data: &Path, name: &str, cluster: Option<String>, alone: bool, format: Format) -> anyhow::Result<Exit> {
    let may_be_alone = alone || cluster.is_none();
    let cluster = cluster.unwrap_or_else(gavel_server::new_cluster_id);
    gavel_server::init(data, &cluster, name, may_be_alone)?;
    output::warn(format_args!("formatted {} as {name}; start it with `gavel server`", data.display()));
    format.print(&json!({"cluster": cluster, "name": name}), |_| cluster.clone());
    Ok(Exit::Success)
}

async fn upgrade(to: Option<u32>, common: &Common) -> anyhow::Result<Exit> {
    let give_up_at = Instant::now() + common.retry_for.min(common.timeout());
    let upgrade = loop {
        match common.order(async |admin| admin.upgrade_cluster(to).await).await {
            // The last replica to be restarted may still be catching up.
            Err(problem) if problem.code() == Code::Recovering && Instant::now() < give_up_at => sleep(ASK_EVERY).await,
            answer => break answer?,
        }
    };
    common.format.print(&upgrade, |upgrade| match (upgrade.previous_cluster_version, upgrade.cluster_version) {
        (before, now) if before == now => format!("the cluster version is {now} already"),
        (before, now) => format!("raised the cluster version from {before} to {now}"),
    });
    Ok(Exit::Success)
}

async fn trust_disk(
    replica: &str,
    original_is_gone: bool,
    accept_data_loss: bool,
    common: &Common,
) -> anyhow::Result<Exit> {
    let admin = common.admin_of(replica).await?;
    let status = if original_is_gone && !accept_data_loss {
        admin.trust_copied_disk().await?
    } else {
        admin.trust_disk(accept_data_loss).await?
    };
    common.format.print(&status, |status| format!("{} now trusts its disk", status.name));
    Ok(Exit::Success)
}

async fn shards(common: &Common) -> anyhow::Result<Exit> {
    let shards = common.list(async |admin| admin.shards().await).await?;
    let row = |shard @ Shard { name, backlog, .. }: &Shard| {
        let (replica, fence) = (or_dash(shard.replica.as_ref()), or_dash(shard.fence));
        let waited = or_dash(shard.owed_for_ms.map(span));
        let quarantined = match (shard.quarantined, shard.ahead_of_cluster) {
            (true, true) => "YES: the cluster has lost work",
            (true, false) => "YES",
            (false, _) => "no",
        };
        format!("{name}\t{replica}\t{fence}\t{backlog}\t{waited}\t{quarantined}")
    };
    common.format.print(&json!({"shards": shards}), |_| {
        let headings = "SHARD\tATTACHED TO\tFENCE\tBACKLOG\tOLDEST\tQUARANTINED";
        titled(headings, shards.iter().map(row), "no shard has joined; start one with `gavel shard`")
    });
    Ok(Exit::Success)
}

async fn epochs(common: &Common) -> anyhow::Result<Exit> {
    common.format.print(&common.list(async |admin| admin.epochs().await).await?, |list| {
        let row = |(at, Reign { epoch, leader, first_at_ms, last_at_ms }): (usize, &Reign)| {
            let pause = list.epochs.get(at + 1).map(|previous| span(first_at_ms.saturating_sub(previous.last_at_ms)));
            let led = span(last_at_ms.saturating_sub(*first_at_ms));
            format!("{epoch}\t{leader}\t{}\t{}\t{led}", moment(*first_at_ms), or_dash(pause))
        };
        titled(
            "EPOCH\tLEADER\tOPENED\tAFTER A PAUSE OF\tLED FOR",
            list.epochs.iter().enumerate().map(row),
            "no epoch yet",
        )
    });
    Ok(Exit::Success)
}
