//! `slow_disk`: each sync of a process waits 50 ms before the kernel carries it out.

use std::{
    collections::VecDeque,
    os::fd::OwnedFd,
    path::Path,
    process::Command,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
        mpsc,
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    io::retry_on_intr,
};

use super::seccomp::{HeldSync, SyncListener};
use crate::rig::process::Process;

const DELAY: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Disk(Arc<State>);

#[derive(Default)]
struct State {
    is_slow: AtomicBool,
    delayed_syncs: AtomicU64,
}

impl Disk {
    /// Each process gets a thread that starts it, and then sees to its syncs until it ends.
    pub fn spawn(&self, command: Command, log: &Path, piped: bool) -> Result<Process> {
        let state = self.0.clone();
        let log = log.to_owned();
        let (sender, started) = mpsc::sync_channel(1);
        thread::spawn(move || match spawn_with_listener(command, &log, piped) {
            Ok((process, listener, pidfd)) => {
                let _ = sender.send(Ok(process));
                release_syncs(&listener, &pidfd, &state);
            }
            Err(error) => _ = sender.send(Err(error)),
        });
        started.recv()?
    }

    pub fn begin(&mut self) -> Result<()> {
        let was_slow = self.0.is_slow.swap(true, Relaxed);
        ensure!(!was_slow, "its disk is slow already");
        self.0.delayed_syncs.store(0, Relaxed);
        Ok(())
    }

    pub fn end(&mut self) -> Result<String> {
        self.0.is_slow.store(false, Relaxed);
        let delayed = self.0.delayed_syncs.load(Relaxed);
        ensure!(delayed > 0, "it made no sync that could be delayed");
        Ok(format!("{delayed} syncs were delayed"))
    }
}

fn spawn_with_listener(command: Command, log: &Path, piped: bool) -> Result<(Process, SyncListener, OwnedFd)> {
    let listener = SyncListener::install()?;
    let process = Process::spawn(command, log, piped)?;
    let pidfd = process.pidfd()?;
    Ok((process, listener, pidfd))
}

/// Returns when the process has ended.
fn release_syncs(listener: &SyncListener, pidfd: &OwnedFd, state: &State) {
    super::raise_thread_priority();
    // In the order in which they fall due. There is one at most for each thread of the process.
    let mut held: VecDeque<(Instant, HeldSync)> = VecDeque::new();
    loop {
        let wait = held.front().map(|(due, _)| due.saturating_duration_since(Instant::now()));
        let timeout = wait.map(|wait| Timespec::try_from(wait).expect("it is short"));
        let mut watched = [PollFd::new(listener, PollFlags::IN), PollFd::new(pidfd, PollFlags::IN)];
        retry_on_intr(|| poll(&mut watched, timeout.as_ref())).expect("both descriptors are open");
        let [has_sync, has_ended] = watched.map(|it| it.revents().contains(PollFlags::IN));
        if has_ended {
            return;
        }
        if has_sync && let Some(sync) = listener.receive() {
            if state.is_slow.load(Relaxed) {
                state.delayed_syncs.fetch_add(1, Relaxed);
                held.push_back((Instant::now() + DELAY, sync));
            } else {
                listener.release(sync);
            }
        }
        while let Some((_, sync)) = held.pop_front_if(|(due, _)| *due <= Instant::now()) {
            listener.release(sync);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long a program takes to make ten syncs of each kind, on a file system where they cost nothing.
    fn time_twenty_syncs(disk: &Disk) -> Duration {
        let file = tempfile::NamedTempFile::new_in("/dev/shm").unwrap();
        let began = Instant::now();
        for kind in [&[][..], &["--data"]] {
            let mut command = Command::new("sync");
            command.args(kind).args([file.path(); 10]);
            let mut process = disk.spawn(command, "/dev/null".as_ref(), false).unwrap();
            assert!(process.child.wait().unwrap().success());
        }
        began.elapsed()
    }

    #[test]
    fn each_sync_takes_50_ms_longer_until_the_fault_ends() {
        let mut disk = Disk::default();
        disk.begin().unwrap();
        assert!(time_twenty_syncs(&disk) >= Duration::from_secs(1));
        assert_eq!(disk.end().unwrap(), "20 syncs were delayed");
        assert!(time_twenty_syncs(&disk) < Duration::from_secs(1));
    }

    #[test]
    fn a_fault_that_delayed_nothing_is_an_error() {
        let mut disk = Disk::default();
        disk.begin().unwrap();
        assert!(disk.end().is_err());
    }
}
