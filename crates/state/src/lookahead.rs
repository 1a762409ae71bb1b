//! Prefetches the memory that an entry's later commands will need, so that their cache misses overlap.
//!
//! A miss takes about as long as a whole command, and one leads to the next: a vote's number gives a cell in its shard's
//! ring, that gives a row, and the row gives its parts. So the entry is scanned first, and while one item is applied,
//! each later link of that chain is fetched for an item further on (software pipelining). It only reads, so it cannot change
//! what an entry means. Commands are still applied strictly in order.

use gavel_types::{Index, KeyId, Kind, Sequence, SessionId};

use super::{
    ShardId, State,
    collections::{CACHE_LINE_BYTES, prefetch_line},
    encoding::{CommandView, List, Section, Terms},
    parcel::ParcelView,
    transactions::PartRef,
};

/// How many items pass between the fetching of one link and its use. They must take as long as a miss.
const KEY_STRIDE: usize = 4;
const PART_STRIDE: usize = 6;
const ATTEMPT_STRIDE: usize = 2;
/// How far the entry itself is fetched ahead of the scan. Another core wrote it.
const SCAN_AHEAD_BYTES: usize = 2048;
/// Prefetching this many shards' names costs about what one step of an entry loses by missing one.
const SHARDS_PER_STEP: usize = 4;

#[derive(Debug, Default)]
pub(super) struct Lookahead {
    /// Each with the entry as of which it was looked up.
    keys: Pipeline<(KeyId, Index)>,
    parts: Pipeline<ReportedPart>,
    attempts: Pipeline<ReportedAttempt>,
    /// The shards that report in the entry, without repeats, and whether each shard is among them. Those that its
    /// transactions name are mostly the same, and finding them would cost more than it saves.
    shards: Vec<ShardId>,
    is_named: Vec<bool>,
}

#[derive(Clone, Copy, Debug)]
struct ReportedAttempt {
    session: SessionId,
    dispatch: Sequence,
    /// That of its worker.
    place: Option<usize>,
}

#[derive(Debug)]
struct ReportedPart {
    shard: ShardId,
    number: Sequence,
    found: Option<PartRef>,
}

/// The entry's items of one kind, in order.
#[derive(Debug)]
struct Pipeline<T> {
    items: Vec<T>,
    /// How many have entered the first stage.
    started: usize,
}

impl<T> Default for Pipeline<T> {
    fn default() -> Self {
        Self { items: Vec::new(), started: 0 }
    }
}

impl<T> Pipeline<T> {
    fn clear(&mut self) {
        self.items.clear();
        self.started = 0;
    }

    /// The item that entered the first stage so many advances ago.
    fn behind(&mut self, advances: usize) -> Option<&mut T> {
        self.items.get_mut(self.started.wrapping_sub(advances))
    }
}

impl Lookahead {
    /// Lists an entry's items, and fills the pipelines.
    pub(super) fn scan(&mut self, parcels: &[ParcelView], state: &State) {
        self.keys.clear();
        self.parts.clear();
        self.attempts.clear();
        self.is_named.resize(state.shards.len(), false);
        // A hash table does not tell where a name is. But a large entry will read most of it anyway.
        if parcels.iter().map(|parcel| parcel.steps as usize).sum::<usize>() * SHARDS_PER_STEP >= state.shards.len() {
            state.shards.prefetch_names();
        }
        for parcel in parcels {
            let mut commands = List::of(parcel.commands);
            let mut unfetched = commands.bytes.as_ptr();
            loop {
                unfetched = unfetched.max(commands.bytes.as_ptr());
                while unfetched < commands.bytes.as_ptr().wrapping_add(SCAN_AHEAD_BYTES) {
                    prefetch_line(unfetched);
                    unfetched = unfetched.wrapping_add(CACHE_LINE_BYTES);
                }
                let Some(command) = commands.pop() else { break };
                self.list(command, state);
            }
        }

        for shard in self.shards.drain(..) {
            self.is_named[shard.0] = false;
            state.shards.prefetch_next_delivery(shard);
        }
        // In loops this short, the processor overlaps the misses by itself.
        for part in &mut self.parts.items {
            part.found = state.shards.part(part.shard, part.number);
        }
        for attempt in &mut self.attempts.items {
            attempt.place = state.workers.place_of(attempt.session);
        }
        (0..KEY_STRIDE).for_each(|_| self.next_key(state));
        (0..2 * PART_STRIDE).for_each(|_| self.next_part(state));
        (0..3 * ATTEMPT_STRIDE).for_each(|_| self.next_attempt(state));
    }

