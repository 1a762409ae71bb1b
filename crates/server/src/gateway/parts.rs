//! Shows either end of a link that a large frame is arriving.
//!
//! gRPC hands over only whole messages, but each part of one wakes its reader to no avail.

use std::{
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll, Wake, Waker},
};

use tokio_stream::Stream;

pub(crate) enum Arrival<T> {
    Part,
    Whole(T),
}

pub(crate) struct WithParts<S> {
    frames: S,
    bell: Arc<Bell>,
}

/// Tells the stream's wake-ups from the others of its task.
struct Bell {
    has_rung: AtomicBool,
    task: Waker,
}

impl Bell {
    fn of(task: &Waker) -> Arc<Self> {
        Arc::new(Self { has_rung: false.into(), task: task.clone() })
    }
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.has_rung.store(true, Relaxed);
        self.task.wake_by_ref();
    }
}

impl<S> WithParts<S> {
    pub(crate) fn new(frames: S) -> Self {
        Self { frames, bell: Bell::of(Waker::noop()) }
    }
}

impl<S: Stream + Unpin> Stream for WithParts<S> {
    type Item = Arrival<S::Item>;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        let has_rung = self.bell.has_rung.swap(false, Relaxed);
        if !self.bell.task.will_wake(cx.waker()) {
            self.bell = Bell::of(cx.waker());
        }
        let waker = Waker::from(self.bell.clone());
        match Pin::new(&mut self.frames).poll_next(&mut Context::from_waker(&waker)) {
            Poll::Pending if has_rung => Poll::Ready(Some(Arrival::Part)),
            Poll::Pending => Poll::Pending,
            Poll::Ready(frame) => {
                // It may have rung meanwhile, for this very frame.
                self.bell.has_rung.store(false, Relaxed);
                Poll::Ready(frame.map(Arrival::Whole))
            }
        }
    }
}
