//! Where each node lives: its address, its files and its command line.

use std::{
    collections::BTreeSet,
    env, fs,
    net::{Ipv4Addr, SocketAddrV4, TcpListener},
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, ensure};
use gavel_trust::token::Role;
use nix::sys::statvfs::statvfs;

use super::{files, slow::OutgoingPackets, wan};
use crate::{
    clock,
    history::{HISTORY_FOLDER, WORKLOAD_FILE},
    keyring::Keyring,
    workload::{Kind, Node, Workload},
};

pub const DATA_FOLDER: &str = "data";
pub const LOGS_FOLDER: &str = "logs";
const SHARED_MEMORY: &str = "/dev/shm";
/// More are each too small to gain by them, and would stall for milliseconds whenever they took another.
const MOST_PROCESSES_WITH_HUGE_PAGES: u32 = 100;
/// Generous sizes in a history: of a key's calls and final read, and of all that concerns one part or one attempt.
const HISTORY_BYTES_PER_KEY: f64 = 100.0;
const HISTORY_BYTES_PER_PART: f64 = 150.0;

/// The server's binary: the one that `--gavel` names, or else the one beside this program.
pub fn gavel_program(chosen: Option<PathBuf>) -> Result<PathBuf> {
    Ok(chosen.unwrap_or(env::current_exe()?.with_file_name("gavel")))
}

/// For one of the `processes` that a workload has of shards, of workers or of clients.
pub fn tune_allocator(command: &mut Command, processes: u32) {
    if processes > MOST_PROCESSES_WITH_HUGE_PAGES {
        command.env("MIMALLOC_ALLOW_THP", "0");
    } else {
        // As a replica does. Each huge page that was given back would stall the process when it is next needed.
        command.env("MIMALLOC_PURGE_DELAY", "300000");
    }
}

/// On the replicas' disk, writing the histories back would delay their syncs.
fn history_fits_in_memory(workload: &Workload) -> Result<bool> {
    let memory = statvfs(SHARED_MEMORY).with_context(|| format!("cannot use {SHARED_MEMORY}"))?;
    let Workload { cluster, transactions, keys, .. } = workload;
    let operations = workload.expected_operations() + cluster.preloaded_keys as f64;
    let calls_each = 1.0 + transactions.with_job + keys.repeat + keys.status_reads;
    let parts_each = transactions.shards_each.mean() + transactions.with_job;
    let bytes = operations * (calls_each * HISTORY_BYTES_PER_KEY + parts_each * HISTORY_BYTES_PER_PART);
    // Half is left, since the witnesses must never run out of room.
    Ok(2.0 * bytes < memory.blocks_available() as f64 * memory.fragment_size() as f64)
}

pub struct Layout {
    pub workload: Workload,
    pub out: PathBuf,
    /// A folder in memory, for the witnesses and perhaps the histories.
    pub scratch: PathBuf,
    /// Where the histories are until the run ends.
    pub history: PathBuf,
    gavel: PathBuf,
    next_gavel: PathBuf,
    /// The replicas and gateways that run it.
    pub upgraded: BTreeSet<Node>,
    lab: PathBuf,
    cluster: String,
    /// Each run has its own 127.N.0.0/16, so that several can share a machine. One with zones has a namespace instead.
    network: u8,
    /// For the API; the next one up is for other replicas. Both are below the ports that the kernel hands out.
    port: u16,
}

impl Layout {
    pub fn new(workload: Workload, out: &Path, gavel: Option<PathBuf>, next_gavel: Option<PathBuf>) -> Result<Self> {
        let (lab, gavel) = (env::current_exe()?, gavel_program(gavel)?);
        ensure!(gavel.is_file(), "there is no {}; build the whole workspace, or pass --gavel", gavel.display());
        let needs_next = workload.fault.iter().any(|fault| fault.binary.is_some());
        ensure!(!needs_next || next_gavel.as_deref().is_some_and(Path::is_file), "this workload needs --next-gavel");
        let next_gavel = next_gavel.unwrap_or_else(|| gavel.clone());
        let is_free = |network, port| TcpListener::bind((Ipv4Addr::new(127, network, 0, 1), port)).is_ok();
        let (network, port) = (0..100)
            .map(|_| (rand::random_range(1..255), rand::random_range(10_000..30_000)))
            .find(|&(network, port)| is_free(network, port) && is_free(network, port + 1))
            .context("cannot listen on any loopback address")?;
        let cluster = format!("lab-{:016x}", rand::random::<u64>());
        let (out, scratch) = (fs::canonicalize(out)?, Path::new(SHARED_MEMORY).join(format!("gavel-{cluster}")));
        let history = if history_fits_in_memory(&workload)? { &scratch } else { &out }.join(HISTORY_FOLDER);
        Ok(Self {
            workload,
            out,
            scratch,
            history,
            gavel,
            next_gavel,
            upgraded: BTreeSet::new(),
            lab,
            cluster,
            network,
            port,
        })
    }

