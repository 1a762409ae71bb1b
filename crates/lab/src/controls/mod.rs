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

use anyhow::Result;
use gavel_sdk::{Client, Connection, Options};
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
    rig::{Rig, START_WITHIN},
    workload::Controls,
};

const RETRY_EVERY: Duration = Duration::from_millis(100);

pub struct ControlLoad {
    runtime: Runtime,
    load: &'static Load,
}

/// What every task shares.
struct Load {
    controls: Controls,
    seed: u64,
    /// It has an admin's token.
    client: Client,
    history: Mutex<ControlHistory>,
    /// All that must end before the jobs are read back, handlers included.
    tasks: TaskTracker,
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
        let load = Load { controls, seed, client, history: Mutex::default(), tasks: TaskTracker::new() };
        // There is one for each run, and every task needs it.
        let load = Box::leak(Box::new(load));
        participants::start(load, connect)?;
        drop(entered);

        let limited = runtime.spawn(operator::set_limits(load));
        anyhow::ensure!(rig.wait(START_WITHIN, |_| limited.is_finished())?, "the queues' limits could not be set");
        runtime.block_on(limited)??;
        Ok(Self { runtime, load })
    }

    pub fn start(&self, period: Range<Micros>) {
        let (_entered, load) = (self.runtime.enter(), self.load);
        for (control, rate) in load.controls.rates().into_iter().filter(|&(_, rate)| rate > 0.0) {
            load.spawn(jobs::send(load, control, rate, period.clone()));
        }
        for number in 0..load.controls.schedules {
            load.spawn(operator::keep_schedule(load, format!("schedule-{number}"), period.end));
        }
        if load.controls.pause_ms > 0 {
            load.spawn(operator::pause_now_and_then(load, period.end));
        }
    }

    /// Waits for the work to end, reads every job back, and writes the history: as far as it has got by the deadline.
    pub fn finish(self, rig: &mut Rig, deadline: Micros) -> Result<()> {
        let load = self.load;
        load.tasks.close();
        rig.wait(deadline - clock::now(), |_| load.tasks.is_empty())?;

        let read = self.runtime.spawn(load.note_error(jobs::read_back(load)));
        rig.wait(START_WITHIN, |_| read.is_finished())?;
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
