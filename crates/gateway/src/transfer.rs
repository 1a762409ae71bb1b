//! The time that a link spends on carrying large frames, which is not held against its replica.
//!
//! Acknowledgements wait behind such frames, so on a thin link they look like silence. Another home would only begin
//! them again.

use std::time::Duration;

use crate::tuning::PROGRESS_LASTS;

/// Smaller frames excuse nothing, or a trickle of work would hide that the replica hears no pings.
pub(crate) const LARGE_FRAME_BYTES: usize = 16 << 10;
/// What a byte takes at 4 Mbit/s. On a thinner link, the parts of each frame show its progress.
const BYTE_TIME: Duration = Duration::from_micros(2);

#[derive(Default)]
pub(crate) struct Transfer {
    /// Until when a frame from the replica is taken to be arriving.
    arriving_until: Duration,
    /// Until when the next acknowledgement is taken to be behind other frames, in either direction.
    queued_until: Duration,
    /// Until when a frame of the gateway's own is taken to be getting through.
    sending_until: Duration,
    /// All the time so far in which any of those held.
    pub(crate) total: Duration,
    /// When the first and the last part of a frame got through, since the last acknowledgement.
    parts: Option<(Duration, Duration)>,
}

impl Transfer {
    pub(crate) fn is_going_on(&self, now: Duration) -> bool {
        now < self.arriving_until.max(self.queued_until)
    }

    /// Whether only a frame to the replica is crossing, so that what the replica says is not held up.
    pub(crate) fn is_only_sending(&self, now: Duration) -> bool {
        (self.arriving_until..self.sending_until).contains(&now)
    }

    pub(crate) fn tick(&mut self, elapsed: Duration, now: Duration) {
        if self.is_going_on(now) {
            self.total += elapsed;
        }
    }

    pub(crate) fn note_part_received(&mut self, now: Duration) {
        self.arriving_until = now + PROGRESS_LASTS;
        self.note_part(now);
    }

    pub(crate) fn note_part_delivered(&mut self, now: Duration) {
        self.queued_until = now + PROGRESS_LASTS;
        self.sending_until = self.queued_until;
        self.note_part(now);
    }

    fn note_part(&mut self, now: Duration) {
        self.parts = Some((self.parts.map_or(now, |(first, _)| first), now));
    }

    /// How long parts have been getting through, if they still are.
    pub(crate) fn lasted(&self, now: Duration) -> Duration {
        self.parts.filter(|&(_, last)| now < last + PROGRESS_LASTS).map_or(Duration::ZERO, |(first, _)| now - first)
    }

    pub(crate) fn note_frame(&mut self, bytes: usize, now: Duration) {
        self.arriving_until = Duration::ZERO;
        if bytes >= LARGE_FRAME_BYTES {
            self.queued_until = (self.queued_until.max(now) + BYTE_TIME * bytes as u32).min(now + PROGRESS_LASTS);
        }
    }

    pub(crate) fn note_acknowledgement(&mut self) {
        (self.queued_until, self.parts) = (Duration::ZERO, None);
    }
}
