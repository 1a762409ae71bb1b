//! What a shard holds after a restore. Its word replaces the backup's, and its numbers go on from the last that it saw.

use gavel_types::{ClusterVersion, Code, KeyId, Kind, Name, Refusal, Sequence, SessionId, Tag};
use rpds::RedBlackTreeMapSync;
use serde::{Deserialize, Serialize};

use crate::{
    Context, Dismissal, Effect, Held, Inventory, Origin, ROW_BYTES, SavedClaim, ShardId, State, Verdict, limits,
    transactions::Finding,
};

/// Adopting a part adds to several large trees, which takes about as long as this many ordinary steps.
const STEPS_PER_STRAY: usize = 4;
/// The room for lists, and for the rows and verdicts that are made of them. The lost cluster's parts need under two.
const BACKLOGS: usize = 3;
/// The lost cluster may have had the default backlog, whatever this one has.
const LEAST_BACKLOG_BYTES: usize = 512 << 20;
/// What is kept of a listed key for good.
const VERDICT_BYTES: usize = 128;
/// The most that a listed part takes once it has been adopted: its row, the longest key, and a verdict.
const LISTED_BYTES: usize = ROW_BYTES + 272 + VERDICT_BYTES;
/// One token's lists may take this many times the room that is left, so a token that lies leaves a third for the rest.
const SHARE_OF_FREE: usize = 2;
/// How many shards the backup had. They are the first in the table.
const SHARDS_IN_BACKUP: Tag<usize> = Tag::new(ClusterVersion::SIXTH, 71);

/// A shard's inventory, from the restore until all of it has been taken into the state.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Listing {
    /// The listed parts that have not been dealt with yet. A snapshot shares the map, which may hold a million.
    held: RedBlackTreeMapSync<Sequence, Held>,
    /// An operator has accepted that the shard's disk is older than the backup.
    has_lost_data: bool,
    stage: Stage,
    /// For each key that has been dealt with, the number that a further part of the same transaction would have. A
    /// transaction's parts on one shard are numbered in a row, and the backup knows all the parts of its own.
    #[serde(default)]
    next_parts: RedBlackTreeMapSync<KeyId, Option<Sequence>>,
    /// The bytes of the contexts in `held`.
    #[serde(skip)]
    context_bytes: usize,
}

/// How many parts a shard has listed since the restore, and whose share of the room they count against.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Listed {
    token: Name,
    parts: usize,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
enum Stage {
    /// Some of the list has yet to arrive.
    #[default]
    Collecting,
    /// The backup's parts, from `next` on, are being looked up in the list. The shard has seen nothing above `highest`.
    Comparing { next: Sequence, highest: Sequence },
    /// What remains in the list began after the backup.
    Adopting,
    /// The process that sent the list was replaced before it had finished. Its successor is asked once this is empty.
    Discarding,
    /// After `Comparing`: the branches that the shard never heard of, from `next` on, are being given new numbers.
    Reissuing { next: Sequence },
}

impl super::Shards {
    /// The room that all the inventories in hand take, in parts.
    pub(crate) fn listed_parts(&self) -> usize {
        self.listed_parts
    }

    #[cfg(test)]
    pub(crate) fn pretend_listed(&mut self, parts: usize) {
        self.listed_parts += parts;
    }

    #[cfg(test)]
    pub(crate) fn listed_by_token(&self) -> impl std::fmt::Debug {
        &self.listed_by_token
    }

    fn stage(&self, shard: ShardId) -> Option<Stage> {
        self.rows[shard.0].inventory.as_ref().map(|listing| listing.stage)
    }

    pub(super) fn is_collecting_inventory(&self, shard: ShardId) -> bool {
        self.stage(shard) == Some(Stage::Collecting)
    }

    /// Whether the shard has yet to send a complete list, and so may have seen more deliveries than the state knows of.
    pub(super) fn lacks_inventory(&self, shard: ShardId) -> bool {
        matches!(self.stage(shard), Some(Stage::Collecting | Stage::Discarding))
    }

