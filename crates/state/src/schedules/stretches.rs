//! A set of instants that only grows, in bounded memory.

use std::ops::RangeInclusive;

use gavel_types::{Few, UnixMillis};
use serde::{Deserialize, Serialize};

/// Each time that ticks are skipped, a new stretch begins.
const MOST_STRETCHES: usize = 16;

/// In order, and apart from each other.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Stretches(Few<RangeInclusive<UnixMillis>>);

impl Stretches {
    /// The end of the stretch that holds this instant.
    pub(super) fn end_of(&self, instant: UnixMillis) -> Option<UnixMillis> {
        self.0.iter().find(|stretch| stretch.contains(&instant)).map(|stretch| *stretch.end())
    }

    /// To make room, it fills the earliest gap, unless that is the one that the clock is about to enter.
    pub(super) fn add(&mut self, new: RangeInclusive<UnixMillis>) {
        let (mut start, mut end) = new.into_inner();
        let first = self.0.partition_point(|stretch| *stretch.end() < start);
        while self.0.get(first).is_some_and(|stretch| *stretch.start() <= end) {
            let joined = self.0.remove(first);
            start = start.min(*joined.start());
            end = end.max(*joined.end());
        }
        self.0.insert(first, start..=end);

        if self.0.len() > MOST_STRETCHES {
            let gap = usize::from(first == 0);
            self.add(*self.0[gap].end()..=*self.0[gap + 1].start());
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_forgets_nothing_and_invents_nothing_while_it_has_room(
            added in prop::collection::vec((0..400u64, 0..6u64), 1..60)
        ) {
            let mut stretches = Stretches::default();
            for (count, &(start, length)) in (1..).zip(&added) {
                stretches.add(UnixMillis(start)..=UnixMillis(start + length));
                prop_assert!(stretches.0.len() <= MOST_STRETCHES);
                for instant in 0..410 {
                    let was_added = added[..count].iter().any(|&(start, length)| (start..=start + length).contains(&instant));
                    let is_held = stretches.end_of(UnixMillis(instant)).is_some();
                    prop_assert!(is_held == was_added || (is_held && count > MOST_STRETCHES));
                }
            }
        }
    }
}
