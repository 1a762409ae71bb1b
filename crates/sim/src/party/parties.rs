//! Every party, in order of when it is next due, so that thousands of idle ones cost a step nothing.

use std::{
    collections::BTreeSet,
    ops::{Deref, Index, IndexMut},
    time::Duration,
};

use super::Party;

#[derive(Default)]
pub(crate) struct Parties {
    all: Vec<Party>,
    /// Each party is either here, or among those that have been borrowed since [`Parties::next_due`].
    due: BTreeSet<(Duration, usize)>,
    borrowed: Vec<usize>,
}

impl Parties {
    pub(crate) fn push(&mut self, party: Party) {
        self.borrowed.push(self.all.len());
        self.all.push(party);
    }

    pub(crate) fn iter_mut(&mut self) -> impl Iterator<Item = &mut Party> {
        self.borrowed.extend(std::mem::take(&mut self.due).into_iter().map(|(_, party)| party));
        self.all.iter_mut()
    }

    /// The party that wakes first, and when.
    pub(crate) fn next_due(&mut self) -> Option<(usize, Duration)> {
        self.due.extend(self.borrowed.drain(..).map(|party| (self.all[party].wake_at(), party)));
        self.due.first().map(|&(at, party)| (party, at))
    }
}

impl Deref for Parties {
    type Target = [Party];

    fn deref(&self) -> &[Party] {
        &self.all
    }
}

impl Index<usize> for Parties {
    type Output = Party;

    fn index(&self, party: usize) -> &Party {
        &self.all[party]
    }
}

impl IndexMut<usize> for Parties {
    fn index_mut(&mut self, party: usize) -> &mut Party {
        if self.due.remove(&(self.all[party].wake_at(), party)) {
            self.borrowed.push(party);
        }
        &mut self.all[party]
    }
}
