//! Faults as a workload names them, and the nodes that they hit.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::Workload;

/// `slow_cpu` lets a process run once in this long.
pub const SLOW_CPU_PERIOD_MS: u32 = 100;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Fault {
    pub at_s: f64,
    #[serde(rename = "do")]
    pub action: Action,
    pub target: String,
    pub count: u32,
    pub for_s: f64,
    pub reboot: bool,
    pub name: Option<String>,
    /// Never pick the nodes of the earlier fault with this name.
    pub except: Option<String>,
    /// Extra operations that the clients send all at once, as soon as the fault has bitten.
    pub burst: u32,
    pub abandon_burst: bool,
    /// The burst has tiny payloads, so that a limit on the bytes in flight admits as much of it as it can.
    pub small_burst: bool,
    /// For clients: leave out those of the last load process, so that it can time the cluster while the others dial.
    pub spare_a_process: bool,
    /// For `corrupt`: only damage a file whose path in the data directory starts with this.
    pub file: Option<String>,
    /// For `old_disk`: every disk is copied again at this time, and that copy is the one that it goes back to.
    pub copy_at_s: Option<f64>,
    /// Once the node is down, note every key that its files hold.
    pub search_disk: bool,
    /// For `slow_cpu`: how long the process runs in each period.
    pub running_ms: u32,
    /// It stands for one fault on each replica or gateway in turn, this far apart.
    pub one_every_s: Option<f64>,
    /// What a replica or gateway runs from its restart on.
    pub binary: Option<Binary>,
    /// For `command`: what follows `gavel`.
    pub arguments: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Binary {
    /// That of `--gavel`, which every node begins with.
    Old,
    /// That of `--next-gavel`.
    Next,
    /// The old one is tried first, and must exit because it is too old for the cluster.
    NextOnceOldRefuses,
}

impl Default for Fault {
    fn default() -> Self {
        Self {
            at_s: 10.0,
            action: Action::Pause,
            target: "leader".into(),
            count: 1,
            for_s: 8.0,
            reboot: false,
            name: None,
            except: None,
            burst: 0,
            abandon_burst: false,
            small_burst: false,
            spare_a_process: false,
            file: None,
            copy_at_s: None,
            search_disk: false,
            running_ms: 20,
            one_every_s: None,
            binary: None,
            arguments: Vec::new(),
        }
    }
}

/// What a fault's `target` means.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Target {
    Leader,
    Follower,
    Any(Kind),
    /// The replicas and gateways of the leader's zone.
    Zone,
    /// Every process of the leader's zone.
    Region,
    /// A replica or gateway, by its name.
    Named(Node),
    /// Those of the earlier fault with this number.
    VictimsOf(usize),
}

impl Workload {
    /// `None` if it means nothing, which validation refuses.
    pub(super) fn find_target(&self, fault: usize) -> Option<Target> {
        Some(match self.fault[fault].target.as_str() {
            "leader" => Target::Leader,
            "follower" => Target::Follower,
            // Every gateway is then part of a replica, and a leader's holds the fewest connections.
            "gateway" if self.processes(Kind::Gateway) == 0 => Target::Follower,
            "gateway" => Target::Any(Kind::Gateway),
            "zone" if self.fault_named("zone", fault).is_none() => Target::Zone,
            "region" if self.fault_named("region", fault).is_none() => Target::Region,
            "replica" => Target::Any(Kind::Replica),
            "shard" => Target::Any(Kind::Shard),
            "worker" => Target::Any(Kind::Worker),
            "client" => Target::Any(Kind::Client),
            name => match self.fault_named(name, fault) {
                Some(earlier) => Target::VictimsOf(earlier),
                None => Target::Named(self.servers().find(|server| server.to_string() == name)?),
            },
        })
    }

    /// The founding replicas, and then the gateways.
    pub fn servers(&self) -> impl Iterator<Item = Node> + use<> {
        let gateways = (0..self.processes(Kind::Gateway)).map(|index| Node { kind: Kind::Gateway, index });
        (0..self.cluster.replicas).map(Node::replica).chain(gateways)
    }

    pub fn target(&self, fault: usize) -> Target {
        self.find_target(fault).expect("it was validated")
    }

    pub fn target_kind(&self, fault: usize) -> Kind {
        match self.target(fault) {
            Target::Leader | Target::Follower | Target::Zone | Target::Region => Kind::Replica,
            Target::Any(kind) | Target::Named(Node { kind, .. }) => kind,
            Target::VictimsOf(earlier) => self.target_kind(earlier),
        }
    }

