//! The gateways that have links to this replica, which it compares with each other and lists for clients.

use std::{collections::BTreeMap, mem, sync::Arc, time::Duration};

use gavel_outlier::{is_outlier, median};

use super::balance;
use crate::{
    Name, StreamId,
    handler::{Destination, Directory, GatewayId, GatewayReport},
    state::View,
    tuning::{ADMIT_SLOWNESS_FOR, HOLD, OUT_OF_TOUCH_AFTER},
};

/// Every gateway is sent the addresses of all, so each one lengthens the time between two lists by this much.
const RELIST_SPACING: Duration = Duration::from_millis(2);
/// A gateway that has not pinged for this long may have failed. The leader must know before the shortest lease ends.
const PING_OVERDUE: Duration = Duration::from_millis(400);

/// A gateway that has a link to this replica.
#[derive(Clone, Debug)]
pub struct LinkedGateway {
    pub id: GatewayId,
    pub report: GatewayReport,
    pub is_outlier: bool,
    /// It has stopped pinging, though its link is open.
    pub is_silent: bool,
    /// It has lately been an outlier, and may look quick only because its streams have left.
    was_outlier: bool,
}

impl LinkedGateway {
    /// How many streams it has, if it could take more.
    pub(crate) fn streams_if_welcoming(&self) -> Option<usize> {
        (!self.is_silent && !self.is_outlier && !self.report.is_draining).then_some(self.report.streams)
    }

    /// Its load, likewise. A congested gateway's streams are placed by their number instead.
    pub(super) fn load_if_welcoming(&self) -> Option<u64> {
        self.streams_if_welcoming().and(self.report.load).filter(|_| !self.report.is_congested && !self.was_outlier)
    }
}

struct Gateway {
    linked: LinkedGateway,
    heard_at: Duration,
    outlier_at: Option<Duration>,
    rebalance_to: Option<Name>,
    /// When it last had somewhere to pass streams to.
    rebalanced_at: Option<Duration>,
}

#[derive(Default)]
pub(super) struct Gateways {
    links: BTreeMap<StreamId, Gateway>,
    pub(super) directory: Arc<Directory>,
    relist_at: Duration,
    /// Since the last review, a gateway with streams has lost its link, or the replica has stopped serving it.
    has_cut_streams_off: bool,
    streams_lost_at: Option<Duration>,
}

impl LinkedGateway {
    /// How many of its streams this replica is serving.
    fn streams_here(&self) -> usize {
        if self.report.is_home && !self.is_silent { self.report.streams } else { 0 }
    }
}

impl Gateway {
    fn has_streams(&self) -> bool {
        self.linked.report.streams > 0 && !self.linked.is_silent
    }
}

impl Gateways {
    pub(super) fn greet(&mut self, stream: StreamId, id: GatewayId, now: Duration) {
        // A gateway's earlier link may still be open, and the gateway must not be compared with, or listed beside, itself.
        for earlier in self.links.values_mut().filter(|gateway| gateway.linked.id.is_same_gateway(&id)) {
            earlier.heard_at = now.saturating_sub(HOLD);
        }
        let linked = LinkedGateway {
            id,
            report: GatewayReport::default(),
            is_outlier: false,
            is_silent: false,
            was_outlier: false,
        };
        self.links.insert(
            stream,
            Gateway { linked, heard_at: now, outlier_at: None, rebalance_to: None, rebalanced_at: None },
        );
    }

    pub(super) fn take_ping(&mut self, stream: StreamId, report: GatewayReport, now: Duration) {
        let gateway = self.links.get_mut(&stream).expect("a gateway says hello first");
        gateway.heard_at = now;
        gateway.linked.report = report;
    }

    pub(super) fn remove(&mut self, stream: StreamId) {
        self.has_cut_streams_off |= self.links.remove(&stream).is_some_and(|gateway| gateway.has_streams());
    }

    pub(super) fn linked(&self) -> impl Iterator<Item = &LinkedGateway> {
        self.links.values().map(|gateway| &gateway.linked)
    }

    /// How many streams the gateways have whose home this is.
    pub(super) fn streams(&self) -> usize {
        self.linked().map(LinkedGateway::streams_here).sum()
    }

