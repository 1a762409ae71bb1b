//! How long a replica that owes an answer may be silent before another is sought.

use std::time::Duration;

use gavel_proto::Replies;
use tokio::time::Instant;

use super::turns;

/// A second silence soon after the first is probably load, which moving makes worse. So each doubles the patience.
const MOST_DOUBLINGS: u32 = 3;
/// Each spell of this length undoes one doubling.
const SETTLED_AFTER: Duration = Duration::from_secs(4);
/// What a replica asked for this long before it came to owe anything no longer holds.
const LAPSES_AFTER: Duration = Duration::from_secs(2);
const MOST_GRANTED: Duration = Duration::from_secs(2);
const BENEFIT_OF_DOUBT: Duration = Duration::from_millis(500);
/// A crowd's dials are slow because there are so many, and a second dial each would double them.
const HEAD_START_IN_CROWD: Duration = Duration::from_millis(1500);
/// A dial takes as many packets as this many frames, and a network with a firm pace has none to spare.
const PACES_TO_DIAL: u32 = 3;
const LONGEST_FIRST_PAUSE: Duration = Duration::from_secs(3);

pub(super) struct Patience {
    least: Duration,
    silences: u32,
    last_silence: Instant,
    asked: Duration,
    asked_at: Instant,
    is_in_crowd: bool,
    firm_pace: Duration,
}

impl Patience {
    pub(super) fn new(least: Duration) -> Self {
        let now = Instant::now();
        Self {
            least,
            silences: 0,
            last_silence: now,
            asked: Duration::ZERO,
            asked_at: now,
            is_in_crowd: false,
            firm_pace: Duration::ZERO,
        }
    }

    /// Every frame says how much its replica would like.
    pub(super) fn grant(&mut self, frame: &Replies) {
        self.asked = Duration::from_millis(frame.patience_ms.into()).min(MOST_GRANTED);
        (self.asked_at, self.is_in_crowd) = (Instant::now(), frame.crowded);
        self.firm_pace = if frame.firm_pace { turns::pace(frame) } else { Duration::ZERO };
    }

    /// How long to wait before dialling, when the stream has broken or been sent away.
    pub(super) fn first_pause(&self) -> Duration {
        (PACES_TO_DIAL * self.firm_pace).min(LONGEST_FIRST_PAUSE).mul_f64(fastrand::f64())
    }

    pub(super) fn is_in_crowd(&self) -> bool {
        self.is_in_crowd
    }

    /// How long a dial has before another joins it. The last frame counts however old it is, since it tells of the
    /// others that would move with this stream.
    pub(super) fn head_start(&self) -> Duration {
        if self.is_in_crowd { HEAD_START_IN_CROWD } else { self.starting_at(Instant::now()).max(self.asked) / 2 }
    }

    /// How long a silent stream stays in use while no other can be had.
    pub(super) fn benefit_of_doubt(&self) -> Duration {
        let least = if self.is_in_crowd { 2 * HEAD_START_IN_CROWD } else { BENEFIT_OF_DOUBT };
        least.max(2 * self.asked)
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
