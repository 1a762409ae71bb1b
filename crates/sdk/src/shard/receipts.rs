//! What lets the cluster tell that it and a shard have the same past, where their positions alone would agree.
//!
//! A cluster that has gone back gives the same numbers to other work, but at other times. A copy of a shard's data
//! that was left behind may have done as much as the current one, but under an earlier claim.

use gavel_proto::{Delivery, SessionOpened, ShardReport, delivery::Step};
use serde::{Deserialize, Serialize};

use crate::participant::Stopped;

/// Saved in the same write as the shard's position, and sent with every claim.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipts {
    /// The session and serial of the latest claim that was granted.
    pub claim: (u64, u64),
    /// The number of the highest delivery that was taken, and when the cluster issued it.
    pub delivery: (u64, u64),
}

impl Receipts {
    pub fn note_opened(&mut self, opened: &SessionOpened) {
        self.claim = self.claim.max((opened.session, opened.serial));
        // A restored cluster goes on from the shard's inventory, and may issue any higher number again. The other
        // half stays, since it tells how many shards to wait for if the restore has to be repeated.
        if opened.wants_inventory {
            self.delivery.0 = 0;
        }
    }

    pub fn note_delivery(&mut self, delivery: &Delivery) {
        if delivery.number > self.delivery.0 {
            self.delivery = (delivery.number, delivery.issued_at_ms);
        }
    }

    pub(super) fn message(self) -> gavel_proto::Receipts {
        let Self { claim: (session, serial), delivery: (delivery, issued_at_ms) } = self;
        gavel_proto::Receipts { session, serial, delivery, issued_at_ms }
    }

    pub(super) fn attach_to(self, report: ShardReport) -> ShardReport {
        ShardReport { session: self.claim.0, serial: self.claim.1, ..report }
    }
}

/// A part that a shard holds, as far as a delivery can be compared with it.
pub struct HeldPart<'a> {
    pub transaction_key: &'a str,
    /// Absent if it was not kept, as after a no.
    pub payload: Option<&'a [u8]>,
}

impl HeldPart<'_> {
    /// Fails if a delivery with this part's number is about other work. Answering it would vote for, or commit, the
    /// wrong payload.
    pub fn check(&self, delivery: &Delivery) -> Result<(), Stopped> {
        let is_other_payload = match (&delivery.step, self.payload) {
            (Some(Step::Prepare(sent)), Some(held)) => sent != held,
            _ => false,
        };
        if self.transaction_key == delivery.transaction_key && !is_other_payload {
            return Ok(());
        }
        Err(Stopped::Quarantined(format!(
            "the cluster has lost saved work: part {} belongs to transaction {:?} here, and to another, {:?}, in the \
             cluster. Keep this shard's data, and see \"A shard that is ahead of the cluster\" in the operations guide",
            delivery.part, self.transaction_key, delivery.transaction_key
        )))
    }
}
