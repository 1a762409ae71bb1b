//! Where nodes and parties are, and how far apart.

use std::time::Duration;

/// Zones are named by letters. By default there are none.
#[derive(Clone, Debug, Default)]
pub struct Zones {
    /// A letter for each node.
    pub nodes: &'static str,
    /// The letter of every shard, worker and client.
    pub parties: &'static str,
    /// For pairs of letters, in either order.
    pub round_trips: Vec<(&'static str, Duration)>,
    /// The zones that should have the leader, best first.
    pub preferred: &'static str,
    /// Processes are not told their zones, and are only far apart.
    pub are_unknown: bool,
}

impl Zones {
    /// `None` stands for a party.
    fn of(&self, node: Option<usize>) -> &'static str {
        node.map_or(self.parties, |node| self.nodes.get(node..=node).unwrap_or_default())
    }

    /// The zone that a node, or else a party, is told that it is in.
    pub(crate) fn known_to(&self, node: Option<usize>) -> &'static str {
        if self.are_unknown { "" } else { self.of(node) }
    }

    /// How long a packet takes between a node, or else a party, and another node.
    pub(crate) fn delay(&self, one: Option<usize>, other: usize) -> Duration {
        let (one, other) = (self.of(one), self.of(Some(other)));
        let found =
            self.round_trips.iter().find(|(pair, _)| one != other && pair.contains(one) && pair.contains(other));
        found.map_or(Duration::ZERO, |&(_, round_trip)| round_trip / 2)
    }
}
