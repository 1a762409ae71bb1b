//! How the voters are spread over zones, and whether the group would survive the loss of each.

use std::collections::BTreeMap;

use gavel_proto::ReplicaView;

use super::words::{Quorum, list};

pub(super) struct Zone<'a> {
    pub(super) name: &'a str,
    pub(super) voters: usize,
    /// The voters outside it are no majority, even when all of them are up.
    pub(super) is_critical: bool,
}

/// A replica that has no zone, or has not been heard from, is counted under the empty name, which is no zone.
pub(super) fn of<'a>(replicas: &'a [ReplicaView]) -> Vec<Zone<'a>> {
    let Quorum { voters: all, needed, .. } = Quorum::among(replicas);
    let mut counts = BTreeMap::<&str, usize>::new();
    for voter in replicas.iter().filter(|replica| replica.votes) {
        *counts.entry(voter.zone()).or_default() += 1;
    }
    let zone = |(name, voters): (&'a str, usize)| Zone {
        name,
        voters,
        is_critical: !name.is_empty() && all > 1 && all - voters < needed,
    };
    counts.into_iter().map(zone).collect()
}

pub(super) fn warning(replicas: &[ReplicaView]) -> Option<String> {
    let all = Quorum::among(replicas).voters;
    let critical = of(replicas).into_iter().filter(|zone| zone.is_critical);
    let holdings = list(critical.map(|zone| format!("zone {} has {} of the {all} voters", zone.name, zone.voters)));
    (!holdings.is_empty()).then(|| {
        format!("Losing one zone would stop writes: {holdings}. Spread the replicas so that every zone has under half.")
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A letter for each replica's zone. A capital does not vote, and a dash has no zone.
    fn warning_for(zones: &str) -> String {
        let replica = |zone: char| ReplicaView {
            zone: (zone != '-').then(|| zone.to_ascii_lowercase().into()),
            votes: !zone.is_uppercase(),
            ..ReplicaView::default()
        };
        warning(&Vec::from_iter(zones.chars().map(replica))).unwrap_or_default()
    }

    #[test]
    fn only_a_zone_that_every_majority_needs_is_warned_of() {
        for sound in ["aabbc", "abc", "abcA", "aa---", "-----", "a"] {
            assert_eq!(warning_for(sound), "", "{sound}");
        }
        assert!(warning_for("aaabc").contains(": zone a has 3 of the 5 voters."));
        assert!(warning_for("bbb").contains(": zone b has 3 of the 3 voters."));
        assert!(warning_for("aabb").contains("zone a has 2 of the 4 voters and zone b has 2"));
    }
}
