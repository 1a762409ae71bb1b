//! Keeps a request's body from trickling.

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
use tokio_stream::StreamExt;

const SEND_WITHIN: Duration = Duration::from_secs(10);

pub(super) fn require(body: Body) -> Body {
    Body::new(Prompt { body, deadline: Box::pin(sleep(SEND_WITHIN)) })
}

/// Before a refusal, which some clients cannot hear while they are still sending.
pub(super) async fn discard(body: Body) {
    let (mut chunks, mut bytes) = (body.into_data_stream(), 0);
    while bytes <= limits::FRAME_BYTES
        && let Some(Ok(chunk)) = chunks.next().await
    {
        bytes += chunk.len();
    }
}

struct Prompt {
    body: Body,
    deadline: Pin<Box<Sleep>>,
}

impl http_body::Body for Prompt {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        match Pin::new(&mut self.body).poll_frame(cx) {
            Poll::Pending if self.deadline.as_mut().poll(cx).is_ready() => {
                Poll::Ready(Some(Err(axum::Error::new(format!("it took more than {SEND_WITHIN:?} to arrive")))))
            }
            polled => polled,
        }
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
