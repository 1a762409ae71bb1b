//! Keeps a long write from filling the network's queue.
//!
//! TCP sends until a packet is lost, and on a thin link the queue then holds seconds. The machine's other connections
//! wait in that queue, with their heartbeats and acknowledgements, so sound replicas take each other for dead. A long
//! write is therefore given to the kernel in pieces, within a send window that shrinks while they are late, as in LEDBAT
//! (RFC 6817).

use std::{collections::VecDeque, time::Duration};

/// The window holds two pieces at least, since a lone packet's acknowledgement may be put off.
const LEAST_PIECE: usize = 2 << 10;
const LEAST_WINDOW: usize = 2 * LEAST_PIECE;
/// More than a socket's buffer takes.
const LARGEST_WINDOW: usize = 64 << 20;
/// A piece is late once it has been on its way for this long, beyond two round trips.
const QUEUE_DELAY_TARGET: Duration = Duration::from_millis(20);
/// A queue that stands for this long, although the window shrinks, is not this connection's.
const YIELD_FOR: Duration = Duration::from_secs(1);
/// After this long with no long write, the link may have changed.
const RESTART_AFTER: Duration = Duration::from_millis(200);
/// It is then trusted with no more than the 100 Mbit/s that replicas are meant to have.
const RESTART_BYTES_PER_SECOND: f64 = 12.5e6;

/// What the kernel says of a connection.
#[derive(Clone, Copy)]
pub(super) struct Reading {
    /// Since any fixed moment.
    pub(super) at: Duration,
    pub(super) unacknowledged: usize,
    pub(super) round_trip: Duration,
}

pub(super) enum Step {
    Write(usize),
    Wait(Duration),
}

#[derive(Default)]
pub(super) struct Pacer {
    window: usize,
    /// The round trip without any queue of this connection's making.
    base_round_trip: Duration,
    /// When each piece that is on its way was written, and how much of it is unacknowledged.
    pieces: VecDeque<(Duration, usize)>,
    stepped_at: Option<Duration>,
    /// When the round trip was last within the target.
    quick_at: Duration,
    was_window_full: bool,
}

impl Pacer {
    /// Begins a long write.
    pub(super) fn begin(&mut self, reading: Reading) {
        if self.stepped_at.is_none_or(|at| reading.at > at + RESTART_AFTER) {
            let trusted = (RESTART_BYTES_PER_SECOND * reading.round_trip.as_secs_f64()) as usize;
            self.window = self.window.min(trusted).max(LEAST_WINDOW + reading.unacknowledged);
            self.base_round_trip = reading.round_trip;
        }
        self.pieces.clear();
        self.pieces.push_back((reading.at, reading.unacknowledged));
    }

    /// What to do next, with `left` bytes still to write.
    pub(super) fn step(&mut self, reading: Reading, left: usize) -> Step {
        self.stepped_at = Some(reading.at);
        let acknowledged = self.forget_acknowledged(reading.unacknowledged);
        // Only a piece that is still on its way can be late, so a thread that wakes late does not blame the link.
        let waited = self.pieces.front().map_or(Duration::ZERO, |&(written_at, _)| reading.at - written_at);

        self.base_round_trip = self.base_round_trip.min(reading.round_trip);
        let late_after = 2 * self.base_round_trip + QUEUE_DELAY_TARGET;
        if reading.round_trip <= late_after {
            self.quick_at = reading.at;
        }
        // To yield to somebody else's queue, or to a longer route, would starve the log.
        if (waited > late_after && self.window == LEAST_WINDOW) || reading.at > self.quick_at + YIELD_FOR {
            self.base_round_trip = reading.round_trip;
        }

        if waited <= late_after {
            // What passes without a wait may only be the burst that a thin link allows.
            let growth = if self.was_window_full { acknowledged } else { acknowledged / 4 };
            self.window = (self.window + growth).min(LARGEST_WINDOW);
        } else {
            self.window = self.window.saturating_sub(acknowledged / 2).max(LEAST_WINDOW);
        }

        let piece = (self.window / 4).max(LEAST_PIECE).min(left);
        self.was_window_full = reading.unacknowledged + piece > self.window;
        if self.was_window_full {
            return Step::Wait((waited / 8).clamp(Duration::from_micros(50), Duration::from_millis(5)));
        }
        self.pieces.push_back((reading.at, piece));
        Step::Write(piece)
    }

