//! The leader's watch on the schedules: it proposes each tick when its time comes.
//!
//! A schedule has one tick on its way through the log at a time, and is looked at again when that has been applied.
//! Nothing here outlives the epoch: a new leader starts from the schedules' rows.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

use super::Applier;
use crate::{
    Epoch, LogTime, Name, Timetable, UnixMillis,
    mail::ApplierToReplica,
    state::{Directive, Schedule, State},
    timetable::{Moment, Need},
    tuning::{CLOCK_JITTER, CLOCK_LEAP, SCHEDULE_RETRY, TICKING_PAUSE, TICKS_IN_FLIGHT, TICKS_PER_STEP},
};

pub(crate) struct Ticker {
    epoch: Epoch,
    /// The log's time at one moment of the monotonic clock.
    origin: (LogTime, Duration),
    /// When to look at each schedule that has no tick in flight, by the cluster's time. Each is in both or in neither.
    agenda: BTreeSet<(UnixMillis, Name)>,
    looks: BTreeMap<Name, UnixMillis>,
    in_flight: BTreeSet<Name>,
    /// With the number and the revision of the schedule that each was made for, and how many earlier expressions it had.
    timetables: BTreeMap<Name, ((u64, u64, usize), Timetable)>,
    /// The times of the last entry seen, once there has been one of this epoch while there were schedules.
    last_entry: Option<(LogTime, UnixMillis)>,
    /// The latest time since every schedule was last put on the agenda.
    latest: UnixMillis,
    leapt_to: UnixMillis,
    was_closed: bool,
    /// By the monotonic clock.
    paused_until: Duration,
    pub(super) due_at: Option<Duration>,
}

impl Applier {
    pub(super) fn propose_ticks(&mut self, now: Duration) {
        let Some(ticker) = &mut self.ticker else { return };
        if self.are_disks_full {
            ticker.due_at = None;
            return;
        }
        let ticks = ticker.take_due(&self.state, now);
        if !ticks.is_empty() {
            self.to_replica.push(ApplierToReplica::Directives(ticker.epoch, ticks));
        }
    }
}

impl Ticker {
    pub(crate) fn new(epoch: Epoch, origin: (LogTime, Duration)) -> Self {
        Self {
            epoch,
            origin,
            agenda: BTreeSet::new(),
            looks: BTreeMap::new(),
            in_flight: BTreeSet::new(),
            timetables: BTreeMap::new(),
            last_entry: None,
            latest: UnixMillis(0),
            leapt_to: UnixMillis(0),
            was_closed: false,
            paused_until: Duration::ZERO,
            due_at: None,
        }
    }

    pub(crate) fn note_change(&mut self, name: &Name, state: &State) {
        self.in_flight.remove(name);
        match state.schedule(name) {
            Ok(Schedule { refusal: Some(_), .. }) => self.plan_look(name, Some(state.wall() + SCHEDULE_RETRY)),
            Ok(_) => self.plan_look(name, Some(state.wall())),
            Err(_) => {
                self.plan_look(name, None);
                self.timetables.remove(name);
            }
        }
    }

    fn plan_look(&mut self, name: &Name, at: Option<UnixMillis>) {
        if let Some(planned) = self.looks.remove(name) {
            self.agenda.remove(&(planned, name.clone()));
        }
        if let Some(at) = at {
            self.looks.insert(name.clone(), at);
            self.agenda.insert((at, name.clone()));
        }
    }

    /// The ticks that are due. `monotonic` is this machine's time.
    pub(crate) fn take_due(&mut self, state: &State, monotonic: Duration) -> Vec<Directive> {
        self.due_at = None;
        // Before this leader's first batch, the state's time is from before any outage.
        if state.schedule_count() == 0 || state.reigns().last().is_none_or(|reign| reign.epoch != self.epoch) {
            return Vec::new();
        }
        let log_time = self.origin.0 + monotonic.saturating_sub(self.origin.1);
        let now = state.wall() + log_time.since(state.time());
        self.follow_clock(state, now);

        let mut ticks = Vec::new();
        let mut work = 0;
        while monotonic >= self.paused_until
            && let Some((_, name)) = self.next_look().filter(|(at, _)| *at <= now).cloned()
        {
            work += self.look_at(&name, state, now, &mut ticks);
            if work >= TICKS_PER_STEP {
                self.paused_until = monotonic + TICKING_PAUSE * (work / TICKS_PER_STEP) as u32;
            }
        }
        self.due_at = self.next_look().map(|(at, _)| self.paused_until.max(monotonic + at.since(now)));
        ticks
    }

    fn next_look(&self) -> Option<&(UnixMillis, Name)> {
        self.agenda.first().filter(|_| self.in_flight.len() < TICKS_IN_FLIGHT)
    }

    /// Looks at every schedule at first, and again if the clock steps back, since all their plans are then too late.
    fn follow_clock(&mut self, state: &State, now: UnixMillis) {
        let last_entry = self.last_entry.replace((state.time(), state.wall()));
        if last_entry.is_none() || now + CLOCK_JITTER < self.latest {
            self.latest = now;
            self.leapt_to = UnixMillis(0);
            for Schedule { name, .. } in state.schedules_from(Name::default()) {
                if !self.in_flight.contains(name) {
                    self.plan_look(name, Some(UnixMillis(0)));
                }
            }
        }
        self.latest = self.latest.max(now);
        if last_entry.is_some_and(|(time, wall)| state.wall() > wall + state.time().since(time) + CLOCK_LEAP) {
            self.leapt_to = state.wall();
        }
        // Reopening checks the time, so a leap until then was to the right one, and the ticks in it are real.
        if mem::replace(&mut self.was_closed, state.is_closed()) {
            self.leapt_to = UnixMillis(0);
        }
    }

    /// Returns how many ticks it has worked out.
    fn look_at(&mut self, name: &Name, state: &State, now: UnixMillis, ticks: &mut Vec<Directive>) -> usize {
        self.plan_look(name, None);
        let moment = Moment { now, leapt_to: self.leapt_to };
        let Ok(schedule) = state.schedule(name) else { return 1 };
        let Some(timetable) = self.timetable(schedule) else { return 1 };

        let need = timetable.need(schedule, state, moment);
        let counted = mem::take(&mut timetable.counted);
        match need {
            Need::Tick(instant, kind) => {
                self.in_flight.insert(name.clone());
                ticks.push(Directive::Tick(Box::new(schedule.tick(instant, kind))));
            }
            Need::Wait(until) => self.plan_look(name, Some(until)),
            Need::Nothing => {}
        }
        1 + counted
    }

    fn timetable(&mut self, schedule: &Schedule) -> Option<&mut Timetable> {
        let Schedule { name, number, revision, earlier, .. } = schedule;
        let version = (*number, *revision, earlier.len());
        if self.timetables.get(name).is_none_or(|(made_for, _)| *made_for != version) {
            // A newer replica may have accepted a zone that this build does not know.
            let complain =
                |why: &String| tracing::error!(%name, "a schedule makes no jobs while this build leads: {why}");
            self.timetables.insert(name.clone(), (version, Timetable::of(schedule).inspect_err(complain).ok()?));
        }
        self.timetables.get_mut(name).map(|(_, timetable)| timetable)
    }
}
