//! Sends bulk data as fast as a link allows, without filling its queue.
//!
//! TCP slows down only once a queue overflows, and until then every other connection on that link waits in it: the
//! heartbeats and new entries for the other replicas too. So bulk data has a window of its own, which keeps the round
//! trip near the least that was seen. This is LEDBAT's idea (RFC 6817), with the update of FAST TCP.

use std::{
    io,
    net::TcpStream,
    os::fd::AsRawFd,
    thread,
    time::{Duration, Instant},
};

use socket2::SockRef;

use super::pipe::Pipe;
use crate::tcp;

/// How much bulk data may add to a round trip, beyond a quarter of the least, which allows for a long path's jitter.
const QUEUE_TARGET: Duration = Duration::from_millis(5);
/// A full window is looked at again after half a round trip, within these bounds. The queue keeps the link busy meanwhile.
const SHORTEST_WAIT: Duration = Duration::from_micros(50);
const LONGEST_WAIT: Duration = Duration::from_millis(1);
const _: () = assert!(2 * LONGEST_WAIT.as_micros() < QUEUE_TARGET.as_micros());

/// In packets. With fewer, the receiver would delay its acknowledgements.
const LEAST_WINDOW: usize = 4;
/// In packets, as TCP's own.
const FIRST_WINDOW: usize = 10;
const LARGEST_WINDOW_BYTES: usize = 64 << 20;
/// A queue that outlasts this much time at the least window is somebody else's. Yielding to it for ever would leave a
/// laggard behind for ever.
const YIELD_FOR: Duration = Duration::from_millis(500);
/// After this long with nothing sent, what was learned of the link is out of date.
const FORGET_AFTER: Duration = Duration::from_secs(1);

/// How many bytes may be unacknowledged.
#[derive(Debug)]
struct Window {
    bytes: usize,
    /// The round trip without any of this window's queue.
    base: Duration,
    yields_since: Option<Instant>,
}

impl Window {
    /// Is called once for each window of bytes that is sent.
    fn adjust(&mut self, round_trip: Duration, least_bytes: usize, now: Instant) {
        self.base = self.base.min(round_trip);
        let allowance = QUEUE_TARGET + self.base / 4;
        let factor = if round_trip < self.base + allowance / 4 {
            2.0
        } else {
            // Half of the step, because the kernel's round trip is an average that lags.
            1f64.midpoint((self.base + allowance).div_duration_f64(round_trip)).min(2.0)
        };
        self.bytes = ((self.bytes as f64 * factor) as usize).clamp(least_bytes, LARGEST_WINDOW_BYTES);

        if self.bytes > least_bytes {
            self.yields_since = None;
        } else if now >= *self.yields_since.get_or_insert(now) + YIELD_FOR {
            self.base = round_trip;
        }
    }
}

pub(super) struct Pacer {
    window: Window,
    least_round_trip: Duration,
    /// Since the window was last adjusted.
    sent_bytes: usize,
    sent_at: Option<Instant>,
}

impl Pacer {
    /// The connection must be new, so that its round trip has no queue of its own making.
    pub(super) fn new(socket: &TcpStream) -> Self {
        let base = tcp::round_trip(socket.into()).unwrap_or(Duration::MAX);
        let window = Window { bytes: 0, base, yields_since: None };
        Self { window, least_round_trip: base, sent_bytes: 0, sent_at: None }
    }

