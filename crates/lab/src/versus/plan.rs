//! The workload of each trial. Both systems are given the very same ones.

use anyhow::{Result, ensure};
use serde::Serialize;

use crate::workload::{Action, ConnectTo, Fault, Workload};

/// Two parts of 128 bytes make a transaction. The drain is long because the search ends in overload.
pub const TRANSACTIONS: &str = "
warmup_s = 1
drain_s = 120
cluster = { replicas = 5, clients = 20, shards = 8, workers = 0, shard_sync = true }
transactions = { rate = 1, shards_each = { 2 = 1.0 }, payload_bytes = { 128 = 1.0 } }
keys = { style = 'uuid7', status_reads = 0 }
";
/// Ten queues, because each of RabbitMQ's is served by one process on its leader.
pub const JOBS: &str = "
warmup_s = 1
drain_s = 120
cluster = { replicas = 5, clients = 20, shards = 0, workers = 20, worker_slots = 1000 }
jobs = { rate = 1, queues = 10, payload_bytes = { 256 = 1.0 } }
keys = { style = 'uuid7', status_reads = 0 }
";
/// Slow enough that a transaction nearly always finds the cluster idle.
const ONE_CLIENT_RATE: f64 = 50.0;
const FAULT_AT_S: f64 = 0.25;
/// Room for etcd to hold a second election.
const FAULT_TRIAL_S: f64 = 4.0;

#[derive(Clone, Serialize)]
pub struct Plan {
    pub quick: bool,
    pub p99_bound_ms: f64,
    pub first_rate: f64,
    pub most_steps: usize,
    pub fault_rounds: u64,
    /// What every trial starts from.
    pub workload: Workload,
}

impl Plan {
    pub fn new(common: &str, quick: bool, p99_bound_ms: f64, settings: &[String]) -> Result<Self> {
        ensure!(p99_bound_ms > 0.0, "--p99-ms must be above 0");
        let (duration_s, first_rate, most_steps, fault_rounds) =
            if quick { (1, 100.0, 2, 1) } else { (5, 10_000.0, 14, 3) };
        let workload = Workload::parse(&format!("duration_s = {duration_s}{common}"), settings, 1.0)?;
        Ok(Self { quick, p99_bound_ms, first_rate, most_steps, fault_rounds, workload })
    }

    fn at_rate(&self, rate: f64) -> Workload {
        let mut workload = self.workload.clone();
        if workload.jobs.rate > 0.0 {
            workload.jobs.rate = rate
        } else {
            workload.transactions.rate = rate
        }
        workload
    }

    pub fn step(&self, number: usize, rate: f64) -> Workload {
        Workload { name: format!("step-{number}"), ..self.at_rate(rate) }
    }

    pub fn one_client(&self) -> Workload {
        let mut workload = Workload { name: "one-client".into(), ..self.at_rate(ONE_CLIENT_RATE) };
        let cluster = &mut workload.cluster;
        (cluster.clients, cluster.load_processes, cluster.connect_to) = (1, None, ConnectTo::Leader);
        workload
    }

    /// The leader is hit once, and stays down for as long as the load lasts.
    pub fn fault(&self, action: Action, rate: f64, round: u64) -> Workload {
        Workload {
            name: format!("{action}-{round}"),
            seed: self.workload.seed + round,
            duration_s: FAULT_TRIAL_S,
            fault: vec![Fault { at_s: FAULT_AT_S, action, for_s: FAULT_TRIAL_S, ..Fault::default() }],
            ..self.at_rate(rate)
        }
    }
}
