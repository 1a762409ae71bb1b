//! Starts nodes, notices when they die, and stops them. It never restarts one.

use std::{
    fmt,
    fs::{self, File},
    path::PathBuf,
    process::{ExitStatus, Stdio},
    time::Duration,
};

use anyhow::Context;
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use tokio::{
    process::{Child, Command},
    time::{Instant, sleep, timeout_at},
};

use super::plan::{Kind, Node};
use crate::process::PARENT_VARIABLE;

const LOOK_EVERY: Duration = Duration::from_millis(20);
/// For each kind of node. Killing one that takes longer loses nothing.
const STOP_WITHIN: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub struct Supervisor {
    running: Vec<Running>,
}

struct Running {
    kind: Kind,
    name: String,
    log: PathBuf,
    child: Child,
}

impl Running {
    fn signal(&self, signal: Signal) {
        // A child has an id only until it is reaped, so this cannot hit a stranger.
        if let Some(id) = self.child.id() {
            let _ = kill(Pid::from_raw(id.cast_signed()), signal);
        }
    }
}

pub struct Death {
    pub kind: Kind,
    pub name: String,
    status: ExitStatus,
    log: PathBuf,
}

impl fmt::Display for Death {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} has stopped ({}); its log is {}", self.name, self.status, self.log.display())?;
        if self.status.code().is_some_and(|code| code != 0) {
            let log = fs::read_to_string(&self.log).unwrap_or_default();
            if let Some(error) = log.lines().rev().find_map(|line| line.strip_prefix("error: ")) {
                write!(f, ", and it said: {error}")?;
            }
        }
        Ok(())
    }
}

impl Supervisor {
    /// Returns the process id.
    pub fn start(&mut self, node: &Node, log: PathBuf) -> anyhow::Result<u32> {
        let file = File::options().create(true).append(true).open(&log);
        let file = file.with_context(|| format!("cannot write {}", log.display()))?;
        let mut command = Command::new(&node.argv[0]);
        // The shell may hold those of another cluster, as the last `gavel dev --secure` suggested.
        for credential in ["GAVEL_CA_FILE", "GAVEL_TOKEN_FILE", "GAVEL_TOKEN"] {
            command.env_remove(credential);
        }
        let child = command
            .args(&node.argv[1..])
            .env(PARENT_VARIABLE, std::process::id().to_string())
            // Out of the terminal's reach, so that Ctrl-C stops the nodes in order.
            .process_group(0)
            .stdin(Stdio::null())
            .stdout(file.try_clone()?)
            .stderr(file)
            .spawn()
            .with_context(|| format!("cannot start {}", node.name))?;
        let id = child.id().expect("it has not been waited for");
        self.running.push(Running { kind: node.kind, name: node.name.clone(), log, child });
        Ok(id)
    }

    /// Nothing is missed if the future is dropped.
    pub async fn next_death(&mut self) -> Death {
        loop {
            for index in 0..self.running.len() {
                if let Ok(Some(status)) = self.running[index].child.try_wait() {
                    let Running { kind, name, log, .. } = self.running.remove(index);
                    return Death { kind, name, status, log };
                }
            }
            sleep(LOOK_EVERY).await;
        }
    }

    /// The replicas go last, so that the others can take their leave.
    pub async fn stop_all(mut self) {
        self.running.iter().for_each(|node| node.signal(Signal::SIGCONT));
        for kind in [Kind::Worker, Kind::Shard, Kind::Gateway, Kind::Replica] {
            let nodes: Vec<_> = self.running.extract_if(.., |node| node.kind == kind).collect();
            nodes.iter().for_each(|node| node.signal(Signal::SIGTERM));
            let deadline = Instant::now() + STOP_WITHIN;
            for mut node in nodes {
                if timeout_at(deadline, node.child.wait()).await.is_err() {
                    let _ = node.child.kill().await;
                }
            }
        }
    }
}
