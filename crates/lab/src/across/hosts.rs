//! A share that is a part of the shards, workers and clients. Of each kind it has every nth process.

use std::{collections::BTreeMap, env, net::Ipv4Addr, process::Command};

use anyhow::{Result, bail};
use nix::sys::signal::Signal;

use super::{
    share::{Duty, Share},
    wire::{Account, Stage},
};
use crate::{
    clock::{self, Micros, SECOND},
    history::{HISTORY_FOLDER, WORKLOAD_FILE},
    hosts::load::control::{self, Notice},
    rig::{
        START_WITHIN, UNBOUNDED,
        clients::Clients,
        layout::tune_allocator,
        process::{self, Process},
    },
    workload::{Kind, Node},
};

pub struct Hosts<'a> {
    share: &'a Share,
    part: u32,
    local_address: Option<Ipv4Addr>,
    processes: BTreeMap<Node, Process>,
    clients: Clients,
}

impl<'a> Hosts<'a> {
    pub fn new(share: &'a Share, part: u32, local_address: Option<Ipv4Addr>) -> Self {
        Self { share, part, local_address, processes: BTreeMap::new(), clients: Clients::default() }
    }

    fn start_all(&mut self, kind: Kind, subcommand: &str) -> Result<()> {
        let Share { plan, out, data, authority, .. } = self.share;
        for index in (self.part..plan.workload.processes(kind)).step_by(plan.parts as usize) {
            let mut command = Command::new(env::current_exe()?);
            command.arg(subcommand).arg(out.join(WORKLOAD_FILE)).arg("--history").arg(out.join(HISTORY_FOLDER));
            command.args(["--process", &index.to_string(), "--endpoints", &plan.endpoints().join(",")]);
            command.args(plan.gateways.iter().map(|address| format!("--gateways={address}")));
            command.args(["--clock-offset-us", &clock::offset().to_string()]);
            command.args(self.local_address.map(|address| format!("--local-address={address}")));
            command.args(plan.workload.host_flags(kind));
            tune_allocator(&mut command, plan.workload.processes(kind));
            if let Some(authority) = authority {
                command.arg("--authority").arg(authority);
            }
            if kind == Kind::Shard {
                command.arg("--data").arg(data);
            }
            let node = Node { kind, index };
            let mut process = Process::spawn(command, &self.share.log(node), kind == Kind::Client)?;
            if kind == Kind::Client {
                self.clients.attach(&mut process);
            }
            self.share.threads.started(node, process.id());
            self.processes.insert(node, process);
        }
        Ok(())
    }

    fn send_load(&mut self) -> Result<()> {
        self.clients.tell(|_| control::Command::Start(self.share.start()))?;
        self.wait(UNBOUNDED, |hosts| hosts.clients.all_said(Notice::Answered)).map(drop)
    }

    /// One that does not end in good order leaves an unfinished history, which the checker reports.
    fn stop_all(&mut self, kind: Kind, within: Micros) -> Result<()> {
        let mut stopping = Vec::from_iter(self.processes.extract_if(.., |node, _| node.kind == kind).map(|it| it.1));
        stopping.iter().try_for_each(|process| process.signal(Signal::SIGTERM))?;
        self.wait(within, |_| stopping.iter_mut().all(|process| process.exit_status().is_some())).map(drop)
    }
}

impl Duty for Hosts<'_> {
    fn share(&self) -> &Share {
        self.share
    }

    fn work_towards(&mut self, stage: Stage) -> Result<()> {
        match stage {
            Stage::Joined => {
                self.start_all(Kind::Shard, "shards").and_then(|()| self.start_all(Kind::Worker, "workers"))
            }
            Stage::Ready => {
                self.start_all(Kind::Client, "load")?;
                self.wait(UNBOUNDED, |hosts| hosts.clients.all_said(Notice::Ready)).map(drop)
            }
            Stage::Answered => self.send_load(),
            Stage::ReadBack => {
                self.clients.tell(|_| control::Command::ReadBack)?;
                self.wait(UNBOUNDED, |hosts| hosts.processes.keys().all(|node| node.kind != Kind::Client)).map(drop)
            }
            Stage::Stopped => {
                self.stop_all(Kind::Shard, START_WITHIN)?;
                self.stop_all(Kind::Worker, 5 * SECOND)
            }
            Stage::Started | Stage::Serving | Stage::Drained | Stage::Audited => Ok(()),
        }
    }

    /// No fault is aimed at these processes, so only a load process that has finished may end.
    fn supervise(&mut self) -> Result<()> {
        for (node, mut process) in self.processes.extract_if(.., |_, process| process.exit_status().is_some()) {
            if let Some(status) = process.exit_status().filter(|status| node.kind != Kind::Client || !status.success())
            {
                bail!("{node} ended with {status}: {}", process::last_words(&self.share.log(node)));
            }
        }
        Ok(())
    }

    fn testify(&self, _: &mut Account) {}
}
