//! Tells whether one history of the log continues another.
//!
//! Epochs and indexes repeat once a majority has gone back to old disks, so they name nothing. A *reign* does: it is an
//! epoch with the [`ReignId`] that its leader's first batch gives it. One leader never writes two entries at one index,
//! so two logs that share a reign are the same as far as both have it.

use serde::{Deserialize, Serialize};

use crate::{Epoch, Index, Position, UnixMillis};

/// How many epochs' openings are remembered. The log cannot be sent to a follower from before the oldest.
pub const EPOCH_HISTORY: usize = 1024;

/// Names a reign, in every history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ReignId(pub u64);

impl ReignId {
    /// `from` is the time of the first batch. Leaders make a random `draw` from cluster version 8 on.
    pub fn new(epoch: Epoch, leader: &str, from: UnixMillis, draw: Option<u64>) -> Self {
        let facts = postcard::to_stdvec(&(epoch, leader, from, draw)).expect("it always encodes");
        Self(u64::from_le_bytes(*blake3::hash(&facts).as_bytes().first_chunk().expect("a hash is longer")))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Opening {
    at: Position,
    /// The entry from which the reign has its id. Those before it hold no work.
    named: Option<(Index, ReignId)>,
}

impl Opening {
    fn id_as_of(&self, last: Index) -> Option<ReignId> {
        self.named.filter(|&(at, _)| at <= last).map(|(_, id)| id)
    }
}

/// The latest reigns of a log, and where it ends.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct History {
    /// Oldest first, with none left out in between.
    openings: Vec<Opening>,
    last: Index,
}

/// The end of a [`History`], small enough for each heartbeat.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Excerpt {
    pub latest: History,
    /// A number of the reigns before those, and their digest. It shows up a replica that an earlier release let in.
    earlier: (usize, u64),
}

fn digest(openings: &[Opening]) -> u64 {
    openings.iter().filter_map(|opening| opening.named).fold(0, |digest, (_, id)| digest ^ id.0)
}

/// What one history is to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Continuity {
    /// It has every entry of the other.
    Continues,
    /// The other has every entry of this one, and more.
    FallsShort,
    /// Each has entries that the other lacks.
    Diverges,
    /// They remember no reign in common. That is no sign of agreement.
    Unproved,
}

impl History {
    /// That of a state which has applied `last`.
    pub fn new(openings: &[Position], last: Index, id_of: impl Fn(Epoch) -> Option<ReignId>) -> Self {
        let opening = |&at: &Position| Opening { at, named: id_of(at.epoch).map(|id| (at.index, id)) };
        Self { openings: openings.iter().map(opening).collect(), last }
    }

    pub fn last(&self) -> Index {
        self.last
    }

    /// Adds an entry, which replaces any from its index on. `id` is asked only while the reign has none.
    pub fn append(&mut self, entry: Position, id: impl FnOnce() -> Option<ReignId>) {
        assert!(entry.index <= self.last.next(), "the log has no gaps");
        while self.openings.pop_if(|opening| opening.at.index >= entry.index).is_some() {}
        if let Some(cut) = self.openings.last_mut() {
            cut.named.take_if(|(at, _)| *at >= entry.index);
        }
        self.last = entry.index;
        match self.openings.last_mut().filter(|opening| opening.at.epoch == entry.epoch) {
            Some(opening) => opening.named = opening.named.or_else(|| Some((entry.index, id()?))),
            None => self.openings.push(Opening { at: entry, named: None }),
        }
    }

    /// Forgets the reigns that a state which has applied `committed` has forgotten.
    pub fn trim(&mut self, committed: Index) {
        self.openings.drain(..self.through(committed).openings.len().saturating_sub(EPOCH_HISTORY));
    }

    /// The part that ends with this entry, or all of it if it ends sooner.
    pub fn through(&self, last: Index) -> Prefix<'_> {
        let opened = self.openings.partition_point(|opening| opening.at.index <= last);
        Prefix { openings: &self.openings[..opened], last: last.min(self.last) }
    }

    /// Enough for a longer history to tell whether it continues this one, as far as `committed`.
    #[must_use]
    pub fn excerpt(&self, committed: Index) -> Excerpt {
        let named = self.openings.iter().rposition(|opening| opening.id_as_of(committed).is_some());
        let (earlier, latest) = self.openings.split_at(named.unwrap_or_default());
        // A peer that is further on has forgotten the oldest.
        let earlier = &earlier[earlier.len().saturating_sub(EPOCH_HISTORY / 2)..];
        Excerpt {
            latest: Self { openings: latest.to_vec(), last: self.last },
            earlier: (earlier.len(), digest(earlier)),
        }
    }

    /// See [`Prefix::continues`].
    pub fn continues(&self, earlier: &Self) -> Continuity {
        self.through(self.last).continues(earlier.through(earlier.last))
    }

    /// Whether some epoch has had another leader in `other`. No one history has two, even in entries that it has cut.
    pub fn has_rival_in(&self, Excerpt { latest, earlier: (count, theirs) }: &Excerpt) -> bool {
        let find = |theirs: &Opening| self.openings.binary_search_by_key(&theirs.at.epoch, |own| own.at.epoch).ok();
        let is_rival = |theirs: &Opening| {
            find(theirs).map(|at| self.openings[at]).is_some_and(|own| {
                own.at != theirs.at || own.named.zip(theirs.named).is_some_and(|(own, theirs)| own.1 != theirs.1)
            })
        };
        let earlier = latest.openings.first().and_then(find).and_then(|end| Some(end.checked_sub(*count)?..end));
        latest.openings.iter().any(is_rival) || earlier.is_some_and(|range| digest(&self.openings[range]) != *theirs)
    }

    /// The epoch of an entry, unless that is too long ago or still to come.
    pub fn epoch_at(&self, index: Index) -> Option<Epoch> {
        self.through(index).openings.last().filter(|_| index <= self.last).map(|opening| opening.at.epoch)
    }
}

/// A [`History`] up to some entry.
#[derive(Clone, Copy, Debug)]
pub struct Prefix<'a> {
    openings: &'a [Opening],
    last: Index,
}

impl Prefix<'_> {
    /// The one test of histories: for replicas, for chains of backups and for the standby.
    pub fn continues(self, earlier: Self) -> Continuity {
        if self.last < earlier.last {
            return match earlier.continues(self) {
                Continuity::Continues => Continuity::FallsShort,
                other => other,
            };
        } else if earlier.last == Index(0) {
            return Continuity::Continues;
        }
        let start = |it: Self| it.openings.first().map_or(Index(u64::MAX), |opening| opening.at.index);
        let start = start(self).max(start(earlier));
        let [own, theirs] = [self.openings, earlier.openings].map(|openings| {
            let from = &openings[openings.partition_point(|opening| opening.at.index < start)..];
            &from[..from.partition_point(|opening| opening.at.index <= earlier.last)]
        });
        let agree = |(own, theirs): (&Opening, &Opening)| {
            // The earlier may end just before its last reign's first batch.
            let may_be_named_later = Some(theirs) == earlier.openings.last();
            let id = theirs.id_as_of(earlier.last);
            own.at == theirs.at && (own.id_as_of(self.last) == id || (id.is_none() && may_be_named_later))
        };
        if own.len() != theirs.len() || !own.iter().zip(theirs).all(agree) {
            Continuity::Diverges
        } else if start == Index(1) || theirs.iter().any(|opening| opening.id_as_of(earlier.last).is_some()) {
            Continuity::Continues
        } else {
            Continuity::Unproved
        }
    }
}
