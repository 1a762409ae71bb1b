//! Runs the `gavel` binary.

use std::{
    ffi::OsStr,
    fs::{self, File},
    path::PathBuf,
    process::{Child, Command, ExitStatus, Stdio},
    time::{Duration, Instant},
};

use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use serde_json::Value;

use super::{PATIENCE, assert_mentions, until_some};

/// A command that cannot outlive the test's thread.
pub fn gavel(arguments: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_gavel"));
    command.args(arguments).stdin(Stdio::null());
    for name in ["ENDPOINTS", "CLUSTER", "AUTHORITY", "CERTS", "CA_FILE", "TOKEN_FILE", "TOKEN"] {
        command.env_remove(format!("GAVEL_{name}"));
    }
    command.env("GAVEL_DIE_WITH_PARENT", std::process::id().to_string());
    command
}

/// Runs a command to its end.
pub async fn run(command: Command) -> Run {
    run_within(PATIENCE, command).await
}

/// For one that computes for many seconds.
pub async fn run_within(limit: Duration, command: Command) -> Run {
    let started = Instant::now();
    let mut command = tokio::process::Command::from(command);
    let output = tokio::time::timeout(limit, command.kill_on_drop(true).output()).await;
    let output = output.unwrap_or_else(|_| panic!("{command:?} did not end")).unwrap();
    let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    Run { code: output.status.code(), stdout, stderr, took: started.elapsed() }
}

#[derive(Debug)]
pub struct Run {
    pub code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
    pub took: Duration,
}

impl Run {
    #[track_caller]
    pub fn exits(self, code: i32) -> Self {
        assert_eq!(self.code, Some(code), "{self:#?}");
        self
    }

    #[track_caller]
    pub fn complains(self, code: i32, words: &[&str]) {
        assert_mentions(&self.exits(code).stderr, words);
    }

    /// What a quarantined shard has asked to be given after `--accept-data-loss`.
    #[track_caller]
    pub fn loss_word(self) -> String {
        let stderr = self.exits(1).stderr;
        let (_, rest) = stderr.rsplit_once("--accept-data-loss ").unwrap_or_else(|| panic!("no word in {stderr}"));
        rest.split_whitespace().next().unwrap().into()
    }

    #[track_caller]
    pub fn json(&self) -> Value {
        serde_json::from_str(&self.stdout).unwrap_or_else(|_| panic!("not JSON: {self:#?}"))
    }
}

/// A process in the background, which is killed when dropped.
pub struct Process {
    child: Child,
    log: PathBuf,
}

impl Process {
    pub fn start(mut command: Command, log: PathBuf) -> Self {
        let file = File::options().create(true).append(true).open(&log).unwrap();
        Self { child: command.stdout(file.try_clone().unwrap()).stderr(file).spawn().unwrap(), log }
    }

    pub fn pid(&self) -> i32 {
        self.child.id().cast_signed()
    }

    pub fn signal(&self, signal: Signal) {
        send_signal(self.pid(), signal);
    }

    pub fn output(&self) -> String {
        fs::read_to_string(&self.log).unwrap()
    }

    pub fn has_exited(&mut self) -> bool {
        self.child.try_wait().unwrap().is_some()
    }

    pub async fn exit(&mut self) -> ExitStatus {
        until_some("the process exits", async || self.child.try_wait().unwrap()).await
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// A pause has begun when this returns. `kill` only wakes one thread, and the rest run on until that one gets a core.
pub fn send_signal(pid: i32, signal: Signal) {
    kill(Pid::from_raw(pid), signal).unwrap();
    let is_stopped = |thread: fs::DirEntry| {
        fs::read_to_string(thread.path().join("status")).is_ok_and(|status| status.contains("State:\tT"))
    };
    let threads = || fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let started = Instant::now();
    while signal == Signal::SIGSTOP && is_running(pid) && !threads().any(is_stopped) {
        assert!(started.elapsed() < PATIENCE, "process {pid} does not stop");
        std::thread::sleep(Duration::from_micros(100));
    }
}

/// False once all its threads are gone, and so its files closed, even if nobody has reaped it.
pub fn is_running(pid: i32) -> bool {
    let status = fs::read_to_string(format!("/proc/{pid}/status"));
    status.is_ok_and(|status| !(status.contains("State:\tZ") && status.contains("Threads:\t1\n")))
}
