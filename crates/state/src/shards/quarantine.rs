//! Judges whether a claimant's disk and this cluster have the same past. Either may have gone back in time.
//!
//! Positions alone cannot tell. A cluster that has gone back soon issues as many numbers as the shard has seen, and a
//! copy of a shard's disk that was left behind may have done as many deliveries as the current one. A shard's receipts
//! tell: when its highest delivery was issued, and which claim it last saved.
//!
//! A shard whose library keeps no receipts must claim again in each epoch before it gets that epoch's work. Going back
//! opens an epoch, so the numbers that the cluster issues afterwards cannot be on that shard's disk by right.

use gavel_types::UnixMillis;

use super::{Shard, Shards, census::without_count};
use crate::{Dismissal, Effect, OpenShard, Receipts, Sequence, ShardId, State, Verdict};

/// How a claimant's disk compares with what the cluster knows of its shard.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Comparison {
    Matches,
    /// It lacks something that the shard has reported.
    Behind,
    /// It holds deliveries that this cluster did not make.
    Ahead,
}

impl Shard {
    /// Whether some work that the shard has reported was saved under a later claim than these receipts show.
    fn has_reported_since(&self, receipts: &Receipts) -> bool {
        self.reported_claim.is_some_and(|reported| receipts.claim < reported)
    }
}

impl Shards {
    /// Comes before an epoch issues its first number to the shard.
    pub(super) fn challenge_if_outdated(&mut self, id: ShardId) {
        let shard = &mut self.rows[id.0];
        // An inventory moves the numbers on, and ends with a challenge of its own.
        if shard.reported_claim.is_none() && shard.claimed_in < self.epoch && shard.inventory.is_none() {
            shard.issued_before_challenge.get_or_insert(shard.issued);
            self.challenged.push(shard.holder.session);
        }
    }

    pub(crate) fn must_claim_again(&self, id: ShardId) -> bool {
        self.rows[id.0].quarantined || self.rows[id.0].issued_before_challenge.is_some()
    }
}

impl State {
    pub(crate) fn send_challenges(&mut self) {
        let challenges =
            self.shards.challenged.drain(..).map(|session| Effect::Dismiss(session, Dismissal::Challenged));
        self.out.effects.extend(challenges);
    }

    /// A running shard's claim may have been overtaken by its own reports, so only a new session can be judged behind.
    pub(super) fn compare_disk(&self, known: Option<ShardId>, open: &OpenShard, is_resuming: bool) -> Comparison {
        if self.is_ahead(known, open) {
            return Comparison::Ahead;
        }
        let is_left_copy =
            known.zip(open.receipts).is_some_and(|(id, it)| self.shards.rows[id.0].has_reported_since(&it));
        if !is_resuming && (open.position < self.acknowledged(known, open) || is_left_copy) {
            return Comparison::Behind;
        }
        Comparison::Matches
    }

    pub(super) fn acknowledged(&self, known: Option<ShardId>, open: &OpenShard) -> Sequence {
        let buried = || self.head.forgotten_shards.last_number(&open.claim.name);
        known.map_or_else(buried, |id| self.shards.rows[id.0].position)
    }

    fn is_ahead(&self, known: Option<ShardId>, open: &OpenShard) -> bool {
        // A restored cluster expects its shards to know more, and asks them.
        let Some(id) = known else {
            return self.restoration().is_none() && open.position > self.acknowledged(known, open);
        };
        if self.shards.lacks_inventory(id) {
            return false;
        }
        let shard = &self.shards.rows[id.0];
        let last_sent = [shard.issued_before_quarantine, shard.issued_before_challenge]
            .into_iter()
            .flatten()
            .fold(shard.issued, Sequence::min);
        if open.position > last_sent {
            return true;
        }
        // Older receipts may be from before a restore. What has been reported was compared when the shard attached.
        let receipts = open.receipts.filter(|it| !shard.has_reported_since(it) && it.delivery > shard.position);
        receipts.is_some_and(|Receipts { delivery, issued_at, .. }| {
            let issued = self.shards.issued_from(id, delivery).next().filter(|&(number, ..)| number == delivery);
            let own_time = issued.map(|(_, kind, part)| without_count(self.transactions.issued_at(part, kind)));
            let is_other = own_time.is_some_and(|time| time != without_count(issued_at));
            // A shard that was upgraded before its cluster has taken deliveries that carried no time.
            delivery > last_sent || (is_other && issued_at != UnixMillis(0))
        })
    }

    /// Refuses a claim, and displaces nobody. If a sound holder is alive, it lifts the quarantine by claiming again.
    pub(super) fn quarantine(&mut self, known: Option<ShardId>, open: &OpenShard, comparison: Comparison) -> Verdict {
        let (name, found, acknowledged) = (&open.claim.name, open.position, self.acknowledged(known, open));
        // A shard names the loss that a person accepts by a checksum of the reason, so no later loss may have the same.
        let restore = self.restoration().map_or(String::new(), |_| format!(" (in lineage {})", self.lineage().0));
        let advice = "start it on its current disk, or accept the loss with --accept-data-loss";
        let why = if comparison == Comparison::Ahead {
            format!(
                "the cluster has lost saved work: {name} has seen {found} deliveries, and this cluster has no record of \
                 making them all. Keep the shard's data, and see \"A shard that is ahead of the cluster\" in the \
                 operations guide"
            )
        } else if known.is_none() {
            format!(
                "{name} may be a forgotten shard that had {acknowledged} deliveries, and its disk has {found}{restore}; \
                 start it on its current disk or, if this is that or the name is new, once with --accept-data-loss"
            )
        } else if found < acknowledged {
            format!(
                "{name} had acknowledged {acknowledged} deliveries, and its disk now has {found}{restore}; {advice}"
            )
        } else {
            format!(
                "{name} has acknowledged work on another copy of its data since it left this one, and {acknowledged} \
                 deliveries in all{restore}; {advice}"
            )
        };
        if let Some(id) = known {
            let shard = &mut self.shards.rows[id.0];
            shard.quarantined = true;
            if comparison == Comparison::Ahead {
                shard.issued_before_quarantine.get_or_insert(shard.issued);
            }
            self.out.effects.push(Effect::Dismiss(shard.holder.session, Dismissal::Challenged));
        }
        Verdict::Dismissed(Dismissal::Quarantined(why))
    }

    /// An accepted loss may have taken the shard's parts and deliveries up to this number, and no others.
    pub fn written_off(&self, shard: ShardId) -> Option<Sequence> {
        self.shards.rows[shard.0].written_off
    }
}
