//! How other threads and tasks reach the core.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use crossbeam_channel::{Receiver, Sender};
use gavel_core::{Input, Name, Replica, StreamId, handler::Request};
use gavel_storage::{Error, Result};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot, watch};

use crate::{
    disk::Answers,
    unread::{Totals, Unread},
};

/// How many bytes of requests may be waiting for the core. Small, because heartbeats wait in the same queue.
const ALLOWANCE_BYTES: u32 = 8 << 20;
/// What a request is taken to cost besides its own bytes.
const REQUEST_BYTES: usize = 512;

#[allow(clippy::large_enum_variant, reason = "nearly every event is the large one")]
pub(crate) enum Event {
    Input(Input, Option<OwnedSemaphorePermit>),
    StreamOpened(StreamId, Arc<Unread>),
    Inspect(Box<dyn FnOnce(&Replica) + Send>),
    Failed(Error),
}

#[derive(Clone)]
pub(crate) struct Handle {
    events: Sender<Event>,
    allowance: Arc<Semaphore>,
    last_stream: Arc<AtomicU64>,
    pub(crate) unread: Arc<Totals>,
    /// The ids of the tokens whose revocations the replica has applied.
    pub(crate) revoked: watch::Sender<BTreeSet<Name>>,
}

/// The sending half of a connection to the handler. Dropping it closes the connection.
pub(crate) struct Stream {
    handle: Handle,
    id: StreamId,
    replies: Arc<Unread>,
}

impl Handle {
    pub(crate) fn new() -> (Self, Receiver<Event>) {
        let (events, receiver) = crossbeam_channel::unbounded();
        let allowance = Arc::new(Semaphore::new(ALLOWANCE_BYTES as usize));
        (
            Self {
                events,
                allowance,
                last_stream: Arc::default(),
                unread: Arc::default(),
                revoked: watch::Sender::default(),
            },
            receiver,
        )
    }

    fn post(&self, event: Event) {
        // Once the core has stopped, the process is about to end.
        let _ = self.events.send(event);
    }

    pub(crate) fn send(&self, input: Input) {
        self.post(Event::Input(input, None));
    }

    /// Passes a value on, or stops the replica: nothing can be promised once its disk has failed.
    pub(crate) fn check<T>(&self, result: Result<T>) -> Option<T> {
        result.map_err(|error| self.post(Event::Failed(error))).ok()
    }

    /// Runs `look` on the core's thread, between two steps. It must be quick.
    pub(crate) async fn inspect<T: Send + 'static>(
        &self,
        look: impl FnOnce(&Replica) -> T + Send + 'static,
    ) -> Option<T> {
        let (reply, answer) = oneshot::channel();
        self.post(Event::Inspect(Box::new(|replica| _ = reply.send(look(replica)))));
        answer.await.ok()
    }

    pub(crate) fn send_answers(&self, Answers { found, declined, room }: Answers) {
        self.post(Event::Input(Input::Found(found), room));
        if !declined.is_empty() {
            self.send(Input::Declined(declined));
        }
    }

    pub(crate) fn revoked(&self) -> watch::Receiver<BTreeSet<Name>> {
        self.revoked.subscribe()
    }

    /// How many events the core has yet to take.
    pub(crate) fn waiting(&self) -> usize {
        self.events.len()
    }

    pub(crate) fn open_stream(&self) -> (Stream, Arc<Unread>) {
        let id = StreamId(self.last_stream.fetch_add(1, Ordering::Relaxed));
        let replies = Arc::new(Unread::new(self.unread.clone()));
        let stream = Stream { handle: self.clone(), id, replies: replies.clone() };
        self.post(Event::StreamOpened(id, replies.clone()));
        (stream, replies)
    }
}

impl Stream {
    /// Waits while the core is behind, which in turn slows the sender.
    pub(crate) async fn reserve(&self, requests: usize, bytes: usize) -> OwnedSemaphorePermit {
        let cost = (bytes + requests * REQUEST_BYTES).min(ALLOWANCE_BYTES as usize) as u32;
        self.handle.allowance.clone().acquire_many_owned(cost).await.expect("it is never closed")
    }

    /// Returns false if the replica has closed the stream.
    pub(crate) fn send(&self, requests: Vec<(u64, Request)>, share: OwnedSemaphorePermit) -> bool {
        self.handle.post(Event::Input(Input::Requests(self.id, requests), Some(share)));
        !self.replies.has_ended()
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.handle.send(Input::StreamClosed(self.id));
    }
}
