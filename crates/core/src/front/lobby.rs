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
    /// It is judged when somebody is let in, so a wait in which nobody is, such as an election, does not count.
    is_full: bool,
}

impl Lobby {
    pub(super) fn note_backlog(&mut self, has_backlog: bool, now: Duration) {
        self.has_backlog = has_backlog;
        if has_backlog {
            self.wary_until = now + WARY_FOR;
        }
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
        self.is_full = self.waiting.front().is_some_and(|&(_, since)| now > since + LONGEST_WAIT);
        Some(ticket)
    }
}
