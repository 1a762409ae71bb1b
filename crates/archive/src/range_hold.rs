//! Keeps the pages that a slow reader has yet to read, and no others.

use std::{ops::Range, sync::Arc};

use crate::archive::Shared;

/// Unlike a [`Hold`](crate::Hold), it keeps nothing that is written later, so what it costs can only shrink.
pub struct RangeHold {
    shared: Arc<Shared>,
    pages: Range<u64>,
}

impl RangeHold {
    pub(crate) fn new(shared: Arc<Shared>, pages: Range<u64>) -> Self {
        shared.view_mut().held_ranges.extend(Some(pages.clone()).filter(|pages| !pages.is_empty()));
        Self { shared, pages }
    }

    pub fn release_before(&mut self, page: u64) {
        *self = Self::new(self.shared.clone(), page.max(self.pages.start)..self.pages.end);
    }

    /// Whether the newest saved mark has let go of some of its pages.
    pub fn takes_room(&self) -> bool {
        let saved = self.shared.view().saved.clone();
        saved.frees_some(&self.pages)
    }
}

impl Drop for RangeHold {
    fn drop(&mut self) {
        let ranges = &mut self.shared.view_mut().held_ranges;
        if let Some(at) = ranges.iter().position(|range| *range == self.pages) {
            ranges.swap_remove(at);
        }
    }
}

pub(crate) fn overlap(one: &Range<u64>, other: &Range<u64>) -> bool {
    one.start.max(other.start) < one.end.min(other.end)
}

/// What is left of `pages` without the `held` ones.
pub(crate) fn outside(pages: Range<u64>, held: &[Range<u64>]) -> Vec<Range<u64>> {
    held.iter().fold(vec![pages], |left, held| {
        let ends = |run: Range<u64>| [run.start..run.end.min(held.start), run.start.max(held.end)..run.end];
        left.into_iter().flat_map(ends).filter(|run| !run.is_empty()).collect()
    })
}
