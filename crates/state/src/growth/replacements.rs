//! Bounds growth further while the disk of a replica that was replaced behind its back may still exist.
//!
//! Growth waits until every voter has stored the newcomer's name, but a replacement cannot, since the old replica may be
//! dead. If a voter then leaves without having stored that name, its disk is as good as an old one: beside it, passing
//! for the group that made the replacement takes only the majority that did store the name. So the group grows no larger
//! than those are a majority of, until an operator says that the removed replicas' disks are erased.

use std::{collections::BTreeSet, mem};

use gavel_types::{ClusterVersion, ReplicaId, Roster, Tag};
use serde::{Deserialize, Serialize};

use super::bound_from;
use crate::{State, Verdict, Wish};

const REPLACEMENTS: Tag<Replacements> = Tag::new(ClusterVersion::SEVENTH, 140);

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Replacements {
    /// The fewest voters that have made a replacement since the group last grew, which every voter heard of.
    fewest_voters: Option<usize>,
    /// The leaving replicas that have stored the name of every newcomer.
    acknowledged: BTreeSet<ReplicaId>,
    /// Set when a voter leaves unacknowledged after a replacement, and lifted by the operator's word.
    most_voters: Option<usize>,
}

fn bound_from_majority_of(size: usize) -> usize {
    bound_from(size / 2 + 1)
}

fn lower(bound: &mut Option<usize>, to: usize) {
    *bound = Some(bound.map_or(to, |bound| bound.min(to)));
}

impl State {
    fn change_replacements(&mut self, change: impl FnOnce(&mut Replacements)) {
        let mut replacements = self.head.additions.get(&REPLACEMENTS).unwrap_or_default();
        change(&mut replacements);
        let replacements = Some(replacements).filter(|it| *it != Replacements::default());
        self.head.additions = mem::take(&mut self.head.additions).with(&REPLACEMENTS, replacements);
    }

    /// The bound on growth that only the operator's word can lift, if there is one.
    pub fn most_voters_until_erased(&self) -> Option<usize> {
        self.head.additions.get(&REPLACEMENTS)?.most_voters
    }

    pub(super) fn check_erased(&self, voters: usize) -> Result<(), String> {
        let Some(most) = self.most_voters_until_erased().filter(|&most| voters > most) else { return Ok(()) };
        Err(format!(
            "a replica has been removed without acknowledging it, and with more than {most} voting replicas its disk \
             could help a few old ones to lose saved work; stop every removed replica for good, erase its disk \
             unless that is destroyed, and then run `gavel cluster add` with --removed-disks-erased"
        ))
    }

    pub(crate) fn vouch_erased(&mut self) -> Verdict {
        self.change_replacements(|replacements| replacements.most_voters = None);
        Verdict::Done
    }

    /// The leader's word can be overtaken by a roster with another newcomer, and then does not count.
    pub(crate) fn acknowledge_removal(&mut self, replica: ReplicaId, names: usize) {
        if self.is_leaving(replica) && self.roster().is_some_and(|roster| roster.names() == names) {
            self.change_replacements(|replacements| _ = replacements.acknowledged.insert(replica));
        }
    }

    /// Comes before the `next` roster is taken, while the wishes are still those that the leader made it from.
    pub(crate) fn track_replacements(&mut self, next: &Roster) {
        let Some(roster) = self.roster().filter(|_| self.rules().growth_waits_for_erased_disks()) else { return };
        let (voters, has_newcomer) = (roster.voters().count(), next.names() > roster.names());
        let promoted = next.voters().find(|&id| !roster.has_voter(id));
        let removed = roster.voters().find(|&id| !next.has_voter(id));
        let is_replacement = match promoted.and_then(|id| self.wishes().get(&id)) {
            Some(Wish::Join { replaces, .. }) => !self.is_growth(*replaces),
            _ => false,
        };

        self.change_replacements(|Replacements { fewest_voters, acknowledged, most_voters }| {
            if is_replacement {
                lower(fewest_voters, voters);
            } else if promoted.is_some() {
                *fewest_voters = None;
            }
            if let Some(size) = *fewest_voters
                && removed.is_some_and(|id| !acknowledged.contains(&id))
            {
                lower(most_voters, bound_from_majority_of(size));
            }
            acknowledged.retain(|&id| !has_newcomer && next.has_voter(id));
        });
    }

    /// Earlier cluster versions recorded neither replacements nor acknowledgements, so any removal may have been the worst.
    pub(crate) fn assume_removals_unacknowledged(&mut self) {
        let Some(roster) = self.roster() else { return };
        let has_removed = !roster.removed.is_empty();
        if has_removed || roster.voters().any(|id| self.is_leaving(id)) {
            let smallest = self.most_voters().div_ceil(2);
            self.change_replacements(|replacements| {
                replacements.fewest_voters = Some(smallest);
                replacements.most_voters = has_removed.then(|| bound_from_majority_of(smallest));
            });
        }
    }

    /// Part of a restore. The lost group's disks are of another lineage.
    pub(crate) fn forget_replacements(&mut self) {
        self.change_replacements(|replacements| *replacements = Replacements::default());
    }
}
