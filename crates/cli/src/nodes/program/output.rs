//! Feeds a program, and collects all that it prints, which may still be in a filter such as `tee` when it exits.
//!
//! As in a shell's `$(...)`, a program is done when it has exited and both of its outputs have ended. Nothing tells an
//! idle process from a filter that has output in hand, so only the end of the attempt cuts that wait short.

use std::{
    io,
    os::unix::process::ExitStatusExt,
    process::{Command, ExitStatus, Stdio},
    time::Duration,
};

use gavel_sdk::{proto::limits, worker::dropped_result};
use nix::libc::{SIGHUP, SIGINT, SIGKILL, SIGTERM};
use rustix::io::ioctl_fionread;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::unix::pipe::{self, Receiver, Sender},
    time::timeout,
};

use super::{GIVE_UP, SNOOZE, family::Family, messages::Ending};

/// Leaves room in a job's error for the exit status.
const STDERR_TAIL_BYTES: usize = limits::DETAIL_BYTES / 2;
/// How long after the program's exit its output may stay open before the worker's log says so.
const WARN_AFTER: Duration = Duration::from_secs(1);
/// The signals with which a person or a service manager stops a process. Any other is a crash.
const STOP_SIGNALS: [i32; 4] = [SIGHUP, SIGINT, SIGKILL, SIGTERM];
/// How a shell or a JVM says that SIGKILL or SIGTERM has ended the work: with 128 and the signal's number.
const EXITS_AFTER_A_SIGNAL: [i32; 2] = [128 + 9, 128 + 15];

pub struct Pipes {
    stdin: Option<Sender>,
    stdout: Tail,
    stderr: Tail,
}

impl Pipes {
    pub fn attach(program: &mut Command) -> io::Result<Self> {
        let ((stdin, input), (output, stdout), (errors, stderr)) = (pipe::pipe()?, pipe::pipe()?, pipe::pipe()?);
        program.stdin(input.into_blocking_fd()?).stdout(output.into_blocking_fd()?).stderr(errors.into_blocking_fd()?);
        Ok(Self {
            stdin: Some(stdin),
            stdout: Tail::new(stdout, limits::RESULT_BYTES),
            stderr: Tail::new(stderr, STDERR_TAIL_BYTES),
        })
    }

    /// Once the program has started, closes this process's copies of its ends.
    pub fn detach(program: &mut Command) {
        program.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null());
    }

    /// Returns once the program is done. Calls `on_held` if what it has left behind keeps its output open.
    pub async fn collect(&mut self, payload: &[u8], family: &mut Family, on_held: impl FnOnce()) -> Ending {
        let Self { stdin, stdout, stderr } = self;
        // It goes on after the exit, or a reader in the background would take part of the payload for the whole.
        let feed = async {
            // A program is free not to read its input.
            let _ = stdin.as_mut().expect("it is fed once").write_all(payload).await;
            *stdin = None;
            std::future::pending().await
        };
        tokio::select! {
            ending = await_ending(stdout, stderr, family, on_held) => {
                ending.unwrap_or_else(|error| Ending::Crashed(format!("cannot read the program's output: {error}")))
            }
            never = feed => never,
        }
    }
}

async fn await_ending(
    stdout: &mut Tail,
    stderr: &mut Tail,
    family: &mut Family,
    on_held: impl FnOnce(),
) -> io::Result<Ending> {
    let status = tokio::select! {
        status = family.exit() => status,
        read = read_both(stdout, stderr) => {
            read?;
            family.exit().await
        }
    };
    stderr.read_what_waits().await?;
    let own_words = stderr.bytes.clone();

    if let Ok(read) = timeout(WARN_AFTER, read_both(stdout, stderr)).await {
        read?;
    } else {
        on_held();
        read_both(stdout, stderr).await?;
    }

    if !status.success() {
        // The program's own `gavel: give up` or `gavel: snooze` stands, whatever is printed after its exit.
        return Ok(match failure(status, &own_words) {
            asked @ (Ending::FailedForGood(_) | Ending::Snoozed(_)) => asked,
            _ => failure(status, &stderr.bytes),
        });
    }
    Ok(Ending::Succeeded(if stdout.overflowed {
        dropped_result(&format!("the program printed over {} bytes", stdout.limit))
    } else {
        stdout.bytes.clone().into()
    }))
}

/// Reads both to their ends. It may be interrupted, and called again.
async fn read_both(stdout: &mut Tail, stderr: &mut Tail) -> io::Result<()> {
    tokio::try_join!(stdout.read_to_end(), stderr.read_to_end()).map(drop)
}

/// How an attempt ends whose program did not exit with 0. The last line of its standard error may ask for an ending.
fn failure(status: ExitStatus, stderr: &[u8]) -> Ending {
    let stderr = String::from_utf8_lossy(stderr);
    let complaint = stderr.trim();
    let why = if complaint.is_empty() { status.to_string() } else { format!("{status}: {complaint}") };
    let last_line = complaint.lines().last().unwrap_or_default();
    if status.signal().is_some_and(|signal| !STOP_SIGNALS.contains(&signal)) {
        return Ending::Crashed(why);
    }
    if status.signal().is_some() || status.code().is_some_and(|code| EXITS_AFTER_A_SIGNAL.contains(&code)) {
        return Ending::Killed(why);
    }
    match last_line.strip_prefix(SNOOZE).map(humantime::parse_duration) {
        Some(Ok(delay)) => Ending::Snoozed(delay),
        Some(Err(error)) => Ending::Failed(format!("{why} (which is not a time such as 30s: {error})")),
        None if last_line == GIVE_UP => Ending::FailedForGood(why),
        None => Ending::Failed(why),
    }
}

/// The last bytes of a stream.
struct Tail {
    pipe: Receiver,
    bytes: Vec<u8>,
    limit: usize,
    overflowed: bool,
}

impl Tail {
    fn new(pipe: Receiver, limit: usize) -> Self {
        Self { pipe, bytes: Vec::new(), limit, overflowed: false }
    }

    /// Returns how many bytes it has read, which is 0 at the end.
    async fn read(&mut self) -> io::Result<usize> {
        let count = self.pipe.read_buf(&mut self.bytes).await?;
        let excess = self.bytes.len().saturating_sub(self.limit);
        self.bytes.drain(..excess);
        self.overflowed |= excess > 0;
        Ok(count)
    }

    async fn read_to_end(&mut self) -> io::Result<()> {
        while self.read().await? > 0 {}
        Ok(())
    }

    /// Reads at least what has been written so far.
    async fn read_what_waits(&mut self) -> io::Result<()> {
        let mut waiting = ioctl_fionread(&self.pipe)? as usize;
        while waiting > 0
            && let count @ 1.. = self.read().await?
        {
            waiting = waiting.saturating_sub(count);
        }
        Ok(())
    }
}
