//! How long a replica that owes an answer may be silent before another is sought.

use std::time::Duration;

use tokio::time::Instant;

/// A second silence soon after the first is probably load, which moving makes worse. So each doubles the patience.
const MOST_DOUBLINGS: u32 = 3;
/// Each spell of this length undoes one doubling.
const SETTLED_AFTER: Duration = Duration::from_secs(4);
/// What a replica asked for this long before it came to owe anything no longer holds.
const LAPSES_AFTER: Duration = Duration::from_secs(2);
const MOST_GRANTED: Duration = Duration::from_secs(2);

pub(super) struct Patience {
    least: Duration,
    silences: u32,
    last_silence: Instant,
    asked: Duration,
    asked_at: Instant,
}

impl Patience {
    pub(super) fn new(least: Duration) -> Self {
        let now = Instant::now();
        Self { least, silences: 0, last_silence: now, asked: Duration::ZERO, asked_at: now }
    }

    /// Every frame says how much its replica would like.
    pub(super) fn grant(&mut self, patience_ms: u32) {
        (self.asked, self.asked_at) = (Duration::from_millis(patience_ms.into()).min(MOST_GRANTED), Instant::now());
    }

    /// What the last frame asked for, however long ago. It tells of the crowd that would move with this stream.
    pub(super) fn asked(&self) -> Duration {
        self.asked
    }

    pub(super) fn note_silence(&mut self) {
        let now = Instant::now();
        (self.silences, self.last_silence) = ((self.doublings(now) + 1).min(MOST_DOUBLINGS), now);
    }

    fn doublings(&self, at: Instant) -> u32 {
        self.silences.saturating_sub((at - self.last_silence).div_duration_f32(SETTLED_AFTER) as u32)
    }

    /// For a wait that began at `since`.
    pub(super) fn starting_at(&self, since: Instant) -> Duration {
        let asked = if since < self.asked_at + LAPSES_AFTER { self.asked } else { Duration::ZERO };
        asked.max(self.least * (1 << self.doublings(since)))
    }
}
