//! Sets cores aside for each kind of process, as if each had machines of its own.
//!
//! When they all share them, the scheduler leaves threads queued beside idle cores, and waits differ tenfold between runs.

use std::{collections::BTreeMap, process::Command};

use anyhow::Result;
use nix::{
    sched::{CpuSet, sched_getaffinity, sched_setaffinity},
    unistd::Pid,
};

use super::sys;
use crate::{
    history::Pool,
    workload::{Kind, Workload},
};

const THIS_THREAD: Pid = Pid::from_raw(0);
/// With fewer, some pool is too small for its bursts.
const LEAST_CORES: usize = 30;
/// A lighter run needs a few cores, and may be one of several on the machine.
const LEAST_RATE: f64 = 20_000.0;

/// Each pool's cores. It is empty if all are shared.
#[derive(Default)]
pub struct Placement(pub BTreeMap<Pool, Vec<usize>>);

/// The cores that this thread may use.
pub fn allowed() -> Result<Vec<usize>> {
    let set = sched_getaffinity(THIS_THREAD)?;
    Ok((0..CpuSet::count()).filter(|&core| set.is_set(core) == Ok(true)).collect())
}

/// It holds for this thread, and for those that it starts from now on.
pub fn confine_to(cores: &[usize]) -> Result<()> {
    Ok(sched_setaffinity(THIS_THREAD, &set_of(cores))?)
}

fn set_of(cores: &[usize]) -> CpuSet {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core).expect("it came from such a set"));
    set
}

/// In proportion to what each pool uses. They depend on the workload alone, so that any two builds get the same cores.
/// `journal/decisions/cores-set-aside.md` has the measurements.
fn shares(workload: &Workload) -> [(Pool, usize); 4] {
    let [replicas, gateways, clients, participants] = match (workload.is_crowd(), workload.processes(Kind::Gateway)) {
        (false, 0) => [18, 0, 6, 7],
        (false, _) => [12, 6, 9, 4],
        (true, 0) => [16, 0, 5, 10],
        (true, _) => [7, 9, 5, 10],
    };
    [
        (Pool::Replicas, replicas),
        (Pool::Gateways, gateways),
        (Pool::Clients, clients),
        (Pool::Participants, participants),
    ]
}

impl Placement {
    /// No pool gets a core in `avoided`.
    pub fn new(workload: &Workload, allowed: &[usize], avoided: &[usize]) -> Self {
        // With zones, the lab's own threads carry the packets, and no share has been measured for that.
        let is_suited = workload.peak_factor() * workload.rate() >= LEAST_RATE && workload.cluster.zones.is_empty();
        if allowed.len() < LEAST_CORES || !is_suited {
            return Self::default();
        }
        let usable = Vec::from_iter(allowed.iter().copied().filter(|core| !avoided.contains(core)));
        let shares = shares(workload);
        let (total, mut dealt) = (shares.iter().map(|(_, share)| share).sum::<usize>(), 0);
        let deal = |(pool, share)| {
            let edges = [dealt, dealt + share].map(|shares| (shares * usable.len()).div_ceil(total));
            dealt += share;
            (pool, usable[edges[0]..edges[1]].to_vec())
        };
        Self(shares.into_iter().filter(|&(_, share)| share > 0).map(deal).collect())
    }

    /// For the lab's own threads, which send the controls' jobs and the flood.
    pub fn without_servers(&self, allowed: &[usize]) -> Vec<usize> {
        let servers = Vec::from_iter([Pool::Replicas, Pool::Gateways].iter().flat_map(|it| self.0.get(it)).flatten());
        allowed.iter().copied().filter(|core| !servers.contains(&core)).collect()
    }

    pub fn apply(&self, kind: Kind, command: &mut Command) {
        let pool = match kind {
            Kind::Replica => Pool::Replicas,
            Kind::Gateway => Pool::Gateways,
            Kind::Client => Pool::Clients,
            Kind::Shard | Kind::Worker => Pool::Participants,
        };
        if let Some(cores) = self.0.get(&pool) {
            sys::start_on(command, set_of(cores));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    fn place(workload: &str, allowed: Range<usize>, avoided: &[usize]) -> Placement {
        Placement::new(&Workload::parse(workload, &[], 1.0).unwrap(), &Vec::from_iter(allowed), avoided)
    }

    #[test]
    fn a_light_run_or_a_small_machine_shares_every_core() {
        assert!(place("jobs.rate = 5000", 0..32, &[31]).0.is_empty());
        assert!(place("jobs.rate = 45000", 0..16, &[31]).0.is_empty());
    }

    #[test]
    fn every_core_but_the_disks_goes_to_one_pool() {
        for (cluster, pools) in
            [("", 3), ("gateways = 3", 4), ("clients = 9000", 4), ("clients = 9000, gateways = 0", 3)]
        {
            for allowed in [0..32, 2..32, 0..96] {
                let placement = place(&format!("jobs.rate = 45000\ncluster = {{ {cluster} }}"), allowed.clone(), &[9]);
                assert_eq!(placement.0.values().filter(|cores| cores.len() >= 3).count(), pools);
                assert!(placement.0.into_values().flatten().eq(allowed.filter(|&core| core != 9)));
            }
        }
    }

    #[test]
    fn a_process_starts_on_its_pools_cores() {
        let core = *allowed().unwrap().last().unwrap();
        let mut command = Command::new("grep");
        command.args(["Cpus_allowed_list", "/proc/self/status"]);
        Placement([(Pool::Participants, vec![core])].into()).apply(Kind::Worker, &mut command);
        assert_eq!(
            String::from_utf8(command.output().unwrap().stdout).unwrap(),
            format!("Cpus_allowed_list:\t{core}\n")
        );
    }
}
