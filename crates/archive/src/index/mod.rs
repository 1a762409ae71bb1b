//! The index: which blocks may hold a key. A match is only a hint, which the block confirms.
//!
//! An *entry* is 40 bits of a digest's hash above 24 bits that count pages from the start of its part. The index is a
//! list of *parts*, each for a range of pages. The newest is a hash table that is being filled. A full table is written
//! as a sorted file, a *run*, and runs merge four at a time. A range with neither is a *gap*, to be indexed afresh.

pub mod filter;
pub mod interim;
pub mod merge;
pub mod run;
pub mod table;

use std::{ops::Range, sync::Arc};

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Digest, Mark, Result, block::Times, disk::remove_if_present, pages::Pages};
use filter::Filter;
use run::Run;
use table::Table;

const PAGE_BITS: u32 = 24;
const PAGE_MASK: u64 = (1 << PAGE_BITS) - 1;
/// The most pages that a part may cover. No entry can then equal [`NO_ENTRY`].
pub const MAX_SPAN: u64 = PAGE_MASK;
const NO_ENTRY: u64 = u64::MAX;

/// An entry without its page.
#[inline]
pub fn hash(digest: &Digest, secret: u64) -> u64 {
    xxh3_64_with_seed(digest, secret) & !PAGE_MASK
}

/// Maps hashes evenly onto `0..count`, and keeps their order.
#[inline]
fn scale(hash: u64, count: u64) -> u64 {
    ((u128::from(hash) * u128::from(count)) >> 64) as u64
}

#[derive(Clone)]
pub enum Entries {
    Table(Arc<Table>),
    Run(Arc<Run>),
    Gap,
}

impl Entries {
    pub fn keys(&self) -> u64 {
        match self {
            Self::Table(table) => table.keys as u64,
            Self::Run(run) => run.shape.keys,
            Self::Gap => 0,
        }
    }
}

pub struct Part {
    pub pages: Range<u64>,
    pub times: Times,
    pub entries: Entries,
    pub filter: Filter,
}

impl Part {
    pub fn gap(pages: Range<u64>, times: Times) -> Self {
        Self { pages, times, entries: Entries::Gap, filter: Filter::default() }
    }

    pub fn of_table(table: Table, end: u64) -> Self {
        let (pages, times) = (table.first_page..end, table.times);
        Self { pages, times, entries: Entries::Table(Arc::new(table)), filter: Filter::default() }
    }

    pub fn of_run(run: Run) -> Self {
        let (pages, times, filter) = (run.shape.pages.clone(), run.shape.times, Filter::new(run.shape.filter));
        Self { pages, times, entries: Entries::Run(Arc::new(run)), filter }
    }

    pub fn run(&self) -> Option<&Arc<Run>> {
        match &self.entries {
            Entries::Run(run) => Some(run),
            _ => None,
        }
    }
}

/// Covers the mark's pages with the longest sound runs, and with gaps. Every other index file is deleted.
pub fn open(pages: &Pages, mark: &Mark) -> Result<Vec<Part>> {
    let mut runs = Vec::new();
    for name in pages.disk.list()?.into_iter().filter(|name| run::is_index_file(name)) {
        match Run::open(pages, &name)? {
            Some(run) => runs.push(run),
            None => remove_if_present(&*pages.disk, &name)?,
        }
    }
    runs.sort_by_key(|run| (run.shape.pages.start, std::cmp::Reverse(run.shape.pages.end)));

    let mut parts = Vec::new();
    let mut covered = mark.pages.start;
    for run in runs {
        let Range { start, end } = run.shape.pages;
        if end <= covered || end > mark.pages.end || (start < covered && !parts.is_empty()) {
            remove_if_present(&*pages.disk, &run.shape.name())?;
            continue;
        }
        if covered < start {
            parts.push(Part::gap(covered..start, mark.times));
        }
        parts.push(Part::of_run(run));
        covered = end;
    }
    if covered < mark.pages.end {
        parts.push(Part::gap(covered..mark.pages.end, mark.times));
    }
    Ok(parts)
}
