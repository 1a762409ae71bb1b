//! A concurrency key's *line*: the jobs that have yet to take the key, in the order in which they are due.
//!
//! A job has its place from the moment that it is saved. So the order does not depend on when a timer fires, when a page
//! of the shelf is read, or when a transaction is applied. The log's time and the wall clock drift apart, so a line has a
//! *strand* for each, and only the strands' first jobs are compared.

use std::ops::Range;

use gavel_types::{ClusterVersion, LogTime, PageNumber, UnixMillis};
use serde::{Deserialize, Serialize};

use super::{Due, Job, Phase};
use crate::{
    State,
    collections::{Rank, Slot},
    restoration::NEVER,
};

/// A place's time has this many bits, which is 2,283 years of the log's microseconds.
const TIME_BITS: u32 = 56;
const LAST_TIME: u64 = (1 << TIME_BITS) - 1;

#[derive(Clone, Copy)]
enum Strand {
    /// Jobs with a delay, or with none.
    Log,
    /// Jobs whose `run_at` was still to come when they were saved.
    Wall,
    /// A backup's delayed jobs, by the soonest that each can be due on the wall clock, until they have timers again.
    Restored,
}

/// A job's place among all that wait for keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Place {
    line: u64,
    /// The strand, and below it the time at which the job is due.
    position: u64,
    serial: u64,
}

/// When a job fell due by the log's time, in terms that a `run_at` can be compared with.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct FellDue {
    pub(super) wall: UnixMillis,
    /// A job that was saved after this one is behind, even if the wall clock has stepped back.
    pub(super) last_serial: u64,
}

/// What a line needs to know of one of its jobs. A page of the shelf keeps this for its first job in each strand.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Member {
    pub(super) place: Place,
    pub(super) limit: u32,
    /// Set once it waits for no time.
    pub(super) fell_due: Option<FellDue>,
}

#[derive(Clone, Copy)]
pub(super) enum Location {
    Memory(Slot),
    Shelf(PageNumber),
}

/// The first job of a line, among those that are due.
pub(super) struct First {
    pub(super) member: Member,
    pub(super) location: Location,
    /// It goes by the wall clock, and is ahead of a job that does not. Its timer must not be waited for, since a clock
    /// that steps back would put that off, and the other job with it.
    pub(super) is_urgent: bool,
}

impl Place {
    fn new(line: u64, strand: Strand, time: u64, serial: u64) -> Self {
        Self { line, position: (strand as u64) << TIME_BITS | time.min(LAST_TIME), serial }
    }

    fn all_of(line: u64, strand: Strand) -> Range<Self> {
        Self::new(line, strand, 0, 0)..Self::new(line, strand, LAST_TIME, u64::MAX)
    }

    fn time(self) -> u64 {
        self.position & LAST_TIME
    }

    /// It is the same for all places in one strand of one line.
    pub(super) fn strand_id(self) -> (u64, u64) {
        (self.line, self.position >> TIME_BITS)
    }

    pub(super) fn due(self) -> Due {
        if self.position >> TIME_BITS == Strand::Log as u64 {
            Due::Log(LogTime(self.time()))
        } else {
            Due::Wall(UnixMillis(self.time()))
        }
    }

    pub(super) fn restored(self, soonest: UnixMillis) -> Self {
        Self::new(self.line, Strand::Restored, soonest.0, self.serial)
    }

    /// It only decides which jobs share a page, so the line's and the serial's high bits can be left out.
    pub(super) fn rank(self) -> Rank {
        Rank::in_group(self.line << 34 | self.position >> 24, self.position << 40 | self.serial & ((1 << 40) - 1))
    }
}

impl Job {
    /// The time that it goes by in place of a delay.
    pub(super) fn future_run_at(&self) -> Option<UnixMillis> {
        self.view().run_at().filter(|&at| at > self.saved.at)
    }

    /// For a job that has yet to take its key.
    pub(super) fn place_in(&self, line: u64) -> Place {
        let (strand, time) = match self.phase {
            Phase::Blocked(place, _) => return place,
            Phase::Delayed { until: NEVER } => (Strand::Restored, 0),
            Phase::Delayed { until } => (Strand::Log, until.0),
            Phase::Scheduled { at } => (Strand::Wall, at.0),
            Phase::Held { until, .. } => self.future_run_at().map_or((Strand::Log, until.0), |at| (Strand::Wall, at.0)),
            Phase::Ready | Phase::Offered { .. } | Phase::Running(_) => unreachable!("it holds its key"),
        };
        Place::new(line, strand, time, self.serial)
    }

    /// The phase of a job that was due when it was saved, at this time.
    pub(super) fn blocked_since_saved(&self, line: u64, saved: LogTime) -> Phase {
        Phase::Blocked(Place::new(line, Strand::Log, saved.0, self.serial), self.due_when_saved())
    }

    fn due_when_saved(&self) -> FellDue {
        FellDue { wall: self.saved.at, last_serial: self.serial }
    }

