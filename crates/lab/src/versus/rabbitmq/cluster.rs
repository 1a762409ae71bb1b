//! A RabbitMQ cluster on loopback, with a name server of its own, which dies with this process.

use std::{
    collections::BTreeMap,
    env,
    fs::{self, File},
    io::Write,
    net::{Ipv4Addr, TcpListener},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    process::Command,
    thread,
    time::Duration,
};

use amqprs::connection::{Connection, OpenConnectionArguments};
use anyhow::{Context, Result, bail, ensure};
use tokio::time::sleep;

use crate::{
    clock::{self, Micros, SECOND},
    rig::{
        files,
        layout::DATA_FOLDER,
        process::{Process, cpu_seconds, last_words},
    },
};

const READY_WITHIN: Micros = 180 * SECOND;
const LEAST_SCHEDULERS: usize = 4;

/// What differs from the defaults of `rabbitmq.conf`, but for addresses. Longer segments suit small messages.
pub const SETTINGS: [(&str, &str); 3] =
    [("raft.segment_max_entries", "32768"), ("log.console", "true"), ("log.console.level", "warning")];

/// The folder of RabbitMQ's scripts, which may hold Erlang's programs too.
pub struct Installation(pub PathBuf);

impl Installation {
    fn command(&self, program: &str) -> Result<Command> {
        let inherited = env::var_os("PATH").unwrap_or_default();
        let mut command = Command::new(program);
        command.env("PATH", env::join_paths([self.0.clone()].into_iter().chain(env::split_paths(&inherited)))?);
        Ok(command)
    }
}

pub struct Cluster {
    /// Each node's port for clients.
    ports: Vec<u16>,
    nodes: Vec<(Process, PathBuf)>,
    data: PathBuf,
    _name_server: Process,
}

impl Cluster {
    /// Returns once every node takes connections.
    pub async fn start(installation: &Installation, size: usize, folder: &Path) -> Result<Self> {
        let data = std::path::absolute(folder)?.join(DATA_FOLDER);
        files::empty(&data)?;
        let mut cookie = File::options().write(true).create_new(true).mode(0o400).open(data.join(".erlang.cookie"))?;
        write!(cookie, "{:032x}", rand::random::<u128>())?;

        let is_free = |&port: &u16| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok();
        let mut free = (rand::random_range(10_000..25_000)..30_000).filter(is_free);
        let mut next_port = || free.next().context("no port is free");
        let names_port = next_port()?.to_string();
        let mut name_server = installation.command("epmd")?;
        name_server.args(["-address", "127.0.0.1", "-port", &names_port]);
        let name_server = Process::spawn(name_server, &folder.join("epmd.log"), false)?;
        let mut cluster = Self { ports: Vec::new(), nodes: Vec::new(), data, _name_server: name_server };

        // Nodes that share a machine should share its cores, and not each assume that it has them all.
        let schedulers = thread::available_parallelism()?.get().div_ceil(size).max(LEAST_SCHEDULERS);
        let erlang =
            format!("+S {schedulers}:{schedulers} -start_epmd false -kernel inet_dist_use_interface {{127,0,0,1}}");
        for number in 1..=size {
            let (own, port) = (cluster.data.join(format!("node-{number}")), next_port()?);
            fs::create_dir(&own)?;
            fs::write(own.join("rabbitmq.conf"), configuration(size, port))?;
            fs::write(own.join("plugins"), "[].")?;
            let mut server = installation.command("rabbitmq-server")?;
            server.envs([
                ("HOME", cluster.data.clone()),
                ("RABBITMQ_CONFIG_FILE", own.join("rabbitmq.conf")),
                ("RABBITMQ_ENABLED_PLUGINS_FILE", own.join("plugins")),
                ("RABBITMQ_MNESIA_BASE", own.join("data")),
                ("RABBITMQ_LOG_BASE", own.join("logs")),
            ]);
            server.envs([
                ("ERL_EPMD_ADDRESS", "127.0.0.1"),
                ("ERL_EPMD_PORT", &names_port),
                ("RABBITMQ_NODENAME", &node_name(number)),
                ("RABBITMQ_DIST_PORT", &next_port()?.to_string()),
                ("RABBITMQ_SERVER_ADDITIONAL_ERL_ARGS", &erlang),
                // Or every node binds its schedulers to the same cores.
                ("RABBITMQ_SCHEDULER_BIND_TYPE", "u"),
                // The script then becomes the server, and does not start it as a child.
                ("RUNNING_UNDER_SYSTEMD", "true"),
            ]);
            let log = folder.join(format!("node-{number}.log"));
            cluster.nodes.push((Process::spawn(server, &log, false)?, log));
            cluster.ports.push(port);
        }
        cluster.await_nodes().await.context("RabbitMQ did not form a cluster")?;
        Ok(cluster)
    }

    async fn await_nodes(&mut self) -> Result<()> {
        let deadline = clock::now() + READY_WITHIN;
        for node in 0..self.size() {
            while self.connect(node).await.is_err() {
                self.ensure_none_crashed()?;
                ensure!(clock::now() < deadline, "gave up after {} s; see the nodes' logs", READY_WITHIN / SECOND);
                sleep(Duration::from_millis(200)).await;
            }
        }
        Ok(())
    }

    /// From a node's banner. Asking `rabbitmqctl` would leave a name server running.
    pub fn version(&self) -> Result<String> {
        let log = fs::read_to_string(&self.nodes[0].1)?;
        let version = log.lines().find_map(|line| line.trim_start_matches([' ', '#']).strip_prefix("RabbitMQ "));
        Ok(version.context("RabbitMQ printed no version")?.into())
    }

    pub fn size(&self) -> usize {
        self.nodes.len()
    }

    pub async fn connect(&self, node: usize) -> Result<Connection> {
        Ok(Connection::open(&OpenConnectionArguments::new("127.0.0.1", self.ports[node], "guest", "guest")).await?)
    }

    pub fn ensure_none_crashed(&mut self) -> Result<()> {
        for (process, log) in &mut self.nodes {
            if let Some(status) = process.exit_status() {
                bail!("a RabbitMQ node ended with {status}: {}", last_words(log));
            }
        }
        Ok(())
    }

    pub fn cpu_seconds(&self) -> f64 {
        self.nodes.iter().filter_map(|(process, _)| cpu_seconds(process.id())).sum()
    }

    pub fn remove(mut self) -> Result<()> {
        self.nodes.clear();
        files::remove(&self.data)
    }
}

fn node_name(number: usize) -> String {
    format!("node{number}@localhost")
}

fn configuration(size: usize, port: u16) -> String {
    let mut settings = BTreeMap::from(SETTINGS.map(|(name, value)| (name.to_owned(), value.to_owned())));
    settings.insert("listeners.tcp.1".into(), format!("127.0.0.1:{port}"));
    settings.insert("cluster_formation.peer_discovery_backend".into(), "classic_config".into());
    for number in 1..=size {
        settings.insert(format!("cluster_formation.classic_config.nodes.{number}"), node_name(number));
    }
    settings.iter().map(|(name, value)| format!("{name} = {value}\n")).collect()
}
