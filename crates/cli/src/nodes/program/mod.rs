//! Runs a user's program for one attempt at a job, and leaves nothing of it running.
//!
//! Each attempt has a `supervisor`: a process that starts the program, and ends it even if the worker has been killed.
//! This file is the worker's side of that, with its `pool` of them and the `messages` between the two. `family` is how a
//! supervisor finds all that the program has started, and `output` how it collects what they print. `orphans`
//! and `guards` are for a supervisor that is killed.

pub mod completion;
mod family;
mod guards;
mod messages;
mod orphans;
mod output;
mod pool;
pub mod supervisor;

use std::{
    ffi::{OsStr, OsString},
    future::poll_fn,
    io,
    path::PathBuf,
    pin::pin,
    process::Stdio,
    sync::Arc,
    task::Poll,
};

use anyhow::{anyhow, ensure};
use gavel_sdk::{
    Bytes, Connection,
    worker::{Attempt, Failure, Hold, hold},
};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWriteExt},
    process::Command,
    sync::{oneshot, watch},
};

use crate::{
    endpoints::Endpoints,
    process::{PARENT_VARIABLE, TRACE_VARIABLE},
};
use messages::{Ending, Order, Report, TAKEN};
use orphans::Orphans;
use pool::{Pool, Supervisor};

/// Two pipes, and the handles of its supervisor and of a cancelled one that is still ending.
const FILES_PER_SLOT: u64 = 4;
const OTHER_FILES: u64 = 64;

/// As the last line of a failing program's standard error, this fails the job however many attempts it has left.
pub const GIVE_UP: &str = "gavel: give up";
/// Likewise, followed by a time, this runs the job again that much later, and costs no attempt.
const SNOOZE: &str = "gavel: snooze ";
const UNCOMPLETED: &str =
    "the program exited with 0, but the transaction that was to complete its job has not committed";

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
    zone: Option<String>,
    /// So that the program's own `gavel` commands act as this worker.
    credentials: Vec<(&'static str, PathBuf)>,
    /// The soft limit that the worker was started with. A higher one breaks programs that use `select`.
    file_limit: u64,
    pool: Pool,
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
            zone: endpoints.zone.clone(),
            credentials: files.into_iter().filter_map(absolute).collect(),
            file_limit: raise_file_limit(slots)?,
            pool: Pool::new()?,
            orphans: Orphans::adopt()?,
        })
    }

    /// A worker's handler. Dropping the future kills the program and everything it started, and the attempt counts as
    /// stopped once they are gone.
    pub async fn run(
        self: Arc<Self>,
        attempt: Attempt,
        connection: Connection,
        phase: watch::Receiver<Phase>,
    ) -> Result<Bytes, Failure> {
        let hold = hold().expect("this is a handler");
        let (mut reply, ending) = oneshot::channel();
        let (job, number, mut stopping) = (attempt.key.clone(), attempt.number, phase.clone());
        tokio::spawn(async move {
            let early_end = async {
                tokio::select! {
                    _ = stopping.wait_for(|&phase| phase == Phase::HandingBack) => {}
                    () = reply.closed() => {}
                }
            };
            let ending = self.carry_out(&attempt, &connection, &hold, early_end).await;
            let _ = reply.send(ending);
        });

        let ending = ending.await?;
        let (what, why, failure): (_, _, fn(String) -> Failure) = match ending {
            Ending::Succeeded(result) => return Ok(result),
            Ending::Snoozed(delay) => return Err(Failure::snooze(delay)),
            Ending::Failed(why) => ("failed", why, Failure::from),
            Ending::FailedForGood(why) => ("failed for good", why, Failure::permanent),
            Ending::NotStarted(why) => ("could not be started", why, Failure::not_started),
            Ending::Uncompleted => ("has not completed its job", UNCOMPLETED.into(), Failure::unknown),
            Ending::Crashed(why) => ("crashed", why, Failure::unknown),
            Ending::Killed(why) if *phase.borrow() == Phase::Serving => ("was killed", why, Failure::unknown),
            // Whoever is stopping the worker may have signalled its programs too.
            Ending::Killed(why) => ("is handed back", why, Failure::handed_back),
        };
        tracing::warn!(job, attempt = number, error = why, "an attempt {what}");
        Err(failure(why))
    }

    /// Finds a supervisor that takes the order.
    async fn carry_out(
        &self,
        attempt: &Attempt,
        connection: &Connection,
        hold: &Hold,
        early_end: impl Future,
    ) -> Ending {
        let mut early_end = pin!(early_end);
        loop {
            let (mut supervisor, is_new) = match self.pool.take_idle() {
                Some(idle) => (idle, false),
                None => match self.pool.start(self.command()).await {
                    Ok(new) => (new, true),
                    Err(error) => return Ending::NotStarted(format!("its supervisor did not start: {error}")),
                },
            };
            if poll_fn(|cx| Poll::Ready(early_end.as_mut().poll(cx).is_ready())).await {
                return Ending::NotStarted("the worker was stopping".into());
            }

            // If it has gone, its output says so too.
            let _ = supervisor.lifeline.write_all(&messages::encode(&order(attempt, connection))).await;
            if supervisor.output.read_u8().await.is_ok_and(|byte| byte == TAKEN) {
                hold.start_clock();
                return self.supervise(supervisor, attempt, early_end).await;
            }
            if is_new {
                return Ending::NotStarted("its supervisor ended first".into());
            }
        }
    }

    /// Returns once the program is gone, so that it overlaps neither its next attempt nor the next job of its key.
    async fn supervise(&self, supervisor: Supervisor, attempt: &Attempt, early_end: impl Future) -> Ending {
        let Supervisor { mut process, lifeline, mut output } = supervisor;
        let mut lifeline = Some(lifeline);
        let cut_lifeline = async {
            early_end.await;
            lifeline = None;
            std::future::pending().await
        };
        let report = tokio::select! {
            report = last_report(&mut output, attempt) => report,
            never = cut_lifeline => never,
        };

        let Ok((ending, takes_another)) = report else {
            drop(lifeline);
            // What it has left becomes the worker's only with its exit.
            let why = process.wait().await.map_or_else(|error| error.to_string(), |status| status.to_string());
            self.orphans.kill().await;
            return Ending::Killed(format!("its supervisor failed: {why}"));
        };
        self.orphans.reap();
        if let Some(lifeline) = lifeline.filter(|_| takes_another) {
            self.pool.keep(Supervisor { process, lifeline, output });
        }
        ending
    }

    /// The program inherits the supervisor's environment.
    fn command(&self) -> Command {
        let mut command = supervisor::command(self.file_limit, &self.path, &self.arguments);
        command
            .env("GAVEL_FIXED_ENDPOINTS", self.fixed_endpoints.to_string())
            .envs(self.zone.iter().map(|zone| ("GAVEL_ZONE", zone)))
            .envs(self.credentials.iter().cloned())
            .env_remove(PARENT_VARIABLE)
            // The worker's own has nothing to do with any job.
            .env_remove(TRACE_VARIABLE)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            // Out of the reach of Ctrl-C.
            .process_group(0);
        command
    }
}

