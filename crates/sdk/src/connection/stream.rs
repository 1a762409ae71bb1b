//! One `Exchange` call, on a connection of its own to one gateway.

use std::{
    error::Error,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    },
    task::{Context, Poll},
    time::Duration,
};

use gavel_proto::{Code, Hello, Problem, Replies, Request, Requests, limits, request};
use prost::Message;
use tokio::{
    sync::mpsc,
    time::{Sleep, sleep},
};
use tokio_util::sync::CancellationToken;
use tonic::{Status, Streaming};

use super::{Endpoint, multiplexer::MAX_CALLS};

const LONGEST_FRAME_SPACING_MS: u32 = 1000;
const LARGEST_FRAME_BYTES: usize = 2 * limits::FRAME_BYTES;

/// A stream, with its first frame.
pub(super) type Greeted = (mpsc::Sender<Request>, Incoming, Replies);

/// The frames that a gateway sends on a stream.
pub(super) struct Incoming {
    replies: Streaming<Replies>,
    /// Those of a large frame that have come so far.
    pieces: Vec<u8>,
    sending: Arc<Sending>,
    /// Its connection is about to end, because a CA has been retired.
    pub(super) retired: CancellationToken,
}

/// What a stream's reader tells its writer.
#[derive(Default)]
struct Sending {
    /// What a congested gateway has asked for.
    frame_spacing_ms: AtomicU32,
    is_stopped: AtomicBool,
}

impl Incoming {
    pub(super) async fn next(&mut self) -> Result<Replies, Status> {
        let frame = self.replies.message().await?;
        let frame = frame.ok_or_else(|| Problem::new(Code::NoQuorum, "the gateway closed the stream"))?;
        self.sending.frame_spacing_ms.store(frame.frame_spacing_ms.min(LONGEST_FRAME_SPACING_MS), Relaxed);
        if frame.piece.is_empty() {
            return Ok(frame);
        }
        self.pieces.extend_from_slice(&frame.piece);
        if self.pieces.len() > LARGEST_FRAME_BYTES {
            Err(Status::unavailable("the gateway's frame is too large"))
        } else if frame.is_mid_frame {
            Ok(frame)
        } else {
            Replies::decode(&*std::mem::take(&mut self.pieces)).map_err(|why| Status::unavailable(why.to_string()))
        }
    }

    /// Discards what is still queued. Its callers are about to send it elsewhere, or to report a failure.
    pub(super) fn stop_sending(&self) {
        self.sending.is_stopped.store(true, Relaxed);
    }
}

impl Drop for Incoming {
    fn drop(&mut self) {
        self.stop_sending();
    }
}

pub(super) async fn connect(endpoint: Result<Endpoint, Problem>, hello: Hello) -> Result<Greeted, Problem> {
    let endpoint = endpoint?;
    let unreachable = |error: &dyn Error| {
        let root_cause = std::iter::successors(Some(error), |&error| error.source()).last().unwrap_or(error);
        let detail = format!("cannot reach {}: {root_cause}; check that it is running", endpoint.address());
        Problem::new(Code::NoQuorum, detail)
    };
    let refused = |status: Status| match status.code() {
        tonic::Code::Unauthenticated => Problem::new(Code::Unauthenticated, status.message()),
        _ => unreachable(&status),
    };

    let retired = CancellationToken::new();
    let client = endpoint.connect(retired.clone()).await.map_err(|error| unreachable(&error))?;
    let (requests, queued) = mpsc::channel(2 * MAX_CALLS);
    requests
        .try_send(Request { id: 0, lineage: 0, is_key_new: false, body: Some(request::Body::Hello(hello)) })
        .expect("the channel is new");
    let mut client = client.max_decoding_message_size(LARGEST_FRAME_BYTES);
    let sending = Arc::new(Sending::default());
    let frames =
        Frames { queued, items: Vec::new(), bytes: 0, owes_ping: false, sending: sending.clone(), pause: None };
    let replies = client.exchange(frames).await.map_err(refused)?.into_inner();
    let mut incoming = Incoming { replies, pieces: Vec::new(), sending, retired };
    let first = incoming.next().await.map_err(refused)?;
    Ok((requests, incoming, first))
}

/// Sends whatever has queued up as one frame, so batches grow with the load and cost nothing without it.
/// A request with no body stands for a ping, which is a frame of its own and is never held back.
struct Frames {
    queued: mpsc::Receiver<Request>,
    /// The next frame, and its size.
    items: Vec<Request>,
    bytes: usize,
    owes_ping: bool,
    sending: Arc<Sending>,
    /// The wait for the spacing since the last frame.
    pause: Option<Pin<Box<Sleep>>>,
}

impl Frames {
    fn is_full(&self) -> bool {
        self.bytes >= limits::FRAME_TARGET_BYTES || self.items.len() >= limits::FRAME_ITEMS
    }
}

impl tokio_stream::Stream for Frames {
    type Item = Requests;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Requests>> {
        if self.sending.is_stopped.load(Relaxed) {
            return Poll::Ready(None);
        }
        let is_spaced = self.pause.as_mut().is_some_and(|pause| pause.as_mut().poll(cx).is_pending());
        let mut has_ended = false;
        while !self.is_full() && !self.owes_ping && !has_ended {
            // Polling alone would use up the task's budget, and cut a burst short.
            let next =
                self.queued.try_recv().map_or_else(|_| self.queued.poll_recv(cx), |next| Poll::Ready(Some(next)));
            match next {
                Poll::Ready(Some(request)) if request.body.is_none() => self.owes_ping = true,
                Poll::Ready(Some(request)) => {
                    self.bytes += request.encoded_len();
                    self.items.push(request);
                }
                Poll::Ready(None) => has_ended = true,
                Poll::Pending => break,
            }
        }

        if !self.items.is_empty() && (!is_spaced || has_ended || self.is_full()) {
            let spacing = Duration::from_millis(self.sending.frame_spacing_ms.load(Relaxed).into());
            self.pause = (!spacing.is_zero()).then(|| Box::pin(sleep(spacing)));
            self.bytes = 0;
            return Poll::Ready(Some(Requests { items: std::mem::take(&mut self.items) }));
        }
        if std::mem::take(&mut self.owes_ping) {
            return Poll::Ready(Some(Requests::default()));
        }
        if has_ended { Poll::Ready(None) } else { Poll::Pending }
    }
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use tokio_stream::Stream;

    use super::*;

    #[tokio::test]
    async fn a_ping_does_not_wait_for_the_spacing() {
        let (requests, queued) = mpsc::channel(8);
        let sending = Arc::new(Sending { frame_spacing_ms: AtomicU32::new(3_600_000), ..Sending::default() });
        let mut frames = Frames { queued, items: Vec::new(), bytes: 0, owes_ping: false, sending, pause: None };
        let mut items_sent_after = |body| {
            requests.try_send(Request { id: 1, lineage: 0, is_key_new: false, body }).unwrap();
            let frame = Pin::new(&mut frames).poll_next(&mut Context::from_waker(Waker::noop()));
            frame.map(|frame| frame.unwrap().items.len())
        };
        let call = || Some(request::Body::GetJob(Default::default()));
        assert_eq!(items_sent_after(call()), Poll::Ready(1));
        assert_eq!(items_sent_after(call()), Poll::Pending);
        assert_eq!(items_sent_after(None), Poll::Ready(0));
    }
}
