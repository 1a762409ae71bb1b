//! Counts what an HTTP/2 connection has read from its socket and its calls have yet to take.
//!
//! The window does not bound that: each frame has a cost of its own, and keeps the whole buffer that it was read into.
//! So everything that is read counts, less what calls take, until a moment at which no call has anything waiting.
//!
//! It also counts all that a stranger sends, in any protocol, and lets the HTTP layer have only a little at a time.

use std::{
    future::poll_fn,
    io::{self, IoSlice},
    pin::Pin,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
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
const HEADERS_FRAME: u8 = 1;
const END_HEADERS: u8 = 4;
/// What the HTTP layer keeps for a stream, even one that it refuses by itself.
const STREAM_BYTES: usize = 1 << 10;
/// What headers may have been decoded to while the rest of them is awaited, however few bytes they came in.
const UNFINISHED_HEADERS_BYTES: usize = 64 << 10;
/// The HTTP layer decodes all that it can read before it hands over the first call, and a byte can become a hundred.
const STRANGERS_TURN_BYTES: usize = 4 << 10;
/// What a frame of data costs while it waits, besides its own bytes.
const FRAME_BYTES: usize = 256;
/// Part of what any connection costs.
const UNCHARGED_BYTES: usize = 16 << 10;

#[derive(Default)]
pub(crate) struct Intake {
    bytes: AtomicUsize,
    /// How many bodies may have frames waiting.
    behind: AtomicUsize,
    is_known: AtomicBool,
    /// The cost of what has been read from a stranger in this poll of its connection.
    turn_bytes: AtomicUsize,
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
    pub(crate) async fn run<F: Future + Unpin>(&self, mut connection: F, visitor: &Visitor) {
        let mut charge = visitor.account.open_buffer();
        poll_fn(|cx| {
            self.waiting_bytes();
            let polled = Pin::new(&mut connection).poll(cx);
            if self.is_known.load(SeqCst) || visitor.is_known() {
                self.is_known.store(true, SeqCst);
                charge.set_to(self.waiting_bytes().saturating_sub(UNCHARGED_BYTES));
            } else if visitor.is_cut_off() {
                return Poll::Ready(());
            } else {
                visitor.count_strangers_bytes(self.turn_bytes.swap(0, SeqCst));
            }
            polled.map(drop)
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
    /// Returns what they cost if they are a stranger's.
    fn count(&mut self, mut bytes: &[u8]) -> usize {
        let (mut cost, mut headers_cost) = (bytes.len(), 0);
        loop {
            let skipped = bytes.len().min(self.left);
            self.left -= skipped;
            let Some((&byte, rest)) = bytes[skipped..].split_first() else { break };
            (self.header[self.header_bytes], bytes) = (byte, rest);
            self.header_bytes = (self.header_bytes + 1) % HEADER_BYTES;
            if self.header_bytes == 0 {
                let [high, middle, low, kind, flags, ..] = self.header;
                self.left = u32::from_be_bytes([0, high, middle, low]) as usize;
                match kind {
                    DATA_FRAME => cost += FRAME_BYTES,
                    HEADERS_FRAME if flags & END_HEADERS == 0 => headers_cost += UNFINISHED_HEADERS_BYTES,
                    HEADERS_FRAME => headers_cost += STREAM_BYTES,
                    _ => {}
                }
            }
        }
        self.intake.bytes.fetch_add(cost, SeqCst);
        cost + headers_cost
    }
}

impl<Io: AsyncRead + Unpin> AsyncRead for Metered<Io> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        if self.intake.is_known.load(SeqCst) {
            let before = buffer.filled().len();
            ready!(Pin::new(&mut self.io).poll_read(cx, buffer))?;
            self.count(&buffer.filled()[before..]);
            return Poll::Ready(Ok(()));
        }
        let allowed @ 1.. = STRANGERS_TURN_BYTES.saturating_sub(self.intake.turn_bytes.load(SeqCst)) else {
            cx.waker().wake_by_ref();
            return Poll::Pending;
        };
        let mut piece = ReadBuf::new(buffer.initialize_unfilled_to(allowed.min(buffer.remaining())));
        ready!(Pin::new(&mut self.io).poll_read(cx, &mut piece))?;
        let (cost, length) = (self.count(piece.filled()), piece.filled().len());
        self.intake.turn_bytes.fetch_add(cost, SeqCst);
        buffer.advance(length);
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
