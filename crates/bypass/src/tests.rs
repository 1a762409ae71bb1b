//! The library's own client, which ends a connection that overdraws a window, talks to a stream that echoes.

use std::{
    convert::Infallible,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use axum::body::Body;
use bytes::{Buf, BytesMut};
use http_body_util::BodyExt;
use hyper::{Request, Response, body::Incoming, client::conn::http2::SendRequest};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use tokio::sync::mpsc;
use tokio_stream::wrappers::UnboundedReceiverStream;

use super::{
    framing::{DATA, HEADERS, Header, PAYLOAD_BYTES, SETTINGS, write_window_updates},
    lane::UPDATE_AFTER_BYTES,
    *,
};

const PATIENCE: Duration = Duration::from_secs(60);
const WINDOW_BYTES: u32 = 1 << 20;
static OTHER_ANSWER: [u8; 200_000] = [7; 200_000];

fn with_prefix(message: &[u8]) -> Vec<u8> {
    [&[0][..], &(message.len() as u32).to_be_bytes(), message].concat()
}

fn take_message(buffer: &mut BytesMut) -> Option<Bytes> {
    let length = buffer.get(1..5)?.get_u32() as usize;
    (buffer.len() >= 5 + length).then(|| buffer.split_to(5 + length).split_off(5).freeze())
}

/// How many messages have gone through the library, in and out.
type Counts = Arc<[AtomicUsize; 2]>;

/// How often the library has been polled: in all, and at most before its task gave way.
#[derive(Default)]
struct Turns {
    all: AtomicUsize,
    most_at_once: AtomicUsize,
}

impl Turns {
    async fn run(self: Arc<Self>, socket: Bypass<Echo>, library: impl Future) {
        let mut library = pin!(library);
        let mut task = pin!(socket.run(poll_fn(|cx| {
            self.all.fetch_add(1, Relaxed);
            library.as_mut().poll(cx).map(drop)
        })));
        poll_fn(|cx| {
            let before = self.all.load(Relaxed);
            let polled = task.as_mut().poll(cx);
            self.most_at_once.fetch_max(self.all.load(Relaxed) - before, Relaxed);
            polled
        })
        .await
    }
}

struct Echo(mpsc::UnboundedSender<Bytes>, mpsc::UnboundedReceiver<Bytes>);

impl Party for Echo {
    type Message = Bytes;
    type End = Infallible;

    fn take(&mut self, message: &[u8]) -> bool {
        message.first() != Some(&0) && self.0.send(Bytes::copy_from_slice(message)).is_ok()
    }

    fn poll_next(&mut self, cx: &mut Context<'_>) -> Poll<Outgoing<Self>> {
        self.1.poll_recv(cx).map(|message| Ok(message.unwrap()))
    }

    fn length(message: &Bytes) -> usize {
        message.len()
    }

    fn write(message: &Bytes, out: &mut Vec<u8>) {
        out.extend_from_slice(message);
    }
}

struct Encoded(Remainder<Echo>, Counts);

impl tokio_stream::Stream for Encoded {
    type Item = Result<Vec<u8>, Infallible>;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        let message = ready!(self.0.poll_next(cx));
        self.1[1].fetch_add(1, Relaxed);
        Poll::Ready(message.map(|Ok(message)| Ok(with_prefix(&message))))
    }
}

fn answer(mut request: Request<Incoming>, entrance: Entrance<Echo>, counts: Counts) -> Body {
    if request.uri().path() == "/other" {
        return Body::from(&OTHER_ANSWER[..]);
    }
    let (echoes, receiver) = mpsc::unbounded_channel();
    let remainder = entrance.open(Echo(echoes.clone(), receiver)).ok().expect("it is the first call");
    let body = entrance.clone().with_filler(Body::from_stream(Encoded(remainder, counts.clone())));
    tokio::spawn(async move {
        let mut buffer = BytesMut::new();
        while let Some(Ok(frame)) = request.body_mut().frame().await {
            buffer.extend_from_slice(frame.data_ref().unwrap());
            while let Some(message) = take_message(&mut buffer) {
                // Later messages have every chance to overtake this one.
                tokio::task::yield_now().await;
                counts[0].fetch_add(1, Relaxed);
                let length = message.len();
                echoes.send(message).unwrap();
                entrance.note_acted_on(length);
            }
        }
    });
    Body::new(body)
}

