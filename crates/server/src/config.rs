//! A replica's settings.

use std::{
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    str::FromStr,
    time::Duration,
};

use anyhow::{Context, ensure};
use clap::{Args, value_parser};
use gavel_core::{
    Settings,
    consensus::{Member, Roster},
};
use gavel_proto::limits::{check_plain_name, check_zone};
use gavel_storage::{KeySizes, log::Limits};
use gavel_trust::Holder;

use crate::{
    group::{self, Group},
    trust::Security,
};

const MIB: u64 = 1 << 20;

#[derive(Args, Clone, Debug)]
pub struct Config {
    /// This replica's name, as it appears in --peers
    #[arg(long, env = "GAVEL_NAME", value_parser = check_name)]
    pub name: String,

    /// The cluster's id, as printed by `gavel cluster init`
    #[arg(long, env = "GAVEL_CLUSTER", value_parser = check_name)]
    pub cluster: String,

    /// Where to keep the log, snapshots and keys
    #[arg(long, env = "GAVEL_DATA", value_name = "DIR")]
    pub data: PathBuf,

    /// Where to serve gRPC and HTTP
    #[arg(long, env = "GAVEL_LISTEN", value_name = "IP:PORT", default_value = "127.0.0.1:7401")]
    pub listen: SocketAddr,

    /// How clients write this replica's address, so that the others can send them here [default: --listen, or if that
    /// is every address, its port at this replica's host in --peers]
    #[arg(long, env = "GAVEL_ADVERTISE", value_name = "HOST:PORT", value_parser = check_address)]
    pub advertise: Option<String>,

    /// The replicas, this one included, with the addresses at which they reach each other. It says who is in the group
    /// only when a cluster is founded; from then on, `gavel cluster` does
    #[arg(long, env = "GAVEL_PEERS", value_name = "NAME=HOST:PORT", value_delimiter = ',', required = true)]
    pub peers: Vec<Peer>,

    /// Where to listen for the other replicas, if not at this replica's address in --peers
    #[arg(long, env = "GAVEL_PEER_LISTEN", value_name = "IP:PORT")]
    pub peer_listen: Option<SocketAddr>,

    /// The zone that this replica is in: a part of the network that can fail as a whole, such as a data centre
    #[arg(long, env = "GAVEL_ZONE", value_name = "NAME", value_parser = check_zone)]
    pub zone: Option<String>,

    /// The zones that should have the leader, best first. Give every replica the same list
    #[arg(long, env = "GAVEL_LEADER_ZONES", value_name = "NAME", value_delimiter = ',', value_parser = check_name)]
    pub leader_zones: Vec<String>,

    /// A small file that shows whether the data directory has gone back in time. It must not be copied or restored
    /// along with that directory [default: under /dev/shm]
    #[arg(long, env = "GAVEL_WITNESS", value_name = "FILE")]
    pub witness: Option<PathBuf>,

    /// Sync the witness with every write, so that it shows after a reboot that the disk is current. It must be on
    /// another device than --data, and the two must never be restored together
    #[arg(long, env = "GAVEL_LASTING_WITNESS")]
    pub lasting_witness: bool,

    /// Start even if the lasting witness is on the device of --data, as a container's volumes may be. It then counts as
    /// none, and one is kept in memory
    #[arg(long, env = "GAVEL_WITNESS_SHARES_DEVICE")]
    pub witness_shares_device: bool,

    /// Take the disk as current after a reboot, without waiting for the other replicas to confirm it. A copy of the
    /// directory is not trusted. If the disk has been set back in place, acknowledged work can be lost
    #[arg(long, env = "GAVEL_TRUST_DISK")]
    pub trust_disk: bool,

    #[command(flatten)]
    pub security: Security,

    #[command(flatten)]
    pub tuning: Tuning,
}

#[derive(Args, Clone, Debug)]
#[command(next_help_heading = "Tuning")]
pub struct Tuning {
    /// How long a key that carries its time (a UUIDv7 or ULID, alone or followed by .job-N) is remembered. Any other is kept for good
    #[arg(long, default_value_t = Settings::default().key_retention.into(), value_parser = at_least("1s"))]
    pub key_retention: humantime::Duration,

    /// The memory for ruling out new keys that carry no time, at 1.75 bytes for each that is kept. Beyond it, each new one costs disk reads
    #[arg(long, default_value_t = KeySizes::default().settings.filter_bytes / MIB, value_parser = value_parser!(u64).range(1..=1 << 24))]
    pub key_filter_mib: u64,

    /// How long a worker may be silent before its jobs are taken away: at least the 4s that it can need to find another gateway
    #[arg(long, default_value_t = Settings::default().worker_lease.into(), value_parser = at_least("4s"))]
    pub worker_lease: humantime::Duration,

    /// How long a leader may be silent before the others replace it, at least. It grows to 80ms in an idle cluster, and further while heartbeats come late
    #[arg(long, default_value_t = Settings::default().failure_timeout.into(), value_parser = at_least("50ms"))]
    pub failure_timeout: humantime::Duration,

