//! The workload file: a cluster's shape, its traffic, its faults, and what the run must show.
//!
//! `workloads/README.md` describes each key.

mod controls;
mod edit;
mod fault;
mod flags;
mod mix;
mod validate;
mod zones;

use std::{fs, ops::Range, path::Path};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

pub use controls::{Control, Controls};
pub use fault::{Action, Binary, Fault, Kind, Node, SLOW_CPU_PERIOD_MS, Target};
pub use mix::Mix;
use zones::RoundTrips;

/// What one single-threaded load process carries with room to spare. An operation with a packet to itself costs
/// over ten times as much as one in a batch, and batches form only where a few clients send a great deal.
const CLIENTS_PER_LOAD_PROCESS: u32 = 2_000;
const UNBATCHED_RATE_PER_LOAD_PROCESS: f64 = 3_000.0;
const BATCHED_RATE_PER_LOAD_PROCESS: f64 = 40_000.0;
const CLIENTS_THAT_BATCH: u32 = 8;
/// The sizing rule of `docs/operating/gateways.md`.
const MOST_CONNECTIONS_WITHOUT_GATEWAYS: u32 = 1_000;
const CONNECTIONS_PER_GATEWAY: u32 = 3_000;
const PACKETS_PER_OPERATION: f64 = 10.0;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Workload {
    pub name: String,
    pub seed: u64,
    pub warmup_s: f64,
    pub duration_s: f64,
    pub drain_s: f64,
    pub cluster: Cluster,
    pub transactions: Transactions,
    pub jobs: Jobs,
    pub backlog: Option<Backlog>,
    pub controls: Option<Controls>,
    pub flood: Option<Flood>,
    pub keys: Keys,
    pub phase: Vec<Phase>,
    pub fault: Vec<Fault>,
    pub expect: Vec<Expectation>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Cluster {
    pub replicas: u32,
    /// 0 means only those that the replicas embed. If absent, as many as the connections call for.
    pub gateways: Option<u32>,
    pub gateway_home: GatewayHome,
    pub shards: u32,
    pub workers: u32,
    pub worker_slots: u32,
    pub clients: u32,
    pub shards_per_process: u32,
    pub workers_per_process: u32,
    pub preloaded_keys: u64,
    pub history_keys: u64,
    pub connect_to: ConnectTo,
    pub shard_sync: bool,
    pub tls: bool,
    pub load_processes: Option<u32>,
    pub patience_ms: Option<u64>,
    pub replica_packets_per_s: Option<u32>,
    pub window_mib: Option<u32>,
    pub key_retention_s: Option<u32>,
    pub watch_every_ms: u32,
    pub server_flags: Vec<String>,
    /// One for each replica, or none.
    pub zones: Vec<String>,
    pub zone_round_trip_ms: RoundTrips,
    /// Where the clients, shards and workers are. If empty, in every zone.
    pub caller_zones: Vec<String>,
    pub leader_zones: Vec<String>,
    /// Whether processes are told their zones. Without that, they are only far apart.
    pub zones_are_known: bool,
    /// Each witness is synced, on a file system of its own.
    pub lasting_witness: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ConnectTo {
    Any,
    Leader,
    /// Each connection is a gateway's link, straight to a follower.
    Links,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GatewayHome {
    Follower,
    Leader,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Transactions {
    pub rate: f64,
    pub shards_each: Mix,
    pub payload_bytes: Mix,
    pub shard_skew: f64,
    pub keys_per_shard: u32,
    pub key_skew: f64,
    pub vote_no: f64,
    pub with_job: f64,
    pub slow_shards: u32,
    pub slow_shard_ms: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Jobs {
    pub rate: f64,
    pub queues: u32,
    pub queue_skew: f64,
    pub payload_bytes: Mix,
    pub run_ms: Mix,
    pub delay_ms: Mix,
    pub fail_first: f64,
    pub at_most_once: f64,
}

/// One more token offers jobs at this rate, and never backs off.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Flood {
    pub rate: f64,
    pub at_s: f64,
    pub for_s: f64,
}

/// Jobs pile up, and are then all released at once. Transactions go on throughout.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Backlog {
    /// No job is submitted after this.
    pub fill_s: f64,
    pub release_at_s: f64,
    pub waits_for: WaitsFor,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WaitsFor {
    #[default]
    Delay,
    Workers,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Keys {
    pub style: KeyStyle,
    pub repeat: f64,
    pub repeat_after_ms: Mix,
    pub repeat_changed: f64,
    pub repeat_preloaded: f64,
    pub status_reads: f64,
    pub abandon: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum KeyStyle {
    Uuid7,
    Uuid4,
    Text,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Phase {
    pub at_s: f64,
    pub rate_factor: f64,
    /// It begins again this often, until the load ends.
    pub every_s: Option<f64>,
}

/// A bound on one figure of the report. The run fails if it does not hold.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Expectation {
    pub figure: String,
    pub at_least: Option<f64>,
    pub at_most: Option<f64>,
    /// Whether `--scale` multiplies the bounds.
    #[serde(default)]
    pub scales: bool,
    /// Whether a `--scale` below 1 drops it. A limit on speed needs the idle machine that a full-size run has.
    #[serde(default)]
    pub only_at_full_size: bool,
}

impl Workload {
    /// Reads a file, applies each `key=value` of `settings`, and then scales the result.
    pub fn read(path: &Path, settings: &[String], scale: f64) -> Result<Self> {
        let text = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        Self::parse(&text, settings, scale).with_context(|| format!("{} is not a valid workload", path.display()))
    }

    pub fn parse(text: &str, settings: &[String], scale: f64) -> Result<Self> {
        // Straight from the text first, so that a mistake in the file is reported with its line.
        let written: Self = toml::from_str(text)?;
        let mut workload = edit::with_settings(&written, settings)?;
        edit::scale(&mut workload, scale)?;
        edit::unroll(&mut workload)?;
        edit::unroll_phases(&mut workload)?;
        // A stable sort, because faults that are due together fire in the file's order.
        workload.fault.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
        workload.phase.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
        validate::validate(&workload)?;
        Ok(workload)
    }

    /// As TOML, with every default, setting and scaling applied.
    pub fn as_run(&self) -> String {
        toml::to_string(self).expect("it was read from TOML")
    }

    pub fn rate(&self) -> f64 {
        self.transactions.rate + self.jobs.rate
    }

    /// What the busiest phase multiplies the rates by.
    pub fn peak_factor(&self) -> f64 {
        self.phase.iter().map(|phase| phase.rate_factor).fold(1.0, f64::max)
    }

    /// How long traffic is sent for, the warm-up included.
    pub fn load_s(&self) -> f64 {
        self.warmup_s + self.duration_s
    }

    /// Each stretch of steady traffic, in order: when it ends, counted from the warm-up's start, and its rate.
    pub fn stretches(&self) -> impl Iterator<Item = (f64, f64)> {
        let ends = self.phase.iter().map(|phase| self.warmup_s + phase.at_s).chain([f64::MAX]);
        let factors = [1.0].into_iter().chain(self.phase.iter().map(|phase| phase.rate_factor));
        let (mut stretches, mut start) = (Vec::new(), 0.0);
        for (end, factor) in ends.map(|end| end.clamp(0.0, self.load_s())).zip(factors) {
            let jobs_end = self.jobs_end_s().clamp(start, end);
            stretches.push((jobs_end, self.rate() * factor));
            if jobs_end < end {
                stretches.push((end, self.transactions.rate * factor));
            }
            start = end;
        }
        stretches.into_iter()
    }

    /// When the last job is submitted, counted from the warm-up's start.
    pub fn jobs_end_s(&self) -> f64 {
        self.backlog.as_ref().map_or(f64::MAX, |backlog| self.warmup_s + backlog.fill_s)
    }

    /// When the backlog is released, counted likewise, if there is one that waits for this.
    pub fn release_s(&self, waits_for: WaitsFor) -> Option<f64> {
        self.backlog.as_ref().filter(|it| it.waits_for == waits_for).map(|it| self.warmup_s + it.release_at_s)
    }

    /// About how many operations the schedule holds.
    pub fn expected_operations(&self) -> f64 {
        let starts = [0.0].into_iter().chain(self.stretches().map(|(end, _)| end));
        starts.zip(self.stretches()).map(|(start, (end, rate))| (end - start) * rate).sum()
    }

    /// How many processes there are of a kind. Clients share load processes, and replicas include those yet to join.
    pub fn processes(&self, kind: Kind) -> u32 {
        let cluster = &self.cluster;
        match kind {
            Kind::Replica => {
                cluster.replicas + self.fault.iter().filter(|it| it.action == Action::Replace).count() as u32
            }
            Kind::Gateway => cluster.gateways.unwrap_or_else(|| self.recommended_gateways()),
            Kind::Shard => cluster.shards.div_ceil(cluster.shards_per_process),
            Kind::Worker => cluster.workers.div_ceil(cluster.workers_per_process),
            Kind::Client => cluster.load_processes.unwrap_or_else(|| {
                let peak = self.peak_factor() * self.rate();
                let at = |rate: f64| (peak / rate).ceil() as u32;
                let for_rate = at(UNBATCHED_RATE_PER_LOAD_PROCESS).min(cluster.clients / CLIENTS_THAT_BATCH);
                let for_rate = for_rate.max(at(BATCHED_RATE_PER_LOAD_PROCESS));
                for_rate.max(cluster.clients.div_ceil(CLIENTS_PER_LOAD_PROCESS)).min(cluster.clients)
            }),
        }
    }

    /// One for each client, and one for each process of shards or workers.
    pub fn connections(&self) -> u32 {
        self.cluster.clients + self.processes(Kind::Shard) + self.processes(Kind::Worker)
    }

    /// Whether the connections are too many for the replicas to hold, and so too many to share packets.
    pub fn is_crowd(&self) -> bool {
        self.connections() > MOST_CONNECTIONS_WITHOUT_GATEWAYS
    }

    /// Enough for the connections and for the packets, and a spare.
    /// With `connect_to = "leader"`, all use the leader's embedded one, and with `"links"` none is used.
    fn recommended_gateways(&self) -> u32 {
        let packets_per_s = PACKETS_PER_OPERATION * self.peak_factor() * self.rate();
        let machines_at = |limit| (packets_per_s / f64::from(limit)).ceil() as u32;
        let for_packets = self.cluster.replica_packets_per_s.map_or(0, machines_at);
        let embedded_suffice = !self.is_crowd() && for_packets <= 1;
        if self.cluster.connect_to != ConnectTo::Any || embedded_suffice {
            return 0;
        }
        let for_connections = self.connections().div_ceil(CONNECTIONS_PER_GATEWAY);
        for_connections.max(for_packets).max(2).saturating_add(1)
    }

    /// The numbers of the shards, workers or clients that live in one process.
    pub fn hosted(&self, kind: Kind, process: u32) -> Vec<u32> {
        let Cluster { shards, workers, workers_per_process, .. } = self.cluster;
        match kind {
            Kind::Replica | Kind::Gateway => vec![process],
            // Dealt out in turn, because skew makes the first shards the busiest.
            Kind::Shard => (process..shards).step_by(self.processes(kind) as usize).collect(),
            Kind::Worker => (process * workers_per_process..workers).take(workers_per_process as usize).collect(),
            Kind::Client => self.clients_of(process).collect(),
        }
    }

    pub fn clients_of(&self, process: u32) -> Range<u32> {
        let (clients, processes) = (u64::from(self.cluster.clients), u64::from(self.processes(Kind::Client)));
        let edge = |process: u32| (u64::from(process) * clients / processes) as u32;
        edge(process)..edge(process + 1)
    }

    pub fn process_of_shard(&self, shard: u32) -> Node {
        Node { kind: Kind::Shard, index: shard % self.processes(Kind::Shard) }
    }

    /// How late a shard answers. Skew makes the first shards the busiest, so the slow ones are taken from the other end.
    pub fn slowness_ms(&self, shard: u32) -> u64 {
        if shard + self.transactions.slow_shards >= self.cluster.shards { self.transactions.slow_shard_ms } else { 0 }
    }
}

impl Default for Workload {
    fn default() -> Self {
        Self {
            name: "example".into(),
            seed: 1,
            warmup_s: 5.0,
            duration_s: 30.0,
            drain_s: 60.0,
            cluster: Cluster::default(),
            transactions: Transactions::default(),
            jobs: Jobs::default(),
            backlog: None,
            controls: None,
            flood: None,
            keys: Keys::default(),
            phase: Vec::new(),
            fault: Vec::new(),
            expect: Vec::new(),
        }
    }
}

impl Default for Cluster {
    fn default() -> Self {
        Self {
            replicas: 5,
            gateways: None,
            gateway_home: GatewayHome::Follower,
            shards: 8,
            workers: 16,
            worker_slots: 16,
            clients: 64,
            shards_per_process: 1,
            workers_per_process: 1,
            preloaded_keys: 0,
            history_keys: 0,
            connect_to: ConnectTo::Any,
            shard_sync: true,
            tls: false,
            load_processes: None,
            patience_ms: None,
            replica_packets_per_s: None,
            window_mib: None,
            key_retention_s: None,
            watch_every_ms: 25,
            server_flags: Vec::new(),
            zones: Vec::new(),
            zone_round_trip_ms: RoundTrips::default(),
            caller_zones: Vec::new(),
            leader_zones: Vec::new(),
            zones_are_known: true,
            lasting_witness: false,
        }
    }
}

impl Default for Transactions {
    fn default() -> Self {
        Self {
            rate: 0.0,
            shards_each: Mix::always(2),
            payload_bytes: Mix::always(128),
            shard_skew: 0.0,
            keys_per_shard: 100_000,
            key_skew: 0.0,
            vote_no: 0.0,
            with_job: 0.0,
            slow_shards: 0,
            slow_shard_ms: 0,
        }
    }
}

impl Default for Jobs {
    fn default() -> Self {
        Self {
            rate: 0.0,
            queues: 1,
            queue_skew: 0.0,
            payload_bytes: Mix::always(256),
            run_ms: Mix::always(0),
            delay_ms: Mix::always(0),
            fail_first: 0.0,
            at_most_once: 0.0,
        }
    }
}

impl Default for Keys {
    fn default() -> Self {
        Self {
            style: KeyStyle::Uuid7,
            repeat: 0.0,
            repeat_after_ms: Mix::always(0),
            repeat_changed: 0.0,
            repeat_preloaded: 0.05,
            status_reads: 0.01,
            abandon: 0.0,
        }
    }
}

impl Default for Phase {
    fn default() -> Self {
        Self { at_s: 0.0, rate_factor: 1.0, every_s: None }
    }
}
