//! Runs a user's program for one attempt at a job, and leaves nothing of it running.
//!
//! Each attempt has a `supervisor`: a process that starts the program, and ends it even if the worker has been killed.
//! This file is the worker's side of that. `family` is how a supervisor finds all that the program has started, and
//! `output` how it collects what they print. `orphans` and `guards` are for a supervisor that is killed.

mod family;
mod guards;
mod orphans;
mod output;
pub mod supervisor;

use std::{
    ffi::{OsStr, OsString},
    io,
    path::PathBuf,
    process::{Output, Stdio},
    sync::mpsc,
    thread,
    time::Duration,
};

use anyhow::{anyhow, ensure};
use gavel_sdk::{
    Bytes,
    worker::{Attempt, Failure},
};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    process::{Child, Command},
    runtime::Handle,
    sync::oneshot,
    time::sleep,
};

use crate::{
    endpoints::Endpoints,
    process::{PARENT_VARIABLE, TRACE_VARIABLE},
};
use orphans::Orphans;
use supervisor::{Ending, is_shortage};

/// Two pipes, and the handles of its supervisor and of a cancelled one that is still ending.
const FILES_PER_SLOT: u64 = 4;
const OTHER_FILES: u64 = 64;
const SHORTAGE_PAUSE: Duration = Duration::from_secs(1);

pub struct Program {
    path: PathBuf,
    arguments: Vec<OsString>,
    fixed_endpoints: bool,
    /// So that the program's own `gavel` commands act as this worker.
    credentials: Vec<(&'static str, PathBuf)>,
    /// The soft limit that the worker was started with. A higher one breaks programs that use `select`.
    file_limit: u64,
    spawner: Spawner,
    orphans: Orphans,
}

impl Program {
    /// Fails now if it could not be run in every slot, before it can use up any job's attempts.
    pub fn find(name: &OsStr, arguments: &[OsString], slots: u32, endpoints: &Endpoints) -> anyhow::Result<Self> {
        let path = which::which(name)
            .map_err(|_| anyhow!("cannot run {name:?}; check that it exists, is executable and is on PATH"))?;
        let files = [("GAVEL_CA_FILE", &endpoints.ca_file), ("GAVEL_TOKEN_FILE", &endpoints.token_file)];
        let absolute = |(name, file): (_, &Option<PathBuf>)| Some((name, std::path::absolute(file.as_ref()?).ok()?));
        Ok(Self {
            path,
            arguments: arguments.to_vec(),
            fixed_endpoints: endpoints.fixed_endpoints,
            credentials: files.into_iter().filter_map(absolute).collect(),
            file_limit: raise_file_limit(slots)?,
            spawner: Spawner::start()?,
            orphans: Orphans::adopt()?,
        })
    }

    /// Dropping the future kills the program and everything it started.
    pub async fn run(&self, attempt: Attempt, endpoints: &[String]) -> Result<Bytes, Failure> {
        let error = loop {
            let ending = self.supervise(&attempt, endpoints).await;
            match ending.unwrap_or_else(|error| Ending::Failed(format!("its supervisor failed: {error}"))) {
                Ending::Succeeded(result) => return Ok(result.into()),
                Ending::FailedForGood(error) => return Err(Failure::permanent(error)),
                Ending::Failed(error) => break error,
                Ending::Postponed(why) => {
                    tracing::warn!(job = attempt.key, "cannot start the program yet; still trying: {why}");
                    sleep(SHORTAGE_PAUSE).await;
                }
            }
        };
        tracing::warn!(job = attempt.key, attempt = attempt.number, error, "an attempt failed");
        Err(error.into())
    }

    async fn supervise(&self, attempt: &Attempt, endpoints: &[String]) -> io::Result<Ending> {
        let mut supervisor = match self.spawner.spawn(self.command(attempt, endpoints)).await {
            Err(error) if is_shortage(&error) => return Ok(Ending::Postponed(error.to_string())),
            spawned => spawned?,
        };
        let mut lifeline = supervisor.stdin.take().expect("a pipe was asked for");
        // It can die before it is able to say why, as in the loader. Without `START`, it has run nothing.
        let first = supervisor.stdout.as_mut().expect("a pipe was asked for").read_u8().await.ok();
        if first != Some(supervisor::READY) {
            drop(lifeline);
            let Output { status, stdout, .. } = supervisor.wait_with_output().await?;
            let why = String::from_utf8_lossy(&Vec::from_iter(first.into_iter().chain(stdout))).into_owned();
            return Ok(Ending::Postponed(format!("its supervisor did not start: {status} {why}")));
        }
        // If it has gone already, its exit says why.
        let _ = lifeline.write_all(&attempt.payload).await;
        let _ = lifeline.write_u8(supervisor::START).await;
        let Output { status, stdout, .. } = supervisor.wait_with_output().await?;
        let ending = Ending::decode(status, stdout);
        match ending {
            Some(_) => self.orphans.reap(),
            None => self.orphans.kill().await,
        }
        ending.ok_or_else(|| io::Error::other(status.to_string()))
    }

    /// The program inherits the supervisor's environment.
    fn command(&self, attempt: &Attempt, endpoints: &[String]) -> Command {
        let mut command = supervisor::command(self.file_limit, attempt.payload.len(), &self.path, &self.arguments);
        command
            .env("GAVEL_JOB_KEY", &attempt.key)
            .env("GAVEL_QUEUE", &attempt.queue)
            .env("GAVEL_ATTEMPT", attempt.number.to_string())
            .env("GAVEL_FENCING_TOKEN", attempt.token.to_string())
            .env("GAVEL_EPOCH", attempt.epoch.to_string())
            .env("GAVEL_ENDPOINTS", endpoints.join(","))
            .env("GAVEL_FIXED_ENDPOINTS", self.fixed_endpoints.to_string())
            .envs(self.credentials.iter().cloned())
            .env_remove(PARENT_VARIABLE)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            // Out of the reach of Ctrl-C.
            .process_group(0);
        match attempt.traceparent.as_str() {
            // The worker's own has nothing to do with this job.
            "" => command.env_remove(TRACE_VARIABLE),
            traceparent => command.env(TRACE_VARIABLE, traceparent),
        };
        command
    }
}

/// Returns the soft limit on open files as it was.
fn raise_file_limit(slots: u32) -> anyhow::Result<u64> {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let (needed, allowed) = (u64::from(slots) * FILES_PER_SLOT + OTHER_FILES, maximum.unwrap_or(u64::MAX));
    ensure!(
        needed <= allowed,
        "{slots} slots need {needed} open files, and the hard limit is {allowed}; raise it, or lower --slots"
    );
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    Ok(current.unwrap_or(u64::MAX))
}

/// A thread that starts processes. Each start waits until the child has had a core, which heartbeats must not.
struct Spawner(mpsc::Sender<(Command, oneshot::Sender<io::Result<Child>>)>);

impl Spawner {
    fn start() -> io::Result<Self> {
        let (sender, requests) = mpsc::channel();
        let (spawner, runtime) = (Self(sender), Handle::current());
        thread::Builder::new().name("spawner".into()).spawn(move || {
            let _entered = runtime.enter();
            for (mut command, reply) in requests.iter().filter(|(_, reply)| !reply.is_closed()) {
                let _ = reply.send(command.spawn());
            }
        })?;
        Ok(spawner)
    }

    async fn spawn(&self, command: Command) -> io::Result<Child> {
        const RUNS: &str = "the thread runs until the spawner is dropped";
        let (reply, child) = oneshot::channel();
        self.0.send((command, reply)).expect(RUNS);
        child.await.expect(RUNS)
    }
}
