//! `gavel-lab`: loads a real cluster, injects faults, and checks what happened against every promise.
//!
//! Each module uses only those before it:
//! `clock`, `workload` (the file), `script` (what each operation asks for), `history` (what is written down), `keyring`,
//! `hosts` (load, shard and worker processes), `rig` (a cluster on this machine),
//! `controls` (a second load, which tries the rules of queues), `run` (the timetable),
//! `check` (the promises) and `report` (the figures). The last two need nothing but a run's directory.
//! `versus` builds on them all, to compare Gavel with etcd and with bare PostgreSQL.
//! `across` does what `run` does, on many machines. `sim` only starts the simulator.

mod across;
mod check;
mod clock;
mod controls;
mod history;
mod hosts;
mod keyring;
mod report;
mod rig;
mod run;
mod script;
mod sim;
mod versus;
mod workload;

use std::{
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::Result;
use clap::Parser;

use crate::workload::Workload;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Load, faults, history checking and simulation for Gavel.
///
/// Exits with 0 if all was well, 1 if a promise was broken or an expectation not met, and 2 if it could not tell.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Start a cluster, load it, inject a workload's faults, and check the history
    Run(RunArgs),
    /// Check a recorded history again, and rewrite its reports
    Check {
        /// The --out of a run
        directory: PathBuf,
    },
    /// Be one machine of a run that has several: a replica, or a part of the shards, workers and clients
    Share(across::stages::Args),
    /// Keep time for the shares of a run, collect their histories, and check them
    Merge(across::merge::Args),
    /// Measure Gavel and another system in turn, on the same cores
    #[command(subcommand)]
    Versus(versus::Peer),
    /// Run the deterministic simulator
    Sim(sim::Args),
    /// Be one of a workload's load processes, for a cluster that is already running
    Load(hosts::load::Args),
    /// Be one of a workload's shard processes, until SIGTERM
    Shards(hosts::shards::Args),
    /// Be one of a workload's worker processes, until SIGTERM
    Workers(hosts::HostArgs),
}

#[derive(clap::Args)]
struct RunArgs {
    /// A TOML file; see workloads/README.md
    workload: PathBuf,
    /// Where to put report.json, report.html, the history and the logs
    #[arg(long)]
    out: PathBuf,
    /// Override a key of the workload, such as cluster.shard_sync=false
    #[arg(long = "set", value_name = "KEY=VALUE")]
    settings: Vec<String>,
    /// Multiply the rates, clients, shards and workers
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    /// The server's binary [default: the gavel beside this program]
    #[arg(long, env = "GAVEL_BIN")]
    gavel: Option<PathBuf>,
    /// A later release's binary, for faults that have `binary`
    #[arg(long)]
    next_gavel: Option<PathBuf>,
    /// Keep the nodes' data even if the run passes
    #[arg(long)]
    keep_data: bool,
    /// Let every process use every core, even if there are enough to set some aside for each kind
    #[arg(long)]
    shared_cores: bool,
}

fn main() -> ExitCode {
    let passed = match Command::parse() {
        Command::Run(args) => run(args),
        Command::Check { directory } => check(&directory),
        Command::Share(args) => across::stages::run(args).map(|()| true),
        Command::Merge(args) => across::merge::run(args).and_then(|out| check(&out)),
        Command::Versus(peer) => versus::run(peer),
        Command::Sim(args) => Ok(sim::run(&args)),
        Command::Load(args) => hosts::load::run(args).map(|()| true),
        Command::Shards(args) => hosts::shards::run(args).map(|()| true),
        Command::Workers(args) => hosts::workers::run(args).map(|()| true),
    };
    match passed {
        Ok(passed) => ExitCode::from(u8::from(!passed)),
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}

fn run(args: RunArgs) -> Result<bool> {
    let workload = Workload::read(&args.workload, &args.settings, args.scale)?;
    run::run(workload, &args.out, args.gavel, args.next_gavel, args.shared_cores)?;
    let passed = check(&args.out)?;
    if passed && !args.keep_data {
        run::remove_data(&args.out)?;
    }
    Ok(passed)
}

fn check(directory: &Path) -> Result<bool> {
    let evidence = check::Evidence::open(directory)?;
    let findings = check::check(&evidence)?;
    let report = report::Report::new(&evidence, findings)?;
    report.write(directory)?;
    print!("{}", report.summary());
    println!("report: {}", directory.join("report.html").display());
    Ok(report.passed)
}
