//! Runs a user's program for one attempt at a job, and leaves nothing of it running.

use std::{
    ffi::{OsStr, OsString},
    io,
    path::PathBuf,
    pin::pin,
    process::{ExitStatus, Stdio},
    time::Duration,
};

use anyhow::anyhow;
use gavel_sdk::{
    Bytes,
    proto::limits,
    worker::{Attempt, Failure},
};
use nix::{
    sys::signal::{Signal, killpg},
    unistd::Pid,
};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWriteExt},
    process::{Child, Command},
    time::timeout,
};

use crate::{
    endpoints::Endpoints,
    process::{PARENT_VARIABLE, TRACE_VARIABLE},
};

/// Leaves room in a job's error for the exit status.
const STDERR_TAIL_BYTES: usize = limits::DETAIL_BYTES / 2;
/// A daemon that left the process group can hold the pipes open for ever.
const DRAIN_WITHIN: Duration = Duration::from_secs(1);

pub struct Program {
    path: PathBuf,
    arguments: Vec<OsString>,
    fixed_endpoints: bool,
    /// So that the program's own `gavel` commands act as this worker.
    credentials: Vec<(&'static str, PathBuf)>,
}

impl Program {
    /// Fails now if there is no such program, before it can use up any job's attempts.
    pub fn find(name: &OsStr, arguments: &[OsString], endpoints: &Endpoints) -> anyhow::Result<Self> {
        let path = which::which(name)
            .map_err(|_| anyhow!("cannot run {name:?}; check that it exists, is executable and is on PATH"))?;
        let files = [("GAVEL_CA_FILE", &endpoints.ca_file), ("GAVEL_TOKEN_FILE", &endpoints.token_file)];
        let absolute = |(name, file): (_, &Option<PathBuf>)| Some((name, std::path::absolute(file.as_ref()?).ok()?));
        let credentials = files.into_iter().filter_map(absolute).collect();
        Ok(Self { path, arguments: arguments.to_vec(), fixed_endpoints: endpoints.fixed_endpoints, credentials })
    }

    /// Dropping the future kills the program and everything it started.
    pub async fn run(&self, attempt: Attempt, endpoints: &[String]) -> Result<Bytes, Failure> {
        let error = match self.execute(&attempt, endpoints).await {
            Ok((status, stdout, _)) if status.success() && stdout.overflowed => {
                let limit = limits::RESULT_BYTES;
                return Err(Failure::permanent(format!("the program ran, but printed over {limit} bytes; print less")));
            }
            Ok((status, stdout, _)) if status.success() => return Ok(stdout.bytes.into()),
            Ok((status, _, stderr)) => match String::from_utf8_lossy(&stderr.bytes).trim() {
                "" => status.to_string(),
                complaint => format!("{status}: {complaint}"),
            },
            Err(error) => format!("cannot run {}: {error}", self.path.display()),
        };
        tracing::warn!(job = attempt.key, attempt = attempt.number, error, "an attempt failed");
        Err(error.into())
    }

    async fn execute(&self, attempt: &Attempt, endpoints: &[String]) -> io::Result<(ExitStatus, Tail, Tail)> {
        const PIPED: &str = "a pipe was asked for";
        let group = ProcessGroup::new()?;
        let mut child = self.command(attempt, endpoints).process_group(group.id.as_raw()).spawn()?;
        let mut stdin = child.stdin.take().expect(PIPED);
        let (stdout, stderr) = (child.stdout.take().expect(PIPED), child.stderr.take().expect(PIPED));

        let (mut printed, mut complained) = (Tail::new(limits::RESULT_BYTES), Tail::new(STDERR_TAIL_BYTES));
        let status = {
            // A program is free not to read its input.
            let feed = async move { stdin.write_all(&attempt.payload).await.or(Ok(())) };
            let mut pipes = pin!(async { tokio::try_join!(feed, printed.fill(stdout), complained.fill(stderr)) });
            tokio::select! {
                closed = &mut pipes => closed.and(child.wait().await)?,
                status = child.wait() => {
                    drop(group);
                    timeout(DRAIN_WITHIN, pipes).await.ok().transpose()?;
                    status?
                }
            }
        };
        Ok((status, printed, complained))
    }

    fn command(&self, attempt: &Attempt, endpoints: &[String]) -> Command {
        let mut command = Command::new(&self.path);
        command
            .args(&self.arguments)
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
            .stderr(Stdio::piped())
            .kill_on_drop(true);
        match attempt.traceparent.as_str() {
            // The worker's own has nothing to do with this job.
            "" => command.env_remove(TRACE_VARIABLE),
            traceparent => command.env(TRACE_VARIABLE, traceparent),
        };
        command
    }
}

/// A process group that is killed when this is dropped, or when the worker dies without dropping it.
///
/// Its first member is a shell that waits on a pipe from the worker. Even SIGKILL closes that pipe.
struct ProcessGroup {
    id: Pid,
    _guard: Child,
}

impl ProcessGroup {
    fn new() -> io::Result<Self> {
        let guard = Command::new("/bin/sh")
            .args(["-c", "trap '' HUP INT TERM; read -r _; kill -s KILL 0"])
            .process_group(0)
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()?;
        let id = Pid::from_raw(guard.id().expect("it has not been waited for").cast_signed());
        Ok(Self { id, _guard: guard })
    }
}

impl Drop for ProcessGroup {
    fn drop(&mut self) {
        // The guard has not been reaped, so the id is still this group's.
        let _ = killpg(self.id, Signal::SIGKILL);
    }
}

/// The last bytes of a stream.
struct Tail {
    bytes: Vec<u8>,
    limit: usize,
    overflowed: bool,
}

impl Tail {
    fn new(limit: usize) -> Self {
        Self { bytes: Vec::new(), limit, overflowed: false }
    }

    async fn fill(&mut self, mut stream: impl AsyncRead + Unpin) -> io::Result<()> {
        while stream.read_buf(&mut self.bytes).await? > 0 {
            let excess = self.bytes.len().saturating_sub(self.limit);
            self.overflowed |= excess > 0;
            self.bytes.drain(..excess);
        }
        Ok(())
    }
}
