//! A `gavel dev` cluster, and ways to look at it and to break it.

use std::{fs, path::PathBuf, process::Command, sync::LazyLock, thread::available_parallelism, time::Duration};

use gavel_sdk::{
    Admin, Client, Connection, Credentials, JobSpec, Options, TransactionSpec, TransactionState, TransactionWait,
    proto::{Role, Status},
};
use nix::sys::signal::Signal;
use serde::Deserialize;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::{
    Http, PATIENCE, Process, Run, Site, connect_only_to, gavel, is_running, run, send_signal, until, until_some,
};

/// Some tests check promised times, so each cluster gets a fair share of the machine.
static TURNS: LazyLock<Semaphore> =
    LazyLock::new(|| Semaphore::new(available_parallelism().map_or(1, |cores| cores.get().div_ceil(4))));

pub async fn take_turn() -> SemaphorePermit<'static> {
    TURNS.acquire().await.unwrap()
}

/// Server options that make snapshots and compaction frequent.
pub const SMALL_LOG: &str = "--snapshot-every-mib 1 --log-mib 1";

/// An entry of `cluster.json`.
#[derive(Clone, Debug, Deserialize)]
pub struct Node {
    pub kind: String,
    pub name: String,
    pub pid: i32,
    pub http: Option<String>,
    pub data: Option<PathBuf>,
    pub argv: Vec<String>,
}

#[derive(Deserialize)]
struct Listing {
    nodes: Vec<Node>,
}

pub struct Cluster {
    pub nodes: Vec<Node>,
    pub dev: Process,
    restarted: Vec<Process>,
    options: String,
    pub site: Site,
    _turn: SemaphorePermit<'static>,
}

impl Cluster {
    /// Takes the options of `gavel dev`, other than the directory and the port.
    pub async fn start(options: &str) -> Self {
        let (turn, site) = (take_turn().await, Site::claim());
        let (dev, nodes) = start_dev(&site, options).await;
        Self { nodes, dev, restarted: Vec::new(), options: options.into(), site, _turn: turn }
    }

    /// For a test that counts on its leader or its majority, and is not about noticing a silence. A pause of the machine
    /// then costs neither. A replica that is killed is still replaced at once, since its connections close.
    pub async fn start_steady(options: &str) -> Self {
        let separator = if options.contains(" -- ") { "" } else { " --" };
        Self::start(&format!("{options}{separator} --failure-timeout 1s")).await
    }

    /// Ends `gavel dev` with this signal, and waits until every node is gone.
    pub async fn stop(&mut self, signal: Signal) {
        self.dev.signal(signal);
        self.restarted.clear();
        self.dev.exit().await;
        until("every node is gone", async || !self.nodes.iter().any(|node| is_running(node.pid))).await;
    }

    /// Runs `gavel dev` again, on the same directory.
    pub async fn start_again(&mut self) {
        (self.dev, self.nodes) = start_dev(&self.site, &self.options).await;
    }

    pub fn node(&self, name: &str) -> &Node {
        self.nodes.iter().find(|node| node.name == name).unwrap()
    }

    pub fn data(&self, name: &str) -> PathBuf {
        self.node(name).data.clone().unwrap()
    }

    pub fn replicas(&self) -> Vec<String> {
        self.nodes.iter().filter(|node| node.kind == "replica").map(|node| node.name.clone()).collect()
    }

    pub fn endpoints(&self) -> Vec<String> {
        self.replicas().iter().map(|name| self.http(name).0).collect()
    }

    pub fn http(&self, name: &str) -> Http {
        Http(self.node(name).http.clone().unwrap())
    }

    fn is_secure(&self) -> bool {
        self.options.contains("--secure")
    }

    /// An admin's, if it needs any.
    pub fn credentials(&self) -> Credentials {
        if !self.is_secure() {
            return Credentials::default();
        }
        let trusting = Credentials::trusting(self.site.path("dev/authority/ca.pem")).unwrap();
        trusting.token_file(self.site.path("dev/tokens/admin")).unwrap()
    }

    pub fn admin(&self, name: &str) -> Admin {
        Admin::with_credentials(&self.http(name).0, PATIENCE, &self.credentials()).unwrap()
    }

    pub fn connect(&self) -> Connection {
        Connection::with_options(Options { credentials: self.credentials(), ..Options::new(self.endpoints()) }).unwrap()
    }

    pub fn client(&self) -> Client {
        Client::new(self.connect())
    }

    /// A client that talks to this replica alone.
    pub fn client_of(&self, name: &str) -> Client {
        Client::new(connect_only_to([self.http(name).0]))
    }

