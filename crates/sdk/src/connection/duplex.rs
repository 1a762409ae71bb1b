//! One gRPC call that streams both ways, and the HTTP/2 connection that it has to itself.
//!
//! Whoever reads it also drives the socket. A general client would pass each message through two more tasks and two more
//! buffers, all of them out of the cache when calls are few. Dropping it closes the socket.

use std::{
    future::poll_fn,
    io::Cursor,
    pin::Pin,
    task::{Context, Poll, Waker, ready},
};

use bytes::{Buf, BufMut, Bytes, BytesMut, buf::Chain};
use h2::{RecvStream, SendStream, client};
use tokio_stream::Stream;
use tonic::{Code, Status, codegen::http::Request};

use super::{
    endpoint::{Io, WINDOW_BYTES},
    outbox::Frames,
};

/// Before each message: whether it is compressed, and its length.
const PREFIX_BYTES: usize = 5;
const HEADER_BYTES: u32 = 16 << 10;

type Prefixed = Chain<Cursor<[u8; PREFIX_BYTES]>, Cursor<Vec<u8>>>;

pub(super) struct Duplex {
    wire: Wire,
    body: RecvStream,
    messages: Messages,
}

/// Each part is absent once it has ended. The reader is told why.
struct Wire {
    connection: Option<Box<client::Connection<Box<dyn Io>, Prefixed>>>,
    sending: Option<(Frames, SendStream<Prefixed>)>,
}

impl Wire {
    fn drive(&mut self, cx: &mut Context<'_>) {
        self.sending.take_if(|(frames, stream)| poll_send(frames, stream, cx).is_ready());
        self.connection.take_if(|connection| Pin::new(connection).poll(cx).is_ready());
    }
}

/// Takes a frame only while there is room for some of it, so that requests gather meanwhile.
fn poll_send(
    frames: &mut Frames,
    stream: &mut SendStream<Prefixed>,
    cx: &mut Context<'_>,
) -> Poll<Result<(), h2::Error>> {
    loop {
        while stream.capacity() == 0 {
            stream.reserve_capacity(1);
            if ready!(stream.poll_capacity(cx)).transpose()?.is_none() {
                return Poll::Ready(Ok(()));
            }
        }
        let frame = ready!(Pin::new(&mut *frames).poll_next(cx));
        let is_end = frame.is_none();
        let frame = frame.unwrap_or_default();
        let [a, b, c, d] = (frame.len() as u32).to_be_bytes();
        let mut prefixed = Cursor::new([0, a, b, c, d]).chain(Cursor::new(frame));
        if is_end {
            prefixed.advance(PREFIX_BYTES);
            return Poll::Ready(stream.send_data(prefixed, true));
        }
        stream.send_data(prefixed, false)?;
    }
}

impl Duplex {
    pub(super) async fn open(
        io: Box<dyn Io>,
        request: Request<()>,
        frames: Frames,
        limit: usize,
    ) -> Result<Self, Status> {
        let mut builder = client::Builder::new();
        builder.initial_window_size(WINDOW_BYTES).initial_connection_window_size(WINDOW_BYTES);
        let (mut client, connection) =
            builder.max_header_list_size(HEADER_BYTES).enable_push(false).handshake(io).await?;
        let (mut response, stream) = client.send_request(request, false)?;
        let mut wire = Wire { connection: Some(Box::new(connection)), sending: Some((frames, stream)) };
        let response = poll_fn(|cx| {
            wire.drive(cx);
            Pin::new(&mut response).poll(cx)
        });
        let (head, body) = response.await?.into_parts();
        match Status::from_header_map(&head.headers) {
            Some(status) => Err(status),
            None if head.status == 401 => Err(Status::unauthenticated("the token was refused")),
            None if head.status != 200 => Err(Status::unavailable(format!("it answers with {}", head.status))),
            None => Ok(Self { wire, body, messages: Messages { limit, ..Messages::default() } }),
        }
    }

    /// Returns `None` at the call's orderly end. Nothing is lost if the future is dropped, but nothing is sent either.
    pub(super) async fn message(&mut self) -> Result<Option<Bytes>, Status> {
        let Self { wire, body, messages } = self;
        loop {
            if let Some(message) = messages.take()? {
                return Ok(Some(message));
            }
            // Only driving the wire brings data, so the body need wake nobody.
            let mut look = || body.poll_data(&mut Context::from_waker(Waker::noop()));
            let data = poll_fn(|cx| match look() {
                Poll::Pending => {
                    wire.drive(cx);
                    look()
                }
                ready => ready,
            });
            let Some(data) = data.await.transpose()? else { break };
            body.flow_control().release_capacity(data.len())?;
            messages.unread = data;
        }
        let status = body.trailers().await?.and_then(|trailers| Status::from_header_map(&trailers));
        status.filter(|status| status.code() != Code::Ok).map_or(Ok(None), Err)
    }
}

/// Cuts a body into messages, and copies only those that come in pieces.
#[derive(Default)]
struct Messages {
    limit: usize,
    unread: Bytes,
    /// What came before that, of a prefix or a message.
    begun: BytesMut,
    /// Of the message whose prefix has been read.
    length: Option<usize>,
}

impl Messages {
    /// Returns `None` once nothing is unread.
    fn take(&mut self) -> Result<Option<Bytes>, Status> {
        if self.length.is_none()
            && let Some(mut prefix) = self.take_bytes(PREFIX_BYTES)
        {
            // No compression was offered, so that byte must be zero too.
            let length = usize::try_from(prefix.get_uint(PREFIX_BYTES)).ok().filter(|&length| length <= self.limit);
            self.length = Some(length.ok_or_else(|| Status::unavailable("its frame is too large, or is not gRPC"))?);
        }
        Ok(self.length.and_then(|length| self.take_bytes(length)).inspect(|_| self.length = None))
    }

    fn take_bytes(&mut self, count: usize) -> Option<Bytes> {
        if self.begun.is_empty() && self.unread.len() >= count {
            return Some(self.unread.split_to(count));
        }
        self.begun.put((&mut self.unread).take(count - self.begun.len()));
        (self.begun.len() == count).then(|| std::mem::take(&mut self.begun).freeze())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cut(body: &'static [u8], piece_bytes: usize) -> Result<Vec<Bytes>, Status> {
        let (mut messages, mut taken) = (Messages { limit: 8, ..Messages::default() }, Vec::new());
        for piece in body.chunks(piece_bytes) {
            messages.unread = piece.into();
            while let Some(message) = messages.take()? {
                taken.push(message);
            }
        }
        Ok(taken)
    }

    #[test]
    fn messages_are_the_same_wherever_the_body_is_cut() {
        for piece_bytes in 1..30 {
            let messages = cut(b"\0\0\0\0\x03abc\0\0\0\0\0\0\0\0\0\x0812345678\0\0\0\0\0", piece_bytes);
            assert_eq!(messages.unwrap(), ["abc", "", "12345678", ""]);
        }
    }

    #[test]
    fn a_message_that_is_too_long_or_compressed_is_not_waited_for() {
        assert!(cut(b"\0\0\0\0\x09", 2).is_err() && cut(b"\x01\0\0\0\x01", 5).is_err());
    }
}
