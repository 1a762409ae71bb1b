//! What each shard has been sent and has not finished. It is all rebuilt from the transactions' rows.

use gavel_types::Sequence;

use super::{Shard, Shards};
use crate::{
    DeliveryKind, ShardId,
    collections::{Cell, SequenceMap, Slot, prefetch, prefetch_line, prefetch_start},
    transactions::PartRef,
};

#[derive(Debug, Default)]
#[repr(align(64))]
pub(super) struct Backlog {
    /// The prepares and decisions of its unfinished parts.
    deliveries: SequenceMap<Issued>,
    /// How many parts wait for this shard rather than for another, and the memory that their transactions hold.
    owed: usize,
    owed_bytes: usize,
    /// Its parts in open transactions, finished or not. They know it only by its place in the table.
    references: usize,
}

/// What has a number, by [`DeliveryKind`]. It is both only while an inventory is gone through, when a decision may get
/// the number of a prepare that the shard never saw.
#[derive(Clone, Copy, Debug, Default)]
struct Issued {
    slots: [Option<Slot>; 2],
    positions: [u8; 2],
}

impl Issued {
    #[inline]
    fn get(self, kind: DeliveryKind) -> Option<PartRef> {
        Some(PartRef { slot: self.slots[kind as usize]?, position: self.positions[kind as usize] })
    }
}

impl Cell for Issued {
    #[inline]
    fn is_vacant(&self) -> bool {
        self.slots == [None; 2]
    }
}

impl Shards {
    pub(crate) fn prefetch_names(&self) {
        self.by_name.keys().for_each(|name| prefetch_line(name));
    }

    pub(crate) fn prefetch_shard(&self, shard: ShardId) {
        prefetch_start(&self.rows[shard.0], std::mem::offset_of!(Shard, claimed));
        prefetch(&self.backlogs[shard.0]);
    }

    pub(crate) fn prefetch_next_delivery(&self, shard: ShardId) {
        self.backlogs[shard.0].deliveries.prefetch_end();
    }

    /// The unfinished part whose prepare has this number. The shard need not exist yet.
    #[inline(always)]
    pub(crate) fn part(&self, shard: ShardId, number: Sequence) -> Option<PartRef> {
        self.backlogs.get(shard.0)?.deliveries.get(number).get(DeliveryKind::Prepare)
    }

    /// Its unfinished parts, by the numbers of their prepares, from `first` on.
    pub(crate) fn parts_from(&self, shard: ShardId, first: Sequence) -> impl Iterator<Item = (Sequence, PartRef)> {
        let cells = self.backlogs[shard.0].deliveries.iter_from(first);
        cells.filter_map(|(number, issued)| Some((number, issued.get(DeliveryKind::Prepare)?)))
    }

    /// The number of its newest unfinished part.
    pub(crate) fn last_part(&self, shard: ShardId) -> Option<Sequence> {
        self.backlogs[shard.0].deliveries.last_where(|issued| issued.get(DeliveryKind::Prepare).is_some())
    }

    /// The prepares and decisions of the shard's unfinished parts, in order, from `first` on. Of two with one
    /// number it gives the prepare, but a shard is sent nothing until no such pair is left.
    pub(super) fn issued_from(
        &self,
        shard: ShardId,
        first: Sequence,
    ) -> impl Iterator<Item = (Sequence, DeliveryKind, PartRef)> {
        self.backlogs[shard.0].deliveries.iter_from(first).map(|(number, issued)| {
            let of_kind = |kind| Some((number, kind, issued.get(kind)?));
            of_kind(DeliveryKind::Prepare).or(of_kind(DeliveryKind::Decision)).expect("the cell is in use")
        })
    }

    #[inline(always)]
    pub(crate) fn add_delivery(&mut self, shard: ShardId, number: Sequence, kind: DeliveryKind, part: PartRef) {
        let earlier = self.backlogs[shard.0].deliveries.update(number, |issued| {
            issued.positions[kind as usize] = part.position;
            issued.slots[kind as usize].replace(part.slot)
        });
        assert!(earlier.is_none(), "a number is issued once");
    }

    #[inline(always)]
    pub(crate) fn remove_delivery(&mut self, shard: ShardId, number: Sequence, kind: DeliveryKind) {
        let removed = self.backlogs[shard.0].deliveries.update(number, |issued| issued.slots[kind as usize].take());
        assert!(removed.is_some(), "an unfinished part's deliveries are indexed");
    }

    /// Gives a part's decision the shard's next number.
    #[inline(always)]
    pub(crate) fn issue_decision(&mut self, shard: ShardId, part: PartRef) -> Sequence {
        let number = self.next_number(shard);
        self.add_delivery(shard, number, DeliveryKind::Decision, part);
        number
    }

    pub(crate) fn add_reference(&mut self, shard: ShardId) {
        self.backlogs[shard.0].references += 1;
    }

    pub(crate) fn remove_reference(&mut self, shard: ShardId) {
        self.backlogs[shard.0].references -= 1;
    }

    pub(crate) fn charge(&mut self, shard: ShardId, bytes: usize) {
        self.backlogs[shard.0].owed += 1;
        self.backlogs[shard.0].owed_bytes += bytes;
    }

    pub(crate) fn discharge(&mut self, shard: ShardId, bytes: usize) {
        self.backlogs[shard.0].owed -= 1;
        self.backlogs[shard.0].owed_bytes -= bytes;
    }

    /// How many parts wait for the shard, and the memory that their transactions hold.
    pub(crate) fn owed(&self, shard: ShardId) -> (usize, usize) {
        (self.backlogs[shard.0].owed, self.backlogs[shard.0].owed_bytes)
    }

    pub(crate) fn note_indexes(&self, version: gavel_types::ClusterVersion, indexes: &mut crate::audit::Indexes) {
        let is_exact = |id| version >= gavel_types::ClusterVersion::SIXTH || !self.is_removed(id);
        let unused = Vec::from_iter(self.unused.iter().filter(|&&(_, id)| is_exact(id)));
        indexes.note("shards", (&self.owing_inventories, unused, self.removed_rows, self.by_name.len()));
        indexes.note("listed parts", (self.listed_parts, &self.listed_by_token));
        for (shard, Backlog { deliveries, owed, owed_bytes, references }) in self.backlogs.iter().enumerate() {
            let parts =
                |(number, it): (_, Issued)| (number, it.get(DeliveryKind::Prepare), it.get(DeliveryKind::Decision));
            let deliveries = Vec::from_iter(deliveries.iter_from(Sequence(0)).map(parts));
            indexes.note(("backlog", shard), (deliveries, owed, owed_bytes, references));
        }
    }

    pub(super) fn is_referred_to(&self, shard: ShardId) -> bool {
        self.backlogs[shard.0].references > 0
    }
}
