//! The work that one step of the applier has read for one link's shards and workers.
//!
//! The applier only appends to a few flat lists, and the link's handler makes a message for each participant from them.
//! Most messages have one or two items, so lists of their own would cost the applying thread an allocation for nearly
//! every item, in memory that another core had last.

use crate::{
    Epoch, Sequence, SessionId,
    handler::{Assignments, Reply},
    state::{Delivery, Dispatch},
};

#[derive(Debug, Default)]
pub struct WorkBatch {
    /// That of the state which it was read from.
    pub(crate) epoch: Epoch,
    /// Each takes its items from the front of the lists that follow.
    pub(crate) messages: Vec<Message>,
    pub(crate) deliveries: Vec<Delivery>,
    pub(crate) dispatches: Vec<Dispatch>,
    /// The dispatches that are settled, revoked and to be stopped, in that order for each message.
    pub(crate) numbers: Vec<Sequence>,
    /// Roughly what all of it takes on the wire.
    pub(crate) bytes: usize,
}

#[derive(Debug)]
pub(crate) struct Message {
    /// The participant's id on the link.
    pub(crate) to: u64,
    pub(crate) has_more: bool,
    pub(crate) contents: Contents,
}

/// Each `usize` is a number of items.
#[derive(Debug)]
pub(crate) enum Contents {
    Shard { floor: Sequence, deliveries: usize },
    Worker { session: SessionId, dispatches: usize, settled: usize, revoked: usize, stop: usize, invites: bool },
}

/// The lengths that a link's lists have lately reached, so that the next batch seldom has to grow.
#[derive(Default)]
pub(crate) struct UsualLengths([usize; 4]);

impl UsualLengths {
    pub(crate) fn note(&mut self, batch: &WorkBatch) {
        let lengths = [batch.messages.len(), batch.deliveries.len(), batch.dispatches.len(), batch.numbers.len()];
        for (usual, length) in self.0.iter_mut().zip(lengths) {
            *usual = length.max(*usual * 7 / 8);
        }
    }

    pub(crate) fn new_batch(&self, epoch: Epoch) -> WorkBatch {
        let [messages, deliveries, dispatches, numbers] = self.0.map(|usual| usual + usual / 4);
        WorkBatch {
            epoch,
            messages: Vec::with_capacity(messages),
            deliveries: Vec::with_capacity(deliveries),
            dispatches: Vec::with_capacity(dispatches),
            numbers: Vec::with_capacity(numbers),
            bytes: 0,
        }
    }
}

impl WorkBatch {
    /// Each message, with the id of its participant.
    pub(crate) fn into_replies(self) -> impl Iterator<Item = (u64, Reply)> {
        let epoch = self.epoch;
        let mut all_deliveries = self.deliveries.into_iter();
        let mut all_dispatches = self.dispatches.into_iter();
        let mut numbers = self.numbers.into_iter();
        self.messages.into_iter().map(move |Message { to, has_more, contents }| {
            let reply = match contents {
                Contents::Shard { floor, deliveries } => {
                    Reply::Deliveries { epoch, floor, items: take(&mut all_deliveries, deliveries), has_more }
                }
                Contents::Worker { session, dispatches, settled, revoked, stop, invites } => {
                    Reply::Assignments(Assignments {
                        epoch,
                        session,
                        dispatches: take(&mut all_dispatches, dispatches),
                        settled: take(&mut numbers, settled),
                        revoked: take(&mut numbers, revoked),
                        stop: take(&mut numbers, stop),
                        invites_to_end_attempts: invites,
                        has_more,
                    })
                }
            };
            (to, reply)
        })
    }
}

fn take<T>(items: &mut std::vec::IntoIter<T>, count: usize) -> Vec<T> {
    assert!(count <= items.len(), "a batch has the items of all its messages");
    items.take(count).collect()
}
