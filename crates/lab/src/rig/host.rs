//! What the kernel says of this machine's cores, and of the disk under a run.

use std::{
    collections::BTreeMap,
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    thread::{self, JoinHandle},
};

use nix::sys::stat::{major, minor};

use crate::{
    clock::{self, Micros, SECOND},
    history::{HostSecond, Pool},
};

/// A block device's folder in /sys.
#[derive(Clone)]
pub struct Disk(PathBuf);

impl Disk {
    /// A folder in memory has none, and nor has one on a file system that hides its devices.
    pub fn under(folder: &Path) -> Option<Self> {
        let device = fs::metadata(folder).ok()?.dev();
        fs::canonicalize(format!("/sys/dev/block/{}:{}", major(device), minor(device))).ok().map(Self)
    }

    /// Those that have taken over a third of its interrupts. A disk with a queue for each core has none.
    pub fn interrupted_cores(&self) -> Vec<usize> {
        let controller = self.0.ancestors().find_map(|device| fs::read_dir(device.join("msi_irqs")).ok());
        let counts = controller.into_iter().flatten().flatten().filter_map(|interrupt| {
            fs::read_to_string(Path::new("/sys/kernel/irq").join(interrupt.file_name()).join("per_cpu_count")).ok()
        });
        busiest_cores(counts)
    }

    /// How many writes it has finished, and the milliseconds that they took.
    fn writes(&self) -> Option<[f64; 2]> {
        let fields = numbers(&fs::read_to_string(self.0.join("stat")).ok()?);
        Some([*fields.get(4)?, *fields.get(7)?])
    }
}

/// Each line has one interrupt's count on every core.
fn busiest_cores(lines: impl Iterator<Item = String>) -> Vec<usize> {
    let mut counts = BTreeMap::<usize, f64>::new();
    for (core, count) in lines.flat_map(|line| numbers(&line).into_iter().enumerate()) {
        *counts.entry(core).or_default() += count;
    }
    let total: f64 = counts.values().sum();
    counts.into_iter().filter(|&(_, count)| 3.0 * count > total).map(|(core, _)| core).collect()
}

fn numbers(text: &str) -> Vec<f64> {
    text.split([' ', ',', '\n']).filter_map(|word| word.parse().ok()).collect()
}

/// One core's time since the machine started.
#[derive(Clone, Copy)]
struct Ticks {
    all: f64,
    idle: f64,
    stolen: f64,
}

struct Reading {
    cores: BTreeMap<usize, Ticks>,
    writes: [f64; 2],
}

impl Reading {
    fn new(proc_stat: &str, writes: [f64; 2]) -> Self {
        let core = |line: &str| {
            let (core, ticks) = line.strip_prefix("cpu")?.split_once(' ')?;
            let ticks @ [_, _, _, idle, waiting, _, _, stolen] = *numbers(ticks).first_chunk()?;
            Some((core.parse().ok()?, Ticks { all: ticks.iter().sum(), idle: idle + waiting, stolen }))
        };
        Self { cores: proc_stat.lines().filter_map(core).collect(), writes }
    }

    fn since(&self, before: &Self, pools: &BTreeMap<Pool, Vec<usize>>) -> HostSecond {
        let share = |core: &usize, part: fn(&Ticks) -> f64| {
            let (now, then) = self.cores.get(core).zip(before.cores.get(core))?;
            Some((part(now) - part(then)) / (now.all - then.all).max(1.0))
        };
        let busy_percent = |cores: &[usize]| {
            let busy: f64 = cores.iter().filter_map(|core| share(core, |it| it.all - it.idle)).sum();
            (100.0 * busy / cores.len() as f64).round()
        };
        let [writes, write_ms] = [0, 1].map(|field| self.writes[field] - before.writes[field]);
        HostSecond {
            stolen_cores: self.cores.keys().filter_map(|core| share(core, |it| it.stolen)).sum(),
            disk_write_ms: write_ms / writes.max(1.0),
            busy_percent: pools.iter().map(|(&pool, cores)| (pool, busy_percent(cores))).collect(),
        }
    }
}

/// Watches each whole second of the period, from a thread that ends with it.
pub fn watch(
    disk: Option<Disk>,
    pools: BTreeMap<Pool, Vec<usize>>,
    [from, to]: [Micros; 2],
) -> JoinHandle<Vec<HostSecond>> {
    let read_at = move |moment| {
        thread::sleep(clock::until(moment));
        let writes = disk.as_ref().and_then(Disk::writes).unwrap_or_default();
        Reading::new(&fs::read_to_string("/proc/stat").unwrap_or_default(), writes)
    };
    thread::spawn(move || {
        let readings = Vec::from_iter((from..=to).step_by(SECOND as usize).map(read_at));
        readings.array_windows().map(|[before, after]| after.since(before, &pools)).collect()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_core_that_takes_much_of_a_disks_interrupts_is_avoided() {
        let of = |lines: &[&str]| busiest_cores(lines.iter().map(|line| line.to_string()));
        assert_eq!(of(&["2,0,0,0\n", "0,0,0,58009\n"]), [3]);
        assert!(of(&["90,0,0,0\n", "0,80,0,0\n", "0,0,70,0\n", "0,0,0,99\n"]).is_empty());
        assert!(of(&["0,0,0,0\n"]).is_empty());
    }

    #[test]
    fn a_second_is_the_difference_of_two_readings() {
        let before = "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 5 0 5 5 0 0 0 5 0 0\ncpu1 5 0 5 5 0 0 0 0 0 0\nctxt 7\n";
        let after = "cpu  9 9 9 9 9 9 9 999 0 0\ncpu0 35 0 5 15 10 0 0 55 0 0\ncpu1 5 0 5 80 0 0 0 25 0 0\nctxt 9\n";
        let pools = [(Pool::Replicas, vec![0])].into();
        let second = Reading::new(after, [110.0, 950.0]).since(&Reading::new(before, [10.0, 50.0]), &pools);
        assert_eq!((second.stolen_cores, second.disk_write_ms), (0.75, 9.0));
        assert_eq!(second.busy_percent, [(Pool::Replicas, 80.0)].into());
    }
}
