//! `gavel-lab versus postgres` and `versus mysql`: what Gavel costs, against a client that drives two-phase commit by itself.
//!
//! A transaction moves an amount between a row on one server and a row on another. `load` sends them and checks every
//! row afterwards; `direct` and `coordinated` are the two ways to carry one out. The sides take turns on the same servers.

mod coordinated;
mod direct;
mod engine;
mod load;

use std::{
    fs,
    net::{Ipv4Addr, TcpListener},
    path::PathBuf,
    time::Duration,
};

use anyhow::{Context, Result};
use clap::ValueEnum;
use serde::Serialize;

use self::{
    coordinated::Cluster,
    direct::Direct,
    engine::Engine,
    load::{Figures, Keys, Load},
};
use crate::rig::layout::gavel_program;

#[derive(clap::Args, Serialize)]
pub struct Args {
    /// Where to put report.json and Gavel's data. The servers' is in the temporary directory; set TMPDIR to move it
    #[arg(long)]
    out: PathBuf,
    /// Gavel's server [default: the gavel beside this program]
    #[arg(long, env = "GAVEL_BIN")]
    gavel: Option<PathBuf>,
    /// How rows are chosen
    #[arg(long, value_delimiter = ',', default_value = "uncontended,zipf")]
    keys: Vec<Keys>,
    /// Who takes a turn in each round
    #[arg(long, value_delimiter = ',', default_value = "direct,prepared,reserve")]
    sides: Vec<Side>,
    #[arg(long, default_value_t = 3)]
    rounds: u32,
    /// How long each trial is measured for, after a warm-up of a quarter of that
    #[arg(long, default_value_t = 4.0)]
    seconds: f64,
    /// The direct side's transactions in flight. Each has a connection to each server
    #[arg(long, default_value_t = 128, value_parser = clap::value_parser!(u32).range(1..=500))]
    direct_clients: u32,
    /// Gavel's transactions in flight
    #[arg(long, default_value_t = 512, value_parser = clap::value_parser!(u32).range(1..=10_000))]
    clients: u32,
    /// Each adapter's connections to its server
    #[arg(long, default_value_t = 64)]
    connections: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, ValueEnum)]
#[serde(rename_all = "lowercase")]
enum Side {
    /// No coordinator
    Direct,
    /// Gavel, in prepared mode
    Prepared,
    /// Gavel, in reserve mode
    Reserve,
}

#[derive(Serialize)]
struct Trial {
    keys: Keys,
    side: Side,
    #[serde(flatten)]
    figures: Figures,
}

/// Returns whether every row was right after every trial, whichever side was faster.
#[tokio::main]
pub async fn run<S: Engine>(args: Args) -> Result<bool> {
    fs::create_dir_all(&args.out).with_context(|| format!("cannot create {}", args.out.display()))?;
    let servers = [S::create(free_ports(1)?, S::SETTINGS).await?, S::create(free_ports(1)?, S::SETTINGS).await?];
    let mut trials = Vec::new();
    for &keys in &args.keys {
        for &side in args.sides.iter().cycle().take(args.sides.len() * args.rounds as usize) {
            let figures = measure(&args, &servers, keys, side).await?;
            eprintln!("{:12} {:9} {figures}", format!("{keys:?}"), format!("{side:?}"));
            trials.push(Trial { keys, side, figures });
        }
    }
    let passed = trials.iter().all(|trial| trial.figures.wrong_rows == 0);
    let path = args.out.join("report.json");
    let report = serde_json::json!({"settings": args, "trials": trials, "passed": passed});
    fs::write(&path, format!("{report:#}\n"))?;
    args.keys.iter().for_each(|&keys| summarise(&args, &trials, keys));
    println!("report: {}", path.display());
    Ok(passed)
}

async fn measure<S: Engine>(args: &Args, servers: &[S; 2], keys: Keys, side: Side) -> Result<Figures> {
    let load = Load::prepare(servers, keys, Duration::try_from_secs_f64(args.seconds)?).await?;
    let mode = match side {
        Side::Prepared => "prepared",
        Side::Reserve => "reserve",
        Side::Direct => {
            let mut clients = Vec::new();
            for number in 0..args.direct_clients {
                clients.push(Direct::connect(servers, number, keys).await?);
            }
            return load.run(clients).await;
        }
    };
    let gavel = gavel_program(args.gavel.clone())?;
    let cluster = Cluster::start(&gavel, &args.out, servers, mode, args.connections).await?;
    load.run(vec![cluster.client(); args.clients as usize]).await
}

fn summarise(args: &Args, trials: &[Trial], keys: Keys) {
    let rates = |side| {
        let chosen = trials.iter().filter(|trial| (trial.keys, trial.side) == (keys, side));
        let mut rates = Vec::from_iter(chosen.map(|trial| trial.figures.per_s));
        rates.sort_by(f64::total_cmp);
        Some((*rates.first()?, rates[(rates.len() - 1) / 2], *rates.last()?))
    };
    for &side in &args.sides {
        let Some((worst, median, best)) = rates(side) else { continue };
        let share = rates(Side::Direct).map(|(_, direct, _)| format!(", {:.0}% of direct", 100.0 * median / direct));
        println!("{keys:?}, {side:?}: {median:.0}/s ({worst:.0} to {best:.0}){}", share.unwrap_or_default());
    }
}

/// The first of a run of free ports, below those that the kernel gives to outgoing connections.
fn free_ports(count: u16) -> Result<u16> {
    let is_free = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok();
    let mut firsts = (0..100).map(|_| rand::random_range(20_000..30_000));
    firsts.find(|&first| (first..first + count).all(is_free)).context("no ports are free")
}
