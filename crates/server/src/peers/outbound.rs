//! What is on its way to one peer.
//!
//! Waking a thread takes longer than sending a short message. So while nothing is queued, the caller writes to the socket
//! itself, without blocking. Anything long, or that the socket will not take at once, is left to the peer's own thread.
//!
//! *Bulk* is what a laggard is sent to catch up. It waits here and not in the socket, goes one message at a time, and
//! yields the network. Whatever need not keep its order with it goes first. A large payload yields the network too.
//!
//! That thread also sends *keepalives*, which are empty frames, while heartbeats are late. A busy machine holds up one
//! thread far more often than all of them, and that must not pass for a failure.

use std::{
    collections::VecDeque,
    io,
    sync::{Condvar, Mutex, MutexGuard},
    time::{Duration, Instant},
};

use gavel_core::{
    Lineage,
    consensus::{
        OVERSIZED_BYTES,
        tuning::{KEEPALIVE_AFTER, KEEPALIVES_FOR},
    },
};
use gavel_storage::frame;
use serde::Serialize;

use super::link::Link;

/// Beyond this many waiting messages, further ones are dropped. The core sends again whatever matters.
const QUEUED_MESSAGES: usize = 16_384;
const WRITE_BYTES: usize = 256 << 10;
/// Copying more than this for every peer in turn would take longer than waking their threads.
const SHORT_BYTES: usize = 32 << 10;

#[derive(Clone, Copy)]
pub(super) enum Heartbeat {
    Pulse,
    Raft,
    Bulletin,
}

pub(super) trait Lanes {
    fn is_bulk(&self) -> bool;
    /// Its kind, if the next of that kind says all that this does.
    fn heartbeat(&self) -> Option<Heartbeat>;
    /// Whether this may be sent before `bulk`, and before the later messages that may not. If so, it is made fit for that.
    fn try_to_overtake(&mut self, bulk: &Self) -> bool;
}

pub(super) struct Outbound<T> {
    state: Mutex<State<T>>,
    has_work: Condvar,
}

struct State<T> {
    queued: VecDeque<T>,
    /// Bulk that was next to be sent, and what could not overtake it. All of these are older than the rest.
    held: VecDeque<T>,
    /// The link while its thread sleeps, or how it failed meanwhile, with the lineage in its greeting.
    idle: Option<(io::Result<Link>, Option<Lineage>)>,
    /// The thread has something to see to: messages, the rest of one, or a failure.
    needs_flush: bool,
    used_at: Instant,
    keepalives_until: Instant,
}

impl<T: Lanes> State<T> {
    fn is_empty(&self) -> bool {
        self.queued.is_empty() && self.held.is_empty()
    }

    /// Hundreds gather behind a large payload on a thin link. They would fill it for seconds more, and make this
    /// replica seem slow.
    fn drop_old_heartbeats(&mut self) {
        let mut left = [0; 3];
        self.queued.iter().filter_map(T::heartbeat).for_each(|kind| left[kind as usize] += 1);
        self.queued.retain(|message| {
            message.heartbeat().is_none_or(|kind| {
                left[kind as usize] -= 1;
                left[kind as usize] == 0
            })
        });
    }

    fn next(&mut self) -> Option<T> {
        while self.held.front().is_none_or(T::is_bulk)
            && let Some(mut message) = self.queued.pop_front()
        {
            if !message.is_bulk() && self.held.front().is_none_or(|bulk| message.try_to_overtake(bulk)) {
                return Some(message);
            }
            self.held.push_back(message);
        }
        self.held.pop_front()
    }
}

impl<T: Serialize + Lanes> Outbound<T> {
    pub(super) fn new() -> Self {
        let now = Instant::now();
        let state = State {
            queued: VecDeque::new(),
            held: VecDeque::new(),
            idle: None,
            needs_flush: false,
            used_at: now,
            keepalives_until: now,
        };
        Self { state: Mutex::new(state), has_work: Condvar::new() }
    }

