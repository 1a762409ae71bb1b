//! Takes a stream's small messages round the HTTP/2 library, in its connection's own task.
//!
//! Through the library, a packet passes three tasks and a dozen layers, whose memory is cold among thousands of
//! connections. So while a stream is its connection's only call, and once a server has admitted it, its plain frames of data are
//! taken out of what the library reads, and put in between what it writes. The peer sees nothing but HTTP/2.
//!
//! All else still goes through the library, and meets its guards and ours: other frames and calls, and any message that
//! is large, cut in two, malformed, or behind one of those.
//!
//! The library alone keeps the peer's windows. To send, the lane has it send *filler*, which never reaches the
//! socket, and spends the credit that this has used up. `journal/decisions/the-wide-fleets-packets.md` has the reasons.

mod bell;
mod framing;
mod lane;
#[cfg(test)]
mod tests;

use std::{
    cell::RefCell,
    future::poll_fn,
    io::{self, IoSlice},
    pin::{Pin, pin},
    sync::{Arc, Mutex, MutexGuard, Weak},
    task::{Context, Poll, Waker, ready},
};

use bytes::Bytes;
use http_body::{Body, Frame, SizeHint};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    task::coop::poll_proceed,
};

pub use bell::Bell;
use lane::{FILLER_BYTES, Lane};

/// A connection holds no more than this for a library that has stopped reading.
const READ_BYTES: usize = 16 << 10;
static FILLER: [u8; FILLER_BYTES] = [0; FILLER_BYTES];

thread_local! {
    static READ_BUFFER: RefCell<Box<[u8]>> = RefCell::new(vec![0; READ_BYTES].into());
}

pub type Outgoing<P> = Result<<P as Party>::Message, <P as Party>::End>;

/// What a stream's messages come from and go to.
pub trait Party: Send + 'static {
    type Message: Send;
    /// Why it sends no more.
    type End: Send;

    /// Returns false, having done nothing, to have the message come through the library.
    fn take(&mut self, message: &[u8]) -> bool;

    fn poll_next(&mut self, cx: &mut Context<'_>) -> Poll<Outgoing<Self>>;

    /// How many bytes [`Party::write`] adds, and the library sends. Neither may compress them.
    fn length(message: &Self::Message) -> usize;

    fn write(message: &Self::Message, out: &mut Vec<u8>);
}

pub trait Socket: AsyncRead + AsyncWrite + Unpin + Send + 'static {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send + 'static> Socket for T {}

struct Shared<P: Party, S: ?Sized = dyn Socket> {
    lane: Lane,
    /// From then on the lane reads the socket, and the library reads the lane.
    has_opened: bool,
    party: Option<P>,
    /// The library may have written half a frame.
    is_unflushed: bool,
    /// The socket has yet to take all that the lane has for it.
    is_blocked: bool,
    /// How the socket's input has ended.
    end: Option<io::Result<()>>,
    /// The connection's task.
    task: Waker,
    /// The library's task for the stream, while it waits for a message, and the message that it is to send.
    sender: Option<Waker>,
    for_sender: Option<Box<Outgoing<P>>>,
    socket: S,
}

/// A connection's socket, as the library sees it.
pub struct Bypass<P: Party>(Arc<Mutex<Shared<P>>>);

impl<P: Party> Clone for Bypass<P> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

/// Goes with a connection's first call. It does not keep the socket open.
pub struct Entrance<P: Party>(Weak<Mutex<Shared<P>>>);

impl<P: Party> Clone for Entrance<P> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

/// The messages that the library must send. Dropping it closes the lane, and drops the party.
pub struct Remainder<P: Party>(Entrance<P>);

fn lock<P: Party>(shared: &Mutex<Shared<P>>) -> MutexGuard<'_, Shared<P>> {
    shared.lock().expect("nothing panics under this lock")
}

impl<P: Party> Bypass<P> {
    /// It passes everything on unchanged, until [`Entrance::open`].
    pub fn for_server(socket: impl Socket) -> Self {
        Self::new(socket, Lane::for_server(), None)
    }

    /// The first call must be the party's, with a body that is [`Entrance::with_filler`].
    pub fn for_client(socket: impl Socket, party: P) -> (Self, Remainder<P>) {
        let bypass = Self::new(socket, Lane::for_client(), Some(party));
        let remainder = Remainder(bypass.entrance());
        (bypass, remainder)
    }

