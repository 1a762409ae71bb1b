//! The leader's choice of the next step towards the group that operators have asked for.

use std::time::Duration;

use crate::{
    ReplicaId,
    consensus::{Consensus, Member, Roster},
    state::{State, Wish},
};

/// How long a replica that is leaving has to pass on its streams and answer its calls.
const NOTICE: Duration = Duration::from_secs(2);

/// A step that would leave no majority among the replicas that are keeping up is put off until it would not.
pub(crate) fn next_roster(consensus: &Consensus, state: &State) -> Option<Roster> {
    let Some(roster) = consensus.logged_roster() else { return Some(consensus.roster().clone()) };
    if state.roster() != Some(roster) {
        return None;
    }
    let step = |(&id, wish): (&ReplicaId, &Wish)| match wish {
        // Every roll call waits for a member, so one that may never come is not made one. A lone voter cannot put
        // that off: nobody else would know that the group had grown, if its disk went back to this moment.
        Wish::Join { newcomer, .. } if roster.member(id).is_none() => {
            (consensus.is_in_touch(id) || consensus.is_alone()).then(|| roster.with(newcomer.clone()))
        }
        Wish::Join { newcomer, .. } => {
            consensus.is_ready(id).then(|| roster.with(Member { votes: true, ..newcomer.clone() }))
        }
        Wish::Leave { since } => {
            let has_had_notice = !consensus.is_in_touch(id) || state.time().since(*since) > NOTICE;
            (has_had_notice && consensus.leader() != Some(id)).then(|| roster.without(id))
        }
    };
    state.wishes().iter().filter_map(step).find(|next| next.has_majority(|voter| consensus.is_keeping_up(voter)))
}
