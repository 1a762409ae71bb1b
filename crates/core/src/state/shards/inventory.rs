//! What a shard holds after a restore. Its word replaces the backup's, and its numbers go on from the last that it saw.

use std::collections::{BTreeMap, btree_map::Entry};

use serde::{Deserialize, Serialize};

use crate::{
    Name, Sequence, SessionId,
    state::{Dismissal, Effect, Held, Inventory, ShardId, State, transactions::Finding},
};

/// An inventory so far.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Listing {
    pub(super) held: BTreeMap<Sequence, Held>,
    /// An operator has accepted that its disk is older than the backup.
    pub(super) has_lost_data: bool,
}

impl State {
    pub(in crate::state) fn take_inventory(&mut self, id: ShardId, session: SessionId, inventory: Inventory) {
        let shard = &mut self.shards.rows[id.0];
        let Some(listing) = shard.inventory.as_mut().filter(|_| shard.holder.session == session) else { return };
        listing.held.extend(inventory.held.into_iter().map(|held| (held.part, held)));
        let whole = shard.inventory.take_if(|listing| listing.held.len() >= inventory.total);
        let Some(Listing { mut held, has_lost_data }) = whole else { return };
        let highest = held.last_key_value().map_or(inventory.highest, |(&last, _)| inventory.highest.max(last));
        shard.lost_deliveries = highest.0.saturating_sub(shard.issued.0);
        // Whatever the lost cluster numbered above this is fenced, and can never be acted on.
        (shard.issued, shard.position, shard.heard.issued_earlier) = (highest, highest, highest);
        // Its next claim is answered with all that it is owed, in order.
        self.out.effects.push(Effect::Dismiss(session, Dismissal::Challenged));

        let mut keys = Vec::new();
        for (number, part) in Vec::from_iter(self.shards.backlogs[id.0].parts.numbered()) {
            let key = self.key_of(part);
            let finding = match held.entry(number) {
                Entry::Occupied(same) if same.get().key == key => Finding::Held { voted_yes: same.remove().voted_yes },
                Entry::Vacant(_) if number > highest => Finding::NeverAsked,
                Entry::Vacant(_) if has_lost_data => Finding::MayBeForgotten,
                // An earlier restore may have given the number to another transaction.
                _ => Finding::Gone,
            };
            self.weigh_part(part, finding);
            keys.push(key);
        }
        for stray in held.into_values() {
            keys.push(stray.key.clone());
            self.adopt_stray(id, stray);
        }
        self.settle_the_obvious(keys);
    }

    pub fn owes_inventory(&self, shard: ShardId) -> bool {
        self.shards.owes_inventory(shard)
    }

    pub fn shards_owing_inventories(&self) -> impl Iterator<Item = &Name> {
        self.shards.rows.iter().filter(|shard| shard.inventory.is_some()).map(|shard| &shard.name)
    }

    pub fn lost_deliveries(&self) -> u64 {
        self.shards.rows.iter().fold(0, |sum, shard| sum.saturating_add(shard.lost_deliveries))
    }
}