    /// Changes a listing, if there is one, and keeps the count of listed parts true.
    fn change_listing<T>(&mut self, shard: ShardId, change: impl FnOnce(&mut Listing) -> T) -> Option<T> {
        let listing = self.rows[shard.0].inventory.as_mut()?;
        self.listed_parts -= listing.room();
        let result = change(listing);
        self.listed_parts += listing.room();
        Some(result)
    }

    /// Keeps the count for each token true.
    pub(super) fn set_listed(&mut self, shard: ShardId, listed: Option<Listed>) {
        if let Some(Listed { token, parts }) = self.rows[shard.0].listed.take() {
            let by_token = self.listed_by_token.get_mut(&token).expect("it was counted");
            *by_token -= parts;
            if *by_token == 0 {
                self.listed_by_token.remove(&token);
            }
        }
        if let Some(listed) = listed.filter(|listed| listed.parts > 0) {
            *self.listed_by_token.entry(listed.token.clone()).or_default() += listed.parts;
            self.rows[shard.0].listed = Some(listed);
        }
    }
}

impl Held {
    pub(crate) fn origin(&self) -> Origin {
        self.context.as_ref().map_or(Origin::UNKNOWN, Context::origin)
    }

    pub(crate) fn context_bytes(&self) -> usize {
        self.context.as_ref().map_or(0, |context| context.as_bytes().len())
    }
}

impl Listing {
    fn len(&self) -> usize {
        self.held.size()
    }

    /// The room that it takes, in parts. Contexts count too, since one can be ten times as large as its part.
    pub(super) fn room(&self) -> usize {
        self.len() + self.context_bytes / LISTED_BYTES
    }

    /// For a listing that has been read from a snapshot.
    pub(super) fn count_contexts(&mut self) {
        self.context_bytes = self.held.values().map(Held::context_bytes).sum();
    }

    fn insert(&mut self, held: Held) {
        self.remove(held.part);
        self.context_bytes += held.context_bytes();
        self.held.insert_mut(held.part, held);
    }

    fn remove(&mut self, number: Sequence) -> Option<Held> {
        let held = self.held.get(&number)?.clone();
        self.held.remove_mut(&number);
        self.context_bytes -= held.context_bytes();
        Some(held)
    }

    fn pop_first(&mut self) -> Option<Held> {
        self.remove(*self.held.first()?.0)
    }

    /// Takes off the list a part that began after the backup, and says whether another transaction shares its doubt.
    fn pop_stray(&mut self) -> Option<(Held, bool)> {
        let stray = self.pop_first()?;
        if stray.origin() != Origin::UNKNOWN {
            return Some((stray, false));
        }
        let id = KeyId::as_written(Kind::Transaction, &stray.key);
        let is_repeat = self.next_parts.get(&id).is_some_and(|&next| next != Some(stray.part));
        self.next_parts.insert_mut(id, (!is_repeat).then(|| stray.part.next()));
        Some((stray, is_repeat))
    }

    /// Looks up a part that the backup had open, and takes it off the list. It `is_stray` if an earlier restore adopted it.
    fn find(&mut self, number: Sequence, key: &str, origin: Origin, is_stray: bool, highest: Sequence) -> Finding {
        self.stage = Stage::Comparing { next: number.next(), highest };
        let may_be_same = |other: Origin| other == origin || [origin, other].contains(&Origin::UNKNOWN);
        match self.held.get(&number) {
            Some(same) if same.key == *key && may_be_same(same.origin()) => {
                let voted_yes = same.voted_yes;
                self.remove(number);
                self.next_parts.insert_mut(KeyId::as_written(Kind::Transaction, key), is_stray.then(|| number.next()));
                Finding::Held { voted_yes }
            }
            None if number > highest && self.has_lost_data => Finding::BeyondLostData,
            None if number > highest => Finding::NeverAsked,
            None if self.has_lost_data => Finding::MayBeForgotten,
            // An earlier restore may have given the number to another transaction.
            _ => Finding::Gone,
        }
    }
}

