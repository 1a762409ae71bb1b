//! `gavel outbox`: jobs that are enqueued by a PostgreSQL database's own transactions.

use std::{net::SocketAddr, time::Duration};

use anyhow::{anyhow, bail};
use gavel_shards::postgres::{
    Health, Install,
    outbox::{self, Settings},
};

use crate::{endpoints::Endpoints, output, process::StopSignals};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a job of each call of gavel.enqueue that commits. It installs that function if it is missing
    Relay(Box<Args>),
    /// Print the SQL that installs gavel.enqueue and its tables, for a migration
    Schema,
}

#[derive(clap::Args)]
pub struct Args {
    /// The database, such as postgres://user:password@host/database?sslmode=verify-full&sslrootcert=FILE
    #[arg(long, env = "GAVEL_POSTGRES_URL", hide_env_values = true)]
    url: String,

    /// How long to keep a row once it is relayed. It must be more than the age of any backup that you might restore
    #[arg(long, value_name = "TIME", default_value = "14d", value_parser = humantime::parse_duration)]
    keep: Duration,

    /// How often to look for new rows while there are none
    #[arg(long, value_name = "TIME", default_value = "20ms", value_parser = poll_interval)]
    poll_every: Duration,

    /// Install missing tables, even if it looks as if a dump is being loaded, and exit
    #[arg(long)]
    install: bool,

    /// Serve /healthz, /readyz and /metrics here, with no TLS and no token
    #[arg(long, value_name = "IP:PORT")]
    http: Option<SocketAddr>,

    #[command(flatten)]
    endpoints: Endpoints,
}

fn poll_interval(text: &str) -> anyhow::Result<Duration> {
    let interval = humantime::parse_duration(text)?;
    anyhow::ensure!((1..=1000).contains(&interval.as_millis()), "it must be from 1ms to 1s");
    Ok(interval)
}

impl Command {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Relay(args) => relay(*args).await?,
            Self::Schema => output::say(outbox::SCHEMA.trim_end()),
        }
        Ok(())
    }
}

async fn relay(Args { url, keep, poll_every, install, http, endpoints }: Args) -> anyhow::Result<()> {
    let server = url.parse().map_err(|why| anyhow!("cannot use --url: {why}"))?;
    let install = if install { Install::Asked } else { Install::UnlessLoading };
    let health = Health::default();
    let settings = Settings { server, keep, poll_every, install, health: http.map(|_| health.clone()) };
    if install == Install::Asked {
        return Ok(outbox::install(&settings).await?);
    }
    let mut signals = StopSignals::catch()?;
    let connection = super::join(&endpoints)?;
    let http = super::listen(http, health.router(connection.clone(), "PostgreSQL")).await?;
    // A row that was being sent is sent again under its key, so the relay can stop at any moment.
    tokio::select! {
        error = outbox::relay(&connection, settings) => bail!("the relay stopped: {error}"),
        () = signals.next() => Ok(()),
        failed = http => failed,
    }
}
