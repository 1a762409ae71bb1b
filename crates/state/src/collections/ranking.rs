//! Orders a set of members whose keys keep changing, from either end: a tournament tree in an array.

use std::{hint::select_unpredictable, iter};

use super::prefetch_line;

const ROOT: usize = 1;
/// The lowest key of nothing.
const ABSENT: u128 = u128::MAX;
/// The nodes before this are on so many paths that they stay cached.
const FIRST_PREFETCHED_NODE: usize = 256;

/// The lowest key under a node, and the lowest complement of a key.
type Node = [u128; 2];
const EMPTY: Node = [ABSENT; 2];

/// The two children of a node, in one cache line.
#[derive(Clone, Copy, Debug)]
#[repr(align(64))]
struct Children([Node; 2]);

/// Members are small numbers. Their keys are distinct, and neither 0 nor `u128::MAX`.
#[derive(Debug, Default)]
pub(crate) struct Ranking {
    /// Node n has nodes 2n and 2n + 1. The second half of the nodes are the members.
    children: Vec<Children>,
    len: usize,
}

fn winners(left: Node, right: Node) -> Node {
    let lower = |side: usize| select_unpredictable(left[side] < right[side], left[side], right[side]);
    [lower(0), lower(1)]
}

impl Ranking {
    pub(crate) fn len(&self) -> usize {
        self.len
    }

    /// Fetches what a change to the member will read.
    pub(crate) fn prefetch(&self, member: usize) {
        let mut node = self.children.len() + member;
        while node >= FIRST_PREFETCHED_NODE {
            node /= 2;
            prefetch_line(self.children.as_ptr().wrapping_add(node));
        }
    }

    /// Gives a member a key, or takes it out. Returns the key that it had.
    pub(crate) fn set(&mut self, member: usize, key: Option<u128>) -> Option<u128> {
        if member >= self.children.len() {
            self.grow((member + 1).next_power_of_two());
        }
        let before = self.key_of(member);
        self.len = self.len + usize::from(key.is_some()) - usize::from(before.is_some());

        let mut node = self.children.len() + member;
        let mut value = key.map_or(EMPTY, |key| [key, !key]);
        while node >= ROOT {
            let Children(pair) = &mut self.children[node / 2];
            if std::mem::replace(&mut pair[node % 2], value) == value {
                break;
            }
            value = winners(value, pair[1 - node % 2]);
            node /= 2;
        }
        before
    }

    fn node(&self, node: usize) -> Option<&Node> {
        self.children.get(node / 2).map(|Children(pair)| &pair[node % 2])
    }

    fn key_of(&self, member: usize) -> Option<u128> {
        Some(self.node(self.children.len() + member)?[0]).filter(|&key| key != ABSENT)
    }

    #[cold]
    fn grow(&mut self, members: usize) {
        let smaller = std::mem::replace(self, Self { children: vec![Children([EMPTY; 2]); members], len: 0 });
        for member in 0..smaller.children.len() {
            self.set(member, smaller.key_of(member));
        }
    }

    /// The first key takes constant time, and the nth takes n times the logarithm of the members.
    pub(crate) fn ascending(&self) -> impl Iterator<Item = u128> {
        self.in_order(0)
    }

    pub(crate) fn descending(&self) -> impl Iterator<Item = u128> {
        self.in_order(1).map(|complement| !complement)
    }

    /// `side` chooses between the two values of each node.
    fn in_order(&self, side: usize) -> impl Iterator<Item = u128> {
        let mut last = 0;
        iter::from_fn(move || {
            last = Some(self.lowest_above(last, ROOT, side)).filter(|&key| key != ABSENT)?;
            Some(last)
        })
    }

    fn lowest_above(&self, bound: u128, node: usize, side: usize) -> u128 {
        match self.node(node).map(|values| values[side]) {
            None => ABSENT,
            Some(key) if key > bound => key,
            Some(_) => self.lowest_above(bound, 2 * node, side).min(self.lowest_above(bound, 2 * node + 1, side)),
        }
    }
}
