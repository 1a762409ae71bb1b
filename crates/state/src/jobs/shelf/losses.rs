//! The open jobs that a restore loses, in memory and on the shelf alike.
//!
//! Lost jobs are listed and retried in the order of their records. So those are made in the order in which the jobs were
//! saved, except that each concurrency key's jobs are in the order of its line.

use std::collections::{BTreeSet, hash_map::Entry};

use gavel_types::{HashMap, KeyId, PageNumber, UnixMillis};

use super::Page;
use crate::{
    Finished, State,
    collections::{Rank, Slot},
    jobs::{Attempt, Due, Job, Phase, line::Place},
    queues::LaneKind,
    restoration::RestorePoint,
};

/// The pages of one sweep hold jobs that were saved together, and this is room for several sweeps.
const CACHED_BYTES: usize = 256 << 20;
/// Records are handed over once they reach either of these.
const BATCH_RECORDS: usize = 4096;
const BATCH_BYTES: usize = 16 << 20;

/// A job that may have run since the backup.
struct Casualty {
    serial: u64,
    spot: Spot,
}

#[derive(Clone, Copy)]
enum Spot {
    Memory(Slot),
    Shelf(PageNumber, u8),
}

/// Where a casualty stands among those of its concurrency key.
struct Turn {
    line: u64,
    /// With when it was due, unless it holds the key.
    place: Option<(Place, UnixMillis)>,
    serial: u64,
    casualty: usize,
}

#[derive(Default)]
struct Casualties {
    all: Vec<Casualty>,
    turns: Vec<Turn>,
}

impl Casualties {
    fn add(&mut self, state: &State, job: &Job, spot: Spot) {
        if let Some(key) = job.concurrency_id() {
            let due = match job.phase {
                Phase::Blocked(_, fell_due) => fell_due.wall,
                _ => job.due_since(state.time(), state.wall()),
            };
            let keys = &state.jobs.concurrency;
            let place = keys.place_of(job).map(|place| (place, due));
            self.turns.push(Turn { line: keys.line_of(key), place, serial: job.serial, casualty: self.all.len() });
        }
        self.all.push(Casualty { serial: job.serial, spot });
    }

    fn in_order(self) -> impl Iterator<Item = Spot> {
        let Self { mut all, mut turns } = self;
        turns.sort_unstable_by_key(|turn| (turn.line, turn.place, turn.serial));
        for line in turns.chunk_by_mut(|one, other| one.line == other.line) {
            // The log's time orders its own jobs, even where the wall clock has stepped back.
            let mut latest = UnixMillis(0);
            let places = line.iter_mut().filter_map(|turn| turn.place.as_mut());
            for (_, due) in places.filter(|(place, _)| matches!(place.due(), Due::Log(_))) {
                latest = latest.max(*due);
                *due = latest;
            }
            line.sort_by_key(|turn| turn.place.map(|(_, due)| due));

            let mut serials = Vec::from_iter(line.iter().map(|turn| turn.serial));
            serials.sort_unstable();
            for (turn, serial) in line.iter().zip(serials) {
                all[turn.casualty].serial = serial;
            }
        }
        all.sort_unstable_by_key(|casualty| casualty.serial);
        all.into_iter().map(|casualty| casualty.spot)
    }
}

