//! A transaction with every yes neither commits while one of its shards is quarantined, nor times out while none is.

use std::collections::BTreeSet;

use gavel_core::{
    AbortCause, Decision, Name, Status,
    state::{Dismissal, Effect, State},
};

use super::log::AppliedBatch;

#[derive(Default)]
pub(super) struct QuarantineReferee {
    /// As of the last batch.
    quarantined: BTreeSet<Name>,
}

impl QuarantineReferee {
    pub(super) fn check(&mut self, AppliedBatch { applied, .. }: &AppliedBatch, model: &State) {
        let now: BTreeSet<_> = model.shards().filter(|shard| shard.quarantined).map(|shard| shard.name).collect();
        // A quarantine can end and begin again within one entry.
        let has_new_quarantine =
            applied.effects.iter().any(|it| matches!(it, Effect::Dismiss(_, Dismissal::Challenged)));
        for effect in &applied.effects {
            let &Effect::Underway(id) = effect else { continue };
            let Some(Status::Transaction(status)) = model.status(id) else { continue };
            let mut shards = status.parts.iter().map(|(shard, _)| shard);
            match status.decision {
                // After a restore, a person may commit it.
                Some(Decision::Commit) if !has_new_quarantine && model.restoration().is_none() => {
                    let suspect = shards.find(|&shard| self.quarantined.contains(shard) && now.contains(shard));
                    assert_eq!(suspect, None, "nothing must commit on a quarantined shard's vote");
                }
                Some(Decision::Abort(AbortCause::TimedOut)) if status.parts.iter().all(|(_, vote)| vote.is_some()) => {
                    assert!(shards.any(|shard| now.contains(shard)), "a sound shard's vote must count");
                }
                _ => {}
            }
        }
        self.quarantined = now;
    }
}
