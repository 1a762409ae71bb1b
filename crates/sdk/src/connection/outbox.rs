//! The requests that have yet to be written to a stream, encoded straight into the frames that will carry them.
//!
//! The writer takes whatever has gathered as one frame, so batches grow with the load and cost nothing without it.

use std::{
    collections::VecDeque,
    mem,
    pin::Pin,
    sync::{Arc, Mutex, MutexGuard},
    task::{Context, Poll, Waker},
    time::Duration,
};

use gavel_proto::{Request, limits};
use prost::Message;
use tokio::time::{Sleep, sleep};

use crate::client::CallRequest;

/// A stream with so many frames unwritten takes no more. Every result of a worker with the most slots fits.
const MAX_CLOSED_FRAMES: usize = 4096;
/// How protobuf introduces an element of `Requests.items`: field 1, with a length.
const ITEM_TAG: u8 = 1 << 3 | 2;

#[derive(Default)]
struct Queue {
    /// Frames that do not wait for the spacing: full ones, and pings, which are empty.
    closed: VecDeque<Vec<u8>>,
    /// The frame that is being filled, and how many requests it has.
    open: Vec<u8>,
    open_items: usize,
    /// The size of the last frame, which the next is likely to have too.
    expected_bytes: usize,
    /// What a congested gateway has asked for between two frames.
    spacing: Duration,
    phase: Phase,
    writer: Option<Waker>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Phase {
    #[default]
    Open,
    /// The stream ends once the queue is empty.
    Draining,
    Stopped,
}

impl Queue {
    fn take_open_frame(&mut self) -> Vec<u8> {
        self.expected_bytes = self.open.len().min(limits::FRAME_TARGET_BYTES);
        self.open_items = 0;
        mem::take(&mut self.open)
    }

    /// `encode` appends a `Request`, after its length.
    fn push(&mut self, encode: impl FnOnce(&mut Vec<u8>)) {
        if self.open.is_empty() {
            self.open.reserve(2 * self.expected_bytes);
        }
        self.open.push(ITEM_TAG);
        encode(&mut self.open);
        self.open_items += 1;
        if self.open.len() >= limits::FRAME_TARGET_BYTES || self.open_items >= limits::FRAME_ITEMS {
            let frame = self.take_open_frame();
            self.closed.push_back(frame);
        }
    }
}

/// What a stream's reader tells its writer.
#[derive(Clone, Default)]
pub(super) struct Control(Arc<Mutex<Queue>>);

impl Control {
    fn queue(&self) -> MutexGuard<'_, Queue> {
        self.0.lock().expect("nothing panics under this lock")
    }

    fn change<R>(&self, change: impl FnOnce(&mut Queue) -> R) -> R {
        let mut queue = self.queue();
        let result = change(&mut queue);
        let writer = queue.writer.take();
        drop(queue);
        writer.into_iter().for_each(Waker::wake);
        result
    }

    pub(super) fn set_spacing(&self, spacing: Duration) {
        self.queue().spacing = spacing;
    }

    /// Ends the stream without what is still queued.
    pub(super) fn stop(&self) {
        self.change(|queue| queue.phase = Phase::Stopped);
    }
}

/// The way onto one stream. Dropping it ends the stream, after what it has taken.
pub(super) struct Outbox(Control);

impl Outbox {
    pub(super) fn new() -> (Self, Frames) {
        let control = Control::default();
        (Self(control.clone()), Frames { control, pause: None })
    }

    pub(super) fn control(&self) -> Control {
        self.0.clone()
    }

    pub(super) fn send(&self, request: &Request) -> Result<(), Unsent> {
        self.add(|queue| queue.push(|frame| request.encode_length_delimited(frame).expect("a vector grows")))
    }

    pub(super) fn send_call(&self, call: &CallRequest) -> Result<(), Unsent> {
        self.add(|queue| queue.push(|frame| call.encode_length_delimited(frame)))
    }

    pub(super) fn ping(&self) -> Result<(), Unsent> {
        self.add(|queue| queue.closed.push_back(Vec::new()))
    }

