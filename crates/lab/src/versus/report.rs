//! The comparison's `report.json`, and its table for the terminal.

use std::{collections::BTreeMap, fmt::Write, thread};

use anyhow::Result;
use serde::Serialize;
use serde_json::{Map, Value};

use super::{
    plan::Plan,
    search::Search,
    trial::{Contender, Trial},
};

const METHOD: [(&str, &str); 6] = [
    ("trial", "An empty cluster whose replicas sync. Poisson arrivals, open loop; waits run from when each was due."),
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
    /// In the file, the peer's name stands for the word "peer" in each key.
    peer: Side,
    gavel_p99_ms_at_peers_rate: Option<f64>,
    gavel_p99_ms_at_ten_times_peers_rate: Option<f64>,
    /// How many both systems were free to use, with their load and Gavel's participants.
    cores: usize,
    method: BTreeMap<&'static str, &'static str>,
    peer_settings: BTreeMap<&'static str, String>,
    plan: Plan,
    #[serde(skip)]
    peer_name: &'static str,
}

#[derive(Serialize)]
pub struct Side {
    version: String,
    per_s: f64,
    p99_ms: f64,
    one_client_p50_ms: f64,
    cpu_s_per_1000: f64,
    /// These two are `None` if the plan has no faults.
    pause_gap_ms: Option<u32>,
    kill_gap_ms: Option<u32>,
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
            p99_ms: best.wait_ms.p99,
            one_client_p50_ms: one_client.wait_ms.p50,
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
        self.steps.iter().find(|step| step.offered_per_s == rate).map(|step| step.wait_ms.p99)
    }

    /// Each with its label, and how many decimals to show.
    fn headlines(&self) -> Vec<(&'static str, f64, usize)> {
        let mut headlines = vec![
            ("operations/s, sustained", self.per_s, 0),
            ("  p99 there, ms", self.p99_ms, 1),
            ("  replicas' CPU s per 1,000", self.cpu_s_per_1000, 3),
            ("operations/s, at any p99", self.peak_per_s, 0),
            ("one client's p50, ms", self.one_client_p50_ms, 2),
        ];
        headlines.extend(self.pause_gap_ms.map(|gap| ("gap after a pause, ms", gap.into(), 0)));
        headlines.extend(self.kill_gap_ms.map(|gap| ("gap after a kill, ms", gap.into(), 0)));
        headlines
    }
}

fn median_gap(trials: &[Trial]) -> Option<u32> {
    let mut gaps: Vec<_> = trials.iter().filter_map(|trial| trial.longest_gap_ms).collect();
    gaps.sort_unstable();
    gaps.get(gaps.len() / 2).copied()
}

impl Report {
    /// Each pair has Gavel first.
    pub fn new(
        plan: &Plan,
        contenders: [&dyn Contender; 2],
        [gavel, peer]: [Side; 2],
        peers_rate: f64,
    ) -> Result<Self> {
        Ok(Self {
            passed: gavel.passed() && peer.passed(),
            gavel_p99_ms_at_peers_rate: gavel.p99_ms_at(peers_rate),
            gavel_p99_ms_at_ten_times_peers_rate: gavel.p99_ms_at(10.0 * peers_rate),
            gavel,
            peer,
            cores: thread::available_parallelism()?.get(),
            method: METHOD.into_iter().chain(contenders.map(|it| (it.name(), it.method()))).collect(),
            peer_settings: contenders[1].settings(),
            plan: plan.clone(),
            peer_name: contenders[1].name(),
        })
    }

    pub fn json(&self) -> Result<String> {
        let fields: Map<String, Value> = serde_json::from_value(serde_json::to_value(self)?)?;
        let named = fields.into_iter().map(|(key, value)| (key.replace("peer", self.peer_name), value));
        Ok(serde_json::to_string_pretty(&Map::from_iter(named))? + "\n")
    }

    pub fn summary(&self) -> String {
        let name = self.peer_name;
        let (gavel, peer) = (format!("Gavel {}", self.gavel.version), format!("{name} {}", self.peer.version));
        let mut text = format!("{:28}{gavel:>16}{peer:>16}{:>9}\n", format!("on {} cores", self.cores), "ratio");
        let found_limits = self.gavel.found_limit && self.peer.found_limit;
        for ((label, ours, decimals), (_, theirs, _)) in self.gavel.headlines().into_iter().zip(self.peer.headlines()) {
            let ratio = if found_limits { format!("{:.2}", ours / theirs) } else { "-".into() };
            let _ = writeln!(text, "{label:28}{ours:16.decimals$}{theirs:16.decimals$}{ratio:>9}");
        }
        if let Some((equal, tenfold)) = self.gavel_p99_ms_at_peers_rate.zip(self.gavel_p99_ms_at_ten_times_peers_rate) {
            let _ =
                writeln!(text, "Gavel's p99 is {equal:.1} ms at {name}'s rate, and {tenfold:.1} ms at ten times that");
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
