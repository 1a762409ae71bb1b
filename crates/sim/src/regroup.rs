//! An operator who changes the group while everything else goes wrong.

use gavel_core::{
    Lineage, ReplicaId,
    consensus::{Member, Roster},
    state::Order,
};

use crate::{Fault, World};

pub(crate) fn id(machine: usize) -> ReplicaId {
    ReplicaId(machine as u64 + 1)
}

pub(crate) fn machine(id: ReplicaId) -> usize {
    id.0 as usize - 1
}

fn member(machine: usize) -> Member {
    let name = format!("replica-{machine}");
    Member { id: id(machine), address: name.as_str().into(), name: name.into(), votes: true }
}

pub(crate) fn founders(count: usize) -> Roster {
    Roster { lineage: Lineage(1), members: (0..count).map(member).collect(), removed: Vec::new() }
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
    Replace { old: usize, new: usize },
    Lead(usize),
}

impl From<Change> for Order {
    fn from(change: Change) -> Self {
        match change {
            Change::Add(new) => Self::Add { newcomer: member(new), replaces: None },
            Change::Replace { old, new } => Self::Add { newcomer: member(new), replaces: Some(id(old)) },
            Change::Remove(old) => Self::Remove(id(old)),
            Change::Lead(machine) => Self::Lead(id(machine)),
        }
    }
}

impl World {
    /// The machines that vote, as committed.
    pub fn voters(&self) -> Vec<usize> {
        self.env.referee.log.roster().voters().map(machine).collect()
    }

    /// Whether every change that has been committed has also been carried out.
    pub fn is_settled(&self) -> bool {
        self.env.referee.log.model.wishes().is_empty()
    }

    /// It never leaves fewer voters than the profile's, which sets how many disks may be lost.
    pub(crate) fn draw_change(&mut self, target: usize) -> Vec<Fault> {
        let safe_from_removal = self.voters().into_iter().filter(|it| *it != target && !self.doomed.contains(it));
        let may_shrink = safe_from_removal.count() >= self.env.profile.fewest_voters;
        let (random, profile) = (&mut self.env.random, &self.env.profile);
        let (new, asked) = (random.usize(profile.replicas..profile.machines()), random.usize(..profile.machines()));
        let change = match random.usize(..5) {
            0 => Change::Lead(random.usize(..profile.machines())),
            1 => Change::Add(new),
            2 | 3 if may_shrink => Change::Remove(target),
            // If the newcomer has come already, this is only a removal.
            _ if may_shrink || !self.invited.contains(&new) => Change::Replace { old: target, new },
            _ => Change::Add(new),
        };
        if let Change::Remove(old) | Change::Replace { old, .. } = change {
            self.doomed.insert(old);
        }
        if let Change::Add(new) | Change::Replace { new, .. } = change {
            self.invited.insert(new);
        }
        vec![Fault::Start(new), Fault::Order(asked, change)]
    }
}
