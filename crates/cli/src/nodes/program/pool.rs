//! Starts supervisors, and keeps idle ones for a while. A new one costs several times as much as a short program does.

use std::{
    io,
    process::Output,
    sync::{Arc, Mutex, MutexGuard, mpsc},
    thread,
    time::{Duration, Instant},
};

use tokio::{
    io::{AsyncReadExt, BufReader},
    process::{Child, ChildStdin, ChildStdout, Command},
    runtime::Handle,
    sync::oneshot,
};

use super::messages::READY;

/// An idle supervisor is kept for between this long and twice as long.
const KEEP_IDLE_FOR: Duration = Duration::from_secs(1);

/// The worker's hold on a supervisor. Dropping it ends that, and any program that it is running.
pub struct Supervisor {
    pub process: Child,
    pub lifeline: ChildStdin,
    pub output: BufReader<ChildStdout>,
}

pub struct Pool {
    /// Each start waits until the child has had a core, which heartbeats must not. So a thread does it.
    spawner: mpsc::Sender<(Command, oneshot::Sender<io::Result<Child>>)>,
    idle: Idle,
}

/// Each with when it became idle, the latest last.
#[derive(Clone, Default)]
struct Idle(Arc<Mutex<Vec<(Supervisor, Instant)>>>);

impl Idle {
    fn list(&self) -> MutexGuard<'_, Vec<(Supervisor, Instant)>> {
        self.0.lock().expect("a panic ends the process")
    }

    async fn prune(self) {
        loop {
            tokio::time::sleep(KEEP_IDLE_FOR).await;
            self.list().retain(|(_, since)| since.elapsed() < KEEP_IDLE_FOR);
        }
    }
}

impl Pool {
    pub fn new() -> io::Result<Self> {
        let (spawner, requests) = mpsc::channel();
        let (pool, runtime) = (Self { spawner, idle: Idle::default() }, Handle::current());
        runtime.spawn(pool.idle.clone().prune());
        thread::Builder::new().name("spawner".into()).spawn(move || {
            let _entered = runtime.enter();
            for (mut command, reply) in requests.iter().filter(|(_, reply)| !reply.is_closed()) {
                let _ = reply.send(command.spawn());
            }
        })?;
        Ok(pool)
    }

    /// It may have been killed meanwhile.
    pub fn take_idle(&self) -> Option<Supervisor> {
        self.idle.list().pop().map(|(supervisor, _)| supervisor)
    }

    pub fn keep(&self, supervisor: Supervisor) {
        self.idle.list().push((supervisor, Instant::now()));
    }

    /// Returns a new one, once it is ready.
    pub async fn start(&self, command: Command) -> io::Result<Supervisor> {
        const RUNS: &str = "the thread runs until the pool is dropped";
        const PIPED: &str = "a pipe was asked for";
        let (reply, spawned) = oneshot::channel();
        self.spawner.send((command, reply)).expect(RUNS);
        let mut process = spawned.await.expect(RUNS)?;

        // It can die before it is able to say why, as in the loader.
        let first = process.stdout.as_mut().expect(PIPED).read_u8().await.ok();
        if first != Some(READY) {
            let Output { status, stdout, .. } = process.wait_with_output().await?;
            let why = String::from_utf8_lossy(&Vec::from_iter(first.into_iter().chain(stdout))).into_owned();
            return Err(io::Error::other(format!("{status} {why}")));
        }
        let lifeline = process.stdin.take().expect(PIPED);
        let output = BufReader::new(process.stdout.take().expect(PIPED));
        Ok(Supervisor { process, lifeline, output })
    }
}
