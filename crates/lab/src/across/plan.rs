//! What every machine of a run is told alike.

use std::{net::SocketAddrV4, path::PathBuf};

use anyhow::{Result, ensure};

use crate::workload::{Action, Kind, Workload};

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
    /// How many machines share the shards, workers and clients
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    parts: u32,
}

/// Shares are numbered from 0: the replicas, and then the parts.
pub struct Plan {
    pub workload: Workload,
    pub replicas: Vec<SocketAddrV4>,
    pub parts: u32,
}

impl Plan {
    pub fn new(PlanArgs { workload: path, settings, scale, replicas, parts }: PlanArgs) -> Result<Self> {
        let mut workload = Workload::read(&path, &settings, scale)?;
        if workload.cluster.load_processes.is_none() {
            let even = workload.processes(Kind::Client).next_multiple_of(parts);
            workload.cluster.load_processes = Some(even.min(workload.cluster.clients));
        }
        let count = workload.cluster.replicas;
        ensure!(workload.cluster.replica_packets_per_s.is_none(), "only `gavel-lab run` can limit packets");
        ensure!(replicas.len() == count as usize, "--replicas must name all {count} replicas");
        for (index, fault) in workload.fault.iter().enumerate() {
            use Action::*;
            let is_slow = matches!(fault.action, SlowCpu | SlowDisk | SlowLink | LossyPeers);
            let is_failure =
                matches!(fault.action, Kill | Pause | Stop | Wipe | PowerLoss | Isolate | Split | Deafen | Strand);
            let is_possible = workload.target_kind(index) == Kind::Replica
                && (is_slow || is_failure)
                && fault.burst == 0
                && !fault.search_disk;
            ensure!(is_possible, "only `gavel-lab run` can inject the {} at {} s", fault.action, fault.at_s);
        }
        Ok(Self { workload, replicas, parts })
    }

    pub fn shares(&self) -> u32 {
        self.workload.cluster.replicas + self.parts
    }

    pub fn name(&self, share: u32) -> String {
        match share.checked_sub(self.workload.cluster.replicas) {
            Some(part) => format!("part-{part}"),
            None => Kind::Replica.name(share),
        }
    }

    /// Differs between machines that were told different things.
    pub fn fingerprint(&self) -> u32 {
        crc32fast::hash(format!("{} {:?} {}", self.workload.as_run(), self.replicas, self.parts).as_bytes())
    }

    pub fn endpoints(&self) -> Vec<String> {
        self.replicas.iter().map(ToString::to_string).collect()
    }
}
