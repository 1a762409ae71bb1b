//! Simulated time, which is a [`Duration`] since the run began.

use std::time::Duration;

/// What every right wall clock reads when a run begins.
pub(crate) const WALL_AT_START: u64 = 1_800_000_000_000;

pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}
