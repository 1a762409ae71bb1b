//! Takes turns with a replica whose network is full, so that each frame holds more.

use std::{
    pin::Pin,
    sync::{Mutex, MutexGuard},
    task::{Context, Poll, Waker},
    time::Duration,
};

use gavel_proto::Replies;
use tokio::time::{Instant, Sleep, sleep_until};

const SLOWEST_PACE: Duration = Duration::from_secs(2);

pub(super) fn pace(frame: &Replies) -> Duration {
    Duration::from_millis(frame.pace_ms.into()).min(SLOWEST_PACE)
}

/// After a frame has gone, the next waits for the replica's pace or, unless that is firm, for a frame from it.
#[derive(Default)]
pub(super) struct Turns(Mutex<State>);

#[derive(Default)]
struct State {
    pace: Duration,
    ours_at: Option<Instant>,
    waiting: Option<(Pin<Box<Sleep>>, Waker)>,
}

impl Turns {
    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics under this lock")
    }

    pub(super) fn note_received(&self, frame: &Replies) {
        let pace = pace(frame);
        if frame.firm_pace {
            return self.state().pace = pace;
        }
        let before = std::mem::replace(&mut *self.state(), State { pace, ..State::default() });
        if let Some((_, sender)) = before.waiting {
            sender.wake();
        }
    }

    pub(super) fn note_sent(&self) {
        let mut state = self.state();
        state.ours_at = (!state.pace.is_zero()).then(|| Instant::now() + state.pace);
    }

    pub(super) fn poll_ours(&self, cx: &mut Context<'_>) -> Poll<()> {
        let mut state = self.state();
        let waiting = state.waiting.take();
        if let Some(at) = state.ours_at.filter(|&at| at > Instant::now()) {
            let mut timer = waiting.map_or_else(|| Box::pin(sleep_until(at)), |(timer, _)| timer);
            if timer.as_mut().poll(cx).is_pending() {
                state.waiting = Some((timer, cx.waker().clone()));
                return Poll::Pending;
            }
        }
        state.ours_at = None;
        Poll::Ready(())
    }
}
