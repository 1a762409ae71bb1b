//! The instants of one cron expression in one time zone.
//!
//! As in Vixie cron, set times run once on the days that clocks change, and intervals keep their pace.

use std::iter;

use croner::{
    Cron,
    parser::{CronParser, FixedTimeRule, Seconds, Year},
};
use jiff::{
    Timestamp,
    civil::DateTime,
    tz::{AmbiguousOffset, TimeZone},
};

use crate::UnixMillis;

/// A zone has about one a year, and every kind of calendar year comes round within 40. So an expression that has matched
/// in this many in a row, and nowhere else, never will.
const MOST_GAPS: usize = 100;

pub(super) struct Expression {
    cron: Cron,
    zone: TimeZone,
    /// There is no `*` in its time of day. The library then only finds local times, since it would take a range with a
    /// step for an interval, and give a skipped time to the day on which the gap ends.
    has_set_times: bool,
}

impl Expression {
    /// An error names the field that is wrong.
    pub(super) fn new(cron: &str, timezone: &str) -> Result<Self, String> {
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
        let time_of_day = [&cron.pattern.seconds, &cron.pattern.minutes, &cron.pattern.hours];
        Ok(Self { has_set_times: time_of_day.iter().all(|field| !field.from_wildcard), cron, zone })
    }

    pub(super) fn first_after(&self, time: UnixMillis) -> Option<UnixMillis> {
        let time = whole_second(time)?;
        millis(if self.has_set_times {
            let next = |local: &DateTime| self.cron.find_next_occurrence(local, false).ok();
            let locals = iter::successors(next(&self.zone.to_datetime(time)), next);
            locals.map_while(|local| self.instant_of(local)).find(|&tick| tick > time)?
        } else if self.has_no_local_time_after(time) {
            return None;
        } else {
            self.cron.find_next_occurrence(&time.to_zoned_datetime(self.zone.clone()), false).ok()?.timestamp()
        })
    }

    pub(super) fn last_through(&self, time: UnixMillis) -> Option<UnixMillis> {
        let time = whole_second(time)?;
        millis(if self.has_set_times {
            let last = self.cron.find_previous_occurrence(&self.furthest_local(time), true).ok();
            let locals = iter::successors(last, |local| self.cron.find_previous_occurrence(local, false).ok());
            locals.map_while(|local| self.instant_of(local)).find(|&tick| tick <= time)?
        } else {
            self.cron.find_previous_occurrence(&time.to_zoned_datetime(self.zone.clone()), true).ok()?.timestamp()
        })
    }

    /// Whether the clocks skip whatever it matches. The library would try each second of each gap, up to the year 5000.
    fn has_no_local_time_after(&self, time: Timestamp) -> bool {
        let next = self.cron.find_next_occurrence(&self.zone.to_datetime(time), false).ok();
        let first_from = |time| self.cron.find_next_occurrence(&self.zone.to_datetime(time), true).ok();
        let locals = iter::successors(next, |&skipped| first_from(self.instant_of(skipped)?));
        locals.take(MOST_GAPS).all(|local| self.is_skipped(local))
    }

    fn is_skipped(&self, local: DateTime) -> bool {
        matches!(self.zone.to_ambiguous_timestamp(local).offset(), AmbiguousOffset::Gap { .. })
    }

    /// No local time after this has been reached, even if the clocks have just gone back.
    fn furthest_local(&self, time: Timestamp) -> DateTime {
        let local = self.zone.to_datetime(time);
        match self.zone.to_ambiguous_timestamp(local).offset() {
            AmbiguousOffset::Fold { before, .. } => before.to_datetime(time),
            _ => local,
        }
    }

    /// When the clocks first reach or pass a local time.
    fn instant_of(&self, local: DateTime) -> Option<Timestamp> {
        let found = self.zone.to_ambiguous_timestamp(local);
        let earlier = found.earlier().ok()?;
        match found.offset() {
            AmbiguousOffset::Gap { .. } => Some(self.zone.following(earlier).next()?.timestamp()),
            _ => Some(earlier),
        }
    }
}

/// Ticks are on whole seconds, so this rounds down to one.
fn whole_second(time: UnixMillis) -> Option<Timestamp> {
    Timestamp::from_second((time.0 / 1000).try_into().ok()?).ok()
}

fn millis(time: Timestamp) -> Option<UnixMillis> {
    time.as_millisecond().try_into().ok().map(UnixMillis)
}
