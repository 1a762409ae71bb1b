//! What consensus and the state both know of the log.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{BootId, Position, ReplicaId, Roster};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub position: Position,
    pub data: Bytes,
}

impl Entry {
    /// Roughly what it costs to keep, so that even empty entries count towards a limit.
    pub fn bytes(&self) -> usize {
        self.data.len() + 128
    }
}

/// An unbroken line of runs of one replica, each of which had all that the last had acknowledged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Generation {
    pub number: u64,
    /// The run that claimed it, since two may choose one number.
    pub boot: BootId,
}

/// The newest generation that is known of each replica.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Generations(pub BTreeMap<ReplicaId, Generation>);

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
pub struct Outline<'a> {
    pub last: Position,
    /// The entries that opened the latest epochs, ending with the one that `last` is in.
    pub epochs: &'a [Position],
    pub roster: Option<&'a Roster>,
    pub admitted: &'a Generations,
}
