//! Network faults, as nftables rules on the victim's own machine. They touch nothing but its replica's traffic.

use std::{fmt::Write, net::SocketAddrV4};

use anyhow::Result;

use crate::{
    rig::{
        firewall,
        sys::{tool, tool_with_input},
    },
    workload::Action,
};

/// Removed when dropped.
pub struct Rules {
    table: String,
}

impl Rules {
    pub fn install(replicas: &[SocketAddrV4], victim: u32, fault: usize, action: Action) -> Result<Self> {
        let (own, table) = (replicas[victim as usize], format!("gavel_lab_{victim}_{fault}"));
        // `far` and `near` are the letters that nft puts before "addr" and "port", for each end of a packet.
        let rules = |far: char, near: char| {
            let here = format!("ip {near}addr {}", own.ip());
            let peers = replicas.iter().filter(|&&peer| peer != own).flat_map(|peer| {
                let between = format!("{here} ip {far}addr {}", peer.ip());
                let ports = [(near, own.port() + 1), (far, peer.port() + 1)];
                ports.map(|(end, port)| format!("{between} tcp {end}port {port}"))
            });
            // The share goes on watching its replica, from one of these addresses.
            let users = format!("{here} ip {far}addr != {{ {}, 127.0.0.1 }} tcp {near}port {}", own.ip(), own.port());
            match action {
                Action::Split => peers.collect(),
                Action::Strand => vec![users],
                // Bare acknowledgements pass. Without them, TCP would soon stop in the other direction too.
                Action::Deafen if near == 'd' => {
                    let data = |peer| ["meta length > 100", "tcp flags & psh == psh"].map(|it| format!("{peer} {it}"));
                    peers.flat_map(data).collect()
                }
                Action::Deafen => Vec::new(),
                _ => peers.chain([users]).collect(),
            }
        };
        let mut script = format!("table ip {table} {{\n");
        for (hook, rules) in [("input", rules('s', 'd')), ("output", rules('d', 's'))] {
            writeln!(script, "chain {hook} {{\ntype filter hook {hook} priority 0")?;
            rules.iter().try_for_each(|rule| writeln!(script, "{rule} counter drop"))?;
            script += "}\n";
        }
        tool_with_input("nft --file -", &[], &(script + "}\n"))?;
        Ok(Self { table })
    }

    pub fn packets_dropped(&self) -> Result<u64> {
        firewall::packets_dropped(&self.table)
    }
}

impl Drop for Rules {
    fn drop(&mut self) {
        if let Err(error) = tool(&format!("nft delete table ip {}", self.table), &[]) {
            eprintln!("the firewall table {} must be deleted by hand: {error:#}", self.table);
        }
    }
}
