//! Network faults, as nftables rules on the victim's own machine. They touch nothing but its replica's traffic.

use std::{fmt::Write, net::SocketAddrV4};

use anyhow::Result;

use crate::{
    rig::{
        firewall::{self, Loss},
        slow::OutgoingPackets,
        sys::tool_with_input,
    },
    workload::Action,
};

/// Removed when dropped.
pub struct Rules {
    table: String,
}

/// How nftables can tell a replica's packets, in one direction.
struct Traffic {
    hook: &'static str,
    peers: Vec<String>,
    /// Clients, shards and workers.
    users: Vec<String>,
}

impl Traffic {
    fn incoming(replicas: &[SocketAddrV4], replica: u32) -> Self {
        Self::new("input", replicas, replica, 's', 'd')
    }

    fn outgoing(replicas: &[SocketAddrV4], replica: u32) -> Self {
        Self::new("output", replicas, replica, 'd', 's')
    }

    /// `far` and `near` are the letters that nft puts before "addr" and "port", for each end of a packet.
    fn new(hook: &'static str, replicas: &[SocketAddrV4], replica: u32, far: char, near: char) -> Self {
        let own = replicas[replica as usize];
        let here = format!("ip {near}addr {}", own.ip());
        let peers = replicas.iter().filter(|&&peer| peer != own).flat_map(|peer| {
            let between = format!("{here} ip {far}addr {}", peer.ip());
            let ports = [(near, own.port() + 1), (far, peer.port() + 1)];
            ports.map(|(end, port)| format!("{between} tcp {end}port {port}"))
        });
        // The share goes on watching its replica, from one of these addresses.
        let users = format!("{here} ip {far}addr != {{ {}, 127.0.0.1 }} tcp {near}port {}", own.ip(), own.port());
        Self { hook, peers: peers.collect(), users: vec![users] }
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
            Action::Deafen if self.hook == "input" => (self.peers, Loss::Data),
            Action::Deafen => (Vec::new(), Loss::Data),
            _ => (self.all(), Loss::Everything),
        }
    }
}

pub fn outgoing_packets(replicas: &[SocketAddrV4], replica: u32) -> OutgoingPackets {
    let traffic = Traffic::outgoing(replicas, replica);
    OutgoingPackets { table: format!("gavel_lab_{replica}_link"), hook: traffic.hook, matches: traffic.all() }
}

impl Rules {
    pub fn install(replicas: &[SocketAddrV4], victim: u32, fault: usize, action: Action) -> Result<Self> {
        let table = format!("gavel_lab_{victim}_{fault}");
        let mut script = format!("table ip {table} {{\n");
        for traffic in [Traffic::incoming(replicas, victim), Traffic::outgoing(replicas, victim)] {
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
