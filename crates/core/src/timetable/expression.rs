//! The instants of one cron expression in one time zone.
//!
//! As in Vixie cron, set times run once on the days that clocks change, and intervals keep their pace.

use std::{iter, time::Duration};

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
        } else if let Some(skipped) = self.gap_ahead(time) {
            let end_of_gap = |skipped| Some(self.zone.to_datetime(self.instant_of(skipped)?));
            self.instant_of(
                self.leap_gaps(skipped, |&it| self.cron.find_next_occurrence(&end_of_gap(it)?, true).ok())?,
            )?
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
        } else if let Some(skipped) = self.gap_behind(time) {
            let before_gap = |skipped| Some(self.zone.to_datetime(self.instant_of(skipped)? - Duration::from_secs(1)));
            let local =
                self.leap_gaps(skipped, |&it| self.cron.find_previous_occurrence(&before_gap(it)?, true).ok())?;
            self.zone.to_ambiguous_timestamp(local).later().ok()?
        } else {
            self.cron.find_previous_occurrence(&time.to_zoned_datetime(self.zone.clone()), true).ok()?.timestamp()
        })
    }

    /// The next match, if the clocks skip it.
    fn gap_ahead(&self, time: Timestamp) -> Option<DateTime> {
        self.cron.find_next_occurrence(&self.passed_local(time), false).ok().filter(|&local| self.is_skipped(local))
    }

    fn gap_behind(&self, time: Timestamp) -> Option<DateTime> {
        self.cron
            .find_previous_occurrence(&self.furthest_local(time), true)
            .ok()
            .filter(|&local| self.is_skipped(local))
    }

    /// The first match that the clocks do not skip. The library would try each second of each gap, up to the year 5000.
    fn leap_gaps(&self, skipped: DateTime, leap: impl Fn(&DateTime) -> Option<DateTime>) -> Option<DateTime> {
        iter::successors(Some(skipped), leap).take(MOST_GAPS).find(|&local| !self.is_skipped(local))
    }

    /// No local time up to this will come again, even if the clocks are about to go back.
    fn passed_local(&self, time: Timestamp) -> DateTime {
        let local = self.zone.to_datetime(time);
        match self.zone.to_ambiguous_timestamp(local).offset() {
            AmbiguousOffset::Fold { after, .. } => after.to_datetime(time),
            _ => local,
        }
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

/// Refuses an expression whose days other crons read otherwise. It is for new ones only: stored ones keep their meaning.
///
/// With both fields of days restricted, a day matches if it is in either. Vixie cron wants both if one begins with `*`.
pub fn check_days_are_unambiguous(cron: &str) -> Result<(), String> {
    let fields = Vec::from_iter(cron.split_whitespace().map(|field| field.replace('?', "*")));
    let [.., _minute, _hour, of_month, _month, of_week] = &fields[..] else { return Ok(()) };
    let days = [of_month.as_str(), of_week];
    let is_ambiguous = days.iter().any(|field| field.contains('*'))
        && !days.contains(&"*")
        && days != ["*/1"; 2]
        && !of_week.starts_with('+');
    if !is_ambiguous {
        return Ok(());
    }
    Err(format!(
        "cron {cron:?} restricts both fields of days, one with a `*`, which crons read in different ways; for every day \
         write a bare `*`, for days that are in both put `+` before the day of the week, and for days that are in either \
         write a range such as `1-31/2`"
    ))
}

/// Ticks are on whole seconds, so this rounds down to one.
fn whole_second(time: UnixMillis) -> Option<Timestamp> {
    Timestamp::from_second((time.0 / 1000).try_into().ok()?).ok()
}

fn millis(time: Timestamp) -> Option<UnixMillis> {
    time.as_millisecond().try_into().ok().map(UnixMillis)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_starred_step_in_the_days_is_ambiguous_only_beside_a_restriction() {
        for days in ["*/1 * MON", "*/2 * 1-5", "1 * */2", "*/2 * */1", "1,*/10 * MON", "L * */1"] {
            for time in ["0 9", "0 0 9"] {
                assert!(check_days_are_unambiguous(&format!("{time} {days}")).is_err(), "{time} {days}");
            }
        }
        for days in ["* * MON", "*/2 * *", "? */2 */2", "1 */2 MON", "1-31/2 * MON", "*/2 * +MON", "*/1 * */1"] {
            assert_eq!(check_days_are_unambiguous(&format!("*/5 */2 {days}")), Ok(()));
        }
        assert_eq!(check_days_are_unambiguous("@weekly"), Ok(()));
    }

    #[test]
    fn the_expressions_that_a_refusal_advises_mean_what_it_says() {
        // The 3rd is a Monday, and so is the 17th.
        let from = millis("2030-06-03T12:00:00Z".parse().unwrap()).unwrap();
        for (cron, next) in [("0 0 */2 * +MON", "2030-06-17T00:00:00Z"), ("0 0 1-31/2 * MON", "2030-06-05T00:00:00Z")] {
            assert_eq!(Expression::new(cron, "UTC").unwrap().first_after(from), millis(next.parse().unwrap()));
        }
    }

    #[test]
    fn leaping_over_gaps_finds_the_ticks_that_stepping_through_them_does() {
        for cron in ["* 1 * * *", "*/20 1 25-31 3,10 +SUN", "* * 1 24-31 3 +SUN"] {
            let it = Expression::new(cron, "Europe/London").unwrap();
            for midnight in ["2030-03-31T00:00:00Z", "2030-10-27T00:00:00Z"] {
                for seconds in (0..8).flat_map(|half_hours| [1800 * half_hours - 1, 1800 * half_hours]) {
                    let time = midnight.parse::<Timestamp>().unwrap() + jiff::SignedDuration::from_secs(seconds);
                    let (from, zoned) = (millis(time).unwrap(), time.to_zoned_datetime(it.zone.clone()));
                    let stepped =
                        [it.cron.find_next_occurrence(&zoned, false), it.cron.find_previous_occurrence(&zoned, true)];
                    let stepped = stepped.map(|tick| millis(tick.unwrap().timestamp()));
                    assert_eq!([it.first_after(from), it.last_through(from)], stepped, "{cron} at {time}");
                }
            }
        }
    }
}
