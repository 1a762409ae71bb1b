//! `gavel-lab share`: takes a replica, a gateway or a part of the hosts, through the stages of a run in step with the others.

use std::{
    fs,
    net::{Ipv4Addr, SocketAddrV4},
    path::PathBuf,
    thread,
};

use anyhow::{Context, Result, ensure};

use super::{
    hosts::Hosts,
    link::Link,
    plan::{Plan, PlanArgs},
    server::Server,
    share::{Duty, Share},
    wire::{Account, Stage},
};
use crate::{
    clock::{self, Micros},
    history::{HISTORY_FOLDER, WORKLOAD_FILE},
    rig::{
        UNBOUNDED,
        layout::{LOGS_FOLDER, gavel_program},
        threads::ThreadMeter,
    },
};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("role").required(true))]
pub struct Args {
    #[command(flatten)]
    plan: PlanArgs,
    /// Where `gavel-lab merge` listens
    #[arg(long, value_name = "IP:PORT")]
    merge: SocketAddrV4,
    /// Be this one of --replicas, counted from 0
    #[arg(long, group = "role")]
    replica: Option<u32>,
    /// Be this one of --gateways, counted from 0
    #[arg(long, group = "role")]
    gateway: Option<u32>,
    /// Be this one of the --parts, counted from 0
    #[arg(long, group = "role")]
    part: Option<u32>,
    /// Where to keep the logs and histories; best on another disk than --data
    #[arg(long)]
    out: PathBuf,
    /// Where to keep the replica's or the shards' data, in a new folder for each run
    #[arg(long)]
    data: PathBuf,
    /// The address that a part connects from
    #[arg(long, conflicts_with_all = ["replica", "gateway"])]
    local_address: Option<Ipv4Addr>,
    /// With cluster.tls: a copy of the folder from `gavel certs init replica-1 replica-2 ...` and
    /// `gavel certs issue --gateway gateway-1 gateway-2 ...`, the same on every machine
    #[arg(long, value_name = "DIR")]
    authority: Option<PathBuf>,
    /// The server's binary [default: the gavel beside this program]
    #[arg(long, env = "GAVEL_BIN")]
    gavel: Option<PathBuf>,
}

pub fn run(args: Args) -> Result<()> {
    let plan = Plan::new(args.plan)?;
    let replicas = plan.workload.cluster.replicas;
    ensure!(args.replica.is_none_or(|replica| replica < replicas), "--replica must be below {replicas}");
    let gateways = plan.gateways.len() as u32;
    ensure!(args.gateway.is_none_or(|gateway| gateway < gateways), "--gateway must be below {gateways}");
    ensure!(args.part.is_none_or(|part| part < plan.parts), "--part must be below {}", plan.parts);
    ensure!(
        plan.workload.cluster.tls == args.authority.is_some(),
        "pass --authority if and only if cluster.tls is set"
    );
    let gateway = args.gateway.map(|gateway| replicas + gateway);
    let part = args.part.map(|part| plan.first_part() + part);
    let number = args.replica.or(gateway).or(part).expect("clap requires one");
    let link = Link::open(args.merge, number, plan.fingerprint())?;
    let folder = format!("{}-{}", link.run, plan.name(number));
    let share = Share {
        plan,
        link,
        number,
        out: args.out.join(&folder),
        data: args.data.join(folder + "-data"),
        authority: args.authority,
        threads: ThreadMeter::default(),
    };
    for folder in [&share.out.join(LOGS_FOLDER), &share.out.join(HISTORY_FOLDER), &share.data] {
        fs::create_dir_all(folder).with_context(|| format!("cannot create {}", folder.display()))?;
    }
    fs::write(share.out.join(WORKLOAD_FILE), share.plan.workload.as_run())?;
    let (mut account, outcome) = match args.part {
        Some(part) => perform(Hosts::new(&share, part, args.local_address)),
        None => perform(Server::new(&share, gavel_program(args.gavel)?)?),
    };
    account.error = outcome.as_ref().err().map(|error| format!("{error:#}"));
    let handed_in = share.hand_in(account, args.merge).context("cannot hand the records in");
    outcome.and(handed_in).with_context(|| format!("this share's logs are in {}", share.out.display()))
}

/// Its processes have ended when this returns.
fn perform(mut duty: impl Duty) -> (Account, Result<()>) {
    use Stage::*;
    let (link, mut usage, mut threads) = (duty.share().link.clone(), None, Vec::new());
    let mut go_through = |stage| {
        if stage == Answered {
            let measured = duty.share().measured();
            let meter = thread::spawn(move || usage_during(measured));
            let thread_meter = duty.share().threads.measure(measured);
            duty.work_towards(stage)?;
            usage = meter.join().ok().flatten();
            threads = thread_meter.join().expect("measuring does not panic");
        } else if stage != Started {
            duty.work_towards(stage)?;
        }
        link.announce(stage);
        duty.wait(UNBOUNDED, |_| link.all_reached(stage).is_some()).map(drop)
    };
    let stages = [Started, Serving, Joined, Ready, Answered, Drained, ReadBack, Audited, Stopped];
    let outcome = stages.into_iter().try_for_each(&mut go_through);
    link.settle();
    let mut account = duty.share().account(&duty);
    [account.machine.busy_percent, account.machine.stolen_percent] = usage.unwrap_or_default();
    account.observations.threads = threads;
    (account, outcome)
}

/// What percentage of this machine's cores was not idle, and what percentage its hypervisor withheld.
fn usage_during(span: [Micros; 2]) -> Option<[f64; 2]> {
    let [before, after] = span.map(|moment| {
        thread::sleep(clock::until(moment));
        let stat = fs::read_to_string("/proc/stat").unwrap_or_default();
        Vec::from_iter(stat.split_whitespace().skip(1).take(8).filter_map(|ticks| ticks.parse::<f64>().ok()))
    });
    let ticks = Vec::from_iter(after.iter().zip(before).map(|(after, before)| after - before));
    let &[_, _, _, idle, waiting, _, _, stolen] = &ticks[..] else { return None };
    let all: f64 = ticks.iter().sum();
    (all > 0.0).then(|| [all - idle - waiting, stolen].map(|ticks| (100.0 * ticks / all).round()))
}
