//! Gavel's side of a trial: an ordinary `gavel-lab run`, with its shards and its checker.

use std::{
    collections::BTreeMap,
    env, fs,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use super::trial::{Contender, Cpu, Trial, longest, version_of};
use crate::{
    report::Latency,
    rig::{
        layout::gavel_program,
        process::{Process, last_words},
    },
    workload::{Kind, Workload},
};

pub struct Gavel {
    program: PathBuf,
    version: String,
}

/// The parts of a run's report that are compared.
#[derive(Deserialize)]
struct RunReport {
    violation_counts: BTreeMap<String, u64>,
    keys_checked: u64,
    generator_late_ms: Latency,
    transactions: Transactions,
    jobs: Jobs,
    faults: Vec<Fault>,
    replicas: Vec<Replica>,
    lab_cpu_s: BTreeMap<Kind, f64>,
}

#[derive(Deserialize)]
struct Transactions {
    per_s: f64,
    decided_ms: Latency,
}

#[derive(Deserialize)]
struct Jobs {
    per_s: f64,
    saved_ms: Latency,
    started_ms: Latency,
}

#[derive(Deserialize)]
struct Fault {
    longest_gap: u32,
}

#[derive(Deserialize)]
struct Replica {
    cpu_s: f64,
}

impl Gavel {
    pub fn find(program: Option<PathBuf>) -> Result<Self> {
        let program = gavel_program(program)?;
        let advice = || format!("cannot run {}; build the whole workspace, or pass --gavel", program.display());
        Ok(Self { version: version_of(Command::new(&program)).with_context(advice)?, program })
    }
}

impl Contender for Gavel {
    fn name(&self) -> &'static str {
        "gavel"
    }

    fn version(&self) -> &str {
        &self.version
    }

    fn method(&self) -> &'static str {
        "Through the SDK: a two-shard transaction until decided, or a job that a worker runs and reports. \
         Shards sync if plan.workload has shard_sync."
    }

    fn settings(&self) -> BTreeMap<&'static str, String> {
        BTreeMap::new()
    }

    fn run(&self, workload: &Workload, folder: &Path) -> Result<Trial> {
        let (file, log) = (folder.join("workload.toml"), folder.join("run.log"));
        fs::write(&file, workload.as_run())?;
        let mut command = Command::new(env::current_exe()?);
        command.arg("run").arg(&file).arg("--out").arg(folder).arg("--gavel").arg(&self.program);
        // As the other system does.
        command.arg("--shared-cores");
        let status = Process::spawn(command, &log, false)?.child.wait()?;
        // A broken promise is status 1, and is in the report.
        ensure!(matches!(status.code(), Some(0 | 1)), "the run ended with {status}: {}", last_words(&log));

        let report: RunReport = serde_json::from_slice(&fs::read(folder.join("report.json"))?)?;
        let (transactions, jobs) = (report.transactions, report.jobs);
        let per_s = transactions.per_s + jobs.per_s;
        let waits = [transactions.decided_ms, jobs.saved_ms, jobs.started_ms];
        let cpu = Cpu {
            replicas: report.replicas.iter().map(|replica| replica.cpu_s).sum(),
            shards: report.lab_cpu_s[&Kind::Shard],
            load: report.lab_cpu_s[&Kind::Client] + report.lab_cpu_s[&Kind::Worker],
        };
        Ok(Trial {
            name: workload.name.clone(),
            offered_per_s: workload.rate(),
            per_s,
            wait_ms: longest(waits),
            generator_late_ms: report.generator_late_ms,
            cpu_s_per_1000: cpu.per_1000(per_s, workload),
            longest_gap_ms: report.faults.first().map(|fault| fault.longest_gap),
            keys_checked: report.keys_checked,
            violations: report.violation_counts.iter().map(|(promise, count)| format!("{promise}: {count}")).collect(),
        })
    }
}
