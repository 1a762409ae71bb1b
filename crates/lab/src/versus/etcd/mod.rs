//! etcd's side of a trial. It gets the schedule, keys and payloads that Gavel would, and the same arithmetic.

mod api;
mod cluster;
mod load;
mod verify;

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    thread,
};

use anyhow::{Context, Result};
use tokio::{runtime::Builder, time::sleep};

pub use self::cluster::settings;
use self::{
    cluster::Cluster,
    load::{Load, Outcome},
};
use super::trial::{Contender, Cpu, Trial, version_of};
use crate::{
    check::Timing,
    clock::{self, MILLISECOND, Micros},
    report::{Latency, longest_gap},
    rig::{files, layout::DATA_FOLDER, process::cpu_seconds},
    workload::Workload,
};

pub struct Etcd {
    program: PathBuf,
    version: String,
}

impl Etcd {
    pub fn find(program: Option<PathBuf>) -> Result<Self> {
        let program = program.unwrap_or_else(|| "etcd".into());
        let version = version_of(&program).with_context(|| {
            format!(
                "cannot run {}; install it (on Debian or Ubuntu: apt install etcd-server), or unpack a release from \
                 https://github.com/etcd-io/etcd/releases and pass --etcd PATH",
                program.display()
            )
        })?;
        Ok(Self { program, version })
    }
}

impl Contender for Etcd {
    fn name(&self) -> &'static str {
        "etcd"
    }

    fn version(&self) -> &str {
        &self.version
    }

    fn run(&self, workload: &Workload, folder: &Path) -> Result<Trial> {
        // Enough threads that the load is never the limit, and few enough that idle ones do not take etcd's cores.
        let threads = (thread::available_parallelism()?.get() / 4).max(2);
        let runtime = Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
        files::remove(&folder.join(DATA_FOLDER))?;
        let trial = runtime.block_on(async {
            let cluster = Cluster::start(&self.program, workload.cluster.replicas, folder).await?;
            exercise(cluster, workload).await
        })?;
        if trial.violations.is_empty() {
            files::remove(&folder.join(DATA_FOLDER))?;
        }
        Ok(trial)
    }
}

async fn exercise(mut cluster: Cluster, workload: &Workload) -> Result<Trial> {
    let leader = cluster.leader().await?;
    let load = Arc::new(Load::connect(workload, &cluster.urls, leader).await?);
    let start = clock::now() + 50 * MILLISECOND;
    let reach = |at_s: f64| sleep(clock::until(start + clock::from_seconds(workload.warmup_s + at_s)));
    let cpu_now = |cluster: &Cluster| (cluster.cpu_seconds(), cpu_seconds(std::process::id()).unwrap_or_default());
    let sending = tokio::spawn(load.clone().send(start));

    reach(0.0).await;
    let before = cpu_now(&cluster);
    let mut hit_at = None;
    if let Some(fault) = workload.fault.first() {
        reach(fault.at_s).await;
        hit_at = Some(cluster.hit_leader(fault.action).await?);
    }
    reach(workload.duration_s).await;
    let after = cpu_now(&cluster);
    let outcomes = sending.await??;

    cluster.ensure_none_crashed()?;
    let violations = verify::check(&cluster.survivor(), &load.script, &outcomes).await?;
    let cpu = Cpu { replicas: after.0 - before.0, shards: 0.0, load: after.1 - before.1 };
    Ok(Trial { violations, ..figures(workload, start, &outcomes, hit_at, cpu) })
}

fn figures(workload: &Workload, start: Micros, outcomes: &[Outcome], hit_at: Option<Micros>, cpu: Cpu) -> Trial {
    let ms = |moment: Micros| ((moment - start) / MILLISECOND) as u32;
    let series = |moment: fn(&Outcome) -> Option<Micros>| {
        let took_us = |outcome: &Outcome| moment(outcome).map_or(Timing::NEVER, |at| (at - outcome.due) as u32);
        Vec::from_iter(outcomes.iter().map(|outcome| Timing { due_ms: ms(outcome.due), took_us: took_us(outcome) }))
    };
    let (late, decided) = (series(|outcome| Some(outcome.launched)), series(|outcome| outcome.decided));
    let measured = (workload.warmup_s * 1e3) as u32..(workload.load_s() * 1e3) as u32;
    let mut done_ms: Vec<_> = decided.iter().filter_map(|timing| timing.done_ms()).collect();
    done_ms.sort_unstable();
    let per_s = done_ms.iter().filter(|ms| measured.contains(ms)).count() as f64 / workload.duration_s;
    Trial {
        name: workload.name.clone(),
        offered_per_s: workload.rate(),
        per_s,
        decided_ms: Latency::of(&decided, &measured),
        generator_late_ms: Latency::of(&late, &measured),
        cpu_s_per_1000: cpu.per_1000(per_s, workload),
        longest_gap_ms: hit_at.map(|at| longest_gap(&done_ms, &(ms(at)..measured.end))),
        keys_checked: outcomes.len() as u64,
        violations: Vec::new(),
    }
}
