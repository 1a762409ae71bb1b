//! `gavel-lab versus etcd`: puts Gavel and etcd through the same trials, one after the other, on the same cores.
//!
//! A trial is a workload run on a fresh cluster. `plan` writes the workloads, `gavel` and `etcd` each know how to run
//! one, `search` picks the rates, and `report` sums up. Only this file knows the order of the trials.
//!
//! `gavel-lab versus postgres` is a comparison of another kind, and all in `postgres`.

mod etcd;
mod gavel;
mod plan;
mod postgres;
mod report;
mod search;
mod trial;

use std::{
    fs,
    path::{Path, PathBuf},
    time::Instant,
};

use anyhow::{Context, Result};

use self::{
    etcd::Etcd,
    gavel::Gavel,
    plan::Plan,
    report::{Report, Side},
    search::Search,
    trial::{Contender, Trial},
};
use crate::workload::{Action, Workload};

/// Faults come at this share of etcd's best rate, so that both systems have room to recover.
const LOAD_DURING_FAULTS: f64 = 0.25;

#[derive(clap::Subcommand)]
pub enum Peer {
    /// Five etcd members used as a bare coordinator log
    Etcd(Args),
    /// A client that drives two-phase commit on two PostgreSQL servers, with no coordinator
    Postgres(postgres::Args),
}

#[derive(clap::Args)]
pub struct Args {
    /// Where to put report.json and each trial's files. Both systems keep their data here, so it chooses the disk
    #[arg(long)]
    out: PathBuf,
    /// etcd's server, version 3.4 or later [default: the etcd on PATH]
    #[arg(long, env = "GAVEL_ETCD")]
    etcd: Option<PathBuf>,
    /// Gavel's server [default: the gavel beside this program]
    #[arg(long, env = "GAVEL_BIN")]
    gavel: Option<PathBuf>,
    /// A rate counts as sustained if its p99 is within this many milliseconds
    #[arg(long, default_value_t = 250.0)]
    p99_ms: f64,
    /// Override a key of every trial's workload, such as cluster.shard_sync=false
    #[arg(long = "set", value_name = "KEY=VALUE")]
    settings: Vec<String>,
    /// A few short trials at low rates: shows that the comparison works, but finds neither system's limit
    #[arg(long)]
    quick: bool,
}

/// Returns whether every trial passed its check, whichever system was faster.
pub fn run(peer: Peer) -> Result<bool> {
    match peer {
        Peer::Etcd(args) => versus_etcd(args),
        Peer::Postgres(args) => postgres::run(args),
    }
}

fn versus_etcd(args: Args) -> Result<bool> {
    let (etcd, gavel) = (Etcd::find(args.etcd)?, Gavel::find(args.gavel)?);
    let plan = Plan::new(args.quick, args.p99_ms, args.settings)?;
    fs::create_dir_all(&args.out).with_context(|| format!("cannot create {}", args.out.display()))?;
    let bench = Bench { plan: &plan, out: &args.out, began: Instant::now() };

    let etcd_steps = bench.search(&etcd, &[plan.first_rate])?;
    let etcd_rate = etcd_steps.best()?.offered_per_s;
    let gavel_steps = bench.search(&gavel, &[etcd_rate, 10.0 * etcd_rate])?;
    let fault_rate = (etcd_rate * LOAD_DURING_FAULTS).ceil();
    let (etcd, gavel) = (bench.finish(&etcd, etcd_steps, fault_rate)?, bench.finish(&gavel, gavel_steps, fault_rate)?);

    let report = Report::new(&plan, gavel, etcd, etcd_rate)?;
    let path = args.out.join("report.json");
    fs::write(&path, serde_json::to_string_pretty(&report)? + "\n")?;
    println!("{}report: {}", report.summary(), path.display());
    Ok(report.passed)
}

struct Bench<'a> {
    plan: &'a Plan,
    out: &'a Path,
    began: Instant,
}

impl Bench<'_> {
    fn trial(&self, contender: &dyn Contender, workload: Workload) -> Result<Trial> {
        let folder = self.out.join(contender.name()).join(&workload.name);
        fs::create_dir_all(&folder)?;
        let trial = contender.run(&workload, &folder).with_context(|| format!("the trial in {}", folder.display()))?;
        eprintln!("{:5} s  {:5}  {}", self.began.elapsed().as_secs(), contender.name(), trial.summary());
        Ok(trial)
    }

    fn search(&self, contender: &dyn Contender, first_rates: &[f64]) -> Result<Search> {
        let step = |number, rate| self.trial(contender, self.plan.step(number, rate));
        Search::run(first_rates, self.plan.p99_bound_ms, self.plan.most_steps, step)
    }

    /// The trials that follow the search.
    fn finish(&self, contender: &dyn Contender, search: Search, fault_rate: f64) -> Result<Side> {
        let faults = |action| {
            let trial = |round| self.trial(contender, self.plan.fault(action, fault_rate, round));
            (1..=self.plan.fault_rounds).map(trial).collect::<Result<Vec<_>>>()
        };
        let one_client = self.trial(contender, self.plan.one_client())?;
        Side::new(contender.version(), search, one_client, faults(Action::Pause)?, faults(Action::Kill)?)
    }
}
