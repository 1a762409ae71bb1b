//! Network faults, as nftables rules in the run's private namespace.

use std::{
    fmt::Write,
    net::{Ipv4Addr, UdpSocket},
    time::Duration,
};

use anyhow::{Context, Result, ensure};

use super::sys::{tool, tool_with_input};

/// Larger than any bare acknowledgement.
const TEST_BYTES: usize = 200;

#[derive(Clone, Copy, PartialEq)]
pub enum Loss {
    Everything,
    /// Lets bare acknowledgements through. Without them, TCP would soon stop in the other direction too.
    Data,
    /// This many in a hundred, at random.
    Percent(u8),
}

impl Loss {
    /// What `lossy` and `lossy_peers` drop.
    pub const LOSSY: Self = Self::Percent(5);
    pub const LOSSY_PEERS: Self = Self::Percent(15);

    /// In the words of nftables. A packet is dropped if it meets any of them.
    pub fn conditions(self) -> Vec<String> {
        match self {
            Self::Everything => vec![String::new()],
            Self::Data => vec!["meta length > 100".into(), "tcp flags & psh == psh".into()],
            Self::Percent(percent) => vec![format!("numgen random mod 100 < {percent}")],
        }
    }
}

/// Drops packets in one direction.
pub struct Cut {
    pub from: Vec<Ipv4Addr>,
    pub to: Vec<Ipv4Addr>,
    pub loss: Loss,
}

/// The rules of one fault, in a table of their own.
pub struct Rules {
    table: String,
    cuts: Vec<Cut>,
}

impl Rules {
    pub fn install(fault: usize, cuts: Vec<Cut>) -> Result<Self> {
        let table = format!("fault{fault}");
        let set = |addresses: &[Ipv4Addr]| addresses.iter().map(Ipv4Addr::to_string).collect::<Vec<_>>().join(",");
        // On input, so that the sender is told nothing.
        let mut script = format!("table ip {table} {{\nchain input {{\ntype filter hook input priority 0\n");
        for cut in &cuts {
            ensure!(cut.test_pair().is_some(), "there is no link to cut");
            let (from, to) = (set(&cut.from), set(&cut.to));
            for condition in cut.loss.conditions() {
                writeln!(script, "ip saddr {{ {from} }} ip daddr {{ {to} }} {condition} counter drop")?;
            }
        }
        tool_with_input("nft --file -", &[], &(script + "}\n}\n"))?;
        Ok(Self { table, cuts })
    }

    /// Sends datagrams over each cut, and fails unless they are lost.
    pub fn confirm(&self) -> Result<String> {
        let (mut all_sent, mut all_lost) = (0, 0);
        for cut in &self.cuts {
            let (from, to) = cut.test_pair().context("there is no link to cut")?;
            let (sender, receiver) = (UdpSocket::bind((from, 0))?, UdpSocket::bind((to, 0))?);
            receiver.set_read_timeout(Some(Duration::from_millis(1)))?;
            // At one in twenty, 400 all arrive once in 800 million tries.
            let (sent, least_lost) = if matches!(cut.loss, Loss::Percent(_)) { (400, 1) } else { (4, 4) };
            let mut lost = sent;
            for batch in vec![[0; TEST_BYTES]; sent].chunks(100) {
                for datagram in batch {
                    sender.send_to(datagram, receiver.local_addr()?)?;
                }
                while receiver.recv(&mut [0; TEST_BYTES]).is_ok() {
                    lost -= 1;
                }
            }
            ensure!(lost >= least_lost, "packets from {from} still reach {to}");
            (all_sent, all_lost) = (all_sent + sent, all_lost + lost);
        }
        Ok(format!("{all_lost} of {all_sent} test datagrams were lost"))
    }

    /// Returns how many packets the rules dropped.
    pub fn remove(self) -> Result<u64> {
        let dropped = packets_counted(&format!("table ip {}", self.table))?;
        tool(&format!("nft delete table ip {}", self.table), &[])?;
        Ok(dropped)
    }
}

/// For a table that may be on a machine's real network, where it would outlive the lab.
pub fn delete_table(table: &str) {
    if let Err(error) = tool(&format!("nft delete table ip {table}"), &[]) {
        eprintln!("the firewall table {table} must be deleted by hand: {error:#}");
    }
}

/// The sum of the counters in a table or a chain, which is named as for `nft list`.
pub fn packets_counted(object: &str) -> Result<u64> {
    let listing = tool(&format!("nft list {object}"), &[])?;
    Ok(listing.split("packets ").skip(1).filter_map(|rest| rest.split(' ').next()?.parse::<u64>().ok()).sum())
}

impl Cut {
    fn test_pair(&self) -> Option<(Ipv4Addr, Ipv4Addr)> {
        self.from.iter().flat_map(|&from| self.to.iter().map(move |&to| (from, to))).find(|(from, to)| from != to)
    }
}
