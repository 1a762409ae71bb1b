//! How other threads and tasks reach the core's.

use std::{
    collections::BTreeSet,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering},
    },
    thread::{self, Thread},
    time::Duration,
};

use crossbeam_channel::{Receiver, Sender};
use gavel_core::{
    Input, Name, PageNumber, Replica, StreamId,
    applier::{self, Applier},
    handler::{self, Request},
    state::{Page, State},
};
use gavel_storage::{Error, Result};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot, watch};

use crate::{
    amnesia::Amnesia,
    loops::Spawner,
    unread::{Totals, Unread},
};

/// How many bytes of requests may be waiting for their handlers, or have questions waiting for the applier.
const ALLOWANCE_BYTES: u32 = 32 << 20;
/// What a request is taken to cost besides its own bytes.
const REQUEST_BYTES: usize = 512;

/// For the thread that runs the [`Replica`].
#[allow(clippy::large_enum_variant, reason = "nearly every event is the large one")]
pub(crate) enum Event {
    Input(Input),
    Inspect(Box<dyn FnOnce(&Replica) + Send>),
    Failed(Error),
}

/// For the thread that runs the [`Applier`].
pub(crate) enum ApplierEvent {
    Input(applier::Input, Option<OwnedSemaphorePermit>),
    StreamOpened(NewStream),
    HandlerEnded(StreamId),
    /// All streams together have left too much unread.
    TooMuchUnread,
    Inspect(Box<dyn FnOnce(&Applier) + Send>),
    Stop,
}

/// For the task that runs one stream's handler.
pub(crate) enum HandlerEvent {
    Requests(Vec<(u64, Request)>, OwnedSemaphorePermit),
    Answers(crate::disk::Answers),
    Input(handler::Input),
    /// Nothing may be skipped on a stream, so one that is not being read is closed.
    Close,
    /// The replica has stopped.
    Stop,
}

pub(crate) struct NewStream {
    pub(crate) id: StreamId,
    pub(crate) sender: mpsc::UnboundedSender<HandlerEvent>,
    pub(crate) events: mpsc::UnboundedReceiver<HandlerEvent>,
    pub(crate) replies: Arc<Unread>,
    /// Where its requests are read, and so where its handler is to run.
    pub(crate) spawner: Spawner,
}

/// A thread's queue. Posting need not wake the thread, which costs both sides far more than the rest does.
pub(crate) struct Mailbox<T> {
    sender: Sender<T>,
    reader: Arc<Reader>,
}

pub(crate) struct Inbox<T> {
    pub(crate) events: Receiver<T>,
    reader: Arc<Reader>,
}

#[derive(Default)]
struct Reader {
    thread: OnceLock<Thread>,
    /// Takes the events on the caller's thread, and returns whether the reader's must be woken all the same.
    step: OnceLock<Box<dyn Fn() -> bool + Send + Sync>>,
}

fn mailbox<T>() -> (Arc<Mailbox<T>>, Inbox<T>) {
    let (sender, events) = crossbeam_channel::unbounded();
    let reader = Arc::<Reader>::default();
    (Arc::new(Mailbox { sender, reader: reader.clone() }), Inbox { events, reader })
}

impl<T> Mailbox<T> {
    pub(crate) fn post(&self, event: T) {
        self.post_with(event, true);
    }

    pub(crate) fn post_with(&self, event: T, wakes: bool) {
        // Once the thread has stopped, the process is about to end.
        let _ = self.sender.send(event);
        if wakes {
            self.wake();
        }
    }

    /// Has what was posted dealt with, on this very thread if it can be. Only for threads that `hurry` and hold no lock.
    pub(crate) fn deliver(&self) {
        if self.reader.step.get().is_none_or(|step| step()) {
            self.wake();
        }
    }

    fn wake(&self) {
        self.reader.thread.get().into_iter().for_each(Thread::unpark);
    }
}

impl<T> Inbox<T> {
    /// Says what [`Mailbox::deliver`] does.
    pub(crate) fn admit_guests(&self, step: impl Fn() -> bool + Send + Sync + 'static) {
        let _ = self.reader.step.set(Box::new(step));
    }

    /// Sleeps until it is woken, or for this long. It may return early, and always does the first time.
    pub(crate) fn wait(&self, longest: Option<Duration>) {
        match longest {
            _ if self.reader.thread.get().is_none() => _ = self.reader.thread.set(thread::current()),
            Some(Duration::ZERO) => {}
            Some(longest) => thread::park_timeout(longest),
            None => thread::park(),
        }
    }
}

pub(crate) struct Inboxes {
    pub(crate) replica: Inbox<Event>,
    pub(crate) applier: Inbox<ApplierEvent>,
}

#[derive(Clone)]
pub(crate) struct Handle {
    pub(crate) replica: Arc<Mailbox<Event>>,
    pub(crate) applier: Arc<Mailbox<ApplierEvent>>,
    allowance: Arc<Semaphore>,
    last_stream: Arc<AtomicU64>,
    pub(crate) unread: Arc<Totals>,
    /// The ids of the tokens whose revocations the replica has applied, or heard of from another.
    pub(crate) revoked: watch::Sender<BTreeSet<Name>>,
    /// Those whose revocations were in its log at the start, each until the replica has applied that far.
    pub(crate) suspended: watch::Sender<std::collections::BTreeMap<Name, gavel_core::Index>>,
    pub(crate) amnesia: Amnesia,
}

