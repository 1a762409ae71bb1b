//! Sleeps more finely than Tokio's timer, whose whole milliseconds would be added to every latency.

use std::{
    io,
    os::fd::{AsFd, AsRawFd, RawFd},
};

use nix::sys::timerfd::{ClockId, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags};
use tokio::io::unix::AsyncFd;

use crate::clock::{self, MILLISECOND, Micros};

/// The least time between two wake-ups. Operations that fall due meanwhile are sent together.
const SPACING: Micros = 200;
/// On a connection this busy, a longer spacing saves most of the writes. The wait counts in every latency.
const BUSY_CONNECTION_PER_S: f64 = 1000.0;
const SPACING_WHEN_BUSY: Micros = MILLISECOND;

struct Timer(TimerFd);

impl AsRawFd for Timer {
    fn as_raw_fd(&self) -> RawFd {
        self.0.as_fd().as_raw_fd()
    }
}

pub struct Pacer {
    timer: AsyncFd<Timer>,
    spacing: Micros,
    /// When the last sleep was meant to end.
    woken_for: Micros,
}

impl Pacer {
    #[allow(unsafe_code)]
    pub fn new() -> io::Result<Self> {
        let timer = Timer(TimerFd::new(ClockId::CLOCK_MONOTONIC, TimerFlags::TFD_NONBLOCK)?);
        // SAFETY: the timer owns its descriptor, which stays open and the same until it is dropped.
        let timer = unsafe { AsyncFd::register(timer) }?;
        Ok(Self { timer, spacing: SPACING, woken_for: 0 })
    }

    pub fn for_connections_at(self, rate_each: f64) -> Self {
        if rate_each < BUSY_CONNECTION_PER_S { self } else { Self { spacing: SPACING_WHEN_BUSY, ..self } }
    }

    pub async fn wait_until(&mut self, moment: Micros) -> io::Result<()> {
        // A generator that has fallen behind must still let its calls run.
        tokio::task::coop::consume_budget().await;
        if moment <= self.woken_for {
            return Ok(());
        }
        // The spacing counts from the last deadline, so that the time spent sending is not added to it.
        self.woken_for = moment.max(self.woken_for + self.spacing);
        while let sleep = clock::until(self.woken_for)
            && !sleep.is_zero()
        {
            self.timer.get_ref().0.set(Expiration::OneShot(sleep.into()), TimerSetTimeFlags::empty())?;
            self.timer.readable().await?.clear_ready();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn nothing_is_sent_before_it_is_due() {
        let (mut pacer, start) = (Pacer::new().unwrap().for_connections_at(f64::MAX), clock::now());
        for due in (start..start + 20 * MILLISECOND).step_by(70) {
            pacer.wait_until(due).await.unwrap();
            assert!(clock::now() >= due);
            assert!(pacer.woken_for < due + SPACING_WHEN_BUSY);
        }
    }
}
