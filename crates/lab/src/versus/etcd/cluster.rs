//! An etcd cluster on loopback, which dies with this process.

use std::{
    env,
    net::{Ipv4Addr, TcpListener},
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

use anyhow::{Context, Result, bail};
use nix::sys::signal::Signal;
use tokio::time::{sleep, timeout};

use super::api::Member;
use crate::{
    clock::{self, Micros, SECOND},
    rig::{
        layout::DATA_FOLDER,
        process::{Process, cpu_seconds, last_words},
    },
    workload::Action,
};

const READY_WITHIN: Micros = 60 * SECOND;
const ANSWER_WITHIN: Duration = Duration::from_secs(1);

/// Given as variables, because a version that lacks one ignores it, where an unknown flag would stop it.
const SETTINGS: [(&str, &str); 6] = [
    // Memory is plentiful, so collect garbage less often.
    ("GOGC", "400"),
    ("ETCD_QUOTA_BACKEND_BYTES", "8589934592"),
    // The better of the defaults that different versions have.
    ("ETCD_SNAPSHOT_COUNT", "100000"),
    ("ETCD_PRE_VOTE", "true"),
    // Otherwise it spends time on a warning for each slow request.
    ("ETCD_LOGGER", "zap"),
    ("ETCD_LOG_LEVEL", "error"),
];

/// What differs from etcd's defaults. The lab's own environment has the last word.
pub fn settings() -> impl Iterator<Item = (&'static str, String)> {
    SETTINGS.into_iter().map(|(name, value)| (name, env::var(name).unwrap_or_else(|_| value.into())))
}

pub struct Cluster {
    pub urls: Vec<String>,
    members: Vec<Member>,
    processes: Vec<(Process, PathBuf)>,
    victim: Option<usize>,
}

impl Cluster {
    /// Returns once every member answers a linearizable read.
    pub async fn start(program: &Path, size: u32, folder: &Path) -> Result<Self> {
        // An address of its own, so that the ports are still free when the members come to take them.
        let address = Ipv4Addr::new(127, rand::random_range(1..255), 255, rand::random_range(1..255));
        let mut free = (10_000..30_000).filter(|&port| TcpListener::bind((address, port)).is_ok());
        let mut urls =
            || Vec::from_iter(free.by_ref().take(size as usize).map(|port| format!("http://{address}:{port}")));
        let (urls, peer_urls) = (urls(), urls());
        let names: Vec<_> = (1..=size).map(|number| format!("member-{number}")).collect();
        let peers: Vec<_> = names.iter().zip(&peer_urls).map(|(name, url)| format!("{name}={url}")).collect();

        let mut processes = Vec::new();
        for ((name, url), peer_url) in names.iter().zip(&urls).zip(&peer_urls) {
            let mut command = Command::new(program);
            command.envs(settings()).args(["--name", name, "--initial-cluster", &peers.join(",")]);
            command.args(["--listen-client-urls", url, "--advertise-client-urls", url]);
            command.args(["--listen-peer-urls", peer_url, "--initial-advertise-peer-urls", peer_url]);
            command.arg("--data-dir").arg(folder.join(DATA_FOLDER).join(name));
            let log = folder.join(name).with_extension("log");
            processes.push((Process::spawn(command, &log, false)?, log));
        }
        let members = urls.iter().map(|url| Member::new(url)).collect::<Result<_, _>>()?;
        let mut cluster = Self { urls, members, processes, victim: None };
        let deadline = clock::now() + READY_WITHIN;
        for member in cluster.members.clone() {
            while !matches!(timeout(ANSWER_WITHIN, member.page_after("")).await, Ok(Ok(_))) {
                cluster.wait_a_little(deadline).await.context("etcd did not form a cluster")?;
            }
        }
        Ok(cluster)
    }

    async fn wait_a_little(&mut self, deadline: Micros) -> Result<()> {
        self.ensure_none_crashed()?;
        if clock::now() >= deadline {
            bail!("gave up after {} s; see the members' logs", READY_WITHIN / SECOND);
        }
        sleep(Duration::from_millis(20)).await;
        Ok(())
    }

    pub fn ensure_none_crashed(&mut self) -> Result<()> {
        for (index, (process, log)) in self.processes.iter_mut().enumerate() {
            if let Some(status) = process.exit_status().filter(|_| self.victim != Some(index)) {
                bail!("an etcd member ended with {status}: {}", last_words(log));
            }
        }
        Ok(())
    }

    pub async fn leader(&mut self) -> Result<usize> {
        let deadline = clock::now() + READY_WITHIN;
        loop {
            for (index, member) in self.members.iter().enumerate() {
                if matches!(timeout(ANSWER_WITHIN, member.leads()).await, Ok(Ok(true))) {
                    return Ok(index);
                }
            }
            self.wait_a_little(deadline).await.context("etcd has no leader")?;
        }
    }

    /// Pauses or kills the leader for good, and returns when it did.
    pub async fn hit_leader(&mut self, action: Action) -> Result<Micros> {
        let signal = match action {
            Action::Pause => Signal::SIGSTOP,
            Action::Kill => Signal::SIGKILL,
            _ => bail!("etcd can only be paused or killed"),
        };
        let (leader, at) = (self.leader().await?, clock::now());
        self.processes[leader].0.signal(signal)?;
        self.victim = Some(leader);
        Ok(at)
    }

    pub fn survivor(&self) -> Member {
        self.members[self.victim.map_or(0, |victim| (victim + 1) % self.members.len())].clone()
    }

    pub fn cpu_seconds(&self) -> f64 {
        self.processes.iter().filter_map(|(process, _)| cpu_seconds(process.id())).sum()
    }
}
