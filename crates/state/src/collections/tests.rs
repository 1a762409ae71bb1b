//! Each container is given random operations beside a standard one, and must agree with it.

use std::collections::{BTreeMap, BTreeSet};

use gavel_types::{KeyId, Kind, LogTime, Sequence};
use proptest::{collection::vec, option, prelude::*};

use super::*;

fn id(number: usize) -> KeyId {
    KeyId::new(Kind::Job, &number.to_string())
}

#[derive(Clone, Debug)]
enum Change {
    /// Issues so many numbers, of which all but each nth are answered at once.
    Issue(u64, u64),
    JumpTo(u64),
    RemoveNth(usize),
}

fn change() -> impl Strategy<Value = Change> {
    prop_oneof![
        4 => (1..200u64, 1..100u64).prop_map(|(count, nth)| Change::Issue(count, nth)),
        1 => prop_oneof![8 => 0..2000u64, 1 => u64::MAX - 300..].prop_map(Change::JumpTo),
        6 => prop_oneof![Just(0), any::<usize>()].prop_map(Change::RemoveNth),
    ]
}

proptest! {
    #[test]
    fn a_sequence_map_is_an_ordered_map(changes in vec(change(), 0..100)) {
        let (mut map, mut model) = (SequenceMap::<Option<u64>>::default(), BTreeMap::new());
        let mut next = 1;
        for change in changes {
            match change {
                Change::Issue(count, nth) => for n in 0..count {
                    prop_assert_eq!(map.update(Sequence(next), |cell| cell.replace(n)), model.insert(next, n));
                    if n % nth != 0 {
                        prop_assert_eq!(map.update(Sequence(next), Option::take), model.remove(&next));
                    }
                    next = next.saturating_add(1);
                },
                Change::JumpTo(number) => next = number,
                Change::RemoveNth(nth) => {
                    let number = model.keys().nth(nth % model.len().max(1)).copied().unwrap_or(next);
                    prop_assert_eq!(map.update(Sequence(number), Option::take), model.remove(&number));
                }
            }
            prop_assert_eq!(map.len(), model.len());
            prop_assert!(model.iter().all(|(&number, &value)| map.get(Sequence(number)) == Some(value)));
            for first in [0, next / 2, next, u64::MAX] {
                let expected = model.range(first..).map(|(&number, &value)| (Sequence(number), Some(value)));
                prop_assert!(map.iter_from(Sequence(first)).eq(expected));
                prop_assert_eq!(map.get(Sequence(first)), model.get(&first).copied());
            }
        }
    }

    #[test]
    fn lanes_are_ordered_sets(moves in vec((0..80usize, option::weighted(0.8, (0..2usize, 0..60u64))), 0..400)) {
        let (mut lanes, mut both) = (Lanes::default(), [Lane::default(), Lane::default()]);
        let mut model = BTreeMap::new();
        for (serial, (slot, destination)) in (0..).zip(moves) {
            let slot = Slot::at(slot);
            if let Some((lane, _)) = model.remove(&slot) {
                lanes.remove(&mut both[lane], slot);
            }
            if let Some((lane, delay)) = destination {
                // One lane's times mostly rise, and the other's mostly fall.
                let rank = Rank::by_time(LogTime(delay + [serial, 4000 - 10 * serial][lane]), serial);
                lanes.put(&mut both[lane], rank, slot);
                model.insert(slot, (lane, rank));
            }
            for (nth, lane) in both.iter().enumerate() {
                let members = model.iter().filter(|(_, place)| place.0 == nth);
                let expected = BTreeSet::from_iter(members.map(|(&slot, &(_, rank))| (rank, slot)));
                prop_assert_eq!((lane.len(), lanes.first(lane)), (expected.len(), expected.first().copied()));
                prop_assert!(lanes.iter(lane).eq(expected));
            }
        }
    }

    #[test]
    fn a_ranking_orders_its_members_from_both_ends(changes in vec((0..40usize, option::of(1..9u128)), 0..200)) {
        let (mut ranking, mut model) = (Ranking::default(), [None; 40]);
        for (member, load) in changes {
            let key = load.map(|load| load << 100 | member as u128);
            prop_assert_eq!(ranking.set(member, key), std::mem::replace(&mut model[member], key));
            let keys = BTreeSet::from_iter(model.into_iter().flatten());
            prop_assert_eq!(ranking.len(), keys.len());
            prop_assert!(ranking.descending().eq(keys.iter().rev().copied()));
            prop_assert!(ranking.ascending().eq(keys));
        }
    }

    #[test]
    fn a_key_index_finds_what_is_there_and_nothing_else(toggles in vec(0..600usize, 0..3000)) {
        let (mut index, mut rows) = (KeyIndex::default(), slab::Slab::new());
        for key in toggles {
            let found = index.find(id(key), |slot| rows.get(slot.index()) == Some(&key));
            prop_assert_eq!(found, rows.iter().find(|&(_, &row)| row == key).map(|(at, _)| Slot::at(at)));
            match found {
                Some(slot) => index.remove(id(rows.remove(slot.index())), slot),
                None => index.insert(id(key), Slot::at(rows.insert(key))),
            }
        }
    }
}

#[test]
fn no_insertion_moves_more_than_a_small_part_of_a_key_index() {
    const KEYS: usize = 100_000;
    let mut index = KeyIndex::default();
    for number in 0..KEYS {
        let (id, slot) = (id(number), Slot::at(number));
        assert!(allocation_counter::measure(|| index.insert(id, slot)).bytes_total < KEYS as u64);
        assert_eq!(index.find(id, |found| found == slot), Some(slot));
    }
}

#[test]
fn a_stuck_number_does_not_make_its_ring_grow_or_stay_large() {
    for burst in [0, 100_000] {
        let mut map = SequenceMap::default();
        (1..=1 + burst).for_each(|number| map.update(Sequence(number), |cell| *cell = Some(())));
        (2..=1 + burst).for_each(|number| map.update(Sequence(number), |cell| *cell = None));
        for number in (2 + burst..).take(100_000).map(Sequence) {
            map.update(number, |cell| *cell = Some(()));
            map.update(number, |cell| *cell = None);
        }
        assert!(map.capacity() <= 512, "{} cells after a burst of {burst}", map.capacity());
        assert!(map.iter_from(Sequence(0)).eq([(Sequence(1), Some(()))]));
    }
}
