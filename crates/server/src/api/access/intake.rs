//! Counts what an HTTP/2 connection has read from its socket and its calls have yet to take.
//!
//! The window does not bound that: each frame has a cost of its own, and keeps the whole buffer that it was read into.
//! So everything that is read counts, less what calls take, until a moment at which no call has anything waiting.

use std::{
    future::poll_fn,
    io::{self, IoSlice},
    pin::Pin,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    task::{Context, Poll, Wake, Waker, ready},
};

use axum::body::Body;
use bytes::Bytes;
use http_body::{Body as _, Frame, SizeHint};
use hyper::{Request, Version, body::Incoming};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::Visitor;

const PREFACE_BYTES: usize = 24;
const HEADER_BYTES: usize = 9;
const DATA_FRAME: u8 = 0;
/// What a frame of data costs while it waits, besides its own bytes.
const FRAME_BYTES: usize = 256;
/// Part of what any connection costs.
const UNCHARGED_BYTES: usize = 16 << 10;

#[derive(Default)]
pub(crate) struct Intake {
    bytes: AtomicUsize,
    /// How many bodies may have frames waiting.
    behind: AtomicUsize,
}

impl Intake {
    pub(crate) fn meter<Io>(self: &Arc<Self>, io: Io) -> Metered<Io> {
        Metered { io, intake: self.clone(), left: PREFACE_BYTES, header: [0; HEADER_BYTES], header_bytes: 0 }
    }

    /// Must be called by the connection itself, as it accepts the request.
    pub(crate) fn watch(self: &Arc<Self>, request: Request<Incoming>) -> Request<Body> {
        if request.version() != Version::HTTP_2 || request.body().is_end_stream() {
            return request.map(Body::new);
        }
        self.behind.fetch_add(1, SeqCst);
        let reader = Arc::new(Reader { intake: self.clone(), state: Mutex::new(State::Behind) });
        request.map(|body| Body::new(Watched { body, waker: reader.clone().into(), reader }))
    }

    /// Runs a connection, and charges its visitor. Between two polls, all that it has read has reached its bodies.
    pub(crate) async fn run<F: Future + Unpin>(&self, mut connection: F, visitor: &Visitor) -> F::Output {
        let mut charge = visitor.account.open_buffer();
        poll_fn(|cx| {
            self.waiting_bytes();
            let polled = Pin::new(&mut connection).poll(cx);
            charge.set_to(self.waiting_bytes().saturating_sub(UNCHARGED_BYTES));
            polled
        })
        .await
    }

    /// Starts the count afresh if nothing is waiting.
    fn waiting_bytes(&self) -> usize {
        if self.behind.load(SeqCst) == 0 {
            self.bytes.store(0, SeqCst);
        }
        self.bytes.load(SeqCst)
    }
}

pub(crate) struct Metered<Io> {
    io: Io,
    intake: Arc<Intake>,
    /// How far it is to the next frame's header.
    left: usize,
    header: [u8; HEADER_BYTES],
    header_bytes: usize,
}

impl<Io> Metered<Io> {
    fn count(&mut self, mut bytes: &[u8]) {
        let mut cost = bytes.len();
        loop {
            let skipped = bytes.len().min(self.left);
            self.left -= skipped;
            let Some((&byte, rest)) = bytes[skipped..].split_first() else { break };
            (self.header[self.header_bytes], bytes) = (byte, rest);
            self.header_bytes = (self.header_bytes + 1) % HEADER_BYTES;
            if self.header_bytes == 0 {
                let [high, middle, low, kind, ..] = self.header;
                self.left = u32::from_be_bytes([0, high, middle, low]) as usize;
                cost += if kind == DATA_FRAME { FRAME_BYTES } else { 0 };
            }
        }
        self.intake.bytes.fetch_add(cost, SeqCst);
    }
}

impl<Io: AsyncRead + Unpin> AsyncRead for Metered<Io> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.io).poll_read(cx, buffer))?;
        self.count(&buffer.filled()[before..]);
        Poll::Ready(Ok(()))
    }
}

impl<Io: AsyncWrite + Unpin> AsyncWrite for Metered<Io> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.io).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        pieces: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.io).poll_write_vectored(cx, pieces)
    }

    fn is_write_vectored(&self) -> bool {
        self.io.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.io).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.io).poll_shutdown(cx)
    }
}

/// Stands between a body and the task that reads it, to learn when a frame arrives.
struct Reader {
    intake: Arc<Intake>,
    state: Mutex<State>,
}

enum State {
    Behind,
    /// Behind, unless the poll that is under way finds nothing, and nothing arrives meanwhile.
    Looking,
    Waiting(Waker),
    Done,
}

impl Reader {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics under this lock")
    }

    /// Returns the state that it was in.
    fn change(&self, state: &mut State, to: State) -> State {
        let is_behind = |state: &State| matches!(state, State::Behind | State::Looking);
        match (&*state, is_behind(state), is_behind(&to)) {
            (State::Done, ..) => return State::Done,
            (_, false, true) => _ = self.intake.behind.fetch_add(1, SeqCst),
            (_, true, false) => _ = self.intake.behind.fetch_sub(1, SeqCst),
            _ => {}
        }
        std::mem::replace(state, to)
    }

    fn set(&self, to: State) -> State {
        self.change(&mut self.state(), to)
    }
}

impl Wake for Reader {
    fn wake(self: Arc<Self>) {
        if let State::Waiting(task) = self.set(State::Behind) {
            task.wake();
        }
    }
}

struct Watched {
    body: Incoming,
    reader: Arc<Reader>,
    waker: Waker,
}

impl http_body::Body for Watched {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        let Self { body, reader, waker } = &mut *self;
        reader.set(State::Looking);
        let polled = Pin::new(body).poll_frame(&mut Context::from_waker(waker));
        match &polled {
            Poll::Ready(Some(Ok(frame))) => {
                let taken = frame.data_ref().map_or(0, |data| HEADER_BYTES + FRAME_BYTES + data.len());
                let _ = reader.intake.bytes.fetch_update(SeqCst, SeqCst, |bytes| Some(bytes.saturating_sub(taken)));
            }
            Poll::Ready(_) => _ = reader.set(State::Done),
            Poll::Pending => match &mut *reader.state() {
                state @ State::Looking => _ = reader.change(state, State::Waiting(cx.waker().clone())),
                _ => cx.waker().wake_by_ref(),
            },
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

impl Drop for Watched {
    fn drop(&mut self) {
        self.reader.set(State::Done);
    }
}
