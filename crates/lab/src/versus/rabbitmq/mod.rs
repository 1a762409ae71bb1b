//! RabbitMQ's side of a trial. One cluster serves them all, since it takes long to start. Each has new queues.

mod cluster;
mod load;

use std::{
    cell::{OnceCell, RefCell},
    collections::BTreeMap,
    path::{self, Path, PathBuf},
};

use amqprs::channel::QueueDeclareArguments;
use anyhow::{Context, Result, ensure};
use tokio::{runtime::Runtime, time::sleep};

use self::{
    cluster::{Cluster, Installation, SETTINGS},
    load::{Load, Message},
};
use super::{
    driver::{self, Times},
    trial::{Contender, Cpu, Trial, longest},
};
use crate::{
    clock::{self, MILLISECOND, Micros},
    rig::process::cpu_seconds,
    script::queue_name,
    workload::Workload,
};

pub struct RabbitMq {
    installation: Installation,
    /// Known once a cluster has started.
    version: OnceCell<String>,
    runtime: Runtime,
    cluster: RefCell<Option<Cluster>>,
}

impl RabbitMq {
    pub fn find(folder: PathBuf) -> Result<Self> {
        ensure!(
            folder.join("rabbitmq-server").is_file(),
            "there is no rabbitmq-server in {}; install it (on Debian or Ubuntu: apt install rabbitmq-server), or pass --rabbitmq DIR",
            folder.display()
        );
        let installation = Installation(path::absolute(folder)?);
        Ok(Self { installation, version: OnceCell::new(), runtime: driver::runtime()?, cluster: RefCell::default() })
    }
}

impl Contender for RabbitMq {
    fn name(&self) -> &'static str {
        "rabbitmq"
    }

    fn version(&self) -> &str {
        self.version.get().map_or("", String::as_str)
    }

    fn method(&self) -> &'static str {
        "A persistent message in a quorum queue with a member on every node: confirmed, delivered and acknowledged."
    }

    fn settings(&self) -> BTreeMap<&'static str, String> {
        SETTINGS.map(|(name, value)| (name, value.into())).into()
    }

    fn run(&self, workload: &Workload, folder: &Path) -> Result<Trial> {
        let (size, folder) = (workload.cluster.replicas as usize, folder.parent().expect("trials share a folder"));
        let start = || self.runtime.block_on(Cluster::start(&self.installation, size, folder));
        let mut cluster = self.cluster.take().map_or_else(start, Ok)?;
        let trial = self.runtime.block_on(exercise(&cluster, workload));
        cluster.ensure_none_crashed()?;
        let version = cluster.version()?;
        self.version.get_or_init(|| version);
        self.cluster.replace(Some(cluster));
        trial
    }

    fn stop(&self) -> Result<()> {
        self.cluster.take().map_or(Ok(()), Cluster::remove)
    }
}

async fn exercise(cluster: &Cluster, workload: &Workload) -> Result<Trial> {
    let load = Load::connect(cluster, workload).await?;
    let traffic = load.traffic.clone();
    ensure_clustered(cluster).await.context("the nodes have not formed one cluster")?;
    let start = clock::now() + 50 * MILLISECOND;
    let cpu_at = async |at_s: f64| {
        sleep(clock::until(start + clock::from_seconds(at_s))).await;
        (cluster.cpu_seconds(), cpu_seconds(std::process::id()).unwrap_or_default())
    };
    let sending = tokio::spawn(load.send(start));
    let (before, after) = (cpu_at(workload.warmup_s).await, cpu_at(workload.load_s()).await);
    let violations = sending.await??;

    let cpu = Cpu { replicas: after.0 - before.0, shards: 0.0, load: after.1 - before.1 };
    let figures = |done: fn(&Message) -> Option<&Micros>| {
        let times = |it: &Message| Times {
            due: it.due,
            launched: *it.launched.get().unwrap_or(&it.due),
            done: done(it).copied(),
        };
        driver::figures(workload, 0, &Vec::from_iter(traffic.messages.iter().map(times)), None, cpu)
    };
    let (confirmed, delivered) = (figures(|it| it.confirmed.get()), figures(|it| it.delivered.get()));
    Ok(Trial { violations, wait_ms: longest([confirmed.wait_ms, delivered.wait_ms]), ..confirmed })
}

/// A node that had started alone would replicate nothing, and look quick. It would not know the first node's queue.
async fn ensure_clustered(cluster: &Cluster) -> Result<()> {
    let look_only = QueueDeclareArguments::new(&queue_name(0)).passive(true).finish();
    for node in 0..cluster.size() {
        let connection = cluster.connect(node).await?;
        connection.open_channel(None).await?.queue_declare(look_only.clone()).await?;
    }
    Ok(())
}
