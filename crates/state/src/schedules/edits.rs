//! An edit of a schedule's times holds from its own moment on. The ticks until then are the earlier expression's, which
//! is kept until the cursor has passed the edit.

use std::collections::BTreeMap;

use gavel_types::{Code, Name, Refusal, UnixMillis};
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use super::{Schedule, Schedules};
use crate::limits;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EarlierTimes {
    pub cron: SmolStr,
    pub timezone: Name,
    /// When they were replaced.
    pub through: UnixMillis,
}

/// What a snapshot holds, by the schedules' names.
pub(crate) type EditRows = BTreeMap<Name, Vec<EarlierTimes>>;

impl Schedules {
    pub(crate) fn edit_rows(&self) -> EditRows {
        let edited = self.by_name.values().filter(|schedule| !schedule.earlier.is_empty());
        edited.map(|schedule| (schedule.name.clone(), schedule.earlier.clone())).collect()
    }

    pub(crate) fn restore_edits(&mut self, rows: EditRows) {
        for (name, earlier) in rows {
            self.by_name.get_mut(&name).expect("the rows are of one snapshot").earlier = earlier;
        }
    }
}

impl Schedule {
    /// Comes before a change to its expression or its zone.
    pub(super) fn end_times(&mut self, now: UnixMillis) -> Result<(), Refusal> {
        let began = self.earlier.last().map_or(self.cursor, |times| times.through);
        // Ticks are on whole seconds.
        if now.0 / 1000 <= began.0 / 1000 {
            if self.earlier.is_empty() {
                self.begin_afresh(now);
            }
        } else if self.earlier.len() < limits::EARLIER_EXPRESSIONS {
            let (cron, timezone) = (self.spec.cron.clone(), self.spec.timezone.clone());
            self.earlier.push(EarlierTimes { cron, timezone, through: now });
        } else {
            let detail = format!(
                "this schedule's times have changed {} times since a tick that still waits; let it catch up first, or \
                 delete it to drop those ticks",
                limits::EARLIER_EXPRESSIONS
            );
            return Err(Refusal::new(Code::Overloaded, detail));
        }
        Ok(())
    }

    /// No tick until this time is due.
    pub(super) fn begin_afresh(&mut self, time: UnixMillis) {
        self.earlier.clear();
        (self.since, self.cursor) = (time, time);
    }

    pub(super) fn move_cursor(&mut self, to: UnixMillis) {
        self.cursor = to;
        let passed = self.earlier.partition_point(|times| times.through <= to);
        self.since = self.earlier.drain(..passed).next_back().map_or(self.since, |times| times.through);
    }
}