/// Returns how the attempt ended, and whether the supervisor takes another.
async fn last_report(supervisor: &mut (impl AsyncRead + Unpin), attempt: &Attempt) -> io::Result<(Ending, bool)> {
    loop {
        match messages::receive(supervisor).await? {
            Report::Ended { ending, takes_another } => return Ok((ending, takes_another)),
            Report::OutputHeld => tracing::warn!(
                job = attempt.key,
                attempt = attempt.number,
                "the program has exited, and the attempt waits for a process that still has its output open; \
                 if that is not part of the job, start it with >/dev/null 2>&1"
            ),
        }
    }
}

fn order(attempt: &Attempt, connection: &Connection) -> Order {
    let variables = [
        ("GAVEL_JOB_KEY", attempt.key.clone()),
        ("GAVEL_QUEUE", attempt.queue.clone()),
        ("GAVEL_ATTEMPT", attempt.number.to_string()),
        ("GAVEL_FENCING_TOKEN", attempt.token.to_string()),
        ("GAVEL_EPOCH", attempt.epoch.to_string()),
        ("GAVEL_ENDPOINTS", connection.endpoints().join(",")),
    ];
    let trace = (!attempt.traceparent.is_empty()).then(|| (TRACE_VARIABLE, attempt.traceparent.clone()));
    let cluster = connection.cluster().map(|id| ("GAVEL_CLUSTER", id.to_owned()));
    let variables = variables.into_iter().chain(trace).chain(cluster).map(|(name, value)| (name.into(), value));
    Order { variables: variables.collect(), payload: attempt.payload.clone() }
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