    pub(super) fn write_all(&mut self, pipe: &mut Pipe, mut bytes: &[u8]) -> io::Result<()> {
        let packet = SockRef::from(pipe.socket()).tcp_mss()? as usize;
        if self.sent_at.is_none_or(|at| at.elapsed() > FORGET_AFTER) {
            self.window = Window { bytes: FIRST_WINDOW * packet, base: self.least_round_trip, yields_since: None };
        }
        self.window.bytes = self.window.bytes.max(LEAST_WINDOW * packet);

        let mut moved_at = Instant::now();
        loop {
            let unacknowledged = count(pipe.socket(), Bytes::Unacknowledged)?;
            let room = self.window.bytes.saturating_sub(unacknowledged);
            // A connection that has stopped is left to the socket's own timeouts.
            if room >= bytes.len() || moved_at.elapsed() > FORGET_AFTER {
                pipe.write_all(bytes)?;
                self.sent_bytes += bytes.len();
                self.sent_at = Some(Instant::now());
                return Ok(());
            }

            let round_trip = tcp::round_trip(pipe.socket().into()).unwrap_or(LONGEST_WAIT);
            if room >= 2 * packet {
                let (now, later) = bytes.split_at(room - room % packet);
                pipe.write_all(now)?;
                bytes = later;
                self.sent_bytes += now.len();
                moved_at = Instant::now();
            } else if self.sent_bytes >= self.window.bytes {
                self.sent_bytes = 0;
                self.least_round_trip = self.least_round_trip.min(round_trip);
                // What TCP holds back waits in the socket, with the next heartbeat behind it. The kernel's round trip
                // leaves that queue out, so by that alone the window could grow for ever.
                let unsent = count(pipe.socket(), Bytes::Unsent).unwrap_or(0);
                let in_flight = unacknowledged.saturating_sub(unsent).max(packet);
                let in_socket = round_trip.mul_f64(unsent as f64 / in_flight as f64);
                self.window.adjust(round_trip + in_socket, LEAST_WINDOW * packet, Instant::now());
            } else if let Some(error) = pipe.socket().take_error()? {
                return Err(error);
            } else {
                thread::sleep((round_trip / 2).clamp(SHORTEST_WAIT, LONGEST_WAIT));
            }
        }
    }
}

enum Bytes {
    Unsent,
    /// Those, and the ones in flight.
    Unacknowledged,
}

#[allow(unsafe_code)]
fn count(socket: &TcpStream, which: Bytes) -> io::Result<usize> {
    let request = match which {
        Bytes::Unsent => libc::SIOCOUTQNSD as libc::Ioctl,
        // tcp(7) calls it SIOCOUTQ.
        Bytes::Unacknowledged => libc::TIOCOUTQ,
    };
    let mut bytes: libc::c_int = 0;
    // SAFETY: the socket is open, and either request writes one int.
    let outcome = unsafe { libc::ioctl(socket.as_raw_fd(), request, &raw mut bytes) };
    if outcome == 0 { Ok(bytes as usize) } else { Err(io::Error::last_os_error()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PACKET: usize = 1448;

    /// The share of a link that is used after 200 round trips, and the queue that the window then adds.
    fn settle(mbit_s: f64, distance: Duration, others_queue: Duration) -> (f64, Duration) {
        let mut window = Window { bytes: FIRST_WINDOW * PACKET, base: distance, yields_since: None };
        let (mut now, mut outcome) = (Instant::now(), Default::default());
        for _ in 0..200 {
            let sending = Duration::from_secs_f64(window.bytes as f64 * 8e-6 / mbit_s);
            let round_trip = sending.max(distance + others_queue);
            outcome = (sending.div_duration_f64(round_trip), round_trip - distance - others_queue);
            now += round_trip;
            window.adjust(round_trip, LEAST_WINDOW * PACKET, now);
        }
        outcome
    }

    #[test]
    fn the_window_fills_a_link_and_keeps_its_queue_short_although_others_may_not() {
        let ms = Duration::from_millis;
        for mbit_s in [20.0, 100.0, 1000.0] {
            for (distance, others_queue) in [(ms(1), ms(0)), (ms(30), ms(0)), (ms(1), ms(40))] {
                let (share, queue) = settle(mbit_s, distance, others_queue);
                let allowed = QUEUE_TARGET + (distance + others_queue) / 4 + ms(1);
                assert!(share > 0.95 && queue < allowed, "{share} and {queue:?} at {mbit_s} and {distance:?}");
            }
        }
    }
}