    pub(super) fn was_due_when_saved(&self) -> bool {
        self.view().delay.is_zero() && self.future_run_at().is_none()
    }

    pub(super) fn as_member(&self, place: Place) -> Member {
        let fell_due = match self.phase {
            Phase::Blocked(_, fell_due) => Some(fell_due),
            Phase::Held { .. } if self.was_due_when_saved() => Some(self.due_when_saved()),
            _ => None,
        };
        Member { place, limit: self.view().concurrency().expect("only a job with a key is in a line").1, fell_due }
    }
}

impl State {
    /// For a place whose time has come.
    pub(super) fn fell_due(&self, place: Place) -> FellDue {
        let (wall, last_serial) = match place.due() {
            Due::Log(due) => self.head.clock_steps.at(due),
            Due::Wall(at) => (at, None),
        };
        FellDue { wall, last_serial: last_serial.unwrap_or(self.operations()) }
    }

    fn first_of_strand(&self, line: u64, strand: Strand) -> Option<First> {
        let places = Place::all_of(line, strand);
        let shelved = self.jobs.shelf.first_among(places.clone()).map(|(member, page)| (member, Location::Shelf(page)));
        let in_memory = self.jobs.concurrency.in_line.range(places).next();
        let in_memory =
            in_memory.map(|(&place, &slot)| (self.jobs.rows[slot].as_member(place), Location::Memory(slot)));
        let (member, location) = shelved.into_iter().chain(in_memory).min_by_key(|(member, _)| member.place)?;
        Some(First { member, location, is_urgent: false })
    }

    fn place_as_held(&self, slot: Slot) -> Option<Place> {
        let job = &self.jobs.rows[slot];
        let due = self.due_after_reopening(job.serial)?;
        Some(Place::new(self.jobs.concurrency.line_of(job.awaited_key()?), Strand::Restored, due.0, job.serial))
    }

    /// Does nothing unless a restore holds the job, and it has yet to take its key.
    pub(crate) fn enter_line_as_held(&mut self, slot: Slot) {
        let place = self.place_as_held(slot);
        self.jobs.concurrency.held_in_line.extend(place);
    }

    pub(crate) fn leave_line_as_held(&mut self, slot: Slot) {
        if let Some(place) = self.place_as_held(slot) {
            self.jobs.concurrency.held_in_line.remove(&place);
        }
    }

    /// Whether a closed cluster holds a job that fell due before this one, which is otherwise the first of its line.
    pub(super) fn waits_for_reopening(&mut self, first: Member) -> bool {
        // Cluster version 5 lets it overtake.
        if !self.is_closed() || self.versions().current < ClusterVersion::SIXTH {
            return false;
        }
        let (line, due) = (first.place.line, first.fell_due.unwrap_or_else(|| self.fell_due(first.place)).wall);
        let ahead = Place::new(line, Strand::Restored, 0, 0)..Place::new(line, Strand::Restored, due.0, u64::MAX);
        if self.jobs.concurrency.held_in_line.range(ahead.clone()).next().is_some() {
            return true;
        }
        let Some((_, page)) = self.jobs.shelf.first_among(ahead) else { return false };
        self.jobs.shelf.want_for_line(page, false);
        true
    }

    /// Whether this shelved job could take its key now, and a job in memory is behind it.
    pub(super) fn holds_up_its_line(&self, member: &Member) -> bool {
        let line = member.place.line;
        let places = Place::all_of(line, Strand::Log).start..Place::all_of(line, Strand::Restored).end;
        let in_memory = self.jobs.concurrency.in_line.range(places).next();
        let key = in_memory.and_then(|(_, &slot)| self.jobs.rows[slot].awaited_key());
        key.is_some_and(|key| self.jobs.concurrency.has_room(key, member.limit))
            && self.first_in_line(line).is_some_and(|first| first.member.place == member.place)
    }

    pub(super) fn first_in_line(&self, line: u64) -> Option<First> {
        let by_log = self.first_of_strand(line, Strand::Log).filter(|first| first.member.place.time() <= self.time().0);
        let is_reopened = self.restoration().is_some() && !self.is_closed();
        let restored = if is_reopened { self.first_of_strand(line, Strand::Restored) } else { None };
        let by_wall = self.first_of_strand(line, Strand::Wall).into_iter().chain(restored);
        let Some(by_wall) = by_wall.min_by_key(|first| (first.member.place.time(), first.member.place.serial)) else {
            return by_log;
        };

        let Member { place, fell_due, .. } = by_wall.member;
        let Some(by_log) = by_log else {
            return (fell_due.is_some() || place.time() <= self.wall().0).then_some(by_wall);
        };
        let then = by_log.member.fell_due.unwrap_or_else(|| self.fell_due(by_log.member.place));
        let was_due_then = place.time() <= then.wall.0 && place.serial <= then.last_serial;
        Some(if was_due_then { First { is_urgent: true, ..by_wall } } else { by_log })
    }
}
