//! Who votes, as far as the faults alone can tell. Each replacement brings in the next machine.

use crate::{
    clock::Micros,
    history::Injected,
    workload::{Action, Kind},
};

/// One bit for each replica.
pub type Set = u32;

pub fn members(set: Set) -> impl Iterator<Item = usize> {
    (0..Set::BITS as usize).filter(move |replica| set >> replica & 1 == 1)
}

pub fn victims(fault: &Injected) -> Set {
    fault.nodes.iter().filter(|node| node.kind == Kind::Replica).fold(0, |set, node| set | 1 << node.index)
}

pub fn is_majority(set: Set, voters: Set) -> bool {
    2 * (set & voters).count_ones() > voters.count_ones()
}

pub struct Group {
    pub machines: u32,
    founders: Set,
    pub replacements: Vec<Replacement>,
}

/// It was ordered no sooner than `began`, and had finished by `ended`.
pub struct Replacement {
    pub old: u32,
    pub new: u32,
    pub began: Micros,
    pub ended: Micros,
}

impl Group {
    pub fn new(founders: u32, faults: &[Injected]) -> Self {
        let replacements = (founders..).zip(faults.iter().filter(|fault| fault.action == Action::Replace));
        let replacements = Vec::from_iter(replacements.map(|(new, fault)| Replacement {
            old: victims(fault).trailing_zeros(),
            new,
            began: fault.began,
            ended: fault.lifted,
        }));
        Self { machines: founders + replacements.len() as u32, founders: (1 << founders) - 1, replacements }
    }

    /// Each set that may be the voters at this moment.
    pub fn voters(&self, now: Micros) -> Vec<Set> {
        let begun = self.replacements.iter().filter(|it| it.began <= now);
        begun.fold(vec![self.founders], |sets, Replacement { old, new, ended, .. }| {
            let stages = |set: Set| [set, set | 1 << new, (set | 1 << new) & !(1 << old)];
            sets.into_iter().flat_map(|set| stages(set).into_iter().skip(if *ended <= now { 2 } else { 0 })).collect()
        })
    }

    /// Those that may be members at this moment.
    pub fn members(&self, now: Micros) -> Set {
        self.voters(now).into_iter().fold(0, |all, set| all | set)
    }
}
