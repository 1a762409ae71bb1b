//! Makes room in a full table of shards, without losing the means to tell a shard's old disk from its current one.
//!
//! A forgotten shard leaves its last delivery's number behind, under a hash of its name. Names that share a hash keep
//! the highest, so memory is bounded, and a disk that reaches that number is certainly its shard's latest.

use gavel_types::{LogTime, Sequence};
use rpds::RedBlackTreeMapSync;
use serde::{Deserialize, Serialize};

use super::Shards;
use crate::{Dismissal, Effect, ShardId, State, limits};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Tombstones(RedBlackTreeMapSync<u32, Sequence>);

impl Tombstones {
    fn bucket(name: &str) -> u32 {
        let hash = blake3::hash(name.as_bytes());
        u32::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes")) % limits::SHARD_TOMBSTONES
    }

    /// No forgotten shard of this name has had a higher number.
    pub(super) fn last_number(&self, name: &str) -> Sequence {
        self.0.get(&Self::bucket(name)).copied().unwrap_or_default()
    }

    pub(super) fn bury(&mut self, name: &str, issued: Sequence) {
        if issued > self.last_number(name) {
            self.0.insert_mut(Self::bucket(name), issued);
        }
    }
}

impl Shards {
    /// The place for a new shard: after the last or, if there is no more room, that of one which can be forgotten.
    pub(super) fn vacancy(&mut self, now: LogTime) -> Option<ShardId> {
        if self.rows.len() < limits::SHARDS {
            return Some(ShardId(self.rows.len()));
        }
        // After a restore, a transaction may name one that was never sent its part.
        let unused = self.unused.iter().find(|&&(_, id)| !self.is_referred_to(id));
        let unused = unused.filter(|&&(claimed, _)| now.since(claimed) >= limits::UNUSED_SHARD_KEPT_FOR);
        unused.map(|&(_, id)| id).or_else(|| self.find_retired(now))
    }

    fn is_referred_to(&self, id: ShardId) -> bool {
        self.backlogs[id.0].references > 0
    }

    /// However many claims an entry holds, it goes through the rows once.
    fn find_retired(&mut self, now: LogTime) -> Option<ShardId> {
        while let Some(shard) = self.rows.get(self.searched) {
            let id = ShardId(self.searched);
            if now.since(shard.last_seen) >= limits::SILENT_SHARD_KEPT_FOR
                && !self.is_referred_to(id)
                && !shard.is_recovering()
            {
                return Some(id);
            }
            self.searched += 1;
        }
        None
    }
}

impl State {
    /// An idle shard says nothing, and would pass for a retired one. So each entry looks at one, and may make it claim.
    pub(crate) fn watch_idle_shards(&mut self) {
        self.shards.searched = 0;
        let Some(turn) = self.applied().0.checked_rem(self.shards.rows.len() as u64) else { return };
        let shard = &self.shards.rows[turn as usize];
        if self.time().since(shard.last_seen) >= limits::SILENT_SHARD_CHALLENGED_AFTER {
            self.out.effects.push(Effect::Dismiss(shard.holder.session, Dismissal::Challenged));
        }
    }
}
