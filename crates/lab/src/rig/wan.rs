//! Delays the packets between zones, in the run's private network namespace.
//!
//! Many kernels lack `netem`. So each zone has its own block of loopback addresses, and a routing rule sends what goes
//! from one block to another out of a TUN device. The lab reads each packet there, and writes it back when it is due.
//! Unlike with a proxy, TCP itself meets the delay, so its handshakes, windows and retransmissions are real.

use std::{
    fs,
    net::Ipv4Addr,
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use tun_rs::{DeviceBuilder, SyncDevice};

use super::sys::{tool, tool_with_input};

/// Nearly loopback's, since every packet costs two system calls here.
const MTU: usize = 65_000;
/// In each direction between two zones. More are dropped, as a router would.
const PACKETS_IN_FLIGHT: usize = 10_000;
/// A network does not wait for a core, so its threads go ahead of the servers' and the load's.
const NICENESS: i32 = -20;

/// The first address of a zone's /16. The lab's own status calls come from 127.0.0.1, which is in no zone.
pub fn block_of(zone: u8) -> Ipv4Addr {
    Ipv4Addr::new(127, 1 + zone, 0, 0)
}

/// Takes the delay from one zone to another, by their numbers. It lasts as long as this process.
pub fn install(delays: &[(u8, u8, Duration)]) -> Result<()> {
    if delays.is_empty() {
        return Ok(());
    }
    // The rule that finds this machine's own addresses normally comes before any other.
    tool("ip rule add pref 2 lookup local", &[])?;
    tool("ip rule del pref 0", &[])?;
    for (table, &(from, to, delay)) in (1..).zip(delays) {
        let name = format!("zone{from}to{to}");
        let device = DeviceBuilder::new().name(&name).build_sync().context("delay between zones needs /dev/net/tun")?;
        for (setting, value) in [("route_localnet", "1"), ("accept_local", "1"), ("rp_filter", "0")] {
            for scope in ["all", &name] {
                fs::write(format!("/proc/sys/net/ipv4/conf/{scope}/{setting}"), value)?;
            }
        }
        let script = format!(
            "link set {name} up mtu {MTU} txqueuelen {PACKETS_IN_FLIGHT}\n\
             route add default dev {name} table {table}\n\
             rule add pref 1 iif lo from {}/16 to {}/16 lookup {table}\n",
            block_of(from),
            block_of(to)
        );
        tool_with_input("ip -batch -", &[], &script)?;
        echo_after(delay, device)?;
    }
    Ok(())
}

fn echo_after(delay: Duration, device: SyncDevice) -> Result<()> {
    let (in_flight, arriving) = mpsc::sync_channel(PACKETS_IN_FLIGHT);
    let near_end = Arc::new(device);
    let far_end = near_end.clone();
    spawn(move || {
        let mut packet = vec![0; MTU];
        loop {
            let length = near_end.recv(&mut packet).expect("the device is ours, and is never removed");
            in_flight.send((Instant::now() + delay, packet[..length].to_vec())).expect("the other thread never ends");
        }
    })?;
    spawn(move || {
        for (due, packet) in arriving {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            // A packet that the kernel has no room for is lost, and TCP sends it again.
            let _ = far_end.send(&packet);
        }
    })
}

fn spawn(carry: impl FnOnce() + Send + 'static) -> Result<()> {
    thread::Builder::new().name("wan".into()).spawn(|| {
        // An ordinary user may not, and then a busy machine adds to the delay.
        let _ = rustix::process::nice(NICENESS);
        carry();
    })?;
    Ok(())
}
