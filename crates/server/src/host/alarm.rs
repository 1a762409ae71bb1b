//! A handler's timer. Tokio's fire up to two milliseconds late, and frames and parcels are spaced by less than one.

use std::{
    io,
    pin::Pin,
    task::{Context, Poll, ready},
    time::{Duration, Instant},
};

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};
use tokio::{
    net::unix::pipe,
    time::{Sleep, sleep},
};

use crate::loops;

/// Shorter waits use a timer of the kernel's, which costs a system call each time.
const PRECISE_BELOW: Duration = Duration::from_millis(5);

pub(super) struct Alarm {
    coarse: Pin<Box<Sleep>>,
    coarse_at: Option<Instant>,
    /// Made when it is first needed. A process that is out of files makes do with the coarse one.
    precise: Option<pipe::Receiver>,
    precise_at: Option<Instant>,
    /// The loop that watches it.
    precise_on: Option<usize>,
}

fn precise_timer() -> Option<pipe::Receiver> {
    let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC).ok()?;
    // It becomes readable as a pipe does, and this is Tokio's safe way to wait for that.
    pipe::Receiver::from_owned_fd_unchecked(timer).ok()
}

impl Alarm {
    pub(super) fn new() -> Self {
        Self {
            coarse: Box::pin(sleep(Duration::ZERO)),
            coarse_at: None,
            precise: None,
            precise_at: None,
            precise_on: None,
        }
    }

    /// It rings by then. An earlier setting may still ring too, since that is cheaper than cancelling it.
    pub(super) fn set(&mut self, at: Instant) {
        if self.precise_at == Some(at) {
            return;
        }
        let wait = at.saturating_duration_since(Instant::now());
        if wait < PRECISE_BELOW && (self.precise.is_none() || self.precise_on != loops::current()) {
            (self.precise, self.precise_at, self.precise_on) = (precise_timer(), None, loops::current());
        }
        if let Some(timer) = self.precise.as_ref().filter(|_| wait < PRECISE_BELOW) {
            // Zero would turn it off.
            let it_value = Timespec { tv_sec: 0, tv_nsec: wait.subsec_nanos().max(1).into() };
            let setting = Itimerspec { it_interval: Timespec::default(), it_value };
            timerfd_settime(timer, TimerfdTimerFlags::empty(), &setting).expect("the setting is valid");
            self.precise_at = Some(at);
        } else if self.coarse_at.is_none_or(|earlier| at < earlier) {
            self.coarse.as_mut().reset(at.into());
            self.coarse_at = Some(at);
        }
    }

    pub(super) fn poll(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        if self.coarse_at.is_some() && self.coarse.as_mut().poll(cx).is_ready() {
            self.coarse_at = None;
            return Poll::Ready(());
        }
        let Some(timer) = self.precise.as_ref().filter(|_| self.precise_at.is_some()) else { return Poll::Pending };
        // It fails only when the runtime is shutting down.
        let _ = ready!(timer.poll_read_ready(cx));
        // This clears its readiness. Setting it again clears its count, so that is never read.
        let _ = timer.try_io(|| Err::<(), _>(io::ErrorKind::WouldBlock.into()));
        self.precise_at = None;
        Poll::Ready(())
    }
}

#[tokio::test]
async fn it_rings_for_each_setting_and_not_before() {
    let mut alarm = Alarm::new();
    for micros in [300, 0, 20_000, 300, 300] {
        let at = Instant::now() + Duration::from_micros(micros);
        alarm.set(at + Duration::from_secs(3600));
        alarm.set(at);
        let rung = tokio::time::timeout(Duration::from_secs(60), std::future::poll_fn(|cx| alarm.poll(cx))).await;
        assert!(rung.is_ok() && Instant::now() >= at);
    }
}
