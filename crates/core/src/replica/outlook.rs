//! Whether any other replica is serving, which decides whether this one's streams may wait when it cannot.

use std::time::Duration;

use super::{Replica, gossip::NEWS_LASTS};
use crate::{Gossip, Name, ReplicaId, front::Outlook};

/// The log never rests for this long while it has a leader.
const STALLED_AFTER: Duration = Duration::from_millis(400);
const NEWS_SPREADS_WITHIN: Duration = Duration::from_millis(500);
/// A crowded front that closes among strained ones is probably only congested, and quiet will cure that.
const CROWD_STAYS_FOR: Duration = Duration::from_millis(2500);

impl Replica {
    pub(super) fn is_stalled(&self) -> bool {
        self.front.refusal().is_some()
            || self.consensus.leader().is_none()
            || !self.consensus.has_majority()
            || self.uptime > self.health.applied_at + STALLED_AFTER
    }

    pub(super) fn look_for_service(&mut self) {
        // To forget a stalled one would set the crowd on it.
        let is_known = |(peer, gossip): &(&ReplicaId, &Gossip)| {
            self.consensus.is_in_touch(**peer)
                || (gossip.is_stalled && self.consensus.has_heard_within(**peer, NEWS_LASTS))
        };
        let others = Vec::from_iter(self.gossip.iter().filter(is_known).map(|(_, gossip)| gossip));
        let doubts_all = self.doubts_the_others();
        let stalled = others.iter().filter(|gossip| gossip.is_stalled || doubts_all).map(|gossip| &gossip.address);
        let own = &self.settings.address;
        let listed = [own].into_iter().chain(stalled.clone()).filter(|address| self.is_one_replicas(address));
        self.front.note_outlook(Outlook {
            stalled: if self.is_one_replicas(own) { listed.cloned().collect() } else { Default::default() },
            others: others.len(),
            is_any_serving: stalled.count() < others.len(),
            streams: others.iter().filter_map(|gossip| gossip.streams).sum(),
            waiting: others.iter().map(|gossip| gossip.waiting).sum(),
        });
    }

    /// Whether those that say they are serving should not yet be given this front's streams.
    fn doubts_the_others(&self) -> bool {
        let is_within = |span, since: Option<Duration>| since.is_some_and(|since| self.uptime < since + span);
        let is_congested = self.front.is_strained() && !self.others_have_room();
        // They have probably just lost the same majority, and have yet to say so.
        is_within(NEWS_SPREADS_WITHIN, self.health.outnumbered_since)
            || (is_congested && is_within(CROWD_STAYS_FOR, self.health.closed_on_crowd_at))
    }

    /// An address that two replicas give is a balancer's, and may lead to one that is serving.
    fn is_one_replicas(&self, address: &Name) -> bool {
        let given = self.gossip.values().map(|gossip| &gossip.address).chain([&self.settings.address]);
        given.filter(|other| *other == address).count() == 1
    }
}
