//! Keeps a request's body, or a frame on a stream, from trickling, and counts the room that it takes.

use std::{
    pin::Pin,
    task::{Context, Poll},
    time::Duration,
};

use axum::body::Body;
use bytes::Bytes;
use gavel_proto::limits;
use http_body::{Frame, SizeHint};
use tokio::time::{Sleep, sleep};

use super::holdings::Charge;

const SEND_WITHIN: Duration = Duration::from_secs(10);
/// A frame on a stream has that long for each piece of this size, or a thin link could never carry a large payload.
const PIECE_BYTES: usize = 128 << 10;

/// A stream may be idle between its messages.
pub(super) fn require(body: Body, is_stream: bool, buffer: Option<Charge>) -> Body {
    Body::new(Prompt { body, framing: is_stream.then(Framing::default), deadline: None, arrived: 0, buffer })
}

struct Prompt {
    body: Body,
    framing: Option<Framing>,
    /// Runs from when the sender first keeps the reader waiting, so a busy replica does not count against it.
    deadline: Option<Pin<Box<Sleep>>>,
    /// Of the body, or of the stream's present message.
    arrived: usize,
    buffer: Option<Charge>,
}

/// How far a stream has got with a gRPC message, which starts with a flag and four bytes of length.
#[derive(Default)]
struct Framing {
    header_bytes: u8,
    left: u32,
}

impl Framing {
    /// Returns whether a message ended within these bytes.
    fn pass(&mut self, mut bytes: &[u8]) -> bool {
        let mut has_ended = false;
        while let Some((&byte, rest)) = bytes.split_first() {
            if self.header_bytes < 5 {
                // The flag is shifted out again.
                (self.header_bytes, self.left, bytes) = (self.header_bytes + 1, self.left << 8 | u32::from(byte), rest);
            } else {
                let taken = bytes.len().min(self.left as usize);
                (self.left, bytes) = (self.left - taken as u32, &bytes[taken..]);
            }
            if (self.header_bytes, self.left) == (5, 0) {
                (self.header_bytes, has_ended) = (0, true);
            }
        }
        has_ended
    }
}

impl http_body::Body for Prompt {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let Self { body, framing, deadline, arrived, buffer } = &mut *self;
        let polled = Pin::new(body).poll_frame(cx);
        if let Poll::Ready(Some(Ok(frame))) = &polled
            && let Some(bytes) = frame.data_ref()
        {
            let pieces = *arrived / PIECE_BYTES;
            // What is longer is thrown away as it comes.
            *arrived = (*arrived + bytes.len()).min(limits::LINK_FRAME_BYTES);
            buffer.iter_mut().for_each(|buffer| buffer.raise_to(*arrived));
            if framing.as_mut().is_some_and(|framing| framing.pass(bytes)) {
                (*deadline, *arrived) = (None, 0);
            } else if framing.is_some() && *arrived / PIECE_BYTES > pieces {
                *deadline = None;
            }
        }
        let is_waiting = polled.is_pending() && framing.as_ref().is_none_or(|framing| framing.header_bytes > 0);
        if is_waiting && deadline.get_or_insert_with(|| Box::pin(sleep(SEND_WITHIN))).as_mut().poll(cx).is_ready() {
            return Poll::Ready(Some(Err(axum::Error::new(format!("it took more than {SEND_WITHIN:?} to arrive")))));
        }
        polled
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
