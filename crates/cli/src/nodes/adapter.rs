//! `gavel shard postgres` and `gavel shard mysql`: a database as a shard.

use std::{net::SocketAddr, time::Duration};

use anyhow::{anyhow, bail};
use gavel_sdk::Connection;
use gavel_shards::{
    mysql, postgres,
    sql::{Error, Health, Mode, Settings},
};

use crate::{endpoints::Endpoints, process::StopSignals};

#[derive(clap::Args)]
#[group(skip)]
pub struct Postgres {
    /// The database, such as postgres://user:password@host/database?sslmode=verify-full&sslrootcert=FILE. Connect
    /// directly, not through a pooler
    #[arg(long, env = "GAVEL_POSTGRES_URL", hide_env_values = true)]
    url: String,

    #[command(flatten)]
    common: Args,
}

impl Postgres {
    pub async fn run(self) -> anyhow::Result<()> {
        run(self.common, "PostgreSQL", self.url.parse(), postgres::serve).await
    }
}

#[derive(clap::Args)]
#[group(skip)]
pub struct Mysql {
    /// The database, such as mysql://user:password@host/database?ssl-ca=FILE. Connect directly, not through a proxy.
    /// To follow a failover, list a URL for each server, separated by spaces
    #[arg(long, env = "GAVEL_MYSQL_URL", hide_env_values = true)]
    url: String,

    #[command(flatten)]
    common: Args,
}

impl Mysql {
    pub async fn run(self) -> anyhow::Result<()> {
        run(self.common, "MySQL", self.url.parse(), mysql::serve).await
    }
}

#[derive(clap::Args)]
#[group(skip)]
struct Args {
    /// The name that transactions call it by
    #[arg(long)]
    name: String,

    /// The schema whose functions clients may call
    #[arg(long)]
    schema: String,

    /// `prepared` runs a function in a prepared transaction. `reserve` runs NAME_try, then NAME_confirm or NAME_cancel
    #[arg(long, default_value = "prepared")]
    mode: Mode,

    /// How many functions and decisions may run at once. It opens one or two connections more
    #[arg(long, value_name = "COUNT", default_value_t = 16, value_parser = clap::value_parser!(u16).range(2..))]
    connections: u16,

    /// How long a function may wait for a lock before it makes way for others, and is tried again. 0 is no limit
    #[arg(long, value_name = "TIME", default_value = "1s", value_parser = humantime::parse_duration)]
    lock_timeout: Duration,

    /// How long a function may run before its part is refused, or its decision is tried again. 0 is no limit
    #[arg(long, value_name = "TIME", default_value = "30s", value_parser = humantime::parse_duration)]
    statement_timeout: Duration,

    /// End a quarantine by carrying on without what the database has forgotten. Pass it for one start only
    #[arg(long)]
    accept_data_loss: bool,

    /// Serve /healthz, /readyz and /metrics here, with no TLS and no token
    #[arg(long, value_name = "IP:PORT")]
    http: Option<SocketAddr>,

    #[command(flatten)]
    endpoints: Endpoints,
}

async fn run<Server, Serving: Future<Output = Error> + Send + 'static>(
    args: Args,
    product: &'static str,
    server: Result<Server, String>,
    serve: fn(Connection, Settings<Server>) -> Serving,
) -> anyhow::Result<()> {
    let Args { name, schema, mode, connections, lock_timeout, statement_timeout, accept_data_loss, http, endpoints } =
        args;
    let server = server.map_err(|why| anyhow!("cannot use --url: {why}"))?;
    let connections = connections.into();
    let health = Health::default();
    let settings = Settings {
        name: name.clone(),
        server,
        schema,
        mode,
        connections,
        lock_timeout,
        statement_timeout,
        accept_data_loss,
        health: http.map(|_| health.clone()),
    };
    let mut signals = StopSignals::catch()?;
    let connection = super::join(&endpoints)?;
    let http = super::listen(http, health.router(connection.clone(), product)).await?;
    // On a worker thread, it hands work to its connections' tasks without waking another thread.
    let serving = tokio::spawn(serve(connection, settings));
    // Whatever the shard has answered is already saved, so it can stop at any moment.
    tokio::select! {
        error = serving => bail!("{name} stopped: {}", error?),
        () = signals.next() => Ok(()),
        failed = http => failed,
    }
}
