//! `gavel shard mysql`: a MySQL database as a shard, for applications' branches.

use std::{net::SocketAddr, time::Duration};

use anyhow::{anyhow, bail, ensure};
use gavel_shards::{
    mysql,
    sql::{Health, Mode, Settings},
};

use crate::{endpoints::Endpoints, process::StopSignals};

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// The name that transactions call it by
    #[arg(long)]
    name: String,

    /// The database, such as mysql://user:password@host/database?ssl-ca=FILE. Connect directly, not through a pooler
    #[arg(long, env = "GAVEL_MYSQL_URL", hide_env_values = true)]
    url: String,

    /// How long a branch may stay prepared without being submitted. It is then rolled back, and its locks are freed
    #[arg(long, value_name = "TIME", default_value = "8s", value_parser = humantime::parse_duration)]
    orphan_timeout: Duration,

    /// End a quarantine by carrying on without what the database has forgotten. WORD is in the quarantine's message, and
    /// covers no other loss
    #[arg(long, value_name = "WORD", num_args = 0..=1, default_missing_value = "")]
    accept_data_loss: Option<String>,

    /// Serve /healthz, /readyz and /metrics here, with no TLS and no token
    #[arg(long, value_name = "IP:PORT")]
    http: Option<SocketAddr>,

    #[command(flatten)]
    endpoints: Endpoints,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let Args { name, url, orphan_timeout, accept_data_loss, http, endpoints } = args;
    let server = url.parse().map_err(|why| anyhow!("cannot use --url: {why}"))?;
    ensure!(orphan_timeout >= Duration::from_millis(10), "--orphan-timeout must be at least 10ms");
    let health = Health::default();
    let settings = Settings {
        name: name.clone(),
        takes_branches: true,
        orphan_timeout,
        mode: Mode::Prepared,
        accept_data_loss,
        health: http.map(|_| health.clone()),
    };

    let mut signals = StopSignals::catch()?;
    let connection = super::join(&endpoints)?;
    let http = super::listen(http, health.router(connection.clone(), "MySQL")).await?;
    let serving = tokio::spawn(async move { mysql::serve(&connection, settings, server).await });
    // Whatever the shard has answered is already saved, so it can stop at any moment.
    tokio::select! {
        error = serving => bail!("{name} stopped: {}", error?),
        () = signals.next() => Ok(()),
        failed = http => failed,
    }
}
