//! Limits the packets that each replica and gateway can carry. Real networks have such a limit, and loopback has none.

use std::{fmt::Write, net::Ipv4Addr};

use anyhow::Result;

use super::sys::{tool, tool_with_input};

/// The kernel counts bytes, so every packet is counted as at least this many.
const PACKET_BYTES: u64 = 16_000;
/// A queue holds what passes in a twentieth of a second, and then drops.
const QUEUES_PER_S: u32 = 20;

/// A device has one set of queues, so the gateways' packets are passed through this second one as they arrive.
const GATEWAYS_DEVICE: &str = "gateways";

/// Both directions share the limit. A packet between a replica and a gateway counts against both, and one between two
/// replicas against its receiver.
pub fn install(replicas: &[Ipv4Addr], gateways: &[Ipv4Addr], packets_per_s: u32) -> Result<()> {
    let mut script = queues("lo", replicas, packets_per_s)?;
    if !gateways.is_empty() {
        tool(&format!("ip link add {GATEWAYS_DEVICE} up type ifb"), &[])?;
        script += &queues(GATEWAYS_DEVICE, gateways, packets_per_s)?;
        writeln!(script, "qdisc add dev lo ingress")?;
        let redirect = format!("action mirred egress redirect dev {GATEWAYS_DEVICE}");
        for address in gateways {
            for end in ["dst", "src"] {
                writeln!(
                    script,
                    "filter add dev lo ingress protocol ip prio 1 u32 match ip {end} {address} {redirect}"
                )?;
            }
        }
    }
    tool_with_input("tc -batch -", &[], &script).map(drop)
}

/// The commands for `tc` that give each address a queue of its own on the device.
fn queues(device: &str, addresses: &[Ipv4Addr], packets_per_s: u32) -> Result<String> {
    let (rate, queue) = (u64::from(packets_per_s) * PACKET_BYTES, packets_per_s.div_ceil(QUEUES_PER_S));
    let burst = (rate / 500).max(1 << 17);
    let mut script = format!("qdisc add dev {device} root handle 1: htb direct_qlen 100000\n");
    for (class, address) in (1..).zip(addresses) {
        let limit = format!("rate {rate}bps mpu {PACKET_BYTES} burst {burst} cburst {burst} quantum 65536");
        writeln!(script, "class add dev {device} parent 1: classid 1:{class} htb {limit}")?;
        writeln!(script, "qdisc add dev {device} parent 1:{class} pfifo limit {queue}")?;
        for (rank, end) in [(1, "dst"), (2, "src")] {
            let packets = format!("protocol ip prio {rank} u32 match ip {end} {address}");
            writeln!(script, "filter add dev {device} parent 1: {packets} flowid 1:{class}")?;
        }
    }
    Ok(script)
}