    fn new(socket: impl Socket, lane: Lane, party: Option<P>) -> Self {
        Self(Arc::new(Mutex::new(Shared {
            lane,
            has_opened: party.is_some(),
            party,
            is_unflushed: false,
            is_blocked: false,
            end: None,
            task: Waker::noop().clone(),
            sender: None,
            for_sender: None,
            socket,
        })))
    }

    pub fn entrance(&self) -> Entrance<P> {
        Entrance(Arc::downgrade(&self.0))
    }

    /// Runs the lane, and `library` only when something has woken that. It must be all that uses the socket.
    pub async fn run(self, library: impl Future<Output = ()>) {
        let (mut library, mut bell) = (pin!(library), Bell::default());
        poll_fn(move |cx| {
            // A connection changes its task when it moves to another loop.
            let has_moved = bell.follow(cx.waker());
            if has_moved {
                lock(&self.0).task.clone_from(cx.waker());
            }
            let for_library = &mut bell.context();
            let mut is_due = bell.take_ring() || has_moved;
            loop {
                if is_due && library.as_mut().poll(for_library).is_ready() {
                    return Poll::Ready(());
                }
                is_due = lock(&self.0).step(cx, for_library);
                if !is_due {
                    return Poll::Pending;
                }
                // Returned credit can keep the library busy with no socket to make it give way.
                ready!(poll_proceed(for_library)).made_progress();
            }
        })
        .await
    }
}

impl<P: Party> Shared<P> {
    /// Returns whether the library has more to read.
    fn step(&mut self, cx: &mut Context<'_>, for_library: &mut Context<'_>) -> bool {
        if !self.has_opened {
            return false;
        }
        let had = (self.lane.for_library.len(), self.end.is_some());
        while self.lane.for_library.is_empty() && self.end.is_none() && self.read(cx).is_ready() {}
        self.write(for_library);
        while self.sender.is_some()
            && let Some(party) = &mut self.party
            && let Poll::Ready(message) = party.poll_next(cx)
        {
            if message.as_ref().is_ok_and(|message| self.lane.send(P::length(message), |out| P::write(message, out))) {
                self.write(for_library);
            } else {
                self.for_sender = Some(Box::new(message));
                self.sender.take().into_iter().for_each(Waker::wake);
            }
        }
        self.lane.settle();
        self.write(for_library);
        had != (self.lane.for_library.len(), self.end.is_some())
    }

    fn read(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        READ_BUFFER.with_borrow_mut(|buffer| {
            let mut buffer = ReadBuf::new(buffer);
            match ready!(Pin::new(&mut self.socket).poll_read(cx, &mut buffer)) {
                Ok(()) if !buffer.filled().is_empty() => {
                    let take = |message: &[u8]| self.party.as_mut().is_some_and(|party| party.take(message));
                    self.lane.receive(buffer.filled(), take);
                }
                end => self.end = Some(end),
            }
            Poll::Ready(())
        })
    }

    /// A socket wakes only one writer, so that must be the library, which is also the one to report a failure.
    fn write(&mut self, for_library: &mut Context<'_>) {
        if (self.is_blocked || !self.lane.for_socket.is_empty())
            && let Poll::Ready(Err(error)) = self.poll_flush(for_library)
        {
            self.lane.close();
            self.end.get_or_insert(Err(error));
        }
    }

    fn poll_flush(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.is_blocked = true;
        while !self.lane.for_socket.is_empty() {
            match ready!(Pin::new(&mut self.socket).poll_write(cx, &self.lane.for_socket))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written => drop_first(&mut self.lane.for_socket, written),
            }
        }
        ready!(Pin::new(&mut self.socket).poll_flush(cx))?;
        self.is_blocked = false;
        Poll::Ready(Ok(()))
    }
}

/// Thousands of idle connections must not each keep a buffer.
fn drop_first(buffer: &mut Vec<u8>, bytes: usize) {
    if bytes == buffer.len() { *buffer = Vec::new() } else { drop(buffer.drain(..bytes)) }
}

impl<P: Party> AsyncRead for Bypass<P> {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let Shared { lane, has_opened, end, socket, .. } = &mut *lock(&self.0);
        if !*has_opened {
            let before = buffer.filled().len();
            ready!(Pin::new(socket).poll_read(cx, buffer))?;
            lane.overhear(&buffer.filled()[before..]);
        } else if !lane.for_library.is_empty() {
            let bytes = lane.for_library.len().min(buffer.remaining());
            buffer.put_slice(&lane.for_library[..bytes]);
            drop_first(&mut lane.for_library, bytes);
        } else {
            // `Bypass::run` polls the library again when there is more.
            return end.as_mut().map_or(Poll::Pending, |end| Poll::Ready(std::mem::replace(end, Ok(()))));
        }
        Poll::Ready(Ok(()))
    }
}

