//! What every machine of a run is told alike.

use std::{collections::BTreeSet, net::SocketAddrV4, path::PathBuf};

use anyhow::{Result, ensure};

use crate::workload::{Action, Kind, Node, WaitsFor, Workload};

#[derive(clap::Args)]
pub struct PlanArgs {
    /// A TOML file; see workloads/README.md
    workload: PathBuf,
    /// Override a key of the workload, such as transactions.rate=60000
    #[arg(long = "set", value_name = "KEY=VALUE")]
    settings: Vec<String>,
    /// Multiply the rates, clients, shards and workers
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    /// Where each replica serves. They talk to each other on the next port up
    #[arg(long, value_name = "IP:PORT,...", value_delimiter = ',', required = true)]
    replicas: Vec<SocketAddrV4>,
    /// Where each gateway serves, at most one on a machine. Their number replaces the workload's cluster.gateways
    #[arg(long, value_name = "IP:PORT,...", value_delimiter = ',')]
    gateways: Vec<SocketAddrV4>,
    /// How many machines share the shards, workers and clients
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    parts: u32,
}

/// Shares are numbered from 0: the replicas, the gateways, and then the parts.
pub struct Plan {
    pub workload: Workload,
    pub replicas: Vec<SocketAddrV4>,
    pub gateways: Vec<SocketAddrV4>,
    pub parts: u32,
}

impl Plan {
    pub fn new(PlanArgs { workload: path, settings, scale, replicas, gateways, parts }: PlanArgs) -> Result<Self> {
        let counted = (!gateways.is_empty()).then(|| format!("cluster.gateways={}", gateways.len()));
        let mut workload = Workload::read(&path, &Vec::from_iter(counted.into_iter().chain(settings)), scale)?;
        if workload.cluster.load_processes.is_none() {
            let even = workload.processes(Kind::Client).next_multiple_of(parts);
            workload.cluster.load_processes = Some(even.min(workload.cluster.clients));
        }
        let count = workload.cluster.replicas;
        ensure!(workload.cluster.replica_packets_per_s.is_none(), "only `gavel-lab run` can limit packets");
        ensure!(workload.flood.is_none(), "only `gavel-lab run` can make a flood");
        ensure!(workload.cluster.zones.is_empty(), "only `gavel-lab run` can make zones");
        ensure!(!workload.cluster.lasting_witness, "only `gavel-lab run` can give a witness a device");
        ensure!(workload.controls.is_none(), "only `gavel-lab run` can send the load of [controls]");
        ensure!(workload.cluster.history_keys == 0, "only `gavel-lab run` can write a history");
        ensure!(workload.release_s(WaitsFor::Workers).is_none(), "only `gavel-lab run` can start workers late");
        ensure!(replicas.len() == count as usize, "--replicas must name all {count} replicas");
        let count = workload.processes(Kind::Gateway);
        ensure!(
            gateways.len() == count as usize,
            "--gateways must name all {count} gateways, or --set cluster.gateways"
        );
        let machines = BTreeSet::from_iter(gateways.iter().map(SocketAddrV4::ip));
        ensure!(machines.len() == gateways.len(), "the firewall cannot tell two gateways with one IP address apart");
        for (index, fault) in workload.fault.iter().enumerate() {
            use Action::*;
            let is_slow = matches!(fault.action, SlowCpu | SlowDisk | SlowLink | LossyPeers);
            let is_failure =
                matches!(fault.action, Kill | Pause | Stop | Wipe | PowerLoss | Isolate | Split | Deafen | Strand);
            let is_possible = matches!(workload.target_kind(index), Kind::Replica | Kind::Gateway)
                && (is_slow || is_failure)
                && fault.burst == 0
                && fault.binary.is_none()
                && !fault.search_disk;
            ensure!(is_possible, "only `gavel-lab run` can inject the {} at {} s", fault.action, fault.at_s);
        }
        Ok(Self { workload, replicas, gateways, parts })
    }

    pub fn shares(&self) -> u32 {
        self.first_part() + self.parts
    }

    /// The number of the first share that is a part.
    pub fn first_part(&self) -> u32 {
        (self.replicas.len() + self.gateways.len()) as u32
    }

    /// The replica or gateway that a share is, unless it is a part.
    pub fn server(&self, share: u32) -> Option<Node> {
        self.workload.servers().nth(share as usize)
    }

    pub fn address(&self, server: Node) -> SocketAddrV4 {
        let addresses = if server.kind == Kind::Gateway { &self.gateways } else { &self.replicas };
        addresses[server.index as usize]
    }

    pub fn name(&self, share: u32) -> String {
        match self.server(share) {
            Some(server) => server.to_string(),
            None => format!("part-{}", share - self.first_part()),
        }
    }

    /// Differs between machines that were told different things.
    pub fn fingerprint(&self) -> u32 {
        let Self { workload, replicas, gateways, parts } = self;
        crc32fast::hash(format!("{} {replicas:?} {gateways:?} {parts}", workload.as_run()).as_bytes())
    }

    pub fn endpoints(&self) -> Vec<String> {
        self.replicas.iter().map(ToString::to_string).collect()
    }
}
