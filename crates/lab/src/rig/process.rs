//! One child process.

use std::{
    fs::{self, File},
    os::unix::process::CommandExt,
    path::Path,
    process::{Child, Command, ExitStatus, Stdio},
};

use anyhow::{Context, Result};
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};

use super::sys;

/// The unit of times in /proc, on every Linux.
const TICKS_PER_SECOND: f64 = 100.0;

/// Killed when dropped.
pub struct Process(pub Child);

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
        Ok(Self(command.spawn().with_context(|| format!("cannot start {:?}", command.get_program()))?))
    }

    pub fn id(&self) -> u32 {
        self.0.id()
    }

    pub fn signal(&self, signal: Signal) -> Result<()> {
        Ok(kill(Pid::from_raw(self.id() as i32), signal)?)
    }

    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        self.0.try_wait().expect("it is our child")
    }

    /// Whether the kernel shows every thread as stopped.
    pub fn is_stopped(&self) -> bool {
        let mut threads = fs::read_dir(format!("/proc/{}/task", self.id())).into_iter().flatten().flatten();
        threads.all(|thread| stat(&thread.path()).is_none_or(|fields| fields.starts_with('T')))
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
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