    fn add(&self, add: impl FnOnce(&mut Queue)) -> Result<(), Unsent> {
        self.0.change(|queue| {
            if queue.phase != Phase::Open {
                return Err(Unsent::Stopped);
            }
            if queue.closed.len() >= MAX_CLOSED_FRAMES {
                return Err(Unsent::Full);
            }
            add(queue);
            Ok(())
        })
    }
}

impl Drop for Outbox {
    fn drop(&mut self) {
        self.0.change(|queue| queue.phase = queue.phase.max(Phase::Draining));
    }
}

#[derive(Debug)]
pub(super) enum Unsent {
    Stopped,
    Full,
}

/// What the writer sends: each item is an encoded `Requests`.
pub(super) struct Frames {
    control: Control,
    /// The wait for the spacing since the last frame.
    pause: Option<Pin<Box<Sleep>>>,
}

impl tokio_stream::Stream for Frames {
    type Item = Vec<u8>;

    fn poll_next(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Vec<u8>>> {
        let Self { control, pause } = self.get_mut();
        let is_spaced = pause.as_mut().is_some_and(|pause| pause.as_mut().poll(cx).is_pending());
        let mut queue = control.queue();
        if queue.phase == Phase::Stopped {
            return Poll::Ready(None);
        }

        let is_draining = queue.phase == Phase::Draining;
        let frame = if let Some(frame) = queue.closed.pop_front() {
            frame
        } else if !queue.open.is_empty() && (is_draining || !is_spaced) {
            queue.take_open_frame()
        } else if is_draining {
            return Poll::Ready(None);
        } else {
            queue.writer = Some(cx.waker().clone());
            return Poll::Pending;
        };
        if !frame.is_empty() {
            *pause = (!queue.spacing.is_zero()).then(|| Box::pin(sleep(queue.spacing)));
        }
        Poll::Ready(Some(frame))
    }
}

impl Drop for Frames {
    fn drop(&mut self) {
        self.control.stop();
    }
}

#[cfg(test)]
mod tests {
    use gavel_proto::{GetJobRequest, Requests, request};
    use tokio_stream::{Stream, StreamExt};

    use super::*;

    fn read(id: u64, key: String) -> Request {
        let body = request::Body::GetJob(GetJobRequest { key, ..Default::default() });
        Request { id, body: Some(body), ..Default::default() }
    }

    #[tokio::test]
    async fn a_ping_does_not_wait_for_the_spacing() {
        let (outbox, mut frames) = Outbox::new();
        outbox.control().set_spacing(Duration::from_secs(3600));
        let mut items_sent_after = |sent: Result<(), Unsent>| {
            sent.unwrap();
            let frame = Pin::new(&mut frames).poll_next(&mut Context::from_waker(Waker::noop()));
            frame.map(|frame| Requests::decode(&*frame.unwrap()).unwrap().items.len())
        };
        let call = read(1, String::new());
        assert_eq!(items_sent_after(outbox.send(&call)), Poll::Ready(1));
        assert_eq!(items_sent_after(outbox.send(&call)), Poll::Pending);
        assert_eq!(items_sent_after(outbox.ping()), Poll::Ready(0));
    }

    #[tokio::test]
    async fn frames_keep_the_order_and_the_limits_and_outlast_the_outbox() {
        let (outbox, frames) = Outbox::new();
        let sent = Vec::from_iter((0..10_000).map(|id| read(id, "k".repeat(if id < 9000 { 1 } else { 1000 }))));
        sent.iter().for_each(|request| outbox.send(request).unwrap());
        drop(outbox);

        let mut received = Vec::new();
        for frame in frames.collect::<Vec<_>>().await {
            let Requests { items } = Requests::decode(&*frame).unwrap();
            assert!(items.len() <= limits::FRAME_ITEMS && frame.len() < limits::FRAME_TARGET_BYTES + 1100);
            received.extend(items);
        }
        assert_eq!(received, sent);
    }
}
