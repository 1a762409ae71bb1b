//! Decides which room can be given back: whole segments and, where some blocks stay, holes in the others.

use std::{ops::Range, sync::Arc};

use crate::{Disk, Layout, Mark, Result, held::Held, pages::segments, range_hold::overlap};

/// Gives back the room of every page but the `kept` ones, which are in order. Those pages then read as damaged.
///
/// Every file stays, so the archive can still be opened at a mark that has them.
pub fn free_all_but(disk: &dyn Disk, layout: Layout, kept: &[Range<u64>]) -> Result<()> {
    for (name, segment) in segments(disk, layout)? {
        let offset = |page: u64| (page - segment.start) * layout.page_bytes as u64;
        let runs = kept[kept.partition_point(|run| run.end <= segment.start)..].iter();
        let mut next = segment.start;
        for run in runs.take_while(|run| run.start < segment.end) {
            if next < run.start {
                disk.create(&name)?.punch_hole(offset(next), offset(run.start) - offset(next))?;
            }
            next = run.end;
        }
        if next < segment.end {
            disk.create(&name)?.truncate(offset(next))?;
        }
    }
    Ok(())
}

/// What one saved mark needs. Whatever else is before its end may be deleted, unless an earlier mark is held.
pub(crate) struct Needed {
    /// A later mark has a higher one.
    pub serial: u64,
    pub pages: Range<u64>,
    held: Held,
}

impl Needed {
    pub fn by(mark: &Mark, serial: u64) -> Arc<Self> {
        Arc::new(Self { serial, pages: mark.pages(), held: mark.held() })
    }

    /// Whether it may let go of something that `earlier` needed.
    pub fn frees_more_than(&self, earlier: &Self) -> bool {
        self.serial > earlier.serial && (self.held.may_have_holes() || self.pages.start > earlier.pages.start)
    }

    pub fn frees(&self, pages: Range<u64>) -> bool {
        pages.end <= self.pages.start || (pages.end <= self.pages.end && !self.held.has_any(pages))
    }

    pub fn frees_some(&self, pages: &Range<u64>) -> bool {
        let has_hole = || self.held.holes(self.pages.end).iter().any(|hole| overlap(hole, pages));
        !pages.is_empty() && (pages.start < self.pages.start || has_hole())
    }

    /// Its holes that `earlier` did not have just so, or of which a hold has `let_go`. Each is whole, since a file system
    /// frees only whole blocks.
    pub fn holes_since(&self, earlier: Option<&Self>, let_go: &[Range<u64>]) -> Vec<Range<u64>> {
        let was_needed = |earlier: &Self, hole: &Range<u64>| {
            !earlier.frees(hole.clone()) || let_go.iter().any(|pages| overlap(pages, hole))
        };
        let holes = self.held.holes(self.pages.end).into_iter();
        holes.filter(|hole| earlier.is_none_or(|earlier| was_needed(earlier, hole))).collect()
    }
}
