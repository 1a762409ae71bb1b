//! Bounds the group's growth, so that a minority of its disks is never the whole of a group that it once was.
//!
//! Old disks that are all of an earlier group cannot tell that it has grown, and would serve without what came since.

mod replacements;

use std::collections::BTreeSet;

use gavel_types::{Lineage, ReplicaId, Roster};

use super::{Head, State, Wish};

/// The largest group of which `size` disks are a majority.
fn bound_from(size: usize) -> usize {
    2 * size - 1
}

impl State {
    /// One less than twice the fewest voters that the group has had. A restored group starts at its planned size.
    fn most_voters(&self) -> usize {
        let roster = self.roster().expect("a log has a roster before its first command");
        let size = if self.is_regrowing() { roster.members.len() } else { roster.voters().count() };
        bound_from(size).min(self.head.orders.most_voters.unwrap_or(usize::MAX))
    }

    /// Whether a newcomer would enlarge the group, rather than take the place of a voter.
    pub fn is_growth(&self, replaces: Option<ReplicaId>) -> bool {
        self.group().is_growth(replaces)
    }

    pub(super) fn check_growth(&self, newcomer: ReplicaId, replaces: Option<ReplicaId>) -> Result<(), String> {
        let now = self.head.plan(None).size;
        let (then, most) = (self.head.plan(Some((newcomer, replaces))).size, self.most_voters());
        if then <= now.max(most) {
            return if then <= now { Ok(()) } else { self.check_erased(then) };
        }
        Err(format!(
            "this group may have at most {most} voting replica{}, or a few old disks could pass for a smaller group that \
             it has been, and lose saved work. `gavel cluster replace` swaps a replica. For a larger group, stop the \
             traffic, let open jobs finish, run `gavel cluster backup`, stop the replicas, and `gavel cluster restore` \
             with the new --peers",
            if most == 1 { "" } else { "s" }
        ))
    }

    /// Follows a new roster. A removal may have lowered the bound, and additions that would pass it are called off.
    pub(super) fn bound_growth(&mut self) {
        let most = self.most_voters();
        self.head.orders.most_voters = Some(most);
        let most = self.most_voters_until_erased().map_or(most, |lower| lower.min(most));
        while let Plan { size, last_growth: Some(newcomer) } = self.head.plan(None)
            && size > most
        {
            self.wish_to_remove(newcomer).expect("a newcomer can always be called off");
        }
    }
}

/// The group as it will be when every wish has been granted.
struct Plan {
    size: usize,
    /// A newcomer that takes nobody's place.
    last_growth: Option<ReplicaId>,
}

impl Head {
    /// `order` is one more newcomer, and the voter that it replaces.
    fn plan(&self, order: Option<(ReplicaId, Option<ReplicaId>)>) -> Plan {
        let (roster, wishes) = (self.roster.as_ref().expect("a plan starts from a roster"), &self.orders.wishes);
        let joins = wishes.iter().filter_map(|(&id, wish)| match wish {
            Wish::Join { replaces, .. } if order.is_none_or(|(newcomer, _)| newcomer != id) => Some((id, *replaces)),
            _ => None,
        });
        let mut voters: BTreeSet<_> =
            roster.voters().filter(|id| !matches!(wishes.get(id), Some(Wish::Leave { .. }))).collect();
        let mut last_growth = None;
        for (newcomer, replaces) in joins.chain(order) {
            if !replaces.is_some_and(|old| voters.remove(&old)) {
                last_growth = Some(newcomer);
            }
            voters.insert(newcomer);
        }
        Plan { size: voters.len(), last_growth }
    }

    /// Format 4 did not record how small a group has been. Unless that can be worked out, the group does not grow.
    /// Either way it keeps the size that it has, or has been asked for.
    pub(super) fn bound_growth_of_format_4(&mut self) {
        let Some(roster) = &self.roster else { return };
        let first_size = match &self.restoration {
            _ if !roster.removed.is_empty() => None,
            Some(restoration) => Some(restoration.planned_size()),
            None => count_founders(roster),
        };
        self.orders.most_voters = Some(first_size.map_or(0, bound_from).max(self.plan(None).size));
    }
}

/// With nobody removed, the founders are those of the members whose names give the lineage.
fn count_founders(roster: &Roster) -> Option<usize> {
    let names = |subset: u32| {
        let chosen = roster.members.iter().enumerate().filter(move |(place, _)| subset >> place & 1 == 1);
        chosen.map(|(_, member)| member.name.as_str())
    };
    let founders = (1..1 << roster.members.len()).find(|&subset| Lineage::of_founders(names(subset)) == roster.lineage);
    founders.map(|subset| subset.count_ones() as usize)
}