impl State {
    /// After a restore, any job may have run, unless its delay has yet to end. A backoff is no such proof for a job
    /// that is `attempted`, since its silent worker may have returned and finished it.
    /// See [`Image::restore_from_backup`](crate::Image::restore_from_backup) for `read` and `store`.
    pub(crate) fn lose_open_jobs<E>(
        &mut self,
        rerun: bool,
        attempted: &BTreeSet<KeyId>,
        mut read: impl FnMut(PageNumber) -> Result<Option<Page>, E>,
        mut store: impl FnMut(Finished) -> Result<(), E>,
    ) -> Result<(), E> {
        let point = self.add_restore_point(rerun);
        self.refile_pages(&point);
        // All are judged before any is lost, since a loss lets the next job of its key go.
        let mut casualties = Casualties::default();
        self.judge_jobs_in_memory(&point, attempted, &mut casualties);
        for number in self.live_pages().iter() {
            read(number)?.inspect(|page| self.judge_page(page, &point, attempted, &mut casualties));
        }

        let (mut cache, mut cached_bytes) = (HashMap::default(), 0);
        for spot in casualties.in_order() {
            match spot {
                Spot::Memory(slot) => self.lose_by_restore(slot),
                Spot::Shelf(number, row) => {
                    if cached_bytes > CACHED_BYTES {
                        (cache, cached_bytes) = Default::default();
                    }
                    if let Entry::Vacant(place) = cache.entry(number) {
                        let page: &Page = place.insert(read(number)?.expect("it has been read once"));
                        cached_bytes += page.bytes.len();
                    }
                    let job = cache[&number].job(row.into()).expect("the page has that row");
                    assert!(self.recall(&job));
                    // The recall has lost it, unless only its attempt speaks against it.
                    if let Some(slot) = self.jobs.rows.find(job.id()) {
                        self.lose_by_restore(slot);
                    }
                }
            }
            if self.out.finished.len() >= BATCH_RECORDS || self.out.finished.bytes() >= BATCH_BYTES {
                store(self.out.finished.take())?;
            }
        }

        for (&number, _) in self.live_pages().rows.iter().filter(|(_, page)| page.usage().jobs == 0) {
            let queue = self.queue_of(&self.jobs.shelf.pages.rows[&number]);
            self.remove_page(number);
            self.out.finished.drop_page(number);
            self.queues.close_if_empty(queue);
        }
        self.advance_all_lines();
        store(self.out.finished.take())
    }

    fn judge_jobs_in_memory(&mut self, point: &RestorePoint, attempted: &BTreeSet<KeyId>, casualties: &mut Casualties) {
        for slot in self.jobs.rows.slots_by_age() {
            let in_backup = self.jobs.rows[slot].clone();
            let may_rerun = point.may_rerun(&in_backup);
            if (may_rerun || !attempted.contains(&in_backup.id)) && self.hold_if_not_due(slot, point, may_rerun) {
                continue;
            }
            match in_backup.phase {
                Phase::Ready | Phase::Blocked(..) if may_rerun => {}
                Phase::Offered { .. } | Phase::Running(Attempt { pin: None, .. }) if may_rerun => {
                    self.set_phase(slot, Phase::Ready)
                }
                Phase::Held { transaction, .. } if self.is_in_doubt(transaction) => {}
                _ => casualties.add(self, &in_backup, Spot::Memory(slot)),
            }
        }
    }

    fn judge_page(
        &mut self,
        contents: &Page,
        point: &RestorePoint,
        attempted: &BTreeSet<KeyId>,
        casualties: &mut Casualties,
    ) {
        let (number, shelf) = (contents.number, &self.jobs.shelf);
        let restoration = self.restoration().expect("it is being restored");
        let mut first_held = None;
        for shelved in contents.jobs().filter(|job| shelf.pages.holding(job).is_some()) {
            let job = shelf.row_of(&shelved);
            if restoration.has_lost(number, &job) || (attempted.contains(&job.id) && !point.may_rerun(&job)) {
                casualties.add(self, &job, Spot::Shelf(number, shelved.row));
            } else if let Some(held) = restoration.hold_on(number, &job) {
                first_held = first_held.into_iter().chain([held.times.soonest]).min();
            }
        }

        // Its lost jobs are about to leave it, so it need not be read for their sake.
        if let Some(soonest) = first_held {
            let mut page = self.remove_page(number).expect("the page is live");
            (page.lane, page.first) = (LaneKind::Restored, Rank::by_wall(soonest, 0));
            self.add_page(number, page);
        }
    }
}
