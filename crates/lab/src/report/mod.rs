//! Turns the checker's findings into `report.json`, `report.html` and a few lines for the terminal.
//!
//! Every time in a report counts from the end of the warm-up.

mod backlog;
mod costs;
mod expect;
mod faults;
mod flood;
mod host;
mod html;
mod latency;
mod plot;
mod region;
mod summary;

use std::{collections::BTreeMap, fs, ops::Range, path::Path};

use anyhow::Result;
use rayon::prelude::*;
use serde::Serialize;

use self::{
    backlog::BacklogReport,
    costs::{Processor, Stage},
    expect::Verdict,
    faults::FaultReport,
    host::HostReport,
    latency::due_in,
};
pub use self::{faults::longest_gap, latency::Latency};
use crate::{
    check::{ControlCounts, Counts, Evidence, Findings, Promise, Survey, Tally, Timing, Violation},
    clock::{self, MILLISECOND, Micros},
    history::{Machine, Observations, Sample},
    workload::{Kind, Workload},
};

/// `docs/internals/lab-reports.md` defines each figure.
#[derive(Serialize)]
pub struct Report {
    pub passed: bool,
    violations: Vec<Violation>,
    violation_counts: BTreeMap<Promise, u64>,
    expectations: Vec<Verdict>,
    #[serde(flatten)]
    counts: Counts,
    leader_changes: usize,
    reconnects: usize,
    connection_attempts: usize,
    fenced: usize,
    fenced_items: u64,
    fenced_at_shards: u64,
    truncated_operations: u64,
    quarantines: u64,
    provoked_exits: usize,
    refusals: u64,
    generator_late_ms: Latency,
    transactions: Transactions,
    jobs: Jobs,
    backlog: Option<BacklogReport>,
    controls: Option<ControlCounts>,
    flood: Option<flood::FloodReport>,
    worst_second_p99: WorstSecond,
    errors: Errors,
    faults: Vec<FaultReport>,
    epochs: Vec<Epoch>,
    replicas: Vec<Server>,
    gateways: Vec<Server>,
    #[serde(flatten)]
    processor: Processor,
    stages: Vec<Stage>,
    machines: Vec<Machine>,
    host: HostReport,
    workload: Workload,
    seconds: Vec<Second>,
    #[serde(skip)]
    samples: Vec<(f64, Sample)>,
}

#[derive(Serialize)]
struct Transactions {
    count: usize,
    per_s: f64,
    decided_ms: Latency,
    applied_ms: Latency,
}

#[derive(Serialize)]
struct Jobs {
    count: usize,
    per_s: f64,
    saved_ms: Latency,
    started_ms: Latency,
    read_waiting_ms: Latency,
}

/// Of each wait, the highest p99 among the operations that were due in one second.
#[derive(Serialize)]
struct WorstSecond {
    decided: f64,
    applied: f64,
    saved: f64,
    started: f64,
}

/// Submissions whose caller was given an error.
#[derive(Serialize)]
struct Errors {
    count: usize,
    waited_ms: Latency,
}

#[derive(Serialize)]
struct Second {
    at_s: u32,
    reconnects: usize,
    /// Of the replica that had most.
    replica_rss_mib: f64,
    /// Of the first replica. It is measured only if keys expire during the run.
    replica_disk_mib: Option<f64>,
    generator_late_ms: Latency,
    transactions: Transactions,
    jobs: Jobs,
}

#[derive(Serialize)]
struct Epoch {
    epoch: u64,
    at_s: f64,
    leader: Option<String>,
}

/// A replica or a gateway.
#[derive(Serialize)]
struct Server {
    name: String,
    cpu_s: f64,
    peak_rss_mib: f64,
    disk_mib: f64,
    written_mib: f64,
    truncated_operations: u64,
}

/// The findings, with what is needed to slice them by time. Milliseconds count from the start of the warm-up.
struct Figures<'a> {
    workload: &'a Workload,
    observations: &'a Observations,
    survey: &'a Survey,
    tally: &'a Tally,
    measured: Range<u32>,
    acknowledgements_ms: Vec<u32>,
    /// Each millisecond in which the replicas told of a new commit, and its epoch.
    commits: Vec<(u32, u64)>,
    /// How many transactions were decided, and how many jobs saved, before each millisecond.
    done_before: [Vec<u32>; 2],
}

