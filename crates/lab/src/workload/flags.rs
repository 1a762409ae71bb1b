//! The flags that a workload gives to `gavel server` and `gavel gateway`, and to the lab's own processes.

use super::{GatewayHome, Kind, Node, Workload};

/// The default of a replica's `--max-connections`.
const EMBEDDED_CONNECTIONS: u32 = 8192;
/// For the lab's probes, final reads and status calls, and for streams that are being replaced.
const SPARE_CONNECTIONS: u32 = 1024;
/// A workload's own connections then come near the default of `--max-embedded-streams`.
const CROWD: u32 = 900 + SPARE_CONNECTIONS;

impl Workload {
    pub fn replica_flags(&self) -> Vec<String> {
        let mut flags = self.cluster.server_flags.clone();
        flags.extend(self.cluster.lasting_witness.then(|| "--lasting-witness".into()));
        flags.extend(self.cluster.window_mib.map(|mib| format!("--window-mib={mib}")));
        flags.extend(self.cluster.key_retention_s.map(|seconds| format!("--key-retention={seconds}s")));
        let needed = self.connections() + SPARE_CONNECTIONS;
        for (limit, raise_from) in [("--max-connections", EMBEDDED_CONNECTIONS), ("--max-embedded-streams", CROWD)] {
            let is_set = flags.iter().any(|flag| flag.starts_with(limit));
            if self.processes(Kind::Gateway) == 0 && needed > raise_from && !is_set {
                flags.push(format!("{limit}={needed}"));
            }
        }
        flags
    }

    /// The zone that a process is told that it is in.
    pub fn known_zone_of(&self, node: Node) -> Option<&str> {
        self.zone_of(node).filter(|_| self.cluster.zones_are_known)
    }

    /// For a replica or a gateway.
    pub fn zone_flags(&self, server: Node) -> Vec<String> {
        let Some(zone) = self.known_zone_of(server) else { return Vec::new() };
        let preferred = self.cluster.leader_zones.iter().filter(|_| server.kind == Kind::Replica);
        preferred.map(|zone| format!("--leader-zones={zone}")).chain([format!("--zone={zone}")]).collect()
    }

    pub fn host_flags(&self, kind: Kind) -> &'static [&'static str] {
        if self.has_fault(kind, |_| true) { &[] } else { &["--no-faults"] }
    }

    pub fn gateway_flags(&self) -> [&'static str; 2] {
        match self.cluster.gateway_home {
            GatewayHome::Follower => ["--home", "follower"],
            GatewayHome::Leader => ["--home", "leader"],
        }
    }
}
