//! Which replica each machine is, and the changes to the group that an operator can ask for.

use gavel_core::{
    Epoch, Index, Lineage, Position, ReplicaId,
    consensus::{Entry, Member, Roster},
    state::Order,
};

pub(crate) const CLUSTER: &str = "sim";
/// A replica that is listed, and has no machine.
pub(crate) const STRANGER: usize = 99;

pub(crate) fn id(machine: usize) -> ReplicaId {
    ReplicaId(machine as u64 + 1)
}

pub(crate) fn machine(id: ReplicaId) -> usize {
    id.0 as usize - 1
}

pub(crate) fn member(machine: usize) -> Member {
    let name = format!("replica-{machine}");
    Member { id: id(machine), address: name.as_str().into(), name: name.into(), votes: true }
}

pub(crate) fn founders(count: usize) -> Roster {
    let members = Vec::from_iter((0..count).map(member));
    let lineage = Lineage::of_founders(members.iter().map(|member| member.name.as_str()));
    Roster { lineage, members, removed: Vec::new() }
}

/// The log of a group that has grown from `founders` to `size`, and has done nothing else.
pub(crate) fn log_of_growth(founders: usize, size: usize) -> Vec<Entry> {
    let mut roster = self::founders(founders);
    let mut contents = vec![Default::default(), roster.encode()];
    for (newcomer, votes) in (founders..size).flat_map(|newcomer| [(newcomer, false), (newcomer, true)]) {
        roster = roster.with(Member { votes, ..member(newcomer) });
        contents.push(roster.encode());
    }
    let entry = |(index, data)| Entry { position: Position { epoch: Epoch(1), index: Index(index) }, data };
    (1..).zip(contents).map(entry).collect()
}

/// What a machine is started with. A newcomer lists itself, and perhaps the founders too.
pub(crate) fn listed(machine: usize, founders: usize) -> Roster {
    let mut roster = self::founders(if machine < founders || machine.is_multiple_of(2) { founders } else { 0 });
    roster.members.extend((machine >= founders).then(|| member(machine)));
    roster
}

/// What an operator can ask for, by the numbers of the machines.
#[derive(Clone, Copy, Debug)]
pub enum Change {
    Add(usize),
    Remove(usize),
    Replace {
        old: usize,
        new: usize,
    },
    Lead(usize),
    /// Says that the removed replicas' disks are erased, true or not.
    VouchErased,
}

impl From<Change> for Order {
    fn from(change: Change) -> Self {
        match change {
            Change::Add(new) => Self::Add { newcomer: member(new), replaces: None },
            Change::Replace { old, new } => Self::Add { newcomer: member(new), replaces: Some(id(old)) },
            Change::Remove(old) => Self::Remove(id(old)),
            Change::VouchErased => Self::VouchErased,
            Change::Lead(machine) => Self::Lead(id(machine)),
        }
    }
}
