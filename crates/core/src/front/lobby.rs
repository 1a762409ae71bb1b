//! Where new work waits while the replica has more to apply than it can keep up with.
//!
//! Votes and results go straight to the log, so work that has begun finishes at full speed. Little is then open at any
//! one time, and applying stays cheap: its cost is mostly cache misses, which grow with what is open.

use std::{collections::VecDeque, time::Duration};

use crate::Ticket;

/// For this long after a backlog, new work may fill the outbox only so far. A slow network alone sets no such limit.
const WARY_FOR: Duration = Duration::from_millis(100);
const WINDOW_BYTES: usize = 128 << 10;
/// With a line this long, further work is refused.
const LONGEST_WAIT: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Lobby {
    waiting: VecDeque<(Ticket, Duration)>,
    has_backlog: bool,
    wary_until: Duration,
    /// It is judged only while work is moving, so that an election turns nobody away.
    is_full: bool,
}

impl Lobby {
    pub(super) fn note_backlog(&mut self, has_backlog: bool, now: Duration) {
        self.has_backlog = has_backlog;
        if has_backlog {
            self.wary_until = now + WARY_FOR;
            self.judge(now);
        }
    }

    fn judge(&mut self, now: Duration) {
        self.is_full = self.waiting.front().is_some_and(|&(_, since)| now > since + LONGEST_WAIT);
    }

    pub(super) fn is_full(&self) -> bool {
        self.is_full
    }

    pub(super) fn enter(&mut self, ticket: Ticket, now: Duration) {
        self.waiting.push_back((ticket, now));
    }

    /// The next call that may go on, given how much is on its way to the log.
    pub(super) fn admit(&mut self, bytes_under_way: usize, now: Duration) -> Option<Ticket> {
        if self.has_backlog || (now < self.wary_until && bytes_under_way > WINDOW_BYTES) {
            return None;
        }
        let (ticket, _) = self.waiting.pop_front()?;
        self.judge(now);
        Some(ticket)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn ms(millis: u64) -> Duration {
        Duration::from_millis(millis)
    }

    #[test]
    fn a_backlog_holds_new_work_and_in_the_end_refuses_it() {
        let mut lobby = Lobby::default();
        lobby.enter(Ticket(1), ms(0));
        lobby.note_backlog(true, ms(0));
        assert_eq!((lobby.admit(0, ms(0)), lobby.is_full()), (None, false));
        lobby.note_backlog(true, ms(300));
        assert!(lobby.is_full());

        lobby.note_backlog(false, ms(310));
        assert_eq!(lobby.admit(2 * WINDOW_BYTES, ms(310)), None);
        assert_eq!((lobby.admit(0, ms(310)), lobby.is_full()), (Some(Ticket(1)), false));
    }

    #[test]
    fn a_slow_network_alone_holds_nobody() {
        let mut lobby = Lobby::default();
        lobby.enter(Ticket(1), ms(0));
        assert_eq!(lobby.admit(100 * WINDOW_BYTES, ms(0)), Some(Ticket(1)));
    }
}
