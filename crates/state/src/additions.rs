//! State that cluster version 5's snapshots have no place for, and that changes too often to be kept encoded.
//!
//! It is in [`Head::additions`](super::Head) only in an image, and only if there is any.

use std::collections::BTreeSet;

use gavel_types::{ClusterVersion, KeyId, Tag, Tagged};
use rpds::RedBlackTreeSetSync;
use serde::{Serialize, de::DeserializeOwned};

use super::{
    ShardId, State,
    jobs::{LapseRows, StopRows, TableRows},
    queues::Paces,
    restoration::LostKeys,
    schedules::{EditRows, OwnChanges},
    takes::{OfferRows, Offers, Overdue, Revived},
    workers::{Ages, CompletionRows, Drains, OverdueDispatches},
};

const SCHEDULE_EDITS: Tag<EditRows> = Tag::new(ClusterVersion::SIXTH, 20);
const OFFERS: Tag<OfferRows> = Tag::new(ClusterVersion::SIXTH, 21);
const DRAINS: Tag<Drains> = Tag::new(ClusterVersion::SIXTH, 22);
const PACES: Tag<Paces> = Tag::new(ClusterVersion::SIXTH, 70);
const OVERDUE: Tag<Overdue> = Tag::new(ClusterVersion::SIXTH, 72);
const REVIVED: Tag<Revived> = Tag::new(ClusterVersion::SIXTH, 73);
const LOST_KEYS: Tag<LostKeys> = Tag::new(ClusterVersion::SIXTH, 95);
const AGES: Tag<Ages> = Tag::new(ClusterVersion::SIXTH, 110);
const OVERDUE_DISPATCHES: Tag<OverdueDispatches> = Tag::new(ClusterVersion::SIXTH, 112);
const OWN_CHANGES: Tag<OwnChanges> = Tag::new(ClusterVersion::SIXTH, 113);
const STOPS: Tag<StopRows> = Tag::new(ClusterVersion::SEVENTH, 40);
const LAPSES: Tag<LapseRows> = Tag::new(ClusterVersion::SEVENTH, 41);
const ATTEMPTS: Tag<TableRows> = Tag::new(ClusterVersion::EIGHTH, 200);
const COMPLETIONS: Tag<CompletionRows> = Tag::new(ClusterVersion::EIGHTH, 201);
const TAKING_BRANCHES: Tag<BTreeSet<ShardId>> = Tag::new(ClusterVersion::SEVENTH, 42);
const ORIGINS_AFTER: Tag<u64> = Tag::new(ClusterVersion::EIGHTH, 260);
const COMPLETED_BY_VERDICTS: Tag<RedBlackTreeSetSync<KeyId>> = Tag::new(ClusterVersion::EIGHTH, 261);

impl State {
    pub(super) fn all_additions(&self) -> Tagged {
        let lost_keys = Some(self.lost_keys.clone()).filter(|keys| !keys.is_empty());
        let edits = Some(self.head.schedules.edit_rows()).filter(|rows| !rows.is_empty());
        let own_changes = Some(self.head.schedules.own_changes.clone()).filter(|rows| !rows.is_empty());
        let offers = Some(self.takes.offers.rows.clone()).filter(|rows| !rows.is_empty());
        let paces = Some(self.queues.paces.clone()).filter(|rows| !rows.is_empty());
        let overdue = Some(self.takes.overdue.clone()).filter(|rows| !rows.is_empty());
        let revived = Some(self.takes.revived.clone()).filter(|rows| !rows.is_empty());
        let completions = CompletionRows::from_iter(self.workers.completions.clone());
        let drains = Some(self.workers.drains.clone()).filter(|rows| !rows.is_empty());
        let ages = Some(self.workers.ages.clone()).filter(|rows| !rows.is_empty());
        let dispatches = Some(self.workers.overdue.clone()).filter(|rows| !rows.is_empty());
        self.head
            .additions
            .clone()
            .with(&ORIGINS_AFTER, self.transactions.origins_after)
            .with(&COMPLETED_BY_VERDICTS, Some(self.jobs.verdicts.committed.clone()).filter(|ids| !ids.is_empty()))
            .with(&SCHEDULE_EDITS, edits)
            .with(&OWN_CHANGES, own_changes)
            .with(&OFFERS, offers)
            .with(&DRAINS, drains)
            .with(&AGES, ages)
            .with(&STOPS, Some(self.stops.rows.clone()).filter(|rows| !rows.is_empty()))
            .with(&LAPSES, Some(self.lapses.rows.clone()).filter(|rows| !rows.is_empty()))
            .with(&ATTEMPTS, Some(self.table.rows.clone()).filter(|rows| !rows.is_empty()))
            .with(&COMPLETIONS, Some(completions).filter(|rows| !rows.is_empty()))
            .with(&TAKING_BRANCHES, Some(self.shards.taking_branches.clone()).filter(|rows| !rows.is_empty()))
            .with(&OVERDUE_DISPATCHES, dispatches)
            .with(&PACES, paces)
            .with(&OVERDUE, overdue)
            .with(&REVIVED, revived)
            .with(&LOST_KEYS, lost_keys)
    }

    pub(super) fn restore_additions(&mut self) {
        self.transactions.origins_after = self.head.additions.get(&ORIGINS_AFTER);
        self.take_addition(&ORIGINS_AFTER);
        self.jobs.verdicts.committed = self.take_addition(&COMPLETED_BY_VERDICTS);
        self.lost_keys = self.take_addition(&LOST_KEYS);
        let edits = self.take_addition(&SCHEDULE_EDITS);
        self.head.schedules.restore_edits(edits);
        self.head.schedules.own_changes = self.take_addition(&OWN_CHANGES);
        self.takes.offers = Offers::restore(self.take_addition(&OFFERS));
        self.queues.paces = self.take_addition(&PACES);
        self.takes.overdue = self.take_addition(&OVERDUE);
        self.takes.revived = self.take_addition(&REVIVED);
        self.workers.drains = self.take_addition(&DRAINS);
        self.workers.ages = self.take_addition(&AGES);
        let stops = self.take_addition(&STOPS);
        self.restore_stops(stops);
        let lapses = self.take_addition(&LAPSES);
        self.restore_lapses(lapses);
        let attempts = self.take_addition(&ATTEMPTS);
        self.restore_table(attempts);
        self.workers.completions = self.take_addition(&COMPLETIONS).into_iter().collect();
        self.shards.taking_branches = self.take_addition(&TAKING_BRANCHES);
        self.workers.overdue = self.take_addition(&OVERDUE_DISPATCHES);
    }

    fn take_addition<T: Default + Serialize + DeserializeOwned>(&mut self, tag: &Tag<T>) -> T {
        let value = self.head.additions.get(tag).unwrap_or_default();
        self.head.additions = std::mem::take(&mut self.head.additions).with(tag, None);
        value
    }
}