impl Report {
    pub fn new(evidence: &Evidence, Findings { survey, tally }: Findings) -> Result<Self> {
        let (workload, observations) = (&evidence.script.workload, &evidence.observations);
        let figures = Figures::new(workload, observations, &survey, &tally);
        let (epochs, measured) = (figures.epochs(), &figures.measured);
        let replicas: Vec<_> = (0..workload.processes(Kind::Replica)).map(|replica| figures.replica(replica)).collect();
        let starts = Vec::from_iter(measured.clone().step_by(1000));
        let faults = observations.faults.par_iter().enumerate();
        let seconds: Vec<_> = starts.into_par_iter().map(|start| figures.second(start)).collect();
        let (transactions, jobs) = rayon::join(|| figures.transactions(measured), || figures.jobs(measured));
        let mut report = Self {
            passed: false,
            violations: tally.violations.clone(),
            violation_counts: tally.violation_counts.clone(),
            expectations: Vec::new(),
            counts: tally.counts,
            leader_changes: epochs.iter().skip(1).filter(|epoch| epoch.at_s > -workload.warmup_s).count(),
            reconnects: figures.count_within(&survey.streams_adopted, measured),
            connection_attempts: figures.count_within(&survey.streams_attempted, measured),
            fenced: survey.stale_messages.len(),
            fenced_items: survey.stale_items,
            fenced_at_shards: survey.fenced_at_shards,
            truncated_operations: replicas.iter().map(|replica| replica.truncated_operations).sum(),
            quarantines: survey.quarantines,
            provoked_exits: observations.exits.iter().filter(|exit| exit.provoked).count(),
            generator_late_ms: Latency::of(&tally.late, measured),
            refusals: survey.refusals,
            processor: Processor::new(&observations.threads, workload.duration_s, transactions.per_s + jobs.per_s),
            stages: costs::stages(&observations.stages),
            transactions,
            jobs,
            backlog: figures.backlog(),
            controls: tally.controls,
            flood: figures.flood(),
            worst_second_p99: WorstSecond::among(&seconds),
            errors: Errors {
                count: due_in(&tally.errors, measured).len(),
                waited_ms: Latency::of(&tally.errors, measured),
            },
            faults: faults.map(|(number, fault)| FaultReport::new(&figures, number, fault)).collect(),
            epochs,
            replicas,
            gateways: (0..workload.processes(Kind::Gateway)).map(|gateway| figures.gateway(gateway)).collect(),
            machines: observations.machines.clone(),
            host: HostReport::new(&observations.cores, &observations.host),
            workload: workload.clone(),
            seconds,
            samples: observations.samples.iter().map(|sample| (figures.seconds(sample.at), sample.clone())).collect(),
        };
        let json = serde_json::to_value(&report)?;
        let expectations = workload.expect.iter().cloned().chain(expect::implied(&report.faults));
        report.expectations = expectations.map(|expectation| expect::judge(&expectation, &json)).collect();
        report.passed = report.violations.is_empty() && report.expectations.iter().all(|verdict| verdict.met);
        Ok(report)
    }

    pub fn write(&self, directory: &Path) -> Result<()> {
        fs::write(directory.join("report.json"), serde_json::to_string_pretty(self)? + "\n")?;
        Ok(fs::write(directory.join("report.html"), html::render(self))?)
    }
}

impl WorstSecond {
    fn among(seconds: &[Second]) -> Self {
        let worst = |wait: fn(&Second) -> Latency| seconds.iter().map(|second| wait(second).p99).fold(0.0, f64::max);
        Self {
            decided: worst(|second| second.transactions.decided_ms),
            applied: worst(|second| second.transactions.applied_ms),
            saved: worst(|second| second.jobs.saved_ms),
            started: worst(|second| second.jobs.started_ms),
        }
    }
}

fn hundredths(value: f64) -> f64 {
    (value * 100.0).round() / 100.0
}

impl<'a> Figures<'a> {
    fn new(workload: &'a Workload, observations: &'a Observations, survey: &'a Survey, tally: &'a Tally) -> Self {
        let start = (workload.warmup_s * 1e3) as u32;
        let measured = start..start + (workload.duration_s * 1e3).ceil() as u32;
        let done_before = [&tally.decided, &tally.saved].map(|series| {
            let mut counts = vec![0; measured.end as usize + 1];
            let in_time = series.iter().filter_map(|timing| timing.done_ms()).filter(|&ms| ms < measured.end);
            in_time.for_each(|ms| counts[ms as usize + 1] += 1);
            (1..counts.len()).for_each(|ms| counts[ms] += counts[ms - 1]);
            counts
        });
        let acknowledgements_ms = tally.acknowledgements_ms();
        let mut figures =
            Self { workload, observations, survey, tally, measured, acknowledgements_ms, commits: vec![], done_before };
        figures.commits = observations.commits.iter().map(|commit| (figures.ms(commit.at), commit.epoch)).collect();
        figures
    }

    fn ms(&self, moment: Micros) -> u32 {
        ((moment - self.survey.began) / MILLISECOND).max(0) as u32
    }

