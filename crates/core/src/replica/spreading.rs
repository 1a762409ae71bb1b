//! Says which gateway should pass some of its load to which, so that no replica's applier has far more than another's.
//!
//! Streams move only between gateways of one kind, within a zone. The leader's own gateway passes on all that it can:
//! its streams would have to find another when the leader fails, just as the cluster has least time to spare.
//! `journal/decisions/spreading-participants.md` has the measurements.

use std::time::Duration;

use super::{Replica, reports::in_touch};
use crate::{
    ClusterVersion, Epoch, Name, PeerReport, Tag,
    handler::{GatewayId, Spread},
    tuning::{SPREAD_ABOVE_LOAD, SPREAD_AFTER, SPREAD_LAG, SPREAD_SURPLUS_PERCENT},
};

/// The load of the sender's embedded gateway, if that could take more.
pub(super) const EMBEDDED_LOAD: Tag<u64> = Tag::new(ClusterVersion::SEVENTH, 40);
/// The leader's gateway counts as empty with one part in this many of the load, which no 99th percentile shows.
const NEGLIGIBLE_SHARE: u64 = 200;

/// The epoch in which this replica has served without a break, and since when.
#[derive(Default)]
pub(super) struct Steadiness(Option<(Epoch, Duration)>);

/// A gateway that could take more.
#[derive(Clone, Copy)]
struct Place<'a> {
    address: &'a Name,
    load: u64,
}

/// What a gateway with this load should pass on. Only the fullest does, so that several do not flood the same one.
fn plan(own: Place, others: &[Place], should_be_empty: bool) -> Option<Spread> {
    let total = own.load + others.iter().map(|other| other.load).sum::<u64>();
    // Behind a balancer's address, a stream would land anywhere.
    let emptiest = others.iter().filter(|other| other.address != own.address).min_by_key(|other| other.load)?;
    if total < SPREAD_ABOVE_LOAD {
        return None;
    }

    // A single other gateway would get the load of both.
    let is_emptying = should_be_empty && others.len() > 1;
    let mean = total / (others.len() as u64 + u64::from(!is_emptying));
    let surplus = if is_emptying {
        Some(own.load).filter(|&load| load > total / NEGLIGIBLE_SHARE)?
    } else {
        let is_fullest = others.iter().all(|other| other.load <= own.load);
        own.load.checked_sub(mean).filter(|&surplus| is_fullest && 100 * surplus > SPREAD_SURPLUS_PERCENT * mean)?
    };
    let amount = surplus.min(mean.saturating_sub(emptiest.load));
    Some(Spread { to: emptiest.address.clone(), percent: (100 * amount).div_ceil(own.load) as u32, is_emptying })
}

impl Replica {
    /// Is called with each heartbeat. Nothing moves from here, or to here, while a failover's backlog may last.
    pub(super) fn review_steadiness(&mut self) -> bool {
        let epoch = self.view.epoch;
        let since = self.steadiness.0.filter(|&(then, _)| then == epoch).map_or(self.uptime, |(_, since)| since);
        let is_serving = self.intake.refusal().is_none() && self.consensus.leader().is_some();
        self.steadiness.0 = is_serving.then_some((epoch, since));
        is_serving && self.uptime >= since + SPREAD_AFTER
    }

    /// One that was lately found slow looks quick only because its streams have left it.
    pub(super) fn embedded_load_if_welcoming(&self, is_steady: bool, was_found_slow: bool) -> Option<u64> {
        let embedded = self.gateways.linked().find(|gateway| gateway.id.is_embedded)?;
        embedded.load_if_welcoming().filter(|_| is_steady && !was_found_slow && self.leads().is_none())
    }

    pub(super) fn plan_spreads(&self) -> Vec<(GatewayId, Spread)> {
        let at_home = self.gateways.linked().filter(|gateway| gateway.report.is_home && !gateway.is_silent);
        let spreads = at_home.filter_map(|gateway| {
            let own = Place { address: &gateway.id.address, load: gateway.load_if_welcoming()? };
            let spread =
                if gateway.id.is_embedded { self.plan_embedded(own) } else { self.plan_standalone(own, &gateway.id) };
            Some((gateway.id.clone(), spread?))
        });
        spreads.collect()
    }

    fn plan_embedded(&self, own: Place) -> Option<Spread> {
        let peers = || in_touch(&self.reports, &self.consensus).map(|(_, report)| report);
        let in_zone = || peers().filter(|report| report.zone == self.settings.zone);
        let load_of = |report: &PeerReport| {
            // One that is behind sends few replies, and so looks empty.
            report.tagged.get(&EMBEDDED_LOAD).filter(|_| self.view.time.since(report.time) < SPREAD_LAG)
        };
        let others = in_zone().filter_map(|report| Some(Place { address: &report.address, load: load_of(report)? }));
        let others = Vec::from_iter(others);
        // While a replica is missing, the others need the leader's help, and its streams can later go straight there.
        let has_every_follower = peers().count() == self.consensus.peers().count() && others.len() == in_zone().count();
        plan(own, &others, self.leads().is_some() && has_every_follower)
    }

    /// Standalone gateways spread themselves over the followers, so even gateways make even appliers.
    fn plan_standalone(&self, own: Place, id: &GatewayId) -> Option<Spread> {
        let is_peer = |other: &GatewayId| !other.is_embedded && other.zone == id.zone && !other.is_same_gateway(id);
        let peers = self.gateways.linked().filter(|other| is_peer(&other.id));
        let others =
            peers.filter_map(|other| Some(Place { address: &other.id.address, load: other.load_if_welcoming()? }));
        plan(own, &Vec::from_iter(others), false)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Loads are in hundredths of the least that is spread. The first is the gateway's own.
    fn plan_for(loads: &[(&str, u64)], should_be_empty: bool) -> Option<(String, u32)> {
        let names = Vec::from_iter(loads.iter().map(|&(name, _)| Name::from(name)));
        let place = |(address, &(_, load))| Place { address, load: load * SPREAD_ABOVE_LOAD.div_ceil(100) };
        let places = Vec::from_iter(names.iter().zip(loads).map(place));
        plan(places[0], &places[1..], should_be_empty).map(|spread| (spread.to.to_string(), spread.percent))
    }

    #[test]
    fn the_fullest_passes_its_surplus_to_the_emptiest_and_no_more_than_that_lacks() {
        assert_eq!(plan_for(&[("own", 200), ("a", 100), ("b", 0)], false), Some(("b".into(), 50)));
        assert_eq!(plan_for(&[("own", 400), ("a", 100), ("b", 100)], false), Some(("a".into(), 25)));
        assert_eq!(plan_for(&[("own", 200), ("a", 210), ("b", 0)], false), None);
    }

    #[test]
    fn nothing_moves_under_a_light_load_for_a_small_surplus_or_to_the_same_address() {
        assert_eq!(plan_for(&[("own", 99), ("a", 0), ("b", 0)], true), None);
        assert_eq!(plan_for(&[("own", 110), ("a", 100), ("b", 90)], false), None);
        assert_eq!(plan_for(&[("own", 300), ("own", 0), ("own", 0)], false), None);
    }

    #[test]
    fn the_leader_is_emptied_unless_one_follower_would_have_everything() {
        assert_eq!(plan_for(&[("own", 10), ("a", 200), ("b", 100)], true), Some(("b".into(), 100)));
        assert_eq!(plan_for(&[("own", 1), ("a", 200), ("b", 100)], true), None);
        assert_eq!(plan_for(&[("own", 100), ("a", 100)], true), None);
    }
}
