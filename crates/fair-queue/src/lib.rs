//! A queue whose *owners* get equal shares of its bytes, and likewise the *lanes* of each owner. A lane keeps its order.
//!
//! This is self-clocked fair queueing (Golestani, 1994) on two levels. So a small item passes any flood, and an owner
//! gains nothing from having many lanes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

pub struct FairQueue<O, L, T>(Level<O, Level<L, Lane<T>>>);

trait Queue: Default {
    fn bytes(&self) -> usize;
    /// The size of the item that would leave next.
    fn next_bytes(&self) -> Option<usize>;
}

struct Lane<T> {
    items: VecDeque<(usize, T)>,
    bytes: usize,
}

/// Queues that take turns. None of them is empty.
struct Level<K, Q> {
    /// Each with its turn: where the clock would stand once its next item had left.
    members: BTreeMap<K, (u64, Q)>,
    by_turn: BTreeSet<(u64, K)>,
    by_bytes: BTreeSet<(usize, K)>,
    clock: u64,
    bytes: usize,
}

impl<O: Ord + Clone, L: Ord + Clone, T> FairQueue<O, L, T> {
    pub fn bytes(&self) -> usize {
        self.0.bytes
    }

    pub fn is_empty(&self) -> bool {
        self.0.members.is_empty()
    }

    pub fn push(&mut self, owner: O, lane: L, bytes: usize, item: T) {
        self.0.change(owner, false, |lanes| {
            lanes.change(lane, false, |lane| {
                lane.items.push_back((bytes, item));
                lane.bytes += bytes;
            })
        });
    }

    pub fn pop(&mut self) -> Option<(L, T)> {
        self.0.change(self.0.next()?.clone(), true, |lanes| {
            let key = lanes.next()?.clone();
            lanes.change(key.clone(), true, |lane| {
                let (bytes, item) = lane.items.pop_front()?;
                lane.bytes -= bytes;
                Some((key, item))
            })
        })
    }

    /// Empties a lane, and returns only its oldest item.
    pub fn remove(&mut self, owner: O, lane: L) -> Option<T> {
        let mut lane = self.0.change(owner, false, |lanes| lanes.change(lane, false, std::mem::take));
        lane.items.pop_front().map(|(_, item)| item)
    }

    /// Likewise for the fullest lane of the owner that holds most.
    pub fn remove_fullest(&mut self) -> Option<(L, T)> {
        let (_, owner) = self.0.by_bytes.last()?.clone();
        let (_, lane) = self.0.members[&owner].1.by_bytes.last()?.clone();
        Some((lane.clone(), self.remove(owner, lane)?))
    }
}

impl<K: Ord + Clone, Q: Queue> Level<K, Q> {
    fn next(&self) -> Option<&K> {
        self.by_turn.first().map(|(_, key)| key)
    }

    /// Changes a member, which need not exist, and keeps the indexes true.
    fn change<R>(&mut self, key: K, takes_turn: bool, change: impl FnOnce(&mut Q) -> R) -> R {
        let (mut turn, mut queue) =
            self.members.remove(&key).map(|(turn, queue)| (Some(turn), queue)).unwrap_or_default();
        if let Some(turn) = turn {
            self.by_turn.remove(&(turn, key.clone()));
            self.by_bytes.remove(&(queue.bytes(), key.clone()));
            self.bytes -= queue.bytes();
        }
        self.clock = turn.take_if(|_| takes_turn).unwrap_or(self.clock);

        let result = change(&mut queue);
        if let Some(next_bytes) = queue.next_bytes() {
            let turn = turn.unwrap_or(self.clock + next_bytes as u64);
            self.by_turn.insert((turn, key.clone()));
            self.by_bytes.insert((queue.bytes(), key.clone()));
            self.bytes += queue.bytes();
            self.members.insert(key, (turn, queue));
        }
        result
    }
}

impl<K: Ord + Clone, Q: Queue> Queue for Level<K, Q> {
    fn bytes(&self) -> usize {
        self.bytes
    }

    fn next_bytes(&self) -> Option<usize> {
        self.members[self.next()?].1.next_bytes()
    }
}

impl<T> Queue for Lane<T> {
    fn bytes(&self) -> usize {
        self.bytes
    }

    fn next_bytes(&self) -> Option<usize> {
        self.items.front().map(|&(bytes, _)| bytes)
    }
}

impl<O, L, T> Default for FairQueue<O, L, T> {
    fn default() -> Self {
        Self(Level::default())
    }
}

impl<K, Q> Default for Level<K, Q> {
    fn default() -> Self {
        Self { members: BTreeMap::new(), by_turn: BTreeSet::new(), by_bytes: BTreeSet::new(), clock: 0, bytes: 0 }
    }
}

impl<T> Default for Lane<T> {
    fn default() -> Self {
        Self { items: VecDeque::new(), bytes: 0 }
    }
}

#[cfg(test)]
mod tests {
    use std::iter;

    use super::*;

    #[test]
    fn a_small_item_passes_large_ones_but_not_in_its_own_lane() {
        let mut queue = FairQueue::default();
        for (lane, bytes) in [('a', 1000), ('a', 1), ('b', 1500), ('c', 10)] {
            queue.push((), lane, bytes, bytes);
        }
        assert_eq!(Vec::from_iter(iter::from_fn(|| queue.pop())), [('c', 10), ('a', 1000), ('a', 1), ('b', 1500)]);
        assert!(queue.is_empty() && queue.bytes() == 0);
    }

    #[test]
    fn an_owner_of_many_small_lanes_gets_half_and_is_the_one_to_lose_a_lane() {
        let mut queue = FairQueue::default();
        queue.push("honest", 0, 5000, ());
        (1..=1000).for_each(|lane| queue.push("greedy", lane, 100, ()));
        queue.push("greedy", 777, 100, ());
        assert_eq!(queue.remove_fullest(), Some((777, ())));
        assert_eq!(queue.bytes(), 5000 + 999 * 100);
        assert_eq!(iter::from_fn(|| queue.pop()).position(|(lane, ())| lane == 0), Some(50));
    }

    #[test]
    fn a_stream_of_newcomers_keeps_nobody_waiting_for_ever() {
        let mut queue = FairQueue::default();
        queue.push(0, 0, 1000, ());
        let mut served = (1..100).map(|newcomer| {
            queue.push(newcomer, newcomer, 100, ());
            queue.pop().unwrap().0
        });
        assert_eq!(served.position(|lane| lane == 0), Some(9));
    }
}