impl<P: Party> AsyncWrite for Bypass<P> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let shared = &mut *lock(&self.0);
        if !shared.has_opened {
            shared.is_unflushed = true;
            return Pin::new(&mut shared.socket).poll_write_vectored(cx, slices);
        }
        if shared.lane.for_socket.len() >= READ_BYTES {
            ready!(shared.poll_flush(cx))?;
        }
        // A caller's settings may allow frames of 16 MiB, and what is copied here is charged to nobody.
        let mut room = READ_BYTES + framing::HEADER_BYTES;
        for slice in slices {
            let taken = &slice[..slice.len().min(room)];
            shared.lane.forward(taken);
            room -= taken.len();
        }
        Poll::Ready(Ok(READ_BYTES + framing::HEADER_BYTES - room))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let shared = &mut *lock(&self.0);
        shared.is_unflushed = false;
        shared.poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let shared = &mut *lock(&self.0);
        shared.lane.close();
        ready!(shared.poll_flush(cx))?;
        Pin::new(&mut shared.socket).poll_shutdown(cx)
    }
}

impl<P: Party> Entrance<P> {
    fn with<T>(&self, change: impl FnOnce(&mut Shared<P>) -> T) -> Option<T> {
        Some(change(&mut lock(&*self.0.upgrade()?)))
    }

    /// Must come before the call's answer begins, which must be [`Entrance::with_filler`]. Otherwise returns the party.
    pub fn open(&self, party: P) -> Result<Remainder<P>, P> {
        let Some(shared) = self.0.upgrade() else { return Err(party) };
        let shared = &mut *lock(&shared);
        if shared.is_unflushed || !shared.lane.can_open() {
            return Err(party);
        }
        (shared.has_opened, shared.party) = (true, Some(party));
        shared.task.wake_by_ref();
        Ok(Remainder(self.clone()))
    }

    /// The stream's reader has dealt with a message of this length. Later ones do not overtake it.
    pub fn note_acted_on(&self, length: usize) {
        self.with(|shared| shared.lane.note_acted_on(length));
    }

    pub fn with_filler<B>(self, body: B) -> WithFiller<B, P> {
        WithFiller { body, entrance: self }
    }
}

impl<P: Party> Remainder<P> {
    /// Gives `None` once the connection has closed.
    pub fn poll_next(&mut self, cx: &mut Context<'_>) -> Poll<Option<Outgoing<P>>> {
        let next = self.0.with(|Shared { lane, party, task, sender, for_sender, .. }| {
            if let Some(message) = for_sender.take() {
                return Poll::Ready(Some(*message));
            }
            // So a first message shares the packet of its headers, and a closed lane costs no detour.
            if let Some(party) = party.as_mut().filter(|_| !lane.has_credit())
                && let Poll::Ready(message) = party.poll_next(&mut Context::from_waker(task))
            {
                message.iter().for_each(|message| lane.entrust(P::length(message)));
                return Poll::Ready(Some(message));
            }
            if sender.replace(cx.waker().clone()).is_none() {
                task.wake_by_ref();
            }
            Poll::Pending
        });
        next.unwrap_or(Poll::Ready(None))
    }
}

impl<P: Party> Drop for Remainder<P> {
    fn drop(&mut self) {
        self.0.with(|shared| {
            shared.lane.close();
            shared.task.wake_by_ref();
            shared.party.take()
        });
    }
}

/// A body that is made of a [`Remainder`].
pub struct WithFiller<B, P: Party> {
    body: B,
    entrance: Entrance<P>,
}

impl<B: Body<Data = Bytes> + Unpin, P: Party> Body for WithFiller<B, P> {
    type Data = Bytes;
    type Error = B::Error;

    fn poll_frame(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Result<Frame<Bytes>, B::Error>>> {
        let polled = Pin::new(&mut self.body).poll_frame(cx);
        let takes_filler = |shared: &mut Shared<P>| shared.for_sender.is_none() && shared.lane.take_filler();
        if polled.is_pending() && self.entrance.with(takes_filler) == Some(true) {
            return Poll::Ready(Some(Ok(Frame::data(Bytes::from_static(&FILLER)))));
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
