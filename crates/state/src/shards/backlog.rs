//! What each shard has been sent and has not finished. It is all rebuilt from the transactions' rows.

use gavel_types::Sequence;

use super::Shards;
use crate::{
    DeliveryKind, ShardId,
    collections::{Cell, SequenceMap},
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
struct Issued([Option<PartRef>; 2]);

impl Cell for Issued {
    fn is_vacant(&self) -> bool {
        self.0[0].is_none() & self.0[1].is_none()
    }
}

impl Shards {
    /// The shard need not exist yet.
    pub(crate) fn prefetch_delivery(&self, shard: ShardId, number: Sequence) {
        if let Some(backlog) = self.backlogs.get(shard.0) {
            backlog.deliveries.prefetch(number);
        }
    }

    /// The unfinished part whose prepare has this number. The shard need not exist yet.
    #[inline]
    pub(crate) fn part(&self, shard: ShardId, number: Sequence) -> Option<PartRef> {
        self.backlogs.get(shard.0)?.deliveries.get(number).0[DeliveryKind::Prepare as usize]
    }

    /// Its unfinished parts, by the numbers of their prepares, from `first` on.
    pub(crate) fn parts_from(&self, shard: ShardId, first: Sequence) -> impl Iterator<Item = (Sequence, PartRef)> {
        let cells = self.backlogs[shard.0].deliveries.iter_from(first);
        cells.filter_map(|(number, issued)| Some((number, issued.0[DeliveryKind::Prepare as usize]?)))
    }

    /// The number of its newest unfinished part.
    pub(crate) fn last_part(&self, shard: ShardId) -> Option<Sequence> {
        self.backlogs[shard.0].deliveries.last_where(|issued| issued.0[DeliveryKind::Prepare as usize].is_some())
    }

    /// The prepares and decisions of the shard's unfinished parts, in order, from `first` on. Of two with one
    /// number it gives the prepare, but a shard is sent nothing until no such pair is left.
    pub(super) fn issued_from(
        &self,
        shard: ShardId,
        first: Sequence,
    ) -> impl Iterator<Item = (Sequence, DeliveryKind, PartRef)> {
        self.backlogs[shard.0].deliveries.iter_from(first).map(|(number, Issued([prepare, decision]))| {
            let kind = if prepare.is_some() { DeliveryKind::Prepare } else { DeliveryKind::Decision };
            (number, kind, prepare.or(decision).expect("the cell is in use"))
        })
    }

    #[inline]
    pub(crate) fn add_delivery(&mut self, shard: ShardId, number: Sequence, kind: DeliveryKind, part: PartRef) {
        let earlier = self.backlogs[shard.0].deliveries.update(number, |issued| issued.0[kind as usize].replace(part));
        assert!(earlier.is_none(), "a number is issued once");
    }

    #[inline]
    pub(crate) fn remove_delivery(&mut self, shard: ShardId, number: Sequence, kind: DeliveryKind) {
        let removed = self.backlogs[shard.0].deliveries.update(number, |issued| issued.0[kind as usize].take());
        assert!(removed.is_some(), "an unfinished part's deliveries are indexed");
    }

    /// Gives a part's decision the shard's next number.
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

    pub(super) fn is_referred_to(&self, shard: ShardId) -> bool {
        self.backlogs[shard.0].references > 0
    }
}