    /// The most unfinished transactions that one shard may have
    #[arg(long, default_value_t = Settings::default().shard_backlog as u64, value_parser = value_parser!(u64).range(1..))]
    pub shard_backlog: u64,

    /// The memory that open transactions may take, and likewise open jobs
    #[arg(long, default_value_t = Settings::default().backlog_bytes as u64 / MIB, value_parser = value_parser!(u64).range(1..=1 << 20))]
    pub backlog_mib: u64,

    /// The disk that waiting jobs may take once they do not fit in memory. With 0, they stay in memory [default: half of
    /// the file system under --data]
    #[arg(long, value_parser = gibibytes)]
    pub shelf_gib: Option<f64>,

    /// How much of their calls all gateways together may have on its way to the log through this replica. At high
    /// rates it grows by itself, to eight times this or 32 MiB at most
    #[arg(long, default_value_t = Settings::default().window_bytes as u64 / MIB, value_parser = value_parser!(u64).range(1..=64))]
    pub window_mib: u64,

    /// The most connections that this replica's own gateway takes. Run `gavel gateway` long before that is reached
    #[arg(long, default_value_t = 8192, value_parser = value_parser!(u32).range(1..))]
    pub max_connections: u32,

    /// The most clients, shards and workers that all the replicas' own gateways together let in. With more, a failure
    /// can stop service for longer than is promised, so run `gavel gateway` instead of raising it
    #[arg(long, default_value_t = Settings::default().max_embedded_streams)]
    pub max_embedded_streams: u32,

    /// How much log is applied between snapshots. It is up to three times this while the log grows by over 32 MiB a second
    #[arg(long, default_value_t = Settings::default().snapshot_every_bytes as u64 / MIB, value_parser = value_parser!(u64).range(1..=1 << 20))]
    pub snapshot_every_mib: u64,

    /// The most log to keep while a replica catches up. At other times an eighth is kept, or what follows the last snapshot
    /// but one. A replica that is further behind copies a snapshot
    #[arg(long, default_value_t = 2048, value_parser = value_parser!(u64).range(1..=1 << 30))]
    pub log_mib: u64,
}

fn gibibytes(text: &str) -> Result<f64, String> {
    let size = text.parse().ok().filter(|size| (0.0..=1e9).contains(size));
    size.ok_or_else(|| "write a number of GiB from 0 to 1000000000, such as 200 or 0.5".into())
}

fn at_least(least: &'static str) -> impl Fn(&str) -> Result<humantime::Duration, String> + Clone {
    move |text| {
        let parse =
            |text: &str| text.parse::<humantime::Duration>().map_err(|error| format!("{error}; write it like {least}"));
        let (duration, shortest) = (parse(text)?, parse(least)?);
        let allowed = *shortest..=Duration::from_secs(100 * 365 * 86_400);
        if allowed.contains(&*duration) { Ok(duration) } else { Err(format!("it must be from {least} to 100 years")) }
    }
}

/// For the name of a cluster or a replica. The error completes a sentence that names it.
pub fn check_name(name: &str) -> Result<String, String> {
    check_plain_name(name)?;
    Ok(name.into())
}

pub(crate) fn check_address(address: &str) -> Result<String, &'static str> {
    let has_port = address.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok());
    let is_plain = address.len() <= 260 && !address.contains('/');
    (has_port && is_plain).then(|| address.to_owned()).ok_or("write the address as HOST:PORT")
}

/// A replica, as an operator writes it.
#[derive(Clone, Debug)]
pub struct Peer {
    pub name: String,
    /// `host:port`. The host is looked up at each connection.
    pub address: String,
}

impl Peer {
    pub(crate) fn new(name: &str, address: &str) -> Result<Self, String> {
        let address = check_address(address)?;
        Ok(Self { name: check_name(name).map_err(|why| format!("the name {why}"))?, address })
    }
}

impl FromStr for Peer {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        text.split_once('=')
            .ok_or_else(|| "write it as NAME=HOST:PORT".into())
            .and_then(|(name, at)| Self::new(name, at))
    }
}

/// The replica called `name`, and the group that it is listed in.
pub(crate) fn listed_group(name: &str, peers: &[Peer]) -> anyhow::Result<(Member, Roster)> {
    for (at, peer) in peers.iter().enumerate() {
        let is_twin = |other: &Peer| other.name == peer.name || other.address == peer.address;
        ensure!(!peers[..at].iter().any(is_twin), "--peers lists the name or address of {} twice", peer.name);
    }
    let listed = group::founders(peers.iter().map(|peer| group::member(&peer.name, &peer.address)).collect());
    let own = listed.member(group::id_of(name)).cloned();
    let own = own.with_context(|| format!("--peers does not list this replica; add {name}=HOST:PORT"))?;
    Ok((own, listed))
}

pub(crate) fn default_witness(cluster: &str, name: &str) -> PathBuf {
    format!("/dev/shm/{cluster}.{name}.witness").into()
}

/// The device that holds a file, or would.
fn device_of(path: &Path) -> std::io::Result<Option<u64>> {
    Ok(std::path::absolute(path)?.ancestors().find_map(|it| it.metadata().ok()).map(|found| found.dev()))
}

