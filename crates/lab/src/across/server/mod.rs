//! A share that is one replica or gateway. It runs the process, watches it, and does to it whatever faults fall to it.

mod faults;
mod firewall;
mod victims;

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, ensure};
use gavel_sdk::proto::Status;

use super::{
    share::{Duty, Share},
    wire::{Account, Stage},
};
use crate::{
    clock::{self, Micros, SECOND},
    history::{Audit, Exit, Injected, Sample, Stages},
    keyring::Keyring,
    rig::{
        START_WITHIN, files,
        monitor::{Monitor, audit_until_agreed, is_idle},
        process::{self, Process},
        slow::Slowdowns,
        usage::Usage,
    },
    workload::{Kind, Node},
};

const MOST_CRASHES: usize = 5;

pub struct Server<'a> {
    share: &'a Share,
    node: Node,
    gavel: PathBuf,
    keyring: Keyring,
    /// For a gateway, it watches nothing.
    monitor: Monitor,
    process: Option<Process>,
    /// Only a gateway's is measured here. The monitor measures a replica.
    usage: Usage,
    slowdowns: Slowdowns,
    /// How many faults are keeping it down.
    downs: u32,
    /// When a fault last bit it. What it said before then is out of date.
    bitten_at: Micros,
    /// Those that have been undone.
    faults: Vec<(usize, Injected)>,
    exits: Vec<Exit>,
    audits: Option<Vec<Audit>>,
    stages: Vec<Stages>,
    /// What this share had seen when its machine lost power, if it has.
    earlier: Option<faults::Vigil>,
}

impl<'a> Server<'a> {
    pub fn new(share: &'a Share, gavel: PathBuf) -> Result<Self> {
        let keyring = Keyring::open(share.authority.as_deref())?;
        let node = share.plan.server(share.number).expect("this share is not a part");
        let watched = (node.kind == Kind::Replica).then(|| share.plan.address(node).to_string());
        let monitor = Monitor::start(
            Vec::from_iter(watched),
            &keyring,
            &share.plan.workload,
            Some(firewall::WATCHED_FROM.into()),
        )?;
        let earlier = faults::Vigil::read(share)?;
        let packets = firewall::outgoing_packets(&share.plan, node);
        let slowdowns = Slowdowns::prepare(&share.plan.workload, node.kind, packets)?;
        let (downs, bitten_at, faults, exits, audits) = Default::default();
        Ok(Self {
            share,
            node,
            gavel,
            keyring,
            monitor,
            process: None,
            usage: Usage::default(),
            slowdowns,
            downs,
            bitten_at,
            faults,
            exits,
            audits,
            stages: Vec::new(),
            earlier,
        })
    }

    fn cluster(&self) -> String {
        self.keyring.authority().map_or_else(|| format!("lab-{}", self.share.link.run), |it| it.cluster().into())
    }

    fn witness(&self) -> PathBuf {
        Path::new("/dev/shm").join(format!("gavel-lab-{}-{}", self.share.link.run, self.node))
    }

    fn command(&self, subcommand: &[&str]) -> Command {
        let mut command = Command::new(&self.gavel);
        command.args(subcommand).args(["--name", &self.node.to_string(), "--cluster", &self.cluster()]);
        command
    }

    fn format(&self) -> Result<()> {
        let is_new = fs::read_dir(&self.share.data)?.next().is_none();
        ensure!(is_new, "this share was ended from outside, while the workload had no power_loss in force");
        let output = self.command(&["cluster", "init", "--alone"]).arg("--data").arg(&self.share.data).output();
        let output = output.with_context(|| format!("cannot run {}; pass --gavel", self.gavel.display()))?;
        ensure!(output.status.success(), "cannot format {}: {}", self.node, String::from_utf8_lossy(&output.stderr));
        Ok(())
    }

    fn replica_command(&self) -> Command {
        let plan = &self.share.plan;
        let peers =
            (0..).zip(&plan.replicas).map(|(n, it)| format!("{}={}:{}", Node::replica(n), it.ip(), it.port() + 1));
        let mut command = self.command(&["server"]);
        command.args(["--listen", &plan.address(self.node).to_string()]).arg("--data").arg(&self.share.data);
        command.args(["--peers", &Vec::from_iter(peers).join(",")]).arg("--witness").arg(self.witness());
        match self.keyring.authority() {
            Some(authority) => command.arg("--certs").arg(authority.folder_of(&self.node.to_string())),
            None => command.arg("--insecure"),
        };
        command.args(plan.workload.replica_flags());
        command
    }

    fn gateway_command(&self) -> Result<Command> {
        let plan = &self.share.plan;
        let mut command = self.command(&["gateway"]);
        command.args(["--listen", &plan.address(self.node).to_string(), "--replicas", &plan.endpoints().join(",")]);
        command.args(plan.workload.gateway_flags());
        command.args(self.keyring.authority().is_none().then_some("--insecure"));
        self.keyring.secure_gateway(&mut command, self.node, &self.share.data)?;
        Ok(command)
    }

    fn start(&mut self) -> Result<()> {
        let is_replica = self.node.kind == Kind::Replica;
        let command = if is_replica { self.replica_command() } else { self.gateway_command()? };
        let process = self.slowdowns.spawn(command, &self.share.log(self.node), false)?;
        if is_replica {
            self.monitor.started(0, process.id());
        }
        self.share.threads.started(self.node, process.id());
        self.process = Some(process);
        Ok(())
    }

