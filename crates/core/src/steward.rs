//! The leader's choice of the next step towards the group that operators have asked for.

use std::time::Duration;

use crate::{
    ReplicaId,
    consensus::{Consensus, Member, Roster},
    state::{View, Wish},
};

/// How long a replica that is leaving has to pass on its streams and answer its calls.
const NOTICE: Duration = Duration::from_secs(2);

/// A step that would leave no majority among the replicas that are keeping up is put off until it would not.
pub(crate) fn next_roster(consensus: &Consensus, view: &View) -> Option<Roster> {
    let Some(roster) = consensus.logged_roster() else { return Some(consensus.roster().clone()) };
    if view.group().roster != Some(roster) {
        return None;
    }
    let step = |(&id, wish): (&ReplicaId, &Wish)| match wish {
        // Even if it has gone since it answered: on a disk that goes back to this moment, it is the only trace of the larger group.
        Wish::Join { newcomer, .. } if roster.member(id).is_none() => Some(roster.with(newcomer.clone())),
        Wish::Join { newcomer, replaces } => {
            // A voter that had not heard of the newcomer could complete the smaller group beside old disks.
            let is_known = !view.group().is_growth(*replaces) || consensus.has_every_voter_stored_roster();
            (is_known && consensus.is_ready(id)).then(|| roster.with(Member { votes: true, ..newcomer.clone() }))
        }
        Wish::Leave { since } => {
            let has_had_notice = !consensus.is_in_touch(id) || view.time.since(*since) > NOTICE;
            (has_had_notice && consensus.leader() != Some(id)).then(|| roster.without(id))
        }
    };
    view.group().wishes.iter().filter_map(step).find(|next| next.has_majority(|voter| consensus.is_keeping_up(voter)))
}