impl Config {
    pub(crate) fn group(&self) -> anyhow::Result<Group> {
        let (own, listed) = listed_group(&self.name, &self.peers)?;
        ensure!(
            !std::path::absolute(self.witness())?.starts_with(std::path::absolute(&self.data)?),
            "--witness is inside --data, where it would be restored along with it; put it elsewhere, such as /dev/shm"
        );
        ensure!(!self.lasting_witness || self.witness.is_some(), "--lasting-witness needs --witness, which says where");
        ensure!(
            !self.lasting_witness
                || self.witness_shares_device
                || device_of(&self.witness())? != device_of(&self.data)?,
            "--lasting-witness needs a --witness on another device than --data, or a copy of that would hold both"
        );
        ensure!(
            self.leader_zones.is_empty() || self.zone.as_ref().is_some_and(|zone| !zone.is_empty()),
            "--leader-zones needs --zone, which says where this replica is"
        );
        Ok(Group::new(self.cluster.clone(), own, listed, self.security.watch(Holder::Replica, &self.name)?))
    }

    /// Where to listen for the other replicas, if not at this one's address in `--peers`.
    ///
    /// Debian's /etc/hosts gives a machine's own name a loopback address, which is not what the name means to the others.
    pub(crate) fn peer_port(&self, group: &Group) -> Option<SocketAddr> {
        let own = group.own.address.as_str();
        if self.peer_listen.is_some() || own.parse::<SocketAddr>().is_ok() || own.starts_with("localhost:") {
            return self.peer_listen;
        }
        let port = own.to_socket_addrs().ok()?.next().filter(|address| address.ip().is_loopback())?.port();
        let others = group.listed.members.iter().filter(|member| member.id != group.own.id);
        let others = Vec::from_iter(others.filter_map(|member| member.address.to_socket_addrs().ok()?.next()));
        let company = if others.is_empty() { vec![self.listen] } else { others };
        let remote = company.iter().find(|address| !address.ip().is_loopback())?;
        let every = if remote.is_ipv4() { IpAddr::V4(Ipv4Addr::UNSPECIFIED) } else { Ipv6Addr::UNSPECIFIED.into() };
        Some((every, port).into())
    }

    pub(crate) fn settings(&self, group: &Group) -> Settings {
        let address = match (&self.advertise, group.own.address.rsplit_once(':')) {
            (Some(address), _) => address.clone(),
            (None, Some((host, _))) if self.listen.ip().is_unspecified() => format!("{host}:{}", self.listen.port()),
            (None, _) => self.listen.to_string(),
        };
        let secret = gavel_core::Secret(crate::machine::random());
        // Then a queue that nobody serves is refused by name, long before a full disk refuses all new work.
        let half_the_disk = || crate::meters::system::space(&self.data).map_or(0, |space| space.size_bytes / 2);
        let shelf_bytes = self.tuning.shelf_gib.map_or_else(half_the_disk, |gib| (gib * (MIB << 10) as f64) as u64);
        let (name, address) = (self.name.as_str().into(), address.into());
        let zone = self.zone.as_deref().unwrap_or_default().into();
        let leader_zones = self.leader_zones.iter().map(|zone| zone.as_str().into()).collect();
        Settings { name, address, secret, zone, leader_zones, shelf_bytes, ..self.tuning.settings() }
    }

    /// Takes a witness in memory in place of a lasting one that a copy could pass for.
    pub(crate) fn give_up_unprovable_witness(&mut self) -> anyhow::Result<()> {
        let Some(path) = self.witness.clone().filter(|_| self.lasting_witness) else { return Ok(()) };
        let witness = path.display();
        let why = gavel_storage::disqualify_witness(&path, &self.data);
        if let Some(why) = why.with_context(|| format!("the witness {witness} cannot be opened; choose another"))? {
            (self.witness, self.lasting_witness) = (None, false);
            tracing::warn!(%witness, instead = %self.witness().display(), "the lasting witness counts as none: {why}");
        }
        Ok(())
    }

    pub(crate) fn witness(&self) -> PathBuf {
        self.witness.clone().unwrap_or_else(|| default_witness(&self.cluster, &self.name))
    }
}

impl Tuning {
    fn settings(&self) -> Settings {
        Settings {
            key_retention: *self.key_retention,
            worker_lease: *self.worker_lease,
            failure_timeout: *self.failure_timeout,
            shard_backlog: self.shard_backlog as usize,
            backlog_bytes: (self.backlog_mib * MIB) as usize,
            max_embedded_streams: self.max_embedded_streams,
            window_bytes: (self.window_mib * MIB) as usize,
            snapshot_every_bytes: (self.snapshot_every_mib * MIB) as usize,
            ..Settings::default()
        }
    }

    pub(crate) fn log_limits(&self) -> Limits {
        let budget_bytes = self.log_mib * MIB;
        Limits { segment_bytes: (budget_bytes / 4).min(16 * MIB), budget_bytes }
    }
}