/// The sending half of a connection to a handler. Dropping it closes the connection.
pub(crate) struct Stream {
    allowance: Arc<Semaphore>,
    handler: mpsc::UnboundedSender<HandlerEvent>,
    replies: Arc<Unread>,
}

impl Handle {
    pub(crate) fn new() -> (Self, Inboxes) {
        let ((replica, replica_inbox), (applier, applier_inbox)) = (mailbox(), mailbox());
        let handle = Self {
            replica,
            applier,
            allowance: Arc::new(Semaphore::new(ALLOWANCE_BYTES as usize)),
            last_stream: Arc::default(),
            unread: Arc::default(),
            revoked: watch::Sender::default(),
            suspended: watch::Sender::default(),
            amnesia: Amnesia::default(),
        };
        (handle, Inboxes { replica: replica_inbox, applier: applier_inbox })
    }

    pub(crate) fn send(&self, input: Input) {
        self.replica.post(Event::Input(input));
    }

    /// The same, by [`Mailbox::deliver`].
    pub(crate) fn deliver(&self, input: Input) {
        self.replica.post_with(Event::Input(input), false);
        self.replica.deliver();
    }

    /// The key store has stored a batch of so many records. An applier that waits for that looks by itself.
    pub(crate) fn keys_stored(&self, count: usize) {
        self.applier.post_with(ApplierEvent::Input(applier::Input::KeysStored(count), None), false);
    }

    pub(crate) fn page_read(&self, number: PageNumber, page: Option<Page>) {
        self.applier.post(ApplierEvent::Input(applier::Input::PageRead(number, page), None));
    }

    /// Passes a value on, or stops the replica: nothing can be promised once its disk has failed.
    pub(crate) fn check<T>(&self, result: Result<T>) -> Option<T> {
        result.map_err(|error| self.replica.post(Event::Failed(error))).ok()
    }

    /// Runs `look` on consensus's thread, between two steps. It must be quick.
    pub(crate) async fn inspect<T: Send + 'static>(
        &self,
        look: impl FnOnce(&Replica) -> T + Send + 'static,
    ) -> Option<T> {
        let (reply, answer) = oneshot::channel();
        self.replica.post(Event::Inspect(Box::new(|replica| _ = reply.send(look(replica)))));
        answer.await.ok()
    }

    /// Likewise on the applying thread. The key store has been given the records of exactly the entries that it has applied.
    pub(crate) async fn inspect_applier<T: Send + 'static>(
        &self,
        look: impl FnOnce(&Applier) -> T + Send + 'static,
    ) -> Option<T> {
        let (reply, answer) = oneshot::channel();
        self.applier.post(ApplierEvent::Inspect(Box::new(|applier| _ = reply.send(look(applier)))));
        answer.await.ok()
    }

    pub(crate) async fn inspect_state<T: Send + 'static>(
        &self,
        look: impl FnOnce(&State) -> T + Send + 'static,
    ) -> Option<T> {
        self.inspect_applier(|applier| look(applier.state())).await
    }

    pub(crate) fn revoked(&self) -> watch::Receiver<BTreeSet<Name>> {
        self.revoked.subscribe()
    }

    /// How many events the two threads have yet to take.
    pub(crate) fn waiting(&self) -> usize {
        self.replica.sender.len() + self.applier.sender.len()
    }

    /// Its handler runs beside the caller.
    pub(crate) fn open_stream(&self) -> (Stream, Arc<Unread>) {
        let id = StreamId(self.last_stream.fetch_add(1, Ordering::Relaxed));
        let replies = Arc::new(Unread::new(self.unread.clone()));
        let (sender, events) = mpsc::unbounded_channel();
        let stream = Stream { allowance: self.allowance.clone(), handler: sender.clone(), replies: replies.clone() };
        let spawner = Spawner::current();
        self.applier.post(ApplierEvent::StreamOpened(NewStream {
            id,
            sender,
            events,
            replies: replies.clone(),
            spawner,
        }));
        (stream, replies)
    }
}

impl Stream {
    /// Waits while the core is behind, which in turn slows the sender.
    pub(crate) async fn reserve(&self, requests: usize, bytes: usize) -> OwnedSemaphorePermit {
        let cost = (bytes + requests * REQUEST_BYTES).min(ALLOWANCE_BYTES as usize) as u32;
        self.allowance.clone().acquire_many_owned(cost).await.expect("it is never closed")
    }

    /// Returns false if the replica has closed the stream.
    pub(crate) fn send(&self, requests: Vec<(u64, Request)>, share: OwnedSemaphorePermit) -> bool {
        self.handler.send(HandlerEvent::Requests(requests, share)).is_ok() && !self.replies.has_ended()
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        // Its handler may have ended already.
        let _ = self.handler.send(HandlerEvent::Close);
    }
}
