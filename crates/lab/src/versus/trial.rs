//! What either system must be able to do, and what is recorded of it.

use std::{collections::BTreeMap, path::Path, process::Command};

use anyhow::{Context, Result, ensure};
use serde::Serialize;

use crate::{report::Latency, workload::Workload};

pub trait Contender {
    fn name(&self) -> &'static str;
    fn version(&self) -> &str;
    /// What it does for each operation, in a sentence or two.
    fn method(&self) -> &'static str;
    /// What differs from its defaults.
    fn settings(&self) -> BTreeMap<&'static str, String>;
    /// Sends the workload to a cluster that holds nothing, and checks its answers. Its files go in `folder`.
    fn run(&self, workload: &Workload, folder: &Path) -> Result<Trial>;
    /// Takes down whatever it keeps between trials.
    fn stop(&self) -> Result<()> {
        Ok(())
    }
}

/// The figures mean what they do in the report of a `run`.
#[derive(Clone, Default, Serialize)]
pub struct Trial {
    /// Also the name of its folder.
    pub name: String,
    pub offered_per_s: f64,
    pub per_s: f64,
    /// Until a transaction was decided, or whichever of a job's waits, to be saved or to start, has the higher p99.
    pub wait_ms: Latency,
    pub generator_late_ms: Latency,
    pub cpu_s_per_1000: Cpu,
    /// Only if there was a fault.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub longest_gap_ms: Option<u32>,
    pub keys_checked: u64,
    pub violations: Vec<String>,
}

/// User and system time.
#[derive(Clone, Copy, Default, Serialize)]
pub struct Cpu {
    pub replicas: f64,
    pub shards: f64,
    pub load: f64,
}

impl Cpu {
    /// From the seconds that were used in the whole measured period.
    pub fn per_1000(self, per_s: f64, workload: &Workload) -> Self {
        let thousands = (per_s * workload.duration_s).max(1.0) / 1e3;
        let share = |seconds: f64| (seconds / thousands * 1e4).round() / 1e4;
        Self { replicas: share(self.replicas), shards: share(self.shards), load: share(self.load) }
    }
}

impl Trial {
    pub fn summary(&self) -> String {
        let Self { name, offered_per_s, per_s, wait_ms: Latency { p50, p99, .. }, .. } = self;
        let gap = self.longest_gap_ms.map(|gap| format!("  gap {gap} ms")).unwrap_or_default();
        let broken = self.violations.first().map(|first| format!("  FAILED ITS CHECK: {first}")).unwrap_or_default();
        format!("{name:10} {per_s:7.0} of {offered_per_s:7.0}/s  p50 {p50:7.2} ms  p99 {p99:7.1} ms{gap}{broken}")
    }
}

/// The one with the highest p99.
pub fn longest(waits: impl IntoIterator<Item = Latency>) -> Latency {
    waits.into_iter().max_by(|a, b| a.p99.total_cmp(&b.p99)).unwrap_or_default()
}

/// The last word of the first line that a program prints for `--version`.
pub fn version_of(mut program: Command) -> Result<String> {
    let output = program.arg("--version").output()?;
    ensure!(output.status.success(), "--version ended with {}", output.status);
    let printed = String::from_utf8_lossy(&output.stdout);
    Ok(printed.lines().next().and_then(|line| line.split(' ').next_back()).context("it printed no version")?.into())
}
