//! Remembers where the wall clock has stepped against the log's time, as it does in every outage.
//!
//! A timer that fires late can then be dated as if it had not, which keeps its order against a `run_at`.

use std::collections::VecDeque;

use gavel_types::{ClusterVersion, LogTime, UnixMillis};
use serde::{Deserialize, Serialize};

/// A clock that drifts makes a step for every few milliseconds that it gains or loses.
const REMEMBERED: usize = 4096;
/// At cluster version 5 the oldest is forgotten, and any time before the rest is dated at zero.
const REMEMBERED_AT_FIRST: usize = 256;
/// Wall clocks count whole milliseconds, so smaller differences than this are no steps.
const JITTER_MICROS: i64 = 1000;

/// Oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct ClockSteps(VecDeque<Step>);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Step {
    /// The time of the last entry before it, and the last serial by then.
    after: LogTime,
    last_serial: u64,
    /// Until the next step, the wall clock was at least this far ahead of the log's time.
    lead_micros: i64,
}

impl ClockSteps {
    /// For an entry that takes the log's time from `before` to `now`.
    pub(super) fn note(
        &mut self,
        before: LogTime,
        now: LogTime,
        wall: UnixMillis,
        last_serial: u64,
        version: ClusterVersion,
    ) {
        let lead = wall.0.wrapping_mul(1000).wrapping_sub(now.0).cast_signed();
        let lead_micros = match self.0.back().map(|last| lead.saturating_sub(last.lead_micros)) {
            Some(..0) => lead.saturating_sub(JITTER_MICROS),
            Some(gain) if gain <= 3 * JITTER_MICROS => return,
            _ => lead,
        };
        if version < ClusterVersion::SIXTH && self.0.len() == REMEMBERED_AT_FIRST {
            self.0.pop_front();
        } else if self.0.len() == REMEMBERED {
            self.merge_least_step();
        }
        self.0.push_back(Step { after: before, last_serial, lead_micros });
    }

    /// Joins two stretches of time where that blurs least, for their age. What earlier merges have blurred shows only
    /// in the distance to the stretches on either side, so the first and the last are left alone.
    #[cold]
    fn merge_least_step(&mut self) {
        let steps = self.0.make_contiguous();
        let blur = |&at: &usize| {
            let leads = steps[at - 2..=at + 1].iter().map(|step| step.lead_micros);
            let (least, most) = leads.fold((i64::MAX, i64::MIN), |(least, most), it| (least.min(it), most.max(it)));
            most.abs_diff(least).saturating_mul(REMEMBERED as u64) / (REMEMBERED - at) as u64
        };
        let at = (2..REMEMBERED - 1).min_by_key(blur).expect("there are many");
        steps[at - 1].lead_micros = steps[at - 1].lead_micros.min(steps[at].lead_micros);
        self.0.remove(at);
    }

    /// What the wall clock had reached by a time that has passed, and the last serial before it next stepped.
    pub(super) fn at(&self, time: LogTime) -> (UnixMillis, Option<u64>) {
        let next = self.0.partition_point(|step| step.after < time);
        let wall_micros = next.checked_sub(1).map_or(0, |last| time.0.saturating_add_signed(self.0[last].lead_micros));
        (UnixMillis(wall_micros / 1000), self.0.get(next).map(|step| step.last_serial))
    }
}
