//! What operators have asked for.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Order, State, Verdict};
use crate::Name;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Orders {
    revoked: BTreeSet<Name>,
}

impl State {
    pub(super) fn take_order(&mut self, order: Order) -> Verdict {
        match order {
            Order::Revoke(credential) => _ = self.head.orders.revoked.insert(credential),
        }
        Verdict::Done
    }

    /// The ids of the credentials that have been revoked. The set only grows.
    pub fn revoked(&self) -> &BTreeSet<Name> {
        &self.head.orders.revoked
    }
}
