//! Sends a few clients at a time to the gateway that the home replica names, while this one has more than its share.

use std::{collections::BTreeSet, time::Duration};

use gavel_proto::{GoAway, reply::Body};

use crate::{Gateway, StreamId, tuning::REBALANCE_SPACING};

/// A stream that cannot go anywhere else keeps dialling, so only this many may have been asked in vain.
const MOST_ASKED: usize = 48;

#[derive(Default)]
pub(crate) struct Rebalance {
    /// Those that have been asked to move, and are still here.
    asked: BTreeSet<StreamId>,
    next_at: Duration,
}

impl Gateway {
    pub(crate) fn rebalance(&mut self) {
        let Some(try_first) = self.home_status().and_then(|status| status.rebalance_to.clone()) else { return };
        if self.now < self.rebalance.next_at || self.drain.is_some() {
            return;
        }
        self.rebalance.next_at = self.now + REBALANCE_SPACING;
        let asked = &mut self.rebalance.asked;
        asked.retain(|id| self.streams.greeted.contains(id));
        let Some(id) = self.streams.clients().find(|id| !asked.contains(id)).filter(|_| asked.len() < MOST_ASKED)
        else {
            return;
        };
        asked.insert(id);
        let reason = "it has more than it can carry, and another has room".into();
        self.streams.send(id, 0, Body::GoAway(GoAway { reason, try_first }));
    }
}
