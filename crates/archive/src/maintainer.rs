//! Background work, in bounded steps: writing, merging and rebuilding the index, loading filters, deleting, scrubbing.

use std::{mem, ops::Range, sync::Arc};

use crate::{
    Error, Mark, Result,
    archive::Shared,
    block::{Block, Times},
    disk::remove_if_present,
    index::{
        self, Entries, Part,
        filter::LINE_BYTES,
        interim::InterimRuns,
        merge::{FAN_IN, Merge},
        run::{Run, Shape},
        table::Table,
    },
    range_hold::{outside, overlap},
    reclaim::Needed,
    scrub::Scrub,
};

/// Indexing a gap pauses while this many tables wait to be written, which bounds its memory.
const MAX_UNWRITTEN_TABLES: usize = 4;
/// Twice what a run takes for each key.
const MERGE_ROOM_PER_KEY: u64 = 16;

/// One kind of work. It returns whether it found any to do.
type Task = fn(&mut Maintainer) -> Result<bool>;

/// The handle that does an archive's background work. Nothing that it does changes a page.
pub struct Maintainer {
    shared: Arc<Shared>,
    /// The table that is being written.
    flush: Option<Merge>,
    /// Merges under way. The smallest goes first, so that a long one does not let small runs pile up.
    merges: Vec<Merge>,
    /// The table that is being filled from the start of a gap, the next page for it, and how many it skipped as holes.
    rebuild: Option<(Table, u64, u64)>,
    /// What this does not need has been freed, or is in `garbage` or `holes`. Opening an archive punches no holes.
    released: Option<Arc<Needed>>,
    garbage: Vec<String>,
    holes: Vec<Range<u64>>,
    /// The range holds that spared some pages, as they were then. Those pages are looked at again once these have moved.
    spared_for: Vec<Range<u64>>,
    /// The pages of the runs in which most keys are of freed blocks. Each is written again without those.
    stale_runs: Vec<Range<u64>>,
    interim: InterimRuns,
    scrub: Scrub,
}

impl Maintainer {
    pub(crate) fn new(shared: Arc<Shared>) -> Self {
        let view = shared.view();
        let is_tidy = !view.live.may_have_holes() && !shared.settings.has_outside_readers;
        let released = is_tidy.then(|| view.saved.clone());
        drop(view);
        let (merges, garbage, holes, spared_for, stale_runs, interim) = Default::default();
        Self {
            shared,
            flush: None,
            merges,
            rebuild: None,
            released,
            garbage,
            holes,
            spared_for,
            stale_runs,
            interim,
            scrub: Scrub::from(0),
        }
    }

    /// Does the most urgent piece of work, and returns false if there was none.
    ///
    /// A step handles about [`Settings::step_pages`](crate::Settings::step_pages) pages, or one record, or sorts one
    /// table. Work that fails does not hold up the rest: a step that returns an error has done something else if it could.
    pub fn step(&mut self) -> Result<bool> {
        self.run_first(&[Self::discard, Self::fit_filters, Self::rebuild, Self::flush, Self::delete, Self::merge])
    }

    /// The same for an archive in which nobody looks keys up. Each run keeps a file open, so it merges before it makes more.
    pub fn step_offline(&mut self) -> Result<bool> {
        self.run_first(&[Self::discard, Self::fit_filters, Self::flush, Self::delete, Self::merge, Self::rebuild])
    }

    /// Steps until every page is indexed and the filters are loaded. Look-ups before then are slow or refused.
    pub fn warm_up(&mut self) -> Result<()> {
        while self.run_first(&[Self::discard, Self::fit_filters, Self::rebuild, Self::flush_for_rebuild])? {}
        Ok(())
    }

    /// Writes the index of the mark's pages, so that damage to one of them costs only its own keys even after a start.
    pub fn save_index(&mut self, mark: &Mark) -> Result<()> {
        let end = mark.pages.end;
        let is_due = |part: &Part| matches!(part.entries, Entries::Table(_)) && part.pages.end <= end;
        while self.shared.view().parts.iter().any(is_due) {
            self.run_first(&[Self::discard, Self::flush])?;
        }
        let start = self.shared.view().part_start(end);
        self.interim.cover(&self.shared, start..end)
    }

