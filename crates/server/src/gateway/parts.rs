//! Shows either end of a link that a large frame is arriving.
//!
//! gRPC hands over only whole messages, but each part of one wakes its reader to no avail.

use std::{
    pin::Pin,
    task::{Context, Poll},
};

use gavel_bypass::Bell;
use tokio_stream::Stream;

pub(crate) enum Arrival<T> {
    Part,
    Whole(T),
}

pub(crate) struct WithParts<S> {
    frames: S,
    bell: Bell,
}

impl<S> WithParts<S> {
    pub(crate) fn new(frames: S) -> Self {
        Self { frames, bell: Bell::default() }
    }
}

impl<S: Stream + Unpin> Stream for WithParts<S> {
    type Item = Arrival<S::Item>;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        let has_rung = self.bell.take_ring();
        self.bell.follow(cx.waker());
        let Self { frames, bell } = &mut *self;
        match Pin::new(frames).poll_next(&mut bell.context()) {
            Poll::Pending if has_rung => Poll::Ready(Some(Arrival::Part)),
            Poll::Pending => Poll::Pending,
            Poll::Ready(frame) => {
                // It may have rung meanwhile, for this very frame.
                bell.take_ring();
                Poll::Ready(frame.map(Arrival::Whole))
            }
        }
    }
}
