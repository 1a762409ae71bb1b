//! Notices a replica that has gone back in time together with its witness, from what the others remember of it.
//!
//! A committed entry is never cut, and a rebuilt disk is admitted by a later entry. So once a replica has said that it
//! stores a committed entry, no confirmed disk of that replica has a worse log. The rule needs no clock, and takes a
//! vote away only from a disk that has lost something.
//!
//! Heartbeats spread what each member has stored, and every write saves it. Each message also tells its receiver what
//! that receiver is known to have stored, so the news never arrives after the vote that it should have stopped.

use gavel_types::{MOST_MEMBERS, Position, ReplicaId};
use serde::{Deserialize, Serialize};

use crate::{Consensus, Header, Standing};

/// The last committed entry that each member is known to have stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stored([Option<(ReplicaId, Position)>; MOST_MEMBERS]);

impl Stored {
    pub(super) const NOTHING: Self = Self([None; MOST_MEMBERS]);

    pub fn of(&self, id: ReplicaId) -> Position {
        self.0.iter().flatten().find(|(member, _)| *member == id).map(|&(_, entry)| entry).unwrap_or_default()
    }

    pub(super) fn latest(&self) -> Position {
        self.0.iter().flatten().map(|&(_, entry)| entry).max().unwrap_or_default()
    }
}

impl FromIterator<(ReplicaId, Position)> for Stored {
    fn from_iter<I: IntoIterator<Item = (ReplicaId, Position)>>(members: I) -> Self {
        let mut members = members.into_iter();
        Self(std::array::from_fn(|_| members.next()))
    }
}

/// What one run knows of its own past.
#[derive(Default)]
pub(super) struct Past {
    /// The last committed entry that this run, or by the others' word an earlier one, has stored.
    pub(super) own: Position,
    /// An operator has accepted the loss of the entries up to this one.
    pub(super) forgiven: Position,
    /// With a leader, the run may have proposed commands, which are told apart only by its boot id and a counter.
    pub(super) has_had_leader: bool,
    /// The process itself may have been set back, so it must not go on under its boot id.
    pub(super) must_stop: bool,
}

impl Consensus {
    /// What this replica knows of every member, itself included.
    pub(super) fn stored(&self) -> Stored {
        let entry_of = |id| if id == self.id { self.past.own } else { self.stored.of(id) };
        self.roster().ids().map(|id| (id, entry_of(id))).collect()
    }

    pub(super) fn learn_stored(&mut self, news: &Stored) {
        self.stored = self.roster().ids().map(|id| (id, self.stored.of(id).max(news.of(id)))).collect();
    }

    /// Whether the log lacks a committed entry that this replica once stored.
    pub(super) fn has_lost_entries(&self) -> bool {
        self.past.own > self.last().max(self.past.forgiven)
    }

    /// Takes in what the sender of a message remembers of this replica.
    pub(super) fn compare_with_past(&mut self, header: Header) {
        // A lone voter that a stranger remembers may have forked, which is worse. The stranger's pulse will tell.
        if self.is_alone() && self.logged_roster().is_some_and(|roster| roster.member(header.from).is_none()) {
            return;
        }
        self.past.own = self.past.own.max(header.you_stored);
        let is_from_future = header.you_wrote_at > Some(self.now);
        if is_from_future || (self.standing == Standing::Confirmed && self.has_lost_entries()) {
            self.past.must_stop = is_from_future || self.past.has_had_leader;
            self.give_way("this replica has gone back in time, with its witness");
        }
    }

    /// Whether the process has found that it was set back, and its disk now says so. The host must end it.
    pub fn was_set_back(&self) -> bool {
        self.past.must_stop && self.unwritten.is_empty() && !self.has_more_to_save()
    }
}