    pub(super) fn outliers(&self) -> Vec<GatewayId> {
        self.linked().filter(|gateway| gateway.is_outlier).map(|gateway| gateway.id.clone()).collect()
    }

    /// Those that should pass on streams, and where to.
    pub(super) fn moves(&self) -> Vec<(GatewayId, Name)> {
        let heard = self.links.values().filter(|gateway| !gateway.linked.is_silent);
        heard.filter_map(|gateway| Some((gateway.linked.id.clone(), gateway.rebalance_to.clone()?))).collect()
    }

    /// The replica has stopped serving.
    pub(super) fn interrupt(&mut self) {
        let has_streams = self.links.values().any(Gateway::has_streams);
        self.has_cut_streams_off |= has_streams;
    }

    /// Whether some gateway's streams have just lost their way here. That stays so for long enough to reach the leader.
    pub(super) fn review_lost_streams(&mut self, now: Duration) -> bool {
        let is_overdue = |gateway: &Gateway| gateway.has_streams() && now > gateway.heard_at + PING_OVERDUE;
        if mem::take(&mut self.has_cut_streams_off) || self.links.values().any(is_overdue) {
            self.streams_lost_at = Some(now);
        }
        self.streams_lost_at.is_some_and(|at| now < at + OUT_OF_TOUCH_AFTER)
    }

    /// Brings the directory up to date with the cluster's addresses and its revoked tokens.
    pub(super) fn relist(
        &mut self,
        replicas: Vec<Name>,
        zone: &Name,
        destinations: Vec<Destination>,
        view: &View,
        now: Duration,
    ) {
        let standalone = || self.linked().filter(|gateway| !gateway.id.is_embedded && !gateway.is_silent);
        let mut gateways: Vec<_> = standalone().map(|gateway| gateway.id.address.clone()).collect();
        // An address that several advertise is listed for each, which is how an SDK knows it for a balancer's.
        gateways.sort_unstable();

        let all_streams: usize = standalone().map(|gateway| gateway.report.streams).sum();
        let has_room =
            |report: &GatewayReport| !report.is_draining && 2 * report.streams * gateways.len() < all_streams;
        let underused = standalone().filter(|gateway| has_room(&gateway.report));
        let underused: Vec<_> = underused.map(|gateway| gateway.id.address.clone()).collect();

        let has_every_replica = replicas.len() == view.group().members().count();
        let told = &self.directory;
        let has_same_addresses = (&told.replicas, &told.gateways, &told.underused)
            == (&replicas, &gateways, &underused)
            && told.has_every_replica == has_every_replica
            && told.destinations == destinations;
        let cluster_version = view.versions().current;
        let is_urgent = told.revoked.len() != view.revoked().len() || told.cluster_version != cluster_version;
        if (!has_same_addresses && now >= self.relist_at) || is_urgent {
            self.relist_at = now + RELIST_SPACING * gateways.len() as u32;
            let revoked = view.revoked().iter().cloned().collect();
            self.directory = Arc::new(Directory {
                replicas,
                has_every_replica,
                gateways,
                underused,
                revoked,
                zone: zone.clone(),
                destinations,
                cluster_version,
            });
        }
    }

    /// Marks a gateway that is far slower than most. Only one is ever marked, so that a cause which they share cannot
    /// pile every stream onto a few. It is the first by name and not the slowest, so that every replica marks the same
    /// one, and goes on doing so.
    ///
    /// The embedded gateway has no other home to go to, so it is marked when this replica is slow.
    pub(super) fn find_outlier(&mut self, is_replica_slow: bool, now: Duration) {
        let is_comparable = |gateway: &Gateway| !gateway.linked.id.is_embedded && now < gateway.heard_at + HOLD;
        let comparable = || self.links.values().filter(|gateway| is_comparable(gateway)).map(|gateway| &gateway.linked);
        let usual = median(comparable().map(|gateway| gateway.report.delay)).unwrap_or_default();
        let slow = comparable().filter(|gateway| is_outlier(gateway.report.delay, usual));
        let others_have_room = comparable().filter(|gateway| gateway.report.is_congested).count() <= 1;
        let outlier = slow.map(|gateway| gateway.id.name.clone()).min().filter(|_| others_have_room);

        for gateway in self.links.values_mut() {
            let is_named = is_comparable(gateway) && outlier.as_ref() == Some(&gateway.linked.id.name);
            gateway.linked.is_outlier = is_named || (gateway.linked.id.is_embedded && is_replica_slow);
            gateway.linked.is_silent = now >= gateway.heard_at + HOLD;
            if gateway.linked.is_outlier {
                gateway.outlier_at = Some(now);
            }
            gateway.linked.was_outlier = gateway.outlier_at.is_some_and(|at| now < at + ADMIT_SLOWNESS_FOR);
        }
    }

