//! Feeds a program, and collects all that it prints, which may still be in a filter such as `tee` when it exits.

use std::{
    fs::File,
    io,
    os::{
        fd::AsFd,
        unix::{fs::MetadataExt, process::ExitStatusExt},
    },
    process::{Command, ExitStatus, Stdio},
    time::Duration,
};

use gavel_sdk::{proto::limits, worker::dropped_result};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::unix::pipe::{self, Receiver, Sender},
    time::{Instant, sleep, timeout, timeout_at},
};

use super::{GIVE_UP, SNOOZE, family::Family, messages::Ending};

/// Leaves room in a job's error for the exit status.
const STDERR_TAIL_BYTES: usize = limits::DETAIL_BYTES / 2;
/// How long after the program's exit any process may keep its output open, and how much longer a filter may.
const GRACE: Duration = Duration::from_secs(1);
const FILTER_GRACE: Duration = Duration::from_secs(10);
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(100);
/// How long before the attempt's timeout its ending is reported, so that the cluster has it in time.
const REPORT_MARGIN: Duration = Duration::from_millis(500);
/// However near the timeout is, what the program itself has printed must be read.
const SHORTEST_WAIT: Duration = Duration::from_millis(50);
/// How a shell or a JVM says that SIGKILL or SIGTERM has ended the work: with 128 and the signal's number.
const EXITS_AFTER_A_SIGNAL: [i32; 2] = [128 + 9, 128 + 15];

pub struct Pipes {
    stdin: Option<Sender>,
    stdin_inode: u64,
    stdout: Tail,
    stderr: Tail,
}

impl Pipes {
    pub fn attach(program: &mut Command) -> io::Result<Self> {
        let ((stdin, input), (output, stdout), (errors, stderr)) = (pipe::pipe()?, pipe::pipe()?, pipe::pipe()?);
        program.stdin(input.into_blocking_fd()?).stdout(output.into_blocking_fd()?).stderr(errors.into_blocking_fd()?);
        Ok(Self {
            stdin_inode: File::from(stdin.as_fd().try_clone_to_owned()?).metadata()?.ino(),
            stdin: Some(stdin),
            stdout: Tail::new(stdout, limits::RESULT_BYTES),
            stderr: Tail::new(stderr, STDERR_TAIL_BYTES),
        })
    }

    /// Once the program has started, closes this process's copies of its ends.
    pub fn detach(program: &mut Command) {
        program.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null());
    }

    /// The `deadline` is the attempt's timeout.
    pub async fn collect(&mut self, payload: &[u8], family: &mut Family, deadline: Option<Instant>) -> Ending {
        let Self { stdin, stdin_inode, stdout, stderr } = self;
        let feed = async {
            // A program is free not to read its input.
            let _ = stdin.as_mut().expect("it is fed once").write_all(payload).await;
            *stdin = None;
        };
        let status = tokio::select! {
            status = family.exit() => status,
            _ = async { tokio::join!(feed, stdout.fill(), stderr.fill()) } => family.exit().await,
        };
        *stdin = None;
        let exited = Instant::now();
        let wait = wait_after_exit(deadline.map(|deadline| deadline.saturating_duration_since(exited)));
        let _ = timeout(grace_within(wait), async { tokio::join!(stdout.fill(), stderr.fill()) }).await;
        if !status.success() {
            // A line that has come in time stands, whatever a process in the background prints later.
            if matches!(failure(status, &stderr.bytes), Ending::Failed(_)) {
                wait_for_filters(stderr, stdout, family, *stdin_inode, exited + wait).await;
            }
            return failure(status, &stderr.bytes);
        }
        let printed_in_time = stdout.bytes.len();
        wait_for_filters(stdout, stderr, family, *stdin_inode, exited + wait).await;
        if !stdout.has_ended {
            let advice =
                format!("{wait:.0?} after it exited; have it wait for what it starts, or redirect their output");
            let is_unfinished = printed_in_time == 0 || stdout.bytes.len() > printed_in_time;
            if is_unfinished && family.has_busy_filter(*stdin_inode) {
                // For good, since another attempt would repeat the program's effects.
                return Ending::FailedForGood(format!("the program ran, but its output was still incomplete {advice}"));
            }
            // Nothing tells an idle process from a filter that has read the rest and is asleep.
            Ending::Succeeded(dropped_result(&format!("the program's output may have been incomplete {advice}")))
        } else if stdout.overflowed {
            Ending::Succeeded(dropped_result(&format!("the program printed over {} bytes", stdout.limit)))
        } else {
            Ending::Succeeded(stdout.bytes.clone().into())
        }
    }
}

