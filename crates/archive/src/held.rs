//! Which of the pages between an archive's first and its last it still holds.

use std::ops::Range;

use crate::catalog::{Catalog, Place};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Held {
    /// All but these *holes*, in order. Records have expired there, behind one that has not.
    AllBut(Vec<Range<u64>>),
    /// The archive is sparse.
    Blocks(Catalog),
}

impl Held {
    pub fn catalog(&self) -> Option<&Catalog> {
        if let Self::Blocks(catalog) = self { Some(catalog) } else { None }
    }

    pub fn may_have_holes(&self) -> bool {
        !matches!(self, Self::AllBut(holes) if holes.is_empty())
    }

    pub fn has_any(&self, pages: Range<u64>) -> bool {
        match self {
            Self::AllBut(holes) => !holes.iter().any(|hole| hole.start <= pages.start && pages.end <= hole.end),
            Self::Blocks(catalog) => catalog.has_any(pages),
        }
    }

    /// How many of the archive's `pages` it holds.
    pub fn count(&self, pages: &Range<u64>) -> u64 {
        match self {
            Self::AllBut(holes) => {
                pages.end - pages.start - holes.iter().map(|hole| hole.end - hole.start).sum::<u64>()
            }
            Self::Blocks(catalog) => catalog.pages,
        }
    }

    pub fn holes(&self, end: u64) -> Vec<Range<u64>> {
        match self {
            Self::AllBut(holes) => holes.clone(),
            Self::Blocks(catalog) => catalog.holes(end).collect(),
        }
    }

    /// Takes the other's word from this page on, where this says nothing yet.
    pub fn extend_from(&mut self, other: &Self, page: u64) {
        match (self, other) {
            (Self::AllBut(own), Self::AllBut(holes)) => {
                own.extend(holes.iter().filter(|hole| hole.end > page).map(|hole| hole.start.max(page)..hole.end));
            }
            (Self::Blocks(own), Self::Blocks(catalog)) => own.extend_from(catalog, page),
            _ => unreachable!("an archive is sparse from its start, or never"),
        }
    }

    pub fn first_run(&self, pages: Range<u64>, most: u64) -> Range<u64> {
        match self {
            Self::AllBut(holes) => first_run_outside(holes, pages, most),
            Self::Blocks(catalog) => first_run_of(catalog, pages, most),
        }
    }
}

/// The first unbroken run of these pages that is in no hole, of `most` at most. If there is none, it is empty, at their end.
pub fn first_run_outside(holes: &[Range<u64>], pages: Range<u64>, most: u64) -> Range<u64> {
    let skip = |start, hole: &Range<u64>| if hole.contains(&start) { hole.end } else { start };
    let start = holes.iter().fold(pages.start, skip).min(pages.end.max(pages.start));
    let next_hole = holes.iter().find(|hole| hole.start > start).map_or(u64::MAX, |hole| hole.start);
    start..pages.end.min(next_hole).min(start.saturating_add(most))
}

/// Likewise, among a catalog's blocks.
pub fn first_run_of(catalog: &Catalog, pages: Range<u64>, most: u64) -> Range<u64> {
    let mut places = catalog.within(pages.clone()).map(Place::pages).peekable();
    let start = places.peek().map_or(pages.end, |first| first.start.max(pages.start));
    let (mut end, limit) = (start, pages.end.min(start.saturating_add(most)));
    while let Some(next) = places.next_if(|next| next.start <= end && end < limit) {
        end = next.end;
    }
    start..end.min(limit)
}
