//! Works out a schedule's ticks, from its cron expression and its time zone.
//!
//! Another build may have other rules for a zone, so nothing that applies the log may use this. The leader does, and
//! logs what it finds.

mod expression;
#[cfg(test)]
mod tests;

use std::{iter, time::Duration};

use expression::Expression;
pub use expression::check_days_are_unambiguous;

use crate::{
    MissedTicks, ScheduleSpec, UnixMillis,
    state::{Schedule, State, TickKind},
    tuning::{CLOCK_JITTER, MOST_TICKS_MADE_UP, SCHEDULE_RETRY},
};

const NEVER: UnixMillis = UnixMillis(u64::MAX);

#[derive(Default)]
pub struct Timetable {
    /// Oldest first. The last never ends.
    periods: Vec<Period>,
    /// Every tick from the cursor up to this has been chosen to get its job, so they need not be counted again.
    chosen_through: UnixMillis,
    /// How many ticks have been counted since this was last taken.
    pub(crate) counted: usize,
}

/// The time between two edits of a schedule.
struct Period {
    after: UnixMillis,
    through: UnixMillis,
    expression: Expression,
}

/// The cluster's time, as the leader sees it.
#[derive(Clone, Copy)]
pub(crate) struct Moment {
    pub(crate) now: UnixMillis,
    /// Where the clock landed when it last leapt forward while the cluster was running and open.
    pub(crate) leapt_to: UnixMillis,
}

/// What a schedule needs next.
#[derive(Debug, PartialEq)]
pub(crate) enum Need {
    Tick(UnixMillis, TickKind),
    Wait(UnixMillis),
    Nothing,
}

impl Timetable {
    /// An error names the field that is wrong.
    pub fn new(spec: &ScheduleSpec) -> Result<Self, String> {
        let mut timetable = Self::default();
        timetable.add_period(&spec.cron, &spec.timezone, NEVER)?;
        Ok(timetable)
    }

    /// Likewise, with the earlier expressions that may still have ticks.
    pub fn of(Schedule { earlier, spec, .. }: &Schedule) -> Result<Self, String> {
        let mut timetable = Self::default();
        earlier.iter().try_for_each(|times| timetable.add_period(&times.cron, &times.timezone, times.through))?;
        timetable.add_period(&spec.cron, &spec.timezone, NEVER)?;
        Ok(timetable)
    }

    fn add_period(&mut self, cron: &str, timezone: &str, through: UnixMillis) -> Result<(), String> {
        let after = self.periods.last().map_or(UnixMillis(0), |period| period.through);
        self.periods.push(Period { after, through, expression: Expression::new(cron, timezone)? });
        Ok(())
    }

    pub fn first_after(&self, time: UnixMillis) -> Option<UnixMillis> {
        let mut periods = self.periods.iter().filter(|period| time < period.through);
        periods.find_map(|it| it.expression.first_after(time.max(it.after)).filter(|&tick| tick <= it.through))
    }

    fn last_through(&self, time: UnixMillis) -> Option<UnixMillis> {
        let mut periods = self.periods.iter().rev().filter(|period| time > period.after);
        periods.find_map(|it| it.expression.last_through(time.min(it.through)).filter(|&tick| tick > it.after))
    }

    /// The ticks up to this time, latest first.
    fn back_from(&self, time: UnixMillis) -> impl Iterator<Item = UnixMillis> {
        iter::successors(self.last_through(time), |later| {
            self.last_through(later.saturating_sub(Duration::from_secs(1)))
        })
    }

    /// The first tick after the schedule's cursor that has had no job.
    pub fn next_tick(&self, schedule: &Schedule) -> Option<UnixMillis> {
        let mut tick = self.first_after(schedule.cursor)?;
        while let Some(end) = schedule.done_through(tick) {
            tick = self.first_after(end)?;
        }
        Some(tick)
    }

    pub(crate) fn need(&mut self, schedule: &Schedule, state: &State, Moment { now, leapt_to }: Moment) -> Need {
        if schedule.cursor > now + CLOCK_JITTER {
            self.chosen_through = UnixMillis(0);
            return Need::Tick(now, TickKind::Rewind);
        }
        let next = self.next_tick(schedule);
        if let Some(times) = schedule.earlier.last() {
            // An edit that was made under a fast clock holds at once when that comes back.
            let edited = if times.through > now + CLOCK_JITTER { now } else { times.through };
            if next.is_none_or(|next| next > edited) {
                return if edited > now { Need::Wait(edited) } else { Need::Tick(edited, TickKind::PassEdits) };
            }
        }
        let Some(next) = next else { return Need::Nothing };
        if next > now {
            return Need::Wait(next);
        }

        let missed_through = now.saturating_sub(schedule.spec.missed_after);
        if let Some(lost_through) = state.ticks_lost_through().filter(|&through| next <= through) {
            // A clock that has been back before the restore, and leaps on again, has passed over nothing that ran.
            if next <= leapt_to.min(missed_through) && next > self.chosen_through {
                return self.make_up(schedule, next, lost_through.min(missed_through), 1);
            }
            return self.make_up(schedule, next, lost_through.min(now), MOST_TICKS_MADE_UP);
        }
        if state.is_closed() {
            return Need::Wait(now + SCHEDULE_RETRY);
        }
        if next > missed_through {
            return Need::Tick(next, TickKind::Next);
        }
        let most = match schedule.spec.missed {
            MissedTicks::Skip => 0,
            // No time has passed in a leap, and the clock may well come back.
            MissedTicks::All if next > leapt_to => MOST_TICKS_MADE_UP,
            MissedTicks::All | MissedTicks::Latest => 1,
        };
        self.make_up(schedule, next, missed_through, most)
    }

    /// Begins on the last so many of the ticks from `next` up to `through`.
    fn make_up(&mut self, schedule: &Schedule, next: UnixMillis, through: UnixMillis, most: usize) -> Need {
        if next <= self.chosen_through && most > 1 {
            return Need::Tick(next, TickKind::Next);
        }
        let is_owed =
            |&tick: &UnixMillis| tick >= next && tick > schedule.since && schedule.done_through(tick).is_none();
        let Some((count, first)) = (1..).zip(self.back_from(through).take_while(is_owed).take(most)).last() else {
            return Need::Tick(through, TickKind::Skip);
        };
        self.counted += count;
        if first > next {
            return Need::Tick(first, TickKind::AfterSkipping);
        }
        self.chosen_through = through;
        Need::Tick(next, TickKind::Next)
    }
}
