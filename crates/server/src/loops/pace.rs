//! Has a busy loop poll at intervals, and not be woken by every packet, as network cards coalesce interrupts.
//!
//! That spares each sender the cost of waking it, and lets its requests and replies share frames.

use std::{
    cell::Cell,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

thread_local! {
    pub(super) static POLLED_AT: Cell<Instant> = Cell::new(Instant::now());
}

/// The least time between two rests of a loop, in microseconds.
#[derive(Default)]
pub(super) struct Pace(AtomicU32);

impl Pace {
    pub(super) fn set(&self, interval: Duration) {
        self.0.store(interval.subsec_micros(), Relaxed);
    }

    /// For a loop that has run out of tasks.
    pub(super) fn wait(&self) {
        let interval = Duration::from_micros(self.0.load(Relaxed).into());
        if let Some(left) = interval.checked_sub(POLLED_AT.get().elapsed()) {
            thread::sleep(left);
        }
        POLLED_AT.set(Instant::now());
    }
}
