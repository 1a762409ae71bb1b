//! The `[controls]` table: extra jobs that use keys, limits, priorities, cancellation, timeouts, completions and schedules.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

/// A rule that some jobs are sent to try. Each has queues of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Control {
    Ordered,
    Capped,
    Throttled,
    Prioritized,
    Cancelled,
    Timed,
    Completed,
}

// Every rate is 0 by default, since these jobs are slow on purpose, and would blur a measurement. Set them to have the
// rules checked through a workload's faults. See journal/decisions/checking-job-controls.md.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Controls {
    pub ordered: f64,
    pub capped: f64,
    pub throttled: f64,
    pub prioritized: f64,
    pub cancelled: f64,
    pub timed: f64,
    pub completed: f64,
    pub schedules: u32,
    pub concurrency_keys: u32,
    /// That of every second key. The others' is 1.
    pub concurrency_limit: u32,
    pub max_running: u32,
    pub max_per_s: f64,
    pub pause_ms: u64,
}

impl Control {
    /// A pause also gives these the backlog without which their rules would never bind.
    pub const PAUSED: [Self; 3] = [Self::Capped, Self::Throttled, Self::Prioritized];

    /// Of its key in the table, and of its queue.
    pub fn name(self) -> String {
        format!("{self:?}").to_lowercase()
    }
}

impl Controls {
    pub(super) fn rates_mut(&mut self) -> [(Control, &mut f64); 7] {
        [
            (Control::Ordered, &mut self.ordered),
            (Control::Capped, &mut self.capped),
            (Control::Throttled, &mut self.throttled),
            (Control::Prioritized, &mut self.prioritized),
            (Control::Cancelled, &mut self.cancelled),
            (Control::Timed, &mut self.timed),
            (Control::Completed, &mut self.completed),
        ]
    }

    /// In jobs a second.
    pub fn rates(&self) -> [(Control, f64); 7] {
        self.clone().rates_mut().map(|(control, rate)| (control, *rate))
    }

    pub(super) fn validate(&self) -> Result<()> {
        for (control, rate) in self.rates() {
            ensure!(rate.is_finite() && rate >= 0.0, "controls.{} must be 0 or more", control.name());
        }
        ensure!(self.concurrency_keys > 0, "controls.concurrency_keys must be at least 1");
        ensure!(self.concurrency_limit > 0, "controls.concurrency_limit must be at least 1");
        ensure!(self.max_running > 0, "controls.max_running must be at least 1");
        ensure!((0.001..=1e9).contains(&self.max_per_s), "controls.max_per_s must be from 0.001 to 1e9");
        Ok(())
    }
}

impl Default for Controls {
    fn default() -> Self {
        Self {
            ordered: 0.0,
            capped: 0.0,
            throttled: 0.0,
            prioritized: 0.0,
            cancelled: 0.0,
            timed: 0.0,
            completed: 0.0,
            schedules: 0,
            concurrency_keys: 8,
            concurrency_limit: 3,
            max_running: 4,
            max_per_s: 50.0,
            pause_ms: 0,
        }
    }
}
