//! Removes a shard for good, on an operator's word.
//!
//! The operator must have seen every committed part that this writes off. There may be too many to go through in one
//! entry, so they are listed beforehand, from a [`RemovalMark`] on, and the order only checks that none has been added.
//! The parts are then written off as due work.

use std::collections::VecDeque;

use gavel_types::{Actor, ClusterVersion, Code, Key, Name, Refusal, Sequence};
use rpds::RedBlackTreeMapSync;
use serde::{Deserialize, Serialize};

use crate::{Act, Dismissal, Effect, ShardId, State, budget::Budget, limits, session::Holder};

/// A mark that is more deliveries behind than this is too old to check.
const MOST_DELIVERIES_CHECKED: u64 = 4096;
/// From version 6 the check also keeps to the entry's budget. Each delivery is one read of a row.
const DELIVERIES_PER_STEP: u64 = 64;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Removals {
    /// A name outlasts its shard's row, which may be given to another.
    by_name: RedBlackTreeMapSync<Name, Removal>,
    /// The shards that may still have parts.
    unfinished: VecDeque<ShardId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Removal {
    pub act: Act,
    /// How many [`UnappliedPart`]s have been written off so far.
    pub written_off: u64,
}

/// A part that its shard has not applied, and that has committed or may have.
#[derive(Clone, Debug, PartialEq)]
pub struct UnappliedPart {
    pub transaction: Key,
    pub number: Sequence,
    pub is_in_doubt: bool,
}

/// How far a shard had got when the listing of its parts began. Any later commit is a delivery with a higher number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RemovalMark {
    issued: Sequence,
    /// An inventory numbers the deliveries afresh, and may add parts.
    owes_inventory: bool,
}

impl Removals {
    pub(crate) fn has_due_work(&self) -> bool {
        !self.unfinished.is_empty()
    }
}

impl super::Shards {
    pub(crate) fn is_removed(&self, shard: ShardId) -> bool {
        self.rows[shard.0].is_removed
    }

    /// Follows a raise of the cluster version. Until then, a shard that was removed before its inventory counts as
    /// unused only on the replicas that have loaded a snapshot since.
    pub(crate) fn note_all_unused(&mut self) {
        (0..self.rows.len()).for_each(|id| self.note_if_unused(ShardId(id)));
    }
}

impl State {
    pub fn shard_removal(&self, name: &str) -> Option<&Removal> {
        self.head.removed_shards.by_name.get(name)
    }

    /// A shard's removal, once it has no part left to write off.
    pub fn finished_removal(&self, name: &str) -> Option<&Removal> {
        self.shard_removal(name).filter(|_| self.unapplied_parts(name, Sequence(0)).next().is_none())
    }

    pub(crate) fn check_not_removed(&self, name: &str) -> Result<(), Refusal> {
        let Some(Removal { act, .. }) = self.shard_removal(name) else { return Ok(()) };
        let detail = format!("shard {name:?} was removed {act}, and its name is refused for good; use another");
        Err(Refusal::new(Code::Invalid, detail))
    }

    pub(super) fn known_shard(&self, name: &str) -> Result<ShardId, Refusal> {
        let detail = || format!("no shard called {name:?} has joined; see `gavel cluster shards`");
        self.shards.named(name).ok_or_else(|| Refusal::new(Code::NotFound, detail()))
    }

    pub fn removal_mark(&self, name: &str) -> Result<RemovalMark, Refusal> {
        let id = self.known_shard(name)?;
        if self.head.recovering_shards.contains(&id) {
            let detail = format!("shard {name:?} has just come back, and what it holds is being read; try again");
            return Err(Refusal::new(Code::Conflict, detail));
        }
        Ok(RemovalMark { issued: self.shards.rows[id.0].issued, owes_inventory: self.shards.owes_inventory(id) })
    }

    /// The number of each unfinished part of a shard from `first` on, and the part if a removal would write it off.
    pub fn unapplied_parts(
        &self,
        name: &str,
        first: Sequence,
    ) -> impl Iterator<Item = (Sequence, Option<UnappliedPart>)> {
        let parts = self.shards.named(name).into_iter().flat_map(move |id| self.shards.parts_from(id, first));
        parts.map(|(number, part)| (number, self.transactions.unapplied(part)))
    }

    /// Repeating it changes nothing, and is not refused.
    pub(crate) fn remove_shard(&mut self, name: Name, mark: RemovalMark, by: Option<Actor>) -> Result<(), Refusal> {
        if self.shard_removal(&name).is_some() {
            return Ok(());
        }
        let id = self.known_shard(&name)?;
        if self.may_have_committed_between(id, mark, self.removal_mark(&name)?) {
            let detail = format!("more has committed on shard {name:?} since its parts were listed; try again");
            return Err(Refusal::new(Code::Conflict, detail));
        }
        if self.head.removed_shards.by_name.size() >= limits::REMOVED_SHARDS {
            let detail = format!("at most {} shards can ever be removed from a cluster", limits::REMOVED_SHARDS);
            return Err(Refusal::new(Code::Invalid, detail));
        }

        let removal = Removal { act: Act { at: self.wall(), by }, written_off: 0 };
        self.head.removed_shards.by_name.insert_mut(name, removal);
        self.head.removed_shards.unfinished.push_back(id);

        self.shards.set_listed(id, None);
        self.shards.owing_inventories.remove(&id);
        self.shards.removed_rows += 1;
        let shard = &mut self.shards.rows[id.0];
        self.shards.listed_parts -= shard.inventory.take().map_or(0, |listing| listing.room());
        // A process that is still running claims again, and is told why it must stop.
        self.out.effects.push(Effect::Dismiss(shard.holder.session, Dismissal::Challenged));
        shard.holder = Holder::NOBODY;
        shard.is_removed = true;
        // Nothing commits on a quarantined shard's vote, so no part is added to those that were listed.
        shard.quarantined = true;
        shard.issued_before_quarantine = None;
        shard.trouble = None;
        if self.versions().current >= ClusterVersion::SIXTH {
            self.shards.note_if_unused(id);
        }
        Ok(())
    }

    fn may_have_committed_between(&self, id: ShardId, then: RemovalMark, now: RemovalMark) -> bool {
        let mut most = MOST_DELIVERIES_CHECKED;
        if self.versions().current >= ClusterVersion::SIXTH {
            most = most.min(DELIVERIES_PER_STEP * self.head.settings.steps_per_entry as u64);
        }
        let is_recent = now.issued.0.checked_sub(then.issued.0).is_some_and(|since| since <= most);
        let mut since = self.shards.issued_from(id, then.issued.next());
        !is_recent
            || now.owes_inventory != then.owes_inventory
            || since.any(|(.., part)| self.transactions.unapplied(part).is_some())
    }

    pub(crate) fn write_off_removed_shards(&mut self, budget: &mut Budget) {
        while budget.has_room()
            && let Some(&id) = self.head.removed_shards.unfinished.front()
        {
            // Once it has no parts, its row may have gone to a new shard.
            let first = self.shards.parts_from(id, Sequence(0)).next().filter(|_| self.shards.is_removed(id));
            let Some((_, part)) = first else {
                budget.spend(1);
                self.head.removed_shards.unfinished.pop_front();
                continue;
            };
            if self.transactions.unapplied(part).is_some() {
                let removal = self.head.removed_shards.by_name.get_mut(self.shards.name(id));
                removal.expect("a removed shard's name is kept").written_off += 1;
            }
            budget.spend(self.write_off_removed_part(part));
        }
    }
}