    /// Brings the histories into the run's directory.
    pub fn keep_history(&self) -> Result<()> {
        let kept = self.out.join(HISTORY_FOLDER);
        if self.history == kept { Ok(()) } else { files::move_files(&self.history, &kept) }
    }

    pub fn nodes(&self, kind: Kind) -> impl Iterator<Item = Node> + use<> {
        (0..self.workload.processes(kind)).map(move |index| Node { kind, index })
    }

    /// Every process has an address of its own, which is what lets the firewall tell them apart.
    pub fn address(&self, node: Node) -> Ipv4Addr {
        let block: u32 = match node.kind {
            Kind::Replica => 0,
            Kind::Client => 1,
            Kind::Gateway => 7,
            Kind::Shard => 8,
            Kind::Worker => 128,
        };
        let network = self.workload.zone_number(node).map_or(Ipv4Addr::new(127, self.network, 0, 0), wan::block_of);
        Ipv4Addr::from_bits(network.to_bits() + (block << 8) + node.index + 1)
    }

    /// All but its answers to the lab's own status calls. They are matched on input, so that the sender is told nothing.
    pub fn outgoing_packets(&self, node: Node) -> OutgoingPackets {
        let matches = vec![format!("ip saddr {} ip daddr != 127.0.0.1", self.address(node))];
        OutgoingPackets { table: format!("link_{}_{}", node.kind, node.index), hook: "input", matches }
    }

    pub fn endpoints(&self) -> Vec<String> {
        self.nodes(Kind::Replica).map(|replica| self.endpoint(replica)).collect()
    }

    pub fn gateway_endpoints(&self) -> Vec<String> {
        self.nodes(Kind::Gateway).map(|gateway| self.endpoint(gateway)).collect()
    }

    fn endpoint(&self, node: Node) -> String {
        SocketAddrV4::new(self.address(node), self.port).to_string()
    }

    /// The folder that stands for a node's disk, and is a mount point if a fault needs that.
    pub fn disk(&self, node: Node) -> PathBuf {
        self.out.join(DATA_FOLDER).join(node.to_string())
    }

    pub fn data(&self, node: Node) -> PathBuf {
        self.disk(node).join("data")
    }

    pub fn witness(&self, replica: Node) -> PathBuf {
        self.witness_disk(replica).as_ref().unwrap_or(&self.scratch).join(replica.to_string())
    }

    /// The mount point of a lasting witness's device.
    pub fn witness_disk(&self, replica: Node) -> Option<PathBuf> {
        self.workload.cluster.lasting_witness.then(|| self.out.join(DATA_FOLDER).join(format!("{replica}-witness")))
    }

    pub fn log(&self, node: Node) -> PathBuf {
        self.out.join(LOGS_FOLDER).join(format!("{node}.log"))
    }

    pub fn authority(&self) -> Option<PathBuf> {
        self.workload.cluster.tls.then(|| self.out.join(DATA_FOLDER).join("authority"))
    }

    pub fn create_keyring(&self) -> Result<Keyring> {
        if let Some(folder) = self.authority() {
            Keyring::create(&folder, &self.cluster, self.nodes(Kind::Replica).chain(self.nodes(Kind::Gateway)))?;
        }
        self.open_keyring()
    }

    pub fn open_keyring(&self) -> Result<Keyring> {
        Keyring::open(self.authority().as_deref())
    }

    pub fn operator_log(&self) -> PathBuf {
        self.out.join(LOGS_FOLDER).join("operator.log")
    }

    pub fn founders(&self) -> impl Iterator<Item = Node> + use<> {
        (0..self.workload.cluster.replicas).map(Node::replica)
    }

    /// As `--peers` lists it.
    pub fn peer(&self, replica: Node) -> String {
        format!("{replica}={}:{}", self.address(replica), self.port + 1)
    }

    pub fn program(&self, server: Node) -> &Path {
        if self.upgraded.contains(&server) { &self.next_gavel } else { &self.gavel }
    }