    #[inline(always)]
    fn list(&mut self, command: CommandView, state: &State) {
        match command {
            CommandView::Begin(transaction, check, _) => {
                self.keys.items.push((transaction.id(), check.through));
                let terms: Terms = Section::of(transaction.open().body.bytes).open();
                self.keys.items.extend(terms.jobs.iter().map(|job| (job.id(), check.through)));
            }
            CommandView::Enqueue(job, check) => self.keys.items.push((job.id(), check.through)),
            CommandView::ShardReport(report) => {
                self.list_shard(report.shard, state);
                let mut add = |number| self.parts.items.push(ReportedPart { shard: report.shard, number, found: None });
                report.votes.iter().for_each(|vote| add(vote.part));
                report.applied.iter().for_each(add);
            }
            CommandView::WorkerReport(report) => {
                self.attempts.items.extend(report.endings.iter().map(|ending| ReportedAttempt {
                    session: report.session,
                    dispatch: ending.dispatch,
                    place: None,
                }));
            }
            CommandView::Rare(_) => {}
        }
    }

    /// Leaves out one that joins in this entry.
    fn list_shard(&mut self, shard: ShardId, state: &State) {
        if let Some(is_named @ false) = self.is_named.get_mut(shard.0) {
            *is_named = true;
            self.shards.push(shard);
            state.shards.prefetch_shard(shard);
        }
    }

    /// How many transactions and jobs the entry submits, with the jobs of those transactions.
    pub(super) fn keys(&self) -> usize {
        self.keys.items.len()
    }

    /// How many keys, votes, acknowledgements and endings the entry has.
    pub(super) fn items(&self) -> usize {
        self.keys.items.len() + self.parts.items.len() + self.attempts.items.len()
    }

    /// Comes before each submitted key is checked.
    pub(super) fn next_key(&mut self, state: &State) {
        if let Some(&mut (id, through)) = self.keys.behind(0) {
            state.keys.prefetch(id, through);
            state.transactions.prefetch_key(id);
            if id.kind() == Kind::Job {
                state.jobs.rows().prefetch_key(id);
            }
        }
        self.keys.started += 1;
    }

    /// Comes before each vote and acknowledgement.
    #[inline(always)]
    pub(super) fn next_part(&mut self, state: &State) {
        if let Some(&mut ReportedPart { found: Some(at), .. }) = self.parts.behind(0) {
            state.transactions.prefetch_row(at.slot);
        }
        if let Some(&mut ReportedPart { found: Some(at), .. }) = self.parts.behind(PART_STRIDE) {
            state.prefetch_beyond_row(at);
        }
        self.parts.started += 1;
    }

    /// Comes before each ending.
    pub(super) fn next_attempt(&mut self, state: &State) {
        if let Some(place) = self.attempts.behind(0).and_then(|attempt| attempt.place) {
            state.workers.prefetch_entry(place);
        }
        if let Some(&mut ReportedAttempt { place: Some(place), dispatch, .. }) = self.attempts.behind(ATTEMPT_STRIDE) {
            state.workers.prefetch_attempt(place, dispatch);
        }
        if let Some(&mut ReportedAttempt { session, dispatch, .. }) = self.attempts.behind(2 * ATTEMPT_STRIDE)
            && let Some(slot) = state.workers.job_of(session, dispatch)
        {
            state.jobs.prefetch_row(slot);
        }
        self.attempts.started += 1;
    }
}
