//! Hands the core's replies to their streams. A task does it, so the core wakes one thread for a whole step's replies.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use gavel_core::{
    Code, Input, Refusal, StreamId,
    handler::{Frame, Reply},
};
use tokio::sync::{Semaphore, mpsc};

use crate::handle::{Handle, Replies};

/// A small request can have a large answer, so those of this size share an allowance until they are sent.
const LARGE_ANSWER_BYTES: usize = 4 << 10;
const LARGE_ANSWERS_BYTES: usize = 256 << 20;
/// What a reply is taken to cost until it is sent, besides what it quotes.
const REPLY_BYTES: usize = 512;
/// Each link's room for unread replies. It holds an answer to every call that a replica takes, since one entry may
/// answer them all. None is shared, or a gateway that reads nothing could have the others' links closed.
const UNREAD_BYTES: usize = 128 << 20;

enum Errand {
    Open(mpsc::Sender<Replies>),
    Send(Replies),
    Close,
}

pub(super) struct Dispatcher {
    open: HashSet<StreamId>,
    large_answers: Arc<Semaphore>,
    errands: Vec<(StreamId, Errand)>,
    batches: mpsc::UnboundedSender<Vec<(StreamId, Errand)>>,
}

impl Dispatcher {
    /// Must be called within the runtime that serves the streams.
    pub(super) fn start(core: Handle) -> Self {
        let (batches, queued) = mpsc::unbounded_channel();
        tokio::spawn(run_errands(queued, core));
        let large_answers = Arc::new(Semaphore::new(LARGE_ANSWERS_BYTES));
        Self { open: HashSet::default(), large_answers, errands: Vec::new(), batches }
    }

    pub(super) fn open(&mut self, stream: StreamId, queue: mpsc::Sender<Replies>) {
        self.open.insert(stream);
        self.errands.push((stream, Errand::Open(queue)));
    }

    pub(super) fn is_open(&self, stream: StreamId) -> bool {
        self.open.contains(&stream)
    }

    pub(super) fn close(&mut self, stream: StreamId) {
        self.open.remove(&stream);
        self.errands.push((stream, Errand::Close));
    }

    /// Withholds the large answers that there is no room for.
    pub(super) fn send(&mut self, stream: StreamId, Frame { status, directory, items }: Frame) {
        let mut replies = Replies { items: items.into(), status, directory, shares: Vec::new() };
        for (_, reply) in &mut replies.items {
            let Reply::Status { status, .. } = reply else { continue };
            if let bytes @ LARGE_ANSWER_BYTES.. = status.bytes() {
                match self.large_answers.clone().try_acquire_many_owned(bytes as u32) {
                    Ok(share) => replies.shares.push(share),
                    Err(_) => {
                        let detail = "too many large answers are waiting to be read; try again with the same key";
                        *reply = Reply::Refused(Refusal::new(Code::OutcomeUnknown, detail));
                    }
                }
            }
        }
        self.errands.push((stream, Errand::Send(replies)));
    }

    pub(super) fn flush(&mut self) {
        if !self.errands.is_empty() {
            // Once the runtime has gone, the process is about to end.
            let _ = self.batches.send(std::mem::take(&mut self.errands));
        }
    }
}

/// A stream's unread replies.
struct Queue {
    unread: mpsc::Sender<Replies>,
    room: Arc<Semaphore>,
}

impl Queue {
    fn new(unread: mpsc::Sender<Replies>) -> Self {
        Self { unread, room: Arc::new(Semaphore::new(UNREAD_BYTES)) }
    }

    /// Returns whether there was room.
    fn push(&self, mut replies: Replies) -> bool {
        let cost = |(_, reply): &(u64, Reply)| match reply {
            // A large answer has paid for the rest already.
            Reply::Status { status, .. } => REPLY_BYTES + status.bytes().min(LARGE_ANSWER_BYTES),
            _ => REPLY_BYTES,
        };
        let bytes = replies.items.iter().map(cost).sum::<usize>().try_into().unwrap_or(u32::MAX);
        let Ok(share) = self.room.clone().try_acquire_many_owned(bytes) else { return false };
        replies.shares.push(share);
        self.unread.try_send(replies).is_ok()
    }
}

async fn run_errands(mut batches: mpsc::UnboundedReceiver<Vec<(StreamId, Errand)>>, core: Handle) {
    let mut queues = HashMap::default();
    while let Some(batch) = batches.recv().await {
        for (stream, errand) in batch {
            match errand {
                Errand::Open(queue) => _ = queues.insert(stream, Queue::new(queue)),
                Errand::Close => _ = queues.remove(&stream),
                Errand::Send(replies) => {
                    // Nothing may be skipped on a stream, so one that is not being read is closed.
                    if queues.get(&stream).is_some_and(|queue| !queue.push(replies)) {
                        queues.remove(&stream);
                        core.send(Input::StreamClosed(stream));
                    }
                }
            }
        }
    }
}