impl State {
    /// A new process has taken the name, and what its predecessor has listed so far may be true of another disk.
    pub(super) fn restart_inventory(&mut self, id: ShardId, has_lost_data: bool) {
        if !self.shards.lacks_inventory(id) {
            return;
        }
        let listing = self.shards.rows[id.0].inventory.as_mut().expect("a shard that lacks an inventory has a listing");
        listing.has_lost_data |= has_lost_data;
        if listing.stage == Stage::Collecting && listing.len() > 0 {
            listing.stage = Stage::Discarding;
            self.head.recovering_shards.push_back(id);
        }
    }

    pub(crate) fn take_inventory(&mut self, id: ShardId, session: SessionId, inventory: Inventory) -> Verdict {
        if self.shards.holder(id).session != session || !self.shards.is_collecting_inventory(id) {
            return Verdict::Done;
        }
        if !inventory.held.is_empty()
            && !self.is_assured_of_room(id, &inventory)
            && let Err(refusal) = self.check_room_for_list(inventory.token.as_ref())
        {
            return Verdict::Refused(refusal);
        }
        let collect = |listing: &mut Listing| {
            for held in inventory.held {
                listing.insert(held);
            }
            if listing.len() < inventory.total {
                return None;
            }
            let last_listed = listing.held.last().map(|(&last, _)| last);
            let highest = inventory.highest.max(last_listed.unwrap_or_default());
            listing.stage = Stage::Comparing { next: Sequence(0), highest };
            Some(highest)
        };
        let highest = self.shards.change_listing(id, collect).flatten();
        let parts = self.shards.rows[id.0].inventory.as_deref().map_or(0, Listing::room);
        self.shards.set_listed(id, inventory.token.map(|token| Listed { token, parts }));
        let Some(highest) = highest else { return Verdict::Done };

        let shard = &mut self.shards.rows[id.0];
        shard.lost_deliveries = highest.0.saturating_sub(shard.issued.0);
        // Whatever the lost cluster numbered above this is fenced, and can never be acted on.
        shard.issued = highest;
        shard.position = highest;
        shard.note_reported_under(SavedClaim { session, serial: 0 });
        shard.heard.issued_earlier = highest;
        self.head.recovering_shards.push_back(id);
        Verdict::Done
    }

    /// Part of a restore.
    pub(crate) fn count_shards_in_backup(&mut self) {
        let count = Some(self.shards.rows.len()).filter(|_| self.versions().current >= ClusterVersion::SIXTH);
        self.head.additions = std::mem::take(&mut self.head.additions).with(&SHARDS_IN_BACKUP, count);
    }

    /// One more backlog is divided beforehand, so that no number of liars can take it: half among the backup's shards,
    /// and half among all that there can be. Cluster version 5 has only the room that is shared.
    fn is_assured_of_room(&self, id: ShardId, inventory: &Inventory) -> bool {
        let half = self.head.settings.backlog_bytes.max(LEAST_BACKLOG_BYTES) / LISTED_BYTES / 2;
        let in_backup = self.head.additions.get(&SHARDS_IN_BACKUP).filter(|&count| id.0 < count);
        let assured = half / limits::SHARDS + in_backup.map_or(0, |count| half / count);

        let listing = self.shards.rows[id.0].inventory.as_ref().expect("its list is being collected");
        let added = inventory.held.iter().filter(|held| !listing.held.contains_key(&held.part)).count();
        let contexts = inventory.held.iter().map(Held::context_bytes).sum::<usize>() / LISTED_BYTES;
        self.versions().current >= ClusterVersion::SIXTH && listing.room() + added + contexts <= assured
    }

    /// Frees the room of the lists that a revoked token has left unfinished. An honest shard is asked for its own again.
    pub(crate) fn discard_lists_of(&mut self, token: &Name) {
        if self.versions().current < ClusterVersion::SIXTH || !self.shards.listed_by_token.contains_key(token) {
            return;
        }
        for id in self.shards.owing_inventories.clone() {
            if self.shards.rows[id.0].listed.as_ref().is_some_and(|listed| listed.token == *token) {
                self.restart_inventory(id, false);
            }
        }
    }

