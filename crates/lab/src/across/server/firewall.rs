//! Network faults, as nftables rules on the victim's own machine. They touch no other process's traffic.

use std::{
    fmt::Write,
    net::{Ipv4Addr, SocketAddrV4},
};

use anyhow::Result;

use crate::{
    across::plan::Plan,
    rig::{
        firewall::{self, Loss},
        slow::OutgoingPackets,
        sys::tool_with_input,
    },
    workload::{Action, Kind, Node},
};

/// No rule stops this address, so that a share can go on watching its replica.
pub const WATCHED_FROM: Ipv4Addr = Ipv4Addr::LOCALHOST;

/// Removed when dropped.
pub struct Rules {
    table: String,
}

/// How nftables can tell the packets of a replica or gateway, in one direction.
struct Traffic {
    hook: &'static str,
    /// With the replicas.
    peers: Vec<String>,
    /// With whatever connects to its API: gateways, clients, shards and workers.
    users: Vec<String>,
    /// The part of `users` that is with gateways.
    gateways: Vec<String>,
}

impl Traffic {
    fn incoming(plan: &Plan, server: Node) -> Self {
        Self::new("input", plan, server, 's', 'd')
    }

    fn outgoing(plan: &Plan, server: Node) -> Self {
        Self::new("output", plan, server, 'd', 's')
    }

    /// `far` and `near` are the letters that nft puts before "addr" and "port", for each end of a packet.
    fn new(hook: &'static str, plan: &Plan, server: Node, far: char, near: char) -> Self {
        let own = plan.address(server);
        let here = format!("ip {near}addr {}", own.ip());
        let with = |other: &SocketAddrV4, end: char, port: u16| {
            format!("{here} ip {far}addr {} tcp {end}port {port}", other.ip())
        };
        let users = vec![format!("{here} ip {far}addr != {WATCHED_FROM} tcp {near}port {}", own.port())];
        if server.kind == Kind::Gateway {
            let peers = plan.replicas.iter().map(|replica| with(replica, far, replica.port())).collect();
            return Self { hook, peers, users, gateways: Vec::new() };
        }
        let others = plan.replicas.iter().filter(|&&peer| peer != own);
        let peers = others.flat_map(|peer| [with(peer, near, own.port() + 1), with(peer, far, peer.port() + 1)]);
        let gateways = plan.gateways.iter().map(|gateway| with(gateway, near, own.port())).collect();
        Self { hook, peers: peers.collect(), users, gateways }
    }

    fn all(self) -> Vec<String> {
        [self.peers, self.users].concat()
    }

    /// Which of these packets a fault hits, and how.
    fn hit_by(self, action: Action) -> (Vec<String>, Loss) {
        match action {
            Action::Split => (self.peers, Loss::Everything),
            Action::Strand => (self.users, Loss::Everything),
            Action::LossyPeers => (self.peers, Loss::LOSSY_PEERS),
            Action::Deafen if self.hook == "input" => ([self.peers, self.gateways].concat(), Loss::Data),
            Action::Deafen => (Vec::new(), Loss::Data),
            _ => (self.all(), Loss::Everything),
        }
    }
}

pub fn outgoing_packets(plan: &Plan, server: Node) -> OutgoingPackets {
    let traffic = Traffic::outgoing(plan, server);
    OutgoingPackets {
        table: format!("gavel_lab_{}_{}_link", server.kind, server.index),
        hook: traffic.hook,
        matches: traffic.all(),
    }
}

impl Rules {
    pub fn install(plan: &Plan, victim: Node, fault: usize, action: Action) -> Result<Self> {
        let table = format!("gavel_lab_{}_{}_{fault}", victim.kind, victim.index);
        let mut script = format!("table ip {table} {{\n");
        for traffic in [Traffic::incoming(plan, victim), Traffic::outgoing(plan, victim)] {
            writeln!(script, "chain {0} {{\ntype filter hook {0} priority 0", traffic.hook)?;
            let (matches, loss) = traffic.hit_by(action);
            for condition in loss.conditions() {
                matches.iter().try_for_each(|packets| writeln!(script, "{packets} {condition} counter drop"))?;
            }
            script += "}\n";
        }
        tool_with_input("nft --file -", &[], &(script + "}\n"))?;
        Ok(Self { table })
    }

    pub fn packets_dropped(&self) -> Result<u64> {
        firewall::packets_counted(&format!("table ip {}", self.table))
    }
}

impl Drop for Rules {
    fn drop(&mut self) {
        firewall::delete_table(&self.table);
    }
}
