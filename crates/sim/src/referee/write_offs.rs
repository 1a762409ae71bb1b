//! A vote is written off only while its shard is quarantined. No shard here accepts a loss.

use std::collections::BTreeSet;

use gavel_core::{
    Name, Status, Vote,
    state::{Dismissal, Effect, State, VOTE_WRITTEN_OFF},
};

use super::log::AppliedBatch;

#[derive(Default)]
pub(super) struct WriteOffReferee {
    /// As of the last batch.
    quarantined: BTreeSet<Name>,
}

pub(super) fn is_written_off(vote: &Option<Vote>) -> bool {
    vote.as_ref().is_some_and(|vote| *vote.detail == *VOTE_WRITTEN_OFF.as_bytes())
}

impl WriteOffReferee {
    pub(super) fn check(&mut self, AppliedBatch { applied, .. }: &AppliedBatch, model: &State) {
        // A quarantine can begin and end within one entry.
        let has_new_quarantine =
            applied.effects.iter().any(|it| matches!(it, Effect::Dismiss(_, Dismissal::Challenged)));
        for effect in &applied.effects {
            let &Effect::Underway(id) = effect else { continue };
            let Some(Status::Transaction(status)) = model.status(id) else { continue };
            for (shard, _) in status.parts.iter().filter(|(_, vote)| is_written_off(vote)) {
                assert!(has_new_quarantine || self.quarantined.contains(shard), "{shard}'s vote must count");
            }
        }
        self.quarantined = model.shards().filter(|shard| shard.quarantined).map(|shard| shard.name).collect();
    }
}