struct Caller {
    calls: SendRequest<Body>,
    requests: mpsc::UnboundedSender<Result<Vec<u8>, Infallible>>,
    replies: Incoming,
    buffer: BytesMut,
    counts: Counts,
    turns: Arc<Turns>,
}

impl Caller {
    /// The socket holds `socket_bytes`. With no `window`, the caller keeps changing its own, as gRPC's clients do.
    async fn connect(socket_bytes: usize, window: Option<u32>) -> Self {
        let ((near, far), counts) = (tokio::io::duplex(socket_bytes), Counts::default());
        let (socket, servers_counts) = (Bypass::for_server(far), counts.clone());
        let entrance = socket.entrance();
        let service = hyper::service::service_fn(move |request| {
            let (entrance, counts) = (entrance.clone(), servers_counts.clone());
            async move { Ok::<_, Infallible>(Response::new(answer(request, entrance, counts))) }
        });
        let connection = hyper::server::conn::http2::Builder::new(TokioExecutor::new())
            .initial_stream_window_size(WINDOW_BYTES)
            .initial_connection_window_size(WINDOW_BYTES)
            .serve_connection(TokioIo::new(socket.clone()), service);
        let turns = Arc::<Turns>::default();
        tokio::spawn(turns.clone().run(socket, connection));

        let mut builder = hyper::client::conn::http2::Builder::new(TokioExecutor::new());
        builder.timer(TokioTimer::new()).initial_stream_window_size(window).initial_connection_window_size(65_535);
        let (mut calls, connection) =
            builder.adaptive_window(window.is_none()).handshake(TokioIo::new(near)).await.unwrap();
        tokio::spawn(connection);
        let (requests, body) = mpsc::unbounded_channel();
        let body = Body::from_stream(UnboundedReceiverStream::new(body));
        let replies = calls.send_request(Request::post("http://gavel/").body(body).unwrap()).await.unwrap().into_body();
        Self { calls, requests, replies, buffer: BytesMut::new(), counts, turns }
    }

    /// Sends them in pieces of this size, and checks their echoes.
    async fn exchange(&mut self, messages: &[Vec<u8>], piece_bytes: usize) {
        let bytes = Vec::from_iter(messages.iter().flat_map(|message| with_prefix(message)));
        bytes.chunks(piece_bytes).for_each(|piece| self.requests.send(Ok(piece.to_vec())).unwrap());
        for sent in messages {
            let echo = loop {
                if let Some(echo) = take_message(&mut self.buffer) {
                    break echo;
                }
                let frame = tokio::time::timeout(PATIENCE, self.replies.frame()).await.expect("the stream is stuck");
                self.buffer.extend_from_slice(frame.unwrap().unwrap().data_ref().unwrap());
            };
            assert!(echo == sent, "a message was lost, changed or overtaken");
        }
    }
}

#[tokio::test]
async fn small_messages_go_round_the_library_through_many_windows() {
    let mut caller = Caller::connect(1 << 20, Some(65_535)).await;
    for _ in 0..4000 {
        caller.exchange(&[vec![1; 1000]], usize::MAX).await;
    }
    let [read, written] = caller.counts.each_ref().map(|count| count.load(Relaxed));
    assert!(read == 0 && written < 1000, "the library read {read} and wrote {written}");
}

#[tokio::test]
async fn messages_of_any_size_keep_their_order_through_any_window_and_any_socket() {
    let mut random = fastrand::Rng::with_seed(1);
    for (socket_bytes, window) in [(1 << 20, Some(65_535)), (700, Some(65_535)), (1 << 20, Some(3000)), (50_000, None)]
    {
        let mut caller = Caller::connect(socket_bytes, window).await;
        for _ in 0..300 {
            let (count, piece_bytes) = (random.usize(1..6), random.choice([3000, usize::MAX, usize::MAX]).unwrap());
            let message = |_| {
                let longest = random.choice([0, 100, 100, 100, 2000, 2000, 2000, 40_000]).unwrap();
                vec![random.u8(0..30); random.usize(..=longest)]
            };
            caller.exchange(&Vec::from_iter((0..count).map(message)), piece_bytes).await;
        }
    }
}