    fn status(&self) -> Option<Status> {
        self.monitor.statuses().pop().flatten()
    }

    fn await_status(&mut self, within: Micros, holds: impl Fn(&Status) -> bool) -> Result<bool> {
        self.wait(within, |server| server.status().as_ref().is_some_and(&holds))
    }

    fn drain(&mut self) -> Result<()> {
        let deadline = self.share.measured()[1] + clock::from_seconds(self.share.plan.workload.drain_s);
        self.wait_until(clock::now() + SECOND)?;
        self.await_status(deadline - clock::now(), is_idle).map(drop)
    }

    fn audit_all(&mut self) -> Result<()> {
        let all = Monitor::start(self.share.plan.endpoints(), &self.keyring, &self.share.plan.workload, None)?;
        let group = Vec::from_iter((0..self.share.plan.workload.cluster.replicas).map(Node::replica));
        let audits = audit_until_agreed(&group, |pause| self.wait(pause, |_| false).map(|_| all.audit()))?;
        self.audits = Some(audits);
        Ok(())
    }

    fn work_as_gateway(&mut self, stage: Stage) -> Result<()> {
        match stage {
            Stage::Serving => {
                self.start()?;
                let address = self.share.plan.address(self.node).to_string();
                let serves = self.wait(START_WITHIN, |server| server.monitor.serves(&address))?;
                ensure!(serves, "{} did not begin to serve", self.node);
            }
            Stage::Answered => faults::follow_timetable(self)?,
            _ => {}
        }
        Ok(())
    }

    fn work_as_replica(&mut self, stage: Stage) -> Result<()> {
        let cluster = &self.share.plan.workload.cluster;
        match stage {
            Stage::Serving | Stage::Joined if self.earlier.is_some() => {}
            Stage::Serving => {
                self.format()?;
                self.start()?;
                let serves = self.await_status(START_WITHIN, |status| status.unavailable.is_none())?;
                let refusal = self.status().and_then(|status| status.unavailable);
                let why = refusal.map_or_else(|| "it does not answer".into(), |refusal| refusal.detail);
                ensure!(serves, "the replicas did not form a cluster: {why}");
            }
            Stage::Joined => {
                let expected = (cluster.shards.into(), cluster.workers.into());
                let joined = self.await_status(START_WITHIN, |status| (status.shards, status.workers) == expected)?;
                ensure!(joined, "some shards or workers did not join");
            }
            Stage::Answered => faults::follow_timetable(self)?,
            Stage::Drained => self.drain()?,
            Stage::Audited if self.node.index == 0 => self.audit_all()?,
            _ => {}
        }
        Ok(())
    }
}

impl Duty for Server<'_> {
    fn share(&self) -> &Share {
        self.share
    }

    fn work_towards(&mut self, stage: Stage) -> Result<()> {
        match stage {
            Stage::Answered => {
                self.monitor.measure_stages(self.share.plan.address(self.node).to_string(), self.share.measured())
            }
            Stage::Stopped => self.stages = self.monitor.take_stages(),
            _ => {}
        }
        if self.node.kind == Kind::Gateway { self.work_as_gateway(stage) } else { self.work_as_replica(stage) }
    }

    /// Like a service manager, restarts a process that has stopped by itself.
    fn supervise(&mut self) -> Result<()> {
        ensure!(!self.monitor.is_interrupted(), "interrupted");
        if let Some(process) = self.process.as_ref().filter(|_| self.node.kind == Kind::Gateway) {
            self.usage.measure(self.node.index, process.id());
        }
        if let Some(status) = self.process.as_mut().filter(|_| self.downs == 0).and_then(Process::exit_status) {
            let last_words = format!("{status}: {}", process::last_words(&self.share.log(self.node)));
            ensure!(self.exits.len() < MOST_CRASHES, "{} keeps failing, with {last_words}", self.node);
            self.exits.push(Exit { node: self.node, at: clock::now(), provoked: false, last_words });
            self.start()?;
        }
        Ok(())
    }

    fn testify(&self, account: &mut Account) {
        let before = self.earlier.as_ref().map(|vigil| vigil.account.clone()).unwrap_or_default();
        let last = before.observations.samples.last().cloned().unwrap_or_default();
        let carry_on = |sample: Sample| Sample {
            replica: self.node.index,
            cpu_s: last.cpu_s + sample.cpu_s,
            written_mib: last.written_mib + sample.written_mib,
            truncated_operations: last.truncated_operations + sample.truncated_operations,
            peak_rss_mib: last.peak_rss_mib.max(sample.peak_rss_mib),
            ..sample
        };
        account.faults = [before.faults, self.faults.clone()].concat();
        let observations = &mut account.observations;
        observations.samples = before.observations.samples;
        observations.samples.extend(self.monitor.samples().into_iter().map(carry_on));
        observations.exits = [before.observations.exits, self.exits.clone()].concat();
        observations.stages = self.stages.clone();
        observations.audits = self.audits.clone();
        observations.gateway_samples = self.usage.samples.clone();
        if self.node.kind == Kind::Replica {
            observations.disk_mib = vec![files::size_mib(&self.share.data)];
        }
    }
}

impl Drop for Server<'_> {
    fn drop(&mut self) {
        self.process = None;
        let _ = files::remove(&self.witness());
    }
}