    /// Returns how many bytes have been acknowledged since the last step.
    fn forget_acknowledged(&mut self, unacknowledged: usize) -> usize {
        let acknowledged = self.pieces.iter().map(|(_, bytes)| bytes).sum::<usize>().saturating_sub(unacknowledged);
        let mut rest = acknowledged;
        while let Some((_, bytes)) = self.pieces.pop_front_if(|(_, bytes)| *bytes <= rest) {
            rest -= bytes;
        }
        if let Some((_, bytes)) = self.pieces.front_mut() {
            *bytes -= rest;
        }
        acknowledged
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// A link with a queue that has no end.
    #[derive(Default)]
    struct Path {
        pacer: Pacer,
        now: Duration,
    }

    impl Path {
        /// Writes 1 MB after a rest. Returns how long it took to be acknowledged, and the longest that the queue got.
        /// `round_trip` is given the time since the write began.
        fn write(&mut self, megabits: f64, round_trip: impl Fn(Duration) -> Duration) -> (Duration, Duration) {
            self.now += 1000 * MS;
            let (began, mut free_at, mut longest_queue) = (self.now, self.now, Duration::ZERO);
            let mut on_the_way: Vec<(Duration, usize)> = Vec::new();
            let mut left = 1_000_000;
            self.pacer.begin(Reading { at: began, unacknowledged: 0, round_trip: round_trip(Duration::ZERO) });
            while left > 0 {
                on_the_way.retain(|&(until, _)| until > self.now);
                let unacknowledged = on_the_way.iter().map(|(_, bytes)| bytes).sum();
                let round_trip = round_trip(self.now - began);
                match self.pacer.step(Reading { at: self.now, unacknowledged, round_trip }, left) {
                    Step::Wait(span) => self.now += span,
                    Step::Write(bytes) => {
                        left -= bytes;
                        free_at = free_at.max(self.now) + Duration::from_secs_f64(bytes as f64 * 8e-6 / megabits);
                        longest_queue = longest_queue.max(free_at - self.now);
                        on_the_way.push((free_at + round_trip, bytes));
                    }
                }
            }
            self.now = on_the_way.last().unwrap().0;
            (self.now - began, longest_queue)
        }
    }

    #[test]
    fn a_thin_link_is_kept_busy_with_a_short_queue() {
        for megabits in [1.0, 5.0, 25.0] {
            let (took, queue) = Path::default().write(megabits, |_| MS);
            assert!(took.as_secs_f64() < 1.05 * 8.0 / megabits && queue < 80 * MS, "{took:?}, {queue:?}");
        }
    }

    #[test]
    fn so_is_one_that_was_wide_at_the_last_write() {
        let mut path = Path::default();
        assert!(path.write(10_000.0, |_| MS / 10).0 < 3 * MS);
        assert!(path.write(1.0, |_| MS / 10).1 < 80 * MS);
    }

    #[test]
    fn a_long_wide_link_has_a_slow_start_only_once() {
        let mut path = Path::default();
        let took = [(); 2].map(|()| path.write(1000.0, |_| 100 * MS).0);
        assert!(took[0] < 1100 * MS && took[1] < 350 * MS, "{took:?}");
    }

    #[test]
    fn a_queue_that_others_fill_meanwhile_does_not_starve_the_write() {
        let (took, _) = Path::default().write(100.0, |since| if since < 2 * MS { MS } else { 200 * MS });
        assert!(took < 3000 * MS, "{took:?}");
    }
}
