//! Orders a set of members whose keys keep changing, from either end.

use std::iter;

/// Members are small numbers. Their keys are distinct, and neither 0 nor `u128::MAX`.
#[derive(Debug, Default)]
pub(crate) struct Ranking {
    lowest: Tournament,
    /// Of the keys' complements.
    highest: Tournament,
    len: usize,
}

impl Ranking {
    pub(crate) fn len(&self) -> usize {
        self.len
    }

    /// Gives a member a key, or takes it out. Returns the key that it had.
    pub(crate) fn set(&mut self, member: usize, key: Option<u128>) -> Option<u128> {
        let before = Some(self.lowest.set(member, key.unwrap_or(ABSENT))).filter(|&key| key != ABSENT);
        self.highest.set(member, key.map_or(ABSENT, |key| !key));
        self.len = self.len + usize::from(key.is_some()) - usize::from(before.is_some());
        before
    }

    /// The first key takes constant time, and the nth takes n times the logarithm of the members.
    pub(crate) fn ascending(&self) -> impl Iterator<Item = u128> {
        self.lowest.ascending()
    }

    pub(crate) fn descending(&self) -> impl Iterator<Item = u128> {
        self.highest.ascending().map(|key| !key)
    }
}

const ABSENT: u128 = u128::MAX;
const ROOT: usize = 1;

/// A winner tree in an array. The second half holds the members' keys, and node n the lower of nodes 2n and 2n + 1.
#[derive(Debug, Default)]
struct Tournament {
    nodes: Vec<u128>,
}

impl Tournament {
    fn set(&mut self, member: usize, key: u128) -> u128 {
        if member >= self.nodes.len() / 2 {
            self.grow((member + 1).next_power_of_two());
        }
        let mut node = self.nodes.len() / 2 + member;
        let before = self.nodes[node];
        let mut winner = key;
        while node >= ROOT && self.nodes[node] != winner {
            self.nodes[node] = winner;
            winner = winner.min(self.nodes[node ^ 1]);
            node /= 2;
        }
        before
    }

    #[cold]
    fn grow(&mut self, members: usize) {
        let mut nodes = vec![ABSENT; members];
        nodes.extend(&self.nodes[self.nodes.len() / 2..]);
        nodes.resize(2 * members, ABSENT);
        for node in (ROOT..members).rev() {
            nodes[node] = nodes[2 * node].min(nodes[2 * node + 1]);
        }
        self.nodes = nodes;
    }

    fn ascending(&self) -> impl Iterator<Item = u128> {
        let mut last = 0;
        iter::from_fn(move || {
            last = Some(self.lowest_above(last, ROOT)).filter(|&key| key != ABSENT)?;
            Some(last)
        })
    }

    fn lowest_above(&self, bound: u128, node: usize) -> u128 {
        match self.nodes.get(node) {
            None => ABSENT,
            Some(&key) if key > bound => key,
            Some(_) => self.lowest_above(bound, 2 * node).min(self.lowest_above(bound, 2 * node + 1)),
        }
    }
}