    fn run_first(&mut self, tasks: &[Task]) -> Result<bool> {
        let mut failure = None;
        for task in tasks {
            match task(self) {
                Ok(false) => {}
                // A run has been found damaged, which makes work for the next step.
                Ok(true) | Err(Error::Indexing) => return failure.map_or(Ok(true), Err),
                Err(error) => failure = failure.or(Some(error)),
            }
        }
        failure.map_or(Ok(false), Err)
    }

    /// Takes a damaged, expired or wholly freed run out of the index.
    fn discard(&mut self) -> Result<bool> {
        let view = self.shared.view();
        let is_obsolete = |part: &Part| part.pages.end <= view.saved.pages.start || view.is_freed(part.pages.clone());
        let is_damaged = |part: &Part| part.run().is_some_and(|run| run.is_damaged());
        let Some(at) = view.parts.iter().position(|part| is_obsolete(part) || is_damaged(part)) else {
            return Ok(false);
        };
        let (pages, entries) = (view.parts[at].pages.clone(), view.parts[at].entries.clone());
        let is_obsolete = is_obsolete(&view.parts[at]);
        drop(view);

        // Deleted now, since the run that replaces it may have the same name.
        if let Entries::Run(run) = &entries {
            remove_if_present(&*self.shared.pages.disk, &run.shape.name())?;
        }
        let uses_it = |merge: &mut Merge| merge.shape().pages.contains(&pages.start);
        let abandoned = self.merges.extract_if(.., uses_it).chain(self.flush.take_if(uses_it));
        self.garbage.extend(abandoned.map(|merge| merge.shape().draft_name()));
        if is_obsolete {
            let part = self.shared.view_mut().parts.remove(at);
            drop(part);
        } else {
            // The filter was checked as it was loaded, so it goes on ruling keys out.
            self.shared.view_mut().parts[at].entries = Entries::Gap;
        }
        Ok(true)
    }

    /// Deletes an expired segment, a run that has been merged, or an abandoned draft, or punches a hole.
    fn delete(&mut self) -> Result<bool> {
        let view = self.shared.view();
        let (needed, held) = (view.needed().clone(), view.held_ranges.clone());
        drop(view);
        let frees_more = self.released.as_ref().is_none_or(|released| needed.frees_more_than(released));
        if self.holes.is_empty() && (frees_more || self.spared_for.iter().any(|range| !held.contains(range))) {
            let is_held = |pages: &Range<u64>| held.iter().any(|range| overlap(range, pages));
            let segments = self.shared.pages.segments()?.into_iter();
            let freed = segments.filter(|(_, pages)| needed.frees(pages.clone()) && !is_held(pages));
            self.garbage.extend(freed.map(|(name, _)| name));
            self.garbage.sort();
            self.garbage.dedup();
            let let_go = self.spared_for.iter().flat_map(|range| outside(range.clone(), &held));
            let holes = needed.holes_since(self.released.as_deref(), &Vec::from_iter(let_go));
            self.holes = holes.into_iter().flat_map(|hole| outside(hole, &held)).collect();
            self.spared_for = held.into_iter().filter(|range| needed.frees_some(range)).collect();
            if frees_more {
                self.stale_runs = self.find_stale_runs();
            }
            self.released = Some(needed);
        }
        if let Some(name) = self.garbage.last() {
            remove_if_present(&*self.shared.pages.disk, name)?;
            return Ok(self.garbage.pop().is_some());
        }
        self.holes.last().map(|hole| self.shared.pages.punch_hole(hole.clone())).transpose()?;
        Ok(self.holes.pop().is_some())
    }

    fn find_stale_runs(&self) -> Vec<Range<u64>> {
        let view = self.shared.view();
        let Some(retained) = view.retained.catalog().cloned() else { return Vec::new() };
        let runs = Vec::from_iter(view.parts.iter().filter_map(Part::run).cloned());
        drop(view);
        let is_stale = |shape: &&Shape| retained.keys_within(shape.pages.clone()) * 2 < shape.keys;
        runs.iter().map(|run| &run.shape).filter(is_stale).map(|shape| shape.pages.clone()).collect()
    }

