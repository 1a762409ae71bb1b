//! Refuses a shard without receipts until its claim can be believed. Replicas no longer log such claims, so this only
//! replays the logs of 0.3.0.
//!
//! Such a library claims with its saved position, and then goes on with the deliveries in its queue. If the cluster has
//! gone back in time, those are from the lost history, and its votes on them would commit other transactions.
//!
//! So the first claim that is granted in each epoch must repeat a number that only this epoch has sent. The shard reads
//! its messages in order, so by then its queue is empty and its position tells all. The only number that an old library
//! repeats is the session in a refusal `held`, and it heeds that only once it has been told that its own has `expired`.

use gavel_types::{ClusterVersion, SessionId};

use crate::{Claim, Dismissal, Intent, OpenShard, ShardId, State, session::Holder};

/// An alias is at least this far above its session, so that no library takes it for a successor's.
/// See docs/reference/protocol/sessions.md.
const ALIAS_DISTANCE: u64 = 1 << 52;

#[derive(Clone, Copy)]
pub(super) struct Nonce {
    /// Stands for the holder's session.
    alias: SessionId,
    holder: SessionId,
}

impl Nonce {
    /// The claim as it would be without the alias.
    pub(super) fn resolve(self, claim: &Claim) -> Claim {
        let intent = if self.check(claim).is_ok() { Intent::Replace(self.holder) } else { claim.intent };
        Claim { intent, ..claim.clone() }
    }

    /// An `Err` leads the shard one step closer to repeating the alias.
    pub(super) fn check(self, claim: &Claim) -> Result<(), Dismissal> {
        match claim.intent {
            Intent::Replace(session) if session == self.alias => Ok(()),
            Intent::Resume(session) => Err(Dismissal::Expired(session)),
            Intent::Replace(_) | Intent::StartIfFree => Err(Dismissal::Held(self.alias)),
        }
    }
}

impl State {
    fn asks_for_nonces(&self) -> bool {
        self.versions().current >= ClusterVersion::SIXTH
    }

    /// What this claim must repeat, if anything.
    pub(super) fn nonce_for(&self, id: ShardId, open: &OpenShard) -> Option<Nonce> {
        let shard = &self.shards.rows[id.0];
        let is_first_of_epoch = shard.claimed_in < self.epoch() && shard.holder != Holder::NOBODY;
        if !self.asks_for_nonces() || open.receipts.is_some() || !is_first_of_epoch {
            return None;
        }

        // Two histories can open the same epoch, but not in the same millisecond.
        let opened_at = self.reigns().last().map_or(0, |reign| reign.from.0);
        let holder = shard.holder.session;
        Some(Nonce { alias: SessionId(holder.0.wrapping_add(ALIAS_DISTANCE).wrapping_add(opened_at)), holder })
    }

    /// Whether the shard's reports may be about another history's deliveries. Its grant will ask for them again.
    pub(super) fn awaits_nonce(&self, id: ShardId) -> bool {
        self.shards.rows[id.0].issued_before_challenge.is_some() && self.asks_for_nonces()
    }
}
