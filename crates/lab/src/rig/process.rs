//! One child process.

use std::{
    fs::{self, File},
    os::{fd::OwnedFd, unix::process::CommandExt},
    path::Path,
    process::{Child, Command, ExitStatus, Stdio},
    sync::{Arc, Mutex},
};

use anyhow::{Context, Result};
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use rustix::process::{PidfdFlags, pidfd_open, pidfd_send_signal};

use super::sys;

/// The unit of times in /proc, on every Linux.
const TICKS_PER_SECOND: f64 = 100.0;

/// Killed when dropped.
pub struct Process {
    pub child: Child,
    /// It has been sent SIGSTOP, and no SIGCONT since, other than by a [`Suspender`].
    is_paused: Arc<Mutex<bool>>,
}

/// Stops and continues a process from another thread, without ending a pause that [`Process::signal`] began.
pub struct Suspender {
    pidfd: OwnedFd,
    is_paused: Arc<Mutex<bool>>,
}

impl Process {
    /// With `piped`, the caller gets its standard input and output. Everything else is appended to `log`.
    pub fn spawn(mut command: Command, log: &Path, piped: bool) -> Result<Self> {
        let log = File::options().create(true).append(true).open(log)?;
        match piped {
            true => command.stdin(Stdio::piped()).stdout(Stdio::piped()),
            false => command.stdin(Stdio::null()).stdout(log.try_clone()?),
        };
        // In a group of its own, so that Ctrl-C reaches only the lab, which then cleans up in order.
        sys::die_with_parent(command.stderr(log).env("NO_COLOR", "1").process_group(0));
        let child = command.spawn().with_context(|| format!("cannot start {:?}", command.get_program()))?;
        Ok(Self { child, is_paused: Arc::default() })
    }

    pub fn id(&self) -> u32 {
        self.child.id()
    }

    pub fn signal(&self, signal: Signal) -> Result<()> {
        let mut is_paused = self.is_paused.lock().expect("nothing panics under this lock");
        if matches!(signal, Signal::SIGSTOP | Signal::SIGCONT) {
            *is_paused = signal == Signal::SIGSTOP;
        }
        Ok(kill(Pid::from_raw(self.id() as i32), signal)?)
    }

    /// A descriptor that is readable once the process has ended. Unlike its number, it never comes to mean another.
    pub fn pidfd(&self) -> Result<OwnedFd> {
        Ok(pidfd_open(rustix::process::Pid::from_child(&self.child), PidfdFlags::empty())?)
    }

    pub fn suspender(&self) -> Result<Suspender> {
        Ok(Suspender { pidfd: self.pidfd()?, is_paused: self.is_paused.clone() })
    }

    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().expect("it is our child")
    }

    /// Whether the kernel shows every thread as stopped.
    pub fn is_stopped(&self) -> bool {
        let mut threads = fs::read_dir(format!("/proc/{}/task", self.id())).into_iter().flatten().flatten();
        threads.all(|thread| stat(&thread.path()).is_none_or(|fields| fields.starts_with('T')))
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

impl Suspender {
    /// Returns false if the process has gone.
    pub fn suspend(&self) -> bool {
        pidfd_send_signal(&self.pidfd, rustix::process::Signal::STOP).is_ok()
    }

    /// Returns false if the process has gone, or has to stay paused.
    pub fn resume(&self) -> bool {
        let is_paused = self.is_paused.lock().expect("nothing panics under this lock");
        !*is_paused && pidfd_send_signal(&self.pidfd, rustix::process::Signal::CONT).is_ok()
    }
}

/// The fields of `stat` that follow the program's name.
fn stat(folder: &Path) -> Option<String> {
    Some(fs::read_to_string(folder.join("stat")).ok()?.rsplit_once(") ")?.1.into())
}

pub fn cpu_seconds(process: u32) -> Option<f64> {
    let fields = stat(format!("/proc/{process}").as_ref())?;
    let ticks: Option<f64> = fields.split(' ').skip(11).take(2).map(|ticks| ticks.parse::<f64>().ok()).sum();
    Some(ticks? / TICKS_PER_SECOND)
}

/// What it has sent towards a disk. Files in memory do not count.
pub fn written_mib(process: u32) -> Option<f64> {
    let io = fs::read_to_string(format!("/proc/{process}/io")).ok()?;
    let bytes: f64 = io.lines().find_map(|line| line.strip_prefix("write_bytes: "))?.parse().ok()?;
    Some(bytes / f64::from(1 << 20))
}

/// Resident memory, now and at its peak.
pub fn memory_mib(process: u32) -> Option<(f64, f64)> {
    let status = fs::read_to_string(format!("/proc/{process}/status")).ok()?;
    let mib = |name| Some(status.split_once(name)?.1.split_whitespace().next()?.parse::<f64>().ok()? / 1024.0);
    mib("VmRSS:").zip(mib("VmHWM:"))
}

/// The end of a log, for an error message.
pub fn last_words(log: &Path) -> String {
    let text = fs::read(log).unwrap_or_default();
    let text = String::from_utf8_lossy(&text[text.len().saturating_sub(2000)..]);
    let lines: Vec<_> = text.lines().filter(|line| !line.trim().is_empty()).collect();
    lines[lines.len().saturating_sub(5)..].join(" | ")
}