    /// Gives the filters' budget to the newest runs: frees what is over it, or else loads one chunk.
    fn fit_filters(&mut self) -> Result<bool> {
        let view = self.shared.view();
        let mut budget = self.shared.settings.filter_bytes;
        let mut load = None;
        for (at, part) in view.parts.iter().enumerate().rev() {
            let filter = &part.filter;
            let mut allowed = filter.shape.chunks_within(budget);
            if part.run().is_none() {
                allowed = allowed.min(filter.loaded());
            }
            if filter.loaded() > allowed || (filter.loaded() == allowed && !filter.inherited.is_empty()) {
                drop(view);
                let surplus = self.shared.view_mut().parts[at].filter.trim(allowed);
                drop(surplus);
                return Ok(true);
            }
            if filter.loaded() < allowed && load.is_none() {
                load = part.run().map(|run| (at, run.clone(), filter.loaded()));
            }
            budget -= filter.shape.lines_in(allowed) * LINE_BYTES as u64;
        }
        drop(view);

        let Some((at, run, next)) = load else { return Ok(false) };
        let chunk = run.read_chunk(next)?;
        self.shared.view_mut().parts[at].filter.push(chunk);
        Ok(true)
    }

    /// Indexes some more of the newest gap.
    fn rebuild(&mut self) -> Result<bool> {
        let Shared { pages: store, settings, .. } = &*self.shared;
        let view = self.shared.view();
        let tables = view.unwritten_tables();
        let is_gap = |part: &Part| matches!(part.entries, Entries::Gap);
        let Some(at) = view.parts.iter().rposition(is_gap).filter(|_| tables < MAX_UNWRITTEN_TABLES) else {
            return Ok(false);
        };
        let gap = view.parts[at].pages.start.max(view.pages.start)..view.parts[at].pages.end;
        let (retained, gap_times) = (view.retained.clone(), view.parts[at].times);
        drop(view);
        let run_from = |page| retained.first_run(page..gap.end, settings.step_pages);
        let gap = run_from(gap.start).start..gap.end;
        if gap.is_empty() {
            let part = self.shared.view_mut().parts.remove(at);
            drop(part);
            return Ok(true);
        }

        self.rebuild.take_if(|(table, ..)| table.first_page != gap.start);
        let (table, next, skipped) =
            self.rebuild.get_or_insert_with(|| (Table::new(gap.start, settings), gap.start, 0));
        // Past a long hole, the pages' numbers would not fit in this table.
        let run = Some(run_from(*next)).filter(|run| !run.is_empty() && run.start - gap.start <= index::MAX_SPAN / 2);
        let run = run.unwrap_or(*next..*next);
        *skipped += run.start - mem::replace(next, run.start);
        let is_full =
            |table: &Table, next: u64| Table::is_full(table.keys, next - gap.start - *skipped, settings, &store.layout);
        let mut full_at = None;
        let mut add = |next: &mut u64, pages: Range<u64>, block: Block| {
            if full_at.is_none() {
                let entry = |digest| (index::hash(digest, store.layout.secret), pages.start);
                table.insert(&block.digests.iter().map(entry).collect::<Vec<_>>(), block.times);
                *next = pages.end;
                full_at = is_full(table, pages.end).then_some(pages.end);
            }
        };
        let scanned = match store.scan(run.clone(), |pages, block| add(next, pages, block)) {
            Err(Error::Damaged { page }) => {
                let lost = store.read_stand_in(page)?.ok_or(Error::Damaged { page })?;
                if *next < lost.first_page {
                    store.scan(*next..lost.first_page, |pages, block| add(next, pages, block))?
                } else {
                    if *next == lost.first_page && full_at.is_none() {
                        table.insert(&Vec::from_iter(lost.hashes.iter().map(|&hash| (hash, *next))), gap_times);
                    }
                    page + 1
                }
            }
            scanned => scanned?,
        };
        *next = full_at.unwrap_or(scanned);
        if full_at.is_none() && *next < gap.end && !run.is_empty() {
            return Ok(true);
        }

        // A part holds the blocks that start in it. Where expiry chose the next part's start, the last can run past.
        let (table, next, _) = self.rebuild.take().expect("it was just used");
        let end = next.min(gap.end);
        let mut view = self.shared.view_mut();
        view.parts[at].pages.start = end;
        let finished = (end == gap.end).then(|| view.parts.remove(at));
        view.parts.insert(at, Part::of_table(table, end));
        drop(view);
        drop(finished);
        Ok(true)
    }