    /// Whether a fault hits gateways as well as the replicas that [`Workload::target_kind`] speaks of.
    pub(super) fn hits_zone(&self, fault: usize) -> bool {
        match self.target(fault) {
            Target::VictimsOf(earlier) => self.hits_zone(earlier),
            target => matches!(target, Target::Zone | Target::Region),
        }
    }

    /// Whether a fault hits a zone's shards, workers and callers too.
    pub fn hits_region(&self, fault: usize) -> bool {
        match self.target(fault) {
            Target::VictimsOf(earlier) => self.hits_region(earlier),
            target => target == Target::Region,
        }
    }

    /// The earlier fault whose victims this one spares.
    pub fn excepted(&self, fault: usize) -> Option<usize> {
        self.fault_named(self.fault[fault].except.as_ref()?, fault)
    }

    fn fault_named(&self, name: &str, before: usize) -> Option<usize> {
        self.fault[..before].iter().rposition(|fault| fault.name.as_deref() == Some(name))
    }

    pub fn needs_firewall(&self) -> bool {
        let kinds = [Kind::Replica, Kind::Gateway, Kind::Shard, Kind::Worker];
        self.cluster.replica_packets_per_s.is_some()
            || !self.cluster.zones.is_empty()
            || kinds.into_iter().any(|kind| self.has_fault(kind, Action::needs_firewall))
    }

    /// Whether some fault that `matches` hits this kind of node.
    pub fn has_fault(&self, kind: Kind, matches: impl Fn(Action) -> bool) -> bool {
        let hits = |fault| self.target_kind(fault) == kind || (kind == Kind::Gateway && self.hits_zone(fault));
        (0..self.fault.len()).any(|i| hits(i) && matches(self.fault[i].action))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Pause,
    Kill,
    PowerLoss,
    Wipe,
    OldDisk,
    Stop,
    Corrupt,
    Isolate,
    Split,
    Deafen,
    Strand,
    CutLink,
    Lossy,
    /// Loses packets between a replica and the others, and none of its clients'.
    LossyPeers,
    /// Keeps back what a replica sends to shards and workers, while their messages still reach it.
    Hold,
    StallDisk,
    FullDisk,
    SlowCpu,
    SlowDisk,
    SlowLink,
    Replace,
    Lead,
    /// Any other command of an operator's.
    Command,
}

impl Action {
    /// The process ends, and undoing the fault starts another.
    pub fn restarts(self) -> bool {
        matches!(self, Self::Kill | Self::PowerLoss | Self::Wipe | Self::OldDisk | Self::Stop | Self::Corrupt)
    }

    /// An operator asks for it, and it is never undone.
    pub fn is_order(self) -> bool {
        matches!(self, Self::Replace | Self::Lead | Self::Command)
    }

    pub fn needs_firewall(self) -> bool {
        use Action::*;
        matches!(self, Isolate | Split | Deafen | Strand | CutLink | Lossy | LossyPeers | Hold | SlowLink)
    }

    /// The node's data must be on a file system of its own.
    pub fn needs_volume(self) -> bool {
        matches!(self, Self::PowerLoss | Self::StallDisk | Self::FullDisk)
    }
}

impl fmt::Display for Action {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Replica,
    Shard,
    Worker,
    Client,
    Gateway,
}

impl Kind {
    /// Replicas and gateways are named from 1, and everything else from 0.
    pub fn name(self, number: u32) -> String {
        format!("{self}-{}", number + u32::from(matches!(self, Self::Replica | Self::Gateway)))
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

/// One process, counted from 0 within its kind. Among a fault's victims, a client stands for itself instead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Node {
    pub kind: Kind,
    pub index: u32,
}

impl Node {
    pub fn replica(index: u32) -> Self {
        Self { kind: Kind::Replica, index }
    }

    /// The names of everything that a fault on this node hits.
    pub fn victims(self, workload: &Workload) -> impl Iterator<Item = String> {
        let numbers = match self.kind {
            Kind::Client => vec![self.index],
            kind => workload.hosted(kind, self.index),
        };
        numbers.into_iter().map(move |number| self.kind.name(number))
    }
}

impl fmt::Display for Node {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.kind {
            Kind::Replica | Kind::Gateway => f.write_str(&self.kind.name(self.index)),
            kind => write!(f, "{kind}s-{}", self.index),
        }
    }
}
