//! Whether the machine, and not the servers, may have made a run slow.

use std::collections::BTreeMap;

use serde::Serialize;

use super::hundredths;
use crate::history::{HostSecond, Pool};

/// A quiet host takes a tenth or two of a core.
const MOST_STOLEN_CORES: f64 = 0.5;
/// A local disk that keeps up takes a fifth of this. A sync is several writes, so at this mean it takes about 4 ms.
const MOST_WRITE_MS: f64 = 1.0;
const MOST_BUSY_PERCENT: f64 = 95.0;

/// `docs/internals/lab.md` defines each figure.
#[derive(Serialize)]
pub struct HostReport {
    cores: BTreeMap<Pool, Vec<usize>>,
    /// The seconds that had each kind of trouble.
    marks: BTreeMap<String, Vec<usize>>,
    seconds: Vec<HostSecond>,
}

impl HostReport {
    pub fn new(cores: &BTreeMap<Pool, Vec<usize>>, seconds: &[HostSecond]) -> Self {
        let mut marks = BTreeMap::<_, Vec<_>>::new();
        for (at_s, second) in seconds.iter().enumerate() {
            let stolen = (second.stolen_cores > MOST_STOLEN_CORES).then(|| "steal".into());
            let slow = (second.disk_write_ms > MOST_WRITE_MS).then(|| "slow_disk".into());
            let full = second.busy_percent.iter().filter(|(_, busy)| **busy > MOST_BUSY_PERCENT);
            for mark in full.map(|(pool, _)| format!("{}_full", pool.name())).chain(stolen).chain(slow) {
                marks.entry(mark).or_default().push(at_s);
            }
        }
        let rounded = |second: &HostSecond| HostSecond {
            stolen_cores: hundredths(second.stolen_cores),
            disk_write_ms: hundredths(second.disk_write_ms),
            ..second.clone()
        };
        Self { cores: cores.clone(), marks, seconds: seconds.iter().map(rounded).collect() }
    }

    pub fn lines(&self) -> Vec<String> {
        let pools = self.cores.iter().map(|(pool, cores)| format!("{} {}", pool.name(), cores.len()));
        let marks = self.marks.iter().map(|(mark, seconds)| format!("{mark} for {} s", seconds.len()));
        let lists = [("cores set aside", Vec::from_iter(pools)), ("the machine was disturbed", Vec::from_iter(marks))];
        let lists = lists.into_iter().filter(|(_, items)| !items.is_empty());
        lists.map(|(title, items)| format!("{title}: {}", items.join(", "))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_disturbed_run_is_marked() {
        let second = |stolen_cores, disk_write_ms, busy| HostSecond {
            stolen_cores,
            disk_write_ms,
            busy_percent: [(Pool::Clients, busy)].into(),
        };
        let seconds = [second(0.05, 0.2, 60.0), second(2.0, 1.5, 60.0), second(0.0, 40.0, 99.0)];
        assert!(HostReport::new(&BTreeMap::new(), &seconds[..1]).lines().is_empty());
        let report = HostReport::new(&BTreeMap::new(), &seconds);
        assert_eq!(report.marks["slow_disk"], [1, 2]);
        assert_eq!(
            report.lines(),
            ["the machine was disturbed: clients_full for 1 s, slow_disk for 2 s, steal for 1 s"]
        );
    }
}
