//! Which zone each process is in, and how far apart the zones are.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::{Action, ConnectTo, Kind, Node, Workload};

const LONGEST_ROUND_TRIP_MS: f64 = 1000.0;

/// In milliseconds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged, expecting = "a number of milliseconds, or one for each pair: { a.b = 30, a.c = 80, b.c = 60 }")]
pub enum RoundTrips {
    All(f64),
    /// Each pair is written once, in either order.
    Pairs(BTreeMap<String, BTreeMap<String, f64>>),
}

impl Default for RoundTrips {
    fn default() -> Self {
        Self::All(0.0)
    }
}

impl RoundTrips {
    fn between(&self, one: &str, other: &str) -> Option<f64> {
        match self {
            Self::All(round_trip) => Some(*round_trip),
            Self::Pairs(pairs) => {
                let written = |first: &str, second: &str| pairs.get(first)?.get(second).copied();
                written(one, other).xor(written(other, one))
            }
        }
    }
}

impl Workload {
    /// Each zone once: the replicas', and then any that has only callers.
    pub fn zones(&self) -> Vec<&str> {
        let mut zones = Vec::new();
        for zone in self.cluster.zones.iter().chain(&self.cluster.caller_zones) {
            if !zones.contains(&zone.as_str()) {
                zones.push(zone);
            }
        }
        zones
    }

    /// Processes other than replicas are dealt out to the zones in turn.
    pub fn zone_of(&self, node: Node) -> Option<&str> {
        let listed = match node.kind {
            Kind::Replica => &self.cluster.zones[..],
            Kind::Gateway => &[],
            Kind::Client | Kind::Shard | Kind::Worker => &self.cluster.caller_zones,
        };
        let zones = if listed.is_empty() { self.zones() } else { listed.iter().map(String::as_str).collect() };
        Some(zones[(node.index as usize).checked_rem(zones.len())?])
    }

    /// The processes of one kind in a zone.
    pub fn processes_in(&self, zone: &str, kind: Kind) -> impl Iterator<Item = Node> {
        let all = (0..self.processes(kind)).map(move |index| Node { kind, index });
        all.filter(move |&node| self.zone_of(node) == Some(zone))
    }

    /// The place of a process's zone in [`Workload::zones`].
    pub fn zone_number(&self, node: Node) -> Option<u8> {
        let own = self.zone_of(node)?;
        self.zones().iter().position(|&zone| zone == own).map(|number| number as u8)
    }

    /// How long a packet takes from one zone to another, by their numbers, wherever it takes any time.
    pub fn zone_delays(&self) -> Vec<(u8, u8, Duration)> {
        let zones = self.zones();
        let mut delays = Vec::new();
        for (from, one) in (0..).zip(&zones) {
            for (to, other) in (0..).zip(&zones).filter(|&(to, _)| to != from) {
                let round_trip_ms = self.cluster.zone_round_trip_ms.between(one, other).expect("it was validated");
                delays.push((from, to, Duration::from_secs_f64(round_trip_ms / 2000.0)));
            }
        }
        delays.retain(|(.., delay)| !delay.is_zero());
        delays
    }

    pub(super) fn validate_zones(&self) -> Result<()> {
        let cluster = &self.cluster;
        if cluster.zones.is_empty() {
            let is_unused = cluster.zone_round_trip_ms == RoundTrips::default()
                && cluster.caller_zones.is_empty()
                && cluster.leader_zones.is_empty();
            ensure!(is_unused, "the other settings for zones need cluster.zones");
            return Ok(());
        }
        let replicas = cluster.replicas as usize;
        ensure!(cluster.zones.len() == replicas, "cluster.zones must have a name for each of the {replicas} replicas");
        ensure!(cluster.connect_to != ConnectTo::Links, "with connect_to = \"links\", there can be no zones");
        ensure!(cluster.replica_packets_per_s.is_none(), "packets between zones cannot be limited");
        ensure!(self.fault.iter().all(|it| it.action != Action::Replace), "a replacement would have no zone");

        let zones = self.zones();
        ensure!(zones.len() <= 9, "there can be 9 zones at most");
        for zone in &cluster.leader_zones {
            ensure!(cluster.zones.contains(zone), "cluster.leader_zones has {zone:?}, where there is no replica");
        }
        for (at, one) in zones.iter().enumerate() {
            for other in &zones[..at] {
                let round_trip_ms = cluster.zone_round_trip_ms.between(one, other);
                round_trip_ms.filter(|it| (0.0..=LONGEST_ROUND_TRIP_MS).contains(it)).with_context(|| {
                    format!("cluster.zone_round_trip_ms needs {other}.{one} once, from 0 to {LONGEST_ROUND_TRIP_MS}")
                })?;
            }
        }
        if let RoundTrips::Pairs(pairs) = &cluster.zone_round_trip_ms {
            let written: usize = pairs.values().map(BTreeMap::len).sum();
            let expected = zones.len() * (zones.len() - 1) / 2;
            ensure!(written == expected, "cluster.zone_round_trip_ms has a pair that is not two of {zones:?}");
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ZONES: &str = "zones = ['a', 'a', 'b', 'b', 'c']\n";

    fn parse(cluster: &str) -> Result<Workload> {
        Workload::parse(&format!("[jobs]\nrate = 1\n[cluster]\n{cluster}"), &[], 1.0)
    }

    #[test]
    fn each_pair_has_its_own_delay_both_ways_and_keeps_it_as_run() {
        let workload = parse(&format!("{ZONES}zone_round_trip_ms = {{ a.b = 30, c.a = 80, b.c = 0 }}")).unwrap();
        let again = Workload::parse(&workload.as_run(), &[], 1.0).unwrap();
        let delays = again.zone_delays().into_iter().map(|(from, to, delay)| (from, to, delay.as_millis()));
        assert_eq!(Vec::from_iter(delays), [(0, 1, 15), (0, 2, 40), (1, 0, 15), (2, 0, 40)]);
    }

    #[test]
    fn gateways_are_in_every_zone_and_callers_where_they_are_put() {
        let workload = parse(&format!("{ZONES}caller_zones = ['b', 'd']")).unwrap();
        let zones = |kind| String::from_iter((0..5).flat_map(|index| workload.zone_of(Node { kind, index })));
        assert_eq!([Kind::Replica, Kind::Gateway, Kind::Shard].map(zones), ["aabbc", "abcda", "bdbdb"]);
    }

    #[test]
    fn mistakes_are_named() {
        for (cluster, named) in [
            ("zones = ['a']".to_owned(), "each of the 5"),
            ("zone_round_trip_ms = 2".into(), "need cluster.zones"),
            ("[[fault]]\ntarget = 'zone'".into(), "needs cluster.zones"),
            (format!("{ZONES}zone_round_trip_ms = -1"), "from 0 to"),
            (format!("{ZONES}zone_round_trip_ms = 'far'"), "one for each pair"),
            (format!("{ZONES}zone_round_trip_ms = {{ a.b = 1, a.c = 1 }}"), "b.c once"),
            (format!("{ZONES}zone_round_trip_ms = {{ a.b = 1, a.c = 1, b.c = 1, a.d = 1 }}"), "not two of"),
            (format!("{ZONES}leader_zones = ['d']"), "no replica"),
            (format!("{ZONES}[[fault]]\ntarget = 'zone'\ndo = 'wipe'"), "nothing to a gateway"),
            (format!("{ZONES}[[fault]]\ntarget = 'region'\ndo = 'kill'"), "a region can only"),
        ] {
            let error = format!("{:#}", parse(&cluster).unwrap_err());
            assert!(error.contains(named), "{error}");
        }
    }
}
