//! Sleeps more finely than Tokio's timer, whose whole milliseconds would be added to every latency.

use std::{
    io,
    os::fd::{AsFd, AsRawFd, RawFd},
    time::Duration,
};

use nix::sys::timerfd::{ClockId, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags};
use tokio::io::unix::AsyncFd;

use crate::clock::{self, Micros};

/// At high rates, operations that fall due within this span are sent together.
const SHORTEST_SLEEP: Duration = Duration::from_micros(200);
/// On a connection this busy, a longer span saves most of the writes. The wait counts in every latency.
const BUSY_CONNECTION_PER_S: f64 = 1000.0;
const SHORTEST_SLEEP_WHEN_BUSY: Duration = Duration::from_millis(1);

struct Timer(TimerFd);

impl AsRawFd for Timer {
    fn as_raw_fd(&self) -> RawFd {
        self.0.as_fd().as_raw_fd()
    }
}

pub struct Pacer {
    timer: AsyncFd<Timer>,
    shortest_sleep: Duration,
}

impl Pacer {
    #[allow(unsafe_code)]
    pub fn new() -> io::Result<Self> {
        let timer = Timer(TimerFd::new(ClockId::CLOCK_MONOTONIC, TimerFlags::TFD_NONBLOCK)?);
        // SAFETY: the timer owns its descriptor, which stays open and the same until it is dropped.
        let timer = unsafe { AsyncFd::register(timer) }?;
        Ok(Self { timer, shortest_sleep: SHORTEST_SLEEP })
    }

    pub fn for_connections_at(self, rate_each: f64) -> Self {
        if rate_each < BUSY_CONNECTION_PER_S { self } else { Self { shortest_sleep: SHORTEST_SLEEP_WHEN_BUSY, ..self } }
    }

    pub async fn wait_until(&self, moment: Micros) -> io::Result<()> {
        // A generator that has fallen behind must still let its calls run.
        tokio::task::coop::consume_budget().await;
        while clock::now() < moment {
            let sleep = clock::until(moment).max(self.shortest_sleep);
            self.timer.get_ref().0.set(Expiration::OneShot(sleep.into()), TimerSetTimeFlags::empty())?;
            self.timer.readable().await?.clear_ready();
        }
        Ok(())
    }
}