#[tokio::test]
async fn another_call_gets_the_connections_window_and_the_stream_goes_on() {
    let mut caller = Caller::connect(1 << 20, Some(WINDOW_BYTES)).await;
    for _ in 0..3 {
        for _ in 0..20 {
            caller.exchange(&[vec![1; 1000]], usize::MAX).await;
        }
        let other = caller.calls.send_request(Request::get("http://gavel/other").body(Body::empty()).unwrap());
        let answer = tokio::time::timeout(PATIENCE, async { other.await.unwrap().into_body().collect().await });
        assert_eq!(answer.await.unwrap().unwrap().to_bytes().len(), OTHER_ANSWER.len());
    }
}

/// Filler passes such a window a byte at a time, and the socket has no part in that.
#[tokio::test]
async fn a_tiny_window_neither_holds_the_thread_nor_costs_filler_for_each_message() {
    let mut caller = Caller::connect(1 << 20, Some(1)).await;
    for _ in 0..5 {
        caller.exchange(&[vec![1]], usize::MAX).await;
    }
    let (all, most_at_once) = (caller.turns.all.load(Relaxed), caller.turns.most_at_once.load(Relaxed));
    assert!(all < 2 * FILLER_BYTES && most_at_once < 200, "{all} turns, and {most_at_once} at once");
}

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let mut frame = Vec::new();
    Header { length: payload.len(), kind, flags, stream }.write(&mut frame);
    [&frame, payload].concat()
}

fn open_lane() -> Lane {
    let mut lane = Lane::for_server();
    lane.overhear(&[&[0; 24][..], &frame(HEADERS, 4, 1, b"")].concat());
    lane
}

#[test]
fn whatever_is_not_a_plain_message_reaches_the_library_unchanged_and_so_does_what_follows() {
    let message = with_prefix(b"a");
    let plain = frame(DATA, 0, 1, &message);
    for odd in [
        frame(DATA, 1, 1, &message),
        frame(DATA, 8, 1, &message),
        frame(DATA, 0, 0, &message),
        frame(DATA, 0, 3, &message),
        frame(DATA, 0, 1, &[1, 0, 0, 0, 0]),
        frame(DATA, 0, 1, &[0, 255, 255, 255, 255]),
        frame(DATA, 0, 1, &with_prefix(&[0; PAYLOAD_BYTES])),
        frame(HEADERS, 0, 3, b""),
        frame(framing::RESET, 0, 1, &[0; 4]),
    ] {
        let (mut lane, mut taken) = (open_lane(), 0);
        lane.receive(&[&plain[..], &odd, &plain].concat(), |_| {
            taken += 1;
            true
        });
        assert_eq!((taken, lane.for_library), (1, [&odd[..], &plain].concat()));
    }
}

#[test]
fn a_caller_that_reads_nothing_is_left_to_the_library() {
    let (mut lane, mut taken) = (open_lane(), 0);
    while lane.for_library.is_empty() {
        lane.receive(&frame(DATA, 0, 1, &with_prefix(&[0; 1000])), |_| true);
        taken += 1000;
        assert!(taken < 4 * UPDATE_AFTER_BYTES);
    }
}

#[test]
fn credit_does_not_outlast_the_settings_that_it_was_given_under() {
    let (mut lane, send) = (open_lane(), |lane: &mut Lane| lane.send(1, |out| out.push(b'a')));
    assert!(!send(&mut lane) && lane.take_filler());
    let first = frame(DATA, 0, 1, &with_prefix(b"a"));
    lane.forward(&[&first[..], &frame(DATA, 0, 1, &FILLER)].concat());
    assert_eq!(std::mem::take(&mut lane.for_socket), first);
    assert!(send(&mut lane));
    assert_eq!(lane.for_socket, first);

    lane.forward(&frame(SETTINGS, 1, 0, b""));
    lane.for_socket.clear();
    lane.settle();
    let mut returned = Vec::new();
    write_window_updates(1, FILLER_BYTES - (first.len() - framing::HEADER_BYTES), &mut returned);
    assert_eq!(lane.for_library, returned);
    assert!(!send(&mut lane));
}
