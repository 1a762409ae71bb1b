//! Works out a schedule's ticks, from its cron expression and its time zone.
//!
//! Another build may have other rules for a zone, so nothing that applies the log may use this. The leader does, and
//! logs what it finds.

#[cfg(test)]
mod tests;

use std::iter;

use croner::{
    Cron,
    parser::{CronParser, FixedTimeRule, Seconds, Year},
};
use jiff::{Timestamp, ZonedDateTime, tz::TimeZone};

use crate::{
    MissedTicks, ScheduleSpec, UnixMillis,
    state::{Schedule, State, TickKind},
    tuning::{CLOCK_JITTER, MOST_TICKS_MADE_UP, SCHEDULE_RETRY},
};

pub struct Timetable {
    cron: Cron,
    zone: TimeZone,
    /// Every tick from the cursor up to this has been chosen to get its job, so they need not be counted again.
    chosen_through: UnixMillis,
    /// How many ticks have been counted since this was last taken.
    pub(crate) counted: usize,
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
    pub fn new(ScheduleSpec { cron, timezone, .. }: &ScheduleSpec) -> Result<Self, String> {
        // As in Vixie cron, set times run once on the days that clocks change, and intervals keep their pace.
        let parser = CronParser::builder()
            .seconds(Seconds::Optional)
            .year(Year::Disallowed)
            .fixed_time_rule(FixedTimeRule::NoWildcard);
        let cron = parser.build().parse(cron).map_err(|why| {
            format!("cron must be five fields, like \"30 2 * * MON\", or six with seconds first, and {cron:?} is not ({why})")
        })?;
        let zone = TimeZone::get(timezone).ok().filter(|zone| !zone.is_unknown()).ok_or_else(|| {
            format!("timezone must be a name from the IANA database, like \"Europe/London\", and {timezone:?} is not")
        })?;
        Ok(Self { cron, zone, chosen_through: UnixMillis(0), counted: 0 })
    }

    /// Ticks are on whole seconds, so this rounds down to one.
    fn local(&self, time: UnixMillis) -> Option<ZonedDateTime> {
        let time = Timestamp::from_second((time.0 / 1000).try_into().ok()?).ok()?;
        Some(time.to_zoned_datetime(self.zone.clone()))
    }

    pub fn first_after(&self, time: UnixMillis) -> Option<UnixMillis> {
        instant(&self.cron.find_next_occurrence(&self.local(time)?, false).ok()?)
    }

    /// The ticks up to this time, latest first.
    fn back_from(&self, time: UnixMillis) -> impl Iterator<Item = UnixMillis> {
        let last = self.local(time).and_then(|time| self.cron.find_previous_occurrence(&time, true).ok());
        iter::successors(last, |later| self.cron.find_previous_occurrence(later, false).ok())
            .map_while(|it| instant(&it))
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
        let Some(next) = self.next_tick(schedule) else { return Need::Nothing };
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

fn instant(time: &ZonedDateTime) -> Option<UnixMillis> {
    time.timestamp().as_millisecond().try_into().ok().map(UnixMillis)
}
