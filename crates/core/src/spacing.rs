//! How long parcels gather at the leader before they become an entry.
//!
//! Whatever its size, an entry costs every replica a sync, some packets and some wake-ups. So entries are spaced by time,
//! and further apart the more callers there are to share one. A lone caller has nobody to share with, and never waits.
//! `journal/decisions/spacing-entries.md` has the measurements.

use std::time::Duration;

use crate::tuning::{ENTRY_SPACING, LONGEST_GATHERING};

/// Each operation of the last period that overlapped another adds this much, up to [`ENTRY_SPACING`].
const SPACING_PER_OVERLAP: Duration = Duration::from_micros(10);
/// Or this much, if that comes to more, up to twice the spacing. From 100,000 a second, the processors that it saves
/// shorten a commit by more than it adds.
const SPACING_PER_HEAVY_OVERLAP: Duration = Duration::from_nanos(400);
/// A lone caller can have this many entries uncommitted: a submission, and its shards' answers to the one before.
const FREE_ENTRIES: u32 = 8;
/// Each further one adds this much, so that distant replicas or slow disks do not fill Raft's window with small entries.
const SPACING_PER_ENTRY: Duration = Duration::from_micros(500);
/// While packets are short, parcels gather once this many entries are uncommitted, so the log slows with the network.
const ENTRIES_WHILE_CONGESTED: u32 = 2;
/// The same at any time. It leaves room in Raft's window for the entries that cannot wait.
const MOST_ENTRIES: u32 = 20;

#[derive(Default)]
pub(crate) struct Spacing {
    /// The operations of this period that were appended together with another, or before the last was committed.
    overlaps: u32,
    for_load: Duration,
    is_congested: bool,
}

impl Spacing {
    /// Ends a period of a few dozen milliseconds.
    pub(crate) fn review(&mut self, is_congested: bool) {
        let overlaps = std::mem::take(&mut self.overlaps);
        let for_heavy_load = (SPACING_PER_HEAVY_OVERLAP * overlaps).min(Duration::from_micros(gavel_types::knob!("ES", 2000)));
        self.for_load = (SPACING_PER_OVERLAP * overlaps).min(ENTRY_SPACING).max(for_heavy_load);
        self.is_congested = is_congested;
    }

    pub(crate) fn note_entry(&mut self, operations: u32, are_earlier_ones_committed: bool) {
        self.overlaps += operations.saturating_sub(u32::from(are_earlier_ones_committed));
    }

    /// The least time from the last entry to one that is not full.
    pub(crate) fn given(&self, uncommitted_entries: u64) -> Duration {
        let most = if self.is_congested { ENTRIES_WHILE_CONGESTED } else { MOST_ENTRIES };
        match u32::try_from(uncommitted_entries) {
            Ok(entries) if entries < most => self.for_load + SPACING_PER_ENTRY * entries.saturating_sub(FREE_ENTRIES),
            _ => Duration::MAX,
        }
    }
}

const _: () = assert!(ENTRY_SPACING.as_micros() < LONGEST_GATHERING.as_micros());

#[cfg(test)]
mod tests {
    use super::*;

    fn after(entries: u32, operations: u32, are_earlier_ones_committed: bool) -> Spacing {
        let mut spacing = Spacing::default();
        (0..entries).for_each(|_| spacing.note_entry(operations, are_earlier_ones_committed));
        spacing.review(false);
        spacing
    }

    #[test]
    fn a_lone_caller_never_waits_however_quick_it_is() {
        assert_eq!(after(10_000, 1, true).given(4), Duration::ZERO);
    }

    #[test]
    fn callers_that_overlap_share_entries_until_they_have_gone() {
        for mut spacing in [after(200, 1, false), after(2, 500, true)] {
            assert_eq!([spacing.given(0), spacing.given(4)], [ENTRY_SPACING; 2]);
            spacing.review(false);
            assert_eq!(spacing.given(0), Duration::ZERO);
        }
    }

    #[test]
    fn only_a_heavy_load_spreads_entries_further_and_not_without_bound() {
        let spacings = [1_200, 7_500, 1_000_000].map(|operations| after(1, operations, false).given(0));
        assert_eq!(spacings, [1, 2, 2].map(|times| times * ENTRY_SPACING));
    }

    #[test]
    fn slow_commits_spread_entries_out_and_congestion_stops_them_at_two() {
        let mut spacing = Spacing::default();
        assert!(spacing.given(10) < spacing.given(15));
        assert_eq!(spacing.given(MOST_ENTRIES.into()), Duration::MAX);
        spacing.review(true);
        assert_eq!([spacing.given(1), spacing.given(2)], [Duration::ZERO, Duration::MAX]);
    }
}
