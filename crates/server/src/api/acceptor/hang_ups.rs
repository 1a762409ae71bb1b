//! Tells a take over HTTP that its caller has gone.
//!
//! Hyper drops a call at the end of its connection's input, but looks for that only while it has no bytes in hand. A stray
//! CRLF after the body, or a pipelined request, hides it. So the kernel is asked instead. The sockets are in an epoll set
//! of their own, which needs no second descriptor for each, and which they leave as they close.

use std::{
    collections::BTreeMap,
    io,
    os::fd::{BorrowedFd, OwnedFd},
    sync::{Arc, Mutex, MutexGuard},
};

use gavel_gateway::HasGone;
use rustix::{
    buffer::spare_capacity,
    event::{
        Timespec,
        epoll::{self, CreateFlags, EventData, EventFlags},
    },
};
use tokio::io::{Interest, unix::AsyncFd};
use tokio_util::sync::CancellationToken;

const EVENTS_AT_ONCE: usize = 256;

pub(super) struct HangUps {
    epoll: AsyncFd<OwnedFd>,
    /// By the connections' numbers.
    watched: Mutex<BTreeMap<u64, CancellationToken>>,
}

pub(super) struct Watch<'a> {
    hang_ups: &'a HangUps,
    connection: u64,
    pub(super) has_gone: CancellationToken,
}

impl HangUps {
    #[allow(unsafe_code)]
    pub(super) fn new() -> io::Result<Self> {
        let epoll = epoll::create(CreateFlags::CLOEXEC)?;
        // SAFETY: it owns the descriptor, and nothing closes or replaces that.
        let epoll = unsafe { AsyncFd::register_with_interest(epoll, Interest::READABLE) }?;
        Ok(Self { epoll, watched: Mutex::default() })
    }

    fn watched(&self) -> MutexGuard<'_, BTreeMap<u64, CancellationToken>> {
        self.watched.lock().expect("nothing panics under this lock")
    }

    /// Once for each connection. One that cannot be watched counts as gone, so its caller dials again.
    pub(super) fn watch(&self, connection: u64, socket: BorrowedFd) -> Watch<'_> {
        let has_gone = CancellationToken::new();
        self.watched().insert(connection, has_gone.clone());
        let flags = EventFlags::RDHUP | EventFlags::ONESHOT;
        if epoll::add(&self.epoll, socket, EventData::new_u64(connection), flags).is_err() {
            has_gone.cancel();
        }
        Watch { hang_ups: self, connection, has_gone }
    }

    /// Returns only as the runtime stops.
    pub(super) async fn run(&self) {
        while let Ok(mut readiness) = self.epoll.readable().await {
            self.collect();
            readiness.clear_ready();
        }
    }

    /// Gives the kernel's present word on a watch, without waiting for [`HangUps::run`] to have its turn.
    pub(super) fn probe(self: Arc<Self>, has_gone: CancellationToken) -> HasGone {
        Arc::new(move || {
            self.collect();
            has_gone.is_cancelled()
        })
    }

    fn collect(&self) {
        // Held throughout, so that no other thread has an event in hand when this returns.
        let mut watched = self.watched();
        let mut events = Vec::with_capacity(EVENTS_AT_ONCE);
        while let Ok(1..) = epoll::wait(&self.epoll, spare_capacity(&mut events), Some(&Timespec::default())) {
            let gone = events.drain(..).filter_map(|event| watched.remove(&{ event.data }.u64()));
            gone.for_each(|has_gone| has_gone.cancel());
        }
    }
}

impl Drop for Watch<'_> {
    fn drop(&mut self) {
        self.hang_ups.watched().remove(&self.connection);
        self.has_gone.cancel();
    }
}
