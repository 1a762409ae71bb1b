//! Simulated time, which is a [`Duration`] since the run began.

use std::time::Duration;

use gavel_core::UnixMillis;

/// What every right wall clock reads when a run begins.
const WALL_AT_START: u64 = 1_800_000_000_000;

/// What a right wall clock reads.
pub(crate) fn true_wall(now: Duration) -> UnixMillis {
    UnixMillis(WALL_AT_START + now.as_millis() as u64)
}

pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}
