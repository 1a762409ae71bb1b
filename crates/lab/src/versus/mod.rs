//! `gavel-lab versus etcd` and `versus rabbitmq`: put Gavel and a peer through the same trials, in turn, on the same cores.
//!
//! A trial is a workload run on an empty cluster. `plan` writes the workloads; `gavel`, `etcd` and `rabbitmq` each know how to
//! run one; `search` picks the rates, and `report` sums up. Only this file knows the order of the trials.
//!
//! `gavel-lab versus postgres` and `versus mysql` are comparisons of another kind, and all in `sql`.

mod driver;
mod etcd;
mod gavel;
mod plan;
mod rabbitmq;
mod report;
mod search;
mod sql;
mod trial;

use std::{
    fs,
    num::NonZeroU32,
    path::{Path, PathBuf},
    time::Instant,
};

use anyhow::{Context, Result};

use self::{
    etcd::Etcd,
    gavel::Gavel,
    plan::Plan,
    rabbitmq::RabbitMq,
    report::{Report, Side},
    search::Search,
    trial::{Contender, Trial},
};
use crate::workload::{Action, Workload};

/// Faults come at this share of the peer's best rate, so that both systems have room to recover.
const LOAD_DURING_FAULTS: f64 = 0.25;

#[derive(clap::Subcommand)]
pub enum Peer {
    /// Five etcd members used as a bare coordinator log
    Etcd {
        #[command(flatten)]
        args: Args,
        /// etcd's server, version 3.4 or later [default: the etcd on PATH]
        #[arg(long, env = "GAVEL_ETCD")]
        etcd: Option<PathBuf>,
    },
    /// Five RabbitMQ nodes that carry jobs in quorum queues
    Rabbitmq {
        #[command(flatten)]
        args: Args,
        /// The folder that holds rabbitmq-server
        #[arg(long, env = "GAVEL_RABBITMQ", default_value = "/usr/lib/rabbitmq/bin", value_name = "DIR")]
        rabbitmq: PathBuf,
    },
    /// A client that drives two-phase commit on two PostgreSQL servers, with no coordinator
    Postgres(sql::Args),
    /// The same with XA, on two servers of MariaDB, or of the MySQL whose mysqld is named by GAVEL_MYSQLD
    Mysql(sql::Args),
}

#[derive(clap::Args)]
pub struct Args {
    /// Where to put report.json and each trial's files. Both systems keep their data here, so it chooses the disk
    #[arg(long)]
    out: PathBuf,
    /// Gavel's server [default: the gavel beside this program]
    #[arg(long, env = "GAVEL_BIN")]
    gavel: Option<PathBuf>,
    /// A rate counts as sustained if its p99 is within this many milliseconds
    #[arg(long, default_value_t = 250.0)]
    p99_ms: f64,
    /// Where the search for the peer's limit starts; a good guess saves trials [default: 10000]
    #[arg(long, value_name = "PER_S")]
    first_rate: Option<NonZeroU32>,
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
        Peer::Etcd { args, etcd } => compare(&Etcd::find(etcd)?, args.plan(plan::TRANSACTIONS)?, args),
        Peer::Rabbitmq { args, rabbitmq } => {
            compare(&RabbitMq::find(rabbitmq)?, Plan { fault_rounds: 0, ..args.plan(plan::JOBS)? }, args)
        }
        Peer::Postgres(args) => sql::run::<gavel_postgres_rig::Server>(args),
        Peer::Mysql(args) => sql::run::<gavel_postgres_rig::mysql::Server>(args),
    }
}

impl Args {
    fn plan(&self, workload: &str) -> Result<Plan> {
        let plan = Plan::new(workload, self.quick, self.p99_ms, &self.settings)?;
        Ok(Plan { first_rate: self.first_rate.map_or(plan.first_rate, |rate| rate.get().into()), ..plan })
    }
}

fn compare(peer: &dyn Contender, plan: Plan, args: Args) -> Result<bool> {
    let gavel = &Gavel::find(args.gavel)?;
    fs::create_dir_all(&args.out).with_context(|| format!("cannot create {}", args.out.display()))?;
    let bench = Bench { plan: &plan, out: &args.out, began: Instant::now() };

    let peers_steps = bench.search(peer, &[plan.first_rate])?;
    let peers_rate = peers_steps.best()?.offered_per_s;
    let fault_rate = (peers_rate * LOAD_DURING_FAULTS).ceil();
    let peers_side = bench.finish(peer, peers_steps, fault_rate)?;
    peer.stop()?;
    let gavels_side = bench.finish(gavel, bench.search(gavel, &[peers_rate, 10.0 * peers_rate])?, fault_rate)?;

    let report = Report::new(&plan, [gavel, peer], [gavels_side, peers_side], peers_rate)?;
    let path = args.out.join("report.json");
    fs::write(&path, report.json()?)?;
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
        eprintln!("{:5} s  {:8}  {}", self.began.elapsed().as_secs(), contender.name(), trial.summary());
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
