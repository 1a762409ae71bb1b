//! The load of a workload's `[controls]`: a client, an operator, some workers and a shard, beside the ordinary load.
//!
//! They run inside `gavel-lab run`, each on its own connection, so faults reach them only through the servers.
//! `check::controls` judges what they write down.

mod jobs;
mod operator;
mod participants;

use std::{
    ops::Range,
    sync::{Mutex, MutexGuard},
    time::Duration,
};

use anyhow::{Context, Result};
use gavel_sdk::{Admin, Client, Connection, Options};
use gavel_trust::token::Role;
use tokio::{
    runtime::{Builder, Runtime},
    task::JoinHandle,
    time::sleep,
};
use tokio_util::task::TaskTracker;

use crate::{
    clock::{self, Micros},
    history::controls::{ControlHistory, JobHistory},
    keyring::Keyring,
    rig::{Rig, START_WITHIN, UNBOUNDED},
    workload::Controls,
};

const RETRY_EVERY: Duration = Duration::from_millis(100);
/// From this cluster version on, each change to a queue or a schedule leaves a record among the keys.
const RECORDS_CHANGES_FROM: u32 = 7;
const STATUS_WITHIN: Duration = Duration::from_secs(10);

pub struct ControlLoad {
    runtime: Runtime,
    load: &'static Load,
    senders: Vec<JoinHandle<()>>,
}

/// What every task shares.
struct Load {
    controls: Controls,
    seed: u64,
    /// It has an admin's token.
    client: Client,
    records_changes: bool,
    history: Mutex<ControlHistory>,
    /// All that must end before the jobs are read back, handlers included.
    tasks: TaskTracker,
}

/// Whether the cluster's version leaves a record of each change to a queue or a schedule.
fn records_changes(rig: &Rig, runtime: &Runtime) -> Result<bool> {
    let (keyring, replicas) = (Keyring::open(rig.layout.authority().as_deref())?, rig.layout.endpoints());
    let options = Options { credentials: keyring.credentials(Role::Admin)?, ..Options::new(&replicas) };
    let _entered = runtime.enter();
    let mut versions = Vec::new();
    for replica in &replicas {
        let status = runtime.block_on(Admin::with_options(replica, STATUS_WITHIN, &options)?.status());
        versions.extend(status.map(|status| status.cluster_version));
    }
    Ok(versions.into_iter().max().context("no replica gave its status")? >= RECORDS_CHANGES_FROM)
}

impl ControlLoad {
    /// Starts the participants and sets the queues' limits.
    pub fn prepare(rig: &mut Rig, controls: Controls) -> Result<Self> {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let entered = runtime.enter();
        let (layout, keyring) = (&rig.layout, Keyring::open(rig.layout.authority().as_deref())?);
        let (replicas, gateways) = (layout.endpoints(), layout.gateway_endpoints());
        let founders = &replicas[..layout.workload.cluster.replicas as usize];
        let connect = |role| {
            let defaults = Options::new(if gateways.is_empty() { founders } else { &gateways });
            Ok(Connection::with_options(Options { credentials: keyring.credentials(role)?, ..defaults })?)
        };

        let (client, seed) = (Client::new(connect(Role::Admin)?), layout.workload.seed);
        let records_changes = records_changes(rig, &runtime)?;
        let load =
            Load { controls, seed, client, records_changes, history: Mutex::default(), tasks: TaskTracker::new() };
        // There is one for each run, and every task needs it.
        let load = Box::leak(Box::new(load));
        participants::start(load, connect)?;
        drop(entered);

        let limited = runtime.spawn(operator::set_limits(load));
        anyhow::ensure!(rig.wait(START_WITHIN, |_| limited.is_finished())?, "the queues' limits could not be set");
        runtime.block_on(limited)??;
        Ok(Self { runtime, load, senders: Vec::new() })
    }

    pub fn start(&mut self, period: Range<Micros>) {
        let (_entered, load) = (self.runtime.enter(), self.load);
        for (control, rate) in load.controls.rates().into_iter().filter(|&(_, rate)| rate > 0.0) {
            self.senders.push(load.spawn(jobs::send(load, control, rate, period.clone())));
        }
        for number in 0..load.controls.schedules {
            load.spawn(operator::keep_schedule(load, format!("schedule-{number}"), period.end));
        }
        if load.controls.pause_ms > 0 {
            load.spawn(operator::pause_now_and_then(load, period.end));
        }
    }

    /// Waits until the deadline for the work to end, reads every job back, and writes the history.
    pub fn finish(self, rig: &mut Rig, deadline: Micros) -> Result<()> {
        let load = self.load;
        // A job that was sent once the reading had begun would be missed. Senders never wait for the cluster.
        rig.wait(UNBOUNDED, |_| self.senders.iter().all(JoinHandle::is_finished))?;
        load.tasks.close();
        rig.wait(deadline - clock::now(), |_| load.tasks.is_empty())?;

        let read = self.runtime.spawn(load.note_error(jobs::read_back(load)));
        rig.wait(START_WITHIN, |_| read.is_finished())?;
        // A cluster that is still at an older version has recorded no change.
        if !load.records_changes && !records_changes(rig, &self.runtime)? {
            load.history().changes_sent = 0;
        }
        load.history().write(&rig.layout.history)
    }
}

impl Load {
    fn history(&self) -> MutexGuard<'_, ControlHistory> {
        self.history.lock().expect("nothing panics under this lock")
    }

    /// Gives nothing for a job that was never sent.
    fn with_job<T>(&self, key: &str, act: impl FnOnce(&mut JobHistory) -> T) -> Option<T> {
        self.history().jobs.get_mut(key).map(act)
    }

    fn spawn(&'static self, task: impl Future<Output = Result<()>> + Send + 'static) -> JoinHandle<()> {
        self.tasks.spawn(self.note_error(task))
    }

    async fn note_error(&self, task: impl Future<Output = Result<()>>) {
        if let Err(error) = task.await {
            self.history().errors.push(format!("{error:#}"));
        }
    }
}

/// Repeats a call until its answer is definite.
async fn persist<T, F>(call: impl Fn() -> F) -> Result<T, gavel_sdk::Error>
where
    F: Future<Output = Result<T, gavel_sdk::Error>>,
{
    loop {
        match call().await {
            Err(error) if error.code().is_retryable() => {}
            definite => return definite,
        }
        sleep(RETRY_EVERY).await;
    }
}