    /// A `gavel` command that is pointed at this cluster.
    pub fn command<'a>(&self, arguments: impl IntoIterator<Item = &'a str>) -> Command {
        let mut command = gavel(arguments);
        command.env("GAVEL_ENDPOINTS", self.endpoints().join(","));
        if self.is_secure() {
            let files = [("AUTHORITY", "authority"), ("CA_FILE", "authority/ca.pem"), ("TOKEN_FILE", "tokens/admin")];
            command.envs(files.map(|(name, file)| (format!("GAVEL_{name}"), self.site.path("dev").join(file))));
        }
        command
    }

    /// Runs a `gavel` command whose arguments have no spaces in them.
    pub async fn cli(&self, line: &str) -> Run {
        run(self.command(line.split_whitespace())).await
    }

    /// Submits a transaction that must commit, and waits until it is applied.
    pub async fn commit(&self, spec: TransactionSpec) {
        let outcome = self.client().submit_transaction(spec, TransactionWait::Applied).await.unwrap();
        assert!(outcome.state() == TransactionState::Committed && outcome.applied, "{outcome:?}");
    }

    /// The count of the item "sku", and how much of it is reserved.
    pub async fn stock(&self, shard: usize) -> (u64, u64) {
        let level = self.http(&format!("shard-{shard}")).get("/stock/sku").await.with_status(200);
        (level["count"].as_u64().unwrap(), level["reserved"].as_u64().unwrap())
    }

    /// Absent if the replica is dead or paused.
    pub async fn status(&self, name: &str) -> Option<Status> {
        Admin::with_credentials(&self.http(name).0, Duration::from_millis(500), &self.credentials())
            .unwrap()
            .status()
            .await
            .ok()
    }

    pub async fn until_status(&self, name: &str, what: &str, condition: impl Fn(&Status) -> bool) -> Status {
        until_some(&format!("{name} {what}"), async || self.status(name).await.filter(&condition)).await
    }

    pub async fn until_serving(&self, name: &str) -> Status {
        self.until_status(name, "takes writes", |status| status.unavailable.is_none()).await
    }

    /// Waits for a leader that takes writes. Returns it and the other replicas.
    pub async fn roles(&self) -> (String, Vec<String>) {
        let leads = |status: Status| status.role() == Role::Leader && status.unavailable.is_none();
        until_some("there is a leader", async || {
            for name in self.replicas() {
                if self.status(&name).await.is_some_and(leads) {
                    return Some((name.clone(), self.replicas().into_iter().filter(|other| *other != name).collect()));
                }
            }
            None
        })
        .await
    }

    /// Waits until every replica serves, and holds the same state and keys.
    pub async fn until_converged(&self) {
        until("the replicas agree", async || {
            let mut audits = Vec::new();
            for name in self.replicas() {
                self.until_serving(&name).await;
                audits.push(self.admin(&name).audit().await.ok());
            }
            audits.iter().all(|audit| audit.is_some() && *audit == audits[0])
        })
        .await;
    }

    /// Writes until these replicas' logs have dropped the entry at `index`. They must run with [`SMALL_LOG`].
    pub async fn compact_past(&self, index: u64, replicas: &[&str]) {
        let client = self.client();
        for name in replicas {
            until("the log is compacted", async || {
                let filler = client.enqueue(JobSpec::new("filler", vec![b'x'; 900_000])).await.unwrap();
                client.cancel_job(&filler.key).await.unwrap();
                self.status(name).await.is_some_and(|status| status.first_index > index + 1)
            })
            .await;
        }
    }

    pub fn signal(&self, name: &str, signal: Signal) {
        send_signal(self.node(name).pid, signal);
    }

    pub async fn until_gone(&self, name: &str) {
        until(&format!("{name} is gone"), async || !is_running(self.node(name).pid)).await;
    }

    pub async fn kill(&self, name: &str) {
        self.signal(name, Signal::SIGKILL);
        self.until_gone(name).await;
    }

    /// The node's `argv`, with more options.
    pub fn argv(&self, name: &str, more: &[&str]) -> Command {
        gavel(self.node(name).argv[1..].iter().map(String::as_str).chain(more.iter().copied()))
    }

    pub fn restart(&mut self, name: &str) {
        self.restart_with(name, &[]);
    }

    pub fn restart_with(&mut self, name: &str, more: &[&str]) {
        let process = Process::start(self.argv(name, more), self.site.path(&format!("dev/logs/{name}.log")));
        self.nodes.iter_mut().find(|node| node.name == name).unwrap().pid = process.pid();
        self.restarted.push(process);
    }

    /// Does to a dead replica what restarting its machine would.
    pub fn lose_witness(&self, name: &str) {
        fs::remove_file(self.site.path(&format!("dev/witnesses/{name}"))).unwrap();
    }

    pub fn wipe(&self, name: &str) {
        fs::remove_dir_all(self.data(name)).unwrap();
    }

    /// Copies a dead node's disk, for [`Cluster::roll_back`].
    pub fn back_up(&self, name: &str) {
        let copied = Command::new("cp").arg("-a").arg(self.data(name)).arg(self.site.path(name)).status();
        assert!(copied.unwrap().success());
    }

    pub fn roll_back(&self, name: &str) {
        self.wipe(name);
        fs::rename(self.site.path(name), self.data(name)).unwrap();
    }
}

async fn start_dev(site: &Site, options: &str) -> (Process, Vec<Node>) {
    let mut command = gavel(["dev", "--dir", "dev", "--port", &site.first_port.to_string()]);
    command.args(options.split_whitespace()).current_dir(site.path(""));
    let log = site.path("dev.log");
    fs::write(&log, "").unwrap();
    let mut dev = Process::start(command, log);
    until("gavel dev is up", async || {
        assert!(!dev.has_exited(), "gavel dev failed: {}", dev.output());
        dev.output().contains("Ctrl-C")
    })
    .await;
    let listing: Listing = serde_json::from_slice(&fs::read(site.path("dev/cluster.json")).unwrap()).unwrap();
    (dev, listing.nodes)
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if !self.dev.has_exited() {
            self.dev.signal(Signal::SIGKILL);
        }
        self.restarted.clear();
        // The directory and the ports are given back only when nothing uses them.
        let started = std::time::Instant::now();
        while self.nodes.iter().any(|node| is_running(node.pid)) && started.elapsed() < PATIENCE {
            std::thread::sleep(Duration::from_millis(5));
        }
    }
}
