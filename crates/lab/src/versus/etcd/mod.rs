//! etcd's side of a trial. It gets the schedule, keys and payloads that Gavel would, and the same arithmetic.

mod api;
mod cluster;
mod load;
mod verify;

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    process::Command,
    sync::Arc,
};

use anyhow::{Context, Result};
use tokio::time::sleep;

use self::{cluster::Cluster, load::Load};
use super::{
    driver::{self, Times},
    trial::{Contender, Cpu, Trial, version_of},
};
use crate::{
    clock::{self, MILLISECOND},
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
        let version = version_of(Command::new(&program)).with_context(|| {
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

    fn method(&self) -> &'static str {
        "A create-if-absent of the same key and payload, then a put of the decision. There are no shards."
    }

    fn settings(&self) -> BTreeMap<&'static str, String> {
        cluster::settings().collect()
    }

    fn run(&self, workload: &Workload, folder: &Path) -> Result<Trial> {
        files::remove(&folder.join(DATA_FOLDER))?;
        let trial = driver::runtime()?.block_on(async {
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
    let times =
        Vec::from_iter(outcomes.iter().map(|it| Times { due: it.due, launched: it.launched, done: it.decided }));
    Ok(Trial { violations, ..driver::figures(workload, start, &times, hit_at, cpu) })
}