/// How long a program's output is waited for, given the `time_left` to its attempt's timeout when it exited.
fn wait_after_exit(time_left: Option<Duration>) -> Duration {
    let longest = GRACE + FILTER_GRACE;
    match time_left {
        None => longest,
        // The attempt has not been stopped, so an outage may have put its timeout back. That leaves time to report.
        Some(Duration::ZERO) => GRACE + REPORT_MARGIN,
        Some(left) => (left - REPORT_MARGIN.min(left / 4)).clamp(SHORTEST_WAIT, longest),
    }
}

/// Some of even a short `wait` is kept for reading to the end, once processes in the background have been killed.
fn grace_within(wait: Duration) -> Duration {
    GRACE.min(wait * 3 / 4)
}

/// Reads `wanted` to its end, if that comes in time. The `other` is read meanwhile, so that it blocks no filter.
async fn wait_for_filters(wanted: &mut Tail, other: &mut Tail, family: &mut Family, stdin_inode: u64, until: Instant) {
    if wanted.has_ended {
        return;
    }
    // Again and again, since a loop in the background passes for a filter while it runs a pipeline.
    let kill_holders = async {
        loop {
            family.kill_all_but_filters(stdin_inode);
            sleep(LOOK_AGAIN_AFTER).await;
        }
    };
    let rest = async {
        tokio::select! {
            () = kill_holders => {}
            () = wanted.fill() => {}
            () = other.fill() => wanted.fill().await,
        }
    };
    let _ = timeout_at(until, rest).await;
}

/// How an attempt ends whose program did not exit with 0. The last line of its standard error may ask for an ending.
fn failure(status: ExitStatus, stderr: &[u8]) -> Ending {
    let stderr = String::from_utf8_lossy(stderr);
    let complaint = stderr.trim();
    let why = if complaint.is_empty() { status.to_string() } else { format!("{status}: {complaint}") };
    let last_line = complaint.lines().last().unwrap_or_default();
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
    has_ended: bool,
}

impl Tail {
    fn new(pipe: Receiver, limit: usize) -> Self {
        Self { pipe, bytes: Vec::new(), limit, overflowed: false, has_ended: false }
    }

    /// It may be interrupted, and called again.
    async fn fill(&mut self) {
        while !self.has_ended
            && let Ok(count) = self.pipe.read_buf(&mut self.bytes).await
        {
            let excess = self.bytes.len().saturating_sub(self.limit);
            self.bytes.drain(..excess);
            self.overflowed |= excess > 0;
            self.has_ended = count == 0;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn wait_ms(time_left_ms: u64) -> u128 {
        wait_after_exit(Some(Duration::from_millis(time_left_ms))).as_millis()
    }

    #[test]
    fn output_is_waited_for_until_shortly_before_the_timeout() {
        assert_eq!([600, 4_000, 10_000, 60_000].map(wait_ms), [450, 3_500, 9_500, 11_000]);
    }

    #[test]
    fn a_short_wait_leaves_time_to_kill_what_holds_the_output() {
        assert_eq!([800, 11_000].map(|ms| grace_within(Duration::from_millis(ms)).as_millis()), [600, 1_000]);
    }

    #[test]
    #[should_panic(expected = "a filter that ends within the timeout must be waited for")]
    fn known_issue_a_filter_that_ends_just_before_the_timeout_is_cut_short() {
        assert!(wait_ms(4_000) > 3_800, "a filter that ends within the timeout must be waited for");
    }
}