    pub fn operator_command(&self, arguments: &[String]) -> Result<Command> {
        let mut command = Command::new(&self.next_gavel);
        command.args(arguments).args(["--endpoints", &self.endpoints().join(",")]);
        if let Some(authority) = self.open_keyring()?.authority() {
            let token = authority.sign_token(Role::Admin, "operator", None)?;
            command.env("GAVEL_CA_FILE", authority.ca_file()).env("GAVEL_TOKEN", token.text);
        }
        Ok(command)
    }

    pub fn format_founders(&self) -> Result<()> {
        let keys = self.workload.cluster.history_keys;
        if keys == 0 {
            return self.founders().try_for_each(|founder| self.format_replica(founder));
        }
        let now_ms = std::time::UNIX_EPOCH.elapsed()?.as_millis() as u64;
        let found =
            |it: Node| gavel_sim::found_with_history(&self.data(it), &self.cluster, &it.to_string(), keys, now_ms);
        std::thread::scope(|scope| {
            let threads = Vec::from_iter(self.founders().map(|founder| scope.spawn(move || found(founder))));
            threads.into_iter().try_for_each(|thread| thread.join().expect("the history is read back"))
        })
        .context("cannot write the history")
    }

    fn format_replica(&self, replica: Node) -> Result<()> {
        let mut command = Command::new(&self.gavel);
        command.args([
            "cluster",
            "init",
            "--alone",
            "--name",
            &replica.to_string(),
            "--cluster",
            &self.cluster,
            "--data",
        ]);
        let output = command.arg(self.data(replica)).output()?;
        ensure!(output.status.success(), "cannot format {replica}: {}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }

    pub fn command(&self, node: Node) -> Result<Command> {
        let subcommand = match node.kind {
            Kind::Replica => return Ok(self.server_command(node)),
            Kind::Gateway => return self.gateway_command(node),
            Kind::Shard => "shards",
            Kind::Worker => "workers",
            Kind::Client => "load",
        };
        let mut command = Command::new(&self.lab);
        command.arg(subcommand).arg(self.out.join(WORKLOAD_FILE));
        command.args(["--process", &node.index.to_string(), "--endpoints", &self.endpoints().join(",")]);
        for gateway in self.gateway_endpoints() {
            command.args(["--gateways", &gateway]);
        }
        // Only for the firewall's sake: a bound socket holds its port for a minute after it closes.
        if self.workload.needs_firewall() {
            command.args(["--local-address", &self.address(node).to_string()]);
        }
        command.args(["--clock-offset-us", &clock::offset().to_string()]);
        command.args(self.workload.host_flags(node.kind));
        tune_allocator(&mut command, self.workload.processes(node.kind));
        command.arg("--history").arg(&self.history);
        if let Some(authority) = self.authority() {
            command.arg("--authority").arg(authority);
        }
        if node.kind == Kind::Shard {
            command.arg("--data").arg(self.data(node));
        }
        Ok(command)
    }

    fn server_command(&self, replica: Node) -> Command {
        // Nobody's list is ever brought up to date.
        let newcomer = Some(replica).filter(|replica| replica.index >= self.workload.cluster.replicas);
        let peers: Vec<_> = self.founders().chain(newcomer).map(|peer| self.peer(peer)).collect();
        let mut command = Command::new(self.program(replica));
        command.args(["server", "--name", &replica.to_string(), "--cluster", &self.cluster]);
        command.args(["--listen", &self.endpoint(replica), "--peers", &peers.join(",")]);
        command.arg("--data").arg(self.data(replica)).arg("--witness").arg(self.witness(replica));
        if let Some(authority) = self.authority() {
            command.arg("--certs").arg(authority.join(replica.to_string()));
        }
        command.args(self.workload.replica_flags()).args(self.workload.zone_flags(replica));
        command
    }

    fn gateway_command(&self, gateway: Node) -> Result<Command> {
        // Only the founders: it must learn of any others by itself.
        let replicas: Vec<_> = self.founders().map(|founder| self.endpoint(founder)).collect();
        let mut command = Command::new(self.program(gateway));
        command.args(["gateway", "--name", &gateway.to_string(), "--cluster", &self.cluster]);
        command.args(["--listen", &self.endpoint(gateway), "--replicas", &replicas.join(",")]);
        command.args(self.workload.gateway_flags()).args(self.workload.zone_flags(gateway));
        self.open_keyring()?.secure_gateway(&mut command, gateway, &self.out.join(DATA_FOLDER))?;
        Ok(command)
    }
}
