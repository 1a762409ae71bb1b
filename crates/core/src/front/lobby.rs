//! Where new work waits while the replica has more to apply than it can keep up with.
//!
//! Votes and results go straight to the log, so work that has begun finishes at full speed. Little is then open at any
//! one time, and applying stays cheap: its cost is mostly cache misses, which grow with what is open.
//!
//! A front that is short of packets turns nobody away at the door. A refusal takes as many as an answer, and brings a retry.

use std::{collections::VecDeque, time::Duration};

use crate::Ticket;

/// For this long after a backlog, new work may fill the outbox only so far.
const WARY_FOR: Duration = Duration::from_millis(100);
/// A shorter backlog is only a burst from the network, where a small window would cost most of the throughput.
const WARY_AFTER: Duration = Duration::from_millis(40);
const WINDOW_BYTES: usize = 128 << 10;
/// Otherwise this far. Whatever is on its way holds up votes, and this replica's own acknowledgements of the log.
const WIDE_WINDOW_BYTES: usize = 4 << 20;
/// With a line this long, further work is refused.
const LONGEST_WAIT: Duration = Duration::from_millis(250);
/// Work that was let in all the same is refused after this long, which paces its retries.
const LONGEST_STAY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Lobby {
    waiting: VecDeque<(Ticket, Duration)>,
    backlog_since: Option<Duration>,
    wary_until: Duration,
    /// It is judged only while work is moving, so that an election turns nobody away.
    is_full: bool,
}

impl Lobby {
    pub(super) fn note_backlog(&mut self, has_backlog: bool, now: Duration) {
        self.backlog_since = has_backlog.then(|| self.backlog_since.unwrap_or(now));
        if let Some(since) = self.backlog_since {
            if now < self.wary_until || now >= since + WARY_AFTER {
                self.wary_until = now + WARY_FOR;
            }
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

    /// The next call that has waited too long.
    pub(super) fn evict(&mut self, now: Duration) -> Option<Ticket> {
        let (ticket, _) = self.waiting.pop_front_if(|(_, since)| now > *since + LONGEST_STAY)?;
        self.judge(now);
        Some(ticket)
    }

    /// The next call that may go on, given how much is on its way to the log.
    pub(super) fn admit(&mut self, bytes_under_way: usize, now: Duration) -> Option<Ticket> {
        let window = if now < self.wary_until { WINDOW_BYTES } else { WIDE_WINDOW_BYTES };
        if self.backlog_since.is_some() || bytes_under_way > window {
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
    fn a_slow_network_alone_has_a_wide_window() {
        let mut lobby = Lobby::default();
        lobby.enter(Ticket(1), ms(0));
        [(true, 0), (true, 5), (false, 10)].into_iter().for_each(|(burst, at)| lobby.note_backlog(burst, ms(at)));
        assert_eq!(lobby.admit((4 << 20) + 1, ms(10)), None);
        assert_eq!(lobby.admit(4 << 20, ms(10)), Some(Ticket(1)));
    }

    #[test]
    fn one_that_has_been_emptied_by_refusals_is_not_full() {
        let mut lobby = Lobby::default();
        lobby.enter(Ticket(1), ms(0));
        lobby.note_backlog(true, ms(1999));
        lobby.note_backlog(false, ms(2001));
        assert_eq!((lobby.evict(ms(2001)), lobby.admit(0, ms(2001))), (Some(Ticket(1)), None));
        assert!(!lobby.is_full(), "nobody could enter, so it would never be judged again");
    }

    #[test]
    fn nobody_waits_for_ever() {
        let mut lobby = Lobby::default();
        lobby.enter(Ticket(1), ms(0));
        assert_eq!((lobby.evict(ms(1000)), lobby.evict(ms(3000))), (None, Some(Ticket(1))));
    }
}