    fn state(&self) -> MutexGuard<'_, State<T>> {
        self.state.lock().expect("nothing panics under this lock")
    }

    /// Never blocks.
    pub(super) fn send(&self, mut messages: Vec<T>, lineage: Option<Lineage>) {
        let mut state = self.state();
        state.used_at = Instant::now();
        if !state.needs_flush
            && let Some((Ok(link), greeted_with)) = &mut state.idle
            && *greeted_with == lineage
            && frame::body_bytes(&messages) <= SHORT_BYTES
        {
            messages.drain(..).for_each(|message| link.queue(&message));
            match link.try_flush() {
                Ok(true) => return,
                Ok(false) => {}
                Err(error) => state.idle = Some((Err(error), lineage)),
            }
        }
        let is_asleep = state.idle.is_some() && !state.needs_flush;
        state.needs_flush = true;
        if state.queued.len() + state.held.len() < QUEUED_MESSAGES {
            state.queued.extend(messages);
        }
        drop(state);
        if is_asleep {
            self.has_work.notify_one();
        }
    }

    /// Has keepalives fill the gaps between messages, for the next [`KEEPALIVES_FOR`].
    pub(super) fn keep_alive(&self) {
        let mut state = self.state();
        let now = Instant::now();
        if std::mem::replace(&mut state.keepalives_until, now + KEEPALIVES_FOR) <= now {
            self.has_work.notify_one();
        }
    }

    /// Sleeps until there are messages or a keepalive is due. Returns nothing if there has been no message for `idle_for`.
    fn wait_for_work<'a>(
        &self,
        mut state: MutexGuard<'a, State<T>>,
        idle_for: Duration,
    ) -> Option<MutexGuard<'a, State<T>>> {
        let slept_at = Instant::now();
        while !state.needs_flush {
            let is_kept_alive = Instant::now() < state.keepalives_until;
            let longest_gap = if is_kept_alive { KEEPALIVE_AFTER } else { idle_for };
            match longest_gap.checked_sub(state.used_at.max(slept_at).elapsed()) {
                Some(left) => {
                    state = self.has_work.wait_timeout(state, left).expect("nothing panics under this lock").0
                }
                None if is_kept_alive => break,
                None => {
                    state.idle = None;
                    return None;
                }
            }
        }
        Some(state)
    }

    /// Drops what has waited for a connection. Returns whether there was any.
    pub(super) fn discard(&self) -> bool {
        let mut state = self.state();
        let stale = [std::mem::take(&mut state.queued), std::mem::take(&mut state.held)];
        state.needs_flush = false;
        drop(state);
        stale.iter().any(|messages| !messages.is_empty())
    }

    /// Sends on `link` until that fails, or nothing has been sent for `idle_for`.
    pub(super) fn serve(
        &self,
        mut link: Link,
        greeted_with: Option<Lineage>,
        lineage: impl Fn() -> Option<Lineage>,
        idle_for: Duration,
    ) -> io::Result<()> {
        loop {
            let mut state = self.state();
            state.needs_flush = !state.is_empty();
            state.idle = Some((Ok(link), greeted_with));
            let Some(mut state) = self.wait_for_work(state, idle_for) else { return Ok(()) };
            link = state.idle.take().expect("only this thread takes the link").0?;
            if !state.needs_flush {
                link.queue(&());
            }
            drop(state);

            let next = || self.state().next();
            let mut is_bulk = false;
            while !is_bulk
                && link.queued_bytes() < WRITE_BYTES
                && let Some(message) = next()
            {
                let before = link.queued_bytes();
                link.queue(&message);
                is_bulk = message.is_bulk() || link.queued_bytes() - before > OVERSIZED_BYTES;
            }
            if lineage() != greeted_with {
                return Err(io::Error::other("this replica has learned its lineage, and greets the others again"));
            }
            if is_bulk {
                link.flush_bulk()?;
                self.state().drop_old_heartbeats();
            } else {
                link.flush()?;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{
        net::{TcpListener, TcpStream},
        path::Path,
        sync::Arc,
        thread::{self, JoinHandle},
    };

    use bytes::Bytes;
    use gavel_trust::{Authority, Holder};

    use super::{super::pipe::Pipe, *};
    use crate::trust::{Security, Trust};

    const PATIENCE: Duration = Duration::from_secs(60);

    type Numbered = (usize, Bytes);

    const BULK: &[u8] = b"b";
    const URGENT: &[u8] = b"u";

    impl Lanes for Numbered {
        fn is_bulk(&self) -> bool {
            self.1 == BULK
        }

        fn heartbeat(&self) -> Option<Heartbeat> {
            (self.1 == URGENT).then_some(Heartbeat::Pulse)
        }

        fn try_to_overtake(&mut self, _: &Self) -> bool {
            self.1 == URGENT
        }
    }

    #[test]
    fn only_what_may_overtakes_bulk_and_each_lane_keeps_its_order() {
        let outbound = Outbound::new();
        let messages = b"ubobuoubo".chunks(1).map(Bytes::from_static).enumerate();
        outbound.send(messages.collect(), None);
        let next = || outbound.state().next().map(|(number, _)| number);
        assert_eq!(Vec::from_iter(std::iter::from_fn(next).take(5)), [0, 4, 6, 1, 2]);
        outbound.send(vec![(9, URGENT.into()), (10, URGENT.into())], None);
        outbound.state().drop_old_heartbeats();
        assert_eq!(Vec::from_iter(std::iter::from_fn(next)), [10, 3, 5, 7, 8]);
    }

    fn trust(folder: &Path) -> Trust {
        let mut authority = Authority::create(folder, "test").unwrap();
        authority.issue_certificate("a", &[], 100 * PATIENCE).unwrap();
        let security = Security { certs: Some(authority.folder_of("a")), insecure: false };
        security.watch(Holder::Replica, "a").unwrap().unwrap()
    }

    fn connect(trust: Option<&Trust>) -> (Arc<Outbound<Numbered>>, Link, JoinHandle<io::Result<()>>) {
        let link = |pipe: io::Result<Pipe>| {
            let mut pipe = pipe.unwrap();
            pipe.write_all(&[]).unwrap();
            pipe.end_greeting(PATIENCE).unwrap();
            Link::new(pipe)
        };
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (sending, receiving) = thread::scope(|scope| {
            let answering = scope.spawn(|| link(Pipe::answer(listener.accept().unwrap().0, trust)));
            (link(Pipe::dial(socket, trust, "a")), answering.join().unwrap())
        });
        let outbound = Arc::new(Outbound::new());
        let served = outbound.clone();
        let thread = thread::spawn(move || served.serve(sending, None, || None, PATIENCE));
        while outbound.state().idle.is_none() {
            thread::yield_now();
        }
        (outbound, receiving, thread)
    }

    /// The short ones alone fill the socket, so one of them is left half sent.
    #[test]
    fn a_peer_that_does_not_read_holds_nobody_up_and_later_gets_everything_in_order() {
        let (outbound, mut receiving, _) = connect(None);
        let bytes = Bytes::from(vec![7; 2 * SHORT_BYTES]);
        let is_long = |number: usize| number > 1000 && number.is_multiple_of(3);
        let message = |number| (number, if is_long(number) { bytes.clone() } else { bytes.slice(..20_001) });
        (0..1500).for_each(|number| outbound.send(vec![message(number)], None));
        (0..1500).for_each(|number| assert!(receiving.receive::<Numbered>().unwrap() == message(number)));

        for first in (1500..3000).step_by(3) {
            (first..first + 3).for_each(|number| outbound.send(vec![message(number)], None));
            (first..first + 3).for_each(|number| assert_eq!(receiving.receive::<Numbered>().unwrap().0, number));
        }
    }

    /// With TLS its rest is inside the session, and the link itself seems to have nothing to send.
    #[test]
    fn a_message_that_is_left_half_sent_arrives_although_none_follows_it() {
        let folder = tempfile::tempdir().unwrap();
        for trust in [None, Some(trust(folder.path()))] {
            let (outbound, mut receiving, _) = connect(trust.as_ref());
            let message = |number| (number, Bytes::from(vec![number as u8; 20_001]));
            let is_left_to_thread = || {
                let state = outbound.state();
                state.idle.is_none() || state.needs_flush
            };
            let mut sent = 0;
            while !is_left_to_thread() {
                assert!(sent < 10_000, "the thread was not told");
                outbound.send(vec![message(sent)], None);
                sent += 1;
            }
            (0..sent).for_each(|number| assert!(receiving.receive::<Numbered>().unwrap() == message(number)));
            outbound.send(vec![message(sent)], None);
            assert!(receiving.receive::<Numbered>().unwrap() == message(sent));
        }
    }

    #[test]
    fn keepalives_stand_in_for_late_heartbeats_but_not_for_ever() {
        let (outbound, mut receiving, _) = connect(None);
        let reader = thread::spawn(move || (receiving.receive_if_known::<Numbered>(drop).unwrap(), receiving));
        let started = Instant::now();
        while !reader.is_finished() {
            outbound.keep_alive();
            thread::sleep(KEEPALIVE_AFTER);
        }
        let most = (started.elapsed() + KEEPALIVES_FOR).div_duration_f64(KEEPALIVE_AFTER) as usize;
        let (first, mut receiving) = reader.join().unwrap();
        assert_eq!(first, None);

        thread::sleep(4 * KEEPALIVES_FOR);
        outbound.send(vec![(0, Bytes::new())], None);
        let further = (0..).take_while(|_| receiving.receive_if_known::<Numbered>(drop).unwrap().is_none()).count();
        assert!(further <= most, "a thread that has hung must be missed");
    }

    #[test]
    fn a_failure_that_the_caller_meets_makes_the_thread_dial_again() {
        let (outbound, receiving, thread) = connect(None);
        drop(receiving);
        let started = std::time::Instant::now();
        while !thread.is_finished() {
            assert!(started.elapsed() < PATIENCE, "the thread was not told");
            outbound.send(vec![(0, Bytes::new())], None);
        }
        assert!(thread.join().unwrap().is_err());
    }
}
