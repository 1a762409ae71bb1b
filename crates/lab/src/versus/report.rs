//! The comparison's `report.json`, and its table for the terminal.

use std::{collections::BTreeMap, fmt::Write, thread};

use anyhow::Result;
use serde::Serialize;

use super::{etcd, plan::Plan, search::Search, trial::Trial};

const METHOD: [(&str, &str); 8] = [
    ("trial", "A fresh cluster whose replicas sync. Poisson arrivals, open loop; waits run from when each was due."),
    ("gavel", "A two-shard transaction through the SDK, until decided. Shards sync if plan.workload has shard_sync."),
    ("etcd", "A create-if-absent of the same key and payload, then a put of the decision. There are no shards."),
    ("per_s", "Of the step with the highest rate whose p99 is within plan.p99_bound_ms; so are p99_ms and the CPU."),
    ("peak_per_s", "The most that any step completed, whatever its p99."),
    ("cpu_s_per_1000", "User and system time of the replicas alone. Each step also gives that of shards and load."),
    ("one_client_p50_ms", "One connection, to the leader, at a rate that leaves the cluster idle."),
    ("gaps", "The longest time with no transaction completed once the leader is hit; the median over the rounds."),
];

#[derive(Serialize)]
pub struct Report {
    /// Every trial of both systems passed its check.
    pub passed: bool,
    gavel: Side,
    etcd: Side,
    gavel_p99_ms_at_etcds_rate: Option<f64>,
    gavel_p99_ms_at_ten_times_etcds_rate: Option<f64>,
    /// How many both systems were free to use, with their load and Gavel's shards.
    cores: usize,
    method: BTreeMap<&'static str, &'static str>,
    etcd_settings: BTreeMap<&'static str, String>,
    plan: Plan,
}

#[derive(Serialize)]
pub struct Side {
    version: String,
    per_s: f64,
    p99_ms: f64,
    one_client_p50_ms: f64,
    cpu_s_per_1000: f64,
    pause_gap_ms: u32,
    kill_gap_ms: u32,
    peak_per_s: f64,
    found_limit: bool,
    steps: Vec<Trial>,
    one_client: Trial,
    pauses: Vec<Trial>,
    kills: Vec<Trial>,
}

impl Side {
    pub fn new(
        version: &str,
        search: Search,
        one_client: Trial,
        pauses: Vec<Trial>,
        kills: Vec<Trial>,
    ) -> Result<Self> {
        let best = search.best()?;
        Ok(Self {
            version: version.into(),
            per_s: best.per_s,
            p99_ms: best.decided_ms.p99,
            one_client_p50_ms: one_client.decided_ms.p50,
            cpu_s_per_1000: best.cpu_s_per_1000.replicas,
            pause_gap_ms: median_gap(&pauses),
            kill_gap_ms: median_gap(&kills),
            peak_per_s: search.steps.iter().map(|step| step.per_s).fold(0.0, f64::max),
            found_limit: search.found_limit(),
            steps: search.steps,
            one_client,
            pauses,
            kills,
        })
    }

    fn passed(&self) -> bool {
        let mut trials = self.steps.iter().chain([&self.one_client]).chain(&self.pauses).chain(&self.kills);
        trials.all(|trial| trial.violations.is_empty())
    }

    fn p99_ms_at(&self, rate: f64) -> Option<f64> {
        self.steps.iter().find(|step| step.offered_per_s == rate).map(|step| step.decided_ms.p99)
    }

    /// Each with its label, and how many decimals to show.
    fn headlines(&self) -> [(&'static str, f64, usize); 7] {
        [
            ("transactions/s, sustained", self.per_s, 0),
            ("  p99 there, ms", self.p99_ms, 1),
            ("  replicas' CPU s per 1,000", self.cpu_s_per_1000, 3),
            ("transactions/s, at any p99", self.peak_per_s, 0),
            ("one client's p50, ms", self.one_client_p50_ms, 2),
            ("gap after a pause, ms", self.pause_gap_ms.into(), 0),
            ("gap after a kill, ms", self.kill_gap_ms.into(), 0),
        ]
    }
}

fn median_gap(trials: &[Trial]) -> u32 {
    let mut gaps: Vec<_> = trials.iter().filter_map(|trial| trial.longest_gap_ms).collect();
    gaps.sort_unstable();
    gaps[gaps.len() / 2]
}

impl Report {
    pub fn new(plan: &Plan, gavel: Side, etcd: Side, etcd_rate: f64) -> Result<Self> {
        Ok(Self {
            passed: gavel.passed() && etcd.passed(),
            gavel_p99_ms_at_etcds_rate: gavel.p99_ms_at(etcd_rate),
            gavel_p99_ms_at_ten_times_etcds_rate: gavel.p99_ms_at(10.0 * etcd_rate),
            gavel,
            etcd,
            cores: thread::available_parallelism()?.get(),
            method: METHOD.into(),
            etcd_settings: etcd::settings().collect(),
            plan: plan.clone(),
        })
    }

    pub fn summary(&self) -> String {
        let (gavel, etcd) = (format!("Gavel {}", self.gavel.version), format!("etcd {}", self.etcd.version));
        let mut text = format!("{:28}{gavel:>14}{etcd:>14}{:>9}\n", format!("on {} cores", self.cores), "ratio");
        let found_limits = self.gavel.found_limit && self.etcd.found_limit;
        for ((label, ours, decimals), (_, theirs, _)) in self.gavel.headlines().into_iter().zip(self.etcd.headlines()) {
            let ratio = if found_limits { format!("{:.2}", ours / theirs) } else { "-".into() };
            let _ = writeln!(text, "{label:28}{ours:14.decimals$}{theirs:14.decimals$}{ratio:>9}");
        }
        if let Some((equal, tenfold)) = self.gavel_p99_ms_at_etcds_rate.zip(self.gavel_p99_ms_at_ten_times_etcds_rate) {
            let _ =
                writeln!(text, "Gavel's p99 is {equal:.1} ms at etcd's rate, and {tenfold:.1} ms at ten times that");
        }
        if !found_limits {
            text += "the search ended before it had found both limits, so do not compare the rates\n";
        }
        if !self.passed {
            text += "FAILED: a trial did not pass its check, so these figures do not count\n";
        }
        text
    }
}
