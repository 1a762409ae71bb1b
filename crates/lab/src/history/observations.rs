//! What was done to the cluster, and what was seen of it from outside. Kept as JSON, so that whoever injects
//! faults by other means can write it.

use std::{collections::BTreeMap, fs, path::Path};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::{
    clock::{self, MILLISECOND, Micros},
    workload::{Action, Fault, Kind, Node},
};

/// A fault that is no later than this loses the difference, and is not held to have been cut short.
pub const ON_TIME_WITHIN: Micros = 100 * MILLISECOND;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Observations {
    pub faults: Vec<Injected>,
    pub exits: Vec<Exit>,
    /// One for each replica, from the end of the run. Absent if nobody asked for them.
    pub audits: Option<Vec<Audit>>,
    /// The size of each replica's directory at the end.
    pub disk_mib: Vec<f64>,
    /// That of the first replica's in each measured second, if keys expire during the run.
    pub disk_mib_by_second: Vec<f64>,
    /// These two cover the measured period. There are stages for each server that answered.
    pub threads: Vec<ThreadTime>,
    pub stages: Vec<Stages>,
    pub samples: Vec<Sample>,
    /// In order of time. Empty if the run was on several machines.
    pub commits: Vec<Commit>,
    pub gateway_samples: Vec<GatewaySample>,
    pub flood: Vec<FloodCounts>,
    /// Empty if the run was on one machine.
    pub machines: Vec<Machine>,
    /// Empty unless cores were set aside.
    pub cores: BTreeMap<Pool, Vec<usize>>,
    /// Each measured second, if the run was on one machine.
    pub host: Vec<HostSecond>,
}

/// The processes that have some cores to themselves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Pool {
    Replicas,
    Gateways,
    Clients,
    /// Shards and workers are together, so that one size suits any mix of transactions and jobs.
    Participants,
}

/// `docs/internals/lab-reports.md` defines each figure.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HostSecond {
    pub stolen_cores: f64,
    pub disk_write_ms: f64,
    pub busy_percent: BTreeMap<Pool, f64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ThreadTime {
    pub node: Node,
    pub name: String,
    pub cpu_s: f64,
    /// How long it was ready to run, and had no core.
    pub queued_s: f64,
}

/// What became of the jobs on one stream of a flood. Those that were neither saved nor refused are in doubt.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FloodCounts {
    pub offered: u64,
    pub saved: u64,
    pub refused: u64,
    pub was_cut_off: bool,
}

/// By the stage's name.
pub type Stages = BTreeMap<String, StageWaits>;

/// How long requests waited at one stage inside a server.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StageWaits {
    pub count: u64,
    pub sum_s: f64,
    /// How many took no longer than each bound.
    pub within_us: BTreeMap<u32, u64>,
}

/// One machine of a run that had several. `docs/internals/lab-comparisons.md` defines each figure.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Machine {
    pub name: String,
    pub clock_offset_ms: f64,
    pub clock_drift_ms: f64,
    pub clock_error_ms: f64,
    pub busy_percent: f64,
    pub stolen_percent: f64,
}

/// A fault. It may have been in force from `began` to `lifted`, and certainly was from `bitten` to `lifting`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Injected {
    #[serde(rename = "do")]
    pub action: Action,
    pub name: Option<String>,
    pub nodes: Vec<Node>,
    /// The zone whose callers it hit as well.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub region: Option<String>,
    #[serde(default)]
    pub reboot: bool,
    pub began: Micros,
    pub bitten: Micros,
    pub lifting: Micros,
    pub lifted: Micros,
    /// How it is known to have bitten.
    #[serde(default)]
    pub evidence: Vec<String>,
    /// Set if it came so late that the end of the load took this much of its time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cut_short: Option<Micros>,
}

/// A process that ended although nobody had signalled it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Exit {
    pub node: Node,
    pub at: Micros,
    /// Its disk had been damaged, filled or swapped, so stopping was the right thing to do.
    pub provoked: bool,
    pub last_words: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Audit {
    Digests { state: String, keys: String, key_count: u64 },
    Failed(String),
}

/// One replica's own account of itself at one moment, and its use of the machine.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sample {
    pub replica: u32,
    pub at: Micros,
    /// `None` if it did not answer.
    pub role: Option<String>,
    pub epoch: u64,
    pub applied_operations: u64,
    pub uncommitted_operations: u64,
    /// These three are totals over all its lives.
    pub truncated_operations: u64,
    pub cpu_s: f64,
    #[serde(default)]
    pub written_mib: f64,
    pub rss_mib: f64,
    pub peak_rss_mib: f64,
}

/// A replica's answer that counted more applied operations than any answer before it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Commit {
    pub at: Micros,
    pub epoch: u64,
    pub applied_operations: u64,
}

/// One gateway's use of the machine up to one moment, over all its lives.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct GatewaySample {
    pub gateway: u32,
    pub at: Micros,
    pub cpu_s: f64,
    pub peak_rss_mib: f64,
}

impl Observations {
    /// A missing file means that nothing was done to the cluster.
    pub fn read(path: &Path) -> Result<Self> {
        if !path.exists() {
            return Ok(Self::default());
        }
        serde_json::from_slice(&fs::read(path)?).with_context(|| format!("cannot understand {}", path.display()))
    }

    pub fn write(&self, path: &Path) -> Result<()> {
        fs::write(path, serde_json::to_vec(self)?).with_context(|| format!("cannot write {}", path.display()))
    }
}

impl Injected {
    /// As it begins. Its later times are yet to be filled in.
    pub fn new(fault: &Fault, nodes: Vec<Node>, began: Micros) -> Self {
        Self {
            action: fault.action,
            name: fault.name.clone(),
            nodes,
            region: None,
            reboot: fault.reboot || fault.action == Action::PowerLoss,
            began,
            bitten: began,
            lifting: began,
            lifted: began,
            evidence: Vec::new(),
            cut_short: None,
        }
    }

    /// For one that is still in force when the load ends, at `end`. It may be meant to last until then.
    pub fn outlast_load(&mut self, fault: &Fault, due: Micros, end: Micros) {
        let planned = clock::from_seconds(fault.for_s).min(end - due);
        let lost = planned - (end - self.began).max(0);
        let has_length = !self.action.is_order() && !self.hits_a(Kind::Client);
        self.cut_short = (has_length && lost > (planned / 10).max(ON_TIME_WITHIN)).then_some(lost);
    }

    pub fn hits(&self, node: Node) -> bool {
        self.nodes.contains(&node)
    }

    pub fn hits_a(&self, kind: Kind) -> bool {
        self.nodes.iter().any(|node| node.kind == kind)
    }
}

impl Pool {
    pub fn name(self) -> String {
        format!("{self:?}").to_lowercase()
    }
}

impl Sample {
    pub fn leads(&self) -> bool {
        self.role.as_deref() == Some("leader")
    }
}
