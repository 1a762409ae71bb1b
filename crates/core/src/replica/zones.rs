//! A replica's part in keeping traffic within zones: it passes the leadership to a preferred zone, and tells gateways
//! which of them could take each zone's streams. Only speed depends on anything here.

use std::time::Duration;

use super::{Replica, reports::in_touch};
use crate::{Epoch, Name, Settings, handler::Destination};

/// A replica that comes to lead this soon after an operator named it is taken to lead for that reason.
const ORDERED_TRANSFER_WITHIN: Duration = Duration::from_secs(3);
/// What the guide allows one gateway.
const STREAMS_PER_GATEWAY: usize = 3000;

/// What `gavel cluster lead` has asked of this replica, which outranks the preferred zones until the next election.
#[derive(Default)]
pub(super) struct OrderToLead {
    named_at: Option<Duration>,
    epoch: Option<Epoch>,
}

/// The place of a replica's zone among those that should have the leader. All other zones come equally last.
pub(super) fn leader_preference(Settings { zone, leader_zones, .. }: &Settings) -> u8 {
    let place = leader_zones.iter().position(|preferred| preferred == zone);
    place.unwrap_or(leader_zones.len()).try_into().unwrap_or(u8::MAX)
}

impl Replica {
    pub(super) fn note_order_to_lead(&mut self) {
        // One that does not serve may be replaying an old order.
        self.order_to_lead.named_at = self.intake.is_open().then_some(self.uptime);
    }

    pub(super) fn pass_leadership_to_preferred_zone(&mut self) {
        let Some(epoch) = self.leads() else { return };
        if self.order_to_lead.named_at.take().is_some_and(|at| self.uptime < at + ORDERED_TRANSFER_WITHIN) {
            self.order_to_lead.epoch = Some(epoch);
        }
        if self.order_to_lead.epoch != Some(epoch)
            && let Some(successor) = self.consensus.preferred_successor()
        {
            tracing::info!("handing the leadership over to a preferred zone");
            self.consensus.hand_over(successor);
        }
    }

    /// The gateways, embedded or not, that have a zone and could take more streams.
    pub(super) fn destinations(&self) -> Vec<Destination> {
        let separate = self.gateways.linked().filter(|gateway| !gateway.id.is_embedded);
        let most = most_streams(&Vec::from_iter(separate.filter_map(|gateway| gateway.streams_if_welcoming())));
        let linked = self.gateways.linked().map(|gateway| {
            let has_room =
                gateway.streams_if_welcoming().is_some_and(|streams| streams < most) && !gateway.report.is_congested;
            (&gateway.id.address, &gateway.id.zone, has_room)
        });
        let embedded_elsewhere = in_touch(&self.reports, &self.consensus).map(|(_, report)| {
            let has_room = report.is_serving && report.embedded_streams.is_some() && !report.is_crowded;
            (&report.address, &report.zone, has_room)
        });
        destinations_among(linked.chain(embedded_elsewhere).collect())
    }
}

/// A gateway with this many is sent no more, or the last one in a zone would get the streams of all that have failed.
fn most_streams(of_each_gateway: &[usize]) -> usize {
    let mean = of_each_gateway.iter().sum::<usize>() / of_each_gateway.len().max(1);
    STREAMS_PER_GATEWAY.max(mean * 3 / 2)
}

/// Takes each gateway's address and zone, and whether it has room. A balancer's address that leads to several zones is
/// no destination: a stream that was sent there would be sent again and again.
fn destinations_among(mut gateways: Vec<(&Name, &Name, bool)>) -> Vec<Destination> {
    gateways.sort_unstable();
    let destination = |sharing: &[(&Name, &Name, bool)]| {
        let (address, zone, _) = sharing[0];
        let is_fit = !zone.is_empty() && sharing.iter().all(|&(_, other, has_room)| other == zone && has_room);
        is_fit.then(|| Destination { address: address.clone(), zone: zone.clone() })
    };
    gateways.chunk_by(|one, other| one.0 == other.0).filter_map(destination).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_is_a_destination_only_if_every_gateway_behind_it_has_room_in_one_zone() {
        let gateways = [
            ("spanning", "a", true),
            ("zonal", "a", true),
            ("spanning", "b", true),
            ("zonal", "a", true),
            ("full", "a", false),
            ("nowhere", "", true),
        ];
        let named = gateways.map(|(address, zone, has_room)| (Name::from(address), Name::from(zone), has_room));
        let found =
            destinations_among(named.iter().map(|(address, zone, has_room)| (address, zone, *has_room)).collect());
        assert_eq!(found, [Destination { address: "zonal".into(), zone: "a".into() }]);
    }
}
