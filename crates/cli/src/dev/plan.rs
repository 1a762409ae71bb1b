//! Which nodes there are, and the ports and command line of each.

use std::{
    env,
    net::{Ipv4Addr, SocketAddr, TcpListener},
    path::PathBuf,
};

use anyhow::{Context, anyhow, ensure};
use serde::Serialize;

use super::{
    Args,
    home::{Home, replica_name},
};

/// Clients try this many ports by default, so nothing but a replica's API may be on them.
const DEFAULT_ENDPOINTS: u16 = 5;
const WORKER_SLOTS: &str = "64";

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Kind {
    Replica,
    Gateway,
    Shard,
    Worker,
}

/// An entry of `cluster.json`.
#[derive(Serialize)]
pub struct Node {
    pub kind: Kind,
    pub name: String,
    /// 0 until it is started.
    pub pid: u32,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub http: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub data: Option<PathBuf>,
    pub argv: Vec<String>,
}

impl Node {
    /// Its `http` as `IP:PORT`.
    pub fn address(&self) -> Option<&str> {
        Some(self.http.as_ref()?.split_once("://")?.1)
    }
}

pub struct Ports {
    api: Vec<SocketAddr>,
    peers: Vec<SocketAddr>,
    shards: Vec<SocketAddr>,
    gateways: Vec<SocketAddr>,
}

impl Ports {
    pub fn new(args: &Args) -> anyhow::Result<Self> {
        let peers_at = args.replicas.max(DEFAULT_ENDPOINTS);
        let shards_at = peers_at + args.replicas;
        let gateways_at = shards_at + args.shards;
        let needed = gateways_at + args.gateways;
        ensure!(args.port.checked_add(needed).is_some(), "{needed} ports in a row are needed; choose a lower --port");
        let block = |offset: u16, count: u16| {
            (0..count).map(|n| SocketAddr::from((Ipv4Addr::LOCALHOST, args.port + offset + n))).collect()
        };
        Ok(Self {
            api: block(0, args.replicas),
            peers: block(peers_at, args.replicas),
            shards: block(shards_at, args.shards),
            gateways: block(gateways_at, args.gateways),
        })
    }

    pub fn ensure_free(&self) -> anyhow::Result<()> {
        for address in self.api.iter().chain(&self.peers).chain(&self.shards).chain(&self.gateways) {
            TcpListener::bind(address).map_err(|error| {
                anyhow!("cannot listen on {address}: {error}; stop what is there, or choose other ports with --port")
            })?;
        }
        Ok(())
    }
}

/// Replicas, gateways, shards and workers, in that order. Each `argv` works from any directory, with any environment.
pub fn nodes(args: &Args, ports: &Ports, home: &Home, cluster: &str) -> anyhow::Result<Vec<Node>> {
    let gavel = text(env::current_exe().context("cannot find the gavel program")?)?;
    let list = |addresses: &[SocketAddr]| addresses.iter().map(SocketAddr::to_string).collect::<Vec<_>>().join(",");
    let replicas = list(&ports.api);
    let endpoints = if ports.gateways.is_empty() { replicas.clone() } else { list(&ports.gateways) };
    let peers = ports.peers.iter().enumerate().map(|(index, address)| format!("{}={address}", replica_name(index)));
    let peers = peers.collect::<Vec<_>>().join(",");
    let node = |kind, command: &str, name: &str, http: Option<&SocketAddr>, options: &[&str]| Node {
        kind,
        name: name.into(),
        pid: 0,
        http: http.map(|address| {
            format!("{}://{address}", if args.secure && kind != Kind::Shard { "https" } else { "http" })
        }),
        data: matches!(kind, Kind::Replica | Kind::Shard).then(|| home.data_of(name)),
        argv: [&gavel, command, "--name", name, "--cluster", cluster]
            .iter()
            .chain(options)
            .map(|&s| s.into())
            .collect(),
    };

    let mut nodes = Vec::new();
    for (index, address) in ports.api.iter().enumerate() {
        let name = replica_name(index);
        let (data, witness, listen) = (text(home.data_of(&name))?, text(home.witness_of(&name))?, address.to_string());
        let mut options = vec!["--data", &data, "--witness", &witness, "--listen", &listen, "--peers", &peers];
        options.extend(args.server_options.iter().map(String::as_str));
        nodes.push(node(Kind::Replica, "server", &name, Some(address), &options));
    }
    for (index, address) in ports.gateways.iter().enumerate() {
        let options = ["--listen", &address.to_string(), "--replicas", &replicas];
        nodes.push(node(Kind::Gateway, "gateway", &format!("gateway-{}", index + 1), Some(address), &options));
    }
    for (index, address) in ports.shards.iter().enumerate() {
        let name = format!("shard-{index}");
        let options =
            ["--data", &text(home.data_of(&name))?, "--http", &address.to_string(), "--endpoints", &endpoints];
        nodes.push(node(Kind::Shard, "shard", &name, Some(address), &options));
    }
    for index in 0..args.workers {
        let options = ["--slots", WORKER_SLOTS, "--echo", "--endpoints", &endpoints];
        nodes.push(node(Kind::Worker, "worker", &format!("worker-{index}"), None, &options));
    }
    for Node { kind, name, argv, .. } in nodes.iter_mut().filter(|_| args.secure) {
        argv.extend(match kind {
            Kind::Replica | Kind::Gateway => ["--certs".into(), text(home.authority().join(&name))?],
            Kind::Shard | Kind::Worker => ["--ca-file".into(), text(home.ca_file())?],
        });
        if *kind != Kind::Replica {
            argv.extend(["--token-file".into(), text(home.token_of(name))?]);
        }
    }
    Ok(nodes)
}

fn text(path: PathBuf) -> anyhow::Result<String> {
    path.into_os_string().into_string().map_err(|path| anyhow!("{path:?} is not UTF-8; use another path"))
}