    /// Streams move between gateways of one kind. `embedded` are the other replicas', each with its streams.
    pub(super) fn rebalance(&mut self, embedded: &[(&Name, usize)], now: Duration) {
        let standalone = self.linked().filter(|gateway| !gateway.id.is_embedded);
        let standalone =
            standalone.filter_map(|gateway| Some((gateway.id.address.clone(), gateway.streams_if_welcoming()?)));
        let standalone = Vec::from_iter(standalone);
        for gateway in self.links.values_mut() {
            let LinkedGateway { id, report, .. } = &gateway.linked;
            let phase = match (&gateway.rebalance_to, gateway.rebalanced_at) {
                (Some(_), _) => balance::Phase::Moving,
                (None, Some(at)) if now < at + balance::SETTLE_WITHIN => balance::Phase::Settling,
                (None, _) => balance::Phase::Still,
            };
            gateway.rebalance_to = if !report.is_home {
                None
            } else if id.is_embedded {
                balance::rebalance_to(report, embedded, phase)
            } else {
                let others = standalone.iter().filter(|(address, _)| *address != id.address);
                let others = Vec::from_iter(others.map(|(address, streams)| (address, *streams)));
                balance::rebalance_to(report, &others, phase)
            };
            if gateway.rebalance_to.is_some() {
                gateway.rebalanced_at = Some(now);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gateway_that_was_slow_is_given_no_load_as_soon_as_its_streams_have_left() {
        let mut links = Gateways::default();
        for nth in 0..3 {
            let (name, zone, build) = (Name::from(nth.to_string()), Name::default(), Default::default());
            let id = GatewayId { address: name.clone(), name, zone, is_embedded: false, build };
            links.greet(StreamId(nth), id, Duration::ZERO);
        }
        let mut welcoming_at = |now, first_delay_ms| {
            for (nth, delay) in (0..).zip([first_delay_ms, 1, 1].map(Duration::from_millis)) {
                links.take_ping(StreamId(nth), GatewayReport { delay, load: Some(0), ..GatewayReport::default() }, now);
            }
            links.find_outlier(false, now);
            links.linked().filter_map(LinkedGateway::load_if_welcoming).count()
        };
        assert_eq!(welcoming_at(Duration::ZERO, 500), 2);
        assert_eq!(welcoming_at(ADMIT_SLOWNESS_FOR / 2, 1), 2);
        assert_eq!(welcoming_at(ADMIT_SLOWNESS_FOR, 1), 3);
    }

    #[test]
    fn a_gateway_is_not_compared_with_its_own_earlier_link() {
        let mut links = Gateways::default();
        let now = Duration::from_secs(10);
        for (stream, delay_ms) in [(StreamId(1), 1), (StreamId(2), 500)] {
            links.greet(
                stream,
                GatewayId {
                    name: "g".into(),
                    address: "g:1".into(),
                    zone: "".into(),
                    is_embedded: false,
                    build: Default::default(),
                },
                now,
            );
            let report = GatewayReport { delay: Duration::from_millis(delay_ms), ..GatewayReport::default() };
            links.take_ping(stream, report, now);
        }
        links.find_outlier(false, now);
        assert!(links.linked().all(|gateway| !gateway.is_outlier));
        assert_eq!(links.linked().filter(|gateway| !gateway.is_silent).count(), 1);
    }
}
