//! `gavel shard`: the stock shard, on a disk of its own, unless another kind is named.

use std::{
    net::SocketAddr,
    path::PathBuf,
    sync::{Arc, Mutex},
};

use anyhow::{Context, bail, ensure};
use axum::{
    extract::{Request, State},
    http::StatusCode,
    middleware::{self, Next},
    response::{IntoResponse, Response},
};
use gavel_sdk::shard::{self, Disk, Durability, Ledger};
use gavel_shards::stock::{self, Stock};

use crate::{endpoints::Endpoints, process::StopSignals};

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Command {
    #[command(subcommand)]
    kind: Option<Kind>,

    #[command(flatten)]
    stock: Option<Args>,
}

#[derive(clap::Subcommand)]
enum Kind {
    /// Make a PostgreSQL database a shard, for applications' own transactions or for calls of its functions
    Postgres(super::postgres::Args),
    /// Make a MySQL database a shard, for applications' own transactions
    Mysql(super::mysql::Args),
}

impl Command {
    /// Whether it has work for more than one thread.
    pub fn is_concurrent(&self) -> bool {
        self.kind.is_some()
    }

    pub async fn run(self) -> anyhow::Result<()> {
        match self.kind {
            Some(Kind::Postgres(args)) => super::postgres::run(args).await,
            Some(Kind::Mysql(args)) => super::mysql::run(args).await,
            None => run(self.stock.expect("its options are required without a subcommand")).await,
        }
    }
}

#[derive(clap::Args)]
#[group(id = "stock")]
struct Args {
    /// The name that transactions call it by
    // Clap leaves the group of a struct that flattens another empty, and would take `stock` to be absent.
    #[arg(long, group = "stock")]
    name: String,

    /// Its data directory, which is created if missing
    #[arg(long, value_name = "DIR")]
    data: PathBuf,

    /// Serve GET /stock/ITEM and GET /status here
    #[arg(long, value_name = "IP:PORT")]
    http: Option<SocketAddr>,

    /// Let --http be an address beyond loopback, and be called by any name. It has no TLS and asks for no token, so
    /// anybody can read the stock
    #[arg(long)]
    insecure: bool,

    /// What an item holds before its first transaction
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    initial_stock: u64,

    /// Do not wait for the disk. A power cut can then lose data, and the shard is quarantined
    #[arg(long)]
    no_sync: bool,

    /// End a quarantine by carrying on without what the disk has forgotten. WORD is in the quarantine's message, and
    /// covers no other loss
    #[arg(long, value_name = "WORD", num_args = 0..=1, default_missing_value = "")]
    accept_data_loss: Option<String>,

    #[command(flatten)]
    endpoints: Endpoints,
}

async fn run(args: Args) -> anyhow::Result<()> {
    let is_exposed = args.http.is_some_and(|address| !address.ip().to_canonical().is_loopback());
    ensure!(
        args.insecure || !is_exposed,
        "anybody who can reach --http could read the stock; use loopback, or pass --insecure"
    );
    let mut signals = StopSignals::catch()?;
    let ledger = Arc::new(Mutex::new(open_ledger(&args)?));
    let guard = middleware::from_fn_with_state(args.insecure, refuse_other_sites);
    let http = super::listen(args.http, stock::router(ledger.clone()).layer(guard)).await?;
    let connection = super::join(&args.endpoints)?;
    tracing::info!("{} is keeping stock in {}", args.name, args.data.display());
    // Whatever the shard has answered is already saved, so it can stop at any moment.
    tokio::select! {
        stopped = shard::serve(&connection, ledger.clone()) => bail!("{} stopped: {stopped}", args.name),
        failed = http => failed,
        () = signals.next() => Ok(()),
    }
}

/// Loopback is no barrier to a page in a local browser.
async fn refuse_other_sites(State(is_insecure): State<bool>, request: Request, next: Next) -> Response {
    if gavel_server::is_from_another_site(&request, is_insecure) {
        let why = "a page from another site may not read this shard; to reach it by a name other than localhost, start \
                   it with --insecure";
        return (StatusCode::FORBIDDEN, why).into_response();
    }
    next.run(request).await
}

fn open_ledger(args: &Args) -> anyhow::Result<Ledger<Stock, Disk>> {
    let durability = if args.no_sync { Durability::Unsynced } else { Durability::Synced };
    let stock = Stock { initial_count: args.initial_stock };
    let ledger = Disk::open(&args.data, durability)
        .and_then(|disk| Ledger::open(&args.name, stock, disk))
        .with_context(|| format!("cannot open {}", args.data.display()))?;
    Ok(match &args.accept_data_loss {
        Some(word) => ledger.accept_data_loss(word),
        None => ledger,
    })
}
