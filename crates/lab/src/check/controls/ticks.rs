//! Each tick of a schedule has one job, which does not start before it.

use std::collections::{BTreeMap, BTreeSet};

use super::{Checker, Promise};
use crate::{
    clock::{MILLISECOND, Micros, SECOND},
    history::controls::TickAttempt,
};

/// Ticks go by the cluster's clock, which is a median of estimates, and may be this far from the lab's.
const CLOCK_ERROR: Micros = 50 * MILLISECOND;

impl Checker<'_> {
    pub(super) fn check_ticks(&mut self) {
        for (name, schedule) in &self.history.schedules {
            let (mut jobs, mut attempts) = (BTreeMap::new(), BTreeSet::new());
            let may_tick = schedule.may_tick.start - CLOCK_ERROR..schedule.may_tick.end.saturating_add(CLOCK_ERROR);
            for TickAttempt { key, tick, number, started } in &schedule.attempts {
                let detail = if *jobs.entry(*tick).or_insert(key) != key || !attempts.insert((tick, number)) {
                    "it is a second job for its tick"
                } else if started + CLOCK_ERROR < *tick {
                    "it started before its tick"
                } else if !may_tick.contains(tick) {
                    "its schedule did not exist at that time"
                } else {
                    continue;
                };
                self.tally.violate(Promise::OneJobForEachTick, key, detail);
            }
            self.counts.ticks += jobs.len();

            let first = ((schedule.must_tick.start + CLOCK_ERROR) / SECOND + 1) * SECOND;
            let owed = (first..schedule.must_tick.end).step_by(SECOND as usize);
            for tick in owed.filter(|tick| !jobs.contains_key(tick)) {
                let detail = format!("no job ran for its tick at the Unix time {}", tick / SECOND);
                self.tally.violate(Promise::OneJobForEachTick, name, detail);
            }
        }
    }
}
