//! An HTTP/2 connection for one stream, in one task. Most frames go round the library, by [`gavel_bypass`].

use std::{
    future::poll_fn,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use bytes::Bytes;
use gavel_bypass::{Bell, Bypass, Entrance, Party, Remainder, Socket, WithFiller};
use hyper::{
    client::conn::http2::{Builder, SendRequest},
    header::{HeaderValue, USER_AGENT},
};
use hyper_util::rt::TokioIo;
use tokio::{sync::mpsc, task::coop::cooperative};
use tokio_stream::Stream;
use tonic::{Status, Streaming, body::Body};

use super::{Mailbox, endpoint::WINDOW_BYTES, outbox::Frames};

/// Further frames come through the library, whose window then holds the gateway back.
const MOST_UNREAD_FRAMES: usize = 64;
/// Some proxies refuse a request that names none.
static AGENT: HeaderValue = HeaderValue::from_static(concat!("gavel-rust/", env!("CARGO_PKG_VERSION")));

pub(super) struct Ends {
    outgoing: Frames,
    incoming: Arc<Mailbox<Bytes>>,
}

impl Party for Ends {
    type Message = Vec<u8>;
    type End = ();

    fn take(&mut self, frame: &[u8]) -> bool {
        self.incoming.try_push(Bytes::copy_from_slice(frame), MOST_UNREAD_FRAMES)
    }

    fn poll_next(&mut self, cx: &mut Context<'_>) -> Poll<Result<Vec<u8>, ()>> {
        Pin::new(&mut self.outgoing).poll_next(cx).map(|frame| frame.ok_or(()))
    }

    fn length(frame: &Vec<u8>) -> usize {
        frame.len()
    }

    fn write(frame: &Vec<u8>, out: &mut Vec<u8>) {
        out.extend_from_slice(frame);
    }
}

type Task = Pin<Box<dyn Future<Output = ()> + Send>>;

/// Keeps the library's tasks within the connection's own.
#[derive(Clone)]
struct Tasks(mpsc::UnboundedSender<Task>);

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for Tasks {
    fn execute(&self, task: F) {
        // It fails only if the runtime is stopping.
        let _ = self.0.send(Box::pin(task));
    }
}

async fn run_all(first: Task, mut later: mpsc::UnboundedReceiver<Task>) {
    let mut tasks = vec![first];
    poll_fn(|cx| {
        loop {
            tasks.retain_mut(|task| task.as_mut().poll(cx).is_pending());
            match ready!(later.poll_recv(cx)) {
                Some(task) => tasks.push(task),
                None if tasks.is_empty() => return Poll::Ready(()),
                None => return Poll::Pending,
            }
        }
    })
    .await
}

/// It lasts for as long as this does, or the call that is made on it.
pub(super) struct Transport {
    calls: SendRequest<WithFiller<Body, Ends>>,
    entrance: Entrance<Ends>,
    incoming: Arc<Mailbox<Bytes>>,
}

impl Transport {
    /// Also returns those of the frames that must be the call's requests.
    pub(super) async fn start(socket: impl Socket, outgoing: Frames) -> hyper::Result<(Self, Requests)> {
        let incoming = Arc::<Mailbox<Bytes>>::default();
        let (socket, requests) = Bypass::for_client(socket, Ends { outgoing, incoming: incoming.clone() });
        let (tasks, later) = mpsc::unbounded_channel();
        let handshake = Builder::new(Tasks(tasks))
            .initial_stream_window_size(WINDOW_BYTES)
            .initial_connection_window_size(WINDOW_BYTES)
            .handshake(TokioIo::new(socket.clone()));
        let (calls, connection) = handshake.await?;
        let entrance = socket.entrance();
        // The call reports any failure.
        tokio::spawn(socket.run(run_all(Box::pin(async { _ = connection.await }), later)));
        Ok((Self { calls, entrance, incoming }, Requests(requests)))
    }

    pub(super) fn call(
        &self,
        mut request: hyper::Request<Body>,
    ) -> impl Future<Output = hyper::Result<hyper::Response<hyper::body::Incoming>>> + use<> {
        request.headers_mut().insert(USER_AGENT, AGENT.clone());
        let (mut calls, request) = (self.calls.clone(), request.map(|body| self.entrance.clone().with_filler(body)));
        async move { calls.send_request(request).await }
    }

    /// `remainder` is the call's response.
    pub(super) fn into_replies(self, remainder: Streaming<Bytes>) -> Replies {
        let Self { entrance, incoming, .. } = self;
        Replies { bypassed: incoming, remainder, bell: Bell::default(), may_have_more: true, held: None, entrance }
    }
}

pub(super) struct Requests(Remainder<Ends>);

impl Stream for Requests {
    type Item = Vec<u8>;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Vec<u8>>> {
        self.0.poll_next(cx).map(|frame| frame?.ok())
    }
}

/// The gateway's frames, in order, whichever way each has come.
pub(super) struct Replies {
    bypassed: Arc<Mailbox<Bytes>>,
    remainder: Streaming<Bytes>,
    bell: Bell,
    may_have_more: bool,
    /// The next from the library. Those that have gone round it are all earlier.
    held: Option<Result<Option<Bytes>, Status>>,
    entrance: Entrance<Ends>,
}

impl Replies {
    /// Nothing is lost if the future is dropped.
    pub(super) fn next(&mut self) -> impl Future<Output = Result<Option<Bytes>, Status>> {
        cooperative(poll_fn(|cx| self.poll_next(cx)))
    }

    fn poll_next(&mut self, cx: &mut Context<'_>) -> Poll<Result<Option<Bytes>, Status>> {
        self.may_have_more |= self.bell.follow(cx.waker()) | self.bell.take_ring();
        if self.may_have_more && self.held.is_none() {
            match Pin::new(&mut self.remainder).poll_next(&mut self.bell.context()) {
                Poll::Ready(frame) => self.held = Some(frame.transpose()),
                Poll::Pending => self.may_have_more = false,
            }
        }
        if let Poll::Ready(frame) = self.bypassed.poll_take(cx, |frames| frames.pop_front()) {
            return Poll::Ready(Ok(frame));
        }
        if let Some(Ok(Some(frame))) = &self.held {
            self.entrance.note_acted_on(frame.len());
        }
        self.held.take().map_or(Poll::Pending, Poll::Ready)
    }
}

#[cfg(test)]
mod tests {
    use std::{convert::Infallible, time::Duration};

    use gavel_proto::{Hello, Replies};
    use http_body_util::StreamBody;
    use hyper::{Response, body::Frame, server::conn::http2, service::service_fn};
    use hyper_util::rt::TokioExecutor;
    use prost::Message;
    use tokio::{net::TcpListener, time::timeout};
    use tokio_stream::wrappers::UnboundedReceiverStream;

    use super::{super::stream::connect, *};

    fn numbered(number: u32, bytes: usize) -> Result<Frame<Bytes>, Infallible> {
        let body = Some(gavel_proto::reply::Body::Unary(vec![0; bytes].into()));
        let items = vec![gavel_proto::Reply { id: 1, body }];
        let frame = Replies { items, ping_after_ms: number, ..Replies::default() }.encode_to_vec();
        Ok(Frame::data([&[0][..], &(frame.len() as u32).to_be_bytes(), &frame].concat().into()))
    }

    #[tokio::test]
    async fn frames_keep_their_order_and_precede_the_end_whichever_way_they_come() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let endpoint = crate::Options::new([&address]).endpoint(&address);
        let (frames, body) = mpsc::unbounded_channel();
        let body = std::sync::Mutex::new(Some(StreamBody::new(UnboundedReceiverStream::new(body))));
        tokio::spawn(async move {
            let call = std::sync::Mutex::new(None);
            let answer = service_fn(|request: hyper::Request<_>| {
                assert!(request.headers().contains_key(USER_AGENT));
                let response = Response::new(body.lock().unwrap().take().unwrap());
                // Dropping the request would reset the stream.
                *call.lock().unwrap() = Some(request);
                std::future::ready(Ok::<_, Infallible>(response))
            });
            let socket = TokioIo::new(listener.accept().await.unwrap().0);
            http2::Builder::new(TokioExecutor::new()).serve_connection(socket, answer).await
        });
        frames.send(numbered(0, 0)).unwrap();
        let (_outbox, mut incoming, _) = connect(endpoint, Hello::default()).await.unwrap();

        let (mut random, mut sent) = (fastrand::Rng::with_seed(1), 0);
        let mut next = async || timeout(Duration::from_secs(60), incoming.next()).await.unwrap();
        for burst in [1, 2, 3, 5, 3 * MOST_UNREAD_FRAMES as u32].repeat(20) {
            let numbers = sent..sent + burst;
            let bytes = |random: &mut fastrand::Rng| if random.u32(..=burst) == 0 { 40_000 } else { 10 };
            numbers.clone().for_each(|number| frames.send(numbered(number, bytes(&mut random))).unwrap());
            for number in numbers {
                assert_eq!(next().await.unwrap().ping_after_ms, number);
            }
            sent += burst;
        }
        frames.send(numbered(sent, 10)).unwrap();
        drop(frames);
        assert_eq!(next().await.unwrap().ping_after_ms, sent);
        assert!(next().await.is_err());
    }
}
