//! `gavel shard postgres`: a PostgreSQL database as a shard.

use std::{net::SocketAddr, time::Duration};

use anyhow::{anyhow, bail, ensure};
use gavel_shards::{
    postgres::{self, Health, Install, Mode, Settings},
    sql,
};

use crate::{endpoints::Endpoints, process::StopSignals};

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// The name that transactions call it by
    #[arg(long)]
    name: String,

    /// The database, such as postgres://user:password@host/database?sslmode=verify-full&sslrootcert=FILE. Connect
    /// directly, not through a pooler
    #[arg(long, env = "GAVEL_POSTGRES_URL", hide_env_values = true)]
    url: String,

    /// The schema whose functions clients may call
    #[arg(long, required_unless_present = "branches")]
    schema: Option<String>,

    /// Let applications join their own transactions to Gavel's, as branches, and end those that they leave
    #[arg(long)]
    branches: bool,

    /// How long a branch may stay prepared without being submitted. It is then rolled back, and its locks are freed
    #[arg(long, value_name = "TIME", default_value = "8s", value_parser = humantime::parse_duration)]
    orphan_timeout: Duration,

    /// `prepared` runs a function inside PREPARE TRANSACTION. `reserve` runs NAME_try, then NAME_confirm or NAME_cancel
    #[arg(long, default_value = "prepared")]
    mode: Mode,

    /// How many functions and decisions may run at once. It opens one connection more, and another for branches
    #[arg(long, value_name = "COUNT", default_value_t = 16, value_parser = clap::value_parser!(u16).range(2..))]
    connections: u16,

    /// How long a function may wait for a lock before it makes way for others, and is tried again. 0 is no limit
    #[arg(long, value_name = "TIME", default_value = "1s", value_parser = humantime::parse_duration)]
    lock_timeout: Duration,

    /// How long a function may run before its part is refused, or its decision is tried again. 0 is no limit
    #[arg(long, value_name = "TIME", default_value = "30s", value_parser = humantime::parse_duration)]
    statement_timeout: Duration,

    /// End a quarantine by carrying on without what the database has forgotten. WORD is in the quarantine's message, and
    /// covers no other loss
    #[arg(long, value_name = "WORD", num_args = 0..=1, default_missing_value = "")]
    accept_data_loss: Option<String>,

    /// Install missing tables, even if it looks as if a dump is being loaded, and exit
    #[arg(long)]
    install: bool,

    /// Serve /healthz, /readyz and /metrics here, with no TLS and no token
    #[arg(long, value_name = "IP:PORT")]
    http: Option<SocketAddr>,

    #[command(flatten)]
    endpoints: Endpoints,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let Args {
        name,
        url,
        schema,
        branches,
        orphan_timeout,
        mode,
        connections,
        lock_timeout,
        statement_timeout,
        accept_data_loss,
        install,
        http,
        endpoints,
    } = args;
    let server = url.parse().map_err(|why| anyhow!("cannot use --url: {why}"))?;
    ensure!(orphan_timeout >= Duration::from_millis(10), "--orphan-timeout must be at least 10ms");
    // Without a schema, they only settle the parts that an earlier adapter has left.
    let connections = if schema.is_some() { connections.into() } else { 2 };
    let install = if install { Install::Asked } else { Install::UnlessLoading };
    let health = Health::default();
    let shard = sql::Settings {
        name: name.clone(),
        takes_branches: branches,
        orphan_timeout,
        mode,
        accept_data_loss,
        health: http.map(|_| health.clone()),
    };
    let settings = Settings { shard, server, schema, connections, lock_timeout, statement_timeout, install };
    if install == Install::Asked {
        return Ok(postgres::install(&super::join(&endpoints)?, &settings).await?);
    }
    let mut signals = StopSignals::catch()?;
    let connection = super::join(&endpoints)?;
    let http = super::listen(http, health.router(connection.clone(), "PostgreSQL")).await?;
    // On a worker thread, it hands work to its connections' tasks without waking another thread.
    let serving = tokio::spawn(async move { postgres::serve(&connection, settings).await });
    // Whatever the shard has answered is already saved, so it can stop at any moment.
    tokio::select! {
        error = serving => bail!("{name} stopped: {}", error?),
        () = signals.next() => Ok(()),
        failed = http => failed,
    }
}