    fn seconds(&self, moment: Micros) -> f64 {
        clock::to_seconds(moment - self.survey.began - Micros::from(self.measured.start) * MILLISECOND)
    }

    /// What users wait for.
    fn waits(&self) -> [&'a [Timing]; 3] {
        [&self.tally.decided, &self.tally.saved, &self.tally.started]
    }

    /// The rate of answers that came within the span. Work that was answered only later does not flatter it.
    fn per_s(done_before: &[u32], span: &Range<u32>) -> f64 {
        let done = done_before[span.end as usize] - done_before[span.start as usize];
        hundredths(f64::from(done) * 1e3 / span.len() as f64)
    }

    fn transactions(&self, span: &Range<u32>) -> Transactions {
        Transactions {
            count: due_in(&self.tally.decided, span).len(),
            per_s: Self::per_s(&self.done_before[0], span),
            decided_ms: Latency::of(&self.tally.decided, span),
            applied_ms: Latency::of(&self.tally.applied, span),
        }
    }

    fn jobs(&self, span: &Range<u32>) -> Jobs {
        Jobs {
            count: due_in(&self.tally.saved, span).len(),
            per_s: Self::per_s(&self.done_before[1], span),
            saved_ms: Latency::of(&self.tally.saved, span),
            started_ms: Latency::of(&self.tally.started, span),
            read_waiting_ms: Latency::of(&self.tally.reads, span),
        }
    }

    fn second(&self, start: u32) -> Second {
        let span = start..(start + 1000).min(self.measured.end);
        let samples = self.observations.samples.iter().filter(|sample| span.contains(&self.ms(sample.at)));
        Second {
            replica_disk_mib: self
                .observations
                .disk_mib_by_second
                .get((start - self.measured.start) as usize / 1000)
                .copied(),
            replica_rss_mib: samples.map(|sample| sample.rss_mib).fold(0.0, f64::max),
            at_s: (start - self.measured.start) / 1000,
            reconnects: self.count_within(&self.survey.streams_adopted, &span),
            generator_late_ms: Latency::of(&self.tally.late, &span),
            transactions: self.transactions(&span),
            jobs: self.jobs(&span),
        }
    }

    /// Every epoch that reached a shard or a worker. Only the leader's name is taken from the replicas.
    fn epochs(&self) -> Vec<Epoch> {
        let describe = |(&epoch, &at): (&u32, &Micros)| {
            let leader = self.observations.samples.iter().find(|it| it.leads() && it.epoch == u64::from(epoch));
            Epoch {
                epoch: epoch.into(),
                at_s: self.seconds(at),
                leader: leader.map(|it| Kind::Replica.name(it.replica)),
            }
        };
        self.survey.epochs.iter().map(describe).collect()
    }

    fn count_within(&self, moments: &[Micros], span: &Range<u32>) -> usize {
        let since_start = moments.iter().filter(|&&at| at >= self.survey.began);
        since_start.filter(|&&at| span.contains(&self.ms(at))).count()
    }

    fn gateway(&self, gateway: u32) -> Server {
        let samples = || self.observations.gateway_samples.iter().filter(|sample| sample.gateway == gateway);
        let cpu_s_at = |ms: u32| {
            let nearest =
                samples().min_by_key(|sample| (self.survey.began + Micros::from(ms) * MILLISECOND).abs_diff(sample.at));
            nearest.map_or(0.0, |sample| sample.cpu_s)
        };
        Server {
            name: Kind::Gateway.name(gateway),
            cpu_s: hundredths(cpu_s_at(self.measured.end) - cpu_s_at(self.measured.start)),
            peak_rss_mib: samples().map(|sample| sample.peak_rss_mib).fold(0.0, f64::max),
            disk_mib: 0.0,
            written_mib: 0.0,
            truncated_operations: 0,
        }
    }

    fn replica(&self, replica: u32) -> Server {
        let samples: Vec<_> = self.observations.samples.iter().filter(|sample| sample.replica == replica).collect();
        let measured = |total: fn(&Sample) -> f64| {
            let nearest = |ms: u32| samples.iter().copied().min_by_key(|sample| self.ms(sample.at).abs_diff(ms));
            hundredths(nearest(self.measured.end).map_or(0.0, total) - nearest(self.measured.start).map_or(0.0, total))
        };
        Server {
            name: Kind::Replica.name(replica),
            cpu_s: measured(|sample| sample.cpu_s),
            written_mib: measured(|sample| sample.written_mib),
            peak_rss_mib: samples.last().map_or(0.0, |sample| sample.peak_rss_mib),
            disk_mib: self.observations.disk_mib.get(replica as usize).copied().unwrap_or_default(),
            truncated_operations: samples.last().map_or(0, |sample| sample.truncated_operations),
        }
    }
}