    fn flush_for_rebuild(&mut self) -> Result<bool> {
        let has_gap = self.shared.view().parts.iter().any(|part| matches!(part.entries, Entries::Gap));
        if has_gap { self.flush() } else { Ok(false) }
    }

    /// Writes some more of the oldest full table.
    fn flush(&mut self) -> Result<bool> {
        if let Some(merge) = self.flush.take() {
            self.flush = self.advance(merge)?;
            return Ok(true);
        }
        let table = self.shared.view().parts.iter().position(|part| matches!(part.entries, Entries::Table(_)));
        self.flush = table.map(|at| self.start(at..at + 1)).transpose()?;
        Ok(self.flush.is_some())
    }

    fn merge(&mut self) -> Result<bool> {
        let chosen = self.choose_merge().or_else(|| self.choose_stale_run());
        if let Some(parts) = chosen.filter(|parts| self.has_room_for(parts.clone())) {
            let merge = self.start(parts)?;
            self.merges.push(merge);
            self.merges.sort_by_key(|merge| std::cmp::Reverse(merge.shape().keys));
            return Ok(true);
        }
        let Some(merge) = self.merges.pop() else { return Ok(false) };
        let unfinished = self.advance(merge)?;
        self.merges.extend(unfinished);
        Ok(true)
    }

    fn choose_stale_run(&mut self) -> Option<Range<usize>> {
        loop {
            let pages = self.stale_runs.pop()?;
            let at = self.shared.view().parts.iter().position(|part| part.pages == pages && part.run().is_some());
            if let Some(at) = at.filter(|_| !self.is_merging(pages.start)) {
                return Some(at..at + 1);
            }
        }
    }

    fn is_merging(&self, page: u64) -> bool {
        self.merges.iter().any(|merge| merge.shape().pages.contains(&page))
    }

    /// A merge that filled the disk would stop the log, and putting one off only makes look-ups a little slower.
    fn has_room_for(&self, parts: Range<usize>) -> bool {
        let keys: u64 = self.shared.view().parts[parts].iter().map(|part| part.entries.keys()).sum();
        self.shared.pages.disk.free_bytes().is_none_or(|free| free > keys * MERGE_ROOM_PER_KEY)
    }

    /// The smallest four neighbours of one tier. A run's tier is the logarithm of its keys or, if that is more, a newer
    /// run's tier, so that the short runs which restarts leave are not stranded between long ones.
    fn choose_merge(&self) -> Option<Range<usize>> {
        let view = self.shared.view();
        let settings = &self.shared.settings;
        let mut tiers = vec![None; view.parts.len()];
        let mut tier = 0;
        for (at, part) in view.parts.iter().enumerate().rev() {
            let Some(run) = part.run() else { continue };
            tier = tier.max((run.shape.keys / settings.table_keys as u64).max(1).ilog(FAN_IN as u64));
            // A start deletes any run that reaches past its mark, and a long one would take long to make again.
            if !self.is_merging(part.pages.start) && part.pages.end <= view.saved.pages.end {
                tiers[at] = Some(tier);
            }
        }

        let holds_nothing = |pages: Range<u64>| pages.start == pages.end || view.is_freed(pages);
        let span = |parts: &[Part]| parts[FAN_IN - 1].pages.end - parts[0].pages.start;
        let windows = view.parts.windows(FAN_IN).zip(tiers.windows(FAN_IN)).enumerate();
        let eligible = windows.filter(|(_, (parts, tiers))| {
            tiers.iter().all(|tier| tier.is_some() && *tier == tiers[0])
                && parts.windows(2).map(|pair| pair[0].pages.end..pair[1].pages.start).all(holds_nothing)
                && span(parts) <= settings.run_pages
        });
        eligible.min_by_key(|(_, (parts, _))| span(parts)).map(|(at, _)| at..at + FAN_IN)
    }

