//! Who is in the group.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Entry, Lineage, Name, ReplicaId};

/// Seven, and room to replace two of them at once.
pub const MOST_MEMBERS: usize = 9;

/// No other entry starts with this byte.
const MARK: u8 = b'R';

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Member {
    pub id: ReplicaId,
    pub name: Name,
    /// Where the other replicas reach it.
    pub address: Name,
    /// Otherwise it is only sent the log.
    pub votes: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Roster {
    pub lineage: Lineage,
    pub members: Vec<Member>,
    /// They never come back, so an id means one replica for good.
    pub removed: Vec<ReplicaId>,
}

impl Lineage {
    /// Of the group that replicas with these names found. The names must be in order.
    pub fn of_founders<'a>(names: impl Iterator<Item = &'a str>) -> Self {
        let digest = blake3::hash(Vec::from_iter(names).join(",").as_bytes());
        Self(u64::from_le_bytes(*digest.as_bytes().first_chunk().expect("a hash is longer")))
    }
}

impl Roster {
    pub fn member(&self, id: ReplicaId) -> Option<&Member> {
        self.members.iter().find(|member| member.id == id)
    }

    pub fn ids(&self) -> impl Iterator<Item = ReplicaId> + Clone {
        self.members.iter().map(|member| member.id)
    }

    pub fn voters(&self) -> impl Iterator<Item = ReplicaId> + Clone {
        self.members.iter().filter(|member| member.votes).map(|member| member.id)
    }

    pub fn has_voter(&self, id: ReplicaId) -> bool {
        self.voters().any(|voter| voter == id)
    }

    pub fn has_majority(&self, is_present: impl Fn(ReplicaId) -> bool) -> bool {
        2 * self.voters().filter(|&voter| is_present(voter)).count() > self.voters().count()
    }

    /// How many replicas have ever been members. It rises with each newcomer, and never falls.
    pub fn names(&self) -> usize {
        self.members.len() + self.removed.len()
    }

    /// Adds the member, or replaces what is known of it.
    pub fn with(&self, member: Member) -> Self {
        let others = self.members.iter().filter(|other| other.id != member.id).cloned();
        let mut members: Vec<_> = others.chain([member.clone()]).collect();
        members.sort_by(|a, b| a.name.cmp(&b.name));
        Self { members, ..self.clone() }
    }

    pub fn without(&self, id: ReplicaId) -> Self {
        let mut roster = self.clone();
        roster.members.retain(|member| member.id != id);
        roster.removed.push(id);
        roster
    }

    pub fn encode(&self) -> Bytes {
        postcard::to_extend(self, vec![MARK]).expect("rosters always encode").into()
    }

    pub fn decode(data: &[u8]) -> Option<Self> {
        data.strip_prefix(&[MARK]).map(|roster| postcard::from_bytes(roster).expect("a roster in the log is readable"))
    }
}

impl Entry {
    /// The roster that holds from this entry on, if it changes that.
    pub fn roster(&self) -> Option<Roster> {
        Roster::decode(&self.data)
    }
}
