//! Orders a set of members whose keys keep changing, from either end: two tournament trees in arrays.

use std::{hint::select_unpredictable, iter, mem, sync::Mutex};

use super::prefetch_line;

const ROOT: usize = 1;
/// The lowest key of nothing.
const ABSENT: u128 = u128::MAX;
/// The nodes before this are on so many paths that they stay cached.
const FIRST_PREFETCHED_NODE: usize = 128;
const POISONED: &str = "nothing panics under this lock";

/// Members are small numbers. Their keys are distinct, and neither 0 nor `u128::MAX`.
#[derive(Debug, Default)]
pub(crate) struct Ranking {
    lowest: Tournament,
    /// It is seldom read, and only then brought up to date.
    highest: Mutex<Complements>,
    len: usize,
}

#[derive(Debug, Default)]
struct Complements {
    tournament: Tournament,
    /// The members whose keys have changed since, and whether each is among them.
    stale: Vec<usize>,
    is_stale: Vec<bool>,
}

/// Node n has the lower of nodes 2n and 2n + 1. The second half of the nodes are the members.
#[derive(Debug, Default)]
struct Tournament(Vec<u128>);

impl Tournament {
    fn leaf(&self, member: usize) -> usize {
        self.0.len() / 2 + member
    }

    fn key_of(&self, member: usize) -> Option<u128> {
        self.0.get(self.leaf(member)).copied().filter(|&key| key != ABSENT)
    }

    #[inline]
    fn set(&mut self, member: usize, key: Option<u128>) {
        if self.leaf(member) >= self.0.len() {
            self.grow((member + 1).next_power_of_two());
        }
        let (mut node, mut lowest) = (self.leaf(member), key.unwrap_or(ABSENT));
        let pairs = self.0.as_chunks_mut::<2>().0;
        while node >= ROOT {
            let pair = &mut pairs[node / 2];
            let sibling = pair[1 - node % 2];
            pair[node % 2] = lowest;
            lowest = select_unpredictable(sibling < lowest, sibling, lowest);
            node /= 2;
        }
    }

    #[cold]
    fn grow(&mut self, members: usize) {
        let smaller = mem::replace(self, Self(vec![ABSENT; 2 * members]));
        (0..smaller.0.len() / 2).for_each(|member| self.set(member, smaller.key_of(member)));
    }

    fn lowest_above(&self, bound: u128, node: usize) -> u128 {
        match self.0.get(node) {
            None => ABSENT,
            Some(&key) if key > bound => key,
            Some(_) => self.lowest_above(bound, 2 * node).min(self.lowest_above(bound, 2 * node + 1)),
        }
    }
}

fn in_order(lowest_above: impl Fn(u128) -> u128) -> impl Iterator<Item = u128> {
    let mut last = 0;
    iter::from_fn(move || {
        last = Some(lowest_above(last)).filter(|&key| key != ABSENT)?;
        Some(last)
    })
}

impl Ranking {
    pub(crate) fn len(&self) -> usize {
        self.len
    }

    /// Fetches what a change to the member will read.
    pub(crate) fn prefetch(&self, member: usize) {
        let mut node = self.lowest.leaf(member);
        while node >= FIRST_PREFETCHED_NODE {
            prefetch_line(self.lowest.0.as_ptr().wrapping_add(node));
            node /= 2;
        }
    }

    /// Gives a member a key, or takes it out. Returns the key that it had.
    pub(crate) fn set(&mut self, member: usize, key: Option<u128>) -> Option<u128> {
        let before = self.lowest.key_of(member);
        self.len = self.len + usize::from(key.is_some()) - usize::from(before.is_some());
        self.lowest.set(member, key);

        let Complements { stale, is_stale, .. } = self.highest.get_mut().expect(POISONED);
        if is_stale.len() <= member {
            is_stale.resize(member + 1, false);
        }
        if !mem::replace(&mut is_stale[member], true) {
            stale.push(member);
        }
        before
    }

    /// The first key takes constant time, and the nth takes n times the logarithm of the members.
    pub(crate) fn ascending(&self) -> impl Iterator<Item = u128> {
        in_order(|bound| self.lowest.lowest_above(bound, ROOT))
    }

    /// It also does what the changes since the last such reading have put off.
    pub(crate) fn descending(&self) -> impl Iterator<Item = u128> {
        in_order(|bound| self.lowest_complement_above(bound)).map(|complement| !complement)
    }

    fn lowest_complement_above(&self, bound: u128) -> u128 {
        let Complements { tournament, stale, is_stale } = &mut *self.highest.lock().expect(POISONED);
        for member in stale.drain(..) {
            is_stale[member] = false;
            tournament.set(member, self.lowest.key_of(member).map(|key| !key));
        }
        tournament.lowest_above(bound, ROOT)
    }
}
