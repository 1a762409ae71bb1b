//! Sets memory aside for the details that votes will bring.
//!
//! A vote cannot be refused, and its detail may be eight times the size of its part. But nearly all are a few bytes, and
//! setting the most aside for each would leave room for 43,000 undecided transactions, or 64 ms at a million operations
//! a second. So a transaction gets room for details as long as its shards' have lately been. A longer one asks
//! admission for the rest and, if the backlog is too full for that, aborts the transaction as retryable.

use gavel_types::Vote;
use serde::{Deserialize, Serialize};

use super::{Phase, Voting};
use crate::{ShardId, State, collections::Slot};

/// The reason in the no that takes the place of such a vote.
const NO_ROOM: &str = "its result was longer than usual, and the cluster's backlog is too full to keep it";
const LEAST_BYTES: usize = 128;
/// Each shorter detail takes one part in this many off the room. From the most to the least takes about 800.
const DECAY: usize = 256;
const _: () = assert!(NO_ROOM.len() <= LEAST_BYTES);

/// How many bytes are set aside for each vote's detail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct DetailRoom(u16);

impl Default for DetailRoom {
    fn default() -> Self {
        Self::MOST
    }
}

impl DetailRoom {
    pub(super) const MOST: Self = Self(Vote::DETAIL_BYTES as u16);

    pub(crate) fn bytes(self) -> usize {
        self.0.into()
    }

    /// Follows a shard's details: up at once, and down slowly.
    pub(crate) fn observe(&mut self, detail_bytes: usize) {
        let decayed = self.bytes() - self.bytes().div_ceil(DECAY);
        self.0 = decayed.max(detail_bytes).clamp(LEAST_BYTES, Vote::DETAIL_BYTES) as u16;
    }
}

pub(super) fn vote_without_room() -> Vote {
    Vote { retryable: true, ..Vote::new(false, NO_ROOM.into()) }
}

impl State {
    pub(crate) fn detail_room(&self, shards: &[ShardId]) -> DetailRoom {
        shards.iter().map(|&shard| self.shards.detail_room(shard)).max().unwrap_or_default()
    }

    /// Gives a transaction that is voting the most room for each detail. Returns false if that is not admitted.
    #[cold]
    pub(super) fn widen_detail_room(&mut self, slot: Slot) -> bool {
        let transaction = &self.transactions.rows[slot];
        let Phase::Voting(Voting { detail_room, .. }) = transaction.phase else { unreachable!("it is voting") };
        let more = transaction.parts.len() * (DetailRoom::MOST.bytes() - detail_room.bytes());
        if !transaction.parts.iter().all(|part| self.has_room_on_shard(self.shards.owed(part.shard()).1, || more)) {
            return false;
        }

        let transaction = &mut self.transactions.rows[slot];
        for part in transaction.parts.iter().filter(|part| part.is_owed()) {
            self.shards.discharge(part.shard(), part.share_of(transaction.bytes));
            self.shards.charge(part.shard(), part.share_of(transaction.bytes + more));
        }
        transaction.bytes += more;
        self.transactions.bytes += more;
        if let Phase::Voting(voting) = &mut transaction.phase {
            voting.detail_room = DetailRoom::MOST;
        }
        true
    }
}
