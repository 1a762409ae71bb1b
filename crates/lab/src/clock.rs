//! One time scale for every process of a run.
//!
//! It is the machine's monotonic clock plus an offset that makes it read as Unix time. Processes that are given the
//! same offset on the same machine agree exactly, whatever happens to the wall clock meanwhile.

use std::{sync::OnceLock, time::Duration};

use nix::time::{ClockId, clock_gettime};

/// Microseconds: since 1970 for a moment, or plain for a span.
pub type Micros = i64;

pub const MILLISECOND: Micros = 1_000;
pub const SECOND: Micros = 1_000_000;

static OFFSET: OnceLock<Micros> = OnceLock::new();

fn read(clock: ClockId) -> Micros {
    Duration::from(clock_gettime(clock).expect("Linux has this clock")).as_micros() as Micros
}

/// Must come before the first reading.
pub fn set_offset(offset: Micros) {
    OFFSET.set(offset).expect("the clock has not been read yet");
}

pub fn offset() -> Micros {
    *OFFSET.get_or_init(wall_offset)
}

/// The offset that would give this machine's own Unix time.
pub fn wall_offset() -> Micros {
    read(ClockId::CLOCK_REALTIME) - monotonic()
}

pub fn monotonic() -> Micros {
    read(ClockId::CLOCK_MONOTONIC)
}

pub fn now() -> Micros {
    monotonic() + offset()
}

pub fn from_seconds(seconds: f64) -> Micros {
    (seconds * SECOND as f64) as Micros
}

pub fn to_seconds(span: Micros) -> f64 {
    (span / MILLISECOND) as f64 / 1e3
}

/// Zero once the moment has passed.
pub fn until(moment: Micros) -> Duration {
    Duration::from_micros((moment - now()).max(0) as u64)
}
