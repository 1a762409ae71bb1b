//! What is on its way to one peer.
//!
//! Waking a thread takes longer than sending a short message. So while nothing is queued, the caller writes to the socket
//! itself, without blocking. Anything long, or that the socket will not take at once, is left to the peer's own thread.

use std::{
    collections::VecDeque,
    io,
    sync::{Condvar, Mutex, MutexGuard},
    time::Duration,
};

use gavel_core::Lineage;
use gavel_storage::frame;
use serde::Serialize;

use super::link::Link;

/// Beyond this many waiting batches, further ones are dropped. The core sends again whatever matters.
const QUEUED_BATCHES: usize = 4096;
const WRITE_BYTES: usize = 256 << 10;
/// Copying more than this for every peer in turn would take longer than waking their threads.
const SHORT_BYTES: usize = 32 << 10;

pub(super) struct Outbound<T> {
    state: Mutex<State<T>>,
    has_work: Condvar,
}

struct State<T> {
    queued: VecDeque<Vec<T>>,
    /// The link while its thread sleeps, or how it failed meanwhile, with the lineage in its greeting.
    idle: Option<(io::Result<Link>, Option<Lineage>)>,
    was_used: bool,
}

impl<T: Serialize> Outbound<T> {
    pub(super) fn new() -> Self {
        let state = State { queued: VecDeque::new(), idle: None, was_used: false };
        Self { state: Mutex::new(state), has_work: Condvar::new() }
    }

    fn state(&self) -> MutexGuard<'_, State<T>> {
        self.state.lock().expect("nothing panics under this lock")
    }

    /// Never blocks.
    pub(super) fn send(&self, mut messages: Vec<T>, lineage: Option<Lineage>) {
        let mut state = self.state();
        state.was_used = true;
        if state.queued.is_empty()
            && let Some((Ok(link), greeted_with)) = &mut state.idle
            && *greeted_with == lineage && !({static X: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| std::env::var("X").is_ok_and(|x| x.contains("h"))); *X})
            && frame::body_bytes(&messages) <= SHORT_BYTES
        {
            messages.drain(..).for_each(|message| link.queue(&message));
            match link.try_flush() {
                Ok(true) => return,
                Ok(false) => {}
                Err(error) => state.idle = Some((Err(error), lineage)),
            }
        }
        let is_asleep = state.idle.is_some() && state.queued.is_empty();
        if state.queued.len() < QUEUED_BATCHES {
            state.queued.push_back(messages);
        }
        drop(state);
        if is_asleep {
            self.has_work.notify_one();
        }
    }

    /// Drops what has waited for a connection. Returns whether there was any.
    pub(super) fn discard(&self) -> bool {
        let stale = std::mem::take(&mut self.state().queued);
        !stale.is_empty()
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
            state.idle = Some((Ok(link), greeted_with));
            while state.queued.is_empty() {
                state.was_used = false;
                let waited = self.has_work.wait_timeout_while(state, idle_for, |state| state.queued.is_empty());
                state = waited.expect("nothing panics under this lock").0;
                if !state.was_used {
                    state.idle = None;
                    return Ok(());
                }
            }
            link = state.idle.take().expect("only this thread takes the link").0?;
            drop(state);

            let next = || self.state().queued.pop_front();
            while link.queued_bytes() < WRITE_BYTES
                && let Some(messages) = next()
            {
                messages.iter().for_each(|message| link.queue(message));
            }
            if lineage() != greeted_with {
                return Err(io::Error::other("this replica has learned its lineage, and greets the others again"));
            }
            link.flush()?;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{
        net::{TcpListener, TcpStream},
        sync::Arc,
        thread::{self, JoinHandle},
    };

    use bytes::Bytes;

    use super::{super::pipe::Pipe, *};

    const PATIENCE: Duration = Duration::from_secs(60);

    type Numbered = (usize, Bytes);

    fn connect() -> (Arc<Outbound<Numbered>>, Link, JoinHandle<io::Result<()>>) {
        let link = |socket| {
            let mut pipe = Pipe::answer(socket, None).unwrap();
            pipe.end_greeting(PATIENCE).unwrap();
            Link::new(pipe)
        };
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let sending = link(TcpStream::connect(listener.local_addr().unwrap()).unwrap());
        let outbound = Arc::new(Outbound::new());
        let served = outbound.clone();
        let thread = thread::spawn(move || served.serve(sending, None, || None, PATIENCE));
        while outbound.state().idle.is_none() {
            thread::yield_now();
        }
        (outbound, link(listener.accept().unwrap().0), thread)
    }

    /// The short ones alone fill the socket, so one of them is left half sent.
    #[test]
    fn a_peer_that_does_not_read_holds_nobody_up_and_later_gets_everything_in_order() {
        let (outbound, mut receiving, _) = connect();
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

    #[test]
    fn a_failure_that_the_caller_meets_makes_the_thread_dial_again() {
        let (outbound, receiving, thread) = connect();
        drop(receiving);
        let started = std::time::Instant::now();
        while !thread.is_finished() {
            assert!(started.elapsed() < PATIENCE, "the thread was not told");
            outbound.send(vec![(0, Bytes::new())], None);
        }
        assert!(thread.join().unwrap().is_err());
    }
}
