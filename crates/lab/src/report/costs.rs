//! Where the processor time went, and where requests waited inside the servers.

use std::collections::BTreeMap;

use serde::Serialize;

use super::hundredths;
use crate::{
    history::{StageWaits, Stages, ThreadTime},
    workload::Kind,
};

/// `docs/internals/lab-reports.md` defines each figure.
#[derive(Serialize)]
pub struct Processor {
    pub lab_cpu_s: BTreeMap<Kind, f64>,
    pub cores: BTreeMap<Kind, f64>,
    pub us_per_operation: BTreeMap<Kind, f64>,
    /// The costliest first.
    pub threads: Vec<Threads>,
}

/// All the threads of one name, in all the processes of one kind.
#[derive(Debug, PartialEq, Serialize)]
pub struct Threads {
    pub kind: Kind,
    pub name: String,
    pub count: usize,
    pub us_per_operation: f64,
    pub busiest_percent: f64,
    pub busiest_queued_percent: f64,
}

#[derive(Debug, PartialEq, Serialize)]
pub struct Stage {
    pub name: String,
    pub count: u64,
    pub mean_ms: f64,
    pub p99_within_ms: f64,
}

impl Processor {
    pub fn new(times: &[ThreadTime], duration_s: f64, operations_per_s: f64) -> Self {
        let us_each = |cpu_s: f64| hundredths(cpu_s * 1e6 / (operations_per_s * duration_s).max(1.0));
        let percent = |seconds: f64| (100.0 * seconds / duration_s).round();
        let mut by_name = BTreeMap::<_, Vec<&ThreadTime>>::new();
        let kinds = [Kind::Replica, Kind::Gateway, Kind::Client, Kind::Shard, Kind::Worker];
        let mut by_kind = BTreeMap::from(kinds.map(|kind| (kind, 0.0)));
        for time in times {
            by_name.entry((time.node.kind, unnumbered(&time.name))).or_default().push(time);
            *by_kind.entry(time.node.kind).or_default() += time.cpu_s;
        }

        let mut threads = Vec::from_iter(by_name.into_iter().map(|((kind, name), times)| {
            let busiest = times.iter().max_by(|a, b| a.cpu_s.total_cmp(&b.cpu_s)).expect("each name has a thread");
            Threads {
                kind,
                name: name.into(),
                count: times.len(),
                us_per_operation: us_each(times.iter().map(|time| time.cpu_s).sum()),
                busiest_percent: percent(busiest.cpu_s),
                busiest_queued_percent: percent(busiest.queued_s),
            }
        }));
        threads.sort_by(|a, b| b.us_per_operation.total_cmp(&a.us_per_operation));

        let of_the_lab = by_kind.iter().filter(|(kind, _)| !matches!(kind, Kind::Replica | Kind::Gateway));
        Self {
            lab_cpu_s: of_the_lab.map(|(&kind, &cpu_s)| (kind, hundredths(cpu_s))).collect(),
            cores: by_kind.iter().map(|(&kind, cpu_s)| (kind, (1e3 * cpu_s / duration_s).round() / 1e3)).collect(),
            us_per_operation: by_kind.iter().map(|(&kind, &cpu_s)| (kind, us_each(cpu_s))).collect(),
            threads,
        }
    }
}

/// Makes `lane` of `lane-3`.
fn unnumbered(name: &str) -> &str {
    name.trim_end_matches(|letter: char| letter.is_ascii_digit()).trim_end_matches('-')
}

/// Adds up the servers' waits.
pub fn stages(servers: &[Stages]) -> Vec<Stage> {
    let mut totals = BTreeMap::<&String, StageWaits>::new();
    for (name, waits) in servers.iter().flatten().filter(|(_, waits)| waits.count > 0) {
        let total = totals.entry(name).or_default();
        total.count += waits.count;
        total.sum_s += waits.sum_s;
        for (&bound, count) in &waits.within_us {
            *total.within_us.entry(bound).or_default() += count;
        }
    }

    let stage = |(name, StageWaits { count, sum_s, within_us }): (&String, _)| {
        let p99_us = within_us.into_iter().find(|&(_, within)| 100 * within >= 99 * count).map(|(bound, _)| bound);
        let mean_ms = hundredths(sum_s * 1e3 / count as f64);
        Stage { name: name.clone(), count, mean_ms, p99_within_ms: f64::from(p99_us.unwrap_or(u32::MAX)) / 1e3 }
    };
    totals.into_iter().map(stage).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::Node;

    #[test]
    fn numbered_threads_are_added_up_over_all_replicas() {
        let time = |replica, name: &str, cpu_s, queued_s| ThreadTime {
            node: Node::replica(replica),
            name: name.into(),
            cpu_s,
            queued_s,
        };
        let times = [time(0, "log", 1.0, 0.0), time(0, "lane-0", 2.0, 3.0), time(1, "lane-12", 6.0, 1.0)];
        let processor = Processor::new(&times, 10.0, 100_000.0);
        let lanes = Threads {
            kind: Kind::Replica,
            name: "lane".into(),
            count: 2,
            us_per_operation: 8.0,
            busiest_percent: 60.0,
            busiest_queued_percent: 10.0,
        };
        assert_eq!(processor.threads[0], lanes);
        assert_eq!((processor.cores[&Kind::Replica], processor.us_per_operation[&Kind::Replica]), (0.9, 9.0));
    }

    #[test]
    fn a_stage_is_judged_over_all_servers_together() {
        let server = |quick, count, sum_s| {
            let within_us = [(1000, quick), (5000, count), (u32::MAX, count)].into();
            Stages::from([("apply".into(), StageWaits { count, sum_s, within_us })])
        };
        let stage = |count, mean_ms, p99_within_ms| [Stage { name: "apply".into(), count, mean_ms, p99_within_ms }];
        assert_eq!(stages(&[server(990, 990, 0.46), server(0, 10, 0.04)]), stage(1000, 0.5, 1.0));
        assert_eq!(stages(&[server(989, 990, 0.46), server(0, 10, 0.04)]), stage(1000, 0.5, 5.0));
    }
}
