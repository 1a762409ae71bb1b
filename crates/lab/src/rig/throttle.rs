//! Limits the packets that each replica can carry. Real networks have such a limit, and loopback has none.

use std::{fmt::Write, net::Ipv4Addr};

use anyhow::Result;

use super::sys::tool_with_input;

/// The kernel counts bytes, so every packet is counted as at least this many.
const PACKET_BYTES: u64 = 16_000;
/// A queue holds what passes in a twentieth of a second, and then drops.
const QUEUES_PER_S: u32 = 20;

/// Both directions share the limit. A packet between two replicas counts against its receiver.
pub fn install(replicas: impl Iterator<Item = Ipv4Addr>, packets_per_s: u32) -> Result<()> {
    let (rate, queue) = (u64::from(packets_per_s) * PACKET_BYTES, packets_per_s.div_ceil(QUEUES_PER_S));
    let burst = (rate / 500).max(1 << 17);
    let mut script = String::from("qdisc add dev lo root handle 1: htb direct_qlen 100000\n");
    for (class, address) in (1..).zip(replicas) {
        let limit = format!("rate {rate}bps mpu {PACKET_BYTES} burst {burst} cburst {burst} quantum 65536");
        writeln!(script, "class add dev lo parent 1: classid 1:{class} htb {limit}")?;
        writeln!(script, "qdisc add dev lo parent 1:{class} pfifo limit {queue}")?;
        for (rank, end) in [(1, "dst"), (2, "src")] {
            writeln!(
                script,
                "filter add dev lo parent 1: protocol ip prio {rank} u32 match ip {end} {address} flowid 1:{class}"
            )?;
        }
    }
    tool_with_input("tc -batch -", &[], &script).map(drop)
}
