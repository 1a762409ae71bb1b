//! *Interim runs* keep on the disk what a table holds below a saved mark.
//!
//! Only a start reads them, as ordinary runs. Without them it would have to index those pages again, and could not tell
//! which keys a damaged one had held.

use std::{ops::Range, sync::Arc};

use super::{Entries, merge::Merge, run::Shape, table::Table};
use crate::{Result, Settings, archive::Shared, disk::remove_if_present};

/// With this many for one table, the next takes the place of them all.
const MOST_PER_TABLE: usize = 8;

/// Oldest first.
#[derive(Default)]
pub struct InterimRuns(Vec<Shape>);

impl InterimRuns {
    /// Covers these pages, which are the first of the table or of one part.
    pub fn cover(&mut self, shared: &Shared, pages: Range<u64>) -> Result<()> {
        self.remove_needless(shared)?;
        let own = self.0.iter().filter(|run| run.pages.start >= pages.start);
        let covered = own.clone().map(|run| run.pages.end).max().unwrap_or(pages.start);
        if covered >= pages.end {
            return Ok(());
        }
        let pages = if own.count() < MOST_PER_TABLE { covered..pages.end } else { pages };
        let mut entries = Vec::new();
        let times = shared
            .visit_index(pages.start, |hash, page| entries.extend(pages.contains(&page).then_some((hash, page))))?;
        let retained = shared.view().retained.catalog().cloned();
        let keys = retained.as_ref().map_or(entries.len() as u64, |retained| retained.keys_within(pages.clone()));
        if keys == 0 {
            return Ok(());
        }

        let mut table = Table::new(pages.start, &Settings { table_keys: entries.len(), ..shared.settings });
        table.insert(&entries, times);
        let (store, shape) = (&shared.pages, Shape::new(pages, times, keys, &shared.pages.layout));
        let inputs = [Entries::Table(Arc::new(table))];
        let write = || Merge::start(store, shape.clone(), &inputs, retained.as_ref())?.step(store, u64::MAX);
        write().inspect_err(|_| _ = store.disk.remove(&shape.draft_name()))?;
        self.0.push(shape);
        Ok(())
    }

    /// Keeps those that a start at the newest saved mark would use.
    fn remove_needless(&mut self, shared: &Shared) -> Result<()> {
        let view = shared.view();
        let useful = view.part_start(view.saved.pages.end)..view.saved.pages.end;
        let in_use = Vec::from_iter(view.parts.iter().map(|part| part.pages.clone()));
        drop(view);
        let is_useful = |run: &Shape| useful.start <= run.pages.start && run.pages.end <= useful.end;
        let whole = self.0.iter().filter(|run| is_useful(run) && run.pages.start == useful.start);
        let replaced_below = whole.map(|run| run.pages.end).max().unwrap_or(0);
        let needless = self.0.extract_if(.., |run| !is_useful(run) || run.pages.end < replaced_below);
        // A part with the same pages has the same file.
        let mut needless = needless.filter(|run| !in_use.contains(&run.pages));
        Ok(needless.try_for_each(|run| remove_if_present(&*shared.pages.disk, &run.name()))?)
    }
}