    /// Nothing tells a false list from a true one, so the room is shared as the backlog is.
    fn check_room_for_list(&self, token: Option<&Name>) -> Result<(), Refusal> {
        let verdicts = self.restoration().map_or(0, |restoration| restoration.doubts_remembered());
        let taken = self.shards.listed_parts * LISTED_BYTES + self.stray_bytes() + verdicts * VERDICT_BYTES;
        let room = self.head.settings.backlog_bytes.max(LEAST_BACKLOG_BYTES).saturating_mul(BACKLOGS);
        let own = token.and_then(|token| self.shards.listed_by_token.get(token)).copied().unwrap_or(0);
        let who = match room.saturating_sub(taken) {
            0 => "shards have listed more parts than the lost cluster can have had open",
            free if own * LISTED_BYTES / SHARE_OF_FREE >= free => {
                "shards with this token have listed its share of parts"
            }
            _ => return Ok(()),
        };
        let detail = format!("{who}; look for a shard that lies, or raise --backlog-mib, and start this one again");
        Err(Refusal::new(Code::Overloaded, detail))
    }

    /// Deals with one part of a complete or abandoned list. Returns how many steps that took, or `None` if there is none.
    pub(super) fn reconcile_next(&mut self, id: ShardId) -> Option<usize> {
        match self.shards.stage(id)? {
            Stage::Collecting => None,
            Stage::Comparing { next, highest } => {
                let Some((number, part)) = self.shards.parts_from(id, next).next() else {
                    // Only branches are still numbered above what the shard has seen.
                    let has_unseen = self.shards.last_part(id).is_some_and(|last| last > highest);
                    let is_reissuing = has_unseen && self.rules().has_branches();
                    let stage = if is_reissuing { Stage::Reissuing { next: highest.next() } } else { Stage::Adopting };
                    self.shards.change_listing(id, |listing| listing.stage = stage);
                    return Some(1);
                };
                let (key, is_stray) = (self.transactions.key_of(part), self.transactions.is_stray(part));
                let origin = self.transactions.origin_of(part);
                let finding =
                    self.shards.change_listing(id, |listing| listing.find(number, key, origin, is_stray, highest))?;
                Some(self.weigh_part(part, finding))
            }
            Stage::Reissuing { next } => {
                let found = self.shards.parts_from(id, next).next();
                let stage = match found {
                    Some((_, part)) if self.transactions.awaits_reissue(part) => {
                        self.reissue_branch(part);
                        return Some(1);
                    }
                    Some((number, _)) => Stage::Reissuing { next: number.next() },
                    None => Stage::Adopting,
                };
                self.shards.change_listing(id, |listing| listing.stage = stage);
                Some(1)
            }
            Stage::Adopting => {
                match self.shards.change_listing(id, Listing::pop_stray)? {
                    Some((stray, is_repeat)) => self.adopt_stray(id, stray, is_repeat),
                    None => self.finish_inventory(id),
                }
                Some(STEPS_PER_STRAY)
            }
            Stage::Discarding => {
                if self.shards.change_listing(id, Listing::pop_first)?.is_none() {
                    self.shards.change_listing(id, |listing| listing.stage = Stage::Collecting);
                    self.shards.set_listed(id, None);
                    self.challenge(id);
                }
                Some(1)
            }
        }
    }

    fn finish_inventory(&mut self, id: ShardId) {
        self.shards.rows[id.0].inventory = None;
        self.shards.owing_inventories.remove(&id);
        self.shards.note_if_unused(id);
        self.challenge(id);
    }

    /// Makes the shard claim again. The answer to a claim asks for its inventory, or brings all that it is owed.
    fn challenge(&mut self, id: ShardId) {
        self.out.effects.push(Effect::Dismiss(self.shards.holder(id).session, Dismissal::Challenged));
    }

    /// Whether the shard must be asked for its inventory.
    pub fn wants_inventory(&self, shard: ShardId) -> bool {
        self.shards.is_collecting_inventory(shard)
    }

    /// The shards whose inventories have not arrived, or have not been gone through yet.
    pub fn shards_owing_inventories(&self) -> impl Iterator<Item = &Name> {
        self.shards.owing_inventories.iter().map(|&shard| self.shards.name(shard))
    }

    pub fn lost_deliveries(&self) -> u64 {
        self.shards.rows.iter().fold(0, |sum, shard| sum.saturating_add(shard.lost_deliveries))
    }
}
