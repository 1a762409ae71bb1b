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
    sync::{oneshot, watch},
};

use crate::{
    endpoints::Endpoints,
    process::{PARENT_VARIABLE, TRACE_VARIABLE},
};
use orphans::Orphans;
use supervisor::Ending;

/// Two pipes, and the handles of its supervisor and of a cancelled one that is still ending.
const FILES_PER_SLOT: u64 = 4;
const OTHER_FILES: u64 = 64;

/// As the last line of a failing program's standard error, this fails the job however many attempts it has left.
pub const GIVE_UP: &str = "gavel: give up";
/// Likewise, followed by a time, this runs the job again that much later, and costs no attempt.
const SNOOZE: &str = "gavel: snooze ";

/// How far the worker has got with stopping.
#[derive(Clone, Copy, PartialEq)]
pub enum Phase {
    Serving,
    /// It takes no more jobs, and lets the running ones finish.
    Draining,
    /// It kills the running ones.
    HandingBack,
}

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
    pub async fn run(
        &self,
        attempt: Attempt,
        endpoints: &[String],
        phase: watch::Receiver<Phase>,
    ) -> Result<Bytes, Failure> {
        let ending = match self.start_supervisor(&attempt, endpoints).await {
            Ok(_) if *phase.borrow() == Phase::HandingBack => Ending::NotStarted("the worker was stopping".into()),
            Ok(supervisor) => self.supervise(supervisor, &attempt.payload, phase.clone()).await,
            Err(error) => Ending::NotStarted(format!("its supervisor did not start: {error}")),
        };
        let (what, why, failure): (_, _, fn(String) -> Failure) = match ending {
            Ending::Succeeded(result) => return Ok(result.into()),
            Ending::Snoozed(delay) => return Err(Failure::snooze(delay)),
            Ending::Failed(why) => ("failed", why, Failure::from),
            Ending::FailedForGood(why) => ("failed for good", why, Failure::permanent),
            Ending::NotStarted(why) => ("could not be started", why, Failure::not_started),
            Ending::Killed(why) if *phase.borrow() == Phase::Serving => ("was killed", why, Failure::unknown),
            // Whoever is stopping the worker may have signalled its programs too.
            Ending::Killed(why) => ("is handed back", why, Failure::handed_back),
        };
        tracing::warn!(job = attempt.key, attempt = attempt.number, error = why, "an attempt {what}");
        Err(failure(why))
    }

    /// Returns one that is ready. Until it is sent `START`, it runs nothing.
    async fn start_supervisor(&self, attempt: &Attempt, endpoints: &[String]) -> io::Result<Child> {
        let mut supervisor = self.spawner.spawn(self.command(attempt, endpoints)).await?;
        // It can die before it is able to say why, as in the loader.
        let first = supervisor.stdout.as_mut().expect("a pipe was asked for").read_u8().await.ok();
        if first == Some(supervisor::READY) {
            return Ok(supervisor);
        }
        let Output { status, stdout, .. } = supervisor.wait_with_output().await?;
        let why = String::from_utf8_lossy(&Vec::from_iter(first.into_iter().chain(stdout))).into_owned();
        Err(io::Error::other(format!("{status} {why}")))
    }

    /// Returns once the program is gone, so that a job which is handed back does not overlap its next attempt.
    async fn supervise(&self, mut supervisor: Child, payload: &[u8], mut phase: watch::Receiver<Phase>) -> Ending {
        let mut lifeline = supervisor.stdin.take().expect("a pipe was asked for");
        // If it has gone already, its exit says why.
        let _ = lifeline.write_all(payload).await;
        let _ = lifeline.write_u8(supervisor::START).await;
        let cut_lifeline = async {
            let _ = phase.wait_for(|&phase| phase == Phase::HandingBack).await;
            drop(lifeline);
            std::future::pending().await
        };
        let exit = tokio::select! {
            exit = supervisor.wait_with_output() => exit,
            never = cut_lifeline => never,
        };
        let decode = |Output { status, stdout, .. }| {
            Ending::decode(status, stdout).ok_or_else(|| io::Error::other(status.to_string()))
        };
        match exit.and_then(decode) {
            Ok(ending) => {
                self.orphans.reap();
                ending
            }
            Err(error) => {
                self.orphans.kill().await;
                Ending::Killed(format!("its supervisor failed: {error}"))
            }
        }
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