    fn start(&mut self, parts: Range<usize>) -> Result<Merge> {
        let view = self.shared.view();
        let parts = &view.parts[parts];
        let pages = parts[0].pages.start..parts[parts.len() - 1].pages.end;
        let times = parts.iter().fold(Times::NONE, |times, part| times.union(part.times));
        let inputs: Vec<_> = parts.iter().map(|part| part.entries.clone()).collect();
        let retained = view.retained.catalog().cloned();
        drop(view);

        let all_keys = inputs.iter().map(Entries::keys).sum();
        let keys = retained.as_ref().map_or(all_keys, |retained| retained.keys_within(pages.clone()));
        let shape = Shape::new(pages, times, keys, &self.shared.pages.layout);
        self.garbage.retain(|name| *name != shape.name() && *name != shape.draft_name());
        Ok(Merge::start(&self.shared.pages, shape, &inputs, retained.as_ref())?)
    }

    /// Steps a merge, and gives it back if it is unfinished. One that fails is deleted, and starts again later.
    fn advance(&mut self, mut merge: Merge) -> Result<Option<Merge>> {
        match merge.step(&self.shared.pages, self.shared.settings.step_pages) {
            Ok(None) => Ok(Some(merge)),
            Ok(Some(run)) => {
                self.install(run);
                Ok(None)
            }
            Err(error) => {
                // At once if possible, since the disk may be full and the writer needs the room.
                let draft = merge.shape().draft_name();
                if self.shared.pages.disk.remove(&draft).is_err() {
                    self.garbage.push(draft);
                }
                Err(error)
            }
        }
    }

    /// Puts a new run in the place of its inputs.
    fn install(&mut self, run: Run) {
        let mut part = Part::of_run(run);
        let view = self.shared.view();
        let first = view.parts.partition_point(|old| old.pages.start < part.pages.start);
        let end = view.parts.partition_point(|old| old.pages.start < part.pages.end);
        drop(view);

        let run = part.run().expect("it was made of one").clone();
        if end == first + 1 {
            // A table has no filter to hand on. A chunk that cannot be read now is left to `fit_filters`.
            let chunks = 0..run.shape.filter.chunks_within(self.shared.settings.filter_bytes);
            chunks.map_while(|chunk| run.read_chunk(chunk).ok()).for_each(|chunk| part.filter.push(chunk));
        }

        let mut view = self.shared.view_mut();
        if end > first + 1 {
            part.filter.inherited = view.parts[first..end].iter_mut().map(|old| mem::take(&mut old.filter)).collect();
        }
        let replaced: Vec<_> = view.parts.splice(first..end, [part]).collect();
        let is_sparse = view.live.catalog().is_some();
        drop(view);
        let keys: u64 = replaced.iter().map(|old| old.entries.keys()).sum();
        assert!(keys == run.shape.keys || (is_sparse && keys > run.shape.keys), "a merge drops only freed keys");
        // A run that was written again has kept its name.
        let names = replaced.iter().filter_map(Part::run).map(|old| old.shape.name());
        self.garbage.extend(names.filter(|name| *name != run.shape.name()));
    }

    /// Checks the next slice of the pages or the index, and returns true when it has been through everything.
    ///
    /// It reports each damaged page once in a round, and leaves damaged index files for [`Self::step`] to rebuild.
    pub fn scrub(&mut self) -> Result<bool> {
        self.scrub.step(&self.shared)
    }

    /// The next page that the scrub will check, for [`Self::scrub_from`] after a restart.
    pub fn scrub_place(&self) -> u64 {
        if let Scrub::Pages { next, .. } = self.scrub { next } else { 0 }
    }

    pub fn scrub_from(&mut self, page: u64) {
        self.scrub = Scrub::from(page);
    }
}
