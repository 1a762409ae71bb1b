//! The types of consensus that format 4 stores.

mod durable;
mod roster;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

pub use durable::{Entry, HardState, Write};
pub use roster::{Member, Roster};

use crate::{BootId, Position, ReplicaId};

/// An unbroken line of runs of one replica, each of which had all that the last had acknowledged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Generation {
    pub number: u64,
    /// The run that claimed it, since two may choose one number.
    pub boot: BootId,
}

/// The newest generation that is known of each replica.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Generations(BTreeMap<ReplicaId, Generation>);

impl Generations {
    pub fn of(&self, id: ReplicaId) -> Option<Generation> {
        self.0.get(&id).copied()
    }

    /// Returns whether it is news.
    pub fn raise(&mut self, id: ReplicaId, generation: Generation) -> bool {
        let is_news = self.of(id) < Some(generation);
        if is_news {
            self.0.insert(id, generation);
        }
        is_news
    }
}

/// What consensus needs to know of a snapshot.
#[derive(Clone, Copy)]
pub(crate) struct Outline<'a> {
    pub(crate) last: Position,
    /// The entries that opened the latest epochs, ending with the one that `last` is in.
    pub(crate) epochs: &'a [Position],
    pub(crate) roster: Option<&'a Roster>,
    pub(crate) admitted: &'a Generations,
}
